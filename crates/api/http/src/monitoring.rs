//! What the monitoring routes of a replica and of a follower have in common.

use axum::http::{StatusCode, header};
use axum::response::IntoResponse;
use nix::time::{ClockId, clock_gettime};
use prometheus_client::encoding::text::encode;
use prometheus_client::metrics::{counter::ConstCounter, gauge::ConstGauge, info::Info};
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

/// Names the release, as a label of `build_info`, and the cluster version.
pub fn register_versions(registry: &mut Registry, cluster_version: u32) {
    let release = Info::new([("release", quorumline_version::release())]);
    registry.register("build", "The release that this process runs", release);
    let newest = quorumline_version::supported().newest.0;
    for (name, help, version) in [
        ("cluster_version", "The version of the formats and rules that the cluster uses", cluster_version),
        ("newest_cluster_version", "The newest cluster version that this release supports", newest),
    ] {
        registry.register(name, help, ConstGauge::new(i64::from(version)));
    }
}

/// What the process uses of its machine.
pub fn register_process(registry: &mut Registry) {
    if let Some(bytes) = quorumline_host::memory::resident_bytes() {
        registry.register("resident_memory_bytes", "The resident set size", ConstGauge::new(bytes as f64));
    }
    if let Ok(time) = clock_gettime(ClockId::CLOCK_PROCESS_CPUTIME_ID) {
        let seconds = std::time::Duration::from(time).as_secs_f64();
        registry.register("cpu_seconds", "Processor time used", ConstCounter::new(seconds));
    }
}
