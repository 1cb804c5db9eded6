//! Reading every file in turn, so that damage is found while peers can still repair it.

use super::state::Scrubbed;
use crate::Store;
use crate::blocks::BlockFile;
use crate::error::{Error, PUT_BACK, Result};
use crate::files::{Files, Manifest};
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

    /// Call it after a checkpoint, and before the WAL hears of that. The WAL would otherwise give up slots that only a file
    /// without a name has.
    pub(super) fn mend_lost_files(&self) -> Result<()> {
        let has_lost = self.files()?.all().any(|(file, _)| file.is_lost());
        // Without the folder there is nowhere to put them, and the next checkpoint that writes anything fails.
        if has_lost && self.0.folder.disk.list().is_ok() { self.mend_folder() } else { Ok(()) }
    }

    /// An open file stays readable when its name is removed or given to another, and the manifest is never read again. So
    /// only the next start would miss them, when it is too late to put them back.
    fn mend_folder(&self) -> Result<()> {
        let folder = &self.0.folder;
        let is_lost =
            |file: &BlockFile, names: &[String]| names.binary_search(&file.name).is_err() || file.is_lost();
        let is_sound = |files: &Files, names: &[String]| {
            !files.all().any(|(file, _)| is_lost(file, names))
                && Manifest::read(folder).is_ok_and(|Manifest { head, .. }| {
                    head.slot >= files.head.slot && head.position >= files.head.position
                })
        };
        if is_sound(&*self.files()?, &folder.disk.list()?) {
            return Ok(());
        }
        let _committer = self.0.committer.lock();
        let (files, names) = (self.files()?, folder.disk.list()?);
        // A commit may have been removing files.
        if is_sound(&files, &names) {
            return Ok(());
        }
        // This fails if the folder itself has been replaced by one that another process holds.
        folder.disk.sync()?;
        let growing = [files.unsealed().map(|segment| segment.file.number), Some(files.rows.file.number)];
        let missing = Vec::from_iter(files.all().filter(|(file, _)| is_lost(file, &names)));
        let mut grown =
            missing.iter().map(|(file, _)| file).filter(|file| growing.contains(&Some(file.number)));
        tracing::error!(
            files = missing.len(),
            "the open Store has lost files or its manifest: putting them back"
        );
        let put_back = missing.iter().try_for_each(|(file, length)| {
            folder.put_back(file, *length, !growing.contains(&Some(file.number)))
        });
        match put_back.and_then(|()| files.publish(folder)) {
            // The open files may be the only copy, so the store goes on, and the next pass tries again.
            Err(Error::OutOfSpace) => {
                let deleted = grown.filter(|file| names.binary_search(&file.name).is_err());
                deleted.for_each(|file| _ = folder.disk.remove(&file.name));
                Ok(())
            }
            // It would go on writing to the file that has no name, so it must be opened again.
            done => done.and_then(|()| grown.next().map_or(Ok(()), |file| Err(file.damaged(PUT_BACK)))),
        }
        .inspect_err(|error| self.fail(error))
    }
}
