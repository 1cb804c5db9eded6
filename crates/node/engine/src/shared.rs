//! What the engine's threads have in common.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::{Duration, Instant};

use parking_lot::{Mutex, MutexGuard};
use quorumline_host::disk_calls::DiskCalls;
use quorumline_host::memory::Memory;
use quorumline_replica::{Anchor, ClientHeartbeat, ReplicaStatus, SlotAnswers};
use quorumline_setup::Membership;
use quorumline_store::Store;
use quorumline_tls::{InUse, Revocations};
use quorumline_transport::Transport;
use tokio_util::sync::CancellationToken;

use super::halt::Halt;
use super::keyring::PeerKeyring;
use super::mailbox::{Mailbox, Token};
use super::marks::PeersMarks;
use super::metrics::Metrics;
use super::progress::Transfers;

pub type Replica = quorumline_replica::Replica<Token>;

pub struct Shared {
    pub name: String,
    pub membership: Membership,
    pub certificates: InUse,
    /// Time zero of the replica's clock.
    pub epoch: Instant,
    /// The replica loop, the applier and the transfers lock it, and none holds it over any I/O.
    pub replica: Mutex<Replica>,
    pub mailbox: Arc<Mailbox>,
    pub store: Store,
    /// The slots that the store has applied, until whoever has the replica's lock reports them.
    pub applied: Mutex<Vec<SlotAnswers>>,
    pub anchor: Mutex<Anchor>,
    pub disk_calls: DiskCalls,
    pub memory: Memory,
    pub transport: Transport,
    pub keyring: Arc<PeerKeyring>,
    /// The keys that the peer port refuses.
    pub revoked: Mutex<(Revocations, Arc<BTreeSet<String>>)>,
    pub transfers: Transfers,
    pub marks: PeersMarks,
    pub status: Mutex<Arc<ReplicaStatus>>,
    pub heartbeat: Mutex<ClientHeartbeat>,
    pub metrics: Metrics,
    /// The store's renewal cursor after the last slot that may have held a barrier. It is `u64::MAX` until one is applied.
    pub barrier_cursor: AtomicU64,
    /// None of this replica's commands is waiting for a decision.
    pub is_lane_empty: AtomicBool,
    pub runtime: tokio::runtime::Handle,
    pub draining: CancellationToken,
    pub halt: Halt,
}

impl Shared {
    /// Closes the links of the keys that the store has as revoked. Call it before peers may get what the store has just
    /// applied or read. It reads the store only after a revocation or a catch-up.
    pub fn enforce_revocations(&self) {
        let changed_by = self.store.with_summary(|it| it.revocations_changed_by).and_then(Result::ok);
        let (revocations, keys) = &mut *self.revoked.lock();
        if changed_by.is_some_and(|position| position > revocations.as_of())
            && let Some(revoked) = revocations.refresh(&self.store)
        {
            self.keyring.set_revoked(revoked.clone());
            self.transport.set_revoked(revoked.clone());
            *keys = revoked;
        }
    }

    /// Tells the anchor of a sync.
    pub fn update_anchor(
        &self,
        update: impl FnOnce(&mut Anchor) -> std::io::Result<()>,
    ) -> std::io::Result<()> {
        let mut anchor = self.anchor.lock();
        self.disk_calls.watch(|| update(&mut anchor))?;
        if let Some(error) = anchor.take_problem() {
            tracing::warn!(%error, "there is no space for the data folder's anchor or for its note, and this replica's votes wait for them");
        }
        Ok(())
    }

    /// Read it after locking the replica, so that the replica never sees time go backward.
    pub fn now(&self) -> Duration {
        self.epoch.elapsed()
    }

    /// Tells the replica of the slots that the store has applied. Their callers then need not wait for the applier to get the lock.
    pub fn report_applied(&self, replica: &mut Replica, now: Duration) {
        let applied = std::mem::take(&mut *self.applied.lock());
        applied.into_iter().for_each(|answers| replica.handle_applied(now, answers));
    }

    /// Publishes the heartbeat that the answers will be sent with, unlocks the replica and gives the answers.
    pub fn answer(&self, mut replica: MutexGuard<Replica>) {
        *self.heartbeat.lock() = replica.heartbeat();
        self.is_lane_empty.store(replica.consensus().agreement().unapplied_bytes() == 0, Relaxed);
        let answers: Vec<_> = std::iter::from_fn(|| replica.poll_answer()).collect();
        drop(replica);
        answers.into_iter().for_each(|(token, reply)| token(reply));
    }

    pub fn status(&self) -> Arc<ReplicaStatus> {
        self.status.lock().clone()
    }

    pub fn position(&self) -> u64 {
        self.store.head().position
    }
}
