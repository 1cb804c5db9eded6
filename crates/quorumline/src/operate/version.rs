//! `quorumline raise-version`: the last step of an upgrade.

use anyhow::Result;
use clap::Args;
use quorumline_api::RaiseVersionRequest;

use super::remote::{Remotes, explain};
use crate::client::Target;

#[derive(Args)]
pub struct Arguments {
    /// The new cluster version. `quorumline status` says which one every member supports.
    #[arg(value_name = "VERSION")]
    to: u32,
    /// For replicas of release 0.4.0: raise to version 4 even if one retention for all members could cost a member entries, or fill its disk.
    #[arg(long)]
    confirm_retention: bool,
    #[command(flatten)]
    target: Target,
}

pub async fn run(Arguments { to, confirm_retention, target }: Arguments) -> Result<()> {
    let remotes = Remotes::serving(&target).await?;
    let answer = remotes.ask(|mut cluster| async move {
        cluster.raise_version(RaiseVersionRequest { to, confirm_retention }).await
    });
    answer.await?.map_err(explain)?;
    eprintln!(
        "The cluster version is {to}. Releases that do not support it can no longer run in this cluster."
    );
    Ok(())
}
