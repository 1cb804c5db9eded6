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

/// The first eight bytes, filled up with zeros, as a number that sorts as they do.
#[inline]
pub(super) fn first_word(bytes: &[u8]) -> u64 {
    let shift = |length: usize| 8 * (8 - length) as u32;
    match (bytes.first_chunk(), bytes.first_chunk().zip(bytes.last_chunk())) {
        (Some(word), _) => u64::from_be_bytes(*word),
        (_, Some((first, last))) => {
            u64::from(u32::from_be_bytes(*first)) << 32
                | u64::from(u32::from_be_bytes(*last)) << shift(bytes.len())
        }
        _ => (1..).zip(bytes).fold(0, |word, (length, byte)| word | u64::from(*byte) << shift(length)),
    }
}

#[inline]
pub(super) fn shared_bytes(one: &[u8], other: &[u8]) -> usize {
    let (most, mut shared) = (one.len().min(other.len()), 0);
    while shared < most {
        match first_word(&one[shared..]) ^ first_word(&other[shared..]) {
            0 => shared += 8,
            different => return most.min(shared + different.leading_zeros() as usize / 8),
        }
    }
    most
}

impl Draft {
    #[inline]
    pub fn push(&mut self, key: &[u8], body: &[u8]) {
        let first = self.starts.first().map_or(key, |(_, end)| &self.bytes[..*end]);
        let known = if self.starts.is_empty() { key.len() } else { self.prefix_bytes };
        self.prefix_bytes = known.min(shared_bytes(first, key));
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn words_tell_the_order_and_the_shared_bytes_as_single_bytes_do() {
        let key = |(length, at, byte): (usize, usize, u8)| {
            Vec::from_iter((0..length).map(|it| if it == at { byte } else { it as u8 % 3 }))
        };
        let keys = Vec::from_iter((0..19).flat_map(|length| {
            (0..=length).flat_map(move |at| [0, 255].map(|byte| key((length, at, byte))))
        }));
        for one in &keys {
            assert_eq!(first_word(one).to_be_bytes(), std::array::from_fn(|at| *one.get(at).unwrap_or(&0)));
            for other in &keys {
                assert_eq!(
                    shared_bytes(one, other),
                    one.iter().zip(other).take_while(|(a, b)| a == b).count()
                );
            }
        }
    }
}
