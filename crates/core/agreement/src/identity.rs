//! Whether our disk may vote, and how far its votes can be trusted.
//!
//! A disk that was emptied, damaged or put back to an earlier state has forgotten votes, and voting again in those slots could
//! fork the log. The driver compares the disk with its anchor, a file outside the disk, and starts us with the [`DiskState`]:
//!
//! | the disk is | it votes |
//! |---|---|
//! | proven | at once |
//! | rebooted | at once, but only in a larger quorum (see [`Trust`]), until it is proven again |
//! | old or moved | never again under its ID. It is in [`Doubt`], and keeps its data until a majority works without it. |
//! | empty | under a new ID, once the members name that |
//!
//! A rebooted disk is proven by a change of members that the log applies after a batch of the present incarnation. Such a change begins
//! an era that did not exist when this process started, so no earlier process can have voted in it or in any later one.
//!
//! As a further guard, peers remember [how many votes](crate::vote_counts) each disk has made. After each start we stay silent
//! until a majority has compared our count with theirs, which takes a round trip.

use std::cmp::Ordering;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::cut::Incarnation;
use crate::members::{DiskId, Members};
use crate::standing::Standing;
use crate::vote_counts::{VoteCount, VoteCounts};
use crate::wal::{Place, Wal};

/// How long the votes of a rebooted disk count in no quorum, unless a majority is proven. All the voters that it knows may have been
/// restored to a time before others joined, and it cannot dial members that it does not know. They need up to two seconds
/// and a few round trips to dial it again.
pub(crate) const LATER_MEMBERS_WAIT: Duration = Duration::from_millis(3_200);
/// After the grace period the required quorum shrinks by one voter every `grace / STEPS_IN_A_GRACE`, since a voter may
/// answer and yet never vote.
const STEPS_IN_A_GRACE: u32 = 10;
/// At most `grace / HANDSHAKES_IN_A_GRACE` of the handshake with a majority counts towards the grace period. Whatever
/// delayed the handshake for longer may have delayed the other voters too.
const HANDSHAKES_IN_A_GRACE: u32 = 4;

/// In which quorums a disk's votes count.
///
/// Two quorums must share a disk that remembers its vote. Two majorities of proven disks do. A quorum of all voters shares a
/// majority with any other, and only a minority of the disks may be wrong. So the vote of a disk that is not proven counts only
/// together with all the others. That would stop the cluster while one voter is away, so after the start's grace it counts
/// together with all that still answer, and in the end with any majority.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Trust {
    pub proven_from: Option<u64>,
    /// The smallest quorum in which its votes in earlier slots count.
    pub quorum: Quorum,
}

/// A number of voters. In each era it is clamped between a majority and all voters.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Quorum(u8);

impl Ord for Quorum {
    fn cmp(&self, other: &Self) -> Ordering {
        (*self == Self::UNREACHABLE, self.0).cmp(&(*other == Self::UNREACHABLE, other.0))
    }
}

impl PartialOrd for Quorum {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl Quorum {
    pub const MAJORITY: Self = Self(0);
    pub const ALL: Self = Self(u8::MAX);
    /// More than all voters.
    const UNREACHABLE: Self = Self(u8::MAX - 1);

    fn of(voters: usize, members: &Members) -> Self {
        if voters > members.quorum() { Self(voters as u8) } else { Self::MAJORITY }
    }

    pub fn among(self, members: &Members) -> usize {
        let most = members.voters().count() + usize::from(self == Self::UNREACHABLE);
        usize::from(self.0).min(most).max(members.quorum())
    }
}

impl Trust {
    pub fn is_reachable(self) -> bool {
        self.quorum != Quorum::UNREACHABLE
    }

    /// The first slot from which its votes count in any majority.
    pub fn in_majorities_from(self) -> u64 {
        if self.quorum == Quorum::MAJORITY { 0 } else { self.proven_from.unwrap_or(u64::MAX) }
    }

    pub fn quorum_in(self, slot: u64) -> Quorum {
        if slot >= self.in_majorities_from() { Quorum::MAJORITY } else { self.quorum }
    }
}

#[derive(Debug)]
pub(crate) struct Identity {
    disk: DiskId,
    pub standing: Standing,
    /// The count of votes with which the disk was last proven, as far back as its WAL goes.
    proven_votes: u64,
    may_vote: bool,
    /// The wait for later members is over.
    has_waited: bool,
    quorum: Quorum,
    is_grace_over: bool,
    /// The count of votes with which this incarnation began, and the record that says so.
    began: (u64, Place),
    /// When a majority had first found nothing wrong with our count.
    confirmed_at: Option<Duration>,
    /// How long an unproven disk waits for all voters, and how much of that had passed at `confirmed_at`.
    grace: Duration,
    head_start: Duration,
}

/// What we hear of the voters.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Voters {
    /// They have said that their disks are lost or in doubt.
    pub lost: usize,
    /// We and those that we hear now. One that has answered and then died is not waited for beyond the grace period: it has
    /// already compared our count of votes, which is more than we know of one that never answered.
    pub heard: usize,
    /// They vote with proven disks.
    pub proven: usize,
    /// A peer that is calling may know that our disk has no vote any more.
    pub is_disowned: bool,
}

/// What the comparison of vote counts calls for.
#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Verdict {
    Sound,
    /// This disk had an incarnation that sorts after the present one, so we must begin one after that.
    LaterIncarnation(Incarnation),
    /// This disk has forgotten votes.
    Forgot,
}

impl Identity {
    pub fn new(disk: DiskId, grace: Duration) -> Self {
        Self {
            disk,
            standing: Standing::fresh(0),
            proven_votes: 0,
            may_vote: false,
            has_waited: false,
            quorum: Quorum::ALL,
            is_grace_over: false,
            began: (0, Place::default()),
            confirmed_at: None,
            grace,
            head_start: Duration::ZERO,
        }
    }

    pub fn disk(&self) -> DiskId {
        self.disk
    }

    /// Takes the standing that the disk has after this many `votes`, and gives the last.
    pub fn replace_standing(&mut self, standing: Standing, votes: u64) -> Standing {
        if self.standing.proven_from.is_some() {
            self.proven_votes = votes;
        }
        std::mem::replace(&mut self.standing, standing)
    }

    /// Whether we may change our registers. Whether they count is up to each era's members.
    pub fn may_vote(&self) -> bool {
        self.may_vote && self.standing.doubt.is_none()
    }

    /// Whether we may vote, and some quorum could count our votes.
    pub fn has_waited(&self) -> bool {
        self.has_waited && self.may_vote()
    }

    pub fn trust(&self) -> Trust {
        Trust { proven_from: self.standing.proven_from, quorum: self.quorum }
    }

    pub fn restart_grace(&mut self, now: Duration) {
        (self.confirmed_at, self.head_start) = (self.confirmed_at.map(|_| now), Duration::ZERO);
    }

    pub fn is_grace_over(&self) -> bool {
        self.is_grace_over
    }

    pub fn replace_disk(&mut self, disk: DiskId) {
        *self = Self::new(disk, self.grace);
    }

    /// An incarnation has begun with this many votes on the disk, as the record at `place` says.
    pub fn begin_incarnation(&mut self, votes: u64, place: Place) {
        self.began = (votes, place);
    }

    /// Our own count. There is none until the incarnation's generation is synced: if a crash let the next incarnation take
    /// that generation again, an honest disk could look like an old one.
    pub fn vote_count(&self, incarnation: Incarnation, synced_votes: u64, wal: &Wal) -> Option<VoteCount> {
        wal.is_synced(self.began.1)
            .then(|| VoteCount::new(incarnation, self.began.0..synced_votes.max(self.began.0)))
    }

    /// Whether a peer's count of our disk has votes that the disk lacked when the present `incarnation` began, or any
    /// other since it was last proven. A restored machine may vote past its lost votes and restart before it meets a witness.
    pub fn is_outdated_by(&self, incarnation: Incarnation, count: &VoteCount, counts: &VoteCounts) -> bool {
        count.forgot
            || (count.incarnation != incarnation && count.votes.end > self.began.0)
            || (self.standing.proven_from.is_none() && counts.is_of_another_life(count, self.proven_votes))
    }

    /// Compares our `own` count with what the others remember, and lets us vote once enough of them agree.
    /// `met_at` tells when we first heard from a majority.
    pub fn check(
        &mut self,
        now: Duration,
        own: VoteCount,
        counts: &mut VoteCounts,
        members: &Members,
        Voters { lost, heard, proven, is_disowned }: Voters,
        met_at: impl FnOnce() -> Option<Duration>,
    ) -> Verdict {
        let incarnation = own.incarnation;
        counts.merge(self.disk, own, self.disk);
        let known = counts.get(self.disk).expect("it was just merged");
        if known.forgot {
            return Verdict::Forgot;
        }
        if known.incarnation != incarnation {
            return Verdict::LaterIncarnation(known.incarnation);
        }
        let answered = members.voters().filter(|(_, disk)| known.witnesses.contains(disk)).count();
        if answered >= members.quorum() && self.confirmed_at.is_none() {
            let handshake = now.saturating_sub(met_at().unwrap_or(now));
            (self.confirmed_at, self.head_start) =
                (Some(now), handshake.min(self.grace / HANDSHAKES_IN_A_GRACE));
        }
        if let Some(waited) = self.confirmed_at.map(|at| now - at + self.head_start) {
            let wait = match members.voters().count() {
                _ if self.standing.proven_from.is_some() || proven >= members.quorum() => Duration::ZERO,
                _ if is_disowned => self.grace,
                // A cluster that is being founded does not wait.
                2.. if self.began.0 == 0 => Duration::ZERO,
                _ => LATER_MEMBERS_WAIT,
            };
            self.has_waited |= waited >= wait.min(self.grace);
            // A disk that waits for later members votes already, so that the first slots are prepared before a backlog builds up.
            self.may_vote |= self.has_waited || !is_disowned;
            self.is_grace_over = waited >= self.grace;
            // Lost disks are part of the minority that may be wrong, so the rest are as good as all.
            let rest =
                if lost == 0 { Quorum::ALL } else { Quorum::of(members.voters().count() - lost, members) };
            self.quorum = match self.may_vote && !self.has_waited {
                true => Quorum::UNREACHABLE,
                false => rest.min(self.quorum_after(waited, answered.min(heard), members)),
            };
        }
        Verdict::Sound
    }

    fn quorum_after(&self, waited: Duration, answered: usize, members: &Members) -> Quorum {
        let Some(overdue) = waited.checked_sub(self.grace) else { return Quorum::ALL };
        let steps = overdue.as_nanos().checked_div((self.grace / STEPS_IN_A_GRACE).as_nanos());
        Quorum::of((answered as u128).saturating_sub(steps.unwrap_or(u128::MAX)) as usize, members)
    }
}
