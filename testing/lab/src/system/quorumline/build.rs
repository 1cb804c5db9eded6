//! Builds the `quorumline` binary from the sources that this lab was built from, so that it is never stale.

use std::path::PathBuf;
use std::process::{Command, Stdio};

use anyhow::{Context, Result, ensure};

/// Returns the binary's path. It gets the same profile as the lab.
pub fn build() -> Result<PathBuf> {
    let mut cargo = Command::new(std::env::var_os("CARGO").unwrap_or_else(|| "cargo".into()));
    cargo.current_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/../.."));
    cargo.args(["build", "--package", "quorumline", "--message-format", "json-render-diagnostics"]);
    cargo.args((!cfg!(debug_assertions)).then_some("--release"));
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
