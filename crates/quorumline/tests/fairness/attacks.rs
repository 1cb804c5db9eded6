//! What a hostile caller does to a client port, in raw HTTP/2 so that no client library holds it back.

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use anyhow::Result;
use bytes::Bytes;
use futures::future::{join_all, poll_fn};
use h2::SendStream;
use h2::client::{ResponseFuture, SendRequest};
use prost::Message;
use quorumline_api::call::Request;
use quorumline_api::{AppendRequest, Call, Condition, Consistency, GetRequest, ListRequest, PipelineRequest};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use tokio::net::TcpStream;
use tokio::runtime::Runtime;
use tokio_rustls::TlsConnector;
use tonic_reflection::pb::v1::ServerReflectionRequest;
use tonic_reflection::pb::v1::server_reflection_request::MessageRequest;

use crate::harness::eventually;

const PIPELINE: &str = "quorumline.v1.Log/Pipeline";

#[derive(Clone, Copy, Debug)]
pub enum Attack {
    /// Without a certificate: fills the receive window of reflection streams, and reads no response.
    UnreadReflection,
    /// Without a certificate: opens streams and sends nothing, each connection holding less than one large put.
    IdleStreams,
    /// With no rights: more connections than the port takes, each with an open stream.
    BusyConnections,
    /// With no rights: stale reads that wait for a position which will never come.
    UnreachablePositions,
    /// With the right to read: asks for listings much faster than they can be made, and reads none.
    PipelinedListings,
    /// With the right to write: keeps far more appends under way than a follower can hold.
    ManyAppends,
}

/// The attack goes on until this is dropped. It has its own threads, so it delays the test only through the port.
pub struct Ongoing(Option<Runtime>);

impl Ongoing {
    pub fn new() -> Self {
        Self(Some(
            tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build().unwrap(),
        ))
    }

    pub fn spawn(&self, work: impl Future<Output = ()> + Send + 'static) {
        self.0.as_ref().unwrap().spawn(work);
    }
}

impl Drop for Ongoing {
    fn drop(&mut self) {
        self.0.take().unwrap().shutdown_background();
    }
}

impl Attack {
    /// Returns once every one of its connections has done its part or been closed. Closed ones are opened again.
    pub async fn start(self, cluster_dir: &Path, address: &str) -> Ongoing {
        let (service, connections) = match self {
            Self::UnreadReflection => (None, 200),
            Self::IdleStreams => (None, 2000),
            Self::BusyConnections => (Some("nobody"), 4200),
            Self::UnreachablePositions => (Some("nobody"), 24),
            Self::PipelinedListings => (Some("greedy"), 64),
            Self::ManyAppends => (Some("greedy"), 4),
        };
        let (ongoing, tls) = (Ongoing::new(), connector(cluster_dir, service));
        let started = Arc::new(AtomicUsize::new(0));
        for _ in 0..connections {
            let (tls, address, started) = (tls.clone(), address.to_owned(), started.clone());
            ongoing.spawn(async move {
                let once = std::sync::Once::new();
                let report = || once.call_once(|| _ = started.fetch_add(1, Relaxed));
                loop {
                    _ = self.use_connection(&tls, &address, &report).await;
                    report();
                    tokio::time::sleep(Duration::from_millis(200)).await;
                }
            });
        }
        eventually("the attack is under way", async || (started.load(Relaxed) == connections).then_some(()))
            .await;
        ongoing
    }

    /// Returns when the port closes the connection.
    async fn use_connection(self, tls: &TlsConnector, address: &str, report: &impl Fn()) -> Result<()> {
        let host = address.split_once(':').unwrap().0.to_owned();
        let stream = tls.connect(host.try_into()?, TcpStream::connect(address).await?).await?;
        let (requests, connection) = h2::client::handshake(stream).await?;
        let holding = async {
            let _streams = self.send(&requests, report).await?;
            report();
            std::future::pending().await
        };
        tokio::select! {
            closed = connection => Ok(closed?),
            failed = holding => failed,
        }
    }

    async fn send(self, requests: &SendRequest<Bytes>, report: &impl Fn()) -> Result<Vec<Stream>> {
        let open = |method| Stream::open(requests.clone(), method);
        match self {
            Self::UnreadReflection => {
                let message_request = Some(MessageRequest::ListServices(String::new()));
                let request = frame(&ServerReflectionRequest { host: "h".repeat(1000), message_request });
                let mut stream = open("grpc.reflection.v1.ServerReflection/ServerReflectionInfo").await?;
                // The port may stop reading, which is a fine answer.
                let sent =
                    tokio::time::timeout(Duration::from_secs(5), stream.send(request.repeat(7000).into()));
                sent.await.unwrap_or(Ok(()))?;
                Ok(vec![stream])
            }
            Self::IdleStreams => {
                join_all([0; 11].map(|_| open("grpc.health.v1.Health/Check"))).await.into_iter().collect()
            }
            Self::BusyConnections => {
                let mut stream = open(PIPELINE).await?;
                let response = (&mut stream.response).await?;
                report();
                let _open = (response, stream);
                std::future::pending().await
            }
            Self::UnreachablePositions => {
                let consistency = Some(Consistency { stale: true, min_position: u64::MAX });
                let get = Request::Get(GetRequest {
                    key: "greedy/k".into(),
                    consistency,
                    with_epochs: false,
                    ..Default::default()
                });
                open(PIPELINE).await?.keep_open(4096, 1024, get, report).await
            }
            Self::PipelinedListings => {
                let consistency = Some(Consistency { stale: true, min_position: 0 });
                let list = ListRequest { prefix: "greedy/".into(), consistency, ..ListRequest::default() };
                let mut stream = open(PIPELINE).await?;
                stream.send(calls(4096, Request::List(list))).await?;
                Ok(vec![stream])
            }
            Self::ManyAppends => {
                // The condition fails, so the log does not grow and the follower's mirror stays current.
                let conditions = vec![Condition { key: "greedy/absent".into(), position: 1 }];
                let append =
                    Request::Append(AppendRequest { conditions, ..crate::put("greedy/large", 32 << 10) });
                open(PIPELINE).await?.keep_open(1024, 8, append, report).await
            }
        }
    }
}

pub struct Stream {
    requests: SendStream<Bytes>,
    pub response: ResponseFuture,
}

impl Stream {
    pub async fn open(requests: SendRequest<Bytes>, method: &str) -> Result<Self> {
        let request = tonic::codegen::http::Request::post(format!("https://localhost/{method}"));
        let request = request.header("content-type", "application/grpc").body(())?;
        let (response, requests) = requests.ready().await?.send_request(request, false)?;
        Ok(Self { requests, response })
    }

    pub async fn send(&mut self, mut data: Bytes) -> Result<()> {
        while !data.is_empty() {
            self.requests.reserve_capacity(data.len());
            let room = poll_fn(|context| self.requests.poll_capacity(context)).await;
            let room = room.ok_or_else(|| anyhow::anyhow!("the stream has ended"))??;
            self.requests.send_data(data.split_to(room.min(data.len())), false)?;
        }
        Ok(())
    }

    pub fn finish(&mut self) -> Result<()> {
        Ok(self.requests.send_data(Bytes::new(), true)?)
    }

    /// Keeps `open_max` calls unanswered on a pipeline, sending `at_once` in each message. It ends only in an error.
    async fn keep_open(
        mut self,
        open_max: usize,
        at_once: usize,
        request: Request,
        report: &impl Fn(),
    ) -> Result<Vec<Stream>> {
        let (message, mut open, mut received) = (calls(at_once, request), 0, Vec::new());
        let mut responses = (&mut self.response).await?.into_body();
        loop {
            while open + at_once <= open_max {
                self.send(message.clone()).await?;
                open += at_once;
            }
            report();
            let data = responses.data().await.ok_or_else(|| anyhow::anyhow!("the stream has ended"))??;
            responses.flow_control().release_capacity(data.len())?;
            received.extend_from_slice(&data);
            while let Some((&[_, a, b, c, d], rest)) = received.split_first_chunk()
                && let Some(response) = rest.get(..u32::from_be_bytes([a, b, c, d]) as usize)
            {
                open -= quorumline_api::PipelineResponse::decode(response)?.answers.len();
                received.drain(..5 + response.len());
            }
        }
    }
}

fn calls(count: usize, request: Request) -> Bytes {
    frame(&PipelineRequest {
        is_local: false,
        calls: vec![Call { request: Some(request), ..Call::default() }; count],
        mark: None,
    })
    .into()
}

pub fn frame(message: &impl Message) -> Vec<u8> {
    [&[0][..], &(message.encoded_len() as u32).to_be_bytes(), &message.encode_to_vec()].concat()
}

pub fn connector(cluster_dir: &Path, service: Option<&str>) -> TlsConnector {
    #[allow(deprecated, reason = "it is the provider that the port uses")]
    let provider = Arc::new(rustls::crypto::ring::default_provider());
    let mut authorities = rustls::RootCertStore::empty();
    authorities.add(CertificateDer::from_pem_file(cluster_dir.join("root/authority.pem")).unwrap()).unwrap();
    let builder = rustls::ClientConfig::builder_with_provider(provider).with_safe_default_protocol_versions();
    let builder = builder.unwrap().with_root_certificates(authorities);
    let mut config = match service.map(|service| cluster_dir.join(service)) {
        None => builder.with_no_client_auth(),
        Some(folder) => {
            let chain = CertificateDer::pem_file_iter(folder.join("service.pem")).unwrap();
            let key = PrivateKeyDer::from_pem_file(folder.join("service.key")).unwrap();
            builder.with_client_auth_cert(chain.map(Result::unwrap).collect(), key).unwrap()
        }
    };
    config.alpn_protocols = vec![b"h2".into()];
    Arc::new(config).into()
}
