//! `quorumline follow` and `quorumline proxy`. `docs/followers.md` and `docs/proxy.md` describe them.

use std::net::SocketAddr;
use std::path::PathBuf;

use anyhow::{Context, Result};
use bytesize::ByteSize;
use clap::Args;
use quorumline_follower_node::{self as follower, Data, Options};
use quorumline_host::limits::MEMORY_BYTES_DEFAULT;
use quorumline_setup::Membership;
use quorumline_setup::limits::RETAINED_BYTES_DEFAULT;

use super::serve::{Logging, as_daemon};

#[derive(Args)]
pub struct Arguments {
    /// The folder for its copy, which is made if need be.
    #[arg(long, value_name = "DIR")]
    data: PathBuf,
    /// How much of the log to keep, besides each key's latest entry.
    #[arg(long, value_name = "BYTES", default_value_t = RETAINED_BYTES_DEFAULT)]
    retained_bytes: u64,
    #[command(flatten)]
    common: Common,
}

/// What a proxy takes too.
#[derive(Args)]
pub struct Common {
    /// Where to serve clients.
    #[arg(long, value_name = "IP:PORT")]
    listen: SocketAddr,
    /// Replicas, or other followers, to follow. It uses the quickest, and moves when that fails.
    #[arg(long, value_name = "HOST:PORT,...", value_delimiter = ',', required = true)]
    sources: Vec<String>,
    /// The cluster to follow, as the first line of `quorumline status` names it, or as 16 hex digits. Without this, an
    /// empty follower waits until most of its sources name one cluster.
    #[arg(long, value_name = "ID", value_parser = parse_cluster_id)]
    cluster_id: Option<u64>,
    /// Serve only the keys that begin with this. Repeat it for each [default: the whole log]
    #[arg(long = "prefix", value_name = "PREFIX")]
    prefixes: Vec<String>,
    /// The most memory to use. Each GiB allows 4,096 connections.
    #[arg(long, value_name = "SIZE", default_value_t = ByteSize(MEMORY_BYTES_DEFAULT as u64))]
    memory_limit: ByteSize,
    /// What `quorumline certify NAME --host HOST` wrote.
    #[arg(long, value_name = "DIR", required_unless_present = "open")]
    credentials: Option<PathBuf>,
    /// Follow an open cluster, and serve clients without TLS and with every right.
    #[arg(long, conflicts_with = "credentials")]
    open: bool,
    /// With --open, a name by which HTTP clients may address it, besides its IP address and localhost.
    #[arg(long = "host", value_name = "NAME", conflicts_with = "credentials")]
    hosts: Vec<String>,
    #[command(flatten)]
    logging: Logging,
}

/// A cluster's name ends in a dash and 16 hex digits. Errors and log messages give its ID, which is a hash of that name.
fn parse_cluster_id(text: &str) -> Result<u64> {
    let hex = |digits: &str| u64::from_str_radix(digits, 16).ok().filter(|_| digits.len() == 16);
    let id = match quorumline_transport::Lineage::of(text).founder.rsplit_once('-') {
        Some((_, suffix)) => hex(suffix).map(|_| Membership::id_of_cluster(text)),
        None => hex(text).filter(|id| *id != 0),
    };
    id.context("give the cluster's whole name, such as main-3f09a1c27b5e8d46, or its ID of 16 hex digits")
}

pub fn run(Arguments { data, retained_bytes, common }: Arguments) -> Result<()> {
    common.run(|options| follower::run(options, &Data { dir: data, retained_bytes }))
}

pub fn run_proxy(common: Common) -> Result<()> {
    common.run(follower::run_proxy)
}

impl Common {
    fn run(self, node: impl FnOnce(&Options) -> Result<()>) -> Result<()> {
        let Self {
            listen,
            sources,
            cluster_id,
            prefixes,
            memory_limit,
            credentials,
            open: _,
            hosts,
            logging,
        } = self;
        let memory_limit_bytes = memory_limit.as_u64().try_into()?;
        let options =
            Options { listen, sources, cluster_id, prefixes, memory_limit_bytes, credentials, hosts };
        as_daemon(&logging, || node(&options))
    }
}
