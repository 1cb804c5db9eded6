//! `lock` as a job of a shell on a real terminal: whatever stops, kills or blocks it, its command's processes are
//! dead before the lock passes on.

use std::{
    fs::File,
    io::Write,
    os::fd::OwnedFd,
    panic::resume_unwind,
    path::PathBuf,
    thread::{self, sleep},
    time::Instant,
};

use nix::{
    fcntl::{FcntlArg, FdFlag, fcntl},
    pty::openpty,
};

use super::*;

/// Ignores every polite signal, and starts a child, a process group, and a session whose parent has gone. It then
/// writes the IDs of the watchdog, of itself and of those three.
const SPRAWLING: &str = r#"trap '' TERM HUP INT
    sleep 300 & child=$!
    timeout 300 sleep 300 & group=$!
    session=$(setsid sleep 300 >/dev/null 2>&1 & echo $!)
    echo $PPID $$ $child $group $session >"$NOTES""#;

const FOREGROUND: &str = r#""$QUORUMLINE" lock "$KEY" --ttl 5s -- sh -c "$SCRIPT""#;
const BACKGROUND: &str = r#""$QUORUMLINE" lock "$KEY" --ttl 5s -- sh -c "$SCRIPT" &"#;
/// The standard error of `lock` is a pipe that is full, and that nobody reads.
const BLOCKED: &str =
    r#""$QUORUMLINE" lock "$KEY" --ttl 5s -- sh -c "yes >&2 & $SCRIPT" 2>&1 >/dev/null | sleep 300"#;

/// A shell with job control, on a terminal of its own, that runs one line.
struct Terminal {
    shell: Child,
    keyboard: Option<File>,
    notes: PathBuf,
}

impl Terminal {
    /// The line finds the key in `$KEY`, its command in `$SCRIPT`, and a file to write to in `$NOTES`.
    fn open(cluster: &Cluster, endpoint: &str, key: &str, line: &str, script: &str) -> Terminal {
        let pty = openpty(None, None).unwrap();
        for end in [&pty.master, &pty.slave] {
            fcntl(end, FcntlArg::F_SETFD(FdFlag::FD_CLOEXEC)).unwrap();
        }
        let (notes, screen) = (cluster.dir().join(key), || OwnedFd::try_clone(&pty.slave).unwrap());
        let mut shell = Command::new("setsid");
        // The test itself may have been started with some signals ignored.
        shell.args(["--ctty", "env", "--default-signal", "bash", "-mc", &format!("{line}\nsleep 300; exit")]);
        shell.env("QUORUMLINE", env!("CARGO_BIN_EXE_quorumline")).env("QUORUMLINE_ENDPOINTS", endpoint);
        shell.env("KEY", key).env("SCRIPT", script).env("NOTES", &notes);
        let shell = shell.stdin(screen()).stdout(screen()).stderr(screen()).spawn().unwrap();
        Terminal { shell, keyboard: Some(pty.master.into()), notes }
    }

    fn press(&mut self, keys: &str) {
        self.keyboard.as_mut().unwrap().write_all(keys.as_bytes()).unwrap();
    }

    /// Waits until the notes have this many whole lines, and returns the last of those.
    fn note(&self, number: usize) -> String {
        let began = Instant::now();
        loop {
            let notes = fs::read_to_string(&self.notes).unwrap_or_default();
            if notes.matches('\n').count() >= number {
                return notes.lines().nth(number - 1).unwrap().to_owned();
            }
            assert!(began.elapsed() < Duration::from_secs(60), "{:?} has only {notes:?}", self.notes);
            sleep(Duration::from_millis(10));
        }
    }

    fn session(&self) -> Vec<i32> {
        let all = fs::read_dir("/proc").unwrap().flatten();
        let all = all.filter_map(|entry| entry.file_name().to_str()?.parse().ok());
        all.filter(|&process| stat(process, SESSION) == Some(self.shell.id() as i32)).collect()
    }
}

impl Drop for Terminal {
    fn drop(&mut self) {
        self.session().into_iter().for_each(|process| try_signal(process, Signal::SIGKILL));
        let _ = self.shell.wait();
    }
}

/// Fields of `/proc/PID/stat`, counted from the one after the name.
const PARENT: usize = 1;
const SESSION: usize = 3;

fn stat(process: i32, field: usize) -> Option<i32> {
    let stat = fs::read_to_string(format!("/proc/{process}/stat")).ok()?;
    stat.rsplit_once(") ")?.1.split(' ').nth(field)?.parse().ok()
}

/// On a very busy machine the lock may be lost, and the process gone, before we get to it.
fn try_signal(process: i32, signal: Signal) {
    let _ = kill(Pid::from_raw(process), signal);
}

#[derive(Clone, Copy, Debug)]
enum Mishap {
    /// The command of a background job runs this, so the terminal stops the job's process group.
    InBackground(&'static str),
    Keys(&'static str),
    HangUp,
    BlockedOutput,
    ToGroup(Signal),
    ToSession(Signal),
    /// To `lock`, and to its watchdog. A process that is to be stopped gets its signal first.
    ToBoth(Signal, Signal),
}

impl Mishap {
    fn all() -> Vec<Mishap> {
        use {Mishap::*, Signal::*};
        let mut all = vec![InBackground("stty sane"), InBackground("read line"), HangUp, BlockedOutput];
        // Ctrl-Z stops the job, and Ctrl-S blocks all output.
        all.extend([Keys("\x1a"), Keys("\x13"), ToSession(SIGSTOP), ToSession(SIGKILL)]);
        all.extend([SIGTSTP, SIGTTIN, SIGTTOU, SIGSTOP, SIGKILL, SIGUSR1].map(ToGroup));
        all.extend([ToBoth(SIGSTOP, SIGSTOP), ToBoth(SIGSTOP, SIGKILL), ToBoth(SIGKILL, SIGSTOP)]);
        all.push(ToBoth(SIGKILL, SIGKILL));
        all
    }

    /// Takes the lock, suffers the mishap, and loses touch with the cluster. Returns the survivors that the next
    /// holder sees.
    fn play(self, cluster: &Cluster, proxy: &Proxy, key: &str) -> String {
        let (line, ending) = match self {
            Mishap::InBackground(ending) => (BACKGROUND, ending),
            Mishap::BlockedOutput => (BLOCKED, ""),
            _ => (FOREGROUND, ""),
        };
        let script = format!("{SPRAWLING}\n{ending}\nexec sleep 300");
        let mut terminal = Terminal::open(cluster, &proxy.address, key, line, &script);
        let processes = Vec::from_iter(terminal.note(1).split(' ').map(|id| id.parse::<i32>().unwrap()));
        let watchdog = processes[0];
        // In the foreground, `lock` leads the job's process group.
        let holder = stat(watchdog, PARENT).filter(|holder| terminal.session().contains(holder));
        match (self, holder) {
            (Mishap::Keys(keys), _) => terminal.press(keys),
            (Mishap::HangUp, _) => terminal.keyboard = None,
            (Mishap::ToGroup(signal), Some(holder)) => try_signal(-holder, signal),
            (Mishap::ToSession(signal), _) => {
                // Stopping them first makes it as if all got the signal at one instant.
                let session = terminal.session();
                for signal in [Signal::SIGSTOP, signal] {
                    session.iter().for_each(|&process| try_signal(process, signal));
                }
            }
            (Mishap::ToBoth(first, second), Some(holder)) => {
                let mut signals = [(holder, first), (watchdog, second)];
                signals.sort_by_key(|(_, signal)| *signal != Signal::SIGSTOP);
                signals.into_iter().for_each(|(process, signal)| try_signal(process, signal));
            }
            _ => {}
        }
        proxy.set(Flow::Frozen);
        let survivors = survivors_at_next_holder(cluster, key, &processes[1..]);
        if !survivors.is_empty() {
            processes.into_iter().filter(|&it| is_alive(it)).for_each(|it| try_signal(it, Signal::SIGKILL));
        }
        survivors
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn nothing_that_a_terminal_or_a_signal_does_to_the_holder_lets_its_command_outlive_the_lock() {
    let cluster = &Cluster::start(1).await;
    let mut cases = Vec::new();
    for (number, mishap) in Mishap::all().into_iter().enumerate() {
        cases.push((mishap, Proxy::to(cluster.address(0)).await, format!("job-{number}")));
    }
    let outlived: Vec<&Mishap> = block_in_place(|| {
        thread::scope(|scope| {
            let plays =
                cases.iter().map(|(it, proxy, key)| (it, scope.spawn(|| it.play(cluster, proxy, key))));
            let ends = Vec::from_iter(plays).into_iter().map(|(mishap, play)| (mishap, play.join()));
            let ends = ends.map(|(mishap, end)| (mishap, end.unwrap_or_else(|panic| resume_unwind(panic))));
            ends.filter(|(_, survivors)| !survivors.is_empty()).map(|(mishap, _)| mishap).collect()
        })
    });
    assert!(outlived.is_empty(), "processes ran beside the next holder after {outlived:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_command_can_read_the_terminal_be_suspended_and_be_interrupted() {
    let cluster = &Cluster::start(1).await;
    let line = r#""$QUORUMLINE" lock "$KEY" --ttl 10m -- sh -c "$SCRIPT"
        echo "stopped $?" >>"$NOTES"; fg; echo "ended $?" >>"$NOTES""#;
    let script = r#"trap 'exit 7' INT; while read line; do echo "read $line" >>"$NOTES"; done"#;
    let mut terminal = Terminal::open(cluster, cluster.address(0), "job", line, script);
    let steps = [("one\n", "read one"), ("\x1a", "stopped 148"), ("two\n", "read two"), ("\x03", "ended 7")];
    for (number, (keys, expected)) in (1..).zip(steps) {
        terminal.press(keys);
        assert_eq!(block_in_place(|| terminal.note(number)), expected);
    }
}

/// Each process starts the next and exits, so a list of processes is out of date as soon as it has been read.
#[tokio::test(flavor = "multi_thread")]
async fn a_process_that_keeps_changing_its_id_is_caught() {
    let cluster = &Cluster::start(1).await;
    let trail = cluster.dir().join("trail");
    // It ends by itself once the test's folder is gone.
    let script =
        format!("hop() {{ printf . >>{trail:?} && {{ hop & }} }}; exec >/dev/null 2>&1; hop; sleep 0.1");
    block_in_place(|| succeed(&mut lock(cluster, &[], &script)));
    let hops = fs::read(&trail).unwrap().len();
    tokio::time::sleep(Duration::from_millis(200)).await;
    assert_eq!(fs::read(&trail).unwrap().len(), hops);
}
