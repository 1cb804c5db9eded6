//! `quorumline followers`.

use serde_json::Value;

use crate::harness::{Cluster, eventually, quorumline, refuse, succeed};
use crate::process::Follower;
use crate::put;

#[tokio::test(flavor = "multi_thread")]
async fn any_replica_leads_to_the_followers_of_every_tier() {
    let cluster = Cluster::start_secure(2).await;
    for name in ["hub", "edge"] {
        succeed(&mut cluster.command(["rights", "set", name, "--read=.rights/", "--read=a/"]));
    }
    let hub = Follower::start(&cluster, "hub", &[cluster.address(1).into()], &["a/"]);
    let edge = Follower::start(&cluster, "edge", &hub.as_source(), &["a/"]);
    let last = put(&cluster.client(), "a/1", "value").await;

    let list = || cluster.command(["followers", "-e", cluster.address(0)]);
    for (name, follower, source, depth) in
        [("hub", &hub, cluster.address(1), 1), ("edge", &edge, &hub.address, 2)]
    {
        let row = eventually("it is listed as current", async || {
            let listed: Value =
                serde_json::from_slice(&list().arg("--json").output().unwrap().stdout).ok()?;
            let row = listed["followers"].as_array()?.iter().find(|row| row["name"] == name)?;
            (row["position"] == last && row["staleness_ms"].is_u64()).then(|| row.clone())
        })
        .await;
        assert!(
            row["address"] == *follower.address && row["source"] == source && row["depth"] == depth,
            "{row}"
        );
    }
    eventually("the table shows it", async || {
        String::from_utf8(list().output().unwrap().stdout).unwrap().contains(&edge.address).then_some(())
    })
    .await;

    succeed(quorumline(["certify", "guest", "--cluster", ".", "--out", "guest"]).current_dir(cluster.dir()));
    refuse(list().env("QUORUMLINE_CREDENTIALS", cluster.dir().join("guest")), "may not read");
}
