//! Copies the peer keys in the log's list of revoked certificates into the members, where the membership check finds them.
//!
//! The list is the truth, and the copy follows it. So the raise to cluster version 4, a restore and an edit by hand need
//! no steps of their own.

use quorumline_api::Error;
use quorumline_engine::Handle;
use quorumline_port::errors;
use quorumline_replica::Reply;
use quorumline_replica::consensus::limits::REVOKED_KEYS_MAX;
use quorumline_replica::consensus::{KeyId, RevokedKeys};
use quorumline_replica::limits::STATUS_AGE_MAX;
use quorumline_state::{REVOKED_KEY, revoked_peers_in};
use quorumline_version::ClusterVersion;
use tokio::sync::oneshot;
use tokio::task::spawn_blocking;
use tokio::time::sleep;

use crate::limits::REVOKED_PEERS_INTERVAL;

/// Keeps the copy up to date, and never returns.
pub async fn follow(engine: Handle) {
    let mut copied = None;
    loop {
        let list = engine.store().with_summary(|it| it.revocations_changed_by).and_then(Result::ok);
        let present = Some((list, engine.status().members.version, engine.store().versions().cluster));
        if present != copied && copy(&engine).await.is_ok() {
            copied = present;
        }
        sleep(REVOKED_PEERS_INTERVAL).await;
    }
}

/// Returns once this replica's members have the keys that its store lists.
pub async fn copy(engine: &Handle) -> Result<(), Error> {
    while engine.store().versions().cluster >= ClusterVersion::V4 {
        let status = engine.status();
        let (keys, position) = listed(engine).await?;
        if keys == status.consensus.revoked_keys {
            break;
        }
        // A store that lags would bring an older list back. After this read it has the list that these members copied.
        let (reply, replied) = oneshot::channel();
        engine.read(move |answer| drop(reply.send(answer)));
        if replied.await != Ok(Reply::Applied) {
            return Err(errors::unavailable("unable to reach a majority"));
        }
        let (keys, later) = listed(engine).await?;
        // A repair may have emptied the store meanwhile.
        if later >= position.max(1) && keys != status.consensus.revoked_keys {
            engine.revoke_keys(status.members.version, keys);
        }
        sleep(STATUS_AGE_MAX).await;
    }
    Ok(())
}

/// The peer keys in the store's list, and the store's position.
async fn listed(engine: &Handle) -> Result<(RevokedKeys, u64), Error> {
    let store = engine.store().clone();
    let read = move || {
        let found = store.get(REVOKED_KEY.as_bytes()).ok()?;
        let list = found.entry.and_then(|entry| entry.value);
        let keys = revoked_peers_in(&list.unwrap_or_default(), store.versions().cluster, REVOKED_KEYS_MAX);
        let keys = Vec::from_iter(keys.into_iter().map(|key| KeyId(key.0)));
        Some((RevokedKeys::latest(&keys), found.position))
    };
    let keys = spawn_blocking(read).await.ok().flatten();
    keys.ok_or_else(|| errors::unavailable("unable to read the list of revoked certificates"))
}
