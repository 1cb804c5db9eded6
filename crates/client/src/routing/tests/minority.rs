//! Three replicas of seven misbehave in any way that they can, and the other four are sound.
//!
//! A search looks for the misbehaviour that makes a call wait longest. It draws attacks at random, and then mutates
//! each for as long as that lengthens the wait. `QUORUMLINE_ATTACKS=500` makes it search for longer than a test should.

use std::{env, ops::Range};

use quorumline_api::{self as api, Code};

use super::{
    World, busy,
    world::{Draws, Replica},
};
use crate::limits::{CONNECTION_PATIENCE, OVERDUE};

/// From a site without a replica, from a central one and from a remote one, much as on the reference network.
const ROUND_TRIPS_MS: [[u64; 7]; 3] =
    [[20, 62, 76, 90, 118, 200, 220], [0, 62, 76, 90, 118, 200, 220], [0, 92, 148, 200, 270, 280, 310]];
const COMMIT_MS: u64 = 200;
const ATTACK_MS: u64 = 12_000;
/// The faulty replicas change their behaviour only at multiples of this.
const STEP_MS: u64 = 10;
const MUTATIONS: usize = 12;

/// How one replica behaves for a while. The default is a replica that works as it should.
#[derive(Clone, Debug, Default)]
struct Phase {
    steps: u64,
    extra_one_way_ms: u64,
    extra_commit_ms: u64,
    claimed_ms: Option<u64>,
    is_overloaded: bool,
    fault: Option<Fault>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Fault {
    Paused,
    Deaf,
    Stranded,
    LosesCalls,
    Unavailable,
    Busy { retry_after_ms: u32 },
    Cramped,
    Disconnects,
}

#[derive(Clone, Debug)]
struct Attack {
    round_trips_ms: [u64; 7],
    gap_ms: u64,
    value_bytes: usize,
    is_ordered: bool,
    /// Each faulty replica repeats its phases.
    minority: Vec<(usize, Vec<Phase>)>,
}

impl Phase {
    fn drawn(draws: &mut Draws) -> Self {
        use Fault::*;
        let busy = Busy { retry_after_ms: draws.pick(&[20, 250, 60_000]) };
        let faults = [Paused, Deaf, Stranded, LosesCalls, Unavailable, busy, Cramped, Disconnects];
        Self {
            steps: 1 + draws.pick(&[5, 30, 100, 500]) * draws.below(100) / 100,
            extra_one_way_ms: draws.pick(&[0, 0, 0, 0, 100, 1_500]),
            extra_commit_ms: draws.pick(&[0, 500, 60_000]),
            claimed_ms: draws.pick(&[None, Some(1), Some(1), Some(COMMIT_MS), Some(700), Some(600_000)]),
            is_overloaded: draws.below(3) == 0,
            fault: (draws.below(4) > 0).then(|| draws.pick(&faults)),
        }
    }

    fn impose(&self, replica: &mut Replica, round_trip_ms: u64) {
        replica.one_way_ms = round_trip_ms / 2 + self.extra_one_way_ms;
        replica.commit_ms = COMMIT_MS + self.extra_commit_ms;
        (replica.claimed_ms, replica.overloaded) = (self.claimed_ms, self.is_overloaded);
        let has = |fault| self.fault == Some(fault);
        (replica.paused, replica.deaf) = (has(Fault::Paused), has(Fault::Deaf));
        (replica.stranded, replica.loses_calls) = (has(Fault::Stranded), has(Fault::LosesCalls));
        replica.room = has(Fault::Cramped).then_some(3);
        replica.refusal = match self.fault {
            Some(Fault::Unavailable) => Some(api::Error::new(Code::Unavailable, "")),
            Some(Fault::Busy { retry_after_ms }) => busy(retry_after_ms),
            _ => None,
        };
    }
}

impl Attack {
    /// These replicas all repeat the same phases, against a client that makes 200 small calls a second.
    fn by(replicas: Range<usize>, phases: &[Phase]) -> Self {
        let minority = replicas.map(|replica| (replica, phases.to_vec())).collect();
        Self { round_trips_ms: ROUND_TRIPS_MS[0], gap_ms: 5, value_bytes: 0, is_ordered: false, minority }
    }

    fn drawn(draws: &mut Draws) -> Self {
        // The nearest replicas can do the most harm, so one of the four nearest is left sound.
        let sound = draws.pick(&[0, 1, 2, 3, 3, 3]);
        let mut phases = || (0..=draws.below(3)).map(|_| Phase::drawn(draws)).collect();
        let minority =
            (0..4).filter(|&replica| replica != sound).map(|replica| (replica, phases())).collect();
        let (gap_ms, value_bytes) = draws.pick(&[(10, 0), (10, 0), (100, 0), (1_000, 0), (500, 300_000)]);
        let (round_trips_ms, is_ordered) = (draws.pick(&ROUND_TRIPS_MS), draws.below(4) == 0);
        Self { round_trips_ms, gap_ms, value_bytes, is_ordered, minority }
    }

    fn mutated(&self, draws: &mut Draws) -> Self {
        let mut attack = self.clone();
        let model = self.minority[draws.below(3) as usize].1.clone();
        let phases = &mut attack.minority[draws.below(3) as usize].1;
        let index = draws.below(phases.len() as u64) as usize;
        match draws.below(4) {
            0 => *phases = model,
            1 => phases[index] = Phase::drawn(draws),
            2 => phases.insert(index, Phase::drawn(draws)),
            _ => phases[index].steps = 1 + phases[index].steps * (50 + draws.below(100)) / 100,
        }
        attack
    }

    /// Returns the world, and the calls that were made under attack. The attack goes on until all could have ended.
    fn play(&self) -> (World, Range<u64>) {
        let mut world = World::new(&self.round_trips_ms, COMMIT_MS);
        (world.ordered, world.value_bytes) = (self.is_ordered, self.value_bytes);
        let mut calls = world.run(1_000, self.gap_ms);
        // Each faulty replica's next phase, and the step at which that begins.
        let mut upcoming = vec![(0, 0); self.minority.len()];
        for step in 0..2 * ATTACK_MS / STEP_MS {
            for ((replica, phases), (index, begins)) in self.minority.iter().zip(&mut upcoming) {
                if step == *begins {
                    let phase = &phases[*index];
                    phase.impose(&mut world.replicas[*replica], self.round_trips_ms[*replica]);
                    if phase.fault == Some(Fault::Disconnects) {
                        world.disconnect(*replica, 0);
                    }
                    (*index, *begins) = ((*index + 1) % phases.len(), step + phase.steps);
                }
            }
            let elapsed = step * STEP_MS;
            let is_calling = elapsed < ATTACK_MS && elapsed.is_multiple_of(self.gap_ms);
            calls.end = world.run(STEP_MS, if is_calling { self.gap_ms } else { 0 }).end;
            if elapsed >= ATTACK_MS && world.waits.len() as u64 == calls.end {
                break;
            }
        }
        (world, calls)
    }

    /// The grace, then a turn for each faulty replica, and then an append at the farthest sound one.
    fn bound_ms(&self) -> u64 {
        let cost = self.round_trips_ms[6] + COMMIT_MS;
        let says_full = |phase: &Phase| {
            phase.is_overloaded || matches!(phase.fault, Some(Fault::Busy { .. } | Fault::Cramped))
        };
        let is_site_full = self
            .minority
            .iter()
            .any(|(replica, phases)| self.round_trips_ms[*replica] == 0 && phases.iter().any(says_full));
        let grace = if is_site_full { CONNECTION_PATIENCE } else { OVERDUE };
        grace.as_millis() as u64 + 3 * cost * 5 / 4 + cost
    }

    fn worst_wait(&self) -> u64 {
        let (world, calls) = self.play();
        world.worst_wait(calls)
    }
}

fn stuck(claimed_ms: u64) -> Phase {
    Phase { steps: 1, claimed_ms: Some(claimed_ms), fault: Some(Fault::LosesCalls), ..Phase::default() }
}

/// The attacks that we thought of ourselves, by name.
fn known_attacks() -> Vec<(&'static str, Vec<Phase>)> {
    let failing = |steps, fault| Phase { steps, fault: Some(fault), ..Phase::default() };
    let sound = |steps| Phase { steps, ..Phase::default() };
    vec![
        ("promises 1 ms and never answers", vec![stuck(1)]),
        ("is overloaded and asks for ten minutes", vec![Phase { is_overloaded: true, ..stuck(600_000) }]),
        ("is always busy", vec![failing(1, Fault::Busy { retry_after_ms: 250 })]),
        ("says to retry in a minute", vec![failing(1, Fault::Busy { retry_after_ms: 60_000 })]),
        ("takes few calls at a time", vec![failing(1, Fault::Cramped)]),
        ("stops for 3 s at a time", vec![failing(300, Fault::Paused), sound(1)]),
        ("stutters and never answers", vec![failing(20, Fault::Paused), Phase { steps: 5, ..stuck(1) }]),
        ("holds calls and hangs up", vec![Phase { steps: 60, ..stuck(1) }, failing(1, Fault::Disconnects)]),
        (
            "takes calls and is then stranded",
            vec![Phase { steps: 30, ..stuck(1) }, failing(30, Fault::Stranded)],
        ),
        ("hears nothing for 2 s at a time", vec![failing(200, Fault::Deaf), sound(30)]),
    ]
}

#[test]
fn known_attacks_cost_a_bounded_wait() {
    let mut are_bounded = true;
    for (name, phases) in known_attacks() {
        let at_home = Attack { round_trips_ms: ROUND_TRIPS_MS[1], ..Attack::by(0..1, &phases) };
        let [one, three, home] =
            [&Attack::by(0..1, &phases), &Attack::by(0..3, &phases), &at_home].map(Attack::worst_wait);
        println!("{name:<40} the nearest: {one} ms; three: {three} ms; the one at our site: {home} ms");
        are_bounded &= one < 1_800 && three < 2_500 && home <= at_home.bound_ms();
    }
    assert!(are_bounded);
}

#[test]
fn a_replica_that_never_answers_gets_no_more_calls() {
    let (world, calls) = Attack::by(0..1, &[stuck(1)]).play();
    assert!(world.worst_wait(calls.end / 4..calls.end) <= ROUND_TRIPS_MS[0][1] + COMMIT_MS + 2);
}

#[test]
fn a_long_stall_of_the_whole_cluster_does_not_drive_calls_to_the_farthest_replicas() {
    let mut world = World::new(&ROUND_TRIPS_MS[1], COMMIT_MS);
    world.replicas.iter_mut().for_each(|replica| replica.loses_calls = true);
    world.run(8_000, 100);
    assert!(world.router.favourite() <= 3, "{}", world.router.favourite());
}

#[test]
fn home_is_not_blamed_for_the_time_without_a_majority() {
    let mut world = World::new(&ROUND_TRIPS_MS[1], COMMIT_MS);
    world.replicas.iter_mut().for_each(|replica| replica.stranded = true);
    world.run(3_000, 100);
    // They serve again, and take half a second over the first commit.
    world.replicas.iter_mut().for_each(|replica| (replica.stranded, replica.loses_calls) = (false, true));
    world.run(500, 100);
    assert_eq!(world.router.favourite(), 0);
}

#[test]
fn a_search_finds_no_minority_that_holds_a_call_for_long() {
    let count = env::var("QUORUMLINE_ATTACKS").map_or(12, |count| count.parse().expect("a number"));
    let search = |seed| {
        let mut draws = Draws(seed);
        let first = Attack::drawn(&mut draws);
        let mut worst = (first.worst_wait(), first);
        for _ in 0..MUTATIONS {
            let attack = worst.1.mutated(&mut draws);
            worst = std::cmp::max_by_key(worst, (attack.worst_wait(), attack), |(wait, _)| *wait);
        }
        worst
    };
    let mut found = Vec::from_iter((0..count).map(search));
    found.sort_by_key(|(wait, _)| *wait);
    let at = |percent: usize| found[(found.len() - 1) * percent / 100].0;
    println!(
        "the worst wait of {count} searches, in ms: median {}, nine in ten {}, worst {}",
        at(50),
        at(90),
        at(100)
    );
    for (wait, attack) in found {
        assert!(wait <= attack.bound_ms(), "{wait} ms: {attack:?}");
    }
}
