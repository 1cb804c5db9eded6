//! `quorumline backup`. The file gets its name only once it is whole, synced and read back.

use std::fs;
use std::io::{BufReader, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use clap::Args;
use indicatif::{DecimalBytes, ProgressBar, ProgressStyle};
use quorumline_api::BackupRequest;
use quorumline_storage::store::verify_backup;
use tempfile::NamedTempFile;

use super::remote::Remote;
use crate::client::Target;

#[derive(Args)]
pub struct Arguments {
    /// Where to save it. It holds every value, so guard it as you do the cluster.
    file: PathBuf,
    /// Take what the replica has, even without a majority. It may lack acknowledged appends.
    #[arg(long)]
    stale: bool,
    #[command(flatten)]
    target: Target,
}

pub async fn run(Arguments { file, stale, target }: Arguments) -> Result<()> {
    ensure!(!file.exists(), "{} exists: choose another name", file.display());
    let folder = file.parent().filter(|folder| *folder != Path::new("")).unwrap_or(Path::new("."));
    let cannot_write = || format!("cannot write {}", file.display());
    let mut draft = NamedTempFile::new_in(folder).with_context(cannot_write)?;

    let remote = if stale { Remote::any(&target).await? } else { Remote::serving(&target).await? };
    let mut chunks = remote.answer(remote.cluster().backup(BackupRequest { stale })).await?.into_inner();
    let style = ProgressStyle::with_template("{spinner} {decimal_bytes} at {decimal_bytes_per_sec} {msg}")?;
    let progress = ProgressBar::no_length().with_style(style);
    while let Some(response) = remote.answer(chunks.message()).await.context("the backup broke off")? {
        draft.write_all(&response.chunk).with_context(cannot_write)?;
        progress.inc(response.chunk.len() as u64);
    }
    progress.set_message("(verifying)");
    draft.as_file().sync_all().with_context(cannot_write)?;
    let head =
        verify_backup(BufReader::new(draft.reopen()?)).context("the backup is not sound; take it again")?;
    draft.persist_noclobber(&file).with_context(cannot_write)?;
    fs::File::open(folder)?.sync_all()?;

    progress.finish_and_clear();
    eprintln!(
        "Saved and verified {}: {}, up to position {}.",
        file.display(),
        DecimalBytes(progress.position()),
        head.position
    );
    Ok(())
}
