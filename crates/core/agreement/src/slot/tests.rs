//! The rules one at a time. The model check shows that they agree; these also hold them to the quick way.

use super::*;

type Letters = Register<char>;

const DRAW: u64 = 77;

fn offer(priority: u64, value: char) -> Proposal<char> {
    Proposal { priority, value }
}

fn recorded(requests: &[(Step, u64, char)]) -> Letters {
    let mut register = Register::default();
    for (step, priority, value) in requests {
        register.record(*step, offer(*priority, *value));
    }
    register
}

/// The move of the first register's proposer, among three recorders. The handover is `h`.
fn next(patient: bool, heard: &[&Letters]) -> Move<char> {
    propose(heard[0], heard, Rules { quorum: 2, patient, handover: || 'h', draw: || DRAW })
}

#[test]
fn no_draw_reaches_the_reserved_priority() {
    assert_eq!(Proposal::drawn(RESERVED, 'a').priority, RESERVED - 1);
    assert_eq!(Proposal::drawn(DRAW, 'a').priority, DRAW);
}

#[test]
fn a_register_keeps_the_first_the_best_and_the_best_of_the_step_just_before() {
    let mut register = Letters::opened(None);
    assert!(!register.open(Some('a')));
    assert!(register.record(5, offer(1, 'a')) && register.record(5, offer(2, 'b')));
    assert!(!register.record(5, offer(2, 'b')) && !register.record(4, offer(9, 'c')));
    assert_eq!((&register.first, &register.best), (&Some(offer(1, 'a')), &Some(offer(2, 'b'))));
    register.record(6, offer(1, 'a'));
    assert_eq!(register.prior, Some(offer(2, 'b')));
    register.record(8, offer(1, 'a'));
    assert_eq!(register.prior, None);
}

#[test]
fn catching_up_draws_afresh_in_phase_zero_from_round_three_on() {
    for (step, theirs, ours) in [
        (4, 1, 1),
        (4, RESERVED, RESERVED),
        (5, 1, 1),
        (8, 1, 1),
        (12, 1, DRAW),
        (12, RESERVED, DRAW),
        (13, 1, 1),
        (16, 1, DRAW),
    ] {
        let (mut register, other) = (Register::default(), recorded(&[(step, theirs, 'a')]));
        assert!(register.hear(&other, || DRAW));
        assert!(!register.hear(&other, || DRAW + 1), "hearing it again must cost no sync");
        assert_eq!(register, recorded(&[(step, ours, 'a')]));
    }
}

#[test]
fn hearing_spreads_a_backed_value_and_a_best_one_but_no_hedge() {
    let mut register = Letters::default();
    assert!(!register.hear(&Register::opened(None), || DRAW));
    assert!(register.hear(&Register::opened(Some('a')), || DRAW));
    assert_eq!(register, Register::opened(Some('a')));
    let other = recorded(&[(5, 1, 'a'), (5, 2, 'b')]);
    assert!(register.hear(&other, || DRAW));
    assert_eq!(register, other);
}

#[test]
fn a_bare_majority_settles_the_opening() {
    let (backer, hedger) = (&Register::opened(Some('a')), &Register::opened(None));
    let handover = &recorded(&[(ROUND_ONE, RESERVED, 'h')]);
    assert_eq!(next(false, &[backer]), Move::Wait);
    assert_eq!(next(false, &[backer, backer]), Move::Decide('a'));
    assert_eq!(next(false, &[hedger, hedger]), Move::Record(ROUND_ONE, offer(RESERVED, 'h')));
    assert_eq!(next(false, &[handover, handover]), Move::Decide('h'));
    assert_eq!(next(false, &[hedger, backer]), Move::Record(ROUND_ONE, offer(0, 'a')));
    assert_eq!(next(true, &[hedger, backer]), Move::Wait);
    assert_eq!(next(false, &[backer, handover]), Move::Wait, "a later step is no reply to the opening");
}

#[test]
fn a_reply_must_have_seen_our_proposal_only_where_the_best_is_read() {
    let at = |step| next(false, &[&recorded(&[(step, 2, 'b')]), &recorded(&[(step, 1, 'a')])]);
    assert_eq!([at(4), at(5), at(6)], [Move::Record(5, offer(2, 'b')), Move::Wait, Move::Wait]);
}

#[test]
fn phase_two_decides_only_if_no_reply_saw_better_in_phase_one() {
    let own = &recorded(&[(5, 1, 'a'), (6, 1, 'a')]);
    assert_eq!(next(false, &[own, own]), Move::Decide('a'));
    assert_eq!(next(false, &[own, &recorded(&[(5, 2, 'b'), (6, 1, 'a')])]), Move::Record(7, offer(1, 'a')));
}

#[test]
fn a_new_round_draws_afresh_from_round_three_on() {
    for (step, priority) in [(8, 1), (12, DRAW), (16, DRAW)] {
        let own = &recorded(&[(step - 2, 1, 'a'), (step - 1, 1, 'a')]);
        assert_eq!(next(false, &[own, own]), Move::Record(step, offer(priority, 'a')));
    }
}

#[test]
fn a_register_opens_once_and_backs_the_first_proposer_only_at_the_opening() {
    let mut register = Register::default();
    assert!(register.open(Some('a')) && !register.open(None) && register.backed() == Some(&'a'));
    register.record(ROUND_ONE, Proposal::drawn(1, 'a'));
    assert_eq!(register.backed(), None);

    let rules = Rules { quorum: 2, patient: false, handover: || 'h', draw: || 0 };
    let earlier = Register::opened(None);
    assert_eq!(propose(&register, &[&register, &earlier], rules), Move::Wait, "that is no reply to our step");
}
