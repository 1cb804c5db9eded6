//! Linearizable reads that ask a majority, and write nothing. This does the job of Raft's read index.
//!
//! Say that we have applied slot `n`. A read may be answered from there if slot `n + 1` was undecided when the read began.
//! Either of two facts shows that:
//!
//! - **A majority of the voters of slot `n + 1` had not voted beyond slot `n`**, each at some time after the read began. A
//!   decision takes a majority's synced votes, and any two majorities share a voter. We learn this by sending a [`Probe`].
//! - **The slots up to `n` name a batch that we made after the read began.** This needs no answer from anyone, so it holds
//!   wherever appends commit.
//!
//! Both conditions are checked again after each applied slot. So a read waits for the slots in which the voters had
//! voted, and if one of those changes the members, it needs a majority of the new voters. Only the slot after `n`
//! matters, and its era is known.
//!
//! An answer counts only from the disk that this era names, and only if that disk is [proven](crate::identity::Trust) for the slot.
//! Answers are not relayed, and a vote in a void era may name a slot that an idle log never reaches. In all such cases the
//! caller adds a command to the lane, and the second fact ends the wait.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::checkpoint::Checkpoint;
use crate::cut::{Incarnation, Prefix};
use crate::limits::{PROBE_DELAY_MAX, PROBES_MAX};
use crate::members::{DiskId, MemberId};

/// Asks a voter how far it has voted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Probe {
    /// The nonce of the asker's incarnation, so that no answer to an earlier process counts.
    #[serde(with = "postcard::fixint::le")]
    pub nonce: u64,
    /// It grows with each read, so an answer serves all earlier probes too.
    pub number: u64,
}

/// How far a disk had voted at some moment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Frontier {
    pub disk: DiskId,
    /// The disk had no synced vote in a later slot, of any era.
    pub slot: u64,
    /// The disk has forgotten no vote in this slot or any later one.
    pub proven_from: u64,
}

/// A probe, an answer or both, for one peer. It is sent with a status, or alone if no status is due.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Probing {
    pub probe: Option<Probe>,
    /// The receiver's latest probe, and how far the sender had voted after that probe arrived.
    pub answer: Option<(Probe, Frontier)>,
    /// No other probe is under way, so this one should be answered at once.
    pub is_urgent: bool,
}

/// The reads that may be answered.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ConfirmedReads {
    /// All reads with a number up to this one are confirmed.
    pub number: u64,
    /// The store must first have applied this slot.
    pub slot: u64,
    /// The reads were confirmed by one of our batches being applied, rather than by a majority's answers.
    pub is_by_lane: bool,
}

/// The reads that share one probe.
#[derive(Debug)]
struct Round {
    number: u64,
    /// Where our lane ended when the last of them began.
    lane_end: Prefix,
    /// Each voter's first answer. Under load a later answer would name a later slot, and make the reads wait longer.
    answers: Vec<(MemberId, Frontier)>,
}

impl Round {
    fn has_answer_of(&self, id: MemberId) -> bool {
        self.answers.iter().any(|(member, _)| *member == id)
    }

    fn is_confirmed_by_majority(&self, applied: &Checkpoint) -> bool {
        let counts = |(member, Frontier { disk, slot, proven_from }): &&(MemberId, Frontier)| {
            applied.members().get(*member).is_some_and(|member| member.disk == Some(*disk))
                && *proven_from <= applied.slot + 1
                && *slot <= applied.slot
        };
        self.answers.iter().filter(counts).count() >= applied.members().quorum()
    }

    fn is_confirmed_by_lane(&self, applied: &Checkpoint, own: Incarnation) -> bool {
        let Prefix { incarnation, count } = self.lane_end;
        applied.cut.of(own.member).is_some_and(|it| {
            if it.incarnation == incarnation { it.count > count } else { it.incarnation == own }
        })
    }
}

#[derive(Debug, Default)]
pub(crate) struct Probes {
    last_number: u64,
    /// Oldest first.
    rounds: VecDeque<Round>,
    /// Since when the last round has waited to be sent.
    unsent_since: Option<Duration>,
    /// The number of the last probe that we sent.
    sent_number: u64,
    /// The peers whose probes we have yet to answer: the answer, and when it must leave.
    owed: BTreeMap<MemberId, ((Probe, Frontier), Duration)>,
}

impl Probes {
    /// Begins a read, and returns its number. `own` is our own answer.
    pub fn begin(&mut self, now: Duration, lane_end: Prefix, own: Option<Frontier>) -> u64 {
        // Replace the last round if it is unsent or the queue is full. Its reads are then confirmed with the new round.
        if self.unsent_since.is_some() || self.rounds.len() == PROBES_MAX {
            self.rounds.pop_back();
        }
        self.unsent_since.get_or_insert(now);
        self.last_number += 1;
        let answers = Vec::from_iter(own.map(|own| (lane_end.incarnation.member, own)));
        self.rounds.push_back(Round { number: self.last_number, lane_end, answers });
        self.last_number
    }

    /// Takes a peer's probe and its answer. `own` is where we stand, if our answers count.
    pub fn hear(
        &mut self,
        now: Duration,
        from: MemberId,
        probing: Probing,
        incarnation: Incarnation,
        own: Option<Frontier>,
    ) {
        if let Some(answer) = probing.probe.zip(own) {
            let due = if probing.is_urgent { now } else { now + PROBE_DELAY_MAX };
            let (owed, owed_by) = self.owed.entry(from).or_insert((answer, due));
            if owed.0.nonce != answer.0.nonce || owed.0.number < answer.0.number {
                *owed = answer;
            }
            *owed_by = due.min(*owed_by);
        }
        if let Some((probe, frontier)) = probing.answer.filter(|(probe, _)| probe.nonce == incarnation.nonce)
        {
            let asked = self.rounds.iter_mut().rev().skip_while(|round| round.number > probe.number);
            asked
                .take_while(|round| !round.has_answer_of(from))
                .for_each(|round| round.answers.push((from, frontier)));
        }
    }

    pub fn poll_confirmed(&mut self, applied: &Checkpoint, own: Incarnation) -> Option<ConfirmedReads> {
        let round = self.rounds.front()?;
        let is_by_lane = !round.is_confirmed_by_majority(applied);
        if is_by_lane && !round.is_confirmed_by_lane(applied, own) {
            return None;
        }
        let number = self.rounds.pop_front()?.number;
        self.unsent_since.take_if(|_| self.rounds.is_empty());
        Some(ConfirmedReads { number, slot: applied.slot, is_by_lane })
    }

    /// Whether no probe that we have sent still lacks the answers of a majority.
    fn is_urgent(&self, quorum: usize) -> bool {
        let sent = self.rounds.iter().rfind(|round| round.number <= self.sent_number);
        sent.is_none_or(|round| round.answers.len() >= quorum)
    }

    /// When our probe must leave, if no status takes it before.
    fn probe_due(&self, quorum: usize) -> Option<Duration> {
        Some(self.unsent_since? + if self.is_urgent(quorum) { Duration::ZERO } else { PROBE_DELAY_MAX })
    }

    pub fn next_due(&self, quorum: usize) -> Option<Duration> {
        self.owed.values().map(|(_, due)| *due).chain(self.probe_due(quorum)).min()
    }

    /// The probes and answers for each of these peers. With `now` absent they go with a status and include everything
    /// pending, which resends lost probes. Otherwise only those that are due by `now` go.
    pub fn take(
        &mut self,
        now: Option<Duration>,
        incarnation: Incarnation,
        quorum: usize,
        peers: impl Iterator<Item = MemberId>,
    ) -> BTreeMap<MemberId, Probing> {
        let is_due = |due: Option<Duration>| now.is_none_or(|now| due.is_some_and(|due| due <= now));
        let is_urgent = self.unsent_since.is_some() && self.is_urgent(quorum);
        let round = self.rounds.back().filter(|_| is_due(self.probe_due(quorum)));
        let mut probings = BTreeMap::new();
        for id in peers {
            let probe = round.filter(|round| !round.has_answer_of(id));
            let probe = probe.map(|round| Probe { nonce: incarnation.nonce, number: round.number });
            if probe.is_some() || is_due(self.owed.get(&id).map(|(_, due)| *due)) {
                let answer = self.owed.remove(&id).map(|(answer, _)| answer);
                probings.insert(id, Probing { probe, answer, is_urgent });
            }
        }
        if let Some(round) = round {
            (self.sent_number, self.unsent_since) = (round.number, None);
        }
        // Any due answers that remain were for peers that we do not speak to, so drop them.
        self.owed.retain(|_, (_, due)| !is_due(Some(*due)));
        probings
    }
}
