//! Setting a prefix's [retention](crate::retention).

use super::Machine;
use crate::format::Rules;
use crate::limits::{STREAMS_MAX, STREAMS_PER_OWNER_MAX};
use crate::{Amounts, Floors, Level, Outcome, Retention, Rights, ServiceName, Stream, Streams};

impl Machine {
    pub fn streams(&self) -> &Streams {
        &self.streams
    }

    /// Every stream's floor. This takes time for each stream, so call it once per checkpoint.
    pub fn floors(&self) -> Floors {
        self.streams.floors()
    }

    /// Its owner may change a stream, and so may an admin of its prefix.
    pub(super) fn allows_retaining(&self, service: &ServiceName, rights: &Rights, prefix: &[u8]) -> bool {
        let is_anothers = self.streams.get(prefix).is_some_and(|stream| stream.owner() != service);
        rights.allow(if is_anothers { Level::Admin } else { Level::Write }, prefix)
    }

    /// A stream keeps its owner, whoever changes it. A new one is the `payer`'s.
    pub(super) fn judge_retention(
        &self,
        payer: &ServiceName,
        prefix: &[u8],
        retention: Option<Retention>,
        rules: Rules,
    ) -> Option<Outcome> {
        let (owner, old_bytes) = match self.streams.get(prefix) {
            Some(stream) => (stream.owner(), stream.retention().bytes),
            None if self.streams.overlapping(prefix).is_some() => return Some(Outcome::StreamsOverlap),
            None if retention.is_some() && !self.has_room_for_stream(payer) => {
                return Some(Outcome::TooManyStreams);
            }
            None => (payer, 0),
        };
        self.judge_more_bytes(owner, retention?.bytes.saturating_sub(old_bytes), rules)
    }

    fn has_room_for_stream(&self, owner: &ServiceName) -> bool {
        let owned = self.streams.iter().filter(|(_, stream)| stream.owner() == owner).count();
        self.streams.iter().len() < STREAMS_MAX && (owned < STREAMS_PER_OWNER_MAX || owner.is_root())
    }

    pub(super) fn retain(&mut self, payer: &ServiceName, prefix: &[u8], retention: Option<Retention>) {
        let old = self.streams.get(prefix);
        let owner = old.map_or(payer, Stream::owner).clone();
        if let Some(old) = old {
            let payer = self.usage.payer(&owner).expect("an owner is charged");
            self.usage.refund(payer, cost_of(old.retention()), &mut self.dirty);
        }
        match retention {
            Some(retention) => {
                self.usage.charge(&owner, cost_of(retention), &mut self.dirty);
                let now = (self.position, self.revisions().time_ms);
                let revision = (self.rules() >= Rules::V0_3).then(|| self.revisions().current);
                self.streams.set(prefix, owner, retention, now, revision, &mut self.dirty);
            }
            None => self.streams.remove(prefix, &mut self.dirty),
        }
    }
}

fn cost_of(retention: Retention) -> Amounts {
    Amounts([retention.bytes, 0, 0, 0])
}
