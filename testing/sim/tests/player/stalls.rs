//! Stalls that are known issues. Each test first checks that nothing but progress has suffered.

use std::ops::Range;

use quorumline_lab::scenario::Scenario;
use quorumline_sim::player::{Options, trace};

use crate::case::{Case, FOR_GOOD, Run};

fn three_sites(appends_per_s: f64, round_trip_ms: f64) -> Case {
    let mut case = Case::at_rate(appends_per_s);
    let (network, load) = (&mut case.scenario.network, &mut case.scenario.load);
    network.sites = ["a", "b", "c"].map(String::from).into();
    network.rtt_ms =
        (0..3).map(|a| (0..3).map(|b| if a == b { 0.0 } else { round_trip_ms }).collect()).collect();
    (load.clients, load.site_weights) = (30, vec![1.0; 3]);
    case
}

fn play_safely(case: Case, length_s: f64) -> Run {
    let run = case.play_unchecked(length_s);
    println!("{}", trace::timeline(&run.played));
    let violations = run.violations();
    assert!(violations.iter().all(|it| it.starts_with("Progress: ")), "{violations:?}");
    run
}

/// c misses 8 s of so many appends a second. It returns as b leaves, and copies the state while it commits with a for 38 s. Then a dies,
/// and b returns. Gives the shortest wait of the appends that are due in these seconds.
fn least_wait_of_laggers_ms(missed_per_s: f64, due_s: Range<f64>, length_s: f64) -> (i64, Run) {
    let mut case = three_sites(missed_per_s, 300.0).direct().rate_from(8.0, 150.0).rate_from(48.0, 10.0);
    (case.scenario.load.keys, case.options.settings.history_bytes) = (1_000_000, 2_000_000);
    case.options.settings.catch_up_bytes_min = 0;
    let case = case
        .fault(0.0, 8.0, "kind = 'isolate', sites = ['c']")
        .fault(8.0, FOR_GOOD, "kind = 'throttle', links = [['*', '*']], mbit_s = 3")
        .fault(10.0, 38.0, "kind = 'isolate', sites = ['b']")
        .fault(48.0, FOR_GOOD, "kind = 'kill', sites = ['a']");
    let run = play_safely(case, length_s);
    let least_ms = |seconds| run.due_in(seconds).map(|append| append.wait() / 1000).min().unwrap();
    assert!(least_ms(44.0..46.0) < 1000, "a and c do not commit");
    (least_ms(due_s), run)
}

#[test]
#[should_panic(expected = "known issue: a majority of laggers commits nothing")]
fn a_bare_majority_commits_at_once_however_far_its_replicas_lag() {
    let (waited_ms, run) = least_wait_of_laggers_ms(2000.0, 49.0..51.0, 64.0);
    assert!(run.seconds_of_copying(2).contains(&47), "c has ended its copy before a dies, so only b lags");
    assert!(waited_ms < 10_000, "known issue: a majority of laggers commits nothing for {waited_ms} ms");
}

/// b has missed 6 MB, for which the link needs 16 s.
#[test]
fn a_bare_majority_of_laggers_commits_once_the_link_has_carried_the_missed_slots() {
    let (waited_ms, run) = least_wait_of_laggers_ms(1500.0, 57.0..58.0, 76.0);
    assert!(run.due_in(66.0..70.0).any(|append| append.wait() < 14_000_000), "b and c never commit");
    assert!(waited_ms < 14_000, "laggers commit later than their link allows, {waited_ms} ms");
}

/// c has missed 80 MB, which a's history still holds, and which is more than one report of c's disk gives credit for.
#[test]
fn a_bare_majority_commits_while_one_of_it_fetches_a_long_gap() {
    let mut case = three_sites(1000.0, 40.0).direct().rate_from(10.0, 10.0);
    (case.scenario.load.keys, case.scenario.load.value_bytes) = (1000, vec![(8192, 1.0)]);
    case.scenario.load.site_weights = vec![1.0, 0.0, 0.0];
    case.options.disk_bytes = Some(600_000_000);
    let run = case
        .fault(0.0, 13.0, "kind = 'isolate', sites = ['c']")
        .fault(12.0, FOR_GOOD, "kind = 'throttle', links = [['*', '*']], mbit_s = 20")
        .fault(13.0, FOR_GOOD, "kind = 'kill', sites = ['b']");
    let run = play_safely(run, 26.0);
    assert_eq!(run.seconds_of_copying(2), [0; 0], "c copies the state");
    let waited_ms = run.longest_wait_ms(17.0..25.0);
    assert!(waited_ms < 1000, "an append waited {waited_ms} ms");
}

/// The log takes 80% of each wire. Once a second the whole network holds its packets for 0.4 s.
#[test]
#[should_panic(expected = "known issue: spikes on full wires")]
fn appends_keep_flowing_through_spikes_of_delay_on_wires_that_are_nearly_full() {
    let mut case = three_sites(180.0, 100.0);
    (case.scenario.network.uplink_mbit_s, case.scenario.network.downlink_mbit_s) = (Some(10.0), Some(10.0));
    case.scenario.load.value_bytes = vec![(8192, 1.0)];
    let spike = "kind = 'delay', links = [['*', '*']], rtt_ms = 900";
    let run = play_safely((0..19).fold(case, |case, second| case.fault(second.into(), 0.3, spike)), 20.0);
    let late = run.percent_over(0.0..20.0, 10_000);
    assert!(late < 60.0, "{late:.1}% of the appends wait for over 10 s");
    assert!(late == 0.0, "known issue: spikes on full wires leave {late:.1}% of appends unanswered for 10 s");
}

/// Each of the site's six links carries a third of its appends, so together they carry them twice.
#[test]
#[should_panic(expected = "known issue: appends wait at a site whose links turn thin")]
fn appends_hardly_wait_when_the_links_of_their_site_turn_thin() {
    let thin = "kind = 'throttle', links = [['iad', '*']], mbit_s = 0.4";
    let run = play_safely(Case::at_rate(1000.0).fault(0.0, FOR_GOOD, thin), 12.0);
    let (waited_ms, late) = (run.longest_wait_ms(0.0..12.0), run.percent_over(0.0..12.0, 20_000));
    assert!(late < 5.0, "{late:.1}% of the appends wait for over 20 s");
    assert!(waited_ms < 5000, "known issue: appends wait at a site whose links turn thin, {waited_ms} ms");
}

fn unanswered_stale_reads(run: &Run) -> usize {
    run.violations().iter().filter(|it| it.starts_with("Progress: a stale read")).count()
}

#[test]
fn stale_reads_are_answered_when_the_links_of_their_site_turn_thin() {
    let mut case = three_sites(600.0, 100.0);
    let load = &mut case.scenario.load;
    (load.keys, load.stale_reads_per_s, load.subscribers) = (1000, 200.0, 1);
    let run =
        play_safely(case.fault(0.0, FOR_GOOD, "kind = 'throttle', links = [['a', '*']], mbit_s = 1.5"), 24.0);
    assert!(unanswered_stale_reads(&run) == 0, "stale reads get no answer behind thin links");
}

/// The log takes over half of each downlink, and each site has a subscriber. Two sites are cut off, and then two others.
#[test]
fn stale_reads_are_answered_while_four_replicas_catch_up() {
    let mut case = Case::at_rate(75.0).fault(0.0, 8.0, "kind = 'isolate', sites = ['syd', 'sin']").fault(
        9.0,
        8.0,
        "kind = 'isolate', sites = ['gru', 'fra']",
    );
    let (network, load) = (&mut case.scenario.network, &mut case.scenario.load);
    (network.downlink_mbit_s, network.loss_percent) = (Some(30.0), 0.1);
    (load.keys, load.value_bytes) = (100_000, vec![(32 << 10, 1.0)]);
    (load.stale_reads_per_s, load.subscribers) = (50.0, 7);
    case.options.settings.history_bytes = 4_000_000;
    case.options.settings.catch_up_bytes_min = 0;
    let unanswered = unanswered_stale_reads(&play_safely(case, 40.0));
    assert!(unanswered == 0, "{unanswered} of 2,000 stale reads get no answer behind laggers");
}

/// For 20 s, each replica runs only for so long in each of its periods.
fn on_busy_hosts(periods_s: [f64; 3], runs_s: f64) -> Run {
    let mut case = three_sites(3000.0, 80.0);
    for (site, period_s) in ["a", "b", "c"].into_iter().zip(periods_s) {
        for turn in 0..(20.0 / period_s) as u32 {
            let pause = format!("kind = 'pause', sites = ['{site}']");
            case = case.fault(f64::from(turn) * period_s, period_s - runs_s, &pause);
        }
    }
    play_safely(case, 20.0)
}

#[test]
fn appends_keep_flowing_while_each_replica_runs_only_now_and_then() {
    let waited_ms = on_busy_hosts([0.53, 0.6, 0.68], 0.09).longest_wait_ms(0.0..20.0);
    assert!(waited_ms < 5000, "appends stall on hosts that are short of processors, {waited_ms} ms");
}

/// Work takes no time here, so only the links' rates can hold the appends up.
#[test]
fn appends_keep_flowing_while_each_replica_runs_in_short_slices() {
    let run = on_busy_hosts([0.15, 0.17, 0.19], 0.01);
    let late = run.percent_over(0.0..20.0, 5000);
    assert!(late == 0.0, "appends stall on hosts that run in short slices: {late:.1}%");
}

/// c misses 3 s of writes of 20 Mbit/s, which go on until this second. Gives the last second in which it copies the state.
fn end_of_copies_s(round_trip_ms: f64, load_s: f64, adjust: impl FnOnce(&mut Case)) -> usize {
    let mut case = three_sites(300.0, round_trip_ms).fault(0.0, 3.0, "kind = 'isolate', sites = ['c']");
    (case.scenario.load.keys, case.scenario.load.value_bytes) = (1_000_000, vec![(8192, 1.0)]);
    (case.scenario.network.downlink_mbit_s, case.scenario.load.site_weights[2]) = (Some(1000.0), 0.0);
    case.options.settings.history_bytes = 8000 << 10;
    adjust(&mut case);
    let seconds = play_safely(case.rate_from(load_s, 1.0), load_s + 10.0).seconds_of_copying(2);
    let last = *seconds.last().expect("c copies the state");
    assert!((last as f64) < load_s + 8.0, "it does not end without load either: {seconds:?}");
    last
}

/// The history holds 3 s and 1 s of the writes, which is less than passes before the first slots can be spilled.
#[test]
fn a_catch_up_ends_under_load_on_a_link_of_twice_the_writes_and_on_a_long_one() {
    let narrow_s = end_of_copies_s(100.0, 18.0, |case| case.scenario.network.downlink_mbit_s = Some(40.0));
    let long_s = end_of_copies_s(600.0, 12.0, |case| case.options.settings.history_bytes = 3000 << 10);
    assert!(narrow_s < 15 && long_s < 10, "the copies end in seconds {narrow_s} and {long_s}");
}

#[test]
fn a_catch_up_ends_under_load_although_it_makes_memory_short() {
    let [usual_s, end_s] = [false, true]
        .map(|is_tight| end_of_copies_s(600.0, 12.0, |case| case.options.is_memory_tight = is_tight));
    assert!(usual_s < 9, "with enough memory it ends in second {usual_s}");
    assert!(end_s < 9, "short memory drops the slots that a copy needs, until second {end_s}");
}

#[test]
#[should_panic(expected = "known issue: one writer slows every site")]
fn a_writer_that_exceeds_its_sites_uplink_hardly_slows_the_other_sites() {
    let scenario = Scenario::parse(include_str!("../../../../scenarios/strain/one-tenant.toml")).unwrap();
    let site = scenario.network.sites.iter().position(|site| site == "lhr").unwrap();
    let run = play_safely(Case { scenario, options: Options::default() }, 14.0);
    // The writer begins in second 5.
    let [before_ms, after_ms] = [0.0..4.0, 7.0..13.0].map(|seconds| {
        let mut waits = Vec::from_iter(run.due_in(seconds).filter(|it| it.site != site).map(|it| it.wait()));
        waits.sort();
        waits[waits.len() * 99 / 100] / 1000
    });
    assert!(after_ms < 6 * before_ms, "the p99 rises from {before_ms} to {after_ms} ms");
    assert!(
        after_ms < before_ms * 3 / 2,
        "known issue: one writer slows every site, from {before_ms} to {after_ms} ms"
    );
}

/// The links to iad carry over half of the log, and its subscriber is the only one.
#[test]
#[should_panic(expected = "known issue: a lagging replica's subscriber starves")]
fn a_lagging_replicas_subscriber_gets_about_as_much_as_its_links_carry() {
    let thin = "kind = 'throttle', links = [['*', 'iad']], one_way = true, mbit_s = 1.1";
    let mut case = Case::at_rate(1000.0).fault(0.0, FOR_GOOD, thin);
    (case.scenario.load.subscribers, case.scenario.load.site_weights[0]) = (1, 0.0);
    let run = play_safely(case, 10.0);
    let written = run.due_in(4.0..9.0).count() as i64;
    let missed = run.sample(9).subscriber_lag as i64 - run.sample(4).subscriber_lag as i64;
    let percent = 100 * (written - missed) / written;
    assert!(percent > 30, "known issue: a lagging replica's subscriber starves, with {percent}% of the log");
}
