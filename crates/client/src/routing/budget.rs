//! Keeps hedges from feeding an overload.
//!
//! Each call earns a share of a hedge, and savings fade. So the balance settles at about two seconds'
//! worth of calls, enough to move everything that is open in one go, while trouble that lasts adds only
//! that share to the load.

use std::time::Duration;

use crate::limits::{HEDGE_MEMORY, HEDGE_SHARE, HEDGE_TRICKLE_PER_S, HEDGE_UNIT_BYTES};

/// Where the balance settles with no calls at all.
const RESTING: f64 = HEDGE_TRICKLE_PER_S * HEDGE_MEMORY.as_secs_f64();

pub struct Budget {
    balance: f64,
    as_of: Duration,
}

impl Budget {
    pub fn new() -> Self {
        Self { balance: RESTING, as_of: Duration::ZERO }
    }

    pub fn earn(&mut self, now: Duration, bytes: usize) {
        self.advance(now);
        self.balance += HEDGE_SHARE * weight(bytes);
    }

    /// May leave a debt, so that a call of any size can be hedged.
    pub fn try_spend(&mut self, now: Duration, bytes: usize) -> bool {
        self.advance(now);
        let allowed = self.balance >= 1.0;
        if allowed {
            self.balance -= weight(bytes);
        }
        allowed
    }

    fn advance(&mut self, now: Duration) {
        let kept = (-now.saturating_sub(self.as_of).div_duration_f64(HEDGE_MEMORY)).exp();
        self.balance = RESTING + (self.balance - RESTING) * kept;
        self.as_of = now;
    }
}

fn weight(bytes: usize) -> f64 {
    (1 + bytes / HEDGE_UNIT_BYTES) as f64
}
