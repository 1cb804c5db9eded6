//! The index: for each key, the positions of its entries, as far back as the [retention](super::retention) asks.
//!
//! It holds positions, not values or offsets, so moving an entry from file to file never touches it.
//! New versions collect in a memtable, which is written as a sorted *run* when a segment is sealed.
//! A key's versions in one run are no earlier than those in the run before it, and runs are merged in the background.

mod cursor;
mod filter;
mod latest;
mod memtable;
mod merge;
mod node;
mod run;
mod scan;
mod tree;
mod version;

pub(super) use self::latest::LatestVersions;
pub(super) use self::memtable::{Key, Memtable};
pub(super) use self::merge::{bytes_in_progress, merge_in_bulk, merge_step, ripe, unfinished};
pub(super) use self::node::{Draft, NodeCache};
pub(super) use self::run::{Merge, Run};
pub(super) use self::scan::Excerpt;
pub use self::scan::Keys;
pub(super) use self::tree::{Layout, Tree};
pub(super) use self::version::Version;
use super::error::Result;

/// The trees that may have this key, newest first.
fn trees_for<'a>(runs: &'a [Run], key: &[u8]) -> impl Iterator<Item = &'a Tree> {
    let hash = filter::hash(key);
    runs.iter().rev().filter_map(move |run| run.tree_for(key, hash))
}

/// The key's latest version at or before `at`.
pub(super) fn version_in(runs: &[Run], cache: &NodeCache, key: &[u8], at: u64) -> Result<Option<Version>> {
    trees_for(runs, key).find_map(|tree| tree.version(cache, key, at).transpose()).transpose()
}

/// The same, and the position of its first version after `at`.
pub(super) fn around_in(
    runs: &[Run],
    cache: &NodeCache,
    key: &[u8],
    at: u64,
) -> Result<(Option<Version>, Option<u64>)> {
    let mut next = None;
    for tree in trees_for(runs, key) {
        let (version, earlier_next) = tree.around(cache, key, at)?;
        next = earlier_next.or(next);
        if version.is_some() {
            return Ok((version, next));
        }
    }
    Ok((None, next))
}
