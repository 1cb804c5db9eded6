//! Decides whether a peer's history is ours, from its [`Hello`]. It is not if a bug or a hardware fault has forked
//! its log, or if its disk is from a copy of the cluster that has run on its own.
//!
//! | the peer | evidence of a fork |
//! |---|---|
//! | is at a slot that we have in memory | Its checksum differs from ours. |
//! | is further behind | Its cut does not fit our [`Lineage`](crate::lineage::Lineage). |
//! | is ahead | None that we can see, so it is the peer that compares the logs. |
//! | has applied nothing of the copy's own | Its counts of votes describe other lives of disks that are voting here. |
//!
//! The counts need care, because an honest peer also contradicts a disk that was put back to an earlier state. Such a
//! disk is not voting, and has made no vote since. This module only reads: nothing in a hello is ever merged into what we know.
//!
//! Only a checksum proves a log. A copy that has settled its open slots in its own way, and has written nothing since, still
//! fits the lineage. So the lineage is enough only for a disk that we know, that is no copy and that has forgotten no vote. Any other disk
//! already counts among the lost minority, and if its checksum is out of reach it starts again from nothing.
//!
//! A disagreement does not show which side is wrong. [`crate::handshake`] decides what follows from one.

use crate::history::History;
use crate::lineage::Descent;
use crate::members::{DiskId, MemberId};
use crate::message::{Finding, Hello, Unprovable};
use crate::vote_counts::{Dispute, VoteCount, VoteCounts};
use crate::vouching::Vouching;

/// Proof that this replica's log is not the cluster's.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Fork {
    /// The histories differ at or before this slot.
    pub slot: u64,
    /// The majority of voters that agree with each other, and not with us.
    pub majority: Vec<MemberId>,
}

/// What we know, to check a hello against.
pub(crate) struct Knowledge<'a> {
    pub history: &'a History,
    pub counts: &'a VoteCounts,
    /// Our disk, and its count of votes with the present run.
    pub own: (DiskId, VoteCount),
    /// The disks that are voting now, as far as we can hear. Ours may be among them.
    pub voting: Vec<DiskId>,
    /// The sender's process has been calling for so long that all of those were voting after it started.
    pub has_waited: bool,
    pub has_majority_without_sender: bool,
    /// Our files are a copy, so we may lack what would tell against the sender.
    pub is_copy: bool,
    pub vouching: Vouching,
}

/// What we make of a hello.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Judgement {
    pub finding: Finding,
    /// The applied logs are proven to differ. Any other reason to differ is only a suspicion.
    pub logs_differ: bool,
    /// We must not drop our suspicion when its evidence goes, but only when others have verified the process.
    pub stays_suspect: bool,
    /// The peer remembers votes that this disk of ours lacks.
    pub accuses: Option<DiskId>,
    /// That disk has made no vote that the peer's account lacks, so it may simply be old.
    pub may_be_old: bool,
    /// A majority works without the peer, so it may give up its disk's ID.
    pub is_spare: bool,
}

impl Knowledge<'_> {
    pub fn judge(&self, from: MemberId, hello: &Hello) -> Judgement {
        let descent = self.descent_of(hello);
        let (own_disk, own_count) = &self.own;
        let dispute = |disk: DiskId| {
            let ours = if disk == *own_disk { Some(own_count) } else { self.counts.get(disk) };
            ours?.dispute(&VoteCount::find(disk, &hello.vote_counts)?)
        };
        let is_firm = |disk: DiskId, dispute: Dispute| match (disk == *own_disk, self.voting.contains(&disk))
        {
            (true, is_voting) => is_voting || dispute.ours_has_more || !dispute.theirs_has_more,
            (false, is_voting) => dispute.is_split() || (is_voting && dispute.has_lost_votes),
        };
        let members = self.history.applied().members();
        let third_parties = members.voters().filter(|(id, disk)| *id != from && disk != own_disk);
        let third_parties = third_parties.map(|(_, disk)| disk);
        let disputes: Vec<_> =
            third_parties.chain([*own_disk]).filter_map(|disk| Some((disk, dispute(disk)?))).collect();
        let firm = disputes.iter().filter(|(disk, dispute)| is_firm(*disk, *dispute)).count();
        let against_us = dispute(*own_disk).map(|dispute| is_firm(*own_disk, dispute));
        // It is the peer's own account that is tested here, so the roles are the other way round.
        let accounts = self.counts.get(hello.disk).zip(VoteCount::find(hello.disk, &hello.vote_counts));
        let has_forgotten = accounts.is_some_and(|(ours, its)| its.forgot || its.dispute(ours).is_some());

        let logs_differ = descent == Some(Descent::Foreign);
        let is_unproven = descent.is_some_and(|descent| descent != Descent::Proven) && !hello.is_verified;
        // Neither an old disk nor a witness to one explains these. A verified peer is still believed about a minority.
        let is_unexplained = against_us == Some(true)
            || disputes.iter().any(|(_, dispute)| dispute.is_split())
            || (firm > 0 && (has_forgotten || (is_unproven && self.has_waited)));
        let counts_differ = firm >= members.quorum() || (is_unexplained && !hello.is_verified);
        let differs = logs_differ || counts_differ;
        let is_known =
            self.counts.get(hello.disk).is_some() || members.voters().any(|(_, disk)| disk == hello.disk);
        let may_have_forgotten = has_forgotten || hello.is_copy;
        let lacks_proof = is_unproven && (may_have_forgotten || !is_known) && !differs;
        // It is normal for a peer to know of a later run than we do, unless we can hear the earlier one voting.
        let is_harmless =
            disputes.iter().all(|(disk, dispute)| !dispute.has_lost_votes && !self.voting.contains(disk));
        // Only time tells a witness to an old disk from a copy's disk, since the accused may be just about to vote.
        let is_premature = is_unproven && !is_harmless && !self.has_waited;
        let is_clean =
            !differs && !may_have_forgotten && !lacks_proof && !is_premature && against_us.is_none();
        // A whole cluster may have been stopped to be moved, so statuses from before this process do not count.
        let is_spare = self.has_majority_without_sender && self.has_waited;
        let supports = is_clean && !self.is_copy && (is_spare || !hello.is_from_missed_move(self.vouching));
        // Once we vote, a majority has told us what it remembers, so our word can stand for theirs.
        let is_informed = self.history.applied().known && self.voting.contains(own_disk);
        let finding = Finding {
            differs,
            is_compared: descent.is_some() && !lacks_proof,
            unprovable: match lacks_proof && is_informed && (is_spare || !hello.is_copy) {
                false => Unprovable::No,
                true if may_have_forgotten => Unprovable::OldDisk,
                true => Unprovable::UnknownDisk,
            },
            supports,
            vouches: supports && is_harmless && descent.is_some() && is_informed,
        };
        let accuses = dispute(*own_disk).filter(|dispute| dispute.theirs_has_more).map(|_| *own_disk);
        Judgement {
            finding,
            logs_differ,
            stays_suspect: false,
            accuses,
            may_be_old: against_us == Some(false),
            is_spare,
        }
    }

    /// Whether the peer's log is a prefix of ours, or `None` if it is longer.
    fn descent_of(&self, hello: &Hello) -> Option<Descent> {
        let Some((point, checksum)) = &hello.log else { return Some(Descent::Proven) };
        let applied = Some(self.history.applied()).filter(|ours| ours.known && ours.slot >= point.slot)?;
        let is_covered = |prefix| applied.cut.covers(prefix) || applied.was_removed(prefix.run.member);
        let ours = self.history.checksum_at(point.slot).filter(|ours| ours.since == checksum.since);
        Some(match applied.lineage.descent_of(point) {
            _ if ours.is_some_and(|ours| ours != *checksum) => Descent::Foreign,
            _ if !point.cut.prefixes().all(is_covered) => Descent::Foreign,
            Descent::Ours if ours.is_some() || point.slot == 0 => Descent::Proven,
            descent => descent,
        })
    }
}
