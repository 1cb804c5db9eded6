//! Some purges, and how far they have been carried out. `maintenance/purge.rs` does that.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use quorumline_state::Purges;

/// Some purges of each key.
pub(crate) type Positions = BTreeMap<Bytes, BTreeSet<u64>>;

#[derive(Clone, Default)]
pub(crate) struct Pass {
    /// Only purges that a checkpoint has written. After a crash the later slots are applied again, and may read those values.
    pub purges: Arc<BTreeMap<Bytes, u64>>,
    pub last: u64,
    /// Those that took an object's parts too.
    pub objects: Arc<BTreeMap<Bytes, u64>>,
    /// The numbers of the files that hold no value of those.
    pub clean: BTreeSet<u64>,
    /// Of each file that has been read, each key's first purge, unless that is the key's latest.
    pub earlier: Positions,
    /// Whether the file of rows has been read, and written afresh if it had such a value.
    pub has_done_rows: bool,
    /// The rows are due again once no purged key has a claim with a lower ticket. At cluster version 4 those keep their values.
    pub awaits_claims_before: Option<u64>,
}

impl Pass {
    /// Adds to [`Self::earlier`], and says whether any was new.
    pub fn add_earlier<'a>(&mut self, purges: impl Iterator<Item = (&'a Bytes, &'a u64)>) -> bool {
        purges.fold(false, |is_new, (key, at)| {
            self.earlier.entry(key.clone()).or_default().insert(*at) | is_new
        })
    }

    pub fn of(purges: &Purges) -> Self {
        let by_key = purges.iter().map(|(key, position)| (key.clone(), position));
        let objects = Arc::new(purges.objects().map(|(key, position)| (key.clone(), position)).collect());
        Self { objects, last: purges.last(), purges: Arc::new(by_key.collect()), ..Self::default() }
    }
}
