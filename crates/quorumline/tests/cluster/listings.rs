//! A listing whose pages come from different replicas.

use bytes::Bytes;
use quorumline_client::{
    Append, Client, Config, Consistency::Linearizable, Credentials, Error, Keys, ReadOp, Txn,
};

use crate::follower::Follower;
use crate::harness::{Cluster, eventually};

#[tokio::test(flavor = "multi_thread")]
async fn a_listing_outlasts_any_number_of_another_services_reads_with_a_limit() {
    let cluster = Cluster::found(1, &["init"]).with("storage", "retained_bytes", 1 << 20).started().await;
    cluster.shell("quorumline certify greedy --cluster . --out greedy");
    let credentials = Some(Credentials::load(cluster.dir().join("greedy")).unwrap());
    let (root, greedy) =
        (cluster.client(), Client::new(Config { credentials, ..cluster.client_config() }).unwrap());
    root.append(Append::new().put(".rights/greedy", "read routes/")).await.unwrap();
    for index in 0..40 {
        root.append(Append::new().put(format!("routes/{index}"), vec![0; 200_000])).await.unwrap();
    }
    for _ in 0..70 {
        let read = ReadOp { limit: 8, ..ReadOp::new(Keys::prefix("routes/")) };
        greedy.query(Txn::new().then(read), None, Linearizable).await.unwrap();
        root.append(Append::new().put("other", "")).await.unwrap();
    }
    let page = root.list_page("routes/", Bytes::new(), Linearizable).await.unwrap();
    eventually("the log is trimmed well beyond the listing", async || {
        root.append(Append::new().put("other", vec![0; 200_000])).await.unwrap();
        cluster.status(0).await.filter(|status| status.first_position > page.position + 20)
    })
    .await;
    assert_eq!(
        root.list_page("routes/", page.next_page, Linearizable).await.unwrap().position,
        page.position
    );
}

/// Each read asks the store up to three times: for a few entries, for the rest, and for its `next_key`.
#[tokio::test(flavor = "multi_thread")]
async fn a_listing_outlasts_four_shorter_reads_with_a_limit_while_the_store_grows() {
    const KEYS: u64 = 40;
    let cluster = Cluster::found(1, &["init"]).with("storage", "retained_bytes", 1 << 20).started().await;
    let client = cluster.client();
    let overwrite = async || {
        let put = |index| client.append(Append::new().put(format!("routes/{index}"), vec![0; 40_000]));
        futures::future::try_join_all((0..KEYS).map(put)).await.unwrap();
    };
    overwrite().await;
    let page = client.list_page("routes/", Bytes::new(), Linearizable).await.unwrap();
    for _ in 0..4 {
        overwrite().await;
        let read = ReadOp { limit: 17, ..ReadOp::new(Keys::prefix("routes/")) };
        client.query(Txn::new().then(read), None, Linearizable).await.unwrap();
    }
    eventually("the log is trimmed well beyond the reads", async || {
        overwrite().await;
        cluster.status(0).await.filter(|status| status.first_position > page.position + 10 * KEYS)
    })
    .await;
    let next = client.list_page("routes/", page.next_page, Linearizable).await;
    assert_eq!(next.unwrap().position, page.position);
}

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
    assert!(!matches!(next, Err(Error::PageExpired)), "only the first replica has kept the position");
    assert_eq!(next.unwrap().position, page.position);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_listing_that_began_at_a_follower_expires_at_a_replica_that_has_trimmed_its_position() {
    let cluster =
        Cluster::found(1, &["init", "--open"]).with("storage", "retained_bytes", 1 << 20).started().await;
    let (follower, replica) =
        (Follower::start(&cluster, "far", &[cluster.address(0).into()], &[]), cluster.client());
    for index in 0..20 {
        replica.append(Append::new().put(format!("routes/{index}"), vec![0; 200_000])).await.unwrap();
    }
    let first_page = async || follower.client().list_page("routes/", Bytes::new(), Linearizable).await.ok();
    let page = eventually("the follower gives a page", first_page).await;
    assert!(!page.next_page.is_empty());
    let next = eventually("the replica has trimmed its log well beyond the listing", async || {
        replica.append(Append::new().put("other", vec![0; 200_000])).await.unwrap();
        cluster.status(0).await.filter(|status| status.first_position > page.position + 20)?;
        Some(replica.list_page("routes/", page.next_page.clone(), Linearizable).await)
    })
    .await;
    assert!(matches!(next, Err(Error::PageExpired)), "{:?}", next.map(|page| page.position));
}
