//! Who we are: a run, which owns a lane, and a disk, which owns votes.
//!
//! Each start begins a new run. It stays silent in every slot until a majority of voters have
//! compared our count of votes with what they remember. If we have forgotten any, or have no WAL
//! at all, we take a new disk ID, catch up, and ask through our lane for an era that names it.

use std::time::Duration;

use rand::Rng;

use super::Replica;
use crate::cut::Run;
use crate::members::{Change, ChangeRefused, DiskId, Member, MemberId};
use crate::peer::Mark;
use crate::wal::{Base, Place, Record};

/// A lone voter's disk may be from before others joined. It knows none of them to call, so it must wait
/// until they have missed it and called again, which takes up to two seconds and a few round trips.
const LONE_GRACE_FACTOR: u32 = 8;

#[derive(Debug)]
pub(super) struct Identity {
    pub disk: DiskId,
    /// We may change registers. Whether they count is up to each era.
    pub voting: bool,
    /// The count of votes with which this run began, and the record that says so.
    began: (u64, Place),
    vouched_at: Option<Duration>,
    /// The version of the members in which we last asked for our vote.
    asked_in: Option<u64>,
}

impl Identity {
    pub fn new(disk: DiskId) -> Self {
        Self { disk, voting: false, began: (0, Place::default()), vouched_at: None, asked_in: None }
    }
}

impl Replica {
    /// Asks for `list` to be the members. If it wins, [`Self::members`] moves to the next version
    /// with that list; if another change comes first, it has no effect.
    ///
    /// Add a member with no disk: it asks for its own vote once it has caught up.
    pub fn change_members(
        &mut self,
        now: Duration,
        base_version: u64,
        list: Vec<Member>,
    ) -> Result<(), ChangeRefused> {
        self.set_clock(now);
        let change = Change { base_version, list };
        let members = self.members().after(&change, self.history.applied.last_id)?;
        let live = members.voters().filter(|(id, disk)| self.is_live_voter(*id, *disk)).count();
        if live < members.quorum() {
            return Err(ChangeRefused::NoLiveMajority { live, needed: members.quorum() });
        }
        self.check_coverage(&members)?;
        self.own.change = Some(change);
        Ok(())
    }

    fn is_live_voter(&self, id: MemberId, disk: DiskId) -> bool {
        if id == self.me {
            return disk == self.identity.disk && self.identity.voting && self.view.current;
        }
        let mut statuses = self.peers.prompt().filter_map(|(_, peer)| peer.status.as_ref());
        statuses.any(|status| status.disk == disk && status.voting && status.current)
    }

    /// Whether our votes count in the era in force.
    pub(super) fn is_voter(&self) -> bool {
        self.identity.voting
            && self.members().get(self.me).is_some_and(|member| member.disk == Some(self.identity.disk))
    }

    /// Our own mark. There is none until the run's generation is synced: if a crash let the next
    /// run take that generation again, an honest disk could look like an old one.
    pub(super) fn own_mark(&self) -> Option<Mark> {
        let (votes, place) = self.identity.began;
        let synced = self.recorder.synced_votes().max(votes);
        self.wal.is_synced(place).then(|| Mark::new(self.own.end.run, votes..synced))
    }

    /// Moves to a run that comes after `earlier`, if ours does not.
    pub(super) fn outrank(&mut self, earlier: Run) {
        if earlier.member == self.me && earlier > self.own.end.run {
            self.begin_run(earlier);
        }
    }

    pub(super) fn begin_run(&mut self, after: Run) {
        self.own.restart(Run {
            member: self.me,
            generation: after.generation + 1,
            nonce: self.rng.next_u64(),
        });
        self.identity.began = (self.recorder.votes, self.write_base());
        (self.identity.vouched_at, self.identity.asked_in) = (None, None);
    }

    pub(super) fn write_base(&mut self) -> Place {
        let (disk, generation) = (self.identity.disk, self.own.end.run.generation);
        self.wal.add_urgent(&Record::Base(Base {
            disk,
            generation,
            votes: self.recorder.votes,
            retired: self.retired.clone(),
        }))
    }

    pub(super) fn check_identity(&mut self) {
        if let Some(applied) = self.history.applied.cut.of(self.me) {
            self.outrank(applied.run);
        }
        let Some(own) = self.own_mark() else { return };
        self.marks.merge(self.identity.disk, own, self.identity.disk);
        let mark = self.marks.get(self.identity.disk).expect("just merged");
        if mark.forgot {
            self.identity = Identity::new(DiskId(self.rng.next_u64()));
            self.begin_run(mark.run.max(self.own.end.run));
        } else if mark.run != self.own.end.run {
            self.outrank(mark.run);
        } else if !self.identity.voting {
            let members = self.history.applied.members();
            let witnesses = members.voters().filter(|(_, disk)| mark.witnesses.contains(disk)).count();
            if witnesses >= members.quorum() {
                let vouched_at = *self.identity.vouched_at.get_or_insert(self.now);
                let graces = match members.voters().count() {
                    1 => LONE_GRACE_FACTOR,
                    voters => u32::from(witnesses < voters),
                };
                self.identity.voting = self.now >= vouched_at + self.settings.start_grace * graces;
            }
        } else if !self.is_voter() {
            self.ask_for_vote();
        }
    }

    fn ask_for_vote(&mut self) {
        let version = self.members().version;
        let caught_up = self.view.current && self.view.connected && self.history.applied.is_member(self.me);
        if caught_up && self.identity.asked_in != Some(version) && self.own.change.is_none() {
            let mut list = self.members().list.clone();
            list.iter_mut()
                .filter(|member| member.id == self.me)
                .for_each(|member| member.disk = Some(self.identity.disk));
            self.own.change = Some(Change { base_version: version, list });
            self.identity.asked_in = Some(version);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Checkpoint, Members, Settings, Start, genesis_record};

    #[test]
    fn a_disk_that_remembers_no_other_voter_still_waits_for_objections() {
        let (me, disk, settings) = (MemberId(1), DiskId(1), Settings::default());
        let grace = settings.start_grace * LONE_GRACE_FACTOR;
        let [name, peer_address, client_address] = Default::default();
        let list = vec![Member { id: me, name, peer_address, client_address, disk: Some(disk) }];
        let (checkpoint, records) =
            (Checkpoint::genesis(Members { version: 0, list }), vec![genesis_record(disk)]);
        let start = Start { me, settings, seed: [0; 32], checkpoint, first_record: 0, records };
        let mut replica = Replica::start(start, Duration::ZERO).unwrap();
        let began = replica.poll_write().unwrap();
        replica.handle_synced(Duration::ZERO, began.end);
        for (now, votes) in [(Duration::ZERO, false), (grace / 2, false), (grace, true)] {
            replica.tick(now);
            assert_eq!(replica.is_voter(), votes, "after {now:?}");
        }
    }
}
