//! `rollback --archive` while the cluster goes on, when it is interrupted, and after a succession.

use std::fs;
use std::os::unix::process::ExitStatusExt;

use quorumline_client::{Append, Client, Consistency, Range};
use tokio::sync::watch;

use crate::archive::Archive;
use crate::harness::{Cluster, eventually, fresh_address, refuse, succeed, terminate};
use crate::s3::S3;

async fn put(client: &Client, key: &str, value: &'static str) -> u64 {
    client.append(Append::new().put(key, value)).await.unwrap()
}

async fn get(client: &Client, key: &str) -> Option<bytes::Bytes> {
    client.get(key, Consistency::Linearizable).await.unwrap().entry.map(|it| it.value)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replay_that_outlasts_the_log_succeeds_and_one_that_is_ended_leaves_no_values_behind() {
    let cluster = Cluster::found(1, &["init", "--open"]).with("storage", "retained_bytes", 1 << 20).started();
    let (s3, cluster) = tokio::join!(S3::start(), cluster);
    let (address, is_held, held) = (fresh_address(), watch::Sender::new(false), watch::Sender::new(0));
    let (gate, count) = (is_held.clone(), held.clone());
    let judge = move |head: String| {
        let (mut gate, count) = (gate.subscribe(), count.clone());
        async move {
            if head.starts_with("GET /backups/edge/log/snapshots/") {
                count.send_modify(|it| *it += 1);
                _ = gate.wait_for(|is_held| !is_held).await;
            }
            None
        }
    };
    let (_way, archive) = (s3.reach_through(&address, judge).await, Archive::in_s3(&cluster, &address));
    let (client, scratch) = (cluster.client(), cluster.dir().join("scratch"));
    let good = put(&client, "r/a", "good").await;
    archive.follow(&cluster, &[]).until_complete(&cluster).await;
    let bad = put(&client, "r/a", "bad").await;
    fs::create_dir(&scratch).unwrap();
    is_held.send_replace(true);
    let begin = async || {
        let before = *held.borrow();
        let command = archive.roll_back(&cluster, good).env("TMPDIR", &scratch).spawn().unwrap();
        eventually("it replays", async || (*held.borrow() > before).then_some(())).await;
        command
    };
    let folders = || fs::read_dir(&scratch).unwrap().count();

    let mut ended = begin().await;
    assert_eq!(folders(), 1);
    terminate(ended.id());
    assert_eq!((ended.wait().unwrap().signal(), folders()), (Some(15), 0));
    let mut killed = begin().await;
    killed.kill().and_then(|()| killed.wait()).unwrap();

    let mut slow = begin().await;
    eventually("the log is trimmed", async || {
        client.append(Append::new().put("noise", vec![0; 100_000])).await.unwrap();
        client.read(Range::from(bad + 1).limit(1), Consistency::Stale).await.err()
    })
    .await;
    is_held.send_replace(false);
    assert!(eventually("it ends", async || slow.try_wait().unwrap()).await.success());
    assert_eq!((get(&client, "r/a").await.unwrap(), folders()), ("good".into(), 0));
}

#[tokio::test(flavor = "multi_thread")]
async fn what_a_successor_gave_up_comes_back_unless_it_was_purged() {
    let mut old = Cluster::start_secure(1).await;
    let (archive, client) = (Archive::in_folder(&old), old.client());
    let early = put(&client, "r/password", "leaked").await;
    let backup = archive.follow(&old, &[]);
    backup.until_complete(&old).await;
    let before_purge = put(&client, "r/a", "wanted").await;
    client.purge("r/password").await.unwrap();
    let wanted = put(&client, "r/password", "fresh").await;
    backup.until_complete(&old).await;
    old.kill(&[0]);

    let restore = old.succeeding(archive.command(&["restore", "--to", &early.to_string()]));
    let new = Cluster::found_at(&old.addresses(), restore).started().await;
    backup.until_complete(&new).await;
    refuse(&mut archive.roll_back(&new, before_purge), "has been purged");
    let (id, seen) = (new.client().request_id().await.unwrap(), put(&new.client(), "other", "").await);
    for _ in 0..2 {
        let mut once = archive.roll_back_prefix(&new, "r/a", wanted);
        succeed(once.args(["--id", &id.to_string(), "--seen", &seen.to_string()]));
        let entry = new.client().get("r/a", Consistency::Linearizable).await.unwrap().entry.unwrap();
        assert_eq!((entry.position, &entry.value[..]), (seen + 1, &b"wanted"[..]));
    }
    put(&new.client(), "r/a", "mistake").await;
    succeed(&mut archive.roll_back(&new, wanted));
    assert_eq!(get(&new.client(), "r/a").await.unwrap(), "wanted");
    assert_eq!(get(&new.client(), "r/password").await.unwrap(), "fresh");
}
