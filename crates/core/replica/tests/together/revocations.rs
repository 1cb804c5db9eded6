//! What a replica that has missed a revocation sends to the key that the others have shut out.

use quorumline_replica::consensus::{KeyId, MemberId, RevokedKeys, Settings};

use crate::cluster::Cluster;

/// Has replica 2 revoke this key, and then take a command.
fn revoke(cluster: &mut Cluster, key: u64) {
    let replica = &mut cluster.node(2).replica;
    replica.revoke_keys(replica.members().version, RevokedKeys::latest(&[KeyId(key)]));
    cluster.append(2, "the revocation", 5000);
    assert!(!cluster.status(2).revoked_keys.is_empty());
}

/// Replica 1 is cut off. Meanwhile 2, 3 and 4 have revoked the key of 5, and closed their links to it.
fn after_a_missed_revocation() -> Cluster {
    let mut cluster = Cluster::with_keys(5);
    [1, 5].into_iter().for_each(|id| cluster.isolate(id));
    revoke(&mut cluster, 5);
    cluster.run(6000);
    cluster
}

/// Replica 1 keeps its link to 5, and loses those to 2, 3 and 4, which then revoke the key of 5.
fn after_a_revocation_missed_beside_the_thief() -> Cluster {
    let mut cluster = Cluster::with_keys(5);
    cluster.cut(&[2, 3, 4], &[1, 5]);
    cluster.cut(&[1, 5], &[2, 3, 4]);
    revoke(&mut cluster, 5);
    cluster
}

fn link_all_but_the_thief(cluster: &mut Cluster) {
    cluster.heal();
    cluster.cut(&[2, 3, 4], &[5]);
    cluster.cut(&[5], &[2, 3, 4]);
}

fn has_leaked(cluster: &mut Cluster) -> bool {
    cluster.node(5).wal.iter().any(|record| record.windows(10).any(|bytes| bytes == b"the secret"))
}

/// Links replica 1 to all peers, and has it take a command. Returns whether that reaches the WAL of 5 in this time.
fn leaks_within(cluster: &mut Cluster, milliseconds: u64) -> bool {
    link_all_but_the_thief(cluster);
    cluster.submit(1, "the secret");
    cluster.run(milliseconds);
    has_leaked(cluster)
}

#[test]
fn a_replica_that_restarts_beside_honest_peers_sends_a_revoked_key_nothing() {
    let mut cluster = after_a_missed_revocation();
    cluster.restart(1);
    assert!(!leaks_within(&mut cluster, 5000));
    assert!(cluster.has_applied(1, "the secret") && !cluster.has_applied(5, "the secret"));
}

#[test]
fn a_replica_whose_links_return_sends_a_revoked_key_nothing() {
    let mut cluster = after_a_missed_revocation();
    assert!(!leaks_within(&mut cluster, 5000));
    assert!(cluster.has_applied(1, "the secret") && !cluster.has_applied(5, "the secret"));
}

#[test]
fn a_replica_that_hears_only_an_honest_minority_sends_a_revoked_key_nothing() {
    let mut cluster = after_a_missed_revocation();
    cluster.nodes.retain(|id, _| ![3, 4].contains(id));
    cluster.restart(1);
    cluster.node(1).is_store_hung = true;
    assert!(!leaks_within(&mut cluster, 10_000));
    assert!(cluster.has_applied(2, "the revocation") && !cluster.has_applied(1, "the revocation"));
}

#[test]
fn a_peer_that_is_shut_out_gets_nothing_however_long_the_store_hangs() {
    let mut cluster = Cluster::with_keys(5);
    cluster.node(1).is_store_hung = true;
    link_all_but_the_thief(&mut cluster);
    revoke(&mut cluster, 5);
    for _ in 0..6 {
        assert!(!leaks_within(&mut cluster, 10_000));
    }
    assert!(cluster.has_applied(2, "the secret") && !cluster.has_applied(1, "the revocation"));
}

/// The first cut is too short for a new membership check.
#[test]
fn a_thief_that_was_confirmed_earlier_gets_nothing_once_an_honest_peer_has_spoken() {
    for cut_ms in [0, 6000] {
        let mut cluster = after_a_revocation_missed_beside_the_thief();
        cluster.run(cut_ms);
        link_all_but_the_thief(&mut cluster);
        cluster.run_until(1000, |it| !it.nodes[&1].replica.may_send_values_to(MemberId(5)));
        assert!(cluster.status(1).revoked_keys.is_empty(), "it did not wait for the slot");
        cluster.submit(2, "the secret");
        assert!(!leaks_within(&mut cluster, 5000));
    }
}

/// Replica 5 is honest, and has a new key. The holder of its old one has connected to replica 1, and sends nothing.
#[test]
fn no_value_goes_to_a_member_while_a_connection_in_its_name_has_a_key_that_a_peer_has_revoked() {
    let mut cluster = Cluster::with_keys(5);
    let may_send = |it: &Cluster| it.nodes[&1].replica.may_send_values_to(MemberId(5));
    let connect = |it: &mut Cluster, keys: &[u64]| {
        let now = it.now;
        it.node(1).replica.handle_keys(now, MemberId(5), keys.iter().copied().map(KeyId).collect())
    };
    assert!(!connect(&mut cluster, &[5]));
    cluster.run_until(100, may_send);
    cluster.isolate(1);
    revoke(&mut cluster, 50);
    assert!(connect(&mut cluster, &[5, 50]), "the link is to forget what it has taken");
    cluster.heal();
    for _ in 0..2500 {
        assert!(!may_send(&cluster));
        cluster.run(2);
    }
    connect(&mut cluster, &[5]);
    cluster.run_until(1000, may_send);
}

#[test]
fn the_hub_of_a_bare_majority_commits_soon_after_a_restart_although_no_peer_hears_another() {
    let mut cluster = after_a_missed_revocation();
    cluster.keys.insert(5, KeyId(55));
    cluster.nodes.retain(|id, _| ![3, 4].contains(id));
    cluster.heal();
    cluster.cut(&[2, 5], &[2, 5]);
    cluster.restart(1);
    cluster.append(1, "an honest 5 is needed for this", 4000);
}

#[test]
fn a_key_whose_revocation_is_taken_back_works_again() {
    let mut cluster = after_a_missed_revocation();
    let replica = &mut cluster.node(2).replica;
    replica.revoke_keys(replica.members().version, RevokedKeys::default());
    cluster.heal();
    cluster.append(5, "back again", 5000);
}

/// A limit: replica 1 gets the same messages as it would if nothing had been revoked, and the others were down.
#[test]
fn a_cut_off_replica_goes_on_believing_a_process_that_it_had_confirmed_before_the_revocation() {
    let mut cluster = after_a_revocation_missed_beside_the_thief();
    cluster.run(6000);
    cluster.take_sent(1, "");
    cluster.submit(1, "the secret");
    cluster.run(1000);
    assert!(cluster.take_sent(1, "batch").iter().any(|(to, _)| *to == 5));
}

/// A limit: the three are a majority, and see what they would if nothing had been revoked, and the others were down.
#[test]
fn replicas_that_have_missed_a_revocation_believe_the_key_if_they_are_a_majority_with_it() {
    let mut cluster = Cluster::with_keys(5);
    cluster.keys.insert(5, KeyId(55));
    [1, 4].into_iter().for_each(|id| cluster.isolate(id));
    let (old_disk, old_store) = (cluster.node(5).wal.clone(), cluster.node(5).checkpoint.clone());
    revoke(&mut cluster, 5);
    cluster.run(1000);
    assert_eq!(cluster.status(2).voters_behind, [1, 4].map(MemberId), "the operator is told");
    cluster.nodes.retain(|id, _| [1, 4].contains(id));
    cluster.keys.insert(5, KeyId(5));
    cluster.start(5, old_store, old_disk);
    cluster.run(4000);
    assert!(leaks_within(&mut cluster, 5000));
}

/// A limit until the raise: there a revocation is only an entry, and the membership check knows no keys.
#[test]
fn at_version_3_a_replica_that_has_missed_a_revocation_sends_values_until_its_store_has_applied_it() {
    for restarts in [false, true] {
        let mut cluster = Cluster::new(5, Settings::default());
        [1, 5].into_iter().for_each(|id| cluster.isolate(id));
        cluster.append(2, "the revocation", 5000);
        cluster.run(6000);
        if restarts {
            cluster.restart(1);
        }
        link_all_but_the_thief(&mut cluster);
        cluster.submit(1, "the secret");
        for _ in 0..2500 {
            if cluster.has_applied(1, "the revocation") {
                cluster.isolate(5);
            }
            cluster.run(2);
        }
        assert!(cluster.has_applied(1, "the secret") && !cluster.has_applied(5, "the secret"));
        assert!(has_leaked(&mut cluster));
    }
}
