//! The CLI, given a follower's address.

use super::*;
use crate::harness::{quorumline, refuse, succeed};

#[tokio::test(flavor = "multi_thread")]
async fn status_passes_over_a_follower_or_says_that_it_is_one() {
    let cluster = Cluster::start(1).await;
    let follower = Follower::start(&cluster, "edge", &cluster.addresses(), &[]);
    put(&follower.client(), "k", "v").await;
    refuse(&mut quorumline(["status", "-e", &follower.address]), "seems to be a follower");
    let both = format!("{},{}", follower.address, cluster.address(0));
    for _ in 0..10 {
        assert!(succeed(&mut quorumline(["status", "-e", &both])).starts_with("r0 of "));
    }
}
