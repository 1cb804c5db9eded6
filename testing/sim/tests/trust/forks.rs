//! Who stops when logs differ: the replica that disagrees with a majority, and nobody else.

use quorumline_replica::consensus::{Checkpoint, Malformed, MemberId, Mode};

use crate::cluster::Cluster;

/// Makes each victim apply a slot with its own command, in place of the one that the others decide.
fn fork(cluster: &mut Cluster, twin: impl Fn() -> Cluster, victims: &[(u32, &'static str)]) {
    for &(victim, command) in victims {
        cluster.nodes.iter_mut().for_each(|(id, node)| node.is_up = *id == victim);
        cluster.inject(2, victim, &twin().record(1, command));
        cluster.run(10);
        assert!(cluster.has_applied(victim, command));
    }
    cluster.nodes.iter_mut().for_each(|(id, node)| node.is_up = victims.iter().all(|victim| victim.0 != *id));
    cluster.append(1, "honest");
    cluster.nodes.values_mut().for_each(|node| node.is_up = true);
}

fn stopped(cluster: &Cluster) -> Vec<u32> {
    cluster.nodes.iter().filter(|(_, node)| node.replica.fork().is_some()).map(|(id, _)| *id).collect()
}

#[test]
fn only_the_forked_replica_stops_and_the_others_name_it() {
    let new = || Cluster::new(3, Mode::Symmetric);
    let mut cluster = new();
    fork(&mut cluster, new, &[(3, "forged")]);
    cluster.run(1000);
    assert_eq!(stopped(&cluster), [3]);
    assert_eq!([1, 2].map(|id| cluster.status(id).diverged), [[MemberId(3)], [MemberId(3)]]);
    cluster.append(2, "later");
}

#[test]
fn two_replicas_that_differ_commit_nothing_together_until_a_third_shows_which_is_wrong() {
    let new = || Cluster::new(3, Mode::Symmetric);
    let mut cluster = new();
    fork(&mut cluster, new, &[(3, "forged")]);
    cluster.node(2).is_up = false;
    cluster.run(1000);
    cluster.submit(1, "later");
    cluster.run(3000);
    assert!(stopped(&cluster).is_empty() && !cluster.has_applied(1, "later"));
    cluster.node(2).is_up = true;
    cluster.run(3000);
    assert!(stopped(&cluster) == [3] && cluster.has_applied(1, "later"));
}

#[test]
fn peers_that_also_disagree_with_each_other_stop_nobody() {
    let new = || Cluster::new(5, Mode::Symmetric);
    let mut cluster = new();
    fork(&mut cluster, new, &[(4, "forged"), (5, "other")]);
    // Replica 4 now differs from three of the five voters, but only two of those agree.
    cluster.node(3).is_up = false;
    cluster.run(1000);
    assert_eq!((cluster.status(4).diverged.len(), stopped(&cluster)), (3, vec![]));
    cluster.node(3).is_up = true;
    cluster.run(1000);
    assert_eq!(stopped(&cluster), [4, 5]);
}

#[test]
fn a_contradicting_message_is_reported_and_changes_nothing() {
    for mode in [Mode::Symmetric, Mode::Hedged] {
        let forged = Cluster::new(3, mode).record(2, "forged");
        let mut cluster = Cluster::new(3, mode);
        cluster.append(3, "honest");
        assert!(cluster.inject(3, 1, &forged).contains(&Malformed::Conflict), "{mode:?}");
        cluster.append(1, "later");
        assert!(stopped(&cluster).is_empty());
    }
}

#[test]
fn replicas_whose_checkpoints_have_no_checksum_agree_on_one() {
    // The first release wrote only the shortest prefix that decodes. The checksum is the next nine bytes.
    let cut_short = |checkpoint: &Checkpoint, more: usize| {
        let encoded = checkpoint.encode();
        let shortest = (0..).find(|length| Checkpoint::decode(&encoded[..*length]).is_ok()).unwrap();
        Checkpoint::decode(&encoded[..shortest + more]).unwrap()
    };
    let without_checksum = |checkpoint: &Checkpoint| cut_short(checkpoint, 0);
    let mut cluster = Cluster::new(5, Mode::Hedged);
    let mut checkpoints = Vec::new();
    for command in ["a", "b", "c", "d", "e"] {
        cluster.append(1, command);
        checkpoints.push(without_checksum(&cluster.node(1).checkpoint));
    }
    // Each stopped at another slot. Replica 1 goes on, with the checksum that reaches furthest back.
    for id in [4, 5] {
        let records = cluster.node(id).records.clone();
        cluster.start(id, checkpoints[id as usize - 2].clone(), records);
        cluster.run(3000);
    }
    cluster.append(1, "after the upgrade");
    // Each keeps the lineage that it began at its upgrade.
    let without_lineage = |id| cut_short(&cluster.nodes[&id].checkpoint, 9);
    assert!((2..=5).all(|id| without_lineage(id) == without_lineage(1)));
    assert_ne!(without_lineage(1), without_checksum(&cluster.nodes[&1].checkpoint));
    assert!((1..=5).all(|id| cluster.status(id).diverged.is_empty()));
}

#[test]
fn a_forked_replica_cannot_stall_the_others_by_claiming_batches_that_they_will_never_get() {
    let mut twin = Cluster::new(3, Mode::Hedged);
    twin.append(3, "forked");
    let mut cluster = Cluster::new(3, Mode::Hedged);
    cluster.node(3).is_up = false;
    ["a", "b", "c"].into_iter().for_each(|command| cluster.append(1, command));
    // Replica 3 starts from the twin's store, is heard once, before any checksum is compared, and stops.
    cluster.start(3, twin.node(3).checkpoint.clone(), Vec::new());
    cluster.run(2);
    cluster.nodes.remove(&3);
    cluster.run(100);
    cluster.append(1, "later");
}
