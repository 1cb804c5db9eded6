//! The independent check in `audit/`. It shares no code with the system, so only running it shows that it still fits.

use std::path::Path;
use std::process::Command;

use anyhow::Result;

use crate::commands::{go, run};

pub fn generate_stubs() -> Result<()> {
    run(&mut go("audit", "run ./stubs"))
}

pub fn play_short(binary: &Path) -> Result<()> {
    run(Command::new("audit/run").arg(binary).args(["--worlds", "^(torn-)?short$"]))
}
