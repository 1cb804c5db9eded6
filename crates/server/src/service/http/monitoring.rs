//! What the monitoring routes of a replica and of a follower have in common.

use axum::http::{StatusCode, header};
use axum::response::IntoResponse;
use prometheus_client::encoding::text::encode;
use prometheus_client::registry::Registry;

/// The answer to a liveness or readiness probe, given the reason to fail it, if any.
pub fn probe(obstacle: Option<&str>) -> (StatusCode, String) {
    match obstacle {
        None => (StatusCode::OK, "ok\n".into()),
        Some(obstacle) => (StatusCode::SERVICE_UNAVAILABLE, format!("{obstacle}\n")),
    }
}

/// The answer to a Prometheus scrape.
pub fn metrics(registry: &Registry) -> impl IntoResponse + use<> {
    let mut text = String::new();
    encode(&mut text, registry).expect("a string takes any write");
    ([(header::CONTENT_TYPE, "application/openmetrics-text; version=1.0.0; charset=utf-8")], text)
}
