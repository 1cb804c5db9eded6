use std::time::Duration;

use quorumline_api::append_request::Lease;

use super::*;

fn on_lease(lease: Lease) -> AppendRequest {
    AppendRequest { lease: Some(lease), ..AppendRequest::default() }
}

fn acquire(ttl_ms: u64) -> AppendRequest {
    on_lease(Lease::Acquire(Acquire { key: "lock".into(), value: Bytes::new(), ttl_ms, guarded: false }))
}

#[tokio::test]
async fn a_lease_runs_out_though_its_replica_is_dead_and_its_holder_is_fenced() {
    let mut cluster = Cluster::start(3).await;
    let token = append(&connect(&cluster, 0).await, acquire(1000)).await.unwrap();
    cluster.kill(&[0]);

    let log = connect(&cluster, 1).await;
    let next = eventually("the lease expires", async || append(&log, acquire(600_000)).await.ok()).await;
    assert_eq!(next, token + 2, "one delete lies between, however many replicas proposed it");
    assert_eq!(append(&log, on_lease(Lease::Renew(token))).await, Err(Code::LeaseGone));
    assert_eq!(append(&log, AppendRequest { holding: token, ..put("k", "old") }).await, Err(Code::LeaseGone));
    assert_eq!(append(&log, AppendRequest { holding: next, ..put("k", "new") }).await, Ok(next + 1));
}

#[tokio::test]
async fn a_lease_and_its_keys_outlast_an_outage_longer_than_its_time() {
    const TTL: Duration = Duration::from_secs(15);
    let cluster = Cluster::start(3).await;
    let log = connect(&cluster, 0).await;
    let token = append(&log, acquire(TTL.as_millis() as u64)).await.unwrap();
    let mut tied = put("tied", "v");
    tied.writes[0].lease = token;
    append(&log, tied).await.unwrap();
    tokio::time::sleep(Duration::from_secs(1)).await;

    [1, 2].into_iter().for_each(|index| cluster.pause(index));
    tokio::time::sleep(TTL).await;
    [1, 2].into_iter().for_each(|index| cluster.resume(index));
    // Time for a wrong expiry to win the race with the renewal.
    get(&log, "lock").await.unwrap();
    tokio::time::sleep(Duration::from_secs(1)).await;

    assert_eq!(append(&log, on_lease(Lease::Renew(token))).await, Ok(token));
    assert!(get(&log, "tied").await.unwrap().is_some());
    append(&log, on_lease(Lease::Release(token))).await.unwrap();
    assert_eq!(get(&log, "tied").await, Ok(None));
}

#[tokio::test]
async fn a_lease_runs_out_though_no_replica_stays_up_for_its_time_to_live() {
    const TTL: Duration = Duration::from_secs(15);
    let mut cluster = Cluster::start(3).await;
    let began = std::time::Instant::now();
    append(&connect(&cluster, 0).await, acquire(TTL.as_millis() as u64)).await.unwrap();
    for index in (0..3).cycle() {
        tokio::time::sleep(Duration::from_secs(1)).await;
        cluster.kill(&[index]);
        cluster.spawn(index);
        cluster.until_ready(index).await;
        if get(&connect(&cluster, index).await, "lock").await == Ok(None) {
            break;
        }
        assert!(began.elapsed() < 6 * TTL, "the lease is still held");
    }
    assert!(began.elapsed() >= TTL, "it ended after {:?}", began.elapsed());
}
