//! A running follower: the replica's own service, in front of a *mirror* of the log that the client library keeps
//! filled.
//!
//! ```text
//!  sources ──▶ feed ──▶ mirror (Store) ──▶ service ──▶ readers, subscribers, other followers
//!     ▲                                       │
//!     └────────── appends, barriers ──────────┘
//! ```
//!
//! All that a follower holds can be fetched again, so it replaces a damaged mirror with an empty one.
//!
//! A *proxy* is a follower without a folder. Its mirror is in memory and has only the rights: see `proxy`.

mod ask;
mod audit;
mod credentials;
mod doubt;
mod feed;
mod folder;
mod handle;
mod history;
mod limits;
mod lost;
mod moves;
mod observe;
mod pending_barrier;
mod proxy;
mod relay;
mod report;
mod role;
mod streams;
mod succession;
mod windows;

use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use futures::future::OptionFuture;
use quorumline_client::clock_with_pauses;
use quorumline_client::{Config, Session, Upstream};
use quorumline_disk::{RealDisk, SimDisk, has_decayed, make_durable};
use quorumline_endpoint::limits::{CUT_OFF_FEED_MAX, DRAIN_TIME_MAX};
use quorumline_endpoint::{Endpoint, StaleRanges};
use quorumline_follower::limits::PREFIXES_MAX;
use quorumline_follower::{Error, Follower, Prefixes};
use quorumline_host::clock::Clock;
use quorumline_host::limits::{CHECKPOINT_INTERVAL, MEMORY_BYTES_MIN, SCRUB_INTERVAL};
use quorumline_host::memory::Memory;
use quorumline_host::process::{listen, raise_file_limit, runtime, stop_signal};
use quorumline_host::space;
use quorumline_replica::Anchor;
use quorumline_service::{Position, Service};
use quorumline_setup::limits::RETAINED_BYTES_MIN;
use quorumline_setup::{empty_decayed_anchor, find_followers_anchor, store_limits};
use quorumline_state::RIGHTS_PREFIX;
use quorumline_store::{self as store, Store};
use quorumline_tls::{InUse, Renewal, TlsFolder};
use quorumline_transport::{Credentials, Succession};
use tokio::net::TcpListener;
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep, timeout};
use tokio_util::sync::CancellationToken;
use tracing::{info, warn};

use self::handle::{Folder, Handle};
use self::relay::Relay;
use self::role::FollowerRole;
use self::succession::Successions;
pub use crate::limits::FOLLOWER_IDLE_DELAY;
use crate::limits::{IDLE_CHECKPOINT_INTERVAL, MAINTENANCE_INTERVAL, STALE_AGE_MAX};

/// Where a follower keeps its mirror.
pub struct Data {
    pub dir: PathBuf,
    pub retained_bytes: u64,
}

pub struct Options {
    pub listen: SocketAddr,
    /// The client addresses of replicas and of other followers.
    pub sources: Vec<String>,
    /// The cluster to follow. Without it, an empty follower waits until most of its sources name one.
    pub cluster_id: Option<u64>,
    /// The prefixes to keep, or for a proxy to serve. Empty for the whole log.
    pub prefixes: Vec<String>,
    pub memory_limit_bytes: usize,
    /// The follower's certificates, as a service and as a server. Without them both sides are open: an open
    /// port in front of a guarded cluster would hand the follower's rights to everyone.
    pub credentials: Option<PathBuf>,
    /// The names by which HTTP clients may address an open port, besides IP addresses and `localhost`.
    pub hosts: Vec<String>,
    /// The prefixes for [`StaleRanges`], and the greatest age. Not for a proxy.
    pub serve_stale: Option<(Vec<String>, Duration)>,
}

impl Options {
    /// Returns the prefixes.
    fn validate(&self) -> Result<Prefixes> {
        ensure!(self.prefixes.len() < PREFIXES_MAX, "give fewer than {PREFIXES_MAX} prefixes");
        ensure!(
            self.memory_limit_bytes >= MEMORY_BYTES_MIN,
            "allow at least {MEMORY_BYTES_MIN} bytes of memory"
        );
        let kept = if self.prefixes.is_empty() { Prefixes::new([""]) } else { Prefixes::new(&self.prefixes) };
        if let Some((prefixes, age)) = &self.serve_stale {
            ensure!(
                (CUT_OFF_FEED_MAX + Duration::from_secs(1)..=STALE_AGE_MAX).contains(age),
                "serve stale ranges for 6 seconds to 365 days"
            );
            for prefix in prefixes {
                ensure!(!prefix.is_empty(), "a prefix to serve stale cannot be empty");
                ensure!(
                    kept.cover(prefix.as_bytes()),
                    "cannot serve {prefix:?} stale, since the follower keeps only {kept}"
                );
            }
        }
        Ok(kept)
    }
}

/// Runs a proxy until SIGTERM or SIGINT.
pub fn run_proxy(options: &Options) -> Result<()> {
    let prefixes = options.validate()?;
    let serves = Prefixes::new(prefixes.as_slice().iter().map(String::as_str).chain([RIGHTS_PREFIX]));
    raise_file_limit();
    // A host may run a proxy beside each of a hundred applications, and most of them are idle.
    quorumline_host::memory::keep_no_unused_pages();
    let open = || {
        // Without a planned fault, this is a plain folder in memory.
        let disk = Arc::new(SimDisk::new());
        let follower =
            Follower::create(disk.clone(), store_limits(RETAINED_BYTES_MIN), &Prefixes::new([""; 0]))?;
        let (pending_barrier, has_course_files) = pending_barrier::load(&*disk)?;
        let relay = Some(Relay::new(serves.clone()));
        Ok((follower, Folder { disk, is_clone: false, pending_barrier, has_course_files, relay }, None))
    };
    let signal = stop_signal()?;
    let mut carried = Carried::default();
    while let End::Restart = runtime()?.block_on(serve(options, None, &signal, &mut carried, open))? {}
    Ok(())
}

/// Runs a follower until SIGTERM, SIGINT or a failure of its disk.
pub fn run(options: &Options, data: &Data) -> Result<()> {
    let prefixes = options.validate()?;
    ensure!(data.retained_bytes >= RETAINED_BYTES_MIN, "retain at least {RETAINED_BYTES_MIN} bytes");
    folder::check_is_ours(&data.dir)?;
    quorumline_migrate::Folder::of_follower(&data.dir).check()?;
    // Sync the credentials, which were probably just copied here. Ignore failures, since their file system may not
    // support syncs.
    options.credentials.iter().for_each(|folder| _ = make_durable(folder));
    raise_file_limit();
    let (mut disk, mut anchors, mut is_damaged) = (None, None, false);
    let (signal, mut carried) = (stop_signal()?, Carried::default());
    while !signal.is_cancelled() {
        let open = || {
            let held = disk.take().map_or_else(|| RealDisk::lock(&data.dir).map(Arc::new), Ok)?;
            let open = if is_damaged { Follower::create } else { Follower::open };
            let follower =
                match open(disk.insert(held.clone()).clone(), store_limits(data.retained_bytes), &prefixes) {
                    Err(Error::Store(store::Error::OutOfSpace)) => {
                        folder::delete_damaged(&data.dir);
                        Err(io::Error::from(ErrorKind::StorageFull).into())
                    }
                    opened => opened.with_context(|| format!("cannot use {}", data.dir.display())),
                }?;
            space::watch(follower.store(), &data.dir, &*held, 0)?;
            let is_empty = follower.cluster() == 0;
            let place = anchors.take().map_or_else(|| find_followers_anchor(&data.dir, is_empty), Ok)?;
            let place = anchors.insert(place);
            empty_decayed_anchor(place, &*held)?;
            let doubted = doubt::check(place.clone(), held.clone(), is_empty)?;
            let (pending_barrier, has_course_files) = pending_barrier::load(&*held)?;
            Ok((
                follower,
                Folder {
                    disk: held,
                    is_clone: doubted.is_some(),
                    pending_barrier,
                    has_course_files,
                    relay: None,
                },
                doubted,
            ))
        };
        let outcome = runtime()?.block_on(serve(options, Some(&data.dir), &signal, &mut carried, open));
        match outcome.as_ref().map_err(|error| error.downcast_ref()) {
            Err(Some(Error::Store(damage @ store::Error::Damaged { .. }))) => {
                is_damaged = match disk.as_deref().zip(damage.unreadable_file()) {
                    Some((disk, file)) => {
                        quorumline_host::decay::is_lasting(disk, || has_decayed(disk, file))
                            .with_context(|| format!("the disk of {} has failed", data.dir.display()))?
                    }
                    None => true,
                };
                if is_damaged {
                    warn!(%damage, "the copy is damaged: fetching it again");
                    folder::keep_damaged(&data.dir);
                }
            }
            Ok(End::Restart) => is_damaged = false,
            _ => return outcome.map(drop),
        }
    }
    Ok(())
}

enum End {
    Stopped,
    /// The cluster has a successor, or the mirror has been replaced. The service caches pages of the old one.
    Restart,
}

/// What one run of the service leaves to the next.
#[derive(Default)]
struct Carried {
    /// It stays open, so that callers wait and are not refused.
    port: Option<std::net::TcpListener>,
    succession: Option<Succession>,
}

impl Carried {
    fn succession(&self, disk: &dyn quorumline_disk::Disk) -> Option<Succession> {
        self.succession.clone().or_else(|| succession::load(disk))
    }

    /// The port, and a second handle to it.
    fn listen(&mut self, address: SocketAddr) -> Result<(TcpListener, std::net::TcpListener)> {
        let port = self.port.take().map_or_else(|| anyhow::Ok(listen(address)?.into_std()?), Ok)?;
        Ok((TcpListener::from_std(port.try_clone()?)?, port))
    }
}

/// The cluster to follow, or 0 if the sources are to decide that.
fn cluster_of(
    follower: &Follower,
    succession: Option<&Succession>,
    options: &Options,
    place: &Path,
) -> Result<u64> {
    let stored = succession.map_or(follower.cluster(), succession::cluster_of);
    let cluster = options.cluster_id.unwrap_or(stored);
    ensure!(
        [0, cluster].contains(&stored),
        "{} holds a copy of cluster {stored:016x}, and --cluster-id names {cluster:016x}: correct the flag, or empty the folder",
        place.display()
    );
    Ok(cluster)
}

/// Dials the sources. `known` is the succession of this run.
fn connect(
    follower: &Follower,
    known: Option<Succession>,
    options: &Options,
    files: Option<&Credentials>,
    place: &Path,
) -> Result<(Upstream, Arc<Successions>)> {
    quorumline_host::process::lend_threads(follower.store());
    follower.store().set_succeeded_at(succession::first_position(known.as_ref()));
    let cluster = cluster_of(follower, known.as_ref(), options, place)?;
    let config = Config {
        credentials: files.map(credentials::for_sources),
        session: Session { cluster, position: follower.position(), ..Session::default() },
        ..Config::new(&options.sources)
    };
    let successions = Successions::new(known, files)?;
    Ok((Upstream::behind(successions.clone(), config)?, successions))
}

/// A proxy has no `data_dir`.
async fn serve(
    options: &Options,
    data_dir: Option<&Path>,
    signal: &CancellationToken,
    carried: &mut Carried,
    open: impl FnMut() -> Result<(Follower, Folder, Option<Anchor>)>,
) -> Result<End> {
    let Some((mut follower, found, doubted)) = space::once_there_is_space(signal, open).await? else {
        return Ok(End::Stopped);
    };
    let place = data_dir.unwrap_or("the proxy's copy of the rights".as_ref());
    let (disk, folder) = (found.disk.clone(), || options.credentials.clone().map(TlsFolder));
    let files = folder().map(|folder| folder.service()).transpose()?;
    let sources = connect(&follower, carried.succession(&*disk), options, files.as_ref(), place)?;
    let clock = Clock::start();
    follower.handle_start(clock.at(clock_with_pauses()), clock.uptime());
    feed::tell_time(&mut follower, clock)?;
    let open_stale = |(prefixes, age)| StaleRanges::open(&*found.disk, prefixes, age);
    let stale_ranges = options.serve_stale.clone().map(open_stale).transpose()?;
    let handle = Handle::new(&follower, sources, options.sources.clone(), data_dir, found, clock);
    let certificates = InUse::default();
    if let Some((folder, files)) = folder().zip(files) {
        let renewal = Renewal::new("service", folder, files, certificates.clone());
        tokio::spawn(credentials::run_reload(renewal, handle.clone()));
    }
    data_dir.inspect(|data_dir| tend_folder(data_dir, &handle, doubted));
    let position = Position::default();
    let tls =
        folder().map(|folder| credentials::for_clients(folder, &handle, certificates.clone())).transpose()?;
    let service =
        Service::new(Arc::new(FollowerRole::new(handle.clone(), position.clone())), position.clone());
    handle.relay.iter().for_each(|relay| relay.connect(&service.subscriptions));
    let ((listener, port), memory) =
        (carried.listen(options.listen)?, Memory::watch(options.memory_limit_bytes)?);
    let endpoint = Endpoint { listener, tls, hosts: options.hosts.clone(), memory, stale_ranges };
    info!(address = %options.listen, keeps = %handle.served(), position = follower.position(), "started");

    let feeding = tokio::spawn(feed::run(follower, handle.clone(), position));
    tokio::spawn(report::run(handle.clone(), service.roster.clone(), options.listen));
    let serving = quorumline_endpoint::serve(
        service.clone(),
        endpoint,
        observe::routes(handle.clone(), service, certificates),
        handle.draining.clone(),
    );
    tokio::pin!(serving);
    let failure = tokio::select! {
        () = &mut serving => return Ok(End::Stopped),
        fed = feeding => match fed? {
            Ok(()) => {
                info!("the copy has been replaced: reopening the port once open calls are answered");
                handle.draining.cancel();
                let _ = timeout(DRAIN_TIME_MAX, serving).await;
                carried.port = Some(port);
                return Ok(End::Restart);
            }
            Err(Error::Store(failure)) => failure,
            Err(other) => return Err(anyhow!(other).context(format!("cannot use {}", place.display()))),
        },
        later = handle.successions.later() => {
            succession::adopt(&*disk, &later);
            *carried = Carried { port: Some(port), succession: Some(later) };
            // Open calls wait for the old cluster, so there is nothing to drain.
            return Ok(handle.store.checkpoint().map(|_| End::Restart).map_err(Error::Store)?);
        }
        failure = checkpoint(&handle) => failure,
        Some(failure) = OptionFuture::from(data_dir.map(|it| folder::probe(it, &handle))) => failure.into(),
        failure = maintain(&handle.store) => failure,
        () = signal.cancelled() => {
            info!("stopping once open calls are answered");
            drop(port);
            handle.draining.cancel();
            let _ = timeout(DRAIN_TIME_MAX, serving).await;
            return Ok(handle.store.checkpoint().inspect(|_| info!("stopped")).map(|_| End::Stopped)?);
        }
    };
    Err(anyhow!(Error::Store(failure)).context("the follower's disk failed; no append is lost with it"))
}

/// Starts the tasks that keep the files beside the mirror up to date.
fn tend_folder(data_dir: &Path, handle: &Handle, doubted: Option<Anchor>) {
    if let Some(anchor) = doubted {
        tokio::spawn(doubt::renew_once_confirmed(anchor, handle.clone()));
    }
    tokio::spawn(folder::delete_damaged_once_replaced(data_dir.into(), handle.clone()));
    tokio::spawn(lost::keep_purging(data_dir.into(), handle.clone()));
    tokio::spawn(streams::run(handle.clone()));
}

/// Returns only if the store fails.
async fn checkpoint(handle: &Handle) -> store::Error {
    let (store, mut started, mut news_at) = (&handle.store, Instant::now(), Instant::now());
    loop {
        sleep(MAINTENANCE_INTERVAL).await;
        if handle.has_news.swap(false, Relaxed) {
            news_at = Instant::now();
        }
        // Positions alone are not worth a sync each second, while a source would give them again. But a purge takes several checkpoints.
        let can_wait = news_at.elapsed() >= IDLE_CHECKPOINT_INTERVAL && handle.obstacle().is_none();
        if can_wait && started.elapsed() < IDLE_CHECKPOINT_INTERVAL {
            continue;
        }
        on_disk(store, |store| store.budget().measure()).await;
        if started.elapsed() >= CHECKPOINT_INTERVAL || store.wants_checkpoint() {
            started = Instant::now();
            if let Err(failure) = on_disk(store, Store::checkpoint).await {
                return failure;
            }
        }
    }
}

/// Likewise.
async fn maintain(store: &Store) -> store::Error {
    loop {
        match on_disk(store, |store| Ok(store.maintain()? || store.scrub().map(|_| false)?)).await {
            Ok(true) => {}
            Ok(false) => sleep(SCRUB_INTERVAL).await,
            Err(failure) => return failure,
        }
    }
}

async fn on_disk<T: Send + 'static>(store: &Store, work: fn(&Store) -> T) -> T {
    let store = store.clone();
    spawn_blocking(move || work(&store)).await.expect("a panic ends the process")
}
