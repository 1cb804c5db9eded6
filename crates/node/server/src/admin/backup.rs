//! Streams the Store's export to a client, no faster than the client takes it.

use std::io::{self, BufReader, BufWriter, Write};
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Instant, UNIX_EPOCH};
use std::{fs, thread};

use anyhow::{Context, bail, ensure};
use bytes::Bytes;
use quorumline_api::{BackupRequest, BackupResponse, Code, Error, RemainsResponse, StoreEnd};
use quorumline_archive::apply;
use quorumline_disk::RealDisk;
use quorumline_engine::Handle;
use quorumline_port::Caller;
use quorumline_replica::Reply;
use quorumline_replica::consensus::{Checkpoint, PastSlot, Remains, Salvage};
use quorumline_service::Service;
use quorumline_setup::config::Config;
use quorumline_setup::{Guesses, first_position, replay, store_limits};
use quorumline_state::{Cause, History};
use quorumline_store::{Export, Limits, Origin, Store, write_doubts, write_guesses};

use super::exports::{Exports, Outlet, Parts};
use crate::limits::{
    BACKUP_CHUNK_BYTES, BACKUP_CHUNKS_QUEUED_MAX, BACKUP_POLL_INTERVAL, BACKUPS_MAX, EXPORT_STALLED_AFTER,
    GUESSED_WAL_BYTES_MAX, MAJORITY_MISSED_WITHIN, REMAINS_QUEUED_MAX,
};

/// The folder, within the data folder, in which a backup is extended by what only the WAL has.
const DRAFT: &str = "backup.draft";
const NO_ROOM_FOR_DRAFT: &str = "this replica's last appends are only in its write-ahead log, and adding them takes a second \
    copy of its store. Make room for that, or add `--without-guesses`, which takes a backup without them";
const NO_ROOM_TO_PURGE: &str = "this replica's disk is too full to erase a purged value: use another replica, or make room. \
    `--partial` takes a backup that still has the value";
const WRONG_CLOCK: &str = "this replica's last appends are only in its write-ahead log, and get their positions from its \
    clock, which cannot be right. Set the clock, or add `--without-guesses`, which takes a backup without them";

#[derive(Clone)]
pub struct Backups {
    engine: Handle,
    pub exports: Exports,
    draft: PathBuf,
    limits: Limits,
}

impl Backups {
    pub fn new(engine: Handle, service: Arc<Service>, config: &Config) -> Self {
        let (draft, limits) = (config.data_dir.join(DRAFT), store_limits(config.storage.retained_bytes));
        // A crash may have left one, which no purge would reach.
        _ = fs::remove_dir_all(&draft);
        Self { engine, exports: Exports::new(service, BACKUPS_MAX), draft, limits }
    }

    /// `verified` says why the data may not be this cluster's present data, if that is so and the caller minds.
    pub fn start(
        &self,
        caller: &Caller,
        request: BackupRequest,
        verified: Result<(), Error>,
    ) -> Result<Parts<BackupResponse>, Error> {
        let this = self.clone();
        self.exports.start(caller, BACKUP_CHUNKS_QUEUED_MAX, move |outlet| {
            this.export(request, verified, outlet).map_err(|error| {
                let error = format!("{error:#}");
                tracing::warn!(%error, "a backup failed");
                Error::new(Code::Unavailable, error)
            })
        })
    }

    /// Streams the records that the replica holds beyond its store.
    pub fn start_remains(&self, caller: &Caller) -> Result<Parts<RemainsResponse>, Error> {
        let engine = self.engine.clone();
        self.exports.start(caller, REMAINS_QUEUED_MAX, move |outlet| {
            let sent = send_remains(&engine, |part| Ok(outlet.send(part)?));
            sent.map_err(|error| Error::new(Code::Unavailable, format!("{error:#}")))
        })
    }

    fn export(
        &self,
        request: BackupRequest,
        verified: Result<(), Error>,
        outlet: &Outlet<BackupResponse>,
    ) -> anyhow::Result<()> {
        let is_last = request.stale && verified.is_ok() && self.has_lost_majority();
        let (export, stored) = start_export(self.engine.store(), request.partial, verified, outlet)?;
        let mut out = BufWriter::with_capacity(BACKUP_CHUNK_BYTES, ChunkWriter(outlet, &export));
        let history = self.engine.store().with_machine(|it| it.history_at(export.head().position))?.id;
        let Guesses { doubts, .. } = match is_last {
            true => self.write_last(request, &export, &stored, &mut out)?,
            false => export.write(&mut out).map(|()| Guesses::default())?,
        };
        Origin { cluster: self.engine.cluster_name().into(), history }.write(&mut out)?;
        if !doubts.notes.is_empty() {
            write_doubts(out, &doubts.notes, &doubts.values)?;
        }
        Ok(())
    }

    /// A replica takes a moment to miss its majority. So this waits until it has, or a read has shown that the store lacks nothing.
    fn has_lost_majority(&self) -> bool {
        let (began, is_current) = (Instant::now(), Arc::new(AtomicBool::new(false)));
        let flag = is_current.clone();
        self.engine.read(move |reply| flag.store(reply == Reply::Applied, Relaxed));
        while !is_current.load(Relaxed) && began.elapsed() < MAJORITY_MISSED_WITHIN {
            if !self.engine.status().consensus.has_quorum {
                return true;
            }
            thread::sleep(BACKUP_POLL_INTERVAL);
        }
        false
    }

    /// Adds what the replica holds beyond its store, since a replica that is lost may have acknowledged that.
    fn write_last(
        &self,
        request: BackupRequest,
        export: &Export,
        stored: &Checkpoint,
        mut out: impl Write,
    ) -> anyhow::Result<Guesses> {
        let decided = Vec::from_iter(self.engine.past_slots(stored.slot() + 1..));
        let salvage =
            if request.without_guesses { Salvage::default() } else { self.salvage(stored, request)? };
        if salvage.commands.is_empty() && decided.iter().all(|slot| slot.commands.is_empty()) {
            // With nothing to apply, this only looks at the store.
            let doubts =
                replay(self.engine.store(), salvage, Default::default(), || bail!("it has commands"))?.doubts;
            return Ok(export.write(out).map(|()| Guesses { lines: Vec::new(), doubts })?);
        }
        let disk = RealDisk::lock(&self.draft).map(Arc::new).map_err(anyhow::Error::from);
        // Keep the lock until the folder is gone.
        let held = disk.as_ref().ok().cloned();
        let written = match disk.and_then(|disk| self.extend(export, decided, salvage, disk)) {
            Ok((extended, guesses)) => {
                let written = extended.export(&mut out).and_then(|_| write_guesses(out, &guesses.lines));
                written.map(|()| guesses).map_err(Into::into)
            }
            Err(_) if request.without_guesses => {
                export.write(out).map(|()| Guesses::default()).map_err(Into::into)
            }
            Err(error) if error.downcast_ref() == Some(&WRONG_CLOCK) => Err(error),
            Err(error) => Err(error.context(NO_ROOM_FOR_DRAFT)),
        };
        held.inspect(|_| _ = fs::remove_dir_all(&self.draft));
        written
    }

    /// Only the disk limits a WAL, so beyond the request's limit this just counts, to say what it would take.
    fn salvage(&self, stored: &Checkpoint, request: BackupRequest) -> anyhow::Result<Salvage> {
        let limit = if request.wal_bytes_max == 0 { GUESSED_WAL_BYTES_MAX } else { request.wal_bytes_max };
        let (mut remains, mut bytes) = (Remains::default(), 0);
        visit_remains(&self.engine, stored, |record| {
            bytes += record.len() as u64;
            if bytes <= limit { Ok(remains.add(&record)?) } else { Ok(()) }
        })?;
        let mib = bytes.div_ceil(1 << 20);
        ensure!(
            bytes <= limit,
            "{mib} MiB of this replica's last appends are only in its write-ahead log, and adding them takes several times that \
             much of its memory. If its host has that, add `--wal-limit {mib}MiB`. `restore --succeed --survivors` needs none there"
        );
        let consensus = &self.engine.status().consensus;
        let furthest = consensus.peers.iter().map(|peer| peer.applied_slot).max().unwrap_or(0);
        remains.add_lag(stored, furthest.saturating_sub(consensus.applied_slot));
        Ok(remains.salvage(stored, stored.slot()))
    }

    /// A copy of the store that has applied these slots and commands too. The commands are not known to be decided, so the store itself must not.
    /// The lost majority may have given the next positions to other entries, so the guessed ones come after a jump.
    fn extend(
        &self,
        export: &Export,
        decided: Vec<PastSlot>,
        salvage: Salvage,
        disk: Arc<RealDisk>,
    ) -> anyhow::Result<(Store, Guesses)> {
        let ((reader, writer), head) = (io::pipe()?, export.head());
        let copy = thread::scope(|scope| {
            scope.spawn(|| export.write(BufWriter::new(writer)));
            Store::import(disk, self.limits, BufReader::new(reader), head.slot, head.checkpoint.clone())
        })?;
        for PastSlot { epoch, is_restart, moved, commands, .. } in decided {
            apply(&copy, quorumline_replica::parting(epoch, is_restart, moved), &commands)?;
        }
        let report = replay(&copy, salvage, Default::default(), || {
            let (decided_through, now) = (copy.head().position, UNIX_EPOCH.elapsed().unwrap_or_default());
            let first = first_position(decided_through, now, None).ok().context(WRONG_CLOCK)?;
            tracing::warn!(
                decided_through,
                first,
                "the backup goes on with what the write-ahead log holds, in its likeliest order: no majority can confirm that"
            );
            let history = History { id: rand::random(), began_at_micros: first };
            Ok(copy.begin_history(history, Cause::Guess { first_position: first }, None)?)
        })?;
        Ok((copy, Guesses { lines: report.lines, doubts: report.doubts }))
    }
}

fn visit_remains(
    engine: &Handle,
    stored: &Checkpoint,
    mut take: impl FnMut(Bytes) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    engine.records()?.try_for_each(|records| {
        records?.into_iter().filter(|it| Remains::needs(stored, it)).try_for_each(&mut take)
    })
}

/// The store's end comes last, so that a slot which is decided meanwhile is in the records or before that end.
fn send_remains(engine: &Handle, send: impl Fn(RemainsResponse) -> anyhow::Result<()>) -> anyhow::Result<()> {
    let stored = Checkpoint::decode(&engine.store().head().checkpoint)?;
    visit_remains(engine, &stored, |record| send(RemainsResponse { record, end: None }))?;
    // It is read first, so that it covers no batch beyond the position.
    let checkpoint = engine.store().head().checkpoint;
    let end = engine.store().with_machine(|machine| {
        let position = machine.position();
        let epoch = machine.epoch_at(position).map(|it| it.name);
        StoreEnd { position, epoch, history: machine.history().id, checkpoint }
    })?;
    send(RemainsResponse { end: Some(end), ..Default::default() })
}

/// Judges the very instant that is to be written, since a catch-up can open a gap in the log at any time. While purged values are
/// being erased, the client gets empty parts.
pub fn start_export<T: Default>(
    store: &Store,
    may_be_partial: bool,
    verified: Result<(), Error>,
    outlet: &Outlet<T>,
) -> anyhow::Result<(Export, Checkpoint)> {
    let export = match store.start_purged_export(|| outlet.send(T::default())) {
        Err(quorumline_store::Error::OutOfSpace) if may_be_partial => store.start_export()?,
        Err(quorumline_store::Error::OutOfSpace) if store.start_export().is_ok() => bail!(NO_ROOM_TO_PURGE),
        started => started?,
    };
    let stored = Checkpoint::decode(&export.head().checkpoint)?;
    ensure!(
        stored.is_known(),
        "this replica has no data yet, because it is still copying its peers' state: use another replica"
    );
    if let Err(Error { message, .. }) = verified {
        bail!(
            "{message}. If no other survives, and you know that this disk is neither old nor from a copy of the \
                 cluster, `--unverified` takes a backup of it"
        );
    }
    let contents = export.contents();
    ensure!(
        may_be_partial || !contents.is_partial(),
        "this replica is still fetching the log between positions {} and {}: use another replica, or wait. If \
             no other has that part, `--partial` takes a backup without it",
        contents.retained_from,
        contents.first - 1
    );
    Ok((export, stored))
}

struct ChunkWriter<'a>(&'a Outlet<BackupResponse>, &'a Export);

impl Write for ChunkWriter<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let length = bytes.len().min(BACKUP_CHUNK_BYTES);
        let chunk = Bytes::copy_from_slice(&bytes[..length]);
        self.0.send_exported(self.1, EXPORT_STALLED_AFTER, BackupResponse { chunk }).map(|()| length)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
