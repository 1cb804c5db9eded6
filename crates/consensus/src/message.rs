//! What replicas say to each other. Any message may be lost, repeated or reordered.
//!
//! Most of it is state, not events: each [`Status`] makes up for all that were lost before it.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::checksum::Comparison;
use crate::codec::{self, Malformed, counter, micros};
use crate::cut::{Prefix, Run};
use crate::era::{EraId, SlotId, Value};
use crate::lane::EncodedBatch;
use crate::limits::{ASKED_GAPS_MAX, LANES_MAX, MARKS_MAX, PEERS_MAX, SPANS_MAX};
use crate::members::{DiskId, MemberId};
use crate::peer::{Backers, Mark};
use crate::slot::{OPENING, Register, Step};
use crate::wal::Retired;

/// A million rounds, each of which fails to decide with a chance of at most a half.
const STEP_MAX: Step = 4 << 20;

#[derive(Debug, Serialize, Deserialize)]
#[expect(clippy::large_enum_variant, reason = "a message lives only while it is encoded or handled")]
pub(crate) enum Message<'a> {
    /// Comes first here and in [`crate::wal::Record`], so that one encoding serves both.
    #[serde(borrow)]
    Batch(EncodedBatch<'a>),
    Status(Status),
    Report(Report),
    /// A synced register that says more than [`Status::backed`] can.
    Register {
        slot: SlotId,
        disk: DiskId,
        register: Register<Arc<Value>>,
        /// The sender is stuck: join the slot, and answer.
        asking: bool,
    },
    Decided {
        slot: SlotId,
        value: Arc<Value>,
    },
    WantDecided {
        from: u64,
    },
    WantBatches {
        run: Run,
        gaps: Vec<Range<u64>>,
    },
    /// The log has removed the receiver. This is the only answer that a removed member gets.
    Removed,
}

/// Where the sender stands. It goes with every transmit, and is the heartbeat too.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Status {
    pub run: Run,
    pub disk: DiskId,
    /// Where this run's count of votes began and how far it is synced; see [`Mark`].
    pub votes: Option<Range<u64>>,
    #[serde(with = "micros")]
    pub sent_at: Duration,
    /// The next status will follow within this time.
    #[serde(with = "micros")]
    pub next_within: Duration,
    pub echo: Option<Echo>,
    /// Has unapplied work, and wants frequent statuses so that silence shows early.
    pub working: bool,
    /// Caught up, and able to open slots.
    pub current: bool,
    pub voting: bool,
    /// The peers that it misses.
    pub late: Vec<MemberId>,
    #[serde(deserialize_with = "counter::deserialize")]
    pub applied: u64,
    /// The first slot that it can still hand to a peer.
    pub history_from: u64,
    pub lanes: Vec<Holding>,
    /// Slots in which its synced register backed the first proposer's value.
    pub backed: Spans,
    /// The same of the other voters, as far as it knows.
    pub backers: Backers,
    /// Slots that decided the first proposer's value.
    pub decided: Spans,
    /// Lanes that the receiver should pass on as they arrive, each from this count on.
    pub relay: Vec<Prefix>,
    /// Lets the receiver check that both have applied the same log.
    pub comparison: Option<Comparison>,
}

/// The receiver's last status, sent back to measure the round trip.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Echo {
    pub run: Run,
    /// Its `sent_at`, plus the time that we held it.
    #[serde(with = "micros")]
    pub sent_at: Duration,
}

/// How far the sender has applied a lane, and how many more batches it holds.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Holding {
    pub applied: Prefix,
    #[serde(deserialize_with = "counter::deserialize")]
    pub more: u64,
}

/// What changes slowly, sent a few times a second.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Report {
    pub round_trips_us: Vec<(MemberId, u32)>,
    pub sync_us: u32,
    pub commands_per_s: u32,
    /// Most of its links have lately been full.
    pub is_crowded: bool,
    /// How far its store is synced.
    pub durable: Retired,
    pub coverage: Coverage,
    pub marks: Vec<(DiskId, Mark)>,
}

/// How much of the retained log a store has synced.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Coverage {
    /// It lacks no entry up to this position.
    pub whole_to: u64,
    /// It has no skipped entries left to fetch.
    pub is_whole: bool,
}

/// A few runs of consecutive slots; the oldest make way for new ones.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Spans(Vec<(EraId, Range<u64>)>);

impl Spans {
    pub fn contains(&self, slot: SlotId) -> bool {
        self.0.iter().any(|(era, numbers)| *era == slot.era && numbers.contains(&slot.number))
    }

    pub fn iter(&self) -> impl Iterator<Item = (EraId, Range<u64>)> {
        self.0.iter().cloned()
    }

    pub fn add(&mut self, slot: SlotId) {
        match self.0.iter_mut().find(|(era, numbers)| *era == slot.era && numbers.end == slot.number) {
            Some((_, numbers)) => numbers.end += 1,
            None => self.0.push((slot.era, slot.number..slot.number + 1)),
        }
        if self.0.len() > SPANS_MAX {
            self.0.remove(0);
        }
    }

    /// Drops the spans that end at or before slot `number`.
    pub fn forget_through(&mut self, number: u64) {
        self.0.retain(|(_, numbers)| numbers.end > number + 1);
    }
}

impl<'a> Message<'a> {
    pub fn decode(bytes: &'a [u8]) -> Result<Self, Malformed> {
        let message: Self = codec::decode(bytes)?;
        let in_range = match &message {
            Self::Status(status) => {
                status.lanes.len().max(status.relay.len()) <= LANES_MAX
                    && status.backers.len() <= PEERS_MAX
                    && status.backed.0.len().max(status.decided.0.len()) <= SPANS_MAX
            }
            Self::Report(report) => {
                report.round_trips_us.len() <= PEERS_MAX && report.marks.len() <= MARKS_MAX
            }
            Self::Register { register, .. } => (OPENING..STEP_MAX).contains(&register.step),
            Self::WantBatches { gaps, .. } => gaps.len() <= ASKED_GAPS_MAX,
            Self::Batch(_) | Self::Decided { .. } | Self::WantDecided { .. } | Self::Removed => true,
        };
        in_range.then_some(message).ok_or(Malformed::OutOfRange)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::{holds, run, status};

    #[test]
    fn consecutive_slots_share_a_span_and_the_oldest_spans_make_way() {
        let mut spans = Spans::default();
        (0..99)
            .filter(|number| number % 10 != 9)
            .for_each(|number| spans.add(SlotId { number, era: EraId(0) }));
        assert!(spans.iter().map(|(_, numbers)| numbers).eq((2..10).map(|ten| 10 * ten..10 * ten + 9)));
        spans.add(SlotId { number: 99, era: EraId(1) });
        let slots =
            [(98, 0), (99, 0), (98, 1), (99, 1)].map(|(number, era)| SlotId { number, era: EraId(era) });
        assert_eq!(slots.map(|slot| spans.contains(slot)), [true, false, false, true]);
    }

    #[test]
    fn every_list_in_a_message_may_reach_its_limit_and_no_more() {
        fn spans(count: usize) -> Spans {
            Spans(vec![(EraId(0), 0..1); count])
        }
        type Fill = fn(&mut Status, &mut Report, usize);
        let lists: [(usize, Fill); 7] = [
            (LANES_MAX, |status, _, count| status.lanes = vec![holds(run(1, 1), 1); count]),
            (LANES_MAX, |status, _, count| status.relay = vec![holds(run(1, 1), 1).applied; count]),
            (PEERS_MAX, |status, _, count| {
                (0..count).for_each(|id| status.backers.add(EraId(0), MemberId(id as u32), 0..1))
            }),
            (SPANS_MAX, |status, _, count| status.backed = spans(count)),
            (SPANS_MAX, |status, _, count| status.decided = spans(count)),
            (PEERS_MAX, |_, report, count| report.round_trips_us = vec![(MemberId(0), 0); count]),
            (MARKS_MAX, |_, report, count| {
                report.marks = vec![(DiskId(0), Mark::new(run(1, 1), 0..0)); count]
            }),
        ];
        for (limit, fill) in lists {
            let is_taken = |count| {
                let (mut status, mut report) = (status(1, 0), Report::default());
                fill(&mut status, &mut report, count);
                [Message::Status(status), Message::Report(report)]
                    .iter()
                    .all(|one| Message::decode(&codec::encode(one)).is_ok())
            };
            assert_eq!([limit, limit + 1].map(is_taken), [true, false]);
        }
    }
}
