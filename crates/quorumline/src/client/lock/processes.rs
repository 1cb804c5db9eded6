//! What `lock` and its watchdog both need from Linux.

use std::{
    collections::{BTreeMap, VecDeque},
    fs, io,
    task::Poll,
    thread,
    time::Duration,
};

use nix::{
    sys::{
        prctl::set_child_subreaper,
        signal::{Signal, kill},
        wait::{WaitPidFlag, WaitStatus, waitpid},
    },
    unistd::{Pid, getpid},
};
use tokio::signal::unix::{self, SignalKind};

use super::sweeper::is_sweeper;

/// The pause between two looks at the processes doubles, within these bounds, for as long as none of them dies.
const PAUSE_MIN: Duration = Duration::from_millis(1);
const PAUSE_MAX: Duration = Duration::from_millis(100);

/// Every process that we start from now on, and all that those start.
///
/// A process group would not do: a program can leave it, and cannot read the terminal from one of its own.
pub struct Descendants {
    /// Children that a shell left us, such as the `tee` of `quorumline lock ... > >(tee log)`.
    earlier: Vec<Pid>,
}

impl Descendants {
    /// From now on, a descendant whose parent dies becomes our own child.
    pub fn adopt() -> io::Result<Self> {
        set_child_subreaper(true)?;
        Ok(Self { earlier: children_by_parent()?.remove(&getpid()).unwrap_or_default() })
    }

    /// Kills all of them, and returns once all are dead. A process that we may not signal, such as `sudo`, is
    /// waited for. Neither that nor one that is slow to die delays the killing of the others.
    pub fn kill_all(self) -> io::Result<()> {
        let mut pause = Duration::ZERO;
        loop {
            let mut families = children_by_parent()?;
            let mut children = families.remove(&getpid()).unwrap_or_default();
            children.retain(|child| !self.earlier.contains(child));
            if children.is_empty() {
                return Ok(());
            }
            // Parents go first, so that a script does not take its child's death as the cue for its next step.
            // The sweeper goes last, in case we are killed halfway.
            let (mut sweepers, mut doomed): (VecDeque<Pid>, _) =
                children.iter().partition(|child| is_sweeper(**child));
            while let Some(process) = doomed.pop_front().or_else(|| sweepers.pop_front()) {
                let _ = kill(process, Signal::SIGKILL);
                doomed.extend(families.remove(&process).unwrap_or_default());
            }
            // A process that was started after we had looked becomes our child, and is found in the next round.
            let has_ended = |child: &&Pid| {
                waitpid(**child, Some(WaitPidFlag::WNOHANG)).is_ok_and(|it| it != WaitStatus::StillAlive)
            };
            pause = match children.iter().filter(has_ended).count() {
                0 => (pause * 2).clamp(PAUSE_MIN, PAUSE_MAX),
                _ => Duration::ZERO,
            };
            thread::sleep(pause);
        }
    }
}

fn children_by_parent() -> io::Result<BTreeMap<Pid, Vec<Pid>>> {
    let with_parent = |entry: io::Result<fs::DirEntry>| {
        let entry = entry.ok()?;
        let pid = entry.file_name().to_str()?.parse().ok()?;
        // It reads "PID (NAME) STATE PARENT ...", and the name may hold any bytes.
        let stat = fs::read(entry.path().join("stat")).ok()?;
        let parent = stat.rsplit(|&byte| byte == b')').next()?.split(|&byte| byte == b' ').nth(2)?;
        Some((Pid::from_raw(pid), Pid::from_raw(str::from_utf8(parent).ok()?.parse().ok()?)))
    };
    let mut families = BTreeMap::<Pid, Vec<Pid>>::new();
    for (process, parent) in fs::read_dir("/proc")?.filter_map(with_parent) {
        families.entry(parent).or_default().push(process);
    }
    // A `/proc` with `hidepid` leaves processes out, but always names our own children. Theirs become ours as they die.
    let ours = families.entry(getpid()).or_default();
    for thread in fs::read_dir("/proc/self/task")?.flatten() {
        let listed = fs::read_to_string(thread.path().join("children")).unwrap_or_default();
        ours.extend(listed.split_whitespace().filter_map(|pid| pid.parse().ok()).map(Pid::from_raw));
    }
    ours.sort();
    ours.dedup();
    Ok(families)
}

pub struct Signals(Vec<(Signal, unix::Signal)>);

impl Signals {
    /// Catches these, except any that we were started to ignore, as under `nohup`: the command inherits that.
    pub fn catch(signals: &[Signal]) -> io::Result<Self> {
        let status = fs::read_to_string("/proc/self/status")?;
        let mask = status
            .lines()
            .find_map(|line| u64::from_str_radix(line.strip_prefix("SigIgn:")?.trim(), 16).ok());
        let is_wanted = |&&signal: &&Signal| {
            signal == Signal::SIGCHLD || mask.unwrap_or(0) >> (signal as i32 - 1) & 1 == 0
        };
        let catch = |&signal: &Signal| Ok((signal, unix::signal(SignalKind::from_raw(signal as i32))?));
        signals.iter().filter(is_wanted).map(catch).collect::<io::Result<_>>().map(Self)
    }

    pub async fn next(&mut self) -> Signal {
        std::future::poll_fn(|context| {
            let mut streams = self.0.iter_mut();
            let caught =
                streams.find_map(|(signal, stream)| stream.poll_recv(context).is_ready().then_some(*signal));
            caught.map_or(Poll::Pending, Poll::Ready)
        })
        .await
    }
}
