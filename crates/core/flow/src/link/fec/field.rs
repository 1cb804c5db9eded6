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
    dispatch!(level, simd => add_products(simd, &mut sum, terms));
    sum
}

/// Full symbols are equally long. Several of them are added in one pass, which loads and stores the sum only once.
#[inline(always)]
fn add_products<S: Simd>(simd: S, sum: &mut [u8], mut terms: &[(u8, &[u8])]) {
    while let Some((_, first)) = terms.first() {
        let sum = &mut sum[..first.len()];
        terms = match terms.split_first_chunk::<4>() {
            Some((alike, rest)) if alike.iter().all(|(_, bytes)| bytes.len() == first.len()) => {
                add_alike(simd, sum, alike);
                rest
            }
            _ => {
                add_alike(simd, sum, &[terms[0]]);
                &terms[1..]
            }
        };
    }
}

/// Each term is as long as the sum.
#[inline(always)]
fn add_alike<S: Simd, const N: usize>(simd: S, sum: &mut [u8], terms: &[(u8, &[u8]); N]) {
    let Some(last) = sum.len().checked_sub(S::u8s::LEN) else {
        for (coefficient, bytes) in terms {
            let [low, high] = &PRODUCTS[usize::from(*coefficient)];
            for (sum, byte) in sum.iter_mut().zip(*bytes) {
                *sum ^= low[usize::from(byte & 15)] ^ high[usize::from(byte >> 4)];
            }
        }
        return;
    };
    let mut tables = [[S::u8s::splat(simd, 0); 2]; N];
    for (table, (coefficient, _)) in tables.iter_mut().zip(terms) {
        let [low, high] = &PRODUCTS[usize::from(*coefficient)];
        let [low, high] = [u8x16::from_slice(simd, low), u8x16::from_slice(simd, high)];
        *table = [S::u8s::block_splat(low), S::u8s::block_splat(high)];
    }
    // The last vector may overlap the one before it, so it is computed first and stored last.
    let end = plus_products(simd, sum, last, terms, &tables);
    for at in (0..last).step_by(S::u8s::LEN) {
        plus_products(simd, sum, at, terms, &tables).store_slice(&mut sum[at..at + S::u8s::LEN]);
    }
    end.store_slice(&mut sum[last..]);
}

#[inline(always)]
fn plus_products<S: Simd, const N: usize>(
    simd: S,
    sum: &[u8],
    at: usize,
    terms: &[(u8, &[u8]); N],
    tables: &[[S::u8s; 2]; N],
) -> S::u8s {
    let mut sum = S::u8s::from_slice(simd, &sum[at..at + S::u8s::LEN]);
    for ((_, bytes), [lows, highs]) in terms.iter().zip(tables) {
        let vector = S::u8s::from_slice(simd, &bytes[at..at + S::u8s::LEN]);
        sum ^= lows.swizzle_dyn_within_blocks(vector & 15) ^ highs.swizzle_dyn_within_blocks(vector >> 4);
    }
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
            assert_eq!(combine_at(Level::baseline(), &[(a, &all)]), expected);
            assert_eq!(combine(&[(a, &[inverse(a)])]), [1]);
        }
    }

    #[test]
    fn terms_that_are_added_together_give_the_sum_of_each_alone() {
        let bytes = Vec::from_iter((0..2000_u32).map(|at| (at.wrapping_mul(0x9e37_79b9) >> 24) as u8));
        for length in [3, 64, 200, 1400] {
            let length_of = |term| if term == 9 { length / 2 } else { length };
            let terms =
                Vec::from_iter((1..=15).map(|term| (term as u8 * 17, &bytes[term..][..length_of(term)])));
            let mut expected = vec![0; length];
            for term in &terms {
                expected.iter_mut().zip(combine(&[*term])).for_each(|(sum, product)| *sum ^= product);
            }
            assert!(
                [Level::new(), Level::baseline()].iter().all(|level| combine_at(*level, &terms) == expected)
            );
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
