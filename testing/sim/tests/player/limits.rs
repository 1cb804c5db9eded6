//! A path's MTU, a policer, a limit on processors and a saturating load each do what their keys say.
//! What they cost a writer is for other tests.

use quorumline_lab::history::SECOND;
use quorumline_lab::scenario::{Saturation, Values};
use quorumline_network::Count;

use crate::case::{Case, FOR_GOOD, Run};

/// What iad's replica has sent to all the others by this second.
fn sent(run: &Run, second: usize) -> Count {
    let mut sum = Count::default();
    run.sample(second).links[0].iter().for_each(|link| sum += link.counters.of("replicas"));
    sum
}

#[test]
fn a_small_mtu_drops_nothing_if_it_was_there_from_the_start() {
    let mut case = Case::at_rate(500.0);
    (case.scenario.network.mtu_bytes, case.scenario.load.values) = (Some(1300), Values::Json);
    let run = case.play(2.0);
    assert_eq!(sent(&run, 2).too_large, 0);
    run.expect_within("an MTU of 1,300", run.due_in(0.0..2.0), 400);
}

#[test]
fn an_mtu_that_shrinks_drops_packets_until_the_sender_has_heard_of_it() {
    let mtu = "kind = 'mtu', links = [['iad', '*']], mtu_bytes = 1400";
    let run = Case::at_rate(1000.0).fault(0.0, FOR_GOOD, mtu).play_unchecked(4.0);
    assert!(sent(&run, 1).too_large > 0);
    assert_eq!(sent(&run, 4).too_large, sent(&run, 1).too_large);
}

/// Bug 520.
#[test]
fn commits_resume_within_a_second_when_every_mtu_shrinks() {
    for mtu_bytes in [1400, 1280] {
        let mtu = format!("kind = 'mtu', links = [['*', '*']], mtu_bytes = {mtu_bytes}");
        let run = Case::at_rate(1000.0).fault(0.0, FOR_GOOD, &mtu).play(5.0);
        let mut answers: Vec<_> = run.due_in(0.0..5.0).map(|append| append.due + append.wait()).collect();
        answers.sort();
        let gap = answers.windows(2).map(|pair| pair[1] - pair[0]).max().unwrap();
        assert!(gap < SECOND, "{gap} µs at an MTU of {mtu_bytes}");
    }
}

#[test]
fn a_policer_holds_a_site_to_its_rate_and_ends_with_its_fault() {
    let police = "kind = 'police', sites = ['iad'], mbit_s = 4.0";
    let run = Case::at_rate(1000.0).fault(0.0, 3.0, police).play_unchecked(5.0);
    let carried_mbit = (sent(&run, 3).carried_bytes - sent(&run, 1).carried_bytes) as f64 / 125e3;
    assert!((6.0..8.5).contains(&carried_mbit), "{carried_mbit}");
    assert!(sent(&run, 3).policed > 0);
    assert_eq!(sent(&run, 5).policed, sent(&run, 4).policed);
}

#[test]
fn starved_replicas_do_only_the_work_that_their_cores_allow() {
    let starve = "kind = 'starve', sites = ['*'], cores = 0.05";
    let run = Case::at_rate(500.0).fault(2.0, 4.0, starve).play_unchecked(9.0);
    let cores =
        |from: usize| run.sample(from + 2).work.since(run.sample(from).work).cost().as_secs_f64() / 14.0;
    assert!(cores(0) > 0.06 && cores(4) < 0.055 && cores(7) > 0.06, "{:?}", [0, 4, 7].map(cores));
}

#[test]
fn each_saturating_caller_keeps_its_window_open() {
    let mut case = Case::at_rate(0.0);
    case.scenario.load.saturation = Some(Saturation { callers: 7, window: 50, entries: 4 });
    let history = case.play(2.0).played.history;
    let open = history.appends.iter().filter(|it| (it.call.sent..it.call.done).contains(&SECOND));
    assert_eq!(open.count(), 350);
    assert!(history.appends.len() > 5000 && history.appends.iter().all(|it| it.entries.len() == 4));
}
