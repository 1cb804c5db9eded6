//! The index: for each key, the positions of its entries, as far back as the [retention](super::retention) asks.
//!
//! It holds positions, not values or offsets, so moving an entry from file to file never touches it.
//! New versions collect in a memtable, which is written as a sorted *run* when a segment is sealed.
//! A key's versions in one run are no earlier than those in the run before it, and runs are merged in the background.

mod ahead;
mod cursor;
mod draft;
mod filter;
mod hollows;
mod latest;
mod memtable;
mod merge;
mod node;
mod old_nodes;
mod run;
mod scan;
mod tree;
mod version;

pub(super) use self::ahead::Ahead;
pub(super) use self::draft::Draft;
pub(super) use self::filter::hash;
pub(super) use self::hollows::{Deleted, Hollows};
pub(super) use self::latest::LatestVersions;
pub(super) use self::memtable::{Key, Memtable, RunBuilder};
pub(super) use self::merge::{bytes_in_progress, merge_in_bulk, merge_step, ripe, unfinished};
pub(super) use self::node::NodeCache;
pub(super) use self::run::{Merge, Run};
pub(super) use self::scan::Excerpt;
pub(super) use self::tree::{Layout, Tree};
pub(super) use self::version::Version;
use super::error::Result;

/// The trees that may have this key, newest first.
fn trees_for<'a>(runs: &'a [Run], key: &[u8]) -> impl DoubleEndedIterator<Item = &'a Tree> {
    let hash = filter::hash(key);
    runs.iter().rev().filter_map(move |run| run.tree_for(key, hash))
}

/// Brings into the processor's cache what a lookup of each of these keys reads first. A lookup waits for one miss after another, but in
/// a short loop over many keys the misses overlap.
pub(super) fn prefetch(latest: &LatestVersions, memtable: &Memtable, runs: &[Run], keys: &[&[u8]]) {
    let mut unknown = Vec::from_iter(keys.iter().map(|key| (*key, filter::hash(key))));
    latest.prefetch(&mut unknown);
    for run in runs {
        for (key, hash) in &unknown {
            run.trees.get(run.trees_before(key)).inspect(|tree| tree.prefetch_filter(*hash));
        }
    }
    memtable.prefetch(keys);
}

/// The key's latest version at or before `at`.
pub(super) fn version_in(runs: &[Run], cache: &NodeCache, key: &[u8], at: u64) -> Result<Option<Version>> {
    trees_for(runs, key).find_map(|tree| tree.version(cache, key, at).transpose()).transpose()
}

/// Like [`version_in`], but it may give any version after `position` in place of the latest.
///
/// It begins with the oldest run. For an old entry that is as a rule the only one to search, where a key's history has put later
/// versions into all the others.
pub(super) fn any_version_after(
    runs: &[Run],
    cache: &NodeCache,
    key: &[u8],
    (position, at): (u64, u64),
) -> Result<Option<Version>> {
    let mut latest = None;
    for tree in trees_for(runs, key).rev() {
        let (version, next) = tree.around(cache, key, at)?;
        latest = version.or(latest);
        if next.is_some() || latest.is_some_and(|it| it.position() > position) {
            break;
        }
    }
    Ok(latest)
}

/// Goes through so many versions, from the one that follows `after`, which it moves on. Returns the puts among them that have a later
/// version, each with that one's position, and whether it has reached the end.
pub(super) fn superseded_puts(
    runs: &[Run],
    after: &mut (Vec<u8>, u64),
    count: u64,
) -> Result<(Vec<(u64, u64)>, bool)> {
    let (mut versions, mut puts) = (cursor::Merged::new(runs, None, &after.0)?, Vec::new());
    versions.skip_to(&after.0, after.1 - 1)?;
    for _ in 0..count {
        let Some(item) = versions.first() else { break };
        if item.key != after.0 {
            after.0.clone_from(&item.key);
        } else if item.position < after.1 && !Version::is_encoded_delete(item.body()) {
            puts.push((item.position, after.1));
        }
        after.1 = item.position;
        versions.advance()?;
    }
    Ok((puts, versions.first().is_none()))
}

/// Like [`version_in`], and also returns the position of the key's first version after `at`.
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
