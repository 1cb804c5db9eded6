//! Whether a subscription needs more than TCP can give it across a wide area.
//!
//! Most watch a few keys, and one connection over TCP serves thousands of them. A connection over QUIC costs a replica
//! about 160 KiB, so only those that take many bytes, or that TCP is holding back, ask for one.

use std::time::Duration;

use quorumline_api::limits::HEARTBEAT_INTERVAL;
use quorumline_api::{SubscribeResponse, subscribe_response::Part};

use crate::limits::{ENTRY_OVERHEAD_BYTES, HEAVY_BYTES_PER_S, HEAVY_MEMORY};

#[derive(Default)]
pub struct Demand {
    /// A leaky bucket, which drains at [`HEAVY_BYTES_PER_S`] and is empty at this time.
    empty_at: Duration,
    heavy_until: Duration,
    /// Since when every response has left more at the source.
    trailing_since: Option<Duration>,
}

impl Demand {
    pub fn handle_response(&mut self, now: Duration, response: &SubscribeResponse) {
        let sizes = response.entries.iter().map(|it| it.key.len() + it.value.len() + ENTRY_OVERHEAD_BYTES);
        let time = Duration::from_secs_f64(sizes.sum::<usize>() as f64 / HEAVY_BYTES_PER_S);
        if self.empty_at > now + HEARTBEAT_INTERVAL {
            self.heavy_until = now + HEAVY_MEMORY;
        }
        // One large value makes no subscription heavy.
        self.empty_at = self.empty_at.max(now) + time.min(HEARTBEAT_INTERVAL / 4);
        self.empty_at = self.empty_at.min(now + 2 * HEARTBEAT_INTERVAL);
        let has_more = response.part() == Part::Snapshot || response.position < response.head;
        self.trailing_since = self.trailing_since.or(Some(now)).filter(|_| has_more && !time.is_zero());
    }

    pub fn is_heavy(&self, now: Duration) -> bool {
        now < self.heavy_until
    }

    /// Under heavy loss, TCP delivers too little for a subscription to show that it is heavy.
    pub fn is_held_back(&self, now: Duration) -> bool {
        self.trailing_since.is_some_and(|since| now >= since + HEARTBEAT_INTERVAL)
    }
}
