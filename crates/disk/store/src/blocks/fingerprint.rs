//! What ties a file's contents to its name in the manifest.
//!
//! A block's checksum holds wherever the block lies, so it cannot show that a whole file is an older one, or another
//! store's. A *fingerprint* is a checksum of a few samples of the file, and so is cheap enough to check at every start.

use std::collections::BTreeMap;
use std::sync::Arc;

use super::folder::{BlockFile, Folder};
use crate::error::Result;

const SAMPLES: u64 = 8;
const SAMPLE_BYTES: u64 = 16;

/// By the files' numbers. A backup has none, and nor has a manifest before cluster version 3.
#[derive(Default)]
pub(crate) struct Fingerprints(pub BTreeMap<u64, u32>);

impl Fingerprints {
    /// Takes each file with how many of its bytes count. One that cannot be read gets none.
    pub fn of<'a>(files: impl Iterator<Item = (&'a BlockFile, u64)>) -> Self {
        let fingerprint = |(file, bytes): (&BlockFile, u64)| {
            let known = &mut *file.fingerprint.lock();
            if known.is_none_or(|(length, _)| length != bytes) {
                *known = Some((bytes, sample(file, bytes).ok()?));
            }
            known.map(|(_, fingerprint)| (file.number, fingerprint))
        };
        Self(files.filter_map(fingerprint).collect())
    }

    /// Like [`Folder::open`], but it refuses a sound file that is not the one that was written.
    pub fn open(&self, folder: &Folder, name: &str, bytes: u64) -> Result<Arc<BlockFile>> {
        let file = folder.open(name, bytes)?;
        let Some(&expected) = self.0.get(&file.number) else { return Ok(file) };
        *file.fingerprint.lock() = Some((bytes, expected));
        // A block that does not read back is found by its reader, as it would be outside the samples.
        let is_other = sample(&file, bytes)? != expected && file.blocks(0..bytes).all(|block| block.is_ok());
        if is_other { Err(file.damaged("it is another file of the same size")) } else { Ok(file) }
    }
}

/// The samples are evenly spread. The first has the checksum of the first block, and so stands for all of that.
fn sample(file: &BlockFile, bytes: u64) -> Result<u32> {
    let stride = (bytes.saturating_sub(SAMPLE_BYTES) / (SAMPLES - 1)).max(SAMPLE_BYTES);
    (0..bytes).step_by(stride as usize).try_fold(0, |checksum, start| {
        Ok(crc32c::crc32c_append(checksum, &file.read(start..bytes.min(start + SAMPLE_BYTES))?))
    })
}

#[cfg(test)]
mod tests {
    use quorumline_disk::SimDisk;

    use super::*;
    use crate::blocks::{Block, Writer, kind};

    #[test]
    fn a_file_that_is_written_again_to_the_same_length_gets_a_new_fingerprint() {
        let folder = Folder::new(Arc::new(SimDisk::new())).unwrap();
        let file = folder.create(kind::ROWS).unwrap().finish().unwrap();
        for payload in [b"first", b"again"] {
            let mut writer = Writer::resume(file.clone(), 0);
            let length = writer.push(&Block::new(&[payload])).unwrap().end;
            writer.finish().unwrap();
            assert!(
                Fingerprints::of([(&*file, length)].into_iter()).open(&folder, &file.name, length).is_ok()
            );
        }
    }
}
