//! Keeping the log's record of this replica's release true, and raising the cluster version for an operator or a migration.

use std::time::Instant;

use quorumline_api::Error;
use quorumline_engine::Handle;
use quorumline_port::errors;
use quorumline_replica::limits::STATUS_AGE_MAX;
use quorumline_state::Command;
use quorumline_version::ClusterVersion;
use tokio::sync::oneshot;
use tokio::time::sleep;

use crate::limits::{ADVERTISE_INTERVAL, CHANGE_REFUSAL_DELAY};

/// Why a replica takes no appends while [`quorumline_migrate::awaits_raise`] holds.
pub const AWAITS_RAISE: &str = "waiting for cluster version 4: start a majority of the replicas after `quorumline migrate`, or run \
    `quorumline raise-version 4` at the others if they run release 0.4.0";

pub fn obstacle(engine: &Handle) -> Option<&'static str> {
    quorumline_migrate::awaits_raise(engine.store()).then_some(AWAITS_RAISE)
}

/// Keeps this replica's release advertised in the log, and never returns. It keeps checking, because an advertisement
/// from the previous process may be decided late. If the folder `is_migrated`, this also finishes the migration.
pub async fn advertise(engine: Handle, is_migrated: bool) {
    obstacle(&engine).inspect(|reason| tracing::warn!("this replica is {reason}"));
    loop {
        if let Some(command) = quorumline_replica::advertisement(&engine.store().versions(), &engine.status())
        {
            submit(&engine, &command).await;
        }
        if is_migrated && engine.status().is_serving() && obstacle(&engine).is_some() {
            submit(&engine, &quorumline_migrate::raise(engine.status().me)).await;
        }
        sleep(ADVERTISE_INTERVAL).await;
    }
}

/// Call it after a barrier. It returns once this replica has applied the raise. It is safe to repeat.
pub async fn raise(engine: &Handle, to: ClusterVersion) -> Result<(), Error> {
    obstacle(engine).map_or(Ok(()), |reason| Err(errors::unavailable(reason)))?;
    let refuse_at = Instant::now() + CHANGE_REFUSAL_DELAY;
    loop {
        let versions = engine.store().versions();
        let present = versions.cluster;
        let raise = quorumline_replica::raise(&versions, &engine.status(), to, |id| engine.link_version(id));
        match raise.map_err(errors::invalid) {
            _ if present == to => return Ok(()),
            _ if present > to => {
                return Err(errors::invalid(format!(
                    "the cluster version is {present}, and cannot be lowered"
                )));
            }
            Ok(command) => submit(engine, &command).await,
            // Retry for a while, so that one late heartbeat or a member that has just started does not fail the
            // operator's command.
            Err(_) if Instant::now() < refuse_at => {}
            Err(refusal) => return Err(refusal),
        }
        sleep(STATUS_AGE_MAX).await;
    }
}

/// Returns once the command is applied, refused or given up. The state machine shows what came of it.
pub(super) async fn submit(engine: &Handle, command: &Command) {
    let (reply, replied) = oneshot::channel();
    engine.submit(command, move |answer| drop(reply.send(answer)));
    _ = replied.await;
}
