use std::cell::Cell;

use super::*;

/// Nobody here sends a write twice, and each key's version tells how often it was applied.
#[tokio::test]
async fn through_a_follower_every_write_is_applied_once_while_replicas_pause_and_die() {
    let mut cluster = Cluster::start(3).await;
    let follower = Follower::start(&cluster, "near", &cluster.addresses(), &[]);
    let etcd = Etcd::through(&follower).await;
    let (written, is_over) = (Cell::new(0), Cell::new(false));
    let write = async |writer: usize| {
        let (key, mut count) = (format!("k/{writer}"), 0);
        while !is_over.get() {
            let response = etcd.kv().put(PutRequest { prev_kv: true, ..put(&key, "") }).await.unwrap();
            assert_eq!(response.into_inner().prev_kv.map_or(0, |kv| kv.version), count);
            written.update(|written| written + 1);
            count += 1;
        }
    };
    let more_writes = async || {
        let goal = written.get() + 100;
        eventually("writes go on", async || (written.get() >= goal).then_some(())).await;
    };
    let faults = async {
        for index in 0..3 {
            more_writes().await;
            cluster.pause(index);
            more_writes().await;
            cluster.resume(index);
            cluster.until_ready(index).await;
        }
        cluster.kill(&[0]);
        more_writes().await;
        is_over.set(true);
    };
    tokio::join!(faults, futures::future::join_all((0..8).map(write)));
    assert_eq!(revision(etcd.range(range("k/")).await.header), written.get() + 1);
}

#[tokio::test]
async fn a_follower_of_a_prefix_refuses_other_keys_and_reports_progress_past_them() {
    let cluster = Cluster::start(1).await;
    let follower = Follower::start(&cluster, "near", &cluster.addresses(), &["flags/"]);
    let etcd = Etcd::through(&follower).await;
    let (mut watches, written) = (etcd.watches().await, etcd.put("certs/a", "").await);
    assert!(refusal(etcd.try_range(range("certs/a")).await).contains("keeps only"));
    assert!(watches.create(watch("certs/", 0)).await.cancel_reason.contains("keeps only"));
    assert_eq!(revision(etcd.range(range("flags/")).await.header), written);
    watches.create(watch("flags/", 1)).await;
    watches.ask_for_progress();
    assert_eq!(revision(watches.next().await.header), written);
}

#[tokio::test]
async fn without_a_majority_only_streams_that_require_a_leader_end() {
    let mut cluster = Cluster::start(3).await;
    let etcd = Etcd::at(&cluster, 0).await;
    etcd.put("a", "").await;
    assert_eq!(etcd.range(range("a")).await.count, 1);
    let mut patient = etcd.watches().await;
    let mut demanding = eventually("it hears a majority", async || {
        let mut request = tonic::Request::new(futures::stream::pending());
        request.metadata_mut().insert("hasleader", "true".parse().unwrap());
        Some(WatchClient::new(etcd.0.clone()).watch(request).await.ok()?.into_inner())
    })
    .await;

    cluster.kill(&[1, 2]);
    assert_eq!(refusal(next(&mut demanding).await), "Unavailable etcdserver: no leader");
    assert_eq!(etcd.range(RangeRequest { serializable: true, ..range("a") }).await.count, 1);
    let (ended, ()) = tokio::join!(next(&mut patient.responses), cluster.stop(0));
    assert_eq!(refusal(ended), "Unavailable etcdserver: server stopped");
}

#[tokio::test]
async fn a_follower_shows_a_client_its_own_write_at_once() {
    let cluster = Cluster::start(1).await;
    let follower = Follower::start(&cluster, "near", &cluster.addresses(), &[]);
    let etcd = Etcd::through(&follower).await;
    for _ in 0..20 {
        let written = etcd.put("a", "").await;
        assert_eq!(
            etcd.range(RangeRequest { serializable: true, ..range("a") }).await.kvs[0].mod_revision,
            written
        );
    }
}

/// An empty store is at revision 1, which must not pass for the cluster's.
#[tokio::test]
async fn an_empty_node_shows_no_revision_until_it_has_caught_up() {
    let mut cluster = Cluster::start(3).await;
    let written = Etcd::at(&cluster, 0).await.put("a", "").await;
    cluster.until_applied().await;
    cluster.kill(&[0]);
    std::fs::remove_dir_all(cluster.data(0)).unwrap();
    harness::succeed(&mut cluster.command_for("rejoin", 0));
    (1..3).for_each(|index| cluster.pause(index));
    cluster.spawn(0);
    let follower = Follower::start(&cluster, "near", &cluster.addresses(), &[]);

    let revisions = async |address: &str| {
        let endpoint = Channel::from_shared(format!("http://{address}")).unwrap();
        let channel = eventually("it listens", async || endpoint.connect().await.ok()).await;
        let mut maintenance = maintenance_client::MaintenanceClient::new(channel.clone());
        let mut auth = auth_client::AuthClient::new(channel);
        let headers = [
            maintenance.status(StatusRequest {}).await.map(|it| it.into_inner().header),
            maintenance.alarm(AlarmRequest::default()).await.map(|it| it.into_inner().header),
            auth.auth_status(AuthStatusRequest {}).await.map(|it| it.into_inner().header),
        ];
        headers.map(|header| header.map(revision).map_err(|status| status.code()))
    };
    let addresses = [cluster.address(0), &follower.address];
    for address in addresses {
        assert_eq!(revisions(address).await, [Err(Code::Unavailable); 3]);
    }
    (1..3).for_each(|index| cluster.resume(index));
    for address in addresses {
        eventually("it has caught up", async || {
            let revisions = revisions(address).await;
            assert!(revisions.iter().flatten().all(|revision| *revision == written), "{revisions:?}");
            revisions.iter().all(Result::is_ok).then_some(())
        })
        .await;
    }
}

#[tokio::test]
async fn without_a_majority_a_keep_alive_ends_and_only_the_probes_that_need_one_fail() {
    let mut cluster = Cluster::start(3).await;
    let etcd = Etcd::at(&cluster, 0).await;
    let id = etcd.grant(3600).await;
    let address = cluster.address(0).to_owned();
    let passes = |path: &&str| {
        let mut curl = std::process::Command::new("curl");
        curl.args(["--silent", "--fail", "--noproxy", "*", &format!("http://{address}{path}")]);
        curl.output().unwrap().status.success()
    };
    let need_one = ["/readyz?verbose", "/readyz?exclude=data_corruption", "/readyz/linearizable_read"];
    let others = [
        "/readyz?exclude=linearizable_read",
        "/readyz/serializable_read",
        "/livez?verbose",
        "/livez/serializable_read",
    ];
    assert!(need_one.iter().chain(&others).all(passes) && !passes(&"/readyz/other"));
    cluster.kill(&[1, 2]);
    let requests = futures::StreamExt::chain(
        futures::stream::iter([LeaseKeepAliveRequest { id }]),
        futures::stream::pending(),
    );
    let mut responses = etcd.leases().lease_keep_alive(requests).await.unwrap().into_inner();
    assert_eq!(refusal(next(&mut responses).await), "Unavailable etcdserver: request timed out");
    assert!(!need_one.iter().any(passes) && others.iter().all(passes));
}
