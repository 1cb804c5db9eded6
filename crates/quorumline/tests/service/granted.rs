//! Leases without a key, and keys with a time to live.

use std::time::{Duration, Instant};

use quorumline_client::Consistency::Linearizable;
use quorumline_client::{Append, Error, LeaseId};
use serde_json::json;

use super::http::call;
use super::*;

const YEAR: Duration = Duration::from_secs(365 * 24 * 3600);

#[tokio::test]
async fn a_lease_lasts_while_it_is_kept_alive_and_then_takes_its_keys_along() {
    let cluster = Cluster::start(3).await;
    let (client, ttl) = (cluster.client(), Duration::from_secs(4));
    let lease = client.grant(ttl).await.unwrap();
    let keys = Append::new().put_granted("a", "", lease).put_expiring("b", "", Duration::from_secs(1));
    client.append(keys).await.unwrap();
    let (began, mut renewed_at) = (Instant::now(), Instant::now());
    while began.elapsed() < ttl + Duration::from_secs(1) {
        renewed_at = Instant::now();
        assert_eq!(client.keep_alive(&[LeaseId(1), lease]).await, Ok(vec![None, Some(ttl)]));
        tokio::time::sleep(Duration::from_millis(300)).await;
    }
    eventually("time has passed", async || {
        client.lease_info(lease).await.unwrap().filter(|it| it.left_ms < 4000)
    })
    .await;
    let are_gone = async || client.list("", Linearizable).await.unwrap().entries.is_empty().then_some(());
    eventually("both keys have expired", are_gone).await;
    assert!(renewed_at.elapsed() >= ttl);
    assert_eq!(
        (client.lease_info(lease).await, client.revoke(lease).await),
        (Ok(None), Err(Error::LeaseGone))
    );
}

#[tokio::test]
async fn many_leases_are_each_kept_alive_and_outlast_a_restart() {
    let mut cluster = Cluster::start(1).await;
    let client = cluster.client();
    let ttl = |id: i64| YEAR - Duration::from_secs(id as u64);
    let grants = (1..=2500).step_by(2).map(|id| client.grant_as(LeaseId(id), ttl(id)));
    futures::future::try_join_all(grants).await.unwrap();
    assert_eq!(client.grant_as(LeaseId(1), YEAR).await, Err(Error::LeaseExists));
    let renew = async |id| client.keep_alive(&[LeaseId(id)]).await.unwrap()[0];
    let renewed = futures::future::join_all((1..=2500).map(renew)).await;
    assert!(renewed.into_iter().eq((1..=2500).map(|id| (id % 2 == 1).then(|| ttl(id)))));

    for first in [0, 1000] {
        let tie = |all: Append, n| all.put_granted(format!("{n:04}"), "", LeaseId(1));
        client.append((first..first + 1000).fold(Append::new(), tie)).await.unwrap();
    }
    cluster.kill(&[0]);
    cluster.spawn(0);
    assert!(client.leases().await.unwrap().iter().map(|lease| lease.id).eq((1..=2500).step_by(2)));
    let info = client.lease_info(LeaseId(1)).await.unwrap().unwrap();
    assert!(info.keys.into_iter().eq((0..2000).map(|n| format!("{n:04}"))));
    assert!(Duration::from_millis(info.left_ms) > YEAR - Duration::from_secs(600));
}

#[tokio::test]
async fn curl_can_grant_renew_list_and_revoke() {
    let cluster = Cluster::start(1).await;
    let call = |method, path: &str, body| call(&cluster, method, path, body);
    assert_eq!(
        call("POST", "/v1/grants", r#"{"ttl_ms": 600000, "lease_id": -7}"#),
        (200, json!({ "lease_id": -7 }))
    );
    call("PUT", "/v1/keys/a?lease_id=-7", "");
    call("PUT", "/v1/keys/b?ttl_ms=600000", "");
    assert_eq!(call("POST", "/v1/grants/-7/renew", ""), (200, json!({ "ttl_ms": 600_000 })));
    assert_eq!(call("GET", "/v1/grants/-7", "").1["keys"], json!([{ "key": "a" }]));
    assert_eq!(call("GET", "/v1/leases/2", "").1["key"], "b");
    let all = call("GET", "/v1/leases", "").1;
    assert_eq!((&all["leases"][0]["token"], &all["leases"][1]["lease_id"]), (&json!(2), &json!(-7)));
    assert_eq!(call("DELETE", "/v1/grants/-7", ""), (200, json!({ "revision": 4 })));
    assert_eq!([call("GET", "/v1/grants/-7", "").0, call("POST", "/v1/grants/-7/renew", "").0], [412; 2]);
    assert_eq!(call("GET", "/v1/log?from=3&with_meta=true", "").1["entries"][0]["lease_end"], "released");
}
