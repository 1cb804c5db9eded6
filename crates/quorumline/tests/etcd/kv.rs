use futures::TryStreamExt;
use quorumline_etcd::pb::compare::{CompareTarget, TargetUnion};
use quorumline_etcd::pb::range_request::{SortOrder, SortTarget};
use quorumline_etcd::pb::response_op::Response;

use super::Request::{RequestDeleteRange, RequestPut, RequestRange, RequestTxn};
use super::*;

#[tokio::test]
async fn a_range_is_filtered_sorted_and_counted_at_any_revision() {
    let cluster = Cluster::start(3).await;
    let (writer, etcd) = (Etcd::at(&cluster, 0).await, Etcd::at(&cluster, 1).await);
    for (index, (key, value)) in
        [("k/c", "1"), ("k/a", "3"), ("k/b", "2"), ("k/c", "4")].into_iter().enumerate()
    {
        assert_eq!(writer.put(key, value).await, index as i64 + 2);
    }
    let by = |target: SortTarget, order: SortOrder| RangeRequest {
        sort_target: target.into(),
        sort_order: order.into(),
        ..range("k/")
    };
    for (request, expected, more, count) in [
        (RangeRequest { limit: 2, ..range("k/") }, "k/a k/b", true, 3),
        (RangeRequest { limit: 3, ..range("k/") }, "k/a k/b k/c", false, 3),
        (RangeRequest { limit: 1, count_only: true, ..range("k/") }, "", false, 3),
        (RangeRequest { revision: 3, ..range("k/") }, "k/a k/c", false, 2),
        (RangeRequest { limit: 1, min_mod_revision: 4, ..range("k/") }, "k/b", true, 3),
        (RangeRequest { limit: 1, max_create_revision: 2, ..range("k/") }, "k/c", false, 3),
        (RangeRequest { limit: 1, ..by(SortTarget::Create, SortOrder::Ascend) }, "k/c", true, 3),
        (
            RangeRequest { keys_only: true, ..by(SortTarget::Value, SortOrder::Descend) },
            "k/c k/a k/b",
            false,
            3,
        ),
        (RangeRequest { range_end: "\0".into(), ..range("k/b") }, "k/b k/c", false, 2),
        (RangeRequest { range_end: "a".into(), ..range("k/b") }, "", false, 0),
    ] {
        let found = etcd.range(request.clone()).await;
        let got = (keys(&found.kvs).join(" "), found.more, found.count, revision(found.header));
        assert_eq!(got, (expected.into(), more, count, 5), "{request:?}");
    }
}

#[tokio::test]
async fn each_operation_of_a_transaction_reports_the_revision_that_it_saw() {
    let cluster = Cluster::start(1).await;
    let etcd = Etcd::at(&cluster, 0).await;
    etcd.put("a", "old").await;
    let is_old = Compare {
        key: "a".into(),
        target: CompareTarget::Value.into(),
        target_union: Some(TargetUnion::Value("old".into())),
        ..Default::default()
    };
    let nested = TxnRequest { compare: vec![is_old], ..txn([RequestRange(range("a"))]) };
    let replace = PutRequest { prev_kv: true, ..put("a", "new") };
    let response = etcd.txn([RequestDeleteRange(delete("b")), RequestPut(replace), RequestTxn(nested)]).await;
    let responses = Vec::from_iter(response.responses.into_iter().filter_map(|op| op.response));
    let [Response::ResponseDeleteRange(none), Response::ResponsePut(put), Response::ResponseTxn(nested)] =
        &responses[..]
    else {
        panic!("{responses:?}")
    };
    let Some(Response::ResponseRange(read)) = &nested.responses[0].response else { panic!("{nested:?}") };
    assert_eq!([none.header, put.header, read.header, response.header].map(revision), [2, 3, 3, 3]);
    assert_eq!([&put.prev_kv.as_ref().unwrap().value, &read.kvs[0].value], ["old", "new"]);
    assert_eq!(revision(etcd.txn([RequestDeleteRange(delete("b"))]).await.header), 3);
}

#[tokio::test]
async fn responses_of_many_pages_are_whole_and_of_one_revision() {
    let cluster = Cluster::start(1).await;
    let follower = Follower::start(&cluster, "near", &cluster.addresses(), &[]);
    for etcd in [Etcd::at(&cluster, 0).await, Etcd::through(&follower).await] {
        let (names, mut written) = (Vec::from_iter((0..9).map(|index| format!("k/{index}"))), 0);
        for name in &names {
            written = etcd.put(name, vec![7; MIB]).await;
        }
        let deleted = etcd.kv().delete_range(delete("k/")).await.unwrap().into_inner();
        assert_eq!(
            (deleted.deleted, keys(&deleted.prev_kvs)),
            (9, names.iter().map(String::as_str).collect())
        );

        let request = RangeRequest { revision: written, limit: 7, ..range("k/") };
        let whole = etcd.range(request.clone()).await;
        assert!(whole.kvs == deleted.prev_kvs[..7] && whole.more && whole.count == 9);
        let pieces: Vec<_> =
            etcd.kv().range_stream(request.clone()).await.unwrap().into_inner().try_collect().await.unwrap();
        let pieces = Vec::from_iter(pieces.into_iter().filter_map(|piece| piece.range_response));
        let kvs = pieces.iter().flat_map(|piece| piece.kvs.clone()).collect();
        assert!(pieces.len() > 1 && whole == RangeResponse { kvs, ..pieces.last().unwrap().clone() });
        let last =
            etcd.range(RangeRequest { limit: 2, sort_order: SortOrder::Descend.into(), ..request }).await;
        assert_eq!(keys(&last.kvs), ["k/8", "k/7"]);
    }
}

#[tokio::test]
async fn errors_have_the_codes_and_texts_that_clients_compare() {
    let cluster = Cluster::start(1).await;
    let etcd = Etcd::at(&cluster, 0).await;
    etcd.put("a", "").await;
    let compaction = CompactionRequest { revision: etcd.put("a", "").await, physical: true };
    etcd.kv().compact(compaction).await.unwrap();
    let (write, read_at) =
        (|key| RequestPut(put(key, "")), |revision| RequestRange(RangeRequest { revision, ..range("a") }));
    for (ops, code, text) in [
        (vec![write("")], "InvalidArgument", "key is not provided"),
        (
            vec![write("a"), RequestTxn(txn([write("a")]))],
            "InvalidArgument",
            "duplicate key given in txn request",
        ),
        (
            vec![write("k/a"), RequestDeleteRange(delete("k/"))],
            "InvalidArgument",
            "duplicate key given in txn request",
        ),
        (vec![read_at(0); 129], "InvalidArgument", "too many operations in txn request"),
        (vec![read_at(0); 100_000], "InvalidArgument", "too many operations in txn request"),
        (vec![RequestPut(put("a", vec![0; 3 * MIB / 2]))], "InvalidArgument", "request is too large"),
        (
            vec![RequestPut(PutRequest { ignore_value: true, ..put("b", "") })],
            "InvalidArgument",
            "key not found",
        ),
        (vec![RequestPut(PutRequest { lease: 9, ..put("b", "") })], "NotFound", "requested lease not found"),
        (vec![read_at(2)], "OutOfRange", "mvcc: required revision has been compacted"),
        (vec![write("b"), read_at(4)], "OutOfRange", "mvcc: required revision is a future revision"),
    ] {
        assert_eq!(refusal(etcd.kv().txn(txn(ops)).await), format!("{code} etcdserver: {text}"));
    }
    assert!(refusal(etcd.kv().compact(compaction).await).ends_with("has been compacted"));
    let either = TxnRequest { failure: txn([write("a")]).success, ..txn([write("a")]) };
    assert_eq!(revision(etcd.txn([RequestTxn(either)]).await.header), 4);
}
