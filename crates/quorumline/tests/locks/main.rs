//! `lock` and `lease acquire --keep`: whatever happens to the holder, it stops before another can start.

#[path = "../harness/mod.rs"]
mod harness;

mod job_control;
mod surroundings;

use std::{
    fs,
    io::{BufRead, BufReader, Read},
    process::{Child, Command, Stdio},
    time::Duration,
};

use harness::{Cluster, Flow, Proxy, eventually, succeed};
use nix::{
    sys::signal::{Signal, kill},
    unistd::Pid,
};
use tokio::task::block_in_place;

/// Ignores SIGTERM, starts a daemon in a session of its own, and prints the watchdog's ID, its own and the daemon's.
const STUBBORN: &str =
    "trap '' TERM; echo $PPID $$ $(setsid sleep 300 >/dev/null 2>&1 & echo $!); exec sleep 300";

fn lock(cluster: &Cluster, options: &[&str], script: &str) -> Command {
    cluster.command([&["lock", "job"], options, &["--", "sh", "-c", script]].concat())
}

/// A command that has printed its first line.
struct Holder {
    process: Child,
    numbers: Vec<i32>,
}

impl Holder {
    fn start(command: &mut Command) -> Self {
        let mut process = command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
        let mut line = String::new();
        block_in_place(|| BufReader::new(process.stdout.as_mut().unwrap()).read_line(&mut line).unwrap());
        assert!(!line.is_empty(), "it ended at once");
        Self { process, numbers: line.split_whitespace().map(|number| number.parse().unwrap()).collect() }
    }

    fn id(&self) -> i32 {
        self.process.id() as i32
    }

    /// The exit code and the standard error.
    async fn end(&mut self) -> (Option<i32>, String) {
        let status = eventually("it ends", async || self.process.try_wait().unwrap()).await;
        let mut stderr = String::new();
        self.process.stderr.take().unwrap().read_to_string(&mut stderr).unwrap();
        (status.code(), stderr)
    }
}

impl Drop for Holder {
    fn drop(&mut self) {
        let _ = self.process.kill().and_then(|()| self.process.wait());
    }
}

fn signal(process: i32, signal: Signal) {
    kill(Pid::from_raw(process), signal).unwrap();
}

fn is_alive(process: i32) -> bool {
    fs::read_to_string(format!("/proc/{process}/stat")).is_ok_and(|stat| !stat.contains(") Z "))
}

/// Waits for the lock, and checks that the processes were dead by the time it got it.
fn succeed_after(cluster: &Cluster, processes: &[i32]) {
    let survivors = block_in_place(|| survivors_at_next_holder(cluster, "job", processes));
    assert_eq!(survivors, "", "these ran beside the next holder");
}

fn survivors_at_next_holder(cluster: &Cluster, key: &str, processes: &[i32]) -> String {
    let paths = Vec::from_iter(processes.iter().map(|process| format!("/proc/{process}/stat")));
    let script = format!("cat {} 2>/dev/null | grep -v ') Z '; true", paths.join(" "));
    succeed(&mut cluster.command(["lock", key, "--wait", "2m", "--", "sh", "-c", &script]))
}

#[tokio::test(flavor = "multi_thread")]
async fn commands_under_a_lock_take_turns_and_keep_their_exit_codes() {
    let cluster = &Cluster::start(3).await;
    let log = cluster.dir().join("turns");
    let script =
        format!("exec >>{log:?}; echo $QUORUMLINE_LOCK_TOKEN; sleep 0.1; echo $QUORUMLINE_LOCK_TOKEN");
    let rivals = [(); 6].map(|()| lock(cluster, &["--ttl", "10m"], &script).spawn().unwrap());
    assert!(rivals.into_iter().all(|mut rival| rival.wait().unwrap().success()));
    let tokens =
        Vec::from_iter(fs::read_to_string(log).unwrap().lines().map(|token| token.parse::<u64>().unwrap()));
    assert_eq!(tokens, [1, 1, 3, 3, 5, 5, 7, 7, 9, 9, 11, 11]);

    let code = |mut command: Command| command.output().unwrap().status.code();
    assert_eq!(code(lock(cluster, &[], "exit 42")), Some(42));
    assert_eq!(code(lock(cluster, &[], "kill -9 $$")), Some(137));
    assert_eq!(code(cluster.command(["lock", "job", "--", "no-such-program"])), Some(127));
    let left_behind = succeed(&mut lock(cluster, &[], "setsid sleep 300 >/dev/null 2>&1 & echo $!"));
    assert!(!is_alive(left_behind.trim().parse().unwrap()));

    // It renews for as long as the command runs, and passes on a request to stop.
    let mut holder =
        Holder::start(&mut lock(cluster, &["--ttl", "5s"], "trap 'exit 7' TERM; echo; sleep 300 & wait"));
    for wait in ["0s", "6s"] {
        assert_eq!(code(lock(cluster, &["--wait", wait], "true")), Some(4));
    }
    signal(holder.id(), Signal::SIGTERM);
    assert_eq!(holder.end().await, (Some(7), String::new()));
    assert_eq!(code(lock(cluster, &["--wait", "0s"], "true")), Some(0));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_command_is_dead_before_its_lock_passes_on_though_the_connection_is_frozen() {
    let cluster = &Cluster::start(3).await;
    let proxy = Proxy::to(cluster.address(0)).await;
    let options = ["--ttl", "5s", "-e", &proxy.address];
    let mut holder = Holder::start(&mut lock(cluster, &options, STUBBORN));
    proxy.set(Flow::Frozen);
    succeed_after(cluster, &holder.numbers[1..]);
    let (code, stderr) = holder.end().await;
    assert!(code == Some(9) && stderr.contains("no renewal was acknowledged"), "{code:?}: {stderr}");

    // A command that listens is asked first, and its own exit code does not hide the loss.
    proxy.set(Flow::Both);
    let polite = "trap 'echo asked >&2; exit 0' TERM; echo; sleep 300 & wait";
    let mut holder = Holder::start(&mut lock(cluster, &options, polite));
    proxy.set(Flow::Frozen);
    let (code, stderr) = holder.end().await;
    assert!(code == Some(9) && stderr.contains("asked"), "{code:?}: {stderr}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_command_does_not_outlive_a_holder_that_is_killed_or_stopped() {
    let cluster = &Cluster::start(1).await;
    let start = || Holder::start(&mut lock(cluster, &["--ttl", "5s"], STUBBORN));
    for fault in [Signal::SIGKILL, Signal::SIGSTOP] {
        let holder = start();
        signal(holder.id(), fault);
        succeed_after(cluster, &holder.numbers[1..]);
    }

    let holder = start();
    signal(holder.numbers[0], Signal::SIGKILL);
    succeed_after(cluster, &holder.numbers[1..]);

    let holder = start();
    for fault in [Signal::SIGSTOP, Signal::SIGKILL] {
        [holder.numbers[0], holder.id()].into_iter().for_each(|process| signal(process, fault));
    }
    succeed_after(cluster, &holder.numbers[1..]);
}

#[tokio::test(flavor = "multi_thread")]
async fn killing_both_guards_ends_the_daemons_of_nested_locks_and_of_no_other_lock() {
    let cluster = &Cluster::start(1).await;
    let bystander = Holder::start(&mut cluster.command(["lock", "other", "--", "sh", "-c", STUBBORN]));
    // It prints the IDs of the outer watchdog, its command, the inner watchdog, and a daemon with no environment.
    let inner = "echo $OUTER $PPID $(env -i setsid sleep 300 >/dev/null 2>&1 & echo $!); exec sleep 300";
    let outer = format!(r#"OUTER="$PPID $$" {:?} lock inner -- sh -c '{inner}' & wait"#, harness::BINARY);
    let holder = Holder::start(&mut lock(cluster, &["--ttl", "5s"], &outer));
    for fault in [Signal::SIGSTOP, Signal::SIGKILL] {
        [holder.numbers[0], holder.id()].into_iter().for_each(|process| signal(process, fault));
    }
    succeed_after(cluster, &holder.numbers);
    assert!(bystander.numbers.iter().all(|&process| is_alive(process)));
}

#[tokio::test(flavor = "multi_thread")]
async fn no_signal_but_sigkill_ends_the_watchdog_together_with_the_holder() {
    let cluster = &Cluster::start(1).await;
    let holder = Holder::start(&mut lock(cluster, &["--ttl", "5s"], STUBBORN));
    signal(holder.id(), Signal::SIGSTOP);
    let others = Signal::iterator().filter(|fault| *fault != Signal::SIGKILL);
    others.for_each(|fault| signal(holder.numbers[0], fault));
    signal(holder.id(), Signal::SIGKILL);
    succeed_after(cluster, &holder.numbers[1..]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_command_is_killed_when_its_lock_is_taken_away_though_its_watchdog_is_stopped() {
    let cluster = &Cluster::start(1).await;
    let mut holder = Holder::start(&mut lock(cluster, &["--ttl", "5s"], STUBBORN));
    signal(holder.numbers[0], Signal::SIGSTOP);
    succeed(&mut cluster.command(["delete", "job"]));
    assert_eq!(holder.end().await.0, Some(9));
    assert!(!holder.numbers.iter().any(|&process| is_alive(process)));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_command_is_dead_before_its_lock_passes_on_though_another_deletes_or_releases_it() {
    let cluster = &Cluster::start(1).await;
    for theft in [&["lease", "release", "1"][..], &["delete", "job"]] {
        let mut holder = Holder::start(&mut lock(cluster, &["--ttl", "15s"], STUBBORN));
        succeed(&mut cluster.command(theft.iter().copied()));
        succeed_after(cluster, &holder.numbers[1..]);
        assert_eq!(holder.end().await.0, Some(9));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_kept_lease_is_given_up_before_it_passes_on_though_the_connection_is_frozen() {
    let cluster = &Cluster::start(3).await;
    let proxy = Proxy::to(cluster.address(0)).await;
    let keep = ["lease", "acquire", "job", "--keep", "--ttl", "5s", "-e", &proxy.address];
    let mut holder = Holder::start(&mut cluster.command(keep));
    tokio::time::sleep(Duration::from_secs(6)).await;
    assert!(is_alive(holder.id()));
    proxy.set(Flow::Frozen);
    succeed_after(cluster, &[holder.id()]);
    assert_eq!(holder.end().await.0, Some(9));
}

/// This is the recipe of `docs/locks.md` for the case that the sweeper is killed too.
#[tokio::test(flavor = "multi_thread")]
async fn in_a_pid_namespace_all_of_a_command_dies_though_the_holder_and_its_watchdog_are_killed_together() {
    let unshare = ["unshare", "--map-current-user", "--pid", "--kill-child"];
    if !Command::new(unshare[0]).args(&unshare[1..]).arg("true").status().is_ok_and(|it| it.success()) {
        return eprintln!("this machine allows no namespaces");
    }
    let cluster = &Cluster::start(1).await;
    // `/proc` still shows the machine's IDs. The daemon prints its own, that of `unshare`, and the watchdog's.
    let script = r#"read me _ _ parent _ </proc/self/stat; read _ _ _ watchdog _ </proc/$parent/stat
        setsid sh -c 'read me _ </proc/self/stat; echo $me "$@"; exec sleep 300' - $parent $watchdog & wait"#;
    let arguments = [&["lock", "job", "--ttl", "5s", "--"], &unshare[..], &["sh", "-c", script]].concat();
    let holder = Holder::start(&mut cluster.command(arguments));
    for fault in [Signal::SIGSTOP, Signal::SIGKILL] {
        [holder.numbers[2], holder.id()].into_iter().for_each(|process| signal(process, fault));
    }
    succeed_after(cluster, &holder.numbers);
}

#[tokio::test(flavor = "multi_thread")]
async fn the_end_of_a_wait_does_not_drop_an_attempt_that_is_on_its_way() {
    const WAIT: Duration = Duration::from_secs(4);
    let cluster = &Cluster::start(3).await;
    let client = cluster.client_of(0);
    let lease = client.acquire("job", "", Duration::from_secs(3600)).await.unwrap();
    let wait = format!("{}s", WAIT.as_secs());
    let options = ["--wait", &wait, "--ttl", "1h", "--timeout", "2m", "-e", cluster.address(0)];
    let process = lock(cluster, &options, "exit 42").stderr(Stdio::piped()).spawn().unwrap();
    let mut waiter = Holder { process, numbers: Vec::new() };
    let mut stderr = BufReader::new(waiter.process.stderr.as_mut().unwrap());
    block_in_place(|| stderr.read_line(&mut String::new()).unwrap());
    let overdue = tokio::time::sleep(WAIT + Duration::from_secs(1));

    // It hears of the vacancy only once nothing can commit.
    signal(waiter.id(), Signal::SIGSTOP);
    client.release(lease).await.unwrap();
    [1, 2].into_iter().for_each(|index| cluster.pause(index));
    signal(waiter.id(), Signal::SIGCONT);
    overdue.await;
    [1, 2].into_iter().for_each(|index| cluster.resume(index));

    // On a slow machine its time may have run out before it tried. Then the key must be free.
    let (code, stderr) = waiter.end().await;
    assert!(matches!(code, Some(42 | 4)), "{code:?}: {stderr}");
    client.acquire("job", "", WAIT).await.expect("it has left the key taken");
}
