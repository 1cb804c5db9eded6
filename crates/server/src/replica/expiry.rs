//! Proposing that a lease has run out.
//!
//! Every replica times every lease, from when it saw the last renewal, and proposes expiry through
//! the log. So a wrong clock can only end a lease early or late. Time counts in steps, each closed by
//! a barrier, and a step takes at most min(1 s, TTL / 4) off a lease however long it lasted. So leases do
//! not run down while the cluster has no majority and their holders cannot renew them.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use quorumline_api::Error;
use quorumline_state::{Command, Lease};

use crate::engine::{Call, Handle};
use crate::limits::{EXPIRIES_PER_STEP_MAX, LEASE_STEP, LEASE_STEP_CREDIT_MAX};
use crate::service::{Barriers, with_machine};

/// A lease as the machine has it: its token, its count of renewals and its time to live.
type Held = (u64, u64, Duration);

/// The time left of each lease since each renewal, or `None` once its expiry has been proposed.
#[derive(Default)]
struct Timers(BTreeMap<(u64, u64), Option<Duration>>);

impl Timers {
    fn step(&mut self, elapsed: Duration, held: &[Held]) -> Vec<Command> {
        let mut expiries = Vec::new();
        let timers = held.iter().map(|&(token, renewals, ttl)| {
            let credit = elapsed.min(LEASE_STEP_CREDIT_MAX).min(ttl / 4);
            let before = self.0.get(&(token, renewals));
            let mut left = before.map_or(Some(ttl), |left| left.map(|left| left.saturating_sub(credit)));
            if left == Some(Duration::ZERO) && expiries.len() < EXPIRIES_PER_STEP_MAX {
                expiries.push(Command::Expire { token, renewals });
                left = None;
            }
            ((token, renewals), left)
        });
        self.0 = timers.collect();
        expiries
    }
}

/// Never returns.
pub async fn run(engine: Handle, barriers: Arc<Barriers>) {
    let (mut timers, mut step_began) = (Timers::default(), Instant::now());
    loop {
        tokio::time::sleep(LEASE_STEP).await;
        // After a failure, expiries may have been refused, so the timers start again.
        let held = held_leases(&engine, &barriers).await.unwrap_or_default();
        let elapsed = std::mem::replace(&mut step_began, Instant::now()).elapsed();
        for expiry in timers.step(elapsed, &held) {
            engine.call(Call::Own(expiry.encode()), drop);
        }
    }
}

async fn held_leases(engine: &Handle, barriers: &Barriers) -> Result<Vec<Held>, Error> {
    if with_machine(engine.store(), |machine| machine.leases().next().is_none())? {
        return Ok(Vec::new());
    }
    // This also follows the last step's expiries, so few of them are ever in the lane.
    barriers.pass().await?;
    let held = |(token, lease): (u64, &Lease)| (token, lease.renewals, Duration::from_millis(lease.ttl_ms));
    with_machine(engine.store(), |machine| machine.leases().map(held).collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    const TTL: Duration = Duration::from_secs(5);
    const SECOND: Duration = Duration::from_secs(1);

    #[test]
    fn expiry_is_proposed_once_a_whole_ttl_after_the_last_renewal() {
        let mut timers = Timers::default();
        for renewals in [0, 0, 0, 0, 1, 1, 1, 1, 1] {
            assert_eq!(timers.step(SECOND, &[(7, renewals, TTL)]), []);
        }
        assert_eq!(timers.step(SECOND, &[(7, 1, TTL)]), [Command::Expire { token: 7, renewals: 1 }]);
        assert_eq!(timers.step(SECOND, &[(7, 1, TTL)]), []);
    }

    #[test]
    fn an_outage_does_not_expire_a_lease() {
        let mut timers = Timers::default();
        for elapsed in [SECOND, 3600 * SECOND, SECOND] {
            assert_eq!(timers.step(elapsed, &[(7, 0, TTL)]), []);
        }
    }
}
