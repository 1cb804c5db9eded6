//! The same operations over HTTP and JSON. `openapi.json` describes them.

mod bookmarks;
mod browsers;
mod events;
mod extract;
mod json;
pub mod monitoring;
mod preconditions;
mod reads;
mod unsupported;
mod writes;

use std::sync::Arc;

use axum::Router;
use axum::http::header::CONTENT_TYPE;
use axum::middleware::{from_fn_with_state, map_request};
use axum::routing::{any, delete, get, post};

pub use self::browsers::{Hosts, refuse_web_pages};
pub use self::extract::NoInput;
pub use self::json::Refusal;
use super::parts::Service;
use crate::errors;

pub fn router(service: &Arc<Service>) -> Router {
    let description = ([(CONTENT_TYPE, "application/json")], include_str!("openapi.json"));
    Router::new()
        .route("/v1/log", get(reads::read).post(writes::append))
        .route("/v1/keys", get(reads::list))
        .route("/v1/keys/", any(async || Refusal(errors::empty_key())))
        .route("/v1/keys/{*key}", get(reads::get).put(writes::put).delete(writes::delete))
        .route("/v1/subscribe", get(events::subscribe))
        .route("/v1/leases", post(writes::acquire))
        .route("/v1/leases/{token}", delete(writes::release))
        .route("/v1/leases/{token}/renew", post(writes::renew))
        .route("/v1/ids", post(writes::new_id))
        .route("/v1/openapi.json", get(async move |_: NoInput| description))
        .route_layer(from_fn_with_state(service.clone(), bookmarks::exchange))
        .route_layer(map_request(unsupported::refuse_headers))
        .with_state(service.clone())
}
