//! A replica that was out of touch waits to hear who the members are. That must not stop a majority that needs it.

use crate::case::{Case, FOR_GOOD};

const LENGTH_S: f64 = 20.0;

/// Only iad, sjc, lhr and syd are up. Again and again syd pauses for 2 s, and then runs for `runs_s`.
fn expect_commits(case: Case, runs_s: f64) {
    let case = case.direct().fault(0.0, FOR_GOOD, "kind = 'pause', sites = ['gru', 'fra', 'sin']");
    let times = (0..).map(|count| 1.0 + f64::from(count) * (2.0 + runs_s));
    let pause = |case: Case, at_s| case.fault(at_s, 2.0, "kind = 'pause', sites = ['syd']");
    let run = times.take_while(|at_s| *at_s < LENGTH_S).fold(case, pause).play(LENGTH_S);
    let is_up = |site: usize| ["iad", "sjc", "lhr", "syd"].contains(&&*run.played.history.sites()[site]);
    run.expect_within("syd stutters", run.due_in(1.0..8.0).filter(|append| is_up(append.site)), 10_000);
}

#[test]
fn a_majority_commits_although_one_of_it_keeps_pausing() {
    expect_commits(Case::at_rate(20.0), 0.5);
}

#[test]
fn a_chain_commits_although_its_end_keeps_pausing() {
    let chain = "kind = 'cut', links = [['syd', 'iad'], ['syd', 'lhr']]";
    expect_commits(Case::at_rate(20.0).fault(0.0, FOR_GOOD, chain), 1.5);
}
