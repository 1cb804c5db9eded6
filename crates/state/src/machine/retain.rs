//! Setting a prefix's [retention](crate::retention).

use super::Machine;
use crate::{Amounts, Entry, Floors, Retention, ServiceName, Streams};

impl Machine {
    pub fn streams(&self) -> &Streams {
        &self.streams
    }

    /// It takes time for each stream, so call it once for a checkpoint.
    pub fn floors(&self) -> Floors {
        self.streams.floors()
    }

    /// Sets or ends the retention of a prefix that overlaps no other stream, and charges it to `owner`.
    pub fn retain(&mut self, prefix: &[u8], owner: &ServiceName, retention: Option<Retention>, now_ms: u64) {
        if let Some((_, old)) = self.streams.covering(prefix) {
            let payer = self.usage.payer(old.owner()).expect("an owner is charged");
            self.usage.refund(payer, cost_of(old.retention()), &mut self.dirty);
        }
        match retention {
            Some(retention) => {
                self.usage.charge(owner, cost_of(retention), &mut self.dirty);
                self.streams.set(prefix, owner.clone(), retention, (self.position, now_ms), &mut self.dirty);
            }
            None => self.streams.remove(prefix, &mut self.dirty),
        }
    }

    /// Call it for each new entry.
    pub(super) fn note_in_streams(&mut self, entry: &Entry) {
        self.streams.note(entry, &mut self.dirty);
        self.streams.expire(entry.time_ms(), &mut self.dirty);
    }
}

fn cost_of(retention: Retention) -> Amounts {
    Amounts([retention.bytes, 0, 0])
}
