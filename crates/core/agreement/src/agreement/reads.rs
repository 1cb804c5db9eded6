//! Linearizable reads; see [`crate::probes`].

use std::time::Duration;

use bytes::Bytes;

use super::Agreement;
use crate::codec::encode;
use crate::members::MemberId;
use crate::message::Message;
use crate::probes::{ConfirmedReads, Frontier, Probing};

/// No probe or answer is longer, so longer messages can be ruled out without decoding.
const PROBING_BYTES_MAX: usize = 80;

impl Agreement {
    /// Begins a linearizable read, and returns its number, which is greater than any before.
    ///
    /// A majority's answers usually confirm it. If they take too long, [submit](Self::submit) any command.
    pub fn begin_read(&mut self) -> u64 {
        self.probes.begin(self.now, self.own.end(), self.frontier())
    }

    /// The next reads that may be answered.
    pub fn poll_confirmed_reads(&mut self) -> Option<ConfirmedReads> {
        let applied = self.history.applied();
        // A read from a log that is about to begin a new history would show positions of the old one.
        if !applied.known || !applied.is_member(self.me()) || self.is_moving() {
            return None;
        }
        self.probes
            .poll_confirmed(applied, self.incarnation())
            .inspect(|reads| self.note_confirmed_reads(reads.number))
    }

    /// When to call [`Self::take_probes`]. Reads make progress without [`Self::tick`].
    pub fn next_probe(&self) -> Option<Duration> {
        self.probes.next_due(self.members().quorum())
    }

    /// Whether this message is only about reads, and so needs no tick.
    pub fn is_probing(message: &[u8]) -> bool {
        message.len() <= PROBING_BYTES_MAX && matches!(Message::decode(message), Ok(Message::Probing(_)))
    }

    /// The probes and answers that cannot wait for the next status.
    pub fn take_probes(&mut self) -> Vec<(MemberId, Bytes)> {
        if self.next_probe().is_none_or(|due| due > self.now) {
            return Vec::new();
        }
        let peers = self.peers.ids().filter(|id| self.handshakes.speaks_to(*id));
        let probings = self.probes.take(
            Some(self.now),
            self.own.end().incarnation,
            self.history.applied().members().quorum(),
            peers,
        );
        probings.into_iter().map(|(to, probing)| (to, encode(&Message::Probing(probing)))).collect()
    }

    pub(super) fn hear_probing(&mut self, from: MemberId, probing: Probing) {
        self.probes.hear(self.now, from, probing, self.incarnation(), self.frontier());
    }

    /// The last slot in which we may have voted, or `None` if our disk may have forgotten votes. Settled slots count as
    /// voted, since their registers are gone.
    fn frontier(&self) -> Option<Frontier> {
        let proven_from =
            self.identity.trust().proven_from.filter(|_| self.may_vote() && !self.is_moving())?;
        Some(Frontier {
            disk: self.disk(),
            slot: self.settled().max(self.recorder.last_voted()),
            proven_from,
        })
    }
}
