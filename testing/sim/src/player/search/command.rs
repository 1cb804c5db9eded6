//! `cargo xtask sim search`: runs the search, and writes its finds as scenario files.

use std::hash::{BuildHasher, RandomState};
use std::num::NonZero;
use std::path::PathBuf;
use std::process::ExitCode;
use std::thread;
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use quorumline_lab::scenario::Scenario;
use quorumline_replica::consensus::Mode;

use super::archive::{Find, Niche};
use super::{Arena, Finds, Search, Trial};
use crate::player::options::Options;
use crate::player::table::table;

const REFERENCE: &str = include_str!("../../../../../scenarios/steady.toml");
/// A find that is shrunk must keep this share of its wait.
const SHRUNK_SHARE: f64 = 0.9;

#[derive(clap::Args)]
pub struct Arguments {
    /// How long to search. Shrinking the finds takes a minute or two more
    #[arg(long, default_value_t = 10.0)]
    minutes: f64,
    /// Stop at the first wait over the bound, or the first breach
    #[arg(long)]
    fail_fast: bool,
    /// The longest wait at a sound site that is not a failure
    #[arg(long, value_name = "SECONDS", default_value_t = 3.0)]
    bound: f64,
    /// Where the finds go. `worst.toml` there is the worst so far, while the search runs
    #[arg(long, value_name = "DIR", default_value = "runs/search")]
    out: PathBuf,
    /// How many of the worst kinds of attack to shrink and write
    #[arg(long, value_name = "COUNT", default_value_t = 8)]
    finds: usize,
    /// How many schedules to play at once [default: one for each core]
    #[arg(long)]
    threads: Option<NonZero<usize>>,
    /// The seed of the search [default: a random one]
    #[arg(long)]
    seed: Option<u64>,
    /// Let every replica propose into every slot
    #[arg(long)]
    symmetric: bool,
    /// Play on this scenario's network [default: the reference network]
    #[arg(long, value_name = "SCENARIO")]
    network: Option<PathBuf>,
    /// How long the faults may go on before the short fault at the sound sites. They may go on half as long after it
    #[arg(long, value_name = "SECONDS", default_value_t = 40.0)]
    span: f64,
}

impl Arguments {
    /// Exits with 0 only if no wait passed the bound, no replica crashed and every promise was kept.
    pub fn run(&self) -> Result<ExitCode> {
        let base = self.network.as_deref().map_or_else(|| Scenario::parse(REFERENCE), Scenario::read)?;
        let arena = Arena { network: base.network, span_s: self.span };
        ensure!(arena.controlled() > 0, "--network: one site has no minority, so give three or more");
        ensure!((1.0..=3600.0).contains(&self.span), "--span must be from 1 to 3600 seconds");
        std::fs::create_dir_all(&self.out)
            .with_context(|| format!("cannot create {}", self.out.display()))?;
        let mut options = Options::default();
        options.settings.mode = if self.symmetric { Mode::Symmetric } else { Mode::Hedged };
        let search = Search { arena, play: &|scenario, sound| Trial::play(scenario, sound, &options) };

        let threads = self.threads.or(thread::available_parallelism().ok()).map_or(1, NonZero::get);
        let finds = self.watch(&search, threads);
        let longest_s = finds.waits.first().map_or(0.0, |find| find.trial.wait_s);
        let rows = self.shrink_and_write(&search, &finds, threads)?;
        print!("{}", table(["file", "wait s", "faults", "what happened"], rows));
        let has_failed = longest_s > self.bound || !finds.breaches.is_empty();
        println!(
            "{}: {} schedules, longest wait at a sound site {longest_s:.2} s (bound {} s), {} kinds of breach",
            if has_failed { "FAILED" } else { "passed" },
            finds.schedules_played,
            self.bound,
            finds.breaches.len(),
        );
        Ok(ExitCode::from(u8::from(has_failed)))
    }

    /// Runs the search, and tells of each new record and each new kind of breach.
    fn watch(&self, search: &Search, threads: usize) -> Finds {
        let seed = self.seed.unwrap_or_else(|| RandomState::new().hash_one(()) >> 24);
        eprintln!("searching from seed {seed} on {threads} threads for {} minutes", self.minutes);
        let (start, mut longest_s, mut breaches) = (Instant::now(), 0.0, Vec::new());
        search.run(seed, threads, |played, find| {
            let (Trial { wait_s, request, .. }, seconds) = (&find.trial, start.elapsed().as_secs_f64());
            let tell = |news: String| eprintln!("[{seconds:5.0} s, {played:5} schedules] {news}");
            if *wait_s > longest_s {
                longest_s = *wait_s;
                tell(format!("{wait_s:5.2} s by {}: {request}", Niche::of(&find.schedule).name()));
                if let Err(error) = self.write(&search.arena, "worst", find) {
                    tell(format!("{error:#}"));
                }
            }
            for breach in &find.trial.breaches {
                if !breaches.contains(&breach.name) {
                    breaches.push(breach.name.clone());
                    tell(format!("BROKEN: {}: {}", breach.name, breach.detail));
                }
            }
            let has_failed = longest_s > self.bound || !breaches.is_empty();
            seconds < self.minutes * 60.0 && !(self.fail_fast && has_failed)
        })
    }

    /// Returns a row of the table for each file.
    fn shrink_and_write(&self, search: &Search, finds: &Finds, threads: usize) -> Result<Vec<Vec<String>>> {
        let breaches = finds.breaches.iter().map(|(name, find)| (Some(name), find));
        let jobs: Vec<_> = breaches.chain(finds.waits.iter().take(self.finds).map(|it| (None, it))).collect();
        eprintln!("shrinking {} finds", jobs.len());
        let (jobs, rows) = (Mutex::new(jobs.into_iter().enumerate()), Mutex::new(Vec::new()));
        let next = || jobs.lock().next();
        let work = || -> Result<()> {
            while let Some((index, (breach, find))) = next() {
                // A wait that was over the bound stays over it.
                let wait_s = find.trial.wait_s;
                let least_s = (wait_s * SHRUNK_SHARE).max(if wait_s > self.bound { self.bound } else { 0.0 });
                let find = search.shrink(find.clone(), |trial| match breach {
                    Some(name) => trial.breach(name).is_some(),
                    None => trial.wait_s > least_s,
                });
                let breach = breach.and_then(|name| find.trial.breach(name));
                let (name, what) = match breach {
                    Some(breach) => (breach.name.clone(), &breach.detail),
                    None => (Niche::of(&find.schedule).name(), &find.trial.request),
                };
                let path = self.write(&search.arena, &format!("{:02}-{name}", index + 1), &find)?;
                let faults = find.schedule.scenario(&search.arena).faults.len();
                let (file, wait) = (path.display().to_string(), format!("{:.2}", find.trial.wait_s));
                rows.lock().push(vec![file, wait, faults.to_string(), what.clone()]);
            }
            Ok(())
        };
        thread::scope(|scope| {
            let workers: Vec<_> = (0..threads).map(|_| scope.spawn(work)).collect();
            workers.into_iter().try_for_each(|worker| worker.join().expect("a trial catches its panic"))
        })?;
        let mut rows = rows.into_inner();
        rows.sort();
        Ok(rows)
    }

    fn write(&self, arena: &Arena, name: &str, Find { schedule, trial }: &Find) -> Result<PathBuf> {
        let scenario = Scenario { name: name.into(), ..schedule.scenario(arena) };
        let sound: Vec<_> =
            schedule.sound_sites(arena).iter().map(|&site| &*arena.network.sites[site]).collect();
        let mut notes = vec![
            format!("Found by the search{}.", if self.symmetric { ", with --symmetric" } else { "" }),
            format!("The sound sites are {}.", sound.join(", ")),
            format!("The longest wait there was {:.2} s, of {}.", trial.wait_s, trial.request),
        ];
        notes.extend(
            trial.breaches.iter().map(|breach| format!("BROKEN: {}: {}", breach.name, breach.detail)),
        );
        let header: String =
            notes.iter().flat_map(|note| note.lines()).map(|line| format!("# {line}\n")).collect();
        let path = self.out.join(format!("{name}.toml"));
        std::fs::write(&path, header + &toml::to_string(&scenario)?)
            .with_context(|| format!("cannot write {}", path.display()))?;
        Ok(path)
    }
}
