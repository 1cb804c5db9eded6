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

/// Each of syd's processes runs for 2 s.
#[test]
fn a_chain_commits_although_its_end_keeps_restarting() {
    let case = Case::at_rate(20.0)
        .fault(0.0, FOR_GOOD, "kind = 'cut', links = [['syd', 'iad'], ['syd', 'lhr']]")
        .fault(0.0, FOR_GOOD, "kind = 'pause', sites = ['gru', 'fra', 'sin']");
    let times = (0..).map(|count| 1.0 + 2.1 * f64::from(count)).take_while(|at_s| *at_s < LENGTH_S);
    let run =
        times.fold(case, |case, at_s| case.fault(at_s, 0.1, "kind = 'kill', sites = ['syd']")).play(LENGTH_S);
    let is_up = |site: usize| ["iad", "sjc", "lhr"].contains(&&*run.played.history.sites()[site]);
    run.expect_within("syd restarts", run.due_in(1.0..8.0).filter(|append| is_up(append.site)), 10_000);
}

/// Only iad, sjc, lhr and syd are up. From second 8 on, syd's links have a round trip of 6 s, for 2 s in every 3.5.
/// The limit is a client's usual patience.
fn expect_answers_while_syd_jumps(name: &str, case: Case, due_until_s: f64) {
    let case = case.direct().fault(0.0, FOR_GOOD, "kind = 'pause', sites = ['gru', 'fra', 'sin']");
    let delay = "kind = 'delay', links = [['syd', 'sjc'], ['syd', 'iad'], ['syd', 'lhr']], rtt_ms = 6000";
    let times = (0..).map(|count| 8.0 + 3.5 * f64::from(count)).take_while(|at_s| *at_s < due_until_s + 20.0);
    let run = times.fold(case, |case, at_s| case.fault(at_s, 2.0, delay)).play(due_until_s + 20.0);
    let sjc = run.played.history.run.scenario.network.site("sjc").unwrap();
    run.expect_within(name, run.due_in(8.0..due_until_s).filter(|append| append.site == sjc), 20_000);
}

#[test]
fn a_majority_answers_although_one_of_it_keeps_jumping_to_round_trips_of_six_seconds() {
    expect_answers_while_syd_jumps("syd jumps", Case::at_rate(20.0), 12.0);
}

#[test]
fn a_chain_answers_although_its_end_keeps_jumping_to_round_trips_of_six_seconds() {
    let chain = "kind = 'cut', links = [['syd', 'iad'], ['syd', 'lhr']]";
    let case = Case::at_rate(20.0).fault(0.0, FOR_GOOD, chain);
    expect_answers_while_syd_jumps("the end of a chain jumps", case, 40.0);
}

/// The slowest majority of the reference network, for which the handshake takes longest.
#[test]
fn a_majority_that_has_rebooted_commits_soon_after_the_grace() {
    let run = Case::at_rate(100.0)
        .fault(0.0, 1.0, "kind = 'reboot', sites = ['gru', 'sin', 'syd', 'fra']")
        .fault(0.0, FOR_GOOD, "kind = 'reboot', sites = ['iad', 'sjc', 'lhr']")
        .play(15.0);
    let first_answer =
        run.due_in(1.0..2.0).map(|append| append.due.saturating_add(append.wait())).min().unwrap();
    let stall_ms = (first_answer - run.due_in(1.0..2.0).map(|append| append.due).min().unwrap()) / 1_000;
    assert!((7_000..8_300).contains(&stall_ms), "the stall took {stall_ms} ms");
}

/// The history holds a sixth of a second of writes, and those take half of syd's downlink until second 70.
#[test]
fn a_catch_up_ends_under_load_however_short_the_history_is() {
    let mut case =
        Case::at_rate(300.0).fault(0.0, 3.0, "kind = 'isolate', sites = ['syd']").rate_from(70.0, 1.0);
    (case.scenario.load.keys, case.scenario.load.value_bytes) = (1_000_000, vec![(8192, 1.0)]);
    case.scenario.network.downlink_mbit_s = Some(40.0);
    case.scenario.load.site_weights[6] = 0.0;
    case.options.settings.history_bytes = 384 << 10;
    let seconds = case.play(85.0).seconds_of_copying(6);
    assert!(
        seconds.last().is_some_and(|last| *last < 83),
        "it does not end without load either: {seconds:?}"
    );
    assert!(seconds.last() < Some(&68), "the copies go on for as long as the load: {seconds:?}");
}
