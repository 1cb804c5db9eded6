//! Calls and subscriptions to a replica at another site.

use std::collections::hash_map::{Entry, HashMap};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use quorumline_client::Append;
use serde_json::json;
use tokio::net::UdpSocket;
use tokio::task::JoinSet;

use crate::adapter::{Adapter, Language, items, number, put};
use crate::harness::{Cluster, Flow, Proxy, eventually};

const VALUE_BYTES: usize = 30_000;

/// A way to a replica that is too long for a client to take it for its own site's. It loses one datagram in a hundred.
struct Remote {
    tcp: Proxy,
    udp: Arc<Udp>,
    _relay: JoinSet<()>,
}

#[derive(Default)]
struct Udp {
    is_blocked: AtomicBool,
    /// Of QUIC, from the replica.
    bytes: AtomicUsize,
    /// Of shortcuts, from the replica.
    shortcut_bytes: AtomicUsize,
}

impl Remote {
    async fn to(target: &str) -> Remote {
        let tcp = Proxy::delayed(target, Duration::from_millis(10)).await;
        let (front, udp, mut relay) =
            (UdpSocket::bind(&tcp.address).await.unwrap(), Arc::<Udp>::default(), JoinSet::new());
        relay.spawn(udp.clone().relay(front.into(), target.into()));
        Remote { tcp, udp, _relay: relay }
    }
}

impl Udp {
    async fn relay(self: Arc<Self>, front: Arc<UdpSocket>, target: String) {
        let (mut backs, mut answers, mut packet) = (HashMap::new(), JoinSet::new(), [0; 1500]);
        while let Ok((length, caller)) = front.recv_from(&mut packet).await {
            if let Entry::Vacant(place) = backs.entry(caller) {
                let back = place.insert(Arc::new(UdpSocket::bind("127.0.0.1:0").await.unwrap())).clone();
                let (front, udp, mut count) = (front.clone(), self.clone(), 0);
                // QUIC begins with a long header.
                let is_quic = packet[0] >= 0x80;
                answers.spawn(async move {
                    while let Ok(length) = back.recv(&mut packet).await {
                        count += 1;
                        if count % 100 != 0 && !udp.is_blocked.load(Relaxed) {
                            (if is_quic { &udp.bytes } else { &udp.shortcut_bytes })
                                .fetch_add(length, Relaxed);
                            let _ = front.send_to(&packet[..length], caller).await;
                        }
                    }
                });
            }
            let _ = backs[&caller].send_to(&packet[..length], &target).await;
        }
    }
}

/// A subscriber of the whole log, which must get every entry once.
struct Reader {
    adapter: Adapter,
    writer: quorumline_client::Client,
    position: u64,
}

impl Reader {
    async fn start(language: Language, cluster: &Cluster, addresses: &[&String]) -> Reader {
        let config = json!({ "addresses": addresses, "credentials": cluster.dir().join("root") });
        let (mut adapter, writer) = (language.connect(config).await, cluster.client());
        let position = writer.append(Append::new().put("k", "")).await.unwrap();
        adapter.ok("subscribe", json!({ "prefix": "", "from": position + 1 })).await;
        Reader { adapter, writer, position }
    }

    /// Reads one more value, and says whether it came over UDP.
    async fn reads_over(&mut self, udp: &Udp) -> bool {
        let before = udp.bytes.load(Relaxed);
        let last = self.writer.append(Append::new().put("k", "v".repeat(VALUE_BYTES))).await.unwrap();
        while self.position < last {
            for entry in items(&self.adapter.next().await["entries"]) {
                self.position += 1;
                assert_eq!(number(&entry[0]), self.position);
            }
        }
        udp.bytes.load(Relaxed) >= before + VALUE_BYTES
    }

    async fn until(&mut self, what: &str, udp: &Udp, is_done: impl Fn(bool) -> bool) {
        // `eventually` rests between its attempts, and that alone would keep a subscription light.
        eventually(what, async || {
            for _ in 0..10 {
                self.reads_over(udp).await;
            }
            is_done(self.reads_over(udp).await).then_some(())
        })
        .await;
    }
}

pub async fn calls_use_udp_while_it_gets_through_and_keep_their_rights(language: Language) {
    let cluster = Cluster::found(1, &["init"]).with_peer_ports().started().await;
    cluster.shell("quorumline certify web --cluster . --out web; quorumline rights set web --write web/");
    let remote = Remote::to(cluster.address(0)).await;
    let config = json!({ "addresses": [remote.tcp.address], "credentials": cluster.dir().join("web"), "patience_ms": 10_000 });
    let (mut adapter, mut count) = (language.connect(config).await, 0);
    for is_blocked in [false, true, false] {
        remote.udp.is_blocked.store(is_blocked, Relaxed);
        eventually("an answer comes the expected way", async || {
            count += 1;
            let (before, value) =
                (remote.udp.shortcut_bytes.load(Relaxed), format!("{count:04}").repeat(VALUE_BYTES / 4));
            adapter.put("web/k", &value).await;
            assert!(adapter.get("web/k").await.to_string().contains(&value));
            ((remote.udp.shortcut_bytes.load(Relaxed) >= before + VALUE_BYTES) != is_blocked).then_some(())
        })
        .await;
    }
    assert_eq!(adapter.append(put("other", "")).await["error"], "Denied");
    cluster.shell("quorumline certificate revoke web/service.pem");
    assert!(adapter.ask("get", json!({ "key": "web/k" })).await["error"].is_string());
}

pub async fn a_heavy_subscription_uses_quic_while_udp_gets_through(language: Language) {
    let cluster = Cluster::found(1, &["init"]).with_peer_ports().started().await;
    let remote = Remote::to(cluster.address(0)).await;
    let mut reader = Reader::start(language, &cluster, &[&remote.tcp.address]).await;
    reader.reads_over(&remote.udp).await;
    assert_eq!(remote.udp.bytes.load(Relaxed), 0, "a light subscription needs no second connection");
    for is_blocked in [false, true, false] {
        remote.udp.is_blocked.store(is_blocked, Relaxed);
        reader.until("it changes its transport", &remote.udp, |is_udp| is_udp != is_blocked).await;
    }
}

pub async fn a_heavy_subscription_has_quic_ready_for_a_failover_and_comes_home_again(language: Language) {
    let cluster = Cluster::found(1, &["init"]).with_peer_ports().started().await;
    let (home, remote) = (Proxy::to(cluster.address(0)).await, Remote::to(cluster.address(0)).await);
    let mut reader = Reader::start(language, &cluster, &[&home.address, &remote.tcp.address]).await;
    let is_ready = |is_udp: bool| !is_udp && remote.udp.bytes.load(Relaxed) > 0;
    reader.until("it connects over QUIC while it is fed at home", &remote.udp, is_ready).await;
    home.set(Flow::Frozen);
    reader.until("it is fed over QUIC", &remote.udp, |is_udp| is_udp).await;
    home.set(Flow::Both);
    reader.until("it comes home", &remote.udp, |is_udp| !is_udp).await;
}
