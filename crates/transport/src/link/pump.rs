//! The tasks that move datagrams between a link and QUIC.

use std::collections::VecDeque;
use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::FutureExt;
use quinn_proto::ConnectionError;
use tokio::time::{sleep, timeout};

use super::{Link, Path};
use crate::Event;
use crate::endpoint::Connection;
use crate::limits::{OUTBOX_BYTES_MAX, UNLISTED_DATAGRAM_SPACING};
use crate::node::Node;
use crate::quic::Purpose;

/// A connection that takes no datagram for this long loses the rest of its batch.
const STUCK_AFTER: Duration = Duration::from_millis(100);
/// More than these are sent by the transport's thread, so that under load it shares the caller's work.
const DIRECT_DATAGRAMS_MAX: usize = 10;
/// Datagrams read before they are delivered and other tasks get a turn.
const BURST_DATAGRAMS_MAX: usize = 256;

/// Batches of datagrams on their way from the caller's thread to the transport's.
#[derive(Default)]
pub struct Outbox {
    batches: VecDeque<Vec<Bytes>>,
    bytes: usize,
    /// The link's task has passed on every batch that it took.
    is_idle: bool,
}

fn weight(datagrams: &[Bytes]) -> usize {
    size_of::<Vec<Bytes>>()
        + datagrams.iter().map(|datagram| datagram.len() + size_of::<Bytes>()).sum::<usize>()
}

impl Outbox {
    /// Drops a batch that does not fit, as a full network would.
    pub fn push(&mut self, datagrams: Vec<Bytes>) {
        if self.bytes < OUTBOX_BYTES_MAX {
            self.bytes += weight(&datagrams);
            self.batches.push_back(datagrams);
        }
    }

    /// Whether these are few enough for the caller's thread to send, and would overtake nothing that waits here.
    pub fn may_pass(&self, datagrams: &[Bytes]) -> bool {
        self.batches.is_empty() && datagrams.len() <= DIRECT_DATAGRAMS_MAX && self.is_idle
    }

    fn pop(&mut self) -> Option<Vec<Bytes>> {
        self.is_idle = self.batches.is_empty();
        self.batches.pop_front().inspect(|datagrams| self.bytes -= weight(datagrams))
    }
}

/// Empties the link's outbox into its current connection.
pub async fn write(node: Arc<Node>, link: Arc<Link>) {
    loop {
        let next = link.outbox.lock().pop();
        let Some(datagrams) = next else {
            link.has_mail.notified().await;
            continue;
        };
        if let Some(path) = link.current() {
            path.handle_sent();
            transmit(&path.connection, datagrams).await;
            link.announce(&node);
        }
        tokio::task::yield_now().await;
    }
}

/// Delivers a connection's datagrams until it closes.
pub async fn read(node: &Node, link: &Link, path: &Path) -> ConnectionError {
    loop {
        let first = match path.connection.read_datagram().await {
            Ok(first) => first,
            Err(reason) => return reason,
        };
        let arrived_at = Instant::now();
        *path.heard.lock() = arrived_at;
        let rest = std::iter::from_fn(|| path.connection.read_datagram().now_or_never()?.ok());
        let burst = std::iter::once(first).chain(rest).take(BURST_DATAGRAMS_MAX);
        let datagrams: Vec<_> = burst.filter(|datagram| !datagram.is_empty()).collect();
        let count = datagrams.len() as u32;
        if count > 0 {
            *link.used_at.lock() = arrived_at;
            let event = match link.purpose {
                Purpose::Tunnel => Event::Decrypted(datagrams),
                _ => Event::Datagrams { datagrams, arrived_at },
            };
            (node.deliver)(link.peer, event);
        }
        if !link.is_listed() {
            sleep(UNLISTED_DATAGRAM_SPACING * count).await;
        }
        tokio::task::consume_budget().await;
    }
}

/// Waits only for the socket. A datagram that QUIC refuses is one more lost datagram.
///
/// QUIC's own task runs on this thread, so it finds the whole batch and gives it to the kernel in one call.
async fn transmit(connection: &Connection, datagrams: Vec<Bytes>) {
    for datagram in datagrams {
        let mut queued = pin!(connection.send_datagram_wait(datagram));
        if queued.as_mut().now_or_never().is_none() && timeout(STUCK_AFTER, queued).await.is_err() {
            return;
        }
    }
}
