//! Every developer task behind one command. CI runs exactly what a developer runs.

mod fuzz;
mod ports;
mod setup;
mod tidy;

use std::path::Path;
use std::process::Command;
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use clap::Parser;

#[derive(Parser)]
#[command(bin_name = "cargo xtask")]
enum Task {
    /// Install what is missing, then check formatting and lints and run every test.
    Test,
    /// Check formatting, lints and house rules.
    Lint,
    /// Install the system packages and toolchain components that the tests need.
    Setup,
    /// Generate the Go and Python clients' message types from `proto/`.
    Stubs,
    /// Record the Rust router's decisions again, and show where the Go and Python routers differ from them.
    Recordings,
    /// Fuzz the decoders, guided by coverage.
    Fuzz(fuzz::Arguments),
    /// Run the deterministic simulator: many seeds, or a replay of one.
    #[command(disable_help_flag = true)]
    Sim {
        /// Passed on to the simulator; try `--help`.
        #[arg(trailing_var_arg = true, allow_hyphen_values = true)]
        arguments: Vec<String>,
    },
    /// Break the consensus, state and storage code in small ways, and see that a test notices each.
    #[command(disable_help_flag = true)]
    Mutants {
        /// Passed on; try `--help`.
        #[arg(trailing_var_arg = true, allow_hyphen_values = true)]
        arguments: Vec<String>,
    },
}

fn main() -> Result<()> {
    std::env::set_current_dir(Path::new(env!("CARGO_MANIFEST_DIR")).join("../.."))?;
    match Task::parse() {
        Task::Test => {
            setup::install_missing()?;
            lint()?;
            test()
        }
        Task::Lint => lint(),
        Task::Setup => setup::install_missing(),
        Task::Stubs => ports::generate_stubs(),
        Task::Recordings => ports::record_and_replay(),
        Task::Fuzz(arguments) => fuzz::fuzz(arguments),
        Task::Mutants { arguments } => {
            run(cargo("run --release --package quorumline-mutants --").args(arguments))
        }
        Task::Sim { arguments } => {
            run(cargo("run --profile sim --package quorumline-sim --").args(arguments))
        }
    }
}

fn lint() -> Result<()> {
    tidy::check()?;
    ports::lint()?;
    run(&mut cargo("fmt --all --check"))?;
    run(&mut cargo("clippy --workspace --all-targets -- -D warnings"))
}

fn test() -> Result<()> {
    ports::test()?;
    // Tests in other packages start the `quorumline` binary, which `cargo test` does not promise to build first.
    run(&mut cargo("build --workspace --all-targets"))?;
    run(cargo("test --workspace --no-fail-fast").env("QUORUMLINE_IS_BUILT", "1"))
}

fn cargo(arguments: &str) -> Command {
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

/// Runs a command to its end, saying what it is and how long it took.
fn run(command: &mut Command) -> Result<()> {
    let program = Path::new(command.get_program()).file_name().unwrap_or_default();
    let words: Vec<_> =
        [program].into_iter().chain(command.get_args()).map(|word| word.to_string_lossy()).collect();
    let line = words.join(" ");
    eprintln!("==> {line}");
    let started = Instant::now();
    let status = command.status().with_context(|| format!("cannot start `{line}`"))?;
    ensure!(status.success(), "`{line}` failed ({status})");
    eprintln!("==> took {:.0?}", started.elapsed());
    Ok(())
}
