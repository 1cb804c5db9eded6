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

use bytes::{Buf, BufMut};
use quick_cache::sync::{Cache, DefaultLifecycle};
use quick_cache::{OptionsBuilder, Weighter};
use xxhash_rust::xxh3::xxh3_64;

use crate::store::Limits;
use crate::store::error::Result;
use crate::store::files::{Block, BlockFile, varint};
use crate::store::migrate::convert_old_node;

/// In the high half of the first byte. Formats 1 to 6 had 0 there.
const LAYOUT: u8 = 1 << 4;
const HEADER_BYTES: usize = 5;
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
}

impl Item<'_> {
    pub fn position(&self) -> Option<u64> {
        varint::take(&mut &*self.body)
    }

    pub fn child(&self) -> Option<Range<u64>> {
        let rest = &mut &*self.body;
        let (_, start, length) = (varint::take(rest)?, varint::take(rest)?, varint::take(rest)?);
        Some(start..start.checked_add(length)?)
    }
}

/// A node that is being filled.
#[derive(Default)]
pub(in crate::store) struct Draft {
    /// Whole keys, each followed by its body.
    bytes: Vec<u8>,
    /// Where each key and each body starts.
    starts: Vec<(usize, usize)>,
    prefix_bytes: usize,
}

pub(super) fn shared_bytes(one: &[u8], other: &[u8]) -> usize {
    one.iter().zip(other).take_while(|(one, other)| one == other).count()
}

impl Draft {
    pub fn push(&mut self, key: &[u8], body: &[u8]) {
        if self.starts.is_empty() {
            self.prefix_bytes = key.len();
        } else if !key.starts_with(&self.bytes[..self.prefix_bytes]) {
            self.prefix_bytes = shared_bytes(&self.bytes[..self.prefix_bytes], key);
        }
        self.starts.push((self.bytes.len(), self.bytes.len() + key.len()));
        self.bytes.extend_from_slice(key);
        self.bytes.extend_from_slice(body);
    }

    pub fn push_child(&mut self, key: &[u8], position: u64, child: Range<u64>) {
        let mut body = Vec::new();
        [position, child.start, child.end.saturating_sub(child.start)]
            .into_iter()
            .for_each(|number| varint::put(&mut body, number));
        self.push(key, &body);
    }

    /// With fewer than two items to a node, the tree would never narrow to a root.
    pub fn is_full(&self, node_bytes: usize) -> bool {
        self.starts.len() > 1 && self.bytes.len() + 4 * self.starts.len() >= node_bytes
    }

    /// The last item's key and position.
    pub fn last(&self) -> Option<(&[u8], u64)> {
        let &(key, body) = self.starts.last()?;
        Some((&self.bytes[key..body], varint::take(&mut &self.bytes[body..])?))
    }

    /// `None` if it is too large for its offsets.
    pub fn encode(&self, height: u8) -> Option<Block> {
        let mut head = Vec::with_capacity(HEADER_BYTES + self.prefix_bytes + 2 * self.starts.len());
        head.push(LAYOUT | height);
        head.put_u16_le(self.starts.len().try_into().ok()?);
        head.put_u16_le(self.prefix_bytes.try_into().ok()?);
        head.put_slice(&self.bytes[..self.prefix_bytes]);
        let mut items = Vec::with_capacity(self.bytes.len() + 2 * self.starts.len());
        let ends = self.starts.iter().skip(1).map(|(key, _)| *key).chain([self.bytes.len()]);
        for (&(key, body), end) in self.starts.iter().zip(ends) {
            head.put_u16_le(items.len().try_into().ok()?);
            varint::put(&mut items, (body - key - self.prefix_bytes) as u64);
            items.extend_from_slice(&self.bytes[key + self.prefix_bytes..end]);
        }
        Some(Block::new(&[&head, &items]))
    }

    pub fn clear(&mut self) {
        self.bytes.clear();
        self.starts.clear();
        self.prefix_bytes = 0;
    }
}

/// Its items are checked only as they are read, so a method that gives `None` has found it garbled.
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

    pub fn prefix(&self) -> &[u8] {
        &self.block.payload()[HEADER_BYTES..self.offsets_start]
    }

    #[inline]
    pub fn item(&self, index: usize) -> Option<Item<'_>> {
        let (offsets, items) = self.block.payload()[self.offsets_start..].split_at(2 * self.count);
        let offset =
            |index: usize| Some(usize::from(u16::from_le_bytes(*offsets.get(2 * index..)?.first_chunk()?)));
        let mut rest = items.get(offset(index)?..offset(index + 1).unwrap_or(items.len()))?;
        let length = varint::take(&mut rest)? as usize;
        let (suffix, body) = rest.split_at_checked(length)?;
        Some(Item { suffix, body })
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
pub(in crate::store) struct NodeCache(Cache<Address, Arc<Node>, ByMemory, BuildHasherDefault<AddressHasher>>);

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
