//! Datagrams from peers: the links unpack them, and each message goes to the part that it is for.

use std::time::Duration;

use bytes::Bytes;
use quorumline_agreement::Agreement;

use super::transfer::Peers;
use super::{BadInput, Replica, Transmit};
use crate::bulk::is_bulk_message;
use crate::clocks::is_clock_message;
use crate::consensus::{KeyId, MemberId};
use crate::forwarding::is_forwarding_message;
use crate::outcomes::is_outcomes_message;
use crate::space::is_space_report;

/// How a peer's message has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Way {
    Link,
    /// Through neighbours, which have forwarded its encrypted packets.
    Tunnel,
}

impl<T> Replica<T> {
    /// Names the key with which the peer's next datagrams were sent, directly or through a tunnel.
    pub fn handle_sending_key(&mut self, from: MemberId, key: KeyId) {
        self.consensus.handle_sending_key(from, key);
    }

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
            .map(|message| self.handle_message(now, from, Way::Link, message))
            .fold(unpacked, Result::and)
    }

    /// Where a majority is near, votes and decides ahead of the [tick](Self::tick), and returns true. Poll the writes and the jobs
    /// then, so that the disks work during the rest of the turn. That costs a little processor time, which only pays in one room.
    pub fn advance(&mut self, now: Duration) -> bool {
        let is_due = self.has_news && self.status.is_near_majority();
        if is_due {
            self.review_space(now);
            self.consensus.advance(now);
        }
        is_due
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

    /// Datagrams for a peer that has no good link. Encrypt them for it, and give the packets to [`Self::send_encrypted`].
    pub fn poll_unencrypted(&mut self) -> Option<Transmit> {
        self.forwarding.poll_unencrypted()
    }

    /// Has neighbours forward a packet of our encrypted connection to this peer. It may be lost.
    pub fn send_encrypted(&mut self, now: Duration, to: MemberId, packet: &[u8]) {
        self.forwarding.send_encrypted(now, to, packet);
        self.has_room = true;
    }

    /// A packet that neighbours have forwarded to us, and its alleged sender. Decrypt it for [`Self::handle_decrypted`].
    pub fn poll_encrypted(&mut self) -> Option<(MemberId, Bytes)> {
        self.forwarding.poll_encrypted()
    }

    /// Takes a datagram that has come through a tunnel, from a peer whose ID the transport has verified.
    pub fn handle_decrypted(
        &mut self,
        now: Duration,
        from: MemberId,
        datagram: Bytes,
    ) -> Result<(), BadInput> {
        let mut messages = Vec::new();
        let unpacked = self.unpack_decrypted(now, from, datagram, &mut messages);
        let handle = |message| self.handle_message(now, from, Way::Tunnel, message);
        messages.into_iter().map(handle).fold(unpacked, Result::and)
    }

    /// The first half of [`Self::handle_decrypted`].
    pub fn unpack_decrypted(
        &mut self,
        now: Duration,
        from: MemberId,
        datagram: Bytes,
        messages: &mut Vec<Bytes>,
    ) -> Result<(), BadInput> {
        let mut unpacked = Vec::new();
        if let Some(process) = self.forwarding.unpack(from, datagram, &mut unpacked)? {
            self.consensus.handle_process(now, from, process.into());
            messages.append(&mut unpacked);
        }
        Ok(())
    }

    /// The second half of [`Self::handle_datagram`] and of [`Self::handle_decrypted`].
    pub fn handle_message(
        &mut self,
        now: Duration,
        from: MemberId,
        way: Way,
        message: Bytes,
    ) -> Result<(), BadInput> {
        if way == Way::Link && is_forwarding_message(&message) {
            self.side_messages.control += message.len() as u64;
            return Ok(self.forwarding.handle_message(now, from, &message)?);
        }
        if way == Way::Link && is_bulk_message(&message) {
            self.side_messages.transfers += message.len() as u64;
            let peers = Peers { now, links: &self.links, agreement: self.consensus.agreement() };
            self.bulk.handle_message(now, from, &message, &peers)?;
            let bytes = self.bulk.asker.take_received_bytes();
            if self.transfers.is_catching_up() {
                self.consensus.handle_catch_up_bytes(bytes);
            }
            return Ok(());
        }
        // Everything that is accepted waits in memory for the WAL. If the disk has hung, drop peers' messages: to them
        // it looks like a cut link.
        if self.unsynced.is_full() {
            self.messages_dropped += 1;
            return Ok(());
        }
        if is_clock_message(&message) {
            self.side_messages.control += message.len() as u64;
            if self.consensus.members().get(from).is_some() {
                self.clocks.handle_message(now, from, &message)?;
            }
            return Ok(());
        }
        if way == Way::Link && (is_space_report(&message) || is_outcomes_message(&message)) {
            self.side_messages.control += message.len() as u64;
        }
        if !is_space_report(&message) && !is_outcomes_message(&message) {
            self.has_news |= !Agreement::is_probing(&message);
            return Ok(match way {
                Way::Link => self.consensus.handle_message(now, from, message),
                Way::Tunnel => self.consensus.handle_tunnelled(now, from, message),
            }?);
        }
        if !self.consensus.believes(now, from) {
            return Ok(());
        }
        let agreement = self.consensus.agreement();
        if is_space_report(&message) {
            self.space.handle_message(now, from, &message, agreement)?;
        } else {
            self.outcomes.handle_message(
                now,
                from,
                &message,
                agreement.incarnation(),
                agreement.own_delivered(),
            )?;
        }
        Ok(())
    }
}
