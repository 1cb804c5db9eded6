//! Restarts and freezes under load. A replica copies the state only if no peer can give it the slots that it lacks.

use quorumline_sim::player::trace;

use crate::case::{Case, FOR_GOOD, Run};

const SITES: [&str; 7] = ["iad", "sjc", "gru", "lhr", "fra", "sin", "syd"];

#[track_caller]
fn expect_no_copy(run: &Run) {
    let copied = run.played.samples.seconds.last().unwrap().received.transfers;
    assert_eq!(copied, 0, "bytes of state were copied\n{}", trace::timeline(&run.played));
}

#[test]
fn a_rolling_restart_needs_no_copy() {
    let restart = |case: Case, (index, site): (usize, &&str)| {
        case.fault(1.5 * index as f64, 1.0, &format!("kind = 'kill', sites = ['{site}']"))
    };
    expect_no_copy(&SITES.iter().enumerate().fold(Case::at_rate(300.0), restart).play(14.0));
}

/// A replica that has restarted keeps no slot from before its store's checkpoint. The four farther peers keep them all.
#[test]
fn a_replica_that_returns_needs_no_copy_although_its_nearest_peers_have_restarted() {
    for seed in 1..=4 {
        let mut case = Case::at_rate(300.0).fault(0.0, 6.0, "kind = 'isolate', sites = ['fra']").fault(
            3.0,
            0.5,
            "kind = 'kill', sites = ['lhr', 'iad']",
        );
        case.scenario.seed = seed;
        expect_no_copy(&case.play(10.0));
    }
}

/// As when the one machine of a lab stands still: nothing runs, and the packets in flight come late and together.
#[test]
fn a_cluster_that_was_frozen_for_three_seconds_soon_answers_as_before() {
    let mut case = Case::at_rate(3000.0).fault(1.0, 3.0, &format!("kind = 'pause', sites = {SITES:?}"));
    case.scenario.network.link_mbit_s = Some(200.0);
    let run = case.fault(0.95, 0.05, "kind = 'delay', links = [['*', '*']], rtt_ms = 6000").play(10.0);
    run.expect_within("around the freeze", run.due_in(0.0..6.0), 6000);
    run.expect_within("2 s after it", run.due_in(6.0..10.0), 600);
    expect_no_copy(&run);
}

/// Each of the three has missed about 25 MB, and only their one source is current.
#[test]
fn four_that_are_fully_linked_commit_while_three_of_them_copy_from_the_fourth() {
    let mut case = Case::at_rate(400.0).direct();
    (case.scenario.load.keys, case.scenario.load.value_bytes) = (1_000_000, vec![(8192, 1.0)]);
    (case.options.settings.history_bytes, case.scenario.network.uplink_mbit_s) = (0, Some(60.0));
    case.options.settings.catch_up_bytes_min = 0;
    let run = case
        .fault(0.0, 8.0, "kind = 'kill', sites = ['lhr', 'fra', 'gru']")
        .rate_from(7.0, 100.0)
        .fault(8.0, FOR_GOOD, "kind = 'isolate', sites = ['sjc', 'sin', 'syd']")
        .play_unchecked(20.0);
    assert!(run.seconds_of_copying(3).contains(&13));
    // A direct writer does not ask again, and in their first second the three are not serving yet.
    let at_the_four = run.due_in(9.0..18.0).filter(|append| [0, 2, 3, 4].contains(&append.site));
    run.expect_within("three copy", at_the_four, 3000);
}
