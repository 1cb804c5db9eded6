//! A Bloom filter of a tree's keys, in the split-block form that Parquet uses: a key sets eight bits within one cache line.
//!
//! It is stored as its words, so neither the hash nor the salts may ever change.

use bytes::Buf;

use crate::blocks::Block;
use crate::limits::BLOCK_BYTES_MAX;

/// This gives a false positive for about one absent key in 180.
const BITS_PER_KEY: usize = 12;
const LINE_BYTES: usize = size_of::<Line>();
const SALTS: [u32; 8] =
    [0x47b6_137b, 0x4497_4d91, 0x8824_ad5b, 0xa2b7_289d, 0x7054_95c7, 0x2df1_424b, 0x9efc_4947, 0x5c6b_fb31];

#[derive(Clone, Copy, Default)]
#[repr(align(32))]
struct Line([u32; 8]);

/// Never empty.
pub(super) struct Filter(Box<[Line]>);

pub(crate) fn hash(key: &[u8]) -> u64 {
    xxhash_rust::xxh3::xxh3_64(key)
}

fn bits(hash: u64) -> [u32; 8] {
    SALTS.map(|salt| 1 << ((hash as u32).wrapping_mul(salt) >> 27))
}

impl Filter {
    pub fn of(hashes: &[u64]) -> Self {
        let lines = (hashes.len() * BITS_PER_KEY).div_ceil(8 * LINE_BYTES);
        let mut filter = Self(vec![Line::default(); lines.clamp(1, BLOCK_BYTES_MAX / LINE_BYTES - 1)].into());
        for hash in hashes {
            let line = &mut filter.0[filter.line_of(*hash)].0;
            line.iter_mut().zip(bits(*hash)).for_each(|(word, bit)| *word |= bit);
        }
        filter
    }

    pub fn may_hold(&self, hash: u64) -> bool {
        let line = &self.0[self.line_of(hash)].0;
        line.iter().zip(bits(hash)).fold(0, |missing, (word, bit)| missing | bit & !word) == 0
    }

    pub fn prefetch(&self, hash: u64) {
        prefetch_index::prefetch_index(&self.0, self.line_of(hash));
    }

    fn line_of(&self, hash: u64) -> usize {
        (((hash >> 32) * self.0.len() as u64) >> 32) as usize
    }

    pub fn encode(&self) -> Block {
        Block::new(&[Vec::from_iter(self.0.iter().map(|line| line.0.map(u32::to_le_bytes)))
            .as_flattened()
            .as_flattened()])
    }

    pub fn decode(block: &Block) -> Option<Self> {
        let (lines, rest) = block.payload().as_chunks::<LINE_BYTES>();
        let line =
            |bytes: &[u8; LINE_BYTES]| Line(std::array::from_fn(|word| (&bytes[4 * word..]).get_u32_le()));
        (!lines.is_empty() && rest.is_empty()).then(|| Self(lines.iter().map(line).collect()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_passes_every_key_that_it_holds_and_under_one_in_a_hundred_of_the_others() {
        let hashes = Vec::from_iter((0..200_000u64).map(|number| hash(&number.to_be_bytes())));
        let (held, others) = hashes.split_at(100_000);
        let filter = Filter::decode(&Filter::of(held).encode()).unwrap();
        assert!(held.iter().all(|hash| filter.may_hold(*hash)));
        assert!(others.iter().filter(|hash| filter.may_hold(**hash)).count() < 1000);
    }
}
