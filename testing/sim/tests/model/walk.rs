//! Random schedules of one slot, for clusters too large to search. Some mistakes need them: with three
//! recorders, a prior kept across a skipped step does no harm.

use quorumline_replica::consensus::slot::Step;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::slot::{Bounds, Effect, Register};

/// Runs one schedule, and says whether it decided. Panics if it decides twice.
pub fn walk(bounds: Bounds, seed: u64) -> bool {
    let rng = &mut ChaCha8Rng::seed_from_u64(seed);
    let mut sent: Vec<Vec<Register>> = vec![Vec::new(); bounds.recorders];
    let mut awake = vec![true; bounds.recorders];
    let mut decided = None;
    for _ in 0..60 * bounds.recorders {
        // Replicas sleep through whole steps, or all would keep in line.
        let index = rng.random_range(0..bounds.recorders);
        if rng.random_ratio(1, if awake[index] { 12 } else { 6 }) {
            awake[index] ^= true;
        }
        let own = sent[index].last().cloned().unwrap_or_default();
        let effects = match rng.random_range(0..3) {
            _ if !awake[index] => continue,
            0 | 1 if own.step == 0 => bounds.beginnings().into_iter().map(Effect::Become).collect(),
            0 | 1 => bounds.propose(&own, &view(&sent, own.step, rng)),
            _ => sent
                .choose(rng)
                .and_then(|sent| sent.last())
                .map_or(Vec::new(), |other| bounds.hear(&own, other)),
        };
        match effects.choose(rng).cloned() {
            Some(Effect::Become(register)) => sent[index].push(register),
            Some(Effect::Decide(value)) => {
                assert_eq!(*decided.get_or_insert(value), value, "seed {seed}: {sent:?}")
            }
            None => {}
        }
    }
    decided.is_some()
}

/// From most replicas, some register that they sent at this step.
fn view<'a>(sent: &'a [Vec<Register>], step: Step, rng: &mut ChaCha8Rng) -> Vec<&'a Register> {
    let mut choose = |sent: &'a Vec<Register>| {
        let at_step: Vec<_> = sent.iter().filter(|register| register.step == step).collect();
        at_step.choose(rng).copied().filter(|_| rng.random_ratio(4, 5))
    };
    sent.iter().filter_map(&mut choose).collect()
}
