//! What a replica that has missed a revocation sends to the key that the others have shut out.

use quorumline_replica::consensus::Settings;

use crate::cluster::Cluster;

/// Replica 1 is cut off. Meanwhile 2, 3 and 4 have applied a command, and closed their links to 5.
fn after_a_missed_revocation() -> Cluster {
    let mut cluster = Cluster::new(5, Settings::default());
    [1, 5].into_iter().for_each(|id| cluster.isolate(id));
    cluster.append(2, "the revocation", 5000);
    cluster.run(6000);
    cluster
}

/// Links replica 1 to all peers, and has it take a command. Returns whether that reaches the WAL of 5 in this time.
fn leaks_within(cluster: &mut Cluster, milliseconds: u64) -> bool {
    cluster.heal();
    cluster.cut(&[2, 3, 4], &[5]);
    cluster.cut(&[5], &[2, 3, 4]);
    cluster.submit(1, "the secret");
    for _ in 0..milliseconds / 2 {
        if cluster.has_applied(1, "the revocation") {
            cluster.isolate(5);
        }
        cluster.run(2);
    }
    cluster.node(5).wal.iter().any(|record| record.windows(10).any(|bytes| bytes == b"the secret"))
}

#[test]
#[should_panic(expected = "known issue: batches leave before the wait begins")]
fn a_replica_that_restarts_beside_honest_peers_sends_a_revoked_key_nothing() {
    let mut cluster = after_a_missed_revocation();
    cluster.restart(1);
    let has_leaked = leaks_within(&mut cluster, 5000);
    assert!(cluster.has_applied(1, "the secret") && !cluster.has_applied(5, "the secret"));
    assert!(!has_leaked, "known issue: batches leave before the wait begins");
}

#[test]
#[should_panic(expected = "known issue: batches leave before the wait begins")]
fn a_replica_whose_links_return_sends_a_revoked_key_nothing() {
    let mut cluster = after_a_missed_revocation();
    let has_leaked = leaks_within(&mut cluster, 5000);
    assert!(cluster.has_applied(1, "the secret") && !cluster.has_applied(5, "the secret"));
    assert!(!has_leaked, "known issue: batches leave before the wait begins");
}

#[test]
#[should_panic(expected = "known issue: no wait begins")]
fn a_replica_that_hears_only_an_honest_minority_sends_a_revoked_key_nothing() {
    let mut cluster = after_a_missed_revocation();
    cluster.nodes.retain(|id, _| ![3, 4].contains(id));
    cluster.restart(1);
    // Replica 2 takes the signature of 5 here. A real one would not, and so would neither confirm 1 nor send it a slot.
    cluster.node(1).is_store_hung = true;
    let has_leaked = leaks_within(&mut cluster, 1500);
    assert!(cluster.has_applied(2, "the revocation") && !cluster.has_applied(1, "the revocation"));
    assert!(!has_leaked, "known issue: no wait begins");
}

#[test]
fn the_hub_of_a_bare_majority_commits_soon_after_a_restart_although_no_peer_hears_another() {
    let mut cluster = after_a_missed_revocation();
    cluster.nodes.retain(|id, _| ![3, 4].contains(id));
    cluster.heal();
    cluster.cut(&[2, 5], &[2, 5]);
    cluster.restart(1);
    cluster.append(1, "an honest 5 is needed for this", 4000);
}
