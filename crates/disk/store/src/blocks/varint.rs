//! Numbers in as few bytes as they need, as in protobuf.

#[inline(always)]
pub fn put(out: &mut Vec<u8>, mut number: u64) {
    if (0x80..1 << 56).contains(&number) && out.capacity() - out.len() >= 8 {
        // Without a branch for each byte, which the processor could not predict.
        let (length, mut word) = ((70 - number.leading_zeros()) / 7, number);
        word = word & 0x0fff_ffff | (word & 0x00ff_ffff_f000_0000) << 4;
        word = word & 0x0000_3fff_0000_3fff | (word & 0x0fff_c000_0fff_c000) << 2;
        word = word & 0x007f_007f_007f_007f | (word & 0x3f80_3f80_3f80_3f80) << 1;
        let end = out.len() + length as usize;
        out.extend_from_slice(&(word | 0x8080_8080_8080_8080 >> (72 - 8 * length)).to_le_bytes());
        return out.truncate(end);
    }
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
#[inline(always)]
pub fn put_near(out: &mut Vec<u8>, base: u64, number: u64) {
    let distance = base.wrapping_sub(number) as i64;
    put(out, (distance << 1 ^ distance >> 63) as u64);
}

#[inline(always)]
pub fn take_near(bytes: &mut &[u8], base: u64) -> Option<u64> {
    let zigzag = take(bytes)?;
    Some(base.wrapping_sub(zigzag >> 1 ^ (zigzag & 1).wrapping_neg()))
}

#[cfg(test)]
mod tests {
    #[test]
    fn a_number_has_the_same_bytes_whatever_room_its_buffer_has() {
        for number in (0..64).flat_map(|bit| [1 << bit, (1 << bit) - 1, 0x9e37_79b9_7f4a_7c15 >> bit]) {
            let mut roomy = Vec::with_capacity(16);
            super::put(&mut roomy, number);
            assert_eq!(roomy, postcard::to_stdvec::<u64>(&number).unwrap());
        }
    }
}
