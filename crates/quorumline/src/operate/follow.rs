//! `quorumline follow` and `quorumline proxy`. `docs/followers.md` describes them.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytesize::ByteSize;
use clap::Args;
use quorumline_follower_node::{self as follower, Data, Options};
use quorumline_host::limits::MEMORY_BYTES_DEFAULT;
use quorumline_setup::Membership;
use quorumline_setup::limits::RETAINED_BYTES_DEFAULT;
use serde::{Deserialize, Deserializer, de};

use super::serve::{Logging, as_daemon};

#[derive(Args)]
pub struct Arguments {
    #[command(flatten)]
    copy: CopyFlags,
    #[command(flatten)]
    common: Common,
}

#[derive(Args)]
#[group(conflicts_with = "config")]
struct CopyFlags {
    /// The folder for its copy, which is made if need be.
    #[arg(long, value_name = "DIR", required_unless_present = "config")]
    data: Option<PathBuf>,
    /// How much of the log to keep, besides each key's latest entry [default: 2000000000]
    #[arg(long, value_name = "BYTES")]
    retained_bytes: Option<u64>,
    /// While cut off, answer etcd's linearizable ranges of this prefix from the copy, which may lack acknowledged writes.
    /// Repeat it for each.
    #[arg(long, value_name = "PREFIX", requires = "serve_stale_for")]
    serve_stale: Vec<String>,
    /// Do so only while the copy is no staler than this, such as 24h.
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration, requires = "serve_stale")]
    serve_stale_for: Option<Duration>,
}

/// What a proxy takes too.
#[derive(Args)]
pub struct Common {
    #[command(flatten)]
    flags: Flags,
    /// A file with all the settings, in place of the flags. deploy/edge has examples.
    #[arg(long, value_name = "FILE")]
    config: Option<PathBuf>,
    #[command(flatten)]
    logging: Logging,
}

#[derive(Args)]
#[group(conflicts_with = "config")]
struct Flags {
    /// Where to serve clients.
    #[arg(long, value_name = "IP:PORT", required_unless_present = "config")]
    listen: Option<SocketAddr>,
    /// Replicas, or other followers, to follow. It uses the quickest, and moves when that fails.
    #[arg(long, value_name = "HOST:PORT,...", value_delimiter = ',', required_unless_present = "config")]
    sources: Vec<String>,
    /// The cluster to follow, as the first line of `quorumline status` names it, or as 16 hex digits. Without this, an
    /// empty follower waits until most of its sources name one cluster.
    #[arg(long, value_name = "ID", value_parser = parse_cluster_id)]
    cluster_id: Option<u64>,
    /// Serve only the keys that begin with this. Repeat it for each [default: the whole log]
    #[arg(long = "prefix", value_name = "PREFIX")]
    prefixes: Vec<String>,
    /// The most memory to use. Each GiB allows 4,096 connections [default: 1 GiB]
    #[arg(long, value_name = "SIZE")]
    memory_limit: Option<ByteSize>,
    /// What `quorumline certify NAME --host HOST` wrote.
    #[arg(long, value_name = "DIR", required_unless_present_any = ["open", "config"])]
    credentials: Option<PathBuf>,
    /// Follow an open cluster, and serve clients without TLS and with every right.
    #[arg(long, conflicts_with = "credentials")]
    open: bool,
    /// With --open, a name by which HTTP clients may address it, besides its IP address and localhost.
    #[arg(long = "host", value_name = "NAME", conflicts_with = "credentials")]
    hosts: Vec<String>,
}

/// The flags, as TOML. Serde cannot both flatten a struct and refuse unknown fields.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct File {
    listen: SocketAddr,
    sources: Vec<String>,
    #[serde(default, deserialize_with = "cluster_id")]
    cluster_id: Option<u64>,
    prefixes: Option<Vec<String>>,
    #[serde(default, deserialize_with = "size")]
    memory_limit: Option<ByteSize>,
    credentials: Option<PathBuf>,
    #[serde(default)]
    open: bool,
    #[serde(default)]
    hosts: Vec<String>,
    data: Option<PathBuf>,
    retained_bytes: Option<u64>,
    #[serde(default)]
    serve_stale: Vec<String>,
    #[serde(default, deserialize_with = "duration")]
    serve_stale_for: Option<Duration>,
}

fn cluster_id<'de, D: Deserializer<'de>>(from: D) -> Result<Option<u64>, D::Error> {
    parse_cluster_id(&String::deserialize(from)?).map(Some).map_err(de::Error::custom)
}

fn size<'de, D: Deserializer<'de>>(from: D) -> Result<Option<ByteSize>, D::Error> {
    String::deserialize(from)?.parse().map(Some).map_err(de::Error::custom)
}

fn duration<'de, D: Deserializer<'de>>(from: D) -> Result<Option<Duration>, D::Error> {
    humantime::parse_duration(&String::deserialize(from)?).map(Some).map_err(de::Error::custom)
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

/// Its paths are relative to its own folder, as in a replica's configuration.
fn load(path: &Path, is_proxy: bool) -> Result<(Flags, CopyFlags)> {
    let file: File = toml::from_str(&std::fs::read_to_string(path)?)?;
    let File { listen, sources, cluster_id, prefixes, memory_limit, open, hosts, .. } = file;
    let File { retained_bytes, serve_stale, serve_stale_for, .. } = file;
    let [credentials, data] = [file.credentials, file.data].map(|it| Some(path.parent()?.join(it?)));
    ensure!(credentials.is_some() != open, "give either `credentials`, or `open = true`");
    ensure!(open || hosts.is_empty(), "`hosts` goes only with `open = true`");
    ensure!(prefixes != Some(Vec::new()), "`prefixes` is empty; to keep the whole log, leave it out");
    ensure!(
        serve_stale.is_empty() == serve_stale_for.is_none(),
        "`serve_stale` and `serve_stale_for` go together"
    );
    ensure!(is_proxy || data.is_some(), "a follower needs `data`, the folder for its copy");
    ensure!(
        !is_proxy || data.is_none() && retained_bytes.is_none() && serve_stale.is_empty(),
        "a proxy has no copy, and so no `data`, `retained_bytes` or `serve_stale`"
    );
    let (listen, prefixes) = (Some(listen), prefixes.unwrap_or_default());
    let flags = Flags { listen, sources, cluster_id, prefixes, memory_limit, credentials, open, hosts };
    Ok((flags, CopyFlags { data, retained_bytes, serve_stale, serve_stale_for }))
}

pub fn run(Arguments { copy, common }: Arguments) -> Result<()> {
    common.run(Some(copy))
}

pub fn run_proxy(common: Common) -> Result<()> {
    common.run(None)
}

impl Common {
    /// A proxy has no `copy`.
    fn run(self, copy: Option<CopyFlags>) -> Result<()> {
        as_daemon(&self.logging, || {
            let (flags, copy) = match &self.config {
                None => (self.flags, copy),
                Some(path) => load(path, copy.is_none())
                    .map(|(flags, loaded)| (flags, copy.and(Some(loaded))))
                    .with_context(|| format!("cannot use the configuration {}", path.display()))?,
            };
            let Flags { listen, sources, cluster_id, prefixes, memory_limit, credentials, open: _, hosts } =
                flags;
            let memory_limit_bytes =
                memory_limit.map_or(Ok(MEMORY_BYTES_DEFAULT), |it| it.as_u64().try_into())?;
            let (listen, serve_stale) = (listen.expect("it is required"), None);
            let options = Options {
                listen,
                sources,
                cluster_id,
                prefixes,
                memory_limit_bytes,
                credentials,
                hosts,
                serve_stale,
            };
            let Some(CopyFlags { data, retained_bytes, serve_stale, serve_stale_for }) = copy else {
                return follower::run_proxy(&options);
            };
            let (dir, retained_bytes) =
                (data.expect("it is required"), retained_bytes.unwrap_or(RETAINED_BYTES_DEFAULT));
            let serve_stale = serve_stale_for.map(|age| (serve_stale, age));
            follower::run(&Options { serve_stale, ..options }, &Data { dir, retained_bytes })
        })
    }
}

const _: () = assert!(
    RETAINED_BYTES_DEFAULT == 2_000_000_000 && MEMORY_BYTES_DEFAULT == 1 << 30,
    "the help names them"
);
