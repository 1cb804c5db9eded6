//! What the lab asks of the machine that it runs on.

use std::ffi::OsString;
use std::os::unix::process::CommandExt;
use std::process::Command;
use std::thread::{self, JoinHandle};

use anyhow::{Context, Result, ensure};
use nix::sys::prctl::set_pdeathsig;
use nix::sys::resource::{Resource, getrlimit, setrlimit};
use nix::sys::signal::Signal;
use rustix::process::{getppid, getpriority_process, setpriority_process};

/// Puts this thread ahead of the replicas', where the machine allows that. It stands for the outside world,
/// and a real network and real customers do not wait their turn behind a busy replica.
pub fn run_ahead() {
    let _ = setpriority_process(None, -10);
}

/// Starts a thread that [runs ahead](run_ahead).
pub fn spawn_punctual(name: &str, work: impl FnOnce() + Send + 'static) -> Result<JoinHandle<()>> {
    let punctual = || {
        run_ahead();
        work();
    };
    thread::Builder::new().name(name.to_owned()).spawn(punctual).context("cannot start a thread")
}

/// Raises the limit on open files as far as it goes, and returns it.
pub fn raise_open_files() -> Result<u64> {
    let (_, most) = getrlimit(Resource::RLIMIT_NOFILE)?;
    setrlimit(Resource::RLIMIT_NOFILE, most, most)?;
    Ok(most)
}

/// Wraps `command` so that the kernel kills it if the lab dies, even by SIGKILL. It goes through the lab's
/// own `tether` command, and gets a process group of its own, so that Ctrl-C reaches only the lab.
pub fn tethered(command: &Command) -> Command {
    let mut tethered = Command::new("/proc/self/exe");
    tethered.args(["tether", &std::process::id().to_string(), "--"]);
    tethered.arg(command.get_program()).args(command.get_args()).process_group(0);
    for (name, value) in command.get_envs() {
        match value {
            Some(value) => tethered.env(name, value),
            None => tethered.env_remove(name),
        };
    }
    tethered
}

/// The other half of [`tethered`]: becomes the program in `words`.
pub fn tether(parent: u32, words: &[OsString]) -> Result<()> {
    set_pdeathsig(Signal::SIGKILL)?;
    ensure!(std::os::unix::process::parent_id() == parent, "the lab has already gone");
    // It must not inherit the priority of a thread that runs ahead.
    setpriority_process(None, getpriority_process(getppid())?)?;
    let (program, arguments) = words.split_first().context("no program to run")?;
    Err(Command::new(program).args(arguments).exec()).with_context(|| format!("cannot run {program:?}"))
}

/// Runs a short command to its end, and returns what it printed.
pub async fn output(command: &Command) -> Result<String> {
    let output = tokio::process::Command::from(tethered(command)).kill_on_drop(true).output().await?;
    ensure!(output.status.success(), "{command:?} failed: {}", String::from_utf8_lossy(&output.stderr));
    Ok(String::from_utf8_lossy(&output.stdout).into_owned())
}
