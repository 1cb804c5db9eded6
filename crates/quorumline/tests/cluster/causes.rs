//! The log of slow requests, and `quorumline top`.

use std::time::Duration;

use quorumline_client::{Append, Client, Config, Consistency, Credentials};
use serde_json::{Value, json};

use crate::harness::{Cluster, eventually, refuse, succeed};

#[tokio::test(flavor = "multi_thread")]
async fn a_slow_request_is_logged_with_its_service_its_key_and_what_it_waited_for() {
    let cluster = Cluster::start(2).await;
    let client = cluster.client_of(0);
    client.append(Append::new().put("quick", "")).await.unwrap();
    cluster.pause(1);
    let resume = async {
        // The requests have then been open for over a second, however late they arrived.
        cluster.until_logged(0, "not connected to a majority").await;
        eventually("the write is under way", async || cluster.wal_holds(0, "secret").then_some(())).await;
        tokio::time::sleep(Duration::from_secs(2)).await;
        cluster.resume(1);
    };
    let (written, ()) = tokio::join!(client.append(Append::new().put("routes/a\nforged", "secret")), resume);
    written.unwrap();
    cluster.until_logged(0, r#"service="root" kind="append" key="routes/a\nforged""#).await;
    let log = cluster.log(0);
    let line = log.lines().find(|line| line.contains("routes/a")).unwrap();
    assert!(line.contains("slow request") && line.contains(" ms not connected to a majority"), "{line}");
    assert!(!log.contains("secret"));
}

#[tokio::test(flavor = "multi_thread")]
async fn top_sums_the_replicas_and_shows_only_the_keys_that_its_caller_may_read() {
    let mut cluster = Cluster::start_secure(3).await;
    cluster.shell(
        "for name in billing watcher; do quorumline certify $name --cluster . --out $name; done
        quorumline rights set billing --write bills/ --write private/
        quorumline rights set watcher --read .quotas/ --read bills/",
    );
    cluster.kill(&[2]);
    let credentials = Some(Credentials::load(cluster.dir().join("billing")).unwrap());
    let client = Client::new(Config { credentials, ..cluster.client_config() }).unwrap();
    tokio::spawn(async move {
        for number in 0.. {
            _ = client.via(0).append(Append::new().put(format!("bills/{number}"), "")).await;
            _ = client.via(1).append(Append::new().put("private/deep/hot", "")).await;
            _ = client.via(1).get(&format!("bills/{number}"), Consistency::Stale).await;
        }
    });
    let top = |service: &str, json: &[&'static str]| {
        let mut command = cluster.command(["top", "-n", "99"]);
        command.args(json).env("QUORUMLINE_CREDENTIALS", cluster.dir().join(service));
        command
    };
    let until_shown = async |service, prefix: &str| {
        eventually("the keys are shown", async || {
            let shown: Value =
                serde_json::from_slice(&top(service, &["--json"]).output().unwrap().stdout).ok()?;
            let row = |prefix| shown["keys"].as_array()?.iter().find(|key| key["prefix"] == prefix);
            let is_summed = ["writes", "reads"]
                .iter()
                .all(|load| row("bills/").is_some_and(|it| it[load].as_f64() > Some(0.0)));
            (is_summed && row(prefix).is_some() && shown["services"][0]["name"] == "billing")
                .then(|| shown.clone())
        })
        .await
    };
    let shown = until_shown("root", "private/deep/hot").await;
    assert!(!shown.to_string().contains(r#""private/deep/""#), "{shown}");
    assert!(
        shown["replicas"]
            .as_array()
            .unwrap()
            .contains(&json!({ "name": "r2", "trouble": "does not answer" }))
    );
    assert!(!until_shown("watcher", "bills/").await.to_string().contains("private"));
    assert!(succeed(&mut top("root", &[])).contains("Replica r2: does not answer"));
    refuse(&mut top("billing", &[]), "may not read");
}
