//! Request and response bodies that report what they hold to a [`Meter`].

use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use axum::http::request::Parts;
use bytes::Bytes;
use hyper::body::{Body, Frame, Incoming, SizeHint};

use super::Meter;

type Polled<E> = Poll<Option<Result<Frame<Bytes>, E>>>;

pub struct Inbound {
    body: Incoming,
    meter: Arc<Meter>,
    /// `None` if the whole body is one message.
    framing: Option<Framing>,
    received: usize,
}

impl Inbound {
    pub fn new(head: &Parts, body: Incoming, meter: Arc<Meter>) -> Self {
        Self { body, meter, framing: super::is_grpc(&head.uri).then(Framing::default), received: 0 }
    }
}

impl Body for Inbound {
    type Data = Bytes;
    type Error = hyper::Error;

    fn poll_frame(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Polled<hyper::Error> {
        let polled = ready!(Pin::new(&mut self.body).poll_frame(context));
        if let Some(data) = polled.as_ref().and_then(|frame| frame.as_ref().ok()?.data_ref()) {
            self.received += data.len();
            let largest = self.framing.as_mut().map(|framing| framing.handle_data(data));
            self.meter.handle_inbound(largest.unwrap_or(self.received));
        }
        Poll::Ready(polled)
    }

    fn is_end_stream(&self) -> bool {
        self.body.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        self.body.size_hint()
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
    /// Returns the most that has arrived of any message that `data` is part of.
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
            largest = largest.max(self.arrived);
            if self.arrived == self.message_bytes() {
                self.arrived = 0;
            }
        }
        largest
    }

    fn message_bytes(&self) -> usize {
        let [_flag, length @ ..] = self.header;
        self.header.len() + u32::from_be_bytes(length) as usize
    }
}

pub struct Outbound {
    body: axum::body::Body,
    meter: Arc<Meter>,
}

/// A response can end long before a slow client has taken its bytes, so they keep the meter running.
struct Unsent {
    data: Bytes,
    _meter: Arc<Meter>,
}

impl AsRef<[u8]> for Unsent {
    fn as_ref(&self) -> &[u8] {
        &self.data
    }
}

impl Outbound {
    pub fn new(body: axum::body::Body, meter: Arc<Meter>) -> Self {
        meter.handle_outbound(body.size_hint().lower() as usize);
        Self { body, meter }
    }

    fn track(&self, data: Bytes) -> Bytes {
        self.meter.handle_outbound(data.len());
        Bytes::from_owner(Unsent { data, _meter: self.meter.clone() })
    }
}

impl Body for Outbound {
    type Data = Bytes;
    type Error = axum::Error;

    fn poll_frame(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Polled<axum::Error> {
        Pin::new(&mut self.body).poll_frame(context).map_ok(|frame| frame.map_data(|data| self.track(data)))
    }

    fn is_end_stream(&self) -> bool {
        self.body.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        self.body.size_hint()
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
