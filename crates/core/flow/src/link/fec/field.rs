//! Arithmetic in GF(256), modulo x⁸ + x⁴ + x³ + x² + 1. Adding and subtracting are both XOR.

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

const fn double(a: u8) -> u8 {
    (a << 1) ^ (((a as i8) >> 7) as u8 & MODULUS)
}

pub fn inverse(a: u8) -> u8 {
    assert_ne!(a, 0, "zero has no inverse");
    POWERS[255 - usize::from(LOGARITHMS[usize::from(a)])]
}

/// The sum of `coefficient × bytes` over all terms, the shorter ones padded with zeros.
///
/// Horner's rule over the coefficients' bits needs only doubling and XOR of whole symbols, which the
/// compiler turns into vector instructions on any processor, with no tables and no unsafe code.
pub fn combine(terms: &[(u8, &[u8])]) -> Vec<u8> {
    let mut sum = vec![0; terms.iter().map(|(_, bytes)| bytes.len()).max().unwrap_or(0)];
    for bit in (0..8).rev() {
        sum.iter_mut().for_each(|byte| *byte = double(*byte));
        for (_, bytes) in terms.iter().filter(|(coefficient, _)| coefficient >> bit & 1 == 1) {
            add(&mut sum[..bytes.len()], bytes);
        }
    }
    sum
}

/// XORs by whole words, which is fast even where the compiler uses no vector instructions.
fn add(sum: &mut [u8], bytes: &[u8]) {
    let ((sum_words, sum_rest), (words, rest)) = (sum.as_chunks_mut::<16>(), bytes.as_chunks::<16>());
    for (sum, word) in sum_words.iter_mut().zip(words) {
        *sum = (u128::from_ne_bytes(*sum) ^ u128::from_ne_bytes(*word)).to_ne_bytes();
    }
    sum_rest.iter_mut().zip(rest).for_each(|(sum, byte)| *sum ^= byte);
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
