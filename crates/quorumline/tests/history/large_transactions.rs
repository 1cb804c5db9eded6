//! The largest transactions that the limits allow.

use super::*;

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "known issue: its entries fit no message")]
async fn a_transaction_of_4_mib_may_keep_as_much_again() {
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
    let answer = client.txn(txn(1_048_000)).await.map(drop);
    assert!(!matches!(answer, Err(Error::TooManyKeys { .. })), "known issue: its entries fit no message");
    answer.unwrap();
}
