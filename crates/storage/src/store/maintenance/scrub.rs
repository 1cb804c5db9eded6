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
            let newest = files.all().map(|(file, _)| file.number).max().unwrap_or(0);
            let left = scrubbed.number..=*scrubbed.last_number.get_or_insert(newest);
            let mut ahead: Vec<_> = files.all().filter(|(file, _)| left.contains(&file.number)).collect();
            ahead.sort_by_key(|(file, _)| file.number);
            let mut verified = 0;
            for (file, length) in ahead {
                if file.number != scrubbed.number {
                    (scrubbed.number, scrubbed.offset) = (file.number, 0);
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
