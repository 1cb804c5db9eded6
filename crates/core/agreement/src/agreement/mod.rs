//! [`Agreement`], which combines the crate's parts for one replica. Each part guards its own state, and the code here
//! passes data between them.
//!
//! | file | holds |
//! |---|---|
//! | this one, `tick` | the type, its inputs and outputs towards the disks, and one step of its work |
//! | `start` | starting an incarnation from the store's checkpoint and the WAL |
//! | `receive`, `send`, `announcer` | messages from and to peers, and when statuses are due |
//! | `hello` | the handshake, which comes before any other message |
//! | `trust` | the membership check, which a peer must pass too |
//! | `pipeline`, `tip` | running the proposer in each open slot, and applying the decided ones |
//! | `reads` | linearizable reads |
//! | `ahead` | our commands that another store has applied first |
//! | `disk` | behaviour when the disk is nearly full |
//! | `kept` | voting without batches that a majority of the others has synced |
//! | `spilling` | keeping slots only in the WAL while the store catches up from a peer |
//! | `trimming` | giving up the WAL's records, and clearing it of purged values |
//! | `salvage` | what is in memory beyond the store, for the last backup or the successor of a lost cluster |
//! | `membership` | changes of members |
//! | `own_disk` | our own incarnation and disk: new IDs, the proof after a reboot, and moves |
//! | `accusations` | a doubt that rests on the word of one unconfirmed peer |
//! | `vouches` | joining a move for which a majority was vouched for, one after another |
//! | `later_members` | the questions to strangers, which stop restored founders |
//! | `moves`, `view` | all that a strategy can do, and all that it can see |
//! | `overdue` | the fallback for work that the strategy has left undone |

mod accusations;
mod ahead;
mod announcer;
mod clearing;
mod disk;
mod hello;
mod kept;
mod later_members;
mod membership;
mod moves;
mod overdue;
mod own_disk;
mod past;
mod pipeline;
mod reads;
mod receive;
mod salvage;
mod send;
mod spilling;
mod start;
#[cfg(test)]
mod tests;
mod tick;
mod tip;
mod trimming;
mod trust;
mod view;
mod vouches;

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

pub use self::tip::Tip;
pub use crate::disk_space::DiskSpace;
use bytes::Bytes;
pub use moves::{Moves, Opening};
pub use own_disk::Proof;
use rand_chacha::ChaCha8Rng;
pub use receive::Heard;
use serde::{Deserialize, Serialize};
pub use start::Start;
pub use view::{VotedBatches, Votes};

use self::announcer::Announcer;
use self::clearing::Clearing;
use crate::backstop::Backstop;
use crate::batch::{self, Batch, Header};
use crate::checkpoint::Checkpoint;
use crate::codec::encode;
use crate::cut::Incarnation;
use crate::era::{SlotId, Value};
use crate::gate::Gate;
use crate::handshake::Handshakes;
use crate::history::History;
use crate::identity::Identity;
use crate::inflow::Inflow;
use crate::lane::{Lanes, OwnLane};
use crate::later_members::LaterMembers;
use crate::limits::{COMMAND_BYTES_MAX, LANE_BYTES_MAX};
use crate::members::Move;
use crate::membership_check::MembershipCheck;
use crate::message::{Coverage, Message, Vote};
use crate::peers::Peers;
use crate::probes::Probes;
use crate::recorder::Recorder;
use crate::results::ResultsHash;
use crate::retirement::{self, Retirement};
use crate::slot::Register;
use crate::spill::SpilledSlots;
use crate::store::StoreProgress;
use crate::tally::Tally;
use crate::vote_counts::VoteCounts;
use crate::vouches::Vouches;
use crate::wal::{Base, Place, Record, Wal, Write};

/// Too much of our lane is unapplied, or the log has yet to begin a new history. The command was not taken; offer it again later.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("too many commands are waiting to be applied")]
pub struct Busy;

/// One slot's part of the log.
#[derive(Debug)]
pub struct Applied {
    /// The commands, in the order in which every replica applies them.
    pub commands: Vec<Command>,
    /// The lanes that they come from, in the same order.
    pub parts: Vec<LanePart>,
    /// Where agreement stands after them.
    pub checkpoint: Checkpoint,
    /// A checksum of all that is decided so far, if a clone of the cluster could have decided this slot otherwise.
    pub epoch: Option<u64>,
    /// Whether a new incarnation first writes in this slot or joins the hedging order, or the members change.
    pub is_restart: bool,
    /// The new history that begins after the commands, if the slot has applied a move.
    pub moved: Option<Move>,
}

/// What one slot takes from one lane.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LanePart {
    /// The lane.
    pub incarnation: Incarnation,
    /// Its batches.
    pub batches: Range<u64>,
    /// How many commands they hold.
    pub commands: usize,
}

/// A command that some replica submitted.
#[derive(Debug)]
pub struct Command {
    /// What was submitted.
    pub bytes: Bytes,
    /// The ticket that was given to [`Agreement::submit`], if this incarnation submitted the command.
    pub ticket: Option<u64>,
}

/// One replica's part in agreeing on the log.
///
/// Feed it with [`submit`](Self::submit) and the `handle_*` methods. After each burst of those, and at
/// [`next_tick`](Self::next_tick), call [`tick`](Self::tick) and then drain the `poll_*` methods. `now` is
/// the time since any fixed moment, and must not go backward.
#[derive(Debug)]
pub struct Agreement {
    /// The latest time that we were given.
    now: Duration,
    rng: ChaCha8Rng,
    wal: Wal,
    disk_space: DiskSpace,
    refused_batch_bytes: u64,
    /// The last slot whose decision was replayed from the WAL at the start. Those decisions are not written again,
    /// since a full WAL would have no space for them.
    replayed_slot: u64,
    /// How many votes of earlier IDs release 0.2.0 left in the count, if the WAL still showed that at our start.
    void_votes: u64,
    identity: Identity,
    vote_counts: VoteCounts,
    own: OwnLane,
    lanes: Lanes,
    recorder: Recorder,
    tally: Tally,
    probes: Probes,
    tip: Tip,
    history: History,
    store: StoreProgress,
    retirement: Retirement,
    clearing: Clearing,
    spilled_ranges: SpilledSlots,
    /// When this replica last finished a catch-up, or applied a slot that a peer had already dropped.
    advanced_at: Option<Duration>,
    catch_up_inflow: Inflow,
    gate: Gate,
    membership_check: MembershipCheck,
    peers: Peers,
    handshakes: Handshakes,
    vouches: Vouches,
    later_members: LaterMembers,
    announcer: Announcer,
    backstop: Backstop,
}

impl Agreement {
    /// Adds a command to our lane. It comes back from [`Self::poll_applied`] with this `ticket`, once. Every
    /// replica sees it at least once, and more often if it had to be sent again.
    pub fn submit(&mut self, ticket: u64, command: Bytes) -> Result<(), Busy> {
        assert!(command.len() <= COMMAND_BYTES_MAX, "the caller must refuse oversized commands");
        if self.own.unapplied_bytes() + command.len() > LANE_BYTES_MAX || self.is_moving() {
            return Err(Busy);
        }
        self.own.submit(ticket, command);
        Ok(())
    }

    /// The time that our lane has just been stamped with, in milliseconds since 1970. Our batches say when they were sent.
    pub fn handle_time_of_day(&mut self, now: Duration, ms: u64) {
        self.own.handle_time_of_day(now, ms);
    }

    /// The next records for the WAL.
    pub fn poll_write(&mut self) -> Option<Write> {
        if !self.wal.wants_write() {
            return None;
        }
        self.write_new_vote_counts();
        Some(self.wal.take_write(self.history.applied().slot))
    }

    /// Every WAL record numbered below `records_end` is synced, so the votes in them may now be shown.
    pub fn handle_synced(&mut self, records_end: u64) {
        self.wal.handle_synced(records_end);
        while let Some((slot, register)) = self.recorder.poll_synced(&self.wal) {
            self.announcer.note_news();
            // A vote that backs the first proposer goes in the status, more cheaply.
            if register.backed().is_none() {
                let vote = self.own_vote(slot, register);
                self.peers.broadcast(&encode(&Message::Register(vote)));
            }
        }
    }

    fn own_vote(&self, slot: SlotId, register: Register<Arc<Value>>) -> Vote {
        let is_synced =
            self.wal.has_synced() && self.recorder.get(slot).is_none_or(|kept| kept.synced == register);
        assert!(is_synced, "showed a register of slot {slot:?} that is not synced");
        Vote { slot, disk: self.disk(), register, quorum: self.identity.trust().quorum_in(slot.number) }
    }

    /// The next slot for the store. Take it only when the store has room.
    pub fn poll_applied(&mut self) -> Option<Applied> {
        let slot = self.store.take_next_slot(&self.history)?;
        let own_incarnation = self.own.end().incarnation;
        let mut tickets = self.own.deliver_all(&slot.batches).into_iter();
        let command = |(incarnation, command): (_, batch::BatchedCommand)| Command {
            bytes: command.into(),
            ticket: (incarnation == own_incarnation).then(|| tickets.next()?).flatten(),
        };
        let mut commands = Vec::with_capacity(slot.batches.iter().map(|batch| batch.commands_ended()).sum());
        batch::commands(&slot.batches).map(command).for_each(|command| commands.push(command));
        let part = |batches: &[Arc<Batch>]| {
            let Header { incarnation, index, .. } = batches[0].header;
            let commands = batches.iter().map(|batch| batch.commands_ended()).sum();
            LanePart { incarnation, batches: index..index + batches.len() as u64, commands }
        };
        let parts = slot
            .batches
            .chunk_by(|batch, next| batch.header.incarnation == next.header.incarnation)
            .map(part)
            .collect();
        Some(Applied {
            commands,
            parts,
            checkpoint: slot.after.clone(),
            epoch: slot.epoch,
            is_restart: slot.is_restart,
            moved: slot.moved,
        })
    }

    /// Records the store's hash of all results up to `slot`. A peer with a different hash at that slot has diverged.
    pub fn handle_results(&mut self, slot: u64, hash: u64) {
        self.store.results.push(ResultsHash { slot, hash });
    }

    /// The store's checkpoint at `slot` is synced.
    pub fn handle_durable(&mut self, slot: u64) {
        self.store.handle_durable(slot, &self.history);
    }

    /// The cluster version at which to write messages.
    pub fn cluster_version(&self) -> quorumline_version::ClusterVersion {
        self.wal.cluster_version
    }

    /// The store has synced this cluster version, so messages and records may use its formats.
    pub fn handle_cluster_version(&mut self, version: quorumline_version::ClusterVersion) {
        self.wal.cluster_version = version;
    }

    /// What the store's log held at its start, or at its last [checkpoint](Self::handle_durable).
    pub fn handle_coverage(&mut self, coverage: Coverage) {
        self.store.handle_coverage(coverage);
    }

    /// The store's catch-up has received this much from a peer.
    pub fn handle_catch_up_bytes(&mut self, bytes: usize) {
        self.catch_up_inflow.add(self.now, bytes as u64, self.lanes.bytes_taken());
    }

    /// The store now stands at `checkpoint`: it has copied a peer, or was emptied after damage.
    pub fn handle_restored(&mut self, checkpoint: Checkpoint) {
        self.own.resubmit(checkpoint.cut.count(self.incarnation()));
        self.store.handle_restored(&checkpoint);
        self.catch_up_inflow = Inflow::default();
        let applied = self.history.applied();
        if checkpoint.known && (checkpoint.slot > applied.slot || !applied.known) {
            checkpoint.cut.prefixes().for_each(|prefix| self.lanes.note_applied(prefix));
            (self.history, self.advanced_at) = (History::new(checkpoint), Some(self.now));
        }
    }

    /// Frees the registers, batches and WAL records of slots that durable stores have applied.
    fn retire(&mut self) {
        let applied = self.history.applied();
        self.retirement.set_short_of_space(self.disk_space.is_pressed);
        let is_pressed = self.is_behind()
            || self.disk_space.is_pressed
            || self.retirement.is_short_of_memory(&self.history, &self.lanes, self.own.unapplied_bytes());
        let by_majority = is_pressed
            .then(|| {
                retirement::durable_at_majority(
                    applied.members(),
                    &self.peers,
                    self.disk_space.is_last_resort,
                )
            })
            .flatten();
        if self.retirement.advance(
            self.store.durable(),
            by_majority,
            applied.slot,
            &self.lanes,
            &self.spilled_ranges,
        ) {
            self.trim_wal();
        }
        let peers_applied = self.peers.claims(self.now).map(|status| status.applied);
        let is_current = self.spilled_ranges.is_empty();
        let is_awaited = |slot| is_current && self.peers.statuses().any(|status| status.applied + 1 == slot);
        let makes_room =
            self.retirement.is_memory_tight || (!is_current && self.retirement.needs_room(&self.lanes));
        self.retirement.trim(&mut self.history, &mut self.lanes, peers_applied, is_awaited, makes_room);
    }

    fn write_base(&mut self) -> Place {
        self.wal.add_urgent(&Record::Base(self.base()))
    }

    fn base(&self) -> Base {
        Base {
            disk: self.identity.disk(),
            generation: self.incarnation().generation,
            votes: self.recorder.votes(),
            retired: self.retirement.retired().clone(),
        }
    }

    /// Writes changed vote counts, unless the WAL has no space for batches. Its remaining space is then kept for votes,
    /// however often the peers restart.
    fn write_new_vote_counts(&mut self) {
        if self.vote_counts.is_unwritten() && !self.is_wal_frozen() && self.disk_space.wal_bytes > 0 {
            self.wal.add_urgent(&Record::VoteCounts(self.vote_counts.take_record()));
        }
    }
}
