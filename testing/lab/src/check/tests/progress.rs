//! Stalls and crashes.

use super::*;

#[test]
fn a_stall_with_a_majority_is_caught() {
    assert_breaks(&[Progress], |history| pick(history, is_plain).outcome = unknown());
    assert_breaks(&[Progress], |history| send(history, &[7], Outcome::Refused("busy".into())));
    assert_breaks(&[Progress], |history| history.feeds[0].deliveries.truncate(10));
    assert_breaks(&[Progress], |history| _ = history.read_backs.pop());
}

#[test]
fn shedding_load_is_no_stall_but_answering_nothing_is() {
    for (unanswered_one_in, broken) in [(2, &[][..]), (1, &[Progress])] {
        assert_breaks(broken, |history| {
            let at_site = history.appends.iter_mut().filter(|append| append.call.site == 0 && !append.copy);
            let mut appends: Vec<_> = at_site.collect();
            let until = appends.len() - 10;
            appends[..until]
                .iter_mut()
                .step_by(unanswered_one_in)
                .for_each(|append| append.outcome = unknown());
        });
    }
}

#[test]
fn a_stall_without_a_refusal_is_no_overload() {
    assert_breaks(&[Progress], |history| {
        history.appends.retain(|append| !matches!(append.outcome, Outcome::Refused(_)));
        let at_site = history.appends.iter_mut().filter(|append| append.call.site == 0 && !append.copy);
        at_site.step_by(2).for_each(|append| append.outcome = unknown());
    });
}

#[test]
fn a_crash_is_caught() {
    assert_breaks(&[NoCrash], |history| {
        history.crashes.push(Crash { site: 1, at: 0, detail: "panicked".into() })
    });
}
