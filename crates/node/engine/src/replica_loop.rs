//! One turn of the [`Replica`](quorumline_replica::Replica): every input, a tick, every output.
//!
//! It waits for no disk and no socket.

use std::sync::Arc;
use std::sync::mpsc::Sender;
use std::time::{Duration, Instant};

use bytes::Bytes;
use quorumline_replica::consensus::{KeyId, Member, MemberId, Read, Witnesses, Write};
use quorumline_replica::{BadInput, Job};
use quorumline_setup::config::Config;
use quorumline_setup::failure::{Failure, Forked};
use quorumline_transport::Event;

use super::mailbox::{Call, Inputs};
use super::shared::{Replica, Shared};
use super::{status, transfer};

pub struct ReplicaLoop {
    pub shared: Arc<Shared>,
    pub config: Config,
    /// The replica bounds what it puts into these channels.
    pub writes: Sender<Write>,
    pub reads: Sender<Read>,
    pub jobs: Sender<Job>,
    pub backfills: Sender<quorumline_replica::BackfillPlan>,
    pub marks: tokio::sync::mpsc::Sender<(MemberId, Bytes)>,
    /// The members as the transport knows them.
    pub dialled: Vec<Member>,
    /// Whether the disk's proof was waived after the last turn. That lasts for one commit, so a status may never show it.
    pub is_waived: bool,
}

/// What a turn tells whoever plans the next.
pub struct Turn {
    pub took: Duration,
    /// When the next is due, if nothing comes in before.
    pub next: Instant,
    /// To a majority, while we hear one.
    pub round_trip: Option<Duration>,
}

impl ReplicaLoop {
    pub fn take_turn(&mut self, inputs: Inputs) -> Result<Turn, Failure> {
        let shared = self.shared.clone();
        let mut replica = shared.replica.lock();
        let now = shared.now();
        self.handle_inputs(&mut replica, now, inputs);
        if replica.advance(now) {
            check_history(&replica)?;
            self.poll_disk_work(&mut replica, now);
        }
        replica.tick(now);
        check_history(&replica)?;
        self.poll_outputs(&mut replica, now);
        shared.report_applied(&mut replica, shared.now());
        let mut transmits = Vec::from_iter(std::iter::from_fn(|| replica.poll_transmit()));
        let (status, next_turn) = (replica.status().clone(), replica.next_tick());
        let is_waived =
            replica.consensus().agreement().proof() == quorumline_replica::consensus::Proof::Waived;
        shared.answer(replica);
        if !std::mem::replace(&mut self.is_waived, is_waived) && is_waived {
            status::log_waived_proof(&status);
        }

        // Each send takes tens of microseconds. The applier need not wait for them, and the first proposer has the most callers.
        transmits.sort_by_key(|transmit| Some(&transmit.to) != status.consensus.order.first());
        transmits.into_iter().for_each(|transmit| shared.transport.send(transmit.to.0, transmit.datagrams));

        let previous = std::mem::replace(&mut *shared.status.lock(), status.clone());
        if !Arc::ptr_eq(&previous, &status) {
            shared.metrics.bursts_dropped.inc_by(status.messages_dropped - previous.messages_dropped);
            status::log_changes(&previous, &status);
            shared.transport.check_welcome(status.members.list.len())?;
        }
        let took = shared.now() - now;
        shared.metrics.turn_seconds.observe(took.as_secs_f64());
        Ok(Turn { took, next: shared.epoch + next_turn, round_trip: status.consensus.floor })
    }

    fn handle_inputs(&self, replica: &mut Replica, now: Duration, inputs: Inputs) {
        let Inputs { events, calls, changes, marks, synced, stored } = inputs;
        if self.shared.draining.is_cancelled() {
            replica.handle_draining();
        }
        replica.handle_clocks(
            now,
            std::time::UNIX_EPOCH.elapsed().unwrap_or_default(),
            quorumline_host::clock::steady(),
        );
        replica.handle_memory(self.shared.memory.is_short());
        if let Some(records_end) = synced {
            replica.handle_synced(now, records_end);
        }
        if let Some(store) = stored {
            self.shared.transport.set_cluster_version(store.cluster_version);
            replica.handle_stored(&store);
        }
        for change in changes {
            let _ = change.reply.send(replica.change_members(
                now,
                change.base_version,
                change.list,
                change.terms,
            ));
        }
        for (to, message) in marks {
            replica.send_marks(to, &message);
        }
        for (call, token) in calls {
            match call {
                Call::Append { writer, urgency, append } => {
                    _ = replica.append(now, writer, urgency, append, token)
                }
                Call::Read => replica.read(now, token),
                Call::Barrier => _ = replica.barrier(token),
                Call::Own(command) => _ = replica.submit(now, command, token),
            }
        }
        for (peer, event) in events {
            self.handle_event(replica, now, peer, event);
        }
    }

    fn handle_event(&self, replica: &mut Replica, now: Duration, peer: MemberId, event: Event) {
        match event {
            Event::Connected { datagram_bytes } => replica.handle_connected(now, peer, datagram_bytes),
            Event::Disconnected => replica.handle_disconnected(peer),
            Event::Encrypted(packets) => packets.iter().for_each(|it| replica.send_encrypted(now, peer, it)),
            Event::Keys(keys) => {
                replica.consensus_mut().handle_keys(now, peer, keys.into_iter().map(KeyId).collect())
            }
            Event::Decrypted(datagrams, key) => {
                replica.handle_sending_key(peer, KeyId(key));
                for datagram in datagrams {
                    if let Err(error) = replica.handle_decrypted(now, peer, datagram) {
                        self.handle_bad_input(peer, &error);
                    }
                }
            }
            Event::Datagrams { datagrams, arrived_at, key } => {
                replica.handle_sending_key(peer, KeyId(key));
                for datagram in datagrams {
                    if let Err(error) =
                        replica.handle_datagram(now, peer, arrived_at - self.shared.epoch, datagram)
                    {
                        self.handle_bad_input(peer, &error);
                    }
                }
            }
        }
    }

    fn handle_bad_input(&self, from: MemberId, error: &BadInput) {
        let earlier = self.shared.metrics.bad_messages(error).inc();
        if (earlier + 1).is_power_of_two() {
            tracing::warn!(from = from.0, %error, earlier, "ignored a peer's message");
        }
        if let BadInput::Datagram(error) = error {
            self.shared.transport.disconnect(from.0, &error.to_string());
        }
    }

    /// A worker leaves its channel only when the whole replica is stopping, so a failed send is no loss.
    fn poll_outputs(&mut self, replica: &mut Replica, now: Duration) {
        self.dial_members(&replica.members().list);
        self.poll_disk_work(replica, now);
        if let Some(read) = replica.poll_read() {
            let _ = self.reads.send(read);
        }
        while let Some(transmit) = replica.poll_unencrypted() {
            self.shared.transport.encrypt(transmit.to.0, transmit.datagrams);
        }
        while let Some((from, packet)) = replica.poll_encrypted() {
            self.shared.transport.decrypt(from.0, packet);
        }
        while let Some(message) = replica.poll_marks() {
            let _ = self.marks.try_send(message);
        }
        if replica.has_response() {
            self.shared.transfers.responded.notify_one();
        }
        while let Some(question) = replica.poll_question(now) {
            transfer::serve(&self.shared, question);
        }
    }

    fn poll_disk_work(&self, replica: &mut Replica, now: Duration) {
        while let Some(write) = replica.poll_write() {
            let _ = self.writes.send(write);
        }
        while let Some(job) = replica.poll_job(now) {
            if let Job::Apply(slot) = &job {
                for admitted in
                    slot.commands.iter().filter_map(|command| replica.admitted_at(command.ticket?))
                {
                    self.shared.metrics.observe_wait(now - admitted);
                }
            }
            match job {
                Job::Backfill(peers) => _ = self.backfills.send(peers),
                job => _ = self.jobs.send(job),
            }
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

fn check_history(replica: &Replica) -> Result<(), Failure> {
    if replica.consensus().agreement().is_unprovable() {
        return Err(Failure::Unprovable);
    }
    if replica.consensus().agreement().has_joined_move() {
        return Err(Failure::JoinedMove);
    }
    let Some(fork) = replica.consensus().fork() else { return Ok(()) };
    let slot = fork.slot;
    let mut evidence = match fork.witnesses {
        Witnesses::Majority(majority) => {
            let names = Vec::from_iter(majority.iter().map(|id| replica.status().name_of(*id))).join(", ");
            format!("by slot {slot} it differs from the log that a majority ({names}) agree on")
        }
        Witnesses::LaterMember(id) => format!(
            "by slot {slot} it lacks member {id}, whose admission a majority of its voters has signed. Either those voters \
             were restored from images of before then, or member {id} belongs to a clone of this cluster"
        ),
    };
    let [ours, theirs] = fork.moves;
    if ours != theirs {
        evidence += &format!(". It has been through {ours} vouched moves, and theirs through {theirs}");
    }
    Err(Failure::Forked(Forked(evidence)))
}
