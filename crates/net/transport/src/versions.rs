//! Negotiating the wire, and turning away peers whose release is too old for the cluster.
//!
//! Each end offers one ALPN name for each cluster version that it supports, and TLS settles on the newest that both have.
//! That tells how far the peer could go. What is written on the connection follows the cluster version alone.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use quinn_proto::{ConnectionError, VarInt};
use quorumline_version::{ClusterVersion, TooOld, supported};

use crate::PeerId;
use crate::endpoint::Connection;

/// A peer that is too old is hung up on with this code plus the cluster version.
const TOO_OLD_CODE: u32 = 1 << 16;

/// The names to offer for one kind of connection, such as `quorumline-live/v2`. A server prefers the earlier ones.
pub fn protocols(kind: &str) -> Vec<Vec<u8>> {
    supported().newest_first().map(|version| format!("quorumline-{kind}/v{version}").into()).collect()
}

/// The newest cluster version that both ends of an established connection support.
pub fn negotiated(connection: &Connection) -> Option<ClusterVersion> {
    let protocol = String::from_utf8(connection.protocol()?).ok()?;
    protocol.rsplit_once("/v")?.1.parse().ok().map(ClusterVersion)
}

#[derive(Default)]
pub struct Versions {
    cluster: Mutex<ClusterVersion>,
    /// The members that have turned us away, each with the cluster version that it named.
    refusals: Mutex<BTreeMap<PeerId, TooOld>>,
}

impl Versions {
    /// Returns whether that is higher than before.
    pub fn raise(&self, version: ClusterVersion) -> bool {
        let mut cluster = self.cluster.lock();
        let is_higher = version > *cluster;
        *cluster = version.max(*cluster);
        is_higher
    }

    /// Hangs up on a peer that does not support the cluster version, and then returns the reason.
    pub fn enforce(&self, connection: &Connection) -> Result<(), String> {
        let cluster = *self.cluster.lock();
        if negotiated(connection) >= Some(cluster) {
            return Ok(());
        }
        let reason = format!("the release is too old for cluster version {cluster}: upgrade it");
        connection.close(VarInt::from_u32(TOO_OLD_CODE + cluster.0), reason.as_bytes());
        Err(reason)
    }

    /// Waits for the end of a connection, and notes if the peer has turned us away.
    ///
    /// Use it only for connections that we dialled. A clone of the cluster that has been upgraded, such as a staging
    /// system, has our certificates and may dial us, but it does not answer at our members' addresses.
    pub async fn watch(self: Arc<Self>, peer: PeerId, connection: Connection) {
        if let Some(too_old) = refusal_in(&connection.closed().await)
            && self.refusals.lock().insert(peer, too_old).is_none()
        {
            tracing::error!(peer, "a peer has turned this replica away: {too_old}");
        }
    }

    pub fn retain_peers(&self, is_member: impl Fn(PeerId) -> bool) {
        self.refusals.lock().retain(|peer, _| is_member(*peer));
    }

    /// Fails once half of the `members` have turned us away. Fewer cannot stop us, since the rest are a majority.
    pub fn check_welcome(&self, members: usize) -> Result<(), TooOld> {
        let refusals = self.refusals.lock();
        refusals.values().next().filter(|_| 2 * refusals.len() >= members).map_or(Ok(()), |error| Err(*error))
    }
}

fn refusal_in(end: &ConnectionError) -> Option<TooOld> {
    let ConnectionError::ApplicationClosed(close) = end else { return None };
    let code = u32::try_from(close.error_code.into_inner()).ok()?;
    ClusterVersion(code.checked_sub(TOO_OLD_CODE)?).check().err()
}
