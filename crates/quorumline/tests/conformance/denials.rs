//! A call that its service may make is not denied for the sake of its path, or of a key that has been replaced.

use std::time::Duration;

use serde_json::json;

use crate::adapter::{Adapter, Language, put};
use crate::follower::Follower;
use crate::harness::{Cluster, Proxy};

async fn web_at(language: Language, cluster: &Cluster, addresses: &[&str]) -> Adapter {
    language.connect(json!({ "addresses": addresses, "credentials": cluster.dir().join("web") })).await
}

async fn cluster_with_web() -> Cluster {
    let cluster = Cluster::start_secure(1).await;
    cluster.shell("quorumline certify web --cluster . --out web; quorumline rights set web --write web/");
    cluster
}

/// The replica is far away, so the follower is the favourite, both of a client and of another follower.
pub async fn what_a_follower_may_not_forward_goes_to_a_replica(language: Language) {
    let cluster = cluster_with_web().await;
    cluster.shell(
        "quorumline rights set hub --all read --forward web/near/; quorumline rights set edge --all forward",
    );
    let hub = Follower::start(&cluster, "hub", &cluster.addresses(), &[]);
    let mut alone = web_at(language, &cluster, &[&hub.address]).await;
    alone.put("web/near/a", "").await;
    assert_eq!(alone.append(put("web/a", "")).await["error"], "Denied");

    let far = Proxy::delayed(cluster.address(0), Duration::from_millis(100)).await;
    let edge = Follower::start(&cluster, "edge", &[hub.address.clone(), far.address.clone()], &[]);
    for addresses in [&[&*hub.address, &far.address][..], &[&edge.address]] {
        let mut web = web_at(language, &cluster, addresses).await;
        for _ in 0..5 {
            web.put("web/a", "").await;
        }
        assert_eq!(web.append(put("other", "")).await["error"], "Denied");
        let (first, second) = (web.put("web/b", "one").await, web.put("web/b", "two").await);
        let back = json!({ "keys": { "prefix": "web/b" }, "at_position": first, "seen": second });
        assert_eq!(web.ok("roll_back", back).await, 1);
        assert_eq!(web.ok("leases", json!({})).await, json!([]));
    }
}

/// The files are read once a second, so a single round could be lucky.
pub async fn a_renewed_service_outlasts_the_immediate_revocation_of_its_old_key(language: Language) {
    let cluster = cluster_with_web().await;
    let mut web = web_at(language, &cluster, &[cluster.address(0)]).await;
    web.ok("subscribe", json!({ "prefix": "web/", "from": 1 })).await;
    for _ in 0..6 {
        let position = web.put("web/a", "").await;
        assert_eq!(web.next().await["entries"][0][0], position);
        cluster.shell(
            "quorumline certify web --cluster . --out new; quorumline certificate revoke web/service.pem; mv new/* web",
        );
    }
}

pub async fn a_service_outlasts_the_revocation_of_its_followers_key(language: Language) {
    let cluster = cluster_with_web().await;
    cluster.shell("for name in hub edge; do quorumline rights set $name --all forward; done");
    let hub = Follower::start(&cluster, "hub", &cluster.addresses(), &[]);
    let edge = Follower::start(&cluster, "edge", &hub.as_source(), &[]);
    let mut web = web_at(language, &cluster, &[&edge.address]).await;
    web.put("web/a", "").await;
    for (name, follower) in [("hub", &hub), ("edge", &edge)].repeat(2) {
        let host = follower.address.split_once(':').unwrap().0;
        cluster.shell(&format!(
            "quorumline certify {name} --cluster . --out new-{name} --host {host}
             quorumline certificate revoke {name}/service.pem; mv new-{name}/service.* {name}"
        ));
        web.put("web/a", "").await;
        web.get("web/a").await;
    }
}
