//! Figures worked out by hand on the reference topology.

use super::*;
use crate::history::example::{self, MS};
use crate::history::{Append, Call, Delivery, Digest, Entry, Event, Fault, Subscription};
use crate::scenario::{Effect, Site, Strike};

const IAD: Site = 0;
const SJC: Site = 1;
const GRU: Site = 2;
const LHR: Site = 3;
const SYD: Site = 6;

fn strike(
    history: &mut History,
    from_s: i64,
    to_s: i64,
    effect: Effect,
    sites: &[Site],
    links: &[(Site, Site)],
) {
    let strike = Strike { effect, sites: sites.to_vec(), links: links.to_vec() };
    history.faults.push(Fault { from: from_s * SECOND, to: to_s * SECOND, strike });
}

fn append(history: &mut History, site: Site, due_ms: i64, done_ms: i64, answered: bool) {
    let request = history.appends.len() as u64 + 1;
    history.appends.push(Append {
        call: Call { site, due: due_ms * MS, sent: due_ms * MS + 500, done: done_ms * MS },
        request,
        copy: false,
        hog: false,
        session: None,
        entries: vec![Entry { key: None, digest: Digest(request), bytes: 100 }],
        condition: None,
        lease: None,
        outcome: if answered { Outcome::Written(request) } else { Outcome::Refused("busy".into()) },
    });
}

fn floor(history: &History, site: Site, due_ms: i64) -> Option<f64> {
    Floors::new(history).of_request_ms(site, due_ms * MS)
}

#[test]
fn a_calm_floor_is_the_round_trip_to_a_majority() {
    let floors: Vec<f64> = (0..7).map(|site| floor(&example::empty(), site, 0).unwrap()).collect();
    assert_eq!(floors, [90.0, 140.0, 185.0, 135.0, 150.0, 165.0, 200.0]);
}

#[test]
fn a_floor_sees_a_fault_a_second_ahead_and_may_go_through_another_replica() {
    let mut history = example::empty();
    strike(&mut history, 10, 12, Effect::Delay { rtt_ms: 3000.0 }, &[], &[(IAD, LHR)]);
    let at = |ms| floor(&history, IAD, ms).unwrap();
    assert_eq!([at(8_999), at(9_000), at(11_999), at(12_000)], [90.0, 115.0, 115.0, 90.0]);

    let all_but_sjc: Vec<_> = [0, 2, 3, 4, 5].map(|site| (SYD, site)).into();
    strike(&mut history, 20, 22, Effect::Cut, &[], &all_but_sjc);
    assert_eq!(
        floor(&history, SYD, 20_000),
        Some(140.0 + 140.0),
        "through sjc, whose fourth answer is syd's"
    );
}

#[test]
fn a_slow_disk_delays_that_replicas_answer_even_to_itself() {
    let mut history = example::empty();
    strike(&mut history, 10, 20, Effect::SlowDisk { delay_ms: 300.0 }, &[IAD], &[]);
    assert_eq!(floor(&history, IAD, 15_000), Some(62.0 + 150.0));
    assert_eq!(floor(&history, GRU, 15_000), Some(200.0));
}

#[test]
fn only_a_restart_or_a_long_absence_earns_five_more_seconds() {
    for (effect, to_s, back_ms) in
        [(Effect::Pause, 15, 15_000), (Effect::Pause, 16, 21_000), (Effect::Kill, 11, 16_000)]
    {
        let mut history = example::empty();
        strike(&mut history, 10, to_s, effect, &[IAD], &[]);
        assert_eq!(floor(&history, IAD, back_ms - 1), Some(62.0 + 150.0));
        assert_eq!(floor(&history, IAD, back_ms), Some(90.0));
    }
}

#[test]
fn a_request_without_a_majority_is_in_no_other_figure() {
    let mut history = example::empty();
    strike(&mut history, 10, 20, Effect::Kill, &[IAD, SJC, GRU, LHR], &[]);
    append(&mut history, IAD, -500, -400, true);
    append(&mut history, IAD, 1_000, 1_180, true);
    append(&mut history, SYD, 9_500, 29_500, false);
    let Appends { waits, longest_gap_ms } = Measures::of(&history).appends;
    assert_eq!((waits.sent, waits.acknowledged, waits.unanswered, waits.without_majority), (1, 1, 0, 1));
    assert_eq!(
        (waits.max_ms, waits.max_stretch, longest_gap_ms),
        (Figure(180.0), Figure(2.0), Figure(180.0))
    );
}

#[test]
fn a_refusal_and_an_answer_that_came_too_late_are_infinitely_slow() {
    let mut history = example::empty();
    (0..98).for_each(|ms| append(&mut history, IAD, ms, 2 * ms + 100, true));
    append(&mut history, IAD, 200, 201, false);
    assert_eq!(Measures::of(&history).appends.waits.p50_ms, Figure(149.0));
    append(&mut history, IAD, 300, 20_301, true);
    let measures = Measures::of(&history);
    assert_eq!(measures.appends.waits.unanswered, 2);
    assert_eq!(measures.lab.p99_lateness_ms, Figure(0.5));
    assert_eq!(measures.slowest.by_wait[0].sites, [("iad".to_owned(), 2)]);
    let json = serde_json::to_value(&measures).unwrap();
    assert!(json["appends"]["p99_ms"].is_null() && json["by_site"]["iad"]["p99_stretch"].is_null());
}

#[test]
fn a_gap_needs_a_waiting_append_and_a_majority_and_ends_only_at_a_first_acknowledgement() {
    let mut history = example::empty();
    strike(&mut history, 10, 13, Effect::Pause, &[IAD, SJC, GRU, LHR], &[]);
    append(&mut history, IAD, 1_000, 1_100, true);
    append(&mut history, SYD, 8_000, 13_400, true);
    let copy = Call { done: 9_000 * MS, ..history.appends[0].call };
    history.appends.push(Append { call: copy, copy: true, ..history.appends[0].clone() });
    let measures = Measures::of(&history);
    assert_eq!(measures.appends.longest_gap_ms, Figure(2_000.0));
    let phases: Vec<_> =
        measures.by_phase.iter().map(|phase| (phase.faults.len(), phase.appends.longest_gap_ms.0)).collect();
    assert_eq!(phases, [(0, 2_000.0), (1, 0.0), (0, 400.0)]);
}

#[test]
fn an_entry_that_a_subscriber_never_got_is_infinitely_slow() {
    let mut history = example::empty();
    history.run.scenario.load.subscribers = 1;
    append(&mut history, IAD, 0, 100, true);
    append(&mut history, IAD, 10, 110, true);
    history.add(Event::Subscription(Subscription { subscriber: 0, site: SYD, at: 0, from: 1 })).unwrap();
    let entries = [(1, Digest(1))].into_iter().collect();
    history.add(Event::Delivery(Delivery { subscriber: 0, at: 250 * MS, entries })).unwrap();
    let subscribers = Measures::of(&history).subscribers;
    assert_eq!((subscribers.p50_ms, subscribers.p99_ms), (Figure(250.0), Figure::NEVER));
}

#[test]
fn an_upgrade_is_judged_by_what_was_due_before_its_end_even_if_that_is_never_answered() {
    let mut history = example::empty();
    append(&mut history, IAD, 1_000, 1_300, true);
    append(&mut history, IAD, 4_900, 4_950, false);
    append(&mut history, IAD, 6_000, 7_000, true);
    append(&mut history, IAD, 8_000, 8_100, false);
    assert!(Measures::of(&history).during_upgrade.is_none());
    history.run.scenario.upgrade_s = Some(5.0);
    let measures = Measures::of(&history);
    let figures = |it: &Appends| (it.waits.unanswered, it.longest_gap_ms.0);
    assert_eq!(
        [figures(&measures.during_upgrade.unwrap()), figures(&measures.appends)],
        [(1, 300.0), (2, 1000.0)]
    );
}
