//! The timing of one link, and the pace that a majority sets.

use std::time::Duration;

use super::link::{IDLE_HEARTBEAT, Link};
use super::pace::{Pace, SLACK_MIN, Timing};
use crate::tests::ms;

fn timing(round_trip: u64, slack: u64, lane_delay: u64) -> Timing {
    Timing { round_trip: Some(ms(round_trip)), slack: ms(slack), lane_delay: ms(lane_delay) }
}

/// The majority is 100 ms away, and never late.
fn pace() -> Pace {
    Pace::of(&[timing(100, 12, 0)], 2, ms(20))
}

/// A link with a round trip of 100 ms, whose peer promised at time 0 to be heard again within this time.
fn heard(next_within: Duration) -> Link {
    let mut link = Link::default();
    link.handle_message(ms(0), &pace());
    link.handle_promise(next_within);
    link.handle_round_trip(ms(100));
    link
}

/// The last millisecond in which the peer is not yet overdue.
fn on_time_through(link: &Link) -> u64 {
    (0..).find(|now| link.is_overdue(ms(now + 1), &pace())).unwrap()
}

#[test]
fn a_broken_promise_makes_a_peer_overdue_and_then_down_unless_we_stalled() {
    assert!(Link::default().is_overdue(ms(0), &pace()) && Link::default().is_down(ms(0), &pace()));
    let mut link = heard(ms(8));
    assert_eq!(on_time_through(&link), 20);
    assert_eq!([1220, 1221].map(|now| link.is_down(ms(now), &pace())), [false, true]);
    link.handle_own_stall(ms(300), ms(100));
    assert_eq!(on_time_through(&link), 120);
    link.handle_own_stall(ms(300), ms(900));
    assert_eq!(link.heard_at(), ms(300), "it is never heard in the future");
}

#[test]
fn an_idle_peer_is_expected_a_round_trip_after_we_first_had_work() {
    let mut link = heard(IDLE_HEARTBEAT);
    [10, 50].into_iter().for_each(|now| link.handle_sent(ms(now), true));
    assert_eq!(on_time_through(&link), 134);
    link.handle_message(ms(120), &pace());
    assert_eq!(on_time_through(&link), 144);
    link.handle_sent(ms(130), false);
    assert_eq!(on_time_through(&link), 632);

    let mut awake = heard(IDLE_HEARTBEAT / 2);
    awake.handle_sent(ms(10), true);
    assert_eq!(on_time_through(&awake), 262);
}

#[test]
fn jitter_widens_the_slack_by_steps_and_fades_with_time_rather_than_messages() {
    let (mut link, pace) = (heard(ms(8)), pace());
    link.handle_message(ms(20), &pace);
    assert_eq!((link.slack(&pace), link.dependable_round_trip()), (ms(18), Some(ms(106))));
    (0..5000).for_each(|_| link.handle_message(ms(5000), &pace));
    assert_eq!(link.slack(&pace), ms(27), "one outage is only one step");
    (1..1000).for_each(|beat| link.handle_message(ms(5000 + 8 * beat), &pace));
    assert_eq!(link.slack(&pace), SLACK_MIN);
}

#[test]
fn a_peer_that_stutters_earns_no_more_slack_than_going_around_it_would_cost() {
    let (mut link, pace) = (heard(ms(8)), pace());
    (1..100).for_each(|beat| link.handle_message(ms(1000 * beat), &pace));
    assert_eq!(link.slack(&pace), pace.slack + pace.floor);
    assert_eq!(on_time_through(&link), 99_000 + 8 + 112);
}

#[test]
fn a_fall_in_the_round_trip_is_believed_at_once_and_a_rise_only_as_it_lasts() {
    let mut link = heard(ms(8));
    let smoothed = [500, 100, 52, 40].map(|sample| {
        link.handle_round_trip(ms(sample));
        link.round_trip().unwrap()
    });
    assert_eq!(smoothed, [200, 100, 88, 40].map(ms));
}

#[test]
fn each_figure_of_the_pace_is_that_of_the_nearest_majority_or_of_as_many_as_are_heard() {
    let peers = [timing(40, 30, 1), timing(10, 15, 9), timing(30, 50, 5), timing(20, 13, 7)];
    let figures = |pace: Pace| [pace.floor, pace.slack, pace.lane_delay, pace.retry_delay];
    assert_eq!(figures(Pace::of(&peers, 3, ms(20))), [20, 15, 5, 2 * (20 + 5) + 8 * 15 + 20].map(ms));
    assert_eq!(figures(Pace::of(&peers[..1], 3, ms(0))), [40, 30, 1, 2 * (40 + 1) + 8 * 30].map(ms));
    assert_eq!(figures(Pace::of(&[], 1, ms(0))), [0, 12, 0, 8 * 12].map(ms));
}

/// Every way in which a peer can be down, unmeasured, or far better or worse than a sound one in each figure.
fn any_timing() -> Vec<Option<Timing>> {
    let values = [0, 25, 3_600_000].map(ms);
    let mut all = vec![None];
    for round_trip in values.map(Some).into_iter().chain([None]) {
        for slack in values {
            all.extend(values.map(|lane_delay| Some(Timing { round_trip, slack, lane_delay })));
        }
    }
    all
}

#[test]
fn whatever_three_of_six_peers_measure_each_figure_is_at_most_the_worst_of_the_sound_three() {
    let sound = [timing(10, 40, 20), timing(80, 12, 0), timing(30, 20, 35)];
    let worst = Pace::of(&[timing(80, 40, 35)], 2, ms(20));
    let figures = |pace: &Pace| {
        let longest_wait = pace.bound(Duration::MAX.into());
        [pace.floor, pace.slack, pace.lane_delay, pace.retry_delay, pace.slack_max(), longest_wait]
    };
    assert_eq!(figures(&worst), [80, 40, 35, 570, 120, 570].map(ms));

    let any = any_timing();
    for first in &any {
        for second in &any {
            for third in &any {
                let peers = [*first, Some(sound[0]), *second, Some(sound[1]), Some(sound[2]), *third];
                let pace = Pace::of(&Vec::from_iter(peers.into_iter().flatten()), 4, ms(20));
                let is_bounded = figures(&pace).iter().zip(figures(&worst)).all(|(own, max)| *own <= max);
                assert!(is_bounded, "{peers:?} give {pace:?}");
            }
        }
    }
}
