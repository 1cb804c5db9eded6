//! Keeping the log's record of this replica's release true, and raising the cluster version for a migration.

use quorumline_engine::Handle;
use quorumline_state::Command;
use tokio::sync::oneshot;
use tokio::time::sleep;

use crate::limits::ADVERTISE_INTERVAL;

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

/// Returns once the command is applied, refused or given up. The state machine shows what came of it.
pub(super) async fn submit(engine: &Handle, command: &Command) {
    let (reply, replied) = oneshot::channel();
    engine.submit(command, move |answer| drop(reply.send(answer)));
    _ = replied.await;
}
