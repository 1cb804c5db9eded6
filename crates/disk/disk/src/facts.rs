//! A file's size and identity, found without asking for its times.
//!
//! Once anyone has read a file's times, Linux from 6.13 on gives its next write a finer stamp, and with that every other file's next
//! write too. Each then changes its inode, which can cost its sync one more write of the device. See `journal/a-lone-put.md`.

use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::{fs, io};

#[derive(Debug, PartialEq, Eq)]
pub struct Facts {
    pub size: u64,
    /// The numbers of its device and its inode.
    pub identity: (u64, u64),
    pub links: u64,
}

impl Facts {
    pub fn of(file: &fs::File) -> io::Result<Self> {
        #[cfg(target_os = "linux")]
        if let Some(facts) = Self::without_times(file, Path::new(""), rustix::fs::AtFlags::EMPTY_PATH) {
            return Ok(facts);
        }
        file.metadata().map(Self::from)
    }

    pub fn of_name(path: &Path) -> io::Result<Self> {
        #[cfg(target_os = "linux")]
        if let Some(facts) = Self::without_times(rustix::fs::CWD, path, rustix::fs::AtFlags::empty()) {
            return Ok(facts);
        }
        path.metadata().map(Self::from)
    }

    /// Old kernels and some sandboxes lack this call, so every failure is left to the ordinary one.
    #[cfg(target_os = "linux")]
    fn without_times(at: impl std::os::fd::AsFd, path: &Path, flags: rustix::fs::AtFlags) -> Option<Self> {
        use rustix::fs::{StatxFlags, makedev, statx};
        let wanted = StatxFlags::SIZE | StatxFlags::INO | StatxFlags::NLINK;
        let found = statx(at, path, flags, wanted).ok()?;
        let identity = (makedev(found.stx_dev_major, found.stx_dev_minor), found.stx_ino);
        StatxFlags::from_bits_retain(found.stx_mask).contains(wanted).then_some(Self {
            size: found.stx_size,
            identity,
            links: found.stx_nlink.into(),
        })
    }
}

impl From<fs::Metadata> for Facts {
    fn from(metadata: fs::Metadata) -> Self {
        Self { size: metadata.len(), identity: (metadata.dev(), metadata.ino()), links: metadata.nlink() }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn they_are_those_of_the_ordinary_call_by_name_by_link_and_after_the_name_has_gone() {
        let folder = tempfile::tempdir().unwrap();
        let [path, link] = ["file", "link"].map(|name| folder.path().join(name));
        fs::write(&path, "abc").unwrap();
        std::os::unix::fs::symlink(&path, &link).unwrap();
        let (file, ordinary) = (fs::File::open(&path).unwrap(), Facts::from(path.metadata().unwrap()));
        assert_eq!(Facts::of_name(&path).unwrap(), ordinary);
        assert_eq!(Facts::of_name(&link).unwrap(), ordinary);
        fs::remove_file(&path).unwrap();
        assert_eq!(Facts::of(&file).unwrap(), Facts { links: 0, ..ordinary });
        assert_eq!(Facts::of_name(&path).unwrap_err().kind(), io::ErrorKind::NotFound);
    }
}
