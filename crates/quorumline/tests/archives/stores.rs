//! An object store that is strict, busy or far away.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use quorumline_client::{Append, Consistency};

use crate::archive::Archive;
use crate::harness::{Cluster, eventually, fresh_address, incompressible, refuse};
use crate::s3::S3;

#[tokio::test(flavor = "multi_thread")]
async fn a_bucket_that_wants_checksums_refuses_for_a_while_and_cuts_off_downloads_gives_a_whole_restore() {
    let (s3, cluster) = tokio::join!(S3::start(), Cluster::start(1));
    let (address, refusals) = (fresh_address(), Arc::new(AtomicU32::new(0)));
    let left = refusals.clone();
    let judge = move |head: String| {
        let is_busy = left.fetch_update(Relaxed, Relaxed, |it| it.checked_sub(1)).is_ok();
        let lacks_checksum = head.starts_with("PUT") && !head.contains("x-amz-checksum-");
        std::future::ready(is_busy.then_some(503).or(lacks_checksum.then_some(400)))
    };
    let (_way, archive) = (s3.reach_through(&address, judge).await, Archive::in_s3(&cluster, &address));
    let values = incompressible(10 << 20);
    for (index, value) in values.chunks(1 << 19).enumerate() {
        cluster.client().append(Append::new().put(format!("k/{index:02}"), value.to_vec())).await.unwrap();
    }
    archive.follow(&cluster, &[]).until_complete(&cluster).await;

    refusals.store(5, Relaxed);
    let restored = archive.restore(1, &[]).await;
    let last = restored.client().get("k/19", Consistency::Linearizable).await.unwrap().entry.unwrap();
    assert!(values.ends_with(&last.value) && refusals.load(Relaxed) == 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_job_that_starts_at_a_full_bucket_prunes_it_whatever_the_server_calls_that() {
    let (s3, cluster) = tokio::join!(S3::start(), Cluster::start(1));
    // The status with which uploads are refused until something is deleted, or 0.
    let (address, refusal) = (fresh_address(), Arc::new(AtomicU32::new(0)));
    let status = refusal.clone();
    let judge = move |head: String| {
        if head.starts_with("DELETE") || head.starts_with("POST") && head.contains("?delete") {
            status.store(0, Relaxed);
        }
        std::future::ready(Some(status.load(Relaxed) as u16).filter(|it| *it > 0 && head.starts_with("PUT")))
    };
    let (_way, archive) = (s3.reach_through(&address, judge).await, Archive::in_s3(&cluster, &address));
    for status in [507, 400] {
        let backup = archive.follow(&cluster, &["--snapshot-every", "1s"]);
        eventually("several snapshots are old", async || {
            cluster.client().append(Append::new().put("key", "value")).await.unwrap();
            (backup.log().matches("stored a snapshot").count() >= 5).then_some(())
        })
        .await;
        drop(backup);
        refusal.store(status, Relaxed);
        cluster.client().append(Append::new().put("key", "later")).await.unwrap();
        archive.follow(&cluster, &["--keep", "1s"]).until_complete(&cluster).await;
    }
}

#[test]
fn a_mistake_in_the_settings_of_s3_is_named() {
    let cluster = Cluster::found(1, &["init", "--open"]);
    let list = || Archive::in_s3(&cluster, &fresh_address()).command(&["backups"]);
    refuse(&mut list(), "Connection refused");
    refuse(list().env("AWS_ACCESS_KEY_ID", "made-up\n"), "AWS_ACCESS_KEY_ID has a line break");
    refuse(list().env("AWS_CA_BUNDLE", cluster.config(0)), "AWS_CA_BUNDLE");
}
