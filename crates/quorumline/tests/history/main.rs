//! The keys' past, streams, large objects and purges, on real replicas and followers.

#[path = "../followers/process.rs"]
#[allow(dead_code)]
mod follower;
#[path = "../harness/mod.rs"]
mod harness;

mod compactions;
mod inputs;
mod large_rollbacks;
mod large_transactions;
mod objects;
mod past;
mod purges;
mod rollbacks;
mod streams;
mod times;
mod uploads;
mod whole_requests;
mod wrong_clocks;

use std::process::Command;
use std::time::{Duration, SystemTime};

use quorumline_client::Consistency::{Linearizable, Stale};
use quorumline_client::*;
use serde_json::{Value, json};

use self::follower::Follower;
use self::harness::{Cluster, PATIENCE, eventually, quorumline, refuse, succeed};

async fn put(client: &Client, key: &str, value: &str) -> u64 {
    client.append(Append::new().put(key, value.to_owned())).await.unwrap()
}

async fn enrol(cluster: &Cluster, service: &str, rights: &str) -> Client {
    let out = cluster.dir().join(service);
    succeed(quorumline(["certify", service, "--cluster"]).arg(cluster.dir()).arg("--out").arg(&out));
    put(&cluster.client(), &format!(".rights/{service}"), rights).await;
    let credentials = Some(Credentials::load(out).unwrap());
    Client::new(Config { credentials, ..cluster.client_config() }).unwrap()
}

/// Overwrites one key until every running replica has trimmed its log, and given up other keys' history, beyond all so far.
async fn flood(cluster: &Cluster) {
    let client = cluster.client();
    let last = put(&client, "noise", "").await;
    for index in cluster.running() {
        let replica = cluster.client_of(index);
        eventually("the log is trimmed", async || {
            client.append(Append::new().put("noise", vec![0; 200_000])).await.unwrap();
            let is_trimmed =
                matches!(replica.read(Range::from(last), Stale).await, Err(Error::Trimmed { .. }));
            let past = replica.query(Txn::new().then(ReadOp::new("noise")), Some(last), Stale).await;
            (is_trimmed && matches!(past, Err(Error::Trimmed { .. }))).then_some(())
        })
        .await;
    }
}

/// The log's time of an entry. Later entries get a later one.
async fn time_of(client: &Client, key: &str) -> SystemTime {
    let latest = client.history(key, None, 1, Linearizable).await.unwrap().entries.remove(0);
    tokio::time::sleep(Duration::from_millis(50)).await;
    SystemTime::UNIX_EPOCH + Duration::from_millis(latest.meta.unwrap().time_ms)
}

fn values(entries: &[Entry]) -> Vec<&str> {
    entries.iter().map(|it| if it.deleted { "-" } else { str::from_utf8(&it.value).unwrap() }).collect()
}

fn curl(address: &str, method: &str, path: &str) -> Command {
    let mut command = Command::new("curl");
    command.args(["--silent", "--noproxy", "*", "--request", method, &format!("http://{address}/v1/{path}")]);
    command
}

fn call(cluster: &Cluster, method: &str, path: &str) -> Value {
    serde_json::from_str(&succeed(&mut curl(cluster.address(0), method, path))).unwrap()
}
