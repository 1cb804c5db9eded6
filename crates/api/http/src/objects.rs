//! Large objects, as plain bodies.

use std::sync::Arc;

use axum::body::Body;
use axum::extract::State;
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use axum::{Extension, Json};
use futures::TryStreamExt;
use quorumline_api::append_request::Operation;
use quorumline_api::{Bookmark, GetObjectRequest, Txn, Upload};
use quorumline_port::errors::{self, invalid};
use quorumline_service::{Service, objects};
use serde::Deserialize;
use serde_json::json;

use super::bookmarks::{self, Seen, Shown};
use super::extract::{Identified, InPath, InQuery, NoBody};
use super::json::{self, Refusal};
use super::preconditions::etag_header;
use super::txns::{committed, submit};

type Answered = Result<Response, Refusal>;

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct PutOptions {
    id: String,
    if_at: Option<u64>,
    #[serde(deserialize_with = "json::token")]
    holding: u64,
}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct GetOptions {
    unless_at: Option<u64>,
    at_position: Option<u64>,
    #[serde(deserialize_with = "json::time")]
    at_time: u64,
    stale: bool,
    #[serde(deserialize_with = "bookmarks::in_query")]
    min_position: Bookmark,
}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct DeleteOptions {
    id: Option<String>,
    #[serde(deserialize_with = "json::token")]
    holding: u64,
}

pub async fn put(
    State(service): State<Arc<Service>>,
    Identified(caller): Identified,
    InPath(key): InPath<String>,
    InQuery(PutOptions { id, if_at, holding }): InQuery<PutOptions>,
    body: Body,
) -> Answered {
    let data = body
        .into_data_stream()
        .map_err(|error| invalid(format!("not published: cannot read the body: {error}")));
    let upload = Upload { key, if_at, holding, id, claim_only: false };
    let info = objects::put(&service, &caller, upload, data).await?;
    let body = Json(json!({ "position": info.position, "size": info.size }));
    Ok((etag_header(info.position), json::as_of_header(info.as_of), body).into_response())
}

/// A failure after the headers ends the body short of its `Content-Length`.
pub async fn get(
    State(service): State<Arc<Service>>,
    Identified(caller): Identified,
    seen: Seen,
    InPath(key): InPath<String>,
    InQuery(GetOptions { unless_at, at_position, at_time, stale, min_position }): InQuery<GetOptions>,
    _: NoBody,
) -> Answered {
    let shared = service.clone();
    let open = async move |consistency| {
        let request = GetObjectRequest { key, consistency, unless_at, at_position, at_time_ms: at_time };
        let mut responses = objects::get(shared, caller, request).await?;
        while let Some(response) = responses.try_next().await? {
            if let Some(info) = response.info {
                return Ok((info, responses));
            }
        }
        Err(errors::unavailable("shutting down"))
    };
    let (info, responses) = seen.and(min_position).read(&service, stale, open).await?;
    let common = (Extension(Shown(info.as_of)), [(header::CACHE_CONTROL, "no-cache")]);
    if info.position == 0 {
        return Ok((StatusCode::NOT_FOUND, common, Json(json!({ "entry": null, "position": info.as_of })))
            .into_response());
    }
    // A browser must not take an object for a page of this origin.
    let headers = [
        (header::CONTENT_TYPE, "application/octet-stream".to_owned()),
        (header::X_CONTENT_TYPE_OPTIONS, "nosniff".to_owned()),
        (header::CONTENT_LENGTH, info.size.to_string()),
    ];
    let data =
        responses.map_ok(|response| response.data).map_err(|error| std::io::Error::other(error.message));
    Ok((common, etag_header(info.position), headers, Body::from_stream(data)).into_response())
}

pub async fn delete(
    State(service): State<Arc<Service>>,
    Identified(caller): Identified,
    InPath(key): InPath<String>,
    InQuery(DeleteOptions { id, holding }): InQuery<DeleteOptions>,
    _: NoBody,
) -> Answered {
    objects::check_key(&key)?;
    let delete = Operation::Txn(Box::new(Txn::delete_object(&key)));
    Ok(committed(json!({}), &submit(&service, &caller, id, holding, delete).await?))
}
