//! The same operations over HTTP and JSON. `openapi.json` describes them.

mod extract;
mod json;
mod reads;
mod writes;

use axum::Router;
use axum::http::header::CONTENT_TYPE;
use axum::routing::{delete, get, post};

use self::json::Refusal;
use super::Service;

type Reply = Result<axum::Json<serde_json::Value>, Refusal>;

pub fn router(service: &Service) -> Router {
    let description = ([(CONTENT_TYPE, "application/json")], include_str!("openapi.json"));
    Router::new()
        .route("/v1/log", get(reads::read).post(writes::append))
        .route("/v1/keys", get(reads::list))
        .route("/v1/keys/{*key}", get(reads::get).put(writes::put).delete(writes::delete))
        .route("/v1/subscribe", get(reads::subscribe))
        .route("/v1/leases", post(writes::acquire))
        .route("/v1/leases/{token}", delete(writes::release))
        .route("/v1/leases/{token}/renew", post(writes::renew))
        .route("/v1/ids", post(writes::new_id))
        .route("/v1/openapi.json", get(description))
        .with_state(service.clone())
}
