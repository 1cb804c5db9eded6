//! What the tasks of `backup --follow` share, and the one that takes snapshots and prunes.

use std::cell::RefCell;
use std::io::{self, Write};
use std::sync::OnceLock;
use std::time::{Duration, Instant, UNIX_EPOCH};

use anyhow::{Context, Result, anyhow, bail, ensure};
use quorumline_api::{ArchiveRequest, ArchiveResponse, Code};
use quorumline_archive::{Catalog, Kind, Listed, Name};
use quorumline_client::Client;
use tokio::time::{sleep, timeout};
use tonic::Streaming;

use super::bucket::Bucket;
use super::health::Health;
use super::limits::*;
use crate::client::Target;
use crate::operate::backup_key::{Recipients, Sink};
use crate::operate::remote::{explain, is_denial};
use crate::operate::sources::{Source, Sources};

pub struct Keeper {
    pub bucket: Bucket,
    pub target: Target,
    pub recipients: Option<Recipients>,
    pub health: Health,
    /// The cluster whose archive it is, once that is known.
    pub cluster: OnceLock<u64>,
    pub keep: Option<Duration>,
    pub snapshot_every: Duration,
}

/// A replica's stream of pieces.
pub struct Call {
    pub source: Source,
    pub first: ArchiveResponse,
    pub rest: Streaming<ArchiveResponse>,
    _client: Client,
}

/// No replica that answers has the slots that were asked for.
#[derive(Debug, thiserror::Error)]
#[error("no replica gave the slots that follow the archive's end: {causes}")]
pub struct Gone {
    causes: String,
    /// Otherwise some endpoint did not say so, and may have them.
    pub is_certain: bool,
}

/// An error that no retry mends.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct Hopeless(String);

impl Keeper {
    /// Tries the replicas until one begins to answer.
    pub async fn call(&self, snapshot: bool, after: Vec<String>) -> Result<Call> {
        let client = self.target.connect().await?;
        let request = ArchiveRequest { cluster: self.cluster.get().copied().unwrap_or(0), snapshot, after };
        let (mut sources, mut codes) = (Sources::ask(&client, &self.target), Vec::new());
        while let Some(source) = sources.next().await {
            let open = async {
                let mut rest = source.remote.cluster().archive(request.clone()).await?.into_inner();
                Ok::<_, tonic::Status>(rest.message().await?.map(|first| (first, rest)))
            };
            let failure = match timeout(self.target.timeout, open).await {
                Ok(Ok(Some((first, rest)))) => return Ok(Call { source, first, rest, _client: client }),
                Ok(Err(status)) if status.code() == tonic::Code::Unimplemented => {
                    anyhow!("its release has no continuous backups")
                }
                Ok(Err(status)) => {
                    codes.push(quorumline_api::Error::from(status.clone()).code());
                    explain(status)
                }
                Ok(Ok(None)) | Err(_) => anyhow!("it gave no answer in time"),
            };
            sources.failures.push(failure.context(source.address));
        }
        let causes = Vec::from_iter(sources.failures.iter().map(|error| format!("{error:#}"))).join("; ");
        if codes.contains(&Code::Trimmed) {
            let count = codes.iter().filter(|code| **code == Code::Trimmed).count();
            bail!(Gone { causes, is_certain: count == sources.failures.len() });
        } else if sources.failures.iter().any(is_denial) {
            bail!(quorumline_client::Error::Denied(causes));
        } else if codes.contains(&Code::WrongCluster) {
            bail!(Hopeless(format!(
                "cannot add to {}: {causes}. Give each cluster its own destination",
                self.bucket
            )));
        }
        bail!("no replica gave a backup: {causes}")
    }

    pub fn encrypt<W: Write>(&self, out: W) -> Result<Sink<W>> {
        Ok(Sink::start(out, self.recipients.as_ref().map(Recipients::encryptor).transpose()?)?)
    }

    /// Reads a piece's name, and gives the path under which to store it. No other process uses that path.
    pub fn path_for(&self, name: &str) -> Result<(Name, String)> {
        let (name, _) = Name::parse(name)?.context("the replica sent no piece's name")?;
        ensure!(
            *self.cluster.get_or_init(|| name.cluster) == name.cluster,
            "the replica is another cluster's"
        );
        Ok((name, format!("{name}.{:08x}{}", rand::random::<u32>(), self.ending())))
    }

    /// The end of a path shows which keys decrypt the piece.
    fn ending(&self) -> String {
        self.recipients.as_ref().map_or(".plain".into(), |it| format!(".{:08x}.age", it.tag()))
    }

    pub fn warn(&self, what: &str, error: &anyhow::Error) {
        self.health.failures.inc();
        tracing::warn!(error = format!("{error:#}"), "{what}");
    }

    pub async fn keep_snapshots(&self) -> ! {
        let interval = SURVEY_INTERVAL.min(self.snapshot_every / 2).max(RETRY_DELAY);
        loop {
            let began = Instant::now();
            match self.take_snapshot_if_due().await {
                Ok(()) => _ = timeout(interval, self.health.wants_snapshot.notified()).await,
                Err(error) => {
                    self.warn("cannot take a snapshot", &error);
                    sleep(began.elapsed().clamp(RETRY_DELAY, SURVEY_INTERVAL)).await;
                }
            }
        }
    }

    async fn take_snapshot_if_due(&self) -> Result<()> {
        let Some(stored) = self.health.stored() else { return Ok(()) };
        let has_hole = |catalog: &Catalog| {
            !self.health.lacks_snapshot()
                && catalog.ends().last().is_none_or(|end| end.order() < stored.order())
        };
        let mut catalog = self.bucket.list_recent().await?;
        // Another process may have pruned in the middle of that listing.
        if has_hole(&catalog) {
            catalog = self.bucket.list_recent().await?;
        }
        if has_hole(&catalog) {
            tracing::error!(
                "pieces are missing from the archive, which cannot restore {stored}: taking a snapshot"
            );
            self.health.handle_missing(stored);
        }
        self.health.snapshot_at.set(catalog.snapshots.last().map_or(0, |it| it.stored_at_ms / 1000) as i64);
        if self.health.lacks_snapshot() || self.is_snapshot_due(&catalog) {
            let began = Instant::now();
            let path = self.take_snapshot().await?;
            if let Err(error) = self.prune(&path).await {
                self.warn("cannot prune the archive", &error);
            }
            // A backup that cannot keep up has one hole after another, and must not keep a replica exporting all the time.
            sleep(began.elapsed().min(SURVEY_INTERVAL)).await;
        }
        match self.bucket.verified_at_ms().await {
            Ok(ms) => _ = self.health.verified_at.set((ms.unwrap_or(0) / 1000) as i64),
            Err(error) => self.warn("cannot tell when the archive was verified", &error),
        }
        Ok(())
    }

    fn is_snapshot_due(&self, catalog: &Catalog) -> bool {
        let Some(last) = catalog.snapshots.last() else { return true };
        let age = (UNIX_EPOCH + Duration::from_millis(last.stored_at_ms)).elapsed().unwrap_or_default();
        let log_bytes: u64 = catalog.log_after(last.name.end).map(|it| it.bytes).sum();
        age >= self.snapshot_every
            || log_bytes >= LOG_BYTES_MIN.max(last.bytes.saturating_mul(LOG_PER_SNAPSHOT))
            || !last.path.ends_with(&self.ending())
    }

    async fn take_snapshot(&self) -> Result<String> {
        let Call { source, first, mut rest, _client } = self.call(true, Vec::new()).await?;
        let next = async |rest: &mut Streaming<_>| source.remote.answer(rest.message()).await;
        let (mut response, mut restrictions) = (first, self.encrypt(Vec::new())?);
        while response.name.is_empty() {
            restrictions.write(&response.chunk)?;
            response = next(&mut rest).await?.context("the replica sent no snapshot")?;
        }
        self.bucket.put(&self.path_for(&response.name)?.1, restrictions.finish()?.into()).await?;

        let (name, path) = self.path_for(&next(&mut rest).await?.unwrap_or_default().name)?;
        let (mut upload, encrypted) =
            (self.bucket.upload(&path, source.status.disk_bytes), RefCell::default());
        let mut piece = self.encrypt(Shared(&encrypted))?;
        while let Some(ArchiveResponse { chunk, .. }) = next(&mut rest).await? {
            piece.write(&chunk)?;
            upload.write(encrypted.take().into()).await?;
            // Encrypting must not keep the log's tasks waiting.
            tokio::task::yield_now().await;
        }
        piece.finish()?;
        upload.write(encrypted.take().into()).await?;
        upload.finish().await?;
        self.health.handle_snapshot(name.end);
        tracing::info!(from = source.status.name, "stored a snapshot of {}", name.end);
        Ok(path)
    }

    /// Only a process that has just stored a snapshot prunes, so a whole backup is left whatever else the listing claims.
    async fn prune(&self, own_path: &str) -> Result<()> {
        self.bucket.delete_abandoned();
        let Some(keep) = self.keep else { return Ok(()) };
        let catalog = self.bucket.list().await?;
        let own = catalog
            .snapshots
            .iter()
            .find(|it| it.path == own_path)
            .context("the new snapshot is not listed")?;
        let expired = catalog.expired(own, keep.as_millis().try_into().unwrap_or(u64::MAX));
        let (snapshots, rest): (Vec<&Listed>, Vec<_>) =
            expired.partition(|it| it.name.kind == Kind::Snapshot);
        // An interruption then leaves no snapshot without its log, which would look like a hole.
        self.bucket.delete(&snapshots).await?;
        self.bucket.delete(&rest).await?;
        tracing::info!(snapshots = snapshots.len(), other_pieces = rest.len(), "pruned the archive");
        Ok(())
    }
}

/// A buffer that can be emptied while the encryption writes to it.
struct Shared<'a>(&'a RefCell<Vec<u8>>);

impl Write for Shared<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.borrow_mut().write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
