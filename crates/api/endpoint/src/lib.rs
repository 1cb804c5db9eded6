//! Puts the service's routes on a client port, and runs its background tasks.

mod etcd;
pub mod limits;
mod probes;
mod stale;

use std::sync::Arc;

use axum::Router;
use axum::response::IntoResponse;
use futures::FutureExt;
use quorumline_grpc as grpc;
use quorumline_host::memory::Memory;
use quorumline_http::{self as http, Hosts};
use quorumline_port::door::{Door, Running};
use quorumline_port::limits::DOOR_ROUND_MAX;
use quorumline_port::{Port, Tls};
use quorumline_service::Service;
use tokio::net::TcpListener;
use tokio::task::JoinSet;
use tokio_util::sync::CancellationToken;
use tower::ServiceExt;
use tracing::warn;

pub use self::etcd::routes as etcd_routes;
pub use self::stale::StaleRanges;

/// Where clients reach the service.
pub struct Endpoint {
    pub listener: TcpListener,
    /// `None` for an open port.
    pub tls: Option<Tls>,
    /// The names under which an open port answers HTTP.
    pub hosts: Vec<String>,
    pub memory: Memory,
    /// Only at a follower.
    pub stale_ranges: Option<StaleRanges>,
}

fn start_door(service: &Service) -> Option<(Arc<Door>, Running)> {
    let started = Door::start(service.appends.lane.clone()?, DOOR_ROUND_MAX);
    started
        .inspect_err(
            |error| warn!(%error, "cannot start the door's thread, so calls cost more processor time"),
        )
        .ok()
}

/// Serves the API and the role's own routes, until `stop` is cancelled and the open calls are answered.
pub async fn serve(service: Arc<Service>, endpoint: Endpoint, role_routes: Router, stop: CancellationToken) {
    let tls = endpoint.tls.map(Arc::new);
    let hosts = if tls.is_some() { Hosts::Any } else { Hosts::Only(endpoint.hosts.into()) };
    let (grpc, health) = grpc::router(&service);
    let (etcd_methods, etcd_rest) = etcd::routes(&service, tls.is_some(), endpoint.stale_ranges);
    let router = http::router(&service).merge(grpc).merge(etcd_rest).merge(role_routes).with_state(());
    let role = service.role.clone();
    let routes =
        move |request| match (http::refuse_web_pages(&hosts, &request), etcd_methods.handler(&request)) {
            (Err(refusal), _) => std::future::ready(refusal.into_response()).boxed(),
            (Ok(()), Some(handler)) => handler(request),
            (Ok(()), None) if let Some(probe) = probes::Probe::of(&request) => {
                probe.answer(role.clone(), router.clone()).boxed()
            }
            (Ok(()), None) => router.clone().oneshot(request).map(IntoResponse::into_response).boxed(),
        };
    let (door, _door_thread) = start_door(&service).unzip();
    let port = Port::new(
        Arc::new(routes),
        door,
        tls.clone(),
        service.usage.traffic.clone(),
        service.shutdown.clone(),
    );
    service.usage.watch(&port);

    // Dropping the set ends its tasks.
    let mut tasks = JoinSet::new();
    tasks.spawn(port.clone().follow(endpoint.memory));
    tasks.spawn(service.barriers.clone().run());
    tasks.spawn(service.subscriptions.clone().run());
    let observed = service.clone();
    tasks.spawn(async move { observed.usage.run(&*observed.role).await });
    tasks.spawn(grpc::report_health(service.role.clone(), health));
    if let Some(tls) = tls {
        tasks.spawn(tls.run_reload());
    }

    let quic = endpoint.listener.local_addr().and_then(|address| port.accept_quic(address));
    if let Err(error) = &quic {
        warn!(%error, "cannot open UDP at the client port's address, so followers are fed over TCP, which packet loss slows; give peers and clients different ports");
    }
    stop.run_until_cancelled(port.accept(endpoint.listener)).await;
    service.shutdown.cancel();
    port.drained().await;
    service.detached.close();
    service.detached.wait().await;
}
