//! Every developer task behind one command. CI runs exactly what a developer runs.

mod audit;
mod commands;
mod cycles;
mod etcd;
mod fuzz;
mod lint;
mod package;
mod ports;
mod scale;
mod setup;
mod test;
mod tidy;
mod versus;

use std::path::Path;

use anyhow::Result;
use clap::Parser;

use crate::commands::{cargo, run};

#[derive(Parser)]
#[command(bin_name = "cargo xtask")]
enum Task {
    /// Install what is missing, then check formatting and lints and run every test.
    Test {
        /// For everyday work: only the Rust lints, and the Rust tests that are not slow.
        #[arg(long)]
        quick: bool,
    },
    /// Check formatting, lints and house rules.
    Lint,
    /// Check only the house rules, which takes a second.
    Tidy,
    /// Install the system packages and toolchain components that the tests need.
    Setup,
    /// Build a static binary, a Debian package and the Python wheel, in `target/dist`.
    Package {
        /// Compile once, without profile-guided optimisation. Its replicas take more of the processor.
        #[arg(long)]
        plain: bool,
    },
    /// Generate the Go and Python clients' message types from `proto/`.
    Stubs,
    /// Record the Rust router's decisions again, and show where the Go and Python routers differ from them.
    Recordings,
    /// Record the golden bytes of each format again. See docs/versions.md for when that is allowed.
    Golden,
    /// Put many clients of one kind on real processes, kill a replica, check every answer, and print the figures.
    Scale(scale::Arguments),
    /// Compare with etcd in one room: three replicas of each, some forty workloads, and one table. It takes about a quarter of an hour.
    #[command(disable_help_flag = true)]
    Versus {
        /// Passed on; try `-help`.
        #[arg(trailing_var_arg = true, allow_hyphen_values = true)]
        arguments: Vec<String>,
    },
    /// Check the etcd API with software that was written for etcd: its client and validator, Kubernetes and Patroni.
    Etcd(etcd::Arguments),
    /// Fuzz the decoders, guided by coverage.
    Fuzz(fuzz::Arguments),
    /// Run the deterministic simulator: many seeds, or a replay of one.
    #[command(disable_help_flag = true)]
    Sim {
        /// Passed on to the simulator; try `--help`.
        #[arg(trailing_var_arg = true, allow_hyphen_values = true)]
        arguments: Vec<String>,
    },
    /// Break the agreement, state and storage code in small ways, and see that a test notices each.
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
        Task::Test { quick } => {
            setup::install_missing()?;
            if quick { test::quick() } else { test::everything() }
        }
        Task::Lint => lint::everything(),
        Task::Tidy => tidy::check(),
        Task::Setup => setup::install_missing(),
        Task::Package { plain } => package::build(plain),
        Task::Stubs => ports::generate_stubs(),
        Task::Recordings => ports::record_and_replay(),
        Task::Golden => test::record_golden_bytes(),
        Task::Scale(arguments) => scale::measure(arguments),
        Task::Versus { arguments } => versus::compare(&arguments),
        Task::Etcd(arguments) => etcd::check(arguments),
        Task::Fuzz(arguments) => fuzz::fuzz(arguments),
        Task::Mutants { arguments } => {
            run(cargo("run --release --package quorumline-mutants --").args(arguments))
        }
        Task::Sim { arguments } => {
            run(cargo("run --profile sim --package quorumline-sim --").args(arguments))
        }
    }
}
