//! One replica, syd, has links that crawl. The writers are direct, so no client's failover helps.

use std::ops::Range;

use quorumline_sim::player::trace;

use crate::case::{Case, FOR_GOOD, Run};

const IAD: usize = 0;
const SYD: usize = 6;
/// As in the lab's check of progress.
const LIMIT_MS: i64 = 10_000;

fn with_inbound_links(appends_per_s: f64, mbit_s: f64) -> Case {
    let thin = format!("kind = 'throttle', links = [['*', 'syd']], one_way = true, mbit_s = {mbit_s:?}");
    Case::at_rate(appends_per_s).direct().fault(0.0, FOR_GOOD, &thin)
}

/// How many of these appends were refused or waited beyond the limit, and how many there were.
fn missed(run: &Run, site: usize, seconds: Range<f64>) -> (usize, usize) {
    println!("{}", trace::timeline(&run.played));
    let waits: Vec<_> = run.due_in(seconds).filter(|it| it.site == site).map(|it| it.wait() / 1000).collect();
    assert!(!waits.is_empty(), "no append was due");
    (waits.iter().filter(|wait| **wait > LIMIT_MS).count(), waits.len())
}

/// Its six links together carry a quarter of the log.
#[test]
fn a_replica_whose_inbound_links_are_too_thin_for_the_votes_answers_its_appends() {
    let run = with_inbound_links(300.0, 0.1).play(16.0);
    run.expect_within("links of 0.1 Mbit/s", run.due_in(0.0..5.0).filter(|it| it.site == SYD), LIMIT_MS);
}

/// The four that are left append 0.16 Mbit/s.
fn missed_when_needed(mbit_s: f64) -> (usize, usize) {
    let case = with_inbound_links(35.0, mbit_s).fault(
        0.0,
        FOR_GOOD,
        "kind = 'isolate', sites = ['gru', 'lhr', 'fra']",
    );
    missed(&case.play(20.0), IAD, 3.0..15.0)
}

#[test]
fn a_majority_commits_a_light_load_although_it_needs_a_replica_with_thin_links() {
    assert_eq!(missed_when_needed(0.8).0, 0);
}

/// Its three links together carry nearly four times the log.
#[test]
fn a_majority_commits_a_light_load_although_it_needs_a_replica_with_very_thin_links() {
    let (missed, all) = missed_when_needed(0.2);
    assert!(missed == 0, "the majority needs very thin links, and missed {missed} of {all} appends");
}

/// Each of its six links carries a third of its lane, so together they carry it twice.
#[test]
fn a_lane_flows_again_after_all_its_links_have_become_very_thin() {
    let thin = "kind = 'throttle', links = [['syd', '*']], one_way = true, mbit_s = 0.4";
    let run = Case::at_rate(1000.0).direct().fault(0.0, FOR_GOOD, thin).play(15.0);
    assert_eq!(missed(&run, IAD, 10.0..12.0).0, 0);
    let (missed, all) = missed(&run, SYD, 10.0..12.0);
    assert!(missed == 0, "very thin links carry too little of the lane, and missed {missed} of {all}");
}

/// iad, sjc, sin and syd are a majority, which syd reaches only through sin. Of those four, gru and lhr reach only syd.
fn behind_a_neighbour() -> Case {
    let cuts: Vec<_> = ["gru", "lhr"].iter().flat_map(|a| ["iad", "sjc", "sin"].map(|b| [*a, b])).collect();
    Case::at_rate(700.0)
        .direct()
        .fault(0.0, FOR_GOOD, "kind = 'isolate', sites = ['fra']")
        .fault(0.0, FOR_GOOD, "kind = 'cut', links = [['syd', 'iad'], ['syd', 'sjc']]")
        .fault(0.0, FOR_GOOD, &format!("kind = 'cut', links = {cuts:?}"))
}

#[test]
fn a_replica_that_reaches_the_majority_through_a_neighbour_takes_all_appends() {
    let run = behind_a_neighbour().play(8.0);
    run.expect_within("behind a neighbour", run.due_in(0.0..6.0).filter(|it| it.site == SYD), 1000);
}

#[test]
fn a_replica_behind_a_neighbour_takes_all_appends_although_its_other_links_crawl() {
    let crawl = "kind = 'throttle', links = [['syd', 'gru'], ['syd', 'lhr']], one_way = true, mbit_s = 0.1";
    let run = behind_a_neighbour().fault(0.0, FOR_GOOD, crawl).play(10.0);
    assert_eq!(missed(&run, IAD, 3.0..7.0).0, 0);
    let (missed, all) = missed(&run, SYD, 3.0..7.0);
    assert!(missed == 0, "links that the majority does not need cost {missed} of {all} appends");
}
