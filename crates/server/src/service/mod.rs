//! What clients call.
//!
//! ```text
//!  port ─▶ access ─┬─▶ grpc ─┬─ pipeline ─┬─▶ appends ─▶ lane      waiters ◀─ apply thread
//!                  └─▶ http ─┴────────────┴─▶ reads ───▶ barrier, then the Store
//! ```
//!
//! `grpc` and `http` only translate: each operation is written once, as a method of [`Service`] over
//! the API's messages. No call has a fixed deadline of the replica's making, so a slow network costs
//! only time. What calls can hold is bounded instead: see `quorumline_flow::Admission` and `port`.

mod access;
mod appends;
mod barrier;
mod errors;
mod expiry;
mod grpc;
mod http;
mod pipeline;
mod port;
mod quotas;
mod reads;
mod role;

use std::ops::Deref;
use std::sync::Arc;

use anyhow::Result;
use axum::middleware::map_request_with_state;
use parking_lot::Mutex;
use quorumline_api::Error;
use quorumline_client::limits::OPEN_BYTES_MAX;
use quorumline_state::Machine;
use tokio::net::TcpListener;
use tokio::sync::Semaphore;
use tokio::task::JoinSet;
use tokio_util::sync::CancellationToken;

use self::appends::OwnIdentity;
pub use self::appends::Waiters;
use self::barrier::Barriers;
use self::http::Hosts;
pub use self::http::NoInput;
pub use self::port::Caller;
pub use self::port::Tls;
use self::port::{Pool, Port};
use self::reads::Feeds;
pub use self::role::Role;
use crate::engine::Listener;
use crate::limits::{OPEN_READS_MAX, STORE_READS_MAX};

#[derive(Clone)]
pub struct Service(Arc<Shared>);

pub struct Shared {
    role: Role,
    waiters: Arc<Waiters>,
    barriers: Barriers,
    feeds: Feeds,
    own_identity: Mutex<OwnIdentity>,
    /// Places for open reads. Linearizable ones pile up while the replica is cut off, which is just when stale
    /// ones matter most, so each kind has its own.
    stale_reads: Pool,
    linearizable_reads: Pool,
    forwarded_bytes: Pool,
    store_reads: Arc<Semaphore>,
    /// `None` on an open port.
    tls: Option<Arc<Tls>>,
    shutdown: CancellationToken,
}

impl Deref for Service {
    type Target = Shared;

    fn deref(&self) -> &Shared {
        &self.0
    }
}

impl Service {
    pub fn new(role: Role, waiters: Arc<Waiters>, tls: Option<Tls>) -> Self {
        waiters.handle_position(role.store().head().position);
        Self(Arc::new(Shared {
            role,
            waiters,
            barriers: Barriers::default(),
            feeds: Feeds::default(),
            own_identity: Mutex::default(),
            stale_reads: Pool::new(OPEN_READS_MAX),
            linearizable_reads: Pool::new(OPEN_READS_MAX),
            forwarded_bytes: Pool::new(OPEN_BYTES_MAX),
            store_reads: Arc::new(Semaphore::new(STORE_READS_MAX)),
            tls: tls.map(Arc::new),
            shutdown: CancellationToken::new(),
        }))
    }

    /// Serves its own routes and `more` until `stop` is cancelled and the open calls are answered.
    pub async fn serve(
        &self,
        listener: TcpListener,
        more: axum::Router,
        hosts: &[String],
        stop: CancellationToken,
    ) -> Result<()> {
        let (grpc, health) = grpc::router(self);
        let hosts = if self.tls.is_some() { Hosts::Any } else { Hosts::Only(hosts.into()) };
        let router = http::router(self).merge(grpc).merge(more);
        let router = router.layer(map_request_with_state(hosts, http::refuse_web_pages));
        let port = Port::new(router, self.tls.clone(), self.shutdown.clone());

        let mut tasks = JoinSet::new();
        let service = || self.clone();
        if let Role::Replica(engine) = &self.role {
            tasks.spawn(service().run_expiry(engine.clone()));
            tasks.spawn(service().run_space(engine.clone()));
        }
        tasks.spawn(service().run_barriers());
        tasks.spawn(service().run_feeds());
        tasks.spawn(service().run_health(health));
        if let Some(tls) = &self.tls {
            tasks.spawn(tls.clone().run_reload());
        }

        stop.run_until_cancelled(port.accept(listener)).await;
        self.shutdown.cancel();
        port.drained().await;
        Ok(())
    }

    fn with_machine<T>(&self, look: impl FnOnce(&Machine) -> T) -> Result<T, Error> {
        self.role.store().with_machine(look).map_err(|error| errors::unreadable(error.into()))
    }
}
