//! A policer drops what exceeds its rate, and queues nothing. These allow twice what the values need.

use crate::case::{Case, FOR_GOOD};

/// Each site's values need 7.0 Mbit/s, in about 650 full packets a second.
fn expect_no_collapse(limit: &str) {
    let police = format!("kind = 'police', sites = ['*'], {limit}");
    let run = Case::at_rate(1000.0).fault(0.0, FOR_GOOD, &police).play_unchecked(8.0);
    let violations = run.violations();
    assert!(violations.iter().all(|it| it.starts_with("Progress")), "{violations:?}");
    // The first three seconds are for finding the policer's rate. The policer ends with the eighth.
    let late = run.percent_over(3.0..7.0, 1000);
    assert!(late < 1.0, "appends wait behind a policer, {late:.1}% of them for over a second");
    assert_eq!(violations, [""; 0]);
}

#[test]
fn appends_hardly_wait_behind_a_policer_of_bytes() {
    expect_no_collapse("mbit_s = 14.0, burst_ms = 100");
}

#[test]
fn appends_hardly_wait_behind_a_policer_of_packets() {
    expect_no_collapse("packets_per_s = 1500, burst_ms = 33");
}

#[test]
#[should_panic(expected = "known issue: appends wait while a policer's rate is being found")]
fn appends_hardly_wait_when_a_policer_sets_in() {
    let police = "kind = 'police', sites = ['*'], packets_per_s = 1500, burst_ms = 33";
    let waited_ms = Case::at_rate(1000.0).fault(0.0, FOR_GOOD, police).play(8.0).longest_wait_ms(0.0..3.0);
    assert!(waited_ms < 8000, "an append waited {waited_ms} ms");
    assert!(
        waited_ms < 1000,
        "known issue: appends wait while a policer's rate is being found, {waited_ms} ms"
    );
}
