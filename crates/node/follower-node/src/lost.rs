//! The entries that a follower had and its cluster's successor lacks. They are kept for an operator, one JSON object a line.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, BufWriter, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use quorumline_api::{Entry, Gap};
use quorumline_host::process::blocking;
use quorumline_http::documents;
use quorumline_service::pages::to_api_with_meta;
use quorumline_store::Store;
use serde_json::Value;
use tokio::time::sleep;
use tracing::warn;

use crate::limits::LOST_PURGE_INTERVAL;

const PREFIX: &str = "lost-entries-";

/// `gaps` are the successor's. If none of them explains why the logs differ, every entry is kept.
pub fn set_aside(folder: &Path, store: &Store, gaps: &[Gap]) -> io::Result<()> {
    let end = store.head().position;
    let first = gaps.iter().find(|gap| (gap.first..gap.end).contains(&end)).map_or(1, |gap| gap.first);
    let (path, mut count) = (folder.join(format!("{PREFIX}{first}-{end}.jsonl")), 0);
    replace(&path, |out| {
        let mut next = first;
        while next <= end {
            let (entries, after) = store.held_from(next).map_err(io::Error::other)?;
            for entry in entries.iter().filter(|entry| entry.position >= next) {
                writeln!(out, "{}", documents::entry(&to_api_with_meta(entry)))?;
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
pub async fn keep_purging(folder: PathBuf, store: Store) {
    let mut done = 0;
    loop {
        let is_lost = |file: &fs::DirEntry| {
            file.file_name().to_str().is_some_and(|it| it.starts_with(PREFIX) && it.ends_with(".jsonl"))
        };
        let files = Vec::from_iter(fs::read_dir(&folder).into_iter().flatten().flatten().filter(is_lost));
        if files.is_empty() {
            return;
        }
        let purge_all = || {
            let purges = store.with_machine(|it| (it.purges().last() > done).then(|| it.purges().clone()))?;
            let Some(purges) = purges else { return Ok(done) };
            let as_json =
                |(key, at): (&bytes::Bytes, _)| (key_of(&documents::entry(&Entry::with_key(key))), at);
            let keys = purges.iter().map(as_json).collect();
            files.iter().try_for_each(|file| purge(&file.path(), &keys))?;
            anyhow::Ok(purges.last())
        };
        match blocking(purge_all).await {
            Ok(last) => done = last,
            Err(error) => warn!(%error, "cannot erase purged values from the lost entries yet"),
        }
        sleep(LOST_PURGE_INTERVAL).await;
    }
}

fn key_of(entry: &Value) -> String {
    format!("{}{}", entry["key"], entry["key_base64"])
}

/// `purges` has the position of each key's latest purge.
fn purge(path: &Path, purges: &BTreeMap<String, u64>) -> io::Result<()> {
    replace(path, |out| {
        for line in BufReader::new(File::open(path)?).lines() {
            let mut entry: Value = serde_json::from_str(&line?)?;
            let part = entry["key"].as_str().and_then(|key| quorumline_state::ObjectPart::of(key.as_bytes()));
            let object = part.map(|part| key_of(&documents::entry(&Entry::with_key(part.object))));
            let last = object.into_iter().chain([key_of(&entry)]).filter_map(|key| purges.get(&key)).max();
            if let Some(&at) = last.filter(|at| entry["position"].as_u64() < Some(**at))
                && let Some(fields) = entry.as_object_mut()
            {
                fields.retain(|name, _| !name.starts_with("value"));
                fields.extend([("deleted".into(), true.into()), ("purged_by".into(), at.into())]);
            }
            writeln!(out, "{entry}")?;
        }
        Ok(())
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
