//! `quorumline backup`. The file gets its name only once it is whole, synced and read back.
//!
//! The endpoints are tried one after another until one gives a backup: first those that serve and keep the whole
//! retained log, in the order in which they answer, and then the rest, longest log first.

use std::fs::File;
use std::io::{BufReader, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use clap::Args;
use indicatif::{DecimalBytes, ProgressBar, ProgressStyle};
use quorumline_api::{BackupRequest, StatusRequest, StatusResponse};
use quorumline_client::Client;
use quorumline_storage::disk::make_durable;
use quorumline_storage::store::{BackupContents, verify_backup};
use tempfile::NamedTempFile;
use tokio::task::JoinSet;

use super::remote::Remote;
use crate::client::Target;

#[derive(Args)]
pub struct Arguments {
    /// Where to save it. It holds every value, so guard it as you do the cluster.
    file: PathBuf,
    /// Take what the replica has, even without a majority. It may lack acknowledged appends.
    #[arg(long)]
    stale: bool,
    /// Accept a replica that is still fetching the older log. The backup then has the keys, but not that log.
    #[arg(long)]
    partial: bool,
    #[command(flatten)]
    target: Target,
}

pub async fn run(Arguments { file, stale, partial, target }: Arguments) -> Result<()> {
    ensure!(!file.exists(), "{} exists: choose another name", file.display());
    let folder = file.parent().filter(|folder| *folder != Path::new("")).unwrap_or(Path::new("."));
    let cannot_write = || format!("cannot write {}", file.display());
    let client = target.connect().await?;
    if !stale {
        client.ready().await?;
    }

    let mut sources = Sources::ask(&client, &target);
    while let Some(Source { address, remote, status }) = sources.next().await {
        let mut draft = NamedTempFile::new_in(folder).with_context(cannot_write)?;
        if let Err(error) = download(&remote, BackupRequest { stale, partial }, &mut draft).await {
            if error.is::<std::io::Error>() {
                return Err(error.context(cannot_write()));
            }
            sources.failures.push(format!("\n  {address}: {error:#}"));
            continue;
        }
        let saved = draft.persist_noclobber(&file).with_context(cannot_write)?;
        make_durable(&file).with_context(cannot_write)?;
        let bytes = DecimalBytes(saved.metadata()?.len());
        eprintln!("Saved and verified {}: {bytes}, from {}.", file.display(), status.name);
        if !report_contents(&file)?.is_partial() && status.short_log {
            eprintln!(
                "Warning: {} keeps less of the log than its `retained_bytes` asks for, as a replica on a small \
                 disk does. If another replica has more, take a backup from that one.",
                status.name
            );
        }
        return Ok(());
    }
    bail!("no replica gave a backup{}", sources.failures.concat())
}

/// Tells the operator which positions a backup holds.
pub fn report_contents(file: &Path) -> Result<BackupContents> {
    let contents = BackupContents::read(BufReader::new(File::open(file)?))?;
    let BackupContents { retained_from, first, position } = contents;
    let log = match first <= position {
        true => format!("the log's entries at positions {first} to {position}"),
        false => "no other entry of the log".into(),
    };
    eprintln!("The backup holds the keys as of position {position}, and {log}.");
    if contents.is_partial() {
        eprintln!(
            "Warning: the backup is partial. Its source was still fetching the log, so a restored cluster lacks \
             positions {retained_from} to {}, but for each key's latest entry.",
            first - 1
        );
    }
    Ok(contents)
}

/// Fills the draft and verifies it. Only a failure of the local disk is an [`std::io::Error`].
async fn download(remote: &Remote, request: BackupRequest, draft: &mut NamedTempFile) -> Result<()> {
    let mut chunks = remote.answer(remote.cluster().backup(request)).await?.into_inner();
    let style = ProgressStyle::with_template("{spinner} {decimal_bytes} at {decimal_bytes_per_sec} {msg}")?;
    let progress = ProgressBar::no_length().with_style(style);
    while let Some(response) = remote.answer(chunks.message()).await? {
        draft.write_all(&response.chunk)?;
        progress.inc(response.chunk.len() as u64);
    }
    progress.set_message("(verifying)");
    draft.as_file().sync_all()?;
    verify_backup(BufReader::new(draft.reopen()?)).context("the backup is not sound")?;
    // A replica of an earlier release does not refuse by itself.
    let is_partial = BackupContents::read(BufReader::new(draft.reopen()?))?.is_partial();
    ensure!(request.partial || !is_partial, "this replica is still fetching the older log");
    Ok(())
}

/// A replica that has answered a request for its status.
struct Source {
    address: String,
    remote: Remote,
    status: StatusResponse,
}

/// The endpoints that have not been tried yet.
struct Sources {
    asked: JoinSet<Result<Source>>,
    second_choices: Vec<Source>,
    /// A line for each endpoint that is of no use.
    failures: Vec<String>,
}

impl Sources {
    fn ask(client: &Client, target: &Target) -> Self {
        let ask = |(index, address): (usize, &String)| {
            let (client, target, address) = (client.via(index), target.clone(), address.clone());
            async move {
                let remote = Remote::new(&client, &target).await.context(address.clone())?;
                let status = remote.answer(remote.cluster().status(StatusRequest {})).await;
                let status =
                    status.with_context(|| format!("{address} gave no replica's status"))?.into_inner();
                Ok(Source { address, remote, status })
            }
        };
        let asked = target.endpoints.iter().enumerate().map(ask).collect();
        Self { asked, second_choices: Vec::new(), failures: Vec::new() }
    }

    async fn next(&mut self) -> Option<Source> {
        let is_first_choice = |status: &StatusResponse| {
            status.obstacle.is_empty() && status.catch_up.is_none() && !status.short_log
        };
        while let Some(answer) = self.asked.join_next().await {
            match answer.expect("asking does not panic") {
                Ok(source) if is_first_choice(&source.status) => return Some(source),
                Ok(source) => self.second_choices.push(source),
                Err(error) => self.failures.push(format!("\n  {error:#}")),
            }
        }
        self.second_choices.sort_by_key(|Source { status, .. }| {
            let entries = (status.position + 1).saturating_sub(status.first_position);
            (status.catch_up.is_none(), status.obstacle.is_empty(), entries)
        });
        self.second_choices.pop()
    }
}
