//! The receiving end of a link: datagrams in, messages and reports out.

use std::time::Duration;

use bytes::Bytes;

use super::arrivals::Arrivals;
use super::delay::Delay;
use super::fec::Decoder;
use super::gaps::Gaps;
use super::packing::Unpacker;
use super::train::Trains;
use super::wire::{Datagram, Malformed, PREFIX_BYTES, Report, packet_bytes};
use crate::ledger::Ledger;
use crate::rate::{Grant, REPORT_SPACING, time_for};

/// The time between reports while there are newly missing symbols to ask for.
const REPORT_SPACING_URGENT: Duration = Duration::from_millis(8);
/// The longest time between reports, however slow the return path is. The sender's rate control depends on them.
const REPORT_SPACING_MAX: Duration = Duration::from_millis(120);

/// A sender that we have not heard for this long has fallen silent.
const SILENCE: Duration = Duration::from_millis(100);

pub struct Receiver {
    decoder: Decoder,
    delay: Delay,
    trains: Trains,
    /// One past the highest symbol.
    end: u64,
    /// The stamp of the newest transmit and when its last packet arrived, and the same of the one before.
    newest: (u32, Duration),
    earlier: (u32, Duration),
    gaps: Gaps,
    unpacker: Unpacker,
    started: Duration,
    arrivals: Arrivals,
    reported: Duration,
    next_report: Duration,
    /// When the last report will have left, at the reports' share of the link.
    paid_until: Duration,
    /// Set only when symbols arrive, so an idle link sends no reports.
    owes_report: bool,
    recovered: u64,
    ledger: Ledger,
}

impl Receiver {
    pub fn new(now: Duration) -> Receiver {
        Receiver {
            decoder: Decoder::default(),
            delay: Delay::default(),
            trains: Trains::default(),
            end: 0,
            newest: (0, now),
            earlier: (0, now),
            gaps: Gaps::default(),
            unpacker: Unpacker::default(),
            started: now,
            arrivals: Arrivals::default(),
            reported: now,
            next_report: now,
            paid_until: now,
            owes_report: false,
            recovered: 0,
            ledger: Ledger::default(),
        }
    }

    /// Adds the messages that this datagram completes. A report is returned: it is for our sender.
    pub fn handle_datagram(
        &mut self,
        now: Duration,
        stamp: u32,
        datagram: Bytes,
        messages: &mut Vec<Bytes>,
    ) -> Result<Option<Report>, Malformed> {
        let bytes = packet_bytes(&datagram);
        let is_newest = self.delay.handle_datagram(now, stamp, bytes);
        if is_newest {
            if stamp != self.newest.0 {
                self.earlier = self.newest;
            }
            self.newest = (stamp, now);
        }
        let counts = self.arrivals.of(now, stamp, is_newest);
        counts.bytes += bytes as u64;
        let wire_bytes = (PREFIX_BYTES + bytes) as u64;
        self.ledger.total += wire_bytes;
        match Datagram::decode(datagram)? {
            Datagram::Report(report) => {
                self.ledger.control += wire_bytes;
                return Ok(Some(report));
            }
            padding @ (Datagram::Padding(_) | Datagram::RearPadding(_)) => {
                let arrived_apart = self.newest.1.saturating_sub(self.earlier.1).as_micros() as u32;
                let wait_micros = arrived_apart.saturating_sub(stamp.wrapping_sub(self.earlier.0));
                let is_rear = matches!(padding, Datagram::RearPadding(_));
                self.trains.handle_padding(now, stamp, bytes, wait_micros, is_rear);
            }
            Datagram::Repair(repair) => {
                self.ledger.error_correction += wire_bytes;
                self.decoder.handle_repair(&repair);
            }
            Datagram::Source { number, symbol } => {
                self.owes_report = true;
                (counts.symbols, counts.end) = (counts.symbols + 1, counts.end.max(number + 1));
                self.advance(now, number);
                self.gaps.handle_original(now, number);
                self.handle_symbol(number, symbol, messages)?;
            }
            Datagram::Resent { number, symbol } if number < self.end => {
                self.owes_report = true;
                if !self.handle_symbol(number, symbol, messages)? {
                    self.ledger.second_copies += wire_bytes;
                }
            }
            Datagram::Resent { .. } => {}
            Datagram::Withdrawn(runs) => {
                self.owes_report = true;
                runs.into_iter().for_each(|run| self.gaps.handle_withdrawn(run));
            }
        }
        while let Some((number, symbol)) = self.decoder.poll_recovered() {
            (self.recovered, self.owes_report) = (self.recovered + 1, true);
            if number >= self.end {
                self.arrivals.of(now, self.newest.0, false).end = number + 1;
            }
            self.advance(now, number);
            self.gaps.fill(number);
            self.unpacker.unpack(number, symbol, messages)?;
        }
        if self.gaps.has_news(now) {
            self.next_report = self.reported + REPORT_SPACING_URGENT;
        }
        Ok(None)
    }

    fn advance(&mut self, now: Duration, number: u64) {
        // Where packets overtake each other, a gap need not be a loss.
        if number > self.end && self.gaps.reordering(now) < REPORT_SPACING_URGENT {
            self.delay.handle_loss();
        }
        if number >= self.end {
            self.gaps.handle_skipped(now, std::mem::replace(&mut self.end, number + 1)..number);
        }
    }

    /// Returns whether the symbol is new. The decoder knows that of a recent symbol, and the gaps of an older one.
    /// Both must hear of it, so the `|` does not short-circuit.
    fn handle_symbol(
        &mut self,
        number: u64,
        symbol: Bytes,
        messages: &mut Vec<Bytes>,
    ) -> Result<bool, Malformed> {
        let is_new = self.decoder.handle_source(number, &symbol) | self.gaps.fill(number);
        if is_new {
            self.unpacker.unpack(number, symbol, messages)?;
        }
        Ok(is_new)
    }

    /// The queue that the newest datagram met, unless the sender has fallen silent.
    pub fn newest_queue(&self, now: Duration) -> Option<Duration> {
        let micros = self.delay.newest_queue_micros(now.saturating_sub(SILENCE))?;
        Some(Duration::from_micros(micros.max(0) as u64).saturating_sub(self.gaps.deep_jitter(now)))
    }

    /// See [`Delay::spike_until`].
    pub fn spike_until(&self) -> Duration {
        self.delay.spike_until()
    }

    /// When [`Self::poll_report`] will have something.
    pub fn next_report(&self) -> Option<Duration> {
        self.owes_report.then_some(self.next_report.max(self.paid_until))
    }

    /// A datagram for the peer's sender, if one is due. Reports take at most this rate.
    pub fn poll_report(&mut self, now: Duration, grant: Grant, bytes_per_s: f64) -> Option<Bytes> {
        self.next_report().filter(|due| *due <= now)?;
        let reordering = self.gaps.reordering(now);
        let counts = self.arrivals.settle(now.saturating_sub(reordering));
        self.owes_report = self.arrivals.has_unsettled_symbols();
        (self.reported, self.next_report) = (now, now + REPORT_SPACING);
        // When the sender pauses, nothing overtakes its last packets, and they trickle in as if from a queue.
        let jitter = self.gaps.deep_jitter(now);
        let queue_micros = (self.delay.take_queue_micros(now) - jitter.as_micros() as i64).max(0);
        let report = Datagram::Report(Report {
            queue_micros,
            hidden_micros: u16::try_from(grant.hidden_queue.as_micros()).unwrap_or(u16::MAX),
            settled: self.gaps.first_wanted().map_or(counts.end, |first| first.min(counts.end)),
            missing: self.gaps.report(now, counts.end),
            grant_bytes_per_s: grant.bytes_per_s as u32,
            spare_grant_bytes_per_s: grant.spare_bytes_per_s as u32,
            train: self.trains.latest(reordering),
            late_percent: (100.0 * self.gaps.late_share(now)) as u8,
            end: counts.end,
            symbols: counts.symbols,
            bytes: counts.bytes,
            micros: counts.arrived_at.saturating_sub(self.started).as_micros() as u64,
            stamp: counts.stamp,
        })
        .encode();
        self.paid_until = now + time_for(packet_bytes(&report), bytes_per_s).min(REPORT_SPACING_MAX);
        Some(report)
    }

    /// The memory of the messages that lack pieces.
    pub fn kept_bytes(&self) -> usize {
        self.unpacker.kept_bytes()
    }

    pub fn forget_oldest(&mut self) {
        self.unpacker.forget_oldest();
    }

    /// What has arrived since the last call. The link does not know what its messages say, so they count only in the total.
    pub fn take_ledger(&mut self) -> Ledger {
        std::mem::take(&mut self.ledger)
    }

    /// How many symbols were rebuilt since the last call.
    pub fn take_recovered(&mut self) -> u64 {
        std::mem::take(&mut self.recovered)
    }
}
