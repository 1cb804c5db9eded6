//! Many plans at once, each on a thread of its own so that a panic names its seed and ends nothing else.

use std::sync::Mutex;
use std::thread;

use crate::env::{Detail, Tally};
use crate::plan::Plan;
use crate::world::simulate;

/// What came of many runs.
#[derive(Debug, Default)]
pub struct Sweep {
    pub passed: u64,
    /// The seeds that broke a promise, in order. Each has printed how.
    pub failed: Vec<u64>,
    /// The sum over the runs that passed.
    pub tally: Tally,
}

/// Runs the plans, `threads` at a time, until all are done or `failures_max` have failed.
pub fn sweep(plans: impl Iterator<Item = Plan> + Send, threads: usize, failures_max: usize) -> Sweep {
    let shared = Mutex::new((plans, Sweep::default()));
    let lock = || shared.lock().expect("no run holds the lock");
    let next = || {
        let (plans, sweep) = &mut *lock();
        plans.next().filter(|_| sweep.failed.len() < failures_max)
    };
    let work = || {
        while let Some(plan) = next() {
            let seed = plan.seed;
            let run =
                thread::Builder::new().name(format!("seed {seed}")).spawn(|| simulate(plan, Detail::Nothing));
            let result = run.expect("a thread starts").join();
            let (_, sweep) = &mut *lock();
            match result {
                Ok(run) => {
                    sweep.passed += 1;
                    run.tally
                        .into_iter()
                        .for_each(|(what, count)| *sweep.tally.entry(what).or_default() += count);
                }
                Err(_) => sweep.failed.push(seed),
            }
        }
    };
    thread::scope(|scope| (0..threads).for_each(|_| _ = scope.spawn(work)));
    let (_, mut sweep) = shared.into_inner().expect("no run holds the lock");
    sweep.failed.sort();
    sweep
}
