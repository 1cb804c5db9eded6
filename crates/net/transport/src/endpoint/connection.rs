//! The handle through which the rest of the transport uses a connection.

use std::any::Any;
use std::future::poll_fn;
use std::net::SocketAddr;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use bytes::Bytes;
use quinn_proto::{ConnectionError, ConnectionStats, Dir, StreamId, VarInt};
use quorumline_flow::Outgoing;

use super::socket::Socket;
use super::state::{Machine, Shared, Sink, State, Wait};

/// Dropping the last clone, and the last of its streams, closes the connection.
#[derive(Clone)]
pub struct Connection(Arc<Closer>);

/// The socket is the endpoint's, and a handle must not keep its port taken.
struct Closer(Arc<Shared>, Weak<Socket>);

impl Drop for Closer {
    fn drop(&mut self) {
        self.0.close(VarInt::from_u32(0), b"");
    }
}

impl Connection {
    pub(super) fn new(shared: Arc<Shared>, socket: Weak<Socket>) -> Connection {
        Connection(Arc::new(Closer(shared, socket)))
    }

    pub(super) fn shared(&self) -> &Shared {
        &self.0.0
    }

    async fn wait<T>(
        &self,
        wait: Wait,
        mut attempt: impl FnMut(&mut State) -> Result<Option<T>, ConnectionError>,
    ) -> Result<T, ConnectionError> {
        poll_fn(|context| self.shared().poll(context, wait, &mut attempt)).await
    }

    /// Changes an open connection, and has its task send whatever that calls for.
    pub(super) fn change<T>(&self, work: impl FnOnce(&mut Machine) -> T) -> Result<T, ConnectionError> {
        self.change_locked(&mut self.shared().state.lock(), work)
    }

    pub(super) fn change_locked<T>(
        &self,
        state: &mut State,
        work: impl FnOnce(&mut Machine) -> T,
    ) -> Result<T, ConnectionError> {
        state.check_open()?;
        let done = state.with(work);
        self.shared().has_work.notify_one();
        done
    }

    /// Waits for the handshake to end.
    pub async fn established(self) -> Result<Connection, ConnectionError> {
        self.wait(Wait::Established, |state| Ok(state.is_established.then_some(()))).await?;
        Ok(self)
    }

    pub fn close(&self, code: VarInt, reason: &[u8]) {
        self.shared().close(code, reason);
    }

    pub fn close_reason(&self) -> Option<ConnectionError> {
        self.shared().state.lock().error.clone()
    }

    pub async fn closed(&self) -> ConnectionError {
        let Err(reason) = self.wait::<std::convert::Infallible>(Wait::Closed, |_| Ok(None)).await;
        reason
    }

    /// Sets how much the peer may make us keep in records, and again in unread datagrams.
    pub fn set_bytes_max(&self, bytes: usize) {
        self.shared().state.lock().bytes_max = bytes;
    }

    /// Ends the connection once so many pieces of its streams have arrived that reading has not made up for, or twice as
    /// many at all such connections together.
    pub fn set_pieces_max(&self, pieces: u64) {
        self.shared().state.lock().usage.pieces.max = Some(pieces);
    }

    /// Tells `meter` how much the peer makes us keep in records, whenever that has changed much. It is called with the
    /// connection locked, and dropped when the memory is freed.
    pub fn set_meter(&self, meter: impl FnMut(usize) + Send + 'static) {
        self.shared().state.lock().meter = Some(Box::new(meter));
    }

    /// From now on it sends only in the turns of the group that this names.
    pub fn set_group(&self, group_of: super::group::GroupOf) {
        self.shared().group_of.get_or_init(|| group_of);
    }

    pub fn set_send_window(&self, bytes: u64) {
        let _ = self.change(|machine| machine.set_send_window(bytes));
    }

    pub fn remote_address(&self) -> SocketAddr {
        self.shared().state.lock().machine.remote_address()
    }

    pub fn rtt(&self) -> Duration {
        self.shared().state.lock().machine.rtt()
    }

    /// The counts of UDP include the sealed packets.
    pub fn stats(&self) -> ConnectionStats {
        let state = self.shared().state.lock();
        let mut stats = state.machine.stats();
        if let Some(sealed) = &state.sealed {
            for (sum, traffic) in [(&mut stats.udp_tx, sealed.sent), (&mut stats.udp_rx, sealed.received)] {
                (sum.datagrams, sum.bytes) = (sum.datagrams + traffic.packets, sum.bytes + traffic.bytes);
            }
        }
        stats
    }

    /// When the peer last acknowledged a packet, which proves that it hears us.
    pub fn acknowledged_at(&self) -> Option<Instant> {
        self.shared().state.lock().usage.acknowledged.at
    }

    pub fn peer_identity(&self) -> Option<Box<dyn Any>> {
        self.shared().state.lock().machine.crypto_session().peer_identity()
    }

    /// The ALPN name that the handshake has settled on.
    pub fn protocol(&self) -> Option<Vec<u8>> {
        super::late::protocol_of(self.shared().state.lock().machine.crypto_session())
    }

    pub fn max_datagram_size(&self) -> Option<usize> {
        self.shared().state.lock().with(|machine| machine.datagrams().max_size()).ok()?
    }

    /// Drops older datagrams if there is no room, and this one if the connection cannot carry it.
    pub fn send_datagram(&self, datagram: Bytes) {
        let _ = self.change(|machine| machine.datagrams().send(datagram, true));
    }

    /// Sends from the caller's thread, which spares waking the connection's task. Returns whether the peer will acknowledge any.
    pub fn send_datagrams_now(&self, datagrams: Vec<Outgoing>) -> bool {
        self.0.1.upgrade().is_some_and(|socket| self.shared().send_datagrams(&socket, datagrams))
    }

    /// Says where datagrams go while the connection is direct.
    pub fn set_sink(&self, sink: Sink) {
        self.shared().sink.get_or_init(|| sink);
    }

    /// Whether the port's [`Reader`](super::Reader) drives it. Otherwise its task does, and [`Self::read_datagram`] gets its datagrams.
    pub fn set_direct(&self, is_direct: bool) {
        if self.shared().is_direct.swap(is_direct, Relaxed) != is_direct {
            self.shared().has_work.notify_one();
        }
    }

    /// When a datagram last came.
    pub fn heard_at(&self) -> Instant {
        self.shared().state.lock().heard_at
    }

    pub async fn read_datagram(&self) -> Result<Bytes, ConnectionError> {
        self.wait(Wait::Datagram, |state| Ok(state.pop_datagram())).await
    }

    pub(super) async fn open_stream(&self) -> Result<StreamId, ConnectionError> {
        self.wait(Wait::Stream, |state| self.change_locked(state, |machine| machine.streams().open(Dir::Bi)))
            .await
    }

    pub(super) async fn accept_stream(&self) -> Result<StreamId, ConnectionError> {
        self.wait(Wait::Stream, |state| state.with(|machine| machine.streams().accept(Dir::Bi))).await
    }
}
