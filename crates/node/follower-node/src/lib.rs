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

mod ask;
mod audit;
mod credentials;
mod doubt;
mod feed;
mod folder;
mod handle;
mod history;
mod limits;
mod moves;
mod observe;
mod pending_barrier;
mod report;
mod role;
mod streams;
mod windows;

use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use anyhow::{Context, Result, anyhow, ensure};
use quorumline_client::clock_with_pauses;
use quorumline_client::{Config, Session, Upstream};
use quorumline_disk::{RealDisk, has_decayed, make_durable};
use quorumline_endpoint::Endpoint;
use quorumline_endpoint::limits::DRAIN_TIME_MAX;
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
use quorumline_store::{self as store, Store};
use quorumline_tls::{InUse, Renewal, TlsFolder};
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep, timeout};
use tokio_util::sync::CancellationToken;
use tracing::{info, warn};

use self::handle::{Folder, Handle};
use self::role::FollowerRole;
pub use crate::limits::FOLLOWER_IDLE_DELAY;
use crate::limits::{IDLE_CHECKPOINT_INTERVAL, MAINTENANCE_INTERVAL};

pub struct Options {
    pub data_dir: PathBuf,
    pub listen: SocketAddr,
    /// The client addresses of replicas and of other followers.
    pub sources: Vec<String>,
    /// The cluster to follow. Without it, an empty follower waits until most of its sources name one.
    pub cluster_id: Option<u64>,
    /// The prefixes to keep. Empty for the whole log.
    pub prefixes: Vec<String>,
    pub retained_bytes: u64,
    pub memory_limit_bytes: usize,
    /// The follower's certificates, as a service and as a server. Without them both sides are open: an open
    /// port in front of a guarded cluster would hand the follower's rights to everyone.
    pub credentials: Option<PathBuf>,
    /// The names by which HTTP clients may address an open port, besides IP addresses and `localhost`.
    pub hosts: Vec<String>,
}

/// Runs a follower until SIGTERM, SIGINT or a failure of its disk.
pub fn run(options: &Options) -> Result<()> {
    ensure!(options.prefixes.len() < PREFIXES_MAX, "give fewer than {PREFIXES_MAX} prefixes");
    ensure!(
        options.memory_limit_bytes >= MEMORY_BYTES_MIN,
        "allow at least {MEMORY_BYTES_MIN} bytes of memory"
    );
    ensure!(options.retained_bytes >= RETAINED_BYTES_MIN, "retain at least {RETAINED_BYTES_MIN} bytes");
    let prefixes =
        if options.prefixes.is_empty() { Prefixes::new([""]) } else { Prefixes::new(&options.prefixes) };
    folder::check_is_ours(&options.data_dir)?;
    quorumline_migrate::Folder::of_follower(&options.data_dir).check()?;
    // Sync the credentials, which were probably just copied here. Ignore failures, since their file system may not
    // support syncs.
    options.credentials.iter().for_each(|folder| _ = make_durable(folder));
    raise_file_limit();
    let (mut disk, mut anchors, mut is_damaged) = (None, None, false);
    let signal = stop_signal()?;
    while !signal.is_cancelled() {
        let open = || {
            let held = disk.take().map_or_else(|| RealDisk::lock(&options.data_dir).map(Arc::new), Ok)?;
            let open = if is_damaged { Follower::create } else { Follower::open };
            let follower = match open(
                disk.insert(held.clone()).clone(),
                store_limits(options.retained_bytes),
                &prefixes,
            ) {
                Err(Error::Store(store::Error::OutOfSpace)) => {
                    folder::delete_damaged(&options.data_dir);
                    Err(io::Error::from(ErrorKind::StorageFull).into())
                }
                opened => opened.with_context(|| format!("cannot use {}", options.data_dir.display())),
            }?;
            space::watch(follower.store(), &options.data_dir, &*held, 0)?;
            let is_empty = follower.cluster() == 0;
            let place =
                anchors.take().map_or_else(|| find_followers_anchor(&options.data_dir, is_empty), Ok)?;
            let place = anchors.insert(place);
            empty_decayed_anchor(place, &*held)?;
            let doubted = doubt::check(place.clone(), held.clone(), is_empty)?;
            let (pending_barrier, has_course_files) = pending_barrier::load(&*held)?;
            Ok((
                follower,
                Folder { disk: held, is_clone: doubted.is_some(), pending_barrier, has_course_files },
                doubted,
            ))
        };
        let outcome = runtime()?.block_on(serve(options, &signal, open));
        match outcome.as_ref().map_err(|error| error.downcast_ref()) {
            Err(Some(Error::Store(damage @ store::Error::Damaged { .. }))) => {
                is_damaged = match disk.as_deref().zip(damage.unreadable_file()) {
                    Some((disk, file)) => {
                        quorumline_host::decay::is_lasting(disk, || has_decayed(disk, file)).with_context(
                            || format!("the disk of {} has failed", options.data_dir.display()),
                        )?
                    }
                    None => true,
                };
                if is_damaged {
                    warn!(%damage, "the copy is damaged: fetching it again");
                    folder::keep_damaged(&options.data_dir);
                }
            }
            // Restart the service, because it caches pages of the old mirror, which lack the new prefixes or are wrong.
            Ok(End::GainedPrefixes) => is_damaged = false,
            _ => return outcome.map(drop),
        }
    }
    Ok(())
}

enum End {
    Stopped,
    GainedPrefixes,
}

/// The cluster to follow, or 0 if the sources are to decide that.
fn cluster_of(follower: &Follower, options: &Options) -> Result<u64> {
    let (stored, cluster) = (follower.cluster(), options.cluster_id.unwrap_or(follower.cluster()));
    ensure!(
        [0, cluster].contains(&stored),
        "{} holds a copy of cluster {stored:016x}, and --cluster-id names {cluster:016x}: correct the flag, or empty the folder",
        options.data_dir.display()
    );
    Ok(cluster)
}

async fn serve(
    options: &Options,
    signal: &CancellationToken,
    open: impl FnMut() -> Result<(Follower, Folder, Option<Anchor>)>,
) -> Result<End> {
    let Some((mut follower, found, doubted)) = space::once_there_is_space(signal, open).await? else {
        return Ok(End::Stopped);
    };
    let cluster = cluster_of(&follower, options)?;
    let folder = || options.credentials.clone().map(TlsFolder);
    let files = folder().map(|folder| folder.service()).transpose()?;
    let config = Config {
        credentials: files.as_ref().map(credentials::for_sources).transpose()?,
        session: Session { cluster, position: follower.position(), ..Session::default() },
        ..Config::new(&options.sources)
    };
    let upstream = Upstream::new(config)?;
    let certificates = InUse::default();
    if let Some((folder, files)) = folder().zip(files) {
        let renewal = Renewal::new("service", folder, files, certificates.clone());
        tokio::spawn(credentials::run_reload(renewal, upstream.clone()));
    }
    let clock = Clock::start();
    follower.handle_start(clock.at(clock_with_pauses()), clock.uptime());
    feed::tell_time(&mut follower, clock)?;
    let handle = Handle::new(&follower, upstream, options.sources.clone(), found, clock);
    tend_folder(options, &handle, doubted);
    let position = Position::default();
    let tls = folder()
        .map(|folder| credentials::for_clients(folder, handle.store.clone(), certificates.clone()))
        .transpose()?;
    let service =
        Service::new(Arc::new(FollowerRole::new(handle.clone(), position.clone())), position.clone());
    let (listener, memory) = (listen(options.listen)?, Memory::watch(options.memory_limit_bytes)?);
    let endpoint = Endpoint { listener, tls, hosts: options.hosts.clone(), memory };
    info!(address = %options.listen, keeps = %handle.prefixes, position = follower.position(), "started");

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
                return Ok(End::GainedPrefixes);
            }
            Err(Error::Store(failure)) => failure,
            Err(other) => return Err(anyhow!(other).context(format!("cannot use {}", options.data_dir.display()))),
        },
        failure = checkpoint(&handle) => failure,
        failure = folder::probe(&options.data_dir, &handle) => failure.into(),
        failure = maintain(&handle.store) => failure,
        () = signal.cancelled() => {
            info!("stopping once open calls are answered");
            handle.draining.cancel();
            let _ = timeout(DRAIN_TIME_MAX, serving).await;
            return Ok(handle.store.checkpoint().inspect(|_| info!("stopped")).map(|_| End::Stopped)?);
        }
    };
    Err(anyhow!(Error::Store(failure)).context("the follower's disk failed; no append is lost with it"))
}

/// Starts the tasks that keep the files beside the mirror up to date.
fn tend_folder(options: &Options, handle: &Handle, doubted: Option<Anchor>) {
    if let Some(anchor) = doubted {
        tokio::spawn(doubt::renew_once_confirmed(anchor, handle.clone()));
    }
    tokio::spawn(folder::delete_damaged_once_replaced(options.data_dir.clone(), handle.clone()));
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
