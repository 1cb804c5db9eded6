//! Responses, charged to the caller until the socket has taken them.
//!
//! A response can end long before a slow client has read it, and HTTP/2 queues it meanwhile. So each piece that
//! we hand over owns the request's [`Meter`], which runs until the last piece has been written.

use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use axum::http::{HeaderMap, HeaderValue, Response};
use bytes::Bytes;
use hyper::body::{Body, Frame, SizeHint};

use super::connections::Charge;
use super::fragments::Fragmenter;
use super::meter::Meter;
use super::turns::Turn;
use crate::limits::CHUNK_OVERHEAD_BYTES;

/// An extension of a response whose body charges for its own pieces.
#[derive(Clone)]
pub struct Prepaid;

pub struct Outbound {
    is_prepaid: bool,
    fragmenter: Option<Fragmenter>,
    body: axum::body::Body,
    meter: Arc<Meter>,
    /// Each unsent piece has a clone, so this counts them.
    pieces: Arc<()>,
}

struct Unsent {
    data: Bytes,
    _meter: Arc<Meter>,
    _piece: Arc<()>,
    _charge: Option<Charge>,
    _turn: Option<[Turn; 3]>,
}

impl AsRef<[u8]> for Unsent {
    fn as_ref(&self) -> &[u8] {
        &self.data
    }
}

impl Outbound {
    pub fn respond(response: Response<axum::body::Body>, meter: Arc<Meter>) -> Response<Self> {
        let (mut head, body) = response.into_parts();
        meter.handle_outbound(body.size_hint().lower() as usize);
        let body = Self {
            is_prepaid: head.extensions.get::<Prepaid>().is_some(),
            fragmenter: head.extensions.remove(),
            body,
            meter,
            pieces: Arc::default(),
        };
        if body.is_end_stream() {
            body.track_headers(&mut head.headers);
        }
        Response::from_parts(head, body)
    }

    fn track(&self, data: Bytes) -> Bytes {
        // The meter covers one message. Those that queue behind it are extra.
        self.meter.handle_outbound(data.len());
        let is_queued = Arc::strong_count(&self.pieces) > 1 || !self.meter.has_buffer();
        let _charge = is_queued.then(|| self.meter.connection.charge(data.len() + CHUNK_OVERHEAD_BYTES));
        let _turn = self.meter.next_turn.lock().take();
        Bytes::from_owner(Unsent {
            data,
            _meter: self.meter.clone(),
            _piece: self.pieces.clone(),
            _charge,
            _turn,
        })
    }

    /// For headers that end a response, as those of every gRPC error do.
    fn track_headers(&self, headers: &mut HeaderMap) {
        // An error's message may repeat a part of the request.
        self.meter.handle_outbound(headers.values().map(HeaderValue::len).sum());
        if let Some(value) = headers.values_mut().next() {
            let tracked = self.track(Bytes::copy_from_slice(value.as_bytes()));
            *value = HeaderValue::from_maybe_shared(tracked).expect("it was a header's value before");
            // Otherwise header compression would keep the value, and the meter with it, in its table.
            value.set_sensitive(true);
        }
    }
}

impl Body for Outbound {
    type Data = Bytes;
    type Error = axum::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, axum::Error>>> {
        loop {
            if let Some(data) = self.fragmenter.as_mut().and_then(Fragmenter::poll) {
                return Poll::Ready(Some(Ok(Frame::data(data))));
            }
            let Some(mut frame) = ready!(Pin::new(&mut self.body).poll_frame(context)?) else {
                return Poll::Ready(None);
            };
            if let Some(trailers) = frame.trailers_mut() {
                self.track_headers(trailers);
            }
            frame = frame.map_data(|data| if self.is_prepaid { data } else { self.track(data) });
            match self.fragmenter.as_mut().zip(frame.data_mut()) {
                Some((fragmenter, data)) => fragmenter.push(std::mem::take(data)),
                None => return Poll::Ready(Some(Ok(frame))),
            }
        }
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
    use super::super::connections::Connections;
    use super::*;

    #[test]
    fn a_response_of_headers_alone_is_charged_until_they_are_sent() {
        let connection = Connections::new(1, 1 << 20, 1).open([127, 0, 0, 1].into());
        let meter = Meter::new(&connection, &axum::http::Request::new(()).into_parts().0);
        let running = Arc::downgrade(&meter);
        let headers = Outbound::respond(tonic::Status::not_found("").into_http(), meter).into_parts().0;
        assert!(running.upgrade().is_some());
        drop(headers);
        assert!(running.upgrade().is_none());
    }
}
