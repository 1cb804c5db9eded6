//! Which connections an idle client does without.
//!
//! It keeps three: the favourite, and the two nearest other sound replicas. So its calls fail over twice without a handshake.
//! The other replicas *rest*: they are not connected and not dialled. Any trouble with a call wakes all of them, and so do
//! frequent calls and any subscription.
//!
//! A lost connection is replaced at the next call or review, and not at once. Otherwise the death of a replica would send all
//! its idle clients' handshakes to the others in one moment.

use std::time::Duration;

use super::{
    health::Standing,
    replicas::{ByReplica, Replicas},
};
use crate::limits::{BUSY_CALL_GAP, BUSY_CALLS, IDLE_CONNECTIONS, REST_DELAY, UNSETTLED};

pub struct Rest {
    pub is_resting: ByReplica<bool>,
    /// Until then a replica that was woken may still be connecting.
    pub waking_until: Duration,
    /// As last measured. A replica that was never reached may be the nearest.
    distances: ByReplica<Duration>,
    /// A leaky bucket: each call adds [`BUSY_CALL_GAP`].
    drained_at: Duration,
    pub review_at: Duration,
    /// A call has had a lost connection replaced since the last review.
    has_replaced: bool,
}

impl Rest {
    pub fn new(count: usize) -> Self {
        Self {
            is_resting: ByReplica::from_elem(false, count),
            waking_until: Duration::ZERO,
            distances: ByReplica::from_elem(Duration::ZERO, count),
            drained_at: Duration::ZERO,
            review_at: if count > IDLE_CONNECTIONS { REST_DELAY } else { Duration::MAX },
            has_replaced: false,
        }
    }

    pub fn handle_call(&mut self, now: Duration) {
        self.drained_at =
            (self.drained_at.max(now) + BUSY_CALL_GAP).min(now + BUSY_CALL_GAP * 2 * BUSY_CALLS);
        if self.drained_at > now + BUSY_CALL_GAP * BUSY_CALLS {
            self.wake_all(now);
        }
    }

    pub fn wake_all(&mut self, now: Duration) {
        if self.is_resting.contains(&true) {
            self.is_resting.fill(false);
            self.waking_until = now + UNSETTLED;
        }
        self.put_off(now);
    }

    /// Keeps the present connections for a while.
    pub fn put_off(&mut self, now: Duration) {
        self.review_at = self.review_at.max(now + REST_DELAY);
    }

    pub fn tick(&mut self, now: Duration, replicas: &Replicas, has_calls: bool) {
        let answering = replicas.all().filter(|&replica| replicas[replica].standing < Standing::Silent);
        let is_short =
            answering.inspect(|&replica| self.distances[replica] = replicas[replica].distance).count()
                < IDLE_CONNECTIONS;
        let is_review = now >= self.review_at && !has_calls;
        if !(is_review || is_short && has_calls && !self.has_replaced) {
            return;
        }
        self.has_replaced = !is_review;
        if is_review {
            self.review_at = now + REST_DELAY;
        }
        let mut nearest = Vec::from_iter(replicas.all());
        nearest.sort_by_key(|&replica| (replica != replicas.favourite(), self.distances[replica]));
        // A nearer replica that is down is still dialled, so that the client returns to it.
        let mut kept = 0;
        for replica in nearest {
            if !is_short {
                self.is_resting[replica] |= kept >= IDLE_CONNECTIONS;
                kept += usize::from(
                    replicas[replica].standing == Standing::Serving && !replicas[replica].is_full(now),
                );
            } else if std::mem::take(&mut self.is_resting[replica]) {
                break;
            }
        }
    }
}
