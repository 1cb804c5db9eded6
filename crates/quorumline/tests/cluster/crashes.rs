//! Killing, pausing and restarting may cost time, never an acknowledged append.

use quorumline_client::{Append, Consistency};

use crate::harness::{Cluster, Load};

/// Kills a minority, checks that the rest go on, and brings it back.
async fn lose_and_regain(cluster: &mut Cluster, load: &Load, victims: &[usize]) {
    cluster.kill(victims);
    load.advance(300).await;
    victims.iter().for_each(|&victim| cluster.spawn(victim));
    for &victim in victims {
        cluster.until_ready(victim).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn any_three_of_seven_can_be_killed_under_load() {
    let mut cluster = Cluster::start(7).await;
    let load = Load::start(&cluster);
    load.advance(300).await;
    // Every pair dies together once, so the first two in the hedging order do, whoever they are.
    for first in 0..7 {
        lose_and_regain(&mut cluster, &load, &[0, 1, 3].map(|offset| (first + offset) % 7)).await;
    }
    load.finish().await.verify(&cluster).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn all_seven_can_be_killed_under_load_and_any_four_carry_on() {
    let mut cluster = Cluster::start(7).await;
    let load = Load::start(&cluster);
    for (first_back, later) in
        [([0, 1, 2, 3], [4, 5, 6]), ([3, 4, 5, 6], [0, 1, 2]), ([0, 2, 4, 6], [1, 3, 5])]
    {
        load.advance(500).await;
        cluster.kill(&[0, 1, 2, 3, 4, 5, 6]);
        first_back.into_iter().for_each(|index| cluster.spawn(index));
        load.advance(300).await;
        later.into_iter().for_each(|index| cluster.spawn(index));
    }
    load.finish().await.verify(&cluster).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rolling_restart_fails_no_append() {
    let mut cluster = Cluster::start_secure(5).await;
    let load = Load::start(&cluster);
    for index in 0..cluster.size() {
        load.advance(200).await;
        cluster.stop(index).await;
        cluster.spawn(index);
        cluster.until_ready(index).await;
    }
    load.finish().await.verify(&cluster).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn each_replica_can_be_paused_under_load() {
    let cluster = Cluster::start(3).await;
    let load = Load::start(&cluster);
    for index in 0..cluster.size() {
        cluster.pause(index);
        load.advance(300).await;
        cluster.resume(index);
    }
    load.finish().await.verify(&cluster).await;
}

async fn survives_crashes(cluster: Cluster) {
    let mut cluster = cluster.started().await;
    let load = Load::start(&cluster);
    load.advance(300).await;
    lose_and_regain(&mut cluster, &load, &[0, 1]).await;
    lose_and_regain(&mut cluster, &load, &[2, 3]).await;
    load.finish().await.verify(&cluster).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn every_delay_may_be_zero() {
    let delays = ["slot_spacing_ms", "hedging_delay_ms", "start_grace_ms"];
    let founded = Cluster::found(5, &["init", "--open"]);
    survives_crashes(delays.into_iter().fold(founded, |cluster, delay| cluster.with("consensus", delay, 0)))
        .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn every_replica_may_propose_in_every_slot() {
    survives_crashes(Cluster::found(7, &["init", "--open"]).with("consensus", "mode", "symmetric")).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cluster_of_one_keeps_what_it_acknowledged() {
    let mut cluster = Cluster::start(1).await;
    let client = cluster.client();
    for round in 1..=3 {
        assert_eq!(client.append(Append::new().put("key", round.to_string())).await.unwrap(), round);
        cluster.kill(&[0]);
        cluster.spawn(0);
        let found = client.get("key", Consistency::Linearizable).await.unwrap();
        assert_eq!(found.entry.unwrap().value, round.to_string());
    }
}
