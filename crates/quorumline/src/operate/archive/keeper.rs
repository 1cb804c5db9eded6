//! What the tasks of `backup --follow` share, and the one that takes snapshots and prunes.

use std::cell::RefCell;
use std::io::{self, Write};
use std::sync::OnceLock;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail, ensure};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use quorumline_api::{ArchiveRequest, ArchiveResponse, Code};
use quorumline_archive::{Catalog, Job, Kind, Listed, Name};
use quorumline_client::Client;
use tokio::sync::Notify;
use tokio::time::{sleep, sleep_until, timeout};
use tonic::Streaming;

use super::bucket::Bucket;
use super::health::{Health, now_ms};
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
    pub job: RefCell<Job>,
    pub prunes: bool,
    pub survey_interval: Duration,
    pub began: Instant,
    /// Wakes the task that takes snapshots.
    pub wants_snapshot: Notify,
    /// Wakes the task that prunes a destination which takes nothing more.
    pub wants_room: Notify,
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

/// The end of a path shows which keys decrypt the piece.
pub fn ending(recipients: Option<&Recipients>) -> String {
    recipients.map_or(".plain".into(), |it| format!(".{:08x}.age", it.tag()))
}

impl Keeper {
    /// Tells the job something, and then shows what it knows.
    pub fn tell<T>(&self, tell: impl FnOnce(&mut Job) -> T) -> T {
        let job = &mut *self.job.borrow_mut();
        let answer = tell(job);
        self.health.complete_at.set((job.complete_at_ms / 1000) as i64);
        self.health.position.set(job.position as i64);
        for end in job.take_holes() {
            tracing::error!("the archive has a hole from {end} until its next snapshot");
            self.health.hole_at.set((now_ms() / 1000) as i64);
        }
        answer
    }

    /// Asks the replicas, but for the one at `except`, until one begins to answer. A replica does so only once it is current, so
    /// another is asked too whenever the last is slow.
    pub async fn call(&self, snapshot: bool, after: Vec<String>, except: Option<&str>) -> Result<Call> {
        let client = self.target.connect().await?;
        let request = ArchiveRequest { cluster: self.cluster.get().copied().unwrap_or(0), snapshot, after };
        let ask = async |source: Source| {
            let open = async {
                let mut rest = source.remote.cluster().archive(request.clone()).await?.into_inner();
                Ok::<_, tonic::Status>(rest.message().await?.map(|first| (first, rest)))
            };
            (timeout(self.target.timeout, open).await, source)
        };
        let (mut sources, mut codes) = (Sources::ask(&client, &self.target), Vec::new());
        let (mut calls, mut held_back) = (FuturesUnordered::new(), Vec::new());
        let (mut has_asked_all, mut next_at, mut give_up_at) = (false, Instant::now(), None);
        while !has_asked_all || !calls.is_empty() || !held_back.is_empty() {
            if has_asked_all && calls.is_empty() {
                calls.push(ask(held_back.remove(0)));
            }
            let next = async {
                sleep_until(next_at.into()).await;
                sources.next().await
            };
            let (answer, source) = tokio::select! {
                Some(answered) = calls.next() => answered,
                next = next, if !has_asked_all => {
                    match next {
                        Some(source) if Some(&source.address[..]) == except => {}
                        // A snapshot with less of the log is worth taking only if there is no other.
                        Some(source) if snapshot && is_short(&source) => held_back.push(source),
                        Some(source) => {
                            calls.push(ask(source));
                            next_at = Instant::now() + HEDGE_AFTER;
                        }
                        None => has_asked_all = true,
                    }
                    continue;
                }
                () = sleep_until(give_up_at.unwrap_or(next_at).into()), if give_up_at.is_some() => {
                    sources.failures.push(anyhow!("another replica gave no answer in time"));
                    break;
                }
            };
            let failure = match answer {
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
            // A hole grows for as long as this waits.
            next_at = Instant::now();
            give_up_at = give_up_at.or(codes.contains(&Code::Trimmed).then_some(next_at + LATE_ANSWER_MAX));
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
        Ok((name, format!("{name}.{:08x}{}", rand::random::<u32>(), ending(self.recipients.as_ref()))))
    }

    pub fn warn(&self, what: &str, error: &anyhow::Error) {
        self.health.warn(what, &format!("{error:#}"));
    }

    pub async fn keep_snapshots(&self) -> ! {
        loop {
            let began = Instant::now();
            match self.take_snapshot_if_due().await {
                Ok(()) => _ = timeout(self.survey_interval, self.wants_snapshot.notified()).await,
                Err(error) => {
                    self.warn("cannot take a snapshot", &error);
                    sleep(began.elapsed().clamp(RETRY_DELAY, SURVEY_INTERVAL)).await;
                }
            }
        }
    }

    /// A destination that refuses pieces may be full, and then no new snapshot would ever lead to pruning.
    pub async fn make_room(&self) -> ! {
        loop {
            self.wants_room.notified().await;
            self.prune(None).await;
            sleep(self.survey_interval).await;
        }
    }

    async fn take_snapshot_if_due(&self) -> Result<()> {
        let Some(stored) = self.tell(|job| job.stored()) else { return Ok(()) };
        let lacks_pieces = |catalog: &Catalog| self.tell(|job| job.lacks_pieces(catalog, stored));
        let mut catalog = self.bucket.list_recent().await?;
        // Another process may have pruned in the middle of that listing.
        if lacks_pieces(&catalog) {
            catalog = self.bucket.list_recent().await?;
        }
        if lacks_pieces(&catalog) {
            tracing::error!(
                "pieces are missing from the archive, which cannot restore {stored}: taking a snapshot"
            );
            self.tell(|job| job.handle_missing(&catalog, stored));
        }
        self.health.snapshot_at.set(catalog.snapshots.last().map_or(0, |it| it.stored_at_ms / 1000) as i64);
        if self.tell(|job| job.is_snapshot_due(&catalog, now_ms())) {
            drop(catalog);
            let began = Instant::now();
            let path = self.take_snapshot().await?;
            self.prune(Some(&path)).await;
            // A backup that cannot keep up has one hole after another, and must not keep a replica exporting all the time.
            sleep(began.elapsed().min(SURVEY_INTERVAL)).await;
        }
        match self.bucket.verified_at_ms().await {
            Ok(ms) => _ = self.health.verified_at.set((ms.unwrap_or(0) / 1000) as i64),
            Err(error) => self.warn("cannot tell when the archive was verified", &error),
        }
        Ok(())
    }

    async fn take_snapshot(&self) -> Result<String> {
        let Call { source, first, mut rest, _client } = self.call(true, Vec::new(), None).await?;
        let next = async |rest: &mut Streaming<_>| source.remote.answer(rest.message()).await;
        let (mut response, mut restrictions) = (first, self.encrypt(Vec::new())?);
        while response.name.is_empty() {
            restrictions.write(&response.chunk)?;
            response = next(&mut rest).await?.context("the replica sent no snapshot")?;
        }
        let (name, path) = self.path_for(&response.name)?;
        self.tell(|job| job.handle_fetched(&name));
        let refused = |_: &_| self.wants_room.notify_one();
        self.bucket.put(&path, restrictions.finish()?.into()).await.inspect_err(refused)?;

        let (name, path) = self.path_for(&next(&mut rest).await?.unwrap_or_default().name)?;
        let (mut upload, encrypted) =
            (self.bucket.upload(&path, source.status.disk_bytes), RefCell::default());
        let mut piece = self.encrypt(Shared(&encrypted))?;
        while let Some(ArchiveResponse { chunk, .. }) = next(&mut rest).await? {
            piece.write(&chunk)?;
            upload.write(encrypted.take().into()).await.inspect_err(refused)?;
            // Encrypting must not keep the log's tasks waiting.
            tokio::task::yield_now().await;
        }
        piece.finish()?;
        upload.write(encrypted.take().into()).await.inspect_err(refused)?;
        upload.finish().await.inspect_err(refused)?;
        self.health.snapshot_at.set((now_ms() / 1000) as i64);
        self.tell(|job| job.handle_stored(&name));
        tracing::info!(from = source.status.name, "stored a snapshot of {}", name.end);
        if is_short(&source) {
            tracing::warn!(
                from = source.status.name,
                "that replica is short of disk, so the snapshot lacks some of the older log or values"
            );
        }
        Ok(path)
    }

    pub async fn prune(&self, own: Option<&str>) {
        self.bucket.delete_abandoned();
        let prune = async {
            let catalog = self.bucket.list().await?;
            let expired =
                self.tell(|job| job.expired(&catalog, own, self.began.elapsed().as_millis() as u64));
            let (snapshots, rest): (Vec<&Listed>, Vec<_>) =
                expired.into_iter().partition(|it| it.name.kind == Kind::Snapshot);
            self.bucket.delete(&snapshots).await?;
            self.bucket.delete(&rest).await?;
            tracing::info!(snapshots = snapshots.len(), other_pieces = rest.len(), "pruned the archive");
            Ok(())
        };
        if self.prunes {
            prune.await.unwrap_or_else(|error| self.warn("cannot prune the archive", &error));
        }
    }
}

fn is_short(source: &Source) -> bool {
    source.status.short_log || source.status.short_history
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
