//! Every write is one append, and takes an optional request ID as `?id=`.

use axum::Json;
use axum::extract::State;
use quorumline_api::append_request::Lease;
use quorumline_api::{AppendRequest, Condition, Write};
use serde::Deserialize;
use serde_json::json;

use super::extract::{InPath, InQuery, JsonBody, RawBody};
use super::{Reply, json};
use crate::service::{Caller, Service};

/// Unknown parameters are errors: a misspelt condition must not become an unconditional write.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Id {
    id: Option<String>,
}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct KeyOptions {
    id: Option<String>,
    if_at: Option<u64>,
    holding: u64,
    lease: u64,
}

pub async fn append(
    State(service): State<Service>,
    caller: Caller,
    InQuery(Id { id }): InQuery<Id>,
    JsonBody(batch): JsonBody<json::Batch>,
) -> Reply {
    submit(&service, &caller, id, batch.into_append()?, "position").await
}

pub async fn put(
    State(service): State<Service>,
    caller: Caller,
    InPath(key): InPath<String>,
    InQuery(options): InQuery<KeyOptions>,
    RawBody(value): RawBody,
) -> Reply {
    write_key(&service, &caller, Write { key, value, delete: false, lease: options.lease }, options).await
}

pub async fn delete(
    State(service): State<Service>,
    caller: Caller,
    InPath(key): InPath<String>,
    InQuery(options): InQuery<KeyOptions>,
) -> Reply {
    write_key(
        &service,
        &caller,
        Write { key, delete: true, lease: options.lease, ..Write::default() },
        options,
    )
    .await
}

pub async fn acquire(
    State(service): State<Service>,
    caller: Caller,
    InQuery(Id { id }): InQuery<Id>,
    JsonBody(acquire): JsonBody<json::Acquire>,
) -> Reply {
    submit(&service, &caller, id, on_lease(Lease::Acquire(acquire.into_acquire()?)), "token").await
}

pub async fn renew(
    State(service): State<Service>,
    caller: Caller,
    InPath(token): InPath<u64>,
    InQuery(Id { id }): InQuery<Id>,
) -> Reply {
    submit(&service, &caller, id, on_lease(Lease::Renew(token)), "token").await
}

pub async fn release(
    State(service): State<Service>,
    caller: Caller,
    InPath(token): InPath<u64>,
    InQuery(Id { id }): InQuery<Id>,
) -> Reply {
    submit(&service, &caller, id, on_lease(Lease::Release(token)), "position").await
}

/// A new identity's first ID. The caller may count on from it.
pub async fn new_id(State(service): State<Service>, _: Caller) -> Reply {
    let id =
        quorumline_api::RequestId { client: rand::random(), born: service.waiters.position(), sequence: 1 };
    Ok(Json(json!({ "id": json::format_id(id) })))
}

fn on_lease(lease: Lease) -> AppendRequest {
    AppendRequest { lease: Some(lease), ..AppendRequest::default() }
}

async fn write_key(service: &Service, caller: &Caller, write: Write, options: KeyOptions) -> Reply {
    let conditions =
        Vec::from_iter(options.if_at.map(|position| Condition { key: write.key.clone(), position }));
    let append = AppendRequest {
        writes: vec![write],
        conditions,
        holding: options.holding,
        ..AppendRequest::default()
    };
    submit(service, caller, options.id, append, "position").await
}

/// `field` is what the response calls the position.
async fn submit(
    service: &Service,
    caller: &Caller,
    id: Option<String>,
    append: AppendRequest,
    field: &str,
) -> Reply {
    let id = id.as_deref().map(json::parse_id).transpose()?;
    let response = service.append(caller, AppendRequest { id, ..append }).await?;
    Ok(Json(json!({ field: response.position })))
}
