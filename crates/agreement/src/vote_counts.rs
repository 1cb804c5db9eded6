//! Finds old disks. A disk that was put back to an earlier state looks healthy to its own replica,
//! so the others remember how many votes each disk had made, and pass that on.

use std::collections::BTreeMap;
use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::cut::Run;
use crate::limits::{LINEAGE_RUNS_MAX, VOTE_COUNTS_MAX};
use crate::members::{DiskId, MemberId};

/// How far a disk had come in the latest run that we know of.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct VoteCount {
    pub run: Run,
    /// From the count of votes that the run found on the disk, to the count that it has synced.
    pub votes: Range<u64>,
    /// Some run found fewer votes than an earlier one had made.
    pub forgot: bool,
    /// The disks whose replicas have compared this run with what they remember.
    pub witnesses: Vec<DiskId>,
    /// The runs before this one, oldest first. Without them, a disk from a copy of the cluster could hide
    /// the votes that it lacks behind as many that it made there. They are encoded as further counts of the same disk.
    #[serde(skip)]
    pub earlier: Vec<(Run, Range<u64>)>,
}

/// Two accounts of one disk, of which a peer's would show that the disk in ours lacks votes, or the reverse.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Dispute {
    /// Together they show a run that found fewer votes than an earlier one had made. Otherwise the peer only knows
    /// of a later run with more votes.
    pub has_lost_votes: bool,
    /// Which accounts have votes from after the point at which they part.
    pub ours_has_more: bool,
    pub theirs_has_more: bool,
    /// The disk has voted again after losing votes. Otherwise both accounts may be of the same lost votes.
    pub has_two_lives: bool,
}

impl Dispute {
    /// The disk has voted in two separate lives.
    pub fn is_split(&self) -> bool {
        self.ours_has_more && self.theirs_has_more && self.has_two_lives
    }
}

/// The count of votes found by the first of these runs that found fewer than the run before it had made.
fn first_loss(runs: &[(Run, Range<u64>)]) -> Option<u64> {
    runs.windows(2).find(|pair| pair[0].1.end > pair[1].1.start).map(|pair| pair[1].1.start)
}

/// Whether one of these runs has voted although it found fewer votes than an earlier one had made.
fn have_two_lives(runs: &[(Run, Range<u64>)]) -> bool {
    let mut made = 0;
    let mut voted = runs.iter().map(|(_, votes)| votes).filter(|votes| !votes.is_empty());
    voted.any(|votes| votes.start < std::mem::replace(&mut made, votes.end))
}

impl VoteCount {
    pub fn new(run: Run, votes: Range<u64>) -> Self {
        Self { run, votes, forgot: false, witnesses: Vec::new(), earlier: Vec::new() }
    }

    /// All that a list of counts says of one disk.
    pub fn find(disk: DiskId, counts: &[(DiskId, Self)]) -> Option<Self> {
        let counts = counts.iter().filter(|(of, _)| *of == disk).map(|(_, count)| count.clone());
        counts.reduce(|mut all, count| {
            all.merge(count);
            all
        })
    }

    /// One count for each of the `latest` runs, to be encoded.
    pub fn by_run(&self, latest: usize) -> impl Iterator<Item = Self> + '_ {
        let older = (self.earlier.len() + 1).saturating_sub(latest);
        self.runs().skip(older).map(|(run, votes)| Self { forgot: self.forgot, ..Self::new(run, votes) })
    }

    fn runs(&self) -> impl Iterator<Item = (Run, Range<u64>)> + '_ {
        self.earlier.iter().cloned().chain([(self.run, self.votes.clone())])
    }

    /// The runs of both accounts, in order, each with the most votes that either knows of.
    fn runs_with(&self, other: &Self) -> Vec<(Run, Range<u64>)> {
        let mut runs: Vec<_> = self.runs().chain(other.runs()).collect();
        runs.sort_by_key(|(run, votes)| (*run, std::cmp::Reverse(votes.end)));
        runs.dedup_by_key(|(run, _)| *run);
        runs
    }

    /// Compares a peer's account of the same disk with ours, unless we already know that the disk has forgotten votes.
    pub fn dispute(&self, theirs: &Self) -> Option<Dispute> {
        let runs = self.runs_with(theirs);
        let parting = first_loss(&runs);
        let has_lost_votes = parting.is_some() || theirs.forgot;
        let is_overtaken = theirs.run > self.run && theirs.votes.end > self.votes.end;
        ((has_lost_votes || is_overtaken) && !self.forgot).then(|| Dispute {
            has_lost_votes,
            has_two_lives: have_two_lives(&runs),
            ours_has_more: parting.is_some_and(|votes| self.votes.end > votes),
            // A witness may also have heard of the old disk's new run, so the lost votes need not be in its latest.
            theirs_has_more: parting
                .is_none_or(|parting| theirs.runs().any(|(_, votes)| votes.end > parting)),
        })
    }

    pub fn merge(&mut self, mut other: Self) {
        if other.run > self.run {
            std::mem::swap(self, &mut other);
        }
        self.forgot |= other.forgot;
        if other.run != self.run || !other.earlier.is_empty() {
            let runs = self.runs_with(&other);
            self.forgot |= first_loss(&runs).is_some();
            // A run that made no vote says nothing that the next does not.
            let voted = runs.windows(2).filter(|pair| pair[0].1 != (pair[1].1.start..pair[1].1.start));
            self.earlier = voted.map(|pair| pair[0].clone()).collect();
            self.earlier.drain(..self.earlier.len().saturating_sub(LINEAGE_RUNS_MAX));
        }
        if other.run == self.run {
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
    /// There is news that is not in the WAL.
    unwritten: bool,
    /// Some of that news is of earlier runs.
    has_new_runs: bool,
    /// There is news that a starting replica is waiting for.
    untold: bool,
}

impl VoteCounts {
    pub fn get(&self, disk: DiskId) -> Option<&VoteCount> {
        self.counts.get(&disk)
    }

    /// The latest run of this member, on any of its disks.
    pub fn latest_run(&self, member: MemberId) -> Option<Run> {
        self.counts.values().map(|count| count.run).filter(|run| run.member == member).max()
    }

    pub fn is_untold(&self) -> bool {
        self.untold
    }

    /// Takes in what was heard of `disk`, as the replica on disk `witness`.
    pub fn merge(&mut self, disk: DiskId, heard: VoteCount, witness: DiskId) {
        let summary = |count: &VoteCount| ((count.run, count.forgot, count.witnesses.len()), count.votes.end);
        let before = self.get(disk).map(summary);

        let count = self.counts.entry(disk).or_insert_with(|| VoteCount::new(heard.run, heard.votes.clone()));
        self.has_new_runs |= heard.run > count.run;
        count.merge(heard);
        count.witness(witness);
        self.unwritten |= before != Some(summary(count));
        self.untold |= before.map(|(news, _)| news) != Some(summary(count).0);
    }

    /// Forgets the surplus, but never the latest disk of a member. All replicas pick the same ones, or
    /// each would keep telling the others as news what they had just forgotten.
    pub fn trim(&mut self, is_member: impl Fn(MemberId) -> bool) {
        while self.counts.len() > VOTE_COUNTS_MAX {
            let is_latest = |run: Run| {
                !self.counts.values().any(|other| other.run.member == run.member && other.run > run)
            };
            let worth = |run: Run| (is_member(run.member) && is_latest(run), run);
            let least = self.counts.iter().min_by_key(|(_, count)| worth(count.run)).map(|(disk, _)| *disk);
            self.counts.remove(&least.expect("there are counts"));
        }
    }

    /// The counts for a report, with witnesses only for the runs that may still be `waiting` for them.
    pub fn take_report(&mut self, waiting: impl Fn(Run) -> bool) -> Vec<(DiskId, VoteCount)> {
        self.untold = false;
        self.to_list(waiting)
    }

    pub fn is_unwritten(&self) -> bool {
        self.unwritten
    }

    fn to_list(&self, waiting: impl Fn(Run) -> bool) -> Vec<(DiskId, VoteCount)> {
        let witnesses =
            |count: &VoteCount| if waiting(count.run) { count.witnesses.clone() } else { Vec::new() };
        self.counts
            .iter()
            .map(|(disk, count)| {
                (*disk, VoteCount { witnesses: witnesses(count), earlier: Vec::new(), ..count.clone() })
            })
            .collect()
    }

    pub fn take_record(&mut self) -> Vec<(DiskId, VoteCount)> {
        self.unwritten = false;
        if self.has_new_runs { self.take_whole_record() } else { self.to_list(|_| false) }
    }

    /// A record that makes all earlier ones unnecessary.
    pub fn take_whole_record(&mut self) -> Vec<(DiskId, VoteCount)> {
        (self.unwritten, self.has_new_runs) = (false, false);
        self.by_run(usize::MAX).collect()
    }

    /// A count for each of the `latest` runs of each disk.
    pub fn by_run(&self, latest: usize) -> impl Iterator<Item = (DiskId, VoteCount)> + '_ {
        self.counts.iter().flat_map(move |(disk, count)| count.by_run(latest).map(|count| (*disk, count)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::run;

    #[test]
    fn a_members_count_outlasts_any_number_of_departed_ones() {
        let mut counts = VoteCounts::default();
        for id in 0..2 * VOTE_COUNTS_MAX as u32 {
            let run = Run { member: MemberId(id), generation: 1, nonce: 0 };
            counts.merge(DiskId(id.into()), VoteCount::new(run, 0..5), DiskId(0));
            counts.trim(|member| member == MemberId(0));
        }
        assert_eq!(counts.counts.len(), VOTE_COUNTS_MAX);
        assert!(counts.get(DiskId(0)).is_some());
    }

    #[test]
    fn departed_members_and_replaced_disks_are_forgotten_before_a_members_latest() {
        let mut counts = VoteCounts::default();
        for (disk, run) in (0..).zip((1..=VOTE_COUNTS_MAX as u64).map(|generation| run(1, generation))) {
            counts.merge(DiskId(disk), VoteCount::new(run, 0..5), DiskId(0));
        }
        counts.merge(DiskId(100), VoteCount::new(run(0, 1), 0..5), DiskId(0));
        counts.trim(|_| true);
        assert!(counts.get(DiskId(0)).is_none());
        for id in 2..2 * VOTE_COUNTS_MAX as u32 {
            counts.merge(DiskId(100 + u64::from(id)), VoteCount::new(run(id, 1), 0..5), DiskId(0));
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
            counts.merge(DiskId(1), VoteCount::new(run(1, 1), 0..votes), DiskId(witness));
            (counts.unwritten, counts.untold)
        };
        assert_eq!([news(1, 0), news(1, 0)], [(true, true), (false, false)]);
        assert_eq!([news(2, 0), news(2, 1)], [(true, false), (true, true)]);
        (0..1000).for_each(|witness| _ = news(2, witness));
        assert_eq!(counts.to_list(|_| true)[0].1.witnesses.len(), VOTE_COUNTS_MAX);
        assert!(counts.take_record()[0].1.witnesses.is_empty());
    }

    #[test]
    fn two_witnesses_to_the_same_lost_votes_are_not_from_two_lives() {
        let ours = VoteCount::new(run(1, 1), 0..9);
        for (votes_since, is_split) in [(0, false), (1, true)] {
            let mut theirs = ours.clone();
            theirs.merge(VoteCount::new(run(1, 2), 4..4 + votes_since));
            assert_eq!(ours.dispute(&theirs).unwrap().is_split(), is_split);
        }
    }

    #[test]
    fn a_run_that_found_fewer_votes_than_an_earlier_one_made_has_forgotten() {
        for (found, forgot) in [(5, false), (4, true)] {
            let mut counts = VoteCounts::default();
            counts.merge(DiskId(1), VoteCount::new(run(1, 1), 0..5), DiskId(7));
            let later = VoteCount { witnesses: vec![DiskId(8)], ..VoteCount::new(run(1, 2), found..9) };
            counts.merge(DiskId(1), later.clone(), DiskId(0));
            counts.merge(DiskId(1), VoteCount { witnesses: vec![DiskId(9)], ..later }, DiskId(0));
            let count = counts.get(DiskId(1)).unwrap();
            let has_compared = [0, 7, 8, 9].map(|disk| count.witnesses.contains(&DiskId(disk)));
            assert_eq!((count.forgot, has_compared), (forgot, [true, false, true, true]));
        }
    }
}
