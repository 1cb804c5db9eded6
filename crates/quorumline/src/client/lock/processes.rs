//! What `lock` and its watchdog both need from Linux.

use std::{fs, io, task::Poll};

use nix::{
    sys::{
        prctl::set_child_subreaper,
        signal::{Signal, kill},
        wait::waitpid,
    },
    unistd::{Pid, getpid},
};
use tokio::signal::unix::{self, SignalKind};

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
        Ok(Self { earlier: children()? })
    }

    /// Kills one generation after another, and returns once all are dead. A child that we may not signal,
    /// such as `sudo`, is waited for.
    pub fn kill_all(self) -> io::Result<()> {
        loop {
            let mut generation = children()?;
            generation.retain(|child| !self.earlier.contains(child));
            if generation.is_empty() {
                return Ok(());
            }
            for &child in &generation {
                let _ = kill(child, Signal::SIGKILL);
            }
            for child in generation {
                let _ = waitpid(child, None);
            }
        }
    }
}

fn children() -> io::Result<Vec<Pid>> {
    let ours = getpid().to_string();
    let child = |entry: io::Result<fs::DirEntry>| {
        let entry = entry.ok()?;
        let pid = entry.file_name().to_str()?.parse().ok()?;
        // It reads "PID (NAME) STATE PARENT ...", and the name may hold any bytes.
        let stat = fs::read(entry.path().join("stat")).ok()?;
        let parent = stat.rsplit(|&byte| byte == b')').next()?.split(|&byte| byte == b' ').nth(2)?;
        (parent == ours.as_bytes()).then_some(Pid::from_raw(pid))
    };
    Ok(fs::read_dir("/proc")?.filter_map(child).collect())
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
