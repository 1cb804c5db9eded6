//! The files in `deploy/`, in a real Prometheus that scrapes real replicas and a follower.

use std::fs;
use std::process::{Child, Command};

use quorumline_client::Consistency::Linearizable;
use serde_json::Value;

use crate::harness::{Cluster, eventually, fresh_address, quorumline, succeed};
use crate::process::Follower;
use crate::put;

const DEPLOY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../deploy");

fn deployed(name: &str) -> String {
    fs::read_to_string(format!("{DEPLOY}/{name}")).unwrap()
}

fn items(list: &Value) -> impl Iterator<Item = &Value> {
    list.as_array().into_iter().flatten()
}

struct Prometheus {
    address: String,
    process: Child,
}

impl Prometheus {
    /// As the comment in `prometheus.yml` says.
    fn start(cluster: &Cluster, follower: &Follower) -> Self {
        succeed(
            quorumline(["certify", "monitor", "--cluster", ".", "--out", "monitor"])
                .current_dir(cluster.dir()),
        );
        succeed(&mut cluster.command(["rights", "set", "monitor", "--read", ".quotas/"]));
        let mut config = deployed("prometheus.yml").replace("15s", "1s");
        let addresses = cluster.addresses().into_iter().chain(follower.as_source());
        for (site, address) in ["iad", "lhr", "sin", "gig"].into_iter().zip(addresses) {
            config = config.replace(&format!("{site}.example:7400"), &address);
        }
        fs::write(cluster.dir().join("prometheus.yml"), config).unwrap();
        fs::write(cluster.dir().join("alerts.yml"), deployed("alerts.yml")).unwrap();
        let (address, mut command) = (fresh_address(), Command::new("prometheus"));
        command.args(["--config.file=prometheus.yml", "--storage.tsdb.path=series", "--log.level=warn"]);
        command.arg(format!("--web.listen-address={address}")).current_dir(cluster.dir());
        Self { address, process: command.spawn().expect("`cargo xtask test` installs Prometheus") }
    }

    /// Null until it has started.
    fn ask(&self, path: &str, query: &str) -> Value {
        let mut curl = Command::new("curl");
        curl.args(["--silent", "--noproxy", "*", "--get", "--data-urlencode", &format!("query={query}")]);
        let output = curl.arg(format!("http://{}/api/v1/{path}", self.address)).output().unwrap();
        let mut answer: Value = serde_json::from_slice(&output.stdout).unwrap_or_default();
        assert!(answer["errorType"] != "bad_data" && answer["errorType"] != "execution", "{query}: {answer}");
        answer["data"].take()
    }

    async fn until_found(&self, query: &str) {
        eventually(query, async || self.ask("query", query)["result"].get(0).map(drop)).await
    }
}

impl Drop for Prometheus {
    fn drop(&mut self) {
        let _ = self.process.kill().and_then(|()| self.process.wait());
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn every_query_of_the_dashboard_and_of_the_alerts_finds_data_and_an_outage_raises_alerts() {
    let mut cluster = Cluster::start_secure(3).await;
    succeed(&mut cluster.command(["rights", "set", "edge", "--read=.rights/", "--write=a/"]));
    let follower = Follower::start(&cluster, "edge", &cluster.addresses(), &["a/"]);
    let prometheus = Prometheus::start(&cluster, &follower);
    let as_edge = |key| {
        let mut command = cluster.command(["append", "--key", key, "value"]);
        command.env("QUORUMLINE_CREDENTIALS", &follower.folder).output().unwrap().status.success()
    };
    assert!(as_edge("a/1") && !as_edge("b/1"));
    put(&cluster.client(), "a/2", "value").await;
    follower.client().get("a/2", Linearizable).await.unwrap();

    let dashboard: Value = serde_json::from_str(&deployed("dashboard.json")).unwrap();
    let targets = Vec::from_iter(items(&dashboard["panels"]).flat_map(|panel| items(&panel["targets"])));
    assert!(targets.len() > 30);
    for target in targets {
        let query = target["expr"].as_str().unwrap().replace("${job}", "$job").replace("$job", "quorumline");
        let query = query.replace("$instance", ".*").replace("$__rate_interval", "5m");
        let labels = target["legendFormat"].as_str().unwrap().split("{{").skip(1);
        let labels = Vec::from_iter(labels.map(|rest| rest.split_once("}}").unwrap().0));
        let has_labels = |series: &Value| labels.iter().all(|label| series["metric"][label].is_string());
        eventually(&query, async || {
            items(&prometheus.ask("query", &query)["result"]).any(has_labels).then_some(())
        })
        .await;
    }
    let alerts = deployed("alerts.yml");
    for word in alerts.split(|c: char| !c.is_ascii_alphanumeric() && c != '_') {
        if word.starts_with("quorumline_") {
            prometheus.until_found(word).await;
        }
    }
    eventually("every rule has been evaluated", async || {
        let rules = prometheus.ask("rules", "");
        let healthy = items(&rules["groups"][0]["rules"]).filter(|rule| rule["health"] == "ok");
        (healthy.count() == alerts.matches("- alert:").count()).then_some(())
    })
    .await;

    for (index, names) in [(2, ["NoFailureToSpare", "ReplicaDown"].as_slice()), (1, &["Unavailable"])] {
        cluster.kill(&[index]);
        for name in names {
            prometheus.until_found(&format!("ALERTS{{alertname='Quorumline{name}'}}")).await;
        }
    }
}

#[test]
fn every_alert_fires_on_the_series_that_its_test_gives_it() {
    succeed(Command::new("promtool").args(["test", "rules", "alerts.test.yml"]).current_dir(DEPLOY));
    let (alerts, tests) = (deployed("alerts.yml"), deployed("alerts.test.yml"));
    for name in alerts.lines().filter_map(|line| line.trim().strip_prefix("- alert: ")) {
        assert!(tests.contains(&format!("alertname=\"{name}\"")), "{name} has no test");
    }
}
