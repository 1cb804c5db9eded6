use super::*;
use crate::members::ChangeRefused;
use crate::message::{Coverage, Report};

fn report(replica: &mut Replica, member: u32, whole_to: u64, is_whole: bool) {
    let coverage = Coverage { whole_to, is_whole };
    replica.receive(member, &Message::Report(Report { coverage, ..Report::default() }));
    replica.hear(status(member, 0));
}

#[test]
fn the_log_is_safe_as_far_as_every_majority_has_a_whole_store() {
    for (voters, safe) in [(1, 90), (2, 90), (3, 80), (4, 80), (5, 70), (7, 60)] {
        let mut replica = founder(voters);
        replica.handle_coverage(Coverage { whole_to: 90, is_whole: true });
        (1..9).for_each(|member| report(&mut replica, member, 90 - 10 * u64::from(member), true));
        assert_eq!(replica.status(NOW).replicated_to, safe, "with {voters} voters");
    }
    assert_eq!(founder(3).status(NOW).replicated_to, 0);
}

#[test]
fn a_member_stays_while_the_rest_need_its_log_unless_it_is_dead() {
    let remove_last = |leaver_is_alive: bool, is_whole: bool| {
        let mut replica = founder(4);
        replica.identity.voting = true;
        replica.handle_coverage(Coverage { whole_to: 9, is_whole: true });
        report(&mut replica, 3, 9, true);
        replica.now += Duration::from_secs(if leaver_is_alive { 0 } else { 60 });
        replica.sending.next_tick = replica.now;
        report(&mut replica, 1, 0, false);
        report(&mut replica, 2, 0, is_whole);
        replica.change_members(replica.now, 0, members(0..3).list)
    };
    assert_eq!(remove_last(true, false), Err(ChangeRefused::StillNeeded { id: MemberId(3) }));
    assert_eq!(remove_last(true, true), Ok(()));
    assert_eq!(remove_last(false, false), Ok(()));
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
