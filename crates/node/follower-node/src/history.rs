//! Keeps a follower away from sources that have another history, such as a staging clone of the cluster.
//!
//! A difference does not show which side is the clone. So the follower takes nothing from such a source, shuns it for a
//! while and goes on with the others. It stops only when all of its sources differ from it.
//!
//! An append cannot be taken back, so it is forwarded only over a connection that has been checked. That cannot
//! tell two clusters apart while their logs are the same. So until the mirror holds something new from a connection, an
//! outcome that comes over it is passed on only after another check. The connection is then *proven*, until another one
//! is proven for the first time. Neither waits for a slow feed: see [`pending_barrier`].

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use futures::future::{join_all, select_all};
use quorumline_api::Mark;
use quorumline_client::ConnectionId;
use quorumline_follower::{Barrier, Error, Standing};
use quorumline_service::Position;
use quorumline_service::limits::PROOF_INTERVAL;
use quorumline_state::{Epoch, RIGHTS_PREFIX};
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep, timeout};
use tracing::warn;

use super::ask::{ask, from_api};
use super::handle::Handle;
use super::pending_barrier;
use crate::limits::{MIRROR_WAIT_MAX, SHUN_TIME, SOURCE_CHECK_INTERVAL};

pub const UNCONFIRMED: &str = "a follower whose source's answer is not known to be in its history";

/// A barrier of the mirror's history that includes every append acknowledged before the call. It waits through any outage.
pub async fn barrier(handle: &Handle) -> Option<Barrier> {
    let began = Instant::now();
    let barrier = ask(handle, None, None).await.inspect_err(|_| handle.doubt.notify_waiters()).ok()??;
    *handle.barrier_wait.lock() = began.elapsed();
    Some(barrier)
}

/// Returns `Some` once the mirror holds every append and compaction that was acknowledged before the call.
pub async fn pass_barrier(handle: &Handle, copied: &Position) -> Option<()> {
    let barrier = barrier(handle).await?;
    // If the mirror goes on with another history, it may never get there.
    loop {
        let has_reached = timeout(PROOF_INTERVAL, copied.reached(barrier.position)).await.is_ok();
        match barrier.check(&handle.store).ok()? {
            Standing::Unknown => return None,
            Standing::Passed if has_reached => {
                return barrier.revisions.map_or(Ok(()), |it| handle.store.follow_revisions(it)).ok();
            }
            Standing::Passed | Standing::Behind => {}
        }
    }
}

/// A source's mark that includes `position`, or `None` if its log is shorter.
pub async fn mark_ahead(handle: &Handle, position: u64) -> Option<Mark> {
    loop {
        let log = match handle
            .pending_barrier_ahead()
            .filter(|pending_barrier| pending_barrier.position >= position)
        {
            None if handle.is_out_of_space() => barrier(handle).await.map(Arc::new),
            None => timeout(MIRROR_WAIT_MAX, pending_barrier::fresh(handle)).await.ok(),
            pending_barrier => pending_barrier,
        };
        if let Some(Barrier { epochs, position: end, .. }) = log.as_deref().cloned() {
            let next = epochs.iter().find(|epoch| epoch.first > position);
            let last = next.map_or(end, |next| next.first - 1);
            let mark = |epoch: Epoch| Mark { first: epoch.first, position: last, epoch: epoch.name };
            return (position <= end)
                .then(|| Epoch::at(&epochs, position).map_or(Mark::bare(position), mark));
        }
        sleep(PROOF_INTERVAL).await;
    }
}

/// Keeps checking every source, and returns once all of them differ.
pub async fn check_sources(handle: &Handle, copied: &Position) -> Error {
    let checks = (0..handle.sources.len()).map(|source| Box::pin(check_source(handle, copied, source)));
    let proofs = (0..handle.sources.len()).map(|source| Box::pin(prove_by_growth(handle, copied, source)));
    tokio::select! {
        (difference, ..) = select_all(checks) => difference,
        (never, ..) = select_all(proofs) => match never {},
        never = pending_barrier::keep_asking(handle) => match never {},
    }
}

/// Whether the outcomes that have come over a connection are of the mirror's history.
pub async fn confirm(handle: &Handle, connection: ConnectionId) -> bool {
    let proof = &handle.proofs[connection.replica];
    if *proof.connection.lock() == Some(connection) {
        return true;
    }
    let (waiter, checked) = oneshot::channel();
    {
        let mut waiting = proof.waiting.lock();
        if waiting.len() == waiting.capacity() {
            waiting.retain(|waiter| !waiter.is_closed());
        }
        waiting.push(waiter);
    }
    proof.is_wanted.notify_one();
    tokio::select! {
        biased;
        _ = handle.upstream.connection_after(connection.replica, Some(connection)) => false,
        // The source may have lost its majority since, and a retry can go to another.
        checked = timeout(MIRROR_WAIT_MAX, checked) => {
            if checked.is_err() {
                handle.upstream.withdraw_trust(connection).await;
                proof.is_wanted.notify_one();
            }
            matches!(checked, Ok(Ok(())))
        }
    }
}

async fn check_source(handle: &Handle, copied: &Position, source: usize) -> Error {
    let proof = &handle.proofs[source];
    // The trusted connection is kept with the position at which its source's log ended when it was first checked.
    let (mut connection, mut trusted) = (None, None::<(ConnectionId, u64)>);
    let mut waiting = Vec::new();
    loop {
        pending_barrier::retry_saving(handle).await;
        waiting.append(&mut proof.waiting.lock());
        let proven_count = handle.proven_count.load(Relaxed);
        let is_proven = connection == *proof.connection.lock();
        trusted.take_if(|(old, _)| Some(*old) != connection);
        let first_end = trusted.map(|(_, end)| end);
        let checked = match connection {
            None => Ok(None),
            // Keep checking a proven source: an idle clone differs from the original only once the original has
            // advanced.
            _ if is_proven => pending_barrier::ask_source(handle, source, None).await.map(|_| Some(0)),
            _ => tokio::select! {
                biased;
                checked = has_our_history(handle, copied, source, first_end, !waiting.is_empty()) => checked,
                // Stop if the connection changes, since barriers over the next one would prove nothing about this one.
                _ = handle.upstream.connection_after(source, connection) => Ok(None),
            },
        };
        match (checked, connection) {
            (Ok(Some(end)), Some(connection)) => {
                let (_, first_end) = *trusted.get_or_insert((connection, end));
                handle.upstream.trust(connection).await;
                *proof.trusted.lock() = trusted;
                proof.has_trusted.notify_one();
                // The follower may have gone with another source during the check.
                if proven_count != handle.proven_count.load(Relaxed) {
                    continue;
                }
                let is_open = handle.upstream.connection(source) == Some(connection);
                if is_open && (first_end + 1..=handle.known_position()).contains(&end) {
                    handle.handle_proven(connection);
                }
                waiting.drain(..).for_each(|waiter| _ = waiter.send(()));
            }
            (Ok(_), _) => waiting.clear(),
            (Err(difference @ Error::OtherHistory { .. }), _) => {
                waiting.clear();
                if let Err(difference) = shun(handle, source, difference).await {
                    return difference;
                }
            }
            (Err(failure), _) => return failure,
        }
        let is_trusted = connection == trusted.map(|(connection, _)| connection);
        tokio::select! {
            biased;
            next = handle.upstream.connection_after(source, connection) => connection = next,
            () = handle.doubt.notified() => {}
            () = proof.is_wanted.notified() => {}
            () = sleep(if is_trusted { SOURCE_CHECK_INTERVAL } else { PROOF_INTERVAL }) => {}
        }
    }
}

/// Proves each trusted connection as soon as the mirror has one entry beyond its first barrier, and the source has it too.
/// That takes no further barrier, so the first outcomes wait for little more than their own entries.
async fn prove_by_growth(handle: &Handle, copied: &Position, source: usize) -> Infallible {
    let proof = &handle.proofs[source];
    loop {
        let trusted = *proof.trusted.lock();
        let is_open = |connection| handle.upstream.connection(source) == Some(connection);
        let Some((connection, first_end)) =
            trusted.filter(|(it, _)| is_open(*it) && *proof.connection.lock() != Some(*it))
        else {
            proof.has_trusted.notified().await;
            continue;
        };
        tokio::select! {
            () = copied.reached(first_end + 1) => {}
            () = proof.has_trusted.notified() => continue,
        }
        let (proven_count, ahead) = (handle.proven_count.load(Relaxed), handle.pending_barrier_ahead());
        let position = ahead.as_ref().map_or(handle.store.head().position, |ahead| ahead.position);
        let deadline = Instant::now() + SOURCE_CHECK_INTERVAL;
        let found = handle.upstream.epochs_from(RIGHTS_PREFIX, position, source, deadline).await;
        if proven_count != handle.proven_count.load(Relaxed) {
            continue;
        }
        // A difference is left for the next barrier to find.
        let is_shared = found.is_ok_and(|found| {
            let theirs = Barrier::new(position, from_api(&found.epochs));
            let is_held = || matches!(theirs.check(&handle.store), Ok(Standing::Passed));
            found.position >= position && ahead.map_or_else(is_held, |ahead| theirs.includes(&ahead))
        });
        if is_shared && position > first_end && is_open(connection) {
            handle.handle_proven(connection);
        } else {
            sleep(PROOF_INTERVAL).await;
        }
    }
}

/// Where the source's log ended, if it and the mirror are now known to have one history.
///
/// Checks that a source has the mirror's history. Agreeing so far proves little, since the mirror may end before the
/// point where two histories diverge. So the mirror must come to hold all that the source has, and the source must then
/// have all that the mirror holds. The second step is skipped if the source has gained some of those entries since
/// `first_end`, which only our own cluster can. Entries up to a saved pending barrier count as held.
async fn has_our_history(
    handle: &Handle,
    copied: &Position,
    source: usize,
    first_end: Option<u64>,
    has_outcomes: bool,
) -> Result<Option<u64>, Error> {
    let Some(seen) = pending_barrier::ask_source(handle, source, None).await? else { return Ok(None) };
    let (barrier, end) = (seen.log.clone(), seen.log.position);
    loop {
        let mut courses = handle.pending_barrier.subscribe();
        handle.check_pending_barrier(&barrier)?;
        let is_on_pending_barrier =
            handle.pending_barrier_ahead().is_some_and(|pending_barrier| pending_barrier.includes(&barrier))
                && pending_barrier::save(handle, end).await;
        match if is_on_pending_barrier { Standing::Passed } else { barrier.check(&handle.store)? } {
            Standing::Passed if first_end.is_some_and(|first_end| end > first_end) => {
                return Ok(Some(end));
            }
            Standing::Passed => {
                // Reject a source whose log is shorter than the pending barrier. Only a feed would soon reveal that a
                // longer log exists.
                let second = pending_barrier::ask_source(handle, source, None).await?;
                return Ok(second.filter(|second| !(second.is_short && is_on_pending_barrier)).map(|_| end));
            }
            Standing::Unknown => return Ok(None),
            // A follower that is out of space cannot reach the barrier, but must keep forwarding. So it judges by what
            // it holds, and by the other sources.
            Standing::Behind if handle.is_out_of_space() => {
                let is_ours = Epoch::at(&barrier.epochs, handle.store.head().position).is_some()
                    && no_other_source_differs(handle, source, &barrier).await;
                handle.check_pending_barrier(&barrier)?;
                // What it acknowledges binds it to this log, as the entries would if it had room for them.
                if is_ours && has_outcomes {
                    pending_barrier::set(handle, seen);
                }
                // A restart must not forget that, nor a log by which this connection is about to be proven.
                let is_binding = has_outcomes || end <= handle.known_position();
                if is_ours && is_binding && !pending_barrier::save(handle, end).await {
                    return Ok(None);
                }
                return Ok(is_ours.then_some(end));
            }
            Standing::Behind => tokio::select! {
                () = copied.reached(end) => {}
                _ = courses.changed() => {}
                _ = pending_barrier::fresh(handle) => {}
                () = sleep(PROOF_INTERVAL) => {}
            },
        }
    }
}

/// Whether every other source that answers soon, and agrees with the mirror, has the log that this barrier found.
async fn no_other_source_differs(handle: &Handle, source: usize, barrier: &Barrier) -> bool {
    let is_connected = |other: usize| handle.upstream.connection(other).is_some();
    let others = (0..handle.sources.len()).filter(|other| *other != source && is_connected(*other));
    let deadline = Some(Instant::now() + SOURCE_CHECK_INTERVAL);
    let answers = join_all(others.map(|other| ask(handle, Some(other), deadline))).await;
    let differs =
        answers.into_iter().filter_map(|answer| answer.ok()?).any(|theirs| !theirs.includes(barrier));
    if differs {
        warn!(
            source = handle.sources[source],
            "another source lacks this one's log, so one of them is a copy of the cluster, and a follower that is \
             out of room cannot tell which: correct its sources"
        );
    }
    !differs
}

/// Stops using a source that differs. Gives the difference back if no source is left.
pub async fn shun(handle: &Handle, source: usize, difference: Error) -> Result<(), Error> {
    warn!(
        source = handle.sources[source],
        "this source has another history, so either it or this follower's folder is from a copy of the cluster: \
         not using it for {SHUN_TIME:?}"
    );
    match handle.upstream.shun(source, SHUN_TIME).await {
        0 => Err(difference),
        _ => Ok(()),
    }
}
