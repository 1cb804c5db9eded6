//! Only the retention trims acknowledged entries, whatever other programs do to a disk and however little a peer keeps.

use quorumline_replica::consensus::MemberId;
use quorumline_version::ClusterVersion;

use super::World;
use crate::disks::Log;

impl World {
    /// However the disks are crowded in turn, a majority still has each entry of a store that is discarded, or has trimmed it.
    /// One that is [promised](Self::promised_bytes) must really be in another.
    /// News of a lost store takes time to travel, so one that once had the entry still counts.
    pub(super) fn check_log_outlives_discard(&self, id: MemberId) {
        let (own, quorum) = (self.hosts[&id].log(), self.reference.members().quorum());
        let others: Vec<_> =
            self.hosts.iter().filter(|it| *it.0 != id).map(|it| (*it.0, it.1.log())).collect();
        let once_had = |other, position| {
            self.promise.lost_stores.contains(&other)
                && position <= self.reference.position_at(self.witness.synced_slot(other))
        };
        let status = self.process(id).expect("it is running").store.status();
        let promised_bytes = match status.cluster_version >= ClusterVersion::V4 {
            true => status.retained_bytes.min(self.promised_bytes()),
            false => status.retained_bytes,
        };
        for position in (status.first..=status.position).filter(|at| !own.lacks(*at, &self.reference)) {
            let holders = others
                .iter()
                .filter(|(other, log)| !log.lacks(position, &self.reference) || once_had(*other, position))
                .count();
            assert!(
                holders >= quorum,
                "replica {id} discards entry {position}, which only {holders} others have"
            );
            let has_it = |(other, log): &(MemberId, Log)| {
                (log.first <= position && !log.lacks(position, &self.reference)) || once_had(*other, position)
            };
            assert!(
                others.iter().any(has_it) || self.reference.bytes_from(position + 1) >= promised_bytes,
                "replica {id} discards entry {position}, which only it retains"
            );
        }
    }

    /// How much of the log a majority of the voters' disks can hold.
    fn promised_bytes(&self) -> u64 {
        let members = self.reference.members();
        let mut sizes = Vec::from_iter(members.voters().map(|(id, _)| fitting(self.env.plan.disk_bytes(id))));
        sizes.sort();
        sizes[sizes.len() - members.quorum()]
    }

    /// A store keeps all of its retention, unless every other store lacks a part of the request before its log too.
    /// Even then it keeps as much as the smallest disk does.
    pub(super) fn check_retention(&mut self, id: MemberId) {
        let Some(first) = self.process(id).map(|process| process.store.status().first) else { return };
        let host = self.hosts.get_mut(&id).expect("the host exists");
        if std::mem::replace(&mut host.checked_first, first) == first || first == 1 {
            return;
        }
        // A log begins with a whole request, so the end of one whose start is gone everywhere is of no use to it.
        let earlier = self.reference.entries(1..=first - 1).iter().rev().skip(1);
        let request =
            earlier.take_while(|entry| entry.continued).last().map_or(first - 1, |it| it.position)..first;
        let has_request = |other: &MemberId| {
            self.process(*other).is_some_and(|process| {
                let log = process.log();
                process.store.status().first < first
                    && !request.clone().any(|at| log.lacks(at, &self.reference))
            })
        };
        let disk_bytes = match self.hosts.keys().any(has_request) {
            true => self.env.plan.disk_bytes(id),
            false => self.env.plan.disks.iter().copied().min(),
        };
        self.reference.check_trimming(first, self.env.plan.store.retained_bytes.min(fitting(disk_bytes)));
    }
}

/// The documented length of the log on a disk of less than a gigabyte.
fn fitting(disk_bytes: Option<u64>) -> u64 {
    disk_bytes.map_or(u64::MAX, |bytes| bytes * 10 / 32 / 3 * 2)
}
