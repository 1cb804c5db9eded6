//! A follower's mirror has less of the past than a replica, and no streams. It asks its source for what it lacks.
//!
//! It asks in its own name, for keys that it keeps and so may read. The caller's rights are judged here, as for any read,
//! and the caller is shown nothing from beyond the copy's position, so those rights are never older than what they guard.

use quorumline_api::answer::Response;
use quorumline_api::call::Request;
use quorumline_api::{Code, Consistency, Error, ReadRequest, ReadResponse};

use super::role::Role;
use crate::errors;
use crate::limits::{FORWARDS_MAX, SOURCE_LOOK_INTERVAL};
use crate::port::Caller;

pub fn mismatch() -> Error {
    errors::unavailable("a follower whose source gave an answer of another kind")
}

/// `None` at a replica, and at a follower whose source does not answer or lacks it too. The local answer then stands.
///
/// `request` is given the `forwards` to send, and a consistency that takes no barrier.
pub async fn ask_source(
    role: &dyn Role,
    caller: &Caller,
    forwards: u32,
    request: impl FnOnce(u32, Option<Consistency>) -> Request,
) -> Result<Option<Response>, Error> {
    if !role.has_serving_source() || forwards as usize >= FORWARDS_MAX {
        return Ok(None);
    }
    let consistency = Consistency { stale: true, min_position: role.store().head().position };
    let mut answer = role.forward_read(request(forwards + 1, Some(consistency)));
    while role.has_serving_source() {
        match tokio::time::timeout(SOURCE_LOOK_INTERVAL, &mut answer).await {
            Ok(Ok(response)) => {
                caller.meter.handle_outbound(response.encoded_len());
                return Ok(Some(response));
            }
            Ok(Err(error)) if error.code() == Code::Trimmed && error.first_position > 0 => return Err(error),
            Ok(Err(error)) if matches!(error.code(), Code::Busy | Code::Unavailable | Code::Compacted) => {
                return Err(error);
            }
            Ok(Err(_)) => break,
            Err(_) => {}
        }
    }
    Ok(None)
}

/// A page of a stream, from the source. `None` also if no stream has the prefix.
pub async fn read_stream(
    role: &dyn Role,
    caller: &Caller,
    request: &ReadRequest,
) -> Result<Option<ReadResponse>, Error> {
    if request.prefix.is_empty() {
        return Ok(None);
    }
    let position = role.store().head().position;
    let ask = |forwards, consistency| Request::Read(ReadRequest { forwards, consistency, ..request.clone() });
    let Some(response) = ask_source(role, caller, request.forwards, ask).await? else { return Ok(None) };
    let Response::Read(ReadResponse { mut entries, next, .. }) = response else { return Err(mismatch()) };
    entries.retain(|entry| entry.position <= position);
    Ok(Some(ReadResponse { entries, position, next: next.min(position + 1), staleness_ms: None }))
}
