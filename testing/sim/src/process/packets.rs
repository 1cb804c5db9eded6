//! Datagrams in and out.
//!
//! The links repair most of what the network loses, and drop what it repeats. The consensus must not depend on
//! that, so the messages that come out of a link are lost and repeated once more, at the plan's rates.

use std::mem;
use std::time::Duration;

use bytes::Bytes;
use quorumline_replica::Way;
use quorumline_replica::consensus::{MemberId, Transmit, describe, votes_shown};
use rand::RngExt;

use super::{Arrival, Process};
use crate::driver::DATAGRAM_BYTES;
use crate::env::{Detail, Env};
use crate::event::{Event, ProcessId, Progress};

/// A paused process's socket holds this many packets.
const INBOX_MAX: usize = 500;

impl Process {
    pub fn handle_packet(
        &mut self,
        env: &mut Env,
        from: MemberId,
        datagrams: Vec<Bytes>,
        progress: Option<Progress>,
    ) {
        self.arrive(env, from, Arrival::Packet { datagrams, at: self.clock(env), progress });
    }

    pub fn handle_repeat(&mut self, env: &mut Env, from: MemberId, messages: Vec<Bytes>) {
        self.arrive(env, from, Arrival::Repeat(messages));
    }

    fn arrive(&mut self, env: &mut Env, from: MemberId, arrival: Arrival) {
        if self.inbox.len() < INBOX_MAX {
            self.inbox.push((from, arrival));
            self.wake(env);
        }
    }

    /// Connections cost nothing here and never close. As in the server, there is one to each member, and
    /// to anyone else who calls.
    pub(super) fn receive(&mut self, env: &mut Env) {
        let now = self.clock(env);
        for peer in self.peers().collect::<Vec<_>>() {
            self.replica.handle_connected(now, peer, DATAGRAM_BYTES);
        }
        for (from, arrival) in mem::take(&mut self.inbox) {
            self.replica.handle_connected(now, from, DATAGRAM_BYTES);
            let messages = match arrival {
                Arrival::Packet { datagrams, at, progress } => {
                    self.unpack(env, from, at, datagrams, progress)
                }
                Arrival::Repeat(messages) => messages,
            };
            self.deliver(env, from, Way::Link, messages);
        }
        // Tunnels are not encrypted here, and need no handshake.
        while let Some((from, datagram)) = self.replica.poll_encrypted() {
            let mut messages = Vec::new();
            let unpacked = self.replica.unpack_decrypted(now, from, datagram, &mut messages);
            unpacked.expect("a replica's datagram is well formed");
            self.deliver(env, from, Way::Tunnel, messages);
        }
    }

    fn deliver(&mut self, env: &mut Env, from: MemberId, way: Way, messages: Vec<Bytes>) {
        let (me, now) = (self.id.host, self.clock(env));
        for message in messages {
            if env.traces(Detail::Messages) {
                let arrow = if way == Way::Link { "<-" } else { "<~" };
                env.trace(Detail::Messages, me, format_args!("{arrow} {from} {}", describe(&message)));
            }
            let result = self.replica.handle_message(now, from, way, message);
            // Only a release that a raise has left behind may fail to understand its peers.
            if env.cluster_version.check().is_err() {
                continue;
            }
            // A twin's disk may hold other decisions than the messages that were on their way to its replica.
            if !env.plan.has_twin || self.replica.consensus().agreement().listens_to(from) {
                result.expect("a replica's message is well formed");
            }
        }
    }

    fn unpack(
        &mut self,
        env: &mut Env,
        from: MemberId,
        at: Duration,
        datagrams: Vec<Bytes>,
        progress: Option<Progress>,
    ) -> Vec<Bytes> {
        let (now, mut messages) = (self.clock(env), Vec::new());
        for datagram in datagrams {
            self.replica
                .unpack(now, from, at, datagram, &mut messages)
                .expect("a replica's datagram is well formed");
        }
        progress.inspect(|progress| self.check_theft(env, progress.of));
        if !messages.is_empty() && env.rng.random_bool(env.plan.duplication) {
            // A copy may turn up long afterwards, even in another run of this replica.
            let (late, messages) = (env.a_while(), messages.clone());
            env.schedule(late, Event::Repeat { from, to: self.id.host, messages });
        }
        if env.rng.random_bool(env.plan.loss) {
            messages.retain(|_| env.rng.random_ratio(1, 3));
        }
        // A process that has just started believes no status until its handshake is done.
        if let Some(Progress { of, .. }) =
            progress.filter(|_| self.replica.consensus().agreement().listens_to(from))
        {
            let shown = messages.iter().filter_map(|message| votes_shown(message)).max();
            self.heard.extend(shown.map(|votes| (Progress { of, votes }, None)));
        }
        messages
    }

    /// The membership check must not have confirmed a `sender` that began after its member's removal.
    fn check_theft(&self, env: &mut Env, sender: ProcessId) {
        let (me, agreement) = (self.id.host, self.replica.consensus().agreement());
        let is_thief =
            env.thieves.get(&sender.host).is_some_and(|(it, safe)| *it == sender && safe.contains(&me));
        if is_thief && agreement.applied().is_member(sender.host) {
            *env.tally.entry("hears a member whose removal it has missed").or_default() += 1;
            assert!(
                !agreement.is_confirmed(sender.host),
                "replica {me} believes removed member {}",
                sender.host
            );
        }
    }

    pub(super) fn transmit(&mut self, env: &mut Env) {
        let votes = self.watched.then(|| self.status(env).votes).flatten();
        let progress = votes.map(|votes| Progress { of: self.id, votes });
        while let Some(transmit) = self.replica.poll_transmit() {
            env.send(self.id.host, Transmit { to: transmit.to, messages: transmit.datagrams }, progress);
        }
        self.driver.send_tunnelled(self.clock(env));
    }
}
