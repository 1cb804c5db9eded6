//! Tells an outage from a cluster that will never serve this session again, as after a restore.
//!
//! One address that refuses may be a clone's, beside a cluster that is only down. So most addresses must refuse, and must have done so
//! for a while, since one name can lead to several nodes, and new credentials may be on their way.

use std::time::Duration;

use crate::limits::REFUSAL_PATIENCE;

/// Since when each address has refused the session at every attempt to connect.
pub struct Refusals(Vec<Option<Duration>>);

impl Refusals {
    pub fn new(addresses: usize) -> Self {
        Self(vec![None; addresses])
    }

    /// A connection has failed. It `is_refusal` if the node is of another cluster, another history or an unknown authority.
    pub fn handle_failure(&mut self, now: Duration, replica: usize, is_refusal: bool) {
        self.0[replica] = is_refusal.then(|| self.0[replica].unwrap_or(now));
    }

    pub fn handle_connected(&mut self, replica: usize) {
        self.0[replica] = None;
    }

    /// How many addresses have refused for long enough.
    pub fn lasting(&self, now: Duration) -> usize {
        self.0.iter().flatten().filter(|since| now >= **since + REFUSAL_PATIENCE).count()
    }

    pub fn are_most(&self, now: Duration) -> bool {
        self.lasting(now) > self.0.len() / 2
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn most_addresses_must_have_refused_every_attempt_for_a_while() {
        let (mut refusals, later) = (Refusals::new(4), REFUSAL_PATIENCE);
        (0..2).for_each(|replica| refusals.handle_failure(Duration::ZERO, replica, true));
        (0..3).for_each(|replica| refusals.handle_failure(later, replica, true));
        assert_eq!([later, 2 * later].map(|now| refusals.lasting(now)), [2, 3]);
        assert_eq!([later, 2 * later].map(|now| refusals.are_most(now)), [false, true]);
        refusals.handle_connected(0);
        refusals.handle_failure(2 * later, 1, false);
        assert_eq!(refusals.lasting(9 * later), 1);
    }
}
