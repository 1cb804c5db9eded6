//! Kills what the command has started if both of its guards are killed.
//!
//! The guards find the command's descendants by adopting them, and that ends with the guards. So the descendants also
//! carry a tag: a random number as their soft `RLIMIT_LOCKS`. Linux does not enforce that limit, every process inherits it
//! whatever it does to its session, environment and descriptors, and `/proc/PID/limits` shows it.
//!
//! The sweeper waits for the watchdog's end of a pipe to close, and then kills every process with the tag. It is a
//! shell script, so that no pattern or program name that matches the guards matches it too. Unlike a PID namespace
//! this needs no privilege, and changes nothing that the command relies on. See `journal/lock-sweeper.md`.

use std::{
    fs,
    os::unix::process::CommandExt,
    process::{self, ChildStdin, Command, Stdio},
};

use nix::{
    sys::resource::{Resource::RLIMIT_LOCKS, getrlimit, rlim_t, setrlimit},
    unistd::Pid,
};

/// Every sweeper carries this in place of a tag. So where locks are nested, the outer sweeper spares the inner.
const SWEEPER_TAG: rlim_t = rlim_t::MAX / 4 - 1;

/// The script avoids the word "lock", which someone may give to `pkill -f`. It repeats until it finds the same
/// processes twice: any may have forked meanwhile, and zombies stay in the list.
const SCRIPT: &str = r#"trap '' HUP INT QUIT TERM USR1 USR2 ALRM TSTP TTIN TTOU
read -r line
before=unknown
while
    found=$(printf '%s\n' /proc/[0-9]*/limits | xargs grep -ls "^Max file l[a-z]*  *$1 " | cut -d/ -f3)
    [ "$found" != "$before" ]
do
    kill -KILL $found
    before=$found
done"#;

/// The sweeper strikes when this is dropped, or this process ends.
pub struct Sweeper {
    _pipe: ChildStdin,
}

impl Sweeper {
    /// Starts it, and tags every process that we start from now on. `None` if this machine has no shell or a hard
    /// limit on file locks, or its `/proc` shows the IDs of another PID namespace.
    pub fn start() -> Option<Self> {
        if fs::read_link("/proc/self").ok()?.as_os_str() != process::id().to_string().as_str() {
            return None;
        }
        let tag = rand::random_range(rlim_t::MAX / 4..rlim_t::MAX / 2);
        let (_, hard) = getrlimit(RLIMIT_LOCKS).ok()?;
        setrlimit(RLIMIT_LOCKS, SWEEPER_TAG, hard).ok()?;
        let mut shell = Command::new("/bin/sh");
        shell.args(["-c", SCRIPT, "sweeper", &tag.to_string()]).process_group(0).current_dir("/");
        shell.env_clear().env("PATH", format!("/usr/bin:/bin:{}", std::env::var("PATH").unwrap_or_default()));
        let started = shell.stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::null()).spawn();
        setrlimit(RLIMIT_LOCKS, tag, hard).ok()?;
        Some(Self { _pipe: started.ok()?.stdin? })
    }
}

/// This does not go by the command line, since reading that can block on a process that is stuck.
pub fn is_sweeper(process: Pid) -> bool {
    let limits = fs::read_to_string(format!("/proc/{process}/limits")).unwrap_or_default();
    let soft = limits.lines().find_map(|line| line.strip_prefix("Max file locks")?.split_whitespace().next());
    soft.is_some_and(|soft| soft.parse() == Ok(SWEEPER_TAG))
}
