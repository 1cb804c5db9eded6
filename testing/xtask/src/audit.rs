//! The two outside checks in `audit/`. They share no code with the system, so only running them shows that they still fit it.

use std::path::Path;
use std::process::Command;

use anyhow::Result;

use crate::commands::{go, run};

pub fn generate_stubs() -> Result<()> {
    run(&mut go("audit", "run ./stubs"))
}

pub fn play_short(binary: &Path) -> Result<()> {
    run(Command::new("audit/run").arg("--short").arg("--binary").arg(binary))
}

pub fn check_promises_short(binary: &Path) -> Result<()> {
    run(Command::new("audit/promises/run").arg(binary).args(["--worlds", "^short$"]))
}
