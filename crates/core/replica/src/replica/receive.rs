//! Datagrams from peers: the links unpack them, and each message goes to the part that it is for.

use std::time::Duration;

use bytes::Bytes;
use quorumline_agreement::Agreement;

use super::transfer::Peers;
use super::{News, Replica};
use crate::ahead::{self, is_ahead_message};
use crate::bulk::is_bulk_message;
use crate::clocks::is_clock_message;
use crate::consensus::MemberId;
use crate::forwarding::is_forwarding_message;
use crate::interface::{BadInput, Way};
use crate::outcomes::is_outcomes_message;
use crate::space::is_space_report;

impl<T> Replica<T> {
    /// Adds the messages that a datagram from a link completes.
    pub(super) fn unpack(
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
        let mut result = result.map_err(BadInput::from);
        for message in unpacked {
            if !is_ahead_message(&message) {
                messages.push(message);
                continue;
            }
            self.has_room = true;
            let sender = (from, self.consensus.believes(now, from));
            match ahead::handle_message(now, sender, &message, (&mut self.incoming, &mut self.waiters.ahead))
            {
                Ok(batch) => messages.extend(batch),
                Err(error) => result = result.and(Err(error.into())),
            }
        }
        result
    }

    /// The same for a datagram from a tunnel.
    pub(super) fn unpack_decrypted(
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

    pub(super) fn handle_message(
        &mut self,
        now: Duration,
        from: MemberId,
        way: Way,
        message: Bytes,
    ) -> Result<(), BadInput> {
        if way == Way::Link && is_forwarding_message(&message) {
            self.side_messages.control += message.len() as u64;
            self.has_room = true;
            return Ok(self.forwarding.handle_message(now, from, &message)?);
        }
        if way == Way::Link && is_bulk_message(&message) {
            self.side_messages.transfers += message.len() as u64;
            self.has_room = true;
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
            if !Agreement::is_probing(&message) {
                self.news = News::Fresh;
            }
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
                self.first_unapplied_batch(),
            )?;
        }
        Ok(())
    }
}
