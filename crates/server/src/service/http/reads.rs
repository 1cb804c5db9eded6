//! Reads, and subscriptions as server-sent events.

use std::convert::Infallible;
use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use axum::http::{HeaderMap, StatusCode};
use axum::response::IntoResponse;
use axum::response::sse::{Event, Sse};
use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use futures::StreamExt;
use quorumline_api::subscribe_response::Part;
use quorumline_api::{
    Consistency, Error, GetRequest, ListRequest, Mark, ReadRequest, SubscribeRequest, SubscribeResponse,
};
use serde::Deserialize;
use serde_json::{Value, json};

use super::extract::{InPath, InQuery, NoBody};
use super::json::{self, Refusal, Reply};
use crate::errors::invalid;
use crate::port::Caller;
use crate::service::Service;

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct GetOptions {
    stale: bool,
    min_position: u64,
}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ReadOptions {
    from: u64,
    limit: u32,
    prefix: String,
    stale: bool,
    min_position: u64,
}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ListOptions {
    prefix: String,
    limit: u32,
    page: String,
    stale: bool,
    min_position: u64,
}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct SubscribeOptions {
    from: u64,
    prefix: String,
    snapshot: bool,
}

pub async fn get(
    State(service): State<Arc<Service>>,
    caller: Caller,
    InPath(key): InPath<String>,
    InQuery(GetOptions { stale, min_position }): InQuery<GetOptions>,
    _: NoBody,
) -> Result<impl IntoResponse, Refusal> {
    let consistency = Some(Consistency { stale, min_position });
    let response = service.reads.get(&caller, GetRequest { key, consistency, with_epochs: false }).await?;
    let status = if response.entry.is_some() { StatusCode::OK } else { StatusCode::NOT_FOUND };
    let entry = response.entry.as_ref().map(json::entry);
    let body = json!({ "entry": entry, "position": response.position });
    Ok((status, Json(with_staleness(body, response.staleness_ms))))
}

pub async fn read(
    State(service): State<Arc<Service>>,
    caller: Caller,
    InQuery(ReadOptions { from, limit, prefix, stale, min_position }): InQuery<ReadOptions>,
    _: NoBody,
) -> Reply {
    let consistency = Some(Consistency { stale, min_position });
    let request = ReadRequest { from, limit, prefix, consistency };
    let response = service.reads.read(&caller, request).await?;
    let entries = json::entries(&response.entries);
    let body = json!({ "entries": entries, "position": response.position, "next": response.next });
    Ok(Json(with_staleness(body, response.staleness_ms)))
}

pub async fn list(
    State(service): State<Arc<Service>>,
    caller: Caller,
    InQuery(ListOptions { prefix, limit, page, stale, min_position }): InQuery<ListOptions>,
    _: NoBody,
) -> Reply {
    let page = URL_SAFE_NO_PAD.decode(page).map_err(|_| invalid("`page` must be a listing's `next_page`"))?;
    let consistency = Some(Consistency { stale, min_position });
    let request = ListRequest { prefix, limit, page: page.into(), consistency };
    let response = service.reads.list(&caller, request).await?;
    let next_page = (!response.next_page.is_empty()).then(|| URL_SAFE_NO_PAD.encode(&response.next_page));
    let entries = json::entries(&response.entries);
    let body = json!({ "entries": entries, "position": response.position, "next_page": next_page });
    Ok(Json(with_staleness(body, response.staleness_ms)))
}

pub async fn subscribe(
    State(service): State<Arc<Service>>,
    caller: Caller,
    headers: HeaderMap,
    InQuery(SubscribeOptions { from, prefix, snapshot }): InQuery<SubscribeOptions>,
    _: NoBody,
) -> Result<impl IntoResponse, Refusal> {
    let mut request = SubscribeRequest { from, prefix, snapshot, ..SubscribeRequest::default() };
    if let Some(last) = headers.get("last-event-id") {
        let last = last.to_str().ok().and_then(parse_event_id);
        let last = last.ok_or_else(|| invalid("Last-Event-ID must be an event's ID, or a position"))?;
        (request.from, request.marks, request.snapshot) =
            (last.position.saturating_add(1), vec![last], false);
    }
    let responses = service.subscriptions.subscribe(caller, request, usize::MAX).await?;
    Ok(Sse::new(responses.map(|response| Ok::<_, Infallible>(event(response)))))
}

/// The position, and its mark, by which a copy of the cluster refuses a client that reconnects to it.
fn event_id(response: &SubscribeResponse) -> String {
    match response.mark.filter(|mark| mark.position == response.position) {
        Some(Mark { first, position, epoch }) => format!("{position}-{first}-{epoch:016x}"),
        None => response.position.to_string(),
    }
}

/// A bare position is of an epoch without a name, which passes for any other.
fn parse_event_id(id: &str) -> Option<Mark> {
    let (position, epoch) = id.split_once('-').unwrap_or((id, "0-0"));
    let (first, name) = epoch.split_once('-')?;
    let epoch = u64::from_str_radix(name, 16).ok()?;
    Some(Mark { first: first.parse().ok()?, position: position.parse().ok()?, epoch })
}

/// Only the tail has event IDs, so a client that reconnects in mid-snapshot takes it again.
fn event(response: Result<SubscribeResponse, Error>) -> Event {
    match response {
        Ok(response) => {
            let event = match response.part() {
                Part::Snapshot => Event::default().event("snapshot"),
                Part::Tail => Event::default().event("tail").id(event_id(&response)),
            };
            let body = json!({ "entries": json::entries(&response.entries), "position": response.position, "head": response.head });
            event.data(with_staleness(body, response.staleness_ms).to_string())
        }
        Err(error) => Event::default().event("error").data(json::error(&error).to_string()),
    }
}

fn with_staleness(mut body: Value, staleness_ms: Option<u64>) -> Value {
    if let Some(staleness_ms) = staleness_ms {
        body["staleness_ms"] = staleness_ms.into();
    }
    body
}
