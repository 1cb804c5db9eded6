//! A running client follows changes of the members.

use serde_json::json;

use crate::adapter::Language;
use crate::harness::{Cluster, succeed};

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
