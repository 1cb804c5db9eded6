//! Merging the newest runs into one, without the versions that nobody can ask for any more.
//!
//! A merge goes in steps, each of which writes one tree and leaves a valid index. So no job is long, a crash loses little,
//! and the inputs' trees are removed on the way. Runs that come later can be merged between the steps.

use bytes::Bytes;

use super::Version;
use super::cursor::Merged;
use super::draft::shared_bytes;
use super::run::{Merge, Run};
use super::tree::TreeWriter;
use crate::Limits;
use crate::blocks::Folder;
use crate::error::Result;
use crate::retention::Retention;

/// The oldest run is kept this many times larger than all newer ones together, which bounds the index's garbage. Each other run is
/// merely kept larger than them. That costs a lookup one more Bloom filter, and spares a third of the copying.
const GROWTH: u64 = 3;
/// During a bulk load, runs are merged only once this many are of similar size.
const BULK_RUNS: usize = 16;
/// A step ends after reading this many times what it may write.
const READ_PER_WRITTEN_MAX: u64 = 4;

/// The output of the latest merge that is under way.
pub(crate) fn unfinished(runs: &[Run]) -> Option<usize> {
    runs.iter().rposition(|run| run.merge.is_some())
}

/// Where the runs begin that no merge is busy with.
fn first_free(runs: &[Run]) -> usize {
    unfinished(runs).map_or(0, |output| output + 1 + runs[output].merge.map_or(0, |merge| merge.inputs))
}

/// The oldest run that should be merged with all that follow it. Runs of earlier formats always qualify, since a merge
/// gives them Bloom filters.
pub(crate) fn ripe(runs: &[Run]) -> Option<usize> {
    let mut newer: u64 = runs[first_free(runs)..].iter().map(Run::bytes).sum();
    (first_free(runs)..runs.len()).find(|index| {
        newer -= runs[*index].bytes();
        let growth = if *index == 0 { GROWTH } else { 1 };
        runs[*index].bytes() <= growth * newer || runs[*index].trees.iter().any(|tree| !tree.has_filter())
    })
}

/// What unfinished merges have written beyond what they have freed.
pub(crate) fn bytes_in_progress(runs: &[Run]) -> u64 {
    let excess = |(output, run): (usize, &Run)| {
        let Merge { inputs, input_bytes } = run.merge?;
        runs[output..=output + inputs].iter().map(Run::bytes).sum::<u64>().checked_sub(input_bytes)
    };
    runs.iter().enumerate().filter_map(excess).sum()
}

/// Keeps the runs few while a copy of a state is being written, at less cost than [`ripe`] would.
pub(crate) fn merge_in_bulk(runs: &mut Vec<Run>, folder: &Folder, limits: &Limits) -> Result<()> {
    let is_ripe = |runs: &[Run], from: usize| {
        from >= first_free(runs) && 4 * runs[from].bytes() <= runs[from..].iter().map(Run::bytes).sum()
    };
    let ripe = |runs: &[Run]| runs.len().checked_sub(BULK_RUNS).filter(|from| is_ripe(runs, *from));
    // A merge that was under way in a copied index is left to maintenance.
    while let Some(from) = ripe(runs) {
        *runs = merge_step(runs, from, &Retention::everything(), folder, limits)?;
        while unfinished(runs) == Some(from) {
            *runs = merge_step(runs, from, &Retention::everything(), folder, limits)?;
        }
    }
    Ok(())
}

/// Goes on with the merge whose output is `runs[from]`, or else begins one of `runs[from..]`. Returns all runs as they then are.
pub(crate) fn merge_step(
    runs: &[Run],
    from: usize,
    retention: &Retention,
    folder: &Folder,
    limits: &Limits,
) -> Result<Vec<Run>> {
    let tree_bytes = limits.tree_bytes(runs.iter().map(Run::bytes).sum());
    let mut runs = runs.to_vec();
    let merge = runs[from].merge.unwrap_or_else(|| {
        let merge =
            Merge { inputs: runs.len() - from, input_bytes: runs[from..].iter().map(Run::bytes).sum() };
        runs.insert(from, Run { start: Bytes::new(), trees: Vec::new(), merge: Some(merge) });
        merge
    });
    let inputs = from + 1..=from + merge.inputs;
    let mut output = TreeWriter::create(folder, limits)?;
    let end = copy(&runs[inputs.clone()], from == 0, retention, tree_bytes, &mut output)?;
    runs[from].trees.extend(output.finish(end.clone())?);
    if let Some(end) = end {
        for input in &mut runs[inputs] {
            input.trees.drain(..input.trees_before(&end));
            input.start = end.clone();
        }
    } else {
        runs[from].merge = None;
        runs.drain(from + usize::from(!runs[from].trees.is_empty())..=*inputs.end());
    }
    Ok(runs)
}

/// Copies what is needed of the inputs' first keys, and returns where the rest begins.
fn copy(
    inputs: &[Run],
    are_oldest: bool,
    retention: &Retention,
    bytes_max: u64,
    output: &mut TreeWriter,
) -> Result<Option<Bytes>> {
    let mut inputs = Merged::new(inputs, None, &[])?;
    let (mut key, mut superseded_at, mut read_bytes) = (Vec::new(), u64::MAX, 0);
    // Deletes that are kept only if an older version of their key is, since they would otherwise hide nothing.
    let mut deletes = Vec::<Vec<u8>>::new();
    // Whether the key is known to be the last item's, and whether one of its versions has been copied.
    let (mut is_same_key, mut has_copied) = (false, false);
    while let Some(item) = inputs.first() {
        if !is_same_key && item.key != key {
            let is_enough = output.bytes() >= bytes_max || read_bytes >= READ_PER_WRITTEN_MAX * bytes_max;
            if is_enough && item.key > key {
                return Ok(Some(Bytes::copy_from_slice(&item.key[..=shared_bytes(&key, &item.key)])));
            }
            key.clone_from(&item.key);
            (superseded_at, has_copied) = (u64::MAX, false);
            deletes.clear();
        }
        let (position, body) = (item.position, item.body());
        read_bytes += (key.len() + body.len()) as u64;
        if position < superseded_at && retention.keeps(&key, position, |at| Ok(at < superseded_at))? {
            if are_oldest && Version::is_encoded_delete(body) && position <= retention.floors.at(&key) {
                deletes.push(body.to_vec());
            } else {
                deletes.drain(..).try_for_each(|delete| output.push(&key, &delete))?;
                output.push_item(&key, std::mem::replace(&mut has_copied, true), body)?;
            }
        }
        superseded_at = position;
        is_same_key = inputs.advance()?;
    }
    Ok(None)
}
