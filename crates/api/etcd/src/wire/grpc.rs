//! Messages over gRPC.

use std::convert::Infallible;
use std::marker::PhantomData;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use axum::body::Body;
use axum::http::HeaderMap;
use axum::http::header::CONTENT_TYPE;
use axum::response::Response;
use bytes::{Buf, BufMut, Bytes};
use futures::stream::BoxStream;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use http_body::Frame;
use http_body_util::StreamBody;
use prost::encoding::{DecodeContext, WireType, decode_key, decode_varint, skip_field};
use prost::{Message, Name};
use tonic::codec::{BufferSettings, CompressionEncoding, DecodeBuf};
use tonic::{Code, Status, Streaming};

use crate::errors::{self, Failure, Result};
use crate::limits::{GRPC_BUFFER_BYTES, GRPC_JOINED_BYTES, MESSAGE_BYTES_MAX, REQUEST_PARTS_MAX};
use crate::node::Node;
use crate::pb::TxnRequest;

fn decode<Q: Name + Default + 'static>(
    node: &Arc<dyn Node>,
    headers: &HeaderMap,
    body: Body,
) -> Result<Streaming<Q>> {
    let encoding = match headers.get("grpc-encoding").filter(|name| *name != "identity") {
        None => None,
        Some(name) if name == "gzip" => Some(CompressionEncoding::Gzip),
        Some(name) => {
            let message = format!("grpc: Decompressor is not installed for grpc-encoding {name:?}");
            return Err(Failure::new(Code::Unimplemented, message));
        }
    };
    let decoder = Decoder { pays_for_inflating: encoding.map(|_| node.clone()), request: PhantomData };
    Ok(Streaming::new_request(decoder, body, encoding, Some(quorumline_api::limits::MESSAGE_BYTES_MAX)))
}

pub async fn request<Q: Name + Default + 'static>(
    node: &Arc<dyn Node>,
    headers: &HeaderMap,
    body: Body,
) -> Result<Q> {
    let mut requests = decode(node, headers, body)?;
    // A body that is dropped before its end would reset the stream.
    match (requests.message().await?, requests.message().await?) {
        (Some(request), None) => Ok(request),
        _ => Err(Failure::new(Code::Internal, "this method takes exactly one request")),
    }
}

pub fn requests<Q: Name + Default + 'static>(
    node: &Arc<dyn Node>,
    headers: &HeaderMap,
    body: Body,
) -> Result<BoxStream<'static, Result<Q>>> {
    Ok(decode(node, headers, body)?.map_err(Failure::from).boxed())
}

/// How long the caller waits, if it has said so.
pub fn patience(headers: &HeaderMap) -> Option<Duration> {
    let text = headers.get("grpc-timeout")?.to_str().ok()?;
    let (count, unit) = text.split_at(text.len().checked_sub(1)?);
    let unit = match unit {
        "H" => Duration::from_secs(3600),
        "M" => Duration::from_secs(60),
        "S" => Duration::from_secs(1),
        "m" => Duration::from_millis(1),
        "u" => Duration::from_micros(1),
        "n" => Duration::from_nanos(1),
        _ => return None,
    };
    unit.checked_mul(count.parse().ok()?)
}

pub fn respond<R: Message + 'static>(response: R) -> Response {
    respond_with_all(stream::iter([Ok(response)]))
}

/// Responses that are ready together leave as one piece. Tonic's encoder would keep a buffer of the largest one's size for
/// as long as the stream lasts, which thousands of watches cannot afford.
pub fn respond_with_all<R: Message + 'static>(
    responses: impl Stream<Item = Result<R>> + Send + Unpin + 'static,
) -> Response {
    let (mut responses, mut end) = (Some(responses), None);
    let frames = stream::poll_fn(move |context| {
        let mut piece = Vec::new();
        while let Some(open) = responses.as_mut().filter(|_| piece.len() < GRPC_JOINED_BYTES) {
            match open.poll_next_unpin(context) {
                Poll::Ready(Some(Ok(response))) => encode(&response, &mut piece),
                Poll::Ready(Some(Err(failure))) => (responses, end) = (None, Some(Status::from(failure))),
                Poll::Ready(None) => (responses, end) = (None, Some(Status::ok(""))),
                Poll::Pending if piece.is_empty() => return Poll::Pending,
                Poll::Pending => break,
            }
        }
        let frame = if piece.is_empty() { end.take().map(trailers) } else { Some(Frame::data(piece.into())) };
        Poll::Ready(frame)
    });
    with_frames(frames)
}

/// One message of this length. After a failure it stays incomplete.
pub fn respond_in_pieces(length: usize, pieces: BoxStream<'static, Result<Bytes>>) -> Response {
    let head = Bytes::from_iter([0].into_iter().chain((length as u32).to_be_bytes()));
    with_frames(stream::unfold(Some(stream::iter([Ok(head)]).chain(pieces).boxed()), async |pieces| {
        let mut pieces = pieces?;
        Some(match pieces.next().await {
            Some(Ok(piece)) => (Frame::data(piece), Some(pieces)),
            Some(Err(failure)) => (trailers(failure.into()), None),
            None => (trailers(Status::ok("")), None),
        })
    }))
}

fn with_frames(frames: impl Stream<Item = Frame<Bytes>> + Send + 'static) -> Response {
    let mut response = Response::new(Body::new(StreamBody::new(frames.map(Ok::<_, Infallible>))));
    response.headers_mut().insert(CONTENT_TYPE, tonic::metadata::GRPC_CONTENT_TYPE);
    response
}

/// A message follows a flag for compression, and its length.
fn encode(response: &impl Message, piece: &mut Vec<u8>) {
    let length = response.encoded_len();
    piece.reserve(1 + size_of::<u32>() + length);
    piece.put_u8(0);
    piece.put_u32(length as u32);
    response.encode_raw(piece);
}

fn trailers(status: Status) -> Frame<Bytes> {
    let mut trailers = HeaderMap::new();
    status.add_header(&mut trailers).expect("tonic escapes what a header cannot hold");
    Frame::trailers(trailers)
}

pub fn refuse(failure: Failure) -> Response {
    Status::from(failure).into_http()
}

pub fn check_size(bytes: usize) -> Result<()> {
    match bytes {
        ..=MESSAGE_BYTES_MAX => Ok(()),
        _ => Err(Failure::new(
            Code::ResourceExhausted,
            format!("grpc: received message larger than max ({bytes} vs. {MESSAGE_BYTES_MAX})"),
        )),
    }
}

struct Decoder<Q> {
    pays_for_inflating: Option<Arc<dyn Node>>,
    request: PhantomData<Q>,
}

impl<Q: Name + Default> tonic::codec::Decoder for Decoder<Q> {
    type Item = Q;
    type Error = Status;

    fn buffer_settings(&self) -> BufferSettings {
        BufferSettings::new(GRPC_BUFFER_BYTES, GRPC_BUFFER_BYTES)
    }

    fn decode(&mut self, buffer: &mut DecodeBuf<'_>) -> std::result::Result<Option<Q>, Status> {
        let bytes = buffer.copy_to_bytes(buffer.remaining());
        check_size(bytes.len())?;
        if self.pays_for_inflating.as_ref().is_some_and(|node| !node.admit_inflated(bytes.len())) {
            return Err(errors::too_much_under_way());
        }
        if Q::NAME == TxnRequest::NAME
            && bytes.len() / 2 > REQUEST_PARTS_MAX
            && parts_of_txn(&bytes, 0) > REQUEST_PARTS_MAX
        {
            return Err(errors::TOO_MANY_OPS.into());
        }
        Q::decode(bytes).map(Some).map_err(|error| Status::internal(error.to_string()))
    }
}

/// The comparisons and operations of an encoded transaction, as deep as the decoder would go.
fn parts_of_txn(bytes: &[u8], depth: usize) -> usize {
    const DEPTH_MAX: usize = 50;
    const NESTED_TXN_FIELD: u32 = 4;
    let within = |(_, op)| {
        let nested = messages(op).filter(|(field, _)| *field == NESTED_TXN_FIELD && depth < DEPTH_MAX);
        1 + nested.map(|(_, txn)| parts_of_txn(txn, depth + 1)).sum::<usize>()
    };
    messages(bytes).map(within).sum()
}

/// The fields that have a length, up to the first that is garbled.
fn messages(mut bytes: &[u8]) -> impl Iterator<Item = (u32, &[u8])> {
    std::iter::from_fn(move || {
        loop {
            let (field, wire_type) = decode_key(&mut bytes).ok()?;
            let mut value = bytes;
            skip_field(wire_type, field, &mut bytes, DecodeContext::default()).ok()?;
            if wire_type == WireType::LengthDelimited {
                decode_varint(&mut value).ok()?;
                return Some((field, &value[..value.len() - bytes.len()]));
            }
        }
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::pb::{RequestOp, request_op::Request};

    #[test]
    fn the_parts_of_nested_transactions_are_counted() {
        let inner = TxnRequest {
            compare: vec![Default::default(); 2],
            success: vec![Default::default(); 3],
            failure: vec![],
        };
        let failure = vec![RequestOp { request: Some(Request::RequestTxn(inner)) }; 2];
        assert_eq!(parts_of_txn(&TxnRequest { failure, ..Default::default() }.encode_to_vec(), 0), 12);
    }
}
