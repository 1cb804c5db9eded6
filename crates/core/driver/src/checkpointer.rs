//! Syncs the store, which is what lets the WAL forget.

use std::io;

use quorumline_replica::consensus::DiskId;
use quorumline_replica::{Repair, Report};
use quorumline_store::{self as store, Store};

use crate::host::Host;

pub struct Checkpointer {
    store: Store,
    /// The disk ID under which the store is noted as whole.
    noted: Option<u64>,
    has_purged: bool,
}

impl Checkpointer {
    /// Also gives the report of what the store had synced at the start.
    pub fn new(store: Store) -> io::Result<(Self, Report)> {
        let report = Report::Stored { store: store.status(), has_purged: false };
        Ok((Self { noted: store.whole_under()?, store, has_purged: false }, report))
    }

    /// Saves the fact that a repair has ended, if it has. If that fails, as on a full disk, the next call tries again.
    /// Without the note a restart only waits for a backfill once more.
    pub fn note_whole(&mut self, host: &impl Host) {
        if let Some(DiskId(disk)) = host.status().whole_under.filter(|disk| Some(disk.0) != self.noted) {
            self.noted = self.store.note_whole(disk).ok().map(|()| disk);
        }
    }

    /// Whether a note has been saved. Until then a repair may end at any moment.
    pub fn has_noted_whole(&self) -> bool {
        self.noted.is_some()
    }

    /// Makes the store durable, and then tells the anchor. `E` is the caller's reason to stop.
    pub fn checkpoint<E: From<io::Error> + From<store::Error>>(
        &mut self,
        host: &impl Host,
    ) -> Result<Report, E> {
        let (slot, is_repaired) = (self.store.checkpoint()?, host.status().repair == Repair::Done);
        host.update_anchor(|anchor| anchor.handle_stored(slot, is_repaired))?;
        let store = self.store.status();
        self.has_purged = self.has_purged || self.store.last_written_purge()? > 0;
        Ok(Report::Stored { store, has_purged: self.has_purged })
    }
}
