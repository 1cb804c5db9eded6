//! The comparison with etcd, which is the Go program in `testing/lab/versus`.

use std::path::{Path, PathBuf, absolute};
use std::process::Command;

use anyhow::Result;

use crate::commands::{cargo, go, run};
use crate::ports;

/// An asynchronous etcd client for Python. Our own client has already brought all that it needs.
const AETCD: &str = "aetcd==1.0.0";

pub fn compare(arguments: &[String]) -> Result<()> {
    run(&mut cargo("build --release --package quorumline"))?;
    run(command(&std::env::current_exe()?.with_file_name("../release/quorumline"))?.args(arguments))
}

/// Plays every row for a moment. That checks the answers, and says nothing about speed.
pub fn play_short(binary: &Path) -> Result<()> {
    run(command(binary)?.args(["-rounds=1", "-duration=100ms", "-keys=300", "-crowd=12"]))
}

fn command(binary: &Path) -> Result<Command> {
    ports::install_missing()?;
    run(&mut ports::python(&format!("pip install --quiet --no-deps {AETCD}")))?;
    let (etcd, versus) = (build("testing/lab/etcd", "etcd")?, build("testing/lab/versus", "versus")?);
    let mut command = Command::new(versus);
    command.arg("-quorumline").arg(binary).arg("-etcd").arg(etcd);
    // The temporary folder is often in memory.
    command.args(["-python", ports::PYTHON, "-folder", "target"]);
    Ok(command)
}

fn build(module: &str, name: &str) -> Result<PathBuf> {
    let binary = absolute("target")?.join(name);
    run(go(module, "build -buildvcs=false -o").arg(&binary))?;
    Ok(binary)
}
