//! What the lab asks of the machine that it runs on.

use std::ffi::OsString;
use std::os::unix::process::CommandExt;
use std::process::Command;
use std::sync::{LazyLock, OnceLock};
use std::thread::{self, JoinHandle};

use anyhow::{Context, Result, ensure};
use nix::sched::{CpuSet, sched_getaffinity, sched_setaffinity};
use nix::sys::prctl::set_pdeathsig;
use nix::sys::resource::{Resource, getrlimit, setrlimit};
use nix::sys::signal::Signal;
use nix::unistd::Pid;
use rustix::process::{getppid, getpriority_process, setpriority_process};

const THIS_THREAD: Pid = Pid::from_raw(0);

static CORES: LazyLock<Vec<usize>> = LazyLock::new(|| {
    let allowed = sched_getaffinity(THIS_THREAD).expect("a thread may always read its own affinity");
    (0..CpuSet::count()).filter(|&core| allowed.is_set(core) == Ok(true)).collect()
});
/// Set if the lab has left some cores to its processes alone.
static OTHERS_CORES: OnceLock<&[usize]> = OnceLock::new();

/// The cores that the lab was started on. It shares them with all its processes.
pub fn cores() -> &'static [usize] {
    &CORES
}

/// How many of [`cores`] the lab and its processes can keep busy. A container's limit may make that fewer.
pub fn parallelism() -> usize {
    static COUNT: LazyLock<usize> = LazyLock::new(|| thread::available_parallelism().map_or(1, usize::from));
    *COUNT
}

/// Keeps the lab on its first `count` cores, and its processes on the rest. Call it before any thread is started.
pub fn split_cores(count: usize) -> Result<()> {
    let all = parallelism().min(cores().len());
    ensure!(
        (1..all).contains(&count),
        "--lab-cores must be at least 1, and leave some of the {all} cores to the replicas"
    );
    let (ours, others) = cores().split_at(count);
    OTHERS_CORES.get_or_init(|| others);
    run_on(ours)
}

fn run_on(cores: &[usize]) -> Result<()> {
    let mut set = CpuSet::new();
    cores.iter().try_for_each(|&core| set.set(core))?;
    sched_setaffinity(THIS_THREAD, &set).with_context(|| format!("cannot run on the cores {cores:?}"))
}

/// Has the allocator keep freed memory. To return a page, the kernel must interrupt every core that the lab runs on, and
/// wait for each. In an overloaded run on a virtual machine, that was a fifth of the time of the clients.
#[allow(unsafe_code, reason = "the `mimalloc` crate has no safe way to set this option")]
pub fn keep_freed_memory() {
    // SAFETY: this stores one integer. It is not synchronised, so `main` calls it before there is a second thread.
    unsafe { libmimalloc_sys::mi_option_set(libmimalloc_sys::mi_option_purge_delay, -1) }
}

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

/// How many files the lab has open, or `None` if it cannot even open the list.
pub fn open_files() -> Option<u64> {
    Some(std::fs::read_dir("/proc/self/fd").ok()?.count() as u64)
}

/// Wraps `command` so that the kernel kills it if the lab dies, even by SIGKILL. It goes through the lab's
/// own `tether` command, and gets a process group of its own, so that Ctrl-C reaches only the lab.
pub fn tethered(command: &Command) -> Command {
    let mut tethered = Command::new("/proc/self/exe");
    tethered.args(["tether", &std::process::id().to_string()]);
    tethered
        .args(OTHERS_CORES.get().copied().into_iter().flatten().map(|core| format!("--core={core}")))
        .arg("--");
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
pub fn tether(parent: u32, cores: &[usize], words: &[OsString]) -> Result<()> {
    set_pdeathsig(Signal::SIGKILL)?;
    ensure!(std::os::unix::process::parent_id() == parent, "the lab has already gone");
    // It must not inherit the priority of a thread that runs ahead.
    setpriority_process(None, getpriority_process(getppid())?)?;
    if !cores.is_empty() {
        run_on(cores)?;
    }
    let (program, arguments) = words.split_first().context("no program to run")?;
    Err(Command::new(program).args(arguments).exec()).with_context(|| format!("cannot run {program:?}"))
}

/// Runs a short command to its end, and returns what it printed.
pub async fn output(command: &Command) -> Result<String> {
    let output = tokio::process::Command::from(tethered(command)).kill_on_drop(true).output().await?;
    ensure!(output.status.success(), "{command:?} failed: {}", String::from_utf8_lossy(&output.stderr));
    Ok(String::from_utf8_lossy(&output.stdout).into_owned())
}
