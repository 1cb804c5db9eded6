//! A second guard against old disks, for the case that the anchor was restored together with the disk. Every replica
//! remembers how many votes each disk has made, and gossips those counts.

use std::collections::BTreeMap;
use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::cut::Incarnation;
use crate::limits::VOTE_COUNTS_MAX;
use crate::members::{DiskId, MemberId};

/// Of more incarnations, a disk remembers the earliest: a clone parts from the original in those.
const OWN_PAST_MAX: usize = 256;

/// How far a disk had come in the latest incarnation that we know of.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct VoteCount {
    pub incarnation: Incarnation,
    /// From the count of votes that the incarnation found on the disk, to the count that it has synced.
    pub votes: Range<u64>,
    /// Some incarnation found fewer votes on the disk than an earlier one had made.
    pub forgot: bool,
    /// The disks whose replicas have compared this incarnation with what they remember.
    pub witnesses: Vec<DiskId>,
}

impl VoteCount {
    pub fn new(incarnation: Incarnation, votes: Range<u64>) -> Self {
        Self { incarnation, votes, forgot: false, witnesses: Vec::new() }
    }

    /// Whether these are two incarnations of one disk, of which the later found fewer votes than the earlier had made.
    pub fn overlaps(&self, other: &Self) -> bool {
        let (earlier, later) =
            if self.incarnation < other.incarnation { (self, other) } else { (other, self) };
        earlier.incarnation != later.incarnation && earlier.votes.end > later.votes.start
    }

    pub fn merge(&mut self, mut other: Self) {
        if other.incarnation > self.incarnation {
            std::mem::swap(self, &mut other);
        }
        self.forgot |= other.forgot || self.overlaps(&other);
        if other.incarnation == self.incarnation {
            self.votes.end = self.votes.end.max(other.votes.end);
            other.witnesses.into_iter().for_each(|witness| self.witness(witness));
        }
    }

    fn witness(&mut self, disk: DiskId) {
        if !self.witnesses.contains(&disk) && self.witnesses.len() < VOTE_COUNTS_MAX {
            self.witnesses.push(disk);
        }
    }
}

#[derive(Debug, Default)]
pub(crate) struct VoteCounts {
    counts: BTreeMap<DiskId, VoteCount>,
    /// The incarnations in which our own disk has voted, as far back as its WAL goes.
    own_past: BTreeMap<Incarnation, Range<u64>>,
    /// There is news that is not in the WAL.
    unwritten: bool,
    /// There is news that a starting replica is waiting for.
    untold: bool,
}

impl VoteCounts {
    pub fn get(&self, disk: DiskId) -> Option<&VoteCount> {
        self.counts.get(&disk)
    }

    /// The latest incarnation of this member, on any of its disks.
    pub fn latest_incarnation(&self, member: MemberId) -> Option<Incarnation> {
        self.counts
            .values()
            .map(|count| count.incarnation)
            .filter(|incarnation| incarnation.member == member)
            .max()
    }

    /// Whether a peer's `count` of our disk is from another life of it: both made the same vote, in different incarnations. One of
    /// the two lives was a clone's. The present incarnation cannot show that, if the disk had voted more often in this life.
    /// Only our incarnations that voted beyond the first `since` votes are compared.
    pub fn is_of_another_life(&self, count: &VoteCount, since: u64) -> bool {
        let others = self.own_past.iter().filter(|(incarnation, _)| **incarnation != count.incarnation);
        others
            .map(|(_, votes)| votes)
            .filter(|votes| votes.end > since)
            .any(|votes| votes.start.max(count.votes.start) < votes.end.min(count.votes.end))
    }

    pub fn is_untold(&self) -> bool {
        self.untold
    }

    /// Takes in what was heard of `disk`, as the replica on disk `witness`.
    pub fn merge(&mut self, disk: DiskId, heard: VoteCount, witness: DiskId) {
        let summary =
            |count: &VoteCount| ((count.incarnation, count.forgot, count.witnesses.len()), count.votes.end);
        let before = self.get(disk).map(summary);
        if disk == witness && !heard.votes.is_empty() && self.own_past.len() < OWN_PAST_MAX {
            let past = self.own_past.entry(heard.incarnation).or_insert(heard.votes.clone());
            past.end = past.end.max(heard.votes.end);
        }

        let count =
            self.counts.entry(disk).or_insert_with(|| VoteCount::new(heard.incarnation, heard.votes.clone()));
        count.merge(heard);
        count.witness(witness);
        self.unwritten |= before != Some(summary(count));
        self.untold |= before.map(|(news, _)| news) != Some(summary(count).0);
    }

    /// Drops the counts beyond the limit, but never that of a member's latest disk. All replicas drop the same ones, or
    /// they would keep resending each other what was just dropped.
    pub fn trim(&mut self, is_member: impl Fn(MemberId) -> bool) {
        while self.counts.len() > VOTE_COUNTS_MAX {
            let is_latest = |incarnation: Incarnation| {
                !self.counts.values().any(|other| {
                    other.incarnation.member == incarnation.member && other.incarnation > incarnation
                })
            };
            let worth = |incarnation: Incarnation| {
                (is_member(incarnation.member) && is_latest(incarnation), incarnation)
            };
            let least =
                self.counts.iter().min_by_key(|(_, count)| worth(count.incarnation)).map(|(disk, _)| *disk);
            self.counts.remove(&least.expect("there are counts"));
        }
    }

    /// The counts for a report, with witnesses only for the incarnations that may still be `waiting` for them.
    pub fn take_report(&mut self, waiting: impl Fn(Incarnation) -> bool) -> Vec<(DiskId, VoteCount)> {
        self.untold = false;
        self.to_list(waiting)
    }

    pub fn is_unwritten(&self) -> bool {
        self.unwritten
    }

    pub fn to_list(&self, waiting: impl Fn(Incarnation) -> bool) -> Vec<(DiskId, VoteCount)> {
        let witnesses =
            |count: &VoteCount| if waiting(count.incarnation) { count.witnesses.clone() } else { Vec::new() };
        self.counts
            .iter()
            .map(|(disk, count)| (*disk, VoteCount { witnesses: witnesses(count), ..count.clone() }))
            .collect()
    }

    pub fn take_record(&mut self) -> Vec<(DiskId, VoteCount)> {
        self.unwritten = false;
        self.to_list(|_| false)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::incarnation;

    #[test]
    fn a_members_count_outlasts_any_number_of_departed_ones() {
        let mut counts = VoteCounts::default();
        for id in 0..2 * VOTE_COUNTS_MAX as u32 {
            let incarnation = Incarnation { member: MemberId(id), generation: 1, nonce: 0 };
            counts.merge(DiskId(id.into()), VoteCount::new(incarnation, 0..5), DiskId(0));
            counts.trim(|member| member == MemberId(0));
        }
        assert_eq!(counts.counts.len(), VOTE_COUNTS_MAX);
        assert!(counts.get(DiskId(0)).is_some());
    }

    #[test]
    fn departed_members_and_replaced_disks_are_forgotten_before_a_members_latest() {
        let mut counts = VoteCounts::default();
        for (disk, incarnation) in
            (0..).zip((1..=VOTE_COUNTS_MAX as u64).map(|generation| incarnation(1, generation)))
        {
            counts.merge(DiskId(disk), VoteCount::new(incarnation, 0..5), DiskId(0));
        }
        counts.merge(DiskId(100), VoteCount::new(incarnation(0, 1), 0..5), DiskId(0));
        counts.trim(|_| true);
        assert!(counts.get(DiskId(0)).is_none());
        for id in 2..2 * VOTE_COUNTS_MAX as u32 {
            counts.merge(DiskId(100 + u64::from(id)), VoteCount::new(incarnation(id, 1), 0..5), DiskId(0));
            counts.trim(|member| member <= MemberId(1));
        }
        assert!(
            counts.get(DiskId(VOTE_COUNTS_MAX as u64 - 1)).is_some() && counts.get(DiskId(100)).is_some()
        );
    }

    #[test]
    fn more_votes_are_written_down_and_a_new_witness_is_told_too() {
        let mut counts = VoteCounts::default();
        let mut news = |votes, witness| {
            counts.take_record();
            counts.untold = false;
            counts.merge(DiskId(1), VoteCount::new(incarnation(1, 1), 0..votes), DiskId(witness));
            (counts.unwritten, counts.untold)
        };
        assert_eq!([news(1, 0), news(1, 0)], [(true, true), (false, false)]);
        assert_eq!([news(2, 0), news(2, 1)], [(true, false), (true, true)]);
        (0..1000).for_each(|witness| _ = news(2, witness));
        assert_eq!(counts.to_list(|_| true)[0].1.witnesses.len(), VOTE_COUNTS_MAX);
        assert!(counts.take_record()[0].1.witnesses.is_empty());
    }

    #[test]
    fn an_incarnation_that_found_fewer_votes_than_an_earlier_one_made_has_forgotten() {
        for (found, forgot) in [(5, false), (4, true)] {
            let mut counts = VoteCounts::default();
            counts.merge(DiskId(1), VoteCount::new(incarnation(1, 1), 0..5), DiskId(7));
            let later =
                VoteCount { witnesses: vec![DiskId(8)], ..VoteCount::new(incarnation(1, 2), found..9) };
            counts.merge(DiskId(1), later.clone(), DiskId(0));
            counts.merge(DiskId(1), VoteCount { witnesses: vec![DiskId(9)], ..later }, DiskId(0));
            let count = counts.get(DiskId(1)).unwrap();
            let has_compared = [0, 7, 8, 9].map(|disk| count.witnesses.contains(&DiskId(disk)));
            assert_eq!((count.forgot, has_compared), (forgot, [true, false, true, true]));
        }
    }
}
