//! A removed member's key cannot make a replica apply a slot, although the very same forgery works with a member's.
//!
//! The forgery is a recording of what a real replica sent to bring the victim up to date. The victim then goes
//! back to its earlier data, and we play the recording to it with a stolen key.

use std::fs;
use std::process::Command;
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
            Event::Disconnected => {}
        };
        let (address, credentials) =
            (fresh_address().parse().unwrap(), Credentials { authority, certificate, key });
        let (transport, _) = Transport::start(address, &credentials, deliver).unwrap();
        // Members are numbered from 1.
        let peer = to as u32 + 1;
        transport.set_peers([(peer, at.to_owned())]);
        tokio::time::timeout(PATIENCE, is_connected.notified()).await.unwrap();
        Impostor { transport, peer, received }
    }

    fn send(&self, datagrams: Vec<Bytes>) {
        self.transport.send(self.peer, datagrams);
    }

    async fn play(&self, recording: &[Vec<Bytes>]) {
        // A connection takes its largest datagrams only once it has probed the path. The victim has no majority,
        // and after this long it is also as willing to listen to others as it ever is.
        tokio::time::sleep(Duration::from_secs(4)).await;
        for datagrams in recording {
            self.send(datagrams.clone());
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
    }
}

async fn is_granted(cluster: &Cluster) -> bool {
    cluster.client_of(VICTIM).get(".rights/thief", Consistency::Stale).await.unwrap().entry.is_some()
}

/// Carries the datagrams between the source and the victim until the victim has the grant.
async fn record(cluster: &Cluster, hideout: &str) -> Vec<Vec<Bytes>> {
    let at_source = Impostor::connect(cluster, VICTIM, SOURCE, cluster.address(SOURCE)).await;
    let at_victim = Impostor::connect(cluster, SOURCE, VICTIM, hideout).await;
    let mut recording = Vec::new();
    eventually("the victim is up to date", async || {
        at_victim.received.try_iter().for_each(|datagrams| at_source.send(datagrams));
        for datagrams in at_source.received.try_iter() {
            recording.push(datagrams.clone());
            at_victim.send(datagrams);
        }
        is_granted(cluster).await.then_some(())
    })
    .await;
    recording
}

#[tokio::test(flavor = "multi_thread")]
async fn a_removed_members_key_cannot_forge_a_grant_of_rights() {
    // In this mode no decision travels in a heartbeat, which names its sender and so fits only one key.
    let mut cluster = Cluster::found(4, &["init"]).with("consensus", "mode", "symmetric").started().await;
    succeed(&mut cluster.command(["member", "remove", "r0"]));
    cluster.kill(&[REMOVED]);
    cluster.client_of(VICTIM).append(Append::new().value("after the removal")).await.unwrap();
    cluster.stop(VICTIM).await;
    let (data, saved) = (cluster.data(VICTIM), cluster.folder(VICTIM).join("saved"));
    succeed(Command::new("cp").arg("-a").arg(&data).arg(&saved));
    cluster.client_of(SOURCE).append(Append::new().put(".rights/thief", "admin")).await.unwrap();
    cluster.kill(&[MEMBER]);

    // From here on only we can reach the victim's peer port, and it can reach nobody.
    let hideout = fresh_address();
    cluster.configure(VICTIM, "listen", "peer", hideout.as_str());
    cluster.configure(VICTIM, "routes", "r1", fresh_address());
    cluster.spawn(VICTIM);
    let forgery = record(&cluster, &hideout).await;
    cluster.kill(&[SOURCE, VICTIM]);
    fs::remove_dir_all(&data).unwrap();
    fs::rename(&saved, &data).unwrap();
    cluster.spawn(VICTIM);

    let removed = Impostor::connect(&cluster, REMOVED, VICTIM, &hideout).await;
    removed.play(&forgery).await;
    eventually("the victim answers", async || removed.received.try_recv().ok()).await;
    tokio::time::sleep(Duration::from_secs(2)).await;
    assert!(!is_granted(&cluster).await, "the victim took a slot from a removed member");

    let member = Impostor::connect(&cluster, MEMBER, VICTIM, &hideout).await;
    member.play(&forgery).await;
    eventually("the forgery works with a member's key", async || is_granted(&cluster).await.then_some(()))
        .await;
}
