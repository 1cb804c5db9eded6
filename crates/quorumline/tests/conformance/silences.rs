//! A network that drops packets. Unlike a frozen proxy, it makes the client's TCP wait ever longer before it sends again.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use serde_json::json;
use socket2::{SockFilter, SockRef, Socket};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::{Instant, sleep, sleep_until};

use crate::adapter::{Language, number};
use crate::harness::{Cluster, Proxy, fresh_address};

/// A relay whose kernel can discard all that clients send.
struct Lossy {
    address: String,
    sockets: Arc<Mutex<Vec<Socket>>>,
    /// The connections on which a client has sent something.
    handshakes: Arc<AtomicUsize>,
}

impl Lossy {
    async fn to(target: &str) -> Lossy {
        let (address, target) = (fresh_address(), target.to_owned());
        let listener = TcpListener::bind(&address).await.unwrap();
        let sockets = Arc::new(Mutex::new(vec![SockRef::from(&listener).try_clone().unwrap()]));
        let handshakes = Arc::new(AtomicUsize::new(0));
        let (accepted, begun) = (sockets.clone(), handshakes.clone());
        tokio::spawn(async move {
            while let Ok((mut client, _)) = listener.accept().await {
                accepted.lock().unwrap().push(SockRef::from(&client).try_clone().unwrap());
                let (target, begun) = (target.clone(), begun.clone());
                tokio::spawn(async move {
                    begun.fetch_add(client.peek(&mut [0]).await?, Relaxed);
                    tokio::io::copy_bidirectional(&mut client, &mut TcpStream::connect(target).await?).await
                });
            }
        });
        Lossy { address, sockets, handshakes }
    }

    fn dials(&self) -> usize {
        self.sockets.lock().unwrap().len() - 1
    }

    fn set_dropping(&self, is_dropping: bool) {
        /// The instruction of a socket filter that says how many bytes of the packet to keep.
        const RETURN: u16 = 6;
        let filter = [SockFilter::new(RETURN, 0, 0, if is_dropping { 0 } else { u32::MAX })];
        self.sockets.lock().unwrap().iter().for_each(|socket| socket.attach_filter(&filter).unwrap());
    }
}

pub async fn a_holder_does_not_swamp_a_paused_replica_with_handshakes(language: Language) {
    let (dials, handshakes) = dials_in_a_pause(language).await;
    // One bare dial shows that no packets are lost. Any client also replaces a connection that has been silent for 4 s.
    assert!(dials <= 3 && handshakes <= 1, "{dials} dials, {handshakes} of them with a handshake");
}

/// On a busy machine, a holder may not get round to it in one pause.
pub async fn a_holder_probes_a_paused_replica_with_a_bare_connection(language: Language) {
    for _ in 0..3 {
        let (dials, handshakes) = dials_in_a_pause(language).await;
        if dials > handshakes {
            return;
        }
    }
    panic!("it has not probed the replica");
}

/// The replica stays paused until the lock has run out, so all hurried dials are counted. Also returns the handshakes.
async fn dials_in_a_pause(language: Language) -> (usize, usize) {
    let cluster = Cluster::start(1).await;
    let network = Lossy::to(cluster.address(0)).await;
    let mut holder = language.connect(json!({ "addresses": [network.address] })).await;
    holder.ok("campaign", json!({ "key": "job", "value": "", "ttl_ms": 5_000 })).await;
    let before = (network.dials(), network.handshakes.load(Relaxed));
    cluster.pause(0);
    while holder.ask("valid_ms", json!({})).await.get("ok").is_some() {
        sleep(Duration::from_millis(50)).await;
    }
    let handshakes = network.handshakes.load(Relaxed) - before.1;
    (network.dials() - before.0, handshakes)
}

pub async fn a_lock_outlasts_a_loss_of_all_packets_for_half_of_its_time_to_live(language: Language) {
    assert!(outlasts_a_loss(language, Path::Direct).await, "the lock is lost");
}

pub async fn a_holder_behind_a_proxy_is_told_to_stop_after_a_loss_of_all_packets(language: Language) {
    assert!(!outlasts_a_loss(language, Path::Proxied).await);
}

pub async fn a_holder_on_a_long_link_is_told_to_stop_after_a_loss_of_all_packets(language: Language) {
    assert!(!outlasts_a_loss(language, Path::Long).await);
}

#[derive(PartialEq)]
enum Path {
    Direct,
    Proxied,
    /// One round trip fits between the silence and the holder's deadline, and two do not.
    Long,
}

/// The renewal is due 2.83 s before the holder must stop, and the silence begins just before it. A round counts only if the
/// machine has kept to these times.
async fn outlasts_a_loss(language: Language, path: Path) -> bool {
    let (cluster, ms, mut survived) = (Cluster::start(1).await, Duration::from_millis, 0);
    for round in 0..20 {
        let far = Proxy::delayed(cluster.address(0), ms(360)).await;
        let network = Lossy::to(if path == Path::Long { &far.address } else { cluster.address(0) }).await;
        let proxy = Lossy::to(&network.address).await;
        let address = if path == Path::Proxied { &proxy.address } else { &network.address };
        let mut holder = language.connect(json!({ "addresses": [address] })).await;
        holder.ok("campaign", json!({ "key": format!("job/{round}"), "value": "", "ttl_ms": 5_000 })).await;
        let Some(valid_ms) = holder.ask("valid_ms", json!({})).await.get("ok").map(number) else { continue };
        let end = Instant::now() + ms(valid_ms);
        sleep_until(end - ms(3_200)).await;
        network.set_dropping(true);
        sleep(ms(2_500)).await;
        network.set_dropping(false);
        if Instant::now() > end - ms(500) {
            continue;
        }
        sleep_until(end + ms(100)).await;
        let reply = holder.ask("valid_ms", json!({})).await;
        if reply["error"] == "LeaseInDoubt" {
            return false;
        }
        assert!(reply["ok"].is_u64(), "{reply}");
        survived += 1;
        if survived == 4 {
            return true;
        }
    }
    panic!("the machine is too slow for this test");
}

/// The proxy carries at most 64 KiB in each delay, so no heartbeat gets through for over 5 s.
pub async fn an_answer_that_takes_seconds_to_arrive_is_not_asked_for_without_end(language: Language) {
    let (cluster, value) = (Cluster::start(1).await, "v".repeat(1_000_000));
    Language::Rust.client(&cluster).await.put("large", &value).await;
    let thin = Proxy::delayed(cluster.address(0), Duration::from_millis(170)).await;
    let mut reader = language.connect(json!({ "addresses": [thin.address] })).await;
    assert!(reader.ok("get_many", json!({ "names": ["large", "large"] })).await[1][2] == value);
}
