//! Arithmetic in GF(256), modulo x⁸ + x⁴ + x³ + x² + 1. Adding and subtracting are both XOR.

use fearless_simd::prelude::*;
use fearless_simd::{Level, dispatch, u8x16};

const MODULUS: u8 = 0x1d;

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

/// For each coefficient, its products with the 16 values of a byte's low half, and with those of its high half.
static PRODUCTS: [[[u8; 16]; 2]; 256] = {
    let (mut products, mut i) = ([[[0; 16]; 2]; 256], 32);
    while i < 256 * 32 {
        let (coefficient, half, value) = (i / 32, i / 16 % 2, i % 16);
        if value != 0 {
            let logarithm = LOGARITHMS[coefficient] as usize + LOGARITHMS[value << (4 * half)] as usize;
            products[coefficient][half][value] = POWERS[logarithm];
        }
        i += 1;
    }
    products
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
/// One shuffle instruction looks up the products of a whole vector's half bytes. The widest that the processor has is used.
pub fn combine(terms: &[(u8, &[u8])]) -> Vec<u8> {
    combine_at(Level::new(), terms)
}

fn combine_at(level: Level, terms: &[(u8, &[u8])]) -> Vec<u8> {
    let mut sum = vec![0; terms.iter().map(|(_, bytes)| bytes.len()).max().unwrap_or(0)];
    add_at(level, &mut sum, terms.iter().map(|(coefficient, bytes)| (*coefficient, 0, *bytes)));
    sum
}

/// Adds `coefficient × bytes` of each term to the part of `sum` that begins at the term's offset.
pub fn add(sum: &mut [u8], terms: impl Iterator<Item = (u8, usize, impl AsRef<[u8]>)>) {
    add_at(Level::new(), sum, terms);
}

fn add_at(level: Level, sum: &mut [u8], terms: impl Iterator<Item = (u8, usize, impl AsRef<[u8]>)>) {
    dispatch!(level, simd => add_products(simd, sum, terms));
}

#[inline(always)]
fn add_products<S: Simd>(
    simd: S,
    sum: &mut [u8],
    terms: impl Iterator<Item = (u8, usize, impl AsRef<[u8]>)>,
) {
    for (coefficient, offset, bytes) in terms {
        let bytes = bytes.as_ref();
        let [low, high] = &PRODUCTS[usize::from(coefficient)];
        let lows = S::u8s::block_splat(u8x16::from_slice(simd, low));
        let highs = S::u8s::block_splat(u8x16::from_slice(simd, high));
        let sum = &mut sum[offset..][..bytes.len()];
        let Some(last) = bytes.len().checked_sub(S::u8s::LEN) else {
            for (sum, byte) in sum.iter_mut().zip(bytes) {
                *sum ^= low[usize::from(byte & 15)] ^ high[usize::from(byte >> 4)];
            }
            continue;
        };
        // The last vector may overlap the one before it, so it is computed first and stored last.
        let end = plus_product(simd, &sum[last..], &bytes[last..], [lows, highs]);
        for (sum, vector) in sum.chunks_exact_mut(S::u8s::LEN).zip(bytes.chunks_exact(S::u8s::LEN)) {
            plus_product(simd, sum, vector, [lows, highs]).store_slice(sum);
        }
        end.store_slice(&mut sum[last..]);
    }
}

#[inline(always)]
fn plus_product<S: Simd>(simd: S, sum: &[u8], vector: &[u8], [lows, highs]: [S::u8s; 2]) -> S::u8s {
    let vector = S::u8s::from_slice(simd, vector);
    let product = lows.swizzle_dyn_within_blocks(vector & 15) ^ highs.swizzle_dyn_within_blocks(vector >> 4);
    S::u8s::from_slice(simd, sum) ^ product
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
            assert_eq!(combine_at(Level::baseline(), &[(a, &all)]), expected);
            assert_eq!(combine(&[(a, &[inverse(a)])]), [1]);
        }
    }

    #[test]
    fn each_byte_is_added_once_whatever_the_terms_lengths() {
        let bytes: Vec<u8> = (1..=255).collect();
        for length in 0..bytes.len() {
            let mut expected = bytes.clone();
            (0..length).for_each(|at| expected[at] ^= double(bytes[at]));
            for level in [Level::new(), Level::baseline()] {
                assert_eq!(combine_at(level, &[(1, &bytes), (2, &bytes[..length])]), expected);
            }
        }
    }
}
