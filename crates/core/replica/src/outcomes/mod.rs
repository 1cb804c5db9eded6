//! Forwards outcomes between replicas, so that a replica can answer its clients even while it lacks other replicas'
//! batches.
//!
//! To apply a slot, a replica needs every batch of every lane up to it. One that has just returned, or whose
//! inbound links are thin, may lack those for a long time. But its own lane is decided all the same, and whoever
//! applies a slot learns the outcomes. So each replica sends every peer the outcomes of that peer's commands, which
//! take a few bytes each. An outcome is the same at every replica, and is as durable as its slot. The
//! owner [asks for two that agree](opinions) where it can have them.
//!
//! A message names its commands by their place: the lane, the batches that the slot took from it, and an offset. A
//! lane belongs to one incarnation and never forks, so a place means the same command to the sender and to the owner.
//!
//! Every replica that applies the slot sends the outcomes, and in the end the lane's owner applies it too. When all of
//! the owner's links overflow at once, all those messages are lost together. So each is repeated once if the owner
//! still lags a little later. An owner that has missed both asks one peer after another, for as long as it lags.
//!
//! Peers keep a bounded number of outcomes, in memory. If none has them, the owner puts the commands in its lane again.
//! Every store recognises them by their request IDs, so they write nothing, and their first outcomes come back in the
//! usual way.
//!
//! A replica that lags also asks its peers about the marks of its clients' sessions. Only a store can answer that, so those
//! messages are the driver's own, and are merely carried here.

mod opinions;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use quorumline_state::Outcome;
use serde::{Deserialize, Serialize};

use crate::consensus::{Incarnation, LanePart, Malformed, MemberId};
use crate::disks::SlotAnswers;
use crate::limits::*;
pub use opinions::Opinions;

/// The first byte of our messages, which no message of the consensus has.
const TAG: u8 = 0xc0;
const ASK_TAG: u8 = 0xc1;
const MARKS_TAG: u8 = 0xc2;

/// The outcomes of consecutive commands in one slot.
#[derive(Debug, Serialize, Deserialize)]
pub struct Forwarded {
    pub part: LanePart,
    /// How many of the part's commands come before these.
    pub skipped: usize,
    /// `None` for a command that is no request.
    pub outcomes: Vec<Option<Outcome>>,
    /// The last position of the log after the slot. The owner's store may be far behind it.
    pub position: u64,
}

/// Asks for the outcomes of these batches of the sender's lane. The gaps are in order.
#[derive(Debug, Serialize, Deserialize)]
struct Ask {
    incarnation: Incarnation,
    gaps: Vec<Range<u64>>,
}

struct Kept {
    /// When to send the message again. The first call of [`Outcomes::repeat`] that sees it sets this.
    due: Option<Duration>,
    to: MemberId,
    slot: u64,
    message: Bytes,
}

#[derive(Default)]
pub struct Outcomes {
    /// The messages that will go with our next status to each peer, and their size.
    outgoing: BTreeMap<MemberId, (Vec<Bytes>, usize)>,
    /// What may be sent once more, oldest first, and its size.
    kept: VecDeque<Kept>,
    kept_bytes: usize,
    /// For each peer that lags, the messages that have been sent twice, each with its slot, and their size.
    spare: BTreeMap<MemberId, (VecDeque<(u64, Bytes)>, usize)>,
    /// When to look for overdue outcomes, where our lane ended at the last two looks, and how often we have asked.
    look_at: Duration,
    lane_ends: [u64; 2],
    asks: usize,
    /// The first batch that our last requests were about, and how many they were.
    asked_in_vain: Option<(u64, usize)>,
    /// Each with the time at which to use it, and its sender.
    incoming: VecDeque<(Duration, MemberId, Forwarded)>,
    incoming_bytes: usize,
    /// Messages about marks that the driver has yet to take, each with its sender.
    marks: VecDeque<(MemberId, Bytes)>,
}

pub fn is_outcomes_message(message: &[u8]) -> bool {
    matches!(message.first(), Some(&(TAG | ASK_TAG | MARKS_TAG)))
}

/// How many of the first of these fit one message.
fn fitting<'a>(outcomes: impl Iterator<Item = Option<&'a Outcome>>) -> usize {
    let mut words = 0;
    let fits = |outcome: &Option<&Outcome>| {
        words += outcome.map_or(0, Outcome::words);
        words <= OUTCOME_WORDS_MAX
    };
    outcomes.take(OUTCOMES_PER_MESSAGE_MAX).take_while(fits).count()
}

impl Forwarded {
    fn memory_bytes(&self) -> usize {
        let positions = self.outcomes.iter().flatten().map(|outcome| 8 * outcome.words());
        2 * ITEM_OVERHEAD_BYTES
            + self.outcomes.capacity() * size_of::<Option<Outcome>>()
            + positions.sum::<usize>()
    }
}

impl Outcomes {
    /// The store has applied a slot. `is_wanted` says whether a lane's owner may still be waiting for it.
    pub fn handle_applied(&mut self, slot: &SlotAnswers, is_wanted: impl Fn(MemberId) -> bool) {
        let mut first = 0;
        for part in &slot.parts {
            if is_wanted(part.incarnation.member) {
                let outcomes =
                    Vec::from_iter((first..first + part.commands).map(|index| slot.outcome(index)));
                self.queue(part, outcomes, slot.slot, slot.position);
            }
            first += part.commands;
        }
    }

    fn queue(&mut self, part: &LanePart, outcomes: Vec<Option<Outcome>>, slot: u64, position: u64) {
        let mut rest = outcomes.into_iter();
        while rest.len() > 0 {
            let (skipped, count) =
                (part.commands - rest.len(), fitting(rest.as_slice().iter().map(Option::as_ref)));
            let (messages, bytes) = self.outgoing.entry(part.incarnation.member).or_default();
            if *bytes >= OUTCOMES_UNSENT_BYTES_MAX {
                return;
            }
            let outcomes = rest.by_ref().take(count).collect();
            if count == 0 {
                rest.next();
            }
            let forwarded = Forwarded { part: part.clone(), skipped, outcomes, position };
            let message = Bytes::from(postcard::to_extend(&forwarded, vec![TAG]).expect("writing to memory"));
            *bytes += message.len();
            messages.push(message.clone());
            if self.kept_bytes < OUTCOMES_KEPT_BYTES_MAX {
                self.kept_bytes += message.len() + ITEM_OVERHEAD_BYTES;
                self.kept.push_back(Kept { due: None, to: part.incarnation.member, slot, message });
            }
        }
    }

    /// Queues again what was sent [`OUTCOMES_REPEAT`] ago, if its owner still `lacks` that slot.
    pub fn repeat(&mut self, now: Duration, lacks: impl Fn(MemberId, u64) -> bool) {
        let fresh = self.kept.iter_mut().rev().take_while(|kept| kept.due.is_none());
        fresh.for_each(|kept| kept.due = Some(now + OUTCOMES_REPEAT));
        while let Some(Kept { to, slot, message, .. }) = self.kept.pop_front_if(|kept| kept.due <= Some(now))
        {
            self.kept_bytes -= message.len() + ITEM_OVERHEAD_BYTES;
            if lacks(to, slot) {
                self.send(to, message.clone());
                let (spare, bytes) = self.spare.entry(to).or_default();
                *bytes += message.len() + ITEM_OVERHEAD_BYTES;
                spare.push_back((slot, message));
            }
        }
        self.spare.retain(|to, (spare, bytes)| {
            while let Some((_, message)) =
                spare.pop_front_if(|(slot, _)| *bytes > OUTCOMES_SPARE_BYTES_MAX || !lacks(*to, *slot))
            {
                *bytes -= message.len() + ITEM_OVERHEAD_BYTES;
            }
            !spare.is_empty()
        });
    }

    fn send(&mut self, to: MemberId, message: Bytes) {
        let (messages, bytes) = self.outgoing.entry(to).or_default();
        if *bytes < OUTCOMES_UNSENT_BYTES_MAX {
            *bytes += message.len();
            messages.push(message);
        }
    }

    /// Asks one of the peers that are `ahead` of us about the `unanswered` batches that have been in our lane for two
    /// intervals. The lane, of `incarnation`, now has `lane_end` batches.
    ///
    /// If the first such batch has been asked about too often, returns how many of the lane's batches to give up on.
    /// Only the first `applied` batches count, since no peer has applied the rest.
    pub fn ask_for_overdue(
        &mut self,
        now: Duration,
        (incarnation, applied, lane_end): (Incarnation, u64, u64),
        unanswered: impl Iterator<Item = u64>,
        ahead: impl Iterator<Item = MemberId>,
    ) -> Option<u64> {
        if now < self.look_at {
            return None;
        }
        let [overdue_end, later_end] = self.lane_ends;
        (self.look_at, self.lane_ends) = (now + OUTCOMES_ASK_INTERVAL, [later_end, lane_end]);
        let (mut gaps, ahead) = (Vec::<Range<u64>>::new(), Vec::from_iter(ahead));
        for batch in unanswered.take_while(|batch| *batch < overdue_end) {
            // The last gap takes in all the rest.
            let is_full = gaps.len() == OUTCOMES_ASKED_GAPS_MAX;
            match gaps.last_mut() {
                Some(gap) if batch <= gap.end || is_full => gap.end = batch + 1,
                _ => gaps.push(batch..batch + 1),
            }
        }
        let first = gaps.first().filter(|_| !ahead.is_empty())?.start;
        let asks = self.asked_in_vain.filter(|(batch, _)| *batch == first).map_or(0, |(_, asks)| asks);
        self.asked_in_vain = (first < applied).then_some((first, asks + 1));
        let ask = postcard::to_extend(&Ask { incarnation, gaps }, vec![ASK_TAG]).expect("writing to memory");
        self.asks += 1;
        self.send(ahead[self.asks % ahead.len()], ask.into());
        (asks >= OUTCOMES_ASKS_MAX).then_some(overdue_end)
    }

    fn handle_ask(&mut self, from: MemberId, Ask { incarnation, gaps }: Ask) {
        let is_asked = |message: &&Bytes| {
            let (part, _) = postcard::take_from_bytes::<LanePart>(&message[1..]).expect("we wrote it");
            let next = gaps.get(gaps.partition_point(|gap| gap.end <= part.batches.start));
            part.incarnation == incarnation && next.is_some_and(|gap| gap.start < part.batches.end)
        };
        let spare = self.spare.get(&from).into_iter().flat_map(|(spare, _)| spare);
        let mut bytes = 0;
        let fits = |message: &&Bytes| {
            bytes += message.len();
            bytes - message.len() < OUTCOMES_ANSWER_BYTES_MAX
        };
        let answer = spare.map(|(_, message)| message).filter(is_asked).take_while(fits).cloned();
        Vec::from_iter(answer).into_iter().for_each(|message| self.send(from, message));
    }

    pub fn send_marks(&mut self, to: MemberId, message: &[u8]) {
        self.send(to, [&[MARKS_TAG], message].concat().into());
    }

    pub fn poll_marks(&mut self) -> Option<(MemberId, Bytes)> {
        self.marks.pop_front()
    }

    pub fn take_messages(&mut self, to: MemberId) -> Vec<Bytes> {
        self.outgoing.remove(&to).unwrap_or_default().0
    }

    /// Drops what waits for peers that will get no further status.
    pub fn retain_peers(&mut self, keep: impl Fn(MemberId) -> bool) {
        self.outgoing.retain(|peer, _| keep(*peer));
    }

    /// Answers a peer's request, or takes its outcomes if they are about batches of `own_incarnation` beyond the first `applied`, which our store has applied.
    pub fn handle_message(
        &mut self,
        now: Duration,
        from: MemberId,
        message: &[u8],
        own_incarnation: Incarnation,
        applied: u64,
    ) -> Result<(), Malformed> {
        if message[0] == MARKS_TAG {
            if message.len() > MARKS_MESSAGE_BYTES_MAX {
                return Err(Malformed::OutOfRange);
            }
            if self.marks.len() < MARKS_MESSAGES_MAX {
                self.marks.push_back((from, Bytes::copy_from_slice(&message[1..])));
            }
            return Ok(());
        }
        if message[0] == ASK_TAG {
            self.handle_ask(from, postcard::from_bytes(&message[1..]).map_err(|_| Malformed::Garbled)?);
            return Ok(());
        }
        let forwarded: Forwarded = postcard::from_bytes(&message[1..]).map_err(|_| Malformed::Garbled)?;
        let Forwarded { part, skipped, outcomes, .. } = &forwarded;
        if outcomes.len() > part.commands.saturating_sub(*skipped)
            || outcomes.len() > fitting(outcomes.iter().map(Option::as_ref))
        {
            return Err(Malformed::OutOfRange);
        }
        if part.incarnation == own_incarnation
            && part.batches.end > applied
            && self.incoming_bytes < OUTCOMES_KEPT_BYTES_MAX
        {
            self.incoming_bytes += forwarded.memory_bytes();
            self.incoming.push_back((now + OUTCOMES_GRACE, from, forwarded));
        }
        Ok(())
    }

    pub fn next_due(&self) -> Option<Duration> {
        self.incoming.front().map(|(due, ..)| *due)
    }

    /// The next message that has waited out its grace, and its sender.
    pub fn poll_due(&mut self, now: Duration) -> Option<(MemberId, Forwarded)> {
        let (_, from, forwarded) = self.incoming.pop_front_if(|(due, ..)| *due <= now)?;
        self.incoming_bytes -= forwarded.memory_bytes();
        Some((from, forwarded))
    }
}
