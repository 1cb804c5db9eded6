//! Whoever gets hold of a removed member's disk and key starts it again, and finds a replica that has missed the removal.
//!
//! The process runs the shipped code, so it forges nothing. The check is stricter than that: the replica must not believe it
//! at all, and so would take nothing that it could forge. `tests/trust` plays the forgeries themselves.

use std::collections::BTreeSet;

use quorumline_replica::consensus::{MemberId, Members};
use rand::RngExt;

use super::World;
use crate::host::Stop;
use crate::pick::Pick;

impl World {
    /// Now and then, restarts a removed member, and leaves it as the only peer that such a replica can reach.
    pub(super) fn revive_removed_member(&mut self) {
        let removed = self.hosts.keys().copied().filter(|id| self.reference.members().get(*id).is_none());
        let pairs =
            removed.flat_map(|thief| self.reference.members().list.iter().map(move |it| (thief, it.id)));
        let has_missed = |(thief, id): &(MemberId, MemberId)| {
            self.process(*id).is_some_and(|process| process.replica.members().get(*thief).is_some())
        };
        let pairs: Vec<_> = pairs.filter(has_missed).collect();
        let Some((thief, victim)) = self.env.rng.pick_from(pairs).filter(|_| self.env.rng.random()) else {
            return;
        };
        let until = self.env.now + 4 * self.env.a_while();
        self.env.note(thief, "is revived after its removal", format_args!("beside {victim} until {until:?}"));
        for other in self.hosts.keys().copied().filter(|id| *id != thief) {
            self.env.network.link(victim, other).cut_until = until;
            self.env.network.link(other, victim).cut_until = until;
        }
        if self.process(thief).is_some() {
            self.stop(thief, Stop::Kill);
        }
    }

    /// This host has just started. If it is a removed member's, notes who must never believe its new process.
    pub(super) fn watch_for_theft(&mut self, id: MemberId) {
        // A lost disk has forgotten the removals that the check counts on.
        if !self.promise.losses.is_empty() || self.env.plan.has_twin {
            return self.env.thieves.clear();
        }
        let memberships = &self.reference.memberships;
        let Some(last) = memberships.iter().rposition(|(_, members)| members.get(id).is_some()) else {
            return;
        };
        let Some((removed_in, _)) = memberships.get(last + 1) else { return };
        let durable_slot = |id| self.process(id).map(|process| process.store.status().durable_slot);
        let knows_of_removal = |members: &Members| {
            let others: Vec<_> = members.voters().filter(|(voter, _)| *voter != id).collect();
            2 * others.iter().filter(|(voter, _)| durable_slot(*voter) >= Some(*removed_in)).count()
                > others.len()
        };
        // A replica may count by the members that its store has synced, or by any later ones.
        let is_safe = |host: &MemberId| {
            let slot = durable_slot(*host).filter(|slot| *slot > 0);
            let first = memberships.iter().rposition(|(since, _)| Some(*since) <= slot);
            first.is_some_and(|first| {
                memberships.iter().take(last + 1).skip(first).all(|it| knows_of_removal(&it.1))
            })
        };
        let safe: BTreeSet<_> = self.hosts.keys().copied().filter(is_safe).collect();
        if let Some(process) = self.hosts.get_mut(&id).and_then(|host| host.process.as_mut()) {
            process.watched = true;
            self.env.thieves.insert(id, (process.id, safe));
        }
    }
}
