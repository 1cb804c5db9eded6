//! Accepts streams on a UDP port.
//!
//! One thread reads the socket, answers handshakes, and encrypts and paces every connection's packets. So whatever
//! arrives over UDP takes one core at most, and none of the threads that serve appends.

use std::collections::BTreeMap;
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::thread::JoinHandle;
use std::time::Instant;

use bytes::Bytes;
use quinn_proto::EndpointConfig;
use tokio::sync::oneshot;

use super::{QuicStream, settings, unverified};
use crate::endpoint::{Connection, Diverted, Endpoint, Incoming, SendGroup};
use crate::handshakes::TokenBucket;
use crate::limits::STREAM_UPSTREAM_BYTES_MAX;
use crate::quic::open_socket;

/// A busy runtime looks at its socket and timers only after this many tasks. With tokio's default of 61, one owner that
/// kept the thread busy delayed every acknowledgement by 4 ms: `journal/quic-turns.md`.
const TASKS_BETWEEN_READS: u32 = 8;
/// Connections that a writer on another thread has woken wait in a queue of their own, from which a busy runtime takes one task in
/// this many. With tokio's default of 31, a connection waited 31 turns for each one before it, whatever their groups.
const TASKS_BETWEEN_WRITERS: u32 = 2;

/// Dropping it closes every connection, and frees the port.
pub struct StreamListener {
    address: SocketAddr,
    running: Option<(oneshot::Sender<()>, JoinHandle<()>)>,
}

/// A connection that we have begun to answer. Dropping it hangs up.
pub struct StreamHandshake(Connection);

impl StreamListener {
    /// Calls `accept` on the listener's thread for each handshake that a budget has paid for. `payer` says whose
    /// budget pays for an address, and all addresses for which it says `None` share one.
    pub fn start<Payer: Ord + Send + 'static>(
        address: SocketAddr,
        payer: impl Fn(IpAddr) -> Option<Payer> + Send + 'static,
        accept: impl Fn(SocketAddr, StreamHandshake) + Send + 'static,
    ) -> io::Result<StreamListener> {
        Self::start_shared(address, |_| false, payer, accept)
    }

    /// The same on a port that another protocol shares. `divert` sees each datagram first, and says whether it has taken it.
    pub fn start_shared<Payer: Ord + Send + 'static>(
        address: SocketAddr,
        divert: impl Fn(Diverted<'_>) -> bool + Send + 'static,
        payer: impl Fn(IpAddr) -> Option<Payer> + Send + 'static,
        accept: impl Fn(SocketAddr, StreamHandshake) + Send + 'static,
    ) -> io::Result<StreamListener> {
        let socket = open_socket(address)?;
        let address = socket.local_addr()?;
        let mut settings = settings(STREAM_UPSTREAM_BYTES_MAX);
        settings.max_concurrent_bidi_streams(1u32.into());
        let mut config = unverified::server();
        config.transport_config(Arc::new(settings));

        let runtime = tokio::runtime::Builder::new_current_thread()
            .event_interval(TASKS_BETWEEN_READS)
            .global_queue_interval(TASKS_BETWEEN_WRITERS)
            .enable_all()
            .build()?;
        let opened = {
            let _within = runtime.enter();
            Endpoint::new(EndpointConfig::default(), Some(config), socket)
        };
        let endpoint = match opened {
            Ok(endpoint) => endpoint,
            Err(error) => {
                runtime.shutdown_background();
                return Err(error);
            }
        };
        let (stop, stopped) = oneshot::channel();
        let thread = std::thread::Builder::new().name("streams".into()).spawn(move || {
            runtime.spawn(answer(endpoint.clone(), divert, payer, accept));
            runtime.block_on(async {
                let _ = stopped.await;
                endpoint.close(0u32.into(), b"shutting down");
                // Lets each connection send that.
                tokio::task::yield_now().await;
            });
        })?;
        Ok(StreamListener { address, running: Some((stop, thread)) })
    }

    pub fn address(&self) -> SocketAddr {
        self.address
    }
}

impl Drop for StreamListener {
    fn drop(&mut self) {
        if let Some((stop, thread)) = self.running.take() {
            drop(stop);
            let _ = thread.join();
        }
    }
}

async fn answer<Payer: Ord>(
    endpoint: Endpoint,
    divert: impl Fn(Diverted<'_>) -> bool,
    payer: impl Fn(IpAddr) -> Option<Payer>,
    accept: impl Fn(SocketAddr, StreamHandshake),
) {
    let mut budgets = BTreeMap::<Option<Payer>, TokenBucket>::new();
    let answer = move |incoming: Incoming<'_>| {
        let address = incoming.remote_address();
        if !incoming.remote_address_validated() {
            // As in TCP's handshake, the caller first proves its address. We keep nothing about it meanwhile.
            incoming.retry();
        } else if !budgets.entry(payer(address.ip())).or_default().take(Instant::now()) {
            // To the caller this is a lost packet, which it sends again.
            incoming.ignore();
        } else if let Ok(connecting) = incoming.accept(None) {
            accept(address, StreamHandshake(connecting));
        }
    };
    endpoint.receive_shared(divert, answer).await;
}

impl StreamHandshake {
    /// Has the connection share its turns on the listener's thread with others. `group_of` is asked before each turn.
    pub fn in_group(self, group_of: impl Fn() -> SendGroup + Send + Sync + 'static) -> Self {
        self.0.set_group(Box::new(group_of));
        self
    }

    /// Waits for the caller's first bytes. `hold` turns each write into the buffer that is kept until the caller has
    /// acknowledged it, so that its memory can be charged to the caller. `meter` is told, for the same purpose, how many
    /// bytes QUIC keeps in records of packets. It must not use the stream.
    pub async fn finish(
        self,
        hold: impl Fn(Vec<u8>) -> Bytes + Send + Sync + 'static,
        meter: impl FnMut(usize) + Send + 'static,
    ) -> io::Result<QuicStream> {
        self.0.set_meter(meter);
        let connection = self.0.established().await?;
        let halves = connection.accept_bi().await?;
        Ok(QuicStream::new(connection, halves, Box::new(hold)))
    }
}
