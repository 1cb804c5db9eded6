//! What the failure detector adds to a change of members.

use quorumline_replica::consensus::limits::OPEN_SLOTS_MAX;
use quorumline_replica::consensus::{ChangeRefused, ChangeTerms, MemberId, Settings};

use crate::cluster::Cluster;

fn remove(cluster: &mut Cluster, id: u32) -> Result<(), ChangeRefused> {
    remove_if_lost(cluster, id, false)
}

/// Asks replica 1 to remove a member. The last slot stands for the barrier that a server passes first.
fn remove_if_lost(cluster: &mut Cluster, id: u32, is_leaver_lost: bool) -> Result<(), ChangeRefused> {
    let terms = ChangeTerms { synced_after_slot: cluster.status(1).applied_slot, is_leaver_lost };
    let (now, replica) = (cluster.now, &mut cluster.node(1).replica);
    let mut members = replica.members().clone();
    members.list.retain(|member| member.id.0 != id);
    replica.change_members(now, members.version, members.list, terms)
}

#[test]
fn a_change_needs_a_majority_that_is_current_and_both_speaks_and_hears() {
    let remove_third = |spoil: fn(&mut Cluster)| {
        let mut cluster = Cluster::new(3, Settings::default());
        spoil(&mut cluster);
        cluster.run(1000);
        remove(&mut cluster, 3)
    };
    fn fall_behind(cluster: &mut Cluster, id: u32) {
        cluster.node(id).is_store_hung = true;
        cluster.write(3, OPEN_SLOTS_MAX + 100);
    }
    let refused = Err(ChangeRefused::NoLiveMajority { live: 1, needed: 2 });
    assert_eq!(remove_third(|_| {}), Ok(()));
    assert_eq!(remove_third(|cluster| cluster.isolate(2)), refused, "the peer is cut off");
    assert_eq!(remove_third(|cluster| cluster.deafen(2)), refused, "the peer is deaf");
    assert_eq!(remove_third(|cluster| fall_behind(cluster, 2)), refused, "the peer is behind");
    assert_eq!(remove_third(|cluster| fall_behind(cluster, 1)), refused, "we are behind");
    fn hang_store(cluster: &mut Cluster) {
        cluster.node(2).is_store_hung = true;
        cluster.write(3, 1);
    }
    assert_eq!(remove_third(hang_store), refused, "the peer still votes, but its store hangs");
}

#[test]
fn a_member_whose_log_is_needed_stays_while_any_member_hears_it() {
    let remove_last = |unheard_by: &[u32]| {
        let mut cluster = Cluster::new(4, Settings::default());
        [2, 3].into_iter().for_each(|id| cluster.node(id).is_whole = false);
        cluster.cut(&[4], unheard_by);
        cluster.run(3000);
        remove_if_lost(&mut cluster, 4, true)
    };
    let refused = Err(ChangeRefused::StillNeeded { id: MemberId(4) });
    assert_eq!([remove_last(&[2, 3]), remove_last(&[1, 3])], [refused.clone(), refused]);
    assert_eq!(remove_last(&[1, 2, 3]), Ok(()));
}

#[test]
fn a_new_disk_asks_for_its_vote_once_and_only_when_it_is_current() {
    let mut cluster =
        Cluster::new(3, Settings { history_bytes: 0, catch_up_bytes_min: 0, ..Settings::default() });
    let old = cluster.node(3).checkpoint.clone();
    cluster.isolate(3);
    cluster.write(1, 300);
    cluster.heal();
    cluster.start(3, old, Vec::new());
    cluster.run(6000);
    assert_eq!(cluster.take_sent(3, "changes members"), []);

    let (now, checkpoint) = (cluster.now, cluster.node(1).checkpoint.clone());
    cluster.node(3).replica.restore(now, checkpoint.clone());
    cluster.node(3).replica.handle_durable(checkpoint.slot());
    cluster.node(3).replica.handle_awaited_to(300);
    cluster.run(2000);
    assert_eq!(cluster.take_sent(3, "changes members"), [], "too few stores hold what its own has skipped");
    cluster.node(3).replica.handle_awaited_to(0);
    cluster.run_until(1000, |cluster| cluster.status(3).voting);
    let mut asked: Vec<_> =
        cluster.take_sent(3, "changes members").into_iter().map(|(_, line)| line).collect();
    asked.dedup();
    assert_eq!(asked.len(), 1, "{asked:?}");
}

#[test]
fn a_removal_does_not_count_on_a_peer_whose_wal_has_hung() {
    let mut cluster = Cluster::new(3, Settings::default());
    cluster.node(2).is_wal_hung = true;
    for _ in 0..30 {
        cluster.write(1, 1);
        cluster.run(1000);
    }
    cluster.append(1, "before", 1000);
    let removal = remove(&mut cluster, 3);
    cluster.run(3000);
    cluster.submit(1, "after");
    cluster.run(20_000);
    assert!(cluster.has_applied(1, "after"), "the removal has stopped the cluster: {removal:?}");
}

#[test]
fn a_wal_that_hung_while_idle_shows_after_one_barrier_and_counts_again_once_it_works() {
    for hung in [1, 2] {
        let mut cluster = Cluster::new(3, Settings::default());
        cluster.run(1000);
        cluster.node(hung).is_wal_hung = true;
        cluster.append(3, "barrier", 1000);
        cluster.run(20);
        for _ in 0..300 {
            assert_eq!(remove(&mut cluster, 3), Err(ChangeRefused::NoLiveMajority { live: 1, needed: 2 }));
            cluster.run(10);
        }
        cluster.node(hung).is_wal_hung = false;
        cluster.run(1000);
        assert_eq!(remove(&mut cluster, 3), Ok(()));
    }
}

/// Only replicas 1 and 4 hold the whole log, so without 4 one lost disk would lose some of it.
#[test]
fn a_member_whose_log_is_needed_stays_through_any_silence_until_it_is_called_lost() {
    let mut cluster = Cluster::new(4, Settings::default());
    [2, 3].into_iter().for_each(|id| cluster.node(id).is_whole = false);
    cluster.run(3000);
    let id = MemberId(4);
    assert_eq!(remove(&mut cluster, 4), Err(ChangeRefused::StillNeeded { id }));
    cluster.isolate(4);
    for silence_ms in [5000, 60_000] {
        cluster.run(silence_ms);
        assert_eq!(remove(&mut cluster, 4), Err(ChangeRefused::NeededButSilent { id }));
    }
    assert_eq!(remove_if_lost(&mut cluster, 4, true), Ok(()));
}

#[test]
fn a_silent_member_whose_log_is_not_needed_goes_without_the_operators_word() {
    let mut cluster = Cluster::new(4, Settings::default());
    cluster.node(2).is_whole = false;
    cluster.isolate(4);
    cluster.run(3000);
    assert_eq!(remove(&mut cluster, 4), Ok(()));
}

#[test]
fn a_change_is_durable_only_once_a_majority_of_those_that_stay_have_stored_it() {
    let mut cluster = Cluster::new(4, Settings::default());
    [2, 3].into_iter().for_each(|id| cluster.node(id).is_store_hung = true);
    cluster.run(1000);
    assert_eq!(remove(&mut cluster, 4), Ok(()));
    cluster.run(3000);
    assert_eq!(cluster.node(1).replica.members().list.len(), 3);
    assert!(!cluster.status(1).members_are_durable);
    cluster.node(2).is_store_hung = false;
    cluster.run_until(1000, |cluster| cluster.status(1).members_are_durable);
}
