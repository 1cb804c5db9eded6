//! A bare majority that is a chain, with its only current replica at one end.

use quorumline_sim::player::trace;

use crate::case::{Case, FOR_GOOD};

/// From second 8 on, only iad, lhr, fra and gru are linked, in that order, by links that carry over twice the log. The last
/// three have missed more than iad keeps, and must copy its state.
#[test]
#[should_panic(expected = "known issue: a chain of laggers")]
fn a_chain_commits_while_three_of_its_four_copy_the_state() {
    let mut case = Case::at_rate(2000.0).direct();
    case.options.settings.history_bytes = 0;
    let chain = "[['iad', 'lhr'], ['lhr', 'fra'], ['fra', 'gru']]";
    let run = case
        .fault(0.0, 8.0, "kind = 'kill', sites = ['lhr', 'fra', 'gru']")
        .rate_from(6.0, 200.0)
        .fault(8.0, FOR_GOOD, "kind = 'isolate', sites = ['sjc', 'sin', 'syd']")
        .fault(8.0, FOR_GOOD, "kind = 'cut', links = [['iad', 'fra'], ['iad', 'gru'], ['lhr', 'gru']]")
        .fault(8.0, FOR_GOOD, &format!("kind = 'throttle', links = {chain}, mbit_s = 4"))
        .play_unchecked(22.0);
    println!("{}", trace::timeline(&run.played));
    let mut violations = run.violations();
    violations.retain(|it| !it.starts_with("Progress:"));
    assert_eq!(violations, [""; 0]);
    let iad = run.played.history.run.scenario.network.site("iad").unwrap();
    let appends = run.due_in(8.0..18.0).filter(|append| append.site == iad);
    let waited = appends.map(|append| append.wait() / 1000).max().expect("appends were due");
    assert!(waited <= 3000, "known issue: a chain of laggers kept an append waiting for {waited} ms");
}
