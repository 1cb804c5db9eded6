//! A busy store writes its next segment over one that it has trimmed. That spares the kernel freeing and allocating each page.
//!
//! No manifest lists such a file, so a start deletes it. Nothing reads beyond the length that the manifest gives, and sealing a
//! segment cuts off what is left of the old bytes. Those may be a purged value, so a purge ends all use of earlier segments.

use std::sync::Arc;

use crate::blocks::{BlockFile, Segment};

const FILES_MAX: usize = 2;

/// Trimmed segments' files, each with its first position.
#[derive(Default)]
pub(crate) struct UsedFiles {
    files: Vec<(u64, Arc<BlockFile>)>,
    is_wanted: bool,
}

impl UsedFiles {
    /// Call it before each checkpoint.
    pub fn set_wanted(&mut self, is_wanted: bool) {
        self.is_wanted = is_wanted;
        self.remove(|_| !is_wanted);
    }

    pub fn is_wanted(&self) -> bool {
        self.is_wanted
    }

    pub fn handle_purge(&mut self, position: u64) {
        self.remove(|start| start <= position);
    }

    /// Dropping a file would not do, since a backup may hold it for hours.
    fn remove(&mut self, goes: impl Fn(u64) -> bool) {
        self.files.extract_if(.., |(start, _)| goes(*start)).for_each(|(_, file)| file.remove_if_draft());
    }

    /// Offers a segment that the manifest no longer lists. If this returns false, the caller must delete its file.
    pub fn keep(&mut self, segment: &Segment, last_purge: u64) -> bool {
        let keeps = self.is_wanted
            && self.files.len() < FILES_MAX
            && segment.is_sealed()
            && segment.start() > last_purge;
        if keeps {
            segment.file.disown();
            self.files.push((segment.start(), segment.file.clone()));
        }
        keeps
    }

    /// One that nobody reads any longer.
    pub fn take(&mut self) -> Option<BlockFile> {
        let index = self.files.iter().position(|(_, file)| Arc::strong_count(file) == 1)?;
        Arc::into_inner(self.files.remove(index).1)
    }
}
