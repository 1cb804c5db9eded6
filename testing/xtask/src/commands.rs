//! Running other programs.

use std::path::Path;
use std::process::Command;
use std::thread;
use std::time::Instant;

use anyhow::{Context, Result, ensure};

/// With fewer cores, tests of real processes that run beside other stages would miss their deadlines.
const SIDE_BY_SIDE_CORES_MIN: usize = 16;

pub fn cargo(arguments: &str) -> Command {
    let mut command = Command::new(env!("CARGO"));
    command.args(arguments.split(' '));
    // `cargo run` sets these for xtask itself. Build scripts that watch them would run again on every
    // switch between `cargo xtask` and plain cargo.
    for (name, _) in std::env::vars() {
        if name.starts_with("CARGO_PKG_") || name.starts_with("CARGO_MANIFEST_") {
            command.env_remove(name);
        }
    }
    command
}

pub fn go(module: &str, arguments: &str) -> Command {
    let mut command = Command::new("go");
    command.current_dir(module).args(arguments.split(' '));
    command
}

/// Runs every stage to its end, at once if the machine is large enough, and reports all that failed.
pub fn side_by_side(stages: &[&(dyn Fn() -> Result<()> + Sync)]) -> Result<()> {
    let results: Vec<Result<()>> = if thread::available_parallelism()?.get() < SIDE_BY_SIDE_CORES_MIN {
        stages.iter().map(|stage| stage()).collect()
    } else {
        thread::scope(|scope| {
            let running: Vec<_> = stages.iter().map(|stage| scope.spawn(stage)).collect();
            running.into_iter().map(|stage| stage.join().expect("a stage panicked")).collect()
        })
    };
    let failures: Vec<_> =
        results.into_iter().filter_map(Result::err).map(|error| format!("{error:#}")).collect();
    ensure!(failures.is_empty(), "{}", failures.join("\n"));
    Ok(())
}

/// Runs a command to its end, saying what it is and how long it took.
pub fn run(command: &mut Command) -> Result<()> {
    let program = Path::new(command.get_program()).file_name().unwrap_or_default();
    let words: Vec<_> =
        [program].into_iter().chain(command.get_args()).map(|word| word.to_string_lossy()).collect();
    let line = words.join(" ");
    eprintln!("==> {line}");
    let started = Instant::now();
    let status = command.status().with_context(|| format!("cannot start `{line}`"))?;
    ensure!(status.success(), "`{line}` failed ({status})");
    eprintln!("==> {line} took {:.0?}", started.elapsed());
    Ok(())
}
