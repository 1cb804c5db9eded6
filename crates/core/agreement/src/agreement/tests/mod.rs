//! One replica's agreement, fed by hand. These hold each guard on its own: the simulator seldom finds the
//! coincidence that makes a missing one break a promise, and some only save space or time.

mod ahead;
mod chain;
mod clearing;
mod clones;
mod disk;
mod doubts;
mod forks;
mod gate;
mod handshake;
mod histories;
mod identity;
mod invariants;
mod kept;
mod later_members;
mod members;
mod moves;
mod overdue;
mod pipeline;
mod reads;
mod reboots;
mod receive;
mod recorder;
mod restarts;
mod retirement;
mod rounds;
mod salvage;
mod send;
mod spill;
mod store;
mod thieves;
mod witnesses;

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;

use super::{Agreement, Heard, Moves, Opening, Start};
use crate::batch::{Batch, Header};
use crate::checkpoint::Checkpoint;
use crate::codec::encode;
use crate::cut::{Cut, Incarnation, LogPoint};
use crate::era::{Era, SlotId, Value};
use crate::history::History;
use crate::identity::Quorum;
use crate::members::{DiskId, MemberId};
use crate::message::{Message, Report, Status, Vote};
use crate::retirement::Retirement;
use crate::slot::{OPENING, Proposal, ROUND_ONE, Register, Step};
use crate::standing::DiskState;
use crate::testing::{batch, cut, header, holding, incarnation, members, ms, status, value};
use crate::vote_counts::{VoteCount, VoteCounts};
use crate::wal::{Place, genesis_record};

const NOW: Duration = Duration::ZERO;
const GRACE: Duration = ms(400);
const LANE: Incarnation = Incarnation { member: MemberId(1), generation: 1, nonce: 0 };

type ValueRegister = Register<Arc<Value>>;

/// Member 0's start.
fn starting(checkpoint: Checkpoint, first_record: u64, records: Vec<Bytes>) -> Start {
    let (me, seed) = (MemberId(0), [0; 32]);
    Start {
        me,
        seed,
        checkpoint,
        first_record,
        records,
        disk: DiskState::Proven,
        start_grace: GRACE,
        keyring: None,
        history_bytes: 96 << 20,
    }
}

fn start(checkpoint: Checkpoint, first_record: u64, records: Vec<Bytes>) -> Agreement {
    let mut agreement = Agreement::start(starting(checkpoint, first_record, records), NOW).unwrap();
    agreement.handshakes.is_waived = true;
    agreement.review_peers();
    agreement
}

/// One of this many founders. Its disk has yet to be confirmed, so it does not vote.
fn founder(count: u32) -> Agreement {
    start(Checkpoint::genesis(members(0..count)), 0, vec![genesis_record(DiskId(0))])
}

/// A founder that votes, in an era with this hedging order.
fn voter(count: u32, order: &[u32]) -> Agreement {
    let mut agreement = founder(count);
    agreement.sync();
    agreement.confirm_disk();
    let order =
        order.iter().map(|id| if *id == 0 { agreement.incarnation() } else { incarnation(*id, 1) }).collect();
    let era = Era::new(members(0..count).into(), 1, order);
    agreement.history = History::new(Checkpoint { era, ..agreement.applied().clone() });
    agreement.run_pipeline();
    agreement
}

/// Where three founders stand after this many slots, each with one batch of [`LANE`].
fn after(slot: u64) -> Checkpoint {
    Checkpoint { slot, cut: cut(LANE, slot), ..Checkpoint::genesis(members(0..3)) }
}

fn empty_store() -> Checkpoint {
    Checkpoint::unknown(members(0..3))
}

/// The first slot of any founders whose era has no hedging order.
fn first_slot() -> SlotId {
    after(0).next_slot()
}

fn hedger() -> ValueRegister {
    Register::opened(None)
}

fn backer() -> ValueRegister {
    Register::opened(Some(value(LANE, 1)))
}

fn at_step(step: Step) -> ValueRegister {
    let mut register = Register::default();
    register.record(step, Proposal { priority: 1, value: value(LANE, 1) });
    register
}

fn vote(disk: u64, register: ValueRegister) -> Vote {
    Vote { slot: first_slot(), disk: DiskId(disk), register, quorum: Quorum::MAJORITY }
}

impl Agreement {
    /// Lets it vote, as if every voter had compared its count of votes.
    fn confirm_disk(&mut self) {
        let own =
            VoteCount { witnesses: vec![DiskId(0), DiskId(1)], ..VoteCount::new(self.incarnation(), 0..0) };
        self.identity.check(
            self.now,
            own,
            &mut VoteCounts::default(),
            &members(0..2),
            Default::default(),
            || None,
        );
    }

    fn set_history_bytes(&mut self, bytes: usize) {
        self.retirement = Retirement::new(self.retirement.retired().clone(), bytes);
    }

    fn set_retired(&mut self, slot: u64) {
        self.retirement = Retirement::new(LogPoint { slot, cut: Cut::default() }, 96 << 20);
    }

    fn receive(&mut self, from: u32, message: &Message) -> Heard {
        self.handle_message(self.now, MemberId(from), &encode(message)).unwrap()
    }

    fn hear(&mut self, status: Status) {
        self.receive(status.incarnation.member.0, &Message::Status(status));
        self.review_peers();
    }

    fn hear_register(&mut self, disk: u64, register: ValueRegister) {
        self.recorder.hear(self.now, vote(disk, register), false);
    }

    fn hedge_in(&mut self, slot: SlotId) {
        self.recorder.vote(self.now, slot, &mut self.wal, |register| register.open(None));
    }

    /// Ticks with a strategy that makes these moves.
    fn play(&mut self, strategy: impl FnOnce(&mut Moves)) {
        self.tick(self.now, strategy);
    }

    /// Like [`Self::play`], and gives the batches that the tick added to our lane.
    fn batches_made(&mut self, strategy: impl FnOnce(&mut Moves)) -> Vec<Bytes> {
        let crate::Prefix { incarnation, count } = self.own_lane();
        self.play(strategy);
        let batches = self.lanes.get(incarnation).into_iter().flat_map(|lane| lane.from(count));
        batches.map(|(_, held)| held.message().clone()).collect()
    }

    /// Takes what is waiting to be sent to this peer.
    fn outbox(&mut self, to: u32) -> Vec<Bytes> {
        self.peers.take_messages(MemberId(to))
    }

    /// Gives the records that it synced.
    fn sync(&mut self) -> Vec<Bytes> {
        let Some(write) = self.poll_write() else { return Vec::new() };
        self.handle_synced(write.end);
        write.records
    }

    /// Applies the slots that lead to [`after`].
    fn apply_through(&mut self, last: u64) {
        for number in self.applied().slot + 1..=last {
            self.keep(&batch(LANE, number - 1), None);
            self.decide(self.applied().next_slot(), value(LANE, number));
            self.run_pipeline();
        }
    }

    /// Gives the store every slot that is ready, and says how many there were.
    fn deliver_all(&mut self) -> usize {
        std::iter::from_fn(|| self.poll_applied()).count()
    }
}
