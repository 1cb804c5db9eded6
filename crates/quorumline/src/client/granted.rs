//! The `lease` commands for leases that are granted without a key, and those that look up every kind.

use std::{
    io::{self, Write},
    time::Duration,
};

use clap::Subcommand;
use quorumline_client::{Error, LeaseId, LeaseInfo};
use quorumline_http::documents as api_json;
use serde_json::json;

use super::{
    Target,
    exit::{after_write, of_read, with_position},
    output::{Format, print_json},
    parse,
};
use crate::text;

#[derive(Subcommand)]
pub enum GrantedCommand {
    /// Start a lease that has no key of its own, and print its ID, for `put --lease-id`
    Grant {
        /// How long it lasts without a renewal, from 1s to 285years
        #[arg(value_parser = humantime::parse_duration)]
        ttl: Duration,
        /// The ID that it is to have [default: the cluster's choice]
        #[arg(long, value_name = "ID", value_parser = parse::lease_id)]
        lease_id: Option<LeaseId>,
        #[command(flatten)]
        format: Format,
        #[command(flatten)]
        target: Target,
    },
    /// Renew a granted lease until interrupted; exit with code 4 once it has ended
    KeepAlive {
        #[arg(value_name = "ID", value_parser = parse::lease_id)]
        lease: LeaseId,
        /// Renew it once, and exit
        #[arg(long)]
        once: bool,
        #[command(flatten)]
        target: Target,
    },
    /// End a granted lease, deleting the keys tied to it, and print a position at which they are gone
    Revoke {
        #[arg(value_name = "ID", value_parser = parse::lease_id)]
        lease: LeaseId,
        #[command(flatten)]
        format: Format,
        #[command(flatten)]
        target: Target,
    },
    /// Print a lease as `lease list` does, and then the keys that are tied to it, one a line
    Show {
        #[arg(value_name = "ID", value_parser = parse::lease_id, required_unless_present = "key")]
        lease: Option<LeaseId>,
        /// Print only the lease of any kind that this key has, and so the key's time to live
        #[arg(long, value_parser = parse::key_bytes(), conflicts_with = "lease")]
        key: Option<parse::Bytes>,
        #[command(flatten)]
        format: Format,
        #[command(flatten)]
        target: Target,
    },
    /// Print the leases that you may use: `id` or `token`, that number, the time left, the time to live, the owner and any key
    List {
        #[command(flatten)]
        format: Format,
        #[command(flatten)]
        target: Target,
    },
}

impl GrantedCommand {
    pub async fn run(self) -> anyhow::Result<()> {
        match self {
            Self::Grant { ttl, lease_id, format, target } => {
                let client = target.connect().await?;
                let LeaseId(id) = client.grant_as(lease_id.unwrap_or(LeaseId(0)), ttl).await?;
                let printed = print_json(&if format.json { json!({ "lease_id": id }) } else { json!(id) });
                after_write(client.session().position, printed)
            }
            Self::KeepAlive { lease, once, target } => {
                let client = target.connect().await?;
                // A cluster that is out of reach at the start is an error, and later only an outage.
                let is_held = match client.keep_alive(&[lease]).await {
                    Err(error) if error.is_lease_held_back() && !once => true,
                    ttls => ttls?.iter().all(Option::is_some),
                };
                let end = match is_held {
                    true if once => return Ok(()),
                    true => client.keep(lease).await,
                    false => Error::LeaseGone,
                };
                with_position(&client, Err(end))
            }
            Self::Revoke { lease, format, target } => {
                let client = target.connect().await?;
                with_position(&client, client.revoke(lease).await)?;
                format.written("as_of", client.session().position)
            }
            Self::Show { lease: Some(lease), format, target, .. } => {
                let gone = || anyhow::Error::new(Error::LeaseGone).context("there is no such lease");
                let info = target.connect().await?.lease_info(lease).await?.ok_or_else(gone)?;
                of_read(print(format, &info, true))
            }
            Self::Show { lease: None, key, format, target } => {
                let gone =
                    || anyhow::Error::new(Error::LeaseGone).context("the key is absent, or has no lease");
                let info =
                    target.connect().await?.lease_of(key.unwrap_or_default()).await?.ok_or_else(gone)?;
                of_read(print(format, &info, false))
            }
            Self::List { format, target } => {
                let leases = target.connect().await?.leases().await?;
                of_read(leases.iter().try_for_each(|lease| print(format, lease, false)))
            }
        }
    }
}

fn print(format: Format, lease: &LeaseInfo, with_keys: bool) -> anyhow::Result<()> {
    if format.json {
        let mut object = api_json::lease(lease);
        if with_keys {
            object["keys"] = lease.keys.iter().map(|key| api_json::with_key(json!({}), key)).collect();
        }
        return Ok(print_json(&object)?);
    }
    let name = if lease.id != 0 { format!("id\t{}", lease.id) } else { format!("token\t{}", lease.token) };
    let [left, ttl] =
        [lease.left_ms, lease.ttl_ms].map(|ms| humantime::format_duration(Duration::from_millis(ms)));
    let mut stdout = io::BufWriter::new(io::stdout().lock());
    writeln!(stdout, "{name}\t{left}\t{ttl}\t{}\t{}", text::field(&lease.owner), text::field(&lease.key))?;
    lease.keys.iter().try_for_each(|key| writeln!(stdout, "{}", text::field(key)))?;
    Ok(stdout.flush()?)
}
