//! How far the archive is known to be complete, and the metrics that say so.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result};
use axum::routing::get;
use parking_lot::Mutex;
use prometheus_client::encoding::text::encode;
use prometheus_client::metrics::{counter::Counter, gauge::Gauge};
use prometheus_client::registry::Registry;
use quorumline_archive::Point;
use tokio::sync::Notify;

use super::limits::PROGRESS_REPORTS_MAX;

const CONTENT_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

#[derive(Default)]
pub struct Health {
    progress: Mutex<Progress>,
    /// Wakes the task that takes snapshots.
    pub wants_snapshot: Notify,
    complete_at: Gauge,
    position: Gauge,
    pub snapshot_at: Gauge,
    pub verified_at: Gauge,
    /// A hole is most likely just after a start, where a counter would show no increase.
    hole_at: Gauge,
    pub failures: Counter,
}

#[derive(Default)]
struct Progress {
    /// Where the log that this process has stored ends.
    stored: Option<Point>,
    /// Nothing can be restored from this point on, until a snapshot at or after it is stored.
    unrestorable_from: Option<Point>,
    /// The log up to each slot has all that was acknowledged before that time.
    reports: VecDeque<(u64, SystemTime)>,
}

impl Health {
    /// For an archive that can be restored up to `end`, if at all.
    pub fn new(end: Option<Point>) -> Self {
        let health = Self::default();
        health.complete_at.set(end.map_or(0, |end| end.time_ms / 1000) as i64);
        health.position.set(end.map_or(0, |end| end.position) as i64);
        health
    }

    pub fn stored(&self) -> Option<Point> {
        self.progress.lock().stored
    }

    pub fn lacks_snapshot(&self) -> bool {
        self.progress.lock().unrestorable_from.is_some()
    }

    pub fn handle_stored(&self, end: Point) {
        self.change(|progress| progress.stored = Some(end));
    }

    pub fn handle_report(&self, slot: u64, at: SystemTime) {
        self.change(|progress| {
            progress.reports.truncate(PROGRESS_REPORTS_MAX - 1);
            progress.reports.push_back((slot, at));
        });
    }

    /// The log from `start` on follows no snapshot. That is a hole if the archive could be restored up to somewhere before.
    pub fn handle_break(&self, start: Point, is_hole: bool) {
        if is_hole {
            self.hole_at.set(seconds(SystemTime::now()));
        }
        self.change(|progress| (progress.stored, progress.unrestorable_from) = (Some(start), Some(start)));
        self.wants_snapshot.notify_one();
    }

    /// A survey has found that the pieces up to `stored` follow no snapshot.
    pub fn handle_missing(&self, stored: Point) {
        self.hole_at.set(seconds(SystemTime::now()));
        self.change(|progress| _ = progress.unrestorable_from.get_or_insert(stored));
    }

    pub fn handle_snapshot(&self, point: Point) {
        self.snapshot_at.set(seconds(SystemTime::now()));
        self.change(|progress| _ = progress.unrestorable_from.take_if(|from| from.order() <= point.order()));
    }

    fn change(&self, change: impl FnOnce(&mut Progress)) {
        let progress = &mut *self.progress.lock();
        change(progress);
        let (Some(stored), None) = (progress.stored, progress.unrestorable_from) else { return };
        self.position.set(stored.position as i64);
        while let Some((_, at)) = progress.reports.pop_front_if(|(slot, _)| *slot <= stored.slot) {
            self.complete_at.set(seconds(at));
        }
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
        let listener = tokio::net::TcpListener::bind(address).await;
        let listener = listener.with_context(|| format!("cannot listen on {address}"))?;
        tokio::spawn(
            axum::serve(listener, axum::Router::new().route("/metrics", get(metrics))).into_future(),
        );
        Ok(())
    }
}

fn seconds(time: SystemTime) -> i64 {
    time.duration_since(UNIX_EPOCH).map_or(0, |it| it.as_secs() as i64)
}
