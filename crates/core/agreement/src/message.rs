//! What replicas say to each other in order to agree. Any message may be lost, repeated or reordered.
//!
//! Most of it is state and not events: each [`Status`] makes up for all that were lost before it.

use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::backers::Backers;
use crate::batch::EncodedBatch;
use crate::checksum::{Checksum, Comparison};
use crate::codec::{self, Malformed, counter};
use crate::cut::{Incarnation, LogPoint, Prefix};
use crate::era::{EraId, SlotId, Value};
use crate::identity::{Quorum, Trust};
use crate::later_members::Inquiry;
use crate::limits::{ASKED_GAPS_MAX, LANES_MAX, MEMBERS_MAX, PEERS_MAX, SPANS_MAX, VOTE_COUNTS_MAX};
use crate::members::{DiskId, MemberId};
use crate::membership_check::Routed;
use crate::probes::Probing;
use crate::results::ResultsHash;
use crate::signed_views::Chain;
use crate::slot::{OPENING, Register, Step};
use crate::spans::Spans;
use crate::timeline::{Side, Timeline};
use crate::vote_counts::VoteCount;

/// The highest step that is accepted: a million rounds, each of which decides with a probability of at least a half.
const STEP_MAX: Step = 4 << 20;

#[derive(Debug, Serialize, Deserialize)]
#[expect(clippy::large_enum_variant, reason = "a message is never stored, and most are statuses")]
pub(crate) enum Message<'a> {
    /// This is the first variant of a WAL record too, so that one encoding of a batch serves as both.
    #[serde(borrow)]
    Batch(EncodedBatch<'a>),
    Status(Status),
    Report(Report),
    /// A synced register that says more than [`Status::backed`] can.
    Register(Vote),
    /// The sender is stuck in a slot. The receiver votes there, and answers with its own register.
    Question(Vote),
    Decided {
        slot: SlotId,
        value: Arc<Value>,
    },
    WantDecided {
        from: u64,
    },
    WantBatches {
        incarnation: Incarnation,
        gaps: Vec<Range<u64>>,
    },
    /// Tells the receiver of an earlier incarnation of its own that sorts after its current one, because its disk has
    /// lost the generation counter.
    LaterIncarnation(Incarnation),
    /// The log has removed the receiver. This is the only answer that a removed member gets.
    Removed,
    /// The backstop's request. It is kept apart from the strategy's, which could otherwise replace it.
    WantOverdueBatches {
        incarnation: Incarnation,
        gaps: Vec<Range<u64>>,
    },
    Hello(Box<Hello>),
    Kept(Kept),
    MembershipCheck(Box<Routed>),
    Probing(Probing),
    /// [`Self::Removed`], with the signed lists that prove it. From cluster version 4 on.
    RemovedBy(Chain),
    Inquiry(Box<Inquiry>),
}

/// The batches that the sender has synced, and will keep until synced stores have passed them.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Kept {
    pub disk: DiskId,
    /// The era of the next slot that it will apply, and the members that vote there.
    pub era: EraId,
    pub voters: Vec<MemberId>,
    pub prefixes: Vec<Prefix>,
}

/// What a process shows of its history before anything else that it says is believed; see [`crate::handshake`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Hello {
    /// Random for each process. The number counts its hellos, so that a receiver can ignore one that was overtaken.
    pub process: u64,
    pub number: u64,
    pub disk: DiskId,
    /// How far it has applied the log, unless its store is empty.
    pub log: Option<LogEnd>,
    pub side: Side,
    /// The sender's disk is old or moved. It supports nobody, and its vote counts may be another cluster's.
    pub is_in_doubt: bool,
    pub is_proven: bool,
    /// How many votes it remembers of each voter's disk.
    pub vote_counts: Vec<(DiskId, VoteCount)>,
    pub is_verified: bool,
    /// The disks that have found nothing wrong with the sender or its supporters. The sender may be too far behind to
    /// know which of them vote.
    pub supporters: Vec<DiskId>,
    /// The sender and the peers that it is working with, and whether they include a majority of its voters.
    pub allies: Vec<MemberId>,
    pub has_majority: bool,
    pub answer: Option<Answer>,
    /// The number of the hello that this answers.
    pub answered: u64,
    pub wants_answer: bool,
    /// The disks that vote, as far as the sender has applied the log.
    pub voters: Vec<DiskId>,
}

impl Hello {
    pub fn count_of(&self, disk: DiskId) -> Option<&VoteCount> {
        self.vote_counts.iter().find(|(of, _)| *of == disk).map(|(_, count)| count)
    }
}

/// The end of an applied log.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct LogEnd {
    pub point: LogPoint,
    pub checksum: Checksum,
    /// The version of its members.
    pub version: u64,
    pub timeline: Timeline,
}

/// What the sender made of the last hello that it had from the receiver.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Answer {
    /// The process that sent that hello.
    pub process: u64,
    pub finding: Finding,
    /// The sender ignores that process, on its own finding or on the receiver's.
    pub has_diverged: bool,
}

/// What one replica finds when it checks another's hello.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Finding {
    /// The two histories cannot both be the cluster's.
    pub differs: bool,
    /// The checker could compare the logs, since the other's is no longer than its own.
    pub is_compared: bool,
    /// The checker has found nothing wrong, both are in the same history, and neither disk is in doubt.
    pub supports: bool,
    /// The other is in doubt or in another history, and a majority works without it. So it should give up its disk ID,
    /// and also its data unless `is_compared` is set.
    pub is_spare: bool,
    /// The checker has never heard of the other's disk and cannot check its log. The checker may itself have been cut
    /// off.
    pub is_unknown: bool,
}

/// One disk's synced register for one slot.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Vote {
    pub slot: SlotId,
    pub disk: DiskId,
    pub register: Register<Arc<Value>>,
    /// The smallest quorum in which it counts.
    pub quorum: Quorum,
}

/// Where the sender stands in the log.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Status {
    /// The incarnation of the process that sent it.
    pub incarnation: Incarnation,
    /// Counts this incarnation's statuses, so that a receiver can ignore one that was overtaken.
    pub(crate) number: u64,
    pub(crate) disk: DiskId,
    /// The disk's count of votes when this incarnation began, and the count that is synced now.
    pub(crate) votes: Option<Range<u64>>,
    /// Whether its votes count.
    pub voting: bool,
    pub(crate) trust: Trust,
    pub(crate) side: Side,
    /// The last slot that it has applied.
    #[serde(deserialize_with = "counter::deserialize")]
    pub applied: u64,
    /// The version of the members after that slot.
    pub(crate) members_version: u64,
    /// The first slot that it can still send to a peer.
    pub history_from: u64,
    pub(crate) lanes: Vec<Holding>,
    /// The slots in which its synced register backed the first proposer's value.
    pub(crate) backed: Spans,
    /// The slots in which the other voters backed that value, as far as the sender knows.
    pub(crate) backers: Backers,
    /// The slots that decided the first proposer's value.
    pub(crate) decided: Spans,
    /// The sender knows of no slot after the last that it has applied.
    pub(crate) is_idle: bool,
    /// Lets the receiver check that both have applied the same log.
    pub(crate) comparison: Option<Comparison>,
    /// The sender has had a status from the receiver, and so knew at which slot to offer `comparison`.
    pub(crate) knows_receiver: bool,
    pub(crate) probing: Probing,
}

impl Status {
    /// Whether its sender votes, and has waited for later members. Until then its word shows nothing about the cluster.
    pub(crate) fn is_counted(&self) -> bool {
        self.voting && self.trust.is_reachable()
    }

    /// For each lane, the longest prefix that the sender could vote for.
    pub fn held_lanes(&self) -> impl Iterator<Item = Prefix> + '_ {
        self.lanes.iter().map(|lane| Prefix { count: lane.applied.count + lane.more, ..lane.applied })
    }

    /// How many batches of this lane the sender has applied.
    pub fn applied_of(&self, incarnation: Incarnation) -> u64 {
        self.lanes
            .iter()
            .find(|lane| lane.applied.incarnation == incarnation)
            .map_or(0, |lane| lane.applied.count)
    }

    /// How many batches of this lane the sender could vote for.
    pub fn held(&self, incarnation: Incarnation) -> u64 {
        self.held_lanes().find(|prefix| prefix.incarnation == incarnation).map_or(0, |prefix| prefix.count)
    }
}

/// How far the sender has applied a lane, and how many more batches it holds.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Holding {
    pub applied: Prefix,
    #[serde(deserialize_with = "counter::deserialize")]
    pub more: u64,
}

/// What is on the sender's disk. It changes slowly, and is sent a few times a second.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Report {
    /// How far its store is synced.
    pub durable: LogPoint,
    pub coverage: Coverage,
    /// What its store has computed, as of the last slot that it has applied in this incarnation.
    pub results: Option<ResultsHash>,
    /// The sender's WAL has completed a sync since it applied this slot.
    pub synced_slot: u64,
    /// The sender no longer votes in any slot up to this one.
    pub settled_slot: u64,
    pub vote_counts: Vec<(DiskId, VoteCount)>,
}

/// How much of the retained log a store has synced.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Coverage {
    /// The store has every retained entry up to this position.
    pub whole_to: u64,
    /// The store has no skipped entries left to fetch.
    pub is_whole: bool,
}

impl<'a> Message<'a> {
    pub fn decode(bytes: &'a [u8]) -> Result<Self, Malformed> {
        let message: Self = codec::decode(bytes)?;
        let is_step = |vote: &Vote| (OPENING..STEP_MAX).contains(&vote.register.step);
        let in_range = match &message {
            Self::Status(status) => {
                status.lanes.len() <= LANES_MAX
                    && status.backers.len() <= PEERS_MAX
                    && status.backed.len().max(status.decided.len()) <= SPANS_MAX
            }
            Self::Report(report) => report.vote_counts.len() <= VOTE_COUNTS_MAX,
            Self::Hello(hello) => {
                hello.vote_counts.len() <= VOTE_COUNTS_MAX
                    && hello.side.moves() <= crate::limits::COUNTER_MAX
                    && hello.supporters.len().max(hello.allies.len()) <= PEERS_MAX + 1
                    && hello.voters.len() <= MEMBERS_MAX
                    && hello.log.as_ref().is_none_or(|log| log.point.cut.prefixes().count() <= MEMBERS_MAX)
            }
            Self::Kept(kept) => kept.voters.len() <= MEMBERS_MAX && kept.prefixes.len() <= LANES_MAX,
            Self::MembershipCheck(routed) => routed.is_in_range(),
            Self::RemovedBy(chain) => chain.is_in_range(),
            Self::Inquiry(inquiry) => inquiry.is_in_range(),
            Self::Register(vote) | Self::Question(vote) => is_step(vote),
            Self::WantBatches { gaps, .. } | Self::WantOverdueBatches { gaps, .. } => {
                gaps.len() <= ASKED_GAPS_MAX
            }
            Self::Batch(_)
            | Self::Decided { .. }
            | Self::WantDecided { .. }
            | Self::LaterIncarnation(_)
            | Self::Probing(_)
            | Self::Removed => true,
        };
        in_range.then_some(message).ok_or(Malformed::OutOfRange)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::era::EraId;
    use crate::testing::{holding, incarnation, status};

    fn with_status(fill: impl FnOnce(&mut Status)) -> Message<'static> {
        let mut status = status(1, 0);
        fill(&mut status);
        Message::Status(status)
    }

    /// Only a decoder can make more spans than the limit.
    fn spans(count: usize) -> Spans {
        codec::decode(&codec::encode(&vec![(EraId(0), 0u64..1); count])).unwrap()
    }

    fn vote(step: usize) -> Vote {
        let register = Register { step: step as Step, ..Register::default() };
        Vote {
            slot: SlotId { number: 1, era: EraId(0) },
            disk: DiskId(1),
            register,
            quorum: Quorum::MAJORITY,
        }
    }

    fn is_taken(message: Message) -> bool {
        Message::decode(&codec::encode(&message)).is_ok()
    }

    #[test]
    fn every_list_in_a_message_may_reach_its_limit_and_no_more() {
        type Make = fn(usize) -> Message<'static>;
        let lists: [(usize, Make); 7] = [
            (LANES_MAX, |count| {
                with_status(|status| status.lanes = vec![holding(incarnation(1, 1), 0, 1); count])
            }),
            (PEERS_MAX, |count| {
                let ids = (0..count as u32).map(MemberId);
                with_status(|status| ids.for_each(|id| status.backers.add(EraId(0), id, 0..1)))
            }),
            (SPANS_MAX, |count| with_status(|status| status.backed = spans(count))),
            (SPANS_MAX, |count| with_status(|status| status.decided = spans(count))),
            (VOTE_COUNTS_MAX, |count| {
                let vote_counts = vec![(DiskId(0), VoteCount::new(incarnation(1, 1), 0..0)); count];
                Message::Report(Report { vote_counts, ..Report::default() })
            }),
            (ASKED_GAPS_MAX, |count| Message::WantBatches {
                incarnation: incarnation(1, 1),
                gaps: vec![0..1; count],
            }),
            (ASKED_GAPS_MAX, |count| Message::WantOverdueBatches {
                incarnation: incarnation(1, 1),
                gaps: vec![0..1; count],
            }),
        ];
        for (limit, make) in lists {
            assert_eq!([limit, limit + 1].map(make).map(is_taken), [true, false]);
        }
    }

    #[test]
    fn a_vote_must_be_at_a_step_that_a_replica_could_reach() {
        for (step, is_valid) in
            [(OPENING - 1, false), (OPENING, true), (STEP_MAX - 1, true), (STEP_MAX, false)]
        {
            assert_eq!(is_taken(Message::Register(vote(step as usize))), is_valid);
            assert_eq!(is_taken(Message::Question(vote(step as usize))), is_valid);
        }
    }
}
