//! Puts the lab's network between seven replicas. Clients and followers still reach each of them directly.

use std::time::{Duration, Instant};

use quorumline_client::{Append, Consistency};
use quorumline_lab::network::{Network, Port};
use quorumline_lab::scenario::Scenario;
use quorumline_lab::staffing::Staffing;

use crate::harness::Cluster;
use crate::site::Site;

/// Tests kill the first replicas. The last one's nearest majority is the last four, so that alone does not slow it.
const SITES: [&str; 7] = ["syd", "sin", "gru", "sjc", "fra", "lhr", "iad"];

/// The links are those of `weather`, without its faults. They work until the network is dropped.
pub fn spread(cluster: &Cluster) -> Network {
    assert_eq!(cluster.size(), SITES.len(), "only a test of seven replicas can run across regions");
    let layout = Scenario::parse(include_str!("../../../../scenarios/weather.toml")).unwrap().network;
    let network =
        Network::start(&layout, 1, Staffing { links: 2, relays: 1, ..Staffing::default() }).unwrap();
    let sites = SITES.map(|name| layout.site(name).unwrap());
    for (index, site) in sites.into_iter().enumerate() {
        cluster.configure(index, "listen", "peer", network.address(site, Port::Peer).to_string());
        for (other, far) in sites.into_iter().enumerate().filter(|(other, _)| *other != index) {
            let route = network.route(site, far, Port::Peer).to_string();
            cluster.configure(index, "routes", &format!("r{other}"), route);
        }
    }
    network
}

#[tokio::test(flavor = "multi_thread")]
async fn a_write_across_regions_takes_a_round_trip_to_a_majority() {
    let site = Site::placed(Cluster::found(SITES.len(), &["init"]), true).await;
    let (client, began) = (site.cluster.client_of(SITES.len() - 1), Instant::now());
    let position = client.append(Append::new().put("key", "value")).await.unwrap();
    // Its third nearest peer is so far away. No machine is too slow for this bound.
    assert!(began.elapsed() >= Duration::from_millis(90));
    let found = site.cluster.client_of(0).get("key", Consistency::Linearizable).await.unwrap();
    assert_eq!(found.entry.unwrap().position, position);
}
