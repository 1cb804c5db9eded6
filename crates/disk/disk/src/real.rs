//! A folder of the operating system, held by one process at a time.

use std::collections::BTreeSet;
use std::fs::{self, DirBuilder, OpenOptions, Permissions, TryLockError};
use std::io;
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt, OpenOptionsExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use parking_lot::Mutex;

use super::facts::Facts;
use super::spares::SpareInodes;
use super::{Disk, File, Syncing};

/// The files hold every value in the clear, so only their owner may reach them.
const FOLDER_MODE: u32 = 0o700;
const FILE_MODE: u32 = 0o600;

/// A data folder, locked until this value is dropped or the process ends.
#[derive(Debug)]
pub struct RealDisk {
    path: PathBuf,
    folder: Mutex<Arc<fs::File>>,
    spares: Option<Arc<SpareInodes>>,
}

impl RealDisk {
    /// Opens and locks the folder, making it if need be, closes it to other users, and syncs all that it holds. Fails with
    /// [`io::ErrorKind::ResourceBusy`] if another process holds it.
    pub fn lock(path: impl AsRef<Path>) -> io::Result<Self> {
        let path = std::path::absolute(path)?;
        create_durably(&path, &mut |parent| fs::File::open(parent)?.sync_all().map_err(failed_sync))
            .map_err(explain(&path))?;
        let folder = fs::File::open(&path).map_err(explain(&path))?;
        match folder.try_lock() {
            Ok(()) => {
                // A volume that is mounted for us may belong to another user, who alone can change this.
                if let Err(error) = make_private(&path) {
                    tracing::warn!(%error, path = %path.display(), "cannot close the folder to other users");
                }
                make_durable(&path)?;
                Ok(Self { path, folder: Arc::new(folder).into(), spares: None })
            }
            Err(TryLockError::Error(error)) => Err(error),
            Err(TryLockError::WouldBlock) => Err(io::Error::new(
                io::ErrorKind::ResourceBusy,
                format!(
                    "another process is using {}; stop it, or choose another data folder",
                    path.display()
                ),
            )),
        }
    }

    /// New files may take the place of these spares.
    pub fn drawing_on(self, spares: Arc<SpareInodes>) -> Self {
        Self { spares: Some(spares), ..self }
    }

    /// Names are resolved by path. So if another program has put a copy in the folder's place, our files go there.
    fn folder(&self) -> io::Result<Arc<fs::File>> {
        let held = &mut *self.folder.lock();
        if self.has_lost(".", &**held) && self.path.exists() {
            *held = Self::lock(&self.path).map_err(failed_sync)?.folder.into_inner();
        }
        Ok(held.clone())
    }
}

/// Takes away the access of the group and of others to a folder, and to the files directly in it.
fn make_private(folder: &Path) -> io::Result<()> {
    let mut paths = vec![folder.to_owned()];
    for entry in fs::read_dir(folder)? {
        let entry = entry?;
        paths.extend(entry.file_type()?.is_file().then(|| entry.path()));
    }
    paths.iter().rev().try_for_each(|path| match fs::metadata(path)?.permissions().mode() {
        mode if mode & 0o077 == 0 => Ok(()),
        mode => fs::set_permissions(path, Permissions::from_mode(mode & !0o077)),
    })
}

/// Syncs a file, or a folder and the files directly in it, and every name that leads there.
///
/// Whatever put them there, such as `cp`, may have synced nothing, and a promise must not rest on what a power loss would take.
/// Linux reports a failed sync only once, so this also drops the file from the cache: the next try must see what the disk has.
pub fn make_durable(path: &Path) -> io::Result<()> {
    sync_each(path, |path| {
        fs::File::open(path).map(|file| file.sync_all().inspect_err(|_| file.drop_cache()))
    })
}

fn sync_each(path: &Path, open_and_sync: impl Fn(&Path) -> io::Result<io::Result<()>>) -> io::Result<()> {
    use io::ErrorKind::{InvalidInput, NotFound, PermissionDenied, ReadOnlyFilesystem, Unsupported};
    let ours = path.canonicalize()?;
    relied_on(path)?.iter().try_for_each(|path| match open_and_sync(path) {
        // A link may lie on, or lead to, a file system that takes no sync.
        Ok(Err(error))
            if !path.starts_with(&ours)
                && matches!(error.kind(), InvalidInput | ReadOnlyFilesystem | Unsupported) =>
        {
            Ok(())
        }
        Ok(synced) => synced.map_err(failed_sync),
        // Skip paths that we may not open. Another user set those up, long enough ago for them to be synced.
        Err(error) if matches!(error.kind(), PermissionDenied | NotFound) => Ok(()),
        Err(error) => Err(error),
    })
}

/// What [`make_durable`] syncs, each folder after what is in it.
fn relied_on(path: &Path) -> io::Result<Vec<PathBuf>> {
    let mut names = vec![std::path::absolute(path)?];
    if path.metadata()?.is_dir() {
        for entry in fs::read_dir(&names[0])? {
            names.extend(Some(entry?.path()).filter(|path| path.is_file()));
        }
    }
    let (mut paths, mut links) = (BTreeSet::new(), BTreeSet::new());
    while let Some(name) = names.pop() {
        let Ok(real) = name.canonicalize() else { continue };
        // On an overlay a file can be on another device than its folder.
        let folder = real.parent().filter(|_| !real.is_dir()).unwrap_or(&real);
        let device = |path: &Path| path.metadata().ok().map(|metadata| metadata.dev());
        paths.extend(
            folder.ancestors().take_while(|above| device(above) == device(folder)).map(Path::to_owned),
        );
        paths.insert(real);
        // A link is a name too, and may have replaced one that led to an older folder.
        for (link, folder) in name.ancestors().zip(name.ancestors().skip(1)) {
            if let (Ok(target), Ok(folder)) = (fs::read_link(link), folder.canonicalize())
                && links.insert((folder.clone(), target.clone()))
            {
                names.extend([folder.join(target), folder]);
            }
        }
    }
    Ok(paths.into_iter().rev().collect())
}

/// A new folder is itself a name in its parent, and is lost with all its files unless that is synced.
fn create_durably(path: &Path, sync: &mut impl FnMut(&Path) -> io::Result<()>) -> io::Result<()> {
    let Some(parent) = path.parent().filter(|_| !path.is_dir()) else { return Ok(()) };
    create_durably(parent, sync)?;
    DirBuilder::new().recursive(true).mode(FOLDER_MODE).create(path)?;
    sync(parent)
}

/// Some file systems find out that they are full only in a sync. What it covered may then be lost, as after any other
/// failed sync, so the error must not look like one that allows another try.
pub fn failed_sync(error: io::Error) -> io::Error {
    io::Error::other(error)
}

/// A process that is out of threads or descriptors syncs at once.
fn sync_on_a_thread(file: &fs::File, sync: fn(&fs::File) -> io::Result<()>) -> io::Result<Syncing> {
    let spawn = |file| std::thread::Builder::new().name("sync".into()).spawn(move || sync(&file));
    match file.try_clone().and_then(spawn) {
        Ok(thread) => Ok(Syncing::new(|| thread.join().expect("a sync does not panic").map_err(failed_sync))),
        Err(_) => sync(file).map(|()| Syncing::default()).map_err(failed_sync),
    }
}

/// Adds the path and its owner to a denial of access. If `path` is yet to be made, the folder above it is the cause.
fn explain(path: &Path) -> impl FnOnce(io::Error) -> io::Error {
    move |error| {
        let mut denied = path.ancestors().filter(|_| error.kind() == io::ErrorKind::PermissionDenied);
        let Some((path, found)) = denied.find_map(|path| Some((path, path.metadata().ok()?))) else {
            return error;
        };
        let (path, owner, mode) = (path.display(), found.uid(), found.mode() & 0o777);
        let message = format!(
            "cannot use {path}: {error}. It belongs to user {owner} and has mode {mode:03o}. The user that runs \
             Quorumline must own the data folder and be able to write all that is in it (`chown -R`, `chmod -R u+rwX`)"
        );
        io::Error::new(error.kind(), message)
    }
}

/// Noting the time of an access may wait for the file system's journal, even in a read from the cache. Only a file's owner can turn it off.
fn without_access_times(file: fs::File) -> Arc<dyn File> {
    #[cfg(target_os = "linux")]
    let _ = rustix::fs::fcntl_setfl(&file, rustix::fs::OFlags::NOATIME);
    Arc::new(file)
}

impl Disk for RealDisk {
    fn create(&self, name: &str) -> io::Result<Arc<dyn File>> {
        let mut options = OpenOptions::new();
        options.read(true).write(true).create(true).truncate(true).mode(FILE_MODE);
        let path = self.path.join(name);
        let create = || options.open(&path);
        let file = self.spares.as_ref().map_or_else(create, |spares| spares.create(create));
        Ok(without_access_times(file.map_err(explain(&path))?))
    }

    fn open(&self, name: &str) -> io::Result<Arc<dyn File>> {
        let path = self.path.join(name);
        Ok(without_access_times(
            OpenOptions::new().read(true).write(true).open(&path).map_err(explain(&path))?,
        ))
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        fs::rename(self.path.join(from), self.path.join(to)).map_err(explain(&self.path))
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        fs::remove_file(self.path.join(name)).map_err(explain(&self.path))
    }

    fn list(&self) -> io::Result<Vec<String>> {
        let mut names = Vec::new();
        for entry in fs::read_dir(&self.path)? {
            // A name that is not text is not one of ours.
            names.extend(entry?.file_name().into_string().ok());
        }
        names.sort();
        Ok(names)
    }

    fn sync(&self) -> io::Result<()> {
        self.folder()?.sync_all().map_err(failed_sync)
    }

    fn begin_sync(&self) -> io::Result<Syncing> {
        sync_on_a_thread(&*self.folder()?, fs::File::sync_all)
    }

    fn lacks_inodes(&self) -> bool {
        self.spares.as_ref().is_some_and(|spares| !spares.refill())
    }

    fn has_lost(&self, name: &str, file: &dyn File) -> bool {
        let (path, open) = (self.path.join(name), file.identity());
        // Some file systems number a name and a descriptor differently, so a mismatch is checked between two descriptors.
        Facts::of_name(&path).ok().map(|it| it.identity) != open
            && match fs::File::open(&path) {
                Ok(named) => named.identity().zip(open).is_some_and(|(named, open)| named != open),
                Err(error) => error.kind() == io::ErrorKind::NotFound,
            }
    }
}

impl File for fs::File {
    fn size(&self) -> io::Result<u64> {
        Ok(Facts::of(self)?.size)
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.read_exact_at(buffer, offset)
    }

    /// Some file systems refuse the flag. Unless they have no disk, that and every other failure is left to an ordinary read.
    #[cfg(target_os = "linux")]
    fn read_cached_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        use nix::sys::statfs::{TMPFS_MAGIC, fstatfs};
        use rustix::io::{Errno, ReadWriteFlags, preadv2};
        let wanted = buffer.len();
        let read = preadv2(self, &mut [io::IoSliceMut::new(buffer)], offset, ReadWriteFlags::NOWAIT);
        let is_in_memory = || fstatfs(self).is_ok_and(|it| it.filesystem_type() == TMPFS_MAGIC);
        match read {
            Ok(count) if count == wanted => Ok(()),
            Err(Errno::OPNOTSUPP) if is_in_memory() && self.read_exact_at(buffer, offset).is_ok() => Ok(()),
            _ => Err(io::ErrorKind::WouldBlock.into()),
        }
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.write_all_at(bytes, offset)
    }

    fn resize(&self, size: u64) -> io::Result<()> {
        self.set_len(size)
    }

    fn sync(&self) -> io::Result<()> {
        self.sync_data().map_err(failed_sync)
    }

    fn begin_sync(&self) -> io::Result<Syncing> {
        sync_on_a_thread(self, Self::sync_data)
    }

    fn drop_cache(&self) {
        #[cfg(target_os = "linux")]
        let _ = nix::fcntl::posix_fadvise(self, 0, 0, nix::fcntl::PosixFadviseAdvice::POSIX_FADV_DONTNEED);
    }

    fn identity(&self) -> Option<(u64, u64)> {
        Facts::of(self).ok().map(|it| it.identity)
    }

    fn has_other_names(&self) -> bool {
        Facts::of(self).ok().is_none_or(|it| it.links > 1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_new_folder_is_synced_in_its_parent() {
        let (root, mut synced) = (tempfile::tempdir().unwrap(), Vec::new());
        let mut note_names = |parent: &Path| {
            synced.extend(fs::read_dir(parent)?.map(|entry| entry.unwrap().path()));
            Ok(())
        };
        create_durably(&root.path().join("a/b/c"), &mut note_names).unwrap();
        assert_eq!(synced, ["a", "a/b", "a/b/c"].map(|name| root.path().join(name)));
    }

    /// Were a link that had just been turned to a new folder to turn back, the replica would start on its old votes.
    #[test]
    fn every_link_on_the_way_to_a_folder_is_synced() {
        let root = tempfile::tempdir().unwrap();
        let at = |name: &str| root.path().canonicalize().unwrap().join(name);
        for folder in ["disk/data", "near/by", "far", "keys"] {
            fs::create_dir_all(at(folder)).unwrap();
        }
        fs::write(at("keys/key"), "").unwrap();
        for (link, target) in
            [("near/by/link", "../../far/link"), ("far/link", "../disk"), ("disk/data/key", "../../keys/key")]
        {
            std::os::unix::fs::symlink(target, at(link)).unwrap();
        }
        let synced = relied_on(&at("near/by/link/data")).unwrap();
        for name in ["disk/data", "disk", "near/by", "near", "far", "keys/key", "keys"] {
            assert!(synced.contains(&at(name)), "{name}");
        }
    }

    #[test]
    #[cfg(target_os = "linux")]
    fn a_link_to_a_file_system_that_takes_no_sync_does_not_keep_a_folder_from_being_held() {
        let folder = tempfile::tempdir().unwrap();
        std::os::unix::fs::symlink("/proc/version", folder.path().join("link")).unwrap();
        RealDisk::lock(&folder).unwrap();
    }

    /// That is how ext4 fails a sync once it has given up on its device.
    #[test]
    fn a_sync_of_our_own_that_finds_the_file_system_read_only_has_failed() {
        let folder = tempfile::tempdir().unwrap();
        let folder = folder.path().canonicalize().unwrap();
        fs::write(folder.join("file"), "").unwrap();
        let fails_at = |failing: &Path| {
            let read_only = || Err(io::ErrorKind::ReadOnlyFilesystem.into());
            sync_each(&folder, |path| Ok(if path == failing { read_only() } else { Ok(()) })).is_err()
        };
        assert!(fails_at(&folder.join("file")) && fails_at(&folder));
        assert!(!fails_at(folder.parent().unwrap()));
    }

    #[test]
    fn a_sync_that_finds_the_disk_full_is_not_one_to_try_again() {
        for kind in [io::ErrorKind::StorageFull, io::ErrorKind::QuotaExceeded] {
            assert!(crate::is_full(&kind.into()) && !crate::is_full(&failed_sync(kind.into())));
        }
    }

    #[test]
    fn a_folder_has_one_holder_at_a_time() {
        let parent = tempfile::tempdir().unwrap();
        let path = parent.path().join("new/data");
        let first = RealDisk::lock(&path).unwrap();
        first.create("a").unwrap().write_at(2, b"x").unwrap();
        first.rename("a", "b").unwrap();
        assert_eq!(RealDisk::lock(&path).unwrap_err().kind(), io::ErrorKind::ResourceBusy);
        drop(first);
        let second = RealDisk::lock(&path).unwrap();
        ["e", "a", "d", "c"].into_iter().for_each(|name| drop(second.create(name).unwrap()));
        assert_eq!(second.list().unwrap(), ["a", "b", "c", "d", "e"]);
        assert_eq!(second.open("b").unwrap().read_all().unwrap(), b"\0\0x");
    }
}
