//! DIR: two trees that take turns, and the link that names the current one.
//!
//! Building a tree for each version would cost as much for one key as for all. So the previous version's tree is brought up
//! to date, and becomes the next. It loses its name first, so that no path ever leads to two versions.

use std::collections::BTreeMap;
use std::fs::{self, DirBuilder, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{DirBuilderExt, symlink};
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::{Result, ensure};
use bytes::Bytes;
use serde_json::json;

use super::tree::Edit;

const CURRENT: &str = "current";
const STATUS: &str = "status.json";
/// The library's file. Its lock keeps other mirrors out of the whole folder.
const COPY: &str = ".copy";
const COPY_LOCK: &str = ".copy.lock";
/// Begins the name of each tree.
const TREE: &str = ".tree-";
const SPARE: &str = ".tree-spare";
const DRAFT: &str = ".draft";

/// Each key's latest value, or `None` if it is gone.
pub type Changes = BTreeMap<Bytes, Option<Bytes>>;

pub struct Folder {
    dir: PathBuf,
    /// The tree that this process has last switched to.
    current: Option<PathBuf>,
    /// The tree before that one, unless there was none, and the keys in which they differ, with whether each exists now.
    previous: Option<(Option<PathBuf>, Vec<(Bytes, bool)>)>,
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
    pub fn switch(&mut self, changes: Changes, position: u64) -> io::Result<()> {
        match self.current {
            Some(_) => self.reuse_previous()?,
            None => self.make_spare()?,
        }
        let spare = self.dir.join(SPARE);
        let mut edit = Edit::of(&spare);
        for (key, value) in &changes {
            match value {
                Some(value) => edit.write(key, value)?,
                None => edit.delete(key)?,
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
        let differences = changes.into_iter().map(|(key, value)| (key, value.is_some())).collect();
        self.previous = Some((self.current.replace(self.dir.join(name)), differences));
        Ok(())
    }

    /// Takes the previous version away from its readers, and makes the spare tree equal to the current one.
    pub fn reuse_previous(&mut self) -> io::Result<()> {
        let Some(((previous, differences), current)) = self.previous.take().zip(self.current.as_ref()) else {
            return Ok(());
        };
        let spare = self.dir.join(SPARE);
        match previous {
            Some(previous) => fs::rename(previous, &spare)?,
            None => self.make_spare()?,
        }
        let mut edit = Edit::of(&spare);
        for (key, exists) in differences {
            if exists { edit.link(&key, current) } else { edit.delete(&key) }?;
        }
        edit.finish()
    }

    /// Also deletes the trees that an earlier process has left, except the one that readers have.
    fn make_spare(&self) -> io::Result<()> {
        let shown = fs::read_link(self.dir.join(CURRENT)).unwrap_or_default();
        for entry in fs::read_dir(&self.dir)? {
            let name = entry?.file_name();
            if name.as_encoded_bytes().starts_with(TREE.as_bytes()) && name != shown {
                fs::remove_dir_all(self.dir.join(name))?;
            }
        }
        fs::create_dir(self.dir.join(SPARE))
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
