//! A gRPC stream in both directions, straight on HTTP/2, for a handler that its connection polls itself.
//!
//! A message then passes no task, channel or timer. What has arrived and what has yet to leave are charged to the caller.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::task::{Context, Poll, ready};

use axum::http::HeaderMap;
use bytes::{Buf, BufMut, Bytes, BytesMut};
use futures::future::BoxFuture;
use h2::{Reason, RecvStream, SendStream};
use parking_lot::Mutex;
use prost::Message;
use quorumline_api::limits::{MESSAGE_BYTES_MAX, UNFRAGMENTED_BYTES_MAX};
use tonic::Status;

use super::connections::{Charge, Connection};
use super::fragments::{Fragmenter, PREFIX_BYTES};
use crate::limits::{CHUNK_OVERHEAD_BYTES, UNREAD_CHUNK_BYTES};

/// The only call whose handler may answer with a [`Takeover`]. It gets an empty body.
pub const DUPLEX_PATH: &str = "/quorumline.v1.Log/Pipeline";

type Serve = Box<dyn FnOnce(Duplex) -> BoxFuture<'static, ()> + Send>;

/// An extension of a response. The port sends only its headers, and leaves the stream to this.
#[derive(Clone)]
pub struct Takeover(Arc<Mutex<Option<Serve>>>);

impl Takeover {
    /// The future may be polled at [the door](crate::door), so it must never wait for the store's lock or a disk.
    pub fn new(serve: impl FnOnce(Duplex) -> BoxFuture<'static, ()> + Send + 'static) -> Self {
        Self(Arc::new(Mutex::new(Some(Box::new(serve)))))
    }

    pub(super) fn serve(self, duplex: Duplex) -> BoxFuture<'static, ()> {
        self.0.lock().take().expect("a response is sent once")(duplex)
    }
}

/// The client has reset the stream, or the connection has ended.
pub struct Closed;

pub struct Duplex {
    input: RecvStream,
    output: SendStream<Bytes>,
    connection: Arc<Connection>,
    /// What has been taken from the protocol, where it could not be charged.
    unread: BytesMut,
    unread_charge: Charge,
    /// The bytes whose window the client has yet to get back. They also count in the connection's `backlog`.
    withheld: usize,
    backlog: Arc<AtomicUsize>,
    may_wait: Arc<AtomicBool>,
    has_input_ended: bool,
    has_grown: bool,
}

struct Unsent {
    data: Vec<u8>,
    _charge: Charge,
}

impl AsRef<[u8]> for Unsent {
    fn as_ref(&self) -> &[u8] {
        &self.data
    }
}

impl Duplex {
    pub(super) fn new(
        (input, output): (RecvStream, SendStream<Bytes>),
        connection: Arc<Connection>,
        backlog: Arc<AtomicUsize>,
        may_wait: Arc<AtomicBool>,
    ) -> Self {
        let (unread, unread_charge) = (BytesMut::new(), connection.charge(0));
        Self {
            input,
            output,
            connection,
            unread,
            unread_charge,
            withheld: 0,
            backlog,
            may_wait,
            has_input_ended: false,
            has_grown: false,
        }
    }

    /// Says whether the connection's input may wait for the rounds of [the door](crate::door). At first it may not.
    pub fn set_may_wait(&self, may_wait: bool) {
        self.may_wait.store(may_wait, Relaxed);
    }

    /// Takes in what has arrived. Call it in every poll, also while no message is wanted.
    pub fn receive(&mut self, context: &mut Context<'_>) -> Result<(), Closed> {
        while !self.has_input_ended {
            match self.input.poll_data(context) {
                Poll::Pending => return Ok(()),
                Poll::Ready(None) => self.has_input_ended = true,
                Poll::Ready(Some(data)) => {
                    let data = data.map_err(|_| Closed)?;
                    self.unread.extend_from_slice(&data);
                    self.unread_charge.raise_to(self.unread.capacity());
                    (self.withheld, self.has_grown) = (self.withheld + data.len(), true);
                    self.backlog.fetch_add(data.len(), Relaxed);
                }
            }
        }
        if self.output.poll_reset(context).is_ready() { Err(Closed) } else { Ok(()) }
    }

    /// The next whole message that has been received, or `None` after the last. It is no longer charged. The client gets its
    /// window back only when this finds none, so a slow handler holds up its own stream, and no other.
    pub fn next_message(&mut self) -> Poll<Option<Result<Bytes, Status>>> {
        let length = match self.unread.first_chunk::<PREFIX_BYTES>() {
            Some(&[0, a, b, c, d]) => u32::from_be_bytes([a, b, c, d]) as usize,
            Some(_) => {
                return Some(Err(Status::internal("a message on this stream cannot be compressed"))).into();
            }
            None => 0,
        };
        if length > MESSAGE_BYTES_MAX {
            let problem = format!("a message has {length} bytes, and the limit is {MESSAGE_BYTES_MAX}");
            return Some(Err(Status::out_of_range(problem))).into();
        }
        if self.unread.len() >= PREFIX_BYTES + length {
            self.unread.advance(PREFIX_BYTES);
            return Some(Ok(self.unread.split_to(length).freeze())).into();
        }
        if self.has_input_ended {
            return (!self.unread.is_empty())
                .then(|| Err(Status::internal("the stream ends within a message")))
                .into();
        }
        if self.withheld > 0 {
            self.backlog.fetch_sub(self.withheld, Relaxed);
            // A stream that has been closed needs no window.
            _ = self.input.flow_control().release_capacity(std::mem::take(&mut self.withheld));
        }
        // What is left of a buffer keeps all of it alive, so a large one is not kept for less than a large message.
        if self.unread_charge.bytes() > UNREAD_CHUNK_BYTES.max(4 * (PREFIX_BYTES + length)) {
            self.unread = BytesMut::from(&self.unread[..]);
            self.unread_charge.set(self.unread.capacity());
        }
        if length > UNREAD_CHUNK_BYTES {
            self.unread.reserve(PREFIX_BYTES + length - self.unread.len());
            self.unread_charge.raise_to(self.unread.capacity());
        }
        Poll::Pending
    }

    /// Whether more of a large message has arrived since the last call, but not its end.
    pub fn take_progress(&mut self) -> bool {
        let length = self.unread.get(1..PREFIX_BYTES).map_or(0, |mut length| length.get_u32() as usize);
        std::mem::take(&mut self.has_grown) && length > UNFRAGMENTED_BYTES_MAX.max(self.unread.len())
    }

    /// Ready once the client's window, and our queue for the socket, have room.
    pub fn poll_writable(&mut self, context: &mut Context<'_>) -> Poll<Result<(), Closed>> {
        poll_writable(&mut self.output, context).map_err(|_| Closed)
    }

    /// If the client `takes_fragments`, a large message is cut into those.
    pub fn send(&mut self, message: &impl Message, takes_fragments: bool) -> Result<(), Closed> {
        let length = message.encoded_len();
        let mut data = Vec::with_capacity(PREFIX_BYTES + length);
        data.put_u8(0);
        data.put_u32(length as u32);
        message.encode_raw(&mut data);
        let _charge = self.connection.charge(data.len() + CHUNK_OVERHEAD_BYTES);
        let whole = Bytes::from_owner(Unsent { data, _charge });
        if !takes_fragments || length <= UNFRAGMENTED_BYTES_MAX {
            return self.output.send_data(whole, false).map_err(|_| Closed);
        }
        let mut fragmenter = Fragmenter::default();
        fragmenter.push(whole);
        std::iter::from_fn(|| fragmenter.poll())
            .try_for_each(|it| self.output.send_data(it, false))
            .map_err(|_| Closed)
    }

    /// Ends the stream after all that has been sent.
    pub fn finish(&mut self, status: &Status) {
        let mut trailers = HeaderMap::new();
        if status.add_header(&mut trailers).is_err() || self.output.send_trailers(trailers).is_err() {
            self.output.send_reset(Reason::INTERNAL_ERROR);
        }
    }
}

impl Drop for Duplex {
    fn drop(&mut self) {
        self.backlog.fetch_sub(self.withheld, Relaxed);
        _ = self.input.flow_control().release_capacity(self.withheld);
    }
}

pub fn poll_writable(
    stream: &mut SendStream<Bytes>,
    context: &mut Context<'_>,
) -> Poll<Result<(), h2::Error>> {
    stream.reserve_capacity(1);
    while stream.capacity() == 0 {
        ready!(stream.poll_capacity(context)).ok_or(Reason::CANCEL)??;
    }
    Poll::Ready(Ok(()))
}
