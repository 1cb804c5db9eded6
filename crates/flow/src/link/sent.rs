//! The latest symbols, which a report may ask for again.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;

use crate::limits::{LATE_SYMBOLS_MAX, LATENESS_MAX, RESEND_AGE_MAX, RESEND_SYMBOLS_MAX};

#[derive(Default)]
pub struct Sent {
    symbols: VecDeque<Symbol>,
    /// The number of the oldest.
    first: u64,
    /// The peer waits for late symbols, so it asks for a lost one only after many more have been sent.
    pub is_asked_late: bool,
}

struct Symbol {
    bytes: Bytes,
    sent_at: Duration,
    resent_at: Option<Duration>,
}

impl Sent {
    pub fn push(&mut self, now: Duration, bytes: Bytes) {
        let symbols_max = if self.is_asked_late { LATE_SYMBOLS_MAX } else { RESEND_SYMBOLS_MAX };
        while self.symbols.len() >= symbols_max
            || self.symbols.front().is_some_and(|oldest| now > oldest.sent_at + RESEND_AGE_MAX + LATENESS_MAX)
        {
            self.symbols.pop_front();
            self.first += 1;
        }
        self.symbols.push_back(Symbol { bytes, sent_at: now, resent_at: None });
    }

    /// The symbol, unless it is forgotten or the last copy may still be on its way.
    pub fn resend(&mut self, now: Duration, number: u64, round_trip: Duration) -> Option<Bytes> {
        let symbol = self.symbols.get_mut(number.checked_sub(self.first)? as usize)?;
        symbol.resent_at.is_none_or(|at| now > at + round_trip).then(|| {
            symbol.resent_at = Some(now);
            symbol.bytes.clone()
        })
    }
}
