//! Drives the [`Follower`]: hands it what the source sends, and a barrier's answer twice a second.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::future::OptionFuture;
use futures::{Stream, StreamExt, stream};
use quorumline_client::clock_with_pauses;
use quorumline_client::{Event, Subscription};
use quorumline_follower::{Barrier, Error, Follower};
use quorumline_host::clock::{self, Clock};
use quorumline_host::limits::CHORE_INTERVAL;
use quorumline_host::process::blocking;
use quorumline_service::Position;
use quorumline_service::limits::PROOF_INTERVAL;
use quorumline_state::{Entry, History, Jump};
use quorumline_store as store;
use quorumline_version::ClusterVersion;
use tokio::time::{Instant, interval, sleep, sleep_until};
use tokio_util::task::AbortOnDropHandle;
use tracing::{info, warn};

use super::handle::Handle;
use super::relay::{Lag, Relay, rights_among};
use super::{ask, audit, history, lost, moves};
use crate::limits::{FOLLOWER_IDLE_DELAY, GAIN_RETRY_INTERVAL, REFUSED_PAUSE, SPACE_PAUSE_MAX};
use quorumline_service::proxy::Proxy;

type Audit = Option<AbortOnDropHandle<(u64, bool)>>;

/// Returns once the mirror has gained prefixes, or has been mended. Fails if the store does, or holds another history than every source.
pub async fn run(follower: Follower, handle: Handle, copied: Position) -> Result<(), Error> {
    tokio::spawn(log_sources(handle.clone()));
    tokio::select! {
        outcome = keep_following(follower, &handle, &copied) => outcome,
        difference = history::check_sources(&handle, &copied) => Err(difference),
        never = moves::keep_asking(&handle) => match never {},
    }
}

async fn keep_following(mut follower: Follower, handle: &Handle, copied: &Position) -> Result<(), Error> {
    let (mut gain_at, mut audit) = (Instant::now(), None);
    // They outlast a feed, which a proxy may replace more often than a barrier takes.
    let mut barriers = std::pin::pin!(barriers(handle));
    while !follower.has_gained() {
        let began = Instant::now();
        tell_time(&mut follower, handle.clock)?;
        follower.set_gaining(began >= gain_at);
        match follow(&mut follower, handle, copied, gain_at, &mut audit, &mut barriers).await {
            Ok(Some(refusal)) if handle.relay.as_ref().is_some_and(Relay::carry_only_rights) => {
                warn!(%refusal, "the source will not feed the watched prefixes: each watch subscribes by itself");
                continue;
            }
            Ok(Some(refusal)) if follower.is_gaining() => {
                gain_at = postpone_gain(began, &refusal);
                continue;
            }
            Err(Error::Store(full @ store::Error::OutOfSpace)) if follower.is_gaining() => {
                gain_at = postpone_gain(began, &full);
                continue;
            }
            Err(Error::Store(store::Error::OutOfSpace)) => {
                wait_for_room(handle, follower.position(), began).await
            }
            // Keep answering stale reads, like a follower that is cut off.
            Err(Error::Store(store::Error::TooOld(too_old))) => {
                if !handle.is_too_old.load(Relaxed) {
                    tracing::error!(position = follower.position(), "the copy stops here: {too_old}");
                }
                handle.is_too_old.store(true, Relaxed);
            }
            Ok(Some(refusal)) => warn!(%refusal, "the source will not feed this follower"),
            Ok(None) => continue,
            Err(failure @ (Error::Store(_) | Error::OtherHistory { .. })) => return Err(failure),
            Err(nonsense) => warn!(%nonsense, "cannot follow the source"),
        }
        sleep(REFUSED_PAUSE).await;
    }
    Ok(())
}

/// Returns when to try again. The mirror stands still during an attempt, so attempts get at most a tenth of the time.
fn postpone_gain(began: Instant, reason: &dyn std::fmt::Display) -> Instant {
    warn!(%reason, "cannot gain a new copy yet: following with the old one meanwhile");
    Instant::now() + GAIN_RETRY_INTERVAL.max(9 * began.elapsed())
}

/// The disk has refused what was fetched since `began`. The source sends it again, or a snapshot once it has trimmed it.
async fn wait_for_room(handle: &Handle, position: u64, began: Instant) {
    if handle.refused_at.lock().replace(position) == Some(position) {
        // A snapshot that never fits must not keep the link busy.
        return sleep(began.elapsed().min(SPACE_PAUSE_MAX)).await;
    }
    warn!(position, "out of disk space: the copy stops here until there is room");
}

fn open_feed(follower: &Follower, handle: &Handle) -> Subscription {
    let prefixes = handle
        .relay
        .as_ref()
        .map_or_else(|| follower.subscribed().clone(), |it| it.open_feed(follower.position()));
    let mut feed = handle.upstream.follow(prefixes.as_slice().to_vec(), follower.resumes_after());
    if follower.is_gaining() {
        info!(wanted = %follower.subscribed(), "asking for a snapshot, to replace the copy");
        feed.start_over();
    }
    feed
}

/// Follows the log from the mirror's position, through any outage or change of source. Returns when the follower is
/// refused, has shunned a source, has gained the snapshot that it wanted, or should try to gain it.
async fn follow(
    follower: &mut Follower,
    handle: &Handle,
    copied: &Position,
    gain_at: Instant,
    audit: &mut Audit,
    barriers: &mut (impl Stream<Item = (Duration, Barrier)> + Unpin),
) -> Result<Option<quorumline_client::Error>, Error> {
    let relay = handle.relay.as_ref();
    let mut feed = open_feed(follower, handle);
    let (began, mut is_idle) = (Instant::now(), false);
    // A proxy changes its prefixes only once this feed has come to the end of a page, so that no stream of new watches stalls it.
    let (mut may_replan, mut lag) = (false, Lag::default());
    loop {
        feed.set_idle(is_idle);
        while !handle.store.has_room() {
            sleep(CHORE_INTERVAL).await;
        }
        let event = tokio::select! {
            event = next_event(follower, handle, &mut feed, barriers, relay.filter(|_| may_replan)) => event?,
            () = copied.wanted(), if is_idle => {
                is_idle = is_unwanted(copied, began);
                continue;
            }
        };
        let Some(event) = event else { return Ok(None) };
        follower.handle_source(handle.upstream.cluster())?;
        if event.is_ok()
            && !moves::admit(handle, feed.fed_by().map(|fed_by| fed_by.address), feed.moves()).await
        {
            return Ok(None);
        }
        // A feed that is busy would lose what is in flight, and has no empty responses to save.
        let is_empty = matches!(&event, Ok(Event::Entries(entries)) if entries.is_empty());
        is_idle =
            (is_idle || is_empty && feed.position() > follower.position()) && is_unwanted(copied, began);
        let event = match event {
            Ok(event) => event,
            Err(refusal) => return Ok(Some(refusal)),
        };
        let handled = match relay {
            Some(relay) if event == Event::SnapshotBegin && relay.carry_only_rights() => return Ok(None),
            // Every read waits for the rights, which a feed of only those, or else a snapshot, brings sooner.
            Some(relay)
                if matches!(event, Event::Entries(_)) && lag.is_lasting(feed.position(), feed.head()) =>
            {
                if relay.carry_only_rights() {
                    return Ok(None);
                }
                feed.start_over();
                continue;
            }
            Some(relay) => {
                may_replan = matches!(event, Event::Entries(_));
                relay_event(follower, (handle, copied), relay, &mut feed, event).await
            }
            None => handle_event(follower, handle, &feed, event).await,
        };
        match handled {
            Err(difference @ Error::OtherHistory { .. }) => {
                return handle_difference(follower, handle, feed, difference, gain_at).await.map(|()| None);
            }
            Err(unchecked @ Error::Unchecked { .. }) => {
                warn!(%unchecked, "replacing the copy");
                feed.start_over();
            }
            handled => handled?,
        }
        handle.has_news.fetch_or(!(is_empty && is_idle), Relaxed);
        show_progress(follower, handle, &feed, copied)?;
        review_audit(follower, handle, audit).await;
        let is_gain_due = follower.wants_snapshot() && !follower.is_gaining() && Instant::now() >= gain_at;
        if is_gain_due || follower.has_gained() {
            return Ok(None);
        }
    }
}

/// Tells the service how far the mirror has come.
fn show_progress(
    follower: &Follower,
    handle: &Handle,
    feed: &Subscription,
    copied: &Position,
) -> Result<(), Error> {
    handle.store.follow_uncompacted(feed.uncompacted_floor())?;
    handle.is_checked.store(follower.is_checked(), Relaxed);
    *handle.fed_by.lock() = feed.fed_by();
    // The source that was too new may have been a clone of the cluster.
    handle.is_too_old.store(false, Relaxed);
    copied.advance(follower.position());
    *handle.current_at.lock() = follower.current_at();
    Ok(())
}

/// The source's log differs. If that is a successor's, the mirror is given up, and this returns when a snapshot may be asked for.
async fn handle_difference(
    follower: &mut Follower,
    handle: &Handle,
    feed: Subscription,
    difference: Error,
    gain_at: Instant,
) -> Result<(), Error> {
    let (source, gaps) = (feed.fed_by().expect("it has just been fed").address, feed.gaps().to_vec());
    drop(feed);
    if !handle.is_superseded() {
        return history::shun(handle, source, difference).await;
    }
    if let Some(folder) = &handle.data_dir {
        match blocking(|| lost::set_aside(folder, &handle.store, &gaps)).await {
            Err(error) if quorumline_disk::is_full(&error) => return Err(store::Error::OutOfSpace.into()),
            written => written.map_err(store::Error::from)?,
        }
    }
    follower.abandon();
    sleep_until(gain_at).await;
    Ok(())
}

/// Hands the follower its barriers meanwhile. `None` if the `relay` wants a feed of other prefixes.
async fn next_event(
    follower: &mut Follower,
    handle: &Handle,
    feed: &mut Subscription,
    barriers: &mut (impl Stream<Item = (Duration, Barrier)> + Unpin),
    relay: Option<&Relay>,
) -> Result<Option<Result<Event, quorumline_client::Error>>, Error> {
    // The subscription is kept across barriers: cutting short its opening would send it back to the start.
    let mut next = std::pin::pin!(feed.next());
    loop {
        tokio::select! {
            event = &mut next => return Ok(Some(event)),
            Some((asked_at, barrier)) = barriers.next() => {
                follower.handle_source(handle.upstream.cluster())?;
                tell_time(follower, handle.clock)?;
                follower.handle_barrier(asked_at, barrier)?;
                *handle.current_at.lock() = follower.current_at();
            }
            Some(()) = OptionFuture::from(relay.map(Relay::new_wish)) => {}
            // No barrier is answered while the follower is cut off.
            () = sleep(PROOF_INTERVAL) => tell_time(follower, handle.clock)?,
        }
        if relay.is_some_and(|relay| handle.current_at().is_some() && relay.replan(handle.readable())) {
            return Ok(None);
        }
    }
}

/// Takes the result of an audit that has ended, and begins one if that is wanted.
async fn review_audit(follower: &mut Follower, handle: &Handle, audit: &mut Audit) {
    if let Some(ended) = audit.take_if(|audit| audit.is_finished()) {
        let (position, is_sound) = ended.await.expect("a panic ends the process");
        // A snapshot may have replaced what was audited.
        if follower.wants_audit() {
            follower.handle_audit(position, is_sound);
            if !is_sound {
                warn!("release 0.1.0 may have dropped parts of the entries in this copy: replacing it");
            }
        }
    }
    if follower.wants_audit() && audit.is_none() {
        *audit = Some(AbortOnDropHandle::new(tokio::spawn(audit::run(handle.clone()))));
    }
}

fn is_unwanted(copied: &Position, since: Instant) -> bool {
    copied.wanted_at().unwrap_or(since).max(since).elapsed() >= FOLLOWER_IDLE_DELAY
}

pub fn tell_time(follower: &mut Follower, clock: Clock) -> Result<(), Error> {
    // In this order, a delay between the readings only overstates the staleness.
    let (wall, uptime) = (clock::wall(), clock.uptime());
    let now = clock.at(clock_with_pauses());
    follower.handle_uptime(now, uptime);
    follower.handle_wall_clock(now, wall)
}

/// The mirror takes the rights, and then the watches take every entry.
async fn relay_event(
    follower: &mut Follower,
    (handle, copied): (&Handle, &Position),
    relay: &Relay,
    feed: &mut Subscription,
    event: Event,
) -> Result<(), Error> {
    let after = follower.position();
    let entries = match event {
        // The source would read its whole log for the few changes of rights.
        Event::Entries(_) if after == 0 && feed.head() > feed.position() + 1 => {
            feed.start_over();
            None
        }
        Event::Entries(entries) => {
            handle_event(follower, handle, feed, Event::Entries(rights_among(&entries))).await?;
            Some(entries)
        }
        event => handle_event(follower, handle, feed, event).await.map(|()| None)?,
    };
    if follower.position() > after {
        // Whoever has had an entry must not then be shown an earlier position.
        copied.advance(follower.position());
        relay.publish((after, follower.position()), entries.as_deref(), feed.revision()).await;
    }
    Ok(())
}

async fn handle_event(
    follower: &mut Follower,
    handle: &Handle,
    feed: &Subscription,
    event: Event,
) -> Result<(), Error> {
    let version = ClusterVersion(feed.cluster_version());
    if version < ClusterVersion::OLDEST {
        return Err(Error::BadFeed(
            "a log from before cluster version 4: run `quorumline raise-version 4` with release 0.4.0",
        ));
    }
    handle.store.follow_cluster_version(version)?;
    handle.store.follow_standstills(feed.standstills())?;
    let position = match event {
        Event::Snapshot { position, .. } | Event::SnapshotEnd { position } => {
            // The pending barrier may be newer than the snapshot's first part.
            follower.snapshot_log().map_or(Ok(()), |log| handle.check_pending_barrier(log))?;
            position
        }
        Event::Entries(_) | Event::SnapshotBegin => feed.position(),
    };
    let theirs = Barrier::new(position, ask::from_api(feed.epochs()));
    handle.check_pending_barrier(&theirs)?;
    let epochs = theirs.epochs;
    let jump = |gap: &quorumline_api::Gap| Jump {
        history: History { id: gap.history_id, began_at_micros: gap.began_at_micros },
        gap: gap.first..gap.end,
    };
    follower.expect_jumps(feed.gaps().iter().map(jump).collect());
    follower.expect_checked_source(feed.is_source_checked());
    follower.expect_revisions(feed.revision(), feed.compacted_revision())?;
    match event {
        Event::Entries(entries) => follower.handle_entries(&epochs, &from_api(entries), feed.position()),
        Event::SnapshotBegin => {
            info!(
                position = follower.position(),
                "the source cannot go on from the copy's position: taking a snapshot"
            );
            follower.handle_snapshot_begin();
            Ok(())
        }
        Event::Snapshot { entries, position } => {
            blocking(|| follower.handle_snapshot(&epochs, &from_api(entries), position)).await
        }
        Event::SnapshotEnd { position } => blocking(|| follower.handle_snapshot_end())
            .await
            .inspect(|()| info!(position, "installed the snapshot")),
    }
}

/// For each barrier, when it was asked for and what it found.
fn barriers(handle: &Handle) -> impl Stream<Item = (Duration, Barrier)> {
    let answers = stream::unfold(Instant::now(), async move |due| {
        sleep_until(due).await;
        let (asked_at, next_due) = (handle.clock.at(clock_with_pauses()), Instant::now() + PROOF_INTERVAL);
        Some((history::barrier(handle).await.map(|barrier| (asked_at, barrier)), next_due))
    });
    answers.filter_map(std::future::ready)
}

fn from_api(entries: Vec<quorumline_api::Entry>) -> Vec<Entry> {
    entries.into_iter().map(quorumline_service::from_api).collect()
}

async fn log_sources(handle: Handle) {
    let (mut looks, mut logged) = (interval(REFUSED_PAUSE), None);
    looks.tick().await;
    loop {
        looks.tick().await;
        let source = handle.source();
        match source {
            _ if logged.replace(source) == Some(source) => {}
            Some((source, transport)) => info!(source, transport, "following"),
            None => warn!(trouble = handle.upstream.trouble(), "cut off from every source"),
        }
    }
}
