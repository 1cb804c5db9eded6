//! `quorumline raise-version`: the last step of an upgrade.

use anyhow::Result;
use clap::Args;
use quorumline_api::RaiseVersionRequest;

use super::remote::Remotes;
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
    let request = RaiseVersionRequest {
        to,
        confirm_retention,
        members_version: Some(remotes.members().await?.version),
    };
    let answer = remotes.ask(async |mut cluster| cluster.raise_version(request).await).await;
    remotes.of_change(answer, "repeat the command, or call it off by giving it the present version")?;
    eprintln!(
        "The cluster version is {to}. Releases that do not support it can no longer run in this cluster."
    );
    Ok(())
}
