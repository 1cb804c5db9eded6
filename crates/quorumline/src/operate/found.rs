//! `quorumline init` and `quorumline restore`, which differ only in what the log begins with.

use std::fs::File;
use std::io::BufReader;
use std::path::{Path, PathBuf};
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, Result};
use clap::Args;
use quorumline_server::config::Contact;
use quorumline_server::setup::{Backup, ClusterFolder, Founding, check_new_addresses};
use quorumline_state::limits::LEASE_TTL_MS_MAX;
use quorumline_storage::store::BackupContents;

use super::backup::report_contents;

pub const MEMBER_SYNTAX: &str = "NAME=PEER_ADDRESS,CLIENT_ADDRESS";

#[derive(Args)]
pub struct Arguments {
    /// A new or empty folder, which gets one folder for each member.
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
    /// A member, and the HOST:PORT at which peers (UDP) and clients (TCP) reach it. Repeat it for each.
    #[arg(long = "member", value_name = MEMBER_SYNTAX, value_parser = parse_member, required = true)]
    members: Vec<Contact>,
    /// What to call the cluster.
    #[arg(long, default_value = "quorumline")]
    name: String,
    /// Serve clients without TLS, and give them every right.
    #[arg(long)]
    open: bool,
}

/// A member that has no ID yet.
pub fn parse_member(text: &str) -> Result<Contact> {
    let parts = text.split_once('=').and_then(|(name, addresses)| Some((name, addresses.split_once(',')?)));
    let (name, (peer, client)) = parts.context("write it like iad=10.0.0.1:7500,10.0.0.1:7400")?;
    let contact =
        Contact { id: 0, name: name.into(), peer_address: peer.into(), client_address: client.into() };
    check_new_addresses(&contact)?;
    Contact::validate_all(std::slice::from_ref(&contact))?;
    Ok(contact)
}

pub fn restore(
    arguments: &Arguments,
    path: &Path,
    chosen: Option<u64>,
    hold_leases: Option<Duration>,
) -> Result<()> {
    let hold_leases_ms = hold_leases.map(|time| time.as_millis().try_into().unwrap_or(u64::MAX));
    anyhow::ensure!(
        hold_leases_ms <= Some(LEASE_TTL_MS_MAX),
        "--hold-leases is at most one day, as every lease is"
    );
    let cannot_restore = || format!("cannot restore {}", path.display());
    let file = File::open(path).with_context(cannot_restore)?;
    let position = BackupContents::read(BufReader::new(file)).with_context(cannot_restore)?.position;
    let backup = Backup::new(path, position, UNIX_EPOCH.elapsed().unwrap_or_default(), chosen)?;
    run(arguments, Some(Backup { hold_leases_ms, ..backup }))
}

pub fn run(arguments: &Arguments, backup: Option<Backup>) -> Result<()> {
    let Arguments { out, members, name, open } = arguments;
    let members: Vec<_> =
        members.iter().zip(1..).map(|(member, id)| Contact { id, ..member.clone() }).collect();
    let folder = ClusterFolder::found(out, &Founding { name, members: &members, open: *open, backup })?;

    if let Some(Backup { path, first_position, hold_leases_ms, .. }) = backup {
        report_contents(path)?;
        eprintln!(
            "New entries begin at position {first_position}, so that no old position or token is used again."
        );
        if hold_leases_ms != Some(0) {
            eprintln!(
                "Stop the old cluster before you start this one, which grants no lease until the old holders must have"
            );
            eprintln!(
                "stopped. Its log says for how long. If you know that they have, run `quorumline lease resume`."
            );
        }
    }
    let (count, out) = (members.len(), out.display());
    eprintln!(
        "Founded {}, which survives the loss of {} of its {count} members.",
        folder.cluster_name(),
        (count - 1) / 2
    );
    eprintln!("Move each member's folder to its host (move: a stale copy is an old disk), and run there:\n");
    for member in &members {
        eprintln!("  quorumline serve --config {}", folder.config_path(&member.name).display());
    }
    eprintln!("\nKeep {out}/authority and {out}/root secret. The first issues certificates; the second is");
    eprintln!("a client's credentials with every right: quorumline status --credentials {out}/root");
    Ok(())
}
