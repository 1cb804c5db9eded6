use super::*;
use crate::lane::{Batch, Header};
use crate::members::{Change, ChangeRefused};
use crate::message::{Coverage, Report};
use crate::wal::Retired;

fn report(replica: &mut Replica, member: u32, whole_to: u64, is_whole: bool) {
    let coverage = Coverage { whole_to, is_whole };
    replica.receive(member, &Message::Report(Report { coverage, ..Report::default() }));
    replica.hear(status(member, 0));
}

#[test]
fn the_log_is_safe_as_far_as_every_majority_has_a_whole_store() {
    for (voters, safe) in [(1, 90), (2, 80), (3, 80), (4, 80), (5, 70), (7, 60)] {
        let mut replica = founder(voters);
        replica.handle_coverage(Coverage { whole_to: 90, is_whole: true });
        (1..9).for_each(|member| report(&mut replica, member, 90 - 10 * u64::from(member), true));
        assert_eq!(replica.status(NOW).replicated_to, safe, "with {voters} voters");
    }
    assert_eq!(founder(3).status(NOW).replicated_to, 0);
}

#[test]
fn a_member_stays_while_the_rest_need_its_log_unless_it_is_dead() {
    let remove_last = |heard_by: &[u32], is_whole: bool| {
        let mut replica = founder(4);
        replica.identity.voting = true;
        replica.handle_coverage(Coverage { whole_to: 9, is_whole: true });
        if heard_by.contains(&0) {
            replica.hear(status(3, 0));
        }
        for member in [1, 2] {
            report(&mut replica, member, 0, is_whole && member == 2);
            let late = if heard_by.contains(&member) { Vec::new() } else { vec![MemberId(3)] };
            replica.hear(Status { late, ..status(member, 0) });
        }
        replica.change_members(NOW, 0, members(0..3).list)
    };
    let refused = Err(ChangeRefused::StillNeeded { id: MemberId(3) });
    assert_eq!([remove_last(&[0], false), remove_last(&[1], false)], [refused.clone(), refused]);
    assert_eq!([remove_last(&[0, 1], true), remove_last(&[], false)], [Ok(()), Ok(())]);
}

#[test]
fn a_store_that_has_jumped_is_not_called_whole_on_its_word_from_before() {
    let mut replica = founder(3);
    replica.restore(NOW, after(5));
    replica.handle_coverage(Coverage { whole_to: 0, is_whole: true });
    assert!(!replica.report().coverage.is_whole);
    replica.handle_durable(5);
    assert!(replica.report().coverage.is_whole);
}

#[test]
fn a_store_is_whole_only_if_it_says_so_and_is_not_behind() {
    for (says, is_behind) in [(false, false), (true, true)] {
        let mut replica = founder(3);
        replica.handle_coverage(Coverage { whole_to: 0, is_whole: says });
        replica.view.behind = is_behind;
        assert!(!replica.report().coverage.is_whole);
    }
}

#[test]
fn a_late_leaver_is_alive_a_stranger_vouches_for_nobody_and_an_absent_store_is_no_source() {
    let may_leave = |silent_ms: u64, absent_stayers: &[u32]| {
        let mut replica = voter(&[1]);
        (1..4).for_each(|id| {
            replica.peers.peer(id).report.coverage.is_whole = id < 2 + absent_stayers.len() as u32
        });
        replica.missed_by(&[1, 2, 3], 4);
        replica.hear(Status { next_within: ms(9999), ..status(9, 0) });
        replica.peers.silence(4, 5000 - silent_ms);
        absent_stayers.iter().for_each(|id| replica.peers.silence(*id, 100));
        replica.tick_at(5000);
        replica.check_coverage(&members(0..4)).is_ok()
    };
    assert_eq!([may_leave(1, &[]), may_leave(4000, &[]), may_leave(1, &[2])], [false, true, false]);
}

#[test]
fn a_store_that_was_whole_before_the_members_last_changed_must_say_so_again() {
    let mut replica = founder(3);
    replica.identity.voting = true;
    let change = Change { base_version: 0, list: members(0..2).list };
    let header = Header { run: LANE, index: 0, continued: false, opens: None, change: Some(change.into()) };
    replica.keep(&Batch::new(header, &[b"command"]), None);
    replica.decide(after(0).next_slot(), value(LANE, 1));
    replica.apply();
    let removes_itself = |slot| {
        let (coverage, durable) =
            (Coverage { whole_to: 0, is_whole: true }, Retired { slot, ..Retired::default() });
        replica.receive(1, &Message::Report(Report { coverage, durable, ..Report::default() }));
        replica.hear(status(1, 1));
        replica.change_members(NOW, 1, members(1..2).list)
    };
    assert_eq!([0, 1].map(removes_itself), [Err(ChangeRefused::StillNeeded { id: MemberId(0) }), Ok(())]);
}

#[test]
fn a_word_stays_good_while_the_members_stay_the_same() {
    let mut replica = founder(3);
    [1, 2].into_iter().for_each(|member| report(&mut replica, member, 0, true));
    replica.apply_through(5);
    assert_eq!(replica.check_coverage(&members(1..3)), Ok(()));
}
