//! A file that gets its name once it is whole. Until then it has none, so nothing is left however the process ends.

use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use nix::fcntl::{AT_FDCWD, AtFlags, OFlag};
use tempfile::NamedTempFile;

pub enum Draft {
    Nameless(File),
    /// For a file system that has no nameless files, such as NFS. A process that is killed leaves this one, in plain sight.
    Named(NamedTempFile),
}

impl Draft {
    pub fn of(path: &Path) -> io::Result<Self> {
        let folder = path.parent().filter(|folder| *folder != Path::new("")).unwrap_or(Path::new("."));
        match File::options().write(true).mode(0o600).custom_flags(OFlag::O_TMPFILE.bits()).open(folder) {
            Ok(file) if link_to(&file).exists() => Ok(Self::Nameless(file)),
            _ => tempfile::Builder::new().prefix("unfinished-").tempfile_in(folder).map(Self::Named),
        }
    }

    pub fn file(&self) -> &File {
        match self {
            Self::Nameless(file) => file,
            Self::Named(file) => file.as_file(),
        }
    }

    pub fn reopen(&self) -> io::Result<File> {
        match self {
            Self::Nameless(file) => File::open(link_to(file)),
            Self::Named(file) => file.reopen(),
        }
    }

    /// Fails if `path` exists.
    pub fn name(self, path: &Path) -> io::Result<()> {
        match self {
            Self::Nameless(file) => Ok(nix::unistd::linkat(
                AT_FDCWD,
                &link_to(&file),
                AT_FDCWD,
                path,
                AtFlags::AT_SYMLINK_FOLLOW,
            )?),
            Self::Named(file) => Ok(file.persist_noclobber(path).map(drop)?),
        }
    }
}

fn link_to(file: &File) -> PathBuf {
    format!("/proc/self/fd/{}", file.as_raw_fd()).into()
}
