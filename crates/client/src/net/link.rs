//! Keeps one pipeline open to one replica, except while the router lets that replica rest.
//!
//! While a follower or a heavy subscription wants it, it also keeps a second connection over QUIC, for the log alone.
//! The calls stay on the first, where they never wait behind the log's lost packets, and which takes a
//! [shortcut](quorumline_shortcut) if the replica is distant. The log returns there whenever QUIC does not get through.

use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering::Relaxed},
};
use std::{convert::Infallible, error::Error, io, net::SocketAddr, time::Duration};

use parking_lot::Mutex;
use prost::Message;
use quorumline_api::limits::MESSAGE_BYTES_MAX;
use quorumline_api::log_client::LogClient;
use quorumline_api::{Mark, PipelineResponse, SUCCESSION_HEADER};
use quorumline_transport::QuicStream;
use rand::seq::SliceRandom;
use tokio::{
    net::TcpStream,
    sync::{Notify, mpsc, watch},
    task::JoinSet,
    time::{Instant, sleep, sleep_until, timeout, timeout_at},
};
use tokio_stream::wrappers::UnboundedReceiverStream;
use tonic::{Streaming, metadata::MetadataValue, transport::Channel};

use super::endpoint::{AnyError, Endpoint, Socket};
use super::fragments::Fragments;
use super::gate::AnyGate;
use super::history::History;
use super::inbox::Inbox;
use super::input::{Connection, Input};
use super::listener::Listener;
use super::splice::{Pipe, splice};
use super::trust::WhileTrusted;
use crate::Source;
use crate::limits::{
    CONNECTION_PATIENCE, CROWDED_PAUSE_MAX, HURRY_GAP_MIN, HURRY_GAP_PER_ATTEMPT, HURRY_PATIENCE, KNOCK_POLL,
    KNOCK_RESENT, REDIAL, STRANDED_PAUSE_MAX, backoff,
};

/// A new connection, the responses that its pipe does not take, and a sender that closes when the connection is dropped.
type Opened = (Connection, Streaming<PipelineResponse>, mpsc::Sender<()>);

/// A connection that was opened in a hurry, its peer, and the endpoint as of then.
type Fresh = Box<((Opened, SocketAddr), watch::Receiver<Endpoint>)>;

#[derive(Clone)]
pub struct Link {
    pub replica: usize,
    pub endpoint: watch::Receiver<Endpoint>,
    /// Until when a connection over QUIC is wanted. `None` is for ever.
    pub quic_until: watch::Receiver<Option<Instant>>,
    pub is_resting: watch::Receiver<bool>,
    /// Told to dial beside whatever it is waiting for.
    pub hurried: Arc<Notify>,
    /// The address that was last reached, and where it led.
    pub last_peer: Arc<Mutex<Option<(String, SocketAddr)>>>,
    pub history: History,
    pub gate: AnyGate,
    /// The favourite among all links.
    pub source: Arc<Mutex<Option<Source>>>,
    pub driver: Inbox,
}

impl Link {
    fn address(&self) -> String {
        self.endpoint.borrow().address().into()
    }

    pub async fn run(self) {
        let mut fresh = None;
        loop {
            fresh = tokio::select! {
                never = self.keep_connected(fresh) => match never {},
                fresh = self.overtake() => Some(fresh),
            };
            let reason = "it fell silent".into();
            self.driver.deliver(Input::Disconnected { replica: self.replica, reason });
        }
    }

    /// Dials whenever it is [hurried](crate::hurry), until a handshake is answered while no other connection serves.
    async fn overtake(&self) -> Fresh {
        loop {
            let fresh = match self.knock().await {
                Some(socket) => Box::pin(self.open_in_a_hurry(socket)).await,
                None => {
                    self.wait_out_the_silence().await;
                    None
                }
            };
            // Takes a wish that has come meanwhile, and is out of date.
            std::pin::pin!(self.hurried.notified()).enable();
            if let Some(fresh) = fresh.filter(|_| !self.is_served()) {
                return fresh;
            }
        }
    }

    async fn wait_out_the_silence(&self) {
        while !self.is_served() {
            sleep(KNOCK_POLL).await;
        }
    }

    async fn open_in_a_hurry(&self, socket: TcpStream) -> Option<Fresh> {
        let mut endpoints = self.endpoint.clone();
        let endpoint = endpoints.borrow_and_update().clone();
        if socket.peer_addr().ok() != self.peer() {
            return None;
        }
        let opened = timeout(HURRY_PATIENCE, self.open_tcp(endpoint, socket)).await.ok()?.ok()?;
        Some(Box::new((opened, endpoints)))
    }

    /// Opens a bare socket whenever it is hurried, until one is accepted. Returns that one only if packets were lost before.
    async fn knock(&self) -> Option<TcpStream> {
        let (mut knocks, mut next_at, mut has_knocked) = (JoinSet::new(), Instant::now(), false);
        loop {
            let hurried = async {
                sleep_until(next_at).await;
                self.hurried.notified().await;
            };
            tokio::select! {
                () = hurried => if let Some(peer) = self.peer() {
                    let (began, is_repeated) = (Instant::now(), std::mem::replace(&mut has_knocked, true));
                    knocks.spawn(timeout(HURRY_PATIENCE, async move {
                        let socket = TcpStream::connect(peer).await?;
                        io::Result::Ok((is_repeated || began.elapsed() >= KNOCK_RESENT).then_some(socket))
                    }));
                    next_at = began + HURRY_GAP_MIN.max(HURRY_GAP_PER_ATTEMPT * knocks.len() as u32);
                },
                Some(knock) = knocks.join_next() => if let Ok(Ok(Ok(socket))) = knock {
                    return socket;
                },
            }
        }
    }

    /// It looks up no name, since the name server may be silent too, and each lookup would keep a thread.
    fn peer(&self) -> Option<SocketAddr> {
        let address = self.address();
        let last = self.last_peer.lock().clone().filter(|(reached, _)| *reached == address);
        last.map(|(_, peer)| peer).or_else(|| address.parse().ok())
    }

    fn is_served(&self) -> bool {
        self.source.lock().is_some_and(|it| it.serving)
    }

    async fn keep_connected(&self, mut fresh: Option<Fresh>) -> Infallible {
        let (mut failures, mut patience) = (0, CONNECTION_PATIENCE);
        loop {
            _ = self.is_resting.clone().wait_for(|is_resting| !is_resting).await;
            let (began, mut pause) = (Instant::now(), Duration::ZERO);
            // Box this future, so that a resting link reserves no memory for it.
            if let Err(error) = Box::pin(self.connect_and_listen(fresh.take(), &mut patience)).await {
                pause = error.downcast_ref().map_or(pause, crowded_pause);
                let reason = root_cause(&*error);
                tracing::debug!(address = self.address(), reason, "no connection");
                let (replica, is_refusal) = (self.replica, is_refusal(&*error, &reason));
                let input = if is_refusal {
                    Input::Refused { replica, reason }
                } else if error.downcast_ref().is_some_and(is_unavailable) {
                    Input::Unready { replica, reason }
                } else {
                    Input::Disconnected { replica, reason }
                };
                self.driver.deliver(input);
            }
            failures = if began.elapsed() > CONNECTION_PATIENCE { 0 } else { failures + 1 };
            sleep(pause.max(backoff(failures)).mul_f64(rand::random_range(0.5..1.5))).await;
        }
    }

    /// Returns `Ok` if it was the driver that hung up.
    async fn connect_and_listen(
        &self,
        fresh: Option<Fresh>,
        patience: &mut Duration,
    ) -> Result<(), AnyError> {
        let (mut opened, mut endpoints) = match fresh {
            Some(fresh) => *fresh,
            None => {
                let mut endpoints = self.endpoint.clone();
                (self.connect(&mut endpoints, patience).await?, endpoints)
            }
        };
        loop {
            let ((connection, mut responses, held), peer) = opened;
            let pipe = connection.pipe.clone().expect("it is over TCP");
            let quic = self.keep_quic(peer, endpoints.borrow().clone(), connection.heartbeat.cluster);
            let (cluster, is_serving) =
                (connection.heartbeat.cluster, Arc::new(AtomicBool::new(connection.heartbeat.serving)));
            self.driver.deliver(Input::Connected { replica: self.replica, connection: connection.into() });
            let listener = Listener::start(
                self.replica,
                pipe,
                self.history.clone(),
                is_serving.clone(),
                self.driver.clone(),
            );
            let (next, reason) = tokio::select! {
                status = listener.failed() => return Err(status.into()),
                end = responses.message() => return Err(end.map_or_else(Into::into, |_| "it closed the connection".into())),
                never = quic => match never {},
                () = held.closed() => return Ok(()),
                Some(renewed) = self.renew(&mut endpoints, patience) => (renewed, "it has new credentials, or a new address"),
                other = self.find_serving(cluster, &is_serving) => (other, "another replica serves at this address"),
            };
            opened = next;
            let reason = reason.into();
            self.driver.deliver(Input::Disconnected { replica: self.replica, reason });
        }
    }

    /// An address may be a load balancer's, or a name of several replicas. So while neither this connection nor any other
    /// serves, it tries new ones, until one leads to a replica that does.
    async fn find_serving(&self, cluster: u64, is_serving: &AtomicBool) -> (Opened, SocketAddr) {
        let is_stranded = || !is_serving.load(Relaxed) && !self.is_served();
        let mut pause = REDIAL;
        loop {
            sleep(pause.mul_f64(rand::random_range(0.5..1.5))).await;
            if !is_stranded() {
                pause = REDIAL;
                continue;
            }
            let endpoint = self.endpoint.borrow().clone();
            let attempt = async { self.open_tcp(endpoint.clone(), dial(endpoint.address()).await?).await };
            if let Ok(Ok(opened)) = timeout(CONNECTION_PATIENCE, attempt).await {
                let ((Connection { heartbeat, .. }, ..), _) = &opened;
                if heartbeat.serving && heartbeat.cluster == cluster && is_stranded() {
                    return opened;
                }
            }
            pause = STRANDED_PAUSE_MAX.min(2 * pause);
        }
    }

    /// Waits for new credentials or a new address, and then until the replica accepts them.
    async fn renew(
        &self,
        endpoints: &mut watch::Receiver<Endpoint>,
        patience: &mut Duration,
    ) -> Option<(Opened, SocketAddr)> {
        endpoints.changed().await.ok()?;
        loop {
            match self.connect(endpoints, patience).await {
                Ok(opened) => return Some(opened),
                Err(error) => {
                    let reason = root_cause(&*error);
                    tracing::warn!(
                        address = self.address(),
                        reason,
                        "cannot connect with the new credentials or address"
                    );
                }
            }
            sleep(REDIAL).await;
        }
    }

    async fn connect(
        &self,
        endpoints: &mut watch::Receiver<Endpoint>,
        patience: &mut Duration,
    ) -> Result<(Opened, SocketAddr), AnyError> {
        let endpoint = endpoints.borrow_and_update().clone();
        let socket = dial(endpoint.address()).await?;
        let opened = tokio::select! {
            opened = timeout(*patience, self.open_tcp(endpoint.clone(), socket)) => opened,
            opened = self.open_afresh(endpoint), if *patience > CONNECTION_PATIENCE => Ok(Ok(opened)),
        };
        let Ok(opened) = opened else {
            // Double the timeout, since the network may merely be slow and no fixed limit would suit it.
            *patience = patience.saturating_mul(2);
            return Err("no answer to the handshake".into());
        };
        opened.inspect(|_| *patience = CONNECTION_PATIENCE)
    }

    /// Makes short attempts beside a long one, which may have begun in an outage that has ended since.
    async fn open_afresh(&self, endpoint: Endpoint) -> (Opened, SocketAddr) {
        let mut next_at = Instant::now() + CONNECTION_PATIENCE;
        loop {
            sleep_until(next_at).await;
            next_at = Instant::now() + CONNECTION_PATIENCE;
            let attempt = async { self.open_tcp(endpoint.clone(), dial(endpoint.address()).await?).await };
            if let Ok(Ok(opened)) = timeout_at(next_at, attempt).await {
                return opened;
            }
        }
    }

    async fn open_tcp(
        &self,
        endpoint: Endpoint,
        socket: TcpStream,
    ) -> Result<(Opened, SocketAddr), AnyError> {
        socket.set_nodelay(true)?;
        let peer = socket.peer_addr()?;
        *self.last_peer.lock() = Some((endpoint.address().into(), peer));
        let (socket, shortcut) = quorumline_shortcut::Stream::of_client(socket)?;
        let (rest, pipe) = splice(self.secure(&endpoint, socket).await?);
        let mut opened = self.open(endpoint.channel_over(rest).await?, Some(pipe)).await?;
        opened.0.shortcut = Some(shortcut);
        Ok((opened, peer))
    }

    async fn keep_quic(&self, peer: SocketAddr, endpoint: Endpoint, cluster: u64) -> Infallible {
        let mut wish = self.quic_until.clone();
        loop {
            if wish.wait_for(|until| until.is_none_or(|until| until > Instant::now())).await.is_err() {
                return std::future::pending().await;
            }
            tokio::select! {
                never = self.dial_quic(peer, &endpoint, cluster) => match never {},
                () = self.until_quic_is_unwanted() => self.report_quic(None),
            }
        }
    }

    async fn until_quic_is_unwanted(&self) {
        loop {
            let until = *self.quic_until.borrow();
            match until {
                None => std::future::pending().await,
                Some(until) if until > Instant::now() => sleep_until(until).await,
                Some(_) => return,
            }
        }
    }

    fn report_quic(&self, channel: Option<Channel>) {
        self.driver.deliver(Input::Quic { replica: self.replica, channel });
    }

    async fn dial_quic(&self, peer: SocketAddr, endpoint: &Endpoint, cluster: u64) -> Infallible {
        loop {
            // Its pipeline carries no calls. It shows that the replica has accepted us, and later that it has gone.
            let opening = async {
                let socket = self.secure(endpoint, QuicStream::connect(peer).await?).await?;
                self.open(endpoint.channel_over(socket).await?, None).await
            };
            match opening.await {
                Ok((connection, mut responses, _)) if self.is_of(cluster, &connection) => {
                    self.report_quic(Some(connection.channel.clone()));
                    while let Ok(Some(_)) = responses.message().await {}
                    self.report_quic(None);
                }
                Ok(_) => {
                    tracing::warn!(address = self.address(), "another cluster answers UDP at this address")
                }
                Err(error) => {
                    tracing::debug!(
                        address = self.address(),
                        reason = root_cause(&*error),
                        "no connection over QUIC"
                    );
                }
            }
            sleep(REDIAL).await;
        }
    }

    fn is_of(&self, cluster: u64, Connection { heartbeat, succession, .. }: &Connection) -> bool {
        heartbeat.cluster == cluster && self.gate.iter().all(|gate| gate.admit(cluster, succession).is_ok())
    }

    async fn secure(&self, endpoint: &Endpoint, socket: impl Socket) -> Result<Box<dyn Socket>, AnyError> {
        endpoint.secure(WhileTrusted::new(socket, endpoint.clone(), self.endpoint.clone())).await
    }

    async fn open(&self, channel: Channel, pipe: Option<Pipe>) -> Result<Opened, AnyError> {
        let (began, piped) = (Instant::now(), pipe.as_ref().map(Pipe::next));
        let (_requests, queue) = mpsc::unbounded_channel();
        let mut request = Fragments::request(UnboundedReceiverStream::new(queue));
        if let Some(mark) = self.history.mark() {
            request.metadata_mut().insert_bin(Mark::HEADER, MetadataValue::from_bytes(&mark.encode_to_vec()));
        }
        if let Some(gate) = &self.gate {
            request.metadata_mut().insert_bin(SUCCESSION_HEADER, MetadataValue::from_bytes(&gate.ours()));
        }
        let (headers, mut responses, _) = log(channel.clone()).pipeline(request).await?.into_parts();
        let succession = headers.get_bin(SUCCESSION_HEADER).map(|it| it.to_bytes()).transpose()?;
        let PipelineResponse { pulse: heartbeat, members, shortcut_token, lost, .. } = tokio::select! {
            biased;
            Some(first) = async { Some(piped?.await) } => first?,
            first = responses.message() => first?.unwrap_or_default(),
        };
        let heartbeat = heartbeat.ok_or("it sent no pulse")?;
        let (held, _held) = mpsc::channel(1);
        Ok((
            Connection {
                pipe,
                _requests,
                channel,
                early_quic: None,
                round_trip: began.elapsed(),
                heartbeat,
                members,
                lost,
                succession: succession.unwrap_or_default(),
                shortcut: None,
                shortcut_token,
                _held,
            },
            responses,
            held,
        ))
    }
}

pub fn log(channel: Channel) -> LogClient<Channel> {
    LogClient::new(channel).max_decoding_message_size(MESSAGE_BYTES_MAX)
}

/// The first attempt is never cut short, for a slow network. Fresh ones run beside it, because after a
/// long outage the kernel's back-off would leave it waiting for a minute.
async fn dial(address: &str) -> io::Result<TcpStream> {
    let fresh = async {
        sleep(REDIAL).await;
        loop {
            let found = resolve(address).await?;
            if let Ok(result) = timeout(REDIAL, TcpStream::connect(&found[..])).await {
                return result;
            }
        }
    };
    tokio::select! {
        result = async { TcpStream::connect(&resolve(address).await?[..]).await } => result,
        result = fresh => result,
    }
}

/// A lookup cannot be cancelled, so it gets a thread of its own. On the runtime's few it would hold up a follower's reads,
/// and a program's exit.
async fn resolve(address: &str) -> io::Result<Vec<SocketAddr>> {
    if let Ok(address) = address.parse() {
        return Ok(vec![address]);
    }
    let ((found, answer), address) = (tokio::sync::oneshot::channel(), address.to_owned());
    let look_up = move || found.send(std::net::ToSocketAddrs::to_socket_addrs(&address).map(Vec::from_iter));
    std::thread::Builder::new().name("lookup".into()).spawn(look_up)?;
    let mut found = answer.await.map_err(io::Error::other)??;
    // In a fixed order, a first address that is silent or cannot commit would hide the others.
    found.shuffle(&mut rand::rng());
    Ok(found)
}

/// Only a node that has no room for the connection refuses a pipeline and names a pause.
fn crowded_pause(refusal: &tonic::Status) -> Duration {
    let asked_ms = quorumline_api::Error::from(refusal.clone()).retry_after_ms;
    Duration::from_millis(asked_ms.into()).min(CROWDED_PAUSE_MAX)
}

/// Whether the node itself has said so. A connection that breaks has another code.
fn is_unavailable(status: &tonic::Status) -> bool {
    quorumline_api::Error::from(status.clone()).code() == quorumline_api::Code::Unavailable
}

/// A restored cluster has a new authority, unless it keeps the old one. Only the text of TLS's error comes through gRPC's layers.
fn is_refusal(error: &(dyn Error + 'static), root_cause: &str) -> bool {
    let refusal = error.downcast_ref::<tonic::Status>().cloned().map(quorumline_api::Error::from);
    refusal.is_some_and(|refusal| refusal.other_history) || root_cause.contains("UnknownIssuer")
}

fn root_cause(mut error: &(dyn Error + 'static)) -> String {
    while let Some(source) = error.source() {
        error = source;
    }
    error.downcast_ref::<tonic::Status>().map_or_else(|| error.to_string(), |status| status.message().into())
}
