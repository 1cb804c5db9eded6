//! The *spares* at the head of a segment, each of which holds a second copy of one small group.
//!
//! ```text
//! spare: first record's number (8) | length (4) | frames | crc32c (4)
//! ```
//!
//! A group that is synced together with its spare needs no synced mark to outlast damage: if one copy is broken, recovery
//! takes the other. Only a torn write breaks both, and nobody was told of that. There are two spares, written in turn, so a
//! spare is overwritten only after a later sync has carried its group's sync point to the disk.

use bytes::{Buf, BufMut, Bytes};
use crc32c::crc32c;

const SPARE_BYTES: usize = 8 << 10;
const OVERHEAD_BYTES: usize = 8 + 4 + 4;
/// The first spare shares the sync points' page, which each sync writes anyway, but not their sector.
const FIRST_OFFSET: usize = 512;
/// Where the spares end.
pub const END: usize = FIRST_OFFSET + 2 * SPARE_BYTES;

pub fn fits(frames: &[u8]) -> bool {
    frames.len() + OVERHEAD_BYTES <= SPARE_BYTES
}

pub fn offset(turn: usize) -> usize {
    FIRST_OFFSET + turn * SPARE_BYTES
}

pub fn encode(start: u64, frames: &[u8]) -> Vec<u8> {
    let mut spare = Vec::with_capacity(frames.len() + OVERHEAD_BYTES);
    spare.put_u64_le(start);
    spare.put_u32_le(frames.len() as u32);
    spare.put_slice(frames);
    spare.put_u32_le(crc32c(&spare));
    spare
}

/// The first number and the frames of each spare that is whole, in order.
pub fn decode_all(file: &Bytes) -> Vec<(u64, Bytes)> {
    let decode = |turn| {
        let spare = file.get(offset(turn)..)?.get(..SPARE_BYTES)?;
        let mut rest = spare;
        let (start, length) = (rest.get_u64_le(), rest.get_u32_le() as usize);
        let (frames, mut rest) = rest.split_at_checked(length)?;
        let is_whole = rest.try_get_u32_le().ok()? == crc32c(&spare[..length + OVERHEAD_BYTES - 4]);
        is_whole.then(|| (start, file.slice_ref(frames)))
    };
    let mut spares = Vec::from_iter((0..2).filter_map(decode));
    spares.sort();
    spares
}
