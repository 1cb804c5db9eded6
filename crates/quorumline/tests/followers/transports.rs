//! The log comes over QUIC where UDP gets through, and over TCP where it does not.

use quorumline_api::log_client::LogClient;
use quorumline_api::{Code, SubscribeRequest};
use quorumline_client::Credentials;
use quorumline_transport::QuicStream;
use tonic::transport::{Certificate, ClientTlsConfig, Endpoint, Identity};

use super::firewall::Firewall;
use super::*;

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_entry_is_lost_or_repeated_when_udp_comes_and_goes() {
    let cluster = Cluster::found(1, &["init", "--open"]).with_peer_ports().started().await;
    let firewall = Firewall::start(cluster.address(0)).await;
    let follower = Follower::start(&cluster, "edge", std::slice::from_ref(&firewall.address), &[]);
    let (direct, mut subscription) = (cluster.client(), follower.client().subscribe(Start::Position(1), ""));
    let mut last = 0;
    for transport in ["tcp", "quic", "tcp", "quic"] {
        firewall.pass_udp(transport == "quic");
        let first = last + 1;
        let has_moved = async || {
            put(&direct, "k", &"v".repeat(10_000)).await;
            follower.curl("/status.json").contains(&format!("\"transport\":\"{transport}\"")).then_some(())
        };
        eventually(transport, has_moved).await;
        last = put(&direct, "k", "last").await;
        let entries = entries_until(&mut subscription, last).await;
        assert!(entries.iter().map(|entry| entry.position).eq(first..=last), "over {transport}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_empty_follower_uses_a_connection_over_quic_that_opened_before_most_sources_had_answered() {
    let cluster = Cluster::found(1, &["init", "--open"]).with_peer_ports().started().await;
    let near = Firewall::start(cluster.address(0)).await;
    near.pass_udp(true);
    let mut far = Follower::plan(&cluster, "hub", &cluster.addresses(), &[]);
    let follower = Follower::start(&cluster, "edge", &[near.address.clone(), far.address.clone()], &[]);
    // Opening takes about fifteen, and the rest are keep-alives.
    eventually("QUIC has opened", async || (near.udp_packets() > 30).then_some(())).await;
    far.spawn();
    follower.client().ready().await.unwrap();
    far.kill();
    let is_fed =
        |status: &serde_json::Value| status["source"] == *near.address && status["transport"] == "quic";
    follower.until_status("it is fed over QUIC", is_fed).await;
}

#[tokio::test]
async fn a_follower_that_loses_its_right_gets_nothing_more_over_quic() {
    let cluster = Cluster::found(1, &["init"]).with_peer_ports().started().await;
    let root = cluster.client();
    put(&root, ".rights/hub", "read").await;
    put(&root, ".rights/edge", "read").await;
    let hub = Follower::start(&cluster, "hub", &cluster.addresses(), &[]);
    let edge = Follower::start(&cluster, "edge", &hub.as_source(), &[]);
    for (name, follower) in [("edge", &edge), ("hub", &hub)] {
        eventually("it is fed over QUIC", async || follower.log().find("\"quic\"")).await;
        let mut subscription = follower.client().subscribe(Start::Position(1), name);
        entries_until(&mut subscription, put(&root, name, "old").await).await;
        root.append(Append::new().delete(format!(".rights/{name}")).put(name, "new")).await.unwrap();
        eventually("it is refused", async || follower.log().find("may not read")).await;
        assert_eq!(follower.client().get(name, Stale).await.unwrap().entry.unwrap().value, "old");
    }
}

#[tokio::test]
async fn only_a_service_of_this_cluster_is_served_over_quic() {
    let (cluster, other) =
        (Cluster::found(1, &["init"]).with_peer_ports().started().await, Cluster::found(1, &["init"]));
    let root = Credentials::load(cluster.dir().join("root")).unwrap();
    let subscribe = async |identity: Option<Identity>| {
        let tls = ClientTlsConfig::new().ca_certificate(Certificate::from_pem(&root.authority));
        let tls = identity.into_iter().fold(tls, ClientTlsConfig::identity);
        let address = cluster.address(0).parse().unwrap();
        let connector = tower::service_fn(move |_| async move {
            QuicStream::connect(address).await.map(hyper_util::rt::TokioIo::new)
        });
        let endpoint = Endpoint::from_shared(format!("https://{address}")).unwrap().tls_config(tls).unwrap();
        let mut log = LogClient::new(endpoint.connect_with_connector(connector).await.ok()?);
        let answer = log.subscribe(SubscribeRequest::default()).await;
        Some(answer.map(drop).map_err(|status| quorumline_api::Error::from(status).code()))
    };
    let identity = |folder: std::path::PathBuf, name: &str| {
        let read = |extension| std::fs::read(folder.join(name).with_extension(extension)).unwrap();
        Some(Identity::from_pem(read("pem"), read("key")))
    };
    assert_eq!(subscribe(identity(cluster.dir().join("root"), "service")).await, Some(Ok(())));
    assert_eq!(subscribe(None).await, Some(Err(Code::Denied)));
    assert_eq!(subscribe(identity(cluster.folder(0).join("tls"), "peer")).await, Some(Err(Code::Denied)));
    assert_ne!(subscribe(identity(other.dir().join("root"), "service")).await, Some(Ok(())));
}

#[tokio::test]
async fn a_follower_is_fed_over_quic_again_after_its_source_was_paused_or_killed() {
    let mut cluster = Cluster::found(1, &["init", "--open"]).with_peer_ports().started().await;
    let follower = Follower::start(&cluster, "edge", &cluster.addresses(), &[]);
    let mut subscription = follower.client().subscribe(Start::Position(1), "");
    for is_killed in [false, true] {
        follower.until_status("it is fed over QUIC", |status| status["transport"] == "quic").await;
        if is_killed {
            cluster.kill(&[0])
        } else {
            cluster.pause(0)
        }
        follower.until_status("it is cut off", |status| status["source"].is_null()).await;
        if is_killed {
            cluster.spawn(0)
        } else {
            cluster.resume(0)
        }
        let position = put(&cluster.client(), "k", "").await;
        assert_eq!(entries_until(&mut subscription, position).await.len(), 1);
    }
    follower.until_status("it is fed over QUIC", |status| status["transport"] == "quic").await;
}
