//! The endpoint, who may pass it, and the table of links.

pub mod keys;
mod linking;
mod tasks;

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::{Mutex, RwLock};
use quinn_proto::{ConnectionError, TransportErrorCode, VarInt};
use quorumline_version::ClusterVersion;
use rustls::AlertDescription;
use tokio::runtime::Handle;
use tracing::{debug, warn};

use crate::certificates::{fingerprint, peer_name};
use crate::endpoint::{Connection, Endpoint, forwarded};
use crate::event::Deliver;
use crate::link::{Link, hang_up};
use crate::quic::{Purpose, Tls};
use crate::versions::Versions;
use crate::{CertificateError, Credentials, Event, Identity, PeerId};

const WARNING_SPACING: Duration = Duration::from_secs(5);

pub struct Node {
    pub runtime: Handle,
    pub deliver: Deliver,
    pub versions: Arc<Versions>,
    pub open_keys: keys::OpenKeys,
    cluster: String,
    member: PeerId,
    endpoint: Endpoint,
    tls: RwLock<Tls>,
    links: RwLock<BTreeMap<(Purpose, PeerId), Arc<Link>>>,
    next_warning: Mutex<Instant>,
}

impl Node {
    pub fn new(cluster: String, member: PeerId, endpoint: Endpoint, tls: Tls, deliver: Deliver) -> Node {
        let forward = deliver.clone();
        endpoint.set_forward(Box::new(move |peer, packets| forward(peer, Event::Encrypted(packets))));
        Node {
            runtime: Handle::current(),
            deliver,
            versions: Arc::default(),
            open_keys: Default::default(),
            cluster,
            member,
            endpoint,
            tls: RwLock::new(tls),
            links: RwLock::default(),
            next_warning: Mutex::new(Instant::now()),
        }
    }

    pub fn link(&self, peer: PeerId) -> Option<Arc<Link>> {
        self.links.read().get(&(Purpose::Live, peer)).cloned()
    }

    /// The tunnels are among them.
    pub fn links(&self) -> Vec<Arc<Link>> {
        self.links.read().values().cloned().collect()
    }

    /// Forgets a link that has no address and no connection, and says whether it did.
    pub fn forget_if_unused(&self, link: &Link) -> bool {
        let mut links = self.links.write();
        link.is_unused() && links.remove(&(link.purpose, link.peer)).is_some()
    }

    pub fn reload(&self, credentials: &Credentials) -> Result<(), CertificateError> {
        let mut tls = Tls::new(credentials)?;
        let current = Identity::Peer { cluster: self.cluster.clone(), member: self.member };
        let new = credentials.identity().ok_or(CertificateError::NotAPeer)?;
        if new != current {
            return Err(CertificateError::OtherIdentity { current, new });
        }
        tls.signatures.revoked = self.tls.read().signatures.revoked.clone();
        *self.tls.write() = tls;
        self.drop_distrusted();
        Ok(())
    }

    pub fn set_revoked(&self, fingerprints: Arc<BTreeSet<String>>) {
        self.tls.write().signatures.revoked = fingerprints;
        self.drop_distrusted();
    }

    pub fn successor(&self) -> Option<String> {
        self.tls.read().of_servers.successor.get().cloned()
    }

    /// The fingerprint of the key that we show now.
    fn own_key(&self) -> String {
        fingerprint(&self.tls.read().signatures.key.cert[0]).unwrap_or_default()
    }

    fn drop_distrusted(&self) {
        for connection in self.links().iter().flat_map(|link| link.connections()) {
            if self.tls.read().identify(&connection).is_none() {
                hang_up(&connection, "its certificate is no longer trusted");
            }
        }
        // A peer that has missed the revocation of our former key keeps such a connection, and will not believe us on it.
        let (own, revoked) = (self.own_key(), self.tls.read().signatures.revoked.clone());
        for path in self.links().iter().flat_map(|link| link.paths.lock().clone()) {
            if path.own_key != own && revoked.contains(&path.own_key) {
                hang_up(&path.connection, "we opened it with a key that is now revoked");
            }
        }
    }

    pub fn set_cluster_version(&self, version: ClusterVersion) {
        if self.versions.raise(version) {
            self.links()
                .iter()
                .flat_map(|link| link.connections())
                .for_each(|it| _ = self.versions.enforce(&it));
        }
    }

    pub fn close(&self) {
        self.endpoint.close(VarInt::from_u32(0), b"shutting down");
    }

    pub fn can_reach(&self, address: SocketAddr) -> bool {
        address.is_ipv4() || forwarded::peer_at(address).is_some() || self.endpoint.local_addr().is_ipv6()
    }

    /// One handshake, for as long as it takes. TLS checks that this very member answers.
    pub async fn connect(&self, peer: PeerId, address: SocketAddr, purpose: Purpose) -> Option<Connection> {
        let config = self.tls.read().client(purpose);
        let handshake = self.endpoint.connect(config, address, &peer_name(&self.cluster, peer));
        let handshake = handshake.inspect_err(|error| debug!(peer, %address, %error, "cannot dial")).ok()?;
        let connection =
            handshake.established().await.inspect_err(|error| self.explain(address, error)).ok()?;
        // The credentials may have been reloaded meanwhile.
        self.tls.read().identify(&connection)?;
        self.versions.enforce(&connection).inspect_err(|reason| self.warn(address, reason)).ok()?;
        if purpose == Purpose::Live {
            tokio::spawn(self.versions.clone().watch(peer, connection.clone()));
        }
        Some(connection)
    }

    /// Logs a failed handshake: loudly if TLS refused it, since that will not heal by itself.
    fn explain(&self, address: SocketAddr, error: &ConnectionError) {
        let code = match error {
            ConnectionError::TransportError(error) => error.code,
            ConnectionError::ConnectionClosed(close) => close.error_code,
            _ => TransportErrorCode::NO_ERROR,
        };
        if code == TransportErrorCode::crypto(AlertDescription::NoApplicationProtocol.into()) {
            let ours = quorumline_version::supported();
            let advice = "run the same or neighbouring releases; if it is a follower, give peers and clients different ports";
            self.warn(address, &format!("it speaks another wire version than ours ({ours}): {advice}"));
        } else if (0..=u8::MAX).any(|alert| code == TransportErrorCode::crypto(alert)) {
            let advice = "check its address, and that one authority issued both peer certificates";
            self.warn(
                address,
                &format!("it is not the expected member of cluster {}: {advice} ({error})", self.cluster),
            );
        } else {
            debug!(%address, %error, "a handshake was abandoned");
        }
    }

    /// Diallers try again several times a second, so most warnings are left out.
    pub fn warn(&self, address: impl std::fmt::Display, reason: &str) {
        let (now, mut next) = (Instant::now(), self.next_warning.lock());
        if now >= *next {
            *next = now + WARNING_SPACING;
            warn!("no link with {address}: {reason}");
        }
    }
}
