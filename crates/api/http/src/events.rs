//! Subscriptions as server-sent events.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use axum::Extension;
use axum::body::Body;
use axum::extract::State;
use axum::http::{HeaderMap, header};
use axum::response::IntoResponse;
use futures::{StreamExt, stream};
use quorumline_api::subscribe_response::Part;
use quorumline_api::{Bookmark, Code, Error, Keys, SubscribeRequest, SubscribeResponse};
use quorumline_port::Prepaid;
use quorumline_port::errors::invalid;
use quorumline_service::Service;
use quorumline_service::subscriptions::Format;
use serde_json::json;

use super::bookmarks::{self, Seen};
use super::extract::{Identified, InQueryWithPrefixes, NoBody};
use super::json::{self, Refusal};
use super::reads::with_staleness;
use super::txn_json::with_keys;

/// Without `x-accel-buffering`, nginx holds events back until it has a full buffer of them.
const HEADERS: [(&str, &str); 3] =
    [("content-type", "text/event-stream"), ("cache-control", "no-cache"), ("x-accel-buffering", "no")];
/// How long an `EventSource` waits before it reconnects after an error that may pass.
const RECONNECT_AFTER: Duration = Duration::from_secs(1);

with_keys!(SubscribeOptions {
    #[serde(deserialize_with = "bookmarks::in_query")]
    from: Bookmark,
    snapshot: bool,
    with_meta: bool,
    with_previous: bool,
    from_revision: u64,
    #[serde(deserialize_with = "json::time")]
    from_time: u64,
});

pub async fn subscribe(
    State(service): State<Arc<Service>>,
    Identified(caller): Identified,
    seen: Seen,
    headers: HeaderMap,
    InQueryWithPrefixes(mut options, prefixes): InQueryWithPrefixes<SubscribeOptions>,
    _: NoBody,
) -> Result<impl IntoResponse, Refusal> {
    // A plain prefix has rights, quotas and entries without a key too.
    let is_plain = [&options.key, &options.key_base64, &options.prefix_base64].iter().all(|it| it.is_none())
        && [&options.start, &options.start_base64, &options.end, &options.end_base64]
            .iter()
            .all(|it| it.is_none());
    let (prefix, keys) =
        (options.prefix.take_if(|_| is_plain).unwrap_or_default(), options.take_keys(false)?);
    let keys = match keys {
        _ if prefixes.is_empty() => keys,
        None if prefix.is_empty() => Some(Keys::prefixes(prefixes)),
        _ => {
            return Err(
                invalid("several prefixes go with no `key`, `start`, `end` or `prefix_base64`").into()
            );
        }
    };
    let SubscribeOptions { from, snapshot, with_meta, with_previous, from_revision, .. } = options;
    let mut request = SubscribeRequest {
        from: from.position,
        prefix,
        keys,
        snapshot,
        with_meta,
        with_previous,
        from_revision,
        from_time_ms: options.from_time,
        ..SubscribeRequest::default()
    };
    let mut start = from;
    if let Some(last) = headers.get("last-event-id") {
        let last = last.to_str().ok().and_then(|last| last.parse().ok());
        start = last.ok_or_else(|| invalid("Last-Event-ID must be an event's ID, or a position"))?;
        (request.from, request.snapshot) = (start.position.saturating_add(1), false);
    }
    let seen = seen.and_history_of(start);
    request.marks = seen.marks;
    // A snapshot is a read, which tells a session that it has seen entries which are lost.
    let read_after = if request.snapshot { seen.position } else { 0 };
    let opening = service.subscriptions.subscribe_having_seen(caller, request, seen.position, Format::Json);
    let responses =
        match opening.await.and_then(|it| service.reads.check_not_dropped(read_after).map(|()| it)) {
            Ok(responses) => responses.left_stream(),
            // An `EventSource` gives up for good on any status but 200, and reconnects when a stream ends.
            Err(error) if is_transient(&error) && is_event_source(&headers) => {
                stream::iter([Err(error)]).right_stream()
            }
            Err(error) => return Err(error.into()),
        };
    let events = responses.enumerate().map(|(index, delivery)| match delivery {
        Ok(delivery) => delivery.into_bytes(|response| event(&response, index == 0).into()),
        Err(error) => error_event(&error).into(),
    });
    Ok((HEADERS, Extension(Prepaid), Body::from_stream(events.map(Ok::<_, Infallible>))))
}

fn is_transient(error: &Error) -> bool {
    matches!(error.code(), Code::Unavailable | Code::Busy)
}

fn is_event_source(headers: &HeaderMap) -> bool {
    let mut accepted = headers.get_all(header::ACCEPT).iter().filter_map(|types| types.to_str().ok());
    accepted.any(|types| types.contains("text/event-stream"))
}

/// A bookmark, by which a clone of the cluster refuses a client that reconnects to it.
fn event_id(response: &SubscribeResponse) -> String {
    Bookmark::new(response.position, response.mark).to_string()
}

/// Only the tail has event IDs, so a client that reconnects in mid-snapshot takes it again. The new snapshot's first
/// event has `begin`, which tells the client to forget the keys of the old one.
/// JSON has no line breaks, so an event's data is one line.
fn event(response: &SubscribeResponse, is_first: bool) -> String {
    let mut body = json!({ "position": response.position, "head": response.known_head() });
    body["clock_ms"] = response.clock_ms.into();
    body["entries"] = json::entries(&response.entries);
    if response.revision > 0 {
        body["revision"] = response.revision.into();
    }
    if is_first && response.part() == Part::Snapshot {
        body["begin"] = true.into();
    }
    let data = with_staleness(body, response.staleness_ms).to_string();
    match response.part() {
        Part::Snapshot => ["event: snapshot\ndata: ", &data, "\n\n"].concat(),
        Part::Tail => ["event: tail\nid: ", &event_id(response), "\ndata: ", &data, "\n\n"].concat(),
    }
}

fn error_event(error: &Error) -> String {
    let retry =
        if is_transient(error) { format!("retry: {}\n", RECONNECT_AFTER.as_millis()) } else { String::new() };
    format!("event: error\ndata: {}\n{retry}\n", json::error(error))
}
