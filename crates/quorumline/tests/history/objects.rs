//! Large objects are published and read whole, and leave no chunks behind.

use quorumline_api::objects_client::ObjectsClient;
use quorumline_api::{PutObjectRequest, Upload};
use tokio::sync::mpsc;

use super::*;

/// No two of its chunks are alike.
fn data(seed: u64, bytes: usize) -> bytes::Bytes {
    Vec::from_iter((0..bytes as u64 / 8).flat_map(|word| (word ^ seed << 40).to_le_bytes())).into()
}

async fn keys(client: &Client) -> u64 {
    let count = ReadOp { count_only: true, ..ReadOp::new(Keys::prefix("r/")) };
    client.range(count, Linearizable).await.unwrap().count
}

/// Starts an upload, and returns once the cluster has two chunks of it. Sending `true` ends its data.
async fn half_an_upload(client: &Client) -> (mpsc::Sender<bool>, tokio::task::JoinHandle<bool>) {
    let (before, (end, mut ended)) = (keys(client).await, mpsc::channel(1));
    let upload = Some(Upload { key: "r/table".into(), ..Upload::default() });
    let first = futures::stream::iter([PutObjectRequest { upload, data: data(9, 256 << 10), last: false }]);
    let rest = futures::stream::poll_fn(move |context| {
        ended.poll_recv(context).map(|last| last.map(|last| PutObjectRequest { last, ..Default::default() }))
    });
    let mut objects = ObjectsClient::new(client.channel().await.unwrap());
    let call = tokio::spawn(async move { objects.put(futures::StreamExt::chain(first, rest)).await.is_ok() });
    eventually("the chunks are written", async || (keys(client).await == before + 3).then_some(())).await;
    (end, call)
}

#[tokio::test(flavor = "multi_thread")]
async fn an_edge_swaps_to_50_mb_whole_while_anothers_appends_pass_the_upload() {
    let cluster = Cluster::start_secure(3).await;
    let root = cluster.client();
    put(&root, ".quotas/services/router", "live_bytes 120000000").await;
    put(&root, ".rights/edge", "read .rights/\nforward r/").await;
    let (router, other) =
        (enrol(&cluster, "router", "write r/").await, enrol(&cluster, "other", "write o/").await);
    let edge = Follower::start(&cluster, "edge", &cluster.addresses(), &["r/"]);
    let (near, old, new) = (edge.client_as("router"), data(1, 1_000_000), data(2, 50_000_000));
    let first = near.put_object(PutObject::new("r/table", old.clone()).if_at(0)).await.unwrap();
    assert!(near.next_object("r/table", 0).await.unwrap().unwrap().data == old);

    let (uploader, upload) = (router.via(0), PutObject::new("r/table", new.clone()).if_at(first));
    let uploading = tokio::spawn(async move { uploader.put_object(upload).await.unwrap() });
    let meanwhile = async {
        let mut positions = Vec::new();
        while !uploading.is_finished() {
            positions.push(put(&other.via(0), "o/key", "").await);
        }
        positions
    };
    let (positions, watched) = tokio::join!(meanwhile, near.next_object("r/table", first));
    let (watched, second) = (watched.unwrap().unwrap(), uploading.await.unwrap());
    assert!(watched.data == new && (watched.position, &*watched.meta.author) == (second, "router"));
    // It has 382 chunks, of which an append can find 8 ahead of it.
    assert!(positions.iter().filter(|position| **position < second).count() >= 10, "{positions:?}");
    assert_eq!(keys(&root).await, 1 + 382);
    assert!(router.get_object_at("r/table", Past::Position(first)).await.unwrap().unwrap().data == old);

    assert!(matches!(other.get_object("r/table", Stale).await, Err(Error::Denied(_))));
    assert!(matches!(other.put_object(PutObject::new("r/table", "")).await, Err(Error::Denied(_))));
    put(&root, ".quotas/services/router", "live_bytes 51000000").await;
    let over = router.put_object(PutObject::new("r/table", data(3, 2_000_000))).await;
    assert!(matches!(over, Err(Error::QuotaExceeded(_))));
    eventually("its chunks are deleted", async || (keys(&root).await == 383).then_some(())).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_upload_that_is_cut_short_overtaken_or_loses_its_replica_publishes_nothing_and_leaves_nothing() {
    let mut cluster = Cluster::start(3).await;
    let client = cluster.client_of(1);
    let first = client.put_object(PutObject::new("r/table", "old")).await.unwrap();
    let content = async || client.get_object("r/table", Linearizable).await.unwrap().unwrap().data;

    let (end, call) = half_an_upload(&client).await;
    drop(end);
    assert!(!call.await.unwrap());
    eventually("its chunks are deleted", async || (keys(&client).await == 2).then_some(())).await;
    assert_eq!(content().await, "old");

    let (end, call) = half_an_upload(&client).await;
    client.put_object(PutObject::new("r/table", "newer")).await.unwrap();
    end.send(true).await.unwrap();
    assert!(!call.await.unwrap());
    assert_eq!((content().await, keys(&client).await), ("newer".into(), 2));
    let outdated = client.put_object(PutObject::new("r/table", "").if_at(first)).await;
    assert!(matches!(outdated, Err(Error::ConditionFailed { .. })));

    // The library begins again at another replica.
    let (all, large) = (cluster.client(), data(4, 20_000_000));
    let (sent, pinned) = (large.clone(), cluster.client_of(0));
    let _unfinished = half_an_upload(&pinned).await;
    let uploading = tokio::spawn(async move { all.put_object(PutObject::new("r/table", sent)).await });
    eventually("it is under way", async || (keys(&client).await > 10).then_some(())).await;
    cluster.kill(&[0]);
    uploading.await.unwrap().unwrap();
    assert!(content().await == large);
    assert_eq!(keys(&client).await, 1 + 153);
}

#[tokio::test(flavor = "multi_thread")]
async fn the_shell_and_curl_move_objects_and_are_never_given_a_damaged_one() {
    let cluster = Cluster::start(1).await;
    let (client, file) = (cluster.client(), cluster.dir().join("sent"));
    std::fs::write(&file, data(5, 9_000_000)).unwrap();
    let upload =
        || succeed(curl(cluster.address(0), "PUT", "objects/r/table?id=once&if_at=0").arg("-T").arg(&file));
    assert_eq!(upload(), upload());
    cluster.shell("quorumline object get r/table | cmp - sent; echo small | quorumline object put r/table");
    assert_eq!(succeed(&mut curl(cluster.address(0), "GET", "objects/r/table?unless_at=0")), "small\n");

    let copy = cluster.dir().join("copy");
    let mut watcher =
        cluster.command(["object", "watch", "r/table", copy.to_str().unwrap()]).spawn().unwrap();
    for version in [data(6, 300_000), data(7, 0)] {
        client.put_object(PutObject::new("r/table", version.clone())).await.unwrap();
        eventually("the file is replaced", async || std::fs::read(&copy).ok().filter(|it| *it == version))
            .await;
    }
    watcher.kill().and_then(|()| watcher.wait()).unwrap();

    client.put_object(PutObject::new("r/table", "right")).await.unwrap();
    put(&client, &client.list("r/table/", Linearizable).await.unwrap().entries[0].key, "wrong").await;
    refuse(&mut cluster.command(["object", "get", "r/table"]), "do not match");
    assert!(!curl(cluster.address(0), "GET", "objects/r/table").output().unwrap().status.success());
    call(&cluster, "DELETE", "objects/r/table");
    assert_eq!((keys(&client).await, client.get_object("r/table", Stale).await), (0, Ok(None)));
    put(&client, "r/plain", "1").await;
    refuse(&mut cluster.command(["object", "get", "r/plain"]), "no object");
}

#[tokio::test(flavor = "multi_thread")]
async fn one_client_may_begin_more_uploads_than_its_node_has_memory_for() {
    let cluster = Cluster::start(1).await;
    let (client, data) = (cluster.client(), data(1, 3_000_000));
    let upload = |number| client.put_object(PutObject::new(format!("r/{number}"), data.clone()));
    futures::future::try_join_all((0..140).map(upload)).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn many_uploads_share_one_connection_of_plain_http2() {
    for (memory_mib, count, bytes) in [(1024, 120, 3_000_000), (256, 24, 8_000_000)] {
        let cluster = Cluster::found(1, &["init", "--open"]).with("memory", "limit_bytes", memory_mib << 20);
        let (cluster, data) = (cluster.started().await, data(1, bytes));
        let socket = tokio::net::TcpStream::connect(cluster.address(0)).await.unwrap();
        let (calls, connection) = h2::client::handshake(socket).await.unwrap();
        tokio::spawn(connection);
        let upload = async |number| {
            let url = format!("http://{}/v1/objects/r/{number}", cluster.address(0));
            let request = tonic::codegen::http::Request::put(url).body(()).unwrap();
            let (response, mut body) = calls.clone().ready().await?.send_request(request, false)?;
            body.send_data(data.clone(), true)?;
            response.await.map(|response| response.status().as_u16())
        };
        assert_eq!(futures::future::try_join_all((0..count).map(upload)).await.unwrap(), vec![200; count]);
    }
}

async fn content(client: &Client) -> Option<bytes::Bytes> {
    client.get_object("r/table", Linearizable).await.unwrap().map(|object| object.data)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rollback_takes_an_object_whole_or_leaves_it_alone_wherever_its_keys_end() {
    let cluster = Cluster::start(1).await;
    let (client, good, bad) = (cluster.client(), data(1, 300_000), data(2, 500_000));
    let all = [
        (Keys::one("r/table"), true),
        (Keys::prefix("r/"), true),
        (Keys::range("r/", "r/table-2"), true),
        (Keys::range("r/table", "r/table/.object/9"), true),
        (Keys::prefix("r/table/"), false),
        (Keys::range("r/table-2", "r/z"), false),
    ];
    for (named, has_object) in all {
        let absent =
            client.txn(Txn::delete_object("r/table")).await.map(|_| client.session().position).unwrap();
        let first = client.put_object(PutObject::new("r/table", good.clone())).await.unwrap();
        let unfinished = half_an_upload(&client).await;
        let uploading = client.session().position;
        let second = client.put_object(PutObject::new("r/table", bad.clone())).await.unwrap();
        drop(unfinished);
        for (to, then, chunks) in
            [(first, Some(&good), 3), (second, Some(&bad), 4), (uploading, Some(&good), 3), (absent, None, 0)]
        {
            let seen = put(&client, "elsewhere", "").await;
            client.roll_back(Append::roll_back(named.clone(), Past::Position(to), seen)).await.unwrap();
            let (wanted, chunks) = if has_object { (then, chunks) } else { (Some(&bad), 4) };
            assert!(content(&client).await.as_ref() == wanted, "{named:?} to {to}");
            assert_eq!(keys(&client).await, chunks + u64::from(wanted.is_some()), "{named:?} to {to}");
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rollback_that_cannot_bring_back_all_of_an_object_changes_nothing() {
    let cluster = Cluster::start(1).await;
    let client = cluster.client();
    for (bytes, reason) in [(5_000_000, "--in-steps"), (1000, "has been purged")] {
        let first = client.put_object(PutObject::new("r/table", data(1, bytes))).await.unwrap().to_string();
        let chunk = client.list("r/table/", Linearizable).await.unwrap().entries.remove(0).key;
        client.put_object(PutObject::new("r/table", "present")).await.unwrap();
        if reason.contains("purged") {
            client.purge(&chunk).await.unwrap();
        }
        refuse(&mut cluster.command(["rollback", "r/table", "--to", &first]), reason);
        refuse(&mut cluster.command(["rollback", &chunk, "--to", &first]), "name the object's key");
        assert_eq!(content(&client).await.unwrap(), "present");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_range_delete_takes_an_objects_chunks_only_with_its_key() {
    let cluster = Cluster::start(1).await;
    let (client, whole) = (cluster.client(), data(1, 300_000));
    client.put_object(PutObject::new("r/table", whole.clone())).await.unwrap();
    for named in [Keys::prefix("r/table/"), Keys::range("r/table-2", "r/z"), Keys::prefix("r/table/.object/")]
    {
        put(&client, "r/table/.object/note", "").await;
        client.txn(Txn::new().then(DeleteOp::new(named))).await.unwrap();
        assert_eq!((content(&client).await, keys(&client).await), (Some(whole.clone()), 4));
    }
    cluster.shell("quorumline delete --prefix r/table/ --in-steps");
    assert_eq!(content(&client).await, Some(whole));
    client.txn(Txn::new().then(DeleteOp::new(Keys::prefix("r/")))).await.unwrap();
    assert_eq!(keys(&client).await, 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_range_delete_never_returns_the_chunks_that_it_spares() {
    let cluster = Cluster::start(1).await;
    let client = cluster.client();
    client.put_object(PutObject::new("r/table", data(1, 300_000))).await.unwrap();
    let delete =
        || Txn::new().then(DeleteOp { with_previous: true, ..DeleteOp::new(Keys::prefix("r/table/")) });
    let deleted = ["r/table/-", "r/table/patch-1", "r/table/patch-2"];
    for key in deleted {
        put(&client, key, "").await;
    }
    let previous = client.txn(delete()).await.unwrap().results.remove(0).entries;
    assert_eq!(Vec::from_iter(previous.iter().map(|entry| &*entry.key)), deleted);

    // The first page ends before the chunks.
    for key in (0..8).map(|number| format!("r/table/-{number}")).chain(["r/table/patch".into()]) {
        put(&client, &key, &"x".repeat(500_000)).await;
    }
    let result = client.txn(delete()).await.unwrap().results.remove(0);
    assert!(result.count == 9 && result.expired && result.entries.is_empty());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_range_delete_that_begins_within_an_upload_leaves_it_whole() {
    let cluster = Cluster::start(1).await;
    let client = cluster.client();
    let (end, call) = half_an_upload(&client).await;
    let second = client.list("r/table/", Linearizable).await.unwrap().entries.remove(1).key;
    client.txn(Txn::new().then(DeleteOp::new(Keys::range(second, "r/table/.object/a")))).await.unwrap();
    end.send(true).await.unwrap();
    assert!(call.await.unwrap());
    assert!(content(&client).await == Some(data(9, 256 << 10)));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rollback_fails_if_the_chunks_that_it_counts_on_have_gone_since_they_were_seen() {
    let cluster = Cluster::start(1).await;
    let client = cluster.client();
    let to = client.put_object(PutObject::new("r/table", data(1, 300_000))).await.unwrap();
    let seen = client.append(Append::new().delete("r/table")).await.unwrap();
    client.txn(Txn::new().then(DeleteOp::new(Keys::prefix("r/table/")))).await.unwrap();
    for named in [Keys::one("r/table"), Keys::range("r/", "r/table-2")] {
        let done = client.roll_back(Append::roll_back(named, Past::Position(to), seen)).await;
        assert!(matches!(done, Err(Error::ConditionFailed { .. })), "{done:?}");
    }
    let command = format!("rollback r/table --to {to} --seen {seen} --in-steps");
    refuse(&mut cluster.command(command.split(' ')), "has been written since");
    assert_eq!(keys(&client).await, 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rollback_in_steps_repairs_a_later_upload_of_the_same_data() {
    let cluster = Cluster::start(1).await;
    let client = cluster.client();
    for whole in [data(1, 300_000), data(2, 5_000_000)] {
        let to = client.put_object(PutObject::new("r/table", whole.clone())).await.unwrap();
        client.put_object(PutObject::new("r/table", whole.clone())).await.unwrap();
        let chunk = client.list("r/table/", Linearizable).await.unwrap().entries.remove(1).key;
        client.append(Append::new().delete(chunk)).await.unwrap();
        cluster.shell(&format!("quorumline rollback r/table --to {to} --in-steps"));
        assert!(content(&client).await == Some(whole));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_dry_run_counts_the_keys_that_the_rollback_changes() {
    let cluster = Cluster::start(1).await;
    let client = cluster.client();
    let check = |key: &str, to: u64, count: &str| {
        let command = format!("quorumline rollback {key} --to {to}");
        cluster.shell(&format!("{command} --dry-run 2>&1 | grep 'would change {count}'"));
        cluster.shell(&format!("{command} | grep 'changed {count}'"));
    };
    let (absent, longest) = (put(&client, "elsewhere", "").await, "k".repeat(4096));
    let first = client.put_object(PutObject::new("r/table", "same")).await.unwrap();
    client.put_object(PutObject::new("r/table", "same")).await.unwrap();
    check("r/table", first, "3 keys");
    client.append(Append::new().delete("r/table")).await.unwrap();
    check("r/table", absent, "1 key");
    put(&client, &longest, "").await;
    check(&longest, absent, "1 key");
}
