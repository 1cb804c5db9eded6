//! Whether our disk may vote.
//!
//! A disk that was emptied, damaged or restored from an old copy has forgotten votes, and voting again in
//! those slots could fork the log. So after each start we stay silent in every slot until a majority of the
//! voters have compared our count of votes with what they remember. If we have forgotten any, or have no
//! WAL at all, we take a new disk ID. Its votes count once the members name it.
//!
//! That majority may not know better, so evidence that the disk may be old is written down as a [`Doubt`]. No time and no
//! restart ends it. The disk is not verified and does not vote, and it keeps its data, since an operator may yet vouch for it.
//! It takes a new ID once a majority works without it, or a verified peer has shown that it is old.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::cut::Run;
use crate::members::{DiskId, Members};
use crate::vote_counts::{VoteCount, VoteCounts};
use crate::wal::{Place, Wal};

/// A lone voter's disk may be from before others joined. It knows none of them to call, so it must wait
/// until they have missed it and called again, which takes up to two seconds and a few round trips.
const LONE_GRACE_FACTOR: u32 = 8;

/// Why a disk may have forgotten votes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Doubt {
    /// Its files are a copy of those that the replica wrote.
    Copied,
    /// A peer has remembered votes that it lacks.
    Accused,
}

#[derive(Debug)]
pub(crate) struct Identity {
    disk: DiskId,
    may_vote: bool,
    /// A peer that we do not believe yet says that this disk is old, so we must not begin to vote.
    is_accused: bool,
    doubt: Option<Doubt>,
    /// The count of votes with which this run began, and the record that says so.
    began: (u64, Place),
    /// When a majority had found nothing wrong with this run.
    confirmed_at: Option<Duration>,
    /// How long the remaining voters then get to object.
    grace: Duration,
}

/// What the comparison of vote counts calls for.
#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Verdict {
    Sound,
    /// This disk had a run that sorts after the present one, so we must begin one after that.
    LaterRun(Run),
    /// This disk has forgotten votes. We must take a new ID, and begin a run after this one.
    Forgot(Run),
}

impl Identity {
    pub fn new(disk: DiskId, grace: Duration) -> Self {
        Self {
            disk,
            may_vote: false,
            is_accused: false,
            doubt: None,
            began: (0, Place::default()),
            confirmed_at: None,
            grace,
        }
    }

    pub fn disk(&self) -> DiskId {
        self.disk
    }

    /// Whether we may change our registers. Whether they count is up to each era's members.
    pub fn may_vote(&self) -> bool {
        self.may_vote
    }

    pub fn set_accused(&mut self, is_accused: bool) {
        self.is_accused = is_accused;
    }

    pub fn doubt(&self) -> Option<Doubt> {
        self.doubt
    }

    pub fn set_doubt(&mut self, doubt: Option<Doubt>) {
        self.doubt = doubt;
    }

    pub fn replace_disk(&mut self, disk: DiskId) {
        *self = Self::new(disk, self.grace);
    }

    /// A run has begun with this many votes on the disk, as the record at `place` says.
    pub fn begin_run(&mut self, votes: u64, place: Place) {
        (self.began, self.confirmed_at) = ((votes, place), None);
    }

    /// Our own count. There is none until the run's generation is synced: if a crash let the next run take
    /// that generation again, an honest disk could look like an old one.
    pub fn vote_count(&self, run: Run, synced_votes: u64, wal: &Wal) -> Option<VoteCount> {
        wal.is_synced(self.began.1).then(|| self.unsynced_vote_count(run, synced_votes))
    }

    /// The same, for a hello. That may leave at once, since nobody remembers it.
    pub fn unsynced_vote_count(&self, run: Run, synced_votes: u64) -> VoteCount {
        VoteCount::new(run, self.began.0..synced_votes.max(self.began.0))
    }

    /// Compares our `own` count with what the others remember, and lets us vote once enough of them agree.
    pub fn check(
        &mut self,
        now: Duration,
        own: VoteCount,
        counts: &mut VoteCounts,
        members: &Members,
    ) -> Verdict {
        let run = own.run;
        counts.merge(self.disk, own, self.disk);
        let known = counts.get(self.disk).expect("it was just merged");
        if known.forgot {
            return Verdict::Forgot(known.run.max(run));
        }
        if known.run != run {
            return Verdict::LaterRun(known.run);
        }
        let witnesses = members.voters().filter(|(_, disk)| known.witnesses.contains(disk)).count();
        if !self.may_vote && !self.is_accused && self.doubt.is_none() && witnesses >= members.quorum() {
            let graces = match members.voters().count() {
                1 => LONE_GRACE_FACTOR,
                voters => u32::from(witnesses < voters),
            };
            self.may_vote = now >= *self.confirmed_at.get_or_insert(now) + self.grace * graces;
        }
        Verdict::Sound
    }
}
