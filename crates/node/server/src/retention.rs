//! Offering this replica's `retained_bytes` to a cluster that has no retention yet, and changing the retention for an operator.

use quorumline_api::{Error, SetRetentionRequest};
use quorumline_engine::Handle;
use quorumline_port::errors;
use quorumline_replica::limits::STATUS_AGE_MAX;
use quorumline_replica::retention;
use quorumline_setup::limits::RETAINED_BYTES_MIN;
use quorumline_state::Command;
use tokio::time::sleep;
use tracing::{info, warn};

use super::versions::{obstacle, submit};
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

/// Call it after a barrier. It returns once this replica has applied the change, and is safe to repeat.
pub async fn set(engine: &Handle, request: SetRetentionRequest) -> Result<(), Error> {
    let (SetRetentionRequest { retained_bytes: bytes, accept_data_loss }, store) = (request, engine.store());
    if bytes < RETAINED_BYTES_MIN {
        return Err(errors::invalid(format!("not changed: retain at least {RETAINED_BYTES_MIN} bytes")));
    }
    obstacle(engine).map_or(Ok(()), |reason| Err(errors::unavailable(reason)))?;
    loop {
        let (present, own) = (store.log_retention(), store.status());
        if present.settled() == Some(bytes) {
            return Ok(());
        }
        let own_bytes = own.kept_bytes + own.unwritten_bytes;
        let given_up =
            retention::bytes_given_up(&engine.status(), own_bytes, store.wanted_retention(), bytes);
        if given_up > 0 && !accept_data_loss {
            return Err(errors::invalid(format!(
                "not changed: a retention of {bytes} bytes would trim about {given_up} bytes of the oldest entries for good. \
                 Each key's latest entry would stay. To go ahead, add --accept-data-loss"
            )));
        }
        submit(engine, &Command::LogRetention(present.change_to(bytes))).await;
        sleep(STATUS_AGE_MAX).await;
    }
}
