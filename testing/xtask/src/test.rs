//! The two tiers of tests. `.config/nextest.toml` says which Rust tests each has, and how they share the cores.

use std::path::PathBuf;
use std::process::Command;

use anyhow::Result;

use crate::commands::{cargo, run, side_by_side};
use crate::{audit, etcd, lint, ports, versus};

pub fn quick() -> Result<()> {
    side_by_side(&[&lint::rust, &build])?;
    // Most of its time goes to tests of real processes, which wait more than they compute.
    let threads = std::thread::available_parallelism()?.get() * 3 / 2;
    run(nextest("quick").arg(format!("--test-threads={threads}")))
}

pub fn everything() -> Result<()> {
    side_by_side(&[&lint::everything, &build, &build_earlier_releases, &etcd::install_all])?;
    let binary = in_target("checked/quorumline")?;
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

/// Their tests would build them too, but against a deadline.
fn build_earlier_releases() -> Result<()> {
    if !has_history() {
        eprintln!("==> upgrades from earlier releases are not tested, since this checkout lacks the history");
        return Ok(());
    }
    let build = |release: &str| {
        run(Command::new("crates/quorumline/tests/upgrades/release.sh").arg(in_target("tmp")?).arg(release))
    };
    side_by_side(&[&|| build("0.3.0"), &|| build("0.4.0")])
}

fn has_history() -> bool {
    let is_shallow = Command::new("git").args(["rev-parse", "--is-shallow-repository"]).output();
    is_shallow.is_ok_and(|output| output.stdout == b"false\n")
}

/// This program is `debug/xtask` in the same target folder.
fn in_target(path: &str) -> Result<PathBuf> {
    Ok(std::env::current_exe()?.with_file_name("..").join(path))
}

fn nextest(tier: &str) -> Command {
    let mut command = cargo(&format!("nextest run --cargo-profile checked --workspace --profile {tier}"));
    command.env("QUORUMLINE_IS_BUILT", "1");
    if !has_history() {
        command.args([
            "--filterset",
            "not (binary(upgrades) & test(/^(last_release|moves|old_entries|retention)::/))",
        ]);
    }
    command
}

/// Runs the tests with `golden` in their names, in each package that has some, and has them write their files.
pub fn record_golden_bytes() -> Result<()> {
    let mut command = cargo("test --quiet --tests --package quorumline-golden");
    for group in std::fs::read_dir("crates")? {
        for folder in std::fs::read_dir(group?.path())? {
            let folder = folder?;
            let manifest = std::fs::read_to_string(folder.path().join("Cargo.toml"));
            if manifest.is_ok_and(|text| text.contains("quorumline-golden")) {
                command.arg(format!("--package=quorumline-{}", folder.file_name().display()));
            }
        }
    }
    run(command.arg("golden").env("QUORUMLINE_RECORD", "1"))
}
