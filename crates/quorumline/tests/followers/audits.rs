//! A follower of release 0.1.0 drops the fields that it does not know.

use std::sync::Arc;

use quorumline_api::log_client::LogClient;
use quorumline_api::{Code, SubscribeRequest};
use quorumline_client::{Keys, PutOp, ReadOp, Txn, Upstream};
use quorumline_disk::RealDisk;
use quorumline_store::{Limits, Store};

use super::*;

#[tokio::test]
async fn a_source_refuses_a_follower_that_would_drop_fields() {
    let cluster = Cluster::start(1).await;
    let mut log = LogClient::new(cluster.client().channel().await.unwrap());
    let old = SubscribeRequest { from: 1, prefixes: vec![String::new()], ..Default::default() };
    let refusal = quorumline_api::Error::from(log.subscribe(old.clone()).await.unwrap_err());
    assert!(refusal.code() == Code::Invalid && refusal.message.contains("upgrade it"), "{refusal:?}");
    log.subscribe(SubscribeRequest { snapshot_by_position: true, ..old }).await.unwrap();
}

/// Gives a stopped follower the whole log, as one of 0.1.0 would have kept it. Its note is one of 0.2.0.
async fn copy_without_metadata(cluster: &Cluster, follower: &Follower) {
    let page = cluster.client().read(Range::from(1), Linearizable).await.unwrap();
    let as_kept = |entry: &Entry| quorumline_state::Entry {
        position: entry.position,
        key: Some(entry.key.clone().into()).filter(|_| !entry.key.is_empty()),
        value: Some(entry.value.clone()).filter(|_| !entry.deleted),
        ..Default::default()
    };
    let upstream = Upstream::new(cluster.client_config()).unwrap();
    let epochs = upstream.barrier(".rights/", 0, None, None).await.unwrap().epochs;
    let epochs =
        Vec::from_iter(epochs.iter().map(|it| quorumline_state::Epoch { first: it.first, name: it.name }));
    let disk = Arc::new(RealDisk::lock(follower.folder.join("data")).unwrap());
    let store = Store::open(disk, Limits::new(1 << 20)).unwrap();
    let note = store.head().checkpoint;
    let note = note.slice_ref(note.strip_suffix(b"audited").unwrap_or(&note));
    store.extend(&epochs, &Vec::from_iter(page.entries.iter().map(as_kept)), page.position, note).unwrap();
    store.checkpoint().unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn followers_whose_entries_have_lost_their_metadata_mend_themselves_once() {
    let cluster = Cluster::start(1).await;
    let client = cluster.client();
    let mut hub = Follower::start(&cluster, "hub", &cluster.addresses(), &[]);
    hub.client().get("k", Linearizable).await.unwrap();
    hub.stop();
    client.append(Append::new().put("k", "1").put("other", "").put("k", "2")).await.unwrap();
    client.txn(Txn::new().then(PutOp::new(b"k\xff", ""))).await.unwrap();
    copy_without_metadata(&cluster, &hub).await;
    // A process that another test is just starting has inherited our lock on the folder.
    harness::succeed(std::process::Command::new("flock").arg(hub.folder.join("data")).arg("true"));

    hub.spawn();
    let edge = Follower::start(&cluster, "edge", &hub.as_source(), &[]);
    let keys = async |client: Client| {
        let found = client.ranges(vec![ReadOp::new(Keys::prefix(""))], Linearizable).await.ok()?;
        Some((found.revision, found.txn?.results.remove(0).entries))
    };
    let truth = keys(client.clone()).await;
    for follower in [&hub, &edge] {
        eventually("it has the true keys", async || (keys(follower.client()).await == truth).then_some(()))
            .await;
    }

    hub.stop();
    hub.spawn();
    let later = put(&client, "later", "").await;
    assert_same(&client, &hub.client(), "", later).await;
    assert_eq!(hub.log().matches("installed the snapshot").count(), 1);
}
