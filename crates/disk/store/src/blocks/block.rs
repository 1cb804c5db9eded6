//! The one framing of everything that the store writes or sends: checksum, length, payload.
//!
//! Every file is a plain sequence of blocks, so scrubbing and backup need know nothing else of it.

use bytes::{Buf, Bytes};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::limits::BLOCK_BYTES_MAX;

pub(crate) const HEADER_BYTES: usize = 8;

/// A whole block, header included, whose checksum is known to be right.
#[derive(Clone, Debug)]
pub(crate) struct Block(Bytes);

impl Block {
    /// A block whose payload is these parts, joined.
    pub fn new(parts: &[&[u8]]) -> Self {
        let mut bytes = Vec::with_capacity(HEADER_BYTES + parts.iter().map(|part| part.len()).sum::<usize>());
        Self::append(&mut bytes, |out| parts.iter().for_each(|part| out.extend_from_slice(part)));
        Self(bytes.into())
    }

    /// Appends a block to `out`, whose payload is what `fill` appends. Returns its length.
    #[inline]
    pub fn append(out: &mut Vec<u8>, fill: impl FnOnce(&mut Vec<u8>)) -> usize {
        let start = out.len();
        out.extend_from_slice(&[0; HEADER_BYTES]);
        fill(out);
        let block = &mut out[start..];
        assert!(block.len() <= BLOCK_BYTES_MAX, "a block of {} bytes could not be read back", block.len());
        let length = (block.len() as u32).to_le_bytes();
        block[4..HEADER_BYTES].copy_from_slice(&length);
        let checksum = crc_fast::crc32_iscsi(&block[4..]);
        block[..4].copy_from_slice(&checksum.to_le_bytes());
        block.len()
    }

    pub fn encode(value: &impl Serialize) -> Self {
        Self::new(&[&plain(value)])
    }

    pub fn decode<T: DeserializeOwned>(&self) -> Option<T> {
        whole(self.payload())
    }

    /// Like [`Block::encode`], with a format version first.
    pub fn encode_versioned(version: u32, value: &impl Serialize) -> Self {
        Self::new(&[&version.to_le_bytes(), &plain(value)])
    }

    /// The version lies under the checksum, so damage is never taken for a newer format.
    pub fn decode_versioned<T: DeserializeOwned>(&self, version: u32) -> Result<T, Unreadable> {
        let mut payload = self.payload();
        match payload.try_get_u32_le().map_err(|_| Unreadable::Garbled)? {
            found if found != version => Err(Unreadable::Version(found)),
            _ => whole(payload).ok_or(Unreadable::Garbled),
        }
    }

    /// The length that the header at the start of `bytes` claims, if it is there and is possible.
    pub fn claimed_length(bytes: &[u8]) -> Option<usize> {
        let length = bytes.get(4..HEADER_BYTES)?.get_u32_le() as usize;
        (HEADER_BYTES..=BLOCK_BYTES_MAX).contains(&length).then_some(length)
    }

    /// Takes the first block off `bytes`, unless it is cut short or damaged.
    pub fn split_from(bytes: &mut Bytes) -> Option<Self> {
        Self::checked_length(bytes).map(|length| Self(bytes.split_to(length)))
    }

    /// The length of the first block of `bytes`, unless it is cut short or damaged.
    pub fn checked_length(bytes: &[u8]) -> Option<usize> {
        let length = Self::claimed_length(bytes)?;
        let (mut checksum, rest) = bytes.get(..length)?.split_at(4);
        (checksum.get_u32_le() == crc_fast::crc32_iscsi(rest)).then_some(length)
    }

    /// Bytes for which [`Self::checked_length`] has given all of their length.
    pub(super) fn checked(bytes: Bytes) -> Self {
        Self(bytes)
    }

    pub fn bytes(&self) -> &Bytes {
        &self.0
    }

    #[inline]
    pub fn payload(&self) -> &[u8] {
        &self.0[HEADER_BYTES..]
    }

    /// A copy that does not keep alive the buffer that it was read in.
    pub fn detached(&self) -> Self {
        Self(Bytes::copy_from_slice(&self.0))
    }
}

#[derive(Clone, Copy, Debug)]
pub(crate) enum Unreadable {
    Version(u32),
    Garbled,
}

/// Decodes all of `bytes`. Trailing bytes are an error, since they may be a field that this release would ignore.
fn whole<T: DeserializeOwned>(bytes: &[u8]) -> Option<T> {
    let (value, rest) = postcard::take_from_bytes(bytes).ok()?;
    rest.is_empty().then_some(value)
}

fn plain(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("blocks hold only plain data")
}
