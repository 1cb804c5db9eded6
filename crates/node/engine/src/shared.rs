//! What the engine's threads have in common.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::time::{Duration, Instant};

use parking_lot::{Mutex, MutexGuard};
use quorumline_driver::Host;
use quorumline_host::disk_calls::DiskCalls;
use quorumline_host::memory::Memory;
use quorumline_replica::consensus::Members;
use quorumline_replica::{Anchor, ClientHeartbeat, Input, Ready, ReplicaStatus, Report, SlotAnswers};
use quorumline_setup::Membership;
use quorumline_store::Store;
use quorumline_tls::{InUse, Revocations};
use quorumline_transport::Transport;
use tokio::sync::watch;
use tokio_util::sync::CancellationToken;

use super::halt::{Bell, Halt};
use super::keyring::PeerKeyring;
use super::mailbox::{Mailbox, Token};
use super::marks::PeersMarks;
use super::metrics::Metrics;
use super::progress::Transfers;

pub type Replica = quorumline_replica::Replica<Token>;

pub struct Shared {
    pub name: String,
    pub membership: Membership,
    pub folder: std::sync::Weak<quorumline_setup::DataFolder>,
    pub certificates: InUse,
    /// Time zero of the replica's clock.
    pub epoch: Instant,
    /// The replica loop and the applier change it, and neither holds it over any I/O.
    pub replica: Mutex<Replica>,
    pub mailbox: Arc<Mailbox>,
    pub store: Store,
    pub wal: quorumline_wal::Reader,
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
    /// The status's members, for whoever waits for them to change.
    pub members: watch::Sender<Arc<Members>>,
    pub heartbeat: Mutex<ClientHeartbeat>,
    pub metrics: Metrics,
    /// The store's renewal cursor after the last slot that may have held a barrier. It is `u64::MAX` until one is applied.
    pub barrier_cursor: AtomicU64,
    pub runtime: tokio::runtime::Handle,
    pub draining: CancellationToken,
    pub halt: Halt,
    pub bells: Bells,
}

#[derive(Default)]
pub struct Bells {
    /// A checkpoint or maintenance may have made room for applying.
    pub apply: Bell,
    pub checkpoint: Bell,
    pub maintain: Bell,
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

    /// Read it after locking the replica, so that the replica never sees time go backward.
    pub fn now(&self) -> Duration {
        self.epoch.elapsed()
    }

    /// Tells the replica of the slots that the store has applied. Their callers then need not wait for the applier to get the lock.
    pub fn report_applied(&self, replica: &mut Replica, ready: &mut Ready<Token>) {
        let applied = std::mem::take(&mut *self.applied.lock());
        let inputs = applied.into_iter().map(|answers| Input::Report(Report::Applied(answers)));
        replica.feed(self.now(), inputs, ready, &mut ()).expect("an applied slot is no reason to stop");
    }

    /// Publishes the heartbeat that the answers will be sent with, unlocks the replica and gives the answers.
    pub fn answer(&self, replica: MutexGuard<Replica>, ready: &mut Ready<Token>) {
        *self.heartbeat.lock() = replica.heartbeat();
        drop(replica);
        Token::answer_all(ready.answers.drain(..));
    }

    pub fn position(&self) -> u64 {
        self.store.head().position
    }
}

impl Host for Shared {
    fn status(&self) -> Arc<ReplicaStatus> {
        self.status.lock().clone()
    }

    fn update_anchor<R>(&self, update: impl FnOnce(&mut Anchor) -> io::Result<R>) -> io::Result<R> {
        let mut anchor = self.anchor.lock();
        let result = self.watch(|| update(&mut anchor))?;
        if let Some(error) = anchor.take_problem() {
            tracing::warn!(%error, "there is no space for the data folder's anchor or for its note, and this replica's votes wait for them");
        }
        Ok(result)
    }

    fn watch<R>(&self, call: impl FnOnce() -> R) -> R {
        self.disk_calls.watch(call)
    }
}
