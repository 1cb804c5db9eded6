use quorumline_api::log_client::LogClient;
use quorumline_api::{AppendRequest, Code, SubscribeRequest, Write};
use quorumline_client::{Config, Credentials};

use super::harness::{quorumline, succeed};
use super::*;

pub async fn enrol(cluster: &Cluster, service: &str, rights: &str) -> Client {
    let out = cluster.dir().join(service);
    succeed(quorumline(["certify", service, "--cluster"]).arg(cluster.dir()).arg("--out").arg(&out));
    put(&cluster.client(), &format!(".rights/{service}"), rights).await;
    Client::new(Config { credentials: Some(Credentials::load(out).unwrap()), ..cluster.client_config() })
        .unwrap()
}

/// A follower of the whole log, and behind it one that may forward flags.
pub async fn chain(cluster: &Cluster) -> (Follower, Follower) {
    put(&cluster.client(), ".rights/hub", "forward").await;
    put(&cluster.client(), ".rights/edge", "read .rights/\nread certs/\nforward flags/").await;
    let hub = Follower::start(cluster, "hub", &cluster.addresses(), &[]);
    let edge = Follower::start(cluster, "edge", &hub.as_source(), &["certs/", "flags/"]);
    (hub, edge)
}

pub fn is_denied<T>(result: Result<T, Error>) -> bool {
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

#[tokio::test]
async fn a_running_follower_takes_up_a_new_identity_and_survives_a_bad_one() {
    let cluster = Cluster::start_secure(1).await;
    let root = cluster.client();
    put(&root, ".rights/old", "forward").await;
    put(&root, ".rights/new", "forward").await;
    let follower = Follower::start(&cluster, "old", &cluster.addresses(), &[]);
    let (client, mut keys) = (follower.client(), 0..);
    let mut subscription = client.subscribe(Start::Position(3), "");
    let mut assert_works = async || {
        let position = put(&client, &format!("k{}", keys.next().unwrap()), "").await;
        entries_until(&mut subscription, position).await;
    };
    let until_logged = async |text| eventually(text, async || follower.log().find(text)).await;
    assert_works().await;

    let install = |from: &std::path::Path, file| std::fs::copy(from.join(file), follower.folder.join(file));
    let stranger = Cluster::found(1, &["init"]);
    install(&stranger.dir().join("root"), "service.pem").unwrap();
    until_logged("keeping the old").await;
    install(&stranger.dir().join("root"), "service.key").unwrap();
    until_logged("cannot connect with the new credentials").await;
    assert_works().await;

    let host = follower.address.split_once(':').unwrap().0;
    let mut certify = quorumline(["certify", "new", "--host", host, "--cluster"]);
    succeed(certify.arg(cluster.dir()).arg("--out").arg(&follower.folder));
    until_logged("reloaded the client port's certificates").await;
    root.append(Append::new().delete(".rights/old")).await.unwrap();
    let is_new = async || client.append(Append::new().put("k", "")).await.ok();
    eventually("it forwards under its new name", is_new).await;
    assert_works().await;
    follower.client().get("k", Linearizable).await.unwrap();
}

/// The steps of `docs/security.md`. The follower and its source are never restarted.
#[tokio::test(flavor = "multi_thread")]
async fn replicas_and_a_follower_move_to_a_new_authority_while_they_run() {
    let mut cluster = Cluster::start_secure(3).await;
    put(&cluster.client(), ".rights/edge", "forward").await;
    let follower = Follower::start(&cluster, "edge", &cluster.addresses()[..1], &[]);
    put(&follower.client(), "k", "old").await;

    let next = cluster.dir().join("next");
    succeed(quorumline(["new-authority", "--cluster"]).arg(cluster.dir()).arg("--out").arg(&next));
    let mut holders: Vec<_> = (0..3).map(|index| cluster.folder(index).join("tls")).collect();
    holders.push(follower.folder.clone());
    let trust = |file| {
        for holder in &holders {
            std::fs::copy(next.join("authority").join(file), holder.join("authority.pem")).unwrap();
        }
    };
    trust("authority.pem");
    for index in 0..3 {
        succeed(cluster.command_for("recertify", index).arg("--cluster").arg(&next));
    }
    let host = follower.address.split_once(':').unwrap().0;
    let mut certify = quorumline(["certify", "edge", "--host", host, "--cluster"]);
    succeed(certify.arg(&next).arg("--out").arg(&follower.folder));
    trust("new.pem");

    let addresses = [cluster.address(0), cluster.address(1), &follower.address].map(String::from);
    for address in addresses {
        let connect = |root: std::path::PathBuf| {
            let credentials = Credentials::load(root).unwrap();
            // Both trust both authorities, so that any refusal is the server's.
            let authority = Credentials::load(next.join("root")).unwrap().authority;
            let config = Config { addresses: vec![address.clone()], ..cluster.client_config() };
            Client::new(Config {
                credentials: Some(Credentials { authority, folder: None, ..credentials }),
                ..config
            })
        };
        let is_refused = async || connect(cluster.dir().join("root")).unwrap().channel().await.err();
        eventually("the old root is refused", is_refused).await;
        put(&connect(next.join("root")).unwrap(), "k", "new").await;
    }

    // Started afresh, it trusts only the new authority, and the only majority needs it.
    cluster.kill(&[1, 2]);
    cluster.spawn(2);
    let root = follower.client_as("next/root");
    put(&root, "k", "newer").await;
    root.get("k", Linearizable).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_subscription_outlasts_a_revocation_that_was_undone_before_its_follower_heard_of_it() {
    let cluster = Cluster::start_secure(1).await;
    let (root, link) = (cluster.client(), harness::Proxy::to(cluster.address(0)).await);
    put(&root, ".rights/edge", "read").await;
    enrol(&cluster, "app", "read flags/").await;
    let edge = Follower::start(&cluster, "edge", std::slice::from_ref(&link.address), &[]);
    let mut subscription = edge.client_as("app").subscribe(Start::Position(1), "flags/");
    entries_until(&mut subscription, put(&root, "flags/a", "before").await).await;

    link.set(harness::Flow::Frozen);
    root.append(Append::new().delete(".rights/app").put("flags/a", "meanwhile")).await.unwrap();
    for _ in 0..12 {
        root.append(Append::new().put("large", harness::incompressible(1_000_000))).await.unwrap();
    }
    put(&root, ".rights/app", "read flags/").await;
    let last = put(&root, "flags/a", "after").await;
    link.set(harness::Flow::AnswersFor(3_000_000));
    let local = edge.client();
    let is_revoked = async || local.get(".rights/app", Stale).await.ok()?.entry.is_none().then_some(());
    eventually("the follower stands at the revocation", is_revoked).await;
    link.set(harness::Flow::Both);
    assert_eq!(entries_until(&mut subscription, last).await.len(), 2);
}
