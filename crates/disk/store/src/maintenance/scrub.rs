//! Reading every file in turn, so that damage is found while peers can still repair it.

use super::state::Scrubbed;
use crate::Store;
use crate::error::{Error, PUT_BACK, Result};
use crate::files::Manifest;
use crate::limits::SCRUB_BYTES;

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
        let growing = [files.unsealed().map(|segment| segment.file.number), Some(files.rows.file.number)];
        let missing =
            Vec::from_iter(files.all().filter(|(file, _)| names.binary_search(&file.name).is_err()));
        let mut grown =
            missing.iter().map(|(file, _)| file).filter(|file| growing.contains(&Some(file.number)));
        tracing::error!(
            files = missing.len(),
            "the open Store has lost files or its manifest: putting them back"
        );
        let put_back = missing.iter().try_for_each(|(file, length)| folder.put_back(file, *length));
        match put_back.and_then(|()| files.publish(folder)) {
            // The open files may be the only copy, so the store goes on, and the next pass tries again.
            Err(Error::OutOfSpace) => {
                grown.for_each(|file| _ = folder.disk.remove(&file.name));
                Ok(())
            }
            // It would go on writing to the file that has no name, so it must be opened again.
            done => done.and_then(|()| grown.next().map_or(Ok(()), |file| Err(file.damaged(PUT_BACK)))),
        }
        .inspect_err(|error| self.fail(error))
    }
}
