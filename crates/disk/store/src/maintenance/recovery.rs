//! Recovering the [bitmaps](crate::liveness) of pinned history after a start or a catch-up, in one pass over the index's runs.
//!
//! Without them each entry of that history would cost a lookup when its floor passes it.

use super::state::Recovery;
use crate::Store;
use crate::error::Result;
use crate::index;
use crate::liveness::Past;

impl Store {
    /// Reads some more of the index, and says whether any was left.
    pub(super) fn recover_liveness(&self, recovery: &mut Option<Recovery>) -> Result<bool> {
        // In this order, the liveness is never that of a later index than the files'.
        let (liveness, files, limits) = (self.liveness()?, self.files()?, &self.0.limits);
        recovery.take_if(|it| !it.past.is_of(&liveness));
        let oldest = files.retention.oldest();
        if recovery.is_none() && oldest < files.bounds.compaction_point {
            let mut borders = Vec::from_iter(files.compacted.iter().chain(&files.log).map(|it| it.end() - 1));
            borders.sort_unstable();
            borders.dedup();
            let past = Past::begin(&liveness, oldest, borders.into_iter());
            *recovery = past.map(|past| Recovery { past, after: (Vec::new(), u64::MAX) });
        }
        // The versions of the unsealed segment are in no run yet.
        let is_in_runs = |it: &mut Recovery| files.unsealed().is_none_or(|open| open.start() > it.past.end());
        let Some(Recovery { mut past, mut after }) = recovery.take_if(is_in_runs) else { return Ok(false) };
        let (puts, is_done) = index::superseded_puts(&files.runs, &mut after, limits.keys_per_scan())?;
        match past.add(puts.into_iter()) <= limits.pinned_liveness_bytes() {
            true if is_done => past.finish(),
            true => *recovery = Some(Recovery { past, after }),
            false => {}
        }
        Ok(true)
    }
}
