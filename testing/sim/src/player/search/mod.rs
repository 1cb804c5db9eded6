//! An adversary that searches for the faults with which a minority makes the majority wait longest.
//!
//! It controls the largest minority of the replicas, with their disks and all their links, and may add one fault of
//! up to half a second, the *blip*, at the other sites, which are called *sound*. It sees nothing of a run but the
//! longest wait at the sound sites, and breeds the schedules that made that wait long.
//!
//! | module | idea |
//! |---|---|
//! | `schedule` | the adversary's moves and its rules |
//! | `breed` | random schedules, mutation and crossover |
//! | `trial` | one run, and its score |
//! | `archive` | the worst schedule of each kind, from which parents are picked |
//! | `shrink` | a find without the faults that do not matter |
//! | `command` | `cargo xtask sim search` |

mod archive;
mod breed;
mod command;
mod reboots;
mod schedule;
mod shrink;
mod trial;

use std::collections::BTreeMap;
use std::thread;

use parking_lot::Mutex;
use quorumline_lab::scenario::{Scenario, Site};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

pub use self::archive::Find;
use self::archive::{Archive, Pick};
use self::breed::Breeder;
pub use self::command::Arguments;
use self::schedule::LOADS;
pub use self::schedule::{Arena, Schedule};
pub use self::trial::{Breach, Trial};

/// The search begins with this many random schedules.
const FIRST_DRAWS: u64 = 100;
/// After those, the shares of the schedules that are random and that have two parents. The rest are mutants.
const DRAW_SHARE: f64 = 0.2;
const CROSS_SHARE: f64 = 0.15;

#[derive(Debug, PartialEq)]
pub struct Finds {
    pub schedules_played: u64,
    /// The worst of each niche, with the longest wait first.
    pub waits: Vec<Find>,
    /// The cheapest schedule that caused each breach, by the breach's name.
    pub breaches: BTreeMap<String, Find>,
}

pub struct Search<'a> {
    pub arena: Arena,
    /// Plays a scenario, given its sound sites. This is [`Trial::play`], except in tests.
    pub play: &'a (dyn Fn(&Scenario, &[Site]) -> Trial + Sync),
}

impl Search<'_> {
    /// Shows each find to `go_on`, with the number played so far, until that says no. On one thread, a seed always
    /// gives the same search. On more, it depends on the order in which runs end, but each find replays exactly.
    pub fn run(&self, seed: u64, threads: usize, go_on: impl FnMut(u64, &Find) -> bool + Send) -> Finds {
        let breeder = Breeder { arena: &self.arena, rng: ChaCha8Rng::seed_from_u64(seed) };
        let (archive, breaches) = Default::default();
        let shared = Mutex::new((State { breeder, archive, breaches, played: 0, is_over: false }, go_on));
        let next = || shared.lock().0.next_schedule();
        thread::scope(|scope| {
            for _ in 0..threads {
                scope.spawn(|| {
                    while let Some(schedule) = next() {
                        let find = self.judge(schedule);
                        let (state, go_on) = &mut *shared.lock();
                        state.played += 1;
                        state.is_over |= !go_on(state.played, &find);
                        state.keep(find);
                    }
                });
            }
        });
        let State { archive, breaches, played, .. } = shared.into_inner().0;
        Finds { schedules_played: played, waits: archive.into_finds(), breaches }
    }

    fn judge(&self, schedule: Schedule) -> Find {
        let trial = (self.play)(&schedule.scenario(&self.arena), schedule.sound_sites(&self.arena));
        Find { schedule, trial }
    }
}

struct State<'a> {
    breeder: Breeder<'a>,
    archive: Archive,
    breaches: BTreeMap<String, Find>,
    played: u64,
    is_over: bool,
}

impl State<'_> {
    fn next_schedule(&mut self) -> Option<Schedule> {
        while !self.is_over {
            let State { breeder, archive, .. } = self;
            let share: f64 = breeder.rng.random();
            let breeds = self.played >= FIRST_DRAWS && share >= DRAW_SHARE;
            let schedule = match breeds.then(|| archive.pick(&mut breeder.rng)).flatten() {
                Some(Pick::Doubt(schedule)) => return Some(schedule),
                Some(Pick::Parent(mother)) => match archive.pick_mate(&mut breeder.rng) {
                    Some(father) if share < DRAW_SHARE + CROSS_SHARE => breeder.cross(&mother, father),
                    _ => breeder.mutate(&mother),
                },
                None => breeder.draw(),
            };
            // A schedule that takes n times as long to play as a light one of a whole span is played with a chance
            // of 1/n, so that heavy loads do not take all the time.
            let chance = self.breeder.arena.span_s / self.cost(&schedule);
            if self.breeder.rng.random_bool(chance.min(1.0)) {
                return Some(schedule);
            }
        }
        None
    }

    fn keep(&mut self, find: Find) {
        for Breach { name, .. } in &find.trial.breaches {
            if self.breaches.get(name).is_none_or(|old| self.cost(&find.schedule) < self.cost(&old.schedule))
            {
                self.breaches.insert(name.clone(), find.clone());
            }
        }
        self.archive.offer(find);
    }

    /// The processor time that a schedule takes to play, in seconds of the lightest load.
    fn cost(&self, schedule: &Schedule) -> f64 {
        schedule.scenario(self.breeder.arena).duration_s * LOADS[schedule.load].1
    }
}
