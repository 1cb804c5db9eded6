//! What monitoring reads of a follower. It is ready whenever it can answer stale reads, cut off or not:
//! taking it out of service then would defeat its purpose. Alert on its staleness instead. A proxy needs a source for those.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use axum::extract::State;
use axum::http::Extensions;
use axum::response::IntoResponse;
use axum::routing::get;
use axum::{Extension, Json, Router};
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;
use quorumline_http::{NoInput, Refusal, monitoring};
use quorumline_port::{Caller, errors};
use quorumline_service::{Service, may_see_services};
use quorumline_tls::InUse;
use serde_json::json;

use super::handle::Handle;

const NO_QUOTAS: &str = "a follower does not know what services hold; ask a replica";

pub fn routes(follower: Handle, service: Arc<Service>, certificates: InUse) -> Router {
    Router::new()
        .route("/livez", get(async |_: NoInput| monitoring::probe(None)))
        .route("/readyz", get(readiness))
        .route("/metrics", get(scrape))
        .route("/status.json", get(status))
        .route("/v1/quotas", get(async || Refusal(errors::invalid(NO_QUOTAS))))
        .layer(Extension(certificates))
        .layer(Extension(service))
        .with_state(follower)
}

async fn readiness(State(follower): State<Handle>, _: NoInput) -> impl IntoResponse {
    let lacks_source = follower.relay.is_some() && !follower.can_forward();
    monitoring::probe(
        follower
            .obstacle()
            .filter(|_| follower.current_at().is_none() || follower.draining.is_cancelled() || lacks_source)
            .or(follower.disk_calls.obstacle()),
    )
}

/// The source is a member's address, which only a caller with a service's certificate may see.
async fn status(
    State(follower): State<Handle>,
    certificates: Extension<InUse>,
    extensions: Extensions,
    _: NoInput,
) -> impl IntoResponse {
    let store = follower.store.status();
    let (source, transport) = follower.source().unzip();
    Json(json!({
        "obstacle": follower.disk_calls.obstacle().or(follower.obstacle()).unwrap_or_default(),
        "source": source.filter(|_| Caller::of(&extensions).is_ok()),
        "release": quorumline_version::release(),
        "cluster_version": store.cluster_version,
        "transport": transport,
        "certificates": certificates.views(Caller::of(&extensions).is_ok()),
        "staleness_ms": follower.staleness().map(|staleness| staleness.as_millis() as u64),
        "position": store.position,
        "first_position": store.first,
        "disk_bytes": store.disk_bytes,
    }))
}

async fn scrape(
    State(follower): State<Handle>,
    certificates: Extension<InUse>,
    service: Extension<Arc<Service>>,
    extensions: Extensions,
    _: NoInput,
) -> impl IntoResponse {
    let store = follower.store.status();
    let staleness = follower.staleness().map_or(f64::INFINITY, |staleness| staleness.as_secs_f64());
    let is_quic = follower.fed_by.lock().is_some_and(|fed_by| fed_by.is_quic);
    let mut registry = Registry::with_prefix("quorumline_follower");
    for (name, help, value) in [
        ("staleness_seconds", "It has every append that was acknowledged longer ago", staleness),
        ("serving", "1 if it is current and can forward", f64::from(follower.obstacle().is_none())),
        ("quic", "1 if it is fed over QUIC, which packet loss does not slow", f64::from(is_quic)),
        (
            "out_of_room",
            "1 if its copy has stopped for lack of disk space",
            f64::from(follower.is_out_of_space()),
        ),
        ("position", "The position of its copy", store.position as f64),
        ("disk_bytes", "The size of its copy", store.disk_bytes as f64),
    ] {
        let gauge = Gauge::<f64, AtomicU64>::default();
        gauge.set(value);
        registry.register(name, help, gauge);
    }
    monitoring::register_process(&mut registry);
    monitoring::register_versions(&mut registry, store.cluster_version.0);
    certificates.register(&mut registry);
    service.usage.register(&mut registry, may_see_services(&service.access, &extensions));
    monitoring::metrics(&registry)
}
