//! The handle through which a replica uses its links, and the thread behind it.

use std::io;
use std::net::SocketAddr;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::Mutex;
use quorumline_flow::Outgoing;
use quorumline_version::{ClusterVersion, TooOld};
use tokio::runtime::Runtime;
use tokio::sync::{mpsc, oneshot};

use crate::endpoint::{Bell, Reader};
use crate::event::Event;
use crate::limits::FORWARDED_PACKETS_MAX;
use crate::link::hang_up;
use crate::node::Node;
use crate::quic::{self, Purpose, Tls};
use crate::{CertificateError, Credentials, Identity, LinkStats, PeerId, versions};

/// Time for our goodbyes to leave.
const CLOSING_TIME: Duration = Duration::from_millis(20);
/// How late [`Transport::start`]'s reader may notice a timer that a send on another thread has set.
const TIMER_GRAIN: Duration = Duration::from_millis(10);

#[derive(Debug, thiserror::Error)]
pub enum StartError {
    #[error(transparent)]
    Certificate(#[from] CertificateError),
    #[error("cannot listen for peers on UDP {0}: {1}; is another replica running there?")]
    Listen(SocketAddr, io::Error),
    #[error("cannot start the transport's thread: {0}")]
    Thread(#[from] io::Error),
}

/// A replica's links to its peers. They run on a thread of their own until the last clone is dropped.
#[derive(Clone)]
pub struct Transport {
    /// The thread's tasks own the node, so that the port is free once the thread has ended.
    node: Weak<Node>,
    thread: Arc<Thread>,
    forwarded: mpsc::Sender<(PeerId, Bytes)>,
    member: PeerId,
    local_address: SocketAddr,
}

impl Transport {
    /// Like [`Self::open`], for a caller with no loop of its own: another thread reads the port.
    pub fn start(
        listen: SocketAddr,
        credentials: &Credentials,
        deliver: impl Fn(PeerId, Event) + Send + Sync + 'static,
    ) -> Result<Transport, StartError> {
        let (transport, mut reader) = Transport::open(listen, credentials, deliver)?;
        let (bell, is_stopped) = (Bell::new()?, transport.thread.is_stopped.clone());
        let read = move || {
            while !is_stopped.load(Relaxed) {
                reader.read();
                reader.wait(&bell, Instant::now() + TIMER_GRAIN);
            }
        };
        *transport.thread.reading.lock() = Some(thread::Builder::new().name("reader".into()).spawn(read)?);
        Ok(transport)
    }

    /// Listens as the member that the credentials name. Any peer of the same cluster may connect, once the [`Reader`] is in use.
    ///
    /// `deliver` gets events on any thread that uses the transport or the reader. It must not block, or call either.
    pub fn open(
        listen: SocketAddr,
        credentials: &Credentials,
        deliver: impl Fn(PeerId, Event) + Send + Sync + 'static,
    ) -> Result<(Transport, Reader), StartError> {
        let tls = Tls::new(credentials)?;
        let Some(Identity::Peer { cluster, member }) = credentials.identity() else {
            return Err(CertificateError::NotAPeer.into());
        };
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let handle = runtime.handle().clone();
        let (stop, stopped) = oneshot::channel();
        let join = thread::Builder::new().name("transport".into()).spawn(|| run(runtime, stopped))?;

        let _context = handle.enter();
        let endpoint =
            quic::bind(listen, credentials, &tls).map_err(|error| StartError::Listen(listen, error))?;
        let local_address = endpoint.local_addr();
        let (reader, deferred) = Reader::new(endpoint.clone());
        let node = Arc::new(Node::new(cluster, member, endpoint, tls, Arc::new(deliver)));
        let (running, (reading, is_stopped)) = (Mutex::new(Some((stop, join))), Default::default());
        let thread = Arc::new(Thread { node: Arc::downgrade(&node), running, reading, is_stopped });
        let (forwarded, packets) = mpsc::channel(FORWARDED_PACKETS_MAX);
        let transport = Transport { node: Arc::downgrade(&node), thread, forwarded, member, local_address };
        handle.spawn(node.clone().accept_forwarded(packets));
        handle.spawn(node.accept(deferred));
        Ok((transport, reader))
    }

    /// Says whom to dial, at which `host:port`. A peer that is left out may still connect and exchange
    /// datagrams, which we read at a limited rate.
    pub fn set_peers(&self, peers: impl IntoIterator<Item = (PeerId, String)>) {
        if let Some(node) = self.node.upgrade() {
            node.set_peers(peers.into_iter().collect());
        }
    }

    /// Sends datagrams from this thread, without blocking. They may be lost or reordered, but never truncated or repeated. They are dropped if there is
    /// no connection to the peer, or if they exceed its datagram size.
    pub fn send(&self, to: PeerId, datagrams: Vec<impl Into<Outgoing>>) {
        if let Some(node) = self.node.upgrade()
            && let Some(link) = node.link(to)
        {
            link.send(&node.deliver, datagrams.into_iter().map(Into::into).collect());
        }
    }

    /// Sends datagrams through the tunnel to a peer, which is a connection whose packets come out as [`Event::Encrypted`].
    /// The first call begins its handshake, and the datagrams are lost until that has ended.
    pub fn encrypt(&self, to: PeerId, datagrams: Vec<impl Into<Outgoing>>) {
        if let Some(node) = self.node.upgrade()
            && let Some(tunnel) = node.tunnel(to)
        {
            tunnel.send(&node.deliver, datagrams.into_iter().map(Into::into).collect());
        }
    }

    /// Takes a packet that neighbours have forwarded. If it really is this peer's, its datagrams come out as [`Event::Decrypted`].
    pub fn decrypt(&self, from: PeerId, packet: Bytes) {
        let _ = self.forwarded.try_send((from, packet));
    }

    /// From now on, drops datagrams that would go to any other key of this peer. Call it with each [`Event::Keys`] that has some, so
    /// that nothing which was made before that event goes to a new key.
    pub fn accept_keys(&self, peer: PeerId, keys: &[crate::event::KeyId]) {
        if let Some(node) = self.node.upgrade() {
            node.open_keys.accept(&node.deliver, peer, keys);
        }
    }

    /// Closes every connection with a peer, and tells it why. Either end may dial again.
    pub fn disconnect(&self, peer: PeerId, reason: &str) {
        if let Some(link) = self.node.upgrade().and_then(|node| node.link(peer)) {
            link.connections().iter().for_each(|connection| hang_up(connection, reason));
        }
    }

    /// Uses new credentials for the same member, and drops connections that they do not trust.
    pub fn reload(&self, credentials: &Credentials) -> Result<(), CertificateError> {
        self.node.upgrade().map_or(Ok(()), |node| node.reload(credentials))
    }

    /// Refuses peers whose keys have these fingerprints, and drops their connections.
    pub fn set_revoked(&self, fingerprints: Arc<std::collections::BTreeSet<String>>) {
        if let Some(node) = self.node.upgrade() {
            node.set_revoked(fingerprints);
        }
    }

    /// From now on, turns away peers whose release does not support this cluster version.
    pub fn set_cluster_version(&self, version: ClusterVersion) {
        if let Some(node) = self.node.upgrade() {
            node.set_cluster_version(version);
        }
    }

    /// The newest cluster version that both we and this peer support, by our latest connection with it.
    pub fn link_version(&self, peer: PeerId) -> Option<ClusterVersion> {
        versions::negotiated(self.node.upgrade()?.link(peer)?.connections().last()?)
    }

    /// Fails if so many of the cluster's `members` have found our release too old that we can be in no majority.
    pub fn check_welcome(&self, members: usize) -> Result<(), TooOld> {
        self.node.upgrade().map_or(Ok(()), |node| node.versions.check_welcome(members))
    }

    pub fn stats(&self) -> Vec<LinkStats> {
        let links = self.node.upgrade().map_or(Vec::new(), |node| node.links());
        links.iter().filter(|link| link.purpose == Purpose::Live).map(|link| link.stats()).collect()
    }

    /// The name of our cluster's successor, if one of its members has answered at a peer's address.
    pub fn successor(&self) -> Option<String> {
        self.node.upgrade()?.successor()
    }

    pub fn member(&self) -> PeerId {
        self.member
    }

    pub fn local_address(&self) -> SocketAddr {
        self.local_address
    }

    /// Says goodbye to the peers and frees the port. It blocks for a few milliseconds.
    pub fn close(&self) {
        self.thread.stop();
    }
}

fn run(runtime: Runtime, stopped: oneshot::Receiver<()>) {
    runtime.block_on(async {
        let _ = stopped.await;
        tokio::time::sleep(CLOSING_TIME).await;
    });
    // A name lookup cannot be cancelled, and need not be waited for.
    runtime.shutdown_background();
}

struct Thread {
    node: Weak<Node>,
    running: Mutex<Option<(oneshot::Sender<()>, JoinHandle<()>)>>,
    reading: Mutex<Option<JoinHandle<()>>>,
    is_stopped: Arc<AtomicBool>,
}

impl Thread {
    fn stop(&self) {
        let Some((stop, join)) = self.running.lock().take() else { return };
        if let Some(node) = self.node.upgrade() {
            node.close();
        }
        drop(stop);
        self.is_stopped.store(true, Relaxed);
        for join in [join].into_iter().chain(self.reading.lock().take()) {
            if join.thread().id() != thread::current().id() {
                let _ = join.join();
            }
        }
    }
}

impl Drop for Thread {
    fn drop(&mut self) {
        self.stop();
    }
}
