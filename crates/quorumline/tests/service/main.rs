//! The client port of real replicas, called without the client library wherever that would hide
//! what the replica itself says.

#[path = "../harness/mod.rs"]
mod harness;
#[allow(dead_code)]
#[path = "../followers/process.rs"]
mod process;
#[macro_use]
#[path = "../followers/proxied.rs"]
mod proxied;

mod abuse;
mod access;
mod appends;
mod discovery;
mod errors;
mod events;
mod granted;
mod http;
mod keep_alives;
mod leases;
mod own_store;
mod pacing;
mod packs;
mod preconditions;
mod reads;
mod transactions;
mod uploads;
mod watches;

again_at_proxies!(reads = "reads.rs", watches = "watches.rs");

use bytes::Bytes;
use quorumline_api::log_client::LogClient;
use quorumline_api::*;
use tonic::transport::Channel;

use self::harness::{Cluster, eventually};

const MIB: usize = 1 << 20;

type Log = LogClient<Channel>;

async fn connect(cluster: &Cluster, index: usize) -> Log {
    LogClient::new(cluster.client_of(index).channel().await.unwrap())
}

fn put(key: &str, value: impl Into<Bytes>) -> AppendRequest {
    let write = Write { key: key.into(), value: value.into(), ..Write::default() };
    AppendRequest { writes: vec![write], ..AppendRequest::default() }
}

fn numbered(sequence: u64, append: AppendRequest) -> AppendRequest {
    AppendRequest { id: Some(RequestId { client: 1, born: 0, sequence }), ..append }
}

/// Tries again only if it was refused after a full second in the queue, as anyone may be on a machine that stalls.
async fn append(log: &Log, append: AppendRequest) -> Result<u64, Code> {
    loop {
        let sent = std::time::Instant::now();
        match answer(log.clone().append(append.clone()).await) {
            Err(Code::Busy) if sent.elapsed().as_secs() >= 1 => {}
            result => return result.map(|response| response.position),
        }
    }
}

async fn get(log: &Log, key: &str) -> Result<Option<Entry>, Code> {
    answer(
        log.clone()
            .get(GetRequest { key: key.into(), consistency: None, with_epochs: false, ..Default::default() })
            .await,
    )
    .map(|found| found.entry)
}

fn answer<T>(response: Result<tonic::Response<T>, tonic::Status>) -> Result<T, Code> {
    response.map(tonic::Response::into_inner).map_err(|status| Error::from(status).code())
}

/// Makes one request with curl. Returns the HTTP status, 0 if there was none, and the body.
fn curl(url: &str, arguments: &[&str]) -> (u16, String) {
    let mut command = std::process::Command::new("curl");
    command.args(["--silent", "--noproxy", "*", "--write-out", "\n%{http_code}", url]).args(arguments);
    let output = String::from_utf8(command.output().expect("curl is installed").stdout).unwrap();
    let (body, status) = output.rsplit_once('\n').unwrap();
    (status.parse().unwrap(), body.into())
}
