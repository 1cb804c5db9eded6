//! The symbols of the last second: to send again, and to tell from a report whether the link is queueing.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;

use super::wire::Report;
use crate::limits::{RESEND_AGE_MAX, RESEND_SYMBOLS_MAX};

/// A link that drops because it is full has a queue at least this long, as a rule.
const QUEUE_MIN_S: f64 = 0.03;
/// A transit that stays high for this long is the path's, and not a queue's.
const PATH_MEMORY: Duration = Duration::from_secs(10);

pub struct Sent {
    epoch: Duration,
    symbols: VecDeque<Symbol>,
    /// The number of the oldest.
    first: u64,
    /// The least transit lately, and when it was seen. The two clocks' offset is in it, and cancels out.
    least_transit_s: Option<(f64, Duration)>,
}

struct Symbol {
    bytes: Bytes,
    sent_at: Duration,
    resent_at: Option<Duration>,
}

impl Sent {
    pub fn new(now: Duration) -> Sent {
        Sent { epoch: now, symbols: VecDeque::new(), first: 0, least_transit_s: None }
    }

    pub fn push(&mut self, now: Duration, bytes: Bytes) {
        while self.symbols.len() == RESEND_SYMBOLS_MAX
            || self.symbols.front().is_some_and(|oldest| now > oldest.sent_at + RESEND_AGE_MAX)
        {
            self.symbols.pop_front();
            self.first += 1;
        }
        self.symbols.push_back(Symbol { bytes, sent_at: now, resent_at: None });
    }

    /// The round trip of the report's last symbol, if that met no queue.
    pub fn unqueued_round_trip(&mut self, now: Duration, report: &Report) -> Option<Duration> {
        let sent_at = self.get(report.end.checked_sub(1)?)?.sent_at;
        let transit_s = report.micros as f64 / 1e6 - (sent_at - self.epoch).as_secs_f64();
        self.least_transit_s.take_if(|(least, at)| transit_s <= *least || now > *at + PATH_MEMORY);
        let (least_s, _) = *self.least_transit_s.get_or_insert((transit_s, now));
        (transit_s < least_s + QUEUE_MIN_S).then(|| now - sent_at)
    }

    pub fn forget_transit(&mut self) {
        self.least_transit_s = None;
    }

    /// The symbol, unless it is forgotten or the last copy may still be on its way.
    pub fn resend(&mut self, now: Duration, number: u64, round_trip: Duration) -> Option<Bytes> {
        let symbol =
            self.get(number).filter(|symbol| symbol.resent_at.is_none_or(|at| now > at + round_trip))?;
        symbol.resent_at = Some(now);
        Some(symbol.bytes.clone())
    }

    fn get(&mut self, number: u64) -> Option<&mut Symbol> {
        self.symbols.get_mut(number.checked_sub(self.first)? as usize)
    }
}
