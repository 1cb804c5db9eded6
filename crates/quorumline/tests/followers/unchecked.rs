//! A follower whose log its source cannot check.

use std::sync::Arc;

use quorumline_disk::RealDisk;
use quorumline_state::{Entry, Epoch};
use quorumline_store::{Limits, Store};

use super::*;

/// Its entry is from before there were epochs, so nothing shows whose it is. The source is idle, at the same position.
#[tokio::test(flavor = "multi_thread")]
async fn a_follower_whose_log_has_no_name_is_replaced_and_not_added_to() {
    let cluster = Cluster::found(1, &["init", "--open"]).started().await;
    let mut follower = Follower::start(&cluster, "edge", &cluster.addresses(), &[]);
    follower.until_status("it is current", |status| status["obstacle"] == "").await;
    follower.stop();
    {
        let store = Store::open(
            Arc::new(RealDisk::lock(follower.folder.join("data")).unwrap()),
            Limits::new(1 << 30),
        )
        .unwrap();
        let (key, value) = (Some("stray".into()), Some("foreign".into()));
        let entry = Entry { position: 1, key, value, continued: false, fence: None, meta: None };
        store.extend(&[Epoch::START], &[entry], 1, store.head().checkpoint).unwrap();
        store.checkpoint().unwrap();
    }
    assert_eq!(put(&cluster.client(), "k", "original").await, 1);

    follower.spawn();
    let client = follower.client();
    let found = eventually("a read is answered", async || client.get("k", Linearizable).await.ok()).await;
    assert_eq!(found.entry.map(|entry| entry.value), Some("original".into()));
    assert_eq!(client.get("stray", Linearizable).await.unwrap().entry, None);
}
