//! One service opens 12,000 subscriptions, reads none of them, and writes entries that they all want.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use tokio::net::TcpStream;
use tokio_rustls::TlsConnector;

use super::attacks::{Ongoing, Stream, connector, frame};
use super::harness::eventually;
use super::*;

const CONNECTIONS: usize = 12;
const STREAMS: usize = 1000;

#[derive(Clone, Copy, Debug)]
pub enum Shape {
    /// Each connection subscribes to a thousand prefixes of one long key.
    NestedPrefixes,
    /// Each subscription begins with a page of tiny entries, which take far more memory decoded than encoded.
    TinyEntries,
    /// The client has room for every response, so each entry wakes every one of them.
    AllAwake,
}

fn long_key(connection: usize) -> String {
    format!("greedy/{connection:02}{}", "x".repeat(STREAMS))
}

impl Shape {
    fn request(self, connection: usize, stream: usize) -> SubscribeRequest {
        match self {
            Self::NestedPrefixes => {
                let prefix = long_key(connection)[..10 + stream].into();
                SubscribeRequest { prefix, ..SubscribeRequest::default() }
            }
            Self::AllAwake => SubscribeRequest { prefix: "greedy/all".into(), ..Default::default() },
            Self::TinyEntries => SubscribeRequest { from: 1, prefix: "greedy/".into(), ..Default::default() },
        }
    }

    /// Calls `report` once the port has answered every subscription, and returns when it closes the connection.
    async fn subscribe(
        self,
        tls: TlsConnector,
        address: String,
        connection: usize,
        report: impl Fn(),
    ) -> anyhow::Result<()> {
        let window = if matches!(self, Self::AllAwake) { 1 << 20 } else { 0 };
        let host = address.split_once(':').unwrap().0.to_owned();
        let socket = tls.connect(host.try_into()?, TcpStream::connect(address).await?).await?;
        let (requests, closed) = h2::client::Builder::new()
            .initial_window_size(window)
            .initial_connection_window_size(1 << 30)
            .handshake(socket)
            .await?;
        let open = async |stream| {
            let request = frame(&self.request(connection, stream));
            let mut stream = Stream::open(requests.clone(), "quorumline.v1.Log/Subscribe").await?;
            stream.send(request.into()).await?;
            stream.finish()?;
            anyhow::Ok(((&mut stream.response).await?, stream))
        };
        let holding = async {
            let _streams = futures::future::try_join_all((0..STREAMS).map(open)).await?;
            report();
            std::future::pending().await
        };
        tokio::select! {
            closed = closed => Ok(closed?),
            failed = holding => failed,
        }
    }

    pub async fn start(self, site: &Site, address: &str) -> Ongoing {
        let (ongoing, started) = (Ongoing::new(), Arc::new(AtomicUsize::new(0)));
        for connection in 0..CONNECTIONS {
            let (tls, address) = (connector(site.cluster.dir(), Some("greedy")), address.to_owned());
            let started = started.clone();
            ongoing.spawn(async move {
                let once = std::sync::Once::new();
                let report = || once.call_once(|| _ = started.fetch_add(1, Relaxed));
                _ = self.subscribe(tls, address, connection, report).await;
                report();
            });
        }
        eventually("all have subscribed", async || (started.load(Relaxed) == CONNECTIONS).then_some(()))
            .await;
        ongoing
    }
}

async fn withstand_subscribers(shape: Shape) {
    let site = Site::start().await;
    for (name, address, process_id) in site.ports() {
        let mut honest = LogClient::new(site.connect("honest", address).await);
        let request = SubscribeRequest { prefix: "honest/".into(), ..SubscribeRequest::default() };
        let mut subscription = honest.subscribe(request).await.unwrap().into_inner();
        let _attack = shape.start(&site, address).await;
        let mut greedy = LogClient::new(site.connect("greedy", site.cluster.address(0)).await);
        let mut waits = Vec::new();
        for connection in 0..CONNECTIONS {
            let mut writes = vec![put(&long_key(connection), 1).writes.remove(0); 250];
            writes.extend(put("greedy/all", 1).writes);
            greedy.append(AppendRequest { writes, ..AppendRequest::default() }).await.unwrap();
            let position = honest.append(put("honest/k", 1)).await.expect(name).into_inner().position;
            let acknowledged = Instant::now();
            while subscription.message().await.expect(name).unwrap().position < position {}
            waits.push(acknowledged.elapsed());
        }
        waits.sort();
        let (median, worst, peak) = (waits[CONNECTIONS / 2], waits[CONNECTIONS - 1], peak_mib(process_id));
        println!("{shape:?} at the {name}: deliveries took {median:?}, at worst {worst:?}; peak {peak} MiB");
        assert!(peak < 1024, "the {name} took {peak} MiB");
    }
}

#[tokio::test]
async fn unread_subscriptions_to_nested_prefixes_hold_bounded_memory() {
    withstand_subscribers(Shape::NestedPrefixes).await;
}

#[tokio::test]
async fn unread_pages_of_tiny_entries_hold_bounded_memory() {
    withstand_subscribers(Shape::TinyEntries).await;
}

#[tokio::test]
async fn subscriptions_that_all_wake_at_once_hold_bounded_memory() {
    withstand_subscribers(Shape::AllAwake).await;
}
