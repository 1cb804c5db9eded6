//! Builds binaries from the sources that this lab was built from, so that they are never stale.

use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use anyhow::{Context, Result, ensure};

/// Returns the path of the `quorumline` binary. It gets the same profile as the lab.
pub fn build() -> Result<PathBuf> {
    build_target(["--bin", "quorumline"])
}

/// The same for the made-up next release. If `cargo xtask test` has built everything, it is found beside `binary`.
pub fn build_next_release(binary: &Path) -> Result<PathBuf> {
    let beside = binary.with_file_name("examples/next-release");
    match std::env::var_os("QUORUMLINE_IS_BUILT") {
        Some(_) if beside.exists() => Ok(beside),
        _ => build_target(["--example", "next-release"]),
    }
}

fn build_target(target: [&str; 2]) -> Result<PathBuf> {
    let mut cargo = Command::new(std::env::var_os("CARGO").unwrap_or_else(|| "cargo".into()));
    cargo.current_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/../.."));
    cargo.args(["build", "--package", "quorumline", "--message-format", "json-render-diagnostics"]);
    cargo.args(target).args(["--profile", profile()]);
    // `cargo run` describes the lab's own package in these, and build scripts rerun when they change.
    for (name, _) in std::env::vars_os() {
        let text = name.to_string_lossy();
        if text.starts_with("CARGO_PKG_") || text.starts_with("CARGO_MANIFEST_") {
            cargo.env_remove(&name);
        }
    }
    let output =
        cargo.stderr(Stdio::inherit()).output().context("cannot run cargo: pass --binary instead")?;
    ensure!(output.status.success(), "cannot build quorumline");
    let mut messages = serde_json::Deserializer::from_slice(&output.stdout).into_iter::<serde_json::Value>();
    let executable = messages.find_map(|message| Some(message.ok()?["executable"].as_str()?.into()));
    executable.context("cargo built no quorumline binary")
}

/// Cargo does not tell a program its profile, but puts it in a folder of that name.
fn profile() -> &'static str {
    let program = std::env::current_exe().unwrap_or_default();
    let is_ours = |profile: &&str| program.iter().rev().take(3).any(|folder| folder == *profile);
    let usual = if cfg!(debug_assertions) { "dev" } else { "release" };
    ["sim", "checked"].into_iter().find(is_ours).unwrap_or(usual)
}
