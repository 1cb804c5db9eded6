//! Real replica processes on loopback, driven only through the binary and the client library.
//!
//! Nothing here asserts how long anything takes: [`eventually`] has a limit only so that a test of a
//! broken system ends. When a test fails, the end of each replica's log is printed.

// Each test binary uses its own share of the harness.
#![allow(dead_code, unused_imports)]

mod load;
mod proxy;

use std::ffi::OsStr;
use std::fs::{self, File};
use std::net::Ipv4Addr;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus, Output, Stdio};
use std::sync::LazyLock;
use std::sync::atomic::{AtomicU16, Ordering::Relaxed};
use std::time::{Duration, Instant};

use nix::sys::signal::{Signal, kill};
use nix::sys::wait::{Id, WaitPidFlag, waitid};
use nix::unistd::Pid;
use quorumline_api::cluster_client::ClusterClient;
use quorumline_api::{StatusRequest, StatusResponse};
use quorumline_client::{Client, Config, Consistency, Credentials};
use tempfile::TempDir;

pub use load::{Acknowledged, Load};
pub use proxy::{Flow, Proxy};

pub const BINARY: &str = env!("CARGO_BIN_EXE_quorumline");
pub const ANCHOR_DIR: &str = "QUORUMLINE_ANCHOR_DIR";
pub const PATIENCE: Duration = Duration::from_secs(120);

pub const BACKUP_KEY_FILE: &str = "QUORUMLINE_BACKUP_KEY_FILE";

/// One key for all tests, so that every backup that they take is encrypted.
static BACKUP_KEY: LazyLock<PathBuf> = LazyLock::new(|| {
    let path = Path::new(env!("CARGO_TARGET_TMPDIR")).join("backup.key");
    if !path.exists() {
        let draft = tempfile::NamedTempFile::new_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
        fs::write(&draft, succeed(Command::new(BINARY).arg("backup-key"))).unwrap();
        // Another test may have been quicker.
        _ = draft.persist_noclobber(&path);
    }
    path
});

/// Polls until `check` gives something.
pub async fn eventually<T>(what: &str, mut check: impl AsyncFnMut() -> Option<T>) -> T {
    let started = Instant::now();
    loop {
        if let Some(found) = check().await {
            return found;
        }
        assert!(started.elapsed() < PATIENCE, "gave up waiting until {what}");
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
}

/// An address that no other test can have: the loopback host spells our process ID.
pub fn fresh_address() -> String {
    static NEXT_PORT: AtomicU16 = AtomicU16::new(20_000);
    let host = Ipv4Addr::from_bits(0x7f40_0000 | std::process::id());
    format!("{host}:{}", NEXT_PORT.fetch_add(1, Relaxed))
}

pub fn quorumline<'a>(arguments: impl IntoIterator<Item = &'a str>) -> Command {
    let mut command = Command::new(BINARY);
    command.args(arguments).env_remove("QUORUMLINE_ENDPOINTS").env_remove("QUORUMLINE_CREDENTIALS");
    command.env(ANCHOR_DIR, Path::new(env!("CARGO_TARGET_TMPDIR")).join("anchors"));
    command.env(BACKUP_KEY_FILE, &*BACKUP_KEY);
    command
}

/// Runs a command that must succeed, and returns its standard output.
pub fn succeed(command: &mut Command) -> String {
    let Output { status, stdout, stderr } = command.output().unwrap();
    assert!(status.success(), "{command:?} failed: {}", String::from_utf8_lossy(&stderr));
    String::from_utf8(stdout).unwrap()
}

/// Runs a command that must fail with an error that contains `expected`.
pub fn refuse(command: &mut Command, expected: &str) {
    let mut process = command.stderr(Stdio::piped()).spawn().unwrap();
    // A `serve` that wrongly succeeds would never end.
    let started = Instant::now();
    while process.try_wait().unwrap().is_none() && started.elapsed() < PATIENCE {
        std::thread::sleep(Duration::from_millis(10));
    }
    let _ = process.kill();
    let Output { status, stderr, .. } = process.wait_with_output().unwrap();
    let stderr = String::from_utf8_lossy(&stderr);
    assert!(
        status.code().is_some_and(|code| code != 0) && stderr.contains(expected),
        "{command:?}: {status}: {stderr}"
    );
}

/// The leases of all services, with their keys and the places in locks' queues, as the client's replica counts them.
pub async fn leased_keys(client: &Client) -> Option<u64> {
    let quotas =
        ClusterClient::new(client.channel().await.ok()?).quotas(quorumline_api::QuotasRequest {}).await;
    quotas.ok()?.into_inner().cluster?.used?.leased_keys
}

/// Sends SIGTERM as soon as the process handles it. One that has only just started would die of it.
pub fn terminate(process_id: u32) {
    let is_starting = || {
        let status = fs::read_to_string(format!("/proc/{process_id}/status")).unwrap();
        let caught = status.lines().find_map(|line| line.strip_prefix("SigCgt:")).unwrap();
        let is_caught =
            u64::from_str_radix(caught.trim(), 16).unwrap() & 1 << (Signal::SIGTERM as u32 - 1) != 0;
        !is_caught && !status.contains("(zombie)")
    };
    let started = Instant::now();
    while is_starting() && started.elapsed() < PATIENCE {
        std::thread::sleep(Duration::from_millis(10));
    }
    kill(Pid::from_raw(process_id as i32), Signal::SIGTERM).unwrap();
}

/// The variables that `command` sets, for a wrapper around it.
pub fn variables(command: &Command) -> impl Iterator<Item = (&OsStr, &OsStr)> {
    command.get_envs().filter_map(|(name, value)| Some((name, value?)))
}

/// How many TCP connections are open to these addresses.
pub fn connections_to(addresses: &[String]) -> usize {
    let in_hex = |address: &String| {
        let address: std::net::SocketAddrV4 = address.parse().unwrap();
        format!("{:08X}:{:04X}", u32::from_ne_bytes(address.ip().octets()), address.port())
    };
    let (wanted, table) =
        (Vec::from_iter(addresses.iter().map(in_hex)), fs::read_to_string("/proc/net/tcp").unwrap());
    let sockets = table.lines().map(|line| Vec::from_iter(line.split_whitespace().take(4)));
    sockets.filter(|socket| wanted.iter().any(|local| local == socket[1]) && socket[3] == "01").count()
}

pub struct Cluster {
    dir: TempDir,
    is_open: bool,
    replicas: Vec<Replica>,
    /// The address to which clients go in place of the replicas', and whatever keeps that running.
    pub front: Option<(String, Box<dyn std::any::Any + Send + Sync>)>,
}

struct Replica {
    name: String,
    /// For clients over TCP, and for peers over UDP.
    address: String,
    process: Option<Child>,
    boot: u32,
}

impl Cluster {
    /// An open cluster, once every replica serves.
    pub async fn start(size: usize) -> Cluster {
        Self::found(size, &["init", "--open"]).started().await
    }

    /// Likewise with TLS and rights. Its clients and commands act as `root`.
    pub async fn start_secure(size: usize) -> Cluster {
        Self::found(size, &["init"]).started().await
    }

    /// Runs `init` or `restore`, and starts nothing.
    pub fn found(size: usize, command: &[&str]) -> Cluster {
        Self::found_by(size, quorumline(command.iter().copied()))
    }

    pub fn found_by(size: usize, command: Command) -> Cluster {
        Self::found_at(&Vec::from_iter((0..size).map(|_| fresh_address())), command)
    }

    pub fn found_at(addresses: &[String], mut command: Command) -> Cluster {
        let dir = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
        let is_open = command.get_args().any(|argument| argument == "--open");
        let mut cluster = Cluster { dir, is_open, replicas: Vec::new(), front: None };
        command.arg("--out").arg(cluster.dir());
        for (index, address) in addresses.iter().enumerate() {
            command.args(["--member", &cluster.plan_replica_at(&format!("r{index}"), address.clone()).1]);
        }
        succeed(&mut command);
        for index in 0..cluster.size() {
            let text = fs::read_to_string(cluster.config(index)).unwrap();
            fs::write(cluster.config(index), format!("anchor_dir = {:?}\n{text}", cluster.anchors(index)))
                .unwrap();
        }
        cluster
    }

    /// Makes a `restore` found this cluster's successor.
    pub fn succeeding(&self, mut restore: Command) -> Command {
        restore.args(["--succeed", "--old-cluster-stopped", "--keep-authority"]).arg(self.dir());
        restore.args(self.is_open.then_some("--open"));
        restore
    }

    /// Waits until the running replicas have missed their majority, and returns the option that names them.
    pub async fn survivors(&self) -> String {
        for index in self.running() {
            let is_cut_off = async || self.status(index).await.filter(|status| !status.obstacle.is_empty());
            eventually(&format!("replica {index} misses its majority"), is_cut_off).await;
        }
        format!("--survivors={}", Vec::from_iter(self.running().map(|index| self.address(index))).join(","))
    }

    /// Replicas with TLS that someone else runs. `init` wrote `folder` for them.
    pub fn elsewhere(folder: &Path, addresses: &[&str]) -> Cluster {
        let dir = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
        succeed(Command::new("cp").arg("-rT").args([folder, dir.path()]));
        let replica = |address: &&str| Replica {
            name: String::new(),
            address: (*address).into(),
            process: None,
            boot: 0,
        };
        Cluster { dir, is_open: false, replicas: addresses.iter().map(replica).collect(), front: None }
    }

    /// Makes a place for one more replica: its index, and the argument that names it to the binary.
    pub fn plan_replica(&mut self, name: &str) -> (usize, String) {
        self.plan_replica_at(name, fresh_address())
    }

    pub fn plan_replica_at(&mut self, name: &str, address: String) -> (usize, String) {
        self.replicas.push(Replica { name: name.into(), address: address.clone(), process: None, boot: 0 });
        (self.replicas.len() - 1, format!("{name}={address},{address}"))
    }

    /// Sets a key in one table of every replica's configuration.
    pub fn with(self, table: &str, key: &str, value: impl Into<toml::Value> + Clone) -> Cluster {
        (0..self.size()).for_each(|index| self.configure(index, table, key, value.clone()));
        self
    }

    /// Keeps so little that a short absence needs a catch-up.
    pub fn forgetful(self) -> Cluster {
        self.with("storage", "retained_bytes", 1 << 20).with("consensus", "history_bytes", 256 << 10)
    }

    /// Moves the peers to UDP ports of their own, so that the client ports take followers' QUIC.
    pub fn with_peer_ports(self) -> Cluster {
        for (index, replica) in self.replicas.iter().enumerate() {
            let address = fresh_address();
            self.configure(index, "listen", "peer", address.as_str());
            for other in (0..self.size()).filter(|other| *other != index) {
                self.configure(other, "routes", &replica.name, address.as_str());
            }
        }
        self
    }

    pub fn configure(&self, index: usize, table: &str, key: &str, value: impl Into<toml::Value>) {
        let mut config: toml::Table = fs::read_to_string(self.config(index)).unwrap().parse().unwrap();
        config
            .entry(table)
            .or_insert(toml::Table::new().into())
            .as_table_mut()
            .unwrap()
            .insert(key.into(), value.into());
        fs::write(self.config(index), config.to_string()).unwrap();
    }

    pub fn configure_data(&self, index: usize, data: &Path) {
        self.configure_path(index, "data_dir", data);
    }

    pub fn configure_path(&self, index: usize, key: &str, path: &Path) {
        let mut config: toml::Table = fs::read_to_string(self.config(index)).unwrap().parse().unwrap();
        config.insert(key.into(), path.to_str().unwrap().into());
        fs::write(self.config(index), config.to_string()).unwrap();
    }

    pub async fn started(mut self) -> Cluster {
        (0..self.size()).for_each(|index| self.spawn(index));
        for index in 0..self.size() {
            self.until_ready(index).await;
        }
        self
    }

    pub fn size(&self) -> usize {
        self.replicas.len()
    }

    pub fn running(&self) -> impl Iterator<Item = usize> {
        (0..self.size()).filter(|&index| self.replicas[index].process.is_some())
    }

    /// The folder that `init` wrote.
    pub fn dir(&self) -> &Path {
        self.dir.path()
    }

    pub fn folder(&self, index: usize) -> PathBuf {
        self.dir().join(&self.replicas[index].name)
    }

    pub fn config(&self, index: usize) -> PathBuf {
        self.folder(index).join("config.toml")
    }

    pub fn data(&self, index: usize) -> PathBuf {
        self.folder(index).join("data")
    }

    /// The folder for anchors on a founder's machine.
    pub fn anchors(&self, index: usize) -> PathBuf {
        self.dir().join(format!("anchors-{index}"))
    }

    /// The replica's next start is in another boot of its machine.
    pub fn reboot(&mut self, index: usize) {
        self.replicas[index].boot += 1;
    }

    /// A stopped founder's next start is on a machine that has no anchor for its folder. Merely deleting the anchor would count as a
    /// reboot wherever the tests run in a container, so this empties it and makes it another folder's.
    pub fn move_to_another_host(&self, index: usize) {
        for anchor in Vec::from_iter(fs::read_dir(self.anchors(index)).unwrap().map(Result::unwrap)) {
            let name = anchor.file_name().into_string().unwrap().replacen('.', ".on.another.host.", 1);
            fs::write(anchor.path().join("anchor"), "").unwrap();
            fs::rename(anchor.path(), self.anchors(index).join(name)).unwrap();
        }
    }

    /// Whatever folder a stopped founder has now, it came with its own anchor, as in an image of the whole machine. That looks
    /// rebooted, and so does a folder with neither note nor anchor.
    pub fn pass_for_whole_machine(&mut self, index: usize) {
        self.reboot(index);
        _ = fs::remove_file(self.data(index).join("wal/last-start"));
        _ = fs::remove_dir_all(self.anchors(index));
    }

    pub fn log(&self, index: usize) -> String {
        fs::read_to_string(self.folder(index).join("log")).unwrap_or_default()
    }

    pub fn address(&self, index: usize) -> &str {
        &self.replicas[index].address
    }

    pub fn addresses(&self) -> Vec<String> {
        self.replicas.iter().map(|replica| replica.address.clone()).collect()
    }

    pub fn client_config(&self) -> Config {
        let credentials = (!self.is_open).then(|| Credentials::load(self.dir().join("root")).unwrap());
        Config { patience: Some(PATIENCE), credentials, ..Config::new(self.addresses()) }
    }

    pub fn client(&self) -> Client {
        if self.front.is_some() { self.client_of(0) } else { Client::new(self.client_config()).unwrap() }
    }

    pub fn address_for_clients(&self, index: usize) -> &str {
        self.front.as_ref().map_or(self.address(index), |(address, _)| address)
    }

    /// A client that knows only one replica.
    pub fn client_of(&self, index: usize) -> Client {
        Client::new(Config {
            addresses: vec![self.address_for_clients(index).into()],
            ..self.client_config()
        })
        .unwrap()
    }

    /// The binary, pointed at the running replicas.
    pub fn command<'a>(&self, arguments: impl IntoIterator<Item = &'a str>) -> Command {
        let mut command = quorumline(arguments);
        let endpoints: Vec<_> = self.running().map(|index| self.address(index)).collect();
        command.env("QUORUMLINE_ENDPOINTS", endpoints.join(","));
        if !self.is_open {
            command.env("QUORUMLINE_CREDENTIALS", self.dir().join("root"));
        }
        command
    }

    /// Runs lines of the manual in bash, in the folder that `init` wrote, and returns their standard output.
    pub fn shell(&self, script: &str) -> String {
        let mut bash = Command::new("bash");
        let script = format!("quorumline() {{ '{BINARY}' \"$@\"; }}\n{script}");
        bash.args(["-euo", "pipefail", "-c", &script]).current_dir(self.dir());
        succeed(bash.envs(variables(&self.command([]))))
    }

    /// `serve` or `rejoin`, for one replica.
    pub fn command_for(&self, verb: &str, index: usize) -> Command {
        let mut command = quorumline([verb, "--config"]);
        command.arg(self.config(index));
        if self.replicas[index].boot > 0 {
            // The machines of a cluster's copy have boots of their own.
            command.env("QUORUMLINE_BOOT", format!("{} {}", self.dir().display(), self.replicas[index].boot));
        }
        command
    }

    /// The operator's step before a stopped replica runs on a copy of its folder as if that were the original. Whether or not
    /// the source was retired, no lease ends.
    pub fn vouch(&self, index: usize) {
        succeed(self.command_for("vouch", index).args(["--source-lost", "--keep-leases"]));
    }

    /// A copy of a stopped, open cluster of one, which is ready to run beside it at another address.
    pub fn vouched_copy(&self) -> Cluster {
        let copy = self.copy();
        copy.vouch(0);
        copy
    }

    /// The same, of any size, on clones of the whole machines. It looks rebooted, so it needs no `vouch` and begins no new history.
    pub fn snapshot(&self) -> Cluster {
        let mut copy = self.copy();
        (0..copy.size()).for_each(|index| copy.pass_for_whole_machine(index));
        copy
    }

    fn copy(&self) -> Cluster {
        let copy = Cluster::found(self.size(), &["init", "--open"]);
        for (index, replica) in copy.replicas.iter().enumerate() {
            fs::remove_dir_all(copy.data(index)).unwrap();
            let (data, tls) = (self.data(index), self.folder(index).join("tls"));
            succeed(Command::new("cp").arg("-r").args([data, tls, copy.folder(index)]));
            for other in (0..copy.size()).filter(|other| *other != index) {
                copy.configure(other, "routes", &replica.name, replica.address.as_str());
            }
        }
        copy
    }

    pub async fn status(&self, index: usize) -> Option<StatusResponse> {
        let channel = self.client_of(index).channel().await.ok()?;
        Some(ClusterClient::new(channel).status(StatusRequest {}).await.ok()?.into_inner())
    }

    /// Waits until the replica serves and votes.
    pub async fn until_ready(&self, index: usize) {
        let is_ready = |status: &StatusResponse| status.obstacle.is_empty() && status.voting;
        eventually(&format!("replica {index} is ready"), async || self.status(index).await.filter(is_ready))
            .await;
    }

    /// Waits until every running replica's store has all that was acknowledged. An acknowledgement does not show that, not even for
    /// the replica that gave it: one that learns of the decision 5 ms late answers with the outcome that a peer has sent.
    pub async fn until_applied(&self) {
        for index in self.running() {
            self.client_of(index).get("any", Consistency::Linearizable).await.unwrap();
        }
    }

    /// Waits until every running replica has noticed that this founder is down.
    pub async fn until_missed(&self, founder: usize) {
        for index in self.running() {
            let is_missed =
                async || self.status(index).await.filter(|status| status.replicas[founder].silent);
            eventually(&format!("replica {index} misses replica {founder}"), is_missed).await;
        }
    }

    pub fn wal_holds(&self, index: usize, text: &str) -> bool {
        let mut search = Command::new("grep");
        search.args(["--recursive", "--quiet", "--no-messages", "--text", text]);
        search.arg(self.data(index).join("wal")).status().unwrap().success()
    }

    /// Sends a put that cannot commit yet, and gives it up once the replica has it in its WAL.
    pub async fn strand_put(&self, index: usize, key: &str, value: &str) {
        let mut curl = tokio::process::Command::new("curl");
        curl.args(["--silent", "--noproxy", "*", "-X", "PUT", "--data", value]);
        curl.arg(format!("http://{}/v1/keys/{key}", self.address(index)));
        let mut curl = curl.kill_on_drop(true).spawn().unwrap();
        eventually("the put is in the WAL", async || self.wal_holds(index, value).then_some(())).await;
        assert_eq!(curl.try_wait().unwrap(), None, "the put has not waited for a majority");
        curl.kill().await.unwrap();
    }

    pub async fn until_logged(&self, index: usize, text: &str) {
        eventually(&format!("replica {index} logs {text:?}"), async || self.log(index).find(text)).await;
    }

    /// Starts a replica's process, and does not wait for it.
    pub fn spawn(&mut self, index: usize) {
        self.spawn_as(index, self.command_for("serve", index));
    }

    pub fn spawn_as(&mut self, index: usize, mut command: Command) {
        self.spawn_by(index, |log| command.stderr(log).spawn().unwrap());
    }

    /// `start` is given the file for the process's standard error.
    pub fn spawn_by(&mut self, index: usize, start: impl FnOnce(File) -> Child) {
        let log = File::options().create(true).append(true).open(self.folder(index).join("log")).unwrap();
        let earlier = self.replicas[index].process.replace(start(log));
        assert!(earlier.is_none(), "replica {index} is running already");
    }

    pub fn process_id(&self, index: usize) -> u32 {
        self.replicas[index].process.as_ref().unwrap().id()
    }

    pub fn signal(&self, index: usize, signal: Signal) {
        kill(Pid::from_raw(self.process_id(index) as i32), signal).unwrap();
    }

    /// Returns once every thread has stopped. On a busy machine some run on well after the signal is sent.
    pub fn pause(&self, index: usize) {
        self.signal(index, Signal::SIGSTOP);
        let process = Id::Pid(Pid::from_raw(self.process_id(index) as i32));
        waitid(process, WaitPidFlag::WSTOPPED | WaitPidFlag::WEXITED | WaitPidFlag::WNOWAIT).unwrap();
    }

    pub fn resume(&self, index: usize) {
        self.signal(index, Signal::SIGCONT);
    }

    /// `kill -9`, of all of them before any is waited for.
    pub fn kill(&mut self, indices: &[usize]) {
        indices.iter().for_each(|&index| self.signal(index, Signal::SIGKILL));
        for &index in indices {
            let status = self.replicas[index].process.take().unwrap().wait().unwrap();
            assert_eq!(status.to_string(), "signal: 9 (SIGKILL)", "replica {index} had ended by itself");
        }
    }

    /// A graceful stop.
    pub async fn stop(&mut self, index: usize) {
        terminate(self.process_id(index));
        assert!(self.until_ended(index).await.success());
    }

    pub async fn until_ended(&mut self, index: usize) -> ExitStatus {
        let process = &mut self.replicas[index].process;
        let status =
            eventually("the replica ends", async || process.as_mut().unwrap().try_wait().unwrap()).await;
        *process = None;
        status
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        for mut process in self.replicas.iter_mut().filter_map(|replica| replica.process.take()) {
            let _ = process.kill().and_then(|()| process.wait());
        }
        for index in (0..self.size()).filter(|_| std::thread::panicking()) {
            let log = self.log(index);
            let lines: Vec<_> = log.lines().collect();
            eprintln!("--- replica {index}\n{}", lines[lines.len().saturating_sub(25)..].join("\n"));
        }
    }
}

pub fn incompressible(bytes: usize) -> Vec<u8> {
    rand::random_iter().take(bytes).collect()
}
