//! A cluster of real processes on their disks and behind the network, and the faults in force on it.
//!
//! Everything is done to the replicas from outside: signals, files and packets. Dropping the cluster
//! kills them, then unmounts and deletes their disks.

mod brake;
mod faults;
mod followers;
mod process;
mod replica;
mod restarts;

use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, bail};
use futures::future::join_all;
use tokio::time::{Duration, sleep, timeout};

pub use self::faults::Snapshots;
pub use self::process::Usage;
use self::replica::Replica;
use crate::disk::Disk;
pub use crate::disks::Disks;
use crate::history::ProcessorTime;
use crate::host;
use crate::limits::START_TIME_MAX;
use crate::network::{Network, Port};
use crate::processors::{self, Threads};
use crate::scenario::{Scenario, Site, Strike};
use crate::staffing::Staffing;
use crate::system::{Client, Setting, System};

pub struct Cluster<S> {
    // First, since fields drop in order and no disk may be unmounted under a process.
    replicas: Vec<tokio::sync::Mutex<Replica>>,
    followers: Vec<tokio::sync::Mutex<Replica>>,
    in_force: parking_lot::Mutex<Vec<Strike>>,
    lab_threads: parking_lot::Mutex<Threads>,
    pub system: S,
    pub setting: Arc<Setting>,
}

impl<S: System> Cluster<S> {
    /// Founds a cluster, and returns once it serves at every site. Each replica's output goes to `logs`.
    pub async fn start(
        scenario: Scenario,
        options: &S::Options,
        disks: Option<&Path>,
        logs: &Path,
    ) -> Result<Self> {
        std::fs::create_dir_all(logs).with_context(|| format!("cannot create {}", logs.display()))?;
        host::raise_open_files()?;
        let disks = Disks::create(&scenario, disks)?;
        let network = Network::start(&scenario.network, scenario.seed, Staffing::for_scenario(&scenario))?;
        let setting = Arc::new(Setting { scenario, network, disks });
        let system = S::found(options, setting.clone()).await?;

        let mut replicas = Vec::new();
        for (site, name) in setting.scenario.network.sites.iter().enumerate() {
            let log = logs.join(format!("{name}.log"));
            std::fs::write(&log, "")?;
            let mut replica = Replica::new(log);
            replica.start(&system.command(site), setting.disks.gate(site))?;
            replicas.push(replica.into());
        }
        let mut cluster = Cluster {
            replicas,
            followers: Vec::new(),
            in_force: Default::default(),
            lab_threads: Default::default(),
            system,
            setting,
        };
        let late = || format!("the cluster did not serve within {START_TIME_MAX:?}: see {}", logs.display());
        timeout(START_TIME_MAX, cluster.come_up()).await.with_context(late)??;
        timeout(START_TIME_MAX, cluster.start_followers(logs)).await.with_context(late)??;
        // Faults strike machines that were set up long ago, not ones whose folders are still unsynced.
        let disks = cluster.setting.sites().filter_map(|site| cluster.setting.disks.faulty(site));
        disks.for_each(Disk::sync_all);
        Ok(cluster)
    }

    async fn come_up(&self) -> Result<()> {
        let serving = async {
            join_all(self.setting.sites().map(|site| self.until_current(site))).await;
            self.system.take_places().await
        };
        tokio::select! {
            served = serving => served,
            (site, detail) = self.next_crash() => bail!("{} stopped at once: {detail}", self.setting.name(site)),
        }
    }

    /// Returns once the replica has answered a linearizable read.
    pub async fn until_current(&self, site: Site) {
        loop {
            // A client that finds nobody listening backs off, and would add its own delay to the figure.
            let address = self.setting.network.address(site, Port::Client);
            if tokio::net::TcpStream::connect(address).await.is_ok()
                && self.system.probe(site).is_current().await
            {
                return;
            }
            sleep(Duration::from_millis(20)).await;
        }
    }

    /// Returns once the replica holds the whole retained log.
    pub async fn until_whole(&self, site: Site) {
        while !self.system.is_whole(site).await {
            sleep(Duration::from_millis(100)).await;
        }
    }

    pub async fn copied_bytes(&self, site: Site) -> Option<u64> {
        self.system.copied_bytes(site).await
    }

    /// Waits for a replica to stop when no fault told it to, and says how. It stays down.
    pub async fn next_crash(&self) -> (Site, String) {
        loop {
            for (site, replica) in self.replicas.iter().enumerate() {
                if let Some(detail) = replica.try_lock().ok().and_then(|mut replica| replica.poll_crash()) {
                    return (site, detail);
                }
            }
            if let Some(crash) = self.poll_follower_crash() {
                return crash;
            }
            sleep(Duration::from_millis(50)).await;
        }
    }

    /// The replicas that are neither dead nor paused, nor just being killed or started.
    pub fn running(&self) -> Vec<Site> {
        let is_running =
            |&site: &Site| self.replicas[site].try_lock().is_ok_and(|replica| replica.is_running());
        self.setting.sites().filter(is_running).collect()
    }

    pub async fn has_crashed(&self, site: Site) -> bool {
        self.replicas[site].lock().await.has_crashed()
    }

    /// What the replicas and the lab have used so far.
    pub async fn processor_time(&self) -> ProcessorTime {
        let mut time = ProcessorTime::default();
        for replica in &self.replicas {
            let mut replica = replica.lock().await;
            time.replicas_s.push(replica.usage().cpu_s);
            replica.threads.add_to(&mut time.replica_threads);
        }
        let mut threads = self.lab_threads.lock();
        threads.read(std::process::id());
        threads.add_to(&mut time.lab_threads);
        time.lab_s = processors::process_s(std::process::id()).unwrap_or_default();
        ProcessorTime { withheld_s: processors::withheld_s(host::cores()), ..time }
    }

    /// What each replica has used so far.
    pub async fn usage(&self) -> Vec<Usage> {
        join_all(self.replicas.iter().map(async |replica| replica.lock().await.usage())).await
    }
}
