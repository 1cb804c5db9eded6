//! Other programs take what the budget counted on, or what it does not measure.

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

async fn check_waits_and_says_so(take: fn(&SmallDisk)) {
    let mut cramped = Cramped::start([1; 3]).await;
    assert_eq!(send(&cramped.root, 0..diskfuls(1) / 10, large_value).await, []);
    for index in 0..3 {
        // A restart then finds the key in each store.
        cramped.cluster.client_of(index).get("flags/a", Linearizable).await.unwrap();
        cramped.cluster.stop(index).await;
        cramped.disks[index].spawn(&mut cramped.cluster);
        cramped.cluster.until_ready(index).await;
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
        cramped.cluster.kill(&[0, 1, 2]);
        cramped.disks.iter().for_each(take);
        cramped.disks.iter().for_each(|disk| disk.spawn(&mut cramped.cluster));
    }
    cramped.disks.iter().for_each(SmallDisk::remove_foreign_files);
    cramped.check_recovers().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn replicas_without_a_free_inode_wait_and_say_so() {
    check_waits_and_says_so(SmallDisk::take_every_inode).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn replicas_without_a_free_byte_wait_and_say_so() {
    check_waits_and_says_so(SmallDisk::take_every_byte).await;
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
async fn a_replica_that_must_replace_its_store_waits_for_the_room_to_start() {
    let mut cramped = Cramped::start([1; 3]).await;
    cramped.cluster.kill(&[0]);
    cramped.disks[0].damage_store();
    cramped.disks[0].take_every_inode();
    cramped.disks[0].spawn(&mut cramped.cluster);
    cramped.cluster.until_logged(0, "waiting for room to start").await;
    cramped.disks[0].remove_foreign_files();
    cramped.check_recovers().await;
}
