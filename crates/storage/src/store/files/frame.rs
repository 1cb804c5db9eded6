//! An entry as a block. It is encoded once, on apply, and is the same in memory, on disk and on the wire.
//!
//! The payload is the position (8 bytes), the key's length (2 bytes, with the top bit set for a
//! delete, the next if there is a payer, the next if its command made the following entry too, the next if it made the
//! one before, and the next if there is a fence), the key, the fence if any (16 bytes), the payer if any (4 bytes) and the value.

use std::num::NonZeroU32;

use bytes::Buf;
use quorumline_state::{Charge, Entry, Fence, Payer};

use super::block::{Block, HEADER_BYTES};

const PREFIX_BYTES: usize = 10;
const DELETE: u16 = 1 << 15;
const HAS_PAYER: u16 = 1 << 14;
const CONTINUED: u16 = 1 << 13;
const CONTINUES: u16 = 1 << 12;
const HAS_FENCE: u16 = 1 << 11;
const FENCE_BYTES: usize = 16;
const PAYER_BYTES: usize = 4;

const _: () = assert!(quorumline_state::limits::KEY_BYTES_MAX < HAS_FENCE as usize);

#[derive(Clone, Debug)]
pub(in crate::store) struct Frame(Block);

impl Frame {
    pub fn new(entry: &Entry, payer: Option<Payer>) -> Self {
        Self::after(None, entry, payer)
    }

    /// An entry that follows `previous` in the log.
    pub fn after(previous: Option<&Self>, entry: &Entry, payer: Option<Payer>) -> Self {
        let key = entry.key.as_deref().unwrap_or_default();
        assert!(key.len() < HAS_FENCE as usize, "an invalid request was submitted");
        let flags = key.len() as u16 | if entry.value.is_none() { DELETE } else { 0 };
        let flags = flags | if entry.continued { CONTINUED } else { 0 };
        let flags = flags | if previous.is_some_and(Self::is_continued) { CONTINUES } else { 0 };
        let fence = entry.fence.map(|fence| [fence.began_at_micros, fence.token].map(u64::to_le_bytes));
        let (flags, fence) =
            fence.as_ref().map_or((flags, &[][..]), |fence| (flags | HAS_FENCE, fence.as_flattened()));
        let payer = payer.map(|payer| payer.0.get().to_le_bytes());
        let (flags, payer) = payer.as_ref().map_or((flags, &[][..]), |payer| (flags | HAS_PAYER, payer));
        let value = entry.value.as_deref().unwrap_or_default();
        Self(Block::new(&[&entry.position.to_le_bytes(), &flags.to_le_bytes(), key, fence, payer, value]))
    }

    pub fn parse(block: Block) -> Option<Self> {
        let frame = Self(block);
        let length = frame.0.payload().len();
        (length >= PREFIX_BYTES && length >= frame.value_offset()).then_some(frame)
    }

    pub fn block(&self) -> &Block {
        &self.0
    }

    pub fn size(&self) -> u64 {
        self.0.bytes().len() as u64
    }

    pub fn position(&self) -> u64 {
        self.0.payload().get_u64_le()
    }

    pub fn key(&self) -> Option<&[u8]> {
        Some(&self.0.payload()[PREFIX_BYTES..][..self.key_length()]).filter(|key| !key.is_empty())
    }

    /// Whether it is the entry that the index names for its key. The index forgets a deleted key long
    /// before peers stop needing the delete.
    pub fn is_named_by(&self, latest: Option<u64>) -> bool {
        latest.map_or(self.is_delete(), |position| position == self.position())
    }

    pub fn is_delete(&self) -> bool {
        self.flags() & DELETE != 0
    }

    /// Whether its command made the next entry too.
    pub fn is_continued(&self) -> bool {
        self.flags() & CONTINUED != 0
    }

    /// Whether its command made the entry before it too. A log that has lost that one must not begin here.
    pub fn continues(&self) -> bool {
        self.flags() & CONTINUES != 0
    }

    /// The same entry, with other answers to [`Self::continues`] and [`Self::is_continued`].
    pub fn with_marks(&self, continues: bool, is_continued: bool) -> Self {
        let marks = if continues { CONTINUES } else { 0 } | if is_continued { CONTINUED } else { 0 };
        let (flags, payload) = (self.flags() & !(CONTINUES | CONTINUED) | marks, self.0.payload());
        Self(Block::new(&[&payload[..8], &flags.to_le_bytes(), &payload[PREFIX_BYTES..]]))
    }

    /// What the entry counts for in its writer's quota.
    pub fn charge(&self) -> Option<Charge> {
        let (before, value) = self.0.payload().split_at(self.value_offset());
        let payer = NonZeroU32::new((&before[self.payer_offset()..]).try_get_u32_le().ok()?)?;
        Some(Charge { payer: Payer(payer), bytes: Charge::bytes_of(self.key()?, value) })
    }

    /// The entry shares the frame's memory.
    pub fn entry(&self) -> Entry {
        let bytes = self.0.bytes();
        Entry {
            position: self.position(),
            key: self.key().map(|key| bytes.slice_ref(key)),
            value: (!self.is_delete()).then(|| bytes.slice(HEADER_BYTES + self.value_offset()..)),
            continued: self.is_continued(),
            fence: self.fence(),
            meta: None,
        }
    }

    pub fn detached(&self) -> Self {
        Self(self.0.detached())
    }

    fn flags(&self) -> u16 {
        (&self.0.payload()[8..]).get_u16_le()
    }

    fn key_length(&self) -> usize {
        (self.flags() & !(DELETE | HAS_PAYER | CONTINUED | CONTINUES | HAS_FENCE)).into()
    }

    fn fence(&self) -> Option<Fence> {
        let mut bytes = &self.0.payload()[PREFIX_BYTES + self.key_length()..self.payer_offset()];
        Some(Fence { began_at_micros: bytes.try_get_u64_le().ok()?, token: bytes.try_get_u64_le().ok()? })
    }

    fn payer_offset(&self) -> usize {
        PREFIX_BYTES + self.key_length() + if self.flags() & HAS_FENCE == 0 { 0 } else { FENCE_BYTES }
    }

    fn value_offset(&self) -> usize {
        self.payer_offset() + if self.flags() & HAS_PAYER == 0 { 0 } else { PAYER_BYTES }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_block_too_short_for_its_position_or_its_key_is_no_entry() {
        assert!(Frame::parse(Block::new(&[&[0; PREFIX_BYTES - 1]])).is_none());
        assert!(Frame::parse(Block::new(&[&[0; 8], &[2, 0], b"k"])).is_none());
    }
}
