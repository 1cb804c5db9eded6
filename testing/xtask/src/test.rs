//! The two tiers of tests. `.config/nextest.toml` says which Rust tests each has, and how they share the cores.

use std::path::PathBuf;
use std::process::Command;

use anyhow::Result;

use crate::commands::{cargo, run, side_by_side};
use crate::{audit, etcd, lint, ports, versus};

pub fn quick() -> Result<()> {
    side_by_side(&[&lint::rust, &build])?;
    run(&mut nextest("quick"))
}

pub fn everything() -> Result<()> {
    side_by_side(&[&lint::everything, &build, &etcd::install_all])?;
    let binary = built_binary()?;
    side_by_side(&[
        &|| run(&mut nextest("default")),
        &|| {
            ports::test()
                .and(run(&mut cargo("test --quiet --profile checked --workspace --doc")))
                .and(versus::play_short(&binary))
        },
        &|| audit::play_short(&binary),
    ])
    // By themselves, since they start some forty servers at once, and other people's programs have deadlines of their own.
    .and(etcd::check_short(&binary))
}

/// Tests in other packages start the `quorumline` binary, which nextest does not promise to build first.
fn build() -> Result<()> {
    run(&mut cargo("build --quiet --profile checked --workspace --all-targets"))
}

/// This program is `debug/xtask` in the same target folder.
fn built_binary() -> Result<PathBuf> {
    Ok(std::env::current_exe()?.with_file_name("../checked/quorumline"))
}

fn nextest(tier: &str) -> Command {
    let mut command = cargo(&format!("nextest run --cargo-profile checked --workspace --profile {tier}"));
    command.env("QUORUMLINE_IS_BUILT", "1");
    command
}

/// Runs the tests with `golden` in their names, in each package that has some, and has them write their files.
pub fn record_golden_bytes() -> Result<()> {
    let mut command = cargo("test --quiet --tests --package quorumline-golden");
    for folder in std::fs::read_dir("crates")? {
        let folder = folder?;
        if std::fs::read_to_string(folder.path().join("Cargo.toml"))?.contains("quorumline-golden") {
            command.arg(format!("--package=quorumline-{}", folder.file_name().display()));
        }
    }
    run(command.arg("golden").env("QUORUMLINE_RECORD", "1"))
}
