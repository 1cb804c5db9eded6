//! Hellos are read before a membership check has ended, so a removed member's key must not be enough to do harm with one.

use super::*;
use crate::message::{Answer, Finding, Hello};
use crate::{DiskState, SimulatedKeyring};

fn victim(voters: u32, disk: DiskState) -> Agreement {
    let start = starting(Checkpoint::genesis(members(0..voters)), 0, vec![genesis_record(DiskId(0))]);
    let start = Start { keyring: Some(Arc::new(SimulatedKeyring(MemberId(0)))), disk, ..start };
    let mut victim = Agreement::start(start, NOW).unwrap();
    victim.play(|_| {});
    victim
}

/// Member 0 of five has just started. For 20 s these peers, which answer no membership check, tell it of this finding.
fn after_hellos(senders: &[u32], disk: DiskState, finding: Finding) -> Agreement {
    after_hellos_with(senders, disk, finding, &[])
}

/// The same, and they say that they remember these votes.
fn after_hellos_with(
    senders: &[u32],
    disk: DiskState,
    finding: Finding,
    vote_counts: &[(DiskId, VoteCount)],
) -> Agreement {
    let mut victim = victim(5, disk);
    let (_, sent) = victim.take_hellos().swap_remove(0);
    let Ok(Message::Hello(own)) = Message::decode(&sent) else { panic!("it is a hello") };
    let answer = Some(Answer { process: own.process, finding, has_diverged: finding.differs });
    for number in 1..=40 {
        for &sender in senders {
            let disk = DiskId(sender.into());
            let hello = Hello { is_proven: true, vote_counts: vote_counts.into(), ..*own.clone() };
            let hello = Hello { number, disk, answer, has_majority: true, is_in_doubt: false, ..hello };
            victim.receive(sender, &Message::Hello(hello.into()));
        }
        victim.tick(ms(500 * number), |_| {});
    }
    victim
}

#[test]
fn one_peer_that_no_membership_check_has_confirmed_cannot_stop_a_replica() {
    let finding = Finding { differs: true, ..Finding::default() };
    let stops = |senders| after_hellos(senders, DiskState::Proven, finding).fork().is_some();
    assert_eq!([&[1][..], &[1, 2]].map(stops), [false, true]);
}

#[test]
fn one_peer_that_no_membership_check_has_confirmed_cannot_make_a_replica_give_up_its_data() {
    let finding = Finding { is_spare: true, ..Finding::default() };
    let gives_up = |senders| after_hellos(senders, DiskState::Moved, finding).is_unprovable();
    assert_eq!([&[1][..], &[1, 2]].map(gives_up), [false, true]);
}

fn loses_its_vote_to_one_unconfirmed_accuser(disk: DiskState) -> bool {
    let accusation = [(DiskId(0), VoteCount::new(incarnation(0, 0), 0..9))];
    after_hellos_with(&[1], disk, Finding::default(), &accusation).doubt().is_some()
}

#[test]
fn one_peer_that_no_membership_check_has_confirmed_cannot_cost_a_proven_disk_its_vote() {
    assert!(!loses_its_vote_to_one_unconfirmed_accuser(DiskState::Proven));
}

/// The only witness of a restored machine's lost votes sends the same hellos, and must be believed.
#[test]
#[should_panic(expected = "known issue: a stolen key costs a rebooted disk its vote")]
fn a_stolen_key_cannot_cost_a_rebooted_disk_its_vote() {
    let is_lost = loses_its_vote_to_one_unconfirmed_accuser(DiskState::Rebooted);
    assert!(!is_lost, "known issue: a stolen key costs a rebooted disk its vote");
}

#[test]
fn a_replica_takes_itself_for_removed_only_on_the_word_of_peers_that_cannot_all_be_removed_themselves() {
    for (voters, needed) in [(2, 1), (3, 1), (5, 2), (7, 3)] {
        let mut victim = victim(voters, DiskState::Proven);
        for sender in 1..=needed {
            for _ in 0..3 {
                let is_believed = matches!(victim.receive(sender, &Message::Removed), Heard::Removed);
                assert_eq!(is_believed, sender == needed, "{sender} of {voters}");
            }
        }
    }
}

#[test]
#[should_panic(expected = "known issue: the notice is not believed")]
fn a_removed_replica_knows_so_once_any_restarted_peer_has_told_it() {
    let mut removed = victim(5, DiskState::Proven);
    let [first, second] =
        [1, 2].map(|peer| matches!(removed.receive(peer, &Message::Removed), Heard::Removed));
    assert!(second);
    assert!(first, "known issue: the notice is not believed");
}

/// Member 0 knows of members 0 to 4, of whom only 1 and 2 are left.
#[test]
fn a_disk_that_has_voted_gives_up_its_data_to_a_confirmed_majority_of_later_voters_that_do_not_know_it() {
    let gives_up = |senders: &[u32], voters: u64, is_confirmed| {
        let (agreement, mut handshakes) = (founder(5), crate::handshake::Handshakes::new(NOW, 7));
        let finding = Finding { is_unknown: true, ..Finding::default() };
        for &sender in senders {
            let answer = Some(Answer { process: 7, finding, has_diverged: false });
            let voters = [0, 1, 2, 5, 6, 7, 8].map(DiskId)[..voters as usize].into();
            let hello = Hello { disk: DiskId(sender.into()), answer, voters, ..agreement.hello() };
            handshakes.handle_hello(NOW, MemberId(sender), hello, Default::default());
        }
        handshakes.follow_membership_check(|_| is_confirmed);
        handshakes.is_unprovable(true, agreement.members())
    };
    assert!(gives_up(&[1, 2, 5], 5, true));
    assert!(!gives_up(&[1, 2, 5], 5, false) && !gives_up(&[1, 2, 5], 7, true));
    assert!(!gives_up(&[1, 2], 3, true), "they may be two disks from a copy of the cluster that has shrunk");
}

#[test]
fn a_disk_that_has_not_voted_under_its_new_id_gives_up_its_data_to_fewer_peers_than_its_majority() {
    use crate::wal::{Base, Record};
    let base = |votes| Base { disk: DiskId(77), generation: 2, votes, retired: LogPoint::default() };
    for (votes, gives_up) in [(9, true), (10, false)] {
        let records = [Record::FreshBase(base(9)), Record::Base(base(votes))].map(|it| encode(&it));
        let mut agreement = start(Checkpoint::genesis(members(0..5)), 0, records.into());
        agreement.handshakes = crate::handshake::Handshakes::new(NOW, 7);
        let finding = Finding { is_unknown: true, ..Finding::default() };
        for sender in [1, 2] {
            let answer = Some(Answer { process: 7, finding, has_diverged: false });
            let hello = Hello { disk: DiskId(sender.into()), answer, ..agreement.hello() };
            agreement.handshakes.handle_hello(NOW, MemberId(sender), hello, Default::default());
        }
        assert_eq!(agreement.is_unprovable(), gives_up);
    }
}

#[test]
fn a_new_id_is_known_not_to_have_voted_however_far_the_wal_is_trimmed() {
    let mut agreement = voter(5, &[]);
    agreement.hedge_in(agreement.applied().next_slot());
    agreement.take_new_disk_id(0);
    agreement.sync();
    agreement.trim_wal();
    let mut agreement = start(Checkpoint::genesis(members(0..5)), 99, agreement.sync());
    agreement.handshakes = crate::handshake::Handshakes::new(NOW, 7);
    let finding = Finding { is_unknown: true, ..Finding::default() };
    let answer = Some(Answer { process: 7, finding, has_diverged: false });
    let hello = Hello { disk: DiskId(1), answer, ..agreement.hello() };
    agreement.handshakes.handle_hello(NOW, MemberId(1), hello, Default::default());
    assert!(agreement.is_unprovable());
}
