//! Streams signed pieces to a continuous backup.
//!
//! The log comes from the slots that agreement keeps for lagging peers. So a replica keeps nothing more for a backup, and
//! a slow one holds up nothing: it is told `TRIMMED`.

use std::io;
use std::sync::Arc;
use std::thread;
use std::time::Instant;

use anyhow::{Context, Result, anyhow};
use bytes::Bytes;
use futures::{Stream, StreamExt, stream};
use quorumline_api::{ArchiveProgress, ArchiveRequest, ArchiveResponse, Code, Error};
use quorumline_archive::{Kind, Name, PieceWriter, Point, Restrictions, Seal, Slot};
use quorumline_engine::Handle;
use quorumline_pack as pack;
use quorumline_port::{Caller, errors};
use quorumline_replica::consensus::{Checkpoint, PastSlot};
use quorumline_service::{Barriers, Service};
use tokio::sync::mpsc;
use tonic::Status;

use super::backup::start_export;
use super::exports::{Exports, Outlet};
use crate::limits::*;

const TRIMMED: &str = "this replica does not have the slots that follow the archive's end";

type Sender = mpsc::Sender<Result<ArchiveResponse, Status>>;

pub struct Archives {
    engine: Handle,
    barriers: Arc<Barriers>,
    snapshots: Exports,
    logs: Exports,
}

impl Archives {
    pub fn new(engine: Handle, snapshots: Exports, service: Arc<Service>) -> Self {
        Self {
            engine,
            barriers: service.barriers.clone(),
            snapshots,
            logs: Exports::new(service, ARCHIVED_LOGS_MAX),
        }
    }

    pub fn start(
        &self,
        caller: &Caller,
        ArchiveRequest { cluster, snapshot, after }: ArchiveRequest,
        arrived_at: Instant,
    ) -> Result<impl Stream<Item = Result<ArchiveResponse, Status>> + use<>, Error> {
        if ![0, self.engine.cluster()].contains(&cluster) {
            let message = format!("the archive is not that of this cluster, {}", self.engine.cluster_name());
            return Err(Error::new(Code::WrongCluster, message));
        }
        let after =
            after.iter().take(ARCHIVED_SLOTS_MAX).map(|it| Point::decode(it)).collect::<Option<Vec<_>>>();
        let after = after.ok_or_else(|| errors::invalid("`after` is no point of an archive"))?;
        let (engine, barriers) = (self.engine.clone(), self.barriers.clone());
        let parts = if snapshot { &self.snapshots } else { &self.logs }.start(caller, 4, move |outlet| {
            if !snapshot {
                tokio::spawn(report_progress(engine.clone(), barriers, outlet.sender.clone(), arrived_at));
            }
            let session = Session { engine, outlet };
            let ended = if snapshot { session.send_snapshot() } else { session.send_log(&after) };
            ended.map_err(|error| {
                let code =
                    if error.downcast_ref() == Some(&TRIMMED) { Code::Trimmed } else { Code::Unavailable };
                Error::new(code, format!("{error:#}"))
            })
        })?;
        Ok(parts.flat_map(|response| stream::iter(in_small_parts(response))))
    }
}

/// The client judges its source by the time between two messages, so each must cross even a thin link quickly.
fn in_small_parts(response: Result<ArchiveResponse, Status>) -> Vec<Result<ArchiveResponse, Status>> {
    match response {
        Ok(ArchiveResponse { chunk, restrictions, .. }) if chunk.len() > ARCHIVE_MESSAGE_BYTES => {
            let parts = chunk.chunks(ARCHIVE_MESSAGE_BYTES).map(|part| chunk.slice_ref(part));
            parts.map(|chunk| Ok(ArchiveResponse { chunk, restrictions, ..Default::default() })).collect()
        }
        whole => vec![whole],
    }
}

/// A replica that is cut off has no new slots either, so silence alone cannot tell a backup that it has everything.
async fn report_progress(engine: Handle, barriers: Arc<Barriers>, sender: Sender, arrived_at: Instant) {
    let report = async {
        loop {
            tokio::time::sleep(ARCHIVE_PROGRESS_INTERVAL).await;
            let elapsed_ms = arrived_at.elapsed().as_millis() as u64;
            if barriers.pass().await.is_ok() {
                let progress = Some(ArchiveProgress { slot: engine.store().head().slot, elapsed_ms });
                _ = sender.send(Ok(ArchiveResponse { progress, ..Default::default() })).await;
            }
        }
    };
    tokio::select! {
        () = report => {}
        () = sender.closed() => {}
    }
}

struct Session<'a> {
    engine: Handle,
    outlet: &'a Outlet<ArchiveResponse>,
}

impl Session<'_> {
    fn send_snapshot(&self) -> Result<()> {
        let store = self.engine.store();
        let (export, stored) = start_export(store, false, Ok(()), self.outlet)?;
        let (now, _) = self.head()?;
        let end =
            Point { position: export.head().position, slot: stored.slot(), checksum: stored.name(), ..now };
        let name = Name::at(Kind::Snapshot, self.engine.cluster(), end);
        let restrictions_at = self.send_restrictions(None, now, 0)?.position;
        self.send(ArchiveResponse { name: name.to_string(), ..Default::default() })?;
        let send = |chunk| {
            self.outlet.send_exported(
                &export,
                SNAPSHOT_STALLED_AFTER,
                ArchiveResponse { chunk, ..Default::default() },
            )
        };
        let mut piece = PieceWriter::new(send);
        export.write(&mut piece)?;
        let seal = Seal { restrictions_at, results_hash: 0, epoch: self.epoch_at(end)? };
        Ok(piece.finish(&name, seal, |it| self.engine.sign(it))?)
    }

    /// Returns only with an error, or once the client has left.
    fn send_log(&self, after: &[Point]) -> Result<()> {
        let at_start @ (now, _) = self.head()?;
        let is_ours = |point: &&Point| {
            self.engine.name_of_slot(point.slot) == Some(point.checksum) && point.slot <= now.slot
                || (point.slot, point.checksum) == (now.slot, now.checksum)
        };
        let mut start = if after.is_empty() { now } else { *after.iter().find(is_ours).context(TRIMMED)? };
        self.send(ArchiveResponse { start: start.encode(), ..Default::default() })?;
        let mut archived_to = if after.is_empty() { 0 } else { start.position };
        let mut restrictions = self.send_restrictions(None, now, archived_to)?;
        // What the backup has missed is cut at once, or it would store nothing while its replicas keep dying.
        let mut due_at = Some(at_start).filter(|_| start.slot < now.slot);
        loop {
            let piece = PieceWriter::new(|chunk| self.send(ArchiveResponse { chunk, ..Default::default() }));
            let mut body = pack::Writer::new(piece)?;
            let Some((end, results_hash)) = self.fill(&mut body, start.slot, due_at.take())? else {
                return Ok(());
            };
            let piece = body.finish()?;
            // They go first, so that the archive never holds a purge of which a restore would not know.
            restrictions = self.send_restrictions(Some(restrictions), end, archived_to)?;
            let name = Name { kind: Kind::Log, cluster: self.engine.cluster(), start, end };
            let seal =
                Seal { restrictions_at: restrictions.position, results_hash, epoch: self.epoch_at(end)? };
            piece.finish(&name, seal, |it| self.engine.sign(it))?;
            self.send(ArchiveResponse { name: name.to_string(), ..Default::default() })?;
            (start, archived_to) = (end, end.position);
        }
    }

    /// Adds the slots after `start` until the piece is due, or up to the head `due_at`, and returns the head at which it ends.
    fn fill(
        &self,
        body: &mut pack::Writer<PieceWriter<impl FnMut(Bytes) -> io::Result<()>>>,
        start: u64,
        due_at: Option<(Point, u64)>,
    ) -> Result<Option<(Point, u64)>> {
        let (began, mut last) = (Instant::now(), start);
        while !self.outlet.sender.is_closed() {
            self.outlet.check()?;
            let (head, results_hash) = due_at.map_or_else(|| self.head(), Ok)?;
            while last < head.slot {
                let before = last;
                for slot in self.engine.past_slots((last + 1..=head.slot).take(ARCHIVED_SLOTS_MAX)) {
                    let PastSlot { name: checksum, epoch, is_restart, moved, commands } = slot;
                    let parting = quorumline_replica::parting(epoch, is_restart, moved);
                    last += 1;
                    Slot { number: last, checksum, parting, commands }.write(body)?;
                }
                if last == before {
                    return Err(anyhow!(TRIMMED));
                }
            }
            let is_due = due_at.is_some()
                || body.get_ref().written() >= LOG_PIECE_BYTES
                || began.elapsed() >= LOG_PIECE_AGE;
            if is_due && last > start && last == head.slot {
                return Ok(Some((head, results_hash)));
            }
            thread::sleep(ARCHIVE_POLL_INTERVAL);
        }
        Ok(None)
    }

    /// Sends the present restrictions unless they are those that were `sent`, and returns whichever the archive then has.
    fn send_restrictions(
        &self,
        sent: Option<Restrictions>,
        head: Point,
        archived_to: u64,
    ) -> Result<Restrictions> {
        let present = Restrictions::of(self.engine.store(), archived_to)?;
        if let Some(sent) = sent.filter(|sent| !present.supersede(sent)) {
            return Ok(sent);
        }
        let name =
            Name::at(Kind::Restrictions, self.engine.cluster(), Point { position: present.position, ..head });
        let marked = || ArchiveResponse { restrictions: true, ..Default::default() };
        let mut piece = PieceWriter::new(|chunk| self.send(ArchiveResponse { chunk, ..marked() }));
        present.write(&mut piece)?;
        piece.finish(&name, Seal::default(), |it| self.engine.sign(it))?;
        self.send(ArchiveResponse { name: name.to_string(), ..marked() })?;
        Ok(present)
    }

    fn epoch_at(&self, point: Point) -> Result<Option<u64>> {
        Ok(self.engine.store().with_machine(|it| it.epoch_at(point.position))?.map(|epoch| epoch.name))
    }

    /// The store's head, and the hash of its results.
    fn head(&self) -> Result<(Point, u64)> {
        let (head, results_hash, time_ms) = self.engine.store().head_with_results()?;
        let checksum = Checkpoint::decode(&head.checkpoint)?.name();
        Ok((Point { position: head.position, slot: head.slot, time_ms, checksum }, results_hash))
    }

    fn send(&self, response: ArchiveResponse) -> io::Result<()> {
        self.outlet.send(response)
    }
}
