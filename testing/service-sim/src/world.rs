//! The nodes, the faults that strike them, and a client's call.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use quorumline_api::{AppendRequest, AppendResponse, Code, Error, RequestId};
use quorumline_disk::SimDisk;
use quorumline_etcd::Methods;
use quorumline_port::{Caller, errors};
use quorumline_service::{Position, Service, expiry};
use quorumline_state::ClusterVersion;
use quorumline_store::{Limits, Store};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::chance::Chance;
use crate::log::Log;
use crate::node::{Host, Node};

const NODES: usize = 3;
const FAULTY_TIME: Duration = Duration::from_secs(40);
/// After the last fault has begun, this is enough for it to end, and for all that it held up to be committed or given up.
const SETTLING_TIME: Duration = Duration::from_secs(30);
const DELAYS_MS: [&[u64]; 4] = [&[2], &[40], &[150], &[10, 10, 10, 100, 100, 1500]];

/// How often each notable thing happened, so that a test can insist that it did.
pub type Tally = BTreeMap<&'static str, u64>;

/// One run of a node's service. Its `shutdown` stands for the crash.
pub struct Process {
    pub service: Arc<Service>,
    pub etcd: Methods,
}

pub struct World {
    log: Arc<watch::Sender<Log>>,
    nodes: Vec<(Arc<Host>, Mutex<Arc<Process>>)>,
    faults_end: Instant,
    pub has_crashes: bool,
    tally: Mutex<Tally>,
}

impl Process {
    fn start(host: &Arc<Host>) -> Arc<Self> {
        let (position, crashed) = (Position::default(), tokio_util::sync::CancellationToken::new());
        let node = Arc::new(Node::start(host.clone(), position.clone(), crashed.clone()));
        let service = Service::new(node.clone(), position);
        node.spawn(service.barriers.clone().run());
        node.spawn(service.subscriptions.clone().run());
        node.spawn(expiry::run(node.clone(), service.barriers.clone()));
        let shutdown = service.shutdown.clone();
        tokio::spawn(async move {
            shutdown.cancelled().await;
            crashed.cancel();
        });
        Arc::new(Self { etcd: quorumline_endpoint::etcd_routes(&service, false, None).0, service })
    }
}

/// Whether a client may try again.
pub fn is_passing(error: &Error) -> bool {
    matches!(error.code(), Code::Busy | Code::Unavailable | Code::OutcomeUnknown)
}

impl World {
    pub fn new(chance: Chance) -> Self {
        let limits = Limits::new(1 << 30);
        let log = Arc::new(watch::Sender::new(Log::new(limits.machine)));
        let node = |_| {
            let disk = Arc::new(SimDisk::new());
            let host = Arc::new(Host {
                log: log.clone(),
                store: Store::found_at(ClusterVersion::NEWEST, disk, limits, 0, Bytes::new())
                    .expect("it works"),
                chance: chance.fork(),
                delays_ms: Mutex::new(chance.pick(&DELAYS_MS)),
                cut_until: Mutex::new(Instant::now()),
                stalled_until: Mutex::new(Instant::now()),
            });
            let process = Process::start(&host);
            (host, Mutex::new(process))
        };
        let (nodes, faults_end) = ((0..NODES).map(node).collect(), Instant::now() + FAULTY_TIME);
        Self { log, nodes, faults_end, has_crashes: chance.one_in(2), tally: Mutex::default() }
    }

    pub fn log(&self) -> watch::Ref<'_, Log> {
        self.log.borrow()
    }

    pub fn note(&self, what: &'static str) {
        *self.tally.lock().entry(what).or_default() += 1;
    }

    pub fn into_tally(self) -> Tally {
        self.tally.into_inner()
    }

    pub fn has_faults(&self) -> bool {
        Instant::now() < self.faults_end
    }

    pub fn is_settled(&self) -> bool {
        Instant::now() >= self.faults_end + SETTLING_TIME
    }

    pub async fn settled(&self) {
        sleep_until(self.faults_end + SETTLING_TIME).await;
    }

    pub async fn run_faults(&self, chance: Chance) {
        let gap_ms = chance.pick(&[1000, 4000, 10_000]);
        while self.has_faults() {
            let (host, process) = &self.nodes[chance.below(NODES)];
            let until = Instant::now() + chance.up_to(&[300, 2000, 2000, 15_000]);
            match chance.below(8) {
                0 | 1 => *host.cut_until.lock() = until,
                2 => self.nodes.iter().for_each(|(host, _)| *host.cut_until.lock() = until),
                3 => *host.stalled_until.lock() = until,
                4..7 if self.has_crashes => {
                    process.lock().service.shutdown.cancel();
                    sleep(chance.up_to(&[10, 1000])).await;
                    *process.lock() = Process::start(host);
                }
                _ => *host.delays_ms.lock() = chance.pick(&DELAYS_MS),
            }
            sleep(chance.up_to(&[gap_ms])).await;
        }
        self.nodes.iter().for_each(|(host, _)| *host.delays_ms.lock() = DELAYS_MS[1]);
    }

    /// Calls some node, and gives up after a while. If `may_linger`, the node may not notice that, and go on with the call.
    pub async fn call<T: Send + 'static, F: Future<Output = Result<T, Error>> + Send + 'static>(
        &self,
        chance: &Chance,
        may_linger: bool,
        call: impl FnOnce(Arc<Process>, Caller) -> F,
    ) -> Result<T, Error> {
        sleep(chance.up_to(&[5])).await;
        let process = self.nodes[chance.below(NODES)].1.lock().clone();
        let crashed = process.service.shutdown.clone();
        let mut task = tokio::spawn(crashed.run_until_cancelled_owned(call(process, Caller::alone())));
        match timeout(chance.up_to(&[200, 2000, 2000, 20_000]), &mut task).await {
            Ok(ended) => ended
                .expect("the service does not panic")
                .unwrap_or_else(|| Err(errors::outcome_unknown("down"))),
            Err(_) => {
                if !may_linger || chance.one_in(2) {
                    task.abort();
                }
                Err(errors::outcome_unknown("too slow"))
            }
        }
    }

    pub async fn append(&self, chance: &Chance, append: AppendRequest) -> Result<AppendResponse, Error> {
        self.call(chance, true, async |node, caller| node.service.appends.append(&caller, append).await).await
    }

    /// The first request ID of a new client.
    pub fn new_id(&self, chance: &Chance) -> RequestId {
        RequestId { client: chance.number(), born: self.log().position(), sequence: 1 }
    }
}
