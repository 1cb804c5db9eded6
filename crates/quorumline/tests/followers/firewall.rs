//! Stands in front of a client port. It always passes TCP, and passes UDP only while it is told to.

use std::collections::hash_map::{Entry, HashMap};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};

use tokio::net::{TcpListener, TcpStream, UdpSocket};
use tokio::task::JoinSet;

use crate::harness::fresh_address;

pub struct Firewall {
    pub address: String,
    passes_udp: Arc<AtomicBool>,
    udp_packets: Arc<AtomicUsize>,
    _tasks: JoinSet<()>,
}

impl Firewall {
    /// UDP is blocked at first.
    pub async fn start(destination: &str) -> Firewall {
        let (address, passes_udp, mut tasks) =
            (fresh_address(), Arc::<AtomicBool>::default(), JoinSet::new());
        let udp_packets = Arc::<AtomicUsize>::default();
        tasks.spawn(relay_tcp(TcpListener::bind(&address).await.unwrap(), destination.into()));
        tasks.spawn(relay_udp(
            UdpSocket::bind(&address).await.unwrap(),
            destination.into(),
            passes_udp.clone(),
            udp_packets.clone(),
        ));
        Firewall { address, passes_udp, udp_packets, _tasks: tasks }
    }

    /// How many it has passed on from callers.
    pub fn udp_packets(&self) -> usize {
        self.udp_packets.load(Relaxed)
    }

    pub fn pass_udp(&self, passes: bool) {
        self.passes_udp.store(passes, Relaxed);
    }
}

async fn relay_tcp(listener: TcpListener, destination: String) {
    let mut connections = JoinSet::new();
    while let Ok((mut caller, _)) = listener.accept().await {
        let Ok(mut callee) = TcpStream::connect(&destination).await else { continue };
        connections.spawn(async move { tokio::io::copy_bidirectional(&mut caller, &mut callee).await });
    }
}

async fn relay_udp(front: UdpSocket, destination: String, passes: Arc<AtomicBool>, count: Arc<AtomicUsize>) {
    let (front, mut backs, mut answers) = (Arc::new(front), HashMap::new(), JoinSet::new());
    let mut packet = [0; 1500];
    while let Ok((length, caller)) = front.recv_from(&mut packet).await {
        if !passes.load(Relaxed) {
            continue;
        }
        if let Entry::Vacant(place) = backs.entry(caller) {
            let back = Arc::new(UdpSocket::bind("127.0.0.1:0").await.unwrap());
            place.insert(back.clone());
            let (front, passes) = (front.clone(), passes.clone());
            answers.spawn(async move {
                while let Ok(length) = back.recv(&mut packet).await {
                    if passes.load(Relaxed) {
                        let _ = front.send_to(&packet[..length], caller).await;
                    }
                }
            });
        }
        count.fetch_add(1, Relaxed);
        let _ = backs[&caller].send_to(&packet[..length], &destination).await;
    }
}
