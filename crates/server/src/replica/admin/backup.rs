//! Streams the Store's export to a client, no faster than the client takes it.

use std::io::{self, BufWriter, Write};
use std::sync::Arc;

use anyhow::{bail, ensure};
use bytes::Bytes;
use quorumline_api::{BackupResponse, Code, Error};
use quorumline_replica::consensus::Checkpoint;
use quorumline_storage::store::Store;
use tokio::sync::mpsc::error::TrySendError;
use tokio::sync::{Semaphore, mpsc};
use tokio_stream::wrappers::ReceiverStream;
use tonic::Status;

use crate::limits::{BACKUP_CHUNK_BYTES, BACKUP_POLL_INTERVAL, BACKUPS_MAX};

pub type Chunks = ReceiverStream<Result<BackupResponse, Status>>;

pub struct Backups {
    store: Store,
    turns: Arc<Semaphore>,
}

impl Backups {
    pub fn new(store: Store) -> Self {
        Self { store, turns: Arc::new(Semaphore::new(BACKUPS_MAX)) }
    }

    /// `verified` says why the data may not be this cluster's present data, if that is so and the caller minds.
    pub fn start(&self, allows_partial: bool, verified: Result<(), Error>) -> Result<Chunks, Error> {
        let turn = (self.turns.clone().try_acquire_owned()).map_err(|_| {
            Error::new(Code::Busy, "this replica is taking other backups: use another replica")
        })?;
        let (sender, receiver) = mpsc::channel(4);
        let store = self.store.clone();
        tokio::task::spawn_blocking(move || {
            let out = BufWriter::with_capacity(BACKUP_CHUNK_BYTES, ChunkWriter(&sender, &store));
            if let Err(error) = export(&store, allows_partial, verified, out) {
                tracing::warn!(%error, "a backup failed");
                let _ = sender.blocking_send(Err(Error::new(Code::Unavailable, error.to_string()).into()));
            }
            drop(turn);
        });
        Ok(ReceiverStream::new(receiver))
    }
}

/// Judges the very instant that it writes, since a catch-up can open a gap in the log at any time.
fn export(
    store: &Store,
    allows_partial: bool,
    verified: Result<(), Error>,
    out: impl Write,
) -> anyhow::Result<()> {
    let export = store.start_export()?;
    ensure!(
        Checkpoint::decode(&export.head().checkpoint)?.is_known(),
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
        allows_partial || !contents.is_partial(),
        "this replica is still fetching the log between positions {} and {}: use another replica, or wait. If \
         no other has that part, `--partial` takes a backup without it",
        contents.retained_from,
        contents.first - 1
    );
    Ok(export.write(out)?)
}

struct ChunkWriter<'a>(&'a mpsc::Sender<Result<BackupResponse, Status>>, &'a Store);

impl Write for ChunkWriter<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let length = bytes.len().min(BACKUP_CHUNK_BYTES);
        let chunk = Bytes::copy_from_slice(&bytes[..length]);
        loop {
            if self.1.are_exports_in_the_way() {
                return Err(io::Error::other(
                    "it kept deleted data on a disk that is nearly full; take it again",
                ));
            }
            match self.0.try_reserve() {
                Ok(permit) => break permit.send(Ok(BackupResponse { chunk })),
                Err(TrySendError::Closed(())) => return Err(io::Error::other("the client left")),
                Err(TrySendError::Full(())) => std::thread::sleep(BACKUP_POLL_INTERVAL),
            }
        }
        Ok(length)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
