//! DIR: two trees that take turns, and the link that names the current one.
//!
//! Building a tree for each version would cost as much for one key as for all. So the previous version's tree is brought up
//! to date, and becomes the next. It loses its name first, so that no path ever leads to two versions.

use std::fs::{self, DirBuilder, File};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::{DirBuilderExt, MetadataExt, symlink};
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::{Result, ensure};
use serde_json::json;

use super::audit::Sample;
use super::seal::Seal;
use super::tree::{self, Changes, Edit};
use super::writes::Writes;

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
    /// `None` once the spare tree equals the current one.
    previous: Option<Previous>,
    current_seal: Seal,
    /// Of the previous tree, which becomes the spare.
    spare_seal: Seal,
    /// Of both trees, since they share their files.
    writes: Writes,
}

enum Previous {
    /// With what the current tree has changed.
    Ours(PathBuf, Changes),
    /// An earlier process's, or one that may be damaged, if there is any.
    Unknown,
}

impl Folder {
    /// Makes it if need be, for our own user alone, and refuses one that has anything else in it.
    pub fn open(dir: &Path) -> Result<Self> {
        DirBuilder::new().recursive(true).mode(0o700).create(dir)?;
        let is_foreign =
            |entry: io::Result<fs::DirEntry>| entry.is_ok_and(|it| it.file_name() != "lost+found");
        ensure!(
            [COPY_LOCK, COPY].iter().any(|ours| dir.join(ours).exists())
                || !fs::read_dir(dir)?.any(is_foreign),
            "it has files that no mirror made; give the mirror a folder of its own"
        );
        let (current_seal, spare_seal) = Default::default();
        Ok(Self {
            dir: std::path::absolute(dir)?,
            previous: Some(Previous::Unknown),
            current_seal,
            spare_seal,
            writes: Writes::new(),
        })
    }

    pub fn copy_file(&self) -> PathBuf {
        self.dir.join(COPY)
    }

    /// The position of the version that the link names, which an earlier process may have made.
    pub fn shown_position(&self) -> Option<u64> {
        self.shown_tree()?.file_name()?.to_str()?.strip_prefix(TREE)?.split('-').next()?.parse().ok()
    }

    /// How long ago the link was switched, by any process.
    pub fn age(&self) -> Option<Duration> {
        let link = fs::symlink_metadata(self.dir.join(CURRENT)).ok()?;
        let switched_at = UNIX_EPOCH + Duration::new(link.ctime().try_into().ok()?, link.ctime_nsec() as u32);
        Some(switched_at.elapsed().unwrap_or_default())
    }

    /// Whether the current version has these keys' files, and has lost no other. `None` if only a whole sample can tell.
    pub fn shows(&mut self, Sample { mut puts, is_whole }: Sample) -> Option<bool> {
        let Some(tree) = self.shown_tree() else { return Some(false) };
        if self.writes.take() {
            self.current_seal = Seal::default();
        }
        if !self.current_seal.is_intact(&tree) {
            // A stray file is no reason to switch, or a command that writes one would run for ever.
            self.current_seal = is_whole.then(|| Seal::of(&tree).unwrap_or_default())?;
            self.writes.watch(self.current_seal.folders(&tree));
        }
        tree::keep_lacking(&mut puts, &tree);
        Some(puts.is_empty())
    }

    /// Has the next switch trust nothing that it finds. That one needs a whole sample.
    pub fn distrust(&mut self) {
        self.previous = Some(Previous::Unknown);
    }

    /// Shows the current version with the `changes`, and with whatever else the `sample` shows that it lacks. Returns false,
    /// and shows nothing, if it finds damage that may reach beyond the sample.
    pub fn switch(&mut self, changes: Changes, sample: Sample, position: u64) -> io::Result<bool> {
        let (spare, is_trusted) = (self.dir.join(SPARE), !matches!(self.previous, Some(Previous::Unknown)));
        let prepared = self.prepare(changes, sample);
        self.distrust();
        // Part of a version would keep a full disk full.
        let Some(changes) = prepared.inspect_err(|_| _ = fs::remove_dir_all(&spare))? else {
            return Ok(false);
        };
        // Those are our own.
        self.writes.take();
        self.writes.watch(self.spare_seal.folders(&spare));
        // A restart can show the same position again, with other prefixes.
        let (name, before) = (format!("{TREE}{position}-{:08x}", rand::random::<u32>()), self.shown_tree());
        fs::rename(spare, self.dir.join(&name))?;
        self.sync()?;
        self.replace(CURRENT, |draft| symlink(&name, draft))?;
        self.sync()?;
        std::mem::swap(&mut self.current_seal, &mut self.spare_seal);
        if let Some(tree) = before.filter(|_| is_trusted) {
            self.previous = Some(Previous::Ours(tree, changes));
        }
        Ok(true)
    }

    /// Makes the spare tree the next version, and returns all that has changed there.
    fn prepare(&mut self, mut changes: Changes, sample: Sample) -> io::Result<Option<Changes>> {
        let (spare, Sample { puts: mut repairs, is_whole }) = (self.dir.join(SPARE), sample);
        self.reuse_previous()?;
        if is_whole {
            tree::subtract(&mut repairs, &spare, Path::new(""))?;
            tree::apply(&repairs, &spare)?;
            self.spare_seal = Seal::of(&spare)?;
            changes.append(&mut repairs);
            return Ok(Some(changes));
        }
        // A file of the current version may have been overwritten, which the spare tree then has too.
        if self.writes.take() || self.current_seal.is_broken() {
            return Ok(None);
        }
        self.spare_seal.around(&spare, &changes, || tree::apply(&changes, &spare))?;
        tree::keep_lacking(&mut repairs, &spare);
        Ok((repairs.is_empty() && self.spare_seal.is_intact(&spare)).then_some(changes))
    }

    /// Takes the previous version away from its readers, and makes the spare tree equal to the current one.
    pub fn reuse_previous(&mut self) -> io::Result<()> {
        let (previous, current) = (self.previous.take(), self.shown_tree());
        let (Some(Previous::Ours(tree, differences)), Some(current)) = (&previous, &current) else {
            return previous.map_or(Ok(()), |_| self.adopt_spare(current.as_deref()));
        };
        let spare = self.dir.join(SPARE);
        fs::rename(tree, &spare)?;
        self.spare_seal.around(&spare, differences, || {
            let mut edit = Edit::of(&spare);
            for (name, value) in differences {
                if value.is_some() { edit.link(name.as_ref(), current) } else { edit.delete(name.as_ref()) }?;
            }
            edit.finish()
        })
    }

    fn sync(&self) -> io::Result<()> {
        File::open(&self.dir)?.sync_all()
    }

    /// Makes a spare tree that equals the `shown` one, out of what an earlier process has left.
    fn adopt_spare(&mut self, shown: Option<&Path>) -> io::Result<()> {
        // A process that was killed may not have synced the link, and a power loss would bring back the tree before.
        self.sync()?;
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
        self.spare_seal = Seal::default();
        let Some(shown) = shown else { return Ok(()) };
        tree::align(&spare, shown)?;
        if self.current_seal.is_intact(shown) {
            self.spare_seal = Seal::of(&spare)?;
        }
        tree::sync_all(&spare)
    }

    pub fn shown_tree(&self) -> Option<PathBuf> {
        Some(self.dir.join(fs::read_link(self.dir.join(CURRENT)).ok()?)).filter(|tree| tree.is_dir())
    }

    /// The current version is as good as of this position, and at some time was no staler than some duration.
    pub fn report(&self, position: u64, staleness: Option<(SystemTime, Duration)>) -> io::Result<()> {
        let since_1970 = |time: SystemTime| time.duration_since(UNIX_EPOCH).unwrap_or_default();
        let fresh_at_ms =
            staleness.map(|(then, age)| since_1970(then).saturating_sub(age).as_millis() as u64);
        let status = json!({ "position": position, "fresh_at_ms": fresh_at_ms });
        self.replace(STATUS, |draft| {
            let mut file = File::create(draft)?;
            file.write_all(format!("{status}\n").as_bytes()).and_then(|()| file.sync_data())
        })
    }

    fn replace(&self, name: &str, create: impl FnOnce(&Path) -> io::Result<()>) -> io::Result<()> {
        let draft = self.dir.join(DRAFT);
        fs::remove_file(&draft)
            .or_else(|error| (error.kind() == ErrorKind::NotFound).then_some(()).ok_or(error))?;
        create(&draft)?;
        fs::rename(draft, self.dir.join(name))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn puts(names: &[&str]) -> Changes {
        names.iter().map(|name| (name.into(), Some("value".into()))).collect()
    }

    #[test]
    fn an_overwritten_file_is_noticed_though_it_is_not_in_the_sample() {
        let sample = |names, is_whole| Sample { puts: puts(names), is_whole };
        for (tree, is_switching) in [(CURRENT, false), (CURRENT, true), (SPARE, false)] {
            let dir = tempfile::tempdir().unwrap();
            let mut folder = Folder::open(dir.path()).unwrap();
            assert!(folder.switch(Changes::new(), sample(&["1", "a/2"], true), 1).unwrap());
            for name in ["3", "4"] {
                assert!(folder.switch(puts(&[name]), sample(&["1"], false), 2).unwrap());
            }
            folder.reuse_previous().unwrap();
            assert_eq!(folder.shows(sample(&["1"], false)), Some(true), "its own writes do not count");
            fs::write(dir.path().join(tree).join("a/2"), "other").unwrap();
            if is_switching {
                assert!(!folder.switch(puts(&["5"]), sample(&["1"], false), 3).unwrap());
            } else {
                assert_eq!(folder.shows(sample(&["1"], false)), None);
                assert_eq!(folder.shows(sample(&["1", "a/2"], true)), Some(false));
            }
        }
    }

    #[test]
    fn a_removed_file_is_noticed_though_it_is_not_in_the_sample() {
        let none = || Sample { puts: Changes::new(), is_whole: false };
        for (tree, changed) in [(CURRENT, "c/new"), (SPARE, "c/new"), (SPARE, "a/new")] {
            let dir = tempfile::tempdir().unwrap();
            let mut folder = Folder::open(dir.path()).unwrap();
            assert!(
                folder
                    .switch(Changes::new(), Sample { puts: puts(&["a/1", "a/2"]), is_whole: true }, 1)
                    .unwrap()
            );
            for name in ["b", "b/c/d", "a/3"] {
                assert!(folder.switch(puts(&[name]), none(), 2).unwrap(), "{name}");
            }
            folder.reuse_previous().unwrap();
            assert_eq!(folder.shows(none()), Some(true));
            // The file system's clock may not have ticked since the last switch.
            let damaged = dir.path().join(tree).join("a");
            fs::remove_file(damaged.join("1")).unwrap();
            File::open(damaged).unwrap().set_modified(SystemTime::now() + Duration::from_secs(1)).unwrap();
            match tree {
                CURRENT => assert_eq!(folder.shows(none()), None),
                _ => assert!(!folder.switch(puts(&[changed]), none(), 3).unwrap()),
            }
        }
    }
}
