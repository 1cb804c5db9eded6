//! Streams the Store's export to a client, no faster than the client takes it.

use std::io::{self, BufReader, BufWriter, Write};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::UNIX_EPOCH;
use std::{fs, thread};

use anyhow::{Context, bail, ensure};
use bytes::Bytes;
use quorumline_api::{BackupRequest, BackupResponse, Code, Error, RemainsResponse, StoreEnd};
use quorumline_disk::RealDisk;
use quorumline_engine::Handle;
use quorumline_replica::consensus::{Checkpoint, Remains};
use quorumline_setup::config::Config;
use quorumline_setup::{Guesses, first_position, store_limits};
use quorumline_state::{Cause, History};
use quorumline_store::{Export, Limits, Origin, Store, write_guesses};
use tokio::sync::mpsc::error::TrySendError;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};
use tokio_stream::wrappers::ReceiverStream;
use tonic::Status;

use crate::limits::{BACKUP_CHUNK_BYTES, BACKUP_POLL_INTERVAL, BACKUPS_MAX, REMAINS_QUEUED_MAX};

pub type Chunks = ReceiverStream<Result<BackupResponse, Status>>;

/// The folder, within the data folder, in which a backup is extended by what only the WAL has.
const DRAFT: &str = "backup.draft";
const NO_ROOM_FOR_DRAFT: &str = "this replica's last appends are only in its write-ahead log, and adding them takes a second \
    copy of its store. Make room for that, or add `--partial`, which takes a backup without them";
const WRONG_CLOCK: &str = "this replica's last appends are only in its write-ahead log, and get their positions from its \
    clock, which cannot be right. Set the clock, or add `--partial`, which takes a backup without them";

#[derive(Clone)]
pub struct Backups {
    engine: Handle,
    turns: Arc<Semaphore>,
    draft: PathBuf,
    limits: Limits,
}

impl Backups {
    pub fn new(engine: Handle, config: &Config) -> Self {
        let (draft, limits) = (config.data_dir.join(DRAFT), store_limits(config.storage.retained_bytes));
        // A crash may have left one, which no purge would reach.
        _ = fs::remove_dir_all(&draft);
        Self { engine, turns: Arc::new(Semaphore::new(BACKUPS_MAX)), draft, limits }
    }

    pub fn take_turn(&self) -> Result<OwnedSemaphorePermit, Error> {
        take_turn(&self.turns)
    }

    /// `verified` says why the data may not be this cluster's present data, if that is so and the caller minds.
    pub fn start(&self, request: BackupRequest, verified: Result<(), Error>) -> Result<Chunks, Error> {
        let turn = self.take_turn()?;
        let (sender, receiver) = mpsc::channel(4);
        let this = self.clone();
        tokio::task::spawn_blocking(move || {
            let out = BufWriter::with_capacity(BACKUP_CHUNK_BYTES, ChunkWriter(&sender, this.engine.store()));
            if let Err(error) = this.export(request, verified, out) {
                let error = format!("{error:#}");
                tracing::warn!(%error, "a backup failed");
                let _ = sender.blocking_send(Err(Error::new(Code::Unavailable, error).into()));
            }
            drop(turn);
        });
        Ok(ReceiverStream::new(receiver))
    }

    /// Streams the records that the replica holds beyond its store.
    pub fn start_remains(&self) -> Result<ReceiverStream<Result<RemainsResponse, Status>>, Error> {
        let (engine, turn) = (self.engine.clone(), self.take_turn()?);
        let (sender, receiver) = mpsc::channel(REMAINS_QUEUED_MAX);
        tokio::task::spawn_blocking(move || {
            let send = |part| sender.blocking_send(Ok(part)).ok().context("the client left");
            if let Err(error) = send_remains(&engine, send) {
                _ = sender.blocking_send(Err(Error::new(Code::Unavailable, format!("{error:#}")).into()));
            }
            drop(turn);
        });
        Ok(ReceiverStream::new(receiver))
    }

    fn export(
        &self,
        request: BackupRequest,
        verified: Result<(), Error>,
        mut out: impl Write,
    ) -> anyhow::Result<()> {
        let (export, stored) = start_export(self.engine.store(), request.partial, verified)?;
        let history = self.engine.store().with_machine(|it| it.history_at(export.head().position))?.id;
        self.write(request, &export, &stored, &mut out)?;
        Ok(Origin { cluster: self.engine.cluster_name().into(), history }.write(out)?)
    }

    fn write(
        &self,
        request: BackupRequest,
        export: &Export,
        stored: &Checkpoint,
        mut out: impl Write,
    ) -> anyhow::Result<()> {
        let slots = if request.stale && request.unverified {
            self.engine.salvage(stored)
        } else {
            Default::default()
        };
        if slots.iter().all(Vec::is_empty) {
            return Ok(export.write(out)?);
        }
        let disk = RealDisk::lock(&self.draft).map(Arc::new).map_err(anyhow::Error::from);
        // Keep the lock until the folder is gone.
        let held = disk.as_ref().ok().cloned();
        let written = match disk.and_then(|disk| self.extend(export, &slots, disk)) {
            Ok((extended, Guesses { lines, .. })) => {
                extended.export(&mut out).and_then(|_| write_guesses(out, &lines)).map_err(Into::into)
            }
            Err(_) if request.partial => export.write(out).map_err(Into::into),
            Err(error) if error.downcast_ref() == Some(&WRONG_CLOCK) => Err(error),
            Err(error) => Err(error.context(NO_ROOM_FOR_DRAFT)),
        };
        held.inspect(|_| _ = fs::remove_dir_all(&self.draft));
        written
    }

    /// A copy of the store that has applied these slots too. Not all are known to be decided, so the store itself must not.
    /// The lost majority may have given the next positions to other entries, so the guessed ones come after a jump.
    fn extend(
        &self,
        export: &Export,
        [decided, guessed]: &[Vec<Vec<Bytes>>; 2],
        disk: Arc<RealDisk>,
    ) -> anyhow::Result<(Store, Guesses)> {
        let ((reader, writer), head) = (io::pipe()?, export.head());
        let copy = thread::scope(|scope| {
            scope.spawn(|| export.write(BufWriter::new(writer)));
            Store::import(disk, self.limits, BufReader::new(reader), head.slot, head.checkpoint.clone())
        })?;
        let apply =
            |commands: &Vec<Bytes>| copy.apply(copy.head().slot + 1, None, head.checkpoint.clone(), commands);
        decided.iter().try_for_each(|commands| apply(commands).map(drop))?;
        let mut guesses = Guesses::default();
        if guessed.is_empty() {
            return Ok((copy, guesses));
        }
        let (decided_through, now) = (copy.head().position, UNIX_EPOCH.elapsed().unwrap_or_default());
        let first = first_position(decided_through, now, None).ok().context(WRONG_CLOCK)?;
        let cause = Cause::Guess { first_position: first };
        copy.begin_history(History { id: rand::random(), began_at_micros: first }, cause, None)?;
        for commands in guessed {
            guesses.add(commands, apply(commands)?);
        }
        tracing::warn!(
            decided_through,
            first,
            position = copy.head().position,
            "the backup goes on with what the write-ahead log holds, in its likeliest order: no majority can confirm that"
        );
        Ok((copy, guesses))
    }
}

/// The store's end comes last, so that a slot which is decided meanwhile is in the records or before that end.
fn send_remains(engine: &Handle, send: impl Fn(RemainsResponse) -> anyhow::Result<()>) -> anyhow::Result<()> {
    let stored = Checkpoint::decode(&engine.store().head().checkpoint)?;
    for records in engine.records()? {
        let mut needed = records?.into_iter().filter(|record| Remains::needs(&stored, record));
        needed.try_for_each(|record| send(RemainsResponse { record, end: None }))?;
    }
    // It is read first, so that it covers no batch beyond the position.
    let checkpoint = engine.store().head().checkpoint;
    let end = engine.store().with_machine(|machine| {
        let position = machine.position();
        let epoch = machine.epoch_at(position).map(|it| it.name);
        StoreEnd { position, epoch, history: machine.history().id, checkpoint }
    })?;
    send(RemainsResponse { end: Some(end), ..Default::default() })
}

pub fn take_turn(turns: &Arc<Semaphore>) -> Result<OwnedSemaphorePermit, Error> {
    let busy = |_| Error::new(Code::Busy, "this replica is taking other backups: use another replica");
    turns.clone().try_acquire_owned().map_err(busy)
}

/// Judges the very instant that is to be written, since a catch-up can open a gap in the log at any time.
pub fn start_export(
    store: &Store,
    may_be_partial: bool,
    verified: Result<(), Error>,
) -> anyhow::Result<(Export, Checkpoint)> {
    let export = store.start_export()?;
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

/// Sends a part of an export, once the client has room for it.
pub fn send_exported<T>(sender: &mpsc::Sender<Result<T, Status>>, store: &Store, part: T) -> io::Result<()> {
    loop {
        if store.are_exports_in_the_way() {
            return Err(io::Error::other(
                "it kept deleted data on a disk that is nearly full; take it again",
            ));
        }
        match sender.try_reserve() {
            Ok(permit) => break permit.send(Ok(part)),
            Err(TrySendError::Closed(())) => return Err(io::Error::other("the client left")),
            Err(TrySendError::Full(())) => std::thread::sleep(BACKUP_POLL_INTERVAL),
        }
    }
    Ok(())
}

struct ChunkWriter<'a>(&'a mpsc::Sender<Result<BackupResponse, Status>>, &'a Store);

impl Write for ChunkWriter<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let length = bytes.len().min(BACKUP_CHUNK_BYTES);
        let chunk = Bytes::copy_from_slice(&bytes[..length]);
        send_exported(self.0, self.1, BackupResponse { chunk }).map(|()| length)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
