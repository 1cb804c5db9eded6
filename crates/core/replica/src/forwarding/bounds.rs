//! What keeps forwarded packets within their share of a link and of memory.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;

use crate::limits::{FORWARDED_BURST, FORWARDED_BYTES_MAX, ITEM_OVERHEAD_BYTES};

/// A token bucket, kept as the time at which it will be full again.
#[derive(Default)]
pub struct Bucket(pub Duration);

impl Bucket {
    pub fn take(&mut self, now: Duration, bytes: usize, bytes_per_s: f64) -> bool {
        let has_room = self.0 <= now + FORWARDED_BURST;
        if has_room {
            self.0 = self.0.max(now) + Duration::from_secs_f64(bytes as f64 / bytes_per_s);
        }
        has_room
    }
}

/// A bounded queue of packets. When it is full the oldest are dropped, since later control messages supersede them.
#[derive(Default)]
pub struct Queue {
    packets: VecDeque<Bytes>,
    pub bytes: usize,
}

impl Queue {
    pub fn push(&mut self, packet: Bytes) {
        self.bytes += packet.len() + ITEM_OVERHEAD_BYTES;
        self.packets.push_back(packet);
        while self.bytes > FORWARDED_BYTES_MAX {
            self.pop();
        }
    }

    pub fn pop(&mut self) -> Option<Bytes> {
        self.packets.pop_front().inspect(|packet| self.bytes -= packet.len() + ITEM_OVERHEAD_BYTES)
    }
}
