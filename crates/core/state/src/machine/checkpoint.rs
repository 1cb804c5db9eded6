//! Saving a machine as rows, and loading it again.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;

use super::Machine;
use crate::leases::Leases;
use crate::rows::{self, Change, Row};
use crate::{Lease, LeaseId, Limits, Malformed, Uncompacted};

const VERSION: u64 = quorumline_version::same_at_every_version!(rows);
/// Releases up to 0.1.0 wrote this for a log without gaps.
const DENSE_VERSION: u64 = 1;

impl Machine {
    /// The rows that differ from the last call's. Store them atomically with the ledger as it is now.
    pub fn take_changes(&mut self) -> Vec<Change> {
        let mut dirty = self.dirty.take();
        if self.revisions.is_some() && dirty.contains(&Row::Header) {
            dirty.insert(Row::Revisions);
        }
        self.requests.seal_pages(&dirty);
        dirty.iter().map(|row| (rows::encode(row), self.row(row))).collect()
    }

    /// Every row.
    pub fn rows(&self) -> impl Iterator<Item = (Bytes, Bytes)> {
        let rights = self.rights.granted.keys().cloned().map(Row::Rights);
        let quotas = self.quotas.0.keys().cloned().map(Row::Quota);
        let all = [Row::Header].into_iter().chain(self.requests.rows()).chain(self.leases.rows());
        let all = all.chain(rights).chain(quotas).chain(self.usage.rows());
        let all = all.chain(self.chain.rows());
        let all = all.chain(self.histories.rows()).chain(self.streams.rows()).chain(self.purges.rows());
        let all = all.chain((!self.is_unversioned).then_some(Row::Versions));
        let all = all.chain(self.revisions.map(|_| Row::Revisions));
        let all = all.chain(self.uncompacted.floor().map(|_| Row::Uncompacted));
        let all = all.chain(self.guards.0.keys().copied().map(Row::Guard));
        let all = all.chain((!self.skipped_time.is_empty()).then_some(Row::SkippedTime));
        let all = all.chain(self.sponsors.keys().cloned().map(Row::Sponsor));
        let all = all.chain(self.log_retention_row().map(|_| Row::LogRetention));
        let all = all.chain(self.followers.0.keys().cloned().map(Row::Follower));
        let all = all.chain(self.request_ends.rows());
        let all = all.chain((self.standstills != Default::default()).then_some(Row::Standstills));
        let all = all.chain(self.rights.roles.rules.keys().cloned().map(Row::Role));
        let all = all.chain(self.late_deletes.0.keys().copied().map(Row::LateDelete));
        let all = all.chain((self.settings.count() > 0).then_some(Row::Settings));
        let all = all.chain(self.rights_changes.rows());
        all.map(|row| (rows::encode(&row), self.row(&row).expect("a listed row exists")))
    }

    /// Rebuilds a machine from its rows, in any order. With none, it is that of an empty log.
    pub fn load(
        stored: impl IntoIterator<Item = (impl AsRef<[u8]>, impl AsRef<[u8]>)>,
    ) -> Result<Self, Malformed> {
        Self::load_beside(Leases::default(), stored)
    }

    /// Whether this row is of the leases or the request IDs, which may take most of a replica's memory.
    pub fn is_bulky(key: &[u8]) -> bool {
        rows::is_of_lease(key) || rows::is_of_request(key)
    }

    /// Fails if one of the [bulky](Self::is_bulky) rows among these would not load. It keeps only a few at a time.
    pub fn check_bulky<'a>(stored: impl Iterator<Item = (&'a Bytes, &'a Bytes)>) -> Result<(), Malformed> {
        let mut stored = stored.filter(|(key, _)| Self::is_bulky(key)).peekable();
        while stored.peek().is_some() {
            let mut scratch = Self::default();
            stored
                .by_ref()
                .take(1024)
                .try_for_each(|(key, value)| scratch.load_row(rows::decode(key)?, value))?;
        }
        Ok(())
    }

    /// Becomes the machine of the `stored` rows, which differ from its own by `changes`. No table is in memory twice: the leases
    /// are changed in place, and the others are dropped first. After an error the machine is empty.
    pub fn reload<'a>(
        &mut self,
        changes: &'a BTreeMap<Bytes, Option<Bytes>>,
        stored: impl Iterator<Item = (&'a Bytes, &'a Bytes)>,
    ) -> Result<(), Malformed> {
        let mut leases = std::mem::take(self).leases;
        let changes = changes.iter().filter(|(key, _)| rows::is_of_lease(key));
        // A key may have passed from one lease to another, so all go before any comes.
        for (key, _) in changes.clone() {
            leases.unload(&rows::decode(key)?);
        }
        (leases.clock, leases.hold_back_served_ms) = Default::default();
        let written = changes.filter_map(|(key, value)| Some((key, value.as_ref()?)));
        *self = Self::load_beside(leases, stored.filter(|(key, _)| !rows::is_of_lease(key)).chain(written))?;
        Ok(())
    }

    fn load_beside(
        leases: Leases,
        stored: impl IntoIterator<Item = (impl AsRef<[u8]>, impl AsRef<[u8]>)>,
    ) -> Result<Self, Malformed> {
        let (mut machine, mut loaded) = (Self { is_unversioned: true, leases, ..Self::default() }, Ok(()));
        for (key, value) in stored {
            let row = rows::decode(key.as_ref());
            loaded = loaded.and(row.and_then(|row| machine.load_row(row, value.as_ref())));
        }
        // A later cluster version explains any row that did not decode, so it is the error to report.
        machine.cluster_version().check()?;
        machine.requests.handle_cluster_version(machine.cluster_version());
        machine.dirty.remove(&Row::Versions);
        machine.revocations_changed_by = machine.position;
        loaded.map(|()| machine)
    }

    fn row(&self, row: &Row) -> Option<Bytes> {
        match row {
            Row::Header => Some(rows::encode(&(VERSION, self.limits, self.position, self.requests.clock))),
            Row::Gaps | Row::Jump(_) => self.histories.row(row),
            Row::Watermark(service) | Row::Client(service, _) | Row::Page(service, ..) => {
                self.requests.row(service, row)
            }
            Row::Lease(token) => self.leases.get(LeaseId::Token(*token)).map(Lease::encode),
            Row::GrantedLease(id) => self.leases.get(LeaseId::Granted(*id)).map(Lease::encode),
            Row::Revisions => self.revisions.as_ref().map(rows::encode),
            Row::LeasedKey(key) => self.leases.key_row(key),
            Row::LeaseClock => self.leases.clock_row(),
            Row::HoldBackServed => self.leases.hold_back_served_ms.as_ref().map(rows::encode),
            Row::Rights(service) => self.rights.granted.get(service).map(rows::encode),
            Row::Role(names) => self.rights.roles.rules.get(names).map(rows::encode),
            Row::Quota(scope) => self.quotas.0.get(scope).map(rows::encode),
            Row::Usage(payer) => self.usage.row(*payer),
            Row::Versions => Some(rows::encode_with(&self.versions, &self.raised_at)),
            Row::Uncompacted => self.uncompacted.floor().map(|_| self.uncompacted.encode()),
            Row::SkippedTime => Some(rows::encode(&self.skipped_time)),
            Row::Sponsor(service) => self.sponsors.get(service).map(rows::encode),
            Row::LogRetention => self.log_retention_row().map(rows::encode),
            Row::Follower(name) => self.followers.0.get(name).map(rows::encode),
            Row::RequestEnds(number) => self.request_ends.page_row(*number),
            Row::RequestEndsFirst => self.request_ends.first.as_ref().map(rows::encode),
            Row::Standstills => {
                (self.standstills != Default::default()).then(|| rows::encode(&self.standstills))
            }
            Row::LateDelete(bucket) => self.late_deletes.0.get(bucket).map(rows::encode),
            Row::Settings => self.settings.row(),
            Row::RightsChange(_) | Row::RightsChangesFrom => self.rights_changes.row(row),
            Row::LowDisk(_) => None,
            Row::Guard(number) => self.guards.0.get(number).map(rows::encode),
            Row::Purge(key) => self.purges.row(key),
            Row::Stream(prefix) => self.streams.row(prefix, None),
            Row::StreamPage(prefix, first) => self.streams.row(prefix, Some(*first)),
            Row::Epoch(_) | Row::OldEpoch(_) | Row::ChainHash => self.chain.row(row),
            Row::SharedWatermark => Some(rows::encode(&self.requests.shared_watermark)),
        }
    }

    fn load_row(&mut self, row: Row, value: &[u8]) -> Result<(), Malformed> {
        match row {
            Row::Header => {
                let (version, _) = rows::decode_prefix(value)?;
                if ![DENSE_VERSION, VERSION].contains(&version) {
                    return Err(Malformed::Version(version));
                }
                (_, self.limits, self.position, self.requests.clock) =
                    rows::decode::<(u64, Limits, u64, u64)>(value)?;
            }
            Row::Watermark(ref service) | Row::Client(ref service, _) | Row::Page(ref service, ..) => {
                self.requests.load(service, &row, value)?;
            }
            Row::Lease(token) => self.leases.load_lease(LeaseId::Token(token), Lease::decode(value)?),
            Row::GrantedLease(id) => self.leases.load_lease(LeaseId::Granted(id), Lease::decode(value)?),
            Row::Revisions => self.revisions = Some(rows::decode(value)?),
            Row::LeaseClock => self.leases.clock = crate::leases::LeaseClock::decode(value)?,
            Row::HoldBackServed => self.leases.hold_back_served_ms = Some(rows::decode(value)?),
            Row::LeasedKey(key) => self.leases.load_key(key, value)?,
            Row::Rights(service) => {
                Arc::make_mut(&mut self.rights.granted).insert_sorted(service, rows::decode(value)?);
            }
            Row::Role(names) => self.rights.roles.set(&names, rows::decode(value)?),
            Row::Quota(scope) => _ = self.quotas.0.insert(scope, rows::decode(value)?),
            Row::Usage(payer) => self.usage.load(payer, rows::decode(value)?),
            Row::Versions => {
                ((self.versions, self.raised_at), self.is_unversioned) = (rows::decode_with(value)?, false)
            }
            Row::Uncompacted => self.uncompacted = Uncompacted::decode(value)?,
            Row::Sponsor(service) => _ = self.sponsors.insert(service, rows::decode(value)?),
            Row::SkippedTime => self.skipped_time = rows::decode(value)?,
            Row::LogRetention => self.log_retention = rows::decode(value)?,
            Row::Follower(name) => {
                _ = Arc::make_mut(&mut self.followers).0.insert(name, rows::decode(value)?)
            }
            Row::RequestEnds(number) => self.request_ends.load_page(number, value)?,
            Row::RequestEndsFirst => self.request_ends.first = Some(rows::decode(value)?),
            Row::Standstills => self.standstills = rows::decode(value)?,
            Row::LateDelete(bucket) => _ = self.late_deletes.0.insert(bucket, rows::decode(value)?),
            Row::Settings => self.settings = crate::settings::Settings::load(value)?,
            Row::RightsChange(_) | Row::RightsChangesFrom => self.rights_changes.load(&row, value)?,
            Row::LowDisk(_) => {}
            Row::Guard(number) => _ = self.guards.0.insert(number, rows::decode(value)?),
            Row::Purge(key) => self.purges.load(key, value)?,
            Row::Stream(prefix) => self.streams.load(prefix, None, value)?,
            Row::StreamPage(prefix, first) => self.streams.load(prefix, Some(first), value)?,
            Row::Gaps | Row::Jump(_) => self.histories.load(&row, value)?,
            Row::Epoch(_) | Row::OldEpoch(_) | Row::ChainHash => self.chain.load(&row, value)?,
            Row::SharedWatermark => self.requests.shared_watermark = rows::decode(value)?,
        }
        Ok(())
    }
}
