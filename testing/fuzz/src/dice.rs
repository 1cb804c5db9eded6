//! Where a case's choices come from: a seed, or the bytes that a fuzzer offers.

use bytes::{Buf, Bytes};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

const LARGEST_VARINT: [u8; 10] = [255, 255, 255, 255, 255, 255, 255, 255, 255, 1];

pub struct Dice {
    pub seed: u64,
    /// For what happens around the decoder. A fuzzer picks its seed and no more.
    pub world: ChaCha8Rng,
    /// What is left of the fuzzer's bytes. Once they are used up, nothing more is mangled.
    input: Option<Bytes>,
}

impl Dice {
    pub fn seeded(seed: u64) -> Self {
        Self { seed, world: ChaCha8Rng::seed_from_u64(seed), input: None }
    }

    pub fn guided(input: &[u8]) -> Self {
        let mut input = Bytes::copy_from_slice(input);
        let seed = input.try_get_u8().unwrap_or(0).into();
        Self { input: Some(input), ..Self::seeded(seed) }
    }

    pub fn is_spent(&self) -> bool {
        self.input.as_ref().is_some_and(Bytes::is_empty)
    }

    pub fn below(&mut self, bound: usize) -> usize {
        let Some(input) = &mut self.input else { return self.world.random_range(0..bound) };
        let width = (usize::BITS - (bound - 1).leading_zeros()).div_ceil(8) as usize;
        input.try_get_uint_le(width.min(input.len())).unwrap_or(0) as usize % bound
    }

    pub fn pick<'a, T>(&mut self, items: &'a [T]) -> &'a T {
        &items[self.below(items.len())]
    }

    pub fn chance(&mut self, probability: f64) -> bool {
        match self.input {
            None => self.world.random_bool(probability),
            Some(_) => probability > 0.0 && self.below(256) as f64 >= 256.0 * (1.0 - probability),
        }
    }

    /// `bytes` with a few changes, most of them of the kinds that reach the edges of counts and lengths.
    pub fn mangle(&mut self, bytes: &[u8]) -> Bytes {
        let mut bytes = bytes.to_vec();
        // A fuzzer may change more, and write longer runs: it can find out which of them lead somewhere.
        let (changes_max, kinds) = if self.input.is_some() { (8, 20) } else { (3, 10) };
        for _ in 0..=self.below(changes_max) {
            if self.is_spent() {
                break;
            }
            let at = self.below(bytes.len() + 1);
            let old = bytes.get(at).copied().unwrap_or(0);
            let (removed, new) = match self.below(kinds) {
                0 => (bytes.len(), vec![]),
                1 => (self.below(4), self.run(12)),
                2 => (1, LARGEST_VARINT.into()),
                3 => (1, LARGEST_VARINT[1 + self.below(8)..].into()),
                4 => (8, vec![255; 8]),
                5 => (1, vec![0]),
                6 => (1, vec![old ^ 1 << self.below(8)]),
                7 => (1, vec![old.wrapping_sub(1)]),
                8 | 9 => (1, vec![old.wrapping_add(1)]),
                10..13 => (1, vec![self.below(256) as u8]),
                13..16 => (self.below(256), self.run(256)),
                16 => (8, self.near_a_power().to_le_bytes().into()),
                _ => (1, varint(self.near_a_power())),
            };
            bytes.splice(at..bytes.len().min(at + removed), new);
        }
        bytes.into()
    }

    /// Our limits are powers of two, and a number that is just within one is the likeliest to do harm.
    fn near_a_power(&mut self) -> u64 {
        (1u64 << self.below(64)).wrapping_add_signed(*self.pick(&[0, -1, 1]))
    }

    fn run(&mut self, length_bound: usize) -> Vec<u8> {
        (0..self.below(length_bound)).map(|_| self.below(256) as u8).collect()
    }
}

fn varint(number: u64) -> Vec<u8> {
    let mut bytes = Vec::new();
    prost::encoding::encode_varint(number, &mut bytes);
    bytes
}
