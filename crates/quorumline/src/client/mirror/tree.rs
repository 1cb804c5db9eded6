//! One folder with a file for each key.
//!
//! A key that others continue with a slash, as `a/b` does `a`, is a folder, and its own value is the file `a/%value`.
//! A file is never changed in place, since another tree or a reader may have it too.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::path::{Path, PathBuf};

use super::names::{VALUE, path_of};

/// With more changed files and folders than this, one sync of the whole file system is quicker than one for each.
const SYNCED_SINGLY_MAX: usize = 64;

/// Some changes to a tree, which is in order again after [`Self::finish`].
pub struct Edit<'a> {
    root: &'a Path,
    /// Folders that have lost a file.
    shrunk: BTreeSet<PathBuf>,
    /// It stops growing beyond [`SYNCED_SINGLY_MAX`].
    unsynced: BTreeSet<PathBuf>,
}

impl<'a> Edit<'a> {
    pub fn of(root: &'a Path) -> Self {
        Self { root, shrunk: BTreeSet::new(), unsynced: BTreeSet::new() }
    }

    pub fn write(&mut self, key: &[u8], value: &[u8]) -> io::Result<()> {
        self.place(key, |path| File::create_new(path)?.write_all(value))
    }

    /// Gives the key the file that it has in another tree.
    pub fn link(&mut self, key: &[u8], other: &Path) -> io::Result<()> {
        let source = other.join(path_of(key));
        self.place(key, |path| match fs::hard_link(&source, path) {
            Err(error) if error.kind() == ErrorKind::PermissionDenied => {
                fs::hard_link(source.join(VALUE), path)
            }
            linked => linked,
        })
    }

    pub fn delete(&mut self, key: &[u8]) -> io::Result<()> {
        let mut path = self.root.join(path_of(key));
        if path.is_dir() {
            path.push(VALUE);
        }
        match fs::remove_file(&path) {
            Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory) => {
                return Ok(());
            }
            removed => removed?,
        }
        path.pop();
        self.note(&path);
        self.shrunk.insert(path);
        Ok(())
    }

    /// Most files are new and have their folder, so that is tried first.
    fn place(&mut self, key: &[u8], create: impl Fn(&Path) -> io::Result<()>) -> io::Result<()> {
        let mut path = self.root.join(path_of(key));
        match create(&path).map_err(|error| (error.kind(), error)) {
            Ok(()) => {}
            Err((ErrorKind::NotFound | ErrorKind::NotADirectory, _)) => {
                self.make_folder(path.parent().expect("it is in the tree"))?;
                create(&path)?;
            }
            Err((ErrorKind::AlreadyExists, _)) => {
                if path.is_dir() {
                    path.push(VALUE);
                }
                if path.try_exists()? {
                    fs::remove_file(&path)?;
                }
                create(&path)?;
            }
            Err((_, error)) => return Err(error),
        }
        self.note(&path);
        Ok(())
    }

    fn make_folder(&mut self, folder: &Path) -> io::Result<()> {
        if folder == self.root || folder.is_dir() {
            return Ok(());
        }
        self.make_folder(folder.parent().expect("it is in the tree"))?;
        if !folder.try_exists()? {
            return fs::create_dir(folder);
        }
        fs::rename(folder, self.aside())?;
        fs::create_dir(folder)?;
        fs::rename(self.aside(), folder.join(VALUE))
    }

    /// No key has this path.
    fn aside(&self) -> PathBuf {
        self.root.join(VALUE)
    }

    fn note(&mut self, path: &Path) {
        if self.unsynced.len() <= SYNCED_SINGLY_MAX {
            self.unsynced
                .extend(path.ancestors().take_while(|it| it.starts_with(self.root)).map(Path::to_owned));
        }
    }

    /// Removes the folders that no key continues any more, and makes all changes durable.
    pub fn finish(mut self) -> io::Result<()> {
        // A folder sorts before all that is in it.
        while let Some(folder) = self.shrunk.pop_last().filter(|folder| folder != self.root) {
            let names = fs::read_dir(&folder)?.take(2).map(|entry| Ok(entry?.file_name()));
            match &names.collect::<io::Result<Vec<_>>>()?[..] {
                [] => {
                    fs::remove_dir(&folder)?;
                    self.shrunk.extend(folder.parent().map(Path::to_owned));
                }
                [only] if only == VALUE => {
                    fs::rename(folder.join(VALUE), self.aside())?;
                    fs::remove_dir(&folder)?;
                    fs::rename(self.aside(), &folder)?;
                }
                _ => {}
            }
        }
        if self.unsynced.len() > SYNCED_SINGLY_MAX {
            return Ok(nix::unistd::syncfs(File::open(self.root)?)?);
        }
        self.unsynced.iter().filter(|path| path.exists()).try_for_each(|path| File::open(path)?.sync_all())
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use rand::{RngExt, SeedableRng};

    use super::*;

    /// Folders have no value.
    fn listing(root: &Path, folder: &Path) -> BTreeMap<PathBuf, Option<Vec<u8>>> {
        let of = |path: PathBuf| {
            let inside = if path.is_dir() { listing(root, &path) } else { BTreeMap::new() };
            inside.into_iter().chain([(path.strip_prefix(root).unwrap().into(), fs::read(&path).ok())])
        };
        fs::read_dir(folder).unwrap().flat_map(|entry| of(entry.unwrap().path())).collect()
    }

    #[test]
    fn a_tree_depends_only_on_its_keys_and_not_on_how_it_came_by_them() {
        let keys = ["a", "a/", "a/b", "a/b/c", "a/b/c/d", "a/c", "a/%value", "b", "b/..", "/"];
        let [written, linked] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let (mut random, mut model) = (rand_chacha::ChaCha8Rng::seed_from_u64(1), BTreeMap::new());
        for round in 0..60 {
            let changes =
                [(); 4].map(|()| (keys[random.random_range(..keys.len())], random.random_bool(0.4)));
            let changes = BTreeMap::from(changes);
            for (tree, other) in [(written.path(), None), (linked.path(), Some(written.path()))] {
                let mut edit = Edit::of(tree);
                for (key, is_put) in &changes {
                    match (is_put, other) {
                        (true, None) => edit.write(key.as_bytes(), &[round]),
                        (true, Some(other)) => edit.link(key.as_bytes(), other),
                        (false, _) => edit.delete(key.as_bytes()),
                    }
                    .unwrap();
                    _ = if *is_put { model.insert(*key, vec![round]) } else { model.remove(key) };
                }
                edit.unsynced.clear();
                edit.finish().unwrap();
            }
            let mut expected = BTreeMap::new();
            for (key, value) in &model {
                let is_folder = model.keys().any(|other| other.starts_with(&format!("{key}/")));
                let path =
                    if is_folder { path_of(key.as_bytes()).join(VALUE) } else { path_of(key.as_bytes()) };
                let folders = path.ancestors().skip(1).filter(|it| *it != Path::new(""));
                expected.extend(folders.map(|folder| (folder.to_owned(), None)));
                expected.insert(path, Some(value.clone()));
            }
            assert_eq!(
                [&written, &linked].map(|it| listing(it.path(), it.path())),
                [expected.clone(), expected]
            );
        }
    }
}
