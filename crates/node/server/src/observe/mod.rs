//! What monitoring and people read, on the client port. None of it shows a key or a value.
//!
//! | path | answers |
//! |---|---|
//! | `/livez` | whether a restart could help: only if the consensus loop is stuck, never for want of peers |
//! | `/readyz` | whether clients should come here |
//! | `/metrics` | Prometheus |
//! | `/status.json`, `/` | the `Status` call, and a page that draws it |

mod metrics;
mod recent;
mod slowness;
mod view;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use axum::extract::State;
use axum::http::Extensions;
use axum::response::{Html, IntoResponse};
use axum::routing::get;
use axum::{Json, Router};
use quorumline_api::StatusResponse;
use quorumline_engine::Handle;
use quorumline_http::{NoInput, monitoring};
use quorumline_service::{Service, may_see_services};

use self::recent::Recent;
use crate::limits::TURN_AGE_MAX;
pub use view::describe_member;

#[derive(Clone)]
pub struct Observer {
    engine: Handle,
    service: Arc<Service>,
    recent: Arc<Recent>,
    pub advises_compaction: Arc<AtomicBool>,
}

impl Observer {
    pub fn new(engine: Handle, service: Arc<Service>) -> Self {
        Self { engine, service, recent: Arc::default(), advises_compaction: Arc::default() }
    }

    /// Never returns.
    pub async fn run(self) {
        self.recent.run(self.engine, self.service.usage.traffic.clone()).await
    }

    /// The status, as far as the request that has these `extensions` may see it.
    pub fn status(&self, extensions: &Extensions) -> StatusResponse {
        let mut facts = self.recent.facts(&self.engine.status());
        // Rights are in the store, which a disk that hangs can hold up. So they are looked up only if it matters.
        if !facts.reasons().is_empty() && !may_see_services(&self.service.access, extensions) {
            facts.top_writer = None;
        }
        let history_can_fill = self.advises_compaction.load(Relaxed);
        StatusResponse {
            slow_because: facts.reasons(),
            history_can_fill,
            ..view::status(&self.engine, extensions)
        }
    }
}

pub fn routes(observer: Observer) -> Router {
    Router::new()
        .route("/metrics", get(scrape))
        .route("/status.json", get(show_status))
        .route("/", get(async |_: NoInput| Html(include_str!("page.html"))))
        .merge(probes(observer.engine.clone()))
        .with_state(observer)
}

fn probes<S>(engine: Handle) -> Router<S> {
    Router::new().route("/livez", get(liveness)).route("/readyz", get(readiness)).with_state(engine)
}

async fn show_status(
    State(observer): State<Observer>,
    extensions: Extensions,
    _: NoInput,
) -> impl IntoResponse {
    Json(observer.status(&extensions))
}

async fn liveness(State(engine): State<Handle>, _: NoInput) -> impl IntoResponse {
    monitoring::probe(stuck(&engine))
}

fn stuck(engine: &Handle) -> Option<&'static str> {
    (engine.now() > engine.status().as_of + TURN_AGE_MAX).then_some("the consensus loop is stuck")
}

/// The obstacles that the replica's own status cannot show.
fn hung(engine: &Handle) -> Option<&'static str> {
    stuck(engine).or(engine.disk_calls().obstacle())
}

async fn readiness(State(engine): State<Handle>, _: NoInput) -> impl IntoResponse {
    let status = engine.status();
    // A rolling restart waits for this, and must not take the next voter while this one has no vote or lacks the log.
    monitoring::probe(
        hung(&engine)
            .or_else(|| super::versions::obstacle(&engine))
            .or(status.obstacle_to_readiness())
            .or((!status.consensus.voting).then_some("not voting yet")),
    )
}

async fn scrape(
    State(Observer { engine, service, .. }): State<Observer>,
    extensions: Extensions,
    _: NoInput,
) -> impl IntoResponse {
    let by_service = may_see_services(&service.access, &extensions);
    monitoring::metrics(&metrics::scrape(&engine, &service, by_service, hung(&engine).is_some()))
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::time::Duration;

    use axum::body::Body;
    use axum::http::{Request, StatusCode};
    use quorumline_engine::Engine;
    use quorumline_host::memory::Memory;
    use quorumline_setup::config::{Config, Contact};
    use quorumline_setup::{ClusterFolder, DataFolder, Founding};
    use tower::ServiceExt;

    use super::*;

    /// To the probes, a loop that has ended is one that is stuck: its last status says that all is well.
    #[tokio::test(flavor = "multi_thread")]
    async fn a_replica_whose_loop_is_stuck_is_not_ready() {
        let folder = tempfile::tempdir().unwrap();
        let (peer_address, client_address) = ("127.0.0.1:1".into(), "127.0.0.1:2".into());
        let members = &[Contact { id: 1, name: "a".into(), peer_address, client_address }];
        ClusterFolder::found(
            folder.path(),
            &Founding { name: "test", members, open: true, backup: None, issuing: Default::default() },
        )
        .unwrap();
        let path = folder.path().join("a/config.toml");
        let mut config = Config::load(&path).unwrap();
        config.listen.peer = Some(([127, 0, 0, 1], 0).into());
        let (data, memory) =
            (DataFolder::claim(&config, &path).unwrap(), Memory::watch(usize::MAX / 8).unwrap());
        let engine = Engine::start(&config, Arc::new(data), memory, Box::new(drop), None).unwrap();

        let routes: Router = probes(engine.handle());
        let probe = async |path| {
            routes.clone().oneshot(Request::get(path).body(Body::empty()).unwrap()).await.unwrap().status()
        };
        let until = async |path, status| {
            let waiting = async {
                while probe(path).await != status {
                    tokio::time::sleep(Duration::from_millis(20)).await;
                }
            };
            tokio::time::timeout(10 * TURN_AGE_MAX, waiting).await.expect(path);
        };
        until("/readyz", StatusCode::OK).await;
        tokio::task::block_in_place(|| engine.stop()).unwrap();
        until("/livez", StatusCode::SERVICE_UNAVAILABLE).await;
        assert_eq!(probe("/readyz").await, StatusCode::SERVICE_UNAVAILABLE);
    }
}
