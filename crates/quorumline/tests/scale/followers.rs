//! Followers of prefixes in two tiers: one hub for every 40 edges, and 100 watchers at each edge.

use std::time::Duration;

use nix::sys::signal::Signal;
use quorumline_client::Consistency;
use quorumline_follower_node::FOLLOWER_IDLE_DELAY;
use tokio::time::sleep;

use crate::audience::{Audience, VALUE_BYTES, prefix};
use crate::site::{Site, Usage, phase_time, size};

const HUB_EDGES: usize = 40;
const EDGE_WATCHERS: usize = 100;
const PREFIXES: usize = 20;

#[tokio::test(flavor = "multi_thread", worker_threads = 8)]
async fn watchers_behind_two_tiers_get_every_entry_while_hubs_and_a_replica_fail() {
    let (count, mut site) = (size(8), Site::start(3).await);
    let mut audience = Audience::new(site.client(), PREFIXES).await;
    let of_hubs =
        std::iter::repeat_n((site.cluster.addresses(), "crowd/".into()), count.div_ceil(HUB_EDGES).max(4));
    let mut hubs = site.followers("hub", of_hubs).await;
    let of_edge = |number| {
        (
            [number, number + 1].map(|hub: usize| hubs[hub % hubs.len()].address.clone()).into(),
            prefix(number % PREFIXES),
        )
    };
    let edges = site.followers("edge", (0..count).map(of_edge)).await;

    // They become idle, and the reads below then end that.
    sleep(FOLLOWER_IDLE_DELAY + Duration::from_secs(2) + phase_time()).await;
    let usage = || [&edges[0], &hubs[1]].map(|follower| Usage::of(follower.process_id()));
    let before = usage();
    site.phase("beside idle followers", sleep(phase_time())).await;
    let [edge, hub] = [0, 1].map(|it| usage()[it].describe(before[it], phase_time()));

    let connect = edges.iter().map(async |edge| {
        let client = edge.client();
        client.get(".rights/", Consistency::Linearizable).await.map(|_| edge.client_as("crowd")).unwrap()
    });
    for (number, client) in futures::future::join_all(connect).await.iter().enumerate() {
        (0..EDGE_WATCHERS).for_each(|_| audience.add(client, prefix(number % PREFIXES)));
    }
    audience.until_current().await;
    let mut publish = async |site: &Site, name| {
        let publishing =
            audience.publish(phase_time().as_secs() as usize, VALUE_BYTES, Duration::from_secs(1));
        format!("{} {name}", site.phase(name, publishing).await)
    };
    let mut delays = vec![publish(&site, "while all is well").await];
    hubs[0].kill();
    delays.push(publish(&site, "with a hub killed").await);
    hubs[2].signal(Signal::SIGSTOP);
    delays.push(publish(&site, "with another frozen").await);
    site.kill_first_replica().await;
    delays.push(publish(&site, "with a replica killed").await);
    site.report(&format!(
        "{count} followers, {} watchers: an idle edge takes {edge}, and a hub {hub}. Append to watcher, p99 (and longest): {}",
        count * EDGE_WATCHERS,
        delays.join(", ")
    ));
}
