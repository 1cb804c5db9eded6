//! `restore --succeed`, as followers, old replicas and the archive see it. The conformance suite has the clients, and the whole drill.

use std::fs;
use std::process::Command;
use std::time::Duration;

use quorumline_client::Consistency::{Linearizable, Stale};
use quorumline_client::{Append, Client, Config, Error, Mirror, Txn};
use quorumline_etcd::pb::watch_client::WatchClient;
use quorumline_etcd::pb::watch_request::RequestUnion;
use quorumline_etcd::pb::{WatchCreateRequest, WatchRequest};

use crate::archive::Archive;
use crate::follower::Follower;
use crate::harness::{Cluster, eventually, fresh_address, quorumline, refuse, succeed};

async fn put(client: &Client, key: &str, value: &str) -> u64 {
    client.append(Append::new().put(key, value.to_owned())).await.unwrap()
}

async fn state(client: &Client) -> Vec<(String, bytes::Bytes)> {
    client.list("k/", Linearizable).await.unwrap().entries.into_iter().map(|it| (it.key, it.value)).collect()
}

/// The session has seen lost entries, so its first read at the successor fails.
async fn be_told(client: &Client) {
    let read = client.get("k/", Linearizable).await;
    assert!(matches!(&read, Err(Error::WrongCluster(why)) if why.contains("successor lacks")), "{read:?}");
}

async fn until_copied(follower: &Follower) {
    state(&follower.client()).await;
}

fn back_up(cluster: &Cluster) -> String {
    let file = cluster.dir().join("backup").to_str().unwrap().to_owned();
    succeed(&mut cluster.command(["backup", &file]));
    file
}

fn from_file(old: &Cluster, file: &str) -> Command {
    old.succeeding(quorumline(["restore", file, "--no-survivors"]))
}

fn lost_entries(follower: &Follower) -> String {
    let files = fs::read_dir(follower.folder.join("data")).unwrap().map(|it| it.unwrap().path());
    files
        .filter(|it| it.extension().is_some_and(|it| it == "jsonl"))
        .map(|it| fs::read_to_string(it).unwrap())
        .collect()
}

async fn until_succeeded(cluster: &mut Cluster, index: usize) {
    assert_eq!(cluster.until_ended(index).await.code(), Some(65));
    refuse(&mut cluster.command_for("serve", index), "has been succeeded by");
}

#[tokio::test(flavor = "multi_thread")]
async fn followers_and_the_archive_go_back_in_time_with_a_successor_and_keep_what_it_lacks() {
    let mut old = Cluster::start_secure(1).await;
    let (archive, root) = (Archive::in_folder(&old), old.client());
    for name in ["hub", "edge", "behind", "proxy"] {
        succeed(&mut old.command(["rights", "set", name, "--all", "read", "--all", "forward"]));
    }
    let backup = archive.follow(&old, &[]);
    backup.until_complete(&old).await;
    let hub = Follower::start(&old, "hub", &old.addresses(), &[]);
    let edge = Follower::start(&old, "edge", &hub.as_source(), &["k/"]);
    let proxy = Follower::start_proxy(&old, "proxy", &hub.as_source(), &[]);
    let mut behind = Follower::start(&old, "behind", &old.addresses(), &[]);
    let (kept, idle) = (put(&root, "k/kept", "good").await, edge.client());
    let good = state(&idle).await;
    until_copied(&behind).await;
    behind.stop();
    let clients = [root.clone(), hub.client(), edge.client(), proxy.client()];
    for (client, key) in clients.iter().zip(["k/kept", "k/secret", "k/added", "k/proxied"]) {
        put(client, key, &format!("lost {key}")).await;
    }
    until_copied(&edge).await;
    backup.until_complete(&old).await;
    old.kill(&[0]);

    let (restore, died) =
        (old.succeeding(archive.command(&["restore", "--to", &kept.to_string()])), std::time::Instant::now());
    let new = Cluster::found_at(&old.addresses(), restore);
    let (age, stale) = (died.elapsed(), clients[2].get("k/added", Stale).await.unwrap());
    assert!(stale.entry.is_some() && stale.staleness_ms >= Some(age.as_millis() as u64));
    let new = new.started().await;
    behind.spawn();
    for client in &clients {
        be_told(client).await;
    }
    for client in clients.iter().chain([&idle, &behind.client()]) {
        assert_eq!(state(client).await, good);
        put(client, "k/kept", "good").await;
    }
    // It had nothing that is lost, so it has kept its log.
    assert!(!behind.log().contains("snapshot") && lost_entries(&behind).is_empty());
    for follower in [&hub, &edge] {
        let lost = lost_entries(follower);
        assert!(
            lost.lines().count() == 4 && lost.contains("lost k/secret") && !lost.contains("good"),
            "{lost}"
        );
    }
    refuse(
        &mut new.command([
            "wait",
            "--position",
            &(kept + 1).to_string(),
            "--only",
            "hub",
            "--timeout",
            "100s",
        ]),
        "another history",
    );
    succeed(&mut new.command(["purge", "k/secret"]));
    eventually("the purge reaches the lost entries", async || {
        (!lost_entries(&edge).contains("lost k/secret")).then_some(())
    })
    .await;
    assert!(lost_entries(&edge).contains("lost k/added"));

    backup.until_complete(&new).await;
    assert_eq!(archive.spans().len(), 2);
    let again = Cluster::found_by(1, archive.command(&["restore"])).started().await;
    assert_eq!(state(&again.client()).await, good);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_purge_from_before_a_follower_goes_over_reaches_its_lost_entries() {
    let mut old = Cluster::start(1).await;
    put(&old.client(), "k/kept", "").await;
    let (file, mut follower) = (back_up(&old), Follower::start(&old, "edge", &old.addresses(), &["k/"]));
    for key in ["k/secret", "k/added"] {
        put(&old.client(), key, &format!("lost {key}")).await;
    }
    until_copied(&follower).await;
    follower.stop();
    old.kill(&[0]);

    let new = Cluster::found_at(&old.addresses(), from_file(&old, &file)).started().await;
    let client = new.client();
    // More than one answer names.
    futures::future::try_join_all((0..300).map(|number| client.purge(format!("k/{number}")))).await.unwrap();
    client.purge("k/secret").await.unwrap();
    follower.spawn();
    eventually("the purge reaches the lost entries", async || {
        Some(lost_entries(&follower))
            .filter(|lost| lost.contains("lost k/added") && !lost.contains("lost k/secret"))
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_mirror_drops_what_the_successor_lacks_whether_it_runs_on_or_starts_from_its_file() {
    async fn keys_at(mirror: &mut Mirror, position: u64) -> Vec<bytes::Bytes> {
        while mirror.read().position() < position {
            mirror.next().await.unwrap();
        }
        mirror.read().list("").map(|(key, _)| key.clone()).collect()
    }
    let mut old = Cluster::start(1).await;
    put(&old.client(), "k/kept", "").await;
    let (backup, file, config) = (back_up(&old), old.dir().join("copy"), old.client_config());
    let lost = put(&old.client(), "k/lost", "").await;
    let open = async |file| Mirror::open(config.clone(), ["k/"], file).await.unwrap();
    let mut running = open(None).await;
    for mirror in [&mut running, &mut open(Some(&*file)).await] {
        assert_eq!(keys_at(mirror, lost).await, ["k/kept", "k/lost"]);
    }
    old.kill(&[0]);
    let new = Cluster::found_at(&old.addresses(), from_file(&old, &backup)).started().await;
    let position = put(&new.client(), "k/new", "").await;
    for mirror in [&mut running, &mut open(Some(&*file)).await] {
        assert_eq!(keys_at(mirror, position).await, ["k/kept", "k/new"]);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_follower_stops_the_cluster_that_was_succeeded_and_the_later_of_two_successors_wins() {
    let mut old = Cluster::start(1).await;
    put(&old.client(), "k/log", "old").await;
    let file = back_up(&old);
    let [mut earlier, later] = [(); 2].map(|()| Cluster::found_by(1, from_file(&old, &file)));
    let sources = [old.addresses(), earlier.addresses(), later.addresses()].concat();
    let mut follower = Follower::start_bound(&old, "edge", &sources, &[]);
    let (near, direct) =
        (follower.client(), Client::new(Config { addresses: sources, ..old.client_config() }).unwrap());
    put(&near, "k/of-old", "").await;
    put(&direct, "k/of-old", "").await;

    let of_old = old.client().query(Txn::new(), None, Linearizable).await.unwrap().revision;

    earlier = earlier.started().await;
    until_succeeded(&mut old, 0).await;
    put(&near, "k/of-earlier", "").await;
    put(&direct, "k/of-earlier", "").await;
    be_told(&near).await;
    assert_eq!(state(&near).await, state(&earlier.client()).await);
    let create =
        WatchCreateRequest { key: "k/log".into(), start_revision: of_old as i64 + 1, ..Default::default() };
    let request = WatchRequest { request_union: Some(RequestUnion::CreateRequest(create)) };
    let watch = WatchClient::new(near.channel().await.unwrap()).watch(futures::stream::iter([request])).await;
    let mut events = watch.unwrap().into_inner();
    while events
        .message()
        .await
        .unwrap()
        .expect("etcd's watcher is told that it is compacted")
        .compact_revision
        == 0
    {}

    let mut later = later.started().await;
    until_succeeded(&mut earlier, 0).await;
    for client in [&near, &direct] {
        be_told(client).await;
        assert_eq!(state(client).await, [("k/log".to_owned(), "old".into())]);
    }
    assert!(["k/of-old", "k/of-earlier"].iter().all(|key| lost_entries(&follower).contains(key)));

    // Nobody goes back, even if the earlier one is made to run, and is all that answers.
    later.kill(&[0]);
    follower.stop();
    fs::remove_file(earlier.data(0).join("succeeded")).unwrap();
    earlier = earlier.started().await;
    let session = Config {
        session: direct.session(),
        patience: Some(Duration::from_secs(2)),
        ..earlier.client_config()
    };
    let back = Client::new(session).unwrap();
    assert!(
        back.append(Append::new().put("k/back", "")).await.is_err()
            && back.get("k/log", Stale).await.is_err()
    );
    assert_eq!(earlier.client().get("k/back", Linearizable).await.unwrap().entry, None);
    follower.spawn();
    until_succeeded(&mut earlier, 0).await;
    assert_eq!(near.get("k/of-earlier", Stale).await.unwrap().entry, None);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_append_whose_id_is_from_the_later_of_two_running_successors_goes_there() {
    let mut old = Cluster::start(1).await;
    let file = back_up(&old);
    old.kill(&[0]);
    let [earlier, later] = [(); 2].map(|()| Cluster::found_by(1, from_file(&old, &file)));
    let (earlier, later) = tokio::join!(earlier.started(), later.started());
    let id = later.client().request_id().await.unwrap();
    later.pause(0);
    let addresses = [earlier.addresses(), later.addresses()].concat();
    let client = Client::new(Config { addresses, ..old.client_config() }).unwrap();
    put(&client, "k/of-earlier", "").await;
    let mut append = std::pin::pin!(client.append(Append::new().put("k/of-later", "").with_id(id)));
    let early = tokio::time::timeout(Duration::from_secs(2), &mut append).await;
    assert!(early.is_err(), "the earlier successor has ended it: {early:?}");
    later.resume(0);
    append.await.unwrap();
    be_told(&client).await;
    assert_eq!(state(&client).await, [("k/of-later".to_owned(), "".into())]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_command_waits_for_a_proxy_that_no_source_has_served_yet() {
    let mut cluster = Cluster::found(1, &["init", "--open"]);
    let proxy = Follower::start_proxy(&cluster, "proxy", &cluster.addresses(), &[]);
    proxy.until_status("it listens", |_| true).await;
    let append = |timeout| quorumline(["put", "k/key", "value", "-e", &proxy.address, "--timeout", timeout]);
    let mut patient = append("2m").spawn().unwrap();
    refuse(&mut append("2s"), "a proxy that no source has served yet");
    cluster.spawn(0);
    assert!(patient.wait().unwrap().success());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_command_outlasts_a_node_that_drops_its_first_connection() {
    let (cluster, address) = (Cluster::start(1).await, fresh_address());
    let (listener, behind) =
        (tokio::net::TcpListener::bind(&address).await.unwrap(), cluster.address(0).to_owned());
    tokio::spawn(async move {
        drop(listener.accept().await);
        while let Ok((mut near, _)) = listener.accept().await {
            let mut far = tokio::net::TcpStream::connect(&behind).await.unwrap();
            tokio::spawn(async move { tokio::io::copy_bidirectional(&mut near, &mut far).await });
        }
    });
    succeed(&mut quorumline(["put", "k/key", "value", "-e", &address]));
}

#[tokio::test(flavor = "multi_thread")]
async fn an_old_replica_that_returns_meets_the_successor_at_its_peers_address_and_stops() {
    let mut old = Cluster::start_secure(3).await;
    let file = back_up(&old);
    old.kill(&[0, 1, 2]);
    let new = Cluster::found_at(&old.addresses()[..1], from_file(&old, &file)).started().await;
    (1..3).for_each(|index| old.spawn(index));
    for index in 1..3 {
        until_succeeded(&mut old, index).await;
    }
    put(&new.client(), "k/new", "").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restore_without_the_flag_captures_and_stops_nobody_even_if_it_is_of_a_successor() {
    let mut first = Cluster::start_secure(1).await;
    succeed(&mut first.command(["rights", "set", "edge", "--all", "read"]));
    let file = back_up(&first);
    first.kill(&[0]);
    let mut old = Cluster::found_by(1, from_file(&first, &file)).started().await;
    let file = back_up(&old);
    let staging = Cluster::found(1, &["restore", &file, "--keep-authority", old.dir().to_str().unwrap()])
        .started()
        .await;
    let sources = [staging.addresses(), old.addresses()].concat();
    let follower = Follower::start_bound(&old, "edge", &sources, &[]);
    put(&old.client(), "k/of", "production").await;
    put(&staging.client(), "k/of", "staging").await;
    let near = follower.client();
    assert_eq!(state(&near).await, state(&old.client()).await);
    old.kill(&[0]);
    eventually("the follower is cut off", async || follower.log().rfind("it belongs to cluster")).await;
    assert_eq!(near.get("k/of", Stale).await.unwrap().entry.unwrap().value, "production");
    let session =
        Config { session: near.session(), patience: Some(Duration::from_secs(2)), ..staging.client_config() };
    assert!(matches!(Client::new(session).unwrap().get("k/of", Stale).await, Err(Error::Unavailable(_))));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_successor_takes_what_each_survivor_holds_whether_or_not_the_archive_is_ahead_of_them() {
    for is_archive_ahead in [false, true] {
        let mut old = Cluster::start(5).await;
        let (archive, client) = (Archive::in_folder(&old), old.client());
        put(&client, "k/archived", "").await;
        archive.follow(&old, &[]).until_complete(&old).await;
        old.until_applied().await;
        if is_archive_ahead {
            old.stop(0).await;
            old.stop(1).await;
        }
        put(&client, "k/acknowledged", "").await;
        old.until_applied().await;
        if is_archive_ahead {
            archive.follow(&old, &[]).until_complete(&old).await;
        }
        old.kill(&[2, 3, 4]);
        let mut restore = old.succeeding(archive.command(&["restore"]));
        let mut expected = vec!["k/acknowledged", "k/archived"];
        if is_archive_ahead {
            (0..2).for_each(|index| old.spawn(index));
            let mut unconfirmed = old.succeeding(archive.restore_command(&old.dir().join("new"), &[]));
            refuse(unconfirmed.arg(old.survivors().await), "add --unverified");
            restore.arg("--unverified");
        } else {
            for (index, key) in ["k/undecided-0", "k/undecided-1"].into_iter().enumerate() {
                old.strand_put(index, key, key).await;
                expected.push(key);
            }
        }
        restore.arg(old.survivors().await);
        let new = Cluster::found_by(1, restore).started().await;
        assert_eq!(Vec::from_iter(state(&new.client()).await.into_iter().map(|(key, _)| key)), expected);
        for index in 0..2 {
            until_succeeded(&mut old, index).await;
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_succession_that_is_refused_founds_nothing_and_stops_nobody() {
    let (mut old, other) = tokio::join!(Cluster::start_secure(2), Cluster::start_secure(1));
    let (archive, foreign, out) =
        (Archive::in_folder(&old), Archive::in_folder(&other), old.dir().join("new"));
    let backups = [archive.follow(&old, &[]), foreign.follow(&other, &[])];
    for (backup, cluster) in backups.iter().zip([&old, &other]) {
        put(&cluster.client(), "k/key", "").await;
        backup.until_complete(cluster).await;
    }
    let survivor = format!("--survivors={}", old.address(0));
    let attempt = |old: &Cluster, archive: &Archive, options: &[&str], expected| {
        refuse(&mut old.succeeding(archive.restore_command(&out, options)), expected);
        assert_eq!(fs::read_dir(&out).into_iter().flatten().count(), 0);
    };
    refuse(
        &mut archive.restore_command(&out, &["--succeed", "--keep-authority", "x"]),
        "--old-cluster-stopped",
    );
    refuse(&mut archive.restore_command(&out, &["--succeed", "--old-cluster-stopped"]), "--keep-authority");
    attempt(&old, &archive, &[], "--no-survivors");
    attempt(&old, &archive, &[&survivor], "the old cluster has not stopped");
    attempt(&old, &archive, &[&format!("--survivors={}", fresh_address())], "cannot use the survivor");
    old.kill(&[1]);
    old.survivors().await;
    attempt(&old, &foreign, &[&survivor], "the archive of another cluster");
    attempt(&old, &archive, &[&survivor, "--first-position=1"], "--first-position must");
    old.spawn(1);
    put(&old.client(), "k/key", "").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_lost_bookmark_is_refused_with_one_that_goes_on() {
    let mut old = Cluster::start(1).await;
    let file = back_up(&old);
    let call = |cluster: &Cluster, options: &str, bookmark: &str| {
        let url = format!("http://{}/v1/keys/key", cluster.address(0));
        let header =
            if bookmark.is_empty() { String::new() } else { format!("-H 'Quorumline-Bookmark: {bookmark}'") };
        let answer =
            cluster.shell(&format!("curl --silent --noproxy '*' --include {options} {header} {url}"));
        let bookmark =
            answer.lines().find_map(|line| line.strip_prefix("quorumline-bookmark: ")).expect(&answer);
        (answer.contains("WRONG_CLUSTER"), bookmark.trim().to_owned())
    };
    let (_, lost) = call(&old, "-X PUT --data lost", "");
    old.kill(&[0]);
    let new = Cluster::found_by(1, from_file(&old, &file)).started().await;
    for options in ["", "-X PUT --data new"] {
        let (is_told, next) = call(&new, options, &lost);
        assert!(is_told && !call(&new, options, &next).0, "{options}");
    }
    let url = format!("http://{}/v1/subscribe?snapshot=true", new.address(0));
    let curl = format!("curl --silent --noproxy '*' --no-buffer -H 'Quorumline-Bookmark: {lost}' '{url}'");
    assert!(new.shell(&format!("{curl} --max-time 30 | head --lines 1")).contains("WRONG_CLUSTER"));
}
