//! Other programs take what the budget counted on, or what it does not measure.

use quorumline_api::{AppendRequest, Code, Write};
use quorumline_client::Consistency::Stale;
use tokio::time::timeout;

use super::*;

impl Cramped {
    /// Waits until every replica refuses appends and linearizable reads, and still answers stale ones.
    async fn until_all_refuse(&self) {
        for client in (0..3).map(|index| self.cluster.client_of(index)) {
            let is_full =
                async |error: Result<Option<Error>, _>| matches!(error, Ok(Some(Error::DiskFull(_))));
            // A call that was taken before the replicas knew waits for room.
            let soon = Duration::from_secs(1);
            let put = async || client.append(Append::new().put("k", "v")).await.err();
            eventually("it refuses appends", async || {
                is_full(timeout(soon, put()).await).await.then_some(())
            })
            .await;
            let get = async || client.get("flags/a", Linearizable).await.err();
            eventually("it refuses reads", async || is_full(timeout(soon, get()).await).await.then_some(()))
                .await;
            assert!(client.get("flags/a", Stale).await.unwrap().entry.is_some());
        }
    }
}

/// Whether keys can be deleted, and read, at replicas that start beside a program which goes on taking all that is free.
async fn deletes_and_reads_beside(take: fn(&SmallDisk)) -> [bool; 2] {
    let (mut cramped, count) = (Cramped::start([1; 3]).await, diskfuls(1) / 10);
    assert_eq!(send(&cramped.root, 0..count, large_value).await, []);
    for index in 0..3 {
        cramped.cluster.client_of(index).get("flags/a", Linearizable).await.unwrap();
    }
    for index in 0..3 {
        cramped.cluster.stop(index).await;
    }
    cramped.disks.iter().for_each(take);
    cramped.disks.iter().for_each(|disk| disk.spawn(&mut cramped.cluster));
    let keep_taking = async {
        loop {
            cramped.disks.iter().for_each(take);
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    };
    let calls = async {
        cramped.until_all_refuse().await;
        let (root, patience) = (&cramped.root, Duration::from_secs(10));
        let deletes = async |number| {
            matches!(timeout(patience, root.append(delete_large_value(number))).await, Ok(Ok(_)))
        };
        let reads = async |_| matches!(timeout(patience, root.get("flags/a", Linearizable)).await, Ok(Ok(_)));
        [stream::iter(0..count).all(deletes).await, stream::iter(0..count).all(reads).await]
    };
    let work = tokio::select!(work = keep_taking => work, work = calls => work);
    cramped.disks.iter().for_each(SmallDisk::remove_foreign_files);
    cramped.check_recovers().await;
    work
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "known issue: deletes wait for inodes")]
async fn replicas_that_start_without_a_free_inode_take_deletes() {
    let [deletes, _] = deletes_and_reads_beside(SmallDisk::take_every_inode).await;
    assert!(deletes, "known issue: deletes wait for inodes");
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "known issue: reads and deletes stop without the reserve")]
async fn reads_and_deletes_go_on_when_the_reserve_is_used_up_too() {
    let work = deletes_and_reads_beside(SmallDisk::take_every_byte).await;
    assert_eq!(work, [true; 2], "known issue: reads and deletes stop without the reserve");
}

/// A replica that `has_spares` of what is taken loses those only while it is down.
async fn check_waits_and_says_so(take: fn(&SmallDisk), has_spares: bool) {
    let mut cramped = Cramped::start([1; 3]).await;
    assert_eq!(send(&cramped.root, 0..diskfuls(1) / 10, large_value).await, []);
    for index in 0..3 {
        // A restart then finds the key in each store.
        cramped.cluster.client_of(index).get("flags/a", Linearizable).await.unwrap();
        cramped.cluster.stop(index).await;
        cramped.disks[index].spawn(&mut cramped.cluster);
        cramped.cluster.until_ready(index).await;
    }
    let restart = |cramped: &mut Cramped| {
        cramped.cluster.kill(&[0, 1, 2]);
        cramped.disks.iter().for_each(take);
        cramped.disks.iter().for_each(|disk| disk.spawn(&mut cramped.cluster));
    };
    if has_spares {
        restart(&mut cramped);
    }
    for _ in 0..2 {
        // Until all have met the limit, the replicas may still free some of their own files.
        let keep_taking = async {
            loop {
                cramped.disks.iter().for_each(take);
                tokio::time::sleep(Duration::from_millis(100)).await;
            }
        };
        tokio::select!(() = keep_taking => (), () = cramped.until_all_refuse() => ());
        restart(&mut cramped);
    }
    cramped.disks.iter().for_each(SmallDisk::remove_foreign_files);
    cramped.check_recovers().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn replicas_without_a_free_inode_wait_and_say_so() {
    check_waits_and_says_so(SmallDisk::take_every_inode, true).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn replicas_whose_last_inodes_are_taken_refuse_values_and_take_deletes() {
    let (cramped, count) = (Cramped::start([1; 3]).await, diskfuls(1) / 4);
    assert_eq!(send(&cramped.root, 0..count, large_value).await, []);
    let refuses_values = async || {
        cramped.disks.iter().for_each(SmallDisk::take_every_inode);
        let put = timeout(Duration::from_secs(1), cramped.root.append(large_value(0))).await;
        matches!(put, Ok(Err(Error::DiskFull(_)))).then_some(())
    };
    eventually("values are refused", refuses_values).await;
    assert_eq!(send(&cramped.root, 0..count, delete_large_value).await, []);
    assert!(cramped.root.list("big/", Linearizable).await.unwrap().entries.is_empty());
    cramped.disks.iter().for_each(SmallDisk::remove_foreign_files);
    cramped.check_recovers().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn replicas_without_a_free_byte_wait_and_say_so() {
    check_waits_and_says_so(SmallDisk::take_every_byte, false).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replica_that_is_behind_when_no_disk_has_a_free_byte_keeps_its_store_and_says_so() {
    let mut cramped = Cramped::start([1; 3]).await;
    assert_eq!(send(&cramped.root, 0..diskfuls(1) / 10, large_value).await, []);
    cramped.cluster.client_of(0).get("flags/a", Linearizable).await.unwrap();
    cramped.cluster.stop(0).await;
    assert_eq!(send(&cramped.root, 0..diskfuls(1) / 10, delete_large_value).await, []);
    assert_eq!(send(&cramped.root, 0..diskfuls(1) / 100, large_value).await, []);
    // The peers then have no slots to hand over.
    for index in [1, 2] {
        cramped.cluster.client_of(index).get("flags/a", Linearizable).await.unwrap();
    }
    for index in [1, 2] {
        cramped.cluster.stop(index).await;
    }
    cramped.disks.iter().for_each(SmallDisk::take_every_byte);
    cramped.disks.iter().for_each(|disk| disk.spawn(&mut cramped.cluster));
    let keep_taking = async {
        loop {
            cramped.disks.iter().for_each(SmallDisk::take_every_byte);
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    };
    let three_copies_fail = async || {
        let log = cramped.cluster.log(0);
        assert!(!log.contains("deleting the Store"), "it has given up its store, though nothing can commit");
        (log.matches("no room for what the peers hold").count() >= 3).then_some(())
    };
    let check = async {
        eventually("three copies have failed", three_copies_fail).await;
        cramped.until_all_refuse().await;
    };
    tokio::select!(() = keep_taking => (), () = check => ());
    cramped.disks.iter().for_each(SmallDisk::remove_foreign_files);
    cramped.check_recovers().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn no_replica_exits_when_the_last_bytes_or_inodes_are_taken_in_the_middle_of_its_writes() {
    let cramped = Cramped::start([1; 3]).await;
    let mut written = 0;
    for round in 0..6 {
        let disk = &cramped.disks[0];
        cramped.cluster.until_ready(0).await;
        let numbers = written..written + diskfuls(1) / 25;
        written = numbers.end;
        let take = async {
            for _ in 0..20 {
                [SmallDisk::take_every_byte, SmallDisk::take_every_inode][round % 2](disk);
                tokio::time::sleep(Duration::from_millis(20)).await;
            }
        };
        assert_eq!(tokio::join!(send(&cramped.root, numbers, large_value), take).0, []);
        disk.remove_foreign_files();
    }
    cramped.cluster.until_ready(0).await;
    let keys = cramped.cluster.client_of(0).list("big/", Linearizable).await.unwrap();
    assert_eq!(keys.entries.len() as u64, written);
    cramped.check_recovers().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replica_whose_own_disk_is_too_small_for_an_append_sends_its_client_elsewhere() {
    let cramped = Cramped::start([1; 3]).await;
    cramped.cluster.until_ready(0).await;
    // The replica's own files are then all its capacity, and far smaller than the value.
    cramped.disks[0].take_every_byte();
    let says_so = async || cramped.cluster.status(0).await.filter(|it| it.obstacle == "out of disk space");
    eventually("it says that it has no room", says_so).await;
    let mut log = LogClient::new(cramped.cluster.client_of(0).channel().await.unwrap());
    let write = Write { key: "k".into(), value: vec![7; APPEND_BYTES as usize].into(), ..Write::default() };
    let request = AppendRequest { writes: vec![write], ..AppendRequest::default() };
    let refusal = async || {
        let error = quorumline_api::Error::from(log.append(request.clone()).await.unwrap_err());
        (error.code() != Code::Busy).then_some(error)
    };
    let refusal = eventually("it gives its reason", refusal).await;
    assert_eq!(refusal.code(), Code::Unavailable, "{refusal:?}");
    cramped.root.append(large_value(0)).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replica_that_must_replace_its_store_waits_for_the_room_to_start() {
    let mut cramped = Cramped::start([1; 3]).await;
    cramped.cluster.kill(&[0]);
    cramped.disks[0].remove_store();
    cramped.disks[0].take_every_inode();
    cramped.disks[0].spawn(&mut cramped.cluster);
    cramped.cluster.until_logged(0, "waiting for room to start").await;
    cramped.disks[0].remove_foreign_files();
    cramped.check_recovers().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_damaged_store_gives_way_to_its_repair_on_a_disk_without_a_free_byte() {
    let mut cramped = Cramped::start([1; 3]).await;
    assert_eq!(send(&cramped.root, 0..diskfuls(1) / 10, large_value).await, []);
    cramped.cluster.client_of(0).get("flags/a", Linearizable).await.unwrap();
    cramped.cluster.stop(0).await;
    cramped.disks[0].damage_store();
    cramped.disks[0].take_every_byte();
    cramped.disks[0].spawn(&mut cramped.cluster);
    let has_started = async || {
        let waits = cramped.cluster.log(0).contains("waiting for room to start");
        assert!(!waits, "it waits beside its own damaged store");
        cramped.cluster.status(0).await
    };
    eventually("it has started", has_started).await;
    cramped.disks[0].remove_foreign_files();
    cramped.check_recovers().await;
}

/// Its configuration still lists the other two. It is stopped, and its disk has no free byte.
async fn last_member_with_a_damaged_store(has_note: bool) -> Cramped {
    let mut cramped = Cramped::start([1; 3]).await;
    let Cramped { cluster, disks, .. } = &mut cramped;
    for index in 0..3 {
        cluster.until_ready(index).await;
    }
    for (index, name) in [(2, "r2"), (1, "r1")] {
        let remove =
            || cluster.command(["member", "remove", name, "--endpoints", cluster.address(0)]).output();
        eventually("it is removed", async || remove().unwrap().status.success().then_some(())).await;
        cluster.kill(&[index]);
    }
    cluster.client_of(0).append(Append::new().put("flags/b", "only here")).await.unwrap();
    eventually("it knows that it is alone", async || (!disks[0].has("replicated")).then_some(())).await;
    cluster.stop(0).await;
    if !has_note {
        disks[0].remove_file("alone");
    }
    disks[0].damage_store();
    disks[0].cut_filler();
    disks[0].take_every_byte();
    cramped
}

#[tokio::test(flavor = "multi_thread")]
async fn the_last_member_refuses_to_start_on_a_damaged_store_and_a_disk_without_a_free_byte() {
    let Cramped { mut cluster, disks, .. } = last_member_with_a_damaged_store(true).await;
    let before = disks[0].store_files();
    disks[0].spawn(&mut cluster);
    assert!(!cluster.until_ended(0).await.success());
    assert!(cluster.log(0).contains("put back what is missing"));
    assert!(!disks[0].has("store.damaged") && disks[0].store_files() == before, "its store has changed");
}

/// A folder of release 0.2.0 lacks the note `alone`.
#[tokio::test(flavor = "multi_thread")]
async fn the_last_member_keeps_its_damaged_store_on_a_disk_without_a_free_byte() {
    let Cramped { mut cluster, disks, .. } = last_member_with_a_damaged_store(false).await;
    disks[0].spawn(&mut cluster);
    let has_decided = async || {
        let log = cluster.log(0);
        log.find("waiting for room to start").or(log.find("deleting the damaged data"))
    };
    eventually("it has met the full disk", has_decided).await;
    assert!(!cluster.log(0).contains("deleting the damaged data"), "it has deleted the only copy of the log");
    assert!(disks[0].has("store.damaged"));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replica_that_has_discarded_its_store_is_ready_without_space_for_the_log() {
    let mut cramped = Cramped::start([1, 10, 10]).await;
    cramped.cluster.until_ready(0).await;
    // Either set of keys makes the small disk low, and the two do not fit it.
    let count = diskfuls(1) * 55 / 100;
    assert_eq!(send(&cramped.root, 0..count, large_value).await, []);
    cramped.cluster.client_of(0).get("flags/a", Linearizable).await.unwrap();
    cramped.cluster.stop(0).await;
    assert_eq!(send(&cramped.root, 0..count, delete_large_value).await, []);
    assert_eq!(send(&cramped.root, count..2 * count, large_value).await, []);
    // The peers then have no slots to hand over.
    for index in [1, 2] {
        cramped.cluster.client_of(index).get("flags/a", Linearizable).await.unwrap();
        cramped.cluster.stop(index).await;
        cramped.disks[index].spawn(&mut cramped.cluster);
    }
    cramped.disks[0].spawn(&mut cramped.cluster);
    cramped.cluster.until_logged(0, "deleting the Store").await;
    cramped.cluster.until_ready(0).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn no_setting_of_its_peers_makes_the_cluster_lose_what_a_crowded_replica_discards() {
    let mut cramped = Cramped::start([1, 10, 10]).await;
    cramped.cluster.until_ready(0).await;
    assert_eq!(send(&cramped.root, 0..diskfuls(1) * 60 / 100, large_value).await, []);
    // A replica that lagged now could skip the next entry in a catch-up.
    cramped.cluster.client_of(0).get("flags/a", Linearizable).await.unwrap();
    let position = cramped.root.append(Append::new().value("retained")).await.unwrap();
    cramped.cluster.client_of(0).get("flags/a", Linearizable).await.unwrap();
    cramped.cluster.stop(0).await;
    // This is less than the small disk retains, and more than it has room for.
    assert_eq!(send(&cramped.root, 0..diskfuls(1) * 60 / 100, delete_large_value).await, []);
    assert_eq!(send(&cramped.root, diskfuls(1)..diskfuls(1) * 138 / 100, large_value).await, []);
    for index in [1, 2] {
        cramped.cluster.client_of(index).get("flags/a", Linearizable).await.unwrap();
        cramped.cluster.stop(index).await;
        cramped.cluster.configure(index, "storage", "retained_bytes", 1 << 20);
        cramped.disks[index].spawn(&mut cramped.cluster);
        cramped.cluster.until_ready(index).await;
    }
    cramped.disks[0].spawn(&mut cramped.cluster);
    cramped.cluster.until_logged(0, "deleting the Store").await;
    cramped.cluster.until_ready(0).await;
    for index in [1, 2] {
        let page =
            cramped.cluster.client_of(index).read(quorumline_client::Range::from(position), Stale).await;
        assert_eq!(page.unwrap().entries[0].value, "retained");
    }
}

/// All are asked to retain the same, and only its own file system is large enough for what follows the entry.
#[tokio::test(flavor = "multi_thread")]
async fn a_crowded_replica_gives_up_the_entries_that_a_majority_of_the_disks_is_too_small_for() {
    let mut cramped = Cramped::start([3, 1, 1]).await;
    cramped.cluster.until_ready(0).await;
    // The small disks may be low for a moment.
    let put = async |number| {
        eventually("it is written", async || cramped.root.append(large_value(number)).await.ok()).await
    };
    for _ in 0..diskfuls(1) * 60 / 100 {
        put(0).await;
    }
    let position = cramped.root.append(Append::new().value("only here")).await.unwrap();
    cramped.cluster.client_of(0).get("flags/a", Linearizable).await.unwrap();
    cramped.cluster.stop(0).await;
    for number in 0..diskfuls(1) * 26 / 100 {
        put(number).await;
    }
    for index in [1, 2] {
        let has_trimmed =
            async || cramped.cluster.status(index).await.filter(|it| it.first_position > position);
        eventually("the peer has trimmed it", has_trimmed).await;
    }
    cramped.disks[0].take_all_but(disk_bytes() * 12 / 100);
    cramped.disks[0].spawn(&mut cramped.cluster);
    cramped.cluster.until_logged(0, "deleting the Store").await;
    cramped.cluster.until_ready(0).await;
    let last = cramped.cluster.status(0).await.unwrap().position;
    let promised = cramped.cluster.status(1).await.unwrap().promised_bytes.unwrap();
    assert!((last - position) * APPEND_BYTES > promised, "that entry was promised");
    let oldest_promised = quorumline_client::Range::from(last - promised / APPEND_BYTES + 1);
    let alone = cramped.cluster.client_of(0);
    eventually("it has the promised log", async || alone.read(oldest_promised.clone(), Stale).await.ok())
        .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replica_whose_writes_are_refused_keeps_its_store_and_answers_stale_reads() {
    let mut cramped = Cramped::start([1; 3]).await;
    cramped.cluster.client_of(0).get("flags/a", Linearizable).await.unwrap();
    // It then has no spare inodes.
    cramped.cluster.stop(0).await;
    cramped.disks[0].take_every_inode();
    cramped.disks[0].spawn(&mut cramped.cluster);
    let (cluster, home) = (&cramped.cluster, cramped.cluster.client_of(0));
    // Two copies that do not fit would show that the old state is in the way.
    let three_copies_fail = async || {
        cramped.disks[0].take_every_inode();
        let _ = cramped.root.append(large_value(0)).await;
        tokio::time::sleep(Duration::from_millis(100)).await;
        let log = cluster.log(0);
        assert!(!log.contains("deleting the Store"), "it has deleted a sound store");
        (log.matches("no room for what the peers hold").count() >= 3).then_some(())
    };
    eventually("three copies have failed", three_copies_fail).await;
    assert!(home.get("flags/a", Stale).await.unwrap().entry.is_some());
    cramped.disks[0].remove_foreign_files();
    cramped.check_recovers().await;
}

/// A peer writes what it has applied before it gives its rows, so on full disks no source may accept the store.
#[tokio::test(flavor = "multi_thread")]
async fn a_replica_that_starts_behind_when_no_disk_has_a_free_byte_answers_stale_reads() {
    let mut cramped = Cramped::start([1; 3]).await;
    cramped.cluster.client_of(0).get("flags/a", Linearizable).await.unwrap();
    cramped.cluster.stop(0).await;
    cramped.disks[0].take_every_byte();
    assert_eq!(send(&cramped.root, 0..10, large_value).await, []);
    // The peers must not write their stores while the disks fill.
    (1..3).for_each(|index| cramped.cluster.pause(index));
    cramped.disks.iter().for_each(SmallDisk::take_every_byte);
    (1..3).for_each(|index| cramped.cluster.resume(index));
    cramped.disks[0].spawn(&mut cramped.cluster);
    let home = cramped.cluster.client_of(0);
    let read = async {
        loop {
            cramped.disks.iter().for_each(SmallDisk::take_every_byte);
            if let Ok(Ok(found)) = timeout(Duration::from_secs(1), home.get("flags/a", Stale)).await {
                break found.entry;
            }
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    };
    assert!(timeout(Duration::from_secs(15), read).await.expect("it answers no stale read").is_some());
}
