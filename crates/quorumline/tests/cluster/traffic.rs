//! Who asks for what: the metrics by service, and the audit lines.

use std::process::Command;

use futures::future::join_all;
use quorumline_client::Consistency::Linearizable;
use quorumline_client::{Append, Client, Config, Credentials, Start};

use crate::harness::{Cluster, eventually, quorumline, succeed};

/// A service that may write `b/`.
fn billing(cluster: &Cluster) -> Client {
    succeed(
        quorumline(["certify", "billing", "--cluster", ".", "--out", "billing"]).current_dir(cluster.dir()),
    );
    succeed(&mut cluster.command(["rights", "set", "billing", "--write", "b/"]));
    let credentials = Some(Credentials::load(cluster.dir().join("billing")).unwrap());
    Client::new(Config { credentials, ..cluster.client_config() }).unwrap()
}

fn curl(cluster: &Cluster, service: Option<&str>, path: &str) -> Command {
    let mut curl = Command::new("curl");
    curl.args(["--silent", "--noproxy", "*", "--cacert", "root/authority.pem"]).current_dir(cluster.dir());
    if let Some(service) = service {
        curl.args(["--cert", &format!("{service}/service.pem"), "--key", &format!("{service}/service.key")]);
    }
    curl.arg(format!("https://{}{path}", cluster.address(0)));
    curl
}

fn metric(cluster: &Cluster, reader: Option<&str>, series: &str) -> u64 {
    let (text, start) = (succeed(&mut curl(cluster, reader, "/metrics")), format!("quorumline_{series} "));
    text.lines().find_map(|line| line.strip_prefix(&start)).map_or(0, |value| value.parse().unwrap())
}

#[tokio::test(flavor = "multi_thread")]
async fn requests_by_every_api_count_for_their_service_which_only_a_monitor_sees() {
    let cluster = Cluster::start_secure(1).await;
    let client = billing(&cluster);
    let count = |name: &str, label: &str| {
        metric(&cluster, Some("root"), &format!(r#"{name}{{service="billing"{label}}}"#))
    };

    // etcd's gateway: a put and a read of `b/1`, and a put of `a`.
    for (path, body) in
        [("put", r#"{"key":"Yi8x"}"#), ("range", r#"{"key":"Yi8x"}"#), ("put", r#"{"key":"YQ=="}"#)]
    {
        succeed(curl(&cluster, Some("billing"), &format!("/v3/kv/{path}")).args(["--data", body]));
    }
    assert!(count("requests_total", r#",kind="txn""#) >= 2);
    assert!(count("requests_total", r#",kind="range""#) >= 1);

    client.append(Append::new().put("b/2", vec![7; 10_000])).await.unwrap();
    client.get("secret", Linearizable).await.unwrap_err();
    assert!(
        count("requests_total", r#",kind="append""#) >= 1 && count("requests_total", r#",kind="get""#) >= 1
    );
    assert!(
        count("append_bytes_total", "") >= 10_000 && count("request_errors_total", r#",code="DENIED""#) >= 1
    );

    let mut subscription = client.subscribe(Start::Position(1), "b/");
    subscription.next().await.unwrap();
    eventually("it is counted", async || {
        // Only a subscription that is polled comes back after a lost connection.
        _ = tokio::time::timeout(std::time::Duration::from_secs(1), subscription.next()).await;
        (count("subscriptions", "") >= 1 && count("connections", "") >= 1).then_some(())
    })
    .await;
    drop((subscription, client));
    eventually("it has left", async || {
        (count("subscriptions", "") + count("connections", "") == 0).then_some(())
    })
    .await;

    for reader in [None, Some("billing")] {
        assert!(!succeed(&mut curl(&cluster, reader, "/metrics")).contains("service=\""));
        assert!(metric(&cluster, reader, "append_bytes_total") >= 10_000);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn denials_and_acts_are_logged_with_their_author_and_a_flood_hides_nothing() {
    let cluster = Cluster::start_secure(1).await;
    let (client, began) = (billing(&cluster), std::time::Instant::now());
    client.append(Append::new().put("secret\nforged", "hunter2")).await.unwrap_err();
    let flood = join_all((0..500).map(|_| client.get("secret", Linearizable))).await;
    assert!(flood.iter().all(Result::is_err));
    succeed(cluster.command(["backup"]).arg(cluster.dir().join("backup")));
    succeed(&mut cluster.command(["lease", "resume"]));
    succeed(&mut cluster.command(["rights", "set", "last", "--read", "z/"]));
    cluster.until_logged(0, ".rights/last").await;

    let log = cluster.log(0);
    let count =
        |words: &[&str]| log.lines().filter(|line| words.iter().all(|word| line.contains(word))).count();
    for words in [
        ["administrative act", r#"service="root""#, "set .rights/billing to write b/"],
        ["administrative act", r#"service="root""#, "take a backup"],
        ["administrative act", r#"service="root""#, "resume granting leases"],
        ["denied", r#"service="billing""#, "the right to write"],
        ["denied", r#"service="billing""#, "may not read"],
    ] {
        assert!(count(&words) > 0, "{words:?}");
    }
    assert!(count(&["denied"]) as u64 <= 11 + began.elapsed().as_secs() / 10);
    assert!(!log.contains("hunter2") && !log.contains("\nforged"));
}
