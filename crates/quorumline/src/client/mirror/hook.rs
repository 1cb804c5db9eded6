//! The command of `mirror --exec`.

use std::path::Path;
use std::process::Stdio;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use nix::sys::signal::{Signal, killpg};
use nix::unistd::Pid;
use tokio::process::Command;

/// Runs it in a process group of its own, which is killed if it takes longer than `patience`.
pub async fn run(script: &str, tree: &Path, position: u64, patience: Duration) -> Result<()> {
    let mut command = Command::new("/bin/sh");
    command.args(["-c", script]).stdin(Stdio::null()).process_group(0);
    command.env("QUORUMLINE_MIRROR", tree).env("QUORUMLINE_POSITION", position.to_string());
    let mut child = command.spawn().context("cannot start it")?;
    let Ok(status) = tokio::time::timeout(patience, child.wait()).await else {
        child.id().inspect(|id| _ = killpg(Pid::from_raw(id.cast_signed()), Signal::SIGKILL));
        bail!("it was killed after {}", humantime::format_duration(patience));
    };
    let status = status?;
    ensure!(status.success(), "{status}");
    Ok(())
}
