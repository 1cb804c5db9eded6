//! Hellos are read before a membership check has ended, so a removed member's key must not be enough to do harm with one.

use quorumline_version::ClusterVersion;

use super::*;
use crate::membership_check::MembershipCheck;
use crate::membership_view::MembershipView;
use crate::message::{Answer, Finding, Hello};
use crate::signed_views::text;
use crate::{DiskState, KeyId, Keyring, Members, RevokedKeys, SimulatedKeyring};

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
    send_hellos(&mut victim, senders, finding, vote_counts);
    victim
}

fn send_hellos(
    victim: &mut Agreement,
    senders: &[u32],
    finding: Finding,
    vote_counts: &[(DiskId, VoteCount)],
) {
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
    after_hellos_with(&[1], disk, Finding::default(), &accusation()).doubt().is_some()
}

#[test]
fn one_peer_that_no_membership_check_has_confirmed_cannot_cost_a_proven_disk_its_vote() {
    assert!(!loses_its_vote_to_one_unconfirmed_accuser(DiskState::Proven));
}

/// Member 0 of five, which has rebooted at cluster version 4. These peers say that it has forgotten votes, each with a key
/// that is its ID.
fn accused_by(senders: &[u32]) -> Agreement {
    let mut victim = victim(5, DiskState::Rebooted);
    victim.handle_cluster_version(ClusterVersion::V4);
    senders.iter().for_each(|id| victim.handle_sending_key(MemberId(*id), KeyId((*id).into())));
    send_hellos(&mut victim, senders, Finding::default(), &accusation());
    victim
}

fn accusation() -> [(DiskId, VoteCount); 1] {
    [(DiskId(0), VoteCount::new(incarnation(0, 0), 0..9))]
}

/// For a second, these `peers` answer the victim's membership checks from this log, and the `thieves` repeat their accusation.
fn hear_from(victim: &mut Agreement, peers: &[u32], log: &Checkpoint, thieves: &[u32]) {
    for _ in 0..10 {
        let now = victim.now + ms(100);
        for &id in peers {
            let probe = encode(&Message::Probing(Default::default()));
            victim.handle_message(now, MemberId(id), &probe).unwrap();
        }
        for &id in thieves {
            let answer = Some(Answer { process: 0, finding: Finding::default(), has_diverged: false });
            let (number, vote_counts) = (now.as_millis() as u64, accusation().into());
            let hello = Hello { number, vote_counts, answer, is_in_doubt: false, ..victim.hello() };
            victim.handle_message(now, MemberId(id), &encode(&Message::Hello(hello.into()))).unwrap();
        }
        victim.tick(now, |_| {});
        for (to, call) in victim.take_membership_checks().into_iter().filter(|(to, _)| peers.contains(&to.0))
        {
            let Ok(Message::MembershipCheck(call)) = Message::decode(&call) else { panic!("it is a call") };
            let mut peer = MembershipCheck::new(to, [1; 32], Some(Arc::new(SimulatedKeyring(to))));
            peer.handle_message(now, MemberId(0), *call, log);
            for (_, answer) in peer.take_messages() {
                victim.handle_message(now, to, &encode(&Message::MembershipCheck(answer.into()))).unwrap();
            }
        }
    }
}

fn log_with(ids: impl IntoIterator<Item = u32>, revoked: &[KeyId]) -> Checkpoint {
    let log = Checkpoint::genesis(Members { version: 1, ..members(ids) });
    Checkpoint { revoked: RevokedKeys::latest(revoked), ..log }
}

/// The only witness of a restored machine's lost votes sends the same hellos, and must be believed until it is shut out.
#[test]
fn a_stolen_key_cannot_cost_a_rebooted_disk_its_vote() {
    for log in [log_with([0, 2, 3, 4], &[]), log_with(0..5, &[KeyId(1)])] {
        let mut victim = accused_by(&[1]);
        assert!(victim.doubt().is_some());
        hear_from(&mut victim, &[2, 3], &log, &[1]);
        assert_eq!(victim.doubt(), None);
    }
}

#[test]
fn a_doubt_stays_if_its_accuser_is_a_member_or_has_a_second_or_only_an_unconfirmed_peer_objects() {
    let (without_it, with_it) = (log_with([0, 2, 3, 4], &[]), log_with(0..5, &[KeyId(9)]));
    for (accusers, peers, log) in
        [(&[1][..], &[2, 3][..], &with_it), (&[1, 4], &[2, 3], &without_it), (&[1], &[2], &without_it)]
    {
        let mut victim = accused_by(accusers);
        hear_from(&mut victim, peers, log, &[]);
        assert!(victim.doubt().is_some(), "accused by {accusers:?}, and {peers:?} answer");
    }
}

#[test]
fn an_accusation_outlasts_a_restart_and_can_end_after_it_unless_the_disk_has_moved() {
    let mut wal = vec![genesis_record(DiskId(0))];
    wal.extend(accused_by(&[1]).poll_write().unwrap().records);
    for (disk, ends) in [(DiskState::Proven, true), (DiskState::Moved, false)] {
        let start = starting(Checkpoint::genesis(members(0..5)), 0, wal.clone());
        let start = Start { keyring: Some(Arc::new(SimulatedKeyring(MemberId(0)))), disk, ..start };
        let mut victim = Agreement::start(start, NOW).unwrap();
        assert!(victim.doubt().is_some());
        hear_from(&mut victim, &[2, 3], &log_with([0, 2, 3, 4], &[]), &[]);
        assert_eq!(victim.doubt().is_none(), ends);
    }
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

/// The log after a change to these members, which these voters have signed.
fn after_signed_change(ids: [u32; 4], signers: &[u32]) -> Checkpoint {
    let mut log = Checkpoint { last_id: MemberId(4), ..log_with(ids, &[]) };
    let view = MembershipView::of(&log);
    let sign = |id: &u32| (MemberId(*id), SimulatedKeyring(MemberId(*id)).sign(&text(&view)).unwrap().into());
    log.chain.push(view.clone(), signers.iter().map(sign).collect());
    log
}

#[test]
fn a_removed_replica_knows_so_once_any_restarted_peer_has_told_it() {
    let log = after_signed_change([1, 2, 3, 4], &[1, 2, 3]);
    let mut peer = Agreement::start(Start { me: MemberId(1), ..starting(log, 0, Vec::new()) }, NOW).unwrap();
    peer.handshakes.is_waived = true;
    peer.handle_cluster_version(ClusterVersion::V4);
    let mut notice = || {
        peer.receive(0, &Message::Probing(Default::default()));
        peer.take_messages().into_iter().find(|(to, _)| *to == MemberId(0)).unwrap().1.remove(0)
    };
    let heard = victim(5, DiskState::Proven).handle_message(NOW, MemberId(1), &notice());
    assert!(matches!(heard, Ok(Heard::Removed)));
    assert_eq!(notice(), encode(&Message::Removed), "the proof is not sent with every notice");
}

#[test]
fn a_notice_proves_nothing_without_a_majoritys_signatures_on_a_list_that_lacks_us() {
    for log in [after_signed_change([1, 2, 3, 4], &[1]), after_signed_change([0, 2, 3, 4], &[1, 2, 3])] {
        assert!(matches!(
            victim(5, DiskState::Proven).receive(1, &Message::RemovedBy(log.chain)),
            Heard::Ignored
        ));
    }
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
