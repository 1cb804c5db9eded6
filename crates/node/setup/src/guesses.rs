//! Runs a [`Replay`] of the survivors' commands on a scratch store, and keeps what it says for the operator.

use std::fs::{self, File};
use std::io::{BufWriter, Write};
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::time::UNIX_EPOCH;

use anyhow::{Context, Result};
use quorumline_archive::make_room;
use quorumline_disk::make_durable;
use quorumline_replica::consensus::Salvage;
use quorumline_store::{Store, Trailer};
use quorumline_succession::{Doubts, Later, Replay, Report};

/// The file, within the folder that a restore founds, with the values of the keys that are in doubt.
pub const DOUBTS_FILE: &str = "doubts.jsonl";

#[derive(Clone, Debug, Default)]
pub struct Guesses {
    /// See [`Report::lines`].
    pub lines: Vec<String>,
    pub doubts: Doubts,
}

impl From<Trailer> for Guesses {
    fn from(Trailer { guesses: lines, doubts: (notes, values), .. }: Trailer) -> Self {
        Self { lines, doubts: Doubts { notes, values } }
    }
}

/// Applies the commands that the store lacks. If there are any, `jump` must first begin a history for them, since the lost majority
/// may have given the next positions to other entries.
pub fn replay(
    store: &Store,
    salvage: Salvage,
    later: Later,
    jump: impl FnOnce() -> Result<()>,
) -> Result<Report> {
    let now_ms = UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
    let mut replay = store.with_machine(|machine| Replay::new(salvage, later, machine, now_ms))??;
    if !replay.is_done() {
        jump()?;
    }
    while !replay.is_done() {
        make_room(store)?;
        store.apply_with(|machine, ledger| replay.step(machine, ledger))?;
    }
    Ok(store.with_machine(|machine| replay.finish(machine))?)
}

impl Guesses {
    /// Saves the values of the keys that are in doubt, if there are any, for the owner's eyes only.
    pub fn save(&self, folder: &Path) -> Result<Option<PathBuf>> {
        let path = folder.join(DOUBTS_FILE);
        if self.doubts.values.is_empty() {
            _ = fs::remove_file(&path);
            return Ok(None);
        }
        let write = || {
            fs::DirBuilder::new().recursive(true).mode(0o700).create(folder)?;
            let file = File::options().write(true).create(true).truncate(true).mode(0o600).open(&path)?;
            let mut out = BufWriter::new(file);
            self.doubts.values.iter().try_for_each(|line| writeln!(out, "{line}"))?;
            out.into_inner()?.sync_all()?;
            make_durable(&path)
        };
        write().with_context(|| format!("cannot write {}", path.display()))?;
        Ok(Some(path))
    }
}
