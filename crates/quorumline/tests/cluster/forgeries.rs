//! A removed member's key cannot make a replica apply a slot, although the very same forgery works with a member's.
//!
//! The forgery is what a real replica sends to the victim, which we pass on with a stolen key. It has to be live,
//! since no recording can answer the victim's handshake.

use std::fs;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, channel};
use std::time::Duration;

use bytes::Bytes;
use quorumline_client::{Append, Consistency};
use quorumline_transport::{Credentials, Event, Transport};

use crate::harness::{Cluster, PATIENCE, eventually, fresh_address, succeed};

const REMOVED: usize = 0;
const SOURCE: usize = 1;
const VICTIM: usize = 2;
const MEMBER: usize = 3;

/// A connection to one replica, made with the key of another.
struct Impostor {
    transport: Transport,
    peer: u32,
    received: Receiver<Vec<Bytes>>,
}

impl Impostor {
    async fn connect(cluster: &Cluster, key_of: usize, to: usize, at: &str) -> Impostor {
        let read = |name| fs::read_to_string(cluster.folder(key_of).join("tls").join(name)).unwrap();
        let (authority, certificate, key) = (read("authority.pem"), read("peer.pem"), read("peer.key"));
        let ((sender, received), connected) = (channel(), Arc::new(tokio::sync::Notify::new()));
        let is_connected = connected.clone();
        let deliver = move |_, event| match event {
            Event::Datagrams { datagrams, .. } => _ = sender.send(datagrams),
            Event::Connected { .. } => connected.notify_one(),
            _ => {}
        };
        let (address, credentials) =
            (fresh_address().parse().unwrap(), Credentials { authority, certificate, key });
        let transport = Transport::start(address, &credentials, deliver).unwrap();
        // Members are numbered from 1.
        let peer = to as u32 + 1;
        transport.set_peers([(peer, at.to_owned())]);
        tokio::time::timeout(PATIENCE, is_connected.notified()).await.unwrap();
        Impostor { transport, peer, received }
    }

    fn send(&self, datagrams: Vec<Bytes>) {
        self.transport.send(self.peer, datagrams);
    }
}

async fn is_granted(cluster: &Cluster, service: &str) -> bool {
    let read = cluster.client_of(VICTIM).get(format!(".rights/{service}"), Consistency::Stale).await;
    read.unwrap().entry.is_some()
}

/// Passes the source's datagrams to the victim as those of replica `posing_as`, and carries the answers back, until
/// `meanwhile` ends. Returns whether the victim answered at all.
async fn relay(
    cluster: &Cluster,
    posing_as: usize,
    hideout: &str,
    meanwhile: impl Future<Output = ()>,
) -> bool {
    let at_source = Impostor::connect(cluster, VICTIM, SOURCE, cluster.address(SOURCE)).await;
    let at_victim = Impostor::connect(cluster, posing_as, VICTIM, hideout).await;
    let mut has_answered = false;
    let carry = async {
        loop {
            for datagrams in at_victim.received.try_iter() {
                has_answered = true;
                at_source.send(datagrams);
            }
            at_source.received.try_iter().for_each(|datagrams| at_victim.send(datagrams));
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
    };
    tokio::select!(() = carry => {}, () = meanwhile => {});
    has_answered
}

async fn grant(cluster: &Cluster, service: &str) {
    // A connection takes its largest datagrams only once it has probed the path. The victim has no majority,
    // and after this long it is also as willing to listen to others as it ever is.
    tokio::time::sleep(Duration::from_secs(4)).await;
    cluster.client_of(SOURCE).append(Append::new().put(format!(".rights/{service}"), "admin")).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_removed_members_key_cannot_forge_a_grant_of_rights() {
    // In this mode no decision travels in a heartbeat, which names its sender and so fits only one key.
    let mut cluster = Cluster::found(4, &["init"]).with("consensus", "mode", "symmetric").started().await;
    succeed(&mut cluster.command(["member", "remove", "r0"]));
    cluster.kill(&[REMOVED]);
    cluster.client_of(VICTIM).append(Append::new().value("after the removal")).await.unwrap();
    cluster.stop(VICTIM).await;

    // From here on only we can reach the victim's peer port, and it can reach nobody.
    let hideout = fresh_address();
    cluster.configure(VICTIM, "listen", "peer", hideout.as_str());
    for peer in [SOURCE, MEMBER] {
        cluster.configure(VICTIM, "routes", &format!("r{peer}"), fresh_address());
    }
    cluster.spawn(VICTIM);
    relay(&cluster, SOURCE, &hideout, cluster.until_ready(VICTIM)).await;

    let with_a_members_key = async {
        grant(&cluster, "accomplice").await;
        let has_worked = async || is_granted(&cluster, "accomplice").await.then_some(());
        eventually("the forgery works with a member's key", has_worked).await;
    };
    // The source would forward the real member's packets, and the victim would hear two processes under one key.
    cluster.pause(MEMBER);
    relay(&cluster, MEMBER, &hideout, with_a_members_key).await;
    cluster.resume(MEMBER);

    let with_a_removed_key = async {
        grant(&cluster, "thief").await;
        tokio::time::sleep(Duration::from_secs(2)).await;
    };
    assert!(relay(&cluster, REMOVED, &hideout, with_a_removed_key).await, "the victim never answered");
    assert!(!is_granted(&cluster, "thief").await, "the victim took a slot from a removed member");
}
