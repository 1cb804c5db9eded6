//! `quorumline quota`. A quota is the value of a key, so setting one is an append. Each is conditional on the key's last write, so
//! that a command which has timed out cannot undo a later one.

use std::io::{self, Write};
use std::time::Duration;

use anyhow::{Context, Result};
use bytesize::ByteSize;
use clap::{Args, Subcommand};
use quorumline_api::cluster_client::ClusterClient;
use quorumline_api::{Amounts, QuotasRequest, QuotasResponse};
use quorumline_client::{Append, Consistency};
use quorumline_setup::parse_duration;
use quorumline_state::{
    AutoCompaction, COMPACTION_KEY, Quota, REQUEST_IDS_KEY, RequestIdLimits, Resource, Scope, ServiceName,
};

use super::remote::{Remotes, explain};
use super::table::print_table;
use crate::client::{Target, after_write, of_read, overwrite};
use crate::text;

#[derive(Args)]
pub struct Arguments {
    #[command(subcommand)]
    action: Action,
    #[command(flatten)]
    target: Target,
}

#[derive(Subcommand)]
enum Action {
    /// Print what the cluster and each service hold, and their limits
    Show {
        /// Print one JSON object
        #[arg(long)]
        json: bool,
    },
    /// Change some of a quota's limits, and print the position from which they hold
    Set {
        #[command(flatten)]
        whose: Whose,
        #[command(flatten)]
        limits: Limits,
    },
    /// Put all of a quota's limits back to their defaults
    Reset(Whose),
    /// Compact the oldest history of etcd's API when its quota is nearly full, as new clusters do by default
    Compaction {
        /// Never compact, so that history lasts until a client does
        #[arg(long, conflicts_with_all = ["spare", "age"])]
        off: bool,
        /// Never compact this much of the latest history
        #[arg(long, value_name = "DURATION", value_parser = parse_duration, default_value = "5min")]
        spare: Duration,
        /// Also compact all history that is older than this, such as 24h
        #[arg(long, value_name = "DURATION", value_parser = parse_duration)]
        age: Option<Duration>,
    },
    /// Set how many request IDs the cluster remembers, and so for how long it recognises a retry
    ///
    /// Each replica needs up to 40 bytes of memory for an outcome and 500 for a client. Raise `memory.limit_bytes` by that first.
    RequestIds {
        /// For a minute, give 80 times the appends in a second
        #[arg(long, value_name = "COUNT", default_value_t = RequestIdLimits::default().outcomes)]
        outcomes: usize,
        /// For a minute, give half as many again as write in a minute
        #[arg(long, value_name = "COUNT", default_value_t = RequestIdLimits::default().clients)]
        clients: usize,
    },
}

#[derive(Args)]
#[group(required = true, multiple = false)]
struct Whose {
    /// The service whose quota this is
    #[arg(value_parser = |name: &str| ServiceName::parse(name.as_bytes()).ok_or(ServiceName::RULE))]
    service: Option<ServiceName>,
    /// The quota of all services together
    #[arg(long)]
    cluster: bool,
    /// The quota of each service that has none of its own, except root
    #[arg(long)]
    default: bool,
}

#[derive(Args)]
#[group(required = true)]
struct Limits {
    /// The size of the keys that exist and of their values, such as 500MB or 2GiB
    #[arg(long, value_name = "SIZE")]
    live_bytes: Option<ByteSize>,
    /// How many keys may be leases, or be tied to one
    #[arg(long, value_name = "COUNT")]
    leased_keys: Option<u64>,
    /// How many services an admin of a prefix may give rights to
    #[arg(long, value_name = "COUNT")]
    services: Option<u64>,
    /// The old values that etcd's API keeps until they are compacted. With 0, none are kept for it
    #[arg(long, value_name = "SIZE", conflicts_with_all = ["service", "default"])]
    uncompacted_bytes: Option<ByteSize>,
}

impl Whose {
    fn key(self) -> String {
        let other = if self.cluster { Scope::Cluster } else { Scope::Default };
        self.service.map_or(other, Scope::Service).key()
    }
}

pub async fn run(Arguments { action, target }: Arguments) -> Result<()> {
    let position = match action {
        Action::Show { json } => {
            let show_quotas = async |mut cluster: ClusterClient<_>| cluster.quotas(QuotasRequest {}).await;
            let quotas = Remotes::serving(&target).await?.ask(show_quotas).await?.map_err(explain)?;
            return of_read(match json {
                true => writeln!(io::stdout(), "{}", text::json(&quotas)?).map_err(Into::into),
                false => show(&quotas),
            });
        }
        Action::Set { whose, limits } => set(&whose.key(), &limits, &target).await?,
        Action::RequestIds { outcomes, clients } => {
            let text = RequestIdLimits { outcomes, clients }.to_string();
            replace(REQUEST_IDS_KEY, Some(text), &target).await?
        }
        Action::Compaction { off, spare, age } => {
            let setting = if off { AutoCompaction::Off } else { AutoCompaction::On { spare, age } };
            replace(COMPACTION_KEY, Some(setting.to_string()), &target).await?
        }
        Action::Reset(whose) => replace(&whose.key(), None, &target).await?,
    };
    after_write(position, writeln!(io::stdout(), "{position}"))
}

async fn replace(key: &str, value: Option<String>, target: &Target) -> Result<u64> {
    Ok(overwrite(&target.connect().await?, key, value).await?.0)
}

/// Keeps the limits that are not named. It fails if another command writes the quota first, which may have been meant to call it off.
async fn set(key: &str, limits: &Limits, target: &Target) -> Result<u64> {
    let client = target.connect().await?;
    let bytes = |size: Option<ByteSize>| size.map(|size| size.as_u64());
    let changes =
        [bytes(limits.live_bytes), limits.leased_keys, limits.services, bytes(limits.uncompacted_bytes)];
    let old = client.get(key, Consistency::Linearizable).await?.entry.unwrap_or_default();
    let mut quota = Quota::parse(&old.value).with_context(|| format!("{key} is no quota: reset it first"))?;
    let put = |quota: &Quota, seen| client.append(Append::new().put(key, quota.to_string()).if_at(key, seen));
    // A `reset` makes the key absent again, so that condition would hold once more. An empty quota has the defaults.
    let seen = if old.position == 0 { put(&quota, 0).await? } else { old.position };
    quota
        .0
        .extend(Resource::ALL.into_iter().zip(changes).filter_map(|(resource, new)| Some((resource, new?))));
    Ok(put(&quota, seen).await?)
}

fn show(quotas: &QuotasResponse) -> Result<()> {
    let cluster = quotas.cluster.unwrap_or_default();
    let mut rows = vec![
        ["", "LIVE BYTES", "LEASED KEYS", "SERVICES", "UNCOMPACTED"].map(String::from).into(),
        row("(cluster)", cluster.used, cluster.limits),
        row("(default)", None, quotas.default_limits),
    ];
    rows.extend(quotas.services.iter().map(|(name, quota)| row(name, quota.used, quota.limits)));
    print_table(&rows)?;
    if !quotas.low_disks.is_empty() {
        let effect =
            if quotas.disks_full { "Appends that store a value are refused." } else { "The rest have room." };
        eprintln!("Nearly full disks: {}. {effect}", quotas.low_disks.join(", "));
    }
    Ok(())
}

fn row(name: &str, used: Option<Amounts>, limits: Option<Amounts>) -> Vec<String> {
    let [used, limits] = [used, limits].map(|amounts| {
        let Amounts { live_bytes, leased_keys, services, uncompacted_bytes } = amounts.unwrap_or_default();
        let (size, count) =
            (|bytes| ByteSize(bytes).display().si().to_string(), |count: u64| count.to_string());
        [live_bytes.map(size), leased_keys.map(count), services.map(count), uncompacted_bytes.map(size)]
    });
    let cells = used.into_iter().zip(limits).map(|pair| match pair {
        (Some(used), Some(limit)) => format!("{used} of {limit}"),
        (used, limit) => used.or(limit).unwrap_or_default(),
    });
    [name.to_owned()].into_iter().chain(cells).collect()
}
