//! A judge is one test, or one seed of the simulator. Each first runs with no mutant alive, which shows what it
//! costs and which mutants would change anything in it. A mutant then meets only those judges, cheapest first.

use std::collections::BTreeSet;
use std::ffi::OsStr;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};

use crate::build::output;

/// This test's seeds judge one at a time instead.
const SWEEP: &str = "two_thousand_seeds_keep_every_promise";
/// These take ten times as long as all the rest, so they don't judge a mutant that has a reason to survive.
const SLOW: [&str; 4] = ["model::", "player::", "seeds::", "quorumline_fuzz::"];
const SEEDS: u64 = 1_000;
/// What one mutant may spend on seeds, in the switch's steps.
const SEED_STEPS_MAX: usize = 6_000;
const MEMORY_KIB_MAX: u64 = 6 << 20;

pub struct Judge {
    pub name: String,
    program: PathBuf,
    arguments: String,
    is_seed: bool,
}

pub struct Traced<'a> {
    judge: &'a Judge,
    took: Duration,
    steps: usize,
    notices: BTreeSet<usize>,
}

pub enum Verdict<'a> {
    Failed(&'a Judge),
    Hung(&'a Judge),
    Alive { judges: usize },
}

pub fn judges(built: &Path) -> Result<Vec<Judge>> {
    let (built, mut judges) = (built.canonicalize()?, Vec::new());
    for entry in fs::read_dir(built.join("tests"))? {
        let (program, suite) = entry.map(|entry| (entry.path(), entry.file_name()))?;
        // The fuzz targets of an earlier run leave a folder beside their program.
        if program.is_dir() {
            continue;
        }
        let list = output(Command::new(&program).arg("--list"))?;
        for test in list.lines().filter_map(|line| line.strip_suffix(": test")).filter(|test| *test != SWEEP)
        {
            let (name, arguments) = (format!("{}::{test}", suite.display()), format!("--exact {test}"));
            judges.push(Judge { name, program: program.clone(), arguments, is_seed: false });
        }
    }
    judges.extend((0..SEEDS).map(|seed| Judge {
        name: format!("seed {seed}"),
        program: built.join("quorumline-sim"),
        arguments: format!("--from {seed} --seeds 1 --threads 1"),
        is_seed: true,
    }));
    Ok(judges)
}

impl Judge {
    pub fn is_slow(&self) -> bool {
        SLOW.iter().any(|start| self.name.starts_with(start))
    }

    pub fn trace(&self) -> Result<Traced<'_>> {
        let (file, started) = (tempfile::NamedTempFile::new()?, Instant::now());
        let passed = self.run("TRACE", file.path().as_os_str(), Duration::from_secs(600))?;
        ensure!(passed == Some(true), "{} fails with no mutant alive", self.name);
        let (took, trace) = (started.elapsed(), fs::read_to_string(file.path())?);
        let notices = trace.lines().filter_map(|line| line.parse().ok()).collect();
        Ok(Traced { judge: self, took, steps: trace.matches("step").count(), notices })
    }

    /// Whether it passed, if it ended in time.
    fn run(&self, variable: &str, value: &OsStr, limit: Duration) -> Result<Option<bool>> {
        let scratch = tempfile::tempdir()?;
        let mut command = Command::new("sh");
        command
            .arg("-c")
            .arg(format!("ulimit -c 0; ulimit -d {MEMORY_KIB_MAX}; exec \"$0\" {}", self.arguments));
        command.arg(&self.program).env(variable, value).current_dir(&scratch).env("TMPDIR", scratch.path());
        command.env("PROPTEST_RNG_SEED", "1").env("PROPTEST_MAX_SHRINK_ITERS", "0");
        let (mut child, started) =
            (command.stdout(Stdio::null()).stderr(Stdio::null()).spawn()?, Instant::now());
        while started.elapsed() < limit {
            if let Some(status) = child.try_wait()? {
                return Ok(Some(status.success()));
            }
            sleep(Duration::from_millis(1) + started.elapsed() / 50);
        }
        child.kill()?;
        child.wait()?;
        Ok(None)
    }
}

pub fn verdict<'a>(mutant: usize, has_reason: bool, traced: &[Traced<'a>]) -> Result<Verdict<'a>> {
    let mut panel: Vec<_> = traced.iter().filter(|traced| traced.notices.contains(&mutant)).collect();
    panel.retain(|traced| !(has_reason && traced.judge.is_slow()));
    panel.sort_by_key(|traced| traced.steps);
    let mut steps = 0;
    panel.retain(|traced| {
        steps += if traced.judge.is_seed { traced.steps } else { 0 };
        !traced.judge.is_seed || steps <= SEED_STEPS_MAX
    });
    panel.sort_by_key(|traced| traced.took);
    for Traced { judge, took, .. } in &panel {
        match judge.run("MUTANT", mutant.to_string().as_ref(), *took * 10 + Duration::from_secs(10))? {
            Some(true) => {}
            Some(false) => return Ok(Verdict::Failed(judge)),
            None => return Ok(Verdict::Hung(judge)),
        }
    }
    Ok(Verdict::Alive { judges: panel.len() })
}
