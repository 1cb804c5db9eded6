//! A replica's life: start, serve, and stop for one of four reasons.
//!
//! - A signal. It tells clients to leave, answers their open calls, and checkpoints.
//! - Damage found in the Store. The replica stops, sets the Store aside, and starts again in the same process, so a
//!   repair takes the same path as any start with a damaged disk. It does the same with an old Store that leaves no
//!   space for a catch-up.
//! - A disk that has failed. It stops at once and says what to do. A disk that is merely full makes it wait.
//! - A fork of its log, or a successor of its cluster. It stops at once, and marks its data folder so that no restart brings it back.

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Instant;

use anyhow::Result;
use quorumline_disk::File;
use quorumline_endpoint::Endpoint;
use quorumline_endpoint::limits::DRAIN_TIME_MAX;
use quorumline_engine::{Engine, Handle};
use quorumline_host::memory::Memory;
use quorumline_host::process::{listen, raise_file_limit, runtime, stop_signal};
use quorumline_host::space;
use quorumline_port::Tls;
use quorumline_service::{Position, Service};
use quorumline_setup::config::Config;
use quorumline_setup::failure::Failure;
use quorumline_setup::{DataFolder, NoAnchorPlace};
use quorumline_store::MANIFEST_NAME;
use tokio::task::JoinSet;
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;
use tracing::{info, warn};

use super::role::ReplicaRole;
use super::{admin, observe, retention, versions};

/// Runs the replica that this file describes, until SIGTERM, SIGINT or a failure.
pub fn run(config_path: &Path) -> Result<()> {
    let config = Config::load(config_path)?;
    let folder = Arc::new(DataFolder::claim(&config, config_path)?);
    raise_file_limit();
    let (signal, mut last_failure) = (stop_signal()?, None);
    loop {
        // Dropping the runtime ends every task, so none survives into the next start.
        let outcome = runtime()?.block_on(serve(&config, folder.clone(), &signal, last_failure.as_ref()));
        let Err(error) = outcome else { return Ok(()) };
        match error.downcast_ref() {
            Some(failure) if Failure::is_recoverable(failure) && signal.is_cancelled() => {
                warn!(%failure, "the next start will recover from this");
                info!("stopped");
                return Ok(());
            }
            Some(failure) if Failure::is_recoverable(failure) => last_failure = error.downcast().ok(),
            Some(Failure::Forked(forked)) => {
                if let Err(error) = folder.mark_forked(forked) {
                    warn!(%error, "cannot mark the data folder as forked");
                }
                return Err(forked.clone().into());
            }
            Some(Failure::Succeeded(succeeded)) => {
                if let Err(error) = folder.mark_succeeded(succeeded) {
                    warn!(%error, "cannot mark the data folder as succeeded");
                }
                return Err(succeeded.clone().into());
            }
            _ => return Err(error),
        }
    }
}

/// Prepares the data folder for the run after the one that has ended so. Files whose space is to be kept go into `held`.
fn repair(
    config: &Config,
    folder: &DataFolder,
    failure: &Failure,
    held: &mut Vec<Arc<dyn File>>,
) -> Result<()> {
    match failure {
        Failure::StoreDamaged(damage) => folder.handle_damage(config, damage),
        Failure::StoreInTheWay(_) => Ok(folder.discard_store(held)?),
        Failure::Unprovable => folder.give_up(&failure.to_string()),
        _ => {
            warn!(%failure, "recovering from the data folder again");
            Ok(())
        }
    }
}

fn client_tls(config: &Config, engine: &Handle) -> Result<Tls> {
    let cluster = config.access.services_of.as_deref().unwrap_or(engine.cluster_name()).to_owned();
    Tls::load(
        config.tls_folder(),
        Box::new(move |named| named == cluster),
        engine.store().clone(),
        engine.certificates().clone(),
    )
}

fn operators_routes(
    config: &Config,
    engine: &Handle,
    service: &Arc<Service>,
    tasks: &mut JoinSet<()>,
) -> axum::Router {
    let observer = observe::Observer::new(engine.clone(), service.clone());
    tasks.spawn(observer.clone().run());
    tasks.spawn(crate::compaction::run(engine.clone(), observer.advises_compaction.clone()));
    observe::routes(observer.clone()).merge(admin::routes(
        config,
        engine.clone(),
        service.clone(),
        observer,
        tasks,
    ))
}

fn stop(engine: Engine, folder: &DataFolder) -> Result<(), Failure> {
    let handle = engine.handle();
    let mut stopped = tokio::task::block_in_place(|| engine.stop());
    if let Err(Failure::Forked(forked)) = &mut stopped {
        tokio::task::block_in_place(|| folder.save_forked_log(handle.store(), forked));
    }
    stopped
}

/// Starts on a full disk too. Damaged data stays, since no peer has said yet that it has a sound copy.
fn beside_damaged_parts(folder: &DataFolder, mut attempt: impl FnMut() -> Result<Engine>) -> Result<Engine> {
    let is_blocked = |error: &anyhow::Error| {
        !error.is::<NoAnchorPlace>()
            && space::is_full(error)
            && folder.has_damaged_parts()
            && folder.is_replicated()
    };
    folder.has_stand_in.store(false, Relaxed);
    let mut started = attempt();
    if started.as_ref().is_err_and(is_blocked) {
        folder.ballast().release();
        started = attempt();
    }
    let [_, store] = folder.part_paths();
    if started.as_ref().is_err_and(is_blocked) && !store.join(MANIFEST_NAME).exists() {
        folder.has_stand_in.store(true, Relaxed);
        started = attempt();
    }
    started
}

async fn serve(
    config: &Config,
    folder: Arc<DataFolder>,
    signal: &CancellationToken,
    mut last_failure: Option<&Failure>,
) -> Result<()> {
    let started = Instant::now();
    let position = Position::default();
    let memory = Memory::watch(config.memory.limit_bytes)?;
    let discarded = match last_failure {
        Some(Failure::StoreInTheWay(discarded)) => Some(*discarded),
        _ => None,
    };
    let mut held = Vec::new();
    let mut attempt = || loop {
        last_failure.map_or(Ok(()), |failure| repair(config, &folder, failure, &mut held))?;
        last_failure = None;
        let applied = position.clone();
        let listener = Box::new(move |position| applied.advance(position));
        match Engine::start(config, folder.clone(), memory.clone(), listener, discarded) {
            Err(error) if space::is_full(&error) && held.pop().is_some() => {}
            outcome => break outcome,
        }
    };
    let start = || beside_damaged_parts(&folder, &mut attempt);
    let Some(engine) = space::once_there_is_space(signal, start).await? else { return Ok(()) };
    let (handle, draining) = (engine.handle(), engine.draining());
    handle.store().budget().hold(held);

    let serving = async {
        let address = config.client_listen_address()?;
        let listener = listen(address)?;
        let tls = (!config.access.open).then(|| client_tls(config, &handle)).transpose()?;
        let endpoint = Endpoint { listener, tls, hosts: config.client_hosts()?, memory, stale_ranges: None };
        let role = Arc::new(ReplicaRole::new(handle.clone(), position.clone()));
        let service = Service::with_lane(role.clone(), Some(role.clone()), position);
        let mut tasks = JoinSet::new();
        tasks.spawn(quorumline_service::expiry::run(role, service.barriers.clone()));
        tasks.spawn(crate::revoked_peers::follow(handle.clone()));
        let is_migrated = quorumline_migrate::Folder::of_replica(&config.data_dir).is_migrated();
        tasks.spawn(versions::advertise(handle.clone(), is_migrated));
        tasks.spawn(retention::settle(handle.clone()));
        let routes = operators_routes(config, &handle, &service, &mut tasks);
        if config.access.open && !address.ip().is_loopback() {
            warn!(%address, "`access.open` is set: anyone who reaches this port has every right");
        }
        let (name, position) = (&config.name, handle.store().head().position);
        let (release, version) = (quorumline_version::release(), handle.store().versions().cluster.0);
        info!(name, cluster = handle.cluster_name(), release, version, %address, position, took = ?started.elapsed(), "started");
        quorumline_endpoint::serve(service, endpoint, routes, draining.clone()).await;
        anyhow::Ok(())
    };
    tokio::pin!(serving);
    let served = tokio::select! {
        served = &mut serving => served,
        () = engine.failed() => Ok(()),
        () = signal.cancelled() => {
            info!("stopping once open calls are answered");
            draining.cancel();
            timeout(DRAIN_TIME_MAX, serving).await.unwrap_or(Ok(()))
        }
    };
    stop(engine, &folder)?;
    served.inspect(|()| info!("stopped"))
}
