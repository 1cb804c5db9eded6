//! A follower shows all of a request or none of it.

use super::harness::{Flow, Proxy};
use super::*;

const KEYS: usize = 4;
const VALUE_BYTES: usize = 300_000;

/// Gives every key the same version in one request, which also has a write that no follower keeps.
async fn rotate(client: &Client, version: u8, bytes: usize) {
    let value = || [vec![version], crate::harness::incompressible(bytes - 1)].concat();
    let writes = (0..KEYS).fold(Append::new(), |all, key| all.put(format!("a/{key}"), value()));
    client.append(writes.put("b", "")).await.unwrap();
}

async fn versions(client: Client, consistency: quorumline_client::Consistency) -> Vec<u8> {
    client.list("a/", consistency).await.unwrap().entries.iter().map(|entry| entry.value[0]).collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_follower_that_is_cut_off_within_a_batch_shows_none_of_it_and_passes_none_on() {
    let cluster = Cluster::start(1).await;
    rotate(&cluster.client(), 1, 1).await;
    let link = Proxy::to(cluster.address(0)).await;
    let mut near = Follower::start(&cluster, "near", std::slice::from_ref(&link.address), &["a/"]);
    let far = Follower::start(&cluster, "far", &near.as_source(), &["a/"]);
    assert_eq!(versions(far.client(), Linearizable).await, [1; KEYS]);

    link.set(Flow::AnswersFor(VALUE_BYTES * KEYS / 2));
    rotate(&cluster.client(), 2, VALUE_BYTES).await;
    near.until_status("it has lost its source", |status| status["staleness_ms"].as_u64() > Some(3000)).await;
    assert_eq!(versions(far.client(), Stale).await, [1; KEYS]);
    near.stop();
    link.set(Flow::Frozen);
    near.spawn();
    assert_eq!(versions(near.client(), Stale).await, [1; KEYS]);

    link.set(Flow::Both);
    assert_eq!(versions(far.client(), Linearizable).await, [2; KEYS]);
    assert_same(&cluster.client(), &far.client(), "a/", 1).await;
}
