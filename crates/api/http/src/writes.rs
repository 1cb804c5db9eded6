//! Every write is one append, and takes an optional request ID as `?id=`.

use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use axum::response::{IntoResponse, Response};
use quorumline_api::append_request::Lease;
use quorumline_api::{AppendRequest, AppendResponse, Condition, Error, Write};
use quorumline_flow::limits::RETRY_AFTER_MIN;
use quorumline_port::{Caller, errors};
use quorumline_service::Service;
use quorumline_service::id_text::{format_id, parse_id};
use serde::Deserialize;
use serde_json::json;

use super::extract::{Identified, InPath, InQuery, JsonBody, NoBody, NoInput, RawBody};
use super::json::{self, Reply};
use super::preconditions::{Guard, Preconditions, etag_header};

/// How often a write whose preconditions allow several positions follows a key that keeps moving. Then it is `BUSY`.
const TRIES_MAX: usize = 8;

type Written = Result<Response, json::Refusal>;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Id {
    pub id: Option<String>,
}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct PutOptions {
    id: Option<String>,
    if_at: Option<u64>,
    #[serde(deserialize_with = "json::token")]
    holding: u64,
    #[serde(deserialize_with = "json::token")]
    lease: u64,
    #[serde(deserialize_with = "json::lease_id")]
    lease_id: i64,
    #[serde(deserialize_with = "json::ttl_ms")]
    ttl_ms: u64,
}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct DeleteOptions {
    id: Option<String>,
    if_at: Option<u64>,
    #[serde(deserialize_with = "json::token")]
    holding: u64,
}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ReleaseOptions {
    id: Option<String>,
    force: bool,
}

pub async fn append(
    State(service): State<Arc<Service>>,
    Identified(caller): Identified,
    InQuery(Id { id }): InQuery<Id>,
    JsonBody(batch): JsonBody<json::Batch>,
) -> Written {
    submit(&service, &caller, id, batch.into_append()?, "position").await
}

pub async fn put(
    State(service): State<Arc<Service>>,
    Identified(caller): Identified,
    InPath(key): InPath<String>,
    InQuery(PutOptions { id, if_at, holding, lease, lease_id, ttl_ms }): InQuery<PutOptions>,
    preconditions: Preconditions,
    RawBody(value): RawBody,
) -> Written {
    let append = on_key(id, Write { key, value, delete: false, lease, lease_id, ttl_ms }, holding)?;
    let response = submit_if(&service, &caller, append, &preconditions.and_at(if_at)).await?;
    Ok((etag_header(response.position), written(&response, "position")).into_response())
}

pub async fn delete(
    State(service): State<Arc<Service>>,
    Identified(caller): Identified,
    InPath(key): InPath<String>,
    InQuery(DeleteOptions { id, if_at, holding }): InQuery<DeleteOptions>,
    preconditions: Preconditions,
    _: NoBody,
) -> Written {
    let append = on_key(id, Write { key, delete: true, ..Write::default() }, holding)?;
    Ok(written(&submit_if(&service, &caller, append, &preconditions.and_at(if_at)).await?, "position"))
}

pub async fn acquire(
    State(service): State<Arc<Service>>,
    Identified(caller): Identified,
    InQuery(Id { id }): InQuery<Id>,
    JsonBody(acquire): JsonBody<json::Acquire>,
) -> Written {
    submit(&service, &caller, id, on_lease(Lease::Acquire(acquire.into_acquire()?)), "token").await
}

pub async fn renew(
    State(service): State<Arc<Service>>,
    Identified(caller): Identified,
    InPath(token): InPath<u64>,
    InQuery(Id { id }): InQuery<Id>,
    _: NoBody,
) -> Written {
    submit(&service, &caller, id, on_lease(Lease::Renew(token)), "token").await
}

pub async fn release(
    State(service): State<Arc<Service>>,
    Identified(caller): Identified,
    InPath(token): InPath<u64>,
    InQuery(ReleaseOptions { id, force }): InQuery<ReleaseOptions>,
    _: NoBody,
) -> Written {
    let append = AppendRequest { force, ..on_lease(Lease::Release(token)) };
    submit(&service, &caller, id, append, "position").await
}

/// A new identity's first ID. The caller may count on from it.
pub async fn new_id(State(service): State<Arc<Service>>, _: Identified, _: NoInput) -> Reply {
    Ok(Json(json!({ "id": format_id(service.appends.new_identity()) })))
}

fn on_lease(lease: Lease) -> AppendRequest {
    AppendRequest { lease: Some(lease), ..AppendRequest::default() }
}

fn on_key(id: Option<String>, write: Write, holding: u64) -> Result<AppendRequest, Error> {
    let id = id.as_deref().map(parse_id).transpose()?;
    Ok(AppendRequest { id, writes: vec![write], holding, ..AppendRequest::default() })
}

/// Submits a write of one key, such that the preconditions hold at the position where it is applied.
async fn submit_if(
    service: &Service,
    caller: &Caller,
    append: AppendRequest,
    preconditions: &Preconditions,
) -> Result<AppendResponse, Error> {
    let (mut position, may_move) = match preconditions.guard() {
        Guard::None => return service.appends.append(caller, append).await,
        Guard::At(position) => (position, false),
        Guard::Several { first_try } => (first_try, true),
    };
    // Each try has a different condition, and one request ID stands for one content.
    if may_move && append.id.is_some() {
        return Err(errors::invalid("with `id`, give If-Match a single ETag, or use If-None-Match: *"));
    }
    for _ in 0..TRIES_MAX {
        let conditions = vec![Condition { key: append.writes[0].key.clone(), position }];
        let result = service.appends.append(caller, AppendRequest { conditions, ..append.clone() }).await;
        match result.as_ref().err().and_then(|error| error.current.first()) {
            Some(key) if key.position != position && preconditions.hold_at(key.position) => {
                position = key.position
            }
            _ => return result,
        }
    }
    let message = "not written: the key keeps changing; try again".into();
    Err(Error { message, ..errors::busy(RETRY_AFTER_MIN) })
}

async fn submit(
    service: &Service,
    caller: &Caller,
    id: Option<String>,
    append: AppendRequest,
    field: &str,
) -> Written {
    let id = id.as_deref().map(parse_id).transpose()?;
    let response = service.appends.append(caller, AppendRequest { id, ..append }).await?;
    Ok(written(&response, field))
}

/// `field` is what the body calls the position.
fn written(response: &AppendResponse, field: &str) -> Response {
    let mut body = json!({ field: response.position });
    if !response.fence.is_empty() {
        body["fence"] = response.fence.as_str().into();
    }
    (json::as_of_header(response.as_of), Json(body)).into_response()
}
