//! A key's history, rollbacks, purges and streams.

use std::sync::Arc;

use axum::extract::State;
use axum::response::{IntoResponse, Response};
use axum::{Extension, Json};
use quorumline_api::append_request::Operation;
use quorumline_api::roll_back::To;
use quorumline_api::{Bookmark, HistoryRequest, Retain, RollBack, StreamsRequest};
use quorumline_port::errors::invalid;
use quorumline_service::Service;
use serde::Deserialize;
use serde_json::json;

use super::bookmarks::{self, Seen, Shown};
use super::extract::{Identified, InQuery, NoBody};
use super::json::{self, Refusal, bytes_of};
use super::reads::with_staleness;
use super::txn_json::{self, with_keys};
use super::txns::{committed, submit};

type Answered = Result<Response, Refusal>;

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct HistoryOptions {
    key: Option<String>,
    key_base64: Option<String>,
    at_position: Option<u64>,
    limit: u32,
    stale: bool,
    #[serde(deserialize_with = "bookmarks::in_query")]
    min_position: Bookmark,
}

with_keys!(RollBackOptions {
    all: bool,
    to_position: Option<u64>,
    #[serde(deserialize_with = "json::time")]
    to_time: u64,
    seen_position: Option<u64>,
    id: Option<String>,
    #[serde(deserialize_with = "json::token")]
    holding: u64,
});

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PurgeOptions {
    key: Option<String>,
    key_base64: Option<String>,
    id: Option<String>,
}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct StreamsOptions {
    prefix: String,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RetainOptions {
    prefix: String,
    bytes: u64,
    age_ms: Option<u64>,
    id: Option<String>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct StopOptions {
    prefix: String,
    id: Option<String>,
}

pub async fn of_key(
    State(service): State<Arc<Service>>,
    Identified(caller): Identified,
    seen: Seen,
    InQuery(HistoryOptions { key, key_base64, at_position, limit, stale, min_position }): InQuery<
        HistoryOptions,
    >,
    _: NoBody,
) -> Answered {
    let key = bytes_of("key", key, key_base64)?.ok_or_else(|| invalid("give `key`"))?;
    let read = |consistency| {
        service.reads.history(&caller, HistoryRequest { key, at_position, limit, consistency, forwards: 0 })
    };
    let page = seen.and(min_position).read(&service, stale, read).await?;
    let body = json!({
        "entries": json::entries(&page.entries),
        "position": page.position,
        "next_at": page.next_at,
        "kept_from": page.kept_from,
    });
    Ok((Extension(Shown(page.position)), Json(with_staleness(body, page.staleness_ms))).into_response())
}

pub async fn roll_back(
    State(service): State<Arc<Service>>,
    Identified(caller): Identified,
    InQuery(mut options): InQuery<RollBackOptions>,
    _: NoBody,
) -> Answered {
    let keys = Some(txn_json::deleted_keys(options.take_keys(true)?, options.all)?);
    let to = Some(match (options.to_position, options.to_time) {
        (Some(position), 0) => To::ToPosition(position),
        (None, time_ms @ 1..) => To::ToTimeMs(time_ms),
        _ => return Err(invalid("give either `to_position` or `to_time`").into()),
    });
    let operation = Operation::RollBack(Box::new(RollBack {
        keys,
        to,
        seen_position: options.seen_position,
        plan: None,
    }));
    let response = submit(&service, &caller, options.id, options.holding, operation).await?;
    Ok(committed(json!({ "changed_keys": response.changed_keys }), &response))
}

pub async fn purge(
    State(service): State<Arc<Service>>,
    Identified(caller): Identified,
    InQuery(PurgeOptions { key, key_base64, id }): InQuery<PurgeOptions>,
    _: NoBody,
) -> Answered {
    let key = bytes_of("key", key, key_base64)?.ok_or_else(|| invalid("give `key`"))?;
    let response = submit(&service, &caller, id, 0, Operation::Purge(key)).await?;
    Ok(committed(json!({ "position": response.position }), &response))
}

pub async fn streams(
    State(service): State<Arc<Service>>,
    Identified(caller): Identified,
    seen: Seen,
    InQuery(StreamsOptions { prefix }): InQuery<StreamsOptions>,
    _: NoBody,
) -> Answered {
    let read = service.reads.streams(&caller, StreamsRequest { prefix, ..Default::default() });
    let found = seen.read_latest(&service, &caller, read).await?;
    let body = json!({ "streams": found.streams, "position": found.position });
    Ok((Extension(Shown(found.position)), Json(body)).into_response())
}

pub async fn retain(
    State(service): State<Arc<Service>>,
    Identified(caller): Identified,
    InQuery(RetainOptions { prefix, bytes, age_ms, id }): InQuery<RetainOptions>,
    _: NoBody,
) -> Answered {
    // A 0 is refused like any number that is too small, and is not taken for none.
    let retain = Retain { prefix, bytes: bytes.max(1), age_ms: age_ms.map_or(0, |ms| ms.max(1)) };
    Ok(committed(json!({}), &submit(&service, &caller, id, 0, Operation::Retain(retain)).await?))
}

pub async fn stop_retaining(
    State(service): State<Arc<Service>>,
    Identified(caller): Identified,
    InQuery(StopOptions { prefix, id }): InQuery<StopOptions>,
    _: NoBody,
) -> Answered {
    let retain = Retain { prefix, ..Retain::default() };
    Ok(committed(json!({}), &submit(&service, &caller, id, 0, Operation::Retain(retain)).await?))
}
