//! Changes of members, and which stores hold the retained log.

use super::*;
use crate::limits::STATUS_LIFETIME;
use crate::members::{Change, ChangeRefused, ChangeTerms};
use crate::message::Coverage;

const LOST: ChangeTerms = ChangeTerms { synced_after_slot: 0, is_leaver_lost: true };
const EVERYONE: [MemberId; 5] = [MemberId(0), MemberId(1), MemberId(2), MemberId(3), MemberId(4)];

fn report(agreement: &mut Agreement, member: u32, whole_to: u64, is_whole: bool) {
    let coverage = Coverage { whole_to, is_whole };
    agreement.receive(member, &Message::Report(Report { coverage, ..Report::default() }));
    agreement.hear(status(member, 0));
}

fn says_it_is_whole(agreement: &mut Agreement) -> bool {
    agreement.now += ms(100);
    let is_whole = |message: &Bytes| match Message::decode(message) {
        Ok(Message::Report(report)) => Some(report.coverage.is_whole),
        _ => None,
    };
    agreement.take_messages()[0].1.iter().find_map(is_whole).unwrap()
}

#[test]
fn the_log_is_safe_as_far_as_every_majority_has_a_whole_store() {
    for (voters, safe) in [(1, 90), (2, 80), (3, 80), (4, 80), (5, 70), (7, 60)] {
        let mut agreement = founder(voters);
        agreement.handle_coverage(Coverage { whole_to: 90, is_whole: true });
        (1..9).for_each(|member| report(&mut agreement, member, 90 - 10 * u64::from(member), true));
        assert_eq!(agreement.replicated_to(), safe, "with {voters} voters");
    }
    assert_eq!(founder(3).replicated_to(), 0);
}

#[test]
fn a_member_stays_while_the_rest_need_its_log_unless_it_is_silent_and_called_lost() {
    let remove_last = |is_heard: bool, alive: &[MemberId], is_whole: bool| {
        let mut agreement = voter(4, &[]);
        agreement.handle_coverage(Coverage { whole_to: 9, is_whole: true });
        if is_heard {
            agreement.hear(status(3, 0));
        }
        [1, 2].into_iter().for_each(|member| report(&mut agreement, member, 0, is_whole && member == 2));
        agreement.change_members(0, members(0..3).list, LOST, &EVERYONE, alive)
    };
    let refused = Err(ChangeRefused::StillNeeded { id: MemberId(3) });
    assert_eq!(remove_last(true, &[], false), refused, "we hear it");
    assert_eq!(remove_last(false, &EVERYONE, false), refused, "a peer hears it");
    assert_eq!([remove_last(true, &EVERYONE, true), remove_last(false, &[], false)], [Ok(()), Ok(())]);
}

#[test]
fn a_member_stays_until_a_majority_of_the_remaining_voters_has_the_log() {
    for (remaining, needed) in [(2, 2), (3, 2), (4, 3)] {
        for whole in 1..=remaining {
            let mut agreement = voter(remaining + 1, &[]);
            agreement.handle_coverage(Coverage { whole_to: 9, is_whole: true });
            (1..=remaining).for_each(|id| report(&mut agreement, id, 0, id < whole || id == remaining));
            let change = agreement.change_members(0, members(0..remaining).list, LOST, &EVERYONE, &[]);
            assert_eq!(change.is_ok(), whole >= needed, "{whole} of {remaining} are whole");
        }
    }
}

#[test]
fn a_store_that_has_jumped_is_not_called_whole_on_its_word_from_before() {
    let mut agreement = founder(3);
    agreement.handle_restored(after(5));
    agreement.handle_coverage(Coverage { whole_to: 0, is_whole: true });
    assert!(!says_it_is_whole(&mut agreement));
    agreement.handle_durable(5);
    assert!(says_it_is_whole(&mut agreement));
}

#[test]
fn a_store_is_whole_only_if_it_says_so_and_is_not_behind() {
    for (says, history_from, is_whole) in [(false, 1, false), (true, 9, false), (true, 1, true)] {
        let mut agreement = founder(3);
        agreement.handle_coverage(Coverage { whole_to: 0, is_whole: says });
        agreement.hear(Status { history_from, ..status(1, 9) });
        assert_eq!(says_it_is_whole(&mut agreement), is_whole);
    }
}

#[test]
fn a_leaver_is_alive_for_as_long_as_its_status_counts_and_a_silent_store_is_no_source() {
    let may_leave = |leaver_silent_for: Duration, whole: &[u32], silent: &[u32]| {
        let (mut agreement, now) = (voter(5, &[1]), ms(5000));
        (1..4).for_each(|id| report(&mut agreement, id, 0, whole.contains(&id)));
        agreement.now = now - leaver_silent_for;
        agreement.hear(status(4, 0));
        agreement.now = now;
        (1..4).filter(|id| !silent.contains(id)).for_each(|id| agreement.hear(status(id, 0)));
        agreement.change_members(0, members(0..4).list, LOST, &EVERYONE, &[]).is_ok()
    };
    assert_eq!([may_leave(ms(1), &[1], &[]), may_leave(STATUS_LIFETIME + ms(1), &[1], &[])], [false, true]);
    assert_eq!([may_leave(ms(1), &[1, 2, 3], &[]), may_leave(ms(1), &[1, 2, 3], &[2])], [true, false]);
}

#[test]
fn a_store_that_was_whole_before_the_members_last_changed_must_say_so_again() {
    let mut agreement = voter(3, &[]);
    let change = Some(Change::new(0, members(0..2).list).into());
    agreement.keep(&Batch::new(Header { change, ..header(LANE, 0) }, &[b"command"]), None);
    agreement.decide(first_slot(), value(LANE, 1));
    agreement.run_pipeline();
    let removes_itself = |slot| {
        let (coverage, durable) =
            (Coverage { whole_to: 0, is_whole: true }, LogPoint { slot, ..LogPoint::default() });
        agreement.receive(1, &Message::Report(Report { coverage, durable, ..Report::default() }));
        agreement.hear(status(1, 1));
        agreement.change_members(1, members(1..2).list, Default::default(), &EVERYONE, &[])
    };
    assert_eq!([0, 1].map(removes_itself), [Err(ChangeRefused::StillNeeded { id: MemberId(0) }), Ok(())]);
}

#[test]
fn a_word_stays_good_while_the_members_stay_the_same() {
    let mut agreement = founder(3);
    [1, 2].into_iter().for_each(|member| report(&mut agreement, member, 0, true));
    agreement.apply_through(5);
    assert_eq!(agreement.change_members(0, members(1..3).list, Default::default(), &EVERYONE, &[]), Ok(()));
}

#[test]
fn a_change_needs_a_majority_that_is_ready_and_votes_with_the_disks_that_it_names() {
    let change = |peer: Status, ready: &[MemberId], spoil: fn(&mut Agreement)| {
        let mut agreement = voter(4, &[]);
        agreement.hear(peer);
        spoil(&mut agreement);
        let result = agreement.change_members(0, members(0..3).list, LOST, ready, &[]);
        assert_eq!(agreement.own.has_change(), result.is_ok());
        result
    };
    let (peer, refused) = (|| status(1, 0), Err(ChangeRefused::NoLiveMajority { live: 1, needed: 2 }));
    assert_eq!(change(peer(), &EVERYONE, |_| {}), Ok(()));
    assert_eq!(change(Status { disk: DiskId(9), ..peer() }, &EVERYONE, |_| {}), refused);
    assert_eq!(change(Status { voting: false, ..peer() }, &EVERYONE, |_| {}), refused);
    assert_eq!(change(peer(), &EVERYONE[..1], |_| {}), refused, "the peer is not ready");
    assert_eq!(change(peer(), &EVERYONE[1..], |_| {}), refused, "we are not ready");
    let on_disk = |agreement: &mut Agreement, disk| {
        agreement.identity.replace_disk(DiskId(disk));
        agreement.confirm_disk();
    };
    assert_eq!(change(peer(), &EVERYONE, |agreement| agreement.identity.replace_disk(DiskId(0))), refused);
    for disk in [2, 9] {
        let mut agreement = voter(4, &[]);
        agreement.hear(peer());
        on_disk(&mut agreement, disk);
        assert_eq!(
            agreement.change_members(0, members(0..3).list, Default::default(), &EVERYONE, &[]),
            refused
        );
    }
}
