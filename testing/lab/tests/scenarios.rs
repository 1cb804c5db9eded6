//! Short scenarios against real replicas, covering every kind of fault. They assert promises, never timings.

use std::collections::BTreeSet;
use std::io::{BufRead, BufReader, ErrorKind, Read, Write};
use std::net::TcpStream;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::LazyLock;
use std::time::{Duration, Instant};

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use quorumline_lab::history::{History, LeaseUse};
use quorumline_lab::report::{HISTORY_FILE, Report};
use quorumline_lab::scenario::Scenario;
use quorumline_lab::system::quorumline;

const LAB: &str = env!("CARGO_BIN_EXE_quorumline-lab");

/// `cargo xtask test` has already built it, and says so.
static BINARY: LazyLock<PathBuf> = LazyLock::new(|| match std::env::var_os("QUORUMLINE_IS_BUILT") {
    Some(_) => Path::new(LAB).with_file_name("quorumline"),
    None => quorumline::build().unwrap(),
});

fn folder() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scenarios/ci")
}

fn lab(verb: &str, scenario: &str, out: &Path) -> Command {
    let mut lab = Command::new(LAB);
    lab.arg(verb).arg(folder().join(scenario)).arg("--binary").arg(&*BINARY);
    lab.arg("--out").arg(out).arg("--disks").arg(out.join("disks"));
    lab
}

fn keeps_every_promise(scenario: &str) -> History {
    keeps_every_promise_with(scenario, &[])
}

fn keeps_every_promise_with(scenario: &str, options: &[&str]) -> History {
    // Kept if the test fails.
    let out = tempfile::tempdir().unwrap().keep();
    let run = lab("run", scenario, &out).args(options).output().unwrap();
    let violations = Report::read(&out).map(|report| report.violations);
    let said = String::from_utf8_lossy(&run.stderr);
    assert!(run.status.success(), "see {}: {said} {violations:#?}", out.display());

    let history = History::read(&out.join(HISTORY_FILE)).unwrap();
    assert_eq!(history.faults.len(), history.run.scenario.faults.len());
    porcupine_agrees(&out);
    let waits = Report::read(&out).unwrap().measures.appends.waits;
    assert!(waits.sent > 0 && waits.unanswered == 0, "see {}", out.display());
    assert_eq!(leftovers(&out), [""; 0]);
    std::fs::remove_dir_all(out).unwrap();
    history
}

/// A second opinion on the keyed operations, from a checker that is not ours.
fn porcupine_agrees(out: &Path) {
    let mut go = Command::new("go");
    go.args(["run", "."])
        .arg(out.join(HISTORY_FILE))
        .current_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/porcupine"));
    let opinion = go.output().expect("Porcupine needs Go on the PATH");
    let said = String::from_utf8([opinion.stdout, opinion.stderr].concat()).unwrap();
    assert!(opinion.status.success() && !said.contains(": 0 operations"), "see {}: {said}", out.display());
}

/// The mounts and the processes that name the folder.
fn leftovers(out: &Path) -> Vec<String> {
    let mounts = std::fs::read_to_string("/proc/mounts").unwrap();
    let processes = std::fs::read_dir("/proc").unwrap().flatten();
    let commands =
        processes.filter_map(|process| std::fs::read_to_string(process.path().join("cmdline")).ok());
    mounts
        .lines()
        .map(String::from)
        .chain(commands)
        .filter(|line| line.contains(out.to_str().unwrap()))
        .collect()
}

#[test]
fn pauses_kills_and_isolation() {
    keeps_every_promise("processes.toml");
}

#[test]
fn stock_etcd_clients_behind_followers_through_pauses_kills_and_isolation() {
    keeps_every_promise_with("processes.toml", &["--stock-client"]);
}

#[test]
fn cut_slow_lossy_and_thin_links() {
    keeps_every_promise("links.toml");
}

#[test]
fn a_shrinking_mtu_a_policer_and_a_starved_replica_under_a_closed_loop_of_json_values() {
    let history = keeps_every_promise("limits.toml");
    let notes = history.end.unwrap().notes.concat();
    assert!(!notes.contains(" 0 were policed") && !notes.contains(" 0 were too large"), "{notes}");
    assert!(history.appends.iter().any(|append| append.entries.len() == 5));
}

#[test]
fn power_loss_and_slow_disks() {
    keeps_every_promise("power.toml");
}

#[test]
fn clients_behind_followers_that_are_killed_and_cut_off() {
    keeps_every_promise("followers.toml");
}

#[test]
fn every_entry_reaches_followers_across_lossy_links() {
    keeps_every_promise("lossy-followers.toml");
}

#[test]
fn an_upgrade_and_a_rollback_of_every_replica_and_follower() {
    let out = tempfile::tempdir().unwrap().keep();
    let run = lab("upgrade", "upgrade.toml", &out).args(["--gap-max", "inf"]).output().unwrap();
    assert!(run.status.success(), "see {}: {run:?}", out.display());
    let log = std::fs::read_to_string(out.join("logs/ams.log")).unwrap();
    let runs = log.lines().filter(|line| line.starts_with("--- the lab runs"));
    assert!(runs.map(|line| line.contains("next-release")).eq([false, true, false, true]));
    assert!(log.contains("the cluster version was raised"));
    porcupine_agrees(&out);
    std::fs::remove_dir_all(out).unwrap();
}

#[test]
fn wiped_disks() {
    keeps_every_promise("wipe.toml");
}

/// The catch-up and the backfill each bring nearly every value, so uncompressed they would take more than all values do.
#[test]
fn an_emptied_replica_and_followers_across_an_ocean_get_json_compressed() {
    let history = keeps_every_promise_with("rebuild.toml", &["--followers", "3"]);
    let entries = history.appends.iter().flat_map(|append| &append.entries);
    let value_bytes: u64 = entries.map(|entry| u64::from(entry.bytes)).sum();
    let copied_bytes = history.catch_ups[0].copied_bytes.unwrap();
    assert!(copied_bytes < value_bytes, "{copied_bytes} bytes were copied for {value_bytes}");
}

#[test]
fn replaced_hosts() {
    keeps_every_promise("replace.toml");
}

#[test]
fn leases_fought_over_through_pauses_kills_and_isolation() {
    let history = keeps_every_promise("leases.toml");
    assert!(history.appends.iter().any(|append| matches!(append.lease, Some(LeaseUse::Holding { .. }))));
}

#[test]
fn old_and_damaged_disks() {
    keeps_every_promise("damage.toml");
}

#[test]
fn an_old_copy_that_meets_no_witness() {
    keeps_every_promise("old-copy.toml");
}

#[test]
fn a_moved_volume_and_a_reboot_while_a_voter_is_away() {
    keeps_every_promise("machines.toml");
}

/// If the checker missed a few of the bytes that the store counts for each entry, it would find these logs too short.
#[test]
fn logs_of_small_entries_are_trimmed_to_their_retention() {
    let history = keeps_every_promise_with("trimming.toml", &["--set", "storage.retained_bytes=1048576"]);
    assert!(history.read_backs.iter().any(|read_back| read_back.log.first() > Some(1)));
}

#[test]
fn the_scenarios_cover_all_seventeen_kinds_of_fault() {
    let scenarios =
        std::fs::read_dir(folder()).unwrap().map(|file| Scenario::read(&file.unwrap().path()).unwrap());
    let kinds: BTreeSet<_> =
        scenarios.flat_map(|scenario| scenario.faults).map(|fault| fault.kind as u8).collect();
    assert_eq!(kinds.len(), 17);
}

#[test]
fn a_kill_closes_connections_at_once_but_a_power_loss_only_when_it_ends() {
    let out = tempfile::tempdir().unwrap();
    let mut play =
        lab("play", "wipe.toml", out.path()).stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(play.stdout.take().unwrap()).lines().map(Result::unwrap);
    let exports = lines.find(|line| line.contains("ams: export")).unwrap();
    // The replica at its own site, ams, and then the two nearest, fra and lhr, which it reaches across links.
    let endpoints: Vec<_> = exports.split_once('=').unwrap().1.split(',').take(3).collect();
    let mut obey = |command: &str, reply: &str| {
        writeln!(play.stdin.as_ref().unwrap(), "{command}").unwrap();
        assert!(lines.any(|line| line.ends_with(reply)));
    };
    let connect = |endpoint: &&str| {
        let mut stream = TcpStream::connect(endpoint).unwrap();
        stream.write_all(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n").unwrap();
        stream
    };
    let is_closed_within = |mut stream: &TcpStream, seconds| {
        stream.set_read_timeout(Some(Duration::from_secs(seconds))).unwrap();
        let _ = stream.write_all(b"?");
        !stream.read_to_end(&mut Vec::new()).is_err_and(|error| error.kind() == ErrorKind::WouldBlock)
    };
    let old: Vec<_> = endpoints.iter().map(connect).collect();
    old.iter().for_each(|mut stream| stream.read_exact(&mut [0]).unwrap());

    obey("kill lhr", "kill lhr");
    assert!(is_closed_within(&old[2], 60));
    obey("power_loss ams fra", "power_loss ams fra");
    let new: Vec<_> = endpoints[..2].iter().map(connect).collect();
    assert!(old[..2].iter().chain(&new).all(|stream| !is_closed_within(stream, 1)));
    obey("heal", "no fault is in force");
    assert!(old[..2].iter().all(|stream| is_closed_within(stream, 60)));
    writeln!(play.stdin.as_ref().unwrap(), "quit").unwrap();
    play.wait().unwrap();
}

#[test]
fn nothing_is_left_behind_however_the_lab_is_stopped() {
    for signal in [Signal::SIGINT, Signal::SIGKILL] {
        let out = tempfile::tempdir().unwrap();
        let mut play = lab("play", "links.toml", out.path());
        let mut play = play.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
        writeln!(play.stdin.as_ref().unwrap(), "pause ams").unwrap();
        let mut lines = BufReader::new(play.stdout.take().unwrap()).lines();
        assert!(lines.any(|line| line.unwrap() == "1. pause ams"));
        assert!(leftovers(out.path()).len() >= 10, "five replicas and five mounts");

        kill(Pid::from_raw(play.id() as i32), signal).unwrap();
        play.wait().unwrap();
        // After a SIGKILL it is the kernel and the disks' watchers that clean up, a moment later.
        let deadline = Instant::now() + Duration::from_secs(if signal == Signal::SIGKILL { 60 } else { 0 });
        while Instant::now() < deadline && !leftovers(out.path()).is_empty() {
            std::thread::sleep(Duration::from_millis(50));
        }
        assert_eq!(leftovers(out.path()), [""; 0], "after {signal}");
    }
}
