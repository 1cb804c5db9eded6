//! Admission alone: the test says what the links would take, and when a command is decided.

use std::collections::VecDeque;
use std::time::Duration;

use proptest::collection::vec;
use proptest::prelude::*;

use super::Bottleneck::{self, Commits, Stores, Syncs};
use super::{Admission, Allowance, Size, Urgency, Verdict};
use crate::limits::*;

const KIB: usize = 1 << 10;
const MIB: usize = 1 << 20;
const AMPLE: usize = usize::MAX / 2;

/// A writer is a letter, and each append carries its writer and size.
#[derive(Default)]
struct Door {
    admission: Admission<char, (char, usize)>,
    now: Duration,
    last_ticket: u64,
    bottleneck: Option<Bottleneck>,
}

impl Door {
    /// The links take 100 MiB a second, and at present this much.
    fn allow(&mut self, bytes: usize, spare_bytes: usize) -> &mut Self {
        self.admission.set_allowance(Allowance {
            bytes,
            spare_bytes,
            bytes_per_s: 100.0 * MIB as f64,
            ..Allowance::default()
        });
        self
    }

    fn offer(&mut self, writer: char, urgency: Urgency, bytes: usize) -> Verdict<(char, usize)> {
        self.last_ticket += 1;
        self.admission.offer(
            self.now,
            writer,
            urgency,
            self.last_ticket,
            Size { bytes, work: 0 },
            (writer, bytes),
        )
    }

    fn admits(&mut self, writer: char, bytes: usize) -> bool {
        matches!(self.offer(writer, Urgency::Fresh, bytes), Verdict::Admitted(_))
    }

    fn queue(&mut self, writer: char, urgency: Urgency, bytes: usize, count: usize) {
        (0..count).for_each(|_| assert_eq!(self.offer(writer, urgency, bytes), Verdict::Queued));
    }

    fn admitted(&mut self) -> Vec<(u64, (char, usize))> {
        std::iter::from_fn(|| self.admission.poll_admitted(self.now)).collect()
    }

    fn admitted_writers(&mut self) -> String {
        self.admitted().into_iter().map(|(_, (writer, _))| writer).collect()
    }
}

#[test]
fn appends_enter_while_the_allowance_lasts_and_any_allowance_admits_any_size() {
    let mut door = Door::default();
    door.allow(KIB + KIB / 2, 0);
    assert_eq!(['a', 'b', 'c'].map(|writer| door.admits(writer, KIB)), [true, true, false]);
    door.queue('d', Urgency::Fresh, 4 * MIB, 1);
    assert!(door.admission.is_holding_back() && door.admitted().is_empty());
    assert_eq!([(); 2].map(|()| door.allow(1, 0).admitted_writers()), ["c", "d"]);
    assert!(!door.admission.has_queue());
}

#[test]
fn writers_share_equally_by_bytes_whatever_they_offer() {
    let mut door = Door::default();
    door.allow(0, 0);
    let loads = [('a', KIB, 800), ('b', 4 * KIB, 100), ('c', 32 * KIB, 30)];
    loads.iter().for_each(|&(writer, bytes, count)| door.queue(writer, Urgency::Fresh, bytes, count));
    let admitted = door.allow(900 * KIB, 0).admitted();
    for (writer, ..) in loads {
        let own = admitted.iter().filter(|(_, (its, _))| *its == writer);
        let cost: usize = own.map(|(_, (_, bytes))| bytes + COMMAND_OVERHEAD_BYTES).sum();
        assert!(cost.abs_diff(300 * KIB) <= 32 * KIB, "{writer}: {cost}");
    }
}

#[test]
fn a_writer_does_not_pay_for_appends_that_expired_in_the_queue() {
    let mut door = Door::default();
    door.allow(0, 0).queue('a', Urgency::Fresh, KIB, 100);
    door.now += QUEUE_WAIT_MAX;
    door.queue('a', Urgency::Fresh, KIB, 3);
    door.queue('b', Urgency::Fresh, KIB, 3);
    door.now += QUEUE_INTERVAL;
    assert_eq!(door.admission.poll_expired(door.now).len(), 100);
    assert_eq!(door.allow(AMPLE, 0).admitted_writers(), "ababab");
}

#[test]
fn a_newcomer_does_not_wait_behind_another_writers_queue() {
    let mut door = Door::default();
    door.allow(0, 0).queue('a', Urgency::Fresh, KIB, 500);
    door.allow(100 * KIB, 0).admitted();
    door.queue('b', Urgency::Fresh, KIB, 1);
    assert!(door.allow(AMPLE, 0).admitted_writers().starts_with("ab"));
}

#[test]
fn a_backlog_gets_the_spare_rate_or_its_least_share_and_fresh_appends_pass_it() {
    let mut door = Door::default();
    door.allow(0, 0).queue('a', Urgency::Backlog, KIB, 3);
    assert_eq!(door.allow(AMPLE, 0).admitted_writers(), "a");
    assert!(
        !door.admission.is_holding_back() && door.admits('a', KIB),
        "even its own writer's fresh appends pass it"
    );
    door.allow(0, 0).queue('b', Urgency::Fresh, KIB, SPARE_SHARE_DIVISOR);
    assert_eq!(door.allow(AMPLE, AMPLE).admitted_writers(), "bbbaba");
}

#[test]
fn a_flood_gets_the_spare_rate_and_delays_no_light_writer() {
    let mut door = Door::default();
    door.allow(AMPLE, 0);
    let admitted = (0..2000).filter(|_| door.admits('f', KIB)).count();
    assert_eq!(admitted, WRITER_BYTES_MAX / (KIB + COMMAND_OVERHEAD_BYTES));
    assert!(door.admits('l', KIB) && door.admitted().is_empty());
    assert_eq!(door.allow(AMPLE, AMPLE).admitted().len(), 2000 - admitted);
}

#[test]
fn a_flood_whose_queue_has_just_emptied_does_not_pass_another_flood() {
    let mut door = Door::default();
    door.allow(AMPLE, 0);
    assert!(door.admits('a', MIB) && door.admits('b', MIB));
    door.allow(0, 0).queue('a', Urgency::Fresh, 200 * KIB, 1);
    door.queue('b', Urgency::Fresh, 200 * KIB, 2);
    [1, 2].into_iter().for_each(|ticket| door.admission.handle_decided(door.now, ticket));
    assert_eq!(door.allow(1, 1).admitted_writers(), "a");
    assert!(!door.allow(AMPLE, AMPLE).admits('a', 200 * KIB));
    assert_eq!(door.admitted_writers(), "bba");
}

#[test]
fn a_writers_backlog_in_the_lane_does_not_make_its_fresh_appends_a_flood() {
    let mut door = Door::default();
    let backlog = door.allow(AMPLE, AMPLE).offer('a', Urgency::Backlog, 2 * WRITER_BYTES_MAX);
    assert!(matches!(backlog, Verdict::Admitted(_)));
    door.allow(AMPLE, 0);
    let admitted = (0..2000).take_while(|_| door.admits('a', KIB)).count();
    assert_eq!(admitted, WRITER_BYTES_MAX / (KIB + COMMAND_OVERHEAD_BYTES), "as many as with no backlog");
    door.admission.handle_decided(door.now, 1);
    assert!(door.admitted().is_empty(), "the backlog's leaving makes no room for the flood either");
    door.admission.handle_decided(door.now, 2);
    assert_eq!(door.admitted_writers(), "a");
}

#[test]
fn appends_that_are_offered_while_we_are_cut_off_wait_in_the_lower_class() {
    let mut door = Door::default();
    door.admission.set_allowance(Allowance { is_cut_off: true, ..Allowance::default() });
    door.queue('a', Urgency::Fresh, KIB, 3);
    assert!(!door.admission.is_holding_back());
    door.allow(0, 0).queue('b', Urgency::Fresh, KIB, 2);
    assert_eq!(door.allow(AMPLE, 0).admitted_writers(), "abb", "later ones pass all but its least share");
    assert_eq!(door.allow(AMPLE, AMPLE).admitted_writers(), "aa");
}

#[test]
fn a_full_window_holds_back_all_but_light_writers() {
    let mut door = Door::default();
    assert!(door.allow(AMPLE, AMPLE).admits('h', LIGHT_BYTES_MAX) && door.admits('f', WINDOW_BYTES_MIN));
    assert_eq!(['f', 'l', 'h'].map(|writer| door.admits(writer, KIB)), [false, true, false]);
    door.admission.handle_decided(door.now, 2);
    assert_eq!(door.admitted_writers(), "fh");
}

#[test]
fn the_window_opens_while_waits_stay_short_and_closes_when_they_grow() {
    let mut door = Door::default();
    let mut round = |wait_ms| {
        let first = door.last_ticket + 1;
        door.allow(AMPLE, AMPLE);
        let admitted = (0..1000).take_while(|_| door.admits('a', 64 * KIB)).count();
        door.now += Duration::from_millis(wait_ms);
        (first..door.last_ticket).for_each(|ticket| door.admission.handle_decided(door.now, ticket));
        door.admitted().into_iter().for_each(|(ticket, _)| door.admission.cancel(ticket));
        admitted * 64 * KIB
    };
    let sizes = [200, 200, 200, 200, 200, 2000, 200].map(&mut round);
    assert!(sizes.iter().all(|bytes| *bytes <= WINDOW_BYTES_MAX), "{sizes:?}");
    assert!(sizes[5] > WINDOW_BYTES_MAX - MIB && sizes[6] <= WINDOW_BYTES_MIN, "{sizes:?}");
}

#[test]
fn a_writer_past_its_share_of_the_queue_is_refused_and_others_are_not() {
    let mut door = Door::default();
    door.admission.set_allowance(Allowance { bytes_per_s: 4.0 * MIB as f64, ..Allowance::default() });
    let queued = (0..4000).filter(|_| door.offer('a', Urgency::Backlog, KIB) == Verdict::Queued).count();
    assert_eq!(
        queued,
        (4.0 * MIB as f64 * QUEUE_TIME.as_secs_f64()) as usize / (KIB + COMMAND_OVERHEAD_BYTES)
    );
    door.queue('b', Urgency::Backlog, 4 * MIB, 1);
    assert!((0..4000).any(|_| door.offer('c', Urgency::Fresh, KIB) == Verdict::Refused));
    door.queue('d', Urgency::Fresh, 4 * MIB, 1);
}

#[test]
fn the_lane_and_the_queue_are_bounded_however_many_write() {
    let mut door = Door::default();
    door.allow(AMPLE, AMPLE);
    let verdicts: Vec<_> = ('A'..='z').map(|writer| door.offer(writer, Urgency::Fresh, MIB)).collect();
    let admitted = verdicts.iter().filter(|verdict| matches!(verdict, Verdict::Admitted(_))).count();
    let queued = verdicts.iter().filter(|verdict| **verdict == Verdict::Queued).count();
    assert_eq!([admitted, queued], [ADMITTED_BYTES_MAX / MIB, QUEUED_BYTES_MAX / MIB - 1]);
}

#[test]
fn an_append_that_has_queued_for_too_long_expires() {
    let mut door = Door::default();
    door.allow(0, 0).queue('a', Urgency::Fresh, KIB, 1);
    door.queue('b', Urgency::Backlog, KIB, 1);
    door.now = QUEUE_WAIT_MAX;
    door.queue('c', Urgency::Fresh, KIB, 1);
    assert!(door.admission.poll_expired(door.now).is_empty());
    door.now += Duration::from_millis(1);
    assert_eq!(door.admission.poll_expired(door.now), [(1, ('a', KIB)), (2, ('b', KIB))]);
    assert_eq!(door.allow(AMPLE, AMPLE).admitted_writers(), "c");
}

#[test]
fn only_fresh_appends_of_light_writers_draw_the_first_proposer() {
    let mut door = Door::default();
    door.allow(AMPLE, AMPLE);
    for (urgency, bytes) in [(Urgency::Fresh, MIB), (Urgency::Fresh, KIB), (Urgency::Backlog, KIB)] {
        let writer = if urgency == Urgency::Fresh { 'a' } else { 'b' };
        assert!(matches!(door.offer(writer, urgency, bytes), Verdict::Admitted(_)));
    }
    assert_eq!([1, 2, 3].map(|ticket| door.admission.is_demand(ticket)), [true, false, false]);
}

proptest! {
    #[test]
    fn a_writers_fresh_appends_keep_their_order_and_nothing_is_left_over(
        steps in vec((0..8u8, proptest::char::range('a', 'c'), prop_oneof![0..KIB, 0..MIB], 0..MIB), 0..300),
    ) {
        let (mut door, mut entered, mut fresh, mut decided) = (Door::default(), Vec::new(), Vec::new(), 0);
        for (kind, writer, bytes, spare_bytes) in steps {
            match kind {
                0 | 1 => entered.extend(door.allow(bytes, spare_bytes * usize::from(kind)).admitted()),
                2 => {
                    door.now += Duration::from_millis(200);
                    door.admission.poll_expired(door.now);
                    entered[decided..].iter().for_each(|(ticket, _)| door.admission.handle_decided(door.now, *ticket));
                    decided = entered.len();
                }
                _ => {
                    let urgency = if kind == 3 { Urgency::Backlog } else { Urgency::Fresh };
                    if let Verdict::Admitted(item) = door.offer(writer, urgency, bytes) {
                        entered.push((door.last_ticket, item));
                    }
                    fresh.extend((urgency == Urgency::Fresh).then_some(door.last_ticket));
                }
            }
        }
        for writer in 'a'..='c' {
            let own = entered.iter().filter(|(ticket, (its, _))| *its == writer && fresh.contains(ticket));
            prop_assert!(own.is_sorted());
        }
        door.admission.poll_expired(door.now + 2 * QUEUE_WAIT_MAX);
        entered.iter().for_each(|(ticket, _)| door.admission.cancel(*ticket));
        let Admission { writers, lane_bytes, queues, .. } = door.admission;
        prop_assert!(writers.is_empty() && lane_bytes == 0);
        prop_assert!(queues.iter().all(|queue| queue.bytes == 0 && queue.appends.writers() == 0));
    }
}

/// A thousand conditions in 10 kB.
const DEAR: Size = Size { bytes: 10 * KIB, work: MIB / 2 };

impl Door {
    fn offer_dear(&mut self, writer: char) -> Verdict<(char, usize)> {
        self.last_ticket += 1;
        self.admission.offer(self.now, writer, Urgency::Fresh, self.last_ticket, DEAR, (writer, DEAR.bytes))
    }
}

/// Lanes that wait for each other's work take that for a slow network, and widen their windows.
#[test]
fn a_window_that_has_grown_holds_no_more_work() {
    let mut door = Door::default();
    door.allow(AMPLE, AMPLE);
    door.admission.window.handle_decided(door.now, QUEUE_TIME, WINDOW_BYTES_MAX, QUEUE_TIME);
    assert_eq!(door.admission.window.bytes(Duration::ZERO), WINDOW_BYTES_MAX);
    let admitted = (0..50).filter(|_| matches!(door.offer_dear('a'), Verdict::Admitted(_))).count();
    assert_eq!(admitted + door.admitted().len(), 3);
    assert!(matches!(door.offer_dear('b'), Verdict::Admitted(_)), "a light writer does not wait");
    door.now += Duration::from_secs(1);
    (1..=2).for_each(|ticket| door.admission.handle_decided(door.now, ticket));
    assert_eq!(door.admitted_writers(), "a");
}

/// A follower can claim many names, and on an open port each connection is a writer.
#[test]
fn a_caller_with_many_names_puts_little_work_ahead_of_another() {
    for allowance in [AMPLE, 0] {
        let mut door = Door::default();
        door.allow(allowance, allowance);
        let admitted =
            ('0'..'z').filter(|name| matches!(door.offer_dear(*name), Verdict::Admitted(_))).count();
        assert_eq!(admitted + door.allow(AMPLE, AMPLE).admitted().len(), 5);
        assert!(door.admits('z', KIB));
    }
}

#[test]
fn the_window_for_work_opens_only_as_far_as_the_stores_keep_up() {
    let mut door = Door::default();
    let mut round = |wait_ms| {
        let first = door.last_ticket + 1;
        door.allow(AMPLE, AMPLE);
        let admitted = (0..20).take_while(|_| matches!(door.offer_dear('a'), Verdict::Admitted(_))).count();
        door.now += Duration::from_millis(wait_ms);
        (first..door.last_ticket).for_each(|ticket| door.admission.handle_decided(door.now, ticket));
        door.admitted().into_iter().for_each(|(ticket, _)| door.admission.cancel(ticket));
        admitted
    };
    assert_eq!([125, 125, 125, 1000, 1000].map(&mut round), [3, 6, 9, 9, 3]);
}

impl Door {
    /// For this many seconds, 50 writers offer ten times what the cluster decides, which it does in order and after at least
    /// 200 ms. Returns the longest wait in the lane in the last second, and how many were decided in it.
    fn overload(
        &mut self,
        lane: &mut VecDeque<(Duration, u64)>,
        per_s: u64,
        seconds: u64,
        is_starved: bool,
    ) -> (Duration, u64) {
        let (mut longest, mut decided) = (Duration::ZERO, 0);
        for step in 0..100 * seconds {
            self.now += Duration::from_millis(10);
            self.allow(AMPLE, AMPLE);
            self.admission.set_allowance(Allowance { is_starved, ..self.admission.allowance });
            let is_last = step >= 100 * (seconds - 1);
            for _ in 0..per_s / 100 {
                let Some((at, ticket)) = lane.pop_front_if(|(at, _)| *at + COMMIT <= self.now) else { break };
                self.admission.handle_decided(self.now, ticket);
                if is_last {
                    (longest, decided) = (longest.max(self.now - at), decided + 1);
                }
            }
            self.admission.poll_expired(self.now);
            lane.extend(self.admitted().into_iter().map(|(ticket, _)| (self.now, ticket)));
            for _ in 0..per_s / 10 {
                if self.admits(char::from((self.last_ticket % 50) as u8), KIB) {
                    lane.push_back((self.now, self.last_ticket));
                }
            }
        }
        (longest, decided)
    }
}

const COMMIT: Duration = Duration::from_millis(200);

/// Hazard 20. A lane of 4 MiB would be 17 s of work at the lowest of these rates.
#[test]
fn an_overloaded_lane_holds_about_a_second_of_work_at_any_rate_and_stays_busy() {
    for (per_s, is_starved) in [(200, true), (1000, true)] {
        let mut door = Door::default();
        let (longest, decided) = door.overload(&mut VecDeque::new(), per_s, 25, is_starved);
        assert!(longest < Duration::from_millis(1300) && decided == per_s, "{per_s}: {longest:?}, {decided}");
        assert_eq!(door.admission.credit().map(|bytes| bytes < KIB), is_starved.then_some(true));
    }
}

#[test]
fn a_lowered_ceiling_makes_way_for_fifty_times_the_rate_within_two_seconds() {
    let (mut door, mut lane) = (Door::default(), VecDeque::new());
    door.overload(&mut lane, 200, 25, true);
    assert_eq!(door.overload(&mut lane, 10_000, 2, false).1, 10_000);
}

#[test]
fn the_late_decisions_after_a_spike_leave_room_for_a_burst() {
    let mut door = Door::default();
    assert!(door.allow(AMPLE, AMPLE).admits('a', KIB));
    door.now += Duration::from_secs(20);
    door.admission.handle_decided(door.now, 1);
    assert!(door.admission.credit().is_none() && (0..3000).all(|_| door.admits('a', KIB)));
}

/// Bug 531.
#[test]
fn the_ceiling_returns_while_the_lane_is_idle() {
    let (mut door, mut lane) = (Door::default(), VecDeque::new());
    door.overload(&mut lane, 200, 25, true);
    door.admission.poll_expired(door.now + 2 * QUEUE_WAIT_MAX);
    lane.into_iter().for_each(|(_, ticket)| door.admission.handle_decided(door.now, ticket));
    door.now += Duration::from_secs(10);
    door.allow(AMPLE, AMPLE);
    assert!((0..3000).all(|_| door.admits('a', KIB)));
}

impl Door {
    /// How many MiB of new writers' appends enter the empty lane under these conditions.
    fn takes_mib(&mut self, urgency: Urgency, conditions: Allowance) -> usize {
        self.admission.set_allowance(Allowance { bytes: AMPLE, spare_bytes: AMPLE, ..conditions });
        let first = self.last_ticket + 1;
        let offer = |index: &u32| {
            let writer = char::from_u32(0x100 + index % 100).unwrap();
            matches!(self.offer(writer, urgency, 16 * KIB - COMMAND_OVERHEAD_BYTES), Verdict::Admitted(_))
        };
        let count = (0..).take_while(offer).count();
        self.bottleneck = Some(self.admission.bottleneck());
        (first..=self.last_ticket).for_each(|ticket| self.admission.cancel(ticket));
        self.now += 2 * QUEUE_WAIT_MAX;
        self.admission.poll_expired(self.now);
        count / 64
    }
}

#[test]
fn the_window_follows_a_majoritys_syncs_at_once_both_ways() {
    let mut door = Door::default();
    let mut takes = |ms| {
        let conditions = Allowance { sync_latency: Duration::from_millis(ms), ..Allowance::default() };
        (door.takes_mib(Urgency::Fresh, conditions), door.bottleneck.unwrap())
    };
    assert_eq!([0, 220, 1000, 0].map(&mut takes), [(6, Commits), (8, Syncs), (20, Syncs), (6, Commits)]);
}

#[test]
fn the_lane_shrinks_in_step_with_what_a_majoritys_stores_owe_but_never_closes_and_is_back_once_they_have_paid()
 {
    let mut door = Door::default();
    let mut takes = |mib: usize| {
        let (round_trip, unstored_bytes) = (Duration::from_secs(2), mib * MIB);
        door.takes_mib(Urgency::Fresh, Allowance { round_trip, unstored_bytes, ..Allowance::default() })
    };
    assert_eq!([0, 128, 164, 200, 260, 0, 1000].map(&mut takes), [20, 20, 15, 10, 2, 20, 0]);
    assert_eq!(door.bottleneck, Some(Stores));
    assert!(door.admits('a', KIB));
}

#[test]
fn a_backlog_leaves_room_in_the_window_and_a_heavy_writers_new_appends_pass_it() {
    let mut door = Door::default();
    assert_eq!(door.takes_mib(Urgency::Backlog, Allowance::default()), 3);
    assert!(door.allow(AMPLE, 0).admits('a', WRITER_BYTES_MAX / 2));
    door.allow(0, 0).queue('a', Urgency::Backlog, KIB, 100);
    door.queue('a', Urgency::Fresh, WRITER_BYTES_MAX / 2, 1);
    let sizes = Vec::from_iter(door.allow(AMPLE, AMPLE).admitted().into_iter().map(|(_, (_, bytes))| bytes));
    assert_eq!((sizes.len(), sizes[..3].iter().max()), (101, Some(&(WRITER_BYTES_MAX / 2))));
}
