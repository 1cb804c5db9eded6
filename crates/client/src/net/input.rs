//! The messages that callers and links send to the driver's task.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use quorumline_api::answer::Response;
use quorumline_api::{MemberAddresses, PipelineRequest, PipelineResponse, Pulse};
use quorumline_shortcut::Control;
use tokio::sync::{OwnedSemaphorePermit, mpsc, oneshot};
use tonic::transport::Channel;

use super::splice::Pipe;
use crate::routing::{CallId, ConnectionId, Failure, Order};

pub enum Input {
    Order {
        id: CallId,
        order: Order,
        reply: Reply,
    },
    /// Nobody waits for this call any more, so it is not sent again.
    GiveUp(CallId),
    /// A subscription wants the favourite probed, and its source if it has one.
    Doubt(Option<usize>),
    /// A renewal is running out of time.
    Hurry,
    /// The replica has another history than a follower's mirror. `left` is told how many are not shunned.
    Shun {
        replica: usize,
        time: Duration,
        left: oneshot::Sender<usize>,
    },
    /// Whether this connection is known to lead to a follower's own history.
    Checked(ConnectionId, bool),
    Connected {
        replica: usize,
        connection: Box<Connection>,
    },
    /// Like `Disconnected`, but the node has answered that it cannot serve yet.
    Unready {
        replica: usize,
        reason: String,
    },
    /// Like `Disconnected`, but the node is of another history than the session, or of an unknown authority.
    Refused {
        replica: usize,
        reason: String,
    },
    /// The replica's second connection has opened, or has broken.
    Quic {
        replica: usize,
        channel: Option<Channel>,
    },
    Response {
        replica: usize,
        response: PipelineResponse,
    },
    /// A fragment has come on the replica's pipeline.
    Fragment(usize),
    /// One has come for a subscription, on the same connection.
    FeedFragment(usize),
    Disconnected {
        replica: usize,
        reason: String,
    },
}

pub struct Reply {
    pub to: oneshot::Sender<Result<Response, Failure>>,
    /// The call's share of `OPEN_BYTES_MAX`.
    pub _room: OwnedSemaphorePermit,
    /// For a forwarded append, receives the connections over which an outcome came.
    pub answered_over: Option<Arc<Mutex<Vec<ConnectionId>>>>,
}

/// The sending half of an open pipeline. Dropping it hangs up.
pub struct Connection {
    /// Its queue is bounded by the router, which hangs up on a replica that does not confirm what it was sent. `None` on a
    /// connection over QUIC, which carries no calls.
    pub pipe: Option<Pipe>,
    /// Nothing is sent on this. It keeps the pipeline's stream open.
    pub _requests: mpsc::UnboundedSender<PipelineRequest>,
    pub channel: Channel,
    /// The second connection, if that has opened before the driver has adopted this one.
    pub early_quic: Option<Channel>,
    pub round_trip: Duration,
    pub heartbeat: Pulse,
    pub members: Option<MemberAddresses>,
    pub lost: Vec<quorumline_api::Gap>,
    /// For the [gate](super::gate).
    pub succession: bytes::Bytes,
    /// `None` on a connection over QUIC.
    pub shortcut: Option<Control>,
    /// From the replica's first response, until the shortcut is opened or found needless. 0 if there is none.
    pub shortcut_token: u64,
    pub _held: mpsc::Receiver<()>,
}
