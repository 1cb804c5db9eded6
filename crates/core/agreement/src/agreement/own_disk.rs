//! This replica's incarnation and disk ID: when they change, and when it asks the log to list its disk, prove it or
//! begin a new history.

use rand::Rng;

use super::Agreement;
use crate::cut::Incarnation;
use crate::identity::{Trust, Verdict, Voters};
use crate::members::{Change, DiskId, MemberId, Members, Move};
use crate::standing::{Doubt, Standing};
use crate::timeline::Side;
use crate::vote_counts::VoteCount;
use crate::wal::Record;

/// How far a disk has come in showing that it has forgotten no vote.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Proof {
    /// The disk is proven, so its votes count in any majority.
    #[default]
    Given,
    /// The machine has rebooted. The disk waits for a majority of proven voters, or for all voters.
    Awaited,
    /// The start's grace period has ended without a majority of proven voters, so the disk votes with those that
    /// answer.
    Waived,
}

impl Agreement {
    /// Why our disk must not vote under its present ID, if there is evidence that it may be old.
    pub fn doubt(&self) -> Option<Doubt> {
        self.identity.standing.doubt
    }

    /// Whether our disk has been proven since its machine last rebooted.
    pub fn proof(&self) -> Proof {
        match self.identity.standing.proven_from {
            Some(_) => Proof::Given,
            None if !self.identity.is_grace_over()
                || self.members().quorum() == 1
                || self.proven_voters() >= self.members().quorum() =>
            {
                Proof::Awaited
            }
            None => Proof::Waived,
        }
    }

    fn proven_voters(&self) -> usize {
        self.claims().filter(|status| status.voting && status.trust.proven_from.is_some()).count()
    }

    /// Whether a peer that is calling has later members that lack our disk, or is a stranger that has yet to say. Such a peer
    /// remembers no votes of ours, and so cannot show that a restored disk is old.
    fn is_disowned(&self) -> bool {
        let disowns = |id| match self.handshakes.hello_of(id) {
            None => !self.applied().is_member(id),
            Some(hello) => {
                hello.log.as_ref().is_some_and(|log| log.version > self.members().version)
                    && !hello.voters.contains(&self.disk())
            }
        };
        self.members().voters().any(|(_, disk)| disk == self.disk())
            && self.peers.calling(self.now).any(disowns)
    }

    /// Whether this member, which may be ourselves, has just said that its votes do not count in a bare majority.
    pub fn is_known_not_to_count(&self, id: MemberId) -> bool {
        let counts = |is_voting: bool, trust: Trust| is_voting && trust.in_majorities_from() < u64::MAX;
        match id == self.me() {
            true => !counts(self.is_voter(), self.identity.trust()),
            false => self
                .claims()
                .any(|status| status.incarnation.member == id && !counts(status.voting, status.trust)),
        }
    }

    /// Whether an operator has vouched for our disk, and the log has yet to begin the new history.
    pub fn is_moving(&self) -> bool {
        self.identity.standing.vouched_at_micros.is_some()
    }

    /// The number of cluster moves in the history that our disk belongs to.
    pub fn moves_vouched(&self) -> u64 {
        self.side().moves()
    }

    /// Whether this replica needs a change of members: to list its disk as a voter, to prove the disk, or to begin a
    /// new history.
    pub fn wants_change(&self) -> bool {
        let is_unsettled = self.identity.standing.proven_from.is_none() || self.is_moving();
        let is_wanted =
            (self.lacks_vote() && !self.awaits_scarce_entries()) || (self.is_voter() && is_unsettled);
        is_wanted && !self.identity.standing.leaves_move_to_peers()
    }

    pub(super) fn side(&self) -> Side {
        if let Some((_, side)) = self.vouches.joined {
            return side;
        }
        let applied = self.history.applied();
        match self.identity.standing.after_applying(applied) {
            standing @ Standing { moves, vouched_at_micros: Some(at), .. } => {
                let is_lossy = (!standing.leaves_move_to_peers()).then_some(Move::shows_loss(at));
                Side::Moving { moves, is_lossy: is_lossy.into() }
            }
            Standing { is_blank: true, .. } => Side::Any,
            Standing { moves, .. } => {
                Side::After { moves, id: applied.timeline.id_after(moves).filter(|_| applied.known) }
            }
        }
    }

    pub(super) fn set_standing(&mut self, standing: Standing) {
        if self.identity.replace_standing(standing, self.recorder.votes()) != standing {
            self.wal.add_standing(standing);
        }
    }

    /// The slot that was just applied has changed the members. If it covers a batch of this incarnation, that proves our disk.
    pub(super) fn handle_new_members(&mut self) {
        let (applied, standing) = (self.history.applied(), self.identity.standing);
        let is_after_our_start =
            applied.cut.of(self.me()).is_some_and(|prefix| prefix.incarnation == self.incarnation());
        if standing.proven_from.is_none() && is_after_our_start {
            let proven_from = Some(applied.slot + 1);
            // In this order, no crash leaves a proven disk that has forgotten how it was proven.
            self.note_proving_change();
            self.set_standing(Standing { proven_from, ..standing });
        }
    }

    pub(super) fn own_vote_count(&self) -> Option<VoteCount> {
        self.identity.vote_count(self.incarnation(), self.recorder.synced_votes(), &self.wal)
    }

    pub(super) fn hear_vote_counts(&mut self, counts: impl IntoIterator<Item = (DiskId, VoteCount)>) {
        counts
            .into_iter()
            .for_each(|(disk, count)| self.vote_counts.merge(disk, count, self.identity.disk()));
    }

    pub(super) fn check_identity(&mut self) {
        if let Some(applied) = self.history.applied().cut.of(self.me()) {
            self.supersede(applied.incarnation);
        }
        if let Some(side) = self.handshakes.side_to_rejoin(self.applied().slot) {
            self.take_new_disk_id(side.moves());
        }
        if let Some(own) = self.own_vote_count().filter(|_| self.doubt().is_none()) {
            let reported = (!self.identity.has_waited()).then(|| self.members_on_reported_disks());
            let members = reported.as_ref().unwrap_or(self.history.applied().members());
            let is_heard =
                |id| id == self.me() || self.peers.get(id).is_some_and(|peer| peer.is_heard(self.now));
            let heard = members.voters().filter(|(id, _)| is_heard(*id)).count();
            let is_disowned = !self.identity.has_waited() && self.is_disowned();
            // Proven strangers have yet to say whether our disk is old.
            let has_strangers = self.peers.ids().any(|id| !self.applied().is_member(id));
            let proven = if has_strangers { 0 } else { self.proven_voters() };
            let voters = Voters { lost: self.lost_voters(), heard, proven, is_disowned };
            let met_at = || self.handshakes.met_supporters_at(members.quorum() - 1);
            match self.identity.check(self.now, own, &mut self.vote_counts, members, voters, met_at) {
                Verdict::Sound => {}
                Verdict::LaterIncarnation(incarnation) => self.supersede(incarnation),
                Verdict::Forgot => self.note_old_disk(),
            }
        }
        // Peers are sure to keep only the vote count of a member's latest incarnation, and a disk may vote only once
        // peers remember its count. So ours must be the latest.
        if let Some(incarnation) = self.vote_counts.latest_incarnation(self.me()) {
            self.supersede(incarnation);
        }
        self.vote_counts.trim(|id| self.history.applied().is_member(id));
    }

    /// How many voters have reported that the disk listed for them will never vote again, or not in a slot that we
    /// still need.
    fn lost_voters(&self) -> usize {
        let furthest = self.claims().map(|status| status.applied).fold(self.applied().slot, u64::max);
        let is_lost = |(id, disk): &(MemberId, DiskId)| {
            // Ignore a voter that is ahead of us: a later membership may list its new disk.
            let status = self.peers.status(*id).filter(|status| status.applied <= self.applied().slot);
            self.handshakes.is_in_doubt(*id)
                || self.handshakes.idle_disk_of(*id).is_some_and(|idle| idle != *disk)
                || status.is_some_and(|status| status.disk != *disk && !status.voting)
                // The voter has dropped its registers for slots that only its own store had, and has since lost that
                // store.
                || (status.is_some() && self.peers.get(*id).is_some_and(|it| it.report.settled_slot > furthest))
        };
        // Count only processes that have answered ours. A delayed message could be from before that voter was repaired
        // and witnessed the votes that we have lost.
        self.members().voters().filter(|(id, _)| self.handshakes.has_answered(*id)).filter(is_lost).count()
    }

    /// Records in the WAL any cluster move that the log has applied.
    ///
    /// Disks that are vouched for together may have missed different numbers of earlier moves, so each takes the highest count.
    pub(super) fn follow_moves(&mut self) {
        let mut standing = self.identity.standing.after_applying(self.applied());
        if standing.vouched_at_micros.is_some() && standing.doubt.is_none() {
            standing.moves = standing.moves.max(self.handshakes.furthest_vouched());
        }
        self.set_standing(standing);
    }

    /// Records in the WAL that a peer remembers votes which our disk lacks. The finding must be durable, since that
    /// peer or this process may be gone before a majority answers.
    pub(super) fn note_old_disk(&mut self) {
        self.set_standing(Standing { doubt: Some(Doubt::Old), ..self.identity.standing });
    }

    /// Takes a new disk ID, which has never voted, in the history that follows this many cluster moves.
    pub(super) fn take_new_disk_id(&mut self, moves: u64) {
        self.identity.replace_disk(DiskId(self.rng.next_u64()));
        self.discard_unapplied();
        self.set_standing(Standing::fresh(moves));
        self.begin_incarnation_after(self.incarnation());
    }

    /// The members, with each voter's disk replaced by the one that it reports voting with. A catch-up would yield the
    /// same disks, but there may be no space for one.
    fn members_on_reported_disks(&self) -> Members {
        let mut members = self.members().clone();
        for member in &mut members.list {
            let status = self.peers.status(member.id).filter(|status| status.is_counted());
            member.disk = member.disk.map(|named| status.map_or(named, |status| status.disk));
        }
        members
    }

    /// Drops all state beyond the applied slots, because an old disk may be from a clone of the cluster. Peers check
    /// its applied slots, but cannot check its other batches, its registers or its vote counts. Under a new disk ID no
    /// promise depends on those.
    fn discard_unapplied(&mut self) {
        let applied = self.history.applied();
        self.lanes.keep_only(&applied.cut);
        self.recorder.discard_slots();
        (self.tally, self.vote_counts, self.spilled_ranges) = Default::default();
        if self.retirement.retired().slot > applied.slot {
            self.retirement = self.retirement.restarted_at(self.store.durable().clone());
        }
        self.wal.add_urgent(&Record::FreshBase(self.base()));
    }

    /// Begins a new incarnation if `incarnation` is this member's and sorts after the current one, whose lane it would
    /// seal.
    pub(super) fn supersede(&mut self, incarnation: Incarnation) {
        if incarnation.member == self.me() && incarnation > self.incarnation() {
            self.begin_incarnation_after(incarnation);
        }
    }

    pub(super) fn begin_incarnation_after(&mut self, earlier: Incarnation) {
        self.own.restart(Incarnation {
            generation: earlier.generation + 1,
            nonce: self.rng.next_u64(),
            ..earlier
        });
        let place = self.write_base();
        self.identity.begin_incarnation(self.recorder.votes(), place);
    }

    /// Proposes, through our lane, a membership that lists our disk. After a reboot or a move the list is unchanged,
    /// and only its version rises.
    pub(super) fn ask_for_vote(&mut self) {
        if !self.wants_change() || self.own.has_change() {
            return;
        }
        let Members { version, mut list } = self.members().clone();
        for member in list.iter_mut().filter(|member| member.id == self.me()) {
            member.disk = Some(self.identity.disk());
        }
        // The founding history has the ID 0.
        let to_move = |at_micros| Move { id: self.incarnation().nonce.max(1), at_micros };
        let moved = self.identity.standing.vouched_at_micros.map(to_move);
        self.request_change_once(Change { moved, ..Change::new(version, list) });
    }
}
