//! Leases that are granted without a key, and looking leases of every kind up.

use std::sync::Arc;

use axum::extract::State;
use axum::response::{IntoResponse, Response};
use axum::{Extension, Json};
use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use quorumline_api::append_request::Operation;
use quorumline_api::leases_request::Lease;
use quorumline_api::{self as api, Code, Error, KeepAlive, LeaseInfo, LeasesRequest};
use quorumline_port::Caller;
use quorumline_port::errors::invalid;
use quorumline_service::Service;
use serde::Deserialize;
use serde_json::{Value, json};

use super::bookmarks::{Seen, Shown};
use super::extract::{Identified, InPath, InQuery, JsonBody, NoBody, NoInput};
use super::json::{self, Refusal, set_bytes};
use super::txns::{committed, submit};
use super::writes::Id;

type Answered = Result<Response, Refusal>;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Grant {
    ttl_ms: u64,
    #[serde(default, deserialize_with = "json::lease_id")]
    lease_id: i64,
}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Paging {
    page: String,
}

pub async fn grant(
    State(service): State<Arc<Service>>,
    Identified(caller): Identified,
    InQuery(Id { id }): InQuery<Id>,
    JsonBody(Grant { ttl_ms, lease_id }): JsonBody<Grant>,
) -> Answered {
    let response =
        submit(&service, &caller, id, 0, Operation::Grant(api::Grant { ttl_ms, id: lease_id })).await?;
    Ok(committed(json!({ "lease_id": response.lease_id }), &response))
}

pub async fn renew(
    State(service): State<Arc<Service>>,
    Identified(caller): Identified,
    InPath(id): InPath<i64>,
    _: NoInput,
) -> Answered {
    let response =
        submit(&service, &caller, None, 0, Operation::KeepAlive(KeepAlive { ids: vec![id] })).await?;
    match response.ttls_ms[..] {
        [ttl_ms] if ttl_ms > 0 => Ok(committed(json!({ "ttl_ms": ttl_ms }), &response)),
        _ => Err(gone(response.as_of)),
    }
}

pub async fn revoke(
    State(service): State<Arc<Service>>,
    Identified(caller): Identified,
    InPath(lease_id): InPath<i64>,
    InQuery(Id { id }): InQuery<Id>,
    _: NoBody,
) -> Answered {
    Ok(committed(json!({}), &submit(&service, &caller, id, 0, Operation::Revoke(lease_id)).await?))
}

pub async fn by_id(
    State(service): State<Arc<Service>>,
    Identified(caller): Identified,
    seen: Seen,
    InPath(id): InPath<i64>,
    InQuery(paging): InQuery<Paging>,
    _: NoBody,
) -> Answered {
    look_up(&service, &caller, seen, Some(Lease::Id(id)), paging).await
}

pub async fn by_token(
    State(service): State<Arc<Service>>,
    Identified(caller): Identified,
    seen: Seen,
    InPath(token): InPath<u64>,
    InQuery(paging): InQuery<Paging>,
    _: NoBody,
) -> Answered {
    look_up(&service, &caller, seen, Some(Lease::Token(token)), paging).await
}

pub async fn list(
    State(service): State<Arc<Service>>,
    Identified(caller): Identified,
    seen: Seen,
    InQuery(paging): InQuery<Paging>,
    _: NoBody,
) -> Answered {
    look_up(&service, &caller, seen, None, paging).await
}

async fn look_up(
    service: &Service,
    caller: &Caller,
    seen: Seen,
    lease: Option<Lease>,
    paging: Paging,
) -> Answered {
    let page =
        URL_SAFE_NO_PAD.decode(paging.page).map_err(|_| invalid("`page` must be a `next_page`"))?.into();
    let request = LeasesRequest { lease, with_keys: lease.is_some(), page, ..LeasesRequest::default() };
    let response = seen.read_latest(service, caller, service.reads.leases(caller, request)).await?;
    let mut body = match (lease, &response.leases[..]) {
        (None, all) => json!({ "leases": Value::from_iter(all.iter().map(describe)) }),
        (Some(_), []) => return Err(gone(response.position)),
        (Some(_), [one, ..]) => {
            let mut json = describe(one);
            json["keys"] = one.keys.iter().map(|key| with_key(json!({}), key)).collect();
            json
        }
    };
    body["next_page"] =
        (!response.next_page.is_empty()).then(|| URL_SAFE_NO_PAD.encode(&response.next_page)).into();
    Ok((Extension(Shown(response.position)), Json(body)).into_response())
}

pub fn describe(lease: &LeaseInfo) -> Value {
    let mut json = json!({ "ttl_ms": lease.ttl_ms, "left_ms": lease.left_ms, "owner": lease.owner });
    if lease.id != 0 {
        json["lease_id"] = lease.id.into();
        return json;
    }
    json["token"] = lease.token.into();
    with_key(json, &lease.key)
}

pub fn with_key(mut json: Value, key: &[u8]) -> Value {
    set_bytes(&mut json, "key", key);
    json
}

fn gone(as_of: u64) -> Refusal {
    Refusal(Error { as_of, ..Error::new(Code::LeaseGone, "the lease has ended, or is not this service's") })
}
