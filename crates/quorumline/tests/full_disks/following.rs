//! A follower on a small disk, behind replicas that have room.

use quorumline_client::Consistency::Stale;

use super::*;
use crate::follower::Follower;

/// The follower's disk is half the usual size.
pub fn start_follower(cluster: &Cluster) -> (Follower, SmallDisk) {
    let mut follower = Follower::plan(cluster, "edge", &cluster.addresses(), &[]);
    let data = follower.folder.join("data");
    std::fs::create_dir(&data).unwrap();
    let disk = SmallDisk::mount_at(&data, 0, disk_bytes() / 2);
    follower.spawn_as(disk.enter(&follower.command()));
    (follower, disk)
}

pub async fn until_obstacle(follower: &Follower, obstacle: &str) {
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
pub async fn copy_first_key(root: &Client, follower: &mut Follower, disk: &SmallDisk) {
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

/// Release 0.2.0 makes no files for the course until it has one to save.
async fn upgraded_on_a_full_disk(has_inodes: bool) -> (Cluster, Follower, SmallDisk) {
    let cluster = Cluster::start(1).await;
    let (root, (mut follower, disk)) = (cluster.client(), start_follower(&cluster));
    copy_first_key(&root, &mut follower, &disk).await;
    follower.stop();
    ["course", "course-copy"].into_iter().for_each(|name| disk.remove_file(name));
    disk.take_every_byte();
    if !has_inodes {
        disk.take_every_inode();
    }
    root.append(large_value(0)).await.unwrap();
    follower.spawn_as(disk.enter(&follower.command()));
    until_obstacle(&follower, "out of disk space").await;
    (cluster, follower, disk)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_follower_that_is_upgraded_on_a_full_disk_acknowledges_appends() {
    let (_cluster, follower, _disk) = upgraded_on_a_full_disk(true).await;
    let (near, patience) = (follower.client(), std::time::Duration::from_secs(15));
    let answer = tokio::time::timeout(patience, near.append(Append::new().put("flags/b", "on"))).await;
    answer.expect("it cannot save its course").unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_follower_that_cannot_make_its_course_file_refuses_appends_until_it_can() {
    let (cluster, follower, disk) = upgraded_on_a_full_disk(false).await;
    let (addresses, patience) = (follower.as_source().into(), Some(std::time::Duration::from_secs(5)));
    let near = Client::new(quorumline_client::Config { addresses, patience, ..cluster.client_config() });
    let refusal = near.unwrap().append(Append::new().put("flags/b", "on")).await.unwrap_err();
    assert!(matches!(refusal, quorumline_client::Error::Unavailable(_)), "{refusal:?}");
    assert_eq!(cluster.client().get("flags/b", Linearizable).await.unwrap().entry, None);
    disk.remove_foreign_files();
    follower.client().append(Append::new().put("flags/c", "on")).await.unwrap();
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
async fn a_full_follower_acknowledges_nothing_at_a_source_that_differs_beyond_its_copy() {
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
    eventually("it has left the copy", async || {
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
        follower.log().find("has another history").filter(|_| answer.status.success())
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_follower_that_has_acknowledged_at_a_clone_acknowledges_nothing_more_at_the_original() {
    use crate::harness::{Flow, Proxy, succeed};
    for is_full in [true, false] {
        let mut cluster = Cluster::found(1, &["init", "--open"]).started().await;
        cluster.stop(0).await;
        let (mut clone, cluster) = (cluster.snapshot(), cluster.started().await);
        let near = Proxy::to(cluster.address(0)).await;
        let far = Proxy::delayed(clone.address(0), std::time::Duration::from_millis(30)).await;
        let (root, (mut follower, disk)) = (cluster.client(), start_follower(&cluster));
        follower.arguments[1] = format!("--sources={},{}", near.address, far.address);
        follower.bind_to(&cluster);
        copy_first_key(&root, &mut follower, &disk).await;
        // This proves its connection to the original.
        follower.client().append(Append::new().put("flags/b", "on")).await.unwrap();
        if is_full {
            disk.take_every_byte();
            root.append(large_value(0)).await.unwrap();
            until_obstacle(&follower, "out of disk space").await;
        }

        cluster.pause(0);
        std::fs::remove_dir_all(clone.data(0)).unwrap();
        succeed(std::process::Command::new("cp").arg("-r").arg(cluster.data(0)).arg(clone.folder(0)));
        cluster.resume(0);
        clone.pass_for_whole_machine(0);
        let clone = clone.started().await;
        // The connection to the original should outlast its silence, so the other is opened first.
        eventually("it has reached the clone", async || {
            (crate::harness::connections_to(&clone.addresses()) > 0).then_some(())
        })
        .await;
        near.set(Flow::Frozen);
        let client = follower.client();
        client.append(Append::new().put("switched", "")).await.unwrap();
        near.set(Flow::Both);
        let at_clone = async |key: &str| clone.client().get(key, Linearizable).await.unwrap().entry.is_some();
        assert!(at_clone("switched").await);
        eventually("it has left the original", async || {
            let key = format!("later/{}", client.session().position);
            client.append(Append::new().put(&key, "")).await.unwrap();
            assert!(at_clone(&key).await, "only the original has an acknowledged append");
            follower.log().find("has another history")
        })
        .await;
    }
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

#[tokio::test(flavor = "multi_thread")]
async fn a_full_follower_answers_etcds_grant_and_compaction() {
    let cluster = Cluster::start(1).await;
    let (root, (mut follower, disk)) = (cluster.client(), start_follower(&cluster));
    copy_first_key(&root, &mut follower, &disk).await;
    disk.take_every_byte();
    root.append(large_value(0)).await.unwrap();
    until_obstacle(&follower, "out of disk space").await;
    root.append(large_value(1)).await.unwrap();
    for (method, request) in [("lease/grant", r#"{"TTL":600}"#), ("kv/compaction", r#"{"revision":2}"#)] {
        let revision_at = |address: &str, method: &str, request: &str| {
            let mut curl = std::process::Command::new("curl");
            curl.args(["--silent", "--noproxy", "*", "--max-time", "60", "-d", request]);
            let body = curl.arg(format!("http://{address}/v3/{method}")).output().unwrap().stdout;
            let answer: serde_json::Value = serde_json::from_slice(&body).expect("it is answered");
            answer["header"]["revision"].as_str().unwrap_or_else(|| panic!("{answer}")).to_owned()
        };
        let latest = revision_at(cluster.address(0), "kv/range", r#"{"key":"YQ=="}"#);
        assert_eq!(revision_at(&follower.address, method, request), latest);
    }
    let (address, read) = (&follower.address, r#"{"key":"YQ==","revision":1,"serializable":true}"#);
    let answer = cluster.shell(&format!("curl --silent --noproxy '*' {address}/v3/kv/range -d '{read}'"));
    assert!(answer.contains("required revision has been compacted"), "{answer}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_follower_gives_up_uncompacted_history_that_its_disk_cannot_hold() {
    let cluster = Cluster::start(1).await;
    let (root, (mut follower, disk)) = (cluster.client(), start_follower(&cluster));
    copy_first_key(&root, &mut follower, &disk).await;
    let mut etcd = quorumline_etcd::pb::kv_client::KvClient::new(root.channel().await.unwrap());
    let value = Bytes::from(vec![0; APPEND_BYTES as usize]);
    let put = quorumline_etcd::pb::PutRequest { key: "big".into(), value, ..Default::default() };
    for _ in 0..diskfuls(1) {
        etcd.put(put.clone()).await.unwrap();
    }
    root.append(Append::new().put("flags/a", "last")).await.unwrap();
    eventually("it has caught up", async || follower.curl("/v1/keys/flags/a?stale=true").find("\"last\""))
        .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_full_follower_remembers_across_a_restart_that_it_went_with_a_clone() {
    let mut cluster = Cluster::found(1, &["init", "--open"]).started().await;
    let (mut follower, disk) = start_follower(&cluster);
    copy_first_key(&cluster.client(), &mut follower, &disk).await;
    disk.take_every_byte();
    cluster.client().append(large_value(0)).await.unwrap();
    until_obstacle(&follower, "out of disk space").await;
    cluster.stop(0).await;
    let mut clone = cluster.snapshot();
    clone.pass_for_whole_machine(0);
    let (clone, cluster) = tokio::join!(clone.started(), cluster.started());
    let restart_at = |follower: &mut Follower, source: &Cluster| {
        follower.kill();
        disk.take_every_byte();
        follower.arguments[1] = format!("--sources={}", source.address(0));
        follower.spawn_as(disk.enter(&follower.command()));
    };
    restart_at(&mut follower, &clone);
    until_obstacle(&follower, "out of disk space").await;
    disk.take_every_byte();
    follower.client().append(Append::new().put("at/clone", "")).await.unwrap();

    restart_at(&mut follower, &cluster);
    let client = follower.client();
    tokio::select! {
        Ok(_) = client.append(Append::new().put("at/original", "")) => panic!("it has acknowledged at both"),
        () = follower.until_failed() => assert!(follower.log().contains("has another history")),
    }
}
