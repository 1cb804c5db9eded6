//! Admission in front of a model lane: a link of fixed capacity, then a fixed delay. Time is virtual.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use super::{Admission, Congestion, Signs, Urgency, Verdict};
use crate::limits::{ADMITTED_BYTES_MAX, QUEUED_BYTES_MAX};

const KIB: usize = 1 << 10;
const MIB: usize = 1 << 20;
const ALWAYS: Range<u64> = 0..u64::MAX;

struct Load {
    bytes: usize,
    per_s: u64,
    during_ms: Range<u64>,
    urgency: Urgency,
}

impl Load {
    fn new(bytes: usize, per_s: u64, during_ms: Range<u64>) -> Self {
        Self { bytes, per_s, during_ms, urgency: Urgency::Fresh }
    }
}

#[derive(Clone, Default)]
struct Seen {
    /// When each applied append arrived, and how long it waited.
    waits_ms: Vec<(u64, u64)>,
    refused: usize,
}

impl Seen {
    fn worst_ms(&self, arrived_ms: Range<u64>) -> u64 {
        self.waits_ms.iter().filter(|(at, _)| arrived_ms.contains(at)).map(|(_, wait)| *wait).max().unwrap()
    }
}

/// A bottleneck that round trips do not show, such as a disk.
fn play(bytes_per_s: usize, delay_ms: impl Fn(u64) -> u64, loads: &[Load]) -> Vec<Seen> {
    play_with(bytes_per_s, delay_ms, |_| None, loads)
}

/// Plays one writer for each load for 20 s. `sense` is given the link's queue of 150 ms ago.
fn play_with(
    link_bytes_per_s: usize,
    delay_ms: impl Fn(u64) -> u64,
    sense: impl Fn(Duration) -> Option<Congestion>,
    loads: &[Load],
) -> Vec<Seen> {
    let mut queues = VecDeque::from([Duration::ZERO; 150]);
    let mut admission = Admission::<usize, (usize, u64)>::default();
    let mut seen = vec![Seen::default(); loads.len()];
    let mut lane = VecDeque::<(u64, u64, (usize, u64))>::new();
    let (mut link_free_ms, mut ticket) = (0.0f64, 0);
    let mut held_bytes = 0;
    for now_ms in 0..20_000 {
        let now = Duration::from_millis(now_ms);
        while let Some((_, ticket, (writer, at))) = lane.pop_front_if(|(due_ms, ..)| *due_ms <= now_ms) {
            admission.handle_applied(now, ticket);
            seen[writer].waits_ms.push((at, now_ms - at));
            held_bytes -= loads[writer].bytes;
        }
        queues.push_back(Duration::from_millis(link_free_ms as u64).saturating_sub(now));
        admission.tick(now, Signs { congestion: queues.pop_front().and_then(&sense), ..Signs::default() });
        let mut admitted: Vec<_> = std::iter::from_fn(|| admission.poll_admitted(now)).collect();
        let mut refused = if now_ms % 100 == 0 { admission.poll_expired(now) } else { Vec::new() };
        for (writer, load) in loads.iter().enumerate().filter(|(_, load)| load.during_ms.contains(&now_ms)) {
            for _ in now_ms * load.per_s / 1000..(now_ms + 1) * load.per_s / 1000 {
                ticket += 1;
                held_bytes += load.bytes;
                match admission.offer(now, writer, load.urgency, ticket, load.bytes, (writer, now_ms)) {
                    Verdict::Admitted(item) => admitted.push((ticket, item)),
                    Verdict::Queued => {}
                    Verdict::Refused => refused.push((ticket, (writer, now_ms))),
                }
            }
        }
        for (_, (writer, _)) in refused {
            seen[writer].refused += 1;
            held_bytes -= loads[writer].bytes;
        }
        for (ticket, item) in admitted {
            let sending_ms = 1000.0 * loads[item.0].bytes as f64 / link_bytes_per_s as f64;
            link_free_ms = link_free_ms.max(now_ms as f64) + sending_ms;
            lane.push_back((link_free_ms as u64 + delay_ms(now_ms), ticket, item));
        }
        assert!(held_bytes <= ADMITTED_BYTES_MAX + QUEUED_BYTES_MAX);
    }
    for seen in &seen {
        assert!(seen.waits_ms.is_sorted_by_key(|(at, _)| at), "a writer's appends keep their order");
    }
    seen
}

#[test]
fn a_flood_fills_the_link_and_barely_delays_a_light_writer() {
    for bytes in [KIB, MIB] {
        let flood = Load::new(bytes, (100 * MIB / bytes) as u64, 1000..u64::MAX);
        let seen = play(25 * MIB, |_| 200, &[Load::new(KIB, 20, ALWAYS), flood]);
        let carried_mib_s = seen[1].waits_ms.len() * bytes / MIB / 19;
        assert_eq!(seen[0].refused, 0);
        assert!(seen[0].worst_ms(4000..20_000) <= 500);
        assert!(carried_mib_s >= 22 && seen[1].refused > 0);
    }
}

#[test]
fn floods_share_equally_whatever_they_offer() {
    let flood = |bytes, per_s| Load::new(bytes, per_s, ALWAYS);
    let loads = [flood(KIB, 20_000), flood(KIB, 100_000), flood(MIB, 100)];
    let seen = play(30 * MIB, |_| 200, &loads);
    for (load, seen) in loads.iter().zip(seen) {
        let mib_s = seen.waits_ms.len() * load.bytes / MIB / 20;
        assert!((8..=12).contains(&mib_s), "{mib_s} MiB/s");
    }
}

#[test]
fn waits_are_normal_two_seconds_after_an_overload() {
    let mut loads: Vec<_> = (0..50).map(|_| Load::new(KIB, 1000, 2000..10_000)).collect();
    loads.push(Load::new(KIB, 1000, ALWAYS));
    let seen = play(10 * MIB, |_| 200, &loads);
    assert!(seen[0].refused > 0);
    assert!(seen[50].worst_ms(12_000..20_000) <= 202);
}

#[test]
fn a_slower_network_is_not_taken_for_an_overload() {
    let delay_ms = |now_ms| if (5000..12_000).contains(&now_ms) { 600 } else { 150 };
    let seen = play(1000 * MIB, delay_ms, &[Load::new(KIB, 5000, ALWAYS)]);
    assert_eq!(seen[0].refused, 0);
    assert!(seen[0].worst_ms(ALWAYS) <= 601);
}

#[test]
fn the_window_opens_for_a_burst_that_the_lane_can_carry() {
    let seen = play(1000 * MIB, |_| 200, &[Load::new(KIB, 50_000, 1000..u64::MAX)]);
    assert_eq!(seen[0].refused, 0);
    assert!(seen[0].worst_ms(4000..20_000) <= 201);
}

fn congestion(queue: Duration) -> Option<Congestion> {
    let round_trip = Duration::from_millis(200) + queue;
    (queue > Duration::from_millis(25)).then_some(Congestion { queue, round_trip, is_dropping: false })
}

#[test]
fn the_pace_keeps_a_link_busy_and_its_queue_short_however_many_write() {
    for writers in [1, 100] {
        let flood = |_| Load::new(KIB, 10_000 / writers, ALWAYS);
        let mut loads = vec![Load::new(KIB, 10, ALWAYS)];
        loads.extend((0..writers).map(flood));
        let seen = play_with(3 * MIB, |_| 200, congestion, &loads);
        let carried: usize = seen.iter().map(|seen| seen.waits_ms.len() * KIB).sum();
        assert!(carried / 20 > 3 * MIB * 3 / 4);
        assert_eq!(seen[0].refused, 0);
        // The delay, a link's queue of 100 ms, and one turn of every other writer.
        assert!(seen[0].worst_ms(4000..20_000) <= 200 + 100 + writers / 3);
    }
}

#[test]
fn a_lane_of_ordinary_speed_is_not_blamed_for_long_round_trips() {
    let always = |_| congestion(Duration::from_secs(1));
    let seen = play_with(1000 * MIB, |_| 200, always, &[Load::new(KIB, 1000, ALWAYS)]);
    assert!(seen[0].refused == 0 && seen[0].worst_ms(ALWAYS) <= 201);
}

#[test]
fn a_backlog_drains_through_spare_room_and_fresh_appends_do_not_queue_behind_it() {
    let mut loads = vec![Load::new(KIB, 1000, ALWAYS)];
    loads.extend((0..20).map(|_| Load::new(KIB, 200, 0..5000)));
    loads.extend((0..20).map(|_| Load { urgency: Urgency::Backlog, ..Load::new(KIB, 200, 5000..u64::MAX) }));
    let seen = play_with(3 * MIB, |_| 200, congestion, &loads);
    assert!(seen[0].worst_ms(7000..20_000) <= 240, "{}", seen[0].worst_ms(7000..20_000));
    let drained: usize = seen[21..].iter().map(|seen| seen.waits_ms.len()).sum();
    assert!(drained / 15 > 500, "{drained}");
}

#[test]
fn large_values_that_come_together_enter_a_link_one_at_a_time() {
    let loads = [Load::new(KIB, 100, ALWAYS), Load::new(MIB, 1000, 5000..5004)];
    let seen = play_with(25 * MIB, |_| 200, congestion, &loads);
    assert_eq!(seen[1].waits_ms.len(), 4);
    assert!(seen[0].worst_ms(ALWAYS) <= 200 + 42);
}

#[test]
fn large_values_do_not_hold_light_writers_to_the_pace_of_links_that_have_healed() {
    let calls = std::cell::Cell::new(0);
    let drops_at_first = |_| {
        let sign =
            congestion(Duration::from_millis(300)).map(|sign| Congestion { is_dropping: true, ..sign });
        sign.filter(|_| calls.replace(calls.get() + 1) < 3000)
    };
    let flood = Load { urgency: Urgency::Backlog, ..Load::new(MIB, 20, ALWAYS) };
    let seen = play_with(100 * MIB, |_| 200, drops_at_first, &[Load::new(KIB, 20, ALWAYS), flood]);
    assert_eq!(seen[0].refused, 0);
    assert!(seen[0].worst_ms(5000..20_000) <= 220, "{}", seen[0].worst_ms(5000..20_000));
    assert!(seen[1].waits_ms.len() > 20, "{}", seen[1].waits_ms.len());
}

#[test]
fn only_fresh_appends_of_light_writers_draw_the_first_proposer() {
    let mut admission = Admission::<u64, ()>::default();
    let offers = [(Urgency::Fresh, KIB), (Urgency::Backlog, KIB), (Urgency::Fresh, MIB)];
    for (ticket, (urgency, bytes)) in (0..).zip(offers) {
        let verdict = admission.offer(Duration::ZERO, ticket, urgency, ticket, bytes, ());
        assert_eq!((verdict, admission.is_demand(ticket)), (Verdict::Admitted(()), ticket == 0));
    }
}
