//! The largest transactions that the limits allow.

use super::*;

#[tokio::test(flavor = "multi_thread")]
async fn a_transaction_whose_entries_fit_no_message_is_refused_and_writes_nothing() {
    let cluster = Cluster::start(1).await;
    let client = cluster.client();
    for number in 0..4 {
        put(&client, &format!("kept/{number}"), &"k".repeat(1_048_000)).await;
    }
    let txn = |bytes: usize| {
        (0..4).fold(Txn::new(), |txn, number| {
            txn.then(PutOp { keep_value: true, ..PutOp::new(format!("kept/{number}"), "") })
                .then(PutOp::new(format!("new/{number}"), "n".repeat(bytes)))
        })
    };
    client.txn(txn(1_030_000)).await.unwrap();
    let before = client.get("new/0", Linearizable).await.unwrap().position;
    let answer = client.txn(txn(1_048_000)).await.map(drop);
    assert!(matches!(answer, Err(Error::TooManyKeys { .. })), "{answer:?}");
    assert_eq!(client.get("new/0", Linearizable).await.unwrap().position, before);
}
