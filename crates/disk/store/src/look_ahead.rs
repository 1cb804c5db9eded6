//! When applying has its keys [looked up ahead](super::index::Ahead), and by whom.
//!
//! That costs a second pass over a slot's keys, which is wasted if they are new or cached. So it begins only once the slot itself has
//! shown that many are neither. See `journal/lookups-ahead.md`.

use std::sync::Arc;

use bytes::Bytes;

use super::index::{Ahead, LatestVersions, NodeCache, Run};
use super::limits::{AHEAD_AFTER_FINDS, AHEAD_KEYS_MAX, AHEAD_ONE_FIND_IN, KEYS_A_HELPER_MIN};

/// Threads that the store may borrow.
pub(super) struct Helpers {
    count: usize,
    start: Box<dyn Fn(Job) + Send + Sync>,
    /// Each job holds a clone until it ends, so that jobs cannot pile up.
    open: Arc<()>,
}

impl Helpers {
    pub fn new(count: usize, start: impl Fn(Job) + Send + Sync + 'static) -> Self {
        Self { count, start: Box::new(start), open: Arc::default() }
    }

    fn start_on(&self, ahead: &Ahead) {
        let free = (self.count + 1).saturating_sub(Arc::strong_count(&self.open));
        for _ in 0..free.min(ahead.count() / KEYS_A_HELPER_MIN) {
            let (help, open) = (ahead.help(), self.open.clone());
            (self.start)(Box::new(move || {
                help();
                drop(open);
            }));
        }
    }
}

pub type Job = Box<dyn FnOnce() + Send>;

/// Lasts for one slot.
pub(super) struct LookAhead<'a> {
    helpers: Option<&'a Helpers>,
    /// The keys that the slot is likely to write, in order, less those that have been handed out.
    keys: &'a mut dyn Iterator<Item = Bytes>,
    /// Since keys were last handed out: all lookups, and those in which the applying thread itself found a version in the runs.
    lookups: usize,
    finds: usize,
    pub ahead: Option<Ahead>,
}

impl<'a> LookAhead<'a> {
    pub fn new(helpers: Option<&'a Helpers>, keys: &'a mut dyn Iterator<Item = Bytes>) -> Self {
        Self { helpers: helpers.filter(|it| it.count > 0), keys, lookups: 0, finds: 0, ahead: None }
    }

    pub fn handle_lookup(&mut self) {
        self.lookups += 1;
    }

    pub fn handle_find(&mut self, latest: &LatestVersions, runs: &[Run], cache: &Arc<NodeCache>) {
        self.finds += 1;
        let Some(helpers) = self.helpers.filter(|_| self.finds == AHEAD_AFTER_FINDS) else { return };
        let is_frequent = self.lookups <= AHEAD_ONE_FIND_IN * self.finds;
        (self.lookups, self.finds) = (0, 0);
        if !is_frequent {
            return;
        }
        // The cache knows those that the slot has written already.
        let keys = latest.unknown(self.keys.take(AHEAD_KEYS_MAX));
        if !keys.is_empty() {
            helpers.start_on(self.ahead.insert(Ahead::new(runs, cache, keys)));
        }
    }
}
