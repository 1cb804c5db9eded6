//! Shows whether anybody else has removed or added a file in a tree, at the cost of one look at each folder.

use std::collections::{BTreeSet, HashMap};
use std::fs;
use std::io;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use super::tree::Changes;

/// When each folder of a tree was last modified, as we left it. The default is broken.
#[derive(Default)]
pub struct Seal(HashMap<PathBuf, SystemTime>);

fn modified(folder: &Path) -> Option<SystemTime> {
    fs::symlink_metadata(folder).ok().filter(fs::Metadata::is_dir)?.modified().ok()
}

impl Seal {
    pub fn of(root: &Path) -> io::Result<Self> {
        let (mut seal, mut folders) = (Self::default(), vec![PathBuf::new()]);
        while let Some(folder) = folders.pop() {
            for entry in fs::read_dir(root.join(&folder))? {
                let entry = entry?;
                folders.extend(entry.file_type()?.is_dir().then(|| folder.join(entry.file_name())));
            }
            seal.0.extend(modified(&root.join(&folder)).map(|time| (folder, time)));
        }
        Ok(seal)
    }

    pub fn folders(&self, root: &Path) -> impl Iterator<Item = PathBuf> {
        self.0.keys().map(move |folder| root.join(folder))
    }

    pub fn is_broken(&self) -> bool {
        self.0.is_empty()
    }

    pub fn is_intact(&self, root: &Path) -> bool {
        !self.is_broken() && self.0.iter().all(|(folder, time)| modified(&root.join(folder)) == Some(*time))
    }

    /// Lets us make these changes by `edit`. A seal that is broken stays so.
    pub fn around(
        &mut self,
        root: &Path,
        changes: &Changes,
        edit: impl FnOnce() -> io::Result<()>,
    ) -> io::Result<()> {
        let touched = BTreeSet::from_iter(changes.keys().flat_map(|name| Path::new(name).ancestors()));
        if touched
            .iter()
            .any(|path| self.0.get(*path).is_some_and(|time| modified(&root.join(path)) != Some(*time)))
        {
            self.0.clear();
        }
        edit()?;
        if !self.0.is_empty() {
            for path in touched {
                match modified(&root.join(path)) {
                    Some(time) => self.0.insert(path.into(), time),
                    None => self.0.remove(path),
                };
            }
        }
        Ok(())
    }
}
