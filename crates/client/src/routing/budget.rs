//! Keeps hedges from feeding an overload.
//!
//! Each call adds a fraction of a hedge to a balance that decays. So the balance settles at about two seconds' worth of
//! calls, enough to move all open calls at once, while lasting trouble adds only that fraction to the load.
//!
//! A client that has only just begun to make calls has as many open as an old one, but no savings. So to
//! leave a replica that has failed, it may borrow what it would have saved had it always called at this rate:
//!
//! ```text
//! credit = earned × kept / (1 − kept)        where kept = exp(−age / HEDGE_MEMORY)
//! ```

use std::time::Duration;

use crate::limits::{HEDGE_AGE_MIN, HEDGE_MEMORY, HEDGE_SHARE, HEDGE_TRICKLE_PER_S, HEDGE_UNIT_BYTES};

/// Where the balance settles with no calls at all.
const RESTING: f64 = HEDGE_TRICKLE_PER_S * HEDGE_MEMORY.as_secs_f64();

pub struct Budget {
    balance: f64,
    /// What the calls since `busy_since` have added to the balance. It fades in the same way.
    earned: f64,
    as_of: Duration,
    busy_since: Duration,
    /// If no call is made before this time, the client counts as young again.
    idle_at: Duration,
}

impl Budget {
    pub fn new() -> Self {
        let start = Duration::ZERO;
        Self { balance: RESTING, earned: 0.0, as_of: start, busy_since: start, idle_at: start }
    }

    pub fn earn(&mut self, now: Duration, bytes: usize) {
        self.advance(now);
        if now >= self.idle_at {
            (self.earned, self.busy_since) = (0.0, now);
        }
        self.idle_at = now + HEDGE_MEMORY;
        self.earned += HEDGE_SHARE * weight(bytes);
        self.balance += HEDGE_SHARE * weight(bytes);
    }

    /// May leave a debt, so that a call of any size can be hedged.
    pub fn try_spend(&mut self, now: Duration, bytes: usize, may_borrow: bool) -> bool {
        self.advance(now);
        let kept = kept_after(now.saturating_sub(self.busy_since).max(HEDGE_AGE_MIN));
        let credit = if may_borrow { self.earned * kept / (1.0 - kept) } else { 0.0 };
        let allowed = self.balance + credit >= 1.0;
        if allowed {
            self.balance -= weight(bytes);
        }
        allowed
    }

    /// Pays for a hedge that cannot wait, even if the balance goes negative. Later hedges then wait until it recovers.
    pub fn spend(&mut self, now: Duration, bytes: usize) {
        self.advance(now);
        self.balance -= weight(bytes);
    }

    fn advance(&mut self, now: Duration) {
        let kept = kept_after(now.saturating_sub(self.as_of));
        self.balance = RESTING + (self.balance - RESTING) * kept;
        self.earned *= kept;
        self.as_of = now;
    }
}

/// The share of savings that is left after this time.
fn kept_after(time: Duration) -> f64 {
    (-time.div_duration_f64(HEDGE_MEMORY)).exp()
}

fn weight(bytes: usize) -> f64 {
    (1 + bytes / HEDGE_UNIT_BYTES) as f64
}
