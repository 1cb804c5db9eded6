//! Messages over the JSON gateway: protobuf's standard JSON, with the fields' own names. A stream has one response on each line.

use std::convert::Infallible;
use std::sync::LazyLock;

use axum::body::Body;
use axum::http::header::CONTENT_TYPE;
use axum::http::{HeaderValue, StatusCode};
use axum::response::{IntoResponse, Response};
use bytes::{Buf, Bytes, BytesMut};
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt, stream};
use prost::Name;
use prost_reflect::{DescriptorPool, MessageDescriptor};
use serde::de::IgnoredAny;
use serde_json::{Deserializer, Value, json};
use tonic::Code;

use super::print;
use crate::errors::{self, Failure, REASON_HEADER, Result};
use crate::limits::{
    JSON_BYTES_MAX, JSON_PIECE_BYTES, MESSAGE_BYTES_MAX, REQUEST_PARTS_MAX, STREAMED_JSON_BYTES_MAX,
};
use crate::node::Node;

pub fn descriptor<M: Name>() -> MessageDescriptor {
    const DESCRIPTORS: &[u8] = tonic::include_file_descriptor_set!("descriptors");
    static POOL: LazyLock<DescriptorPool> =
        LazyLock::new(|| DescriptorPool::decode(DESCRIPTORS).expect("they are built in"));
    POOL.get_message_by_name(&M::full_name()).expect("the message was generated from these descriptors")
}

fn invalid(problem: impl ToString) -> Failure {
    Failure::new(Code::InvalidArgument, problem)
}

fn parse<Q: Name + Default>(text: &[u8]) -> Result<Q> {
    // Every item of a list but the last is followed by a comma, and base64 has none.
    if text.iter().filter(|byte| **byte == b',').count() > REQUEST_PARTS_MAX {
        return Err(errors::TOO_MANY_OPS);
    }
    let encoded = super::parse::encode(descriptor::<Q>(), text).map_err(invalid)?;
    let request = Q::decode(Bytes::from(encoded)).map_err(invalid)?;
    super::grpc::check_size(request.encoded_len()).map(|()| request)
}

pub async fn request<Q: Name + Default>(body: Body) -> Result<Q> {
    let text = axum::body::to_bytes(body, JSON_BYTES_MAX).await.map_err(|_| errors::TOO_LARGE)?;
    if text.trim_ascii().is_empty() { Ok(Q::default()) } else { parse(&text) }
}

/// The body is any number of JSON objects, each of which counts as soon as it is whole.
pub fn requests<Q: Name + Default + 'static>(body: Body) -> BoxStream<'static, Result<Q>> {
    let requests =
        stream::try_unfold((body.into_data_stream(), BytesMut::new()), async |(mut chunks, mut text)| {
            let mut may_be_whole = true;
            loop {
                if let Some(length) = may_be_whole.then(|| first_value(&text)).transpose()?.flatten() {
                    let request = parse(&text[..length])?;
                    text.advance(length);
                    return Ok(Some((request, (chunks, text))));
                }
                text.advance(text.len() - text.trim_ascii_start().len());
                if text.len() > STREAMED_JSON_BYTES_MAX {
                    return Err(errors::TOO_LARGE);
                }
                match chunks.try_next().await.map_err(invalid)? {
                    Some(chunk) => {
                        may_be_whole = chunk.contains(&b'}');
                        text.extend_from_slice(&chunk);
                    }
                    None if text.is_empty() => return Ok(None),
                    None => return Err(invalid("the body does not end with a whole JSON object")),
                }
            }
        });
    requests.boxed()
}

/// The length of the first JSON value, if all of it has arrived.
fn first_value(text: &[u8]) -> Result<Option<usize>> {
    let mut values = Deserializer::from_slice(text).into_iter::<IgnoredAny>();
    match values.next() {
        Some(Ok(_)) => Ok(Some(values.byte_offset())),
        Some(Err(error)) if !error.is_eof() => Err(invalid(error)),
        _ => Ok(None),
    }
}

fn with_body(body: impl Into<Body>) -> Response {
    ([(CONTENT_TYPE, "application/json")], body.into()).into_response()
}

/// A large response is printed as the client takes it.
pub fn respond<R: Name>(node: &dyn Node, response: &R) -> Response {
    let encoded = Bytes::from(response.encode_to_vec());
    let held = (encoded.len() > MESSAGE_BYTES_MAX).then(|| node.hold(encoded.len()));
    let mut pieces = print::pieces(descriptor::<R>(), encoded);
    if held.is_none() {
        return with_body(print::join(&mut pieces, usize::MAX));
    }
    let chunks = std::iter::from_fn(move || {
        let _held = &held;
        Some(print::join(&mut pieces, JSON_PIECE_BYTES)).filter(|chunk| !chunk.is_empty())
    });
    with_body(Body::from_stream(stream::iter(chunks).map(Ok::<_, Infallible>)))
}

/// Each line is one HTTP chunk, since several clients parse chunk by chunk.
pub fn respond_with_all<R: Name + 'static>(responses: BoxStream<'static, Result<R>>) -> Response {
    let lines = responses.map(|response| match response {
        Ok(response) => {
            let mut line = br#"{"result":"#.to_vec();
            let encoded = response.encode_to_vec();
            drop(response);
            print::pieces(descriptor::<R>(), encoded.into()).for_each(|piece| line.extend(piece));
            line.extend(b"}\n");
            line
        }
        Err(failure) => format!("{}\n", json!({ "error": describe(&failure) })).into_bytes(),
    });
    with_body(Body::from_stream(lines.map(Ok::<_, Infallible>)))
}

fn describe(failure: &Failure) -> Value {
    json!({ "code": i32::from(failure.code), "message": failure.message })
}

pub fn refuse(failure: Failure) -> Response {
    let mut response = with_body(describe(&failure).to_string());
    *response.status_mut() = match failure.code {
        Code::InvalidArgument | Code::OutOfRange | Code::FailedPrecondition => StatusCode::BAD_REQUEST,
        Code::PermissionDenied => StatusCode::FORBIDDEN,
        Code::NotFound => StatusCode::NOT_FOUND,
        Code::ResourceExhausted => StatusCode::TOO_MANY_REQUESTS,
        Code::Unimplemented => StatusCode::NOT_IMPLEMENTED,
        Code::Unavailable => StatusCode::SERVICE_UNAVAILABLE,
        _ => StatusCode::INTERNAL_SERVER_ERROR,
    };
    if let Some(reason) = HeaderValue::try_from(failure.reason).ok().filter(|reason| !reason.is_empty()) {
        response.headers_mut().insert(REASON_HEADER, reason);
    }
    response
}
