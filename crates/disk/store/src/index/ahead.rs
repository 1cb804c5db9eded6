//! Lookups of keys that applying is about to write, shared between the applying thread and helpers.
//!
//! Among millions of keys, an overwrite must read a leaf to find the version that it replaces, which takes several times as long as
//! the rest of it. But the runs do not change while a slot is applied, so any thread can search them, in any order.
//!
//! The applying thread never waits for a helper. While the key that it needs is under way elsewhere, it takes later ones, and once
//! all are taken it searches by itself. So helpers that are slow, or never run, change nothing but the speed.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use bytes::Bytes;

use super::{NodeCache, Run, Version, hash, version_in};
use crate::limits::KEYS_A_SHARE;
use crate::lookups::Lookups;

pub(crate) struct Ahead {
    /// Each key's hash and its index in `work`, sorted. Of keys with one hash only the first is found.
    places: Vec<(u64, usize)>,
    work: Arc<Work>,
}

struct Work {
    runs: Vec<Run>,
    cache: Arc<NodeCache>,
    /// A lookup that fails leaves no result, so that the applying thread meets the error itself.
    keys: Vec<(Bytes, OnceLock<Option<Version>>)>,
    /// The first key that no thread has taken.
    next: AtomicUsize,
}

impl Ahead {
    pub fn new(runs: &[Run], cache: &Arc<NodeCache>, keys: Vec<Bytes>) -> Self {
        let mut places = Vec::from_iter(keys.iter().map(|key| hash(key)).zip(0..));
        places.sort_unstable();
        let keys = keys.into_iter().map(|key| (key, OnceLock::new())).collect();
        Self {
            places,
            work: Arc::new(Work { runs: runs.to_vec(), cache: cache.clone(), keys, next: 0.into() }),
        }
    }

    pub fn count(&self) -> usize {
        self.work.keys.len()
    }

    /// A job for another thread. It ends with this `Ahead`, and keeps no file open while it waits to be run.
    pub fn help(&self) -> impl FnOnce() + Send + use<> {
        let work = Arc::downgrade(&self.work);
        move || while work.upgrade().is_some_and(|work| work.take_share(&Lookups::default())) {}
    }

    /// The key's latest version in the runs, or `None` if the caller must search for it.
    pub fn version(&self, key: &[u8], lookups: &Lookups) -> Option<Option<Version>> {
        let hash = hash(key);
        let (_, index) = self.places.get(self.places.partition_point(|(other, _)| *other < hash))?;
        let (_, found) = self.work.keys.get(*index).filter(|(other, _)| other == key)?;
        while found.get().is_none() && self.work.take_share(lookups) {}
        found.get().copied()
    }
}

impl Drop for Ahead {
    /// Two helpers could otherwise keep the work alive for each other.
    fn drop(&mut self) {
        self.work.next.store(self.count(), Relaxed);
    }
}

impl Work {
    /// Looks up the next few keys, and says whether there were any.
    fn take_share(&self, lookups: &Lookups) -> bool {
        let rest = self.keys.get(self.next.fetch_add(KEYS_A_SHARE, Relaxed)..).unwrap_or_default();
        for (key, found) in rest.iter().take(KEYS_A_SHARE) {
            let version = lookups.watch(|| version_in(&self.runs, &self.cache, key, u64::MAX));
            _ = version.map(|version| found.set(version));
        }
        !rest.is_empty()
    }
}
