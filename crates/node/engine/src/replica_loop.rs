//! One turn of the [`Replica`](quorumline_replica::Replica): the mailbox goes in, and what is [`Ready`] goes to the other threads.
//!
//! It waits for no disk and no socket.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::mpsc::Sender;
use std::time::{Duration, Instant};

use bytes::Bytes;
use quorumline_replica::consensus::{Fork, KeyId, Member, MemberId, Proof, Read, Witnesses, Write};
use quorumline_replica::{BackfillPlan, BadInput, Hooks, Input, Job, Ready, Report, Stop, Transmit};
use quorumline_setup::config::Config;
use quorumline_setup::failure::{Failure, Forked};
use quorumline_transport::Event;

use super::mailbox::{Inputs, Token, VerdictSender};
use super::shared::{Replica, Shared};
use super::{status, transfer};

pub struct ReplicaLoop {
    pub shared: Arc<Shared>,
    pub config: Config,
    pub disks: DiskQueues,
    pub ready: Ready<Token>,
    pub marks: tokio::sync::mpsc::Sender<(MemberId, Bytes)>,
    /// The members as the transport knows them.
    pub dialled: Vec<Member>,
    /// Whether the disk's proof was waived after the last turn. That lasts for one commit, so a status may never show it.
    pub is_waived: bool,
}

/// The replica bounds what it puts into these channels. A worker leaves its channel only when the whole replica is
/// stopping, so a failed send is no loss.
pub struct DiskQueues {
    pub writes: Sender<Write>,
    pub reads: Sender<Read>,
    pub jobs: Sender<Job>,
    pub backfills: Sender<BackfillPlan>,
}

/// What a turn tells whoever plans the next.
pub struct Turn {
    /// When the next is due, if nothing comes in before.
    pub next: Duration,
    /// To a majority, while we hear one.
    pub round_trip: Option<Duration>,
}

impl ReplicaLoop {
    pub fn take_turn(
        &mut self,
        inputs: Inputs,
        send: impl FnOnce(&mut VecDeque<Transmit>),
    ) -> Result<Turn, Failure> {
        let shared = self.shared.clone();
        let mut replica = shared.replica.lock();
        let now = shared.now();
        let (inputs, verdict_senders) = self.unfold(inputs);
        let mut hooks = TurnHooks { shared: &shared, disks: &self.disks, now };
        replica.turn(now, inputs, &mut self.ready, &mut hooks).map_err(|stop| failure_of(stop, &replica))?;
        hooks.start_disk_work(&replica, &mut self.ready);
        for (sender, verdict) in verdict_senders.into_iter().zip(self.ready.verdicts.drain(..)) {
            _ = sender.send(verdict);
        }
        self.dial_members(&replica.members().list);
        self.hand_out();
        shared.report_applied(&mut replica, &mut self.ready);
        let (status, next_turn) = (replica.status().clone(), replica.next_tick());
        let is_waived = replica.consensus().agreement().proof() == Proof::Waived;
        shared.answer(replica, &mut self.ready);
        if !std::mem::replace(&mut self.is_waived, is_waived) && is_waived {
            status::log_waived_proof(&status);
        }

        // Each send takes tens of microseconds. The applier need not wait for them, and the first proposer has the most callers.
        let transmits = &mut self.ready.transmits;
        transmits
            .make_contiguous()
            .sort_by_key(|transmit| Some(&transmit.to) != status.consensus.order.first());
        send(transmits);

        let previous = std::mem::replace(&mut *shared.status.lock(), status.clone());
        if !Arc::ptr_eq(&previous, &status) {
            shared.metrics.bursts_dropped.inc_by(status.messages_dropped - previous.messages_dropped);
            status::log_changes(&previous, &status);
            if !Arc::ptr_eq(&previous.members, &status.members) {
                shared.members.send_replace(status.members.clone());
            }
            shared.transport.check_welcome(status.members.list.len())?;
        }
        let took = shared.now() - now;
        if took.as_millis() >= 4 { quorumline_version::trace::note(quorumline_version::trace::TURN, took.as_micros() as u64, 0, 0); }
        shared.metrics.turn_seconds.observe(took.as_secs_f64());
        Ok(Turn { next: next_turn, round_trip: status.consensus.floor })
    }

    /// Turns the mailbox's contents into the replica's inputs. Also returns those who wait for the verdicts on changes.
    fn unfold(&self, inputs: Inputs) -> (impl Iterator<Item = Input<Token>> + use<>, Vec<VerdictSender>) {
        let (Inputs { events, calls, changes, marks, reports, synced, stored }, shared) =
            (inputs, &self.shared);
        if let Some(Report::Stored { store, .. }) = &stored {
            shared.transport.set_cluster_version(store.cluster_version);
        }
        let since_1970 = std::time::UNIX_EPOCH.elapsed().unwrap_or_default();
        let process = [
            Input::Clocks { since_1970, steady: quorumline_host::clock::steady() },
            Input::Memory { is_short: shared.memory.is_short() },
        ];
        let ((changes, senders), epoch): ((Vec<_>, _), _) = (changes.into_iter().unzip(), shared.epoch);
        let inputs = (process.into_iter().chain(shared.draining.is_cancelled().then_some(Input::Draining)))
            .chain(reports.into_iter().chain(synced).chain(stored).map(Input::Report))
            .chain(changes.into_iter().map(Input::Change))
            .chain(marks.into_iter().map(|(to, message)| Input::Marks { to, message }))
            .chain(calls.into_iter().map(|(call, token)| Input::Call(call, token)))
            .chain(events.into_iter().flat_map(move |(peer, event)| inputs_of(peer, event, epoch)));
        (inputs, senders)
    }

    /// Passes on all that is neither for the disks' queues, nor for callers, nor for the socket.
    fn hand_out(&mut self) {
        let Self { shared, ready, marks, .. } = self;
        ready.to_encrypt.drain(..).for_each(|it| shared.transport.encrypt(it.to.0, it.datagrams));
        ready.to_decrypt.drain(..).for_each(|(from, packet)| shared.transport.decrypt(from.0, packet));
        ready.marks.drain(..).for_each(|message| _ = marks.try_send(message));
        ready.questions.drain(..).for_each(|question| transfer::serve(shared, question));
        if shared.transfers.inbox.lock().take_from(ready) {
            shared.transfers.has_news.notify_one();
        }
    }

    fn dial_members(&mut self, members: &[Member]) {
        if members != self.dialled {
            let address = |member| self.config.route_to(member).to_owned();
            self.shared.transport.set_peers(members.iter().map(|member| (member.id.0, address(member))));
            self.dialled = members.to_vec();
        }
    }
}

fn inputs_of(peer: MemberId, event: Event, epoch: Instant) -> impl Iterator<Item = Input<Token>> {
    type Make = fn(MemberId, Duration, Bytes) -> Input<Token>;
    let each =
        |packets: Vec<Bytes>, at, make: Make| Some(packets.into_iter().map(move |it| make(peer, at, it)));
    let sent_with = |key| Some(Input::SendingKey { peer, key: KeyId(key) });
    let (single, packets) = match event {
        Event::Connected { datagram_bytes } => (Some(Input::Connected { peer, datagram_bytes }), None),
        Event::Disconnected => (Some(Input::Disconnected(peer)), None),
        Event::Keys(keys) => (Some(Input::Keys { peer, keys: keys.into_iter().map(KeyId).collect() }), None),
        Event::Datagrams { datagrams, arrived_at, key } => {
            let make: Make = |from, arrived_at, bytes| Input::Datagram { from, arrived_at, bytes };
            (sent_with(key), each(datagrams, arrived_at - epoch, make))
        }
        Event::Encrypted(packets) => {
            (None, each(packets, Duration::ZERO, |to, _, packet| Input::Encrypted { to, packet }))
        }
        Event::Decrypted(datagrams, key) => (
            sent_with(key),
            each(datagrams, Duration::ZERO, |from, _, bytes| Input::Decrypted { from, bytes }),
        ),
    };
    single.into_iter().chain(packets.into_iter().flatten())
}

struct TurnHooks<'a> {
    shared: &'a Shared,
    disks: &'a DiskQueues,
    now: Duration,
}

impl Hooks<Token> for TurnHooks<'_> {
    fn handle_bad_input(&mut self, _: &Replica, from: MemberId, error: BadInput) {
        let earlier = self.shared.metrics.bad_messages(&error).inc();
        if (earlier + 1).is_power_of_two() {
            tracing::warn!(from = from.0, %error, earlier, "ignored a peer's message");
        }
        if let BadInput::Datagram(error) = error {
            self.shared.transport.disconnect(from.0, &error.to_string());
        }
    }

    fn start_disk_work(&mut self, replica: &Replica, ready: &mut Ready<Token>) {
        ready.writes.drain(..).for_each(|write| _ = self.disks.writes.send(write));
        for job in ready.jobs.drain(..) {
            if let Job::Apply(slot) = &job {
                for admitted in
                    slot.commands.iter().filter_map(|command| replica.admitted_at(command.ticket?))
                {
                    self.shared.metrics.observe_wait(self.now - admitted);
                }
            }
            match job {
                Job::Backfill(peers) => _ = self.disks.backfills.send(peers),
                job => _ = self.disks.jobs.send(job),
            }
        }
        ready.reads.drain(..).for_each(|read| _ = self.disks.reads.send(read));
    }
}

fn failure_of(stop: Stop, replica: &Replica) -> Failure {
    match stop {
        Stop::Unprovable => Failure::Unprovable,
        Stop::JoinedMove => Failure::JoinedMove,
        Stop::Unreadable(error) => error.into(),
        Stop::Malformed(error) => Failure::Other(format!("cannot read the write-ahead log: {error}")),
        Stop::Forked(Fork { slot, witnesses, moves: [ours, theirs] }) => {
            let mut evidence = match witnesses {
                Witnesses::Majority(majority) => {
                    let names =
                        Vec::from_iter(majority.iter().map(|id| replica.status().name_of(*id))).join(", ");
                    format!("by slot {slot} it differs from the log that a majority ({names}) agree on")
                }
                Witnesses::LaterMember(id) => format!(
                    "by slot {slot} it lacks member {id}, whose admission a majority of its voters has signed. Either those \
                     voters were restored from images of before then, or member {id} belongs to a clone of this cluster"
                ),
            };
            if ours != theirs {
                evidence +=
                    &format!(". It has been through {ours} vouched moves, and theirs through {theirs}");
            }
            Failure::Forked(Forked(evidence))
        }
    }
}
