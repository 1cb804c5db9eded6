//! Request bodies, charged to the caller from the moment that they leave the socket.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use axum::body::Body;
use axum::http::Uri;
use bytes::Bytes;
use futures::{FutureExt, Stream, StreamExt, TryStreamExt};
use hyper::body::{Body as _, Incoming};
use quorumline_api::limits::MESSAGE_BYTES_MAX;

use super::connections::Connection;
use super::duplex::{Duplex, Takeover};
use super::executor::Executor;
use super::meter::Meter;
use super::unread::read_ahead;
use crate::limits::{
    PLAIN_WINDOW_BYTES_MAX, PLAIN_WINDOW_BYTES_MIN, SHED_REQUEST_BYTES_MIN, STREAM_WINDOW_BYTES_MAX,
    STREAM_WINDOW_BYTES_MIN, UNREAD_BYTES_PER_HALVING,
};

/// Each of its calls has one request.
const ETCD_KV_SERVICE: &str = "/etcdserverpb.KV/";

/// The path picks the handler, and so says how the body will be read. A content type can lie.
pub fn is_grpc(uri: &Uri) -> bool {
    let mut packages = ["/quorumline.", "/grpc."].iter().chain(&quorumline_etcd::GRPC_PACKAGES);
    packages.any(|package| uri.path().starts_with(package))
}

/// Discards a large request that could cost its connection, and fails only that call. etcd's clients set no limit on what they
/// have under way, and do not resend the calls of a connection that is closed.
///
/// The error comes after the body's end, since HTTP/2 closes a connection that goes on sending to many streams that were reset.
fn shed_if_large(
    chunks: impl Stream<Item = Result<Bytes, axum::Error>>,
    meter: Arc<Meter>,
) -> impl Stream<Item = Result<Bytes, axum::Error>> {
    let (mut chunks, mut framing, mut is_shed) = (Box::pin(chunks.fuse()), Framing::default(), None);
    futures::stream::poll_fn(move |context| {
        loop {
            let next = std::task::ready!(chunks.poll_next_unpin(context));
            if let (Some(Ok(data)), None) = (&next, is_shed)
                && framing.handle_data(data) >= SHED_REQUEST_BYTES_MIN
            {
                is_shed = Some(meter.connection.is_near_eviction());
            }
            match (next, is_shed) {
                (Some(Ok(_)), Some(true)) => {}
                (None, Some(true)) => {
                    return Some(Err(axum::Error::new(quorumline_etcd::too_much_under_way()))).into();
                }
                (next, _) => return next.into(),
            }
        }
    })
}

/// A request's body as its protocol gives it.
pub enum Source {
    Http1(Incoming),
    Http2(h2::RecvStream),
    Aside,
}

pub type Aside = Box<dyn FnOnce(Takeover, h2::SendStream<Bytes>) + Send>;

/// The request bodies of one connection.
pub struct Inbound {
    connection: Arc<Connection>,
    pub executor: Arc<Executor>,
    /// The bytes that have been received and not yet given to a handler.
    backlog: Arc<AtomicUsize>,
}

impl Inbound {
    pub fn new(connection: Arc<Connection>) -> Self {
        Self { executor: Executor::new(connection.clone()), connection, backlog: Arc::default() }
    }

    /// Keeps a request's body aside, for a handler that takes its stream over.
    pub fn set_aside(&self, input: h2::RecvStream) -> Aside {
        let (executor, connection, backlog) =
            (self.executor.clone(), self.connection.clone(), self.backlog.clone());
        Box::new(move |takeover, output| {
            let duplex = Duplex::new((input, output), connection, backlog, executor.may_wait.clone());
            executor.keep(takeover.serve(duplex));
        })
    }

    /// The window that each stream should have. It shrinks as the handlers fall behind, so that many slow streams are slowed down
    /// before they use up their connection's window, or get it closed for its memory.
    pub fn stream_window(&self, current: u32) -> u32 {
        let backlog = self.backlog.load(Relaxed);
        if backlog > STREAM_WINDOW_BYTES_MIN as usize && self.connection.is_port_half_full() {
            return STREAM_WINDOW_BYTES_MIN;
        }
        let window_at = |backlog: usize| {
            let halvings = (backlog / UNREAD_BYTES_PER_HALVING) as u32;
            STREAM_WINDOW_BYTES_MAX.unbounded_shr(halvings).max(STREAM_WINDOW_BYTES_MIN)
        };
        // It grows only if the streams could then send twice as much, or it would go up and down all the time.
        current.clamp(window_at(2 * backlog), window_at(backlog))
    }

    /// What all streams may have sent together, if their own windows cannot shrink.
    pub fn plain_window(&self) -> u32 {
        (PLAIN_WINDOW_BYTES_MAX / self.connection.scarcity() as u32).max(PLAIN_WINDOW_BYTES_MIN)
    }

    pub fn body(&self, uri: &Uri, source: Source, meter: Arc<Meter>) -> Body {
        let chunks = match source {
            Source::Http1(body) if !body.is_end_stream() => Body::new(body).into_data_stream().left_stream(),
            Source::Http2(stream) if !stream.is_end_stream() => {
                let (reader, chunks) = read_ahead(stream, self.connection.clone(), self.backlog.clone());
                self.executor.keep(reader.boxed());
                chunks.right_stream()
            }
            _ => return Body::empty(),
        };
        let chunks = match uri.path().starts_with(ETCD_KV_SERVICE) {
            true => shed_if_large(chunks, meter.clone()).left_stream(),
            false => chunks.right_stream(),
        };
        // A body that is not gRPC is one message, but an object's is passed on piece by piece.
        let is_object = uri.path().starts_with("/v1/objects/");
        let (mut framing, mut received) = (is_grpc(uri).then(Framing::default), 0);
        Body::from_stream(chunks.inspect_ok(move |data| {
            received = data.len() + if is_object { 0 } else { received };
            meter.handle_inbound(framing.as_mut().map_or(received, |framing| framing.handle_data(data)));
        }))
    }
}

/// Finds the borders of gRPC messages: each has a flag byte, a 32-bit length and then that many bytes.
#[derive(Default)]
struct Framing {
    header: [u8; 5],
    /// How much of the current message has arrived, its header included.
    arrived: usize,
}

impl Framing {
    /// Returns the size of the largest message that `data` is part of. The decoder reserves that much as soon
    /// as it has the message's header.
    fn handle_data(&mut self, mut data: &[u8]) -> usize {
        let mut largest = 0;
        while !data.is_empty() {
            let mut taken = 1;
            match self.header.get_mut(self.arrived) {
                Some(byte) => *byte = data[0],
                None => taken = data.len().min(self.message_bytes() - self.arrived),
            }
            data = &data[taken..];
            self.arrived += taken;
            if self.arrived >= self.header.len() {
                largest = largest.max(self.message_bytes());
            }
            if self.arrived == self.message_bytes() {
                self.arrived = 0;
            }
        }
        largest.min(MESSAGE_BYTES_MAX)
    }

    fn message_bytes(&self) -> usize {
        let [_flag, length @ ..] = self.header;
        self.header.len() + u32::from_be_bytes(length) as usize
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stream_is_charged_its_largest_message_however_it_is_cut() {
        let message = |length: u32| [&[0][..], &length.to_be_bytes(), &vec![7; length as usize]].concat();
        let stream = [0, 300, 2, 0, 299].map(message).concat();
        for chunk_bytes in 1..stream.len() {
            let mut framing = Framing::default();
            assert_eq!(stream.chunks(chunk_bytes).map(|data| framing.handle_data(data)).max(), Some(305));
        }
    }
}
