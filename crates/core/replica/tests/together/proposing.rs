//! When slots are opened, hedged in and retried.

use quorumline_replica::consensus::{Mode, Settings};

use crate::cluster::Cluster;

fn five() -> (Cluster, [u32; 5]) {
    let cluster = Cluster::new(5, Settings::default());
    let order = cluster.order();
    (cluster, order)
}

fn equals() -> Cluster {
    Cluster::new(5, Settings { mode: Mode::Symmetric, ..Settings::default() })
}

fn votes(cluster: &Cluster, id: u32) -> u64 {
    cluster.status(id).votes.unwrap()
}

fn first_at(cluster: &Cluster, id: u32) -> Option<u32> {
    cluster.status(id).order.first().map(|first| first.0)
}

#[test]
fn a_command_costs_one_slot_and_one_vote_and_an_idle_cluster_none() {
    let (mut cluster, [.., last]) = five();
    let counts = |cluster: &Cluster| (cluster.status(last).applied_slot, votes(cluster, last));
    let (slots, votes) = counts(&cluster);
    cluster.append(last, "only", 100);
    cluster.run(10_000);
    assert_eq!(counts(&cluster), (slots + 1, votes + 1));
}

#[test]
fn equals_open_no_slot_once_the_commands_are_applied() {
    let mut cluster = equals();
    let before = cluster.status(1).applied_slot;
    (1..=5).for_each(|id| cluster.submit(id, "contended"));
    cluster.run(1000);
    let after = cluster.status(1).applied_slot;
    cluster.run(10_000);
    assert!(cluster.nodes[&1].log.len() == 6 && cluster.status(1).order.is_empty());
    assert!(cluster.status(1).applied_slot == after && after <= before + 5, "{before} to {after}");
}

#[test]
fn an_idle_first_opens_a_slot_to_change_the_order() {
    let (mut cluster, [first, second, ..]) = five();
    cluster.settings.mode = Mode::Symmetric;
    (1..=5).for_each(|id| cluster.restart(id));
    cluster.run_until(1500, |cluster| [first, second].map(|id| first_at(cluster, id)) == [None; 2]);
}

#[test]
fn with_nothing_to_do_only_a_first_that_most_miss_is_passed_over() {
    let (mut cluster, [first, .., last]) = five();
    cluster.take_sent(last, "");
    cluster.cut(&[first], &[last]);
    cluster.run(1500);
    assert_eq!(cluster.take_sent(last, "step 3, first none"), [], "it has hedged");

    let (mut cluster, [first, second, .., last]) = five();
    cluster.isolate(first);
    cluster.run_until(1500, |cluster| first_at(cluster, last) == Some(second));
}

#[test]
fn a_first_that_has_restarted_is_passed_over_though_it_never_fell_silent() {
    let (mut cluster, [first, second, ..]) = five();
    cluster.restart(first);
    cluster.run_until(200, |cluster| first_at(cluster, second) == Some(second));
}

#[test]
fn a_first_that_talks_but_cannot_hear_a_batch_is_passed_over() {
    let (mut cluster, [first, .., last]) = five();
    cluster.deafen(first);
    cluster.append(last, "unheard", 1000);
}

#[test]
fn a_cut_off_replica_goes_one_slot_at_a_time_and_its_lane_stops_growing() {
    let (mut cluster, [first, .., last]) = five();
    let before = votes(&cluster, last);
    cluster.isolate(last);
    cluster.run(200);
    cluster.take_sent(last, "");
    cluster.write(last, 150);
    assert!(!cluster.status(last).connected && votes(&cluster, last) == before + 1);
    let batches = cluster.take_sent(last, "batch").into_iter().filter(|(to, _)| *to == first);
    assert!(batches.count() <= 128);
    cluster.heal();
    cluster.run_until(1500, |cluster| cluster.nodes[&first].log.len() == 151);
}

#[test]
fn a_replica_is_connected_through_a_peer_that_hears_a_majority() {
    let (mut cluster, [first, second, third, fourth, last]) = five();
    cluster.cut(&[first, third, fourth], &[last]);
    cluster.append(last, "by a detour", 1000);
    cluster.run(300);
    assert!(cluster.status(last).connected);
    cluster.cut(&[second], &[last]);
    cluster.run_until(1000, |cluster| !cluster.status(last).connected);
}

/// A status tells only the decisions of openings, and a symmetric slot has none.
#[test]
fn a_missed_decision_is_asked_of_each_peer_that_has_it_until_one_answers() {
    for hears_us in 1..5 {
        let mut cluster = equals();
        cluster.isolate(5);
        cluster.append(1, "missed", 1000);
        cluster.run(100);
        cluster.heal();
        cluster.cut(&[5], &Vec::from_iter((1..5).filter(|id| *id != hears_us)));
        cluster.run_until(1500, |cluster| cluster.has_applied(5, "missed"));
    }
}

/// Hazard 11, as in `scenarios/deaf.toml`. At some moment in the slot, only replica 5 goes on hearing.
#[test]
fn a_majority_finds_again_the_decision_that_only_a_deaf_peer_knows() {
    let knows = |cluster: &Cluster, id| cluster.has_applied(id, "known to one");
    let mut cases = 0;
    for moment in (0..100).step_by(2) {
        let mut cluster = equals();
        cluster.submit(1, "known to one");
        cluster.run(moment);
        (1..5).for_each(|id| cluster.deafen(id));
        cluster.run(50);
        cases += usize::from((1..=5).filter(|id| knows(&cluster, *id)).eq([5]));
        cluster.heal();
        cluster.deafen(5);
        cluster.run_until(1500, |cluster| (1..5).all(|id| knows(cluster, id)));
    }
    assert!(cases > 0, "replica 5 was never alone in knowing the decision");
}

#[test]
fn symmetric_rounds_do_not_wait_for_a_deaf_voter() {
    let mut cluster = equals();
    cluster.deafen(5);
    // With work of its own it sends frequent heartbeats, and so is never suspected.
    cluster.submit(5, "never answered");
    cluster.run(2000);
    cluster.append(1, "prompt", 120);
}
