//! Member 0's disk has forgotten votes, or may have. Members 1 and 2 know no better, and make a majority of five with it.

use super::handshake::{exchange_over, replica, talk, written_by};
use super::*;
use crate::identity::Doubt;
use crate::wal::{doubt_record, vouch_record};

fn on_records(me: u32, checkpoint: Checkpoint, records: Vec<Bytes>) -> Agreement {
    let seed = [(10 * records.len() + me as usize) as u8; 32];
    let start = Start { me: MemberId(me), seed, ..starting(checkpoint, 0, records) };
    Agreement::start(start, NOW).unwrap()
}

fn copy(me: u32, checkpoint: Checkpoint) -> Agreement {
    on_records(me, checkpoint, vec![genesis_record(DiskId(me.into())), doubt_record(Some(Doubt::Copied))])
}

/// Member 4, which remembers nine votes of disk 0.
fn witness(mut witness: Agreement) -> Agreement {
    witness.hear_vote_counts([(DiskId(0), VoteCount::new(run(0, 0), 0..9))]);
    witness
}

/// These replicas, after ten seconds together with fresh founders.
fn beside(mut replicas: Vec<Agreement>, founders: &[u32]) -> Vec<Agreement> {
    replicas.extend(founders.iter().map(|id| replica(*id, written_by([]))));
    (0..10).for_each(|_| talk(&mut replicas));
    replicas
}

fn is_waiting(agreement: &Agreement) -> bool {
    let is_untouched =
        agreement.identity.disk() == DiskId(agreement.me().0.into()) && !agreement.is_unprovable();
    is_untouched && !agreement.is_verified() && !agreement.may_vote()
}

#[test]
fn a_copy_completes_no_majority_and_gives_up_its_id_only_once_one_works_without_it() {
    let replicas = beside(vec![copy(0, written_by([]))], &[1, 2]);
    assert!(replicas.iter().all(is_waiting));
    let replicas = beside(replicas, &[3]);
    assert!(replicas[0].lacks_vote() && replicas[0].is_verified() && replicas[0].doubt().is_none());
}

#[test]
fn a_majority_of_copies_waits_until_an_operator_vouches() {
    let mut replicas = beside((0..3).map(|id| copy(id, written_by([]))).collect(), &[3, 4]);
    assert!(replicas.iter().all(is_waiting));
    let records = vec![genesis_record(DiskId(0)), doubt_record(Some(Doubt::Copied)), vouch_record()];
    replicas[0] = on_records(0, written_by([]), records);
    let replicas = beside(replicas, &[]);
    assert!(replicas[0].is_voter() && replicas[1].lacks_vote());
}

/// Had they given up their IDs, nobody could vouch for them any more.
#[test]
fn a_majority_that_is_moved_quickly_does_not_take_its_own_last_statuses_for_a_working_one() {
    let mut replicas = beside(Vec::new(), &[0, 1, 2, 3, 4]);
    replicas.splice(..3, (0..3).map(|id| copy(id, written_by([]))));
    assert!(beside(replicas, &[])[..3].iter().all(is_waiting));
}

#[test]
fn a_copy_whose_log_nobody_can_check_gives_it_up_but_not_before_a_majority_works_without_it() {
    let log = |slots| written_by((1..=slots).map(|generation| run(4, generation)));
    for is_majority_up in [false, true] {
        let mut replicas = beside((1..4).map(|id| replica(id, log(9))).collect(), &[]);
        replicas.truncate(if is_majority_up { 3 } else { 2 });
        replicas.insert(0, copy(0, log(5)));
        let copy = &beside(replicas, &[])[0];
        assert!(!copy.is_verified() && copy.is_unprovable() == is_majority_up);
    }
}

#[test]
fn the_word_of_a_witness_outlasts_its_silence_a_restart_and_the_trimming_of_the_wal() {
    let mut old = replica(0, written_by([]));
    old.handle_hello(MemberId(4), &witness(replica(4, written_by([]))).hello());
    let mut records = vec![genesis_record(DiskId(0))];
    records.extend(old.sync());
    old.trim_wal();
    let trimmed = old.sync();
    for old in [old, on_records(0, written_by([]), records), on_records(0, written_by([]), trimmed)] {
        let replicas = beside(vec![old], &[1, 2]);
        assert!(is_waiting(&replicas[0]));
        assert!(beside(replicas, &[3])[0].lacks_vote());
    }
}

#[test]
fn a_new_id_ends_the_doubt_on_the_disk_too() {
    for is_verified in [false, true] {
        let mut old = beside(Vec::new(), &[0, 1, 2][..if is_verified { 3 } else { 1 }]).remove(0);
        old.note_accusation();
        let forgot = VoteCount { forgot: true, ..VoteCount::new(run(0, 0), 0..9) };
        old.hear_vote_counts([(DiskId(0), forgot)]);
        old.check_identity();
        let restarted = on_records(0, written_by([]), old.sync());
        assert!(restarted.doubt().is_none() && restarted.identity.disk() != DiskId(0));
    }
}

#[test]
fn a_copy_or_another_log_cannot_put_an_honest_disk_in_doubt() {
    let log = |nonce| written_by([Run { nonce, ..run(3, 1) }]);
    for accuser in [copy(4, log(0)), replica(4, log(1))] {
        let mut honest = replica(0, log(0));
        honest.handle_hello(MemberId(4), &witness(accuser).hello());
        assert_eq!(honest.doubt(), None);
    }
}

fn vouched(me: u32) -> Agreement {
    on_records(me, written_by([]), vec![genesis_record(DiskId(me.into())), vouch_record()])
}

/// Restarts on what the trimming of its WAL leaves.
fn restarted(mut agreement: Agreement) -> Agreement {
    agreement.trim_wal();
    on_records(agreement.me().0, written_by([]), agreement.sync())
}

/// Members 0 and 1, restarted after they have run with member 3. An operator has vouched for member 3 alone.
fn moved() -> Vec<Agreement> {
    let mut replicas = beside(vec![vouched(3)], &[0, 1]);
    assert!(replicas.iter().all(Agreement::is_voter));
    replicas.drain(1..).map(restarted).collect()
}

#[test]
fn a_replica_that_missed_a_move_completes_no_majority_until_it_is_vouched_for_too() {
    let mut replicas = beside(moved(), &[2]);
    assert!(replicas[..2].iter().all(is_waiting) && !replicas[2].may_vote());
    assert!(replicas[2].has_missed_a_move());
    replicas[2] = vouched(2);
    assert!(beside(replicas, &[]).iter().all(Agreement::is_voter));
}

#[test]
fn a_replica_that_missed_a_move_learns_of_it_from_peers_that_have_started_without_it() {
    let mut replicas = moved();
    replicas.push(vouched(4));
    let mut replicas = beside(replicas, &[]);
    replicas.pop();
    let replicas = beside(replicas, &[2]);
    assert!(replicas.iter().all(Agreement::is_voter));
    assert!(beside(replicas.into_iter().map(restarted).collect(), &[]).iter().all(Agreement::is_voter));
}

#[test]
fn an_operators_word_lets_a_disk_start_with_any_peers_only_once() {
    let mut replicas = beside((0..3).map(vouched).collect(), &[]);
    replicas.truncate(2);
    let replicas = beside(replicas.into_iter().map(restarted).collect(), &[3]);
    assert!(!replicas.iter().any(Agreement::may_vote));
}

/// Members 0 and 1, restarted after they have run on copied folders with member 2. Member 4 has been away since the copy.
fn all_vouched_for() -> Vec<Agreement> {
    let mut replicas = beside((0..3).map(vouched).collect(), &[]);
    replicas.truncate(2);
    replicas.into_iter().map(restarted).collect()
}

/// Member 3 is a folder of staging that was vouched for with the rest, and never started.
#[test]
fn a_vouched_folder_that_never_ran_does_not_join_staging_to_a_replica_that_was_away() {
    let mut replicas = all_vouched_for();
    replicas[1] = vouched(3);
    let mut replicas = beside(replicas, &[4]);
    assert!(!replicas.iter().any(Agreement::is_verified) && replicas[2].has_missed_a_move());
    replicas[2] = vouched(4);
    assert!(beside(replicas, &[]).iter().all(Agreement::is_voter));
}

/// Of seven, a chain: staging's volume, two folders that never ran, and a replica that was away. The volume starts last, and
/// its neighbour's next hellos are slow.
#[test]
fn nor_does_a_hello_that_a_second_such_folder_sent_before_it_heard_of_staging() {
    let start = |me: u32, records: Vec<Bytes>| on_records(me, Checkpoint::genesis(members(0..7)), records);
    let founded = |me: u32| vec![genesis_record(DiskId(me.into()))];
    let vouched = |me| start(me, [founded(me), vec![vouch_record()]].concat());
    let mut staging = beside([0, 4, 5, 6].map(vouched).into(), &[]).remove(0);
    staging.trim_wal();
    let mut replicas = [start(0, staging.sync()), vouched(1), vouched(2), start(3, founded(3))];
    let is_chained = |from: u32, to| from.abs_diff(to) == 1;
    exchange_over(&mut replicas, 60, |from, to| is_chained(from, to) && from.min(to) > 0);
    exchange_over(&mut replicas, 20, |from, to| is_chained(from, to) && (from, to) != (1, 2));
    exchange_over(&mut replicas, 100, is_chained);
    assert!(!replicas.iter().any(Agreement::is_verified));
    replicas[3] = vouched(3);
    exchange_over(&mut replicas, 200, is_chained);
    assert!(replicas.iter().all(Agreement::is_verified));
}

/// If the copy was a staging cluster and the original went on, these three hold the same bytes and hear the same messages.
/// There they must not commit.
#[test]
#[should_panic(expected = "known issue: a connected majority waits for an operator")]
fn a_replica_that_was_away_during_a_move_completes_a_majority() {
    let replicas = beside(all_vouched_for(), &[4]);
    assert!(
        replicas.iter().all(Agreement::is_voter),
        "known issue: a connected majority waits for an operator"
    );
}

#[test]
fn a_majority_that_missed_a_move_takes_the_moved_disks_back() {
    assert!(beside(moved(), &[2, 3, 4]).iter().all(Agreement::is_voter));
}

/// Members 1 and 2 hold the same bytes, and hear the same messages, as if member 0 had crashed before it voted and the
/// witnesses were dead. They must then commit.
#[test]
#[should_panic(expected = "known issue: a snapshot votes again")]
fn a_snapshot_that_meets_no_witness_does_not_vote() {
    let snapshot = vec![genesis_record(DiskId(0))];
    let mut voters = beside(vec![on_records(0, written_by([]), snapshot.clone())], &[3, 4]);
    let slot = voters[0].applied().next_slot();
    voters[0].hedge_in(slot);
    assert!(beside(voters, &[])[1].vote_counts.get(DiskId(0)).is_some_and(|count| count.votes.end > 0));
    let replicas = beside(vec![on_records(0, written_by([]), snapshot)], &[1, 2]);
    assert!(!replicas[0].is_voter(), "known issue: a snapshot votes again");
}

/// Member 2 has been away since the snapshots were taken. To it, members 0 and 1 are a cluster that has gone on without it.
#[test]
#[should_panic(expected = "known issue: staging's volumes vote")]
fn volumes_from_staging_make_no_majority_with_a_replica_that_was_away() {
    let log = |nonce| written_by([Run { nonce, ..run(3, 1) }]);
    let staging = [0, 1].map(|id| replica(id, log(1)));
    let replicas = beside(staging.into(), &[2]);
    let original = beside(vec![replica(3, log(0)), replica(4, log(0)), replica(0, log(1))], &[]);
    assert!(original[0].diverged().eq([MemberId(0)]));
    assert!(!replicas[0].is_voter(), "known issue: staging's volumes vote");
}
