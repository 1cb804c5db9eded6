//! `quorumline set-retention`: changing how much of the log the cluster keeps.

use anyhow::Result;
use bytesize::ByteSize;
use clap::Args;
use indicatif::DecimalBytes;
use quorumline_api::SetRetentionRequest;

use super::remote::Remotes;
use crate::client::Target;

#[derive(Args)]
pub struct Arguments {
    /// How much of the log to keep, such as 500MB or 20GiB. Each key's latest entry is kept regardless.
    #[arg(value_name = "SIZE")]
    size: ByteSize,
    /// Go ahead even if the log is longer than that. Its oldest entries are then trimmed for good.
    #[arg(long)]
    accept_data_loss: bool,
    #[command(flatten)]
    target: Target,
}

pub async fn run(Arguments { size, accept_data_loss, target }: Arguments) -> Result<()> {
    let remotes = Remotes::serving(&target).await?;
    let retention_changes = remotes.members().await?.retention_changes;
    let request = SetRetentionRequest { retained_bytes: size.as_u64(), accept_data_loss, retention_changes };
    let answer = remotes.ask(async |mut cluster| cluster.set_retention(request).await).await;
    remotes.of_change(answer, "repeat the command, or call it off by setting the retention that you want")?;
    eprintln!(
        "The cluster retains {} of its log. `quorumline status` shows whether the disks can hold that.",
        DecimalBytes(size.as_u64())
    );
    Ok(())
}
