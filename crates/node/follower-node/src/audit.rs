//! Carries out the [audit](quorumline_follower::audit) of a mirror, while the follower goes on serving.

use quorumline_client::Event;
use quorumline_follower::audit::{Finding, examine, looks_old};
use quorumline_service::from_api;
use tokio::task::spawn_blocking;
use tokio::time::sleep;

use super::handle::Handle;
use crate::limits::GAIN_RETRY_INTERVAL;

/// Where the mirror stood at the start, and whether it is sound. It waits for a source that can tell.
pub async fn run(handle: Handle) -> (u64, bool) {
    loop {
        let (position, ours) = (handle.store.head().position, handle.clone());
        let found = spawn_blocking(move || examine(&ours.store, &ours.prefixes)).await;
        let (last_old, may_be_sound) = match found.expect("a panic ends the process") {
            Ok(Finding::Sound) => return (position, true),
            Ok(Finding::OldUntil(last)) => (last, true),
            Ok(Finding::Unknowable) => (position, false),
            // A damaged mirror is replaced by other means.
            Err(_) => {
                sleep(GAIN_RETRY_INTERVAL).await;
                continue;
            }
        };
        // Even what cannot be confirmed is replaced only once a source is known to be better.
        loop {
            if let Some(is_old) = is_old_at_source(&handle, last_old).await {
                return (position, is_old && may_be_sound);
            }
            sleep(GAIN_RETRY_INTERVAL).await;
        }
    }
}

/// `None` unless a checked source answers. An entry that the sources have trimmed counts as not old.
async fn is_old_at_source(handle: &Handle, position: u64) -> Option<bool> {
    let mut feed = handle.upstream.follow(handle.prefixes.as_slice().to_vec(), position - 1);
    loop {
        let event = feed.next().await.ok().filter(|_| feed.is_source_checked())?;
        let Event::Entries(entries) = event else { return Some(false) };
        if feed.position() >= position {
            let first = entries.into_iter().next().map(from_api);
            return Some(first.is_some_and(|first| first.position == position && looks_old(&first)));
        }
    }
}
