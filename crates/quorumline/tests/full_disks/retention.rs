//! A low disk refuses values and keeps its log, and each way out that the refusal names works.

use quorumline_client::Consistency::Stale;
use quorumline_client::Range;

use super::*;

/// Where each replica's log begins.
async fn first_positions(cluster: &Cluster) -> Vec<u64> {
    let mut firsts = Vec::new();
    for index in 0..3 {
        firsts.push(eventually("it answers", async || cluster.status(index).await).await.first_position);
    }
    firsts
}

/// Writes a log of overwritten values that is within the retention, and has other programs take nearly all the rest.
async fn crowded_beside_a_log() -> Cramped {
    let cramped = Cramped::start([1; 3]).await;
    for _ in 0..diskfuls(1) / 6 {
        cramped.root.append(large_value(0)).await.unwrap();
    }
    for (index, disk) in cramped.disks.iter().enumerate() {
        let is_stored = |status: &StatusResponse| status.disk_bytes >= diskfuls(1) / 6 * APPEND_BYTES;
        eventually("the log is stored", async || cramped.cluster.status(index).await.filter(is_stored)).await;
        disk.set_foreign_bytes(disk.free_bytes() - disk_bytes() / 20);
    }
    let refusal = eventually("values are refused", async || {
        match cramped.root.append(Append::new().put("flags/a", "on")).await {
            Err(Error::DiskFull(message)) => Some(message),
            _ => None,
        }
    })
    .await;
    assert!(["free space", "delete keys", "`retained_bytes`"].iter().all(|way| refusal.contains(way)));
    cramped
}

#[tokio::test(flavor = "multi_thread")]
async fn other_programs_files_cost_no_entry_and_writes_resume_once_they_are_gone() {
    let mut cramped = crowded_beside_a_log().await;
    cramped.restart_all().await;
    assert_eq!(send(&cramped.root, 0..1, delete_large_value).await, []);
    cramped.disks.iter().for_each(|disk| disk.set_foreign_bytes(0));
    eventually("writes resume", async || cramped.root.append(large_value(0)).await.ok()).await;
    assert_eq!(first_positions(&cramped.cluster).await, [1; 3]);
    cramped.check_recovers().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_lower_retention_brings_writes_back_beside_other_programs_files() {
    let cramped = crowded_beside_a_log().await;
    assert_eq!(first_positions(&cramped.cluster).await, [1; 3]);
    cramped.lower_retention();
    cramped.check_recovers().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_stalled_backup_does_not_shorten_the_log() {
    // The documented figure for a disk of this size, less the frames' own bytes.
    let retained = diskfuls(1) * 5 / 24 - 1;
    let cramped = Cramped::start([1; 3]).await;
    let write_and_check = async |count| {
        for _ in 0..count {
            eventually("it is written", async || cramped.root.append(large_value(0)).await.ok()).await;
            let status = cramped.cluster.status(0).await.unwrap();
            let kept = status.position + 1 - status.first_position;
            assert!(status.first_position == 1 || kept >= retained, "it keeps only {kept} entries");
        }
    };
    write_and_check(retained).await;
    let channel = cramped.cluster.client_of(0).channel().await.unwrap();
    let _backup = ClusterClient::new(channel).backup(BackupRequest::default()).await.unwrap();
    write_and_check(2 * retained).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_disk_that_stays_nearly_low_gets_its_log_back() {
    let mut cramped = Cramped::start([1; 3]).await;
    for number in 0..3 {
        cramped.root.append(large_value(number)).await.unwrap();
    }
    // A stop syncs the store, so the catch-up will leave these entries to the backfill.
    for index in 0..3 {
        cramped.cluster.stop(index).await;
        cramped.disks[index].spawn(&mut cramped.cluster);
        cramped.cluster.until_ready(index).await;
    }
    cramped.cluster.kill(&[0]);
    // About three units are then to spare.
    cramped.cluster.configure(0, "storage", "reserved_bytes", disk_bytes() as i64 * 88 / 100);
    cramped.disks[0].damage_store();
    cramped.disks[0].spawn(&mut cramped.cluster);
    let alone = cramped.cluster.client_of(0);
    let read_first = async || alone.read(Range::from(1), Stale).await.ok()?.entries.into_iter().next();
    eventually("it has the first entry again", read_first).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_start_while_the_file_system_says_that_it_is_smaller_costs_no_entry() {
    let mut cramped = Cramped::start([1; 3]).await;
    for _ in 0..diskfuls(1) / 6 {
        cramped.root.append(large_value(0)).await.unwrap();
    }
    for index in 0..3 {
        cramped.cluster.client_of(index).get("flags/a", Linearizable).await.unwrap();
        cramped.cluster.stop(index).await;
        // By this size alone, the log would be cut to three quarters.
        cramped.disks[index].resize(&cramped.cluster, disk_bytes() * 3 / 5);
        cramped.disks[index].spawn(&mut cramped.cluster);
        cramped.cluster.until_ready(index).await;
    }
    cramped.disks.iter().for_each(|disk| disk.resize(&cramped.cluster, disk_bytes()));
    for _ in 0..diskfuls(1) / 50 {
        eventually("it is written", async || cramped.root.append(large_value(0)).await.ok()).await;
    }
    assert_eq!(first_positions(&cramped.cluster).await, [1; 3]);
    cramped.cluster.until_logged(0, "the file system is smaller than it was").await;
}

/// Deletes and trimming need room themselves.
#[tokio::test(flavor = "multi_thread")]
async fn disks_without_a_free_byte_name_only_the_way_out_that_works_there() {
    let cramped = crowded_beside_a_log().await;
    let is_stalled = async || {
        cramped.disks.iter().for_each(SmallDisk::take_every_byte);
        let soon = Duration::from_secs(1);
        let read = tokio::time::timeout(soon, cramped.root.get("flags/a", Linearizable)).await;
        let append = tokio::time::timeout(soon, cramped.root.append(large_value(0))).await;
        match (read, append) {
            (Ok(Err(Error::DiskFull(_))), Ok(Err(Error::DiskFull(refusal)))) => {
                (!refusal.contains("`retained_bytes`")).then_some(refusal)
            }
            _ => None,
        }
    };
    let refusal = eventually("the refusal names no way out that needs room", is_stalled).await;
    assert!(refusal.starts_with("not written") && refusal.contains("remove other programs' files"));
    cramped.disks.iter().for_each(SmallDisk::remove_foreign_files);
    cramped.check_recovers().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_lower_retention_frees_disks_that_have_just_enough_room_to_name_it() {
    let mut cramped = Cramped::start([1; 3]).await;
    // The oldest segments are of live values, which a trim must copy before it frees anything.
    assert_eq!(send(&cramped.root, 1..diskfuls(1) / 25, large_value).await, []);
    for _ in 0..diskfuls(1) / 8 {
        cramped.root.append(large_value(0)).await.unwrap();
    }
    for index in 0..3 {
        cramped.cluster.client_of(index).get("flags/a", Linearizable).await.unwrap();
    }
    for (index, disk) in cramped.disks.iter().enumerate() {
        cramped.cluster.stop(index).await;
        // One segment of at most half a unit, and a little more than the mark for votes.
        disk.take_all_but(disk_bytes() / 40);
    }
    for (index, disk) in cramped.disks.iter().enumerate() {
        disk.spawn(&mut cramped.cluster);
        eventually("it has started", async || cramped.cluster.status(index).await).await;
    }
    cramped.lower_retention();
    let put = async || cramped.root.append(Append::new().put("flags/a", "on")).await.ok();
    eventually("writes resume", put).await;
}

/// Overwrites one key until this replica has trimmed the entry at `position`.
async fn until_trimmed(cramped: &Cramped, index: usize, position: u64) {
    eventually("the replica has trimmed its log", async || {
        cramped.root.append(large_value(0)).await.ok()?;
        cramped.cluster.status(index).await.filter(|status| status.first_position > position)
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn status_promises_what_a_majority_of_the_disks_holds() {
    let cramped = Cramped::start([3, 2, 1]).await;
    let status = eventually("all have reported", async || {
        let status = cramped.cluster.status(2).await?;
        // The documented figure for the second largest disk.
        (status.promised_bytes?.abs_diff(2 * disk_bytes() * 5 / 24) < MB / 10).then_some(status)
    });
    assert_eq!(status.await.retained_bytes, 2000 * MB);
    let text = succeed(&mut cramped.cluster.command(["status"]));
    assert!(text.contains("retention 2.00 GB, but a majority of the disks holds only "), "{text}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_log_that_is_shorter_than_its_retention_is_the_last_choice_and_is_reported() {
    let cramped = Cramped::start([1, 3, 3]).await;
    until_trimmed(&cramped, 0, 1).await;
    let report_of = |file: &str, arguments: &[&str]| {
        let mut backup = cramped.cluster.command(["backup"]);
        let output = backup.args(arguments).arg(cramped.cluster.dir().join(file)).output().unwrap();
        assert!(output.status.success(), "{output:?}");
        String::from_utf8(output.stderr).unwrap()
    };
    let report = report_of("whole", &[]);
    assert!(report.contains("positions 1 to") && !report.contains("Warning"), "{report}");
    let report = report_of("short", &["-e", cramped.cluster.address(0)]);
    assert!(!report.contains("positions 1 to") && report.contains("keeps less of the log"), "{report}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_repair_keeps_its_sound_files_while_its_only_source_is_behind() {
    let mut cramped = Cramped::start([3, 1, 1]).await;
    cramped.cluster.stop(2).await;
    until_trimmed(&cramped, 1, 40).await;
    cramped.cluster.stop(1).await;
    cramped.cluster.stop(0).await;
    let files = cramped.disks[0].store_files().into_iter().map(|(path, _)| path);
    let rows = files.filter(|path| path.file_name().unwrap().to_string_lossy().starts_with("rows-"));
    rows.for_each(|path| std::fs::remove_file(path).unwrap());
    [0, 2].into_iter().for_each(|index| cramped.disks[index].spawn(&mut cramped.cluster));
    // Long enough for the source that is behind to refuse a hundred requests.
    tokio::time::sleep(Duration::from_secs(20)).await;
    cramped.disks[1].spawn(&mut cramped.cluster);
    cramped.cluster.until_ready(0).await;
    assert_eq!(cramped.cluster.status(0).await.unwrap().first_position, 1);
}
