//! Unusual requests that etcd takes. Those beyond the limits of a transaction are refused with their cause.

use super::Request::{RequestPut, RequestTxn};
use super::*;

async fn assert_is_taken(etcd: &Etcd, request: TxnRequest) {
    assert!(etcd.kv().txn(request).await.unwrap().get_ref().succeeded);
}

async fn assert_is_refused(etcd: &Etcd, cause: &str, request: TxnRequest) {
    let before = etcd.put("mark", "").await;
    let status = etcd.kv().txn(request).await.unwrap_err();
    assert!(status.code() == Code::InvalidArgument && format!("{status:?}").contains(cause), "{status:?}");
    assert_eq!(etcd.put("mark", "").await, before + 1);
}

async fn six_large_values(etcd: &Etcd) -> [&'static str; 6] {
    let keys = ["a", "b", "c", "d", "e", "f"];
    for key in keys {
        etcd.put(key, vec![0; 1_000_000]).await;
    }
    keys
}

#[tokio::test]
async fn nested_transactions_may_have_1500_puts_in_all() {
    let cluster = Cluster::start(1).await;
    let nested =
        |outer| RequestTxn(txn((0..50).map(|inner| RequestPut(put(&format!("{outer}/{inner}"), "")))));
    assert_is_taken(&Etcd::at(&cluster, 0).await, txn((0..30).map(nested))).await;
}

#[tokio::test]
async fn a_transaction_may_keep_six_large_values() {
    let cluster = Cluster::start(1).await;
    let etcd = Etcd::at(&cluster, 0).await;
    let keep = |key| RequestPut(PutRequest { ignore_value: true, ..put(key, "") });
    assert_is_taken(&etcd, txn(six_large_values(&etcd).await.map(keep))).await;
}

#[tokio::test]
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
async fn transactions_beyond_the_limits_are_told_the_cause() {
    let cluster = Cluster::start(1).await;
    let etcd = Etcd::at(&cluster, 0).await;
    let nested = |outer| {
        let then = txn((0..50).map(|inner| RequestPut(put(&format!("{outer}/{inner}"), ""))));
        RequestTxn(TxnRequest { failure: then.success.clone(), ..then })
    };
    assert_is_taken(&etcd, txn((0..39).map(nested))).await;
    assert_is_refused(&etcd, "transaction is 4040, and the limit is 4000", txn((0..40).map(nested))).await;

    etcd.put("g", vec![0; 1_000_000]).await;
    let keep = |key| RequestPut(PutRequest { ignore_value: true, ..put(key, "") });
    let six = six_large_values(&etcd).await.map(keep);
    for seventh in [keep("g"), RequestPut(put("g", vec![0; 1_000_000]))] {
        assert_is_refused(&etcd, "the stored values", txn(six.clone().into_iter().chain([seventh]))).await;
    }
}

#[tokio::test]
async fn a_transaction_that_keeps_over_6_mib_of_values_is_refused() {
    let cluster = Cluster::start(1).await;
    let etcd = Etcd::at(&cluster, 0).await;
    etcd.put("g", vec![0; 1_000_000]).await;
    let keep = |key| RequestPut(PutRequest { ignore_value: true, ..put(key, "") });
    let keys = six_large_values(&etcd).await.into_iter().chain(["g"]);
    let answer = etcd.kv().txn(txn(keys.map(keep))).await.map(drop).map_err(|status| status.code());
    assert_eq!(answer, Err(Code::InvalidArgument));
}

#[tokio::test]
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
    assert!(found.count == 1, "gzip is refused: {headers}");
}

#[tokio::test]
async fn compressed_streams_work_and_a_compressed_request_has_the_limit_of_a_plain_one() {
    use tonic::codec::CompressionEncoding::Gzip;

    let cluster = Cluster::start(1).await;
    let etcd = Etcd::at(&cluster, 0).await;
    let create = WatchRequest { request_union: Some(RequestUnion::CreateRequest(watch("key", 1))) };
    let mut watches = watch_client::WatchClient::new(etcd.0.clone()).send_compressed(Gzip);
    let mut responses = watches.watch(futures::stream::iter([create])).await.unwrap().into_inner();
    assert!(responses.message().await.unwrap().unwrap().created);
    let mut kv = etcd.kv().send_compressed(Gzip);
    assert_eq!(kv.put(put("key", vec![0; 64 * MIB])).await.unwrap_err().code(), Code::ResourceExhausted);
    kv.put(put("key", vec![0; MIB])).await.unwrap();
    let event = responses.message().await.unwrap().unwrap().events.remove(0);
    assert_eq!(event.kv.unwrap().value.len(), MIB);
}
