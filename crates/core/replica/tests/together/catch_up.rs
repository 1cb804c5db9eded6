//! When a store must copy a peer's state, and whose.

use quorumline_replica::consensus::limits::{BATCH_BYTES_MAX, LAG_SLOTS_MAX, OPEN_SLOTS_MAX};
use quorumline_replica::consensus::{Checkpoint, MemberId, Settings};

use crate::cluster::{Cluster, founders};

/// Replicas that keep no applied slot for a peer that has stopped keeping up.
fn forgetful(size: u32) -> Cluster {
    Cluster::new(size, Settings { history_bytes: 0, catch_up_bytes_min: 0, ..Settings::default() })
}

fn sources(cluster: &Cluster, id: u32) -> Option<Vec<u32>> {
    Some(cluster.nodes[&id].replica.behind()?.iter().map(|source| source.0).collect())
}

fn should_abandon(cluster: &Cluster, id: u32, asked: &[u32]) -> bool {
    cluster.nodes[&id].replica.should_abandon_catch_up(&Vec::from_iter(asked.iter().copied().map(MemberId)))
}

#[test]
fn the_store_takes_the_slots_at_hand_before_it_copies() {
    let mut cluster = forgetful(3);
    cluster.settings = Settings::default();
    cluster.restart(3);
    cluster.run(1000);
    cluster.node(3).is_store_hung = true;
    cluster.write(1, 1);
    cluster.run(100);
    cluster.isolate(3);
    cluster.write(1, 4 * LAG_SLOTS_MAX);
    // With one peer unheard it cannot know that a majority has synced those slots, and so keeps its own.
    cluster.heal();
    cluster.cut(&[2], &[3]);
    cluster.run(500);
    assert!(sources(&cluster, 3).is_none() && should_abandon(&cluster, 3, &[1, 2]));
    cluster.node(3).is_store_hung = false;
    cluster.run(10);
    assert!(sources(&cluster, 3) == Some(vec![1, 2]) && !should_abandon(&cluster, 3, &[1, 2]));
    // Its appends still complete, since its peers send it their outcomes.
    assert!(!cluster.status(3).current && cluster.status(3).expected_wait.is_some());
}

#[test]
fn it_copies_first_from_those_that_are_ahead_and_hear_it_and_last_from_any_member() {
    let mut cluster = forgetful(5);
    [1, 5].into_iter().for_each(|id| cluster.isolate(id));
    cluster.write(3, 4 * LAG_SLOTS_MAX);
    cluster.run(200);
    cluster.heal();
    cluster.isolate(1);
    cluster.cut(&[5], &[2]);
    cluster.run(1000);
    assert_eq!(sources(&cluster, 5).unwrap()[2..], [2, 1]);
    assert!(should_abandon(&cluster, 5, &[1]) && !should_abandon(&cluster, 5, &[2, 3, 4]));
}

/// Hazard 11, as in `scenarios/deaf-source.toml`.
#[test]
fn a_deaf_peer_that_still_has_the_next_slot_does_not_block_a_catch_up() {
    let mut cluster = forgetful(5);
    cluster.settings = Settings::default();
    [4, 5].into_iter().for_each(|id| cluster.restart(id));
    cluster.run(1000);
    cluster.isolate(5);
    cluster.write(1, 10);
    cluster.run(500);
    cluster.deafen(4);
    cluster.write(1, 4 * LAG_SLOTS_MAX);
    // It hears the deaf peer's claim before it hears the others.
    for unheard in [&[1, 2, 3][..], &[]] {
        cluster.heal();
        cluster.deafen(4);
        cluster.cut(unheard, &[5]);
        cluster.run(800);
    }
    assert_eq!(sources(&cluster, 5).unwrap().last(), Some(&4));
}

#[test]
fn an_empty_store_turns_from_the_peers_in_its_configuration_to_one_that_is_further() {
    let mut cluster = forgetful(5);
    cluster.isolate(1);
    cluster.write(2, 50);
    cluster.heal();
    cluster.cut(&[2, 3, 4], &[1, 5]);
    cluster.start(5, Checkpoint::unknown(founders([1, 5])), Vec::new());
    cluster.run(1000);
    assert!(sources(&cluster, 5) == Some(vec![1]) && !should_abandon(&cluster, 5, &[1]));

    cluster.heal();
    cluster.deafen(1);
    cluster.run(1000);
    let further = sources(&cluster, 5).unwrap();
    assert!(should_abandon(&cluster, 5, &[1]) && !should_abandon(&cluster, 5, &further));
    assert_eq!((further.len(), further.last()), (4, Some(&1)));
}

#[test]
fn an_empty_store_without_space_for_batches_asks_for_none() {
    let mut cluster = forgetful(3);
    cluster.start(3, Checkpoint::unknown(founders(1..=3)), Vec::new());
    cluster.write(1, 100);
    assert_eq!(cluster.take_sent(3, "wants ["), []);
}

#[test]
fn a_replica_is_current_unless_its_store_trails_by_more_than_the_pipeline() {
    let mut cluster = Cluster::new(3, Settings::default());
    cluster.node(3).is_store_hung = true;
    cluster.write(1, OPEN_SLOTS_MAX / 4);
    assert!(cluster.status(3).current);
    cluster.write(1, OPEN_SLOTS_MAX);
    assert!(!cluster.status(3).current && sources(&cluster, 3).is_none());
}

/// Replica 3 gets a few old slots from replica 2, which lags too, while replica 1 is far ahead and has dropped them.
#[test]
fn a_copy_outlasts_slots_from_a_peer_that_lags_but_does_not_keep_the_store_from_them_for_ever() {
    let mut cluster = forgetful(5);
    cluster.settings = Settings::default();
    cluster.restart(2);
    cluster.run(1000);
    cluster.isolate(3);
    cluster.write(1, 10);
    cluster.run(200);
    cluster.isolate(2);
    cluster.write(1, 4 * LAG_SLOTS_MAX);
    let link_3_to = |cluster: &mut Cluster, unheard: &[u32]| {
        cluster.heal();
        cluster.cut(&[1, 4, 5], &[2]);
        cluster.cut(unheard, &[3]);
    };
    link_3_to(&mut cluster, &[2, 4, 5]);
    cluster.run_until(5000, |cluster| sources(cluster, 3).is_some());
    let asked = sources(&cluster, 3).unwrap();
    // A store takes no slot while it copies.
    cluster.node(3).is_store_hung = true;
    link_3_to(&mut cluster, &[4, 5]);
    cluster.run_until(5000, |cluster| cluster.nodes[&3].replica.agreement().has_slot_for_store());
    cluster.run(9000);
    assert!(!should_abandon(&cluster, 3, &asked));
    cluster.run(2000);
    assert!(should_abandon(&cluster, 3, &asked));
}

/// The voter has all but the end of a large command when its owner dies, and hears nobody for long enough to drop that.
#[test]
fn a_bare_majority_commits_within_round_trips_although_a_purge_has_dropped_half_a_command() {
    let mut cluster = Cluster::new(3, Settings::default());
    let [first, owner, voter] = cluster.order();
    [owner, voter].into_iter().for_each(|id| cluster.deafen(id));
    let now = cluster.now;
    cluster.node(owner).replica.submit(now, 0, vec![0; 5 * BATCH_BYTES_MAX / 2].into()).unwrap();
    cluster.run(30);
    let agreement = cluster.nodes[&owner].replica.agreement();
    let lane = agreement.lanes().get(agreement.incarnation()).unwrap();
    let start = [0, 1].map(|index| lane.get(lane.applied_somewhere() + index).unwrap().message().clone());
    cluster.nodes.remove(&owner);
    let now = cluster.now;
    for batch in start {
        cluster.node(voter).replica.handle_message(now, MemberId(owner), batch).unwrap();
    }
    cluster.node(voter).replica.handle_purged();
    // After 3 s the membership check would add a wait of its own.
    cluster.run(2500);
    assert!(cluster.nodes[&voter].replica.agreement().lanes().given_up() > 0);
    cluster.heal();
    cluster.append(first, "after", 500);
    assert!(cluster.nodes[&first].log.iter().any(|command| command.len() > BATCH_BYTES_MAX));
}
