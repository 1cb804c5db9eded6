//! What monitoring and people read, on the client port. None of it shows a key or a value.
//!
//! | path | answers |
//! |---|---|
//! | `/livez` | whether a restart could help: only if the consensus loop is stuck, never for want of peers |
//! | `/readyz` | whether clients should come here |
//! | `/metrics` | Prometheus |
//! | `/status.json`, `/` | the `Status` call, and a page that draws it |

mod metrics;
mod view;

use axum::extract::State;
use axum::response::{Html, IntoResponse};
use axum::routing::get;
use axum::{Json, Router};

use crate::engine::Handle;
use crate::limits::TURN_AGE_MAX;
use crate::service::{NoInput, monitoring};
pub use view::{describe_member, status};

pub fn routes(engine: Handle) -> Router {
    Router::new()
        .route("/livez", get(liveness))
        .route("/readyz", get(readiness))
        .route("/metrics", get(scrape))
        .route("/status.json", get(async |State(engine): State<Handle>, _: NoInput| Json(status(&engine))))
        .route("/", get(async |_: NoInput| Html(include_str!("page.html"))))
        .with_state(engine)
}

async fn liveness(State(engine): State<Handle>, _: NoInput) -> impl IntoResponse {
    monitoring::probe(stuck(&engine))
}

fn stuck(engine: &Handle) -> Option<&'static str> {
    (engine.now() > engine.status().as_of + TURN_AGE_MAX).then_some("the consensus loop is stuck")
}

async fn readiness(State(engine): State<Handle>, _: NoInput) -> impl IntoResponse {
    let status = engine.status();
    // A rolling restart waits for this, and must not take the next voter while this one has no vote or lacks the log.
    monitoring::probe(
        stuck(&engine)
            .or(status.obstacle_to_readiness())
            .or((!status.consensus.voting).then_some("not voting yet")),
    )
}

async fn scrape(State(engine): State<Handle>, _: NoInput) -> impl IntoResponse {
    monitoring::metrics(&metrics::scrape(&engine))
}
