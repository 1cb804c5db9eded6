//! The *spares* at the head of a segment, each of which holds a second copy of one small group.
//!
//! ```text
//! spare: first record's number (8) | length (4) | frames | crc32c (4)
//! ```
//!
//! A group that is synced together with its spare needs no synced mark to outlast damage: if one copy is broken, recovery
//! takes the other. Only a torn write breaks both, and nobody was told of that. There are two spares, written in turn, so a
//! spare is overwritten only after a later sync has carried its group's sync point to the disk.

use std::ops::Range;

use bytes::{Buf, BufMut, Bytes};
use crc_fast::crc32_iscsi as crc32c;

const OVERHEAD_BYTES: usize = 8 + 4 + 4;
/// The spares begin in the sync points' page, which each sync writes anyway, but not in their sector.
const FIRST_OFFSET: usize = 512;
/// So much of each large spare lies in that page. A group that fits there costs no further page.
const FRONT_BYTES: usize = 3 * 512;

/// Which spares a segment has.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Spares {
    None,
    Small,
    Large,
}

impl Spares {
    fn bytes_each(self) -> usize {
        match self {
            Self::None => 0,
            Self::Small => 8 << 10,
            // Its copy and its filler take a cloud disk of 125 MB/s about as long as the sync that they save.
            Self::Large => 64 << 10,
        }
    }

    /// Where the spares end, if there are any.
    pub fn end(self) -> Option<usize> {
        (self != Self::None).then(|| FIRST_OFFSET + 2 * self.bytes_each())
    }

    /// Whether frames of this length fit into one.
    pub fn fit(self, bytes: usize) -> bool {
        bytes + OVERHEAD_BYTES <= self.bytes_each()
    }

    /// Where one spare lies. The fronts of both come first, and then the rest of each.
    pub fn parts(self, turn: usize) -> [Range<usize>; 2] {
        let front = if self == Self::Large { FRONT_BYTES } else { self.bytes_each() };
        let part = |first, bytes| first + turn * bytes..first + (turn + 1) * bytes;
        [part(FIRST_OFFSET, front), part(FIRST_OFFSET + 2 * front, self.bytes_each() - front)]
    }

    /// The first number and the frames of each spare that is whole, in order.
    pub fn decode_all(self, file: &[u8]) -> Vec<(u64, Bytes)> {
        let decode = |turn| {
            let [front, rest] = self.parts(turn);
            let spare = Bytes::from([file.get(front)?, file.get(rest).unwrap_or_default()].concat());
            let mut rest = &spare[..];
            let (start, length) = (rest.try_get_u64_le().ok()?, rest.try_get_u32_le().ok()? as usize);
            let (frames, mut rest) = rest.split_at_checked(length)?;
            let is_whole = rest.try_get_u32_le().ok()? == crc32c(&spare[..length + OVERHEAD_BYTES - 4]);
            is_whole.then(|| (start, spare.slice_ref(frames)))
        };
        let mut spares = Vec::from_iter((0..2).filter_map(decode));
        spares.sort();
        spares
    }
}

pub fn encode(start: u64, frames: &[u8]) -> Vec<u8> {
    let mut spare = Vec::with_capacity(frames.len() + OVERHEAD_BYTES);
    spare.put_u64_le(start);
    spare.put_u32_le(frames.len() as u32);
    spare.put_slice(frames);
    spare.put_u32_le(crc32c(&spare));
    spare
}
