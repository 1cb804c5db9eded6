//! Moves a part of the data folder out of the way, and deletes it later.
//!
//! A mount point cannot be renamed. So its files go into a folder inside it, and the data folder gets a link to that.

use std::path::Path;
use std::{fs, io};

use quorumline_store::{MANIFEST_NAME, is_numbered_file};

/// Where a part is set aside: the first time, and the latest time during that one's repair.
pub(super) fn damaged(part: &str) -> [String; 2] {
    [format!("{part}.damaged"), format!("{part}.damaged-again")]
}

/// Afterwards the files of `part` are found under `name`, durably.
pub(super) fn move_part(data: &Path, part: &str, name: &str) -> io::Result<()> {
    let (path, sync) = (data.join(part), |folder: &Path| fs::File::open(folder)?.sync_all());
    if path.is_symlink() {
        tracing::warn!(part, "this is a link, and its replacement will be on the data folder's own volume");
    }
    match fs::rename(&path, data.join(name)) {
        Err(error) if error.kind() == io::ErrorKind::ResourceBusy => {}
        renamed => return renamed.and_then(|()| sync(data)),
    }
    let inside = path.join(name);
    fs::create_dir_all(&inside)?;
    std::os::unix::fs::symlink(Path::new(part).join(name), data.join(name))?;
    sync(data)?;
    let mut entries = fs::read_dir(&path)?.collect::<io::Result<Vec<_>>>()?;
    // The newest go first, so that a crash leaves a WAL that its anchor shows to be old.
    entries.sort_by_key(|entry| std::cmp::Reverse(entry.file_name()));
    for entry in entries.iter().filter(|entry| entry.path().is_file()) {
        fs::rename(entry.path(), inside.join(entry.file_name()))?;
    }
    sync(&inside).and_then(|()| sync(&path))
}

/// Behind a link, the files go too, since no later purge would reach them. Their disk may be dead, which must not stop a repair.
pub(super) fn remove_folder(path: &Path) -> io::Result<()> {
    if !path.is_symlink() {
        return if path.exists() { fs::remove_dir_all(path) } else { Ok(()) };
    }
    // The operator may have linked the part's replacement to the same place.
    let is_in_use = fs::canonicalize(path).ok() == fs::canonicalize(path.with_extension("")).ok();
    if !is_in_use && let Err(error) = empty_part(path) {
        tracing::error!(%error, folder = ?fs::read_link(path)?, "cannot delete damaged data, so delete it by hand");
    }
    fs::remove_file(path)
}

/// Removes the files of a part that hold or list data. The folder may be an operator's, with other files in it.
pub(super) fn empty_part(path: &Path) -> io::Result<()> {
    let paths = fs::read_dir(path).into_iter().flatten().flatten().map(|entry| entry.path());
    let is_ours = |name: &str| is_numbered_file(name) || name == MANIFEST_NAME || name.starts_with("wal-");
    paths
        .filter(|path| path.file_name().and_then(|name| name.to_str()).is_some_and(is_ours))
        .try_for_each(fs::remove_file)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_link_to_where_the_replacement_now_lies_takes_no_file_along() {
        let data = tempfile::tempdir().unwrap();
        let path = |name: &str| data.path().join(name);
        fs::create_dir(path("volume")).and_then(|()| fs::write(path("volume/wal-1"), "")).unwrap();
        for link in ["wal", "wal.damaged", "wal.damaged-again"] {
            std::os::unix::fs::symlink("volume", path(link)).unwrap();
        }
        damaged("wal").iter().for_each(|name| remove_folder(&path(name)).unwrap());
        assert!(path("wal/wal-1").exists() && !path("wal.damaged").exists());
    }
}
