//! The one driver of a simulated replica. It connects the shipped replica to its WAL, anchor and store, as the server's
//! engine does with threads.
//!
//! Each method is one step that takes no virtual time. The seeded worlds ([`crate::process`]) and the
//! [player](crate::player) differ only in when they take the steps, and in what they check or measure in between.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use quorumline_disk::Disk;
use quorumline_replica::consensus::{
    Applied, Checkpoint, DiskId, Malformed, Read, Start, Write, genesis_record,
};
use quorumline_replica::{Anchor, AnchorPlace, CatchUpPlan, Job, Replica, stored_checkpoint};
use quorumline_store::{self as store, Limits, Store, Transfer};
use quorumline_version::ClusterVersion;
use quorumline_wal::Wal;

/// The payload of one QUIC datagram on a path with packets of 1,500 bytes.
pub const DATAGRAM_BYTES: usize = 1438;

/// A running replica with its files. `T` identifies a waiting caller.
pub struct Driver<T> {
    pub replica: Replica<T>,
    pub store: Store,
    pub wal: Wal,
    anchor: Anchor,
    transfer: Option<(TransferKind, Box<dyn Transfer>)>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum TransferKind {
    CatchUp,
    Backfill,
}

/// What [`Driver::next_job`] has begun, or leaves to its caller.
pub enum StoreJob {
    /// The caller applies this slot, so that it can check or trace the answers.
    Apply(Applied),
    BeganCatchUp(CatchUpPlan),
    BeganBackfill,
    /// The process must exit, and start again with an empty store.
    Discard,
}

/// Writes a founder's WAL and store, as `quorumline init` does. If `is_old`, as that of the previous release does.
pub fn found(
    wal: Arc<dyn Disk>,
    segment_bytes: u64,
    disk: DiskId,
    store: Arc<dyn Disk>,
    limits: Limits,
    genesis: &Checkpoint,
    is_old: bool,
) {
    let (mut wal, _) = Wal::open(wal, segment_bytes).expect("a new disk works");
    wal.append(&[genesis_record(disk)]).expect("a new disk works");
    let version = if is_old { ClusterVersion::OLDEST } else { ClusterVersion::NEWEST };
    Store::found_at(version, store, limits, genesis.slot(), genesis.encode()).expect("a new disk works");
}

/// Where a machine keeps its anchors. `boot` counts its reboots.
pub fn anchor_place(disk: Arc<dyn Disk>, boot: u64) -> AnchorPlace {
    AnchorPlace { disk: Some(disk), is_lasting: true, boot: Some(boot), ..AnchorPlace::default() }
}

pub fn records(group: &[Write]) -> Vec<Bytes> {
    group.iter().flat_map(|write| write.records.iter().cloned()).collect()
}

impl<T> Driver<T> {
    /// Starts the replica. Any records that `start` leaves out are read from the WAL.
    pub fn start(now: Duration, start: Start, wal: Wal, anchor: Anchor, store: Store) -> Self {
        let read_from = |number| Ok::<_, Malformed>(wal.read_from(number).expect("it was just checked"));
        let replica = Replica::start_in_parts(start, store.budget().clone(), now, read_from)
            .expect("the WAL's records decode");
        Self { replica, store, wal, anchor, transfer: None }
    }

    /// Appends and syncs a group of writes, and advances the anchor. Returns whether the replica may be told of the sync.
    /// If the disk lacks space it may not, and the caller tries the same group again later.
    pub fn sync(&mut self, group: &[Write]) -> io::Result<bool> {
        let (end, records) = (group.last().expect("a group is never empty").end, records(group));
        if self.wal.end() < end && group.iter().any(|write| write.begins_segment) {
            self.wal.close_segment();
        }
        if (self.wal.end() < end || records.is_empty()) && self.wal.try_append(&records)? {
            assert_eq!(self.wal.end(), end, "the WAL and the consensus number records differently");
        }
        if self.wal.end() == end {
            self.anchor.handle_synced(end)?;
        }
        Ok(self.wal.end() >= end && self.anchor.allows_votes())
    }

    /// Reads back from the WAL the spilled slots that the replica asks for, if any.
    pub fn read_spilled(&mut self) -> io::Result<Option<Read>> {
        let Some(read) = self.replica.poll_read() else { return Ok(None) };
        let records = self.wal.reader().read(&read.records)?;
        self.replica.consensus_mut().handle_read(&read, &records).expect("the WAL's records decode");
        Ok(Some(read))
    }

    /// Hands the tunnels' datagrams straight back, since simulated tunnels have no encryption or handshake.
    pub fn send_tunnelled(&mut self, now: Duration) {
        while let Some(transmit) = self.replica.poll_unencrypted() {
            transmit.datagrams.iter().for_each(|it| self.replica.send_encrypted(now, transmit.to, it));
        }
    }

    /// Makes the store durable, and tells the anchor and the replica. Returns the last durable slot.
    pub fn checkpoint(&mut self) -> Result<u64, store::Error> {
        let durable = self.store.checkpoint()?;
        self.anchor.handle_stored(durable, true).map_err(|error| store::Error::Io(error.into()))?;
        self.tell_stored();
        if self.store.last_written_purge()? > 0 {
            self.replica.consensus_mut().handle_purged();
        }
        Ok(durable)
    }

    pub fn tell_stored(&mut self) {
        self.replica.handle_stored(&self.store.status());
    }

    /// Takes the replica's next job for the store, unless the store needs a checkpoint first.
    pub fn next_job(&mut self, now: Duration) -> Option<StoreJob> {
        let job = self.store.has_room().then(|| self.replica.poll_job(now))??;
        Some(match job {
            Job::Apply(applied) => StoreJob::Apply(applied),
            Job::DiscardStore => StoreJob::Discard,
            Job::CatchUp(plan) => {
                let catch_up =
                    quorumline_replica::catch_up(&self.store, &plan).expect("a checkpoint decodes");
                self.begin_transfer(TransferKind::CatchUp, Box::new(catch_up));
                StoreJob::BeganCatchUp(plan)
            }
            Job::Backfill(plan) => {
                self.begin_transfer(TransferKind::Backfill, quorumline_replica::backfill(&self.store, &plan));
                StoreJob::BeganBackfill
            }
        })
    }

    fn begin_transfer(&mut self, kind: TransferKind, transfer: Box<dyn Transfer>) {
        let earlier = self.transfer.replace((kind, transfer));
        assert!(earlier.is_none(), "replica {} runs two transfers at once", self.replica.status().me);
    }

    /// The kind of the transfer that is under way.
    pub fn transfer(&self) -> Option<TransferKind> {
        self.transfer.as_ref().map(|(kind, _)| *kind)
    }

    pub fn is_transfer_done(&self) -> bool {
        self.transfer.as_ref().is_some_and(|(_, transfer)| transfer.is_done())
    }

    pub fn is_transfer_out_of_space(&self) -> bool {
        self.transfer.as_ref().is_some_and(|(_, transfer)| transfer.is_out_of_space())
    }

    pub fn send_requests(&mut self, now: Duration) {
        while let Some(request) = self.transfer.as_mut().and_then(|(_, transfer)| transfer.poll_request()) {
            self.replica.ask(now, request);
        }
    }

    /// Gives the transfer the next response, if one has arrived.
    pub fn take_response(&mut self) -> Option<Result<(), store::Error>> {
        let (_, transfer) = self.transfer.as_mut()?;
        let response = self.replica.poll_response()?;
        Some(transfer.handle_response(response.id, response.into_body()))
    }

    /// [`Self::end_transfer`] must follow.
    pub fn abandon_transfer(&mut self) -> Result<(), store::Error> {
        self.transfer.iter_mut().try_for_each(|(_, transfer)| transfer.abandon())
    }

    /// Tells the replica that the transfer is done or abandoned.
    pub fn end_transfer(&mut self, now: Duration) -> TransferKind {
        let (kind, transfer) = self.transfer.take().expect("a transfer is under way");
        match kind {
            TransferKind::Backfill => self.replica.handle_backfilled(now, transfer.is_out_of_space()),
            TransferKind::CatchUp => {
                let checkpoint = stored_checkpoint(&self.store).expect("a checkpoint decodes");
                self.replica.handle_restored(now, checkpoint, transfer.is_out_of_space());
            }
        }
        kind
    }

    /// Answers one request of a peer's transfer, and returns whether there was one.
    pub fn serve_peer(&mut self, now: Duration) -> bool {
        let Some(question) = self.replica.poll_question(now) else { return false };
        let answer = self.store.serve(&question.body, self.replica.consensus().status(now).replicated_to);
        self.replica.handle_answer(question.ticket, answer);
        true
    }
}
