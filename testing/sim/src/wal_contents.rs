//! What a replica's WAL holds, for the checks of what it must remember.

use std::collections::VecDeque;

use bytes::Bytes;
use quorumline_replica::consensus::{DiskId, Recorded};

/// The votes and batches in the records that a WAL has synced and must not delete yet, each with its record's number.
#[derive(Default)]
pub struct WalContents {
    pub records: VecDeque<(u64, Recorded)>,
    /// The disk ID that the records were written under.
    pub disk: Option<DiskId>,
}

impl WalContents {
    pub fn add(&mut self, first_number: u64, records: &[Bytes]) {
        for (number, record) in (first_number..).zip(records) {
            match Recorded::by(record) {
                Some(Recorded::FreshStart(disk)) => {
                    *self = Self { records: VecDeque::new(), disk: Some(disk) }
                }
                Some(Recorded::Disk(disk)) => self.disk = Some(disk),
                recorded => self.records.extend(recorded.map(|recorded| (number, recorded))),
            }
        }
    }

    pub fn trim(&mut self, keep_from: u64) {
        while self.records.pop_front_if(|(number, _)| *number < keep_from).is_some() {}
    }

    pub fn iter(&self) -> impl Iterator<Item = Recorded> {
        self.records.iter().map(|(_, recorded)| *recorded)
    }

    /// A replica that takes a new ID gives up its votes at once, and its WAL keeps them until the next sync.
    pub fn of_disk(&self, disk: DiskId) -> impl Iterator<Item = Recorded> {
        self.iter().filter(move |_| self.disk.is_none_or(|own| own == disk))
    }
}
