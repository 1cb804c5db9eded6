//! Offering this replica's `retained_bytes` to a cluster that has no retention yet.

use quorumline_engine::Handle;
use quorumline_replica::retention;
use tokio::time::sleep;
use tracing::{info, warn};

use super::versions::submit;
use crate::limits::ADVERTISE_INTERVAL;

/// Returns once the cluster has a retention.
pub async fn settle(engine: Handle) {
    let store = engine.store();
    let is_new = store.log_retention().settled().is_none();
    while store.log_retention().settled().is_none() {
        if let Some(command) = retention::offer(store, &engine.status()) {
            submit(&engine, &command).await;
        }
        sleep(ADVERTISE_INTERVAL).await;
    }
    if is_new {
        info!(retained_bytes = store.wanted_retention(), "the cluster has chosen its retention");
    }
    if let Some(configured) = ignored_setting(&engine) {
        warn!(
            configured,
            retained_bytes = store.wanted_retention(),
            "`storage.retained_bytes` has no effect, since the cluster already has a retention. Change that with \
             `quorumline set-retention`, and delete the line"
        );
    }
}

/// The `retained_bytes` of our configuration, if an operator has edited that in vain.
pub fn ignored_setting(engine: &Handle) -> Option<u64> {
    let configured = engine.store().configured_retention();
    engine.store().log_retention().ignores(engine.status().me.0, configured).then_some(configured)
}
