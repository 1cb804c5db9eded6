//! A purged value leaves every file, and nothing takes its place.

use std::path::Path;

use super::*;

/// The files under a folder that hold this text.
fn holders(folder: &Path, text: &str) -> String {
    let found = Command::new("grep")
        .args(["--recursive", "--files-with-matches", "--text", text])
        .arg(folder)
        .output();
    String::from_utf8(found.unwrap().stdout).unwrap()
}

async fn until_gone(folder: &Path, text: &str) {
    let mut last = String::new();
    eventually("the value has left every file", async || {
        let now = holders(folder, text);
        if std::mem::replace(&mut last, now.clone()) != now {
            eprintln!("held by {now}");
        }
        now.is_empty().then_some(())
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_secret_leaves_a_quiet_cluster_and_its_followers_and_readers_see_that_it_was_purged() {
    let cluster = Cluster::start_secure(3).await;
    let root = cluster.client();
    put(&root, ".rights/hub", "forward").await;
    put(&root, ".rights/edge", "read .rights/\nforward s/").await;
    let (writer, admin) =
        (enrol(&cluster, "writer", "write s/").await, enrol(&cluster, "admin", "admin s/").await);
    let hub = Follower::start(&cluster, "hub", &cluster.addresses(), &[]);
    let edge = Follower::start(&cluster, "edge", &hub.as_source(), &["s/"]);
    let nodes =
        [cluster.client_of(0), cluster.client_of(1), cluster.client_of(2), hub.client(), edge.client()];
    // These keep the newest entries in each node's memory.
    let mut subscribers =
        nodes.each_ref().map(|node| node.subscribe(Start::Position(1), "s/").with_progress());
    for subscriber in &mut subscribers {
        subscriber.next().await.unwrap();
    }
    let first =
        writer.append(Append::new().put("s/key", "SECRET-1").put("s/key2", "neighbour")).await.unwrap();
    put(&writer, "s/key", "SECRET-2").await;
    for kind in ["r0/data/wal", "r0/data/store", "edge"] {
        eventually("it is on disk", async || {
            holders(&cluster.dir().join(kind), "SECRET").lines().next().map(drop)
        })
        .await;
    }
    // A call that is refused while its hedge is open ends as `OutcomeUnknown`, so these keep to one replica.
    assert!(matches!(writer.via(0).purge("s/key").await, Err(Error::Denied(_))));
    assert!(matches!(root.via(0).purge(".rights/writer").await, Err(Error::Invalid(_))));
    let purge = edge.client_as("admin").purge("s/key").await.unwrap();
    let began = std::time::Instant::now();
    put(&writer, "s/key", "fresh").await;
    until_gone(cluster.dir(), "SECRET").await;
    eprintln!("gone after {:?}", began.elapsed());

    for node in &nodes {
        let log = node.read(Range::from(first).prefix("s/"), Linearizable).await.unwrap().entries;
        assert_eq!(values(&log), ["-", "neighbour", "-", "-", "fresh"]);
        assert!(log.iter().map(|entry| entry.purged_by).eq([purge, 0, purge, purge, 0]) && log[0].continued);
        let event = node.subscribe(Start::Position(first), "s/").next().await.unwrap();
        assert_eq!(event, Event::Entries(log));
        let oldest = node.history("s/key", None, 0, Stale).await.unwrap().entries.pop().unwrap();
        assert_eq!((oldest.purged_by, &*oldest.meta.unwrap().author), (purge, "writer"));
    }
    let undo = Append::roll_back("s/key", Past::Position(first), purge + 1);
    let refused = admin.via(0).roll_back(undo).await;
    assert!(matches!(&refused, Err(Error::Invalid(why)) if why.contains("purged")), "{refused:?}");
    assert!(cluster.shell("quorumline history s/key | tail -1").ends_with("\twriter\t(purged)\n"));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_secret_leaves_trimmed_files_a_stream_and_nodes_that_missed_the_purge() {
    let mut cluster = Cluster::found(3, &["init", "--open"]).forgetful().started().await;
    let client = cluster.client();
    let mut follower = Follower::start(&cluster, "edge", &cluster.addresses(), &[]);
    client.retain("s/", Retention { bytes: 1 << 20, age: None }).await.unwrap();
    let first = client.append(Append::new().put("s/key", "SECRET-1").put("plain", "SECRET-2")).await.unwrap();
    flood(&cluster).await;
    put(&client, "s/key", "SECRET-3").await;
    follower.client().get("s/key", Linearizable).await.unwrap();
    cluster.client_of(2).get("s/key", Linearizable).await.unwrap();
    follower.stop();
    cluster.stop(2).await;

    let purge = call(&cluster, "POST", "purge?key=s/key")["position"].clone();
    cluster.shell("quorumline purge plain");
    // Its restart must not lose the work.
    cluster.kill(&[1]);
    cluster.spawn(1);
    until_gone(&cluster.data(1), "SECRET").await;
    flood(&cluster).await;
    assert!(
        !holders(&cluster.data(2), "SECRET").is_empty() && !holders(&follower.folder, "SECRET").is_empty()
    );
    cluster.spawn(2);
    follower.spawn();
    until_gone(cluster.dir(), "SECRET").await;
    for node in [cluster.client_of(2), follower.client()] {
        let log = node.read(Range::from(first).prefix("s/"), Linearizable).await.unwrap().entries;
        assert!(log.len() == 3 && log.iter().all(|entry| entry.deleted && entry.purged_by == purge));
    }
    assert_eq!(
        call(&cluster, "GET", &format!("range?key=s/key&at_position={first}"))["entries"][0]["purged_by"],
        purge
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn a_secret_leaves_the_page_that_subscribers_share() {
    let cluster = Cluster::start(1).await;
    let client = cluster.client();
    let first = put(&client, "s/key", "SECRET").await;
    client.append((0..200).fold(Append::new(), |all, _| all.put("s/other", vec![0; 1000]))).await.unwrap();
    // A far subscriber needs many round trips for the page, so another always begins before the last is done with it.
    let link = harness::Proxy::delayed(cluster.address(0), Duration::from_millis(50)).await;
    let far = Client::new(quorumline_client::Config::new([link.address.clone()])).unwrap();
    let (firsts, mut found) = tokio::sync::mpsc::unbounded_channel();
    let subscribe = async || {
        for _ in 0..1200 {
            let (mut subscription, firsts) = (far.subscribe(Start::Position(first), "s/"), firsts.clone());
            tokio::spawn(async move {
                while let Ok(Event::Entries(entries)) = subscription.next().await {
                    _ = firsts.send(entries[0].clone());
                    if entries.last().unwrap().position == first + 200 {
                        break;
                    }
                }
            });
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    };
    let purge = async {
        assert_eq!(found.recv().await.unwrap().value, "SECRET");
        client.purge("s/key").await.unwrap();
        while found.recv().await.unwrap().purged_by == 0 {}
    };
    tokio::select! {
        () = subscribe() => panic!("new subscribers still get the secret"),
        () = purge => {}
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn no_command_prints_a_purged_value_as_an_empty_one() {
    let cluster = Cluster::start(1).await;
    let client = cluster.client();
    put(&client, "s/other", "kept").await;
    put(&client, "s/key", "SECRET").await;
    let written = client.put_object(PutObject::new("object", vec![1; 10])).await.unwrap();
    client.purge("object").await.unwrap();
    client.purge("s/key").await.unwrap();
    let run = |line: &str| {
        let output = cluster.command(line.split(' ').collect::<Vec<_>>()).output().unwrap();
        let [out, error] = [output.stdout, output.stderr].map(|bytes| String::from_utf8(bytes).unwrap());
        (output.status.code().unwrap(), out, error)
    };
    let is_erased = |key| run(&format!("history {key}")).1.matches("(purged)").count() == 2;
    eventually("the values are erased", async || (is_erased("s/key") && is_erased("object")).then_some(()))
        .await;

    for when in [format!("--at {written}"), "--at-revision 3".into()] {
        let (code, out, error) = run(&format!("get s/key {when}"));
        assert_eq!((code, out.as_str()), (3, ""), "{when}");
        assert!(error.contains("purged"), "{error}");
        for (options, mark) in [("--meta", "(purged)"), ("--json", "purged_by"), ("s/other", "(purged)")] {
            let (code, out, _) = run(&format!("get s/key {options} {when}"));
            assert!(code == 3 && out.contains(mark), "{options}: {code} {out}");
        }
        for options in ["--meta", "--keys-only"] {
            assert_eq!(
                run(&format!("list s/ {options} {when}")).1.matches("(purged)").count(),
                1,
                "{options}"
            );
        }
        assert_eq!(run(&format!("list s/ --count {when}")).1, "1\n");
    }
    let (code, out, _) = run(&format!("object get object --at {written}"));
    assert_eq!((code, out.as_str()), (3, ""));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_purge_reaches_followers_that_have_a_deleted_objects_chunks_but_not_its_key() {
    let cluster = Cluster::start(1).await;
    let client = cluster.client();
    let hub = Follower::start(&cluster, "hub", &cluster.addresses(), &["o/"]);
    let mut edge = Follower::start(&cluster, "edge", &hub.as_source(), &["o/.object/"]);
    client.put_object(PutObject::new("o", "SECRET".repeat(20_000))).await.unwrap();
    for folder in [&hub.folder, &edge.folder] {
        eventually("the follower has it", async || holders(folder, "SECRET").lines().next().map(drop)).await;
    }
    client.delete_object("o").await.unwrap();
    edge.stop();
    let mut subscriber = hub.client().subscribe(Start::Position(client.session().position + 1), "o/");

    client.purge("o").await.unwrap();
    until_gone(&hub.folder, "SECRET").await;
    // This one reads the purge from its source's store, long after the tail has moved on.
    put(&client, "o/later", "").await;
    edge.spawn();
    until_gone(&edge.folder, "SECRET").await;
    loop {
        if let Event::Entries(entries) = subscriber.next().await.unwrap() {
            break assert_eq!(entries[0].key, "o/later");
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_purge_reaches_the_chunks_of_every_version_of_an_object_and_of_no_other() {
    let mut cluster = Cluster::start(1).await;
    let client = cluster.client();
    let edge = Follower::start(&cluster, "edge", &cluster.addresses(), &["s/"]);
    let upload = async |key: &str, text: &str| {
        client.put_object(PutObject::new(key, text.repeat(20_000))).await.unwrap()
    };
    let first = upload("s/live", "SECRET-1").await;
    upload("s/live", "SECRET-2").await;
    upload("s/deleted", "SECRET-3").await;
    client.delete_object("s/deleted").await.unwrap();
    upload("s/live/near", "neighbour").await;
    eventually("the follower has them", async || {
        holders(&cluster.dir().join("edge"), "SECRET-3").lines().next().map(drop)
    })
    .await;

    let purge = client.purge("s/live").await.unwrap();
    assert_eq!(client.history("s/live", None, 1, Linearizable).await.unwrap().entries[0].position, purge);
    client.purge("s/deleted").await.unwrap();
    assert!(client.list("s/live/.object/", Linearizable).await.unwrap().entries.is_empty());
    refuse(&mut cluster.command(["rollback", "s/live", "--to", &first.to_string()]), "has been purged");
    upload("s/live", "harmless").await;
    until_gone(cluster.dir(), "SECRET").await;

    cluster.kill(&[0]);
    cluster.spawn(0);
    cluster.until_ready(0).await;
    for node in [client, edge.client()] {
        for (key, text) in [("s/live", "harmless"), ("s/live/near", "neighbour")] {
            assert!(node.get_object(key, Linearizable).await.unwrap().unwrap().data == text.repeat(20_000));
        }
    }
}
