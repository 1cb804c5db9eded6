//! A simulated file: what a reader sees, what the medium holds, and the changes between the two.

use std::sync::Arc;

use rand::RngExt;
use rand_chacha::ChaCha8Rng;

/// The unit in which a write is kept or lost.
const SECTOR_BYTES: usize = 512;

#[derive(Clone, Debug)]
pub(super) enum Change {
    Write { offset: usize, bytes: Arc<[u8]> },
    Resize(usize),
}

impl Change {
    fn apply(&self, file: &mut Vec<u8>) {
        match self {
            Self::Write { offset, bytes } => write(file, *offset, bytes),
            Self::Resize(size) => file.resize(*size, 0),
        }
    }

    /// Applies each sector of a write with the chance `kept`; the length may grow without the data.
    fn apply_torn(&self, file: &mut Vec<u8>, kept: f64, rng: &mut ChaCha8Rng) {
        let Self::Write { offset, bytes } = self else {
            if rng.random_bool(kept) {
                self.apply(file);
            }
            return;
        };
        let end = offset + bytes.len();
        let mut start = *offset;
        while start < end {
            let stop = end.min((start / SECTOR_BYTES + 1) * SECTOR_BYTES);
            if rng.random_bool(kept) {
                write(file, start, &bytes[start - offset..stop - offset]);
            }
            start = stop;
        }
        if rng.random_bool(kept) {
            write(file, end, &[]);
        }
    }
}

fn write(file: &mut Vec<u8>, offset: usize, bytes: &[u8]) {
    let end = offset + bytes.len();
    if file.len() < end {
        file.resize(end, 0);
    }
    file[offset..end].copy_from_slice(bytes);
}

/// Cloning is cheap: the bytes are shared until one of the copies changes.
#[derive(Clone, Debug, Default)]
pub(super) struct Contents {
    visible: Arc<Vec<u8>>,
    durable: Arc<Vec<u8>>,
    unsynced: Vec<Change>,
    pub born: u128,
}

impl Contents {
    pub fn new(born: u128) -> Self {
        Self { born, ..Self::default() }
    }

    pub fn visible(&self) -> &[u8] {
        &self.visible
    }

    pub fn change(&mut self, change: Change) {
        change.apply(Arc::make_mut(&mut self.visible));
        self.unsynced.push(change);
    }

    pub fn sync(&mut self) {
        for change in self.unsynced.drain(..) {
            change.apply(Arc::make_mut(&mut self.durable));
        }
    }

    /// Like Linux, forgets that the pages were dirty: they read back, but no later sync writes them.
    pub fn fail_sync(&mut self) {
        self.unsynced.retain(|change| matches!(change, Change::Resize(_)));
    }

    pub fn after_power_loss(&self, rng: &mut ChaCha8Rng) -> Self {
        let mut durable = Arc::clone(&self.durable);
        let kept = [0.0, 0.5, 0.9, 1.0][rng.random_range(0..4)];
        for change in &self.unsynced {
            change.apply_torn(Arc::make_mut(&mut durable), kept, rng);
        }
        Self { visible: Arc::clone(&durable), durable, unsynced: Vec::new(), born: self.born }
    }

    pub fn flip_bit(&mut self, bit: u64) {
        for copy in [&mut self.visible, &mut self.durable] {
            if let Some(byte) = Arc::make_mut(copy).get_mut((bit / 8) as usize) {
                *byte ^= 1 << (bit % 8);
            }
        }
    }
}
