//! Member 0's disk has forgotten votes, or may have. Members 1 and 2 know no better, and make a majority of five with it.

use super::handshake::{replica, talk, written_by};
use super::*;
use crate::standing::Doubt;

fn on_records(me: u32, checkpoint: Checkpoint, records: Vec<Bytes>) -> Agreement {
    let seed = [(10 * records.len() + me as usize) as u8; 32];
    let start = Start { me: MemberId(me), seed, ..starting(checkpoint, 0, records) };
    Agreement::start(start, NOW).unwrap()
}

fn copy(me: u32, checkpoint: Checkpoint) -> Agreement {
    let start = starting(checkpoint, 0, vec![genesis_record(DiskId(me.into()))]);
    let start = Start { me: MemberId(me), seed: [20 + me as u8; 32], disk: DiskState::Moved, ..start };
    Agreement::start(start, NOW).unwrap()
}

/// Member 4, which remembers nine votes of disk 0.
fn witness(mut witness: Agreement) -> Agreement {
    witness.hear_vote_counts([(DiskId(0), VoteCount::new(incarnation(0, 0), 0..9))]);
    witness
}

/// These replicas, after ten seconds together with fresh founders.
fn beside(mut replicas: Vec<Agreement>, founders: &[u32]) -> Vec<Agreement> {
    replicas.extend(founders.iter().map(|id| replica(*id, written_by([]))));
    (0..10).for_each(|_| talk(&mut replicas));
    replicas
}

/// Member 0 sends member 4 a hello, and takes its answer.
fn answered_by(agreement: &mut Agreement, mut peer: Agreement) {
    peer.play(|_| {});
    peer.handle_message(NOW, MemberId(0), &agreement.take_hellos().pop().unwrap().1).unwrap();
    agreement.handle_message(NOW, MemberId(4), &peer.take_hellos()[0].1).unwrap();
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

/// Had they given up their IDs, nobody could vouch for them any more.
#[test]
fn a_majority_that_is_moved_quickly_does_not_take_its_own_last_statuses_for_a_working_one() {
    let mut replicas = beside(Vec::new(), &[0, 1, 2, 3, 4]);
    replicas.splice(..3, (0..3).map(|id| copy(id, written_by([]))));
    assert!(beside(replicas, &[])[..3].iter().all(is_waiting));
}

#[test]
fn a_copy_whose_log_nobody_can_check_gives_it_up_but_not_before_a_majority_works_without_it() {
    let log = |slots| written_by((1..=slots).map(|generation| incarnation(4, generation)));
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
    answered_by(&mut old, witness(replica(4, written_by([]))));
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
        old.note_old_disk();
        old.take_new_disk_id(0);
        let restarted = on_records(0, written_by([]), old.sync());
        assert!(restarted.doubt().is_none() && restarted.identity.disk() != DiskId(0));
    }
}

#[test]
fn a_copy_or_another_log_cannot_put_an_honest_disk_in_doubt() {
    let log = |nonce| written_by([Incarnation { nonce, ..incarnation(3, 1) }]);
    for accuser in [copy(4, log(0)), replica(4, log(1))] {
        let mut honest = replica(0, log(0));
        answered_by(&mut honest, witness(accuser));
        assert_eq!(honest.doubt(), None);
    }
}

/// The anchor has shown it, so no witness and no grace is needed. Moving it to another host does not clear it.
#[test]
fn a_snapshot_that_meets_no_witness_does_not_vote() {
    let mut wal = Vec::new();
    for state in [DiskState::Old, DiskState::Proven, DiskState::Moved] {
        let mut old = super::reboots::boot(0, 5, &wal, state, Duration::ZERO).agreement;
        wal.extend(old.sync());
        let mut survey = crate::Survey::new(None);
        wal.iter().for_each(|record| drop(survey.read(record)));
        assert_eq!(survey.doubt, Some(Doubt::Old));
        assert!(beside(vec![old], &[1, 2]).iter().all(is_waiting));
    }
}

#[test]
fn the_doubts_and_the_vouches_that_the_last_release_wrote_still_count() {
    // A copy, an accusation, an operator's word, and one move that has been spent.
    let records = [&[4, 6, 1, 0][..], &[4, 6, 1, 1], &[4, 7], &[4, 8, 1, 0]].map(Bytes::from_static);
    for (count, doubt) in (1..).zip([Some(Doubt::Moved), Some(Doubt::Old), None, None]) {
        let upgraded = super::reboots::boot(0, 5, &records[..count], DiskState::Rebooted, GRACE).agreement;
        assert_eq!((upgraded.doubt(), upgraded.moves_vouched()), (doubt, 0));
    }
}
