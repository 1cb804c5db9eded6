//! Merging the newest runs into one, without the versions that nobody can ask for any more.

use super::cursor::Merged;
use super::run::{Run, RunWriter};
use crate::store::Limits;
use crate::store::error::Result;
use crate::store::files::Folder;
use crate::store::retention::Retention;

/// Each run is kept this many times larger than all newer ones together, so a lookup visits few.
const GROWTH: u64 = 3;

/// The oldest run that should be merged with all that follow it.
pub(in crate::store) fn ripe(runs: &[Run]) -> Option<usize> {
    let mut newer: u64 = runs.iter().map(Run::bytes).sum();
    runs.iter().position(|run| {
        newer -= run.bytes();
        run.bytes() <= GROWTH * newer
    })
}

/// Merges `runs[from..]`.
pub(in crate::store) fn merge(
    runs: &[Run],
    from: usize,
    retention: &Retention,
    folder: &Folder,
    limits: &Limits,
) -> Result<Option<Run>> {
    let mut inputs = Merged::new(&runs[from..], None, &[])?;
    let mut output = RunWriter::create(folder, limits)?;
    let (mut key, mut superseded_at) = (Vec::new(), u64::MAX);
    // Deletes that are kept only if an older version of their key is, since they would otherwise hide nothing.
    let mut deletes = Vec::<Vec<u8>>::new();
    while let Some(item) = inputs.first() {
        if item.key != key {
            key.clone_from(&item.key);
            superseded_at = u64::MAX;
            deletes.clear();
        }
        let position = item.position;
        if position < superseded_at && retention.keeps(&key, position, |at| Ok(at < superseded_at))? {
            if from == 0 && position <= retention.floors.at(&key) && item.version()?.is_delete {
                deletes.push(item.body().to_vec());
            } else {
                deletes.drain(..).try_for_each(|delete| output.push(&key, &delete))?;
                output.push(&key, item.body())?;
            }
        }
        superseded_at = position;
        inputs.advance()?;
    }
    output.finish()
}
