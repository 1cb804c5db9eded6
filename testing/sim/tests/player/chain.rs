//! A bare majority that is a chain or a star, with its only current replica at one end.

use quorumline_sim::player::trace;

use crate::case::{Case, FOR_GOOD, Run};

/// From second 8 on, only iad, lhr, fra and gru are linked, in that order, by links that carry over twice the log. The last
/// three have missed more than iad keeps, and must copy its state.
#[test]
fn a_chain_commits_while_three_of_its_four_copy_the_state() {
    let mut case = Case::at_rate(2000.0).direct();
    case.options.settings.history_bytes = 0;
    case.options.settings.catch_up_bytes_min = 0;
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
    println!("the slowest append waited for {waited} ms");
    assert!(waited <= 3000, "a chain of laggers kept an append waiting for {waited} ms");
}

const CHAIN: [&str; 2] =
    ["[['iad', 'lhr'], ['lhr', 'fra'], ['fra', 'gru']]", "[['iad', 'fra'], ['iad', 'gru'], ['lhr', 'gru']]"];
const STAR: [&str; 2] =
    ["[['iad', 'lhr'], ['lhr', 'fra'], ['lhr', 'gru']]", "[['iad', 'fra'], ['iad', 'gru'], ['fra', 'gru']]"];
/// The faults last for at least 14 s more.
const LIMIT_MS: i64 = 12_000;

/// From second 8 on, only these `links` work. lhr, fra and gru restart then. They have missed
/// 25 MB, which takes them longer to get than the case lasts.
fn past_laggers([links, cut]: [&str; 2], history_bytes: usize) -> Run {
    let mut case = Case::at_rate(400.0).direct();
    (case.scenario.load.keys, case.scenario.load.value_bytes) = (1_000_000, vec![(8192, 1.0)]);
    case.options.settings.history_bytes = history_bytes;
    case.options.settings.catch_up_bytes_min = 0;
    let run = case
        .fault(0.0, 8.0, "kind = 'kill', sites = ['lhr', 'fra', 'gru']")
        .rate_from(7.0, 14.0)
        .fault(8.0, FOR_GOOD, "kind = 'isolate', sites = ['sjc', 'sin', 'syd']")
        .fault(8.0, FOR_GOOD, &format!("kind = 'cut', links = {cut}"))
        .fault(8.0, FOR_GOOD, &format!("kind = 'throttle', links = {links}, mbit_s = 4"))
        .play_unchecked(28.0);
    let mut violations = run.violations();
    violations.retain(|it| !it.starts_with("Progress:"));
    assert_eq!(violations, [""; 0]);
    run
}

/// Of the appends that were due between `from_s` and second 14.
fn slowest_ms_at(site: &str, from_s: f64, run: &Run) -> i64 {
    println!("{}", trace::timeline(&run.played));
    let site = run.played.history.run.scenario.network.site(site).unwrap();
    let appends = run.due_in(from_s..14.0).filter(|append| append.site == site);
    let waited = appends.map(|append| append.wait() / 1000).max().expect("appends were due");
    println!("the slowest append waited for {waited} ms");
    waited
}

#[test]
fn a_chain_commits_although_its_second_replica_never_ends_its_copy() {
    let waited = slowest_ms_at("iad", 8.0, &past_laggers(CHAIN, 0));
    assert!(waited <= LIMIT_MS, "an append waited {waited} ms");
}

#[test]
fn a_star_commits_although_its_centre_is_still_fetching_old_slots() {
    let waited = slowest_ms_at("iad", 8.0, &past_laggers(STAR, 96 << 20));
    assert!(waited <= LIMIT_MS, "an append waited {waited} ms");
}

#[test]
fn a_replica_that_hears_only_one_that_copies_answers_its_own_appends() {
    // A process takes 50 ms to open its port, and a direct writer does not call again.
    let waited = slowest_ms_at("fra", 8.06, &past_laggers(STAR, 0));
    assert!(waited <= LIMIT_MS, "an append waited for {waited} ms");
}
