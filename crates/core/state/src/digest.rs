//! The hash of a value or of a request's content. Its results are part of the format.

/// The 64-bit XXH3 of these bytes. Both libraries compute it. One picks the processor's widest instructions at run time, which pays
/// only for long inputs.
#[inline]
pub(crate) fn digest(bytes: &[u8]) -> u64 {
    match bytes.len() {
        ..=240 => xxhash_rust::xxh3::xxh3_64(bytes),
        _ => twox_hash::XxHash3_64::oneshot(bytes),
    }
}

#[cfg(test)]
mod tests {
    #[test]
    fn both_libraries_agree_at_every_length_around_their_blocks() {
        let bytes = Vec::from_iter((0..5000_u32).map(|at| (at.wrapping_mul(0x9e37_79b9) >> 24) as u8));
        for length in 0..bytes.len() {
            assert_eq!(super::digest(&bytes[..length]), xxhash_rust::xxh3::xxh3_64(&bytes[..length]));
        }
    }
}
