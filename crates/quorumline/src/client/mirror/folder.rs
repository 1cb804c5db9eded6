//! DIR: two trees that take turns, and the link that names the current one.
//!
//! Building a tree for each version would cost as much for one key as for all. So the previous version's tree is brought up
//! to date, and becomes the next. It loses its name first, so that no path ever leads to two versions.

use std::fs::{self, DirBuilder, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{DirBuilderExt, symlink};
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::{Result, ensure};
use serde_json::json;

use super::tree::{self, Changes, Edit};

const CURRENT: &str = "current";
const STATUS: &str = "status.json";
/// The library's file. Its lock keeps other mirrors out of the whole folder.
const COPY: &str = ".copy";
const COPY_LOCK: &str = ".copy.lock";
/// Begins the name of each tree.
const TREE: &str = ".tree-";
const SPARE: &str = ".tree-spare";
const DRAFT: &str = ".draft";

pub struct Folder {
    dir: PathBuf,
    /// The tree that this process has last switched to.
    current: Option<PathBuf>,
    /// `None` once the spare tree equals the current one.
    previous: Option<Previous>,
}

enum Previous {
    /// With what the current tree has changed.
    Ours(PathBuf, Changes),
    /// An earlier process's, if there is any.
    Unknown,
}

impl Folder {
    /// Makes it if need be, for our own user alone, and refuses one that has anything else in it.
    pub fn open(dir: &Path) -> Result<Self> {
        DirBuilder::new().recursive(true).mode(0o700).create(dir)?;
        let is_foreign =
            |entry: io::Result<fs::DirEntry>| entry.is_ok_and(|it| it.file_name() != "lost+found");
        ensure!(
            dir.join(COPY_LOCK).exists() || !fs::read_dir(dir)?.any(is_foreign),
            "it has files that no mirror made; give the mirror a folder of its own"
        );
        Ok(Self { dir: std::path::absolute(dir)?, current: None, previous: None })
    }

    pub fn copy_file(&self) -> PathBuf {
        self.dir.join(COPY)
    }

    /// The position of the version that the link names, which an earlier process may have made.
    pub fn shown_position(&self) -> Option<u64> {
        let tree = fs::read_link(self.dir.join(CURRENT)).ok()?;
        tree.to_str()?.strip_prefix(TREE)?.split('-').next()?.parse().ok()
    }

    pub fn current(&self) -> Option<&Path> {
        self.current.as_deref()
    }

    /// The first `changes` must have every key. After an error, this may not be used again.
    pub fn switch(&mut self, mut changes: Changes, position: u64) -> io::Result<()> {
        let (spare, shown) = (self.dir.join(SPARE), self.shown_tree());
        if self.current.is_some() {
            self.reuse_previous()?;
        } else {
            self.adopt_spare(shown.as_deref())?;
            tree::subtract(&mut changes, &spare, Path::new(""))?;
        }
        let mut edit = Edit::of(&spare);
        for (name, value) in &changes {
            match value {
                Some(value) => edit.write(name.as_ref(), value)?,
                None => edit.delete(name.as_ref())?,
            }
        }
        edit.finish()?;
        // A restart can show the same position again, with other prefixes.
        let name = format!("{TREE}{position}-{:08x}", rand::random::<u32>());
        fs::rename(spare, self.dir.join(&name))?;
        let sync = || File::open(&self.dir)?.sync_all();
        sync()?;
        self.replace(CURRENT, |draft| symlink(&name, draft))?;
        sync()?;
        self.previous = Some(match self.current.replace(self.dir.join(name)) {
            Some(tree) => Previous::Ours(tree, changes),
            None => Previous::Unknown,
        });
        Ok(())
    }

    /// Takes the previous version away from its readers, and makes the spare tree equal to the current one.
    pub fn reuse_previous(&mut self) -> io::Result<()> {
        let (previous, current) = (self.previous.take(), self.current.as_deref());
        let (Some(Previous::Ours(tree, differences)), Some(current)) = (&previous, current) else {
            return previous.map_or(Ok(()), |_| self.adopt_spare(current));
        };
        let spare = self.dir.join(SPARE);
        fs::rename(tree, &spare)?;
        let mut edit = Edit::of(&spare);
        for (name, value) in differences {
            if value.is_some() { edit.link(name.as_ref(), current) } else { edit.delete(name.as_ref()) }?;
        }
        edit.finish()
    }

    /// Makes a spare tree that equals the `shown` one, out of what an earlier process has left.
    fn adopt_spare(&self, shown: Option<&Path>) -> io::Result<()> {
        let spare = self.dir.join(SPARE);
        for entry in fs::read_dir(&self.dir)?.collect::<io::Result<Vec<_>>>()? {
            let (is_tree, path) =
                (entry.file_name().as_encoded_bytes().starts_with(TREE.as_bytes()), entry.path());
            match is_tree && Some(&*path) != shown {
                true if shown.is_some() && (path == spare || !spare.exists()) => fs::rename(path, &spare)?,
                true => fs::remove_dir_all(path)?,
                false => {}
            }
        }
        fs::create_dir_all(&spare)?;
        shown.map_or(Ok(()), |shown| tree::align(&spare, shown).and_then(|()| tree::sync_all(&spare)))
    }

    fn shown_tree(&self) -> Option<PathBuf> {
        Some(self.dir.join(fs::read_link(self.dir.join(CURRENT)).ok()?)).filter(|tree| tree.is_dir())
    }

    /// The current version is as good as of this position, and was no staler than `staleness` at the time `now`.
    pub fn report(&self, position: u64, now: SystemTime, staleness: Option<Duration>) -> io::Result<()> {
        let since_1970 = now.duration_since(UNIX_EPOCH).unwrap_or_default();
        let fresh_at_ms = staleness.map(|staleness| since_1970.saturating_sub(staleness).as_millis() as u64);
        let status = json!({ "position": position, "fresh_at_ms": fresh_at_ms });
        self.replace(STATUS, |draft| fs::write(draft, format!("{status}\n")))
    }

    fn replace(&self, name: &str, create: impl FnOnce(&Path) -> io::Result<()>) -> io::Result<()> {
        let draft = self.dir.join(DRAFT);
        fs::remove_file(&draft)
            .or_else(|error| (error.kind() == ErrorKind::NotFound).then_some(()).ok_or(error))?;
        create(&draft)?;
        fs::rename(draft, self.dir.join(name))
    }
}
