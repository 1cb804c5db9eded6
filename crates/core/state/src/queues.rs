//! Who waits for each lock, in order of arrival. `machine/waiting.rs` has the rules.
//!
//! A place in a queue is a short lease, so it is saved, timed and charged as the others are. This is only an index over those.

use std::collections::BTreeSet;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{Payer, ServiceName};

/// What a waiter's lease holds beyond the lock's key. The order of the fields is part of the format.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Place {
    /// Is charged for one leased key.
    pub payer: Payer,
    /// The serial number of the waiter's first request.
    pub arrival: u64,
    /// Since the waiter's last request, it has become the first in the queue or the key has become free.
    pub is_called: bool,
    /// The rest is what a release needs to acquire the lock for the waiter. A long value is not kept, nor one from
    /// before a revocation or a purge.
    pub value: Option<Bytes>,
    pub lock_ttl_ms: u64,
    pub forwarders: Vec<ServiceName>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Queues {
    /// The key, the arrival and the waiter's ID.
    places: BTreeSet<(Bytes, u64, u64)>,
    bytes: usize,
}

fn bytes_of(key: &[u8], place: &Place) -> usize {
    key.len() + place.value.as_ref().map_or(0, Bytes::len)
}

impl Queues {
    /// How many wait in all queues, and the lengths of their keys and values added up.
    pub fn size(&self) -> (usize, usize) {
        (self.places.len(), self.bytes)
    }

    pub fn first(&self, key: &Bytes) -> Option<u64> {
        let (found, _, waiter) = self.places.range((key.clone(), 0, 0)..).next()?;
        (found == key).then_some(*waiter)
    }

    /// Those who wait for this key, or for any.
    pub fn waiters(&self, key: Option<&Bytes>) -> Vec<u64> {
        let from = self.places.range((key.cloned().unwrap_or_default(), 0, 0)..);
        from.take_while(|(found, ..)| key.is_none_or(|key| key == found))
            .map(|(.., waiter)| *waiter)
            .collect()
    }

    pub fn insert(&mut self, key: &Bytes, waiter: u64, place: &Place) {
        self.places.insert((key.clone(), place.arrival, waiter));
        self.bytes += bytes_of(key, place);
    }

    pub fn remove(&mut self, key: &Bytes, waiter: u64, place: &Place) {
        self.places.remove(&(key.clone(), place.arrival, waiter));
        self.bytes -= bytes_of(key, place);
    }
}
