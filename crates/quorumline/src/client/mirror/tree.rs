//! One folder with a file for each key.
//!
//! A key that others continue with a slash, as `a/b` does `a`, is a folder, and its own value is the file `a/%value`.
//! A file is never changed in place, since another tree or a reader may have it too.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::ffi::OsString;
use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::DirEntryExt;
use std::path::{Path, PathBuf};

use bytes::Bytes;

use super::names::VALUE;

/// With more changed files and folders than this, one sync of the whole file system is quicker than one for each.
const SYNCED_SINGLY_MAX: usize = 64;

/// By each key's [path](super::names::path_of): its latest value, or `None` if it is gone.
pub type Changes = BTreeMap<OsString, Option<Bytes>>;

/// Gives a tree the files of a `model`, whatever state a crash has left it in. It reads only folders, and syncs nothing.
pub fn align(tree: &Path, model: &Path) -> io::Result<()> {
    // A file by its inode, or `None` for a folder. Anything else is left out.
    let mut wanted = HashMap::new();
    for entry in fs::read_dir(model)? {
        let (kind, entry) = entry.and_then(|entry| Ok((entry.file_type()?, entry)))?;
        if kind.is_file() || kind.is_dir() {
            wanted.insert(entry.file_name(), kind.is_file().then(|| entry.ino()));
        }
    }
    for entry in fs::read_dir(tree)? {
        let entry = entry?;
        match (entry.file_type()?.is_dir(), wanted.get(&entry.file_name())) {
            (true, Some(None)) => {}
            (true, _) => fs::remove_dir_all(entry.path())?,
            (false, Some(Some(inode))) if *inode == entry.ino() => drop(wanted.remove(&entry.file_name())),
            (false, _) => fs::remove_file(entry.path())?,
        }
    }
    wanted.into_iter().try_for_each(|(name, inode)| {
        let (ours, theirs) = (tree.join(&name), model.join(name));
        match inode {
            Some(_) => fs::hard_link(theirs, ours),
            None => fs::create_dir_all(&ours).and_then(|()| align(&ours, &theirs)),
        }
    })
}

/// Given every key, leaves those changes that the tree needs, and adds deletes for its other files. `within` is empty at first.
pub fn subtract(changes: &mut Changes, root: &Path, within: &Path) -> io::Result<()> {
    for entry in fs::read_dir(root.join(within))? {
        let entry = entry?;
        let name = if entry.file_name() == VALUE { within.into() } else { within.join(entry.file_name()) };
        if entry.file_type()?.is_dir() {
            subtract(changes, root, &within.join(entry.file_name()))?;
            continue;
        }
        match changes.get(name.as_os_str()) {
            Some(Some(value)) if fs::read(entry.path()).is_ok_and(|old| old == *value) => {
                changes.remove(name.as_os_str());
            }
            Some(_) => {}
            None => drop(changes.insert(name.into(), None)),
        }
    }
    Ok(())
}

/// Leaves those of the puts that the tree lacks.
pub fn keep_lacking(puts: &mut Changes, root: &Path) {
    puts.retain(|name, value| {
        let path = root.join(name);
        fs::read(&path).or_else(|_| fs::read(path.join(VALUE))).ok().as_deref() != value.as_deref()
    });
}

pub fn apply(changes: &Changes, root: &Path) -> io::Result<()> {
    let mut edit = Edit::of(root);
    for (name, value) in changes {
        match value {
            Some(value) => edit.write(name.as_ref(), value)?,
            None => edit.delete(name.as_ref())?,
        }
    }
    edit.finish()
}

pub fn sync_all(root: &Path) -> io::Result<()> {
    Ok(nix::unistd::syncfs(File::open(root)?)?)
}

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

    fn write(&mut self, name: &Path, value: &[u8]) -> io::Result<()> {
        self.place(name, |path| File::create_new(path)?.write_all(value))
    }

    /// Gives the key the file that it has in another tree.
    pub fn link(&mut self, name: &Path, other: &Path) -> io::Result<()> {
        let source = other.join(name);
        self.place(name, |path| match fs::hard_link(&source, path) {
            Err(error) if error.kind() == ErrorKind::PermissionDenied => {
                fs::hard_link(source.join(VALUE), path)
            }
            linked => linked,
        })
    }

    pub fn delete(&mut self, name: &Path) -> io::Result<()> {
        let mut path = self.root.join(name);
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
    fn place(&mut self, name: &Path, create: impl Fn(&Path) -> io::Result<()>) -> io::Result<()> {
        let mut path = self.root.join(name);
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
        // It may be new, and is no longer where it was noted.
        self.note(&folder.join(VALUE));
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
            return sync_all(self.root);
        }
        self.unsynced.iter().filter(|path| path.exists()).try_for_each(|path| File::open(path)?.sync_all())
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};

    use super::*;
    use crate::client::mirror::names::path_of;

    /// Folders have no value.
    fn listing(root: &Path, folder: &Path) -> BTreeMap<PathBuf, Option<Vec<u8>>> {
        let of = |path: PathBuf| {
            let inside = if path.is_dir() { listing(root, &path) } else { BTreeMap::new() };
            inside.into_iter().chain([(path.strip_prefix(root).unwrap().into(), fs::read(&path).ok())])
        };
        fs::read_dir(folder).unwrap().flat_map(|entry| of(entry.unwrap().path())).collect()
    }

    #[test]
    fn a_new_file_is_synced_though_another_key_has_moved_it() {
        let root = tempfile::tempdir().unwrap();
        let mut edit = Edit::of(root.path());
        ["a", "a/b", "a/b/c/d"].into_iter().for_each(|name| edit.write(name.as_ref(), b"value").unwrap());
        for name in listing(root.path(), root.path()).into_keys() {
            assert!(edit.unsynced.contains(&root.path().join(&name)), "{name:?}");
        }
    }

    #[test]
    fn a_tree_depends_only_on_its_keys_and_not_on_how_it_came_by_them() {
        let keys = ["a", "a/", "a/b", "a/b/c", "a/b/c/d", "a/c", "a/%value", "b", "b/..", "/"];
        let [written, linked, aligned] = [(); 3].map(|()| tempfile::tempdir().unwrap());
        let (mut random, mut model) = (rand_chacha::ChaCha8Rng::seed_from_u64(1), BTreeMap::new());
        for round in 0..60 {
            let changes =
                [(); 4].map(|()| (keys[random.random_range(..keys.len())], random.random_bool(0.4)));
            let (changes, before) = (BTreeMap::from(changes), BTreeMap::<_, Vec<u8>>::clone(&model));
            for (tree, other) in [(written.path(), None), (linked.path(), Some(written.path()))] {
                let mut edit = Edit::of(tree);
                for (key, is_put) in &changes {
                    match (is_put, other) {
                        (true, None) => edit.write(&path_of(key.as_bytes()), &[round]),
                        (true, Some(other)) => edit.link(&path_of(key.as_bytes()), other),
                        (false, _) => edit.delete(&path_of(key.as_bytes())),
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
            // It is one round behind, as a tree may be after a restart.
            let all =
                model.iter().map(|(key, value)| (path_of(key.as_bytes()).into(), Some(value.clone().into())));
            let mut needed = Changes::from_iter(all);
            subtract(&mut needed, aligned.path(), Path::new("")).unwrap();
            let differing = keys.into_iter().filter(|key| before.get(key) != model.get(key));
            assert_eq!(
                BTreeSet::from_iter(needed.into_keys()),
                differing.map(|it| path_of(it.as_bytes()).into()).collect()
            );
            align(aligned.path(), written.path()).unwrap();
            for tree in [&written, &linked, &aligned] {
                assert_eq!(listing(tree.path(), tree.path()), expected);
            }
        }
    }
}
