//! The same operations over HTTP and JSON. `openapi.json` describes them.

mod bookmarks;
mod browsers;
mod events;
mod extract;
mod grants;
mod history;
mod json;
pub mod monitoring;
mod objects;
mod preconditions;
mod reads;
mod txn_json;
mod txns;
mod unsupported;
mod writes;

use std::sync::Arc;

use axum::extract::State;
use axum::http::header::CONTENT_TYPE;
use axum::middleware::{from_fn_with_state, map_request};
use axum::routing::{any, get, post};
use axum::{Json, Router};
use quorumline_api::TopResponse;
use quorumline_port::errors;
use quorumline_service::Service;

pub use self::browsers::{Hosts, refuse_web_pages};
pub use self::extract::{Identified, NoInput};
pub use self::json::Refusal;

/// The API's JSON documents, which the command line reads and prints too.
pub mod documents {
    pub use crate::grants::{describe as lease, with_key};
    pub use crate::json::entry;
    pub use crate::txn_json::{parse as parse_txn, results as txn_results};
}

pub fn router(service: &Arc<Service>) -> Router {
    let description = ([(CONTENT_TYPE, "application/json")], include_str!("openapi.json"));
    Router::new()
        .route("/v1/log", get(reads::read).post(writes::append))
        .route("/v1/keys", get(reads::list))
        .route("/v1/keys/", any(async || Refusal(errors::empty_key())))
        .route("/v1/keys/{*key}", get(reads::get).put(writes::put).delete(writes::delete))
        .route("/v1/subscribe", get(events::subscribe))
        .route("/v1/leases", get(grants::list).post(writes::acquire))
        .route("/v1/leases/{token}", get(grants::by_token).delete(writes::release))
        .route("/v1/leases/{token}/renew", post(writes::renew))
        .route("/v1/grants", post(grants::grant))
        .route("/v1/grants/{lease_id}", get(grants::by_id).delete(grants::revoke))
        .route("/v1/grants/{lease_id}/renew", post(grants::renew))
        .route("/v1/txn", post(txns::txn))
        .route("/v1/range", get(txns::range).delete(txns::delete))
        .route("/v1/compact", post(txns::compact))
        .route("/v1/objects/{*key}", get(objects::get).put(objects::put).delete(objects::delete))
        .route("/v1/history", get(history::of_key))
        .route("/v1/purge", post(history::purge))
        .route("/v1/rollback", post(history::roll_back))
        .route("/v1/streams", get(history::streams).put(history::retain).delete(history::stop_retaining))
        .route("/v1/ids", post(writes::new_id))
        .route("/v1/top", get(top))
        .route("/v1/openapi.json", get(async move |_: NoInput| description))
        .route_layer(from_fn_with_state(service.clone(), bookmarks::exchange))
        .route_layer(map_request(unsupported::refuse_headers))
        .with_state(service.clone())
}

async fn top(
    State(service): State<Arc<Service>>,
    Identified(caller): Identified,
    _: NoInput,
) -> Result<Json<TopResponse>, Refusal> {
    const ROWS: usize = 10;
    Ok(Json(service.usage.top(&service.access, &caller)?.busiest(ROWS)))
}
