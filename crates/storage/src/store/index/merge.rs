//! Merging the newest runs into one, without the versions that nobody can ask for any more.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use bytes::Bytes;

use super::Version;
use super::run::{Run, RunWriter};
use crate::store::Limits;
use crate::store::error::Result;
use crate::store::files::Folder;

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

/// Merges `runs[from..]`, keeping what a read at `horizon` or later can see.
pub(in crate::store) fn merge(
    runs: &[Run],
    from: usize,
    horizon: u64,
    folder: &Folder,
    limits: &Limits,
) -> Result<Option<Run>> {
    let mut inputs: Vec<_> = runs[from..].iter().map(Run::versions).collect();
    let mut next = |input: usize| -> Result<_> {
        let next = inputs[input].next().transpose()?;
        Ok(next.map(|(key, version)| (Reverse(key), version, input)))
    };
    let mut heap = BinaryHeap::new();
    for input in 0..runs.len() - from {
        heap.extend(next(input)?);
    }
    let mut output = RunWriter::create(folder, limits)?;
    // The last key whose version at the horizon has been met. Its older ones are hidden by that.
    let mut settled = Bytes::new();
    while let Some((Reverse(key), version, input)) = heap.pop() {
        let Version { position, is_delete, .. } = version;
        heap.extend(next(input)?);
        if key == settled {
            continue;
        }
        let hides_nothing = is_delete && position <= horizon && from == 0;
        if !hides_nothing {
            output.push(&key, version)?;
        }
        if position <= horizon {
            settled = key;
        }
    }
    output.finish()
}
