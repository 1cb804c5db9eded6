//! What an append costs a replica, in counts that are the same on every machine.
//!
//! A count that is a tenth over its record means that the data path has become dearer. If one is a fifth under, lower the
//! record, so that the gain is held. `--nocapture` prints the counts.

use quorumline_sim::player::trace::{self, Costs};

use crate::case::Case;

#[track_caller]
fn expect(appends_per_s: f64, records: [f64; 4]) {
    let mut case = Case::at_rate(appends_per_s);
    case.scenario.load.keys = 100_000;
    let costs = trace::costs(&case.play(2.0).played);
    println!("{costs}");
    let Costs { allocations, copies, turns, sends, .. } = costs;
    let counts = [("allocations", allocations), ("copies", copies), ("turns", turns), ("sends", sends)];
    for ((name, count), record) in counts.into_iter().zip(records) {
        // Copies are counted only with glibc.
        if name != "copies" || cfg!(target_env = "gnu") {
            assert!((0.8..1.1).contains(&(count / record)), "{count:.3} {name} an append, against {record}");
        }
    }
}

#[test]
fn a_trickle_of_appends_keeps_its_costs() {
    expect(50.0, [1410.0, 153.0, 17.7, 32.6]);
}

#[test]
fn five_thousand_appends_a_second_keep_their_costs() {
    expect(5000.0, [27.7, 9.8, 0.2, 0.355]);
}

#[test]
fn twenty_thousand_appends_a_second_keep_their_costs() {
    expect(20_000.0, [8.8, 7.2, 0.05, 0.077]);
}
