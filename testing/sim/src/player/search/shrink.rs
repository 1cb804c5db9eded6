//! Takes out of a find whatever it does not need.

use super::archive::Find;
use super::schedule::{Direction, Gene, Schedule};
use super::{Search, Trial};

/// A way to simplify a gene. Each is repeated for as long as it changes the scenario and the find still holds.
const SIMPLIFICATIONS: [fn(&mut Gene); 7] = [
    |gene| gene.repeats = 1,
    |gene| gene.repeats = gene.repeats.div_ceil(2),
    |gene| gene.growth[1] = 1.0,
    |gene| gene.growth[2] = 1.0,
    |gene| gene.growth[0] = 1.0,
    |gene| gene.blow.peers = u64::MAX,
    |gene| gene.blow.direction = Direction::Both,
];

impl Search<'_> {
    /// The simplest form of a find that was reached by steps after each of which its trial `holds`.
    pub fn shrink(&self, mut find: Find, holds: impl Fn(&Trial) -> bool) -> Find {
        let attempt = |find: &mut Find, change: &dyn Fn(&mut Schedule)| {
            let mut schedule = find.schedule.clone();
            change(&mut schedule);
            if schedule.scenario(&self.arena) == find.schedule.scenario(&self.arena) {
                // A gene that struck nothing is gone, and that needs no trial.
                return std::mem::replace(&mut find.schedule, schedule) != find.schedule;
            }
            let simpler = self.judge(schedule);
            holds(&simpler.trial).then(|| *find = simpler).is_some()
        };
        // The load comes first, since a lighter one makes every later trial cheaper.
        (1..find.schedule.load).any(|load| attempt(&mut find, &|schedule| schedule.load = load));
        for index in (0..find.schedule.genes.len()).rev() {
            attempt(&mut find, &|schedule| _ = schedule.genes.remove(index));
        }
        attempt(&mut find, &|schedule| schedule.blip = None);
        for index in 0..find.schedule.genes.len() {
            for simplify in SIMPLIFICATIONS {
                while attempt(&mut find, &|schedule| simplify(&mut schedule.genes[index])) {}
            }
            for place in 0..self.arena.controlled().min(64) {
                attempt(&mut find, &|schedule| schedule.genes[index].blow.targets &= !(1 << place));
            }
        }
        find
    }
}
