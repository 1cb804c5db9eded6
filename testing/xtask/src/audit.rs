//! The two outside checks in `audit/`. They share no code with the system, so only running them shows that they still fit it.

use std::process::Command;

use anyhow::Result;

use crate::commands::run;

/// The check of the promises needs namespaces and an hour, so it is only compiled.
pub fn lint() -> Result<()> {
    run(Command::new("go").current_dir("audit/promises").args(["vet", "./..."]))
}

/// Needs the `quorumline` binary, which is built beside this program.
pub fn play_short() -> Result<()> {
    let binary = std::env::current_exe()?.with_file_name("quorumline");
    run(Command::new("audit/run").arg("--short").arg("--binary").arg(binary))
}
