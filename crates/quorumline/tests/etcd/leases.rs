use futures::{StreamExt, TryStreamExt, stream};

use super::*;

fn applied_slot(cluster: &Cluster) -> u64 {
    let metrics =
        cluster.shell(&format!("curl --silent --noproxy '*' http://{}/metrics", cluster.address(0)));
    let slot =
        metrics.lines().find_map(|line| line.strip_prefix("quorumline_applied_slot ")?.parse::<f64>().ok());
    slot.unwrap() as u64
}

/// Returns the time to live, which is 0 for a lease that has ended.
async fn keep_alive_once(etcd: &Etcd, id: i64) -> i64 {
    let responses = etcd.leases().lease_keep_alive(stream::iter([LeaseKeepAliveRequest { id }])).await;
    next(responses.unwrap().get_mut()).await.unwrap().ttl
}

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
    let slot = || applied_slot(&cluster);
    let before = slot();
    let requests = stream::iter(expected.clone()).map(|(id, _)| LeaseKeepAliveRequest { id });
    let responses = etcd.leases().lease_keep_alive(requests).await.unwrap().into_inner();
    assert!(responses.map_ok(|it| (it.id, it.ttl)).try_collect::<Vec<_>>().await.unwrap() == expected);
    assert!(slot() - before < KEEP_ALIVES as u64 / 10);
}

#[tokio::test]
async fn keep_alives_in_a_row_need_fewer_commits_and_the_last_is_good_for_a_whole_ttl() {
    const KEEP_ALIVES: u64 = 300;
    let cluster = Cluster::start(1).await;
    let etcd = Etcd::at(&cluster, 0).await;
    let id = etcd.grant(600).await;
    eventually("most keep-alives take no commit", async || {
        let before = applied_slot(&cluster);
        for _ in 0..KEEP_ALIVES {
            keep_alive_once(&etcd, id).await;
        }
        (applied_slot(&cluster) - before < KEEP_ALIVES / 2).then_some(())
    })
    .await;

    let id = etcd.grant(2).await;
    let asked_at = std::time::Instant::now();
    let ttl = keep_alive_once(&etcd, id).await;
    let look_up = async || etcd.leases().lease_time_to_live(LeaseTimeToLiveRequest { id, keys: false }).await;
    eventually("the lease runs out", async || look_up().await.ok().filter(|it| it.get_ref().ttl == -1)).await;
    assert!(asked_at.elapsed().as_secs().cast_signed() >= ttl);
}

/// The paused replica wakes with the keep-alive in its socket, and with a store in which the lease has just been renewed.
#[tokio::test]
async fn a_replica_that_has_missed_a_revocation_does_not_report_the_lease_alive() {
    let cluster = Cluster::start(3).await;
    let (near, far) = (Etcd::at(&cluster, 0).await, Etcd::at(&cluster, 2).await);
    near.grant(600).await;
    for _ in 0..30 {
        let id = far.grant(600).await;
        assert_eq!(keep_alive_once(&far, id).await, 600);
        cluster.pause(2);
        near.leases().lease_revoke(LeaseRevokeRequest { id }).await.unwrap();
        let resume = async {
            near.put("a", "").await;
            cluster.resume(2);
        };
        assert_eq!(tokio::join!(keep_alive_once(&far, id), resume).0, 0);
    }
}

/// Each look-up takes several pages, while a writer keeps at least one of its first and its last item in being.
#[tokio::test(flavor = "multi_thread")]
async fn a_look_up_of_many_keys_or_leases_shows_one_moment() {
    const LAST: i64 = 12_000;
    let cluster = Cluster::start(1).await;
    let follower = Follower::start(&cluster, "near", &cluster.addresses(), &[]);
    let (native, etcd, near) =
        (cluster.client(), Etcd::at(&cluster, 0).await, Etcd::through(&follower).await);
    let grant = async |id| drop(etcd.leases().lease_grant(LeaseGrantRequest { ttl: 600, id }).await.unwrap());
    stream::iter(1..LAST).for_each_concurrent(100, grant).await;
    let tie = |key: &str| Request::RequestPut(PutRequest { lease: 2, ..put(key, "") });
    for batch in 0..15 {
        etcd.txn((0..100).map(|index| tie(&format!("m/{batch}/{index:01000}")))).await;
    }
    etcd.txn([tie("a")]).await;
    let swap = async {
        for ((old, new), (ended, begun)) in
            [(("a", "z"), (1, LAST)), (("z", "a"), (LAST, 1))].into_iter().cycle()
        {
            etcd.txn([Request::RequestDeleteRange(delete(old)), tie(new)]).await;
            grant(begun).await;
            etcd.leases().lease_revoke(LeaseRevokeRequest { id: ended }).await.unwrap();
        }
    };
    let check = async {
        for mut leases in [etcd.leases(), near.leases()].into_iter().cycle().take(100) {
            let found = leases.lease_time_to_live(LeaseTimeToLiveRequest { id: 2, keys: true }).await;
            assert_eq!(found.unwrap().get_ref().keys.len(), 1501);
            assert_eq!(
                native.lease_info(quorumline_client::LeaseId(2)).await.unwrap().unwrap().keys.len(),
                1501
            );
            let listed = leases.lease_leases(LeaseLeasesRequest {}).await.unwrap().get_ref().leases.len();
            assert!(listed.min(native.leases().await.unwrap().len()) >= LAST as usize - 1);
        }
    };
    tokio::select!(() = swap => {}, () = check => {});
}
