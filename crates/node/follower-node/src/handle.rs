//! What the feed shares with the service.

use std::ops::Deref;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use quorumline_budget::Purpose;
use quorumline_client::clock_with_pauses;
use quorumline_client::{ConnectionId, FedBy, Upstream};
use quorumline_disk::Disk;
use quorumline_follower::streams::KnownStreams;
use quorumline_follower::{Barrier, Error, Follower, Moves, Prefixes};
use quorumline_host::clock::Clock;
use quorumline_host::disk_calls::DiskCalls;
use quorumline_state::ServiceName;
use quorumline_store::Store;
use tokio::sync::{Notify, oneshot, watch};
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

use super::relay::Relay;
use super::succession::{self, SUPERSEDED, Successions};
use crate::limits::{SOURCE_CHECK_INTERVAL, STALENESS_NORMAL};

pub const IN_DOUBT: &str = "in doubt: its folder is a copy that no source has confirmed";
const BEHIND: &str = "behind the log";
pub const TOO_OLD: &str = "too old a release for the cluster version";

/// What the start has found beside the store.
pub struct Folder {
    pub disk: Arc<dyn Disk>,
    pub is_clone: bool,
    pub pending_barrier: Option<Barrier>,
    pub has_course_files: bool,
    /// Only a proxy has one.
    pub relay: Option<Relay>,
}

#[derive(Clone)]
pub struct Handle(Arc<Shared>);

pub struct Shared {
    pub store: Store,
    pub disk_calls: DiskCalls,
    pub prefixes: Prefixes,
    pub(super) relay: Option<Relay>,
    pub upstream: Upstream,
    pub(super) successions: Arc<Successions>,
    /// `None` at a proxy.
    pub(super) data_dir: Option<PathBuf>,
    /// What [`Handle::own_name`] has last found, and as of which change of the rules for identities.
    pub(super) own_name: Mutex<Option<(u64, Option<ServiceName>)>>,
    pub(super) sources: Vec<String>,
    /// One for each source.
    pub(super) proofs: Vec<Proof>,
    /// How many connections have been proven. Each may have taken the follower to another history than the others'.
    pub(super) proven_count: AtomicU64,
    pub(super) moves: Mutex<Moves>,
    pub clock: Clock,
    pub draining: CancellationToken,
    /// Never ahead of the store.
    pub(super) current_at: Mutex<Option<Duration>>,
    /// Where the latest part of the log came from.
    pub(super) fed_by: Mutex<Option<FedBy>>,
    pub(super) barrier_wait: Mutex<Duration>,
    /// The furthest barrier that has agreed with the mirror.
    pub(super) admitted_position: AtomicU64,
    /// Some barrier since the start has agreed with the mirror.
    pub(super) is_confirmed: AtomicBool,
    /// See [`Follower::is_checked`].
    pub(super) is_checked: AtomicBool,
    /// Whether the folder was found to be restored or copied at the start.
    pub(super) is_clone: bool,
    /// Some barrier has not agreed.
    pub(super) doubt: Notify,
    /// The log that the mirror is bound to have, and when that barrier was asked for: see [`super::pending_barrier`].
    pub(super) pending_barrier: watch::Sender<Option<(Instant, Arc<Barrier>)>>,
    pub(super) is_pending_barrier_wanted: Notify,
    pub(super) streams: Mutex<Option<Arc<KnownStreams>>>,
    pub(super) saved_pending_barrier: Arc<tokio::sync::Mutex<SavedPendingBarrier>>,
    /// The disk has refused the last write of the pending barrier, or of its files at the start.
    pub(super) cannot_save_course: AtomicBool,
    /// Where the mirror stood when its disk last had no space for what the source sent.
    pub(super) refused_at: Mutex<Option<u64>>,
    /// A source has reached a cluster version that this release does not support.
    pub(super) is_too_old: AtomicBool,
    /// The mirror has lately gained an entry, or a position while it was not idle.
    pub(super) has_news: AtomicBool,
}

/// Where the pending barrier is saved, and how far the one there goes.
pub(super) struct SavedPendingBarrier {
    pub disk: Arc<dyn Disk>,
    pub position: u64,
    pub has_failed: bool,
}

/// Whether a source's outcomes can be passed on.
#[derive(Default)]
pub(super) struct Proof {
    /// Appends may be forwarded over this connection. With it goes where the source's log ended at its first barrier.
    pub trusted: Mutex<Option<(ConnectionId, u64)>>,
    pub has_trusted: Notify,
    /// The mirror holds entries that the source gained while this connection was open, and the source had all of the
    /// mirror's history when it was last checked.
    pub connection: Mutex<Option<ConnectionId>>,
    /// The last connection that was proven, even if that has been withdrawn.
    once_proven: Mutex<Option<ConnectionId>>,
    /// Until then, each outcome waits here for the next check. The space for forwarded appends bounds them.
    pub waiting: Mutex<Vec<oneshot::Sender<()>>>,
    pub is_wanted: Notify,
    pub seen: Mutex<Option<Seen>>,
}

/// A barrier from one source.
#[derive(Clone)]
pub(super) struct Seen {
    pub log: Arc<Barrier>,
    pub asked_at: Instant,
    pub connection: Option<ConnectionId>,
    /// Another source had shown a longer log before this was asked for, so they are two clusters.
    pub is_short: bool,
}

impl Deref for Handle {
    type Target = Shared;

    fn deref(&self) -> &Shared {
        &self.0
    }
}

impl Handle {
    pub fn new(
        follower: &Follower,
        (upstream, successions): (Upstream, Arc<Successions>),
        sources: Vec<String>,
        data_dir: Option<&Path>,
        Folder { disk, is_clone, pending_barrier, has_course_files, relay }: Folder,
        clock: Clock,
    ) -> Self {
        // A superseded mirror is bound to no log and no history but its sources', which the succession vouches for.
        let pending_barrier = pending_barrier.filter(|it| it.position + 1 >= follower.store().succeeded_at());
        let history = follower.history().filter(|_| !succession::is_superseded(follower.store()));
        let position = pending_barrier.as_ref().map_or(0, |pending_barrier| pending_barrier.position);
        let streams = KnownStreams::load(&*disk)
            .filter(|known| known.cluster == follower.cluster() && known.among == *follower.prefixes());
        Self(Arc::new(Shared {
            streams: Mutex::new(streams.map(Arc::new)),
            store: follower.store().clone(),
            disk_calls: DiskCalls::default(),
            prefixes: follower.prefixes().clone(),
            relay,
            own_name: Mutex::default(),
            upstream,
            successions,
            data_dir: data_dir.map(Into::into),
            proofs: sources.iter().map(|_| Proof::default()).collect(),
            proven_count: AtomicU64::new(0),
            moves: Mutex::new(Moves::new(history, sources.len())),
            sources,
            clock,
            draining: CancellationToken::new(),
            current_at: Mutex::new(follower.current_at()),
            fed_by: Mutex::default(),
            barrier_wait: Mutex::default(),
            admitted_position: AtomicU64::new(0),
            is_confirmed: AtomicBool::new(false),
            is_checked: AtomicBool::new(false),
            is_clone,
            doubt: Notify::new(),
            pending_barrier: watch::Sender::new(
                pending_barrier.map(|pending_barrier| (Instant::now(), Arc::new(pending_barrier))),
            ),
            saved_pending_barrier: Arc::new(SavedPendingBarrier { disk, position, has_failed: false }.into()),
            cannot_save_course: AtomicBool::new(!has_course_files),
            is_pending_barrier_wanted: Notify::new(),
            refused_at: Mutex::default(),
            is_too_old: AtomicBool::new(false),
            has_news: AtomicBool::new(true),
        }))
    }

    /// The mirror holds every append that was acknowledged before this time.
    pub fn current_at(&self) -> Option<Duration> {
        self.current_at.lock().filter(|_| !self.is_in_doubt())
    }

    /// The keys that callers can read here.
    pub fn served(&self) -> &Prefixes {
        self.relay.as_ref().map_or(&self.prefixes, |relay| &relay.serves)
    }

    pub fn is_superseded(&self) -> bool {
        succession::is_superseded(&self.store)
    }

    pub fn is_in_doubt(&self) -> bool {
        self.is_clone && !self.is_confirmed.load(Relaxed)
    }

    /// The address that feeds the mirror and the protocol that it uses, unless the follower is cut off.
    pub fn source(&self) -> Option<(&str, &'static str)> {
        let first = FedBy { address: self.upstream.source()?.address, is_quic: false };
        let FedBy { address, is_quic } = self.fed_by.lock().unwrap_or(first);
        Some((&self.sources[address], if is_quic { "quic" } else { "tcp" }))
    }

    pub fn staleness(&self) -> Option<Duration> {
        Some(self.clock.at(clock_with_pauses()).saturating_sub(self.current_at()?))
    }

    /// Whether the mirror has stopped for lack of space.
    pub fn is_out_of_space(&self) -> bool {
        let refused_at = *self.refused_at.lock();
        refused_at.is_some_and(|position| position == self.store.head().position)
            || self.store.budget().balance().free_space.spare(Purpose::CatchUp) == 0
    }

    /// Why a client that has a choice should go elsewhere. It is advice: no call is refused for it.
    pub fn obstacle(&self) -> Option<&'static str> {
        let usual = STALENESS_NORMAL + 3 * *self.barrier_wait.lock();
        match (self.staleness(), self.upstream.source()) {
            _ if self.draining.is_cancelled() => Some("shutting down"),
            _ if self.is_in_doubt() => Some(IN_DOUBT),
            _ if self.is_too_old.load(Relaxed) => Some(TOO_OLD),
            _ if self.is_out_of_space() => Some("out of disk space"),
            (_, None) => Some("cut off from its sources"),
            (None, _) => Some("making its first copy"),
            _ if self.is_superseded() => Some(SUPERSEDED),
            (_, Some(source)) if !source.serving => Some("no source can commit"),
            // Followers that are each other's only sources would otherwise vouch for one another for ever.
            (Some(staleness), _) if staleness > usual => Some(BEHIND),
            _ => (!self.can_forward()).then_some("checking its sources"),
        }
    }

    /// A connection's first proof withdraws all others. If its source is a clone, theirs looks no different until it is
    /// checked against what the follower has taken from this one.
    pub(super) fn handle_proven(&self, connection: ConnectionId) {
        let proof = &self.proofs[connection.replica];
        if proof.once_proven.lock().replace(connection) != Some(connection) {
            self.proven_count.fetch_add(1, Relaxed);
            for other in &self.proofs {
                other.connection.lock().take().inspect(|_| other.has_trusted.notify_one());
            }
        }
        *proof.connection.lock() = Some(connection);
        proof.waiting.lock().drain(..).for_each(|waiter| _ = waiter.send(()));
    }

    /// The pending barrier, until the mirror has come that far.
    pub(super) fn pending_barrier_ahead(&self) -> Option<Arc<Barrier>> {
        let (_, pending_barrier) = self.pending_barrier.borrow().clone()?;
        (pending_barrier.position > self.store.head().position).then_some(pending_barrier)
    }

    /// How far the history of the mirror is settled.
    pub fn known_position(&self) -> u64 {
        self.pending_barrier_ahead()
            .map_or_else(|| self.store.head().position, |pending_barrier| pending_barrier.position)
    }

    pub(super) fn check_pending_barrier(&self, log: &Barrier) -> Result<(), Error> {
        match self.pending_barrier_ahead().filter(|pending_barrier| pending_barrier.differs_from(log)) {
            Some(pending_barrier) => {
                Err(Error::OtherHistory { position: pending_barrier.position.min(log.position) })
            }
            None => Ok(()),
        }
    }

    /// Whether its mirror is behind, and yet it can forward and knows where the log ended lately.
    pub fn forwards_ahead(&self) -> bool {
        let recent = SOURCE_CHECK_INTERVAL + STALENESS_NORMAL + 3 * *self.barrier_wait.lock();
        let is_recent = self.pending_barrier.borrow().as_ref().is_some_and(|(at, _)| at.elapsed() < recent);
        is_recent && self.current_at().is_some() && self.obstacle().is_some() && self.can_forward()
    }

    /// Whether it could pass on no outcome, because it can save neither the entries nor the log that they are of.
    pub fn cannot_acknowledge(&self) -> bool {
        self.cannot_save_course.load(Relaxed)
            && self.is_out_of_space()
            && !(0..self.proofs.len()).any(|source| self.is_proven(source))
    }

    fn is_proven(&self, source: usize) -> bool {
        self.proofs[source]
            .connection
            .lock()
            .is_some_and(|proven| self.upstream.connection(source) == Some(proven))
    }

    /// A recent position of the log, if the mirror is behind and yet a proven source can commit. A replica that lags passes no
    /// barrier, so only its heartbeats tell.
    pub fn position_at_source(&self) -> Option<u64> {
        let source =
            self.upstream.source().filter(|source| source.serving && self.is_proven(source.address))?;
        (self.obstacle() == Some(BEHIND)).then_some(source.position)
    }

    pub(super) fn can_forward(&self) -> bool {
        self.proofs.iter().enumerate().any(|(source, proof)| {
            proof.trusted.lock().is_some_and(|(trusted, _)| self.upstream.connection(source) == Some(trusted))
        })
    }
}
