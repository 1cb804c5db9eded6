//! `quorumline backup --follow`.
//!
//! One task fetches log pieces from a replica and encrypts them, and a second stores them in order. A bounded queue between
//! the two rides out an outage of the destination. A third task takes snapshots. The process keeps no state of its own:
//! the archive's listing says where to go on.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use clap::Args;
use quorumline_api::{ArchiveProgress, ArchiveResponse};
use quorumline_archive::{Catalog, Job, Kind, Name, Point, Settings, Start};
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::{Semaphore, SemaphorePermit, mpsc};
use tokio::time::{Instant, sleep, timeout};

use super::bucket::{Bucket, Full};
use super::health::{Health, now_ms};
use super::keeper::{Call, Gone, Hopeless, Keeper, ending};
use super::limits::*;
use crate::client::Target;
use crate::operate::backup_key::Recipients;
use crate::operate::remote::{explain, is_denial};
use crate::operate::serve::{Logging, as_daemon};
use crate::runtime::block_on;

#[derive(Args)]
#[command(next_help_heading = "Continuous backup")]
pub struct Options {
    /// Keep adding snapshots and the log to an archive, which is a folder or s3://BUCKET/PREFIX.
    #[arg(long, conflicts_with_all = ["stale", "partial"])]
    pub follow: bool,
    /// A file with the public keys to encrypt to, from `quorumline backup-key --public`. It takes the place of --key.
    #[arg(long, value_name = "FILE", requires = "follow")]
    pub public_key: Option<PathBuf>,
    /// Delete what is not needed to restore this much of the past, such as 14d [default: delete nothing]
    #[arg(long, value_name = "DURATION", value_parser = quorumline_setup::parse_duration, requires = "follow")]
    keep: Option<Duration>,
    /// The longest time between two snapshots. A busy cluster gets them more often [default: 1d, or --keep if that is less]
    #[arg(long, value_name = "DURATION", value_parser = quorumline_setup::parse_duration, requires = "follow")]
    snapshot_every: Option<Duration>,
    /// Serve Prometheus's metrics at this address, under /metrics and without TLS. /ready succeeds once a piece is stored.
    #[arg(long, value_name = "IP:PORT", requires = "follow")]
    metrics: Option<SocketAddr>,
    #[command(flatten)]
    logging: Logging,
}

const SNAPSHOT_EVERY_DEFAULT: Duration = Duration::from_secs(86_400);

pub fn run(path: &Path, options: &Options, recipients: Option<Recipients>, target: Target) -> Result<()> {
    ensure!(path != Path::new("-"), "--follow needs a folder or s3://BUCKET/PREFIX");
    as_daemon(&options.logging, || {
        block_on(async {
            let (mut terminate, mut interrupt) =
                (signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?);
            tokio::select! {
                failed = follow(path, options, recipients, target) => failed,
                _ = terminate.recv() => Ok(()),
                _ = interrupt.recv() => Ok(()),
            }
        })
    })
}

async fn follow(
    path: &Path,
    options: &Options,
    recipients: Option<Recipients>,
    target: Target,
) -> Result<()> {
    let Options { keep, snapshot_every, metrics, .. } = *options;
    let health = Health::default();
    let counted = health.clone();
    let bucket = Bucket::create(path, Arc::new(move |what, cause| counted.warn(what, cause)))?;
    let snapshot_every = snapshot_every.unwrap_or(SNAPSHOT_EVERY_DEFAULT.min(keep.unwrap_or(Duration::MAX)));
    let ms = |time: Duration| time.as_millis().try_into().unwrap_or(u64::MAX);
    let settings = Settings {
        keep_ms: keep.map(ms),
        snapshot_every_ms: ms(snapshot_every),
        ending: ending(recipients.as_ref()),
    };
    let catalog = bucket.list_recent().await?;
    let keeper = &Keeper {
        bucket,
        target,
        recipients,
        health,
        cluster: catalog.cluster().map_or_else(Default::default, Into::into),
        job: Job::new(settings, &catalog).into(),
        prunes: keep.is_some(),
        survey_interval: SURVEY_INTERVAL.min(snapshot_every / 2).max(RETRY_DELAY),
        began: std::time::Instant::now(),
        wants_snapshot: Default::default(),
        wants_room: Default::default(),
    };
    drop(catalog);
    keeper.tell(|_| {});
    if let Some(address) = metrics {
        keeper.health.serve(address).await?;
    }
    let room = &Semaphore::new(QUEUED_BYTES_MAX);
    let (queue, queued) = mpsc::unbounded_channel();
    tokio::select! {
        failed = Fetcher { keeper, queue, room }.run() => failed,
        failed = store(keeper, queued) => failed,
        never = keeper.keep_snapshots() => never,
        never = keeper.make_room() => never,
    }
}

enum Item {
    Start(Start),
    Piece { name: Name, path: String, bytes: Bytes },
}

type Queued<'a> = (Item, SemaphorePermit<'a>);

struct Fetcher<'a> {
    keeper: &'a Keeper,
    /// `room` bounds it.
    queue: mpsc::UnboundedSender<Queued<'a>>,
    room: &'a Semaphore,
}

/// A replica's stream of the log.
struct Stream {
    call: Call,
    called_at_ms: u64,
    /// The certificate that the call was made with.
    certificate: Option<String>,
}

impl Fetcher<'_> {
    async fn run(self) -> Result<()> {
        let keeper = self.keeper;
        loop {
            let began = Instant::now();
            let Err(error) = self.fetch().await;
            if error.is::<Hopeless>() || is_denial(&error) {
                return Err(error);
            }
            match error
                .downcast_ref::<Gone>()
                .map(|gone| keeper.tell(|job| job.handle_trimmed(gone.is_certain)))
            {
                Some(Some(position)) => {
                    let listed = timeout(COVER_TIMEOUT, keeper.bucket.list_kind(Kind::Log, position)).await;
                    let log = listed.ok().and_then(|pieces| Catalog::new(pieces.ok()?).ok());
                    keeper.tell(|job| job.handle_gone(&log.unwrap_or_default()));
                    continue;
                }
                Some(None) => {}
                None => keeper.tell(Job::handle_failure),
            }
            keeper.warn("cannot fetch the log", &error);
            tokio::time::sleep_until(began + RETRY_DELAY).await;
        }
    }

    fn certificate(&self) -> Result<Option<String>> {
        Ok(self.keeper.target.credentials()?.map(|it| it.certificate))
    }

    async fn call(&self, except: Option<&str>) -> Result<Stream> {
        let (called_at_ms, certificate) = (now_ms(), self.certificate()?);
        let after = self.keeper.tell(|job| job.resume_from().iter().map(Point::encode).collect());
        Ok(Stream { call: self.keeper.call(false, after, except).await?, called_at_ms, certificate })
    }

    /// Queues pieces for as long as some replica sends them without a break.
    async fn fetch(&self) -> Result<std::convert::Infallible> {
        let mut stream = self.call(None).await?;
        loop {
            stream = self.read(&mut stream).await?;
        }
    }

    /// Returns a better stream: one with a renewed certificate, or from a replica that does not lag.
    async fn read(&self, Stream { call, called_at_ms, certificate }: &mut Stream) -> Result<Stream> {
        let (keeper, Call { source, first, rest, .. }) = (self.keeper, call);
        let start = Point::decode(&first.start).context("the replica did not say where its log starts")?;
        tracing::info!(from = source.status.name, "backing up the log after {start}");
        self.push(Item::Start(keeper.tell(|job| job.handle_start(start)))).await;

        let mut pieces = [keeper.encrypt(Vec::new())?, keeper.encrypt(Vec::new())?];
        let (mut is_amid_piece, mut pause) = (false, LAG_MAX);
        let (mut considered_at, mut reported_at) = (Instant::now(), Instant::now());
        loop {
            if !is_amid_piece && considered_at.elapsed() >= pause {
                let is_renewed = self.certificate().is_ok_and(|present| present != *certificate);
                if is_renewed || reported_at.elapsed() >= LAG_MAX {
                    let other = self.call(Some(&source.address[..]).filter(|_| !is_renewed));
                    match timeout(if is_renewed { keeper.target.timeout } else { LATE_ANSWER_MAX }, other)
                        .await
                    {
                        Ok(Ok(better)) => return Ok(better),
                        Ok(Err(error)) if is_renewed => {
                            keeper.warn("cannot use the renewed certificate", &error)
                        }
                        _ => {}
                    }
                    (considered_at, pause) = (Instant::now(), SURVEY_INTERVAL.min(2 * pause));
                } else {
                    (considered_at, pause) = (Instant::now(), RETRY_DELAY);
                }
            }
            let Ok(next) = timeout(keeper.tell(|job| job.patience()), rest.message()).await else {
                keeper.tell(Job::handle_silence);
                bail!("{} is silent, or hears from no majority", source.address);
            };
            let next = next.map_err(explain).with_context(|| source.address.clone())?;
            let ArchiveResponse { chunk, name, restrictions, progress, .. } =
                next.context("the replica has stopped")?;
            let piece = &mut pieces[usize::from(restrictions)];
            piece.write(&chunk)?;
            is_amid_piece |= !restrictions && !chunk.is_empty();
            if let Some(ArchiveProgress { slot, elapsed_ms }) = progress {
                reported_at = Instant::now();
                keeper.tell(|job| job.handle_report(slot, called_at_ms.saturating_add(elapsed_ms)));
            }
            if !name.is_empty() {
                let (name, path) = keeper.path_for(&name)?;
                let bytes = std::mem::replace(piece, keeper.encrypt(Vec::new())?).finish()?.into();
                self.push(Item::Piece { name, path, bytes }).await;
                keeper.tell(|job| job.handle_fetched(&name));
                is_amid_piece &= restrictions;
            }
        }
    }

    async fn push(&self, item: Item) {
        let bytes = if let Item::Piece { bytes, .. } = &item { bytes.len() } else { 0 };
        let permit =
            self.room.acquire_many(bytes.clamp(QUEUED_PIECE_BYTES_MIN, QUEUED_BYTES_MAX) as u32).await;
        _ = self.queue.send((item, permit.expect("nobody closes it")));
    }
}

/// A destination that refuses the very first piece is taken for a mistake, unless it is full. Not every server says
/// so, and so it is pruned and asked again first. Any later failure is an outage.
async fn store(keeper: &Keeper, mut queued: mpsc::UnboundedReceiver<Queued<'_>>) -> Result<()> {
    while let Some((item, _permit)) = queued.recv().await {
        match item {
            Item::Start(start) => {
                keeper.tell(|job| job.handle_begun(start));
                keeper.wants_snapshot.notify_one();
            }
            Item::Piece { name, path, bytes } => {
                let mut may_prune = keeper.prunes;
                while let Err(error) = keeper.bucket.put(&path, bytes.clone()).await {
                    if !keeper.health.is_ready.load(Relaxed) && !error.is::<Full>() {
                        if !std::mem::take(&mut may_prune) {
                            return Err(error);
                        }
                        keeper.prune(None).await;
                        continue;
                    }
                    keeper.warn("cannot store a piece", &error);
                    keeper.wants_room.notify_one();
                    sleep(RETRY_DELAY).await;
                }
                keeper.health.is_ready.store(true, Relaxed);
                keeper.tell(|job| job.handle_stored(&name));
            }
        }
    }
    Ok(())
}
