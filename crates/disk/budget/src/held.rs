//! Keeps the space of a discarded store for the copy that replaces it.
//!
//! Another program could take space that was given back at once, and leave the replica with no state at all. So the old
//! files lose their names but stay open. They count as free space, and each is closed only when a write needs it.

use std::sync::Arc;

use quorumline_disk::File;

#[derive(Default)]
pub(super) struct Held {
    files: Vec<(Arc<dyn File>, u64)>,
    pub bytes: u64,
}

impl Held {
    pub fn add(&mut self, file: Arc<dyn File>) {
        let bytes = file.size().unwrap_or(0);
        if bytes > 0 {
            self.files.push((file, bytes));
            self.bytes += bytes;
        }
    }

    pub fn close_down_to(&mut self, bytes: u64) {
        while let Some((_, freed)) = self.files.pop_if(|_| self.bytes > bytes) {
            self.bytes -= freed;
        }
    }
}
