//! A move at cluster version 4, where replicas of the last release and of this one must give the same results.

use std::time::Duration;

use quorumline_client::{Append, Consistency, Error, Keys, ReadOp, Txn};

use super::last_release::{last, spawn_last};
use crate::harness::{Cluster, eventually, quorumline, succeed};

/// Every running replica has these keys, at one position and revision, and none has found that its results differ.
async fn check_all_agree(cluster: &Cluster, keys: usize) {
    let mut found = Vec::new();
    for index in cluster.running() {
        let all = Txn::new().then(ReadOp::new(Keys::prefix("k/")));
        let answer = cluster.client_of(index).query(all, None, Consistency::Linearizable).await.unwrap();
        found.push((answer.position, answer.revision, answer.txn));
        assert!(!cluster.log(index).contains("differs"), "{}", cluster.log(index));
    }
    assert!(found.iter().all(|other| *other == found[0]), "{found:?}");
    assert_eq!(succeed(&mut cluster.command(["list", "k/"])).lines().count(), keys);
}

async fn move_with_mixed_releases(is_lossy: bool) {
    let mut cluster = Cluster::found_by(3, last(quorumline(["init", "--open"])));
    (0..3).for_each(|index| spawn_last(&mut cluster, index));
    let (client, ttl) = (cluster.client(), Duration::from_secs(300));
    let (lock, granted) =
        (client.try_lock("k/job", "", ttl).await.unwrap(), client.grant(ttl).await.unwrap());
    client.append(Append::new().put_granted("k/node", "", granted)).await.unwrap();
    cluster.until_applied().await;
    cluster.kill(&[0, 1, 2]);
    for index in 0..3 {
        let mut vouch = cluster.command_for("vouch", index);
        vouch.args(is_lossy.then_some(["--accept-data-loss", "--end-leases"]).into_iter().flatten());
        succeed(&mut if index == 0 { last(vouch) } else { vouch });
    }
    spawn_last(&mut cluster, 0);
    cluster.spawn(1);
    assert!(client.append(Append::new().put("k/moved", "")).await.unwrap() > 1 << 50);
    assert_eq!(client.renew(lock.lease()).await.err(), is_lossy.then_some(Error::LeaseGone));
    let leased_keys = if is_lossy { 0 } else { 2 };
    check_all_agree(&cluster, leased_keys + 1).await;

    // Each release replays the WAL that the other has written, and the third replica applies the move late.
    cluster.kill(&[0, 1]);
    cluster.spawn(0);
    spawn_last(&mut cluster, 1);
    cluster.spawn(2);
    client.append(Append::new().put("k/replayed", "")).await.unwrap();
    cluster.until_ready(2).await;
    check_all_agree(&cluster, leased_keys + 2).await;

    // The wait that began at version 4 goes on after the raise.
    cluster.stop(1).await;
    cluster.spawn(1);
    let raise =
        async || cluster.command(["raise-version", "5"]).output().unwrap().status.success().then_some(());
    eventually("the version is raised", raise).await;
    assert_eq!(client.renew(lock.lease()).await.err(), is_lossy.then_some(Error::LeaseGone));
    assert_eq!(client.grant(ttl).await.is_err_and(|error| error.is_lease_held_back()), is_lossy);
    check_all_agree(&cluster, leased_keys + 2).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_move_beside_the_last_release_ends_leases_only_if_it_is_lossy_and_forks_nothing() {
    move_with_mixed_releases(false).await;
    move_with_mixed_releases(true).await;
}
