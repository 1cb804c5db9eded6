//! A follower's mirror has less of the past than a replica, and no streams. It asks its source for what it lacks.
//!
//! It asks in its own name, for keys that it keeps and so may read. The caller's rights are judged here, as for any read,
//! and the caller is shown nothing from beyond the copy's position, so those rights are never older than what they guard.

use quorumline_api::answer::Response;
use quorumline_api::call::Request;
use quorumline_api::{Code, Consistency, Error, ReadRequest, ReadResponse};
use quorumline_port::{Caller, errors};

use super::role::{Role, with_machine};
use crate::limits::{FORWARDS_MAX, SOURCE_LOOK_INTERVAL};

pub fn mismatch() -> Error {
    errors::unavailable("a follower whose source gave an answer of another kind")
}

/// What has come of asking the source.
pub enum Asked<T> {
    Answer(T),
    /// There is no more to be had than this node has, as at any replica.
    NoMore,
    /// The source may have more, and has not said.
    Silence,
}

/// `None` at a replica, and at a follower whose source does not answer or lacks it too. The local answer then stands, so it
/// must itself say how far back it reaches.
///
/// `request` is given the `forwards` to send, and a consistency that takes no barrier.
pub async fn ask_source(
    role: &dyn Role,
    caller: &Caller,
    forwards: u32,
    request: impl FnOnce(u32, Option<Consistency>) -> Request,
) -> Result<Option<Response>, Error> {
    Ok(match ask(role, caller, forwards, request).await? {
        Asked::Answer(response) => Some(response),
        Asked::NoMore | Asked::Silence => None,
    })
}

/// Like [`ask_source`], but it tells a source that lacks it from one that is silent.
pub async fn ask(
    role: &dyn Role,
    caller: &Caller,
    forwards: u32,
    request: impl FnOnce(u32, Option<Consistency>) -> Request,
) -> Result<Asked<Response>, Error> {
    if !role.forwards() {
        return Ok(Asked::NoMore);
    }
    if !role.has_serving_source() || forwards as usize >= FORWARDS_MAX {
        return Ok(Asked::Silence);
    }
    let consistency = Consistency { stale: true, min_position: role.store().head().position };
    let mut answer = role.forward_read(caller, request(forwards + 1, Some(consistency)));
    while role.has_serving_source() || role.has_transferring_source() {
        match tokio::time::timeout(SOURCE_LOOK_INTERVAL, &mut answer).await {
            Ok(Ok(response)) => {
                caller.meter.handle_outbound(response.encoded_len());
                return Ok(Asked::Answer(response));
            }
            Ok(Err(error)) if error.code() == Code::Trimmed && error.first_position == 0 => {
                return Ok(Asked::NoMore);
            }
            Ok(Err(error))
                if matches!(
                    error.code(),
                    Code::Trimmed | Code::Busy | Code::Unavailable | Code::Compacted | Code::Invalid
                ) =>
            {
                return Err(error);
            }
            Ok(Err(_)) => break,
            Err(_) => {}
        }
    }
    Ok(Asked::Silence)
}

/// A page of a prefix's log, from the source. A stale read gets one only if the prefix is a stream's.
pub async fn read_at_source(
    role: &dyn Role,
    caller: &Caller,
    request: &ReadRequest,
) -> Result<Asked<ReadResponse>, Error> {
    if request.prefix.is_empty() {
        return Ok(Asked::NoMore);
    }
    let position = role.store().head().position;
    let beyond_streams = request.beyond_streams || !is_stale(request);
    let passed_on = |forwards, consistency| {
        Request::Read(ReadRequest { forwards, consistency, beyond_streams, ..request.clone() })
    };
    let ReadResponse { mut entries, next, .. } = match ask(role, caller, request.forwards, passed_on).await? {
        Asked::Answer(Response::Read(page)) => page,
        Asked::Answer(_) => return Err(mismatch()),
        Asked::NoMore => return Ok(Asked::NoMore),
        Asked::Silence => return Ok(Asked::Silence),
    };
    entries.retain(|entry| entry.position <= position);
    Ok(Asked::Answer(ReadResponse { entries, position, next: next.min(position + 1), staleness_ms: None }))
}

/// Answers a read of the log that this node's store cannot be trusted with: one that a follower has passed on, or one from
/// the oldest entry, which may be older than a mirror. `None` if the store can answer after all.
pub async fn read_before_store(
    role: &dyn Role,
    caller: &Caller,
    request: &ReadRequest,
) -> Result<Option<ReadResponse>, Error> {
    let is_passed_on = request.forwards > 0;
    let is_from_oldest = (request.from, request.from_time_ms) == (0, 0) && role.forwards();
    if !is_passed_on && !is_from_oldest {
        return Ok(None);
    }
    let first = role.store().status().first;
    if !is_passed_on && first <= 1 {
        return Ok(None);
    }
    let is_stream =
        || with_machine(role.store(), |it| it.streams().covering(request.prefix.as_bytes()).map(drop));
    let is_older = |page: &ReadResponse| page.entries.first().map_or(page.next, |it| it.position) < first;
    let needs_no_source =
        || is_stale(request) && !is_passed_on && role.lacks_no_stream_of(&request.prefix, first);
    let asked = match read_at_source(role, caller, request).await {
        Err(error) if error.code() == Code::Unavailable && needs_no_source() => return Ok(None),
        // A mirror of few keys can reach further back than its source.
        Err(error) if error.code() == Code::Trimmed && first < error.first_position => return Ok(None),
        asked => asked?,
    };
    match asked {
        Asked::Answer(page) => Ok((is_older(&page) || !is_from_oldest).then_some(page)),
        Asked::NoMore if !is_passed_on || request.beyond_streams && !role.forwards() => Ok(None),
        Asked::NoMore => {
            is_stream()?.map(|_| None).ok_or(Error::new(Code::Trimmed, "no stream has this prefix"))
        }
        Asked::Silence if needs_no_source() => Ok(None),
        Asked::Silence => {
            Err(errors::unavailable("a follower that lacks the older log, and whose source does not answer"))
        }
    }
}

fn is_stale(request: &ReadRequest) -> bool {
    request.consistency.is_some_and(|consistency| consistency.stale)
}
