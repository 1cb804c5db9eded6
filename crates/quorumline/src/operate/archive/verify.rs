//! `quorumline backups`: lists what an archive can restore, and verifies it.

use std::io::{self, Write};
use std::path::PathBuf;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Result, bail, ensure};
use clap::Args;
use indicatif::DecimalBytes;
use quorumline_archive::{Archive, Catalog, Point, Span, Target, Verified, show_time};
use serde_json::json;

use super::bucket::Bucket;
use super::reader::{Reader, outside};
use super::trust::TrustArguments;
use crate::operate::backup_key::KeyArgument;
use crate::text;

/// A wrong key fails every piece, and more lines would say nothing new.
const FAULTS_SHOWN_MAX: usize = 10;

#[derive(Args)]
pub struct Arguments {
    /// The folder or s3://BUCKET/PREFIX that `backup --follow` writes.
    archive: PathBuf,
    #[command(flatten)]
    key: KeyArgument,
    /// Go by the pieces' names alone, which is quick and needs no key.
    #[arg(long)]
    no_verify: bool,
    /// List and verify only what is needed to restore this much of the archive's end, such as 1d [default: all]
    #[arg(long, value_name = "DURATION", value_parser = quorumline_setup::parse_duration)]
    last: Option<Duration>,
    /// Print one line of JSON for each span.
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    trust: TrustArguments,
}

pub fn run(Arguments { archive, key, no_verify, last, json, trust }: Arguments) -> Result<()> {
    let bucket = Bucket::open(&archive)?;
    let last_ms = last.map(|last| last.as_millis().try_into().unwrap_or(u64::MAX));
    let check = |catalog: &Catalog| {
        ensure!(
            !catalog.snapshots.is_empty(),
            "{bucket} has no snapshot, so nothing can be restored from it"
        );
        Ok(())
    };
    if no_verify {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let mut catalog =
            Catalog::list(|kind, from| runtime.block_on(bucket.list_kind(kind, from)).map_err(outside))?;
        check(&catalog)?;
        last_ms.into_iter().for_each(|ms| catalog.keep_last(ms));
        print(&catalog.spans(), json)?;
        return Ok(catalog.plan(Target::Latest).map(drop)?);
    }

    let mut archive = Archive::open(Reader::new(bucket.clone(), trust.load(key.load()?, None)?)?)?;
    check(&archive.catalog)?;
    let Verified { spans, pieces: count, bytes, faults } = archive.verify(last_ms)?;
    print(&spans, json)?;
    if !faults.is_empty() {
        let count = faults.len();
        for fault in faults.into_iter().take(FAULTS_SHOWN_MAX).map(anyhow::Error::from) {
            eprintln!("{}", text::line(&format!("{fault:#}")));
        }
        bail!("{bucket} is not sound (faults: {count})");
    }
    let (reader, bytes) = (archive.files, DecimalBytes(bytes));
    eprintln!("Verified {count} pieces, {bytes}: they decrypt, and they are as they were signed.");
    let now = show_time(UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64);
    let noted = reader.runtime.block_on(reader.bucket.note_verified(format!("{count} pieces, at {now}\n")));
    noted.unwrap_or_else(|error| {
        eprintln!("Warning: the alert on verifications will not hear of this one: {error:#}")
    });
    Ok(())
}

fn print(spans: &[Span], is_json: bool) -> io::Result<()> {
    let (mut out, mut before) = (io::stdout(), None);
    let as_json = |it: Point| json!({ "position": it.position, "time": show_time(it.time_ms).to_string() });
    for &Span { first, last } in spans {
        if is_json {
            writeln!(out, "{}", json!({ "first": as_json(first), "last": as_json(last) }))?;
            continue;
        }
        if let Some(before) = before.replace(last) {
            writeln!(out, "hole        {before} to {first}")?;
        }
        writeln!(out, "restorable  {first} to {last}")?;
    }
    Ok(())
}
