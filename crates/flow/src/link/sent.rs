//! The latest symbols, which a report may ask for again.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;

use crate::limits::{
    KEPT_OVERHEAD_BYTES, LATE_SYMBOLS_MAX, LATENESS_MAX, RESEND_AGE_MAX, RESEND_SYMBOLS_MAX,
};

#[derive(Default)]
pub struct Sent {
    symbols: VecDeque<Symbol>,
    /// The number of the oldest.
    first: u64,
    kept_bytes: usize,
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
            self.forget_oldest();
        }
        self.kept_bytes += bytes.len() + KEPT_OVERHEAD_BYTES;
        self.symbols.push_back(Symbol { bytes, sent_at: now, resent_at: None });
    }

    pub fn kept_bytes(&self) -> usize {
        self.kept_bytes
    }

    pub fn forget_oldest(&mut self) {
        if let Some(oldest) = self.symbols.pop_front() {
            self.kept_bytes -= oldest.bytes.len() + KEPT_OVERHEAD_BYTES;
            self.first += 1;
        }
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
