//! The entries that a follower had and its cluster's successor lacks. They are kept for an operator, one JSON object a line.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, BufWriter, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use quorumline_api::answer::Response;
use quorumline_api::call::Request;
use quorumline_api::{Entry, Gap, StreamsRequest};
use quorumline_host::process::blocking;
use quorumline_http::documents;
use quorumline_service::pages::to_api_with_meta;
use quorumline_state::limits::PURGES_MAX;
use quorumline_store::Store;
use serde_json::Value;
use tokio::time::sleep;
use tracing::warn;

use super::handle::Handle;
use super::streams::ask;
use crate::limits::LOST_PURGE_INTERVAL;

const PREFIX: &str = "lost-entries-";

/// The position of each key's latest purge. The keys are as the files have them.
type Purged = BTreeMap<String, u64>;

/// The last purges that the files have had.
struct Done {
    /// Of the mirror's own.
    applied: u64,
    /// Of those that a source has named, for each prefix.
    heard: Vec<u64>,
}

/// `gaps` are the successor's. If none of them explains why the logs differ, every entry is kept.
pub fn set_aside(folder: &Path, store: &Store, gaps: &[Gap]) -> io::Result<()> {
    let end = store.head().position;
    let first = gaps.iter().find(|gap| (gap.first..gap.end).contains(&end)).map_or(1, |gap| gap.first);
    let (path, mut count) = (folder.join(format!("{PREFIX}{first}-{end}.jsonl")), 0);
    // A purge may be among the lost entries, and not have been carried out yet.
    let (purges, _) = purges_of(store, 0)?;
    replace(&path, |out| {
        let mut next = first;
        while next <= end {
            let (entries, after) = store.held_from(next).map_err(io::Error::other)?;
            for entry in entries.iter().filter(|entry| entry.position >= next) {
                writeln!(out, "{}", erased(documents::entry(&to_api_with_meta(entry)), &purges))?;
                count += 1;
            }
            next = after;
        }
        Ok(())
    })?;
    if count == 0 {
        return fs::remove_file(path);
    }
    warn!(count, file = %path.display(), "set aside the entries that the successor lacks");
    Ok(())
}

/// Erases the values that the log purges, for as long as there are such files.
pub async fn keep_purging(folder: PathBuf, handle: Handle) {
    let mut done = Done { applied: 0, heard: vec![0; handle.prefixes.as_slice().len()] };
    loop {
        let is_lost = |file: &fs::DirEntry| {
            file.file_name().to_str().is_some_and(|it| it.starts_with(PREFIX) && it.ends_with(".jsonl"))
        };
        let files = Vec::from_iter(fs::read_dir(&folder).into_iter().flatten().flatten().filter(is_lost));
        if files.is_empty() {
            return;
        }
        let (mut purges, mut heard) = (Purged::new(), done.heard.clone());
        for (prefix, after) in handle.prefixes.as_slice().iter().zip(&mut heard) {
            purges.extend(ask_for_purges(&handle, prefix, after).await);
        }
        let purge_all = || {
            let (own, applied) = purges_of(&handle.store, done.applied)?;
            // The source's come last, since they are no older.
            let purges = Purged::from_iter(own.into_iter().chain(purges));
            files.iter().filter(|_| !purges.is_empty()).try_for_each(|file| purge(&file.path(), &purges))?;
            io::Result::Ok(applied)
        };
        match blocking(purge_all).await {
            Ok(applied) => done = Done { applied, heard },
            Err(error) => warn!(%error, "cannot erase purged values from the lost entries yet"),
        }
        sleep(LOST_PURGE_INTERVAL).await;
    }
}

/// The purges of these keys `after` a position, which this moves on. The mirror lacks those from before its last snapshot.
async fn ask_for_purges(handle: &Handle, prefix: &str, after: &mut u64) -> Purged {
    let mut purges = Purged::new();
    while handle.obstacle().is_none() && purges.len() < PURGES_MAX {
        let request =
            StreamsRequest { prefix: prefix.into(), purges_after: Some(*after), ..Default::default() };
        let Some(Ok(Response::Streams(page))) = ask(handle, Request::Streams(request)).await else { break };
        let Some(last) = page.purges.last().filter(|last| last.position > *after) else { break };
        *after = last.position;
        purges.extend(page.purges.iter().map(|it| (as_json(&it.key), it.position)));
    }
    purges
}

/// The mirror's own purges after this position, and the position of its last.
fn purges_of(store: &Store, after: u64) -> io::Result<(Purged, u64)> {
    let purges = store.with_machine(|it| (it.purges().last() > after).then(|| it.purges().clone()));
    let Some(purges) = purges.map_err(io::Error::other)? else { return Ok((Purged::new(), after)) };
    let later = purges.iter().filter(|(_, position)| *position > after);
    Ok((later.map(|(key, position)| (as_json(key), position)).collect(), purges.last()))
}

fn as_json(key: &[u8]) -> String {
    key_of(&documents::entry(&Entry::with_key(key)))
}

fn key_of(entry: &Value) -> String {
    format!("{}{}", entry["key"], entry["key_base64"])
}

fn erased(mut entry: Value, purges: &Purged) -> Value {
    let part = entry["key"].as_str().and_then(|key| quorumline_state::ObjectPart::of(key.as_bytes()));
    let keys = part.map(|part| as_json(part.object)).into_iter().chain([key_of(&entry)]);
    if let Some(&at) =
        keys.filter_map(|key| purges.get(&key)).max().filter(|at| entry["position"].as_u64() < Some(**at))
        && let Some(fields) = entry.as_object_mut()
    {
        fields.retain(|name, _| !name.starts_with("value"));
        fields.extend([("deleted".into(), true.into()), ("purged_by".into(), at.into())]);
    }
    entry
}

fn purge(path: &Path, purges: &Purged) -> io::Result<()> {
    replace(path, |out| {
        let mut lines = BufReader::new(File::open(path)?).lines();
        lines.try_for_each(|line| writeln!(out, "{}", erased(serde_json::from_str(&line?)?, purges)))
    })
}

fn replace(path: &Path, write: impl FnOnce(&mut dyn Write) -> io::Result<()>) -> io::Result<()> {
    let draft = path.with_extension("draft");
    let mut out =
        BufWriter::new(File::options().write(true).create(true).truncate(true).mode(0o600).open(&draft)?);
    let written = write(&mut out).and_then(|()| out.into_inner()?.sync_all());
    written.and_then(|()| fs::rename(&draft, path)).inspect_err(|_| _ = fs::remove_file(&draft))?;
    quorumline_disk::make_durable(path)
}
