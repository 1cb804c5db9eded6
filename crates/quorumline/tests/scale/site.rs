//! A cluster with two services: `crowd` makes the load, and `other` appends beside it and times that.

use std::hash::{BuildHasher, RandomState};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, LazyLock, Mutex};
use std::time::{Duration, Instant};

use nix::sys::resource::{Resource, getrlimit, setrlimit};
use quorumline_client::{Append, Client, Config, Credentials};
use quorumline_lab::network::Network;
use tokio::time::sleep;

use crate::harness::{Cluster, eventually, quorumline, succeed};
use crate::process::Follower;

const SIZE: &str = "QUORUMLINE_SIZE";
/// These are set if the replicas run on other machines: the folder that `init` wrote, and their addresses.
const FOLDER: &str = "QUORUMLINE_SCALE_FOLDER";
const REPLICAS: &str = "QUORUMLINE_SCALE_REPLICAS";
/// If this is set, the replicas are in [different regions](crate::regions).
const REGIONS: &str = "QUORUMLINE_SCALE_REGIONS";
/// Between the other service's appends. It does not wait for their answers, so a stall counts for as long as it lasts.
const APPEND_INTERVAL: Duration = Duration::from_millis(5);

/// The size that `cargo xtask scale` was given, or the one for a test.
pub fn size(in_tests: usize) -> usize {
    setting(SIZE, in_tests)
}

pub fn setting(variable: &str, default: usize) -> usize {
    std::env::var(variable).map_or(default, |it| it.parse().expect("a number"))
}

/// For how long to measure each phase.
pub fn phase_time() -> Duration {
    Duration::from_secs(if std::env::var(SIZE).is_ok() { 10 } else { 1 })
}

/// Begins the crowd's keys. Several machines may play against one cluster, so each has its own.
pub static OWN_PREFIX: LazyLock<String> = LazyLock::new(|| match std::env::var(REPLICAS) {
    Ok(_) => format!("crowd/{:08x}/", RandomState::new().hash_one(()) as u32),
    Err(_) => "crowd/".into(),
});

pub struct Site {
    /// It goes first, so that its appends are answered.
    other: Other,
    pub cluster: Cluster,
    _network: Option<Network>,
}

struct Other {
    waits: Arc<Mutex<Vec<Duration>>>,
    is_over: Arc<AtomicBool>,
    /// The p99 of each phase so far, in words.
    phases: Mutex<Vec<String>>,
}

impl Site {
    pub async fn start(replicas: usize) -> Self {
        Self::of(Cluster::found(replicas, &["init"])).await
    }

    pub async fn of(cluster: Cluster) -> Self {
        Self::placed(cluster, std::env::var(REGIONS).is_ok()).await
    }

    pub async fn placed(cluster: Cluster, is_across_regions: bool) -> Self {
        let (_, files_max) = getrlimit(Resource::RLIMIT_NOFILE).unwrap();
        setrlimit(Resource::RLIMIT_NOFILE, files_max, files_max).unwrap();
        let network = is_across_regions.then(|| crate::regions::spread(&cluster));
        let cluster = match std::env::var(FOLDER).ok().zip(std::env::var(REPLICAS).ok()) {
            Some((folder, replicas)) => {
                Cluster::elsewhere(folder.as_ref(), &Vec::from_iter(replicas.split(',')))
            }
            None if is_across_regions => cluster.started().await,
            None => cluster.with_peer_ports().started().await,
        };
        let mut rights = Append::new().put(".quotas/services/crowd", "leased_keys 1000000");
        for service in ["crowd", "other"] {
            let mut certify = quorumline(["certify", service, "--cluster"]);
            succeed(certify.arg(cluster.dir()).arg("--out").arg(cluster.dir().join(service)));
            rights = rights.put(format!(".rights/{service}"), format!("write {service}/"));
        }
        cluster.client().append(rights).await.unwrap();
        let mut other = config(&cluster, "other");
        if is_across_regions {
            // It stays in one region.
            other.addresses.drain(..cluster.size() - 1);
        }
        let site = Self { other: Other::start(other), cluster, _network: network };
        eventually("the other service appends", async || site.other.waits.lock().unwrap().pop()).await;
        site.phase("alone", sleep(phase_time())).await;
        site
    }

    /// If it runs on another machine, this waits for the operator to do it.
    pub async fn kill_first_replica(&mut self) {
        if self.cluster.running().next().is_some() {
            return self.cluster.kill(&[0]);
        }
        let address = self.cluster.address(0);
        eprintln!("now kill the replica at {address}");
        eventually("it is killed", async || tokio::net::TcpStream::connect(address).await.err()).await;
    }

    pub fn config(&self) -> Config {
        config(&self.cluster, "crowd")
    }

    pub fn client(&self) -> Client {
        Client::new(self.config()).unwrap()
    }

    /// Followers of these prefixes, each with its own sources, once all serve. They are one service, named `tier`.
    pub async fn followers(
        &self,
        tier: &str,
        each: impl Iterator<Item = (Vec<String>, String)>,
    ) -> Vec<Follower> {
        self.cluster.client().append(Append::new().put(format!(".rights/{tier}"), "forward")).await.unwrap();
        let first = Follower::plan(&self.cluster, tier, &[], &[]);
        let followers = Vec::from_iter(each.enumerate().map(|(number, (sources, prefix))| {
            let mut follower = first.sibling(&format!("{tier}-{number}"), &sources);
            follower.arguments.extend([format!("--prefix={prefix}"), "--memory-limit=4GiB".into()]);
            follower.spawn();
            follower
        }));
        let until_ready = async |follower: &Follower| follower.client().ready().await.unwrap();
        futures::future::join_all(followers.iter().map(until_ready)).await;
        followers
    }

    /// Notes the other service's p99 while `work` runs.
    pub async fn phase<T>(&self, name: &str, work: impl Future<Output = T>) -> T {
        let take = || std::mem::take(&mut *self.other.waits.lock().unwrap());
        take();
        let result = work.await;
        let waits =
            eventually("the other service is answered", async || Some(take()).filter(|it| !it.is_empty()))
                .await;
        let [p99, longest] = quantiles(waits, [0.99, 1.0]);
        self.other.phases.lock().unwrap().push(format!("{p99:.1?} ({longest:.0?}) {name}"));
        result
    }

    pub fn report(&self, figures: &str) {
        println!(
            "{figures}. Another service's p99 (and longest): {}",
            self.other.phases.lock().unwrap().join(", ")
        );
    }
}

fn config(cluster: &Cluster, service: &str) -> Config {
    Config {
        credentials: Some(Credentials::load(cluster.dir().join(service)).unwrap()),
        ..cluster.client_config()
    }
}

impl Other {
    /// It has a thread of its own, so that it does not wait behind the crowd's tasks.
    fn start(config: Config) -> Self {
        let other = Self { waits: Arc::default(), is_over: Arc::default(), phases: Mutex::default() };
        let (waits, is_over) = (other.waits.clone(), other.is_over.clone());
        let append = async move {
            let (client, mut open) = (Client::new(config).unwrap(), tokio::task::JoinSet::new());
            while !is_over.load(Relaxed) {
                let (client, waits, began) = (client.clone(), waits.clone(), Instant::now());
                open.spawn(async move {
                    client.append(Append::new().put("other/key", "")).await.unwrap();
                    waits.lock().unwrap().push(began.elapsed());
                });
                // A failure ends this thread, and the next phase then fails for lack of answers.
                std::iter::from_fn(|| open.try_join_next()).for_each(Result::unwrap);
                sleep(APPEND_INTERVAL).await;
            }
        };
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        std::thread::spawn(move || runtime.block_on(append));
        other
    }
}

impl Drop for Other {
    fn drop(&mut self) {
        self.is_over.store(true, Relaxed);
    }
}

pub fn quantiles<const N: usize>(mut times: Vec<Duration>, shares: [f64; N]) -> [Duration; N] {
    let last = (times.len() - 1) as f64;
    shares.map(|share| *times.select_nth_unstable((last * share) as usize).1)
}

/// What a process has used so far.
#[derive(Clone, Copy)]
pub struct Usage {
    pub processor: Duration,
    pub peak_mib: u64,
    /// Now, and without the program's file, which all processes share.
    pub own_mib: u64,
    threads: u64,
    /// Of the threads that still exist.
    wakeups: u64,
}

impl Usage {
    pub fn of(process: u32) -> Self {
        let folder = std::path::PathBuf::from(format!("/proc/{process}"));
        let read = |file| std::fs::read_to_string(file).unwrap_or_default();
        let (stat, status) = (read(folder.join("stat")), read(folder.join("status")));
        let ticks: u64 = stat.split(' ').skip(13).take(2).map(|it| it.parse::<u64>().unwrap()).sum();
        let threads = std::fs::read_dir(folder.join("task")).unwrap().flatten();
        Self {
            processor: Duration::from_millis(10 * ticks),
            peak_mib: field(&status, "VmHWM:") >> 10,
            own_mib: field(&status, "RssAnon:") >> 10,
            threads: field(&status, "Threads:"),
            wakeups: threads
                .map(|it| field(&read(it.path().join("status")), "voluntary_ctxt_switches:"))
                .sum(),
        }
    }

    pub fn describe(self, before: Self, elapsed: Duration) -> String {
        let (Self { own_mib, threads, .. }, wakeups) =
            (self, self.wakeups.saturating_sub(before.wakeups) / elapsed.as_secs());
        let cores = (self.processor - before.processor).div_duration_f64(elapsed);
        format!("{cores:.3} cores, {own_mib} MiB, {threads} threads and {wakeups} wake-ups a second")
    }
}

fn field(status: &str, name: &str) -> u64 {
    status.split_whitespace().skip_while(|word| *word != name).nth(1).map_or(0, |it| it.parse().unwrap())
}
