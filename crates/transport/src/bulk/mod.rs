//! Requests and responses of megabytes, each on a stream of its own.
//!
//! The asker dials a connection for the purpose, to where the live link has found the peer, and
//! closes it when it has been unused for a while. A request has no time limit. It fails when the
//! whole connection, kept alive from both ends, has been silent for several round trips; the next
//! request then starts afresh, rather than wait for QUIC's backed-off timers.

mod window;

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::{Semaphore, oneshot};
use tokio::time::sleep;

use self::window::BulkWindow;
pub use self::window::BulkWindows;
use crate::PeerId;
use crate::endpoint::{Connection, ReadError, RecvStream, SendStream};
use crate::limits::{BULK_BYTES_MAX, CONNECTIONS_MAX, REQUESTS_SERVED_MAX};
use crate::link::Link;
use crate::node::{Node, hang_up};
use crate::quic::Purpose;

/// Silence, beyond four round trips, after which the peer counts as gone.
const PATIENCE: Duration = Duration::from_secs(2);
const UNUSED_AFTER: Duration = Duration::from_secs(10);
const WATCH_TICK: Duration = Duration::from_millis(250);

pub const NOT_A_MEMBER: &str = "only members may fetch the log";

/// Why a request got no response. Except when it was too large, it may have been handled.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RequestError {
    #[error("the peer cannot be reached: ask another, or try again")]
    Unreachable,
    #[error("the peer declined the request")]
    Refused,
    #[error("a request or a response may have at most {BULK_BYTES_MAX} bytes")]
    TooLarge,
    #[error("the transport is closed")]
    Closed,
}

/// A peer's request. Dropping it refuses it. A peer's later requests wait while four are held.
#[derive(Debug)]
pub struct Request {
    pub from: PeerId,
    pub body: Bytes,
    response: oneshot::Sender<Bytes>,
}

impl Request {
    pub fn respond(self, body: Bytes) {
        let _ = self.response.send(body);
    }
}

/// A link's bulk connections.
#[derive(Default)]
pub struct Connections {
    /// The one for our requests. Each request in progress holds a reference.
    asking: Mutex<Option<Arc<Asking>>>,
    /// Those that the peer dialled, oldest first.
    serving: Mutex<VecDeque<Connection>>,
}

impl Connections {
    /// Tells the windows within which we send our responses.
    pub fn set_batches_waiting(&self, do_batches_wait: bool) {
        let serving = self.serving.lock().clone();
        let windows = serving.iter().filter_map(Connection::controller::<BulkWindow>);
        windows.for_each(|window| window.set_batches_waiting(do_batches_wait));
    }

    /// Closes the connections on which the peer makes requests, with whatever was being sent on them.
    pub fn stop_serving(&self, reason: &str) {
        self.serving.lock().drain(..).for_each(|connection| hang_up(&connection, reason));
    }
}

#[derive(Default)]
struct Asking {
    /// Empty if the handshake failed, so that all who waited for it fail together.
    connection: tokio::sync::OnceCell<Option<Connection>>,
    /// The peer reads requests in order, so later ones must not use up the flow-control window first.
    turn_to_write: tokio::sync::Mutex<()>,
}

impl Asking {
    fn has_failed(&self) -> bool {
        self.connection
            .get()
            .is_some_and(|dialled| dialled.as_ref().is_none_or(|c| c.close_reason().is_some()))
    }
}

pub async fn request(node: Arc<Node>, to: PeerId, body: Bytes) -> Result<Bytes, RequestError> {
    if body.len() > BULK_BYTES_MAX {
        return Err(RequestError::TooLarge);
    }
    let link = node.link(to).ok_or(RequestError::Unreachable)?;
    let asking = {
        let mut asking = link.bulk.asking.lock();
        asking.take_if(|asking| asking.has_failed());
        asking.get_or_insert_default().clone()
    };
    let connection = asking.connection.get_or_init(|| dial(&node, &link, &asking)).await;
    let connection = connection.as_ref().ok_or(RequestError::Unreachable)?;

    let turn = asking.turn_to_write.lock().await;
    let (send, mut receive) = connection.open_bi().await.map_err(|_| RequestError::Unreachable)?;
    write(send, body).await;
    drop(turn);
    receive.read_to_end(BULK_BYTES_MAX).await.map_err(|error| match error {
        ReadError::TooLong => RequestError::TooLarge,
        ReadError::Reset => RequestError::Refused,
        ReadError::Lost(_) => RequestError::Unreachable,
    })
}

async fn dial(node: &Node, link: &Arc<Link>, asking: &Arc<Asking>) -> Option<Connection> {
    let handshake = async {
        loop {
            match link.route() {
                Some((address, _)) => return node.connect(link.peer, address, Purpose::Bulk).await,
                None => sleep(WATCH_TICK / 10).await,
            }
        }
    };
    let connection = tokio::select! {
        connection = handshake => connection?,
        () = fallen_silent(link, None) => return None,
    };
    link.count(&connection);
    let (link, asking, watched) = (link.clone(), Arc::downgrade(asking), connection.clone());
    tokio::spawn(async move {
        let unused = async {
            let mut last_used = Instant::now();
            while last_used.elapsed() < UNUSED_AFTER {
                sleep(WATCH_TICK).await;
                if asking.strong_count() > 1 {
                    last_used = Instant::now();
                }
            }
        };
        watch(&link, &watched, unused).await;
    });
    Some(connection)
}

/// Answers the requests on a connection that the peer dialled.
pub fn serve(node: &Arc<Node>, link: &Arc<Link>, connection: Connection) {
    link.count(&connection);
    let mut serving = link.bulk.serving.lock();
    serving.retain(|connection| connection.close_reason().is_none());
    if serving.len() == CONNECTIONS_MAX
        && let Some(oldest) = serving.pop_front()
    {
        hang_up(&oldest, "replaced by a newer connection");
    }
    serving.push_back(connection.clone());

    let (node, link) = (node.clone(), link.clone());
    tokio::spawn(async move {
        let places = Arc::new(Semaphore::new(REQUESTS_SERVED_MAX));
        let accept = async {
            while let Ok(place) = places.clone().acquire_owned().await
                && let Ok((send, receive)) = connection.accept_bi().await
            {
                let answer = answer(node.clone(), link.peer, send, receive);
                tokio::spawn(async move { (answer.await, drop(place)) });
            }
        };
        watch(&link, &connection, accept).await;
    });
}

async fn answer(node: Arc<Node>, from: PeerId, send: SendStream, mut receive: RecvStream) -> Option<()> {
    let body = receive.read_to_end(BULK_BYTES_MAX).await.ok()?;
    let (response, responded) = oneshot::channel();
    node.requests.send(Request { from, body, response }).await.ok()?;
    write(send, responded.await.ok()?).await;
    Some(())
}

/// Closes the connection when `work` ends or the peer is gone.
async fn watch(link: &Link, connection: &Connection, work: impl Future<Output = ()>) {
    tokio::select! {
        () = work => hang_up(connection, "no longer needed"),
        () = fallen_silent(link, Some(connection)) => hang_up(connection, "silent for too long"),
        _ = connection.closed() => {}
    }
}

/// Counts ticks, not time, so that we do not blame the peer for a pause of our own.
async fn fallen_silent(link: &Link, connection: Option<&Connection>) {
    let (mut heard, mut silence) = (0, Duration::ZERO);
    loop {
        sleep(WATCH_TICK).await;
        let datagrams = connection.map_or(0, |connection| connection.stats().udp_rx.datagrams);
        silence = if datagrams == heard { silence + WATCH_TICK } else { Duration::ZERO };
        heard = datagrams;
        let round_trip = link.route().map(|(_, round_trip)| round_trip).max(connection.map(Connection::rtt));
        if silence > PATIENCE + 4 * round_trip.unwrap_or_default() {
            return;
        }
    }
}

async fn write(stream: SendStream, body: Bytes) {
    // Among equals, a stream's lost bytes would wait behind all the other streams.
    stream.go_by_age();
    stream.write_to_end(body).await;
}
