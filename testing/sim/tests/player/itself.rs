//! The player itself: it replays exactly, plays every kind of fault, and its traces say what happened.

use std::path::Path;

use quorumline_lab::report::Report;
use quorumline_lab::scenario::{Changes, Scenario};
use quorumline_sim::player::{JourneyEnd, Options, Played, play, trace, trace_append, worlds};

use crate::case::{Case, FOR_GOOD};

fn everything(played: &Played) -> String {
    format!("{:?}", (&played.history, &played.journeys, &played.samples))
}

#[test]
fn a_world_replays_exactly_whether_or_not_it_is_traced_and_another_seed_differs() {
    let world = Scenario::parse(&worlds::draw(9017, &[]).unwrap()).unwrap();
    let short = |seed| {
        Changes { duration: Some(12.0), load: Some(0.05), seed, followers: None }
            .apply(world.clone())
            .unwrap()
    };
    let [once, again, other] =
        [None, None, Some(1)].map(|seed| play(&short(seed), &Options::default()).unwrap());
    assert!(!once.history.faults.is_empty());
    assert!(everything(&once) == everything(&again));
    assert!(once.journeys != other.journeys);
    let traced = play(&short(None), &Options { opened_links: vec![(0, 1)], ..Options::default() }).unwrap();
    assert!(once.journeys == traced.journeys);
}

#[test]
fn a_world_that_is_played_on_ends_with_a_roll_call() {
    let world = Scenario::parse(&worlds::draw(9017, &["--calm=90".into()]).unwrap()).unwrap();
    assert!(world.duration_s > 130.0 && world.roll_call_s().is_some());

    let mut case = Case::at_rate(20.0).fault(0.0, 2.0, "kind = 'kill', sites = ['c']");
    let (network, load) = (&mut case.scenario.network, &mut case.scenario.load);
    network.sites = ["a", "b", "c"].map(String::from).into();
    network.rtt_ms = (0..3).map(|a| (0..3).map(|b| if a == b { 0.0 } else { 50.0 }).collect()).collect();
    (load.clients, load.site_weights) = (3, vec![1.0; 3]);
    let roll_calls = case.play(42.0).played.history.roll_calls;
    assert_eq!(Vec::from_iter(roll_calls.iter().map(|it| it.is_current)), [true; 3]);
}

/// A byte that the checker misses in each entry makes a long log seem megabytes short of its retention, but only in some runs.
#[test]
fn the_checker_counts_a_logs_bytes_exactly_as_the_store_does() {
    let mut case = Case::at_rate(300.0).rate_from(1.0, 0.0);
    case.scenario.load.keys = 100;
    let Played { history, log_bytes, .. } = case.play(4.0).played;
    assert!(history.appends.iter().any(|append| append.entries.len() > 1));
    let counted = quorumline_lab::check::log_bytes_from(&history, 1);
    assert_eq!(Vec::from_iter(log_bytes.iter().map(|&bytes| bytes..=bytes)), vec![counted; 7]);
}

#[test]
fn the_labs_short_scenarios_keep_every_promise_or_are_refused_by_name() {
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scenarios/ci");
    for file in std::fs::read_dir(folder).unwrap() {
        let scenario = Scenario::read(&file.unwrap().path()).unwrap();
        match play(&scenario, &Options::default()) {
            Ok(played) => {
                assert_eq!(Report::of(&played.history).violations, [""; 0], "in {}", scenario.name);
                assert_eq!(played.history.faults.len(), scenario.faults.len());
                assert!(
                    played.history.catch_ups.iter().all(|catch_up| catch_up.whole.is_some()),
                    "in {}",
                    scenario.name
                );
            }
            Err(error) if scenario.tiers.is_empty() => {
                assert!(error.to_string().contains("`load.leases`"), "{error}")
            }
            Err(error) => assert!(error.to_string().contains("`followers`"), "{error}"),
        }
    }
}

#[test]
fn an_appends_story_goes_through_its_failover_and_its_slot_to_its_answer() {
    let run = Case::at_rate(200.0).fault(0.0, FOR_GOOD, "kind = 'pause', sites = ['syd']").play(2.0);
    let journey =
        run.due_in(0.0..2.0).filter(|journey| journey.site == 6).max_by_key(|it| it.wait()).unwrap();
    let JourneyEnd::Answered { replica: 0..6, stages: [client, there, _, commit, back] } = journey.end else {
        panic!("{journey:?}");
    };
    assert!(client >= 20_000 && there >= 46_000 && commit >= 76_000 && back >= 46_000, "{journey:?}");

    let story = trace_append(&run.played.history.run.scenario, &Options::default(), journey).unwrap();
    let mut rest = story.as_str();
    for step in [
        "FAULT BEGINS: pause syd",
        "sends attempt 1 to syd",
        "sends attempt 2",
        "receives attempt 2",
        "admits it",
        "puts it in batch",
        "OPENS slot",
        "gets it in batch",
        "gets the opening",
        "has synced its vote",
        "APPLIES slot",
        "answers position",
        "THE APPEND ENDS: Written",
    ] {
        rest = rest.split_once(step).unwrap_or_else(|| panic!("no {step:?} in its place:\n{story}")).1;
    }
}

#[test]
fn a_subscriber_that_leaves_home_shows_on_the_link_that_feeds_it() {
    let mut case = Case::at_rate(500.0).fault(0.0, FOR_GOOD, "kind = 'pause', sites = ['iad']");
    (case.scenario.load.subscribers, case.options.opened_links) = (1, vec![(1, 0)]);
    let run = case.play(4.0);
    assert!(trace::timeline(&run.played).contains("iad@"), "{}", trace::timeline(&run.played));
    // It gets the log, of 500 KiB a second, for 4 s, from whichever replicas it prefers in turn.
    let links = &run.played.samples.seconds.last().unwrap().links;
    let fed_bytes: u64 = (1..7).map(|from| links[from][0].counters.of("subscribers").bytes).sum();
    assert!((1_500_000..3_000_000).contains(&fed_bytes), "{fed_bytes}");
}

#[test]
fn a_links_trace_tells_its_messages_apart() {
    let mut case = Case::at_rate(700.0);
    case.options.opened_links = vec![(1, 0)];
    let run = case.play(2.0);
    let table = trace::link(&run.played, (1, 0));
    let [own_lane, other_lanes, duplicates, statuses, catch_up, other] =
        run.played.samples.seconds.last().unwrap().links[1][0].contents.unwrap();
    // The sender's lane has a seventh of the appends, and a healthy link carries no other lane.
    let lane_bytes = run.played.journeys.iter().filter(|append| append.site == 1).count() as u64 * 1024;
    assert!((lane_bytes..lane_bytes * 3 / 2).contains(&own_lane), "{own_lane} of {lane_bytes}\n{table}");
    assert!(statuses > 0 && other_lanes + duplicates + catch_up + other < own_lane / 10, "{table}");
    assert!(table.contains("own lane"), "{table}");
}

#[test]
fn the_wait_for_an_outcome_that_a_peer_forwards_is_booked_as_commit_and_not_as_admission() {
    // The replica at syd cannot take in the log, so its peers apply its appends before it does.
    let throttle = "kind = 'throttle', links = [['*', 'syd']], one_way = true, mbit_s = 0.5";
    let run = Case::at_rate(700.0).fault(0.0, FOR_GOOD, throttle).direct().play(4.0);
    let commits = Vec::from_iter(run.due_in(2.0..4.0).filter_map(|journey| match journey.end {
        JourneyEnd::Answered { replica: 6, stages: [.., commit, _] } => Some(commit),
        _ => None,
    }));
    assert!(commits.len() > 50 && commits.iter().all(|&commit| commit >= 50_000), "{commits:?}");
}

#[test]
fn a_downlink_caps_what_a_site_receives_over_all_its_links() {
    // Each site must take in six sevenths of 700 KiB a second, which is 4.9 Mbit/s.
    let longest_wait = |downlink_mbit_s| {
        let mut scenario = Case::at_rate(700.0).scenario;
        (scenario.network.downlink_mbit_s, scenario.duration_s) = (Some(downlink_mbit_s), 3.0);
        let played = play(&scenario, &Options::default()).unwrap();
        played.journeys.iter().map(|journey| journey.wait()).max().unwrap()
    };
    assert!(longest_wait(50.0) < 1_000_000 && longest_wait(2.0) > 2_000_000);
}
