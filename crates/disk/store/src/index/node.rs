//! One block of a tree, and the cache of those recently read.
//!
//! A node's payload is its layout and height (1 byte, 0 for a leaf), the number of its items and the length of the prefix
//! that their keys share (2 bytes each), that prefix, each item's offset (2 bytes), and the items. An item is the rest
//! of its key, after its length as a varint, and a *body*, which begins with a position as a varint.
//!
//! In a leaf the body is a [`Version`](super::Version). Above the leaves it goes on with where a child lies, and its key and
//! position are a *separator*: no item of the child is after it, and every item of the next child is.

use std::cmp::{Ordering, Reverse};
use std::hash::{BuildHasherDefault, Hasher};
use std::ops::Range;
use std::sync::Arc;

use bytes::Buf;
use quick_cache::sync::{Cache, DefaultLifecycle};
use quick_cache::{OptionsBuilder, Weighter};
use xxhash_rust::xxh3::xxh3_64;

use super::draft::{HEADER_BYTES, LAYOUT};
use super::old_nodes::convert_old_node;
use crate::Limits;
use crate::blocks::{Block, BlockFile, varint};
use crate::error::Result;
/// The memory that a cached node takes beyond its block.
const NODE_OVERHEAD_BYTES: usize = 160;
const CACHE_SHARDS: usize = 8;
/// The largest size at which a node may be closed, so that its offsets fit 16 bits.
pub(super) const NODE_BYTES_MAX: usize = 16 << 10;

const _: () = assert!(quorumline_state::limits::KEY_BYTES_MAX <= NODE_BYTES_MAX);

/// One item of a node.
#[derive(Clone, Copy)]
pub(super) struct Item<'a> {
    /// Its key, less the node's prefix.
    pub suffix: &'a [u8],
    pub body: &'a [u8],
    /// Where it ends in the node's payload.
    pub end: usize,
}

impl Item<'_> {
    #[inline]
    pub fn position(&self) -> Option<u64> {
        varint::take(&mut &*self.body)
    }

    pub fn child(&self) -> Option<Range<u64>> {
        let rest = &mut &*self.body;
        let (_, start, length) = (varint::take(rest)?, varint::take(rest)?, varint::take(rest)?);
        Some(start..start.checked_add(length)?)
    }
}

/// A node of a tree. Items are checked only as they are read, so a method that returns `None` has found the node
/// garbled.
pub(super) struct Node {
    block: Block,
    pub count: usize,
    offsets_start: usize,
    pub is_leaf: bool,
}

impl Node {
    pub fn read(file: &BlockFile, range: Range<u64>) -> Result<Self> {
        Self::parse(file.block(range)?).ok_or_else(|| file.damaged("a node is garbled"))
    }

    fn parse(block: Block) -> Option<Self> {
        let block =
            if *block.payload().first()? < LAYOUT { convert_old_node(block.payload())? } else { block };
        let mut rest = block.payload();
        let height = rest.try_get_u8().ok()?.checked_sub(LAYOUT).filter(|height| *height < LAYOUT)?;
        let [count, prefix_bytes] =
            [rest.try_get_u16_le().ok()?, rest.try_get_u16_le().ok()?].map(usize::from);
        let offsets_start = HEADER_BYTES + prefix_bytes;
        (count > 0 && prefix_bytes + 2 * count <= rest.len()).then_some(())?;
        Some(Self { block, count, offsets_start, is_leaf: height == 0 })
    }

    #[inline]
    pub fn payload(&self) -> &[u8] {
        self.block.payload()
    }

    #[inline]
    pub fn prefix(&self) -> &[u8] {
        &self.block.payload()[HEADER_BYTES..self.offsets_start]
    }

    #[inline(always)]
    pub fn item(&self, index: usize) -> Option<Item<'_>> {
        let (offsets, items) = self.block.payload()[self.offsets_start..].split_at(2 * self.count);
        let offset =
            |index: usize| Some(usize::from(u16::from_le_bytes(*offsets.get(2 * index..)?.first_chunk()?)));
        let end = offset(index + 1).unwrap_or(items.len());
        let mut rest = items.get(offset(index)?..end)?;
        let length = varint::take(&mut rest)? as usize;
        let (suffix, body) = rest.split_at_checked(length)?;
        Some(Item { suffix, body, end: self.offsets_start + offsets.len() + end })
    }

    pub fn has_key(&self, item: &Item, key: &[u8]) -> bool {
        key.strip_prefix(self.prefix()) == Some(item.suffix)
    }

    /// How many items are before this position of this key. Items are sorted by key, and then newest first.
    pub fn seek(&self, key: &[u8], position: u64) -> Option<usize> {
        let Some(suffix) = key.strip_prefix(self.prefix()) else {
            return Some(if key < self.prefix() { 0 } else { self.count });
        };
        let (mut low, mut high) = (0, self.count);
        while low < high {
            let middle = (low + high) / 2;
            let item = self.item(middle)?;
            let order = match item.suffix.cmp(suffix) {
                Ordering::Equal => Reverse(item.position()?).cmp(&Reverse(position)),
                order => order,
            };
            if order.is_lt() { low = middle + 1 } else { high = middle }
        }
        Some(low)
    }
}

/// A file's number, and an offset in it.
type Address = (u64, u64);

/// The cache's own hasher is random, and a simulation must read the same blocks each time.
#[derive(Default)]
struct AddressHasher(u64);

impl Hasher for AddressHasher {
    fn write(&mut self, bytes: &[u8]) {
        self.0 = self.0.rotate_left(17) ^ xxh3_64(bytes);
    }

    fn finish(&self) -> u64 {
        self.0
    }
}

#[derive(Clone)]
struct ByMemory;

impl Weighter<Address, Arc<Node>> for ByMemory {
    fn weight(&self, _: &Address, node: &Arc<Node>) -> u64 {
        (node.block.bytes().len() + NODE_OVERHEAD_BYTES) as u64
    }
}

/// The nodes that are read most. A scan, or a stream of lookups of different keys, does not evict them.
pub(crate) struct NodeCache(Cache<Address, Arc<Node>, ByMemory, BuildHasherDefault<AddressHasher>>);

impl NodeCache {
    pub fn new(limits: &Limits) -> Self {
        let (nodes, mut options) = (limits.cached_nodes.max(1), OptionsBuilder::new());
        let bytes = nodes * (limits.index_node_bytes + NODE_OVERHEAD_BYTES);
        options.shards(CACHE_SHARDS).estimated_items_capacity(nodes).weight_capacity(bytes as u64);
        let options = options.build().expect("it has a capacity");
        Self(Cache::with_options(options, ByMemory, Default::default(), DefaultLifecycle::default()))
    }

    pub(super) fn node(&self, file: &BlockFile, range: Range<u64>) -> Result<Arc<Node>> {
        let address = (file.number, range.start);
        if let Some(node) = self.0.get(&address) {
            return Ok(node);
        }
        let node = Arc::new(Node::read(file, range)?);
        self.0.insert(address, Arc::clone(&node));
        Ok(node)
    }
}
