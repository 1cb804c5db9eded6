use quorumline_api::log_client::LogClient;
use quorumline_api::{AppendRequest, Code, SubscribeRequest, Write};
use quorumline_client::{Config, Credentials};

use super::harness::{quorumline, succeed};
use super::*;

async fn enrol(cluster: &Cluster, service: &str, rights: &str) -> Client {
    let out = cluster.dir().join(service);
    succeed(quorumline(["certify", service, "--cluster"]).arg(cluster.dir()).arg("--out").arg(&out));
    put(&cluster.client(), &format!(".rights/{service}"), rights).await;
    Client::new(Config { credentials: Some(Credentials::load(out).unwrap()), ..cluster.client_config() })
        .unwrap()
}

/// A follower of the whole log, and behind it one that may forward flags.
async fn chain(cluster: &Cluster) -> (Follower, Follower) {
    put(&cluster.client(), ".rights/hub", "forward").await;
    put(&cluster.client(), ".rights/edge", "read .rights/\nread certs/\nforward flags/").await;
    let hub = Follower::start(cluster, "hub", &cluster.addresses(), &[]);
    let edge = Follower::start(cluster, "edge", &hub.as_source(), &["certs/", "flags/"]);
    (hub, edge)
}

fn is_denied<T>(result: Result<T, Error>) -> bool {
    matches!(result, Err(Error::Denied(_)))
}

#[tokio::test]
async fn a_service_sees_through_a_follower_only_what_it_may_read() {
    let cluster = Cluster::start_secure(1).await;
    let (root, (hub, edge)) = (cluster.client(), chain(&cluster).await);
    put(&root, "certs/a", "secret").await;
    enrol(&cluster, "flags", "read flags/").await;
    for follower in [&hub, &edge] {
        let flags = follower.client_as("flags");
        flags.get("flags/a", Linearizable).await.unwrap();
        for consistency in [Stale, Linearizable] {
            assert!(is_denied(flags.get("certs/a", consistency).await));
            assert!(is_denied(flags.list("certs/", consistency).await));
            assert!(is_denied(flags.read(Range::from(1).prefix("certs/"), consistency).await));
        }
        assert!(is_denied(next_event(&mut flags.subscribe(Start::Snapshot, "certs/")).await));
        let as_follower = SubscribeRequest {
            from: 1,
            prefixes: vec!["flags/".into(), "certs/".into()],
            ..Default::default()
        };
        let refusal =
            LogClient::new(flags.channel().await.unwrap()).subscribe(as_follower).await.unwrap_err();
        assert_eq!(quorumline_api::Error::from(refusal).code(), Code::Denied);
    }

    let mut subscription = edge.client_as("flags").subscribe(Start::Position(1), "flags/");
    entries_until(&mut subscription, put(&root, "flags/a", "old").await).await;
    root.append(Append::new().delete(".rights/flags").put("flags/a", "new")).await.unwrap();
    assert!(is_denied(next_event(&mut subscription).await), "nothing from beyond the revocation is shown");

    enrol(&cluster, "greedy", "read .rights/\nread flags/").await;
    let greedy = Follower::start(&cluster, "greedy", &hub.as_source(), &["certs/"]);
    eventually("it is refused", async || greedy.log().find("may not read")).await;
}

#[tokio::test]
async fn forwarding_lends_no_rights_and_mixes_no_request_ids() {
    let cluster = Cluster::start_secure(1).await;
    let (root, (hub, edge)) = (cluster.client(), chain(&cluster).await);
    let direct = enrol(&cluster, "one", "write flags/one\nwrite routes/").await;
    enrol(&cluster, "two", "admin flags/").await;
    let (one, two) = (edge.client_as("one"), edge.client_as("two"));
    let write = |key: &str| Append::new().put(key, "");

    assert!(is_denied(one.append(write("flags/two")).await), "the follower's rights are not lent");
    assert!(is_denied(one.append(write("routes/a")).await), "nor does it forward beyond them");
    assert!(is_denied(hub.client().append(write(".rights/one")).await), "whoever it claims to speak for");
    hub.client_as("one").append(write("routes/a")).await.unwrap();

    let id = one.request_id().await.unwrap();
    let first = one.append(write("flags/one").with_id(id)).await.unwrap();
    assert_eq!(two.append(write("flags/one").with_id(id)).await, Ok(first + 1), "each has its own IDs");
    assert_eq!(direct.append(write("flags/one").with_id(id)).await, Ok(first), "on every path");

    let forger = Client::new(Config {
        credentials: Some(Credentials::load(cluster.dir().join("two")).unwrap()),
        ..cluster.client_config()
    })
    .unwrap();
    for (client, claim) in [(&two, "one"), (&two, "root hub"), (&forger, "one"), (&forger, "root")] {
        let writes = vec![Write { key: "flags/one".into(), ..Write::default() }];
        let forged = AppendRequest { writes, forwarded_for: claim.into(), ..AppendRequest::default() };
        let refusal = LogClient::new(client.channel().await.unwrap()).append(forged).await.unwrap_err();
        assert_eq!(
            quorumline_api::Error::from(refusal).code(),
            Code::Denied,
            "only a follower speaks for others"
        );
    }
    assert!(is_denied(forger.append(Append::new().put(".rights/two", "admin flags/\nforward flags/")).await));

    let ttl = std::time::Duration::from_secs(600);
    let (inside, outside) = (
        root.acquire("flags/lock", "", ttl).await.unwrap(),
        root.acquire("certs/lock", "", ttl).await.unwrap(),
    );
    assert!(is_denied(edge.client().append(write("flags/a").holding(outside)).await));
    edge.client().append(write("flags/a").holding(inside)).await.unwrap();
}
