//! Arithmetic in GF(256), modulo x⁸ + x⁴ + x³ + x² + 1. Adding and subtracting are both XOR.

use std::array;

const MODULUS: u8 = 0x1d;
/// A block fits in the vector registers of any 64-bit processor.
const BLOCK_BYTES: usize = 128;

type Block = [u8; BLOCK_BYTES];

/// `POWERS[i]` is xⁱ, for twice the cycle of 255 so that a sum of logarithms needs no reduction.
const POWERS: [u8; 510] = {
    let (mut powers, mut i) = ([1; 510], 1);
    while i < powers.len() {
        powers[i] = double(powers[i - 1]);
        i += 1;
    }
    powers
};

const LOGARITHMS: [u8; 256] = {
    let (mut logarithms, mut i) = ([0; 256], 0);
    while i < 255 {
        logarithms[POWERS[i] as usize] = i as u8;
        i += 1;
    }
    logarithms
};

const fn double(a: u8) -> u8 {
    (a << 1) ^ (((a as i8) >> 7) as u8 & MODULUS)
}

pub fn inverse(a: u8) -> u8 {
    assert_ne!(a, 0, "zero has no inverse");
    POWERS[255 - usize::from(LOGARITHMS[usize::from(a)])]
}

/// The sum of `coefficient × bytes` over all terms, the shorter ones padded with zeros.
///
/// Horner's rule over the coefficients' bits needs only doubling and XOR of whole blocks, which the
/// compiler turns into vector instructions on any processor, with no tables and no unsafe code.
pub fn combine(terms: &[(u8, &[u8])]) -> Vec<u8> {
    let length = terms.iter().map(|(_, bytes)| bytes.len()).max().unwrap_or(0);
    // `planes[i][bit]` is the XOR of the i-th blocks of all the terms whose coefficient has that bit.
    let mut planes = vec![[[0; BLOCK_BYTES]; 8]; length.div_ceil(BLOCK_BYTES)];
    for &(coefficient, bytes) in terms {
        let (whole, rest) = bytes.as_chunks::<BLOCK_BYTES>();
        let mut last = [0; BLOCK_BYTES];
        last[..rest.len()].copy_from_slice(rest);
        for (planes, &block) in planes.iter_mut().zip(whole.iter().chain([&last])) {
            let mut bits = coefficient;
            while bits != 0 {
                let plane = &mut planes[bits.trailing_zeros() as usize];
                *plane = array::from_fn(|i| plane[i] ^ block[i]);
                bits &= bits - 1;
            }
        }
    }
    let horner = |sum: Block, plane: &Block| array::from_fn(|i| double(sum[i]) ^ plane[i]);
    let blocks: Vec<Block> =
        planes.iter().map(|planes| planes.iter().rfold([0; BLOCK_BYTES], horner)).collect();
    let mut sum = blocks.into_flattened();
    sum.truncate(length);
    sum
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn products_agree_with_the_tables() {
        let all: Vec<u8> = (1..=255).collect();
        let logarithm = |a: u8| usize::from(LOGARITHMS[usize::from(a)]);
        for &a in &all {
            let expected: Vec<u8> = all.iter().map(|&b| POWERS[logarithm(a) + logarithm(b)]).collect();
            assert_eq!(combine(&[(a, &all)]), expected);
            assert_eq!(combine(&[(a, &[inverse(a)])]), [1]);
        }
    }
}
