//! Writing a new segment over one that has been given up.
//!
//! That spares the kernel freeing and allocating each page, and a sync need not note the file's new length. So the last few
//! segments that are given up stay under their names, where recovery would delete them.
//!
//! - Old bytes then follow the last frame, and a tenant may have put a frame into a value. So the checksums of such a segment
//!   include a *salt* that no tenant knows.
//! - Old bytes may be a purged value. So no segment from before a [close](Wal::close_segment), or before a start, is kept or reused.

use std::io;
use std::sync::Arc;

use quorumline_disk::File;
use quorumline_version::ClusterVersion;

use super::{Wal, segment};

/// About as many as one checkpoint of a busy store gives up.
const KEPT_SEGMENTS_MAX: usize = 3;

impl Wal {
    /// Lets it reuse its files from now on, if every release that may run at this version can read them. `salt` must be secret.
    pub fn allow_reuse(&mut self, version: ClusterVersion, salt: u64) {
        self.salt = (version.formats().wal >= segment::VERSION).then_some(salt);
    }

    fn given_up_count(&self) -> usize {
        self.starts.partition_point(|start| *start <= self.sync_point.keep_from).saturating_sub(1)
    }

    fn may_reuse_oldest(&self) -> bool {
        self.salt.is_some()
            && self.starts[0] >= self.reusable_from
            && !self.budget.balance().is_short
            && self.fitted_segment_bytes() == self.segment_bytes
    }

    /// Deletes the segments that a synced sync point has given up, except perhaps those that can be reused.
    pub(super) fn delete_given_up(&mut self, keeps_some: bool) -> io::Result<()> {
        while let count @ 1.. = self.given_up_count()
            && self.unsettled.is_none()
            && !(keeps_some && count <= KEPT_SEGMENTS_MAX && self.may_reuse_oldest())
        {
            let size = self.files[&self.starts[0]].size()?;
            segment::remove(&*self.disk, &segment::name(self.starts[0]))?;
            self.forget_oldest(size);
            self.budget.measure();
        }
        Ok(())
    }

    fn forget_oldest(&mut self, size: u64) {
        self.starts.pop_front().and_then(|start| self.files.remove(&start));
        self.bytes = self.bytes.saturating_sub(size);
        self.budget.set_wal_bytes(self.bytes);
    }

    /// Makes the oldest segment the draft of the next, if it can. Returns its file and the salt.
    pub(super) fn take_used_file(&mut self) -> io::Result<Option<(Arc<dyn File>, u64)>> {
        if self.given_up_count() == 0 || !self.may_reuse_oldest() {
            return Ok(None);
        }
        let (start, file) = (self.starts[0], self.files[&self.starts[0]].clone());
        // A copy of the folder that was made with hard links must not change.
        if self.is_lost(start) || file.has_other_names() {
            self.reusable_from = start + 1;
            return Ok(None);
        }
        let size = file.size()?;
        if self.budget.unless_full(&self.disk, 0, segment::make_draft(&*self.disk, start))?.is_none() {
            return Ok(None);
        }
        self.forget_oldest(size);
        Ok(self.salt.map(|salt| (file, salt)))
    }
}
