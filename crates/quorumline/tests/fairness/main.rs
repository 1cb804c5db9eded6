//! One caller attacks the client port of a replica, and then of a follower. Meanwhile an honest service's calls
//! must succeed at the first attempt, root and `/livez` must get in, and memory must stay under 1 GiB.
//!
//! Nothing here asserts how long a call takes. To see that, run the measurement:
//!
//!     cargo test --release --test fairness -- --ignored --nocapture

#[path = "../harness/mod.rs"]
mod harness;
#[allow(dead_code)]
#[path = "../followers/process.rs"]
mod process;

mod attacks;
mod forwarding;
mod handshakes;
mod latency;
mod memory;
mod subscribers;
mod watchers;

use std::time::{Duration, Instant};

use nix::sys::resource::{Resource, getrlimit, setrlimit};
use quorumline_api::cluster_client::ClusterClient;
use quorumline_api::log_client::LogClient;
use quorumline_api::*;
use quorumline_client::{Append, Client, Config, Credentials};
use tokio::sync::{Mutex, MutexGuard};
use tonic::transport::Channel;

use self::attacks::Attack;
use self::harness::{Cluster, PATIENCE, quorumline, succeed};
use self::process::Follower;

/// A replica and its follower. The service `nobody` has no rights, and `greedy` has 5,000 keys.
struct Site {
    /// It goes first, since its log is in the cluster's folder.
    follower: Follower,
    cluster: Cluster,
    /// All attacks at once would need more sockets than a process may have.
    _alone: MutexGuard<'static, ()>,
}

impl Site {
    async fn start() -> Self {
        Self::of(Cluster::found(1, &["init"])).await
    }

    /// Starts the cluster, whose first replica is the site's.
    async fn of(cluster: Cluster) -> Self {
        static ALONE: Mutex<()> = Mutex::const_new(());
        let _alone = ALONE.lock().await;
        let (_, files_max) = getrlimit(Resource::RLIMIT_NOFILE).unwrap();
        setrlimit(Resource::RLIMIT_NOFILE, files_max, files_max).unwrap();

        let cluster = cluster.started().await;
        for service in ["honest", "greedy", "nobody"] {
            let mut certify = quorumline(["certify", service, "--cluster"]);
            succeed(certify.arg(cluster.dir()).arg("--out").arg(cluster.dir().join(service)));
        }
        let (root, rights) = (cluster.client(), Append::new().put(".rights/edge", "forward"));
        let rights = rights.put(".rights/honest", "write honest/").put(".rights/greedy", "write greedy/");
        root.append(rights).await.unwrap();
        for batch in 0..5 {
            let keys = (0..1000).map(|index| format!("greedy/{batch}{index}"));
            root.append(keys.fold(Append::new(), |append, key| append.put(key, "v"))).await.unwrap();
        }
        let follower = Follower::start(&cluster, "edge", &cluster.addresses()[..1], &[]);
        follower.client().get("k", quorumline_client::Consistency::Linearizable).await.unwrap();
        Self { cluster, follower, _alone }
    }

    /// The name, address and process ID of each.
    fn ports(&self) -> [(&'static str, &str, u32); 2] {
        [
            ("replica", self.cluster.address(0), self.cluster.process_id(0)),
            ("follower", &self.follower.address, self.follower.process_id()),
        ]
    }

    /// A bare connection, on which no call is retried.
    async fn connect(&self, service: &str, address: &str) -> Channel {
        let credentials = Some(Credentials::load(self.cluster.dir().join(service)).unwrap());
        let config = Config { credentials, addresses: vec![address.into()], ..self.cluster.client_config() };
        Client::new(config).unwrap().channel().await.unwrap()
    }

    /// The status of one request on a new connection.
    async fn curl(&self, address: &str, path: &str, as_root: bool) -> String {
        let mut curl = tokio::process::Command::new("curl");
        curl.current_dir(self.cluster.dir().join("root")).arg(format!("https://{address}{path}"));
        curl.args(["--silent", "--noproxy", "*", "--cacert", "authority.pem", "--max-time", "100"]);
        curl.args(["--output", "/dev/null", "--write-out", "%{http_code}"]);
        if as_root {
            curl.args(["--cert", "service.pem", "--key", "service.key"]);
        }
        String::from_utf8(curl.output().await.unwrap().stdout).unwrap()
    }
}

fn put(key: &str, bytes: usize) -> AppendRequest {
    let write = Write { key: key.into(), value: vec![7; bytes].into(), ..Write::default() };
    AppendRequest { writes: vec![write], ..AppendRequest::default() }
}

fn get(stale: bool) -> GetRequest {
    GetRequest {
        key: "honest/k".into(),
        consistency: Some(Consistency { stale, min_position: 0 }),
        with_epochs: false,
        ..Default::default()
    }
}

fn peak_mib(process_id: u32) -> usize {
    let status = std::fs::read_to_string(format!("/proc/{process_id}/status")).unwrap();
    let peak = status.lines().find_map(|line| line.strip_prefix("VmHWM:")?.strip_suffix("kB")).unwrap();
    peak.trim().parse::<usize>().unwrap() >> 10
}

async fn withstand(attack: Attack, put_bytes: usize) {
    let site = Site::start().await;
    for (name, address, process_id) in site.ports() {
        let mut honest = LogClient::new(site.connect("honest", address).await);
        let _attack = attack.start(site.cluster.dir(), address).await;
        let rounds = async {
            for _ in 0..20 {
                honest.append(put("honest/k", put_bytes)).await.expect(name);
                for stale in [true, false] {
                    assert!(honest.get(get(stale)).await.expect(name).get_ref().entry.is_some());
                }
                assert_eq!(site.curl(address, "/livez", false).await, "200", "/livez at the {name}");
                assert_eq!(site.curl(address, "/v1/log?limit=1", true).await, "200", "root at the {name}");
                assert!(peak_mib(process_id) < 1024, "the {name} took {} MiB", peak_mib(process_id));
            }
        };
        tokio::time::timeout(PATIENCE, rounds).await.unwrap_or_else(|_| panic!("the {name} does not answer"));
    }
}

#[tokio::test]
async fn requests_that_no_handler_reads_hold_bounded_memory() {
    withstand(Attack::UnreadReflection, 500_000).await;
}

#[tokio::test]
async fn many_small_connections_cannot_push_out_a_larger_honest_one() {
    withstand(Attack::IdleStreams, 500_000).await;
}

#[tokio::test]
async fn a_service_that_takes_every_connection_locks_nobody_out() {
    withstand(Attack::BusyConnections, 500_000).await;
}

#[tokio::test]
async fn reads_that_wait_for_ever_leave_room_for_the_reads_of_others() {
    withstand(Attack::UnreachablePositions, 500_000).await;
}

#[tokio::test]
async fn a_flood_of_listings_leaves_the_store_to_others_too() {
    withstand(Attack::PipelinedListings, 500_000).await;
}

#[tokio::test]
async fn a_flood_of_appends_leaves_room_for_others_at_a_follower_too() {
    withstand(Attack::ManyAppends, 50_000).await;
}

/// Each barrier is a message that every replica must answer.
#[tokio::test]
async fn a_caller_without_the_right_cannot_keep_the_cluster_busy_with_barriers() {
    let site = Site::start().await;
    let channel = site.connect("nobody", site.cluster.address(0)).await;
    let barriers = async || site.cluster.status(0).await.unwrap().waits;
    // The follower asks for barriers of its own.
    site.follower.signal(nix::sys::signal::Signal::SIGSTOP);
    let (began, before) = (Instant::now(), barriers().await);
    let ask = async |caller: usize| {
        let (mut cluster, mut log) = (ClusterClient::new(channel.clone()), LogClient::new(channel.clone()));
        tokio::time::sleep(Duration::from_millis(7 * caller as u64)).await;
        let refusals = [
            cluster.members(MembersRequest {}).await.err(),
            cluster.backup(BackupRequest::default()).await.err(),
            log.get(get(false)).await.err(),
            log.subscribe(SubscribeRequest::default()).await.err(),
        ];
        assert_eq!(
            refusals.map(|status| status.map(|status| Error::from(status).code())),
            [Some(Code::Denied); 4]
        );
    };
    futures::future::join_all((0..100).map(ask)).await;
    let (count, seconds) = (barriers().await - before, began.elapsed().as_secs_f64());
    assert!(count as f64 <= 5.0 + 10.0 * seconds, "{count} barriers in {seconds} s");
}
