//! Which retained entries may be gone for good.
//!
//! A replica that has jumped over an entry lets go of its batch, and relies on the stores of other members
//! until it has backfilled. So an entry is lost if the only stores that had it go meanwhile, with their
//! disks or their members. Every other hole must be filled.

use quorumline_consensus::MemberId;

use super::World;
use crate::host::Host;

impl World {
    /// Notes the entries that may have been in this replica's store alone.
    pub fn lose_store(&mut self, id: MemberId) {
        let others = || self.hosts_in_cluster(true).filter(move |(other, _)| *other != id);
        let logs: Vec<_> = others().map(|(_, host)| host.log()).collect();
        let is_exposed = |position: &u64| {
            let position = *position;
            logs.iter().all(|log| log.lacks(position, &self.reference))
                && logs.iter().any(|log| log.skips(position, &self.reference))
        };
        let exposed: Vec<_> = (1..=self.reference.machine.position()).filter(is_exposed).collect();
        self.promise.exposed.extend(exposed);
        self.hosts.get_mut(&id).expect("the host exists").forget_log();
    }

    /// Whether it has all of the retained log that it can get. A backfill goes in order, so an entry that
    /// is gone holds up the later ones too.
    pub(super) fn is_backfilled(&self, id: MemberId) -> bool {
        let log = self.hosts[&id].log();
        !log.is_catching_up && log.holes.first().is_none_or(|hole| hole.clone().any(|at| self.is_gone(at)))
    }

    fn is_gone(&self, position: u64) -> bool {
        let lacks = |(_, host): (_, &Host)| host.log().lacks(position, &self.reference);
        self.hosts_in_cluster(true).all(lacks)
            && (self.promise.exposed.contains(&position) || !self.hosts_in_cluster(false).all(lacks))
    }

    fn hosts_in_cluster(&self, is_member: bool) -> impl Iterator<Item = (MemberId, &Host)> {
        let hosts = self.hosts.iter().map(|(id, host)| (*id, host));
        hosts.filter(move |(id, _)| self.reference.members().get(*id).is_some() == is_member)
    }
}
