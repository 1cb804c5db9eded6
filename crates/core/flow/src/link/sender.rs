//! The sending end of a link: messages in, datagrams out.
//!
//! It decides when a repair is worth its bytes. One follows every so many symbols, more often on a
//! lossier link, which keeps the equations ahead of the losses. And one follows any symbol within a
//! few milliseconds, which bounds the wait for a repair when symbols are few or have stopped.
//!
//! What a report proves lost is sent again when the link has room; see [`Sent`].

use std::time::Duration;

use bytes::Bytes;

use super::fec::Encoder;
use super::outgoing::Outgoing;
use super::sent::{Lost, Sent};
use super::symbol::symbols;
use super::wire::{Datagram, HEADER_BYTES, symbol_header};
use crate::limits::DATAGRAM_BYTES_MIN;

/// The longest that a symbol goes without a repair: where loss has been seen, and where not.
const REPAIR_DELAY: Duration = Duration::from_millis(6);
const REPAIR_DELAY_CLEAN: Duration = Duration::from_millis(16);
const CLEAN_LOSS_MAX: f64 = 1e-5;
/// The last symbols before a silence get repairs until about this share of them stays lost.
const RESIDUAL_LOSS: f64 = 1e-6;
const TAIL_REPAIRS_MAX: f64 = 6.0;
/// A resent symbol goes in so many copies that about this share stays lost.
const RESIDUAL_LOSS_RESENT: f64 = 0.005;
const COPIES_MAX: f64 = 5.0;

#[derive(Default)]
pub struct Sender {
    encoder: Encoder,
    pub sent: Sent,
    /// The fraction of a repair that the symbols since the last one have earned.
    repair_credit: f64,
    /// The end of the symbols that a repair has followed.
    repaired_end: u64,
    /// Repairs still to send if no further symbol comes, and when the next is due.
    tail_repairs: u32,
    next_repair: Option<Duration>,
}

impl Sender {
    /// Returns datagrams of at most `datagram_bytes`, protected against this much `loss`. With `None` they earn no repairs.
    pub fn send(
        &mut self,
        now: Duration,
        messages: Vec<Bytes>,
        has_pulled: bool,
        datagram_bytes: usize,
        loss: Option<f64>,
    ) -> Vec<Outgoing> {
        assert!(datagram_bytes >= DATAGRAM_BYTES_MIN, "a message would need too many pieces");
        let (credit, loss) = (loss.map_or(0.0, repairs_per_symbol), loss.unwrap_or(0.0));
        let bytes: usize = messages.iter().map(Bytes::len).sum();
        let mut datagrams =
            Vec::with_capacity(bytes.div_ceil(datagram_bytes) * 9 / 8 + 2 * messages.len().min(2));
        for symbol in symbols(messages, datagram_bytes - HEADER_BYTES) {
            let number = self.encoder.push(now, symbol.clone());
            self.sent.push(now, symbol.clone(), has_pulled);
            datagrams.push(Outgoing::of_symbol(symbol_header(number, false), symbol));
            self.tail_repairs = tail_repairs(loss);
            if number == self.repaired_end {
                self.next_repair = Some(now + repair_delay(loss));
            }
            self.repair_credit += credit;
            while self.repair_credit >= 1.0 {
                datagrams.push(self.repair(now, loss));
            }
        }
        datagrams
    }

    /// The repair that is due by the clock, if there is one. With no room for it, it is put off.
    pub fn poll_repair(&mut self, now: Duration, loss: f64, has_room: bool) -> Option<Outgoing> {
        self.next_repair.filter(|due| *due <= now)?;
        self.next_repair = Some(now + repair_delay(loss));
        has_room.then(|| self.repair(now, loss))
    }

    pub fn next_repair(&self) -> Option<Duration> {
        self.next_repair
    }

    /// The next lost symbol. If random loss took it, it is repeated often enough for this much `loss`. If it no longer fits
    /// `datagram_bytes`, new symbols take its place. The datagrams will have left by `leaves_at`.
    pub fn poll_resend(
        &mut self,
        now: Duration,
        leaves_at: Duration,
        datagram_bytes: usize,
        loss: f64,
    ) -> Option<Vec<Outgoing>> {
        Some(match self.sent.poll_lost(leaves_at, datagram_bytes - HEADER_BYTES)? {
            Lost::Symbol { number, bytes, is_scattered } => {
                let datagram = Outgoing::of_symbol(symbol_header(number, true), bytes);
                vec![datagram; if is_scattered { copies(loss) } else { 1 }]
            }
            // The loss that we have measured was that of the large packets, so these earn no repairs.
            Lost::Messages { messages, has_pulled } => {
                self.send(now, messages, has_pulled, datagram_bytes, None)
            }
        })
    }

    /// Nothing that has been sent is resent or repaired any more.
    pub fn forget(&mut self) {
        self.sent.handle_settled(u64::MAX);
        self.encoder.forget();
        (self.repaired_end, self.tail_repairs, self.next_repair) = (self.encoder.end(), 0, None);
    }

    pub fn poll_withdrawn(&mut self) -> Option<Outgoing> {
        let runs = self.sent.take_withdrawn();
        (!runs.is_empty()).then(|| Datagram::Withdrawn(runs).encode().into())
    }

    /// The number that the next symbol will get.
    pub fn end(&self) -> u64 {
        self.encoder.end()
    }

    fn repair(&mut self, now: Duration, loss: f64) -> Outgoing {
        self.repair_credit = (self.repair_credit - 1.0).max(0.0);
        self.repaired_end = self.encoder.end();
        self.tail_repairs = self.tail_repairs.saturating_sub(1);
        self.next_repair = (self.tail_repairs > 0).then(|| now + repair_delay(loss));
        Datagram::Repair(self.encoder.repair()).encode().into()
    }
}

fn repair_delay(loss: f64) -> Duration {
    if loss > CLEAN_LOSS_MAX { REPAIR_DELAY } else { REPAIR_DELAY_CLEAN }
}

/// The losses to expect, and a margin that grows like their standard deviation: one repair for 9
/// symbols at 1% loss, one for 3.6 at 5%.
pub fn repairs_per_symbol(loss: f64) -> f64 {
    ((1.5 * loss + 0.9 * loss.sqrt()) / (1.0 - loss * loss)).clamp(1.0 / 32.0, 2.0)
}

/// How many copies of a resent symbol to send. No repair covers it, and losing it again would cost another round trip.
fn copies(loss: f64) -> usize {
    RESIDUAL_LOSS_RESENT.log(loss.clamp(CLEAN_LOSS_MAX, 0.5)).ceil().min(COPIES_MAX) as usize
}

/// How many repairs follow the last symbol: the least `n` with `loss^(n + 1) ≤ RESIDUAL_LOSS`, up to a limit.
fn tail_repairs(loss: f64) -> u32 {
    (RESIDUAL_LOSS.log(loss.clamp(CLEAN_LOSS_MAX, 0.5)) - 1.0).ceil().min(TAIL_REPAIRS_MAX) as u32
}

#[cfg(test)]
mod tests {
    use super::super::packing::Unpacker;
    use super::super::sent::Proof;
    use super::*;

    /// Bug 520. Only the last symbol is short enough to arrive. It ends the third message, and holds the fourth.
    #[test]
    fn the_messages_of_symbols_that_no_longer_fit_arrive_once_in_smaller_ones() {
        let (mut sender, now) = (Sender::default(), Duration::from_millis(100));
        let messages: [Bytes; 4] =
            [(1, 200), (2, 3000), (3, 1200), (4, 50)].map(|(byte, count)| vec![byte; count].into());
        sender.sent.needed_from = Some(Duration::ZERO);
        let mut datagrams = sender.send(Duration::ZERO, messages.to_vec(), true, 1430, None);
        datagrams.retain(|datagram| datagram.bytes() <= 1158);
        sender.sent.handle_missing(now, 0..3, Proof { arrived_until: now, control_bytes_max: 0 });
        datagrams.extend(std::iter::from_fn(|| sender.poll_resend(now, now, 1158, 0.0)).flatten());

        let (mut unpacker, mut arrived) = (Unpacker::default(), Vec::new());
        for datagram in datagrams {
            assert!(datagram.bytes() <= 1158);
            let Ok(Datagram::Source { number, symbol }) = Datagram::decode(datagram.into()) else {
                panic!("no source")
            };
            unpacker.unpack(number, symbol, &mut arrived).unwrap();
        }
        arrived.sort();
        assert_eq!(arrived, messages);
        assert_eq!(sender.sent.take_withdrawn().into_iter().flatten().collect::<Vec<_>>(), [0, 1, 2]);
    }
}
