//! Upper bounds on the disk space that one entry takes.

use quorumline_state::{Entry, Text};

/// A frame's bytes beyond its key and value, and a share of its segment's seek points.
pub(super) const FRAME_OVERHEAD_BYTES: u64 = 24;

/// An index item's bytes beyond its key, and a share of the nodes above it.
pub(super) const ITEM_OVERHEAD_BYTES: u64 = 32;

/// What one request may add to the tables: its outcome, and a row for its client.
pub(super) const REQUEST_ROW_BYTES: u64 = 128;

/// What each number in a request's outcome adds, such as a failed condition's.
pub(super) const CONDITION_ROW_BYTES: u64 = 10;

/// What a lease's fence adds to an entry of its key.
pub(super) const FENCE_BYTES: u64 = size_of::<quorumline_state::Fence>() as u64;

/// What an entry's metadata adds to its frame, beyond its author's name, while positions are below 2^53, and times and
/// versions below 2^42.
pub(super) const META_BYTES: u64 = 46;

/// What a key's version adds to the index. Nodes above the leaves repeat up to a half of the keys.
pub(super) fn index_cost(key_bytes: usize) -> u64 {
    key_bytes as u64 * 3 / 2 + ITEM_OVERHEAD_BYTES
}

/// What an entry takes in the log, and in the tables if it sets rights or a quota.
#[inline]
pub(super) fn entry_cost(key: Option<&[u8]>, value: Option<&[u8]>) -> u64 {
    let bytes = [key, value].into_iter().flatten().map(<[u8]>::len).sum::<usize>() as u64;
    let copies = if key.is_some_and(quorumline_state::is_control_key) { 2 } else { 1 };
    copies * (bytes + FRAME_OVERHEAD_BYTES)
}

/// An entry's [`entry_cost`], plus its fence and metadata.
pub(super) fn log_cost(Entry { key, value, fence, meta, .. }: &Entry<impl Text>) -> u64 {
    fence.map_or(0, |_| FENCE_BYTES)
        + meta.as_ref().map_or(0, |meta| META_BYTES + meta.author.len() as u64)
        + entry_cost(key.as_deref(), value.as_deref())
}

/// What an entry takes from the free space. The index counts twice, since a merge needs as much again as workspace.
pub(super) fn cost_of_entry(entry: &Entry<impl Text>) -> u64 {
    log_cost(entry) + entry.key.as_ref().map_or(0, |key| 2 * index_cost(key.len()))
}
