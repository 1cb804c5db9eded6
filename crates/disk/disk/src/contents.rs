//! A simulated file: what a reader sees, what the medium holds, and the changes between the two.
//!
//! A failed sync is modelled on ext4 in Linux 6.12. The pages stay in the cache and count as clean. Blocks that the file had
//! just grown into stay *unwritten*, which makes them read as zeros from the medium. The cached pages no longer know that, so a
//! later write to them syncs without an error and still reads as zeros. Truncating those blocks away, or dropping the cached
//! pages, ends this. journal/bugs/failed-sync.md has the kernel's side.

use std::ops::Range;
use std::sync::Arc;

use rand::RngExt;
use rand_chacha::ChaCha8Rng;

/// The unit in which a write is kept or lost.
const SECTOR_BYTES: usize = 512;
/// The unit in which a file gets space.
const BLOCK_BYTES: usize = 4096;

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

fn zero(file: &mut Arc<Vec<u8>>, ranges: &[Range<usize>]) {
    for range in ranges {
        let length = file.len();
        Arc::make_mut(file)[range.start.min(length)..range.end.min(length)].fill(0);
    }
}

/// Cloning is cheap: the bytes are shared until one of the copies changes.
#[derive(Clone, Debug, Default)]
pub(super) struct Contents {
    visible: Arc<Vec<u8>>,
    durable: Arc<Vec<u8>>,
    unsynced: Vec<Change>,
    /// What failed syncs have left unwritten. Each range starts right at the length that was synced before, which is the
    /// worst case: on a real disk the rest of a block that was already in use is spared.
    unwritten: Vec<Range<usize>>,
}

impl Contents {
    pub fn visible(&self) -> &[u8] {
        &self.visible
    }

    pub fn change(&mut self, change: Change) {
        change.apply(Arc::make_mut(&mut self.visible));
        if let Change::Resize(size) = change {
            self.unwritten.retain_mut(|range| {
                range.end = range.end.min(size.next_multiple_of(BLOCK_BYTES));
                range.start < size
            });
        }
        self.unsynced.push(change);
    }

    /// Whether the next sync would report success for a write that it does not make durable.
    pub fn is_losing_a_write(&self) -> bool {
        self.unsynced.iter().any(|change| {
            let Change::Write { offset, bytes } = change else { return false };
            self.unwritten.iter().any(|range| range.start.max(*offset) < range.end.min(offset + bytes.len()))
        })
    }

    pub fn sync(&mut self) {
        for change in self.unsynced.drain(..) {
            change.apply(Arc::make_mut(&mut self.durable));
        }
        zero(&mut self.durable, &self.unwritten);
    }

    /// The new length reaches the medium, and none of the writes do. They still read back, and no later sync writes them.
    pub fn fail_sync(&mut self) {
        let durable = Arc::make_mut(&mut self.durable);
        for change in self.unsynced.drain(..) {
            if let Change::Resize(size) = change {
                durable.truncate(size);
            }
        }
        let (synced, length) = (durable.len(), self.visible.len());
        self.unwritten.extend((synced < length).then(|| synced..length.next_multiple_of(BLOCK_BYTES)));
        durable.resize(length, 0);
    }

    /// Readers then see what the medium holds, with the writes that still await a sync.
    pub fn drop_cache(&mut self) {
        // A dirty page stays in the cache, so it would still lose the write.
        if !self.is_losing_a_write() {
            self.unwritten.clear();
        }
        self.visible = Arc::clone(&self.durable);
        for change in &self.unsynced {
            change.apply(Arc::make_mut(&mut self.visible));
        }
    }

    pub fn after_power_loss(&self, rng: &mut ChaCha8Rng) -> Self {
        let mut durable = Arc::clone(&self.durable);
        let kept = [0.0, 0.5, 0.9, 1.0][rng.random_range(0..4)];
        for change in &self.unsynced {
            change.apply_torn(Arc::make_mut(&mut durable), kept, rng);
        }
        zero(&mut durable, &self.unwritten);
        Self { visible: Arc::clone(&durable), durable, ..Self::default() }
    }

    pub fn flip_bit(&mut self, bit: u64) {
        for copy in [&mut self.visible, &mut self.durable] {
            if let Some(byte) = Arc::make_mut(copy).get_mut((bit / 8) as usize) {
                *byte ^= 1 << (bit % 8);
            }
        }
    }
}
