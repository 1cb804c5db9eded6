//! One block of a run, and the cache of those recently read.
//!
//! A node's payload is its height (1 byte, 0 for a leaf) and its items. An item is a key's length
//! (2 bytes, with the top bit set if there is a charge), the key, a version (8 bytes) and its charge if
//! any (8 bytes). Above the leaves, it is the last item of a child, followed by where that child lies
//! (16 bytes).

use std::num::NonZeroU32;
use std::ops::Range;
use std::sync::Arc;

use bytes::{Buf, BufMut, Bytes};
use parking_lot::Mutex;
use quorumline_state::{Charge, Payer};

use super::{Version, rank};
use crate::store::error::Result;
use crate::store::files::{Block, BlockFile};

const HAS_CHARGE: u16 = 1 << 15;

pub(super) struct Item<'a> {
    pub key: &'a [u8],
    pub version: Version,
    pub child: Option<Range<u64>>,
}

impl<'a> Item<'a> {
    pub fn encode(&self, out: &mut Vec<u8>) {
        out.put_u16_le(self.key.len() as u16 | if self.version.charge.is_some() { HAS_CHARGE } else { 0 });
        out.put_slice(self.key);
        out.put_u64_le(self.version.position << 1 | u64::from(self.version.is_delete));
        if let Some(charge) = self.version.charge {
            out.put_u32_le(charge.payer.0.get());
            out.put_u32_le(charge.bytes);
        }
        if let Some(child) = &self.child {
            out.put_u64_le(child.start);
            out.put_u64_le(child.end);
        }
    }

    pub fn decode(bytes: &mut &'a [u8], is_leaf: bool) -> Option<Self> {
        let head = bytes.try_get_u16_le().ok()?;
        let key = bytes.split_off(..(head & !HAS_CHARGE).into())?;
        let bits = bytes.try_get_u64_le().ok()?;
        let mut charge = None;
        if head & HAS_CHARGE != 0 {
            let payer = Payer(NonZeroU32::new(bytes.try_get_u32_le().ok()?)?);
            charge = Some(Charge { payer, bytes: bytes.try_get_u32_le().ok()? });
        }
        let version = Version { position: bits >> 1, is_delete: bits & 1 == 1, charge };
        let mut number = || bytes.try_get_u64_le().ok();
        Some(Self { key, version, child: if is_leaf { None } else { Some(number()?..number()?) } })
    }
}

pub(super) struct Node {
    block: Block,
    /// Where each item starts in the payload.
    offsets: Vec<u32>,
    pub is_leaf: bool,
}

impl Node {
    pub fn parse(block: Block, file: &BlockFile) -> Result<Self> {
        let garbled = || file.damaged("a node is garbled");
        let (&height, mut items) = block.payload().split_first().ok_or_else(garbled)?;
        let mut offsets = Vec::new();
        while !items.is_empty() {
            offsets.push((block.payload().len() - items.len()) as u32);
            Item::decode(&mut items, height == 0).ok_or_else(garbled)?;
        }
        Ok(Self { block, offsets, is_leaf: height == 0 })
    }

    /// The first item that is not before this version of this key.
    pub fn seek(&self, key: &[u8], position: u64) -> Option<Item<'_>> {
        let is_before = |item: Item| rank(item.key, item.version.position) < rank(key, position);
        let index = self.offsets.partition_point(|&offset| is_before(self.item(offset)));
        self.offsets.get(index).map(|&offset| self.item(offset))
    }

    pub fn into_versions(self) -> impl Iterator<Item = (Bytes, Version)> {
        (0..self.offsets.len()).map(move |index| self.share(&self.item(self.offsets[index])))
    }

    pub fn share(&self, item: &Item) -> (Bytes, Version) {
        (self.block.bytes().slice_ref(item.key), item.version)
    }

    fn item(&self, offset: u32) -> Item<'_> {
        Item::decode(&mut &self.block.payload()[offset as usize..], self.is_leaf).expect("parsed already")
    }
}

/// A file's number, and an offset in it.
type Address = (u64, u64);
type Seat = Mutex<Option<(Address, Arc<Node>)>>;

/// Each node has one seat, and takes it from whichever sat there. That needs no bookkeeping, and a
/// miss usually costs only a read from the operating system's cache.
pub(in crate::store) struct NodeCache(Vec<Seat>);

impl NodeCache {
    pub fn new(nodes: usize) -> Self {
        Self((0..nodes.max(1)).map(|_| Mutex::new(None)).collect())
    }

    pub(super) fn node(&self, file: &BlockFile, range: Range<u64>) -> Result<Arc<Node>> {
        let address = (file.number, range.start);
        let hash = (file.number.rotate_left(40) ^ range.start).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 40;
        let seat = &self.0[hash as usize % self.0.len()];
        if let Some((_, node)) = seat.lock().as_ref().filter(|(seated, _)| *seated == address) {
            return Ok(Arc::clone(node));
        }
        let node = Arc::new(Node::parse(file.block(range)?, file)?);
        *seat.lock() = Some((address, Arc::clone(&node)));
        Ok(node)
    }
}
