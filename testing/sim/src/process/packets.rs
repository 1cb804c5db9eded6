//! Datagrams in and out.
//!
//! The links repair most of what the network loses, and drop what it repeats. The consensus must not depend on
//! that, so the messages that come out of a link are lost and repeated once more, at the plan's rates.

use std::collections::VecDeque;
use std::mem;

use bytes::Bytes;
use quorumline_replica::consensus::{Consensus, MemberId, Transmit, describe, votes_shown};
use quorumline_replica::{BadInput, Hooks, Input, Replica, Stop, Way};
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
    pub(super) fn take_turn(&mut self, env: &mut Env, clocks: Input<u64>) -> Result<(), Stop> {
        let (me, now) = (self.id.host, self.clock(env));
        let connected = |peer| Input::Connected { peer, datagram_bytes: DATAGRAM_BYTES };
        let mut inputs = Vec::from_iter([clocks].into_iter().chain(self.peers().map(connected)));
        let mut progresses = VecDeque::new();
        for (from, arrival) in mem::take(&mut self.inbox) {
            inputs.push(connected(from));
            match arrival {
                Arrival::Packet { datagrams, at: arrived_at, progress } => {
                    progresses.extend(datagrams.iter().map(|_| progress));
                    inputs.extend(datagrams.into_iter().map(|bytes| Input::Datagram {
                        from,
                        arrived_at,
                        bytes,
                    }));
                }
                Arrival::Repeat(messages) => {
                    trace(env, me, from, Way::Link, &messages);
                    inputs.extend(messages.into_iter().map(|bytes| Input::Message { from, bytes }));
                }
            }
        }
        self.driver.turn(now, inputs, &mut Network { env, me, progresses, heard: &mut self.heard })
    }

    pub(super) fn transmit(&mut self, env: &mut Env) {
        let votes = self.watched.then(|| self.status(env).votes).flatten();
        let progress = votes.map(|votes| Progress { of: self.id, votes });
        for transmit in self.driver.ready.transmits.drain(..) {
            env.send(
                self.id.host,
                Transmit { to: transmit.to, messages: transmit.into_bytes().collect() },
                progress,
            );
        }
    }
}

fn trace(env: &mut Env, me: MemberId, from: MemberId, way: Way, messages: &[Bytes]) {
    if env.traces(Detail::Messages) {
        let arrow = if way == Way::Link { "<-" } else { "<~" };
        for message in messages {
            env.trace(Detail::Messages, me, format_args!("{arrow} {from} {}", describe(message)));
        }
    }
}

/// Stands between the links and the consensus during one turn.
struct Network<'a> {
    env: &'a mut Env,
    me: MemberId,
    /// What the packet of each remaining datagram said of its sender's disk.
    progresses: VecDeque<Option<Progress>>,
    heard: &'a mut Vec<(Progress, Option<u64>)>,
}

impl Hooks<u64> for Network<'_> {
    fn handle_unpacked(
        &mut self,
        replica: &Replica<u64>,
        from: MemberId,
        way: Way,
        messages: &mut Vec<Bytes>,
    ) {
        if way == Way::Link {
            self.disturb(replica.consensus(), from, messages);
        }
        trace(self.env, self.me, from, way, messages);
    }

    fn handle_bad_input(&mut self, replica: &Replica<u64>, from: MemberId, error: BadInput) {
        // Only a release that a raise has left behind may fail to understand its peers. And a twin's disk may hold other
        // decisions than the messages that were on their way to its replica.
        let is_excused = self.env.cluster_version.check().is_err()
            || (self.env.plan.has_twin && !replica.consensus().agreement().listens_to(from));
        assert!(
            is_excused && matches!(error, BadInput::Message(_)),
            "replica {} has bad input from {from}: {error}",
            self.me
        );
    }
}

impl Network<'_> {
    fn disturb(&mut self, consensus: &Consensus, from: MemberId, messages: &mut Vec<Bytes>) {
        let progress = self.progresses.pop_front().expect("each datagram is unpacked once");
        progress.inspect(|progress| self.check_theft(consensus, progress.of));
        let env = &mut *self.env;
        if !messages.is_empty() && env.rng.random_bool(env.plan.duplication) {
            // A copy may turn up long afterwards, even in another run of this replica.
            let (late, messages) = (env.a_while(), messages.clone());
            env.schedule(late, Event::Repeat { from, to: self.me, messages });
        }
        if env.rng.random_bool(env.plan.loss) {
            messages.retain(|_| env.rng.random_ratio(1, 3));
        }
        // A process that has just started believes no status until its handshake is done.
        if let Some(Progress { of, .. }) = progress.filter(|_| consensus.agreement().listens_to(from)) {
            let shown = messages.iter().filter_map(|message| votes_shown(message)).max();
            self.heard.extend(shown.map(|votes| (Progress { of, votes }, None)));
        }
    }

    /// The membership check must not have confirmed a `sender` that began after its member's removal.
    fn check_theft(&mut self, consensus: &Consensus, sender: ProcessId) {
        let (me, agreement, env) = (self.me, consensus.agreement(), &mut *self.env);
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
}
