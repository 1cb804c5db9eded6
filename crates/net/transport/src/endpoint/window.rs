//! Which of the latest packets have arrived, so that none is taken twice.

use crate::limits::LATE_PACKETS_MAX;

#[derive(Default)]
pub struct Window {
    newest: u64,
    /// A bit for each of the last [`LATE_PACKETS_MAX`] packets, which is set if it has arrived.
    seen: Vec<u64>,
}

impl Window {
    pub fn newest(&self) -> u64 {
        self.newest
    }

    #[cfg(test)]
    pub fn is_empty(&self) -> bool {
        self.seen.is_empty()
    }

    /// Whether this packet was overtaken, and we know that it has not arrived.
    pub fn has_missed(&self, number: u64) -> bool {
        let (word, bit) = place(number);
        number < self.newest && self.newest - number < LATE_PACKETS_MAX && self.seen[word] & bit == 0
    }

    /// Notes a packet that has proved authentic.
    pub fn insert(&mut self, number: u64) {
        self.seen.resize(LATE_PACKETS_MAX as usize / 64, 0);
        let mut skipped = (self.newest + 1).max(number.saturating_sub(LATE_PACKETS_MAX));
        while skipped < number {
            let (word, bit) = place(skipped);
            let is_whole_word = bit == 1 && skipped + 64 <= number;
            self.seen[word] &= if is_whole_word { 0 } else { !bit };
            skipped += if is_whole_word { 64 } else { 1 };
        }
        self.newest = self.newest.max(number);
        if self.newest - number < LATE_PACKETS_MAX {
            let (word, bit) = place(number);
            self.seen[word] |= bit;
        }
    }
}

fn place(number: u64) -> (usize, u64) {
    ((number % LATE_PACKETS_MAX / 64) as usize, 1 << (number % 64))
}
