//! Reading every file in turn, so that damage is found while peers can still repair it.

use super::state::Scrubbed;
use crate::store::Store;
use crate::store::error::Result;
use crate::store::limits::SCRUB_BYTES;

impl Store {
    /// Verifies about another mebibyte, and says whether that completed a pass over the whole store.
    pub fn scrub(&self) -> Result<bool> {
        self.watch(|| {
            let scrubbed = &mut *self.0.scrubbed.lock();
            let files = self.files()?;
            let mut ahead: Vec<_> = files.all().filter(|(file, _)| file.number >= scrubbed.number).collect();
            ahead.sort_by_key(|(file, _)| file.number);
            let mut verified = 0;
            for (file, length) in ahead {
                if file.number != scrubbed.number {
                    *scrubbed = Scrubbed { number: file.number, offset: 0 };
                }
                for block in file.blocks(scrubbed.offset..length) {
                    let bytes = block?.bytes().len() as u64;
                    scrubbed.offset += bytes;
                    verified += bytes;
                    if verified >= SCRUB_BYTES {
                        return Ok(false);
                    }
                }
            }
            *scrubbed = Scrubbed::default();
            Ok(true)
        })
    }
}
