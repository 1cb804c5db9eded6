//! A running client follows changes of the members.

use serde_json::json;

use crate::adapter::{Language, put};
use crate::harness::{Cluster, eventually, succeed};

pub async fn a_client_outlives_every_member_that_it_was_given(language: Language) {
    let mut cluster = Cluster::start_secure(3).await;
    let config = json!({ "addresses": cluster.addresses(), "credentials": cluster.dir().join("root") });
    let mut client = language.connect(config).await;
    let first = client.put("k", "before").await;
    client.ok("subscribe", json!({ "prefix": "k", "from": first + 1 })).await;
    for old in 0..3 {
        let (new, member) = cluster.plan_replica(&format!("new{old}"));
        succeed(
            cluster
                .command(["member", "replace", &format!("r{old}"), &member, "--cluster"])
                .arg(cluster.dir()),
        );
        cluster.spawn(new);
        cluster.until_ready(new).await;
        // The client hears of the change with an answer, from a replica that has applied it.
        let position = client.put("k", "during").await;
        assert_eq!(client.entries(1).await[0][0], position);
        cluster.kill(&[old]);
    }
    let position = client.put("k", "after").await;
    assert_eq!(client.entries(1).await, [json!([position, "k", "after"])]);
}

pub async fn a_client_returns_to_an_address_that_is_a_members_again(language: Language) {
    let mut cluster = Cluster::start_secure(3).await;
    let config = json!({ "addresses": cluster.addresses()[..2], "credentials": cluster.dir().join("root") });
    let mut client = language.connect(config).await;
    client.put("k", "before").await;
    let (spare, back) =
        (cluster.plan_replica("spare"), cluster.plan_replica_at("back", cluster.address(0).into()));
    for (old, name, (new, member)) in [(0, "r0", spare.clone()), (spare.0, "spare", back)] {
        succeed(cluster.command(["member", "replace", name, &member, "--cluster"]).arg(cluster.dir()));
        cluster.spawn(new);
        cluster.until_ready(new).await;
        cluster.kill(&[old]);
        // The client hears of the change with an answer.
        cluster.until_applied().await;
        client.put("k", "during").await;
    }
    cluster.kill(&[1]);
    client.put("k", "after").await;
}

/// The replica is down during the change, so that it is certain to hear of it only by its peers' notice.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_removed_replica_tells_its_clients_of_its_successor() {
    let mut cluster = Cluster::start_secure(3).await;
    let root = cluster.dir().join("root");
    let config = json!({ "addresses": [cluster.address(0)], "credentials": root, "patience_ms": 10_000 });
    let mut client = Language::Rust.connect(config).await;
    eventually("it is connected", async || client.append(put("k", "")).await["ok"].as_u64()).await;
    cluster.until_applied().await;
    cluster.kill(&[0]);
    let (new, member) = cluster.plan_replica("new");
    succeed(cluster.command(["member", "replace", "r0", &member, "--cluster"]).arg(cluster.dir()));
    cluster.spawn(new);
    cluster.until_ready(new).await;
    cluster.spawn(0);
    let reply = eventually("it hears of the change", async || {
        let reply = client.append(put("k", "")).await;
        (reply["ok"].is_u64() || reply.to_string().contains("removed from the cluster")).then_some(reply)
    })
    .await;
    assert!(reply["ok"].is_u64(), "the client stays at the removed replica");
}
