//! A replica's life: start, serve, and stop for one of four reasons.
//!
//! - A signal. It tells clients to leave, answers their open calls, and checkpoints.
//! - Damage found in the Store. It stops, sets the Store aside, and starts again in the same process,
//!   so a repair takes the same well-trodden path as any start with a damaged disk.
//! - A full or failed disk. It stops at once and says what to do.
//! - A fork of its log. It stops at once, and marks its data folder so that no restart brings it back.

use std::io;
use std::net::SocketAddr;
use std::path::Path;
use std::sync::Arc;
use std::time::Instant;

use anyhow::{Context, Result, anyhow};
use nix::sys::resource::{Resource, getrlimit, setrlimit};
use tokio::net::{TcpListener, TcpSocket};
use tokio::runtime::{Builder, Runtime};
use tokio::signal::unix::{SignalKind, signal};
use tokio::time::timeout;
use tracing::{info, warn};

use crate::config::Config;
use crate::engine::{Engine, Failure};
use crate::limits::{ACCEPT_BACKLOG, BLOCKING_THREADS_MAX, DRAIN_TIME_MAX, SERVICE_THREADS_MAX};
use crate::service::{Role, Service, Tls, Waiters};
use crate::setup::DataFolder;
use crate::{admin, observe};

/// Runs the replica that this file describes, until SIGTERM, SIGINT or a failure.
pub fn run(config_path: &Path) -> Result<()> {
    let config = Config::load(config_path)?;
    let folder = Arc::new(DataFolder::claim(&config, config_path)?);
    raise_file_limit();
    loop {
        // Dropping the runtime ends every task, so nothing of one run outlives it.
        let outcome = runtime()?.block_on(serve(&config, folder.clone()));
        match outcome.as_ref().map_err(|error| error.downcast_ref()) {
            Err(Some(Failure::StoreDamaged(damage))) => folder.set_store_aside(&config, damage)?,
            Err(Some(Failure::Forked(forked))) => {
                if let Err(error) = folder.mark_forked(forked) {
                    warn!(%error, "cannot mark the data folder as forked");
                }
                return Err(forked.clone().into());
            }
            _ => return outcome,
        }
    }
}

async fn serve(config: &Config, folder: Arc<DataFolder>) -> Result<()> {
    let started = Instant::now();
    let (mut terminate, mut interrupt) = (signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?);
    let waiters = Arc::new(Waiters::default());
    let engine = Engine::start(config, folder, waiters.clone())?;
    let (handle, draining) = (engine.handle(), engine.draining());

    let serving = async {
        let address = config.client_listen_address()?;
        let port = listen(address).map_err(|error| port_error("client", address, &error))?;
        let tls =
            (!config.access.open).then(|| Tls::load(config.tls(), handle.cluster_name())).transpose()?;
        let service = Service::new(Role::Replica(handle.clone()), waiters, tls);
        let routes = observe::routes(handle.clone()).merge(admin::routes(handle.clone(), service.clone()));
        if config.access.open && !address.ip().is_loopback() {
            warn!(%address, "`access.open` is set: anyone who reaches this port has every right");
        }
        let (name, position) = (&config.name, handle.store().head().position);
        info!(name, cluster = handle.cluster_name(), %address, position, took = ?started.elapsed(), "started");
        service.serve(port, routes, &config.client_hosts()?, draining.clone()).await
    };
    tokio::pin!(serving);
    let signalled = async { tokio::select!(_ = terminate.recv() => (), _ = interrupt.recv() => ()) };
    let served = tokio::select! {
        served = &mut serving => served,
        () = engine.failed() => Ok(()),
        () = signalled => {
            info!("stopping once open calls are answered");
            draining.cancel();
            timeout(DRAIN_TIME_MAX, serving).await.unwrap_or(Ok(()))
        }
    };
    tokio::task::block_in_place(|| engine.stop())?;
    served.inspect(|()| info!("stopped"))
}

pub(crate) fn runtime() -> Result<Runtime> {
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    Builder::new_multi_thread()
        .thread_name("service")
        .worker_threads(cores.min(SERVICE_THREADS_MAX))
        .max_blocking_threads(BLOCKING_THREADS_MAX)
        .enable_all()
        .build()
        .context("cannot start threads")
}

pub(crate) fn listen(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(ACCEPT_BACKLOG)
}

pub(crate) fn port_error(port: &str, address: SocketAddr, error: &io::Error) -> anyhow::Error {
    let advice = match error.kind() {
        io::ErrorKind::AddrInUse => "stop the process that has it, or choose another port",
        _ => "give an address of this host to listen on",
    };
    anyhow!("cannot open the {port} port {address}: {error}; {advice}")
}

/// Each client has a socket and each part of the Store a file, and the usual soft limit is 1,024.
pub(crate) fn raise_file_limit() {
    let raised = getrlimit(Resource::RLIMIT_NOFILE)
        .and_then(|(_, hard)| setrlimit(Resource::RLIMIT_NOFILE, hard, hard));
    if let Err(error) = raised {
        warn!(%error, "cannot raise the limit on open files");
    }
}
