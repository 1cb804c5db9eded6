//! Keeps a follower out of folders where it would harm what is there, and keeps a damaged copy until there is a new one.

use std::path::{Path, PathBuf};
use std::{fs, io};

use anyhow::{Result, ensure};
use quorumline_host::process::blocking;
use quorumline_setup::{PurgeAside, link_store};
use quorumline_store::is_numbered_file;
use tokio::task::spawn_blocking;
use tokio::time::sleep;

use super::handle::Handle;
use crate::limits::{IDLE_CHECKPOINT_INTERVAL, MAINTENANCE_INTERVAL};

const DAMAGED: &str = "store.damaged";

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

/// Links the copy's files into a folder of their own, since the sources may turn out to be gone. It keeps what the file
/// system lets it. An earlier one stays instead, since its successor was never complete.
pub fn keep_damaged(folder: &Path) {
    let aside = folder.join(DAMAGED);
    _ = fs::create_dir(&aside).and_then(|()| link_store(folder, &aside));
}

pub fn delete_damaged(folder: &Path) {
    _ = fs::remove_dir_all(folder.join(DAMAGED));
}

/// Deletes the damaged copy once the new one has been current, or needs the space. Until then it erases purged values there.
pub async fn delete_damaged_once_replaced(folder: PathBuf, handle: Handle) {
    let mut aside = PurgeAside::new(folder.join(DAMAGED));
    while handle.current_at().is_none() && !handle.is_out_of_space() {
        blocking(|| aside.step(&handle.store)).await;
        sleep(MAINTENANCE_INTERVAL).await;
    }
    blocking(|| delete_damaged(&folder)).await;
}

/// Lets an idle follower notice that its disk has hung. Returns only if a sync fails.
pub async fn probe(folder: &Path, handle: &Handle) -> io::Error {
    loop {
        sleep(IDLE_CHECKPOINT_INTERVAL).await;
        let (calls, folder) = (handle.disk_calls.clone(), folder.to_owned());
        if let Ok(Err(failure)) = spawn_blocking(move || calls.probe(&folder)).await {
            return failure;
        }
    }
}
