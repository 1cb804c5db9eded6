//! The reference network at its peak load, on wires that the log nearly fills.

use std::ops::Range;

use quorumline_sim::player::JourneyEnd;

use crate::case::{Case, Run};

const SITES: f64 = 7.0;
/// The values that must cross each site's wire, each way.
const VALUES_MBIT_S: f64 = 5000.0 * 1024.0 * 8e-6 * (SITES - 1.0) / SITES;

fn wire_mbit_s(percent_full: f64) -> f64 {
    VALUES_MBIT_S * 100.0 / percent_full
}

fn filled_to(percent: f64) -> Case {
    let mut case = Case::at_rate(5000.0);
    let (network, wire) = (&mut case.scenario.network, Some(wire_mbit_s(percent)));
    (network.uplink_mbit_s, network.downlink_mbit_s) = (wire, wire);
    case
}

impl Run {
    /// Checks that second copies took under 5% of the mean wire, and returns the percentage that first copies took.
    #[track_caller]
    fn expect_few_second_copies(&self, percent_full: f64, seconds: Range<usize>) -> f64 {
        let wire_bytes = wire_mbit_s(percent_full) * 125e3 * SITES * seconds.len() as f64;
        let received = self.replication_in(seconds);
        let [first, second] =
            [received.first_copies, received.second_copies].map(|it| 100.0 * it as f64 / wire_bytes);
        println!("first copies {first:.1}%, second copies {second:.1}%");
        assert!(second < 5.0, "second copies took {second:.1}% of the wire");
        first
    }
}

#[test]
fn wires_that_are_four_fifths_full_carry_every_append_through_a_pause() {
    let run = filled_to(80.0).fault(2.0, 3.0, "kind = 'pause', sites = ['@first']").play(14.0);
    run.expect_few_second_copies(80.0, 0..14);
    run.expect_within("before the pause", run.due_in(0.0..1.5), 700);
    run.expect_within("during and after it", run.due_in(1.5..14.0), 5000);
}

#[test]
fn wires_that_are_half_full_carry_every_append_through_spikes() {
    let spike = "kind = 'delay', links = [['*', '*']], rtt_ms = 900";
    let case = (0..5).fold(filled_to(50.0), |case, index| case.fault(1.1 * f64::from(index), 0.3, spike));
    let run = case.play_unchecked(14.0);
    run.expect_few_second_copies(50.0, 0..10);
    run.expect_within("through the spikes", run.due_in(0.0..11.0), 15_000);
    run.expect_within("6 s after the last", run.due_in(11.0..14.0), 600);
}

#[test]
fn beyond_capacity_the_wires_stay_useful_and_recover_when_the_load_drops() {
    let run = filled_to(80.0).direct().rate_from(0.0, 7000.0).rate_from(6.0, 3000.0).play_unchecked(13.0);
    assert!(run.expect_few_second_copies(80.0, 2..6) > 75.0);
    let answered = run.due_in(0.0..6.0).filter(|append| append.end != JourneyEnd::Unanswered).count();
    assert!(answered > 6 * 4800, "only the excess may be refused, but {answered} were answered");
    run.expect_within("5 s after the load dropped", run.due_in(11.0..13.0), 450);
}

/// The spikes take more than the wires have to spare, so a backlog builds up.
#[test]
fn wires_that_are_four_fifths_full_keep_committing_through_spikes() {
    let spike = "kind = 'delay', links = [['*', '*']], rtt_ms = 900";
    let case = (0..9).fold(filled_to(80.0), |case, index| case.fault(1.1 * f64::from(index), 0.3, spike));
    let violations = case.play_unchecked(24.0).violations();
    assert!(violations.iter().all(|it| it.starts_with("Progress:")), "{violations:?}");
    assert!(violations.is_empty(), "spikes stall wires that are four fifths full: {}", violations[0]);
}
