//! The receiving end of a link: datagrams in, messages and reports out.

use std::time::Duration;

use bytes::Bytes;

use super::delay::Delay;
use super::fec::Decoder;
use super::gaps::Gaps;
use super::packing::Unpacker;
use super::train::Trains;
use super::wire::{Datagram, Malformed, Report, packet_bytes};
use crate::rate::Grant;

const REPORT_SPACING: Duration = Duration::from_millis(30);
/// While there are new symbols to ask for.
const REPORT_SPACING_URGENT: Duration = Duration::from_millis(8);

/// A run of lost symbols that is longer than both of these is an outage.
const OUTAGE_MIN: Duration = Duration::from_millis(100);
const OUTAGE_SYMBOLS_MIN: u64 = 64;

pub struct Receiver {
    decoder: Decoder,
    delay: Delay,
    trains: Trains,
    /// The stamp of the highest symbol.
    end_stamp: u32,
    /// The stamp of the transmit before the newest, and when its last packet arrived.
    earlier: (u32, u64),
    gaps: Gaps,
    unpacker: Unpacker,
    started: Duration,
    totals: Report,
    reported: Duration,
    next_report: Duration,
    /// Only symbols ask for a report, so an idle link falls silent.
    owes_report: bool,
    recovered: u64,
}

impl Receiver {
    pub fn new(now: Duration) -> Receiver {
        Receiver {
            decoder: Decoder::default(),
            delay: Delay::default(),
            trains: Trains::default(),
            end_stamp: 0,
            earlier: (0, 0),
            gaps: Gaps::default(),
            unpacker: Unpacker::default(),
            started: now,
            totals: Report::default(),
            reported: now,
            next_report: now,
            owes_report: false,
            recovered: 0,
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
        self.totals.bytes += bytes as u64;
        if self.delay.handle_datagram(now, stamp) {
            if stamp != self.totals.stamp {
                self.earlier = (self.totals.stamp, self.totals.micros);
            }
            (self.totals.stamp, self.totals.micros) =
                (stamp, now.saturating_sub(self.started).as_micros() as u64);
        }
        match Datagram::decode(datagram)? {
            Datagram::Report(report) => return Ok(Some(report)),
            Datagram::Padding(_) => {
                let arrived_apart = self.totals.micros.saturating_sub(self.earlier.1) as u32;
                let wait_micros = arrived_apart.saturating_sub(stamp.wrapping_sub(self.earlier.0));
                self.trains.handle_padding(now, stamp, bytes, wait_micros);
            }
            Datagram::Repair(repair) => self.decoder.handle_repair(&repair),
            Datagram::Source { number, symbol } => {
                self.owes_report = true;
                self.totals.symbols += 1;
                self.advance(now, number);
                self.gaps.handle_original(now, number);
                self.handle_symbol(number, symbol, messages)?;
            }
            Datagram::Resent { number, symbol } if number < self.totals.end => {
                self.handle_symbol(number, symbol, messages)?
            }
            Datagram::Resent { .. } => {}
        }
        while let Some((number, symbol)) = self.decoder.poll_recovered() {
            self.recovered += 1;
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
        if number >= self.totals.end {
            // After an outage, the protocol knows better what is still needed and who is nearest.
            let took =
                self.totals.stamp.wrapping_sub(std::mem::replace(&mut self.end_stamp, self.totals.stamp));
            let is_outage = Duration::from_micros(took.into()) > OUTAGE_MIN
                && number - self.totals.end > OUTAGE_SYMBOLS_MIN;
            self.gaps.handle_skipped(now, if is_outage { number } else { self.totals.end }..number);
            self.totals.end = number + 1;
        }
    }

    /// The decoder knows whether a recent symbol is new, and the gaps whether an older one is. Both must
    /// hear of it, so the `|` does not short-circuit.
    fn handle_symbol(
        &mut self,
        number: u64,
        symbol: Bytes,
        messages: &mut Vec<Bytes>,
    ) -> Result<(), Malformed> {
        if self.decoder.handle_source(number, &symbol) | self.gaps.fill(number) {
            self.unpacker.unpack(number, symbol, messages)?;
        }
        Ok(())
    }

    /// The queue that the newest datagram met, unless the sender has fallen silent.
    pub fn newest_queue(&self, now: Duration) -> Option<Duration> {
        let micros = self.delay.newest_queue_micros(now.saturating_sub(OUTAGE_MIN))?;
        Some(Duration::from_micros(micros.max(0) as u64))
    }

    /// When [`Self::poll_report`] will have something.
    pub fn next_report(&self) -> Option<Duration> {
        self.owes_report.then_some(self.next_report)
    }

    /// A datagram for the peer's sender, if one is due.
    pub fn poll_report(&mut self, now: Duration, grant: Grant) -> Option<Bytes> {
        self.next_report().filter(|due| *due <= now)?;
        self.owes_report = false;
        (self.reported, self.next_report) = (now, now + REPORT_SPACING);
        let queue_micros = (self.delay.take_queue_micros(now) - grant.hidden_queue.as_micros() as i64).max(0);
        Some(
            Datagram::Report(Report {
                queue_micros,
                missing: self.gaps.report(now),
                grant_bytes_per_s: grant.bytes_per_s as u32,
                spare_grant_bytes_per_s: grant.spare_bytes_per_s as u32,
                train: self.trains.latest(),
                ..self.totals
            })
            .encode(),
        )
    }

    /// How many symbols were rebuilt since the last call.
    pub fn take_recovered(&mut self) -> u64 {
        std::mem::take(&mut self.recovered)
    }
}
