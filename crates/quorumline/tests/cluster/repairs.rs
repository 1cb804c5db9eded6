//! What a replica says and answers while it makes up for a lost disk.

use std::fs;
use std::process::Command;

use quorumline_api::StatusResponse;
use quorumline_client::{Append, Consistency, Range};

use crate::catching_up::{CAUGHT_UP, ENTRIES, check_log_alone, with_a_long_gap};
use crate::harness::{Cluster, eventually, succeed};
use crate::observing::{fetch_from, try_fetch_from};

const STALE_READ: &str = "/v1/keys/key?stale=true";
const SKIPPED_VALUE: &str = "SKIPPED";

fn wipe(cluster: &Cluster, index: usize) {
    fs::remove_dir_all(cluster.data(index)).unwrap();
    succeed(&mut cluster.command_for("rejoin", index));
}

/// Reads at replica 2 from the moment that it listens, and returns the first answer that is no refusal.
async fn first_answer(cluster: &Cluster) -> (u16, String) {
    // It closes its port for a moment if it sets aside a store that no peer can check.
    eventually("it answers", async || try_fetch_from(cluster, 2, STALE_READ).filter(|it| it.0 != 503)).await
}

#[tokio::test(flavor = "multi_thread")]
async fn an_emptied_disk_answers_no_read_before_it_has_caught_up() {
    let mut cluster = Cluster::start(3).await;
    cluster.client().append(Append::new().put("key", "kept")).await.unwrap();
    cluster.kill(&[1, 2]);
    wipe(&cluster, 2);
    cluster.spawn(2);
    // Without a majority nobody can say that the one peer has all that the lost disk had.
    cluster.until_logged(2, CAUGHT_UP).await;
    assert_eq!(fetch_from(&cluster, 2, STALE_READ).0, 503);
    cluster.spawn(1);
    let answer = first_answer(&cluster).await;
    assert!(answer.0 == 200 && answer.1.contains("kept"), "{answer:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn an_old_disk_answers_no_read_before_it_has_caught_up() {
    let mut cluster = Cluster::start(3).await;
    let copy = cluster.folder(2).join("copy");
    cluster.stop(2).await;
    succeed(Command::new("cp").arg("-r").arg(cluster.data(2)).arg(&copy));
    cluster.spawn(2);
    cluster.until_ready(2).await;
    // The append needs its vote, so its peer knows afterwards that the copy is old.
    cluster.kill(&[1]);
    cluster.client_of(0).append(Append::new().put("key", "kept")).await.unwrap();
    cluster.kill(&[2]);
    fs::remove_dir_all(cluster.data(2)).unwrap();
    fs::rename(copy, cluster.data(2)).unwrap();
    // Only its peer can tell that it is old.
    cluster.pass_for_whole_machine(2);
    cluster.spawn(2);
    let hears_peer = |status: &StatusResponse| status.obstacle.contains("is old");
    eventually("it hears its peer", async || cluster.status(2).await.filter(hears_peer)).await;
    for _ in 0..20 {
        assert_eq!(fetch_from(&cluster, 2, STALE_READ).0, 503);
    }
    cluster.spawn(1);
    let answer = first_answer(&cluster).await;
    assert!(answer.0 == 200 && answer.1.contains("kept"), "{answer:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_lost_disk_is_not_ready_until_it_holds_the_log_however_often_it_restarts() {
    let mut cluster = with_a_long_gap().await;
    // A restart empties the others' memory of recent slots, and syncs their stores, so that the copy may skip the log.
    for index in [0, 1] {
        cluster.stop(index).await;
        cluster.spawn(index);
        cluster.until_ready(index).await;
    }
    wipe(&cluster, 2);
    // A low disk holds the backfill back.
    cluster.configure(2, "storage", "reserved_bytes", i64::MAX);
    for _ in 0..2 {
        cluster.spawn(2);
        let is_settled = |status: &StatusResponse| {
            let is_serving = ["", "fetching the older log"].contains(&status.obstacle.as_str());
            is_serving && status.voting && status.position == ENTRIES
        };
        let status = eventually("it votes", async || cluster.status(2).await.filter(is_settled)).await;
        assert!(status.catch_up.is_some_and(|catch_up| catch_up.backfill));
        assert_eq!(
            (status.obstacle.as_str(), fetch_from(&cluster, 2, "/readyz").0),
            ("fetching the older log", 503)
        );
        assert_eq!(fetch_from(&cluster, 2, STALE_READ).0, 200);
        cluster.stop(2).await;
    }

    cluster.configure(2, "storage", "reserved_bytes", 0);
    cluster.spawn(2);
    cluster.until_ready(2).await;
    cluster.kill(&[0, 1]);
    check_log_alone(&cluster, 2).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_lost_disk_gets_ready_beside_a_dead_member_although_the_log_is_trimmed() {
    let mut cluster = Cluster::found(5, &["init", "--open"]).forgetful().started().await;
    let client = cluster.client();
    eventually("the log is trimmed", async || {
        client.append(Append::new().value(vec![0; 50_000])).await.unwrap();
        cluster.status(0).await.filter(|status| status.first_position > 20)
    })
    .await;
    cluster.kill(&[2, 4]);
    wipe(&cluster, 2);
    cluster.spawn(2);
    cluster.until_ready(2).await;
}

/// A restart empties their memory of recent slots, and syncs their stores, so that a copy may skip the log.
async fn restart(cluster: &mut Cluster, indices: &[usize]) {
    for &index in indices {
        cluster.stop(index).await;
        cluster.spawn(index);
        cluster.until_ready(index).await;
    }
}

/// A low disk holds the backfill back.
pub fn spawn_low(cluster: &mut Cluster, index: usize, is_low: bool) {
    cluster.configure(index, "storage", "reserved_bytes", if is_low { i64::MAX } else { 0 });
    cluster.spawn(index);
}

/// Waits until it serves at `position`, and returns what keeps it from being ready.
async fn obstacle_at(cluster: &Cluster, index: usize, position: u64) -> String {
    let is_settled = |status: &StatusResponse| {
        ["", "fetching the older log"].contains(&status.obstacle.as_str()) && status.position == position
    };
    eventually("it serves", async || cluster.status(index).await.filter(is_settled)).await.obstacle
}

async fn overwrite(cluster: &Cluster, value: &'static str) {
    let batch = (0..10).fold(Append::new(), |batch, _| batch.put("key", value));
    cluster.client_of(0).append(batch).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn an_old_store_beside_a_current_wal_counts_as_a_lost_one() {
    let mut cluster = Cluster::start(3).await;
    let (store, copy) = (cluster.data(2).join("store"), cluster.folder(2).join("copy"));
    cluster.stop(2).await;
    succeed(Command::new("cp").arg("-r").arg(&store).arg(&copy));
    cluster.spawn(2);
    overwrite(&cluster, "kept").await;
    for index in 0..3 {
        obstacle_at(&cluster, index, 10).await;
    }
    restart(&mut cluster, &[0, 1, 2]).await;
    cluster.stop(2).await;
    fs::remove_dir_all(&store).unwrap();
    fs::rename(copy, &store).unwrap();

    for _ in 0..2 {
        spawn_low(&mut cluster, 2, true);
        let answer = first_answer(&cluster).await;
        assert!(answer.0 == 200 && answer.1.contains("kept"), "{answer:?}");
        assert_eq!(obstacle_at(&cluster, 2, 10).await, "fetching the older log");
        cluster.stop(2).await;
    }
    spawn_low(&mut cluster, 2, false);
    cluster.until_ready(2).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_lost_disk_takes_no_vote_while_it_lacks_entries_that_only_one_store_has() {
    let mut cluster = Cluster::start(3).await;
    cluster.kill(&[1]);
    overwrite(&cluster, "value").await;
    for index in [0, 2] {
        obstacle_at(&cluster, index, 10).await;
    }
    restart(&mut cluster, &[0, 2]).await;
    spawn_low(&mut cluster, 1, true);
    obstacle_at(&cluster, 1, 10).await;
    // With replica 0 away, the lost disk can copy only replica 1, which has skipped those entries.
    cluster.kill(&[0, 2]);
    wipe(&cluster, 2);
    spawn_low(&mut cluster, 2, true);
    cluster.until_logged(2, CAUGHT_UP).await;
    cluster.spawn(0);
    // It would ask for its vote as soon as it kept up, and be named long before the last of these.
    for _ in 0..20 {
        let position = cluster.client_of(0).append(Append::new().delete("key")).await.unwrap();
        let has_it = |status: &StatusResponse| status.position >= position;
        let status = eventually("it keeps up", async || cluster.status(2).await.filter(has_it)).await;
        assert!(!status.voting && fetch_from(&cluster, 2, STALE_READ).0 == 503, "{status:?}");
    }
    cluster.stop(2).await;
    spawn_low(&mut cluster, 2, false);
    eventually("it votes", async || cluster.status(2).await.filter(|status| status.voting)).await;
    cluster.kill(&[0]);
    let read = async || cluster.client_of(2).read(Range::from(1), Consistency::Stale).await.ok();
    assert_eq!(eventually("it serves", read).await.entries[9].position, 10);
}

#[tokio::test(flavor = "multi_thread")]
async fn entries_that_nobody_has_do_not_excuse_a_lost_store_from_fetching_the_later_ones() {
    let mut cluster = Cluster::start(5).await;
    cluster.kill(&[3, 4]);
    // Replica 3 skips ten entries, and replica 4 all twenty.
    for (index, position) in [(3, 10), (4, 20)] {
        overwrite(&cluster, "value").await;
        let up = Vec::from_iter(cluster.running());
        for &index in &up {
            obstacle_at(&cluster, index, position).await;
        }
        restart(&mut cluster, &up).await;
        spawn_low(&mut cluster, index, true);
        obstacle_at(&cluster, index, position).await;
    }
    // More stores are lost than the cluster can stand, and they can copy only replica 4.
    cluster.stop(3).await;
    cluster.kill(&[0, 1, 2]);
    for index in 0..3 {
        fs::remove_dir_all(cluster.data(index).join("store")).unwrap();
        spawn_low(&mut cluster, index, index == 2);
    }
    for index in 0..3 {
        obstacle_at(&cluster, index, 20).await;
    }
    cluster.spawn(3);
    for index in [0, 1] {
        cluster.until_ready(index).await;
        let entries =
            cluster.client_of(index).read(Range::from(11), Consistency::Stale).await.unwrap().entries;
        assert_eq!(entries.len(), 10);
    }
    assert_eq!(obstacle_at(&cluster, 2, 20).await, "fetching the older log");
}

/// Replica 2 has replaced its damaged store by a copy of replica 1's, which has skipped the first ten entries. Only
/// replica 0 has those, and it is down.
async fn with_a_repair_from_a_gap() -> Cluster {
    let mut cluster = Cluster::start(3).await;
    cluster.kill(&[1]);
    overwrite(&cluster, SKIPPED_VALUE).await;
    for index in [0, 2] {
        obstacle_at(&cluster, index, 10).await;
    }
    restart(&mut cluster, &[0, 2]).await;
    spawn_low(&mut cluster, 1, true);
    obstacle_at(&cluster, 1, 10).await;
    cluster.kill(&[0, 2]);
    fs::write(cluster.data(2).join("store/manifest"), "damaged").unwrap();
    cluster.spawn(2);
    cluster.until_logged(2, CAUGHT_UP).await;
    cluster
}

#[tokio::test(flavor = "multi_thread")]
async fn a_damaged_store_stays_while_its_successor_lacks_entries_that_only_one_store_has() {
    let mut cluster = with_a_repair_from_a_gap().await;
    let aside = cluster.data(2).join("store.damaged");
    assert_eq!(obstacle_at(&cluster, 2, 10).await, "fetching the older log");
    tokio::time::sleep(std::time::Duration::from_secs(3)).await;
    assert!(aside.exists(), "the second copy of those entries is deleted");
    cluster.spawn(0);
    cluster.until_ready(2).await;
    eventually("it is deleted", async || (!aside.exists()).then_some(())).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_purge_reaches_a_damaged_store_whose_repair_has_not_ended() {
    let cluster = with_a_repair_from_a_gap().await;
    let data = cluster.data(2);
    let has_value = |part: &str| {
        let options = ["--recursive", "--quiet", "--no-messages", "--text", SKIPPED_VALUE];
        Command::new("grep").args(options).arg(data.join(part)).status().unwrap().success()
    };
    assert!(has_value("store.damaged"));
    cluster.shell(&format!("mkdir r2/data/wal.damaged; echo {SKIPPED_VALUE} >r2/data/wal.damaged/wal-0"));
    eventually("the new store has it", async || has_value("store").then_some(())).await;
    cluster.client_of(1).purge("key").await.unwrap();
    eventually("it is purged", async || (!has_value("")).then_some(())).await;
    assert!(data.join("store.damaged").exists(), "the second copy of the other entries is deleted");
}

#[tokio::test(flavor = "multi_thread")]
async fn history_that_a_catch_up_could_not_get_is_fetched_once_its_keeper_is_back() {
    let mut cluster = Cluster::found(3, &["init", "--open"]).forgetful().started().await;
    let etcd = |cluster: &Cluster, index, call, body: &str| {
        let url = format!("http://{}/v3/kv/{call}", cluster.address(index));
        succeed(Command::new("curl").args(["-s", "--noproxy", "*", "-d", body, &url]))
    };
    let until_short = async |cluster: &Cluster, index, is_short| {
        let is_so = |status: &StatusResponse| status.short_history == is_short && status.obstacle.is_empty();
        let what = format!("the history of {index} is short: {is_short}");
        eventually(&what, async || cluster.status(index).await.filter(is_so)).await;
    };
    cluster.kill(&[2]);
    let first = etcd(&cluster, 0, "put", r#"{"key": "aw==", "value": "b2xk"}"#);
    let revision = &serde_json::from_str::<serde_json::Value>(&first).unwrap()["header"]["revision"];
    etcd(&cluster, 0, "put", r#"{"key": "aw==", "value": "bmV3"}"#);
    let client = cluster.client_of(0);
    eventually("the log is trimmed", async || {
        client.append(Append::new().value(vec![0; 50_000])).await.unwrap();
        cluster.status(1).await.filter(|status| status.first_position > 20)
    })
    .await;
    for is_low in [true, false] {
        cluster.stop(1).await;
        spawn_low(&mut cluster, 1, is_low);
        until_short(&cluster, 1, true).await;
        if is_low {
            cluster.kill(&[0]);
            cluster.spawn(2);
            until_short(&cluster, 2, true).await;
        }
    }

    cluster.spawn(0);
    for index in [1, 2] {
        until_short(&cluster, index, false).await;
    }
    cluster.kill(&[0]);
    restart(&mut cluster, &[1, 2]).await;
    for index in [1, 2] {
        cluster.client_of(index).append(Append::new().put("key", "")).await.unwrap();
        let old = etcd(&cluster, index, "range", &format!(r#"{{"key": "aw==", "revision": {revision}}}"#));
        assert!(old.contains("b2xk"), "{old}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_lost_store_votes_during_its_backfill_and_is_not_ready_until_it_has_the_older_log() {
    let mut cluster = with_a_repair_from_a_gap().await;
    // Replica 0 is down, so this needs the vote of replica 2.
    cluster.client_of(1).append(Append::new().put("key", "later")).await.unwrap();
    assert_eq!(obstacle_at(&cluster, 2, 11).await, "fetching the older log");
    let readyz =
        format!("curl -s --noproxy '*' -o /dev/null -w '%{{http_code}}' {}/readyz", cluster.address(2));
    assert_eq!(cluster.shell(&readyz), "503");

    cluster.spawn(0);
    cluster.until_ready(2).await;
    let first = quorumline_client::Range::from(1);
    let page = cluster.client_of(2).read(first, quorumline_client::Consistency::Stale).await.unwrap();
    assert_eq!((page.entries[0].position, cluster.shell(&readyz).as_str()), (1, "200"));
}

#[tokio::test(flavor = "multi_thread")]
async fn older_copies_that_replace_the_files_of_all_running_replicas_cost_no_entry() {
    let mut cluster = Cluster::start(3).await;
    let client = cluster.client();
    let mut written = 0;
    let mut write = async |count| {
        for _ in 0..count {
            written += 1;
            assert_eq!(client.append(Append::new().put("key", written.to_string())).await.unwrap(), written);
        }
    };
    write(20).await;
    for index in 0..3 {
        let has_stored = async || cluster.status(index).await.filter(|status| status.disk_bytes > 1000);
        eventually("its store has entries on disk", has_stored).await;
        cluster.pause(index);
        cluster.shell(&format!("mkdir r{index}/old; cp -a r{index}/data/{{wal,store}} r{index}/old"));
        cluster.resume(index);
    }
    write(20).await;
    cluster.until_applied().await;
    // A replica that opened its files again halfway would find older ones, as if it had been stopped meanwhile.
    (0..3).for_each(|index| cluster.pause(index));
    cluster.shell(r#"for file in r?/old/*/*; do mv "$file" "${file/old/data}"; done"#);
    (0..3).for_each(|index| cluster.resume(index));
    for index in 0..3 {
        cluster.until_logged(index, "has lost files or its manifest").await;
    }
    write(20).await;
    cluster.kill(&[0, 1, 2]);
    let cluster = cluster.started().await;
    for index in 0..3 {
        let page = cluster.client_of(index).read(Range::from(1), Consistency::Linearizable).await.unwrap();
        assert_eq!(page.entries.len(), 60);
        assert!(!cluster.log(index).contains("setting damaged data aside"));
    }
}
