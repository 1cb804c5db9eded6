//! Runs many seeds.

use std::process::ExitCode;
use std::thread;

use clap::Parser;
use quorumline_service_sim::{Tally, simulate};

/// Runs the shipped service under simulated faults.
#[derive(Parser)]
struct Args {
    /// The first seed.
    #[arg(long)]
    from: u64,
    /// How many seeds to run.
    #[arg(long, default_value_t = 1000)]
    seeds: u64,
}

fn main() -> ExitCode {
    let (Args { from, seeds }, mut sum, mut failed) = (Args::parse(), Tally::new(), Vec::new());
    for seed in from..from + seeds {
        // A thread of its own, so that a panic names its seed and ends nothing else.
        let run = thread::Builder::new().name(format!("seed {seed}")).spawn(move || simulate(seed));
        match run.expect("a thread starts").join() {
            Ok(tally) => tally.into_iter().for_each(|(what, count)| *sum.entry(what).or_default() += count),
            Err(_) => failed.push(seed),
        }
    }
    sum.iter().for_each(|(what, count)| println!("{count:>9}  {what}"));
    println!("{} of {seeds} seeds failed: {failed:?}", failed.len());
    if failed.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
