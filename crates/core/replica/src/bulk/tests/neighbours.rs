//! A copy beside what it does not control: a delay that drifts, another flow's queue, and other copies.

use super::*;

/// Each direction's delay moves by 1 ms in each `step_ms`, within `drift_ms` above its least.
#[derive(Clone, Copy, Debug)]
struct Drift {
    round_trip_ms: u64,
    drift_ms: u64,
    step_ms: u64,
    /// Both directions head for one random delay after another, and so move much further in a round trip.
    has_goals: bool,
    calm_s: u64,
}

impl Drift {
    const USUAL: Drift = Drift { round_trip_ms: 90, drift_ms: 30, step_ms: 4, has_goals: false, calm_s: 20 };

    /// The share of the wire that the responses come at, over a minute of drifting.
    fn useful(self) -> f64 {
        let Drift { round_trip_ms, drift_ms, step_ms, has_goals, calm_s } = self;
        let mut pair = Pair::new(Wire { round_trip: ms(round_trip_ms), ..WIRE });
        let (mut random, mut extra_ms, mut goal_ms) = (ChaCha8Rng::seed_from_u64(1), [0_u64; 2], 0);
        pair.start_copy();
        pair.copy(calm_s);
        let drift = |wire: &mut Wire, at_ms| {
            if has_goals && extra_ms[0] == goal_ms {
                goal_ms = random.random_range(0..=drift_ms);
            }
            for extra in extra_ms.iter_mut().filter(|_| at_ms % step_ms == 0) {
                let rises = if has_goals { *extra < goal_ms } else { random.random() };
                *extra = extra.saturating_add_signed(if rises { 1 } else { -1 }).min(drift_ms);
            }
            wire.round_trip = ms(round_trip_ms + extra_ms[0] + extra_ms[1]);
        };
        pair.copy_while(60, drift).useful
    }

    #[track_caller]
    fn expect_over(self, useful_min: f64, issue: &str) {
        let useful = self.useful();
        assert!(useful > useful_min, "{issue}: {self:?}: {useful:.3} of the wire");
    }
}

#[test]
fn a_copy_keeps_half_of_the_wire_while_the_delay_drifts() {
    let usual = [10, 30].map(|drift_ms| Drift { drift_ms, ..Drift::USUAL });
    let slow = [20, 90, 200].map(|round_trip_ms| Drift { round_trip_ms, step_ms: 40, ..Drift::USUAL });
    let quick_and_far = Drift { round_trip_ms: 200, has_goals: true, ..Drift::USUAL };
    usual.into_iter().chain(slow).chain([quick_and_far]).for_each(|it| it.expect_over(0.5, "it gives way"));
}

#[test]
fn a_copy_keeps_its_share_of_a_short_path_whose_delay_drifts_quickly() {
    for (round_trip_ms, calm_s, useful_min) in
        [(20, 20, 0.5), (90, 20, 0.5), (2, 0, 0.25), (20, 0, 0.25), (90, 0, 0.25)]
    {
        Drift { round_trip_ms, has_goals: true, calm_s, ..Drift::USUAL }
            .expect_over(useful_min, "a quick drift passes for a queue");
    }
}

/// A subscriber that is catching up over the same wire makes such a queue.
fn expect_a_share_beside_a_queue(base_ms: u64, (period_ms, queued_ms): (u64, u64), issue: &str) {
    let mut pair = Pair::new(Wire { round_trip: ms(base_ms), noise: ms(1), ..WIRE });
    let queue = |wire: &mut Wire, at_ms| {
        wire.round_trip = ms(base_ms + 50 * u64::from(at_ms % period_ms > period_ms - queued_ms));
    };
    pair.start_copy();
    let figures = (pair.copy_while(30, queue), pair.copy_while(30, queue)).1;
    assert!(
        figures.used > 0.6 && figures.queue_ms < 50.0,
        "{issue}: {queued_ms} of {period_ms}: {figures:?}"
    );
}

#[test]
fn a_copy_keeps_a_share_of_a_link_on_which_another_flow_queues_now_and_then() {
    for queue in [(2000, 500), (2000, 1000), (5000, 2500)] {
        [100, 200]
            .into_iter()
            .for_each(|base_ms| expect_a_share_beside_a_queue(base_ms, queue, "it gives way"));
    }
    expect_a_share_beside_a_queue(200, (1000, 200), "it gives way");
}

#[test]
fn a_copy_keeps_a_share_of_a_link_on_which_another_flow_queues_in_every_second() {
    expect_a_share_beside_a_queue(100, (1000, 200), "it takes another's queue for its own");
}

/// The p99 of the queue of a wire of 20 Mbit/s, which these copies share with 8 Mbit/s of others' datagrams. Each has a link and a clock of its own.
fn shared_queue(copies: u64, round_trip_ms: u64) -> Duration {
    let wire = Wire { round_trip: ms(round_trip_ms), bytes_per_s: 2.5e6, jitter: ms(2), ..WIRE };
    let mut pairs = Vec::from_iter((0..copies).map(|index| Pair::with_ages(wire, [ms(index * 333); 2])));
    pairs.iter_mut().for_each(Pair::start_copy);
    let (mut idle_at, mut queues, mut bytes) = (Duration::ZERO, Vec::new(), 0);
    for at_ms in 0..90_000 {
        let now = pairs[0].now + STEP;
        idle_at = (idle_at.max(now) + STEP * 8 / 20).min(now + QUEUE_MAX);
        for pair in &mut pairs {
            pair.ends[SOURCE].idle_at = idle_at;
            bytes += pair.step_copy();
            idle_at = pair.ends[SOURCE].idle_at;
        }
        queues.extend((at_ms > 10_000).then_some(idle_at - now));
    }
    queues.sort();
    assert!(bytes > 45 * 1_500_000, "the copies took under half of what was left: {bytes} bytes");
    queues[queues.len() * 99 / 100]
}

/// A catch-up has three sources. This only keeps the next test's last case from getting worse.
#[test]
fn three_copies_that_share_a_thin_wire_leave_most_of_its_queue_empty() {
    assert!(shared_queue(3, 45) < QUEUE_MAX / 2);
}

#[test]
#[should_panic(expected = "known issue: they keep a long queue")]
fn copies_that_share_a_thin_wire_keep_its_queue_short() {
    let cases = [(8, 10, 40), (6, 20, 40), (3, 45, 60)];
    let queues =
        cases.map(|(copies, round_trip_ms, limit_ms)| (shared_queue(copies, round_trip_ms), ms(limit_ms)));
    assert!(
        queues.iter().all(|(queue, limit)| queue < limit),
        "known issue: they keep a long queue: {queues:?}"
    );
}
