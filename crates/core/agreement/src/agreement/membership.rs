//! Changes of members.

use super::Agreement;
use crate::members::{Change, ChangeRefused, ChangeTerms, Member, MemberId, Members};
use crate::message::{Coverage, Status};
use crate::store;

impl Agreement {
    /// Proposes `list` as the new membership. If the change is applied, [`Self::members`] moves to the next version
    /// with that list. If another change is applied first, this one has no effect.
    ///
    /// A new member must be listed without a disk. It asks for its own vote once it has caught up.
    ///
    /// The caller's failure detector says who is `ready` to serve, including this replica, and who is `alive` at all.
    /// Safety depends on neither list. They keep an operator from stopping the cluster, or from removing a member whose
    /// log the others still need.
    pub fn change_members(
        &mut self,
        base_version: u64,
        list: Vec<Member>,
        terms: ChangeTerms,
        ready: &[MemberId],
        alive: &[MemberId],
    ) -> Result<(), ChangeRefused> {
        let change = Change::new(base_version, list);
        let next = self.members().after(&change, self.history.applied().last_id)?;
        let votes = |id, disk| match self.peers.status(id) {
            Some(status) => status.disk == disk && status.is_counted(),
            None => id == self.me() && disk == self.identity.disk() && self.identity.has_waited(),
        };
        let synced_slot = |id| self.peers.get(id).map_or(self.synced_slot(), |peer| peer.report.synced_slot);
        let works = |id| {
            ready.contains(&id)
                && synced_slot(id).min(self.durable_slot_of(id).unwrap_or(0)) >= terms.synced_after_slot
        };
        let live = next.voters().filter(|(id, disk)| works(*id) && votes(*id, *disk)).count();
        if live < next.quorum() {
            return Err(ChangeRefused::NoLiveMajority { live, needed: next.quorum() });
        }
        self.check_coverage(&next, alive, terms.is_leaver_lost)?;
        self.request_change(change);
        Ok(())
    }

    /// Proposes a change that only raises the members' `base_version`. It voids every operator's command that began before it.
    pub fn call_off_changes(&mut self, base_version: u64) {
        self.revoke_keys(base_version, self.applied().revoked.clone());
    }

    /// The last version of the members that may be an operator's doing. A command that began before it is void.
    pub fn commanded_version(&self) -> u64 {
        self.history.commanded_version()
    }

    /// Voids a removal whose check [no longer holds](crate::removals), by asking for the same members again.
    fn review_removals(&mut self) {
        let (me, version) = (self.me(), self.members().version);
        let is_heard = |id| id == me || self.peers.claims(self.now).any(|it| it.incarnation.member == id);
        if self.membership_check.has_stale_removal(version, is_heard) && !self.is_moving() {
            self.request_change_once(Change::new(version, self.members().list.clone()));
        }
    }

    /// A second request could be applied no sooner than the first, and would only pile up while there is no majority.
    pub(super) fn request_change_once(&mut self, change: Change) {
        let applied = self.applied().cut.count(self.incarnation());
        let is_asked = self.lanes.get(self.incarnation()).is_some_and(|lane| {
            lane.from(applied).any(|(_, held)| held.change().is_some_and(|it| it.asks_the_same_as(&change)))
        });
        if !is_asked {
            self.request_change(change);
        }
    }

    /// Whether a majority of the present voters have synced these members in their stores. Until then a crash can make them
    /// forget the change, and they would need a majority of the earlier members to decide it again.
    pub fn are_members_durable(&self) -> bool {
        let stored = self.members().voters().filter(|(id, _)| self.has_stored_members(*id));
        self.members().version == 0 || stored.count() >= self.members().quorum()
    }

    /// The voters that have not reported these members as synced in their stores.
    pub fn voters_behind(&self) -> Vec<MemberId> {
        let voters = self.members().voters().map(|(id, _)| id);
        voters.filter(|id| self.members().version > 0 && !self.has_stored_members(*id)).collect()
    }

    fn has_stored_members(&self, id: MemberId) -> bool {
        self.durable_slot_of(id).is_some_and(|slot| slot >= self.history.members_since())
    }

    /// The slot at which a member's store is synced, as far as it has reported.
    fn durable_slot_of(&self, id: MemberId) -> Option<u64> {
        let reported = || self.peers.get(id).map(|peer| peer.report.durable.slot);
        if id == self.me() { Some(self.store.durable().slot) } else { reported() }
    }

    /// The last slot after which the WAL is known to have completed a sync. Every slot changes some vote counts, which
    /// every replica writes, so a hung WAL cannot look idle for long.
    pub(super) fn synced_slot(&self) -> u64 {
        let is_idle = self.wal.is_idle() && !self.vote_counts.is_unwritten();
        if is_idle { self.applied().slot } else { self.wal.synced_after_slot() }
    }

    /// Refuses to remove a member unless a majority of the remaining voters has the whole log. Silence never proves that a
    /// member is gone for good, so the operator must say so with `is_lost`.
    fn check_coverage(&self, next: &Members, alive: &[MemberId], is_lost: bool) -> Result<(), ChangeRefused> {
        let is_heard = |id| id == self.me() || self.claims().any(|status| status.incarnation.member == id);
        // Ignore reports from before the last change of members. The store may since have skipped entries in a catch-up
        // that relied on the earlier members.
        let is_whole = |id| self.coverage_of(id).is_whole && self.has_stored_members(id);
        if next.voters().filter(|(id, _)| is_heard(*id) && is_whole(*id)).count() >= next.quorum() {
            return Ok(());
        }
        let mut leavers = self.members().voters().map(|(id, _)| id).filter(|id| next.get(*id).is_none());
        leavers.try_for_each(|id| match is_heard(id) || alive.contains(&id) {
            true => Err(ChangeRefused::StillNeeded { id }),
            false if is_lost => Ok(()),
            false => Err(ChangeRefused::NeededButSilent { id }),
        })
    }

    /// The position up to which the log would survive the loss of any minority of the stores.
    pub fn replicated_to(&self) -> u64 {
        let whole_to = self.members().voters().map(|(id, _)| self.coverage_of(id).whole_to);
        store::replicated_to(self.members(), whole_to.collect())
    }

    /// The last position that the store has skipped and expects from a peer, as of its last [coverage](Self::handle_coverage).
    pub fn handle_awaited_to(&mut self, position: u64) {
        self.store.awaited_to = position;
    }

    /// Whether our store may lack entries that the loss of a minority of the stores would take. A disk then asks for no
    /// vote, since a vote tells the operator that its loss has been made good.
    pub(super) fn awaits_scarce_entries(&self) -> bool {
        self.store.has_jumped() || self.store.awaited_to > self.replicated_to()
    }

    /// A position that the log has reached, by the peers' reports. It may be far beyond our own store's.
    pub fn reported_position(&self) -> u64 {
        let peers = self
            .members()
            .list
            .iter()
            .map(|member| member.id)
            .filter(|id| !self.handshakes.has_diverged(*id));
        peers.map(|id| self.coverage_of(id).whole_to).max().unwrap_or(0)
    }

    /// How much of the log a member's store holds. A dead peer's last report still counts: either its disk is intact,
    /// or it is among the minority that may be lost.
    fn coverage_of(&self, id: MemberId) -> Coverage {
        let of_peer = || self.peers.get(id).map(|peer| peer.report.coverage).unwrap_or_default();
        if id == self.me() { self.store.coverage(self.is_behind()) } else { of_peer() }
    }

    pub(super) fn review_peers(&mut self) {
        let applied = self.history.applied();
        self.peers.follow_members(self.now, self.me(), applied);
        self.handshakes.follow_peers(self.peers.ids());
        self.handshakes.follow_log(applied.slot);
        self.handshakes.review(self.now, self.disk(), self.side(), self.doubt().is_some(), applied.members());
        let is_idle_here =
            |status: &&Status| status.is_counted() && status.is_idle && status.applied == applied.slot;
        let idle_peers =
            self.claims().filter(is_idle_here).filter(|status| applied.is_member(status.incarnation.member));
        let idle = idle_peers.count() + usize::from(self.is_idle() && self.is_counted());
        // A store that is older than its WAL looks idle, since the slots that it lacks have no registers any more.
        let is_up_to_date = idle >= applied.members().quorum() && !self.has_retired_next_slot();
        self.gate.review(self.now, applied.slot, is_up_to_date);
        self.review_removals();
        self.review_membership_check();
    }
}
