//! Measures how much each attack slows an honest service that uses the same replica.
//!
//!     cargo bench -p quorumline --bench fairness

#![allow(dead_code, reason = "it shares its modules with the tests, which use more of them")]

#[path = "../tests/fairness/attacks.rs"]
mod attacks;
#[path = "../tests/harness/mod.rs"]
mod harness;
#[path = "../tests/followers/process.rs"]
mod process;
#[path = "../tests/fairness/site.rs"]
mod site;

use std::time::{Duration, Instant};

use quorumline_api::log_client::LogClient;
use quorumline_lab::network::{Network, Port};
use quorumline_lab::scenario::Scenario;
use tonic::transport::Channel;

use crate::attacks::Attack;
use crate::harness::Cluster;
use crate::site::{Site, get, peak_mib, put};

/// The median and p99 in milliseconds of a 1 KB append, and of a stale get, each made 100 times a second for 10 s.
async fn measure(honest: &LogClient<Channel>) -> String {
    let mut ticks = tokio::time::interval(Duration::from_millis(5));
    let mut calls = Vec::new();
    for is_append in [true, false].repeat(1000) {
        ticks.tick().await;
        let (mut honest, began) = (honest.clone(), Instant::now());
        calls.push(tokio::spawn(tokio::time::timeout(Duration::from_secs(10), async move {
            match is_append {
                true => honest.append(put("honest/k", 1000)).await.map(|_| began.elapsed()),
                false => honest.get(get(true)).await.map(|_| began.elapsed()),
            }
        })));
    }
    let mut waits_ms = [Vec::new(), Vec::new()];
    for (index, call) in calls.into_iter().enumerate() {
        let wait = call.await.unwrap().ok().and_then(Result::ok);
        waits_ms[index % 2].push(wait.map_or(f64::INFINITY, |wait| wait.as_secs_f64() * 1e3));
    }
    let [append, get] = waits_ms.map(|mut waits| {
        waits.sort_by(f64::total_cmp);
        format!("{:.1} / {:.1}", waits[waits.len() / 2], waits[waits.len() * 99 / 100])
    });
    format!("append {append}, get {get}")
}

async fn measure_each_attack(found: impl Fn() -> Cluster) {
    use Attack::*;
    for attack in
        [UnreadReflection, IdleStreams, BusyConnections, UnreachablePositions, PipelinedListings, ManyAppends]
    {
        let site = Site::of(found()).await;
        let [(_, address, process_id), _] = site.ports();
        let honest = LogClient::new(site.connect("honest", address).await);
        // The replicas first settle on an order of proposers that suits this load.
        measure(&honest).await;
        let usual = measure(&honest).await;
        let _attack = attack.start(site.cluster.dir(), address).await;
        let attacked = measure(&honest).await;
        println!("{attack:?}: usually {usual}; attacked {attacked}; peak {} MiB", peak_mib(process_id));
    }
}

#[tokio::main(flavor = "current_thread")]
async fn main() {
    println!("One replica:");
    measure_each_attack(|| Cluster::found(1, &["init"])).await;
    println!("Seven replicas in a wide area:");
    in_a_wide_area().await;
}

/// Seven replicas on the network of `scenarios/steady.toml`. The attacker and the honest service are at `iad`.
async fn in_a_wide_area() {
    let layout = Scenario::parse(include_str!("../../../scenarios/steady.toml")).unwrap().network;
    let (network, sites) = (Network::start(&layout, 1, Default::default()).unwrap(), 0..layout.sites.len());
    measure_each_attack(|| {
        let cluster = Cluster::found(sites.len(), &["init"]);
        for from in sites.clone() {
            cluster.configure(from, "listen", "peer", network.address(from, Port::Peer).to_string());
            for to in sites.clone().filter(|&to| to != from) {
                let route = network.route(from, to, Port::Peer).to_string();
                cluster.configure(from, "routes", &format!("r{to}"), route);
            }
        }
        cluster
    })
    .await;
}
