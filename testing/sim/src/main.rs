//! Runs many seeds or replays one, or plays the lab's scenarios.

use std::hash::{BuildHasher, RandomState};
use std::num::NonZero;
use std::process::ExitCode;
use std::thread;

use clap::Parser;
use quorumline_sim::{Detail, Plan, Shape, player, simulate, sweep};

/// Runs the shipped consensus, state and storage code under simulated faults.
#[derive(Parser)]
#[command(name = "cargo xtask sim", args_conflicts_with_subcommands = true)]
struct Args {
    #[command(subcommand)]
    player: Option<player::Command>,
    /// Replays this seed, and prints what happens.
    #[arg(long, conflicts_with_all = ["seeds", "from", "threads"])]
    seed: Option<u64>,
    /// Prints every message and sync of the replay too.
    #[arg(long, requires = "seed")]
    messages: bool,
    /// How many seeds to run.
    #[arg(long, default_value_t = 10_000)]
    seeds: u64,
    /// The first seed [default: a random one].
    #[arg(long)]
    from: Option<u64>,
    /// How many seeds to run at once [default: one for each core].
    #[arg(long)]
    threads: Option<NonZero<usize>>,
    /// Keeps this seed's cluster, load and kinds of fault, so that the other seeds only give it other histories.
    #[arg(long)]
    plan: Option<u64>,
    /// Rolls volumes back and moves them in every seed, with no grace.
    #[arg(long)]
    old_disks: bool,
    /// Upgrades replicas to a made-up next release amid the faults, rolls some back, and raises the cluster version.
    #[arg(long)]
    mixed_releases: bool,
    /// Links the bare majority in this shape in every seed.
    #[arg(long)]
    shape: Option<Shape>,
    /// Never slows the load for a copy made of tiny replies. A seed may then fail for want of bandwidth alone.
    #[arg(long)]
    full_load: bool,
    /// Stops once this many seeds have failed.
    #[arg(long, default_value_t = 20)]
    failures_max: usize,
}

fn main() -> ExitCode {
    let args = Args::parse();
    if let Some(command) = args.player {
        return command.run().unwrap_or_else(|error| {
            eprintln!("error: {error:#}");
            ExitCode::from(2)
        });
    }
    let plan = |seed| Plan { seed, ..Plan::from_seed(args.plan.unwrap_or(seed)) };
    let plan = |seed| if args.old_disks { plan(seed).with_old_disks() } else { plan(seed) };
    let plan = |seed| args.shape.map_or_else(|| plan(seed), |shape| Plan { shape, ..plan(seed) });
    let plan = |seed| Plan { keeps_full_load: args.full_load, ..plan(seed) };
    let plan = |seed| if args.mixed_releases { plan(seed).with_mixed_releases() } else { plan(seed) };
    if let Some(seed) = args.seed {
        let plan = plan(seed);
        println!("{plan:?}");
        let run = simulate(plan, if args.messages { Detail::Messages } else { Detail::Events });
        println!("seed {seed} kept every promise (digest {:016x})", run.digest);
        return ExitCode::SUCCESS;
    }

    let from = args.from.unwrap_or_else(|| RandomState::new().hash_one(()) >> 24);
    let seeds = from..from.saturating_add(args.seeds);
    let threads = args.threads.or(thread::available_parallelism().ok()).map_or(1, NonZero::get);
    eprintln!("running seeds {seeds:?} on {threads} threads");
    let plans = seeds.map(plan).inspect(|plan| {
        if plan.seed > from && (plan.seed - from) % 1_000 == 0 {
            eprintln!("{} seeds started", plan.seed - from);
        }
    });
    let sweep = sweep(plans, threads, args.failures_max);
    for (what, count) in &sweep.tally {
        println!("{count:>12}  {what}");
    }
    println!("{} seeds passed, {} failed", sweep.passed, sweep.failed.len());
    let Some(first) = sweep.failed.first() else { return ExitCode::SUCCESS };
    let shape = args.shape.map(|shape| format!(" --shape {shape:?}").to_lowercase());
    let plan = args.plan.map(|seed| format!(" --plan {seed}"));
    let options = [
        plan.as_deref(),
        args.old_disks.then_some(" --old-disks"),
        args.mixed_releases.then_some(" --mixed-releases"),
        args.full_load.then_some(" --full-load"),
        shape.as_deref(),
    ];
    let option: String = options.into_iter().flatten().collect();
    eprintln!("failed: {:?}\nreplay one with: cargo xtask sim --seed {first}{option}", sweep.failed);
    ExitCode::FAILURE
}
