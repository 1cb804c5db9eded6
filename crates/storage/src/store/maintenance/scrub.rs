//! Reading every file in turn, so that damage is found while peers can still repair it.

use super::state::Scrubbed;
use crate::store::Store;
use crate::store::blocks::BlockFile;
use crate::store::error::{Error, Result};
use crate::store::files::Manifest;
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
            self.mend_folder().map(|()| true)
        })
    }

    /// An open file stays readable when its name is removed, and the manifest is never read again. So only the next start
    /// would miss them, when it is too late to put them back.
    fn mend_folder(&self) -> Result<()> {
        let folder = &self.0.folder;
        let (files, names) = (self.files()?, folder.disk.list()?);
        if files.all().all(|(file, _)| names.binary_search(&file.name).is_ok())
            && Manifest::read(folder).is_ok()
        {
            return Ok(());
        }
        let _committer = self.0.committer.lock();
        let (files, names) = (self.files()?, folder.disk.list()?);
        let is_missing = |file: &BlockFile| names.binary_search(&file.name).is_err();
        for (file, length) in files.all().filter(|(file, _)| is_missing(file)) {
            tracing::error!(file.name, "a file of the Store was deleted while it was open: putting it back");
            folder.put_back(file, length).map_err(|_| file.damaged("it is missing"))?;
        }
        if let Err(error) = Manifest::read(folder) {
            tracing::error!(%error, "writing the Store's manifest again");
            files
                .publish(folder)
                .or_else(|error| if matches!(error, Error::OutOfSpace) { Ok(()) } else { Err(error) })?;
        }
        // These two would go on growing without their names.
        let mut growing = files.unsealed().map(|segment| &segment.file).into_iter().chain([&files.rows.file]);
        let failure = growing
            .find(|file| is_missing(file))
            .map(|file| file.damaged("it was deleted, and has been put back"));
        failure.inspect(|error| self.fail(error)).map_or(Ok(()), Err)
    }
}
