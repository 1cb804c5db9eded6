//! etcd's forms of `/livez` and `/readyz`: with `verbose` and `exclude`, and one path for each check.

use std::sync::Arc;

use axum::Router;
use axum::body::Body;
use axum::extract::Request;
use axum::http::{Method, StatusCode};
use axum::response::{IntoResponse, Response};
use quorumline_service::Role;
use tower::ServiceExt;

const LIVE: &[&str] = &["serializable_read"];
const READY: &[&str] = &["data_corruption", "serializable_read", "linearizable_read", "non_learner"];

pub struct Probe {
    is_for_readiness: bool,
    checks: Vec<&'static str>,
    is_verbose: bool,
    /// It names one check.
    is_single: bool,
}

impl Probe {
    /// `None` for the plain forms, which the node answers itself, and for any other request.
    pub fn of(request: &Request) -> Option<Self> {
        let (path, query) = (request.uri().path(), request.uri().query());
        let (rest, is_for_readiness) =
            path.strip_prefix("/readyz").zip(Some(true)).or(path.strip_prefix("/livez").zip(Some(false)))?;
        let mut checks = Vec::from(if is_for_readiness { READY } else { LIVE });
        checks.retain(|check| rest.is_empty() || rest.strip_prefix('/') == Some(check));
        if checks.is_empty()
            || rest.is_empty() && query.is_none()
            || ![Method::GET, Method::HEAD].contains(request.method())
        {
            return None;
        }
        let mut is_verbose = false;
        for parameter in query.unwrap_or_default().split_terminator('&') {
            match parameter.split_once('=').unwrap_or((parameter, "")) {
                ("verbose", _) => is_verbose = true,
                ("exclude", name) => checks.retain(|check| *check != name),
                _ => return None,
            }
        }
        Some(Self { is_for_readiness, checks, is_verbose, is_single: !rest.is_empty() })
    }

    /// `routes` has the node's own `/livez` and `/readyz`.
    pub async fn answer(self, role: Arc<dyn Role>, routes: Router) -> Response {
        let passes = async |path| {
            let request = Request::get(path).body(Body::empty()).expect("the path is a constant");
            routes.clone().oneshot(request).await.is_ok_and(|response| response.status().is_success())
        };
        let (is_live, is_ready) = (passes("/livez").await, passes("/readyz").await);
        let is_readable = role.check_is_readable().is_ok() && (is_ready || role.as_proxy().is_none());
        let verdicts = Vec::from_iter(self.checks.iter().map(|check| match *check {
            "serializable_read" => is_live && (!self.is_for_readiness || is_readable),
            // A follower is ready while it is cut off, unless the probe asks for just this.
            "linearizable_read" => is_ready && (!self.is_single || role.is_serving()),
            "non_learner" => role.replica_status().is_none_or(|status| status.consensus.voting),
            // A node that finds damage repairs it, or stops.
            _ => true,
        }));
        let line = |(check, passes): (&&str, &bool)| match passes {
            true => format!("[+]{check} ok\n"),
            false => format!("[-]{check} failed: the plain /livez and /readyz give the reason\n"),
        };
        let lines = String::from_iter(self.checks.iter().zip(&verdicts).map(line));
        match verdicts.contains(&false) {
            true => (StatusCode::SERVICE_UNAVAILABLE, lines).into_response(),
            false => format!("{}ok\n", if self.is_verbose { &lines } else { "" }).into_response(),
        }
    }
}
