//! Numbers in as few bytes as they need, as in protobuf.

use bytes::BufMut;

pub fn put(out: &mut impl BufMut, number: u64) {
    prost::encoding::encode_varint(number, out);
}

/// Takes a number off the start of `bytes`.
#[inline]
pub fn take(bytes: &mut &[u8]) -> Option<u64> {
    prost::encoding::decode_varint(bytes).ok()
}

/// Writes `number` as its distance from `base`, which is short if it is near, on either side.
pub fn put_near(out: &mut impl BufMut, base: u64, number: u64) {
    let distance = base.wrapping_sub(number) as i64;
    put(out, (distance << 1 ^ distance >> 63) as u64);
}

#[inline]
pub fn take_near(bytes: &mut &[u8], base: u64) -> Option<u64> {
    let zigzag = take(bytes)?;
    Some(base.wrapping_sub(zigzag >> 1 ^ (zigzag & 1).wrapping_neg()))
}
