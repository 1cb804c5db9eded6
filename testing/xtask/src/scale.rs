//! Runs one test of `crates/quorumline/tests/scale` at a chosen size.

use std::path::PathBuf;
use std::process::Stdio;

use anyhow::{Result, ensure};
use clap::{Args, ValueEnum};

use crate::commands::cargo;

#[derive(Args)]
pub struct Arguments {
    kind: Kind,
    /// How many [default: the size that Quorumline is built for]
    #[arg(value_parser = clap::value_parser!(u32).range(2..))]
    size: Option<u32>,
    /// For `keys`: the most to write in a second [default: as many as the replicas take]
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..))]
    rate: Option<u32>,
    /// For `keys`: the size of each value
    #[arg(long, default_value_t = 64, value_parser = clap::value_parser!(u32).range(16..=4000))]
    value_bytes: u32,
    /// For `writers`, `leases` and `expiries`: puts the links of `scenarios/weather.toml` between the replicas
    #[arg(long, conflicts_with = "replicas")]
    across_regions: bool,
    /// For `writers` and `followers`: the client addresses of replicas that run elsewhere, joined by commas
    #[arg(long, requires = "cluster")]
    replicas: Option<String>,
    /// The folder that `quorumline init` wrote for those
    #[arg(long, requires = "replicas")]
    cluster: Option<PathBuf>,
}

#[derive(Clone, Copy, ValueEnum)]
enum Kind {
    /// 100 million small keys, which need 70 GB of disk
    Keys,
    /// 10 million keys, all but a thousand of which are deleted
    Deleted,
    /// 3,600 seconds of nothing but keep-alives, with a replica down
    Quiet,
    /// 400 waiters for one lock
    Locks,
    /// 130,000 leases, each renewed every 10 s
    Leases,
    /// 130,000 leases that run out together
    Expiries,
    /// 100,000 writers, each of which appends every 40 s, and which in the end reconnect at once
    Writers,
    /// Retries after 9 million appends, which is a minute at 150,000 a second
    Retries,
    /// 20,000 watchers at one replica
    Watchers,
    /// 1,000 followers in two tiers, with 100 watchers each
    Followers,
}

impl Kind {
    fn full_size(self) -> u32 {
        match self {
            Kind::Keys => 100_000_000,
            Kind::Deleted => 10_000_000,
            Kind::Quiet => 3600,
            Kind::Locks => 400,
            Kind::Leases | Kind::Expiries => 130_000,
            Kind::Writers => 100_000,
            Kind::Retries => 9_000_000,
            Kind::Watchers => 20_000,
            Kind::Followers => 1000,
        }
    }
}

pub fn measure(arguments: Arguments) -> Result<()> {
    let Arguments { kind, size, rate, value_bytes, across_regions, replicas, cluster } = arguments;
    ensure!(
        !across_regions || matches!(kind, Kind::Writers | Kind::Leases | Kind::Expiries),
        "`--across-regions` is for `writers`, `leases` and `expiries`"
    );
    if let Some(count) = replicas.as_ref().map(|replicas| replicas.split(',').count()) {
        let is_usable = matches!((kind, count), (Kind::Followers, 3..) | (Kind::Writers, 7));
        ensure!(
            is_usable,
            "`--replicas` takes seven addresses for `writers`, or at least three for `followers`"
        );
    }
    let cluster = cluster.map(std::path::absolute).transpose()?;
    let name = kind.to_possible_value().expect("no kind is hidden");
    let output = cargo("test --profile sim --package quorumline --test scale -- --nocapture --quiet")
        .arg(format!("{}::", name.get_name()))
        .env("QUORUMLINE_SIZE", size.unwrap_or(kind.full_size()).to_string())
        .env("QUORUMLINE_VALUE_BYTES", value_bytes.to_string())
        .envs(rate.map(|rate| ("QUORUMLINE_KEYS_PER_SECOND", rate.to_string())))
        .envs(across_regions.then_some(("QUORUMLINE_SCALE_REGIONS", "1")))
        .envs(replicas.map(|replicas| ("QUORUMLINE_SCALE_REPLICAS", replicas)))
        .envs(cluster.map(|cluster| ("QUORUMLINE_SCALE_FOLDER", cluster)))
        .stderr(Stdio::inherit())
        .output()?;
    // Without the test runner's own lines, so that the figures come last.
    let is_figures = |line: &&str| line.starts_with(|first: char| first.is_ascii_digit());
    String::from_utf8_lossy(&output.stdout).lines().filter(is_figures).for_each(|line| println!("{line}"));
    ensure!(output.status.success(), "the test failed");
    Ok(())
}
