use crate::peer::{IDLE_HEARTBEAT, Link};
use crate::testing::ms;

fn heard(next_within_ms: u64) -> Link {
    let mut link = Link::default();
    link.handle_message(ms(0));
    link.handle_promise(ms(next_within_ms));
    link.handle_round_trip(ms(0), ms(100));
    link
}

fn prompt_through(link: &Link) -> u64 {
    (0..).find(|now| link.is_late(ms(now + 1))).unwrap()
}

#[test]
fn a_broken_promise_makes_a_peer_late_and_then_absent_unless_we_stalled() {
    assert!(Link::default().is_late(ms(0)) && Link::default().is_absent(ms(0)));
    let mut link = heard(8);
    assert_eq!(prompt_through(&link), 20);
    assert_eq!([1220, 1221].map(|now| link.is_absent(ms(now))), [false, true]);
    link.forgive(ms(300), ms(100));
    assert_eq!(prompt_through(&link), 120);
    link.forgive(ms(300), ms(900));
    assert_eq!(link.heard_at(), ms(300));
}

#[test]
fn an_idle_peer_is_expected_a_round_trip_after_we_first_had_work() {
    let mut link = heard(IDLE_HEARTBEAT.as_millis() as u64);
    [10, 50].into_iter().for_each(|now| link.summon(ms(now), true));
    assert_eq!(prompt_through(&link), 134);
    link.handle_message(ms(120));
    assert_eq!(prompt_through(&link), 144);
    link.summon(ms(130), false);
    assert_eq!(prompt_through(&link), 632);

    let mut awake = heard(250);
    awake.summon(ms(10), true);
    assert_eq!(prompt_through(&awake), 262);
}

#[test]
fn jitter_widens_the_slack_by_steps_and_fades_with_time_rather_than_messages() {
    let mut link = heard(8);
    link.handle_message(ms(20));
    assert_eq!((link.slack(), link.dependable_round_trip()), (ms(18), Some(ms(106))));
    link.handle_message(ms(5000));
    (0..5000).for_each(|_| link.handle_message(ms(5000)));
    assert_eq!(link.slack(), ms(27));
    (1..1000).for_each(|beat| link.handle_message(ms(5000 + 8 * beat)));
    assert_eq!(link.slack(), ms(12));
}

#[test]
fn a_fall_in_the_round_trip_is_believed_at_once_and_a_rise_is_a_queue_until_it_lasts() {
    let mut link = heard(8);
    let mut sample = |now, round_trip| {
        link.handle_round_trip(ms(now), ms(round_trip));
        (link.round_trip().unwrap().as_millis(), link.queue().as_millis())
    };
    assert_eq!([sample(0, 500), sample(0, 100), sample(1000, 40)], [(200, 0), (100, 0), (40, 0)]);
    assert_eq!([sample(2000, 40), sample(7000, 80), sample(7001, 50)], [(40, 0), (50, 10), (50, 0)]);
}

#[test]
fn a_round_trip_that_leaps_is_no_queue() {
    let queue_after = |samples: &[u64]| {
        let mut link = heard(8);
        samples.iter().for_each(|sample| link.handle_round_trip(ms(0), ms(*sample)));
        link.queue().as_millis()
    };
    assert_eq!([queue_after(&[250]), queue_after(&[251]), queue_after(&[250, 400])], [37, 0, 103]);
}

#[test]
fn a_link_has_room_unless_it_is_full_crowded_or_capped() {
    let queued = |queue_ms: u64| {
        let mut link = heard(8);
        link.handle_round_trip(ms(0), ms(100 + 4 * queue_ms));
        link
    };
    assert_eq!([12, 13].map(|queue| queued(queue).is_queueing()), [false, true]);
    assert_eq!([24, 25].map(|queue| queued(queue).has_room()), [true, false]);
    let (mut crowded, mut capped) = (heard(8), heard(8));
    (crowded.is_crowded, capped.capacity_bytes_per_s) = (true, Some(1e6));
    assert!(!crowded.has_room() && !capped.has_room());
}
