//! Outcomes ahead of values: a replica answers its clients even while it lacks other replicas' batches.
//!
//! To apply a slot, a replica needs every batch of every lane up to it. One that has just returned, or whose
//! inbound links are thin, may lack those for a long time. But its own lane is decided all the same, and whoever
//! applies a slot learns the outcomes. So each replica sends every peer the outcomes of that peer's commands, which
//! take a few bytes each. An outcome is the same at every replica, and is as durable as its slot.
//!
//! Nothing is sent again. Every replica that applies the slot sends a copy, and in the end we apply it ourselves.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::Duration;

use crate::consensus::{Malformed, MemberId, Run};
use bytes::Bytes;
use quorumline_state::Outcome;
use serde::{Deserialize, Serialize};

use crate::disks::SlotAnswers;
use crate::limits::{OUTCOMES_BYTES_MAX, OUTCOMES_GRACE, OUTCOMES_KEPT_MAX};

/// The first byte of our messages, which no message of the consensus has.
const TAG: u8 = 0xc0;
const OUTCOMES_PER_MESSAGE_MAX: usize = 256;

/// The outcomes of consecutive commands in one slot.
#[derive(Debug, Serialize, Deserialize)]
pub struct Forwarded {
    pub run: Run,
    /// The batches that the slot took from that lane.
    pub batches: Range<u64>,
    /// How many of their commands come before these.
    pub skipped: usize,
    /// `None` where the owner must apply the command itself.
    pub outcomes: Vec<Option<Outcome>>,
}

#[derive(Default)]
pub struct Outcomes {
    /// The messages that will go with our next status to each peer, and their size.
    outgoing: BTreeMap<MemberId, (Vec<Bytes>, usize)>,
    /// Each with the time at which to use it.
    incoming: VecDeque<(Duration, Forwarded)>,
}

pub fn is_outcomes_message(message: &[u8]) -> bool {
    message.first() == Some(&TAG)
}

impl Outcomes {
    /// The store has applied a slot. `is_wanted` says whether a lane's owner may still be waiting for it.
    pub fn handle_applied(&mut self, slot: &SlotAnswers, is_wanted: impl Fn(Run) -> bool) {
        let mut rest = &slot.answers[..];
        for part in &slot.parts {
            let answers;
            (answers, rest) = rest.split_at(part.commands);
            let chunks = answers.chunks(OUTCOMES_PER_MESSAGE_MAX).enumerate().filter(|_| is_wanted(part.run));
            for (number, chunk) in chunks {
                // What "too old" means for a client depends on what the owner has seen of the earlier copies.
                let outcomes = chunk.iter().map(|answer| Some(&answer.as_ref()?.outcome));
                let outcomes =
                    outcomes.map(|it| it.filter(|it| it.is_final() && **it != Outcome::TooOld).cloned());
                let (run, batches, skipped) =
                    (part.run, part.batches.clone(), number * OUTCOMES_PER_MESSAGE_MAX);
                let forwarded = Forwarded { run, batches, skipped, outcomes: outcomes.collect() };
                let (messages, bytes) = self.outgoing.entry(run.member).or_default();
                if *bytes < OUTCOMES_BYTES_MAX {
                    let message = postcard::to_extend(&forwarded, vec![TAG]).expect("writing to memory");
                    *bytes += message.len();
                    messages.push(message.into());
                }
            }
        }
    }

    pub fn take_messages(&mut self, to: MemberId) -> Vec<Bytes> {
        self.outgoing.remove(&to).unwrap_or_default().0
    }

    /// Takes a member's message, unless it is about batches that we have `applied`.
    pub fn handle_message(
        &mut self,
        now: Duration,
        message: &[u8],
        applied: impl Fn(Run) -> u64,
    ) -> Result<(), Malformed> {
        let forwarded: Forwarded = postcard::from_bytes(&message[1..]).map_err(|_| Malformed::Garbled)?;
        if forwarded.batches.end > applied(forwarded.run) && self.incoming.len() < OUTCOMES_KEPT_MAX {
            self.incoming.push_back((now + OUTCOMES_GRACE, forwarded));
        }
        Ok(())
    }

    pub fn next_due(&self) -> Option<Duration> {
        self.incoming.front().map(|(due, _)| *due)
    }

    pub fn poll_due(&mut self, now: Duration) -> Option<Forwarded> {
        self.incoming.pop_front_if(|(due, _)| *due <= now).map(|(_, forwarded)| forwarded)
    }
}
