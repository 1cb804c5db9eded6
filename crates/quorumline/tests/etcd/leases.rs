use futures::{StreamExt, TryStreamExt, stream};

use super::*;

#[tokio::test]
async fn a_lease_shows_its_keys_and_deletes_them_when_it_ends() {
    let cluster = Cluster::start(1).await;
    let follower = Follower::start(&cluster, "near", &cluster.addresses(), &[]);
    let etcd = Etcd::through(&follower).await;
    let (mut leases, mut watches) = (etcd.leases(), etcd.watches().await);
    let longest = LeaseGrantRequest { ttl: 9_000_000_000, id: -5 };
    leases.lease_grant(longest).await.unwrap();
    assert_eq!(
        refusal(leases.lease_grant(longest).await),
        "FailedPrecondition etcdserver: lease already exists"
    );
    let too_long = LeaseGrantRequest { ttl: longest.ttl + 1, id: 0 };
    assert_eq!(refusal(leases.lease_grant(too_long).await), "OutOfRange etcdserver: too large lease TTL");

    for batch in (10..22).rev() {
        etcd.txn((100..200).map(|index| {
            Request::RequestPut(PutRequest { lease: -5, ..put(&format!("k/{batch}{index}"), "") })
        }))
        .await;
    }
    let look_up = async |id| {
        etcd.leases()
            .lease_time_to_live(LeaseTimeToLiveRequest { id, keys: true })
            .await
            .unwrap()
            .into_inner()
    };
    let lease = look_up(-5).await;
    assert!(lease.granted_ttl == longest.ttl && lease.ttl > longest.ttl - 1000 && lease.keys.len() == 1200);
    assert_eq!(
        leases.lease_leases(LeaseLeasesRequest {}).await.unwrap().get_ref().leases,
        [LeaseStatus { id: -5 }]
    );

    watches.create(watch("k/", 14)).await;
    assert_eq!(
        revision(leases.lease_revoke(LeaseRevokeRequest { id: -5 }).await.unwrap().get_ref().header),
        14
    );
    assert!(watches.next().await.events.into_iter().map(|event| event.kv.unwrap().key).eq(lease.keys));

    let short = leases.lease_grant(LeaseGrantRequest { ttl: 0, id: 0 }).await.unwrap().into_inner();
    assert_eq!((short.ttl, revision(short.header)), (2, 14));
    eventually("the lease runs out", async || Some(look_up(short.id).await).filter(|lease| lease.ttl == -1))
        .await;
}

#[tokio::test]
async fn keep_alives_are_answered_in_order_and_share_their_commits() {
    const KEEP_ALIVES: usize = 20_000;
    let cluster = Cluster::start(1).await;
    let etcd = Etcd::at(&cluster, 0).await;
    let expected =
        [(etcd.grant(600).await, 600), (0, 0), (etcd.grant(900).await, 900), (7, 0)].repeat(KEEP_ALIVES / 4);
    let slot = || {
        let metrics =
            cluster.shell(&format!("curl --silent --noproxy '*' http://{}/metrics", cluster.address(0)));
        metrics
            .lines()
            .find_map(|line| line.strip_prefix("quorumline_applied_slot ")?.parse::<f64>().ok())
            .unwrap() as u64
    };
    let before = slot();
    let requests = stream::iter(expected.clone()).map(|(id, _)| LeaseKeepAliveRequest { id });
    let responses = etcd.leases().lease_keep_alive(requests).await.unwrap().into_inner();
    assert!(responses.map_ok(|it| (it.id, it.ttl)).try_collect::<Vec<_>>().await.unwrap() == expected);
    assert!(slot() - before < KEEP_ALIVES as u64 / 10);
}
