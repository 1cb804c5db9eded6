//! `quorumline backup --follow`.
//!
//! One task fetches log pieces from a replica and encrypts them, and a second stores them in order. A bounded queue between
//! the two rides out an outage of the destination. A third task takes snapshots. The process keeps no state of its own:
//! the archive's listing says where to go on.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use clap::Args;
use quorumline_api::{ArchiveProgress, ArchiveResponse};
use quorumline_archive::{Kind, Name, Point};
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::{Semaphore, SemaphorePermit, mpsc};
use tokio::time::{Instant, sleep, timeout};

use super::bucket::Bucket;
use super::health::Health;
use super::keeper::{Call, Gone, Hopeless, Keeper};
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
    /// Serve Prometheus's metrics at this address, under /metrics and without TLS.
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
    let bucket = Bucket::create(path)?;
    let catalog = bucket.list_recent().await?;
    let (ends, cluster) = (catalog.ends(), catalog.cluster().map_or_else(Default::default, Into::into));
    drop(catalog);
    let snapshot_every = snapshot_every.unwrap_or(SNAPSHOT_EVERY_DEFAULT.min(keep.unwrap_or(Duration::MAX)));
    let health = Health::new(ends.last().copied());
    if let Some(address) = metrics {
        health.serve(address).await?;
    }
    let keeper = &Keeper { bucket, target, recipients, health, cluster, keep, snapshot_every };
    let room = &Semaphore::new(QUEUED_BYTES_MAX);
    let (queue, queued) = mpsc::unbounded_channel();
    tokio::select! {
        failed = Fetcher { keeper, queue, room, ends }.run() => failed,
        failed = store(keeper, queued) => failed,
        never = keeper.keep_snapshots() => never,
    }
}

enum Item {
    /// The next log piece starts here, where the archive's log ends.
    Resumed(Point),
    /// It starts here, and follows nothing in the archive.
    Break {
        start: Point,
        is_hole: bool,
    },
    Piece {
        name: Name,
        path: String,
        bytes: Bytes,
    },
}

type Queued<'a> = (Item, SemaphorePermit<'a>);

struct Fetcher<'a> {
    keeper: &'a Keeper,
    /// `room` bounds it.
    queue: mpsc::UnboundedSender<Queued<'a>>,
    room: &'a Semaphore,
    /// Where to go on from, best first.
    ends: Vec<Point>,
}

impl Fetcher<'_> {
    async fn run(mut self) -> Result<()> {
        let (mut is_gone, mut doubts) = (false, 0);
        loop {
            let began = Instant::now();
            let Err(error) = self.fetch(&mut is_gone).await;
            if error.is::<Hopeless>() || is_denial(&error) {
                return Err(error);
            }
            doubts = if error.is::<Gone>() { doubts + 1 } else { 0 };
            if error.downcast_ref().is_some_and(|it: &Gone| it.is_certain || doubts > GONE_RETRIES) {
                is_gone = true;
                continue;
            }
            self.keeper.warn("cannot fetch the log", &error);
            tokio::time::sleep_until(began + RETRY_DELAY).await;
        }
    }

    /// Queues one replica's pieces for as long as it sends them. If the archive's next slots `is_gone`, it starts at the present.
    async fn fetch(&mut self, is_gone: &mut bool) -> Result<std::convert::Infallible> {
        let (keeper, called_at) = (self.keeper, SystemTime::now());
        let after = Vec::from_iter(self.ends.iter().filter(|_| !*is_gone).map(Point::encode));
        let Call { source, first, rest, .. } = &mut keeper.call(false, after).await?;
        let start = Point::decode(&first.start).context("the replica did not say where its log starts")?;
        let lost_from = self.ends.last().filter(|_| *is_gone).copied();
        if let Some(end) = lost_from {
            tracing::error!(
                "the archive has a hole from {end} until its next snapshot: no replica has those slots any more"
            );
        }
        tracing::info!(from = source.status.name, "backing up the log after {start}");
        let is_resumed = !self.ends.is_empty() && !*is_gone;
        let item = if is_resumed { Item::Resumed(start) } else { Item::Break { start, is_hole: *is_gone } };
        (self.ends, *is_gone) = (vec![start], false);
        self.push(item).await;

        let mut pieces = [keeper.encrypt(Vec::new())?, keeper.encrypt(Vec::new())?];
        loop {
            let Ok(next) = timeout(PROGRESS_TIMEOUT, rest.message()).await else {
                bail!("{} is silent, or hears from no majority", source.address);
            };
            let next = next.map_err(explain).with_context(|| source.address.clone())?;
            let ArchiveResponse { chunk, name, restrictions, progress, .. } =
                next.context("the replica has stopped")?;
            let piece = &mut pieces[usize::from(restrictions)];
            piece.write(&chunk)?;
            if let Some(ArchiveProgress { slot, elapsed_ms }) = progress {
                keeper.health.handle_report(slot, called_at + Duration::from_millis(elapsed_ms));
            }
            if !name.is_empty() {
                let (name, path) = keeper.path_for(&name)?;
                let bytes = std::mem::replace(piece, keeper.encrypt(Vec::new())?).finish()?.into();
                self.push(Item::Piece { name, path, bytes }).await;
                if name.kind == Kind::Log {
                    self.ends = vec![name.end];
                }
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

/// A destination that refuses the very first piece is taken for a mistake. Any later failure is an outage.
async fn store(keeper: &Keeper, mut queued: mpsc::UnboundedReceiver<Queued<'_>>) -> Result<()> {
    let mut has_stored = false;
    while let Some((item, _permit)) = queued.recv().await {
        match item {
            Item::Resumed(start) => {
                keeper.health.handle_stored(start);
                keeper.health.wants_snapshot.notify_one();
            }
            Item::Break { start, is_hole } => keeper.health.handle_break(start, is_hole),
            Item::Piece { name, path, bytes } => {
                while let Err(error) = keeper.bucket.put(&path, bytes.clone()).await {
                    if !has_stored {
                        return Err(error);
                    }
                    keeper.warn("cannot store a piece", &error);
                    sleep(RETRY_DELAY).await;
                }
                has_stored = true;
                if name.kind == Kind::Log {
                    keeper.health.handle_stored(name.end);
                }
            }
        }
    }
    Ok(())
}
