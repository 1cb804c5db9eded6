//! The index: for each key, the positions of its recent entries.
//!
//! It holds positions, not values or offsets, so moving an entry from file to file never touches it.
//! New versions collect in a memtable, which is written as a sorted *run* when a segment is sealed.
//! Each run covers later positions than the one before it, and runs are merged in the background.
//!
//! Keeping every version since the horizon is what lets a listing, or a peer's catch-up, see the
//! keys at one position over many calls while the store holds nothing on its behalf.

mod memtable;
mod merge;
mod node;
mod run;

use std::cmp::Reverse;

use bytes::Bytes;
use quorumline_state::Charge;

pub(super) use self::memtable::Memtable;
pub(super) use self::merge::{merge, ripe};
pub(super) use self::node::NodeCache;
pub(super) use self::run::Run;
use super::error::Result;

/// One entry of a key. Versions are ordered by position.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Version {
    pub position: u64,
    pub is_delete: bool,
    /// Kept here so that overwriting a key can refund its writer without reading its value.
    pub charge: Option<Charge>,
}

/// Runs are sorted by key, and then newest first.
fn rank(key: &[u8], position: u64) -> (&[u8], Reverse<u64>) {
    (key, Reverse(position))
}

/// The key's latest version at or before `at`.
pub(super) fn version_in(runs: &[Run], cache: &NodeCache, key: &[u8], at: u64) -> Result<Option<Version>> {
    for run in runs.iter().rev() {
        if let Some((_, version)) = run.seek(cache, key, at)?.filter(|(found, _)| found == key) {
            return Ok(Some(version));
        }
    }
    Ok(None)
}

/// The least key at or after `from` that has any version.
pub(super) fn first_key_in(runs: &[Run], cache: &NodeCache, from: &[u8]) -> Result<Option<Bytes>> {
    let firsts = runs.iter().map(|run| run.seek(cache, from, u64::MAX)).collect::<Result<Vec<_>>>()?;
    Ok(firsts.into_iter().flatten().map(|(key, _)| key).min())
}
