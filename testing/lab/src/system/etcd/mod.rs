//! etcd, for comparison: the real server, with its leader starting at the best site.

mod client;
mod endpoints;
mod proto;
mod proxy;
mod stock;

use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::join_all;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use self::client::READ_BACK_ENTRIES;
pub use self::client::Session;
use self::endpoints::Endpoints;
use self::proto::{AddMember, Connection, GetStatus, ListMembers, MemberStatus, MoveLeader, RemoveMember};
use super::{Client, Setting, System};
use crate::limits::SETTLE_TIME_MAX;
use crate::network::Port;
use crate::scenario::Site;
use crate::{history, host};

const STATUS_PATIENCE: Duration = Duration::from_millis(500);
const CHANGE_PATIENCE: Duration = Duration::from_secs(10);
/// Its history is never compacted, which would only slow it, so the quota is set out of reach.
const QUOTA_BYTES: u64 = 256 << 30;

#[derive(Clone, Debug, clap::Args)]
#[group(id = "etcd")]
#[command(next_help_heading = "etcd")]
pub struct Options {
    /// The server to run [default: built with Go from testing/lab/etcd]
    #[arg(long)]
    pub etcd_binary: Option<PathBuf>,
    /// [default: play both, and report the better]
    #[arg(long)]
    pub etcd_timeouts: Option<Timeouts>,
    /// Call as etcd's own library does, with no failover and no resent write. Quorumline is then called by etcd's API,
    /// at a proxy in each site
    #[arg(long)]
    pub stock_client: bool,
    /// With --stock-client, a follower in place of each proxy
    #[arg(long, requires = "stock_client")]
    pub beside_follower: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Timeouts {
    /// A heartbeat of 100 ms and an election timeout of 1 s
    Default,
    /// As its tuning guide says: a heartbeat of the longest round trip, and an election timeout of ten
    WideArea,
}

pub struct Etcd {
    setting: Arc<Setting>,
    binary: PathBuf,
    version: String,
    heartbeat_ms: u64,
    /// What the clients of each site share. Stock clients share nothing.
    endpoints: Option<Vec<Arc<Endpoints>>>,
    /// The operator's own connection to each member.
    consoles: Vec<Connection>,
    /// Whether the member now joins a cluster that exists.
    replaced: Vec<AtomicBool>,
    _proxies: JoinSet<()>,
}

impl System for Etcd {
    type Options = Options;
    type Client = Session;
    const NAME: history::System = history::System::Etcd;

    async fn found(options: &Options, setting: Arc<Setting>) -> Result<Etcd> {
        let binary = options.etcd_binary.clone().map_or_else(build, Ok)?;
        let version = host::output(Command::new(&binary).arg("--version")).await?;
        let version = version.lines().next().unwrap_or_default().replace(" Version:", "");
        let rtt_ms = &setting.scenario.network.rtt_ms;
        let heartbeat_ms = match options.etcd_timeouts {
            Some(Timeouts::WideArea) => {
                rtt_ms.iter().flatten().fold(100.0, |a: f64, &b| a.max(b)).min(5e3) as u64
            }
            Some(Timeouts::Default) | None => 100,
        };
        let console = |site| Connection::to(&setting.network.address(site, Port::Client).to_string());
        Ok(Etcd {
            binary,
            version,
            heartbeat_ms,
            endpoints: (!options.stock_client)
                .then(|| setting.sites().map(|home| Endpoints::new(&setting.endpoints(home))).collect()),
            consoles: setting.sites().map(console).collect(),
            replaced: setting.sites().map(|_| AtomicBool::new(false)).collect(),
            _proxies: proxy::start(&setting)?,
            setting,
        })
    }

    fn detail(&self) -> String {
        format!(
            "{}, heartbeat {} ms, election timeout {} ms",
            self.version,
            self.heartbeat_ms,
            10 * self.heartbeat_ms
        )
    }

    fn retained_bytes(&self) -> Option<u64> {
        None
    }

    fn notes(&self) -> Vec<String> {
        vec![
            "All of etcd's traffic is TCP, which crossed the links in the lab's model of Linux's TCP with Cubic.".into(),
            "etcd was never compacted, and all of its reads were of single keys.".into(),
format!("Its read-back covers every key, but only the last {READ_BACK_ENTRIES} entries of its history."),
        ]
    }

    fn command(&self, site: Site) -> Command {
        let address = |port| self.setting.network.address(site, port);
        let member = |site| format!("{}={}", self.setting.name(site), proxy::peer_url(site));
        let state = if self.replaced[site].load(Ordering::Relaxed) { "existing" } else { "new" };
        let mut command = Command::new(&self.binary);
        command.env("HTTPS_PROXY", format!("http://{}", address(Port::Proxy))).args([
            format!("--name={}", self.setting.name(site)),
            format!("--data-dir={}", self.setting.disks.data(site).display()),
            format!("--listen-client-urls=http://{}", address(Port::Client)),
            format!("--advertise-client-urls=http://{}", address(Port::Client)),
            format!("--listen-peer-urls=https://{}", address(Port::Peer)),
            format!("--initial-advertise-peer-urls={}", proxy::peer_url(site)),
            format!("--initial-cluster={}", self.setting.sites().map(member).collect::<Vec<_>>().join(",")),
            format!("--initial-cluster-state={state}"),
            format!("--heartbeat-interval={}", self.heartbeat_ms),
            format!("--election-timeout={}", 10 * self.heartbeat_ms),
            format!("--quota-backend-bytes={QUOTA_BYTES}"),
        ]);
        // By default it logs every request that takes over 100 ms, which here is all of them.
        command.args(["--peer-auto-tls", "--log-level=error"]);
        command
    }

    /// Moves the leader to the site that gives the scenario's traffic the lowest mean wait.
    async fn take_places(&self) -> Result<()> {
        let (scenario, sites) = (&self.setting.scenario, self.setting.sites().collect::<Vec<_>>());
        let mean_wait = |leader: Site| -> f64 {
            let commit_ms = scenario.network.majority_ms(&[], &sites, leader);
            let wait = |(weight, rtt_ms): (&f64, &f64)| weight * (rtt_ms + commit_ms);
            scenario.load.site_weights.iter().zip(&scenario.network.rtt_ms[leader]).map(wait).sum()
        };
        let best = self.setting.sites().min_by(|&a, &b| mean_wait(a).total_cmp(&mean_wait(b))).unwrap_or(0);
        loop {
            match (self.first(&sites).await, self.status(best).await) {
                (Some(leader), _) if leader == best => return Ok(()),
                (Some(leader), Some(target)) => {
                    let _ =
                        self.consoles[leader].call(MoveLeader { target_id: target.header.member_id }).await;
                }
                _ => {}
            }
            sleep(STATUS_PATIENCE).await;
        }
    }

    /// Its guide says to remove the member and add a new one. It refuses while any other is unwell.
    async fn replace_disk(&self, site: Site) -> Result<()> {
        self.replaced[site].store(true, Ordering::Relaxed);
        let replacing = async {
            for helper in self.setting.sites().filter(|&helper| helper != site).cycle() {
                if let Ok(Ok(())) = timeout(CHANGE_PATIENCE, self.replace_member(site, helper)).await {
                    return;
                }
                sleep(STATUS_PATIENCE).await;
            }
        };
        // If that never works, the member stops when it is started, and the report shows it.
        let _ = timeout(SETTLE_TIME_MAX, replacing).await;
        Ok(())
    }

    async fn replace_host(&self, site: Site) -> Result<()> {
        self.replace_disk(site).await
    }

    /// The leader with the highest term.
    async fn first(&self, running: &[Site]) -> Option<Site> {
        let statuses =
            join_all(running.iter().map(async |&site| Some((site, self.status(site).await?)))).await;
        let leaders =
            statuses.into_iter().flatten().filter(|(_, status)| status.leader == status.header.member_id);
        leaders.max_by_key(|(_, status)| status.raft_term).map(|(site, _)| site)
    }

    /// It applies in order, so a member that is current is whole.
    async fn is_whole(&self, site: Site) -> bool {
        self.probe(site).is_current().await
    }

    fn client(&self, home: Site) -> Session {
        match &self.endpoints {
            Some(endpoints) => Session::new(endpoints[home].clone()),
            None => Session::stock(&self.setting.endpoints(home)),
        }
    }

    fn probe(&self, site: Site) -> Session {
        let address = self.setting.network.address(site, Port::Client).to_string();
        Session::new(Endpoints::new(&[address]))
    }
}

impl Etcd {
    async fn status(&self, site: Site) -> Option<MemberStatus> {
        timeout(STATUS_PATIENCE, self.consoles[site].call(GetStatus {})).await.ok()?.ok()
    }

    async fn replace_member(&self, site: Site, helper: Site) -> Result<()> {
        let (console, peer_url) = (&self.consoles[helper], proxy::peer_url(site));
        let members = console.call(ListMembers {}).await?.members;
        if let Some(old) = members.iter().find(|member| member.peer_urls.contains(&peer_url)) {
            console.call(RemoveMember { id: old.id }).await?;
        }
        console.call(AddMember { peer_url }).await?;
        // The new member asks its peers who the members are, and stops if one has not heard yet.
        sleep(Duration::from_secs(1)).await;
        Ok(())
    }
}

/// Makes sessions that share their connections to these members, which come nearest first.
pub fn sessions(addresses: &[String]) -> impl Fn() -> Session + use<> {
    let endpoints = Endpoints::new(addresses);
    move || Session::new(endpoints.clone())
}

/// Builds the server next to the lab's own binary. Go does nothing if it is up to date.
fn build() -> Result<PathBuf> {
    let binary = std::env::current_exe()?.with_file_name("etcd");
    let mut go = Command::new("go");
    go.current_dir(Path::new(env!("CARGO_MANIFEST_DIR")).join("etcd"));
    let status = go.args(["build", "-buildvcs=false", "-o"]).arg(&binary).status();
    ensure!(
        status.context("cannot run go: install it, or pass --etcd-binary")?.success(),
        "cannot build etcd"
    );
    Ok(binary)
}
