//! Stops founders that were restored from old images and have gone on as a second cluster, once a later member reaches them.
//!
//! Such founders look like a small cluster after a power loss, and must commit. They cannot dial the members that joined
//! after their images were taken, but those members dial them. To the founders they are *strangers*, whose messages the
//! [gate](crate::gate) drops.
//!
//! So a replica remembers the last change of members that was decided without a majority of proven disks: its *unproven
//! start*. While it has one, it asks each stranger for its history, and has forked if both of these hold:
//!
//! - A [`Chain`] of signatures leads from one of its own lists of voters to a list that names the stranger.
//! - The stranger's log lacks the unproven start.
//!
//! A clone that was made after that start has it too, and so cannot stop its original.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::limits::PEERS_MAX;
use crate::members::MemberId;
use crate::signed_views::Chain;
use crate::timeline::Timeline;

/// Each stranger is asked at most this often.
const ASK_INTERVAL: Duration = Duration::from_secs(1);

/// What replicas send for this, from cluster version 4 on.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Inquiry {
    /// Tells the members of the sender's unproven start, since they may have been away or joined later.
    UnprovenStart {
        version: u64,
    },
    /// Asks a stranger for its history.
    Question,
    Answer {
        chain: Chain,
        timeline: Timeline,
    },
}

impl Inquiry {
    pub fn is_in_range(&self) -> bool {
        match self {
            Self::UnprovenStart { .. } | Self::Question => true,
            Self::Answer { chain, timeline } => chain.is_in_range() && timeline.is_in_range(),
        }
    }
}

/// A stranger that has proved to be a member of a log other than ours.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Witness {
    pub id: MemberId,
    /// How many moves its log has applied.
    pub moves: u64,
    /// Its log may merely be far ahead of ours. This linearizable read rules that out, if the witness is still a
    /// stranger when the read is confirmed.
    pub awaited_read: Option<u64>,
}

#[derive(Debug, Default)]
pub(crate) struct LaterMembers {
    /// The version of the members that the unproven start made.
    pub unproven_start: Option<u64>,
    pub witness: Option<Witness>,
    /// When we last asked each stranger, and whether it has answered since.
    asked: BTreeMap<MemberId, (Duration, bool)>,
    /// At most one message waits for each peer.
    outbox: BTreeMap<MemberId, Inquiry>,
}

impl LaterMembers {
    /// Asks a stranger that has sent us something, unless we have just done so.
    pub fn ask(&mut self, now: Duration, stranger: MemberId) {
        self.asked.retain(|_, (at, _)| now < *at + ASK_INTERVAL);
        if self.asked.len() < PEERS_MAX && !self.asked.contains_key(&stranger) {
            self.asked.insert(stranger, (now, false));
            self.send(stranger, Inquiry::Question);
        }
    }

    pub fn awaits_answer_of(&self, stranger: MemberId) -> bool {
        self.asked.get(&stranger).is_some_and(|(_, has_answered)| !has_answered)
    }

    /// An answer costs many checks of signatures, so only one is read for each question.
    pub fn note_answer_of(&mut self, stranger: MemberId) {
        self.asked.entry(stranger).and_modify(|(_, has_answered)| *has_answered = true);
    }

    pub fn send(&mut self, to: MemberId, inquiry: Inquiry) {
        if self.outbox.len() < PEERS_MAX {
            self.outbox.insert(to, inquiry);
        }
    }

    pub fn take_messages(&mut self) -> BTreeMap<MemberId, Inquiry> {
        std::mem::take(&mut self.outbox)
    }
}
