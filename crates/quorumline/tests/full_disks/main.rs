//! Whatever tenants send to replicas on small disks, no replica exits, each starts again, and deletes free space.
//!
//! Every setting is at its default, so the quotas and the retention are both far larger than the disks.

mod anchors;
mod crowded;
mod disk;
#[path = "../followers/process.rs"]
#[allow(dead_code)]
mod follower;
mod following;
mod forwarding;
#[path = "../harness/mod.rs"]
mod harness;
mod removals;
mod retention;

use std::ops::Range;
use std::sync::LazyLock;
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, stream};
use quorumline_api::cluster_client::ClusterClient;
use quorumline_api::log_client::LogClient;
use quorumline_api::{BackupRequest, ListRequest, StatusResponse};
use quorumline_client::Consistency::Linearizable;
use quorumline_client::{Append, Client, Config, Credentials, Error};

use self::disk::SmallDisk;
use self::harness::{Cluster, eventually, quorumline, succeed};

const MB: u64 = 1_000_000;
/// `QUORUMLINE_TEST_DISK_MB` plays the same tests on disks of another size.
const DISK_MB_DEFAULT: u64 = 100;
/// Each append has this many keys of 1,000 bytes, or one value of the same size in all.
const KEYS_PER_APPEND: u64 = 200;
const APPEND_BYTES: u64 = 1000 * KEYS_PER_APPEND;

fn disk_bytes() -> u64 {
    MB * std::env::var("QUORUMLINE_TEST_DISK_MB").map_or(DISK_MB_DEFAULT, |size| size.parse().unwrap())
}

/// How many appends carry as many bytes as so many disks hold.
fn diskfuls(count: u64) -> u64 {
    count * disk_bytes() / APPEND_BYTES
}

struct Cramped {
    cluster: Cluster,
    disks: Vec<SmallDisk>,
    root: Client,
}

impl Cramped {
    /// Each replica's disk is this many times the usual size.
    async fn start(sizes: [u64; 3]) -> Self {
        let mut cluster = Cluster::found(3, &["init"]);
        let mount = |index: usize| SmallDisk::mount(&cluster, index, sizes[index] * disk_bytes());
        let disks: Vec<_> = (0..3).map(mount).collect();
        disks.iter().for_each(|disk| disk.spawn(&mut cluster));
        let root = cluster.client();
        for index in 0..3 {
            cluster.until_ready(index).await;
        }
        root.append(Append::new().put("flags/a", "on")).await.unwrap();
        cluster.until_applied().await;
        Self { cluster, disks, root }
    }

    async fn enrol(&self, rights: &str) -> Client {
        let out = self.cluster.dir().join("tenant");
        succeed(
            quorumline(["certify", "tenant", "--cluster"]).arg(self.cluster.dir()).arg("--out").arg(&out),
        );
        self.root.append(Append::new().put(".rights/tenant", rights.to_owned())).await.unwrap();
        self.root.append(Append::new().put(".quotas/default", "live_bytes 99000000000")).await.unwrap();
        let credentials = Some(Credentials::load(out).unwrap());
        Client::new(Config { credentials, ..self.cluster.client_config() }).unwrap()
    }

    fn lower_retention(&self) {
        succeed(&mut self.cluster.command(["set-retention", "1MiB", "--accept-data-loss"]));
    }

    /// Killing a replica fails if it has ended by itself.
    async fn restart_all(&mut self) {
        self.cluster.kill(&[0, 1, 2]);
        self.disks.iter().for_each(|disk| disk.spawn(&mut self.cluster));
        assert!(self.root.get("flags/a", Linearizable).await.unwrap().entry.is_some());
    }

    /// Waits until a fiftieth of a disk can be written again, and every replica serves.
    async fn check_recovers(mut self) {
        for number in 0..diskfuls(1) / 50 {
            let put = async || self.root.append(large_value(u64::MAX - number)).await.ok();
            eventually("writes resume", put).await;
        }
        for index in 0..3 {
            self.cluster.until_ready(index).await;
        }
        self.restart_all().await;
    }
}

fn long_keys(number: u64) -> impl Iterator<Item = String> {
    (0..KEYS_PER_APPEND).map(move |index| format!("big/{index:0>496}{number:0>500}"))
}

fn put_long_keys(number: u64) -> Append {
    long_keys(number).fold(Append::new(), |append, key| append.put(key, ""))
}

fn delete_long_keys(number: u64) -> Append {
    long_keys(number).fold(Append::new(), Append::delete)
}

/// It is random, since a backup of values that shrink to nothing would never stall.
fn large_value(number: u64) -> Append {
    static VALUE: LazyLock<Bytes> = LazyLock::new(|| harness::incompressible(APPEND_BYTES as usize).into());
    Append::new().put(format!("big/{number}"), VALUE.clone())
}

fn delete_large_value(number: u64) -> Append {
    Append::new().delete(format!("big/{number}"))
}

/// A client that was refused while its attempt at another replica was open cannot know the outcome.
fn is_hedged(error: &Error) -> bool {
    matches!(error, Error::OutcomeUnknown { .. })
}

/// Sends the numbered appends, many at once, and returns the errors.
async fn send(client: &Client, numbers: Range<u64>, append: impl Fn(u64) -> Append) -> Vec<Error> {
    let results = stream::iter(numbers).map(|number| client.append(append(number))).buffer_unordered(32);
    results.filter_map(async |result| result.err()).collect().await
}

/// Sends appends until they are all refused, also after a rest in which the WALs shrink. Returns their numbers.
async fn fill(client: &Client, append: fn(u64) -> Append) -> Range<u64> {
    const ROUND: u64 = 64;
    let (mut end, mut rests) = (0, 0);
    while rests < 2 {
        let errors = send(client, end..end + ROUND, append).await;
        assert!(
            errors.iter().all(|error| matches!(error, Error::DiskFull(_)) || is_hedged(error)),
            "{errors:?}"
        );
        end += ROUND;
        if errors.len() as u64 == ROUND {
            tokio::time::sleep(Duration::from_secs(2)).await;
            rests += 1;
        }
    }
    0..end
}

#[tokio::test(flavor = "multi_thread")]
async fn long_keys_that_fill_the_disks_can_be_deleted_after_a_restart() {
    let mut cramped = Cramped::start([1; 3]).await;
    let tenant = cramped.enrol("write big/").await;
    let written = fill(&tenant, put_long_keys).await;
    cramped.restart_all().await;
    assert_eq!(send(&tenant, written, delete_long_keys).await, []);
    cramped.check_recovers().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn deletes_of_absent_keys_take_no_more_than_maintenance_gives_back() {
    let cramped = Cramped::start([1; 3]).await;
    let tenant = cramped.enrol("write big/").await;
    let written = fill(&tenant, large_value).await;
    assert_eq!(send(&tenant, 0..diskfuls(1), delete_long_keys).await, []);
    assert_eq!(send(&tenant, written, delete_large_value).await, []);
    cramped.check_recovers().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn changes_of_rights_pay_for_their_space_too() {
    let cramped = Cramped::start([1; 3]).await;
    let tenant = cramped.enrol("admin big/").await;
    let written = fill(&tenant, large_value).await;
    let keys = |number| (0..APPEND_BYTES / 4000).map(move |index| format!(".rights/s{number}-{index}"));
    let blank = |number| keys(number).fold(Append::new(), |append, key| append.put(key, " ".repeat(4000)));
    for client in [&tenant, &cramped.root] {
        assert_ne!(send(client, 0..diskfuls(1), blank).await, []);
    }
    let delete = |number| keys(number).fold(Append::new(), Append::delete);
    assert_eq!(send(&cramped.root, 0..diskfuls(1), delete).await, []);
    assert_eq!(send(&tenant, written, delete_large_value).await, []);
    cramped.check_recovers().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn appends_of_a_certificate_without_rights_reach_no_disk() {
    let cramped = Cramped::start([1; 3]).await;
    let stranger = cramped.enrol("").await;
    let free_before = cramped.disks[0].free_bytes();
    let errors = send(&stranger, 0..diskfuls(1), delete_long_keys).await;
    assert_eq!(errors.len() as u64, diskfuls(1));
    assert!(errors.iter().all(|error| matches!(error, Error::Denied(_)) || is_hedged(error)), "{errors:?}");
    assert!(cramped.disks[0].free_bytes() + APPEND_BYTES * diskfuls(1) / 100 > free_before);
    cramped.check_recovers().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replica_that_slept_while_its_peers_filled_up_takes_no_more_than_they_have_room_for() {
    let cramped = Cramped::start([1, 1, 10]).await;
    cramped.cluster.pause(2);
    let written = fill(&cramped.root, large_value).await;
    cramped.cluster.resume(2);
    let more = written.end..written.end + diskfuls(1);
    let refused = send(&cramped.cluster.client_of(2), more.clone(), large_value).await.len() as u64;
    assert!(refused > diskfuls(1) * 3 / 4, "only {refused} were refused");
    assert_eq!(send(&cramped.root, 0..more.end, delete_large_value).await, []);
    cramped.check_recovers().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn one_small_disk_stops_nothing_and_its_replica_returns_once_the_keys_fit() {
    let mut cramped = Cramped::start([1, 10, 10]).await;
    assert_eq!(send(&cramped.root, 0..diskfuls(2), large_value).await, []);
    cramped.restart_all().await;
    let says_so = async || cramped.cluster.status(0).await.filter(|it| it.obstacle == "out of disk space");
    eventually("it says that it has no room", says_so).await;
    // Its copy of the state cannot fit, but it still votes. So the keys can be deleted while a peer is down.
    cramped.cluster.kill(&[2]);
    assert_eq!(send(&cramped.root, 0..diskfuls(2), delete_large_value).await, []);
    cramped.disks[2].spawn(&mut cramped.cluster);
    // The new keys fit on the small disk only without the old ones.
    let more = diskfuls(2)..diskfuls(2) + diskfuls(1) / 3;
    for number in more.clone() {
        eventually("writes resume", async || cramped.root.append(large_value(number)).await.ok()).await;
    }
    cramped.cluster.until_ready(0).await;
    let last = cramped.cluster.client_of(0).get(format!("big/{}", more.end - 1), Linearizable).await;
    assert!(last.unwrap().entry.is_some());
    cramped.check_recovers().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn open_listings_and_stalled_backups_do_not_keep_the_disks_full() {
    let cramped = Cramped::start([1; 3]).await;
    let written = fill(&cramped.root, large_value).await;
    let mut backups = Vec::new();
    for index in 0..3 {
        let channel = cramped.cluster.client_of(index).channel().await.unwrap();
        backups.push(ClusterClient::new(channel.clone()).backup(BackupRequest::default()).await.unwrap());
        let (mut log, request) = (LogClient::new(channel), ListRequest { limit: 1, ..Default::default() });
        let page = log.list(request.clone()).await.unwrap().into_inner().next_page;
        tokio::spawn(async move {
            while log.list(ListRequest { page: page.clone(), ..request.clone() }).await.is_ok() {
                tokio::time::sleep(Duration::from_millis(200)).await;
            }
        });
    }
    assert_eq!(send(&cramped.root, written, delete_large_value).await, []);
    for number in 0..diskfuls(1) * 2 / 5 {
        eventually("writes resume", async || cramped.root.append(large_value(number)).await.ok()).await;
    }
    cramped.check_recovers().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn keys_can_be_deleted_beside_another_programs_files_and_a_lower_retention_frees_the_newest() {
    let mut cramped = Cramped::start([1; 3]).await;
    let written = fill(&cramped.root, large_value).await;
    cramped.disks.iter().for_each(|disk| disk.set_foreign_bytes(disk.free_bytes() - disk_bytes() / 20));
    cramped.restart_all().await;
    assert_eq!(send(&cramped.root, written, delete_large_value).await, []);
    cramped.lower_retention();
    cramped.check_recovers().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn replicas_start_on_disks_without_one_free_byte_and_carry_on_once_there_is_space() {
    let mut cramped = Cramped::start([1; 3]).await;
    assert_eq!(send(&cramped.root, 0..diskfuls(1) / 10, large_value).await, []);
    cramped.cluster.kill(&[0, 1, 2]);
    for (index, disk) in cramped.disks.iter().enumerate() {
        disk.set_foreign_bytes(disk.free_bytes());
        disk.spawn(&mut cramped.cluster);
        eventually("it has started", async || cramped.cluster.status(index).await).await;
    }
    cramped.disks.iter().for_each(|disk| disk.set_foreign_bytes(0));
    cramped.check_recovers().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_outcomes_of_failed_conditions_leave_room_for_deletes() {
    let cramped = Cramped::start([3; 3]).await;
    // A position beyond 2¹⁴ takes three bytes in each outcome.
    let small = |_| (0..1000).fold(Append::new(), |append, _| append.put("k", ""));
    assert_eq!(send(&cramped.root, 0..17, small).await, []);
    let written = fill(&cramped.root, large_value).await;
    let doomed = |_| (0..1000).fold(Append::new().delete("k"), |append, _| append.if_absent("k"));
    assert_eq!(send(&cramped.root, 0..8000, doomed).await.len(), 8000);
    assert_eq!(send(&cramped.root, written, delete_large_value).await, []);
    cramped.check_recovers().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_damaged_store_gives_way_to_its_repair_on_a_disk_that_cannot_hold_both() {
    let mut cramped = Cramped::start([1; 3]).await;
    let written = fill(&cramped.root, large_value).await;
    cramped.cluster.kill(&[0]);
    cramped.disks[0].damage_store();
    cramped.disks[0].spawn(&mut cramped.cluster);
    cramped.cluster.until_logged(0, "phase=State finished=true").await;
    assert_eq!(send(&cramped.root, written, delete_large_value).await, []);
    cramped.check_recovers().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_start_without_room_keeps_a_damaged_store_until_a_peer_has_what_it_held() {
    check_starts_beside_a_damaged_store(true).await;
}

/// Release 0.2.0 makes none.
#[tokio::test(flavor = "multi_thread")]
async fn a_folder_without_ballast_starts_beside_its_damaged_store_on_a_full_disk() {
    check_starts_beside_a_damaged_store(false).await;
}

async fn check_starts_beside_a_damaged_store(has_ballast: bool) {
    let mut cramped = Cramped::start([1; 3]).await;
    assert_eq!(send(&cramped.root, 0..diskfuls(1) / 3, large_value).await, []);
    cramped.cluster.until_applied().await;
    for index in 0..3 {
        cramped.cluster.stop(index).await;
    }
    let Cramped { cluster, disks, .. } = &mut cramped;
    disks[0].damage_store();
    if !has_ballast {
        disks[0].remove_ballast();
    }
    disks[0].cut_filler();
    disks[0].take_every_byte();
    disks[0].spawn(cluster);
    eventually("it has started", async || cluster.status(0).await).await;
    assert!(disks[0].has("store.damaged"), "it cannot know that a peer has a sound store");
    disks[1..].iter().for_each(|disk| disk.spawn(cluster));
    cluster.until_logged(0, "deleting the damaged data").await;
    disks[0].remove_foreign_files();
    cramped.check_recovers().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_damaged_store_does_not_give_way_to_an_older_state() {
    check_damaged_store_outlasts_an_older_state(false).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_damaged_store_does_not_give_way_to_an_older_state_without_its_anchor_either() {
    check_damaged_store_outlasts_an_older_state(true).await;
}

async fn check_damaged_store_outlasts_an_older_state(loses_anchor: bool) {
    let mut cramped = Cramped::start([3; 3]).await;
    let keys = 0..diskfuls(1) / 2;
    assert_eq!(send(&cramped.root, keys.clone(), large_value).await, []);
    cramped.cluster.until_applied().await;
    cramped.cluster.stop(2).await;
    // So much that the WALs no longer reach back to the third's state.
    assert_eq!(send(&cramped.root, keys, large_value).await, []);
    for index in 0..2 {
        cramped.cluster.stop(index).await;
        cramped.disks[index].damage_store();
    }
    if loses_anchor {
        for folder in std::fs::read_dir(cramped.cluster.anchors(0)).unwrap() {
            std::fs::write(folder.unwrap().path().join("anchor"), "damaged").unwrap();
        }
    }
    cramped.disks[0].take_all_but(disk_bytes() / 4);
    cramped.disks.iter().for_each(|disk| disk.spawn(&mut cramped.cluster));
    let has_tried_twice = async || {
        let log = cramped.cluster.log(0);
        assert!(!log.contains("deleting the damaged data"), "no running replica has what it held");
        (log.matches("phase=State finished=false").count() >= 2).then_some(())
    };
    eventually("the older state does not fit", has_tried_twice).await;
    assert!(cramped.disks[0].has("store.damaged"));
}

#[tokio::test(flavor = "multi_thread")]
async fn the_end_of_a_lease_has_room_for_the_deletes_of_its_keys() {
    let cramped = Cramped::start([1; 3]).await;
    let lease = cramped.root.acquire("lease", "", Duration::from_secs(3600)).await.unwrap();
    let put = |number| long_keys(number).fold(Append::new(), |append, key| append.put_leased(key, "", lease));
    assert_ne!(send(&cramped.root, 0..diskfuls(1) / 2, put).await, []);
    cramped.root.release(lease).await.unwrap();
    cramped.check_recovers().await;
}
