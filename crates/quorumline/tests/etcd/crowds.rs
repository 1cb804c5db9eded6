//! etcd's clients ask for anything at once, and all their calls fail together if their connection is closed.

use futures::future::join_all;
use quorumline_client::Append;

use super::*;

/// Each kind of read asks for more than the port has for everyone.
#[tokio::test]
async fn many_large_reads_wait_their_turn_and_keep_their_connection() {
    let cluster = Cluster::start(1).await;
    let etcd = Etcd::at(&cluster, 0).await;
    for index in 0..6 {
        etcd.put(&format!("k/{index}"), vec![0; MIB]).await;
    }
    let count = async |key| etcd.kv().range(range(key)).await.unwrap().get_ref().kvs.len();
    assert_eq!(join_all((0..50).map(|_| count("k/"))).await, [6; 50]);
    assert_eq!(join_all((0..300).map(|_| count("k/0"))).await, [1; 300]);
}

/// Nothing commits until a put has been refused, so the puts are sure to fill the port.
#[tokio::test]
async fn large_writes_beyond_the_ports_memory_fail_alone_and_are_not_applied() {
    let cluster = Cluster::start(3).await;
    let etcd = Etcd::at(&cluster, 0).await;
    let mut watches = etcd.watches().await;
    watches.create(watch("a", 0)).await;
    [1, 2].into_iter().for_each(|index| cluster.pause(index));
    let (value, refused) = (Bytes::from(vec![0; MIB]), std::cell::Cell::new(0));
    let write = async |index| {
        let answer = etcd.kv().put(put(&format!("k/{index}"), value.clone())).await;
        if answer.is_err() {
            assert_eq!(refusal(answer), "ResourceExhausted etcdserver: too many requests");
            refused.update(|refused| refused + 1);
            [1, 2].into_iter().for_each(|index| cluster.resume(index));
        }
    };
    tokio::time::timeout(PATIENCE, join_all((0..300).map(write))).await.expect("every put is answered");
    assert_eq!(etcd.range(RangeRequest { count_only: true, ..range("k/") }).await.count, 300 - refused.get());
    eventually("a put is taken", async || etcd.kv().put(put("a", "")).await.ok()).await;
    assert_eq!(watches.next().await.events.len(), 1);
}

#[tokio::test]
async fn a_large_value_reaches_hundreds_of_streams_that_stay_open() {
    let cluster = Cluster::start(1).await;
    let etcd = Etcd::at(&cluster, 0).await;
    let mut streams = join_all((0..300).map(|_| etcd.watches())).await;
    join_all(streams.iter_mut().map(|watches| watches.create(watch("a", 0)))).await;
    for bytes in [MIB, 1] {
        let receive = async |watches: &mut Watches| watches.next().await.events.len();
        let (_, counts) =
            tokio::join!(etcd.put("a", vec![0; bytes]), join_all(streams.iter_mut().map(receive)));
        assert_eq!(counts, [1; 300]);
    }
}

/// The frames are written by hand, so that each call and its cancellation arrive together.
#[tokio::test]
async fn calls_that_were_given_up_during_a_pause_do_not_end_their_connection() {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    const HEADERS: u8 = 1;
    const RESET: u8 = 3;
    const SETTINGS: u8 = 4;
    const GO_AWAY: u8 = 7;
    let frame = |kind, flags, stream: u32, payload: &[u8]| {
        [&[0, 0, payload.len() as u8, kind, flags][..], &stream.to_be_bytes(), payload].concat()
    };
    let get_version = |stream| frame(HEADERS, 5, stream, b"\x82\x86\x04\x08/version");

    let cluster = Cluster::start(1).await;
    let mut sent = [b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n".to_vec(), frame(SETTINGS, 0, 0, &[])].concat();
    for stream in (1..20_000).step_by(2) {
        sent.extend([get_version(stream), frame(RESET, 0, stream, &[0, 0, 0, 8])].concat());
    }
    let (mut socket, mut writer) =
        tokio::net::TcpStream::connect(cluster.address(0)).await.unwrap().into_split();
    sent.extend(get_version(20_001));
    let _open = tokio::spawn(async move { writer.write_all(&sent).await.map(|()| writer) });
    let mut head = [0; 9];
    while (head[3], &head[5..]) != (HEADERS, &20_001_u32.to_be_bytes()[..]) {
        tokio::time::timeout(PATIENCE, socket.read_exact(&mut head)).await.unwrap().unwrap();
        assert_ne!(head[3], GO_AWAY);
        socket.read_exact(&mut vec![0; u16::from_be_bytes([head[1], head[2]]).into()]).await.unwrap();
    }
}

/// Three of them are more than the port has.
#[tokio::test(flavor = "multi_thread")]
async fn the_largest_ranges_of_several_connections_wait_their_turn() {
    let cluster = Cluster::start(1).await;
    let etcd = Etcd::at(&cluster, 0).await;
    for index in 0..100 {
        etcd.put(&format!("k/{index}"), vec![0; MIB]).await;
    }
    let count =
        async |_| Etcd::at(&cluster, 0).await.kv().range(range("k/")).await.unwrap().get_ref().kvs.len();
    assert_eq!(join_all((0..6).map(count)).await, [100; 6]);
}

#[tokio::test]
async fn slow_readers_of_the_largest_ranges_keep_their_connections() {
    read_slowly(range("k/"), false).await.unwrap();
}

#[tokio::test]
async fn a_range_that_is_read_again_after_a_purge_fails_and_leaves_out_no_key() {
    // This client reports the incomplete message, and not the status that follows it.
    let status = read_slowly(range("k/"), true).await.unwrap_err();
    assert!(status.message().contains("Unexpected EOF decoding"), "{status:?}");
}

#[tokio::test]
async fn one_of_several_slow_readers_of_the_largest_sorted_ranges_loses_its_connection() {
    let sorted = RangeRequest { sort_order: range_request::SortOrder::Descend.into(), ..range("k/") };
    read_slowly(sorted, false).await.unwrap_err();
}

async fn read_slowly(range: RangeRequest, purges: bool) -> Result<(), tonic::Status> {
    let cluster = Cluster::start(1).await;
    let etcd = Etcd::at(&cluster, 0).await;
    for index in 0..100 {
        etcd.put(&format!("k/{index}"), vec![index; MIB]).await;
    }
    let expected = etcd.range(range.clone()).await;
    // Each is given the headers of its response, and reads on only once all have theirs.
    let mut paused = Vec::new();
    for _ in 0..3 {
        let channel = Etcd::at(&cluster, 0).await.0;
        let mut client = tonic::client::Grpc::new(channel).max_decoding_message_size(usize::MAX);
        client.ready().await.unwrap();
        let (request, path) = (tonic::Request::new(range.clone()), "/etcdserverpb.KV/Range".parse().unwrap());
        let codec = tonic_prost::ProstCodec::<_, RangeResponse>::default();
        paused.push(client.server_streaming(request, path, codec).await);
    }
    etcd.put("k/99", "too late").await;
    if purges {
        cluster.client().purge("k/98").await.unwrap();
        let old = RangeRequest { key: bytes("k/98"), revision: expected.header.unwrap().revision, ..range };
        eventually("its value is erased", async || {
            (etcd.range(old.clone()).await.kvs.len() == 1).then_some(())
        })
        .await;
    }
    for begun in paused {
        assert!(begun?.into_inner().message().await?.unwrap() == expected);
    }
    Ok(())
}

#[tokio::test]
async fn a_range_of_a_million_small_keys_is_not_too_large() {
    let cluster = Cluster::start(1).await;
    let native = cluster.client();
    for batch in 0..1000 {
        let add = |append: Append, index| append.put(format!("k/{batch:04}{index:03}"), "value");
        native.append((0..1000).fold(Append::new(), add)).await.unwrap();
    }
    let (address, body) = (cluster.address(0), r#"{"key": "ay8=", "range_end": "azA="}"#);
    let end = cluster
        .shell(&format!("curl --silent --noproxy '*' {address}/v3/kv/range -d '{body}' | tail -c 200"));
    assert!(end.contains(r#"}],"count":"1000000"}"#), "{end}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_delete_of_huge_values_is_sent_in_fragments_or_else_ends_the_watch() {
    let cluster = Cluster::start(1).await;
    let etcd = Etcd::at(&cluster, 0).await;
    for index in 0..280 {
        etcd.put(&format!("k/{index}"), vec![0; MIB]).await;
    }
    let deleted = etcd.kv().delete_range(DeleteRangeRequest { prev_kv: false, ..delete("k/") }).await;
    let (deleted, mut watches) = (revision(deleted.unwrap().get_ref().header), etcd.watches().await);

    watches.create(WatchCreateRequest { prev_kv: true, fragment: true, ..watch("k/", deleted) }).await;
    let mut bytes = 0;
    while bytes < 280 * MIB {
        let piece = watches.next().await;
        bytes += piece.events.into_iter().map(|event| event.prev_kv.unwrap().value.len()).sum::<usize>();
        assert_eq!(piece.fragment, bytes < 280 * MIB);
    }
    watches.create(WatchCreateRequest { prev_kv: true, ..watch("k/", deleted) }).await;
    assert_eq!(watches.next().await.compact_revision, deleted + 1);
    watches.create(watch("k/", deleted)).await;
    assert_eq!(watches.next().await.events.len(), 280);

    let url =
        format!("{}/v1/subscribe?prefix=k/&with_previous=true&from_revision={deleted}", cluster.address(0));
    let answer = cluster.shell(&format!("curl --silent --noproxy '*' '{url}' | head -c 1000"));
    assert!(answer.contains("too large for an event"), "{answer}");
}

/// Each waiter reads the whole queue, and must not be charged for that while it waits.
#[tokio::test]
async fn a_crowd_at_one_lock_keeps_its_connection() {
    use quorumline_etcd::v3lockpb::{LockRequest, UnlockRequest, lock_client::LockClient};
    let cluster = Cluster::start(1).await;
    let (etcd, name) = (Etcd::at(&cluster, 0).await, bytes(&"n".repeat(900)));
    let leases = join_all((0..700).map(|_| etcd.grant(3600))).await;
    let lock = async |lease: i64| {
        LockClient::new(etcd.0.clone()).lock(LockRequest { name: name.clone(), lease }).await
    };
    let held = lock(leases[0]).await.unwrap().into_inner();
    let release = async {
        let queue = RangeRequest { count_only: true, ..range(&format!("{}/", "n".repeat(900))) };
        eventually("all wait", async || (etcd.range(queue.clone()).await.count == 700).then_some(())).await;
        LockClient::new(etcd.0.clone()).unlock(UnlockRequest { key: held.key }).await.unwrap();
    };
    let mut waiters =
        futures::stream::FuturesUnordered::from_iter(leases[1..].iter().map(|lease| lock(*lease)));
    let first = async { futures::StreamExt::next(&mut waiters).await.unwrap().unwrap() };
    tokio::join!(release, first);
    etcd.put("still", "open").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn at_the_limit_of_subscriptions_a_watch_from_the_past_waits_and_ends_no_other() {
    use quorumline_api::{SubscribeRequest, log_client::LogClient};
    let cluster =
        Cluster::found(1, &["init", "--open"]).with("memory", "limit_bytes", 4i64 << 30).started().await;
    let etcd = Etcd::at(&cluster, 0).await;
    let (old, mut watches) = (etcd.put("old", "").await, etcd.watches().await);
    watches.create(watch("live", 0)).await;
    let is_live = async |watches: &mut Watches| {
        etcd.put("live", "").await;
        assert_eq!(keys(&[watches.next().await.events.remove(0).kv.unwrap()]), ["live"]);
    };
    is_live(&mut watches).await;
    let request = SubscribeRequest { prefix: "quiet".into(), ..Default::default() };
    let subscribe = async |_| LogClient::new(etcd.0.clone()).subscribe(request.clone()).await.ok();
    // No call is abandoned, since one that had a place would free it later.
    let mut crowd = Vec::new();
    while crowd.last().is_none_or(Option::is_some) {
        crowd.extend(join_all((0..64).map(subscribe)).await);
    }
    crowd.retain(Option::is_some);
    while let Some(last) = subscribe(0).await {
        crowd.push(Some(last));
    }

    watches.create(watch("old", old)).await;
    is_live(&mut watches).await;
    let mut other = etcd.watches().await;
    other.create(watch("live", 0)).await;
    assert_eq!(
        next(&mut other.responses).await.unwrap_err().code(),
        Code::Unavailable,
        "its client resumes elsewhere"
    );
    crowd.truncate(crowd.len() - 10);
    assert_eq!(watches.next().await.events[0].kv.as_ref().unwrap().mod_revision, old);
}
