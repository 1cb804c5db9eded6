//! What monitoring and people are told is true, and the example alerts use metrics that exist.

use std::io::Write;
use std::process::Command;

use nix::fcntl::{FcntlArg, fcntl};
use quorumline_client::Append;
use serde_json::Value;

use crate::harness::{Cluster, PATIENCE, eventually, succeed};

/// Whether a replica's metrics have this line, which is given without the common prefix.
pub fn shows_metric(cluster: &Cluster, index: usize, line: &str) -> bool {
    fetch_from(cluster, index, "/metrics").1.contains(&format!("\nquorumline_{line}"))
}

fn fetch(cluster: &Cluster, path: &str) -> (u16, String) {
    fetch_from(cluster, 0, path)
}

pub fn fetch_from(cluster: &Cluster, index: usize, path: &str) -> (u16, String) {
    try_fetch_from(cluster, index, path).unwrap_or_else(|| panic!("replica {index} gave no answer to {path}"))
}

/// `None` if the port is closed, or the connection ends before the answer.
pub fn try_fetch_from(cluster: &Cluster, index: usize, path: &str) -> Option<(u16, String)> {
    let url = format!("http://{}{path}", cluster.address(index));
    let arguments = ["--silent", "--noproxy", "*", "--write-out", "%{http_code}", &url];
    let output =
        Some(Command::new("curl").args(arguments).output().unwrap()).filter(|it| it.status.success())?;
    let text = String::from_utf8(output.stdout).unwrap();
    let (body, code) = text.split_at(text.len() - 3);
    Some((code.parse().unwrap(), body.into()))
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replica_without_a_majority_is_alive_and_not_ready() {
    let mut cluster = Cluster::start(3).await;
    eventually("it is ready", async || (fetch(&cluster, "/readyz").0 == 200).then_some(())).await;
    cluster.kill(&[1, 2]);
    let reason = "not connected to a majority\n";
    // These have timers of their own, which may run out first. The last two need a machine that stalls.
    let interim = [
        "catching up\n",
        "not connected to a majority whose votes count\n",
        "its disk does not answer\n",
        "the consensus loop is stuck\n",
    ];
    let says_why = async || {
        let (code, why) = fetch(&cluster, "/readyz");
        assert!(code == 200 || code == 503 && (why == reason || interim.contains(&&*why)), "{code} {why}");
        (code == 503 && why == reason).then_some(())
    };
    eventually("it is not ready", says_why).await;
    assert_eq!(fetch(&cluster, "/livez").0, 200);
    assert!(succeed(&mut cluster.command(["status"])).contains("not connected to a majority"));
    eventually("the status names the silent voters", async || {
        succeed(&mut cluster.command(["status"])).contains("SLOW      Silent voters: r1, r2.").then_some(())
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replica_whose_logs_nobody_reads_serves_and_stops() {
    let (_unread, mut pipe) = std::io::pipe().unwrap();
    let capacity = fcntl(&pipe, FcntlArg::F_GETPIPE_SZ).unwrap();
    pipe.write_all(&vec![b'x'; capacity as usize]).unwrap();
    let mut cluster = Cluster::found(1, &["init", "--open"]);
    let mut serve = cluster.command_for("serve", 0);
    cluster.spawn_by(0, |_| serve.stderr(pipe).spawn().unwrap());
    let appending = cluster.client();
    let appended = tokio::time::timeout(PATIENCE, appending.append(Append::new().value("x"))).await;
    appended.unwrap().unwrap();
    cluster.stop(0).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_example_alerts_use_only_metrics_that_exist() {
    let cluster = Cluster::start(3).await;
    cluster.client_of(0).append(Append::new().value("x")).await.unwrap();
    cluster.until_applied().await;
    let (_, metrics) = fetch(&cluster, "/metrics");
    assert!(metrics.contains("\nquorumline_position 1"), "{metrics}");

    let alerts = include_str!("../../../../deploy/alerts.yml");
    let words = alerts.split(|c: char| !c.is_ascii_alphanumeric() && c != '_');
    // The followers' tests check theirs.
    for name in
        words.filter(|word| word.starts_with("quorumline_") && !word.starts_with("quorumline_follower_"))
    {
        assert!(
            [' ', '{'].iter().any(|end| metrics.contains(&format!("\n{name}{end}"))),
            "no metric is named {name}"
        );
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn each_link_shows_its_rates_and_its_bytes_by_class() {
    let cluster = Cluster::start(2).await;
    cluster.client_of(0).append(Append::new().value(vec![7; 10_000])).await.unwrap();
    let link = eventually("the status shows the value", async || {
        let link = cluster.status(0).await?.replicas.pop()?.link?;
        (link.sent_bytes["lane"] + link.sent_bytes["repair"] >= 10_000).then_some(link)
    })
    .await;
    assert!(link.spare_bytes_per_s > 0.0 && link.spare_bytes_per_s <= link.capacity_bytes_per_s, "{link:?}");
    for line in [
        r#"peer_capacity_bytes_per_second{peer="r1"}"#,
        r#"peer_spare_bytes_per_second{peer="r1"}"#,
        r#"peer_message_bytes_sent_total{peer="r1",class="catch_up"}"#,
        r#"replication_content_bytes_total{content="second_copies"}"#,
        "replication_received_bytes_total",
    ] {
        assert!(shows_metric(&cluster, 0, line), "{line}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn logs_can_be_json() {
    let mut cluster = Cluster::found(1, &["init", "--open"]);
    let mut serve = cluster.command_for("serve", 0);
    serve.args(["--log-format", "json"]);
    cluster.spawn_as(0, serve);
    cluster.until_ready(0).await;
    cluster.stop(0).await;
    let events: Vec<Value> = cluster.log(0).lines().map(|line| serde_json::from_str(line).unwrap()).collect();
    assert!(events.iter().any(|event| event["message"] == "started" && event["name"] == "r0"));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_browser_shows_the_status_page() {
    let mut cluster = Cluster::start(3).await;
    cluster.kill(&[2]);
    let client = cluster.client_of(0);
    client.append(Append::new().value("x")).await.unwrap();
    let expected = ["● serving", r#"<dd id="position">1</dd>"#, ">2 of 3<", ">r1</td>", ">silent</td>"];
    let expected = [&expected[..], &[">root</td>", ">&lt;b&gt;hot</td>"]].concat();
    tokio::spawn(async move {
        while client.get("<b>hot", quorumline_client::Consistency::Stale).await.is_ok() {
            tokio::time::sleep(std::time::Duration::from_millis(100)).await;
        }
    });
    eventually("the page shows the cluster", async || {
        let mut browser = Command::new("chromium");
        browser.args(["--headless", "--no-sandbox", "--no-proxy-server", "--disable-background-networking"]);
        browser.args(["--virtual-time-budget=1000", "--dump-dom"]);
        browser.arg(format!("--user-data-dir={}", cluster.dir().join("browser").display()));
        let page = succeed(browser.arg(format!("http://{}/", cluster.address(0))));
        expected.iter().all(|text| page.contains(text)).then_some(())
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_status_shows_addresses_only_to_a_caller_with_a_certificate() {
    let cluster = Cluster::start_secure(1).await;
    let url = format!("https://{}/status.json", cluster.address(0));
    let anonymous = succeed(Command::new("curl").args(["--silent", "--noproxy", "*", "--insecure", &url]));
    assert!(anonymous.contains("\"r0\"") && !anonymous.contains("\"127."), "{anonymous}");
    assert!(succeed(&mut cluster.command(["status"])).contains(cluster.address(0)));
}

#[tokio::test(flavor = "multi_thread")]
async fn control_characters_forge_no_log_line() {
    for format in ["text", "json"] {
        let mut cluster = Cluster::found(2, &["init", "--open"]);
        cluster.configure(0, "routes", "r1", "h\x1b[31m\u{9b}\nforged:1");
        let mut serve = cluster.command_for("serve", 0);
        serve.args(["--log-format", format]);
        cluster.spawn_as(0, serve);
        cluster.until_logged(0, "forged").await;
        let log = cluster.log(0);
        assert!(!log.contains(['\x1b', '\u{9b}']) && !log.contains("\nforged"), "{log:?}");
    }
}
