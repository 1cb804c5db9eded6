//! The client port: gRPC and HTTP on one socket, with TLS unless it is open.

mod connections;
mod metered;
mod tls;

use std::sync::Arc;

use axum::Router;
use axum::body::Body;
use axum::http::{Request, Uri};
use hyper::body::Incoming;
use hyper::service::service_fn;
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use hyper_util::server::conn::auto::Builder;
use quorumline_state::ServiceName;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;
use tower::ServiceExt;
use tracing::{debug, warn};

pub use self::connections::Meter;
use self::connections::{Connection, Connections};
use self::metered::{Inbound, Outbound};
pub use self::tls::Tls;
use super::Caller;
use super::appends::Writer;
use crate::limits::*;

#[derive(Clone)]
pub struct Port {
    router: Router,
    tls: Option<Arc<Tls>>,
    protocols: Arc<Builder<TokioExecutor>>,
    connections: Arc<Connections>,
    tasks: TaskTracker,
    shutdown: CancellationToken,
}

type Failure = Box<dyn std::error::Error + Send + Sync>;

/// The path picks the handler, and so says how the body will be read. A content type can lie.
pub fn is_grpc(uri: &Uri) -> bool {
    ["/quorumline.", "/grpc."].iter().any(|package| uri.path().starts_with(package))
}

impl Port {
    pub fn new(router: Router, tls: Option<Arc<Tls>>, shutdown: CancellationToken) -> Self {
        let mut protocols = Builder::new(TokioExecutor::new());
        protocols
            .http1()
            .timer(TokioTimer::new())
            .header_read_timeout(SILENCE_MAX)
            .max_buf_size(HEADERS_BYTES_MAX);
        protocols
            .http2()
            .timer(TokioTimer::new())
            .keep_alive_interval(SILENCE_MAX)
            .keep_alive_timeout(SILENCE_MAX)
            .max_header_list_size(HEADERS_BYTES_MAX as u32)
            .max_concurrent_streams(CONNECTION_STREAMS_MAX)
            .initial_stream_window_size(CONNECTION_WINDOW_BYTES)
            .initial_connection_window_size(CONNECTION_WINDOW_BYTES);
        let connections = Arc::new(Connections::new(CONNECTIONS_MAX, CONNECTIONS_BYTES_MAX));
        Self { router, tls, protocols: Arc::new(protocols), connections, tasks: TaskTracker::new(), shutdown }
    }

    /// Never returns.
    pub async fn accept(&self, listener: TcpListener) {
        loop {
            let (socket, address) = match listener.accept().await {
                Ok(accepted) => accepted,
                Err(error) => {
                    warn!(%error, "cannot accept a client");
                    tokio::time::sleep(HOUSEKEEPING_INTERVAL).await;
                    continue;
                }
            };
            let Some(connection) = self.connections.open() else { continue };
            let port = self.clone();
            self.tasks.spawn(async move {
                tokio::select! {
                    served = port.serve_socket(socket, &connection) => {
                        served.unwrap_or_else(|error| debug!(%address, %error, "a client's connection failed"));
                    }
                    () = connection.evicted() => debug!(%address, "closed a client's connection to make room"),
                    () = port.unused(&connection) => {}
                }
                connection.close();
            });
        }
    }

    /// Returns once every connection has ended, which `shutdown` asks them to.
    pub async fn drained(&self) {
        self.tasks.close();
        self.tasks.wait().await;
    }

    /// Returns if the connection still has not made a request when it has had long enough, or we stop.
    async fn unused(&self, connection: &Connection) {
        self.shutdown.run_until_cancelled(tokio::time::sleep(SILENCE_MAX)).await;
        if connection.was_used() {
            std::future::pending().await
        }
    }

    async fn serve_socket(&self, socket: TcpStream, connection: &Arc<Connection>) -> Result<(), Failure> {
        socket.set_nodelay(true)?;
        match &self.tls {
            None => {
                let anyone = (ServiceName::root(), Writer::Connection(connection.id));
                self.serve_requests(socket, Some(anyone), connection).await
            }
            Some(tls) => {
                let (stream, service) = tls.accept(socket).await?;
                let identity = service.map(|service| (service.clone(), Writer::Service(service)));
                self.serve_requests(stream, identity, connection).await
            }
        }
    }

    async fn serve_requests(
        &self,
        stream: impl AsyncRead + AsyncWrite + Send + Unpin + 'static,
        identity: Option<(ServiceName, Writer)>,
        connection: &Arc<Connection>,
    ) -> Result<(), Failure> {
        let (router, connection) = (self.router.clone(), connection.clone());
        let handler = service_fn(move |request: Request<Incoming>| {
            let meter = Arc::new(connection.start_request(identity.is_some()));
            let (mut head, body) = request.into_parts();
            let body = Body::new(Inbound::new(&head, body, meter.clone()));
            if let Some((service, writer)) = identity.clone() {
                head.extensions.insert(Caller { service, writer, meter: meter.clone() });
            }
            let responding = router.clone().oneshot(Request::from_parts(head, body));
            async { responding.await.map(|response| response.map(|body| Outbound::new(body, meter))) }
        });
        let mut serving = std::pin::pin!(self.protocols.serve_connection(TokioIo::new(stream), handler));
        if let Some(ended) = self.shutdown.run_until_cancelled(&mut serving).await {
            return ended;
        }
        serving.as_mut().graceful_shutdown();
        serving.await
    }
}
