//! The replica and follower under attack, and the calls of the honest service.

use nix::sys::resource::{Resource, getrlimit, setrlimit};
use quorumline_api::*;
use quorumline_client::{Append, Client, Config, Credentials};
use tokio::sync::{Mutex, MutexGuard};
use tonic::transport::Channel;

use crate::harness::{Cluster, quorumline, succeed};
use crate::process::Follower;

/// A replica and its follower. The service `nobody` has no rights, and `greedy` has 5,000 keys.
pub struct Site {
    /// It goes first, since its log is in the cluster's folder.
    pub follower: Follower,
    pub cluster: Cluster,
    /// All attacks at once would need more sockets than a process may have.
    _alone: MutexGuard<'static, ()>,
}

impl Site {
    pub async fn start() -> Self {
        Self::of(Cluster::found(1, &["init"])).await
    }

    /// Starts the cluster, whose first replica is the site's.
    pub async fn of(cluster: Cluster) -> Self {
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
    pub fn ports(&self) -> [(&'static str, &str, u32); 2] {
        [
            ("replica", self.cluster.address(0), self.cluster.process_id(0)),
            ("follower", &self.follower.address, self.follower.process_id()),
        ]
    }

    /// A bare connection, on which no call is retried.
    pub async fn connect(&self, service: &str, address: &str) -> Channel {
        let credentials = Some(Credentials::load(self.cluster.dir().join(service)).unwrap());
        let config = Config { credentials, addresses: vec![address.into()], ..self.cluster.client_config() };
        Client::new(config).unwrap().channel().await.unwrap()
    }

    /// The status of one request on a new connection.
    pub async fn curl(&self, address: &str, path: &str, as_root: bool) -> String {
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

pub fn put(key: &str, bytes: usize) -> AppendRequest {
    let write = Write { key: key.into(), value: vec![7; bytes].into(), ..Write::default() };
    AppendRequest { writes: vec![write], ..AppendRequest::default() }
}

pub fn get(stale: bool) -> GetRequest {
    GetRequest {
        key: "honest/k".into(),
        consistency: Some(Consistency { stale, min_position: 0 }),
        with_epochs: false,
        ..Default::default()
    }
}

pub fn peak_mib(process_id: u32) -> usize {
    let status = std::fs::read_to_string(format!("/proc/{process_id}/status")).unwrap();
    let peak = status.lines().find_map(|line| line.strip_prefix("VmHWM:")?.strip_suffix("kB")).unwrap();
    peak.trim().parse::<usize>().unwrap() >> 10
}
