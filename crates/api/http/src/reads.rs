//! Reads of a key, a range of the log, and a listing.

use std::sync::Arc;

use axum::extract::State;
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use axum::{Extension, Json};
use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use quorumline_api::{Bookmark, Code, Condition, Error, GetRequest, ListRequest, ReadRequest};
use quorumline_port::errors::invalid;
use quorumline_service::Service;
use serde::Deserialize;
use serde_json::{Value, json};

use super::bookmarks::{self, Seen, Shown};
use super::extract::{Identified, InPath, InQuery, NoBody};
use super::json::{self, Refusal};
use super::preconditions::{Preconditions, etag_header};

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct GetOptions {
    with_meta: bool,
    stale: bool,
    #[serde(deserialize_with = "bookmarks::in_query")]
    min_position: Bookmark,
}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ReadOptions {
    #[serde(deserialize_with = "bookmarks::in_query")]
    from: Bookmark,
    #[serde(deserialize_with = "json::time")]
    from_time: u64,
    limit: u32,
    prefix: String,
    with_meta: bool,
    stale: bool,
    #[serde(deserialize_with = "bookmarks::in_query")]
    min_position: Bookmark,
}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ListOptions {
    prefix: String,
    limit: u32,
    page: String,
    with_meta: bool,
    stale: bool,
    #[serde(deserialize_with = "bookmarks::in_query")]
    min_position: Bookmark,
}

pub async fn get(
    State(service): State<Arc<Service>>,
    Identified(caller): Identified,
    seen: Seen,
    InPath(key): InPath<String>,
    InQuery(GetOptions { with_meta, stale, min_position }): InQuery<GetOptions>,
    preconditions: Preconditions,
    _: NoBody,
) -> Result<Response, Refusal> {
    let get = |consistency| {
        service.reads.get(
            &caller,
            GetRequest { key, consistency, with_epochs: false, with_meta, ..Default::default() },
        )
    };
    let response = seen.and(min_position).read(&service, stale, get).await?;
    let entry = response.entry.as_ref().map(json::entry);
    let body = json!({ "entry": entry, "position": response.position });
    let body = Json(with_staleness(body, response.staleness_ms));
    // A cache that answered without asking us would break linearizability.
    let revalidate = [(header::CACHE_CONTROL, "no-cache")];
    // RFC 9110 evaluates preconditions only where the answer would otherwise be a success.
    // A follower that lags can have a purged value, which reads as deleted, as its latest.
    let Some(entry) = response.entry.filter(|entry| !entry.deleted) else {
        return Ok(
            (StatusCode::NOT_FOUND, Extension(Shown(response.position)), revalidate, body).into_response()
        );
    };
    if !preconditions.passes_if_match(entry.position) {
        let error = Error::new(Code::ConditionFailed, "the key is not where If-Match requires it to be");
        let current = vec![Condition { key: entry.key, position: entry.position }];
        return Err(Error { current, as_of: response.position, ..error }.into());
    }
    let headers = (etag_header(entry.position), json::as_of_header(response.position), revalidate);
    Ok(match preconditions.passes_if_none_match(entry.position) {
        true => (headers, body).into_response(),
        false => (StatusCode::NOT_MODIFIED, headers, ()).into_response(),
    })
}

pub async fn read(
    State(service): State<Arc<Service>>,
    Identified(caller): Identified,
    seen: Seen,
    InQuery(ReadOptions { from, from_time, limit, prefix, with_meta, stale, min_position }): InQuery<
        ReadOptions,
    >,
    _: NoBody,
) -> Result<impl IntoResponse, Refusal> {
    let read = |consistency| {
        service.reads.read(
            &caller,
            ReadRequest {
                from: from.position,
                from_time_ms: from_time,
                limit,
                prefix,
                consistency,
                with_meta,
                forwards: 0,
                beyond_streams: false,
            },
        )
    };
    let response = seen.and(min_position).and_history_of(from).read(&service, stale, read).await?;
    let entries = json::entries(&response.entries);
    let body = json!({ "entries": entries, "position": response.position, "next": response.next });
    Ok((Extension(Shown(response.position)), Json(with_staleness(body, response.staleness_ms))))
}

pub async fn list(
    State(service): State<Arc<Service>>,
    Identified(caller): Identified,
    seen: Seen,
    InQuery(ListOptions { prefix, limit, page, with_meta, stale, min_position }): InQuery<ListOptions>,
    _: NoBody,
) -> Result<impl IntoResponse, Refusal> {
    let page = URL_SAFE_NO_PAD.decode(page).map_err(|_| invalid("`page` must be a listing's `next_page`"))?;
    let list = |consistency| {
        service.reads.list(&caller, ListRequest { prefix, limit, page: page.into(), consistency, with_meta })
    };
    let response = seen.and(min_position).read(&service, stale, list).await?;
    let next_page = (!response.next_page.is_empty()).then(|| URL_SAFE_NO_PAD.encode(&response.next_page));
    let entries = json::entries(&response.entries);
    let body = json!({ "entries": entries, "position": response.position, "next_page": next_page });
    Ok((Extension(Shown(response.position)), Json(with_staleness(body, response.staleness_ms))))
}

pub fn with_staleness(mut body: Value, staleness_ms: Option<u64>) -> Value {
    if let Some(staleness_ms) = staleness_ms {
        body["staleness_ms"] = staleness_ms.into();
    }
    body
}
