//! Setting a prefix's [retention](crate::retention).

use super::Machine;
use crate::format::Rules;
use crate::{Amounts, Floors, Ledger, Level, Outcome, Retention, Rights, ServiceName, Stream, Streams};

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

    /// A new stream is the `payer`'s. So is one that it enlarges, since only an admin of the whole log may spend another's quota.
    fn next_owner<'a>(
        &'a self,
        payer: &'a ServiceName,
        prefix: &[u8],
        retention: Retention,
        rules: Rules,
    ) -> &'a ServiceName {
        let keeps_owner = |old: &&Stream| {
            rules < Rules::V0_3 || retention.bytes <= old.retention().bytes || self.runs_cluster(payer)
        };
        self.streams.get(prefix).filter(keeps_owner).map_or(payer, Stream::owner)
    }

    pub(super) fn judge_retention<L: Ledger>(
        &self,
        payer: &ServiceName,
        prefix: &[u8],
        retention: Option<Retention>,
        rules: Rules,
        ledger: &mut L,
    ) -> Result<Option<Outcome>, L::Error> {
        let old = self.streams.get(prefix);
        if old.is_none() && self.streams.overlapping(prefix).is_some() {
            return Ok(Some(Outcome::StreamsOverlap));
        }
        let Some(retention) = retention else { return Ok(None) };
        let owner = self.next_owner(payer, prefix, retention, rules);
        let paid_bytes = old.filter(|old| old.owner() == owner).map(|old| old.retention().bytes);
        if paid_bytes.is_none() && !self.has_room_for_stream(owner, old.is_none(), rules, ledger)? {
            return Ok(Some(Outcome::TooManyStreams));
        }
        Ok(self.judge_more_bytes(owner, retention.bytes.saturating_sub(paid_bytes.unwrap_or(0)), rules))
    }

    pub(super) fn retain(
        &mut self,
        payer: &ServiceName,
        prefix: &[u8],
        retention: Option<Retention>,
        rules: Rules,
    ) {
        let next =
            retention.map(|retention| (self.next_owner(payer, prefix, retention, rules).clone(), retention));
        if let Some(old) = self.streams.get(prefix) {
            let payer = self.usage.payer(old.owner()).expect("an owner is charged");
            self.usage.refund(payer, cost_of(old.retention()), &mut self.dirty);
        }
        match next {
            Some((owner, retention)) => {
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
