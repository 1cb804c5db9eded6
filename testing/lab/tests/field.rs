//! `drive` and `merge`, against a cluster that the lab did not start.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Output, Stdio};
use std::time::SystemTime;

use quorumline_lab::history::{History, SECOND};
use quorumline_lab::report::HISTORY_FILE;
use quorumline_lab::system::quorumline;

const LAB: &str = env!("CARGO_BIN_EXE_quorumline-lab");
const SITES: [&str; 3] = ["ams", "fra", "lhr"];
/// Ample for three replicas to start on a busy machine.
const LEAD_S: u64 = 20;

const SCENARIO: &str = r#"
name = "field"
duration_s = 3
network = { sites = ["ams", "fra", "lhr"], rtt_ms = [[0, 1, 1], [1, 0, 1], [1, 1, 0]] }

[load]
clients = 6
keys = 20
value_bytes = [[64, 1]]
rate = [[0, 100]]
retry_percent = 10
conditional_percent = 20
linearizable_reads_per_s = 50
stale_reads_per_s = 50
subscribers = 2
leases = 1
"#;
const FAULTS: &str = r#"fault = [{ at_s = 1, for_s = 1, kind = "pause", sites = ["fra"] }]"#;

struct Process(Child);

impl Drop for Process {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

fn command(program: impl AsRef<Path>, folder: &Path, words: &str) -> Command {
    let mut command = Command::new(program.as_ref());
    command.current_dir(folder).args(words.split_whitespace());
    command
}

/// Returns the replicas and their client addresses.
fn found(folder: &Path) -> (Vec<Process>, String) {
    let binary: PathBuf = match std::env::var_os("QUORUMLINE_IS_BUILT") {
        Some(_) => Path::new(LAB).with_file_name("quorumline"),
        None => quorumline::build().unwrap(),
    };
    // No other process has this ID, so no other run of this test has this host.
    let [_, a, b, c] = std::process::id().to_be_bytes();
    let addresses = [7611, 7612, 7613].map(|port| format!("127.{}.{b}.{c}:{port}", 128 + a));
    let members = SITES.iter().zip(&addresses).map(|(site, at)| format!("--member={site}={at},{at}"));
    assert!(command(&binary, folder, "init --out cluster").args(members).output().unwrap().status.success());
    let serve = |site| {
        let mut serve = command(&binary, folder, &format!("serve --config cluster/{site}/config.toml"));
        Process(serve.stderr(Stdio::null()).spawn().unwrap())
    };
    (SITES.map(serve).into(), addresses.join(","))
}

#[track_caller]
fn assert_refused(output: Output, reason: &str) {
    let said = String::from_utf8_lossy(&output.stderr);
    assert!(output.status.code() == Some(2) && said.contains(reason), "{said}");
}

#[test]
fn three_sites_drive_one_cluster_and_only_the_whole_run_gets_a_verdict() {
    let folder = tempfile::tempdir().unwrap();
    let folder = folder.path();
    fs::write(folder.join("scenario.toml"), SCENARIO).unwrap();
    fs::write(folder.join("faults.toml"), FAULTS).unwrap();
    let (_replicas, addresses) = found(folder);
    let lab = |words: &str| command(LAB, folder, words);
    let drive = |site: &str, start: u64| {
        let cluster = format!("--replicas {addresses} --credentials cluster/root --cluster-version 4");
        lab(&format!("drive scenario.toml --site {site} --start {start} --out {site} {cluster}"))
    };
    let merge = |parts: &str| {
        lab(&format!("merge {parts} --clock-tolerance-ms 5 --faults faults.toml --out all")).output().unwrap()
    };

    let start = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs() + LEAD_S;
    for mut site in SITES.map(|site| Process(drive(site, start).spawn().unwrap())) {
        assert!(site.0.wait().unwrap().success());
    }
    let merged = merge("ams fra lhr");
    assert!(merged.status.success(), "{merged:?}");

    let history = History::read(&folder.join("all").join(HISTORY_FILE)).unwrap();
    assert_eq!((history.faults.len(), history.feeds.len(), history.read_backs.len()), (1, 2, 3));
    assert_eq!(history.run.cluster_versions, 4..=4);
    let first = history.appends.iter().map(|append| append.call.sent).min().unwrap();
    assert!(first >= -SECOND, "a write before the warm-up makes a site that starts later refuse the cluster");
    // The lease's three rivals take the numbers in between.
    let originals = history.appends.iter().filter(|append| append.is_timed());
    let mut requests: Vec<u64> = originals.map(|append| append.request / 4).collect();
    requests.sort_unstable();
    assert!(
        requests.len() > 200 && requests.iter().copied().eq(0..requests.len() as u64),
        "each is sent once"
    );

    assert_refused(drive("ams", start).output().unwrap(), "a later --start");
    assert_refused(drive("ams", start + 3600).output().unwrap(), "only a new cluster");
    assert_refused(lab("check ams").output().unwrap(), "only one site");
    assert_refused(merge("ams fra"), "one history from lhr, not 0");
    let whole = fs::read_to_string(folder.join("lhr")).unwrap();
    fs::write(folder.join("short"), whole.trim_end().rsplit_once('\n').unwrap().0).unwrap();
    assert_refused(merge("ams fra short"), "cut short");
    fs::write(folder.join("other"), whole.replacen(&start.to_string(), "1", 1)).unwrap();
    assert_refused(merge("ams fra other"), "differ");
}
