//! Changes of members, and of our own run and disk.

use rand::Rng;

use super::Agreement;
use crate::cut::Run;
use crate::identity::{Doubt, Verdict};
use crate::members::{Change, ChangeRefused, ChangeTerms, DiskId, Member, MemberId, Members};
use crate::message::{Coverage, Status};
use crate::retirement::Retirement;
use crate::store;
use crate::vote_counts::VoteCount;
use crate::vouching::Vouching;
use crate::wal::Record;

impl Agreement {
    /// Asks for `list` to be the members. If it wins, [`Self::members`] moves to the next version with that
    /// list. If another change comes first, it has no effect.
    ///
    /// Add a member with no disk: it asks for its own vote once it has caught up.
    ///
    /// The caller's failure detector says who is `ready` to serve, ourselves included, and who is `alive`
    /// at all. Agreement does not rest on either. They keep an operator from stopping the cluster, or from
    /// removing a member whose log the others still need.
    pub fn change_members(
        &mut self,
        base_version: u64,
        list: Vec<Member>,
        terms: ChangeTerms,
        ready: &[MemberId],
        alive: &[MemberId],
    ) -> Result<(), ChangeRefused> {
        let change = Change { base_version, list };
        let next = self.members().after(&change, self.history.applied().last_id)?;
        let votes = |id, disk| match self.peers.status(id) {
            Some(status) => status.disk == disk && status.voting,
            None => id == self.me() && disk == self.identity.disk() && self.identity.may_vote(),
        };
        let synced_slot = |id| self.peers.get(id).map_or(self.synced_slot(), |peer| peer.report.synced_slot);
        let works = |id| ready.contains(&id) && synced_slot(id) >= terms.synced_after_slot;
        let live = next.voters().filter(|(id, disk)| works(*id) && votes(*id, *disk)).count();
        if live < next.quorum() {
            return Err(ChangeRefused::NoLiveMajority { live, needed: next.quorum() });
        }
        self.check_coverage(&next, alive, terms.is_leaver_lost)?;
        self.own.submit_change(change);
        Ok(())
    }

    /// Whether a majority of the present voters have synced these members in their stores. Until then a crash can make them
    /// forget the change, and they would need a majority of the earlier members to decide it again.
    pub fn are_members_durable(&self) -> bool {
        let stored = self.members().voters().filter(|(id, _)| self.has_stored_members(*id));
        self.members().version == 0 || stored.count() >= self.members().quorum()
    }

    fn has_stored_members(&self, id: MemberId) -> bool {
        let reported = || self.peers.get(id).map(|peer| &peer.report.durable);
        let durable = if id == self.me() { Some(self.store.durable()) } else { reported() };
        durable.is_some_and(|point| point.slot >= self.history.members_since())
    }

    /// The last slot after which our WAL is known to have worked. Each slot changes some counts of votes, which every replica
    /// writes, so a WAL that has hung does not stay idle.
    pub(super) fn synced_slot(&self) -> u64 {
        let is_idle = self.wal.is_idle() && !self.vote_counts.is_unwritten();
        if is_idle { self.applied().slot } else { self.wal.synced_after_slot() }
    }

    /// Refuses to remove a member while too few of the rest have the whole log. No length of silence shows that it will not
    /// return, so that takes the operator's word.
    fn check_coverage(&self, next: &Members, alive: &[MemberId], is_lost: bool) -> Result<(), ChangeRefused> {
        let is_heard = |id| id == self.me() || self.claims().any(|status| status.run.member == id);
        // A report from before the last change may be from before a jump that counted on other members.
        let is_whole = |id| self.coverage_of(id).is_whole && self.has_stored_members(id);
        let lacking = next.voters().filter(|(id, _)| !(is_heard(*id) && is_whole(*id)));
        if lacking.count() < next.quorum() {
            return Ok(());
        }
        let mut leavers = self.members().voters().map(|(id, _)| id).filter(|id| next.get(*id).is_none());
        leavers.try_for_each(|id| match is_heard(id) || alive.contains(&id) {
            true => Err(ChangeRefused::StillNeeded { id }),
            false if is_lost => Ok(()),
            false => Err(ChangeRefused::NeededButSilent { id }),
        })
    }

    /// The log up to this position would outlast the loss of any minority of the stores.
    pub fn replicated_to(&self) -> u64 {
        let whole_to = self.members().voters().map(|(id, _)| self.coverage_of(id).whole_to);
        store::replicated_to(self.members(), whole_to.collect())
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

    /// A dead peer's last report stands: its disk is there, or else is one of the minority that may be lost.
    fn coverage_of(&self, id: MemberId) -> Coverage {
        let of_peer = || self.peers.get(id).map(|peer| peer.report.coverage).unwrap_or_default();
        if id == self.me() { self.store.coverage(self.is_behind()) } else { of_peer() }
    }

    pub(super) fn review_peers(&mut self) {
        let applied = self.history.applied();
        self.peers.follow_members(self.now, self.me(), applied);
        self.handshakes.follow_peers(self.peers.ids());
        self.rolls.review(self.now, applied, |id| self.peers.get(id).is_some());
        if self.doubt().is_none() {
            self.handshakes.review(self.now, self.identity.disk(), self.vouching, applied.members());
        }
        let is_idle_here =
            |status: &&Status| status.voting && status.is_idle && status.applied == applied.slot;
        let idle_peers =
            self.claims().filter(is_idle_here).filter(|status| applied.is_member(status.run.member));
        let idle = idle_peers.count() + usize::from(self.is_idle() && self.is_voter());
        self.gate.review(self.now, applied.slot, idle >= applied.members().quorum());
    }

    pub(super) fn own_vote_count(&self) -> Option<VoteCount> {
        self.identity.vote_count(self.run(), self.recorder.synced_votes(), &self.wal)
    }

    pub(super) fn hear_vote_counts(&mut self, counts: impl IntoIterator<Item = (DiskId, VoteCount)>) {
        counts
            .into_iter()
            .for_each(|(disk, count)| self.vote_counts.merge(disk, count, self.identity.disk()));
    }

    pub(super) fn check_identity(&mut self) {
        if let Some(applied) = self.history.applied().cut.of(self.me()) {
            self.supersede(applied.run);
        }
        self.identity.set_accused(self.handshakes.is_accused(self.now, self.identity.disk()));
        let is_spare = || self.handshakes.hears_that_we_are_spare(self.has_majority_without(self.me()));
        if self.doubt().is_some() && is_spare() {
            self.take_new_disk_id(self.run());
        }
        if let Some(own) = self.own_vote_count() {
            let reported = (!self.identity.may_vote()).then(|| self.members_on_reported_disks());
            let members = reported.as_ref().unwrap_or(self.history.applied().members());
            match self.identity.check(self.now, own, &mut self.vote_counts, members) {
                Verdict::Sound => {}
                Verdict::LaterRun(run) => self.supersede(run),
                Verdict::Forgot(run) => self.take_new_disk_id(run),
            }
        }
        if self.identity.may_vote() {
            self.set_vouching(self.vouching.spent());
        }
        // Only the count of a member's latest run is sure to be kept, and a disk votes only once its count has witnesses.
        if let Some(run) = self.vote_counts.latest_run(self.me()) {
            self.supersede(run);
        }
        self.vote_counts.trim(|id| self.history.applied().is_member(id));
    }

    /// A peer remembers votes that our disk lacks. It may be gone by the time that a majority answers, and so may this process.
    pub(super) fn note_accusation(&mut self) {
        if self.doubt().is_none() {
            self.identity.set_doubt(Some(Doubt::Accused));
            self.wal.add_doubt(self.doubt());
        }
    }

    pub(super) fn set_vouching(&mut self, vouching: Vouching) {
        if std::mem::replace(&mut self.vouching, vouching) != vouching {
            self.wal.add_vouching(vouching);
        }
    }

    fn take_new_disk_id(&mut self, after: Run) {
        let was_in_doubt = self.doubt().is_some();
        self.identity.replace_disk(DiskId(self.rng.next_u64()));
        if !self.handshakes.is_verified() {
            self.discard_unapplied();
        }
        self.begin_run_after(after);
        // This comes after the new ID, since a crash may keep only the first of them.
        if was_in_doubt {
            self.wal.add_doubt(None);
        }
    }

    /// Our members, with each voter on the disk that it votes with now. We would count the same disks after catching up,
    /// and may have no room for that.
    fn members_on_reported_disks(&self) -> Members {
        let mut members = self.members().clone();
        for member in &mut members.list {
            let status = self.peers.status(member.id).filter(|status| status.voting);
            member.disk = member.disk.map(|named| status.map_or(named, |status| status.disk));
        }
        members
    }

    /// An old disk may also be from a copy of the cluster. Peers check the slots that it has applied, but nobody can check its
    /// other batches, its registers or what it has heard of other disks. No promise rests on those any more, so we drop them.
    fn discard_unapplied(&mut self) {
        let applied = self.history.applied();
        self.lanes.keep_only(&applied.cut);
        self.recorder.discard_slots();
        (self.tally, self.vote_counts, self.shelves) = Default::default();
        if self.retirement.retired().slot > applied.slot {
            self.retirement = Retirement::new(self.store.durable().clone(), self.retirement.history_bytes());
        }
        self.wal.add_urgent(&Record::FreshBase(self.base()));
        self.wal.add_vouching(self.vouching);
    }

    /// If `run` is one of our own that sorts after the present one, its lane seals ours. We then begin a
    /// run that sorts after it.
    pub(super) fn supersede(&mut self, run: Run) {
        if run.member == self.me() && run > self.run() {
            self.begin_run_after(run);
        }
    }

    pub(super) fn begin_run_after(&mut self, earlier: Run) {
        self.own.restart(Run { generation: earlier.generation + 1, nonce: self.rng.next_u64(), ..earlier });
        let place = self.write_base();
        self.identity.begin_run(self.recorder.votes(), place);
    }

    /// Asks, through our lane, for members that name our disk.
    pub(super) fn ask_for_vote(&mut self) {
        if !self.lacks_vote() || self.own.has_change() {
            return;
        }
        let Members { version, mut list } = self.members().clone();
        for member in list.iter_mut().filter(|member| member.id == self.me()) {
            member.disk = Some(self.identity.disk());
        }
        // A second request could be applied no sooner than the first, and would only pile up while there is no majority.
        let (change, applied) =
            (Change { base_version: version, list }, self.applied().cut.count(self.run()));
        let lane = self.lanes.get(self.run());
        if !lane.is_some_and(|lane| lane.from(applied).any(|(_, held)| held.change() == Some(&change))) {
            self.own.submit_change(change);
        }
    }
}
