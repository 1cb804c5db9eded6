//! Quorumline, run as an operator would: `init`, a configuration file, `serve`, `rejoin` for a lost disk
//! and `member replace` for a lost host.

mod build;
mod client;

use std::collections::BTreeMap;
use std::fs;
use std::marker::PhantomData;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use futures::future::join_all;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use toml::{Table, Value};

pub use self::build::{build, build_next_release};
pub use self::client::{connect, digested};
use super::{Client, Release, Setting, System, etcd};
use crate::limits::SETTLE_TIME_MAX;
use crate::network::Port;
use crate::scenario::{Follower, Site};
use crate::{history, host};

/// A replica that is running answers at once; this only bounds the wait for one that has hung.
const STATUS_PATIENCE: Duration = Duration::from_millis(500);
/// It lies beside the real one, and so uses the same certificates.
const CLONE_CONFIG: &str = "clone.toml";

#[derive(Clone, Debug, Default, clap::Args)]
#[group(id = "quorumline")]
#[command(next_help_heading = "Quorumline")]
pub struct Options {
    /// The binary to run [default: built from this checkout]
    #[arg(long)]
    pub binary: Option<PathBuf>,
    /// The release to upgrade to, if the run has an upgrade.
    #[arg(skip)]
    pub next_binary: Option<PathBuf>,
    /// A line for every replica's config.toml, such as consensus.mode=symmetric,
    /// consensus.slot_spacing_ms=5 or storage.retained_bytes=50000000; may be repeated
    #[arg(long = "set", value_name = "SECTION.KEY=VALUE")]
    pub settings: Vec<String>,
    /// Keep followers on these cores, such as 12-31, as if they had machines of their own
    #[arg(long, value_name = "LIST")]
    pub follower_cpus: Option<String>,
}

/// A client of one of its two APIs.
pub trait Connect: Client {
    fn connect(endpoints: Vec<String>) -> Self;
}

impl Connect for quorumline_client::Client {
    fn connect(endpoints: Vec<String>) -> Self {
        connect(endpoints)
    }
}

impl Connect for etcd::Session {
    /// It would call the distant ones as often as the nearest, so it is given only that.
    fn connect(endpoints: Vec<String>) -> Self {
        Self::stock(&endpoints[..1])
    }
}

pub struct Quorumline<C = quorumline_client::Client> {
    client: PhantomData<C>,
    setting: Arc<Setting>,
    binary: PathBuf,
    next_binary: Option<PathBuf>,
    /// By the name of a replica or follower. The others have this release.
    installed: parking_lot::Mutex<BTreeMap<String, Release>>,
    version: String,
    settings: Vec<String>,
    follower_cpus: Option<String>,
    /// The same at every replica, but for addresses and paths.
    config: Table,
    /// How often each site has rebooted.
    boots: Vec<AtomicU64>,
}

impl<C: Connect> System for Quorumline<C> {
    type Options = Options;
    type Client = C;
    const NAME: history::System = history::System::Quorumline;

    async fn found(options: &Options, setting: Arc<Setting>) -> Result<Self> {
        let binary = options.binary.clone().map_or_else(build, Ok)?;
        let version = host::output(Command::new(&binary).arg("--version")).await?.trim().to_owned();
        let Options { settings, follower_cpus, next_binary, .. } = options.clone();
        let mut system = Self {
            client: PhantomData,
            setting: setting.clone(),
            binary,
            next_binary,
            installed: Default::default(),
            version,
            settings,
            follower_cpus,
            config: Table::new(),
            boots: setting.sites().map(|_| AtomicU64::new(0)).collect(),
        };

        let mut init = Command::new(&system.binary);
        init.args(["init", "--open", "--out"]).arg(system.folder());
        for site in setting.sites() {
            init.args(["--member", &system.member(site)]);
        }
        host::output(&init).await?;
        for site in setting.sites() {
            system.config = system.install(site)?;
        }
        if setting.scenario.faults.iter().any(|fault| fault.clone_stands_in) {
            system.make_clone().await.context("cannot make a clone of the cluster")?;
        }
        Ok(system)
    }

    fn detail(&self) -> String {
        [std::slice::from_ref(&self.version), &self.settings].concat().join(", ")
    }

    fn retained_bytes(&self) -> Option<u64> {
        Some(self.configured("storage", "retained_bytes")?.as_integer()? as u64)
    }

    async fn cluster_versions(&self) -> std::ops::RangeInclusive<u32> {
        let Some(Status { cluster_version: now, .. }) = self.status(0).await else {
            return history::any_version();
        };
        now..=if self.has_next_release() { u32::MAX } else { now }
    }

    fn notes(&self) -> Vec<String> {
        vec!["Calls and subscriptions between sites crossed the links in the lab's model of Linux's TCP with Cubic.".into()]
    }

    fn command(&self, site: Site) -> Command {
        self.operate("serve", site)
    }

    /// It has its own anchor and has not rebooted, so only its log can give it away.
    fn clone_command(&self, site: Site) -> Result<Command> {
        Ok(self.serve_clone(site))
    }

    fn follower_command(&self, follower: Follower) -> Result<Command> {
        let binary = self.binary_of(&follower.name());
        let mut command = Command::new(binary);
        if let Some(cpus) = &self.follower_cpus {
            command = Command::new("taskset");
            command.args(["--cpu-list", cpus]).arg(binary);
        }
        match follower.tier.proxy {
            true => command.args(["proxy", "--open"]),
            false => command
                .args(["follow", "--open", "--data"])
                .arg(self.folder().join("followers").join(follower.name())),
        };
        command.args(["--listen", &self.setting.network.follower_address(follower).to_string()]);
        command.args(["--sources", &self.setting.sources(follower)?.join(",")]);
        command.env("QUORUMLINE_ANCHOR_DIR", self.setting.disks.root().join("anchors-of-followers"));
        command.args(["--prefix", &follower.tier.prefix]);
        Ok(command)
    }

    fn has_next_release(&self) -> bool {
        self.next_binary.is_some()
    }

    fn install_release(&self, name: &str, release: Release) {
        self.installed.lock().insert(name.into(), release);
    }

    async fn is_ready(&self, address: SocketAddr) -> bool {
        // A follower is ready as soon as it has a copy, so we also wait until that is current.
        let status =
            get(address, "/status.json").await.and_then(|body| body.parse::<serde_json::Value>().ok());
        status.is_some_and(|status| status["obstacle"] == "") && get(address, "/readyz").await.is_some()
    }

    async fn raise_version(&self) -> Result<()> {
        let statuses = join_all(self.setting.sites().map(|site| self.status(site))).await;
        let present = statuses.iter().flatten().map(|status| status.cluster_version).max();
        let mut raise = Command::new(&self.binary);
        raise.args(["raise-version", &(present.context("no replica answers")? + 1).to_string()]);
        insist(raise.args(["--endpoints", &self.setting.endpoints(0).join(",")])).await
    }

    async fn take_places(&self) -> Result<()> {
        Ok(())
    }

    fn reboot(&self, site: Site) {
        self.boots[site].fetch_add(1, Relaxed);
    }

    /// Makes the anchor another folder's. A deleted one would count as a reboot if the lab runs in memory or in a container.
    fn move_volume(&self, site: Site) -> Result<()> {
        let anchors = fs::read_dir(self.anchors(site))?.collect::<Result<Vec<_>, _>>()?;
        // Each move leaves one more, so no new name is taken.
        let moves = anchors.len();
        for anchor in anchors {
            let name = anchor.file_name().to_string_lossy().replacen('.', &format!(".x{moves}.x.x."), 1);
            fs::rename(anchor.path(), self.anchors(site).join(name))?;
        }
        Ok(())
    }

    async fn replace_disk(&self, site: Site) -> Result<()> {
        host::output(&self.operate("rejoin", site)).await.map(drop)
    }

    async fn replace_host(&self, site: Site) -> Result<()> {
        let name = self.setting.name(site);
        let config: Table = fs::read_to_string(self.folder().join(name).join("config.toml"))?.parse()?;
        let members = config.get("members").and_then(Value::as_array).into_iter().flatten();
        let mut own = members.filter(|member| member.get("name").and_then(Value::as_str) == Some(name));
        let id =
            own.find_map(|member| member.get("id")).context("the configuration lacks the member's ID")?;
        fs::remove_dir_all(self.folder().join(name))?;
        let mut replace = Command::new(&self.binary);
        replace
            .args([
                "member",
                "replace",
                name,
                &self.member(site),
                "--id",
                &id.to_string(),
                "--open",
                "--cluster",
            ])
            .arg(self.folder());
        replace.args(["--endpoints", &self.setting.endpoints(site).join(",")]);
        insist(&replace).await?;
        self.install(site)?;
        self.setting.disks.faulty(site).inspect(|disk| disk.sync_all());
        Ok(())
    }

    /// The first running replica in the order of the replica that has applied most.
    async fn first(&self, running: &[Site]) -> Option<Site> {
        if self.configured("consensus", "mode").and_then(Value::as_str) == Some("symmetric") {
            return None;
        }
        let statuses = join_all(running.iter().map(|&site| self.status(site))).await;
        let latest = statuses.into_iter().flatten().max_by_key(|status| status.position)?;
        let ranked = latest.replicas.iter().filter(|replica| replica.rank > 0);
        let sites = ranked.filter_map(|replica| {
            Some((replica.rank, self.setting.scenario.network.site(&replica.member.as_ref()?.name)?))
        });
        sites.filter(|(_, site)| running.contains(site)).min().map(|(_, site)| site)
    }

    async fn replication(&self, site: Site) -> Option<history::Replication> {
        let metrics = self.get(site, "/metrics").await?;
        let counter = |name| replication_counter(&metrics, name);
        Some(history::Replication {
            total: counter("received_bytes_total")? - counter(TRANSFERS)?,
            first_copies: counter(r#"content_bytes_total{content="first_copies"}"#)?,
            second_copies: counter(r#"content_bytes_total{content="second_copies"}"#)?,
        })
    }

    async fn copied_bytes(&self, site: Site) -> Option<u64> {
        replication_counter(&self.get(site, "/metrics").await?, TRANSFERS)
    }

    async fn is_whole(&self, site: Site) -> bool {
        self.status(site).await.is_some_and(|status| status.catch_up.is_none())
    }

    fn client(&self, home: Site) -> Self::Client {
        C::connect(match self.setting.scenario.tiers.iter().find(|tier| tier.serves_load) {
            Some(tier) => self.setting.tier_endpoints(home, tier, 0).expect("a relay can be opened"),
            None => self.setting.endpoints(home),
        })
    }

    fn probe(&self, site: Site) -> Self::Client {
        C::connect(vec![self.setting.network.address(site, Port::Client).to_string()])
    }
}

const TRANSFERS: &str = r#"content_bytes_total{content="transfers"}"#;

fn replication_counter(metrics: &str, name: &str) -> Option<u64> {
    let name = format!("quorumline_replication_{name} ");
    metrics.lines().find_map(|line| line.strip_prefix(&name)?.parse().ok())
}

/// What the lab reads of `/status.json`.
#[derive(serde::Deserialize)]
struct Status {
    /// Release 0.1.0, which the lab can still measure, has none.
    #[serde(default)]
    cluster_version: u32,
    position: u64,
    replicas: Vec<ReplicaView>,
    catch_up: Option<serde::de::IgnoredAny>,
}

#[derive(serde::Deserialize)]
struct ReplicaView {
    rank: u32,
    member: Option<Member>,
}

#[derive(serde::Deserialize)]
struct Member {
    name: String,
}

impl<C> Quorumline<C> {
    /// As `init` and `member replace` take it.
    fn member(&self, site: Site) -> String {
        let [peer, client] = [Port::Peer, Port::Client].map(|port| self.setting.network.address(site, port));
        format!("{}={peer},{client}", self.setting.name(site))
    }

    /// Moves a new member's data onto its disk, and points it at the network's relays.
    fn install(&self, site: Site) -> Result<Table> {
        let (path, data) = (self.config_path(site), self.setting.disks.data(site));
        copy_folder(&path.with_file_name("data"), &data)?;
        let mut config: Table = fs::read_to_string(&path)?.parse()?;
        config.insert("data_dir".into(), data.to_string_lossy().into_owned().into());
        for peer in self.setting.sites().filter(|&peer| peer != site) {
            let route = self.setting.network.route(site, peer, Port::Peer);
            section(&mut config, "routes")?.insert(self.setting.name(peer).into(), route.to_string().into());
        }
        for line in &self.settings {
            let parts = line.split_once('=').and_then(|(path, value)| Some((path.split_once('.')?, value)));
            let ((name, key), value) =
                parts.with_context(|| format!("--set {line}: write SECTION.KEY=VALUE"))?;
            section(&mut config, name)?.insert(key.into(), value.parse().unwrap_or_else(|_| value.into()));
        }
        fs::write(&path, config.to_string())?;
        Ok(config)
    }

    /// Runs a second cluster on copies of the founding folders, before the real one starts, and appends to it.
    async fn make_clone(&self) -> Result<()> {
        let mut replicas = Vec::new();
        for site in self.setting.sites() {
            let (path, data) = (self.config_path(site), self.clone_folder(site).join("data"));
            copy_folder(&path.with_file_name("data"), &data)?;
            let mut config: Table = fs::read_to_string(&path)?.parse()?;
            config.insert("data_dir".into(), data.to_string_lossy().into_owned().into());
            fs::write(path.with_file_name(CLONE_CONFIG), config.to_string())?;
            let mut serve = tokio::process::Command::from(host::tethered(&self.serve_clone(site)));
            replicas.push(serve.stderr(Stdio::null()).kill_on_drop(true).spawn()?);
        }
        for site in self.setting.sites() {
            let address = self.setting.network.address(site, Port::Client).to_string();
            for call in [&["append", "--key", "clone", "diverged"][..], &["get", "clone"]] {
                insist(Command::new(&self.binary).args(call).args(["--endpoints", &address])).await?;
            }
        }
        for mut replica in replicas {
            replica.kill().await?;
        }
        Ok(())
    }

    fn serve_clone(&self, site: Site) -> Command {
        let mut command = Command::new(&self.binary);
        command.args(["serve", "--config"]).arg(self.config_path(site).with_file_name(CLONE_CONFIG));
        command.env("QUORUMLINE_ANCHOR_DIR", self.clone_folder(site).join("anchors"));
        command
    }

    fn clone_folder(&self, site: Site) -> PathBuf {
        self.setting.disks.root().join(format!("clone-{site}"))
    }

    fn configured(&self, section: &str, key: &str) -> Option<&Value> {
        self.config.get(section)?.get(key)
    }

    fn binary_of(&self, name: &str) -> &Path {
        let is_upgraded = self.installed.lock().get(name) == Some(&Release::Next);
        self.next_binary.as_ref().filter(|_| is_upgraded).unwrap_or(&self.binary)
    }

    fn operate(&self, verb: &str, site: Site) -> Command {
        let mut command = Command::new(self.binary_of(self.setting.name(site)));
        command.args([verb, "--config"]).arg(self.config_path(site));
        command.env("QUORUMLINE_ANCHOR_DIR", self.anchors(site));
        command.env("QUORUMLINE_BOOT", self.boots[site].load(Relaxed).to_string());
        command
    }

    async fn status(&self, site: Site) -> Option<Status> {
        serde_json::from_str(&self.get(site, "/status.json").await?).ok()
    }

    /// The body of a replica's answer to an HTTP request.
    async fn get(&self, site: Site, path: &str) -> Option<String> {
        get(self.setting.network.address(site, Port::Client), path).await
    }

    fn folder(&self) -> PathBuf {
        self.setting.disks.root().join("cluster")
    }

    fn anchors(&self, site: Site) -> PathBuf {
        self.setting.disks.root().join(format!("anchors-{site}"))
    }

    fn config_path(&self, site: Site) -> PathBuf {
        self.folder().join(self.setting.name(site)).join("config.toml")
    }
}

/// While faults keep members away, a command may be refused, and an operator would repeat it.
async fn insist(command: &Command) -> Result<()> {
    let began = Instant::now();
    while let Err(error) = host::output(command).await {
        if began.elapsed() > SETTLE_TIME_MAX {
            return Err(error);
        }
        tokio::time::sleep(STATUS_PATIENCE).await;
    }
    Ok(())
}

/// The body, if the answer is 200.
async fn get(address: SocketAddr, path: &str) -> Option<String> {
    let asking = async {
        let mut stream = TcpStream::connect(address).await.ok()?;
        stream.write_all(format!("GET {path} HTTP/1.0\r\n\r\n").as_bytes()).await.ok()?;
        let mut response = String::new();
        stream.read_to_string(&mut response).await.ok()?;
        let (head, body) = response.split_once("\r\n\r\n")?;
        (head.split(' ').nth(1) == Some("200")).then(|| body.to_owned())
    };
    tokio::time::timeout(STATUS_PATIENCE, asking).await.ok()?
}

fn section<'a>(config: &'a mut Table, name: &str) -> Result<&'a mut Table> {
    let section = config.entry(name).or_insert_with(|| Table::new().into());
    section.as_table_mut().with_context(|| format!("`{name}` is not a section of config.toml"))
}

fn copy_folder(from: &Path, to: &Path) -> Result<()> {
    fs::create_dir_all(to)?;
    for entry in fs::read_dir(from)? {
        let entry = entry?;
        let (from, to) = (entry.path(), to.join(entry.file_name()));
        if from.is_dir() { copy_folder(&from, &to)? } else { fs::write(&to, fs::read(&from)?)? }
    }
    Ok(())
}
