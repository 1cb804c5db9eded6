//! Adds links to the table: for the peers that the caller lists, and for those that dial in.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;

use bytes::Bytes;
use quinn_proto::ConnectionError;
use tokio::sync::mpsc;
use tokio::task::JoinHandle;

use super::Node;
use super::tasks::{adopt, open_link};
use crate::endpoint::{Connection, Deferred, Incoming, forwarded};
use crate::handshakes::Handshakes;
use crate::limits::LINKS_MAX;
use crate::link::{Link, hang_up};
use crate::quic::Purpose;
use crate::{Identity, PeerId};

impl Node {
    /// Our tunnel to this peer. We open one to any member, and another peer must have opened it.
    pub fn tunnel(self: &Arc<Self>, peer: PeerId) -> Option<Arc<Link>> {
        let (mut links, key) = (self.links.write(), (Purpose::Tunnel, peer));
        if links.get(&(Purpose::Live, peer)).is_some_and(|link| link.is_listed()) {
            let tunnel = links.entry(key).or_insert_with(|| open_link(self, peer, Purpose::Tunnel));
            if !tunnel.is_listed() {
                tunnel.set_address(Some(forwarded::address_of(peer).to_string()));
            }
        }
        links.get(&key).cloned()
    }

    pub fn set_peers(self: &Arc<Self>, mut addresses: BTreeMap<PeerId, String>) {
        addresses.remove(&self.member);
        self.versions.retain_peers(|peer| addresses.contains_key(&peer));
        let mut links = self.links.write();
        for &peer in addresses.keys() {
            links.entry((Purpose::Live, peer)).or_insert_with(|| open_link(self, peer, Purpose::Live));
        }
        for link in
            links.values().filter(|link| link.purpose == Purpose::Live || !addresses.contains_key(&link.peer))
        {
            link.set_address(addresses.get(&link.peer).cloned());
        }
    }

    /// Takes connections, and handles the other packets that the port's reader leaves to this thread.
    pub async fn accept(self: Arc<Self>, packets: mpsc::Receiver<Deferred>) {
        let mut handshakes = Handshakes::default();
        let answer = |incoming: Incoming<'_>| {
            let address = incoming.remote_address();
            let member =
                self.links.read().values().find(|link| link.is_member_at(address)).map(|link| link.peer);
            handshakes.handle_incoming(incoming, member, |incoming| self.greet(incoming));
        };
        self.endpoint.handle_deferred(packets, answer).await;
    }

    /// Takes the packets that neighbours have forwarded. Their handshakes have budgets of their own, which no stranger reaches.
    pub async fn accept_forwarded(self: Arc<Self>, mut packets: mpsc::Receiver<(PeerId, Bytes)>) {
        let mut handshakes = Handshakes::default();
        while let Some((from, packet)) = packets.recv().await {
            if let Some(incoming) = self.endpoint.handle_forwarded(from, &packet) {
                let member = self.link(from).is_some_and(|link| link.is_listed()).then_some(from);
                handshakes.handle_incoming(incoming, member, |incoming| self.greet(incoming));
            }
        }
    }

    fn greet(self: &Arc<Self>, incoming: Incoming<'_>) -> JoinHandle<()> {
        let (address, purpose) = (incoming.remote_address(), Purpose::of(&incoming));
        let config = self.tls.read().server(purpose);
        tokio::spawn(self.clone().finish_handshake(address, purpose, incoming.accept(Some(config))))
    }

    async fn finish_handshake(
        self: Arc<Self>,
        address: SocketAddr,
        purpose: Purpose,
        begun: Result<Connection, ConnectionError>,
    ) {
        match async { begun?.established().await }.await {
            Err(error) => self.explain(address, &error),
            Ok(connection) => {
                if let Err(reason) = self.admit(&connection, purpose) {
                    self.warn(address, &reason);
                    hang_up(&connection, &reason);
                }
            }
        }
    }

    fn admit(self: &Arc<Self>, connection: &Connection, purpose: Purpose) -> Result<(), String> {
        let peer = match self.tls.read().identify(connection) {
            Some(Identity::Peer { cluster, member }) if cluster == self.cluster && member != self.member => {
                member
            }
            Some(other) => {
                return Err(format!("{other} is no peer of member {} of {}", self.member, self.cluster));
            }
            None => return Err("the certificate is not a peer's, or is revoked".into()),
        };
        if forwarded::peer_at(connection.remote_address()).is_some_and(|origin| origin != peer) {
            return Err(format!("member {peer} has had its packets forwarded in another's name"));
        }
        let key = (purpose, peer);
        let mut links = self.links.write();
        self.versions.enforce(connection)?;
        if links.len() >= LINKS_MAX && !links.contains_key(&key) {
            return Err(format!("already linked to {LINKS_MAX} peers"));
        }
        adopt(self, links.entry(key).or_insert_with(|| open_link(self, peer, purpose)), connection.clone());
        Ok(())
    }
}
