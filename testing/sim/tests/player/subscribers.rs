//! A subscriber that is fed from another site gets what the link has to spare, and appends do not wait for it.

use quorumline_lab::report::Report;

use crate::case::{Case, Run};

/// The log is 8.4 Mbit/s and the links carry 8. The first subscriber lives at the paused site.
fn play(subscribers: usize) -> Run {
    let mut case = Case::at_rate(1000.0).fault(0.0, 10.0, "kind = 'pause', sites = ['iad']");
    (case.scenario.network.link_mbit_s, case.scenario.load.subscribers) = (Some(8.0), subscribers);
    case.play(10.0)
}

/// Of the paused site's appends, once its clients have moved.
fn p99_wait_ms(run: &Run) -> f64 {
    let mut waits: Vec<_> = run.due_in(2.0..9.0).filter(|it| it.site == 0).map(|it| it.wait()).collect();
    waits.sort();
    waits[waits.len() * 99 / 100] as f64 / 1000.0
}

#[test]
fn a_subscriber_away_from_home_lags_and_catches_up_and_its_sites_appends_barely_notice() {
    let (with, without) = (play(1), play(0));
    let waits = [&with, &without].map(p99_wait_ms);
    let subscribers = Report::of(&with.played.history).measures.subscribers;
    println!(
        "p99 of appends, with a subscriber and without: {waits:?} ms; of entries: {} ms",
        subscribers.p99_ms
    );
    assert!(waits[0] < 1.1 * waits[1], "{waits:?}");
    assert!(subscribers.p99_ms.0 > 1000.0 && subscribers.undelivered == 0);
}

/// Over TCP, the paused site's subscriber would get a sixth of the log's 25 Mbit/s.
#[test]
fn a_subscriber_keeps_up_across_a_lossy_link_while_its_replica_is_paused_and_catches_up() {
    let mut case = Case::at_rate(3000.0).fault(0.0, 6.0, "kind = 'pause', sites = ['iad']");
    (case.scenario.network.loss_percent, case.scenario.load.subscribers) = (0.3, 1);
    let subscribers = Report::of(&case.play(10.0).played.history).measures.subscribers;
    assert!(subscribers.p99_ms.0 < 1000.0 && subscribers.undelivered == 0, "{subscribers:?}");
}
