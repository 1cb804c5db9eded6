//! What each kind of trouble costs an append.
//!
//! The writers are direct, so these are the waits at each replica, with no help from a client's failover.

use std::ops::Range;
use std::time::Duration;

use quorumline_replica::consensus::Mode;

use crate::case::{Case, FOR_GOOD, Run};

const SITES: [&str; 7] = ["iad", "sjc", "gru", "lhr", "fra", "sin", "syd"];

impl Run {
    /// Checks the appends of the two seconds from `at_s`, at every site but those in `except`.
    #[track_caller]
    fn expect(&self, name: &str, at_s: f64, except: &[&str], limit_ms: i64) {
        self.expect_during(name, at_s..at_s + 2.0, except, limit_ms);
    }

    /// The appends that are under way when the time begins count too.
    #[track_caller]
    fn expect_during(&self, name: &str, time_s: Range<f64>, except: &[&str], limit_ms: i64) {
        let due = self.due_in(time_s.start - 0.3..time_s.end);
        self.expect_within(name, due.filter(|append| !except.contains(&SITES[append.site])), limit_ms);
    }
}

/// At peak load, with 5 ms of jitter.
fn peak() -> Case {
    at_rate(5000.0)
}

fn at_rate(appends_per_s: f64) -> Case {
    let mut case = Case::at_rate(appends_per_s).direct();
    case.scenario.network.jitter_ms = 5.0;
    case
}

fn delay(a: &str, b: &str, rtt_ms: u32) -> String {
    format!("kind = 'delay', links = [[{a:?}, {b:?}]], rtt_ms = {rtt_ms}")
}

/// Cuts the link between every two sites, by their numbers, that are not `linked`.
fn cut_unless(linked: impl Fn(usize, usize) -> bool) -> String {
    let pairs = (0..7).flat_map(|b| (0..b).map(move |a| (a, b))).filter(|&(a, b)| !linked(a, b));
    format!("kind = 'cut', links = {:?}", pairs.map(|(a, b)| [SITES[a], SITES[b]]).collect::<Vec<_>>())
}

#[test]
fn a_healthy_cluster_finds_its_best_order() {
    let run = peak().play(3.0);
    run.expect("healthy", 0.0, &[], 290);
    assert_eq!(run.first_at(3), "iad");
}

#[test]
fn sparse_appends_wait_no_longer() {
    at_rate(1.0).play(21.0).expect_during("one a second", 0.0..20.0, &[], 290);
}

#[test]
fn an_idle_cluster_is_nearly_silent() {
    let mut case = at_rate(1e-6);
    case.options.opened_links = (0..7).flat_map(|from| (0..7).map(move |to| (from, to))).collect();
    let run = case.play(13.0);
    let bytes_per_link_and_s = (run.message_bytes_at(13) - run.message_bytes_at(3)) / 42 / 10;
    assert!((1..2500).contains(&bytes_per_link_and_s), "{bytes_per_link_and_s}");
}

#[test]
fn the_symmetric_setting_commits() {
    let mut case = at_rate(1000.0);
    case.options.settings.mode = Mode::Symmetric;
    case.play(5.0).expect("symmetric", 0.0, &[], 3000);
}

#[test]
fn every_delay_may_be_zero() {
    let mut case = at_rate(1.0);
    let settings = &mut case.options.settings;
    [settings.slot_spacing, settings.hedging_delay, settings.start_grace] = [Duration::ZERO; 3];
    case.play(23.0).expect_during("all delays zero", 0.0..20.0, &[], 3000);
}

#[test]
fn a_stopped_first_proposer_is_passed_over() {
    let run = peak().fault(0.0, 10.0, "kind = 'pause', sites = ['iad']").play(15.0);
    run.expect("first stops", 0.0, &["iad"], 450);
    run.expect("  afterwards", 5.0, &["iad"], 310);
    run.expect_during("  it returns", 10.0..15.0, &["iad"], 340);
    assert_eq!(run.first_at(15), "iad");
}

#[test]
fn three_that_stop_together_are_passed_over_at_once() {
    let stopped = ["iad", "sjc", "lhr"];
    let run = peak().fault(0.0, FOR_GOOD, &format!("kind = 'pause', sites = {stopped:?}")).play(8.0);
    run.expect("three stop", 0.0, &stopped, 700);
    run.expect("  afterwards", 5.0, &stopped, 480);
}

/// fra gets the clients of iad and lhr, and its commits go through a far first proposer.
#[test]
fn the_clients_of_three_that_die_are_soon_admitted_at_the_bytes_of_50_000_appends_a_second() {
    let mut case = Case::at_rate(100.0).rate_from(0.0, 7500.0);
    case.scenario.load.value_bytes = vec![(8000, 1.0)];
    let run = case.fault(1.5, FOR_GOOD, "kind = 'kill', sites = ['iad', 'sjc', 'lhr']").play(4.5);
    run.expect_during("as they die", 1.5..4.0, &[], 1500);
}

/// A cut drops the packets in flight. With iad cut off a little after the others, its last openings name batches that
/// only it has got. With iad cut off later still, it has passed those on, and a hedge against them would split the slot.
#[test]
fn openings_that_name_lost_batches_are_passed_over_at_once() {
    let gone = ["iad", "sjc", "lhr"];
    for after_ms in [[30, 0, 0], [40, 0, 80], [120, 60, 0], [150, 0, 0]] {
        let case = gone.iter().zip(after_ms).fold(at_rate(1000.0), |case, (site, after_ms)| {
            case.fault(
                0.5 + f64::from(after_ms) / 1e3,
                FOR_GOOD,
                &format!("kind = 'cut', links = [['{site}', '*']]"),
            )
        });
        case.play(2.5).expect(&format!("three are cut off after {after_ms:?} ms"), 0.0, &gone, 900);
    }
}

#[test]
fn lanes_go_around_a_slow_link() {
    for (a, b) in
        [("iad", "lhr"), ("iad", "gru"), ("iad", "syd"), ("sjc", "syd"), ("lhr", "fra"), ("fra", "gru")]
    {
        let run = peak().fault(0.0, FOR_GOOD, &delay(a, b, 3000)).play(3.0);
        run.expect(&format!("{a} to {b} at 3 s"), 0.0, &[], 550);
    }
}

#[test]
fn votes_go_around_a_slow_link() {
    let case = peak().fault(0.0, FOR_GOOD, "kind = 'pause', sites = ['iad']");
    let case =
        case.fault(2.0, 10.0, &delay("gru", "fra", 3000)).fault(14.0, FOR_GOOD, &delay("lhr", "fra", 1000));
    let run = case.play(22.0);
    run.expect("iad stopped, gru to fra at 3 s", 2.0, &["iad"], 450);
    run.expect("  afterwards", 7.0, &["iad"], 310);
    run.expect("iad stopped, lhr to fra at 1 s", 14.0, &["iad"], 480);
    run.expect("  afterwards", 19.0, &["iad"], 330);
}

#[test]
fn a_first_proposer_with_only_slow_links_is_passed_over() {
    let run = peak().fault(0.0, FOR_GOOD, &delay("iad", "*", 3000)).play(8.0);
    run.expect("all of the first's links at 3 s", 0.0, &["iad"], 450);
    run.expect("  afterwards", 5.0, &["iad"], 310);
}

#[test]
fn a_deaf_first_proposer_gives_way() {
    let run = peak().fault(0.0, FOR_GOOD, "kind = 'cut', links = [['*', 'iad']], one_way = true").play(3.0);
    run.expect("the first hears nobody", 0.0, &["iad"], 700);
}

#[test]
fn a_slow_disk_is_not_waited_for() {
    let run = peak().fault(0.0, FOR_GOOD, "kind = 'slow_disk', sites = ['iad'], delay_ms = 300").play(3.0);
    run.expect("the first's disk takes 300 ms", 0.0, &[], 330);
}

/// The waits at c in these seconds. A large group takes a real WAL four syncs in a row, and the player one. Two groups are unsynced at a time.
fn waits_beside_syncs_ms(sync_ms: u32, due_s: std::ops::Range<f64>) -> Vec<i64> {
    let slow_disk = &format!("kind = 'slow_disk', sites = ['c'], delay_ms = {}", 4 * sync_ms);
    let mut case = at_rate(100.0).rate_from(0.0, 3600.0).fault(0.5, FOR_GOOD, slow_disk);
    let (network, load) = (&mut case.scenario.network, &mut case.scenario.load);
    network.sites = ["a", "b", "c"].map(String::from).into();
    network.rtt_ms = vec![vec![0.0, 40.0, 60.0], vec![40.0, 0.0, 60.0], vec![60.0, 60.0, 0.0]];
    (load.site_weights, load.value_bytes) = (vec![3.0, 3.0, 1.0], vec![(16_000, 1.0)]);
    let run = case.play(due_s.end);
    Vec::from_iter(run.due_in(due_s).filter(|it| it.site == 2).map(|it| it.wait() / 1000))
}

#[test]
fn a_replica_whose_syncs_take_300_ms_keeps_answering_at_the_bytes_of_50_000_appends_a_second() {
    let waits_ms = waits_beside_syncs_ms(300, 1.5..4.5);
    let late = waits_ms.iter().filter(|wait_ms| **wait_ms > 250).count();
    assert!(late == 0 && waits_ms.len() > 1000, "{late} of {} were late", waits_ms.len());
}

#[test]
fn a_replica_whose_syncs_take_700_ms_keeps_answering_too() {
    let waited_ms = waits_beside_syncs_ms(700, 1.5..5.5).into_iter().max().unwrap();
    assert!(waited_ms < 500, "an append waited {waited_ms} ms");
}

/// Three sites, with 12 MB a second at a, which is first. For 6 s a group takes 700 ms there and at b.
fn with_a_majority_of_slow_disks() -> Case {
    let slow_disks = "kind = 'slow_disk', sites = ['a', 'b'], delay_ms = 700";
    let mut case = at_rate(100.0).rate_from(0.0, 750.0).fault(0.5, 6.0, slow_disks);
    let (network, load) = (&mut case.scenario.network, &mut case.scenario.load);
    network.sites = ["a", "b", "c"].map(String::from).into();
    network.rtt_ms = vec![vec![0.0, 40.0, 60.0], vec![40.0, 0.0, 60.0], vec![60.0, 60.0, 0.0]];
    (load.site_weights, load.value_bytes) = (vec![10.0, 1.0, 1.0], vec![(16_000, 1.0)]);
    case
}

#[test]
fn a_majoritys_slow_syncs_cost_an_append_two_of_them_and_nothing_once_they_are_over() {
    let run = with_a_majority_of_slow_disks().play(9.0);
    run.expect_within("beside slow syncs", run.due_in(0.0..8.0), 1600);
    run.expect_within("afterwards", run.due_in(8.0..9.0), 150);
}

#[test]
fn lost_messages_are_made_up_for() {
    let mut case = peak();
    case.options.message_loss = 0.01;
    case.play(3.0).expect("1% of transmits lost", 0.0, &[], 700);
}

#[test]
fn a_star_and_a_chain_commit_everywhere() {
    let star = cut_unless(|a, b| SITES[a] == "fra" || SITES[b] == "fra");
    let hub_with_a_tail =
        cut_unless(|a, b| [(0, 1), (1, 2), (2, 3), (3, 4), (3, 5), (3, 6)].contains(&(a, b)));
    for (name, cuts) in [("star", star), ("chain", hub_with_a_tail)] {
        let run = peak().fault(0.0, FOR_GOOD, &cuts).play(8.5);
        run.expect(name, 0.0, &[], 2500);
        run.expect("  afterwards", 5.0, &[], 1200);
    }
}

#[test]
fn commits_resume_after_every_link_was_cut() {
    let run = peak().fault(0.0, 4.0, &cut_unless(|_, _| false)).play(8.5);
    run.expect("after a 4 s blackout", 4.0, &[], 2300);
}

#[test]
fn a_burst_that_overflows_every_link_is_soon_forgotten() {
    let links: Vec<_> = SITES.iter().map(|site| [site, "*"]).collect();
    let case = peak().fault(0.0, FOR_GOOD, &format!("kind = 'throttle', links = {links:?}, mbit_s = 16"));
    let run = case.rate_from(0.0, 30_000.0).rate_from(0.5, 5000.0).play(7.0);
    run.expect("4 s after links overflowed", 4.5, &[], 400);
}

/// A replica may refuse appends while its lane is full, so these writers have the client library to retry.
fn split_for_40_s() -> Run {
    let (mut case, part) = (at_rate(1000.0), [0, 0, 0, 1, 1, 2, 2]);
    case.options.direct_writers.clear();
    case.fault(0.0, 40.0, &cut_unless(|a, b| part[a] == part[b])).play(44.5)
}

#[test]
fn commits_resume_after_a_long_split() {
    let run = split_for_40_s();
    run.expect_within("after a 40 s split", run.due_in(40.0..42.0), 2300);
}

#[test]
fn the_last_appends_of_a_long_split_wait_no_longer() {
    split_for_40_s().expect("at the end of a 40 s split", 40.0, &[], 2300);
}

#[test]
fn the_others_barely_notice_a_return_from_a_short_cut() {
    for (site, cut_s) in ["iad", "gru", "fra", "syd"].into_iter().flat_map(|site| [(site, 0.7), (site, 2.5)])
    {
        let run =
            peak().fault(0.0, cut_s, &format!("kind = 'isolate', sites = [{site:?}]")).play(cut_s + 2.5);
        run.expect(&format!("{site} back after {cut_s} s"), cut_s, &[site], 360);
    }
}

#[test]
fn a_burst_does_not_keep_the_first_proposer_once_it_is_over() {
    // 20,000 appends, from so many writers that each is light and so counts as demand.
    let case = (0..100).fold(peak(), |case, _| case.writer("fra", 8, 20_000.0, 0.49..0.5));
    assert_eq!(case.play(2.0).first_at(2), "iad");
}

/// At peak, on links that have shown no loss for long enough to carry the fewest repairs.
fn calm_until(fault: &str) -> Case {
    Case::at_rate(5000.0).direct().fault(0.0, FOR_GOOD, fault)
}

#[test]
fn a_sudden_loss_of_packets_costs_one_more_round_trip_once() {
    for percent in [20, 50] {
        let run =
            calm_until(&format!("kind = 'loss', links = [['iad', '*']], loss_percent = {percent}")).play(7.5);
        run.expect(&format!("the first's links lose {percent}%"), 0.0, &[], 550);
        run.expect("  afterwards", 5.0, &[], 310);
    }
}

#[test]
fn the_end_of_a_lane_that_a_cut_leaves_with_a_few_soon_reaches_all() {
    for (sites, limit_ms) in [(&["syd"][..], 340), (&["iad"], 490), (&["iad", "fra", "lhr"], 750)] {
        let run = calm_until(&format!("kind = 'isolate', sites = {sites:?}")).play(3.0);
        run.expect(&format!("{sites:?} cut off, with their packets"), 0.0, sites, limit_ms);
    }
}

fn with_thin_links() -> [(&'static str, u32, Run); 3] {
    [("iad", 5), ("iad", 2), ("syd", 3)].map(|(site, mbit_s)| {
        let throttle = format!("kind = 'throttle', links = [[{site:?}, '*']], mbit_s = {mbit_s}");
        (site, mbit_s, calm_until(&throttle).play(7.5))
    })
}

#[test]
fn a_replica_with_thin_links_delays_the_others_only_a_little() {
    for (site, mbit_s, run) in with_thin_links() {
        run.expect_during(&format!("{site}'s links carry {mbit_s} Mbit/s"), 0.0..7.0, &[site], 750);
    }
}

#[test]
fn a_replica_with_thin_links_soon_costs_the_others_no_more_than_its_absence() {
    for (site, mbit_s, run) in with_thin_links() {
        run.expect(&format!("5 s after {site}'s links fell to {mbit_s} Mbit/s"), 5.0, &[site], 310);
    }
}

/// The least disk that the documented rule gives for the default retention.
#[test]
fn credit_for_disk_space_holds_back_no_append_on_disks_of_the_documented_size() {
    let mut case = peak();
    case.options.disk_bytes = Some(3_800_000_000);
    case.play(3.0).expect("on the smallest documented disks", 0.0, &[], 290);
}

/// Its inbound links carry less than the log, so it answers only with the outcomes that its peers send.
#[test]
fn a_replica_that_lags_answers_the_appends_whose_outcomes_it_missed() {
    let case = at_rate(1000.0)
        .fault(0.0, FOR_GOOD, "kind = 'throttle', links = [['*', 'syd']], one_way = true, mbit_s = 0.7")
        .fault(3.0, 3.0, "kind = 'cut', links = [['*', 'syd']], one_way = true");
    let run = case.play(15.0);
    let at_syd = |seconds| run.due_in(seconds).filter(|append| SITES[append.site] == "syd");
    run.expect_within("it lags", at_syd(1.0..2.0), 4000);
    run.expect_within("it lags, and was deaf", at_syd(2.5..4.0), 7000);
}

/// The same, but its peers restart while it is deaf, and they kept its outcomes only in memory.
#[test]
fn a_replica_that_lags_answers_the_appends_whose_outcomes_its_peers_forgot() {
    // The other sites' writers have the client library, to carry them over the restarts.
    let mut case = Case::at_rate(1000.0);
    case.scenario.load.site_weights[6] = 0.0;
    let run = case
        .writer("syd", 1024, 100.0, 0.0..9.0)
        .fault(0.0, FOR_GOOD, "kind = 'throttle', links = [['*', 'syd']], one_way = true, mbit_s = 0.7")
        .fault(3.0, 3.0, "kind = 'cut', links = [['*', 'syd']], one_way = true")
        .fault(5.0, 0.5, &format!("kind = 'kill', sites = {:?}", &SITES[..6]))
        .play(15.0);
    let at_syd = |seconds| run.due_in(seconds).filter(|append| SITES[append.site] == "syd");
    run.expect_within("later appends", at_syd(8.0..9.0), 4000);
    run.expect_within("its peers restarted while it was deaf", at_syd(2.5..4.0), 7000);
}

#[test]
fn in_one_room_a_value_that_is_sent_ahead_of_the_lane_waits_for_no_timer() {
    let median_wait_us = |value_bytes| {
        let mut case = Case::at_rate(1.0);
        let room =
            quorumline_lab::scenario::Scenario::parse(include_str!("../../../../scenarios/one-room.toml"));
        (case.scenario.network, case.scenario.load.site_weights) = (room.unwrap().network, vec![1.0; 3]);
        let run = case.writer("a", value_bytes, 20.0, -1.0..2.0).play(2.0);
        let mut waits = Vec::from_iter(run.due_in(0.0..2.0).map(|append| append.wait()));
        waits.sort();
        waits[waits.len() / 2]
    };
    let [in_lane, ahead] = [16_000, 17_000].map(median_wait_us);
    // It takes one more turn, which a simulated process gets only after 1 ms.
    assert!(ahead < in_lane + 1250, "{ahead} µs against {in_lane}");
}
