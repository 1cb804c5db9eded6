//! The receiving end of a connection: datagrams in, messages and reports out.

use std::time::{Duration, Instant};

use bytes::Bytes;

use super::fec::Decoder;
use super::packing::Unpacker;
use super::wire::{Datagram, Malformed, Report, packet_bytes};

const REPORT_SPACING: Duration = Duration::from_millis(50);

pub struct Receiver {
    decoder: Decoder,
    unpacker: Unpacker,
    started: Instant,
    totals: Report,
    next_report: Instant,
    /// Only symbols and probes ask for a report, so an idle link falls silent.
    owes_report: bool,
    recovered: u64,
}

impl Receiver {
    pub fn new(now: Instant) -> Receiver {
        Receiver {
            decoder: Decoder::default(),
            unpacker: Unpacker::default(),
            started: now,
            totals: Report::default(),
            next_report: now,
            owes_report: false,
            recovered: 0,
        }
    }

    /// Adds the messages that this datagram completes. A report is returned: it is for our sender.
    pub fn handle_datagram(
        &mut self,
        datagram: Bytes,
        messages: &mut Vec<Bytes>,
    ) -> Result<Option<Report>, Malformed> {
        self.totals.bytes += packet_bytes(&datagram) as u64;
        match Datagram::decode(datagram)? {
            Datagram::Report(report) => return Ok(Some(report)),
            Datagram::Probe => self.owes_report = true,
            Datagram::Repair(repair) => self.decoder.handle_repair(&repair),
            Datagram::Source { number, symbol } => {
                self.owes_report = true;
                self.totals.end = self.totals.end.max(number + 1);
                self.totals.symbols += 1;

                if self.decoder.handle_source(number, &symbol) {
                    self.unpacker.unpack(number, symbol, messages)?;
                }
            }
        }
        while let Some((number, symbol)) = self.decoder.poll_recovered() {
            self.recovered += 1;
            self.unpacker.unpack(number, symbol, messages)?;
        }
        Ok(None)
    }

    /// When [`Self::poll_report`] will have something.
    pub fn next_report(&self) -> Option<Instant> {
        self.owes_report.then_some(self.next_report)
    }

    /// A datagram for the peer's sender, if one is due.
    pub fn poll_report(&mut self, now: Instant) -> Option<Bytes> {
        self.next_report().filter(|due| *due <= now)?;
        self.owes_report = false;
        self.next_report = now + REPORT_SPACING;
        self.totals.micros = (now - self.started).as_micros() as u64;
        Some(Datagram::Report(self.totals).encode())
    }

    /// How many symbols were rebuilt since the last call.
    pub fn take_recovered(&mut self) -> u64 {
        std::mem::take(&mut self.recovered)
    }
}
