//! What writers see when more is offered to one replica than it can carry, or when it only seems so.
//!
//! Three replicas are 200 ms apart, and direct writers call the one at `a` for 20 s.

use std::collections::BTreeMap;
use std::ops::Range;

use quorumline_lab::history::{Outcome, SECOND};
use quorumline_sim::player::{Journey, JourneyEnd};

use crate::case::{Case, FOR_GOOD, Run};

const KIB: usize = 1 << 10;
const MIB: usize = 1 << 20;
const LENGTH_S: f64 = 20.0;
const ALWAYS: Range<f64> = -1.0..FOR_GOOD;
const WHOLE_RUN: Range<f64> = 0.0..FOR_GOOD;
/// What an append waits beyond the round trip when nothing is wrong: for its batch, for the votes and for turns.
const OVERHEAD_MS: i64 = 15;
/// What a busy link carries for each byte of a value.
const WIRE_BYTES_PER_BYTE: f64 = 1.2;
/// The most that a replica may hold of appends that it has neither answered nor refused.
const HELD_BYTES_MAX: i64 = 60 << 20;

fn cluster(rtt_ms: f64) -> Case {
    let mut case = Case::at_rate(0.0);
    let (network, load) = (&mut case.scenario.network, &mut case.scenario.load);
    network.sites = ["a", "b", "c"].map(String::from).into();
    network.rtt_ms = (0..3).map(|a| (0..3).map(|b| if a == b { 0.0 } else { rtt_ms }).collect()).collect();
    (network.jitter_ms, load.clients, load.site_weights) = (0.0, 1, vec![1.0; 3]);
    case
}

/// A bottleneck that the links do not show.
fn with_disks(mib_s: usize) -> Case {
    let mut case = cluster(200.0);
    case.options.disk_bytes_per_s = Some((mib_s * MIB) as f64);
    case
}

/// Links that carry this much of values, beside the headers, repairs and votes that go with them.
fn with_links(mib_s: usize) -> Case {
    let mut case = cluster(200.0);
    case.scenario.network.link_mbit_s = Some((mib_s * MIB) as f64 * WIRE_BYTES_PER_BYTE / 125e3);
    case
}

fn all_links(kind_and_value: &str) -> String {
    format!("links = [['*', '*']], {kind_and_value}")
}

/// Plays the case, and checks what must hold in all of them.
fn play(case: Case) -> Run {
    let run = case.play(LENGTH_S);
    let appends: BTreeMap<_, _> = run.played.history.appends.iter().map(|it| (it.request, it)).collect();
    let (mut last_positions, mut changes) = (BTreeMap::new(), Vec::new());
    for journey in &run.played.journeys {
        let append = appends[&journey.request];
        if let Outcome::Written(position) = append.outcome {
            let last = last_positions.insert(journey.writer, position);
            assert!(last < Some(position), "a writer's appends keep their order: {journey:?}");
        }
        // A refusal that comes in the replica's next turn, a millisecond later, was given at once.
        if append.call.done - append.call.due > 1000 {
            let bytes = i64::from(append.entries[0].bytes);
            changes.extend([(append.call.due, bytes), (append.call.done, -bytes)]);
        }
    }
    changes.sort_unstable();
    let mut held_bytes = 0;
    for (at, change) in changes {
        held_bytes += change;
        assert!(held_bytes <= HELD_BYTES_MAX, "{held_bytes} bytes are held at {at} µs");
    }
    run
}

/// Writers are numbered from 0, in the order in which the case adds them.
impl Run {
    fn appends_of(&self, writers: Range<usize>, due_s: Range<f64>) -> impl Iterator<Item = &Journey> {
        let first = self.played.history.run.scenario.load.clients;
        self.due_in(due_s).filter(move |append| writers.contains(&(append.writer - first)))
    }

    fn written(&self, writers: Range<usize>) -> usize {
        self.appends_of(writers, WHOLE_RUN).filter(|append| append.wait() < i64::MAX).count()
    }

    /// Leaves out what was still under way when the load ended, and so took none of the run's capacity.
    fn written_in_time(&self, writers: Range<usize>) -> usize {
        let end = (self.played.history.run.scenario.duration_s * SECOND as f64) as i64;
        self.appends_of(writers, WHOLE_RUN).filter(|append| append.wait() <= end - append.due).count()
    }

    fn unwritten(&self, writer: usize) -> usize {
        self.appends_of(writer..writer + 1, WHOLE_RUN).count() - self.written(writer..writer + 1)
    }

    /// When every link suddenly slows, the consensus hedges, and for a moment commits take more than a round trip.
    /// Admission must add nothing even then.
    fn expect_admitted_at_once(&self) {
        for append in self.due_in(WHOLE_RUN) {
            let is_prompt = matches!(append.end, JourneyEnd::Answered { stages: [_, _, ..=1000, ..], .. });
            assert!(is_prompt, "{append:?}");
        }
    }

    /// `limit_ms` does not include [`OVERHEAD_MS`].
    #[track_caller]
    fn expect_of_first(&self, name: &str, from_s: f64, limit_ms: i64) {
        self.expect_within(name, self.appends_of(0..1, from_s..FOR_GOOD), limit_ms + OVERHEAD_MS);
    }
}

#[test]
fn a_lone_writer_waits_one_round_trip() {
    play(cluster(200.0).writer("a", KIB, 1000.0, ALWAYS)).expect_of_first("a lone writer", 0.0, 200);
}

/// Returns the run, and how many MiB a second of the flood were written.
fn flood_the_disks(value_bytes: usize) -> (Run, usize) {
    let case = with_disks(25).writer("a", KIB, 20.0, ALWAYS);
    let run = play(case.writer("a", value_bytes, (100 * MIB / value_bytes) as f64, 1.0..FOR_GOOD));
    assert!(run.unwritten(0) == 0 && run.unwritten(1) > 0);
    let carried_mib_s = run.written_in_time(1..2) * value_bytes / MIB / 19;
    (run, carried_mib_s)
}

#[test]
fn a_flood_of_small_values_barely_delays_a_light_writer() {
    flood_the_disks(KIB).0.expect_of_first("beside a flood of small values", 4.0, 500);
}

#[test]
fn a_flood_of_large_values_barely_delays_a_light_writer() {
    flood_the_disks(MIB).0.expect_of_first("beside a flood of large values", 4.0, 500);
}

#[test]
fn a_flood_of_small_values_fills_the_disks() {
    let (_, carried_mib_s) = flood_the_disks(KIB);
    assert!(carried_mib_s >= 22, "{carried_mib_s} MiB/s");
}

#[test]
fn a_flood_of_large_values_fills_the_disks() {
    let (_, carried_mib_s) = flood_the_disks(MIB);
    assert!(carried_mib_s >= 22, "{carried_mib_s} MiB/s");
}

#[test]
fn floods_share_equally_whatever_they_offer() {
    let floods = [(KIB, 20_000.0), (KIB, 100_000.0), (MIB, 100.0)];
    let add = |case: Case, &(bytes, per_s)| case.writer("a", bytes, per_s, WHOLE_RUN);
    let run = play(floods.iter().fold(with_disks(30), add));
    for (writer, (bytes, _)) in floods.into_iter().enumerate() {
        let mib_s = run.written_in_time(writer..writer + 1) * bytes / MIB / 20;
        assert!((8..=12).contains(&mib_s), "writer {writer}: {mib_s} MiB/s");
    }
}

#[test]
fn waits_are_normal_two_seconds_after_an_overload() {
    let case = with_disks(10).writer("a", KIB, 1000.0, ALWAYS);
    let run = play((0..50).fold(case, |case, _| case.writer("a", KIB, 1000.0, 2.0..10.0)));
    assert!(run.unwritten(1) > 0, "{}", run.unwritten(1));
    run.expect_of_first("2 s after an overload", 12.0, 202);
}

fn slow_the_network() -> Run {
    let case = cluster(150.0).fault(5.0, 7.0, &all_links("kind = 'delay', rtt_ms = 600"));
    play(case.writer("a", KIB, 5000.0, ALWAYS))
}

#[test]
fn a_slower_network_is_not_taken_for_an_overload() {
    assert_eq!(slow_the_network().unwritten(0), 0);
}

#[test]
fn a_slower_network_costs_only_its_round_trip() {
    let run = slow_the_network();
    run.expect_of_first("round trips of 600 ms", 7.0, 601);
    run.expect_admitted_at_once();
}

#[test]
fn a_burst_that_the_lane_can_carry_is_let_in() {
    let run = play(cluster(200.0).writer("a", KIB, 50_000.0, 1.0..FOR_GOOD));
    assert_eq!(run.unwritten(0), 0, "part of the burst is refused");
    run.expect_of_first("3 s into a burst", 4.0, 201);
}

fn expect_a_busy_link_and_a_short_queue(writers: usize, name: &str) {
    let flood = |case: Case, _| case.writer("a", KIB, (10_000 / writers) as f64, WHOLE_RUN);
    let run = play((0..writers).fold(with_links(3).writer("a", KIB, 10.0, ALWAYS), flood));
    let carried_bytes_per_s = run.written_in_time(0..writers + 1) * KIB / 20;
    assert!(carried_bytes_per_s > 3 * MIB * 3 / 4, "{carried_bytes_per_s}");
    assert_eq!(run.unwritten(0), 0);
    println!("{carried_bytes_per_s} bytes a second were carried");
    run.expect_of_first("the ceiling beside any flood", 4.0, 900);
    // The round trip, a link's queue of 100 ms, and one turn of every other writer.
    run.expect_of_first(name, 4.0, 200 + 100 + writers as i64 / 3);
}

#[test]
fn a_full_link_stays_busy_and_its_queue_short_beside_a_flood() {
    expect_a_busy_link_and_a_short_queue(1, "beside 1 on a full link");
}

/// Each link then carries half of the lane, and the peers pass their halves on. That doubles the throughput, and adds a hop.
#[test]
#[should_panic(expected = "known issue: beside 100 on a full link")]
fn a_full_link_stays_busy_and_its_queue_short_however_many_write() {
    expect_a_busy_link_and_a_short_queue(100, "known issue: beside 100 on a full link");
}

#[test]
fn a_lane_of_ordinary_speed_is_not_blamed_for_long_round_trips() {
    let case = cluster(200.0).fault(0.0, FOR_GOOD, &all_links("kind = 'delay', rtt_ms = 1200"));
    let run = play(case.writer("a", KIB, 1000.0, ALWAYS));
    run.expect_of_first("round trips 1 s longer", 2.0, 1201);
    run.expect_admitted_at_once();
}

#[test]
fn a_backlog_drains_through_spare_room_and_fresh_appends_do_not_queue_behind_it() {
    let case = with_links(3).writer("a", KIB, 1000.0, ALWAYS);
    let case = (0..20).fold(case, |case, _| case.writer("a", KIB, 200.0, 0.0..5.0));
    let run =
        play((0..20).fold(case, |case, _| case.writer("a", KIB, 200.0, 5.0..FOR_GOOD).marked_backlog()));
    run.expect_of_first("beside a backlog", 7.0, 240);
    let drained_per_s = run.written_in_time(21..41) / 15;
    assert!(drained_per_s > 500, "{drained_per_s}");
}

#[test]
fn large_values_that_come_together_enter_a_link_one_at_a_time() {
    let run = play(with_links(25).writer("a", KIB, 100.0, ALWAYS).writer("a", MIB, 1000.0, 5.0..5.004));
    assert!(run.written(1..2) >= 4 && run.unwritten(1) == 0);
    run.expect_of_first("beside large values", 0.0, 200 + 42);
}

#[test]
fn large_values_do_not_hold_light_writers_to_the_pace_of_links_that_have_healed() {
    let case = with_links(100).fault(0.0, 3.0, &all_links("kind = 'throttle', mbit_s = 25"));
    let run = play(case.writer("a", KIB, 20.0, ALWAYS).writer("a", MIB, 20.0, WHOLE_RUN).marked_backlog());
    assert_eq!(run.unwritten(0), 0);
    run.expect_of_first("2 s after the links healed", 5.0, 220);
    assert!(run.written_in_time(1..2) > 20, "{}", run.written_in_time(1..2));
}

#[test]
fn only_fresh_appends_of_light_writers_draw_the_first_proposer() {
    let rival = |bytes, per_s| {
        Case::at_rate(0.0).writer("iad", KIB, 2.0, ALWAYS).writer("syd", bytes, per_s, WHOLE_RUN)
    };
    let cases =
        [(rival(KIB, 100.0), true), (rival(KIB, 100.0).marked_backlog(), false), (rival(MIB, 20.0), false)];
    for (case, draws) in cases {
        let run = play(case);
        assert!(run.first_at(0) == "iad" && run.written(1..2) > 200);
        assert_eq!(run.first_at(20) != "iad", draws);
    }
}
