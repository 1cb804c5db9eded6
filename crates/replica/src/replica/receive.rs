//! Datagrams from peers: the links unpack them, and each message goes to the part that it is for.

use std::time::Duration;

use bytes::Bytes;

use super::{BadInput, Replica};
use crate::clocks::is_clock_message;
use crate::consensus::MemberId;
use crate::outcomes::is_outcomes_message;
use crate::space::is_room_message;

impl<T> Replica<T> {
    /// Takes a datagram from a connected peer, which came off the socket at `arrived_at`.
    pub fn handle_datagram(
        &mut self,
        now: Duration,
        from: MemberId,
        arrived_at: Duration,
        datagram: Bytes,
    ) -> Result<(), BadInput> {
        let mut messages = Vec::new();
        let unpacked = self.unpack(now, from, arrived_at, datagram, &mut messages);
        messages
            .into_iter()
            .map(|message| self.handle_message(now, from, message))
            .fold(unpacked, Result::and)
    }

    /// The first half of [`Self::handle_datagram`], for a simulator that traces or drops messages.
    pub fn unpack(
        &mut self,
        now: Duration,
        from: MemberId,
        arrived_at: Duration,
        datagram: Bytes,
        messages: &mut Vec<Bytes>,
    ) -> Result<(), BadInput> {
        let mut unpacked = Vec::new();
        let result = self.links.handle_datagram(now, from, arrived_at, datagram, &mut unpacked);
        if let Some(process) = self.links.process_of(from) {
            self.consensus.handle_process(now, from, process.into());
        }
        let is_member = self.consensus.members().get(from).is_some();
        messages
            .extend(unpacked.into_iter().filter_map(|it| self.incoming.handle_message(from, it, is_member)));
        Ok(result?)
    }

    /// The second half of [`Self::handle_datagram`].
    pub fn handle_message(&mut self, now: Duration, from: MemberId, message: Bytes) -> Result<(), BadInput> {
        // All that we take in waits in memory for the disk. If that has hung, go deaf: to the others it
        // is one more cut link.
        if self.unsynced.is_full() {
            self.messages_dropped += 1;
            return Ok(());
        }
        if is_clock_message(&message) {
            self.side_message_bytes += message.len() as u64;
            if self.consensus.members().get(from).is_some() {
                self.clocks.handle_message(now, from, &message)?;
            }
            return Ok(());
        }
        if is_room_message(&message) || is_outcomes_message(&message) {
            self.side_message_bytes += message.len() as u64;
        }
        if !is_room_message(&message) && !is_outcomes_message(&message) {
            return Ok(self.consensus_mut().handle_message(now, from, message)?);
        }
        if !self.consensus.believes(now, from) {
            return Ok(());
        }
        let agreement = self.consensus.agreement();
        if is_room_message(&message) {
            self.space.handle_message(now, from, &message, agreement)?;
        } else {
            self.outcomes.handle_message(now, from, &message, agreement.run(), agreement.own_delivered())?;
        }
        Ok(())
    }
}
