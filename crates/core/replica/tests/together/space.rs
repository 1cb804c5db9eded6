//! A replica whose WAL is long, on a disk that has room, and one whose disk has none.

use std::sync::Arc;

use quorumline_budget::Budget;
use quorumline_disk::SimDisk;
use quorumline_replica::Space;
use quorumline_replica::consensus::{DiskSpace, Settings};
use quorumline_state::{ClientId, Request, RequestId, Write};
use quorumline_store::{Limits, Store};
use quorumline_wal::Wal;

use crate::cluster::Cluster;

/// The WAL takes a third of this disk, and the rest is free.
fn space() -> Space {
    let (budget, (mut wal, _)) = (Budget::default(), Wal::open(Arc::new(SimDisk::new()), u64::MAX).unwrap());
    wal.append(&[vec![0; 1 << 20].into()]).unwrap();
    wal.pay_from(&budget);
    budget.watch(Box::new(|| Some(2 << 20)), 0);
    Space::new(budget, 0)
}

/// Runs the cluster with replica 3 on that disk. Returns whether it can take batches at the end.
fn run(cluster: &mut Cluster, space: &mut Space, milliseconds: u64) -> bool {
    for _ in 0..milliseconds / 2 {
        let (now, peers) = (cluster.now, cluster.status(3).peers);
        let replica = &mut cluster.node(3).replica;
        replica.handle_disk_space(space.disk_space(now, replica.agreement(), &peers, 0));
        cluster.run(2);
    }
    !cluster.node(3).replica.agreement().is_out_of_space()
}

/// Replica 3 has missed slots that only replica 1 is there to tell it of, so no majority frees its WAL.
fn lagging() -> (Cluster, Space) {
    let (mut cluster, mut space) = (Cluster::new(3, Settings::default()), space());
    assert!(run(&mut cluster, &mut space, 100), "a store that keeps up may have a WAL of any length");
    // It takes no batches for a while, as if other programs had filled its disk.
    cluster.node(3).replica.handle_disk_space(DiskSpace { wal_bytes: 0, ..DiskSpace::default() });
    cluster.write(1, 50);
    cluster.isolate(2);
    assert!(!run(&mut cluster, &mut space, 1000), "the rest of the disk is for the store");
    (cluster, space)
}

#[test]
fn a_store_that_lags_keeps_room_to_catch_up_and_copies_the_state_if_the_slots_do_not_fit() {
    let (mut cluster, mut space) = lagging();
    assert!(run(&mut cluster, &mut space, 2000));
    assert!(cluster.node(3).replica.behind().is_some());
    // The copy may never fit, so it votes meanwhile.
    cluster.submit(1, "delete");
    run(&mut cluster, &mut space, 3000);
    assert!(cluster.has_applied(1, "delete") && cluster.node(3).replica.behind().is_some());
}

#[test]
fn a_peer_that_is_ahead_and_deaf_does_not_keep_the_wal_from_taking_batches() {
    let (mut cluster, mut space) = lagging();
    cluster.deafen(1);
    assert!(run(&mut cluster, &mut space, 3000));
}

/// The store has one segment that is larger than the free space, so the workspace of maintenance leaves no room.
fn full_space() -> Space {
    let store = Store::create(Arc::new(SimDisk::new()), Limits::new(1 << 30), 0, Default::default()).unwrap();
    let id = RequestId { client: ClientId { issued_at: 0, nonce: 0 }, sequence: 1 };
    let (_, put) = Request::append(id, vec![Write::put(None, vec![0; 1 << 20].into())]).encode();
    store.apply(1, None, Default::default(), [&put]).unwrap();
    store.checkpoint().unwrap();
    store.budget().watch(Box::new(|| Some(1 << 19)), 0);
    Space::new(store.budget().clone(), 0)
}

#[test]
fn a_replica_without_space_takes_batches_only_to_give_an_emptied_peer_its_vote_back() {
    let (mut cluster, mut space) = (Cluster::new(3, Settings::default()), full_space());
    cluster.submit(1, "delete");
    assert!(!run(&mut cluster, &mut space, 8000));
    let checkpoint = cluster.node(2).checkpoint.clone();
    cluster.start(2, checkpoint, Vec::new());
    run(&mut cluster, &mut space, 10_000);
    assert!(cluster.status(2).voting);
    assert!(!run(&mut cluster, &mut space, 100), "the workspace is for upkeep again");
}

#[test]
fn a_replica_without_space_for_a_hedge_makes_it_once_there_is_space() {
    for (lost, full, other) in [(1, 2, 3), (2, 3, 1), (3, 1, 2)] {
        let mut cluster = Cluster::new(3, Settings::default());
        cluster.write(lost, 5);
        cluster.node(full).replica.handle_disk_space(DiskSpace { vote_bytes: 0, ..DiskSpace::default() });
        cluster.isolate(lost);
        cluster.submit(other, "delete");
        cluster.run(3000);
        assert!(!cluster.has_applied(other, "delete"));
        cluster.node(full).replica.handle_disk_space(DiskSpace::default());
        cluster.run(5000);
        assert!(cluster.has_applied(other, "delete"));
    }
}
