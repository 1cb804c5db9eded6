//! Breaks the agreement, state and storage code in every small way that it knows, and asks that each break
//! either fails a test or has a reason in `survivors/`.
//!
//! A build costs far more than the tests that kill most mutants. So all mutants go into one build, and each run
//! brings one of them to life.

mod build;
mod judge;
mod plant;
mod reasons;

use std::collections::BTreeMap;
use std::num::NonZero;
use std::path::PathBuf;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::thread;

use anyhow::{Result, ensure};
use clap::Parser;

use crate::build::Mutant;
use crate::judge::{Judge, Verdict};

/// Mutation testing of the agreement, state and storage code.
#[derive(Parser)]
#[command(name = "cargo xtask mutants")]
struct Args {
    /// Takes only the mutants whose file and name contain one of these, such as `slot/` [default: all].
    only: Vec<String>,
    /// Asks only the judges whose name contains this, such as `quorumline_agreement::`. May be repeated.
    #[arg(long)]
    judge: Vec<String>,
    /// Leaves out the slow judges.
    #[arg(long)]
    quick: bool,
    /// Builds, checks that every reason names a mutant, and stops.
    #[arg(long, conflicts_with = "built")]
    build_only: bool,
    /// Uses a copy of an earlier `target/mutants/built`, and builds nothing.
    #[arg(long, value_name = "FOLDER")]
    built: Option<PathBuf>,
    /// How many machines share the work.
    #[arg(long, default_value = "1")]
    shares: NonZero<usize>,
    /// Which share is this machine's, counting from 0.
    #[arg(long, default_value_t = 0)]
    share: usize,
}

fn main() -> Result<()> {
    let args = Args::parse();
    ensure!(args.share < args.shares.get(), "--share must be less than --shares");
    let built = args.built.clone().unwrap_or("target/mutants/built".into());
    if args.built.is_none() {
        build::build(&built)?;
    }
    let mutants = build::mutants(&built)?;
    let explained = reasons::read(&mutants)?;
    if args.build_only {
        return Ok(());
    }

    let is_wanted =
        |parts: &[String], name: &str| parts.is_empty() || parts.iter().any(|part| name.contains(part));
    let title = |mutant: &Mutant| format!("{} {}", mutant.file, mutant.name);
    let chosen = (0..mutants.len()).filter(|number| is_wanted(&args.only, &title(&mutants[*number])));
    let chosen: Vec<_> = chosen.skip(args.share).step_by(args.shares.get()).collect();
    let mut judges = judge::judges(&built)?;
    judges.retain(|judge| is_wanted(&args.judge, &judge.name) && !(args.quick && judge.is_slow()));
    ensure!(!chosen.is_empty() && !judges.is_empty(), "no mutant or no judge has such a name");
    eprintln!("{} mutants, {} judges", chosen.len(), judges.len());

    let traced = on_every_core(&judges, Judge::trace)?;
    let outcomes = on_every_core(&chosen, |number| {
        let reason = explained.get(number);
        let (outcome, detail) = match (judge::verdict(*number, reason.is_some(), &traced)?, reason) {
            (Verdict::Failed(judge), None) => ("killed", judge.name.clone()),
            (Verdict::Hung(judge), None) => ("hung", judge.name.clone()),
            (Verdict::Failed(judge) | Verdict::Hung(judge), Some(_)) => (NEEDLESS, judge.name.clone()),
            (Verdict::Alive { judges }, kind) => (*kind.unwrap_or(&UNEXPLAINED), format!("{judges} judges")),
        };
        let Mutant { file, line, name } = &mutants[*number];
        println!("{outcome}\t{file}:{line}\t{name}\t{detail}");
        Ok(outcome)
    })?;
    conclude(&outcomes)
}

const UNEXPLAINED: &str = "UNEXPLAINED";
/// It has a reason to survive, but was killed: the reason may be false.
const NEEDLESS: &str = "NEEDLESS";

fn conclude(outcomes: &[&str]) -> Result<()> {
    let mut tally = BTreeMap::<_, usize>::new();
    outcomes.iter().for_each(|outcome| *tally.entry(*outcome).or_default() += 1);
    eprintln!("{tally:?}");
    let folder = reasons::FOLDER;
    ensure!(
        !tally.contains_key(UNEXPLAINED),
        "give each {UNEXPLAINED} mutant a test, or a reason in {folder}"
    );
    ensure!(
        !tally.contains_key(NEEDLESS),
        "a test kills each {NEEDLESS} mutant: take its reason out of {folder}"
    );
    eprintln!("no unexplained survivor");
    Ok(())
}

/// The results keep the items' order.
fn on_every_core<'a, T: Sync, R: Send>(
    items: &'a [T],
    work: impl Fn(&'a T) -> Result<R> + Sync,
) -> Result<Vec<R>> {
    let (next, cores) = (AtomicUsize::new(0), thread::available_parallelism()?.get());
    let worker = || {
        let indexes = std::iter::repeat_with(|| next.fetch_add(1, Relaxed));
        indexes.map_while(|index| Some((index, work(items.get(index)?)))).collect::<Vec<_>>()
    };
    let results: BTreeMap<_, _> = thread::scope(|scope| {
        let workers: Vec<_> = (0..cores).map(|_| scope.spawn(worker)).collect();
        workers.into_iter().flat_map(|worker| worker.join().expect("a worker panicked")).collect()
    });
    results.into_values().collect()
}
