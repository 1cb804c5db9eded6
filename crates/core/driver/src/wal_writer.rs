//! Group commit: the only syncs that an append waits for, first the WAL's and then the anchor's.

use std::io;

use bytes::Bytes;
use quorumline_replica::Report;
use quorumline_replica::consensus::Write;
use quorumline_wal::Wal;

use crate::host::Host;

/// The records of all the writes that had gathered when a sync began.
pub struct Group {
    pub records: Vec<Bytes>,
    /// The number after the last record's.
    pub end: u64,
    /// Once the group is synced, records numbered below this may be deleted.
    pub keep_from: u64,
}

/// For each group, call [`begin`](Self::begin), then [`try_sync`](Self::try_sync) until it gives the report, and
/// [`trim`](Self::trim) once the replica has that report. After an error the replica must stop.
pub struct WalWriter {
    pub wal: Wal,
    group: Option<Group>,
    keep_from: u64,
    salt: u64,
}

impl WalWriter {
    /// Clients must not know `salt`.
    pub fn new(wal: Wal, salt: u64) -> Self {
        Self { wal, group: None, keep_from: 0, salt }
    }

    /// Syncs the records that the start has found, and notes them in the anchor. Returns false if a disk lacks the space.
    pub fn try_settle(&mut self, host: &impl Host) -> io::Result<bool> {
        Ok(self.wal.settle()? && self.try_anchor(host)?)
    }

    /// The group that has begun, and has no report yet.
    pub fn group(&self) -> Option<&Group> {
        self.group.as_ref()
    }

    /// Makes one group of these writes. Returns false if there are none.
    pub fn begin(&mut self, writes: impl IntoIterator<Item = Write>) -> bool {
        assert!(self.group.is_none(), "only one group is synced at a time");
        for Write { records, end, keep_from, begins_segment, version } in writes {
            self.wal.allow_reuse(version, self.salt);
            if begins_segment {
                self.wal.close_segment();
            }
            let group = self.group.get_or_insert(Group { records: Vec::new(), end, keep_from });
            group.records.extend(records);
            (group.end, group.keep_from) = (end, keep_from);
            let counted = self.wal.end() + group.records.len() as u64;
            assert_eq!(counted, end, "the WAL and the consensus number records differently");
        }
        self.group.is_some()
    }

    /// Syncs the group, and then the anchor. Gives `None` while either lacks space: the votes then wait, as they would
    /// for a slow disk.
    pub fn try_sync(&mut self, host: &impl Host) -> io::Result<Option<Report>> {
        let Group { records, end, keep_from } = self.group.as_ref().expect("a group has begun");
        let (records_end, keep_from) = (*end, *keep_from);
        if self.wal.end() < records_end {
            self.wal.set_hurried(host.status().is_near_majority());
            host.watch(|| self.wal.begin_append(records))?;
        }
        let is_anchored = self.wal.end() >= records_end && self.try_anchor(host)?;
        host.watch(|| self.wal.end_append())?;
        if !is_anchored {
            return Ok(None);
        }
        (self.group, self.keep_from) = (None, keep_from);
        Ok(Some(Report::Synced { records_end }))
    }

    fn try_anchor(&self, host: &impl Host) -> io::Result<bool> {
        host.update_anchor(|anchor| anchor.handle_synced(self.wal.end()).map(|()| anchor.allows_votes()))
    }

    /// Gives up the records that the last synced group has released. No vote waits for this.
    pub fn trim(&mut self, host: &impl Host) -> io::Result<()> {
        host.watch(|| self.wal.trim(self.keep_from))
    }
}
