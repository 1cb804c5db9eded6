//! What a starting replica makes of a peer that contradicts it, while a majority that knows no better supports it.

use super::handshake::{replica, talk, written_by};
use super::*;
use crate::message::{Answer, Finding, Hello};

/// Gives `to` a hello from member `from`, whose log is the same, with this finding.
fn answer(to: &mut Agreement, from: u32, is_verified: bool, finding: Finding) {
    let (_, ours) = to.take_hellos().pop().expect("it is unverified");
    let Ok(Message::Hello(ours)) = Message::decode(&ours) else { panic!("it is no hello") };
    let answer = Some(Answer { process: ours.process, finding, has_diverged: finding.differs });
    let (number, hello) = (to.now.as_millis() as u64 + 1, replica(from, written_by([])).hello());
    to.handle_hello(MemberId(from), &Hello { number, is_verified, answer, answered: ours.number, ..hello });
}

/// Member 0 after `wait`, while member 4 has differed from it and the others have had these findings.
fn suspect(is_objector_verified: bool, findings: &[Finding], wait: Duration) -> Agreement {
    let mut suspect = replica(0, written_by([]));
    answer(&mut suspect, 4, is_objector_verified, Finding { differs: true, ..COMPARED });
    (1..).zip(findings).for_each(|(from, finding)| answer(&mut suspect, from, true, *finding));
    suspect.review_peers();
    suspect.now += wait;
    suspect.review_peers();
    suspect
}

const COMPARED: Finding =
    Finding { differs: false, is_compared: true, supports: false, is_spare: false, is_unknown: false };

#[test]
fn a_verified_peer_that_differs_gets_time_to_tell_our_supporters_but_cannot_keep_a_majority_from_starting() {
    let support = [Finding { supports: true, ..COMPARED }; 2];
    assert_eq!([1_000, 2_000].map(|wait| suspect(true, &support, ms(wait)).is_verified()), [false, true]);
    // If a copy's disk could hold the majority back too, it would be verified second-hand before they could stop it.
    assert!(suspect(false, &support, ms(0)).is_verified());
}

#[test]
fn one_peer_that_differs_cannot_keep_an_old_disk_from_joining_a_majority_that_has_checked_its_log() {
    let mut old = suspect(true, &[], ms(200));
    old.note_old_disk();
    old.review_peers();
    old.now += ms(1_000);
    (1..4).for_each(|from| answer(&mut old, from, true, Finding { is_spare: true, ..COMPARED }));
    old.check_identity();
    assert!(old.doubt().is_none() && old.disk() != DiskId(0));
}

#[test]
fn a_witness_that_has_heard_the_old_disks_new_incarnation_still_keeps_it_from_voting() {
    let (old, mut witness) = (replica(0, written_by([])), replica(1, written_by([])));
    witness.hear_vote_counts([(DiskId(0), VoteCount::new(incarnation(0, 0), 0..9))]);
    witness.hear_vote_counts([(DiskId(0), old.own_vote_count().unwrap())]);
    let mut replicas = [old, witness];
    talk(&mut replicas);
    assert!(replicas[0].doubt().is_some() && replicas[0].diverged().next().is_none());
}

#[test]
fn a_disk_without_a_vote_is_verified_only_once_some_peer_has_checked_its_log() {
    for is_compared in [false, true] {
        let mut without_wal = Agreement::start(starting(written_by([]), 0, Vec::new()), NOW).unwrap();
        without_wal.review_peers();
        let support = Finding { supports: true, is_compared, ..COMPARED };
        (1..5).for_each(|from| answer(&mut without_wal, from, true, support));
        without_wal.review_peers();
        without_wal.now += ms(5_000);
        without_wal.review_peers();
        assert_eq!(without_wal.is_verified(), is_compared);
    }
}

/// The other voter has lost the slot that removed us in a crash, and cannot decide it again alone.
#[test]
fn a_removed_voter_is_verified_by_a_peer_that_is_behind_and_still_needs_it() {
    let before = Checkpoint::genesis(members(0..2));
    let removal =
        Checkpoint { slot: 1, era: Era::new(members(1..2).into(), 2, Vec::new()), ..before.clone() };
    let mut replicas = [replica(0, removal), replica(1, before)];
    (0..3).for_each(|_| talk(&mut replicas));
    assert!(replicas[0].is_verified() && replicas[1].is_voter());
}

#[test]
fn two_witnesses_to_an_old_disk_that_never_voted_again_do_not_take_each_other_for_a_copy() {
    let mut replicas = [1, 2, 3].map(|id| replica(id, written_by([])));
    for replica in &mut replicas {
        replica.hear_vote_counts([(DiskId(0), VoteCount::new(incarnation(0, 1), 0..9))]);
    }
    // Only one of them has heard of the old disk's new incarnation.
    replicas[0].vote_counts = VoteCounts::default();
    replicas[0].hear_vote_counts([(DiskId(0), VoteCount::new(incarnation(0, 1), 0..6))]);
    replicas[0].hear_vote_counts([(DiskId(0), VoteCount::new(incarnation(0, 2), 4..4))]);
    (0..5).for_each(|_| talk(&mut replicas));
    assert!(replicas.iter().all(|replica| replica.is_voter() && replica.diverged().next().is_none()));
}
