//! Builds one block of a tree.

use std::ops::Range;

use bytes::BufMut;

use crate::blocks::{Block, varint};

/// In the high half of the first byte. Formats 1 to 6 had 0 there.
pub(super) const LAYOUT: u8 = 1 << 4;

pub(super) const HEADER_BYTES: usize = 5;

/// A node that is being filled.
#[derive(Default)]
pub(crate) struct Draft {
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
