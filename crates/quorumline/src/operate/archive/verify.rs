//! `quorumline backups`: lists what an archive can restore, and verifies it.

use std::io::{self, Read, Write};
use std::path::PathBuf;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Result, bail, ensure};
use clap::Args;
use indicatif::DecimalBytes;
use quorumline_archive::{Catalog, Kind, Listed, Name, Point, Restrictions, Slots, Span, Target, show_time};
use quorumline_store::BackupContents;
use serde_json::json;

use super::bucket::Bucket;
use super::reader::{Progress, Reader};
use super::trust::TrustArguments;
use crate::operate::backup_key::KeyArgument;
use crate::runtime::block_on;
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
    let trust = (!no_verify).then(|| trust.load(key.load()?, None)).transpose()?;
    let mut catalog = block_on(Bucket::open(&archive)?.list())?;
    ensure!(!catalog.snapshots.is_empty(), "{bucket} has no snapshot, so nothing can be restored from it");
    last.into_iter().for_each(|last| catalog.keep_last(last.as_millis().try_into().unwrap_or(u64::MAX)));
    let Some(trust) = trust else {
        print(&catalog.spans(), json)?;
        return Ok(catalog.plan(Target::Latest).map(drop)?);
    };

    let reader = Reader::new(bucket, trust)?;
    let (sound, mut faults) = verify(&reader, &catalog);
    let (count, bytes) = (sound.len(), DecimalBytes(sound.iter().map(|it| it.bytes).sum()));
    let sound = Catalog::new(sound)?;
    print(&sound.spans(), json)?;
    faults.extend(catalog.plan(Target::Latest).err().map(Into::into));
    if !faults.is_empty() {
        faults
            .iter()
            .take(FAULTS_SHOWN_MAX)
            .for_each(|fault| eprintln!("{}", text::line(&format!("{fault:#}"))));
        bail!("{} is not sound (faults: {})", reader.bucket, faults.len());
    }
    eprintln!("Verified {count} pieces, {bytes}: they decrypt, and they are as they were signed.");
    let now = show_time(UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64);
    let noted = reader.runtime.block_on(reader.bucket.note_verified(format!("{count} pieces, at {now}\n")));
    noted.unwrap_or_else(|error| {
        eprintln!("Warning: the alert on verifications will not hear of this one: {error:#}")
    });
    Ok(())
}

/// The sound pieces, and what is wrong with the rest.
fn verify(reader: &Reader, catalog: &Catalog) -> (Vec<Listed>, Vec<anyhow::Error>) {
    let (pieces, mut sound, mut faults) = (Vec::from_iter(catalog.pieces()), Vec::new(), Vec::new());
    let progress = Progress::of(&pieces);
    let (mut fetched, mut restrictions_at) = (reader.fetch(&pieces, Some(&progress)), 0);
    for piece in pieces {
        match fetched.read(piece, |body| read_through(&piece.name, body)) {
            Ok(((), vouched)) => {
                restrictions_at = restrictions_at.max(vouched.seal.restrictions_at);
                sound.push(piece.clone());
            }
            Err(error) => faults.push(error),
        }
    }
    faults.extend(catalog.restrictions_from(restrictions_at).err().map(Into::into));
    (sound, faults)
}

fn read_through(name: &Name, body: &mut dyn Read) -> Result<()> {
    match name.kind {
        Kind::Snapshot => drop(BackupContents::verify(body)?),
        Kind::Restrictions => drop(Restrictions::read(body)?),
        Kind::Log => {
            let mut slots = Slots::new(name, body);
            while slots.read()?.is_some() {}
        }
    }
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
