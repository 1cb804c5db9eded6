//! A follower on a small disk, behind replicas that have room.

use quorumline_client::Consistency::Stale;

use super::*;
use crate::follower::Follower;

/// The follower's disk is half the usual size.
fn start_follower(cluster: &Cluster) -> (Follower, SmallDisk) {
    let mut follower = Follower::plan(cluster, "edge", &cluster.addresses(), &[]);
    let data = follower.folder.join("data");
    std::fs::create_dir(&data).unwrap();
    let disk = SmallDisk::mount_at(&data, 0, disk_bytes() / 2);
    follower.spawn_as(disk.enter(&follower.command()));
    (follower, disk)
}

async fn until_obstacle(follower: &Follower, obstacle: &str) {
    follower
        .until_status(&format!("its obstacle is {obstacle:?}"), |status| status["obstacle"] == obstacle)
        .await;
}

/// It says that it has no room and answers stale reads, before a restart and after.
async fn check_waits(follower: &mut Follower, disk: &SmallDisk) {
    until_obstacle(follower, "out of disk space").await;
    assert!(follower.client().get("flags/a", Stale).await.unwrap().entry.is_some());
    follower.kill();
    follower.spawn_as(disk.enter(&follower.command()));
    until_obstacle(follower, "out of disk space").await;
    assert!(follower.client().get("flags/a", Stale).await.unwrap().entry.is_some());
}

/// Returns once the follower has a first key on its disk.
async fn copy_first_key(root: &Client, follower: &mut Follower, disk: &SmallDisk) {
    root.append(Append::new().put("flags/a", "on")).await.unwrap();
    follower.client().get("flags/a", Linearizable).await.unwrap();
    follower.stop();
    follower.spawn_as(disk.enter(&follower.command()));
    until_obstacle(follower, "").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_follower_waits_while_other_programs_fill_its_disk() {
    let cluster = Cluster::start(1).await;
    let (root, (mut follower, disk)) = (cluster.client(), start_follower(&cluster));
    copy_first_key(&root, &mut follower, &disk).await;
    for (number, take) in (0..).zip([SmallDisk::take_every_byte, SmallDisk::take_every_inode]) {
        take(&disk);
        root.append(large_value(number)).await.unwrap();
        check_waits(&mut follower, &disk).await;
        disk.remove_foreign_files();
        assert!(follower.client().get(format!("big/{number}"), Linearizable).await.unwrap().entry.is_some());
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_follower_that_the_keys_have_outgrown_resumes_once_they_fit_again() {
    let cluster =
        Cluster::found(1, &["init", "--open"]).with("storage", "retained_bytes", disk_bytes() as i64 / 10);
    let cluster = cluster.started().await;
    let (root, (mut follower, disk)) = (cluster.client(), start_follower(&cluster));
    copy_first_key(&root, &mut follower, &disk).await;
    assert_eq!(send(&root, 0..diskfuls(1), large_value).await, []);
    check_waits(&mut follower, &disk).await;
    assert_eq!(send(&root, 1..diskfuls(1), delete_large_value).await, []);
    // More than its disk holds goes through its log, too.
    for _ in 0..diskfuls(1) {
        root.append(large_value(0)).await.unwrap();
    }
    assert_eq!(follower.client().list("big/", Linearizable).await.unwrap().entries.len(), 1);
    follower.kill();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_full_follower_forwards_for_a_client_that_has_just_started() {
    let cluster = Cluster::start(1).await;
    let (root, (mut follower, disk)) = (cluster.client(), start_follower(&cluster));
    copy_first_key(&root, &mut follower, &disk).await;
    disk.take_every_byte();
    root.append(large_value(0)).await.unwrap();
    check_waits(&mut follower, &disk).await;
    let position = follower.client().append(Append::new().put("flags/b", "on")).await.unwrap();
    assert_eq!(root.get("flags/b", Linearizable).await.unwrap().entry.unwrap().position, position);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_full_follower_tells_its_own_sessions_from_those_of_another_history() {
    let cluster = Cluster::start(1).await;
    let (root, (mut follower, disk)) = (cluster.client(), start_follower(&cluster));
    copy_first_key(&root, &mut follower, &disk).await;
    disk.take_every_byte();
    root.append(large_value(0)).await.unwrap();
    until_obstacle(&follower, "out of disk space").await;
    root.append(Append::new().value("seen")).await.unwrap();
    let client = |session, patience| {
        let addresses = follower.as_source().into();
        Client::new(quorumline_client::Config { addresses, session, patience, ..cluster.client_config() })
            .unwrap()
    };
    let mut session = root.session();
    client(session, cluster.client_config().patience).append(Append::new().value("own")).await.unwrap();

    // Its epoch begins beyond the copy, which therefore cannot check it.
    (session.mark.first, session.mark.epoch) = (session.mark.position, !session.mark.epoch);
    let astray = client(session, Some(std::time::Duration::from_millis(700)));
    eventually("it is refused", async || {
        let error = astray.append(Append::new().put("astray", "on")).await.expect_err("it was acknowledged");
        error.to_string().contains("another history").then_some(())
    })
    .await;
    assert_eq!(root.get("astray", Linearizable).await.unwrap().entry, None);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_full_follower_acknowledges_nothing_while_its_sources_differ_beyond_its_copy() {
    let mut cluster = Cluster::found(1, &["init", "--open"]).started().await;
    let (root, (mut follower, disk)) = (cluster.client(), start_follower(&cluster));
    copy_first_key(&root, &mut follower, &disk).await;
    disk.take_every_byte();
    root.append(large_value(0)).await.unwrap();
    until_obstacle(&follower, "out of disk space").await;
    follower.kill();
    cluster.stop(0).await;
    let (copy, cluster) = (cluster.snapshot(), cluster.started().await);

    // The copy will be the quicker source.
    let link = crate::harness::Proxy::delayed(cluster.address(0), std::time::Duration::from_millis(50)).await;
    follower.arguments[1] = format!("--sources={},{}", link.address, copy.address(0));
    follower.spawn_as(disk.enter(&follower.command()));
    follower.client().append(Append::new().put("flags/b", "on")).await.unwrap();
    // The follower's request IDs carry the highest position of either source, which neither may take for its future.
    let entries = |count| (0..count).fold(Append::new(), |all, _| all.value(""));
    let end = root.append(entries(999)).await.unwrap() + 998;
    let (copy, mut keys) = (copy.started().await, (0..).map(|number| format!("flags/{number}")));
    assert_eq!(copy.client().append(entries(1000)).await.unwrap() + 999, end);
    eventually("an append's outcome is unknown", async || {
        let key = keys.next()?;
        let url = format!("http://{}/v1/keys/{key}", follower.address);
        let mut curl = tokio::process::Command::new("curl");
        curl.args([
            "--silent",
            "--fail-with-body",
            "--noproxy",
            "*",
            "--request",
            "PUT",
            "--data",
            "on",
            &url,
        ]);
        let answer = curl.output().await.unwrap();
        let is_written = root.get(key, Linearizable).await.unwrap().entry.is_some();
        assert!(is_written || !answer.status.success(), "only the copy has an acknowledged append");
        String::from_utf8(answer.stdout).unwrap().find("not known to be in its history")
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_full_follower_forwards_nothing_to_a_vouched_copy_that_it_reaches_first() {
    let mut cluster = Cluster::found(1, &["init", "--open"]).started().await;
    let (root, (mut follower, disk)) = (cluster.client(), start_follower(&cluster));
    copy_first_key(&root, &mut follower, &disk).await;
    disk.take_every_byte();
    root.append(large_value(0)).await.unwrap();
    until_obstacle(&follower, "out of disk space").await;
    follower.kill();
    cluster.stop(0).await;
    let copy = cluster.vouched_copy().started().await;
    follower.arguments[1] = format!("--sources={},{}", copy.address(0), cluster.address(0));
    follower.spawn_as(disk.enter(&follower.command()));
    let client = follower.client();
    let start_original = async {
        eventually("it has met the copy", async || follower.log().find("may be a staging copy")).await;
        cluster.started().await
    };
    let (appended, _cluster) =
        tokio::join!(client.append(Append::new().put("flags/b", "on")), start_original);
    assert_eq!(root.get("flags/b", Linearizable).await.unwrap().entry.unwrap().position, appended.unwrap());
    assert_eq!(copy.client().get("flags/b", Linearizable).await.unwrap().entry, None);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_damaged_copy_gives_way_to_a_new_one_on_a_disk_without_a_free_byte() {
    let cluster = Cluster::start(1).await;
    let (root, (mut follower, disk)) = (cluster.client(), start_follower(&cluster));
    assert_eq!(send(&root, 0..diskfuls(1) / 50, large_value).await, []);
    copy_first_key(&root, &mut follower, &disk).await;
    follower.stop();
    disk.damage_copy();
    disk.take_every_byte();
    follower.spawn_as(disk.enter(&follower.command()));
    follower.until_status("it has started", |_| true).await;
    disk.remove_foreign_files();
    assert!(follower.client().get("flags/a", Linearizable).await.unwrap().entry.is_some());
}
