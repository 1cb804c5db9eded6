//! Settles which history the mirror will have, ahead of its entries, so that a slow feed does not stop appends.
//!
//! The *pending barrier* is a barrier that the mirror has yet to reach. From then on the follower takes no entry and no barrier that
//! differs from it. So for the checks of [`super::history`], having a log on its pending barrier is as good as holding that log.
//!
//! A pending barrier must not tie the follower to a clone of the cluster. So it is taken from a proven connection, or else it is
//! a log that most of the sources have. Failing both, the mirror has to catch up. One that is out of space cannot, so
//! it takes the log in which it is about to acknowledge an append.
//!
//! Nor may a restart forget it, so it is [saved](save) before it counts for a connection's check.
//!
//! It is set only in the feed's task, so the mirror cannot move between the comparison and the setting.

use std::convert::Infallible;
use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use quorumline_disk::{self as disk, Disk};
use quorumline_follower::pending_barrier::{FILES, prepare};
use quorumline_follower::{Barrier, Error};
use quorumline_host::decay;
use quorumline_service::limits::PROOF_INTERVAL;
use quorumline_state::Epoch;
use tokio::sync::OwnedMutexGuard;
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep, sleep_until, timeout};
use tracing::warn;

use super::ask::ask;
use super::handle::{Handle, SavedPendingBarrier, Seen};
use crate::limits::{MIRROR_WAIT_MAX, PENDING_BARRIER_DELAY, PENDING_BARRIER_ROUNDS_MAX};

/// Asks one source for a barrier, and moves the pending barrier on if that allows it.
pub async fn ask_source(
    handle: &Handle,
    source: usize,
    deadline: Option<Instant>,
) -> Result<Option<Seen>, Error> {
    let (asked_at, connection) = (Instant::now(), handle.upstream.connection(source));
    let longest = logs(handle).iter().map(|seen| seen.log.position).max();
    let Some(log) = ask(handle, Some(source), deadline).await? else { return Ok(None) };
    let seen = Seen { is_short: Some(log.position) < longest, log: Arc::new(log), asked_at, connection };
    if connection.is_none() || connection != handle.upstream.connection(source) {
        return Ok(None);
    }
    let proof = &handle.proofs[source];
    proof.seen.lock().replace(seen.clone());
    let is_proven = *proof.connection.lock() == connection;
    let pending_barrier = match is_proven {
        true => Some(seen.clone()),
        // A mirror that is out of space would never reach the barrier, and is checked by other rules.
        false => of_most(&logs(handle), handle.sources.len()).filter(|_| !handle.is_out_of_space()),
    };
    pending_barrier.into_iter().for_each(|pending_barrier| set(handle, pending_barrier));
    Ok(Some(seen))
}

/// The latest barrier of each open connection.
fn logs(handle: &Handle) -> Vec<Seen> {
    let latest = handle.proofs.iter().enumerate().filter_map(|(source, proof)| {
        proof.seen.lock().clone().filter(|seen| seen.connection == handle.upstream.connection(source))
    });
    latest.collect()
}

/// The longest log that most of the sources have.
fn of_most(logs: &[Seen], sources: usize) -> Option<Seen> {
    let holders = |seen: &Seen| logs.iter().filter(|theirs| theirs.log.includes(&seen.log)).count();
    let held = logs.iter().filter(|seen| !seen.is_short && holders(seen) > sources / 2);
    held.max_by_key(|seen| (seen.log.position, seen.asked_at)).cloned()
}

pub fn set(handle: &Handle, Seen { asked_at, log, .. }: Seen) {
    let continues_mirror =
        Epoch::at(&log.epochs, handle.store.head().position).is_some() && log.check(&handle.store).is_ok();
    if continues_mirror
        && handle.pending_barrier_ahead().is_none_or(|pending_barrier| log.includes(&pending_barrier))
    {
        // The new barrier includes the previous one, and so all that was acknowledged before that was requested.
        let last = handle.pending_barrier.borrow().clone().filter(|(_, last)| last.position <= log.position);
        handle.pending_barrier.send_replace(Some((last.map_or(asked_at, |(at, _)| asked_at.max(at)), log)));
    }
}

/// The pending barrier that an earlier process has saved. A damaged one is dropped, as a damaged mirror is. Also says whether
/// its files are ready for the next.
pub fn load(disk: &dyn Disk) -> io::Result<(Option<Barrier>, bool)> {
    FILES.iter().try_for_each(|name| decay::empty_if_decayed(disk, name))?;
    let loaded = match quorumline_follower::pending_barrier::load(disk) {
        Err(damage) if damage.kind() == ErrorKind::InvalidData => {
            warn!(%damage, "the follower no longer knows which history comes after its copy");
            None
        }
        loaded => loaded?,
    };
    match prepare(disk) {
        Err(error) if !disk::is_full(&error) => Err(error),
        prepared => Ok((loaded, prepared.is_ok())),
    }
}

/// Saves the pending barrier unless the mirror, or the one saved before, goes as far as `position`. Says whether one of them now does.
pub async fn save(handle: &Handle, position: u64) -> bool {
    let is_held = || handle.store.head().position >= position;
    if is_held() {
        return true;
    }
    let saved = handle.saved_pending_barrier.clone().lock_owned().await;
    let Some(pending_barrier) = handle.pending_barrier_ahead().filter(|_| saved.position < position) else {
        return saved.position >= position || is_held();
    };
    let reaches = pending_barrier.position >= position;
    write(handle, saved, move |_| Ok(pending_barrier)).await && reaches
}

/// After a refusal, finds out whether [`save`] works again, by saving what is there already.
pub async fn retry_saving(handle: &Handle) {
    if !handle.cannot_save_course.load(Relaxed) {
        return;
    }
    let same = |disk: &dyn Disk| match quorumline_follower::pending_barrier::load(disk) {
        Err(error) if error.kind() != ErrorKind::InvalidData => Err(error),
        found => Ok(Arc::new(found.unwrap_or(None).unwrap_or_else(|| Barrier::new(0, vec![Epoch::START])))),
    };
    write(handle, handle.saved_pending_barrier.clone().lock_owned().await, same).await;
}

async fn write(
    handle: &Handle,
    mut saved: OwnedMutexGuard<SavedPendingBarrier>,
    choose: impl FnOnce(&dyn Disk) -> io::Result<Arc<Barrier>> + Send + 'static,
) -> bool {
    let handle = handle.clone();
    let write = move || {
        let written = choose(&*saved.disk).and_then(|barrier| {
            quorumline_follower::pending_barrier::save(&*saved.disk, &barrier).map(|()| barrier.position)
        });
        match &written {
            Ok(position) => saved.position = *position,
            Err(_) if saved.has_failed => {}
            Err(error) => {
                warn!(%error, "cannot save its course, so a new connection's appends wait for the copy")
            }
        }
        saved.has_failed = written.is_err();
        handle.cannot_save_course.store(written.is_err(), Relaxed);
        written.is_ok()
    };
    spawn_blocking(write).await.expect("a panic ends the process")
}

/// A pending barrier that includes every append acknowledged before the call. It first waits briefly, since a healthy
/// feed makes one unnecessary.
pub async fn fresh(handle: &Handle) -> Arc<Barrier> {
    let began = Instant::now();
    if handle.pending_barrier_ahead().is_none() {
        sleep(PENDING_BARRIER_DELAY).await;
    }
    loop {
        handle.is_pending_barrier_wanted.notify_one();
        if let Ok(pending_barrier) = timeout(PROOF_INTERVAL, asked_since(handle, began)).await {
            return pending_barrier;
        }
    }
}

async fn asked_since(handle: &Handle, since: Instant) -> Arc<Barrier> {
    let mut courses = handle.pending_barrier.subscribe();
    let found = courses
        .wait_for(|pending_barrier| pending_barrier.as_ref().is_some_and(|(at, _)| *at >= since))
        .await;
    found.ok().and_then(|pending_barrier| pending_barrier.clone()).expect("the handle has the sender").1
}

/// Asks all sources for a barrier whenever a fresh course is wanted. However many want one, they share the rounds.
pub async fn keep_asking(handle: &Handle) -> Infallible {
    let round = async || {
        let began = Instant::now();
        let connected =
            (0..handle.sources.len()).filter(|source| handle.upstream.connection(*source).is_some());
        // A difference is left for the source's own check to find.
        let asks = connected.map(|source| ask_source(handle, source, Some(began + MIRROR_WAIT_MAX)));
        tokio::select! {
            _ = FuturesUnordered::from_iter(asks).count() => {}
            _ = asked_since(handle, began) => {}
        }
    };
    let (mut rounds, mut due) = (FuturesUnordered::new(), Instant::now());
    loop {
        let wanted = async move {
            sleep_until(due).await;
            handle.is_pending_barrier_wanted.notified().await;
        };
        tokio::select! {
            () = wanted, if rounds.len() < PENDING_BARRIER_ROUNDS_MAX => {
                rounds.push(round());
                due = Instant::now() + PENDING_BARRIER_DELAY / 2;
            }
            Some(()) = rounds.next() => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each log has its length, and the name of the epoch that begins at position 10.
    fn pending_barrier(logs: &[(u64, u64)], sources: usize) -> Option<u64> {
        let seen = |&(position, name)| {
            let epochs = vec![Epoch { first: 0, name: 1 }, Epoch { first: 10, name }];
            let log = Arc::new(Barrier::new(position, epochs));
            Seen { log, asked_at: Instant::now(), connection: None, is_short: false }
        };
        of_most(&Vec::from_iter(logs.iter().map(seen)), sources).map(|seen| seen.log.position)
    }

    #[test]
    fn a_pending_barrier_goes_only_as_far_as_most_sources_have_the_same_log() {
        assert_eq!(pending_barrier(&[(20, 2)], 1), Some(20));
        assert_eq!(pending_barrier(&[(20, 2)], 2), None);
        assert_eq!(pending_barrier(&[(20, 2), (30, 3)], 2), None);
        assert_eq!(pending_barrier(&[(9, 2), (30, 3)], 2), Some(9));
        assert_eq!(pending_barrier(&[(20, 2), (40, 3), (30, 2)], 3), Some(20));
        assert_eq!(pending_barrier(&[(20, 2), (40, 2), (30, 2)], 3), Some(30));
    }
}
