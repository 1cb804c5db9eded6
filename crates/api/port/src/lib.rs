//! The client port: gRPC and HTTP on one socket, with TLS unless it is open. Followers may reach it over QUIC too.
//!
//! Everything that a caller can use up is charged to its [`Owner`], and is shared fairly between owners once
//! it runs short. How it is shared depends only on what kind of thing it is:
//!
//! | resource | when it runs short | see |
//! |---|---|---|
//! | connections and memory, which can be taken back | the owner with the most loses a connection | `connections` |
//! | threads, for which work can wait | no owner uses more than half, and owners take turns | `account` |
//! | subscriptions' memory, for which they can wait | no owner uses more than a third, and the rest wait in order | `account` |
//! | places for subscriptions, reads and forwarded appends | an owner that holds more than is free gets `BUSY` | [`Pool`] |
//!
//! [`door`] serves pipelines in rounds. `inbound`, `outbound`, `duplex`, `quic` and `meter` measure the memory, and `descriptors` the open files. The port knows nothing of what its routes do.

mod account;
mod admitted;
mod authority;
mod caller;
mod connections;
mod cork;
mod descriptors;
pub mod door;
mod duplex;
pub mod errors;
mod executor;
mod foreign;
mod fragments;
mod http2;
mod inbound;
pub mod limits;
mod meter;
mod outbound;
mod quic;
mod revoked;
mod shortcuts;
mod tls;
pub mod traffic;
mod turns;
mod unidentified;
mod unread;
mod verifier;

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use axum::body::Body;
use axum::http::{Request, Response};
use futures::future::BoxFuture;
use futures::{FutureExt, TryFutureExt};
use hyper::body::Incoming;
use hyper::service::service_fn;
use hyper_util::rt::{TokioIo, TokioTimer};
use quorumline_api::{Code, Error};
use quorumline_host::limits::{CONNECTIONS_BYTES_MAX, CONNECTIONS_MAX};
use quorumline_host::memory::Memory;
use quorumline_state::ServiceName;
use quorumline_transport::{Description, StreamListener};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, Interest};
use tokio::net::TcpListener;
use tokio::runtime::Handle;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;
use tracing::{debug, warn};

pub use self::account::{Account, Owner, Pool, Portion};
pub use self::admitted::IsOurCluster;
pub use self::caller::Caller;
pub use self::connections::{Charge, Occupancy};
use self::connections::{Connection, Connections};
use self::cork::Cork;
use self::descriptors::{Counted, Descriptors};
use self::door::{Door, Socket};
pub use self::duplex::{Closed, Duplex, Takeover};
pub use self::foreign::mapped_service;
pub use self::fragments::Fragmenter;
use self::http2::Failure;
pub use self::inbound::is_grpc;
use self::inbound::{Inbound, Source};
use self::meter::Meter;
use self::outbound::Outbound;
pub use self::outbound::Prepaid;
use self::shortcuts::Shortcuts;
pub use self::tls::Tls;
pub use self::turns::Turn;
use self::unidentified::Unidentified;
use crate::limits::{
    CONNECTION_OVERHEAD_BYTES, DESCRIPTORS_INTERVAL, HEADERS_BYTES_MAX, HOUSEKEEPING_INTERVAL, REFUSAL_TIME,
    SILENCE_MAX,
};
use crate::traffic::Traffic;

pub type Routes = Arc<dyn Fn(Request<Body>) -> BoxFuture<'static, Response<Body>> + Send + Sync>;

#[derive(Clone)]
pub struct Port {
    routes: Routes,
    door: Option<Arc<Door>>,
    tls: Option<Arc<Tls>>,
    connections: Arc<Connections>,
    descriptors: Descriptors,
    shortcuts: Shortcuts,
    traffic: Arc<Traffic>,
    tasks: TaskTracker,
    shutdown: CancellationToken,
}

/// Closes a connection even if its task is dropped. The table and the connection would otherwise keep each other, and the store, alive.
struct Closer(Arc<Connection>);

impl Drop for Closer {
    fn drop(&mut self) {
        self.0.close();
    }
}

impl Port {
    /// Needs a runtime.
    pub fn new(
        routes: Routes,
        door: Option<Arc<Door>>,
        tls: Option<Arc<Tls>>,
        traffic: Arc<Traffic>,
        shutdown: CancellationToken,
    ) -> Self {
        let threads = Handle::current().metrics().num_workers();
        let connections = Connections::new(CONNECTIONS_MAX, CONNECTIONS_BYTES_MAX, threads);
        let descriptors = Descriptors::default();
        connections.set_count_max(descriptors.connections_max(CONNECTIONS_MAX));
        let shortcuts = Shortcuts::default();
        Self {
            routes,
            door,
            tls,
            connections,
            descriptors,
            shortcuts,
            traffic,
            tasks: TaskTracker::new(),
            shutdown,
        }
    }

    /// Says how full the port is, whenever it is called. It does not keep the port's routes alive.
    pub fn gauge(&self) -> impl Fn() -> Occupancy + use<> {
        let connections = self.connections.clone();
        move || connections.occupancy()
    }

    /// Keeps the port within what the free memory and the free descriptors allow. Never returns.
    pub async fn follow(self, mut memory: Memory) {
        self.descriptors.warn_if_few(memory.connections_max());
        let mut count_at = Instant::now();
        loop {
            self.connections.set_bytes_max(memory.port_bytes());
            let _ = tokio::time::timeout_at(count_at, memory.changed()).await;
            if count_at <= Instant::now() {
                self.connections.set_count_max(self.descriptors.connections_max(memory.connections_max()));
                self.connections.count_interval();
                count_at = Instant::now() + DESCRIPTORS_INTERVAL;
            }
        }
    }

    /// Never returns.
    pub async fn accept(&self, listener: TcpListener) {
        loop {
            let counted = self.descriptors.take(self.connections.count_max()).await;
            let (socket, address) = match listener.accept().await {
                Ok(accepted) => accepted,
                Err(error) => {
                    warn!(%error, "cannot accept a client");
                    tokio::time::sleep(HOUSEKEEPING_INTERVAL).await;
                    continue;
                }
            };
            let (has_tls, shortcuts) = (self.tls.is_some(), self.shortcuts.clone());
            self.spawn(address, Some(counted), move |connection| async move {
                // When thousands connect at once, some give up before their turn. Skip their handshakes, or the next
                // ones would give up too.
                if has_tls && socket.ready(Interest::READABLE).await?.is_read_closed() {
                    return Err(io::ErrorKind::ConnectionAborted.into());
                }
                socket.set_nodelay(true).map(|()| shortcuts.wrap(Socket::new(socket), address, connection))
            });
        }
    }

    /// Takes followers' connections over QUIC too, until the result is dropped. From their first byte on they are
    /// treated as TCP's are. Needs a runtime.
    pub fn accept_quic(&self, address: SocketAddr) -> io::Result<StreamListener> {
        // They carry the log, which is heavy work.
        let (port, connections, runtime) =
            (Self { door: None, ..self.clone() }, self.connections.clone(), Handle::current());
        // A follower connects over TCP first, so a flood of strangers' handshakes cannot use up its budget.
        let payer = move |address| connections.service_at(address);
        StreamListener::start_shared(address, self.shortcuts.divert(), payer, move |address, handshake| {
            let _within = runtime.enter();
            port.spawn(address, None, |connection| quic::finish(handshake, connection));
        })
    }

    /// Enters a new connection in the table, and serves the socket that `open` makes of it.
    fn spawn<Opening, S>(
        &self,
        address: SocketAddr,
        descriptor: Option<Counted>,
        open: impl FnOnce(Arc<Connection>) -> Opening,
    ) where
        Opening: Future<Output = io::Result<S>> + Send + 'static,
        S: AsyncRead + AsyncWrite + Send + Unpin + 'static,
    {
        let (port, connection) = (self.clone(), self.connections.open(address.ip()));
        let opening = open(connection.clone());
        let closer = Closer(connection.clone());
        self.tasks.spawn(async move {
            let _buffers = connection.charge(CONNECTION_OVERHEAD_BYTES);
            let was_used = Arc::new(AtomicBool::new(false));
            let serving = async { port.serve_socket(opening.await?, &connection, &was_used).await };
            tokio::select! {
                served = connection.run(serving) => {
                    if let Some(Err(error)) = served {
                        debug!(%address, %error, "a client's connection failed");
                    }
                }
                () = port.unused(&was_used) => {}
            }
            drop(closer);
            drop(descriptor);
        });
    }

    /// Returns once every connection has ended, which `shutdown` asks them to.
    pub async fn drained(&self) {
        self.tasks.close();
        self.tasks.wait().await;
    }

    /// Returns if the connection still has not made a request when it has had long enough, or we stop.
    async fn unused(&self, was_used: &AtomicBool) {
        self.shutdown.run_until_cancelled(tokio::time::sleep(SILENCE_MAX)).await;
        if was_used.load(Relaxed) {
            std::future::pending().await
        }
    }

    async fn serve_socket(
        &self,
        socket: impl AsyncRead + AsyncWrite + Send + Unpin + 'static,
        connection: &Arc<Connection>,
        was_used: &Arc<AtomicBool>,
    ) -> Result<(), Failure> {
        match &self.tls {
            None => {
                let (owner, service) = (Owner::Connection(connection.id), Ok(ServiceName::root()));
                self.serve_requests(socket, owner, service, connection, was_used).await
            }
            Some(tls) => {
                let (stream, admission) = tls.accept(connection, socket).await?;
                let service = admission.as_ref().map_err(|reason| *reason).and_then(|it| it.service.clone());
                let shown = stream.get_ref().1.peer_certificates().and_then(<[_]>::first);
                if let (Err(Unidentified(reason)), Some(shown)) = (&service, shown) {
                    let holder = Description::of(shown).map(|it| it.holder()).unwrap_or_default();
                    self.traffic.tally(None).count_error(&Error::new(Code::Denied, *reason));
                    self.traffic.refusals.log(&holder, reason);
                }
                let owner = service.clone().map_or(Owner::Anonymous, Owner::Service);
                connection.identify(&owner);
                if connection.is_one_too_many() {
                    let refusing =
                        self.serve_requests(stream, owner, Err(Unidentified::CROWDED), connection, was_used);
                    return tokio::time::timeout(REFUSAL_TIME, Box::pin(refusing)).await?;
                }
                let withdrawn = admission.as_ref().map(|it| it.withdrawn.clone()).unwrap_or_default();
                let retired = admission.as_ref().map(|it| it.retired.clone()).unwrap_or_default();
                // To be retired is, for this connection alone, as if the port were shutting down.
                let port = Self { shutdown: self.shutdown.child_token(), ..self.clone() };
                let ending = async {
                    // Our libraries move by themselves, as soon as they have new files.
                    if withdrawn.run_until_cancelled(retired.cancelled()).await.is_some()
                        && !connection.key.get().is_some_and(|key| key.is_renewable.load(Relaxed))
                    {
                        port.shutdown.cancel();
                    }
                    withdrawn.cancelled().await
                };
                tokio::select! {
                    served = port.serve_requests(stream, owner, service, connection, was_used) => served,
                    () = ending => Ok(()),
                }
            }
        }
    }

    async fn serve_requests(
        &self,
        mut stream: impl AsyncRead + AsyncWrite + Send + Unpin + 'static,
        owner: Owner,
        service: Result<ServiceName, Unidentified>,
        connection: &Arc<Connection>,
        was_used: &Arc<AtomicBool>,
    ) -> Result<(), Failure> {
        let tally = self.traffic.tally(service.as_ref().ok());
        let _open = tally.count_connection();
        let opening = http2::read_opening(&mut stream).await?;
        let (inbound, cork) =
            (Arc::new(Inbound::new(connection.clone())), Cork::new(stream, connection.clone()));
        let shared =
            (self.routes.clone(), connection.clone(), was_used.clone(), inbound.clone(), cork.clone());
        let handle = move |request: Request<Source>| {
            let (routes, connection, was_used, inbound, cork) = &shared;
            if !was_used.swap(true, Relaxed) {
                connection.identify(&owner);
            }
            let (mut head, body) = request.into_parts();
            cork.handle_request(head.version);
            let meter = Meter::new(connection, &head);
            let body = inbound.body(&head.uri, body, meter.clone());
            match service.clone() {
                Ok(service) => {
                    _ = head.extensions.insert(Caller {
                        service,
                        account: connection.account(),
                        meter: meter.clone(),
                        tally: tally.clone(),
                        forwarded_keys: Vec::new(),
                        forwarded_keys_charge: None,
                        is_clean_up: false,
                        gone: None,
                    })
                }
                Err(reason) => _ = head.extensions.insert(reason),
            }
            let responding = routes(Request::from_parts(head, body));
            responding.map(|response| Outbound::respond(response, meter))
        };
        let is_http2 = opening == http2::PREFACE;
        let socket = tokio::io::join(
            authority::Mending::new(io::Cursor::new(opening).chain(cork.clone()), is_http2),
            cork.clone(),
        );
        if is_http2 {
            let (executor, shutdown) = (inbound.executor.clone(), self.shutdown.clone());
            let serving = async move {
                // Box the future, or each layer of `async` around it would reserve space for it.
                let serving = Box::pin(http2::serve(socket, &inbound, &shutdown, SILENCE_MAX, handle));
                inbound.executor.drive(cork.drive(serving)).await
            };
            return match &self.door {
                Some(door) => door.host(serving, executor.may_wait.clone()).await,
                None => serving.await,
            };
        }
        let handler =
            service_fn(|request: Request<Incoming>| handle(request.map(Source::Http1)).never_error());
        let serving = hyper::server::conn::http1::Builder::new()
            .timer(TokioTimer::new())
            .header_read_timeout(SILENCE_MAX)
            .max_buf_size(HEADERS_BYTES_MAX)
            .serve_connection(TokioIo::new(socket), handler);
        let mut serving = std::pin::pin!(serving);
        if let Some(ended) = self.shutdown.run_until_cancelled(cork.drive(serving.as_mut().err_into())).await
        {
            return ended;
        }
        serving.as_mut().graceful_shutdown();
        cork.drive(serving.err_into()).await
    }
}
