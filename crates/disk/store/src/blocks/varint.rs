//! Numbers in as few bytes as they need, as in protobuf.

#[inline]
pub fn put(out: &mut Vec<u8>, mut number: u64) {
    while number >= 0x80 {
        out.push(number as u8 | 0x80);
        number >>= 7;
    }
    out.push(number as u8);
}

/// Takes a number off the start of `bytes`. Merges spend much of their time here, and protobuf's decoder is not inlined.
#[inline(always)]
pub fn take(bytes: &mut &[u8]) -> Option<u64> {
    let mut number = 0;
    for shift in [0, 7, 14, 21, 28, 35, 42, 49, 56] {
        let byte = *bytes.split_off_first()?;
        number |= u64::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return Some(number);
        }
    }
    bytes.split_off_first().filter(|last| **last < 2).map(|last| number | u64::from(*last) << 63)
}

/// Writes `number` as its distance from `base`, which is short if it is near, on either side.
#[inline]
pub fn put_near(out: &mut Vec<u8>, base: u64, number: u64) {
    let distance = base.wrapping_sub(number) as i64;
    put(out, (distance << 1 ^ distance >> 63) as u64);
}

#[inline]
pub fn take_near(bytes: &mut &[u8], base: u64) -> Option<u64> {
    let zigzag = take(bytes)?;
    Some(base.wrapping_sub(zigzag >> 1 ^ (zigzag & 1).wrapping_neg()))
}
