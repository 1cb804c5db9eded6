//! Transactions, ranges and compaction.

use std::sync::Arc;

use axum::extract::State;
use axum::response::{IntoResponse, Response};
use axum::{Extension, Json};
use quorumline_api::append_request::Operation;
use quorumline_api::limits::DELETE_STEP_KEYS;
use quorumline_api::{
    AppendRequest, AppendResponse, Bookmark, Code, DeleteOp, Error, Keys, QueryRequest, QueryResponse,
    ReadOp, Txn,
};
use quorumline_port::Caller;
use quorumline_port::errors::invalid;
use quorumline_service::Service;
use quorumline_service::id_text::parse_id;
use serde::Deserialize;
use serde_json::{Value, json};

use super::bookmarks::{self, Seen, Shown};
use super::extract::{Identified, InQuery, JsonBody, NoBody, RawBody};
use super::json::{self, Refusal};
use super::reads::with_staleness;
use super::txn_json::{self, with_keys};
use super::writes::Id;

type Answered = Result<Response, Refusal>;

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct TxnOptions {
    id: Option<String>,
    #[serde(deserialize_with = "json::token")]
    holding: u64,
    stale: bool,
    #[serde(deserialize_with = "bookmarks::in_query")]
    min_position: Bookmark,
    at_position: Option<u64>,
    is_next_page: Option<bool>,
    #[serde(deserialize_with = "json::time")]
    at_time: u64,
}

with_keys!(RangeOptions {
    limit: u32,
    keys_only: bool,
    count: bool,
    count_only: bool,
    at_revision: u64,
    at_position: Option<u64>,
    is_next_page: Option<bool>,
    #[serde(deserialize_with = "json::time")]
    at_time: u64,
    stale: bool,
    #[serde(deserialize_with = "bookmarks::in_query")]
    min_position: Bookmark,
});

with_keys!(DeleteOptions {
    all: bool,
    limit: u32,
    with_previous: bool,
    id: Option<String>,
    #[serde(deserialize_with = "json::token")]
    holding: u64,
});

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Compaction {
    revision: u64,
}

/// Runs a transaction. One that only reads becomes a query, unless it needs the log to check a lock or to remember its
/// answer.
pub async fn txn(
    State(service): State<Arc<Service>>,
    Identified(caller): Identified,
    seen: Seen,
    InQuery(options): InQuery<TxnOptions>,
    RawBody(body): RawBody,
) -> Answered {
    let TxnOptions { id, holding, stale, min_position, at_position, is_next_page, at_time } = options;
    let txn = txn_json::parse(&body)?;
    if txn.is_read_only() && id.is_none() && holding == 0 {
        let response = query(
            &service,
            &caller,
            seen.and(min_position),
            stale,
            &txn,
            (at_position, at_time, is_next_page),
        )
        .await?;
        return Ok(queried(
            txn_json::results(&txn, response.txn.as_ref().unwrap_or(&Default::default())),
            &response,
        ));
    }
    if stale || min_position != Bookmark::default() || at_position.is_some() || at_time != 0 {
        return Err(invalid(
            "`stale`, `min_position`, `at_position` and `at_time` go only with a transaction that only reads",
        )
        .into());
    }
    let response = submit(&service, &caller, id, holding, Operation::Txn(Box::new(txn.clone()))).await?;
    Ok(committed(txn_json::results(&txn, response.txn.as_deref().unwrap_or(&Default::default())), &response))
}

pub async fn range(
    State(service): State<Arc<Service>>,
    Identified(caller): Identified,
    seen: Seen,
    InQuery(mut options): InQuery<RangeOptions>,
    _: NoBody,
) -> Answered {
    let keys = Some(txn_json::required(options.take_keys(false)?)?);
    let RangeOptions {
        limit,
        keys_only,
        count,
        count_only,
        at_revision,
        at_position,
        is_next_page,
        at_time,
        stale,
        min_position,
        ..
    } = options;
    let txn = Txn::new().then(ReadOp { keys, limit, keys_only, count, count_only, at_revision });
    let response =
        query(&service, &caller, seen.and(min_position), stale, &txn, (at_position, at_time, is_next_page))
            .await?;
    let results = response.txn.iter().flat_map(|txn| &txn.results);
    Ok(queried(txn.then.iter().zip(results).map(txn_json::op_result).next().unwrap_or_default(), &response))
}

pub async fn delete(
    State(service): State<Arc<Service>>,
    Identified(caller): Identified,
    InQuery(mut options): InQuery<DeleteOptions>,
    _: NoBody,
) -> Answered {
    let keys = txn_json::deleted_keys(options.take_keys(true)?, options.all)?;
    let DeleteOptions { limit, with_previous, id, holding, .. } = options;
    let may_take_steps = limit == 0 && !with_previous && id.is_none();
    let txn = Txn::new().then(DeleteOp { limit, with_previous, ..DeleteOp::new(keys.clone()) });
    let response = match submit(&service, &caller, id, holding, Operation::Txn(Box::new(txn.clone()))).await {
        Err(error) if error.code() == Code::TooManyKeys && may_take_steps => {
            return Box::pin(delete_in_steps(&service, &caller, keys, holding)).await;
        }
        response => response?,
    };
    let results = response.txn.iter().flat_map(|txn| &txn.results);
    Ok(committed(txn.then.iter().zip(results).map(txn_json::op_result).next().unwrap_or_default(), &response))
}

/// Every other request waits for a transaction, so a range of any size takes many small ones.
async fn delete_in_steps(service: &Service, caller: &Caller, mut keys: Keys, holding: u64) -> Answered {
    let mut count = 0;
    loop {
        let txn = Txn::new().then(DeleteOp { limit: DELETE_STEP_KEYS, ..DeleteOp::new(keys.clone()) });
        let response = match submit(service, caller, None, holding, Operation::Txn(Box::new(txn))).await {
            // Replace the error's code, which may say that nothing was written.
            Err(error) if count > 0 => {
                let message = format!("{count} keys were deleted, but then: {}", error.message);
                return Err(Error { as_of: error.as_of, ..Error::new(Code::OutcomeUnknown, message) }.into());
            }
            response => response?,
        };
        let result = response.txn.as_ref().and_then(|txn| txn.results.first().cloned()).unwrap_or_default();
        count += result.count;
        if !result.more {
            return Ok(committed(json!({ "deleted": count, "more": false }), &response));
        }
        if !result.last_key.is_empty() {
            keys = keys.from_next(&result.last_key);
        }
    }
}

pub async fn compact(
    State(service): State<Arc<Service>>,
    Identified(caller): Identified,
    InQuery(Id { id }): InQuery<Id>,
    JsonBody(Compaction { revision }): JsonBody<Compaction>,
) -> Answered {
    Ok(committed(json!({}), &submit(&service, &caller, id, 0, Operation::Compact(revision)).await?))
}

pub async fn submit(
    service: &Service,
    caller: &Caller,
    id: Option<String>,
    holding: u64,
    operation: Operation,
) -> Result<AppendResponse, Error> {
    let id = id.as_deref().map(parse_id).transpose()?;
    let append = AppendRequest { id, holding, operation: Some(operation), ..AppendRequest::default() };
    service.appends.append(caller, append).await
}

pub fn committed(mut body: Value, response: &AppendResponse) -> Response {
    if response.revision > 0 {
        body["revision"] = response.revision.into();
    }
    (json::as_of_header(response.as_of), Json(body)).into_response()
}

async fn query(
    service: &Service,
    caller: &Caller,
    seen: Seen,
    stale: bool,
    txn: &Txn,
    (at_position, at_time_ms, is_next_page): (Option<u64>, u64, Option<bool>),
) -> Result<QueryResponse, Error> {
    let request = |consistency| QueryRequest {
        txn: Some(txn.clone()),
        consistency,
        at_position,
        at_time_ms,
        is_next_page,
        ..QueryRequest::default()
    };
    seen.read(service, stale, |consistency| service.reads.query(caller, request(consistency))).await
}

/// A range that was read at an earlier revision keeps its own position.
fn queried(mut body: Value, response: &QueryResponse) -> Response {
    if body["position"].is_null() {
        body["position"] = response.position.into();
    }
    body["revision"] = response.revision.into();
    (Extension(Shown(response.position)), Json(with_staleness(body, response.staleness_ms))).into_response()
}
