//! Every write is one append, and takes an optional request ID as `?id=`.

use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use axum::response::{IntoResponse, Response};
use quorumline_api::append_request::Lease;
use quorumline_api::{AppendRequest, Condition, Write};
use serde::Deserialize;
use serde_json::json;

use super::extract::{InPath, InQuery, JsonBody, NoBody, NoInput, RawBody};
use super::json::{self, Reply};
use crate::port::Caller;
use crate::service::Service;

type Written = Result<Response, json::Refusal>;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Id {
    id: Option<String>,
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
    caller: Caller,
    InQuery(Id { id }): InQuery<Id>,
    JsonBody(batch): JsonBody<json::Batch>,
) -> Written {
    submit(&service, &caller, id, batch.into_append()?, "position").await
}

pub async fn put(
    State(service): State<Arc<Service>>,
    caller: Caller,
    InPath(key): InPath<String>,
    InQuery(PutOptions { id, if_at, holding, lease }): InQuery<PutOptions>,
    RawBody(value): RawBody,
) -> Written {
    let append = on_key(Write { key, value, delete: false, lease }, if_at, holding);
    submit(&service, &caller, id, append, "position").await
}

pub async fn delete(
    State(service): State<Arc<Service>>,
    caller: Caller,
    InPath(key): InPath<String>,
    InQuery(DeleteOptions { id, if_at, holding }): InQuery<DeleteOptions>,
    _: NoBody,
) -> Written {
    let append = on_key(Write { key, delete: true, ..Write::default() }, if_at, holding);
    submit(&service, &caller, id, append, "position").await
}

pub async fn acquire(
    State(service): State<Arc<Service>>,
    caller: Caller,
    InQuery(Id { id }): InQuery<Id>,
    JsonBody(acquire): JsonBody<json::Acquire>,
) -> Written {
    submit(&service, &caller, id, on_lease(Lease::Acquire(acquire.into_acquire()?)), "token").await
}

pub async fn renew(
    State(service): State<Arc<Service>>,
    caller: Caller,
    InPath(token): InPath<u64>,
    InQuery(Id { id }): InQuery<Id>,
    _: NoBody,
) -> Written {
    submit(&service, &caller, id, on_lease(Lease::Renew(token)), "token").await
}

pub async fn release(
    State(service): State<Arc<Service>>,
    caller: Caller,
    InPath(token): InPath<u64>,
    InQuery(ReleaseOptions { id, force }): InQuery<ReleaseOptions>,
    _: NoBody,
) -> Written {
    let append = AppendRequest { force, ..on_lease(Lease::Release(token)) };
    submit(&service, &caller, id, append, "position").await
}

/// A new identity's first ID. The caller may count on from it.
pub async fn new_id(State(service): State<Arc<Service>>, _: Caller, _: NoInput) -> Reply {
    Ok(Json(json!({ "id": json::format_id(service.appends.new_identity()) })))
}

fn on_lease(lease: Lease) -> AppendRequest {
    AppendRequest { lease: Some(lease), ..AppendRequest::default() }
}

fn on_key(write: Write, if_at: Option<u64>, holding: u64) -> AppendRequest {
    let conditions = Vec::from_iter(if_at.map(|position| Condition { key: write.key.clone(), position }));
    AppendRequest { writes: vec![write], conditions, holding, ..AppendRequest::default() }
}

/// `field` is what the response calls the position.
async fn submit(
    service: &Service,
    caller: &Caller,
    id: Option<String>,
    append: AppendRequest,
    field: &str,
) -> Written {
    let id = id.as_deref().map(json::parse_id).transpose()?;
    let response = service.appends.append(caller, AppendRequest { id, ..append }).await?;
    let mut body = json!({ field: response.position });
    if !response.fence.is_empty() {
        body["fence"] = response.fence.into();
    }
    Ok((json::as_of_header(response.as_of), Json(body)).into_response())
}
