//! Request bodies, charged to the caller from the moment that they leave the socket.

use std::future::poll_fn;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;
use std::task::{Context, Poll};

use axum::body::Body;
use axum::http::request::Parts;
use axum::http::{Uri, Version};
use bytes::Bytes;
use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, Stream, StreamExt, TryStreamExt};
use hyper::body::{Body as _, Incoming};
use parking_lot::Mutex;
use quorumline_api::limits::MESSAGE_BYTES_MAX;
use tokio::sync::{Notify, mpsc};
use tokio::time::error::Elapsed;
use tokio::time::timeout;

use super::connections::Charge;
use super::executor::Executor;
use super::meter::Meter;
use crate::limits::{CHUNK_OVERHEAD_BYTES, CONNECTION_UNREAD_BYTES_MAX, SHED_REQUEST_BYTES_MIN, SILENCE_MAX};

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

/// The request bodies of one connection.
///
/// HTTP/2 accepts a whole flow-control window from each connection whether or not a handler reads it, and
/// does not say how much it holds. So we take everything from it at once and queue it ourselves, where it is
/// charged. When the handlers fall behind we stop reading the socket, and TCP slows the client down.
pub struct Inbound {
    readers: Mutex<FuturesUnordered<BoxFuture<'static, ()>>>,
    backlog: Arc<Backlog>,
}

/// What has been received and not yet given to a handler.
#[derive(Default)]
struct Backlog {
    bytes: AtomicUsize,
    shrunk: Notify,
}

struct Chunk {
    data: Bytes,
    backlog: Arc<Backlog>,
    _charge: Charge,
}

impl Default for Inbound {
    fn default() -> Self {
        // `FuturesUnordered` yields whenever it has polled all of its futures, and a yield wakes an idle thread. With one
        // body, that would happen for every message. A future that is never woken prevents it.
        let readers = FuturesUnordered::from_iter([std::future::pending().boxed()]);
        Self { readers: Mutex::new(readers), backlog: Arc::default() }
    }
}

impl Inbound {
    /// Runs the connection's protocol, which calls [`Self::body`] for each request.
    pub async fn drive<T>(
        &self,
        protocol: impl Future<Output = T>,
        executor: &Executor,
    ) -> Result<T, Elapsed> {
        let mut protocol = std::pin::pin!(protocol);
        let is_full = || self.backlog.bytes.load(SeqCst) > CONNECTION_UNREAD_BYTES_MAX;
        let read_bodies = |context: &mut Context<'_>| {
            while let Poll::Ready(Some(())) = self.readers.lock().poll_next_unpin(context) {}
        };
        loop {
            let polling = poll_fn(|context| executor.poll(context, protocol.as_mut(), read_bodies));
            if let Poll::Ready(output) = futures::poll!(polling) {
                return Ok(output);
            }
            if !is_full() {
                futures::pending!();
            }
            while is_full() {
                timeout(SILENCE_MAX, self.backlog.shrunk.notified()).await?;
            }
        }
    }

    pub fn body(&self, head: &Parts, body: Incoming, meter: Arc<Meter>) -> Body {
        if body.is_end_stream() {
            return Body::empty();
        }
        let chunks = Body::new(body).into_data_stream();
        let chunks = match head.version {
            Version::HTTP_2 => self.read_ahead(chunks, meter.clone()).left_stream(),
            _ => chunks.right_stream(),
        };
        let chunks = match head.uri.path().starts_with(ETCD_KV_SERVICE) {
            true => shed_if_large(chunks, meter.clone()).left_stream(),
            false => chunks.right_stream(),
        };
        // A body that is not gRPC is one message, but an object's is passed on piece by piece.
        let is_object = head.uri.path().starts_with("/v1/objects/");
        let (mut framing, mut received) = (is_grpc(&head.uri).then(Framing::default), 0);
        Body::from_stream(chunks.inspect_ok(move |data| {
            received = data.len() + if is_object { 0 } else { received };
            meter.handle_inbound(framing.as_mut().map_or(received, |framing| framing.handle_data(data)));
        }))
    }

    fn read_ahead(
        &self,
        mut chunks: axum::body::BodyDataStream,
        meter: Arc<Meter>,
    ) -> impl Stream<Item = Result<Bytes, axum::Error>> + use<> {
        // `drive` bounds this queue. `None` in it is the body's end.
        let ((sender, receiver), backlog) = (mpsc::unbounded_channel(), self.backlog.clone());
        let reader = async move {
            let queue_all = async {
                loop {
                    let next = chunks.try_next().await;
                    let is_last = !matches!(next, Ok(Some(_)));
                    let next = next.map(|data| data.map(|data| Chunk::new(&data, &backlog, &meter)));
                    if sender.send(next).is_err() || is_last {
                        break;
                    }
                }
            };
            tokio::select!(() = queue_all => (), () = sender.closed() => ());
        };
        self.readers.lock().push(reader.boxed());
        // A handler can outlive its connection. The queue then closes, and what it held is not the whole body.
        futures::stream::try_unfold(receiver, async |mut receiver| {
            let broken = || Err(axum::Error::new("the connection broke before the body's end"));
            let next = receiver.recv().await.unwrap_or_else(broken)?;
            Ok(next.map(|chunk| (chunk.data.clone(), receiver)))
        })
    }
}

impl Chunk {
    /// Makes a copy, because even one byte of the original would keep a whole read buffer alive.
    fn new(data: &[u8], backlog: &Arc<Backlog>, meter: &Meter) -> Self {
        backlog.bytes.fetch_add(data.len(), SeqCst);
        let _charge = meter.connection.charge(data.len() + CHUNK_OVERHEAD_BYTES);
        Self { data: Bytes::copy_from_slice(data), backlog: backlog.clone(), _charge }
    }
}

impl Drop for Chunk {
    fn drop(&mut self) {
        let before = self.backlog.bytes.fetch_sub(self.data.len(), SeqCst);
        if before > CONNECTION_UNREAD_BYTES_MAX && before - self.data.len() <= CONNECTION_UNREAD_BYTES_MAX {
            self.backlog.shrunk.notify_one();
        }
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
    use axum::http::Request;

    use super::super::connections::Connections;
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

    #[tokio::test]
    async fn a_body_whose_connection_ends_first_is_an_error_and_not_a_shorter_body() {
        for has_ended in [false, true] {
            let connection = Connections::new(1, 1 << 20, 1).open([127, 0, 0, 1].into());
            let meter = Meter::new(&connection, &Request::new(()).into_parts().0);
            let rest = futures::stream::pending().take(usize::from(!has_ended));
            let sent = futures::stream::iter([Ok::<_, axum::Error>("half")]).chain(rest);
            let inbound = Inbound::default();
            let body = inbound.read_ahead(Body::from_stream(sent).into_data_stream(), meter);
            assert!(
                inbound
                    .drive(std::future::pending::<()>(), &Executor::new(connection))
                    .now_or_never()
                    .is_none()
            );
            drop(inbound);
            assert_eq!(body.try_collect::<Vec<_>>().await.ok(), has_ended.then(|| vec!["half".into()]));
        }
    }
}
