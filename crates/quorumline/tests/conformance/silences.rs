//! A network that drops packets. Unlike a frozen proxy, it makes the client's TCP wait ever longer before it sends again.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use serde_json::json;
use socket2::{SockFilter, SockRef, Socket};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::{Instant, sleep, sleep_until};

use crate::adapter::{Language, number};
use crate::harness::{Cluster, fresh_address};

/// A relay whose kernel can discard all that clients send.
struct Lossy {
    address: String,
    sockets: Arc<Mutex<Vec<Socket>>>,
}

impl Lossy {
    async fn to(target: &str) -> Lossy {
        let (address, target) = (fresh_address(), target.to_owned());
        let listener = TcpListener::bind(&address).await.unwrap();
        let sockets = Arc::new(Mutex::new(vec![SockRef::from(&listener).try_clone().unwrap()]));
        let accepted = sockets.clone();
        tokio::spawn(async move {
            while let Ok((mut client, _)) = listener.accept().await {
                accepted.lock().unwrap().push(SockRef::from(&client).try_clone().unwrap());
                let Ok(mut replica) = TcpStream::connect(&target).await else { continue };
                tokio::spawn(async move { tokio::io::copy_bidirectional(&mut client, &mut replica).await });
            }
        });
        Lossy { address, sockets }
    }

    fn set_dropping(&self, is_dropping: bool) {
        /// The instruction of a socket filter that says how many bytes of the packet to keep.
        const RETURN: u16 = 6;
        let filter = [SockFilter::new(RETURN, 0, 0, if is_dropping { 0 } else { u32::MAX })];
        self.sockets.lock().unwrap().iter().for_each(|socket| socket.attach_filter(&filter).unwrap());
    }
}

/// The renewal is due 2.83 s before the holder must stop, and the silence begins just before it. A round counts only if the
/// machine has kept to these times.
pub async fn a_lock_outlasts_a_loss_of_all_packets_for_half_of_its_time_to_live(language: Language) {
    let (cluster, ms, mut survived) = (Cluster::start(1).await, Duration::from_millis, 0);
    for round in 0..20 {
        let network = Lossy::to(cluster.address(0)).await;
        let mut holder = language.connect(json!({ "addresses": [network.address] })).await;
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
        assert!(reply["error"] != "LeaseInDoubt", "the lock is lost");
        assert!(reply["ok"].is_u64(), "{reply}");
        survived += 1;
        if survived == 4 {
            return;
        }
    }
    panic!("the machine is too slow for this test");
}
