//! Keeps a follower out of folders where it would harm what is there.

use std::fs;
use std::path::Path;

use anyhow::{Result, ensure};
use quorumline_storage::store::is_numbered_file;

/// Fails unless a follower may use this folder. The check only reads: opening a store would remove leftover files, and
/// replace a damaged store.
pub fn check_is_ours(folder: &Path) -> Result<()> {
    let folder = fs::canonicalize(folder).unwrap_or_else(|_| folder.into());
    let is_replicas = |data: &Path| data.join("identity").is_file() || data.join("wal").is_dir();
    let is_part = folder.file_stem().is_some_and(|name| name == "wal" || name == "store");
    ensure!(
        !(is_replicas(&folder) || is_part && folder.parent().is_some_and(is_replicas)),
        "{} holds a replica's data; give the follower a folder of its own",
        folder.display()
    );
    let mut files = fs::read_dir(&folder).into_iter().flatten().flatten();
    ensure!(
        !folder.join("manifest").exists()
            || files.any(|file| file.file_name().to_str().is_some_and(is_numbered_file)),
        "{} holds a `manifest` that is not a follower's; give the follower a folder of its own",
        folder.display()
    );
    Ok(())
}
