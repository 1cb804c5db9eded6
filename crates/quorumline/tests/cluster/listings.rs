//! A listing whose pages come from different replicas.

use bytes::Bytes;
use quorumline_client::{Append, Consistency::Linearizable, Error};

use crate::harness::{Cluster, eventually};

#[tokio::test(flavor = "multi_thread")]
async fn a_listing_goes_on_at_another_replica_however_much_was_written_meanwhile() {
    let mut cluster =
        Cluster::found(3, &["init", "--open"]).with("storage", "retained_bytes", 1 << 20).started().await;
    let (first, second) = (cluster.client_of(0), cluster.client_of(1));
    for index in 0..20 {
        second.append(Append::new().put(format!("routes/{index}"), vec![0; 200_000])).await.unwrap();
    }
    let page = first.list_page("routes/", Bytes::new(), Linearizable).await.unwrap();
    assert!(!page.next_page.is_empty());
    eventually("the other replica has trimmed its log well beyond the listing", async || {
        second.append(Append::new().put("other", vec![0; 200_000])).await.unwrap();
        cluster.status(1).await.filter(|status| status.first_position > page.position + 20)
    })
    .await;
    cluster.kill(&[0]);
    let next = second.list_page("routes/", page.next_page, Linearizable).await;
    assert!(
        !matches!(next, Err(Error::PageExpired)),
        "only the first replica has kept the position"
    );
    assert_eq!(next.unwrap().position, page.position);
}
