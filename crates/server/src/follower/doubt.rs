//! A follower whose folder is a copy may hold another history, so it answers nothing until a source has confirmed it.
//!
//! The stamp that does not match is what remembers this. It is replaced only then.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use quorumline_storage::disk::Disk;
use quorumline_storage::stamp;
use tokio::task::block_in_place;
use tokio::time::sleep;
use tracing::{info, warn};

use super::handle::Handle;
use crate::limits::UPKEEP_INTERVAL;
use crate::setup::NO_BIRTH_TIMES;

/// Says whether the folder is a copy, and stamps it anew if it is not.
pub fn check(disk: &dyn Disk) -> io::Result<bool> {
    let is_copy = stamp::is_copy(disk)?;
    if is_copy {
        warn!(
            "this data folder is a copy, so the follower answers nothing until a source has confirmed its history"
        );
    } else if !stamp::renew(disk)? {
        warn!("{NO_BIRTH_TIMES}");
    }
    Ok(is_copy)
}

pub async fn stamp_once_confirmed(disk: Arc<dyn Disk>, handle: Handle) {
    while !handle.is_confirmed.load(Relaxed) {
        sleep(UPKEEP_INTERVAL).await;
    }
    match block_in_place(|| stamp::renew(&*disk)) {
        Ok(_) => info!("a source has confirmed the copied folder"),
        Err(error) => warn!(%error, "cannot stamp the folder, so the next start needs a source's word again"),
    }
}
