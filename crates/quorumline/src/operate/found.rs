//! `quorumline init` and `quorumline restore`, which differ only in what the log begins with.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use clap::Args;
use quorumline_server::config::Contact;
use quorumline_server::setup::{ClusterFolder, Founding};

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
    Contact::validate_all(std::slice::from_ref(&contact))?;
    Ok(contact)
}

pub fn run(arguments: &Arguments, backup: Option<&Path>) -> Result<()> {
    let Arguments { out, members, name, open } = arguments;
    let members: Vec<_> =
        members.iter().zip(1..).map(|(member, id)| Contact { id, ..member.clone() }).collect();
    let folder = ClusterFolder::found(out, &Founding { name, members: &members, open: *open, backup })?;

    backup.map(report_contents).transpose()?;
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
