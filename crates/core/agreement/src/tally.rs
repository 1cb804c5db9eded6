//! Gathers the registers that a slot's proposer may count: one for each voter of the slot's era, synced, and
//! from the disk that the era names.
//!
//! Nearly every vote backs the first proposer. Such votes are not sent as registers, but as ranges of slots
//! in each status, and this module turns them back into registers.
//!
//! The vote of an unproven disk counts only in [a larger quorum](Trust). So a step completes with `n` registers if each
//! of them requires a quorum of at most `n`.

use std::sync::Arc;
use std::time::Duration;

use smallvec::SmallVec;

use crate::backers::Backers;
use crate::checkpoint::Checkpoint;
use crate::era::{Era, SlotId, Value};
use crate::identity::{Quorum, Trust};
use crate::members::{DiskId, MemberId, Members};
use crate::message::Status;
use crate::peers::Peers;
use crate::recorder::Slot;
use crate::slot::{self, Move, OPENING, ROUND_ONE, Register, Rules};
use crate::spans::Spans;

#[derive(Debug, Default)]
pub(crate) struct Tally {
    backers: Backers,
    /// The recent slots that decided the first proposer's value.
    decided: Spans,
    /// When an opening is split or a round begins, we hold out for these voters, in slots that we learnt of after this time.
    awaited: (Vec<MemberId>, Duration),
}

/// One slot, and where its votes are to be found.
pub(crate) struct Ballot<'a> {
    pub id: SlotId,
    pub slot: &'a Slot,
    pub era: &'a Era,
    pub own_disk: DiskId,
    /// `None` while our own votes must not count.
    pub own_trust: Option<Trust>,
    pub peers: &'a Peers,
}

impl Ballot<'_> {
    fn register(&self, disk: DiskId) -> Option<(&Register<Arc<Value>>, Quorum)> {
        if disk == self.own_disk {
            let own = (&self.slot.synced, self.own_trust?.quorum_in(self.id.number));
            return (self.slot.synced.step > 0).then_some(own);
        }
        self.slot.delivered(disk)
    }
}

impl Tally {
    pub fn backers(&self) -> &Backers {
        &self.backers
    }

    pub fn decided(&self) -> &Spans {
        &self.decided
    }

    pub fn await_voters(&mut self, voters: Vec<MemberId>, known_after: Duration) {
        self.awaited = (voters, known_after);
    }

    /// Takes in the votes that a status reports, its sender's own and those that it passes on.
    pub fn hear(&mut self, status: &Status, applied: &Checkpoint) {
        if !applied.known {
            return;
        }
        self.backers.advance(applied.next_slot());
        let disk_of = |id| applied.members().get(id).and_then(|member| member.disk);
        if disk_of(status.incarnation.member) == Some(status.disk) {
            // Relayed backers carry no quorum size, so relay only votes that count in any majority.
            let from = status.trust.in_majorities_from();
            for (era, span) in status.backed.iter().filter(|(_, span)| span.end > from) {
                self.backers.add(era, status.incarnation.member, span.start.max(from)..span.end);
            }
        }
        self.backers.merge(&status.backers, |id| disk_of(id).is_some());
    }

    pub fn note_opening_won(&mut self, id: SlotId) {
        self.decided.add(id);
    }

    /// Forgets the votes in slots before `next`.
    pub fn advance(&mut self, next: SlotId) {
        self.backers.advance(next);
    }

    /// The first slot, of any era, that a majority cannot have backed by what the statuses say, and that no status calls
    /// decided. From there on, a slot in which nobody has done more than back the opening has no [move](Self::next_move).
    pub fn first_unbacked(&self, members: &Members, peers: &Peers, own_disk: DiskId) -> u64 {
        let end_of = |(member, disk)| match peers.status(member) {
            _ if disk == own_disk => u64::MAX,
            status => self.backers.end(member).max(status.map_or(0, |status| status.backed.end())),
        };
        let mut ends: SmallVec<[u64; 16]> = members.voters().map(end_of).collect();
        ends.sort_unstable();
        let backed = ends.iter().rev().nth(members.quorum() - 1).copied().unwrap_or(0);
        peers.statuses().map(|status| status.decided.end()).fold(backed, u64::max)
    }

    /// The next move of an undecided slot's proposer, in the smallest quorum that allows one.
    pub fn next_move(&self, ballot: &Ballot, mut draw: impl FnMut() -> u64) -> Move<Arc<Value>> {
        let Ballot { id, slot, peers, .. } = *ballot;
        if let Some(value) = &slot.opening
            && peers.statuses().any(|status| status.decided.contains(id))
        {
            return Move::Decide(value.clone());
        }
        let mut quorum = Quorum::MAJORITY;
        loop {
            match self.move_in(quorum, ballot, &mut draw) {
                (Move::Wait, Some(larger)) => quorum = larger,
                (next, _) => return next,
            }
        }
    }

    /// The move that a quorum of this size allows, and the next larger one in which more votes would count.
    fn move_in(
        &self,
        quorum: Quorum,
        ballot: &Ballot,
        draw: impl FnOnce() -> u64,
    ) -> (Move<Arc<Value>>, Option<Quorum>) {
        let (Ballot { slot, era, .. }, mut larger) = (ballot, None);
        let mut counts = |asked: Quorum| {
            if asked > quorum {
                larger = Some(asked.min(larger.unwrap_or(asked)));
            }
            asked <= quorum
        };
        let (awaited, known_after) = &self.awaited;
        let backer = Register::opened(slot.opening.clone());
        let (mut heard, mut patient) = (SmallVec::<[_; 16]>::new(), false);
        for (member, disk) in era.members.voters() {
            let latest =
                ballot.register(disk).filter(|(_, asked)| counts(*asked)).map(|(register, _)| register);
            let has_backed = self.backing(ballot, member, disk).is_some_and(&mut counts);
            heard.extend(latest);
            // A voter may count at two steps, but only once at each.
            if has_backed && latest.is_none_or(|register| register.step != OPENING) {
                heard.push(&backer);
            }
            let is_missing = match slot.register.step {
                ..ROUND_ONE => latest.is_none() && !has_backed,
                // In an era with a first proposer, the rounds only settle an opening, and all carry the same value.
                step => era.first().is_none() && latest.is_none_or(|register| register.step < step),
            };
            patient |= is_missing && awaited.contains(&member);
        }
        let patient = patient && slot.known_since >= *known_after;
        let rules = Rules { quorum: quorum.among(&era.members), patient, handover: || era.handover(), draw };
        (slot::propose(&slot.register, &heard, rules), larger)
    }

    /// If this voter has backed the first proposer's value, the quorum that its vote asks for.
    fn backing(&self, ballot: &Ballot, member: MemberId, disk: DiskId) -> Option<Quorum> {
        let says_so = |status: &&Status| status.disk == disk && status.backed.contains(ballot.id);
        match ballot.slot.opening_held {
            false => None,
            true if self.backers.contains(member, ballot.id) => Some(Quorum::MAJORITY),
            true => Some(ballot.peers.status(member).filter(says_so)?.trust.quorum_in(ballot.id.number)),
        }
    }
}
