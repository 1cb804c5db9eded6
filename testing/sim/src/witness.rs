//! Checks what agreement rests on, and not only agreement. A forgotten vote forks the log only if a slot
//! hung on that very vote, which hardly any incarnation brings about; the forgetting itself is easy to see.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use quorumline_replica::consensus::{
    Consensus, DiskId, DiskSpace, MemberId, Members, Recorded, Start, VotedBatches, Votes,
};

use crate::env::Env;
use crate::plan::Moment;
use crate::process::Process;

#[derive(Default)]
pub struct Witness {
    /// Disks that have forgotten votes, and so must never vote again.
    pub forgetful: BTreeSet<DiskId>,
    /// Disks that may go on voting for a while, and may give up their IDs until they are whole again.
    pub may_rename: BTreeSet<DiskId>,
    /// What each stopped replica had synced, unless its WAL has been tampered with since.
    left: BTreeMap<MemberId, Votes>,
    /// What each running replica had synced when we last looked.
    owed: BTreeMap<MemberId, Votes>,
    /// What each replica's votes rested on when we last looked, with the same exception.
    voted: BTreeMap<MemberId, VotedBatches>,
    /// For each process that runs on a forgetful disk, that disk and the votes that it found there.
    began: BTreeMap<MemberId, (DiskId, u64)>,
    synced: BTreeMap<MemberId, Synced>,
    /// By slot and era, the disks that have synced a vote there. It keeps the slots that nobody has applied.
    voters: BTreeMap<(u64, u64), BTreeSet<DiskId>>,
    checked_slot: u64,
    /// By version, all that any consensus has gone by. It may be ahead of every store.
    memberships: BTreeMap<u64, Members>,
    /// Entries below this are past retention somewhere, and so may be skipped.
    trimmed_to: u64,
    /// The slot that removed each former member.
    removed_in: BTreeMap<MemberId, u64>,
    /// How many records of WALs [`Self::check_synced`] has gone through.
    pub checked_records: u64,
}

/// The furthest that a replica's store has ever been.
#[derive(Clone, Copy, Default)]
struct Synced {
    slot: u64,
    whole_to: u64,
}

impl Witness {
    pub fn handle_members(&mut self, members: &Members) {
        self.memberships.entry(members.version).or_insert_with(|| members.clone());
    }

    /// Notes the votes that this process has synced. They count even if its disk is lost afterwards.
    pub fn handle_votes(&mut self, process: &Process) {
        let Votes { disk, steps, .. } = process.replica.consensus().votes();
        for slot in steps.into_keys().filter(|(number, _)| *number > self.checked_slot) {
            self.voters.entry(slot).or_default().insert(disk);
        }
    }

    /// When a slot is first applied, a majority of the disks that `members` names have synced a vote in it.
    /// A replica that counts a vote too early, or one from another disk, fails here long before it forks the log.
    pub fn check_decided(&mut self, slot: u64, members: &Members) {
        let later = self.voters.split_off(&(slot + 1, 0));
        let by_era = std::mem::replace(&mut self.voters, later);
        let is_majority = |disks: &BTreeSet<DiskId>| {
            members.voters().filter(|(_, disk)| disks.contains(disk)).count() >= members.quorum()
        };
        assert!(
            by_era.values().any(is_majority),
            "slot {slot} was applied without a majority of synced votes"
        );
        self.checked_slot = slot;
    }

    pub fn handle_stop(&mut self, env: &Env, process: &Process) {
        self.handle_votes(process);
        self.check_voted_batches(process);
        let votes = self.check_owed_votes(process);
        self.owed.remove(&process.id.host);
        if process.status(env).votes.is_some() {
            self.left.insert(process.id.host, votes);
        } else {
            self.left.remove(&process.id.host);
        }
    }

    pub fn handle_tampered_wal(&mut self, id: MemberId) {
        self.left.remove(&id);
        self.voted.remove(&id);
    }

    /// Notes whom a slot has removed.
    pub fn handle_change(&mut self, slot: u64, before: &Members, after: &Members) {
        let removed = before.list.iter().filter(|member| after.get(member.id).is_none());
        self.removed_in.extend(removed.map(|member| (member.id, slot)));
    }

    fn check_voted_batches(&mut self, process: &Process) {
        let (id, consensus) = (process.id.host, process.replica.consensus());
        let (mut now, retired) = (consensus.agreement().voted_batches(), consensus.votes().retired_slot);
        // A removed member's lane leaves the retired cut, so a replica that is far behind takes its retired batches for new.
        now.named.retain(|incarnation, _| {
            self.removed_in.get(&incarnation.member).is_none_or(|slot| *slot > retired)
        });
        if let Some(before) = self.voted.get(&id).filter(|before| before.disk == now.disk) {
            // A batch that has left memory must be in the WAL. The votes that name it may have left too.
            let lanes = BTreeSet::from_iter(before.synced.iter().map(|(lane, _)| *lane));
            let spilled_in = |lane| {
                let ranges = consensus.agreement().spilled_batches(lane);
                ranges.flat_map(move |range| before.synced.range((lane, range.start)..(lane, range.end)))
            };
            let spilled = lanes.into_iter().flat_map(spilled_in).copied();
            let mut spilled =
                BTreeSet::from_iter(spilled.filter(|(lane, index)| *index >= now.retired.count(*lane)));
            now.held.extend(&spilled);
            now.synced.extend(&spilled);
            for recorded in process.wal_contents.iter() {
                if let Recorded::Batch(incarnation, index) = recorded {
                    spilled.remove(&(incarnation, index));
                }
            }
            assert!(spilled.is_empty(), "replica {id} has {spilled:?} neither in memory nor in its WAL");
            assert_kept(id, before, &now, "has dropped");
        }
        self.voted.insert(id, now);
    }

    /// A restart keeps the disk's ID, every register that is not retired, and the batches that those name.
    pub fn check_start(&mut self, process: &Process) {
        let (id, now) = (process.id.host, process.replica.consensus().votes());
        self.began.remove(&id);
        self.owed.remove(&id);
        self.check_voted_batches(process);
        self.handle_members(process.replica.members());
        let Some(before) = self.left.remove(&id) else { return };
        // A replica that learns that it has forgotten may write a new ID at any moment.
        assert!(
            now.disk == before.disk
                || self.forgetful.contains(&before.disk)
                || self.may_rename.contains(&before.disk),
            "replica {id} has lost its ID"
        );
        self.owed.insert(id, Votes { disk: now.disk, ..before });
        self.check_owed_votes(process);
    }

    /// A register that was synced is still there, unless it is retired. One that has left memory must be in the WAL.
    fn check_owed_votes(&mut self, process: &Process) -> Votes {
        let (id, consensus) = (process.id.host, process.replica.consensus());
        let mut now = consensus.votes();
        for recorded in process.wal_contents.of_disk(now.disk) {
            if let Recorded::Vote(slot, step) = recorded
                && consensus.agreement().is_slot_spilled(slot.0)
            {
                now.steps.insert(slot, step);
            }
        }
        let before = self.owed.remove(&id).filter(|before| before.disk == now.disk);
        for (slot, step) in before.iter().flat_map(|before| before.steps.range((now.retired_slot + 1, 0)..)) {
            assert!(
                now.steps.get(slot) >= Some(step),
                "replica {id} has forgotten its vote in slot {slot:?}"
            );
        }
        self.owed.insert(id, now.clone());
        now
    }

    /// The furthest slot that this replica's store has ever synced.
    pub fn synced_slot(&self, id: MemberId) -> u64 {
        self.synced.get(&id).map_or(0, |synced| synced.slot)
    }

    /// A catch-up trims as it installs, and a peer can hear of that before the next checkpoint.
    pub fn note_trimming(&mut self, process: &Process) {
        self.trimmed_to = self.trimmed_to.max(process.store.status().first);
    }

    /// A replica lets go of slots and entries only once enough stores have synced them.
    pub fn check_synced(&mut self, process: &Process) {
        self.checked_records += process.wal_contents.records.len() as u64;
        self.check_voted_batches(process);
        self.check_owed_votes(process);
        let (id, store) = (process.id.host, process.store.status());
        let own = self.synced.entry(id).or_default();
        *own = Synced { slot: own.slot.max(store.durable_slot), whole_to: own.whole_to.max(store.whole_to) };
        let own = *own;
        self.note_trimming(process);
        let mut memberships = self.memberships.values();
        let count = |members: &Members, test: &dyn Fn(Synced) -> bool| {
            members.voters().filter(|(id, _)| test(self.synced.get(id).copied().unwrap_or_default())).count()
        };

        let retired = process.replica.consensus().votes().retired_slot;
        let most_have = |members| count(members, &|synced| synced.slot >= retired) >= members.quorum();
        assert!(
            own.slot >= retired || memberships.clone().any(most_have),
            "replica {id} has retired slot {retired} too soon"
        );
        let skipped = process.store.holes().last().map_or(0, |hole| hole.end - 1);
        let few_lack = |members| count(members, &|synced| synced.whole_to < skipped) < members.quorum();
        assert!(
            memberships.any(few_lack) || skipped < self.trimmed_to,
            "replica {id} has skipped entry {skipped}, which a majority lacks"
        );
    }

    /// A disk that has forgotten is never counted, and never adds a vote.
    pub fn check_silence(&mut self, env: &mut Env, process: &Process) {
        let (id, status, disk) =
            (process.id.host, process.status(env), process.replica.consensus().votes().disk);
        if self.began.get(&id).is_some_and(|(old, _)| *old != disk) {
            self.began.remove(&id);
            env.reach(id, Moment::Renames);
        }
        if let Some(votes) = status.votes.filter(|_| self.forgetful.contains(&disk)) {
            let began = *self.began.entry(id).or_insert((disk, votes));
            assert!(
                !status.voting && began == (disk, votes),
                "replica {id} votes with a disk that has forgotten"
            );
        }
    }
}

/// Plays a start aside as it would go on a full disk, where the store takes what the WAL has before any peer is heard.
/// The draws seldom bring that about, and it is when a replica knows least and is keenest to free its WAL.
pub fn check_start_without_space(start: Start) {
    let (id, now) = (start.me, Duration::ZERO);
    let mut consensus = Consensus::start(start, now).expect("the WAL's records decode");
    let before = consensus.agreement().voted_batches();
    consensus.handle_disk_space(DiskSpace { wal_bytes: 0, ..DiskSpace::default() });
    while let Some(applied) = consensus.poll_applied() {
        consensus.handle_durable(applied.checkpoint.slot());
    }
    consensus.tick(now);
    assert_kept(id, &before, &consensus.agreement().voted_batches(), "with a full WAL would drop");
}

/// A batch that was synced `before` must still be there if a vote still names it.
fn assert_kept(id: MemberId, before: &VotedBatches, now: &VotedBatches, verb: &str) {
    for (incarnation, index) in before.synced.difference(&now.held).filter(|_| before.disk == now.disk) {
        assert!(
            !now.named.get(incarnation).is_some_and(|named| named.contains(index)),
            "replica {id} {verb} batch {index} of {incarnation:?}, on which a vote rests"
        );
    }
}
