//! The metrics of `backup --follow`.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::UNIX_EPOCH;

use anyhow::{Context, Result};
use axum::http::StatusCode;
use axum::routing::get;
use prometheus_client::encoding::text::encode;
use prometheus_client::metrics::{counter::Counter, gauge::Gauge};
use prometheus_client::registry::Registry;

const CONTENT_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

#[derive(Clone, Default)]
pub struct Health {
    pub complete_at: Gauge,
    pub position: Gauge,
    pub snapshot_at: Gauge,
    pub verified_at: Gauge,
    /// A hole is most likely just after a start, where a counter would show no increase.
    pub hole_at: Gauge,
    pub failures: Counter,
    /// The process has stored a piece, and so can take over from another.
    pub is_ready: Arc<AtomicBool>,
}

impl Health {
    pub fn warn(&self, what: &str, error: &str) {
        self.failures.inc();
        tracing::warn!(error, "{what}");
    }

    pub async fn serve(&self, address: SocketAddr) -> Result<()> {
        let mut registry = Registry::with_prefix("quorumline_backup");
        for (name, help, gauge) in [
            (
                "complete_timestamp_seconds",
                "A restore has all that was acknowledged before this",
                &self.complete_at,
            ),
            (
                "hole_timestamp_seconds",
                "When this process last found a hole in the archive, or 0",
                &self.hole_at,
            ),
            ("position", "The last position that can be restored", &self.position),
            ("snapshot_timestamp_seconds", "When the last snapshot was stored", &self.snapshot_at),
            (
                "verified_timestamp_seconds",
                "When `quorumline backups` last found no fault, or 0",
                &self.verified_at,
            ),
        ] {
            registry.register(name, help, gauge.clone());
        }
        registry.register("failures", "Failed attempts to fetch, store or prune", self.failures.clone());
        let registry = Arc::new(registry);
        let metrics = async move || {
            let mut text = String::new();
            encode(&mut text, &registry).expect("a string takes any text");
            ([("content-type", CONTENT_TYPE)], text)
        };
        let is_ready = self.is_ready.clone();
        let ready = async move || {
            if is_ready.load(Relaxed) { StatusCode::OK } else { StatusCode::SERVICE_UNAVAILABLE }
        };
        let listener = tokio::net::TcpListener::bind(address).await;
        let listener = listener.with_context(|| format!("cannot listen on {address}"))?;
        tokio::spawn(
            axum::serve(
                listener,
                axum::Router::new().route("/metrics", get(metrics)).route("/ready", get(ready)),
            )
            .into_future(),
        );
        Ok(())
    }
}

pub fn now_ms() -> u64 {
    UNIX_EPOCH.elapsed().map_or(0, |it| it.as_millis() as u64)
}
