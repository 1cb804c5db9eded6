use quorumline_client::{Append, Config, Credentials};

use super::harness::{quorumline, succeed};
use super::*;

const DENIED: &str = "PermissionDenied etcdserver: permission denied";
const WATCH_DENIED: &str = "rpc error: code = PermissionDenied desc = etcdserver: permission denied";

async fn enrol(cluster: &Cluster, service: &str) -> Etcd {
    let out = cluster.dir().join(service);
    succeed(quorumline(["certify", service, "--cluster"]).arg(cluster.dir()).arg("--out").arg(&out));
    let config = Config { credentials: Some(Credentials::load(out).unwrap()), ..cluster.client_config() };
    Etcd::of(&Client::new(config).unwrap()).await
}

#[tokio::test]
async fn a_service_has_its_own_rights_at_a_replica_and_through_a_follower() {
    let cluster = Cluster::start_secure(1).await;
    let (root, direct) = (cluster.client(), enrol(&cluster, "flags").await);
    root.append(Append::new().put(".rights/near", "forward")).await.unwrap();
    let follower = Follower::start(&cluster, "near", &cluster.addresses(), &[]);
    let others_lease = Etcd::through(&follower).await.grant(600).await;
    for etcd in [direct, Etcd::of(&follower.client_as("flags")).await] {
        root.append(Append::new().put(".rights/flags", "write flags/")).await.unwrap();
        let written = etcd.put("flags/a", "on").await;
        assert_eq!(refusal(etcd.try_range(range("certs/")).await), DENIED);
        assert_eq!(refusal(etcd.kv().put(put("certs/a", "")).await), DENIED);
        assert_eq!(
            refusal(etcd.leases().lease_revoke(LeaseRevokeRequest { id: others_lease }).await),
            DENIED
        );

        let mut watches = etcd.watches().await;
        assert_eq!(watches.create(watch("certs/", 0)).await.cancel_reason, WATCH_DENIED);
        assert!(!watches.create(watch("flags/", written + 1)).await.canceled);
        root.append(Append::new().delete(".rights/flags").put("flags/a", "secret")).await.unwrap();
        let last = watches.next().await;
        assert_eq!((last.cancel_reason.as_str(), last.events.len()), (WATCH_DENIED, 0));
    }
}

#[tokio::test]
async fn a_quota_is_a_full_database_and_the_reason_travels_beside_it() {
    let cluster = Cluster::start_secure(1).await;
    let terms =
        Append::new().put(".rights/flags", "write flags/").put(".quotas/services/flags", "live_bytes 10000");
    cluster.client().append(terms).await.unwrap();
    let status = enrol(&cluster, "flags").await.kv().put(put("flags/a", vec![0; 20_000])).await.unwrap_err();
    assert!(status.metadata().get("quorumline-reason").unwrap().to_str().unwrap().contains("quota of 10000"));
    assert_eq!(refusal::<()>(Err(status)), "ResourceExhausted etcdserver: mvcc: database space exceeded");
}

#[tokio::test]
async fn rights_are_no_keys_even_to_root() {
    let cluster = Cluster::start_secure(1).await;
    let (native, etcd) = (cluster.client(), Etcd::at(&cluster, 0).await);
    let (mut watches, all) = (etcd.watches().await, || Bytes::from("\0"));
    etcd.put("a", "").await;
    native.append(Append::new().put(".rights/flags", "read a").put("b", "")).await.unwrap();
    for request in [range(".rights/"), range(".rights/flags")] {
        assert_eq!(etcd.range(request).await.count, 0);
    }
    assert_eq!(refusal(etcd.kv().put(put(".rights/flags", "admin")).await), DENIED);
    assert_eq!(refusal(etcd.kv().delete_range(delete(".rights/flags")).await), DENIED);
    watches.create(watch(".rights/", 1)).await;
    watches.ask_for_progress();
    assert_eq!(watches.next().await.watch_id, -1);

    let deleted =
        etcd.kv().delete_range(DeleteRangeRequest { key: all(), range_end: all(), prev_kv: true }).await;
    assert_eq!(keys(&deleted.unwrap().get_ref().prev_kvs), ["a", "b"]);
    assert_eq!(native.list(".rights/flags", Linearizable).await.unwrap().entries.len(), 1);
}

#[tokio::test]
async fn a_watch_of_quiet_keys_ends_with_its_right() {
    let cluster = Cluster::start_secure(1).await;
    let (root, etcd) = (cluster.client(), enrol(&cluster, "flags").await);
    root.append(Append::new().put(".rights/flags", "read flags/")).await.unwrap();
    let mut streams = [etcd.watches().await, etcd.watches().await];
    for watches in &mut streams {
        assert!(!watches.create(watch("flags/", 0)).await.canceled);
    }
    root.append(Append::new().delete(".rights/flags").put("other", "")).await.unwrap();
    cluster.until_applied().await;
    streams[0].ask_for_progress();
    for watches in &mut streams {
        assert_eq!(watches.next().await.cancel_reason, WATCH_DENIED);
    }
}

#[tokio::test]
async fn a_lease_that_a_follower_may_not_renew_ends_the_stream_only_after_the_others_are_answered() {
    let cluster = Cluster::start_secure(1).await;
    let rights = Append::new().put(".rights/near", "read\nforward web/").put(".rights/app", "write");
    cluster.client().append(rights).await.unwrap();
    let direct = enrol(&cluster, "app").await;
    let follower = Follower::start(&cluster, "near", &cluster.addresses(), &[]);
    let ids = [direct.grant(600).await, direct.grant(600).await, direct.grant(600).await];
    direct.kv().put(PutRequest { lease: ids[1], ..put("certs/x", "") }).await.unwrap();
    Etcd::through(&follower).await;

    let (requests, sent) = mpsc::unbounded();
    ids.into_iter().for_each(|id| requests.unbounded_send(LeaseKeepAliveRequest { id }).unwrap());
    let etcd = Etcd::of(&follower.client_as("app")).await;
    let mut responses = etcd.leases().lease_keep_alive(sent).await.unwrap().into_inner();
    for id in [ids[0], ids[2]] {
        assert_eq!(next(&mut responses).await.map(|it| (it.id, it.ttl)).unwrap(), (id, 600));
    }
    assert_eq!(refusal(next(&mut responses).await), DENIED);
}
