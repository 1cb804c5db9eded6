//! Decides from a peer's [`Hello`] whether it shares our history. It does not if a bug or a hardware fault has forked
//! its log, or if its disk is from a clone of the cluster that has run on its own.
//!
//! | the peer | evidence of a fork |
//! |---|---|
//! | is at a slot that we have in memory | Its checksum differs from ours. |
//! | is further behind | Its log does not fit our [timeline](crate::timeline). |
//! | is ahead | It has applied a move, although a majority works here without one. Otherwise it is the peer that compares the logs. |
//! | is a clone of a whole machine | It remembers other votes of our disk, or of those that are voting here. |
//!
//! Only a checksum proves that two logs match, since a clone may have decided its open slots differently and stopped
//! before its first change of members. So the timeline suffices only for a known disk that is neither in doubt nor
//! replaced. Any other disk already counts among the lost minority, and if its checksum is too old to compare, it
//! starts again empty.
//!
//! This module only reads: nothing in a hello is ever merged into what we know. A disagreement does not show which side is
//! wrong, and [`crate::handshake`] decides what follows from one.

use crate::history::History;
use crate::members::{DiskId, MemberId};
use crate::message::{Finding, Hello, LogEnd};
use crate::timeline::Side;
use crate::vote_counts::{VoteCount, VoteCounts};

/// Proof that this replica's log is not the cluster's.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Fork {
    /// The histories differ at or before this slot.
    pub slot: u64,
    /// Who has shown that.
    pub witnesses: Witnesses,
    /// How many moves our log has applied, and how many theirs has.
    pub moves: [u64; 2],
}

/// Who has shown a [`Fork`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Witnesses {
    /// A majority of the voters, who agree with each other and not with us.
    Majority(Vec<MemberId>),
    /// A member that our voters once admitted, and that our log lacks. They have since been restored from images.
    LaterMember(MemberId),
}

/// What we know, to check a hello against.
pub(crate) struct Knowledge<'a> {
    pub history: &'a History,
    pub side: Side,
    pub counts: &'a VoteCounts,
    /// The disks that are voting now, as far as we can hear, each with its count. Ours may be among them.
    pub voting: Vec<(DiskId, VoteCount)>,
    /// Whether we may vote, which means that a majority has sent us its vote counts.
    pub is_informed: bool,
    /// The sender says that our disk is old, although it is proven.
    pub is_slandered: bool,
    /// The sender remembers another life of our disk, and one of us has yet to be verified.
    pub knows_other_life: bool,
    /// A majority of the voters is voting without the sender. They have all answered us since we met the sender's process, so
    /// no operator had stopped and moved them by then.
    pub has_majority_without_sender: bool,
    pub is_in_doubt: bool,
    pub is_sender_member: bool,
}

/// The result of checking a hello.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Judgement {
    pub finding: Finding,
    /// The applied logs are proven to differ. Any other reason to differ is only a suspicion, which the next hello may end.
    pub logs_differ: bool,
}

/// Whether a log that is no longer than ours is a prefix of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Ancestry {
    Proven,
    Unrefuted,
    Foreign,
}

impl Knowledge<'_> {
    pub fn judge(&self, hello: &Hello) -> Judgement {
        let members = self.history.applied().members();
        let ancestry = hello.log.as_ref().map_or(Some(Ancestry::Proven), |log| self.descent_of(log));
        let is_outsider = hello.is_in_doubt || !self.side.fits(hello.side);
        let has_settled = matches!(self.side, Side::After { id: Some(_), .. });
        let is_spare = self.is_informed && has_settled && self.has_majority_without_sender;

        let logs_differ = ancestry == Some(Ancestry::Foreign);
        let has_moved_alone = is_spare
            && matches!(hello.side, Side::After { id: Some(_), .. })
            && ancestry.is_none()
            && !self.side.fits(hello.side);
        let is_contradicted = |(disk, count): &&(DiskId, VoteCount)| {
            hello.count_of(*disk).is_some_and(|theirs| theirs.overlaps(count))
        };
        // An honest peer that has seen old disks contradicts only a minority of the vote counts, so one that
        // contradicts a majority is a clone. So is an unverified peer that calls our proven disk old.
        let is_clone = self.voting.iter().filter(is_contradicted).count() >= members.quorum()
            || (self.is_slandered && !hello.is_verified)
            || self.knows_other_life;
        let differs = logs_differ || has_moved_alone || (is_clone && !is_outsider);

        let is_voter = members.voters().any(|(_, disk)| disk == hello.disk);
        let is_replaced = self.is_sender_member && !is_voter && hello.voters.contains(&hello.disk);
        let is_known = is_voter || (self.counts.get(hello.disk).is_some() && !is_replaced);
        let lacks_proof =
            ancestry == Some(Ancestry::Unrefuted) && (is_outsider || !(is_known || hello.is_verified));
        let finding = Finding {
            differs,
            is_compared: ancestry.is_some() && !lacks_proof,
            supports: !(differs || is_outsider || lacks_proof || self.is_in_doubt),
            is_spare: is_outsider && is_spare && ancestry.is_some(),
            is_unknown: !is_outsider && lacks_proof && self.is_informed,
        };
        Judgement { finding, logs_differ }
    }

    /// Compares the peer's log with ours. Returns `None` if it is longer, in which case the peer compares them.
    fn descent_of(&self, LogEnd { point, checksum, version, timeline }: &LogEnd) -> Option<Ancestry> {
        let applied = Some(self.history.applied()).filter(|ours| ours.known && ours.slot >= point.slot)?;
        let is_covered =
            |prefix| applied.cut.covers(prefix) || applied.was_removed(prefix.incarnation.member);
        let ours = self.history.checksum_at(point.slot).filter(|ours| ours.since == checksum.since);
        let is_refuted = ours.is_some_and(|ours| ours != *checksum)
            || !point.cut.prefixes().all(is_covered)
            || *version > applied.members().version
            || applied.timeline.refutes(timeline, point.slot, *version);
        Some(match is_refuted {
            true => Ancestry::Foreign,
            false if ours.is_some() || point.slot == 0 => Ancestry::Proven,
            false => Ancestry::Unrefuted,
        })
    }
}
