//! Requests that etcd takes, and that are beyond our limits.

use super::Request::{RequestPut, RequestTxn};
use super::*;

async fn assert_is_taken(etcd: &Etcd, request: TxnRequest) {
    let answer = etcd.kv().txn(request).await;
    if let Err(status) = &answer {
        assert!(status.code() != Code::InvalidArgument, "known issue: {}", status.message());
    }
    assert!(answer.unwrap().get_ref().succeeded);
}

async fn six_large_values(etcd: &Etcd) -> [&'static str; 6] {
    let keys = ["a", "b", "c", "d", "e", "f"];
    for key in keys {
        etcd.put(key, vec![0; 1_000_000]).await;
    }
    keys
}

#[tokio::test]
#[should_panic(expected = "known issue: quorumline: the number of operations in a transaction is 1530")]
async fn nested_transactions_may_have_1500_puts_in_all() {
    let cluster = Cluster::start(1).await;
    let nested =
        |outer| RequestTxn(txn((0..50).map(|inner| RequestPut(put(&format!("{outer}/{inner}"), "")))));
    assert_is_taken(&Etcd::at(&cluster, 0).await, txn((0..30).map(nested))).await;
}

#[tokio::test]
#[should_panic(expected = "known issue: etcdserver: request is too large")]
async fn a_transaction_may_keep_six_large_values() {
    let cluster = Cluster::start(1).await;
    let etcd = Etcd::at(&cluster, 0).await;
    let keep = |key| RequestPut(PutRequest { ignore_value: true, ..put(key, "") });
    assert_is_taken(&etcd, txn(six_large_values(&etcd).await.map(keep))).await;
}

#[tokio::test]
#[should_panic(expected = "known issue: etcdserver: request is too large")]
async fn a_transaction_may_compare_six_large_values() {
    let cluster = Cluster::start(1).await;
    let etcd = Etcd::at(&cluster, 0).await;
    let differs = |key| Compare {
        key: bytes(key),
        result: compare::CompareResult::NotEqual.into(),
        target: compare::CompareTarget::Value.into(),
        target_union: Some(compare::TargetUnion::Value(bytes("other"))),
        ..Default::default()
    };
    let compare = six_large_values(&etcd).await.map(differs).into();
    assert_is_taken(&etcd, TxnRequest { compare, ..Default::default() }).await;
}

#[tokio::test]
#[should_panic(expected = "known issue: gzip is refused")]
async fn a_request_may_be_compressed_with_gzip() {
    /// A compressed gRPC message, which puts the key `zipped`.
    const MESSAGE: &[u8] = b"\x01\x00\x00\x00\x1c\x1f\x8b\x08\x00\x00\x00\x00\x00\x02\x03\
        \xe3\x62\xab\xca\x2c\x28\x48\x4d\x01\x00\x6f\x3f\x32\xc4\x08\x00\x00\x00";
    let cluster = Cluster::start(1).await;
    std::fs::write(cluster.dir().join("message"), MESSAGE).unwrap();
    let headers = cluster.shell(&format!(
        "curl --silent --noproxy '*' --http2-prior-knowledge --dump-header - --output /dev/null --data-binary @message \
         -H 'content-type: application/grpc' -H 'grpc-encoding: gzip' -H 'te: trailers' \
         http://{}/etcdserverpb.KV/Put || true",
        cluster.address(0)
    ));
    let found = Etcd::at(&cluster, 0).await.range(range("zipped")).await;
    assert!(found.count == 1, "known issue: gzip is refused: {headers}");
}
