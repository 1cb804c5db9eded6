//! Finds old disks. A disk that was put back to an earlier state looks healthy to its own replica,
//! so the others remember how many votes each disk had made, and pass that on.

use std::collections::BTreeMap;
use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::cut::Run;
use crate::limits::MARKS_MAX;
use crate::members::{DiskId, MemberId};

/// How far a disk had come in the latest run that we know of.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Mark {
    pub run: Run,
    /// From the count of votes that the run found on the disk, to the count that it has synced.
    pub votes: Range<u64>,
    /// Some run found fewer votes than an earlier one had made.
    pub forgot: bool,
    /// The disks whose replicas have compared this run with what they remember.
    pub witnesses: Vec<DiskId>,
}

impl Mark {
    pub fn new(run: Run, votes: Range<u64>) -> Self {
        Self { run, votes, forgot: false, witnesses: Vec::new() }
    }

    fn merge(&mut self, mut other: Self) {
        if other.run > self.run {
            std::mem::swap(self, &mut other);
        }
        self.forgot |= other.forgot;
        if other.run == self.run {
            self.votes.end = self.votes.end.max(other.votes.end);
            other.witnesses.into_iter().for_each(|witness| self.witness(witness));
        } else {
            self.forgot |= other.votes.end > self.votes.start;
        }
    }

    fn witness(&mut self, disk: DiskId) {
        if !self.witnesses.contains(&disk) && self.witnesses.len() < MARKS_MAX {
            self.witnesses.push(disk);
        }
    }
}

#[derive(Debug, Default)]
pub(crate) struct Marks {
    marks: BTreeMap<DiskId, Mark>,
    /// There is news that is not in the WAL.
    pub unwritten: bool,
    /// There is news that a starting replica is waiting for.
    pub untold: bool,
}

impl Marks {
    pub fn get(&self, disk: DiskId) -> Option<&Mark> {
        self.marks.get(&disk)
    }

    /// Takes in what was heard of `disk`, as the replica on disk `witness`.
    pub fn merge(&mut self, disk: DiskId, heard: Mark, witness: DiskId) {
        let summary = |mark: &Mark| ((mark.run, mark.forgot, mark.witnesses.len()), mark.votes.end);
        let before = self.get(disk).map(summary);

        let mark = self.marks.entry(disk).or_insert_with(|| Mark::new(heard.run, heard.votes.clone()));
        mark.merge(heard);
        mark.witness(witness);
        self.unwritten |= before != Some(summary(mark));
        self.untold |= before.map(|(news, _)| news) != Some(summary(mark).0);
    }

    /// Forgets the surplus, but never the latest disk of a member. All replicas pick the same ones, or
    /// each would keep telling the others as news what they had just forgotten.
    pub fn trim(&mut self, is_member: impl Fn(MemberId) -> bool) {
        while self.marks.len() > MARKS_MAX {
            let is_latest = |run: Run| {
                !self.marks.values().any(|other| other.run.member == run.member && other.run > run)
            };
            let worth = |run: Run| (is_member(run.member) && is_latest(run), run);
            let least = self.marks.iter().min_by_key(|(_, mark)| worth(mark.run)).map(|(disk, _)| *disk);
            self.marks.remove(&least.expect("there are marks"));
        }
    }

    /// The marks, with witnesses only for the runs that may still be `waiting` for them.
    pub fn to_list(&self, waiting: impl Fn(Run) -> bool) -> Vec<(DiskId, Mark)> {
        let witnesses = |mark: &Mark| if waiting(mark.run) { mark.witnesses.clone() } else { Vec::new() };
        self.marks
            .iter()
            .map(|(disk, mark)| (*disk, Mark { witnesses: witnesses(mark), ..mark.clone() }))
            .collect()
    }

    pub fn take_record(&mut self) -> Vec<(DiskId, Mark)> {
        self.unwritten = false;
        self.to_list(|_| false)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::run;

    #[test]
    fn a_members_mark_outlasts_any_number_of_departed_ones() {
        let mut marks = Marks::default();
        for id in 0..2 * MARKS_MAX as u32 {
            let run = Run { member: MemberId(id), generation: 1, nonce: 0 };
            marks.merge(DiskId(id.into()), Mark::new(run, 0..5), DiskId(0));
            marks.trim(|member| member == MemberId(0));
        }
        assert_eq!(marks.marks.len(), MARKS_MAX);
        assert!(marks.get(DiskId(0)).is_some());
    }

    #[test]
    fn departed_members_and_replaced_disks_are_forgotten_before_a_members_latest() {
        let mut marks = Marks::default();
        for (disk, run) in (0..).zip((1..=MARKS_MAX as u64).map(|generation| run(1, generation))) {
            marks.merge(DiskId(disk), Mark::new(run, 0..5), DiskId(0));
        }
        marks.merge(DiskId(100), Mark::new(run(0, 1), 0..5), DiskId(0));
        marks.trim(|_| true);
        assert!(marks.get(DiskId(0)).is_none());
        for id in 2..2 * MARKS_MAX as u32 {
            marks.merge(DiskId(100 + u64::from(id)), Mark::new(run(id, 1), 0..5), DiskId(0));
            marks.trim(|member| member <= MemberId(1));
        }
        assert!(marks.get(DiskId(MARKS_MAX as u64 - 1)).is_some() && marks.get(DiskId(100)).is_some());
    }

    #[test]
    fn more_votes_are_written_down_and_a_new_witness_is_told_too() {
        let mut marks = Marks::default();
        let mut news = |votes, witness| {
            marks.take_record();
            marks.untold = false;
            marks.merge(DiskId(1), Mark::new(run(1, 1), 0..votes), DiskId(witness));
            (marks.unwritten, marks.untold)
        };
        assert_eq!([news(1, 0), news(1, 0)], [(true, true), (false, false)]);
        assert_eq!([news(2, 0), news(2, 1)], [(true, false), (true, true)]);
        (0..1000).for_each(|witness| _ = news(2, witness));
        assert_eq!(marks.to_list(|_| true)[0].1.witnesses.len(), MARKS_MAX);
        assert!(marks.take_record()[0].1.witnesses.is_empty());
    }

    #[test]
    fn a_run_that_found_fewer_votes_than_an_earlier_one_made_has_forgotten() {
        for (found, forgot) in [(5, false), (4, true)] {
            let mut marks = Marks::default();
            marks.merge(DiskId(1), Mark::new(run(1, 1), 0..5), DiskId(7));
            let later = Mark { witnesses: vec![DiskId(8)], ..Mark::new(run(1, 2), found..9) };
            marks.merge(DiskId(1), later.clone(), DiskId(0));
            marks.merge(DiskId(1), Mark { witnesses: vec![DiskId(9)], ..later }, DiskId(0));
            let mark = marks.get(DiskId(1)).unwrap();
            let has_vouched = [0, 7, 8, 9].map(|disk| mark.witnesses.contains(&DiskId(disk)));
            assert_eq!((mark.forgot, has_vouched), (forgot, [true, false, true, true]));
        }
    }
}
