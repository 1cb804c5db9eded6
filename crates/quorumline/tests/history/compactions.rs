//! History for etcd's API compacts itself, and a stream keeps its own.

use super::*;

#[tokio::test(flavor = "multi_thread")]
async fn writes_go_on_past_the_quota_of_history_once_that_may_be_compacted() {
    let cluster = Cluster::start(3).await;
    cluster.shell(
        "quorumline quota set --cluster --uncompacted-bytes 200KB; quorumline stream set s/ --bytes 1MB",
    );
    let client = cluster.client();
    let first = put(&client, "s/a", "first").await;
    put(&client, "s/a", "second").await;
    let overwrite = async || {
        let mut etcd = quorumline_etcd::pb::kv_client::KvClient::new(client.channel().await.unwrap());
        let put = quorumline_etcd::pb::PutRequest {
            key: "key".into(),
            value: vec![0; 20_000].into(),
            ..Default::default()
        };
        etcd.put(put).await.ok()
    };
    eventually("the last five minutes fill the quota", async || overwrite().await.is_none().then_some(()))
        .await;
    let quotas: Value = serde_json::from_str(&cluster.shell("quorumline quota show --json")).unwrap();
    assert!(quotas["services"]["root"]["used"]["uncompacted_bytes"].as_u64() > Some(150_000), "{quotas}");

    cluster.shell("quorumline quota compaction --spare 1s");
    for _ in 0..20 {
        eventually("a put is taken", overwrite).await;
    }
    let past = client.query(Txn::new().then(ReadOp::new("s/a")), Some(first), Linearizable).await.unwrap();
    assert_eq!(values(&past.txn.unwrap().results[0].entries), ["first"]);
}
