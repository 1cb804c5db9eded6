//! Tells whether a data folder's note is the very file that an earlier run wrote, or one that a rollback has brought back.
//!
//! | a rollback | changes |
//! |---|---|
//! | copies files, as `cp`, `tar` and `rsync` do | the note's inode or its `ctime`, which no program can set |
//! | replaces blocks, as with LVM or a cloud's snapshots | the mount, since the file system must be unmounted first |
//! | is the file system's own, as with ZFS, btrfs or NFS | perhaps nothing, so a note there has no seal |

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use quorumline_replica::Seal;
use xxhash_rust::xxh3::xxh3_64;

/// The seal of the note at this path.
#[derive(Debug)]
pub struct NoteSeal(pub PathBuf);

impl Seal for NoteSeal {
    fn read(&self) -> Option<u64> {
        let (note, mount) = (self.0.metadata().ok()?, mount_of(&self.0)?);
        let marks = [mount, note.dev(), note.ino(), note.ctime() as u64, note.ctime_nsec() as u64];
        Some(xxh3_64(marks.map(u64::to_le_bytes).as_flattened()))
    }
}

/// A number that stays the same only while no block of this file can have been rolled back.
#[cfg(target_os = "linux")]
fn mount_of(file: &Path) -> Option<u64> {
    use nix::sys::statfs::{EXT4_SUPER_MAGIC, FsType, OVERLAYFS_SUPER_MAGIC, TMPFS_MAGIC, statfs};
    use rustix::fs::{AtFlags, CWD, StatxFlags, statx};

    /// `nix` lacks this one where the C library is musl.
    const XFS_SUPER_MAGIC: FsType = FsType(0x5846_5342);
    /// `STATX_MNT_ID_UNIQUE`, from Linux 6.8 on. The plain ID of a mount is given out again.
    const UNIQUE_MOUNT: StatxFlags = StatxFlags::from_bits_retain(0x4000);

    let is_root = file.metadata().ok()?.dev() == Path::new("/").metadata().ok()?.dev();
    match statfs(file).ok()?.filesystem_type() {
        TMPFS_MAGIC => Some(0),
        // Only a reboot or a new container unmounts the root. A service's own view of it is a new mount at each start.
        EXT4_SUPER_MAGIC | XFS_SUPER_MAGIC | OVERLAYFS_SUPER_MAGIC if is_root => Some(0),
        EXT4_SUPER_MAGIC | XFS_SUPER_MAGIC => {
            let found = statx(CWD, file, AtFlags::empty(), UNIQUE_MOUNT).ok()?;
            (found.stx_mask & UNIQUE_MOUNT.bits() != 0).then_some(found.stx_mnt_id)
        }
        _ => None,
    }
}

#[cfg(not(target_os = "linux"))]
fn mount_of(_: &Path) -> Option<u64> {
    None
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    #[test]
    fn a_seal_outlasts_a_rename_of_its_folder_and_no_copy_of_the_note() {
        let host = tempfile::tempdir_in("/dev/shm").unwrap();
        let [old, new, copy] = ["old", "new", "copy"].map(|name| host.path().join(name));
        let read = |folder: &Path| NoteSeal(folder.join("note")).read();
        fs::create_dir(&old).and_then(|()| fs::write(old.join("note"), "start")).unwrap();
        let seal = read(&old).unwrap();
        fs::rename(&old, &new).unwrap();
        assert_eq!([read(&old), read(&new)], [None, Some(seal)]);
        fs::copy(new.join("note"), &copy).and_then(|_| fs::rename(&copy, new.join("note"))).unwrap();
        assert!(read(&new).is_some_and(|after| after != seal));
    }
}
