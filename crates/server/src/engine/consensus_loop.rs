//! The thread that owns the [`Replica`]. A turn is: take every input, tick, hand out every output.
//!
//! It touches no disk and no socket, and sleeps on a condition variable and not on the runtime's timer
//! wheel, whose millisecond grain is half the spacing of slots.

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::{Duration, Instant};

use bytes::Bytes;
use quorumline_consensus::{Member, MemberId, Replica, Write};

use super::Shared;
use super::applier::Job;
use super::mailbox::{Inputs, weight};
use super::queue::Producer;
use super::status::{self, ReplicaStatus};
use crate::limits::{ITEM_OVERHEAD_BYTES, SOURCES_WAIT_MAX, STATUS_AGE_MAX, STATUS_AGE_MIN};

pub struct ConsensusLoop {
    pub shared: Arc<Shared>,
    pub replica: Replica,
    /// Time zero of the replica's clock.
    pub epoch: Instant,
    pub routes: BTreeMap<String, String>,
    pub writes: Producer<Write>,
    pub jobs: Producer<Job>,
    pub state: LoopState,
}

#[derive(Default)]
pub struct LoopState {
    /// Commands that we accepted and the lane has had no room for.
    waiting: VecDeque<(u64, Bytes)>,
    /// When each of our undecided commands came, by ticket.
    arrivals: HashMap<u64, Duration>,
    /// The apply thread is fetching the state from these peers, and takes no slots meanwhile.
    catching_up: Option<Vec<MemberId>>,
    /// The members as the transport knows them.
    dialled: Vec<Member>,
    published: Duration,
}

impl ConsensusLoop {
    pub fn run(mut self) {
        let mut inputs = Inputs::default();
        while !self.shared.halt.is_raised() {
            let now = self.epoch.elapsed();
            self.handle_inputs(now, inputs);
            self.replica.tick(now);
            self.poll_outputs(now);
            if now >= self.state.published + STATUS_AGE_MIN {
                self.measure_links();
                self.publish(now);
            }
            self.shared.metrics.turn_seconds.observe((self.epoch.elapsed() - now).as_secs_f64());

            let next_turn = self.replica.next_tick().min(self.state.published + STATUS_AGE_MAX);
            inputs = self.shared.mailbox.take(self.epoch + next_turn);
        }
    }

    fn handle_inputs(&mut self, now: Duration, inputs: Inputs) {
        let Inputs { messages, commands, demand, is_overloaded, changes, synced, durable, restored } = inputs;
        if let Some(records_end) = synced {
            self.replica.handle_synced(now, records_end);
        }
        if let Some(checkpoint) = restored {
            self.replica.restore(now, checkpoint);
            self.state.catching_up = None;
        }
        if let Some((slot, coverage)) = durable {
            self.replica.handle_durable(slot);
            self.replica.handle_coverage(coverage);
        }
        for change in changes {
            let _ = change.reply.send(self.replica.change_members(now, change.base_version, change.list));
        }
        self.state.arrivals.extend(commands.iter().map(|&(ticket, _)| (ticket, now)));
        self.state.waiting.extend(commands);
        self.replica.handle_demand(demand);
        if is_overloaded {
            self.replica.handle_overload(now);
        }

        // All that we take in waits in memory for the disk. If that has hung, go deaf: to the others it
        // is one more cut link.
        if self.writes.is_full() {
            self.shared.metrics.bursts_dropped.inc_by(messages.len() as u64);
            return;
        }
        self.submit_waiting(now);
        for (from, burst) in messages {
            self.handle_burst(now, from, burst);
        }
    }

    fn handle_burst(&mut self, now: Duration, from: MemberId, burst: Vec<Bytes>) {
        for message in burst {
            if let Err(error) = self.replica.handle_message(now, from, message) {
                let earlier = self.shared.metrics.messages_malformed.inc();
                if (earlier + 1).is_power_of_two() {
                    tracing::warn!(from = from.0, %error, earlier, "ignored a peer's message");
                }
            }
        }
    }

    fn submit_waiting(&mut self, now: Duration) {
        let mut taken = 0;
        while let Some((ticket, command)) = self.state.waiting.front()
            && self.replica.submit(now, *ticket, command.clone()).is_ok()
        {
            taken += weight([command]);
            self.state.waiting.pop_front();
        }
        if taken > 0 {
            self.shared.mailbox.release_commands(taken);
        }
    }

    fn poll_outputs(&mut self, now: Duration) {
        self.dial_members();
        while let Some(write) = self.replica.poll_write() {
            let bytes = weight(&write.records);
            self.writes.push(write, bytes);
        }
        while let Some(transmit) = self.replica.poll_transmit() {
            self.shared.transport.send(transmit.to.0, transmit.messages);
        }
        if let Some(asked) = &self.state.catching_up {
            self.shared.transfers.is_abandoned.store(self.replica.should_abandon_catch_up(asked), SeqCst);
        }
        while self.state.catching_up.is_none() && !self.jobs.is_full() {
            if let Some(sources) = self.replica.behind() {
                // Just after a start we cannot yet tell the near sources from the far and the dead.
                if now < SOURCES_WAIT_MAX && !self.shared.status().hears_most_peers() {
                    break;
                }
                self.shared.transfers.is_abandoned.store(false, SeqCst);
                self.state.catching_up = Some(sources.clone());
                self.jobs.push(Job::CatchUp(sources), 0);
            } else if let Some(slot) = self.replica.poll_applied() {
                for arrival in
                    slot.commands.iter().filter_map(|command| self.state.arrivals.remove(&command.ticket?))
                {
                    self.shared.metrics.observe_wait(now - arrival);
                }
                let bytes = weight(slot.commands.iter().map(|command| &command.bytes));
                self.jobs.push(Job::Apply(slot), bytes + ITEM_OVERHEAD_BYTES);
            } else {
                break;
            }
        }
    }

    fn dial_members(&mut self) {
        let members = &self.replica.members().list;
        if *members != self.state.dialled {
            let address =
                |member: &Member| self.routes.get(&member.name).unwrap_or(&member.peer_address).clone();
            self.shared.transport.set_peers(members.iter().map(|member| (member.id.0, address(member))));
            self.state.dialled.clone_from(members);
        }
    }

    fn measure_links(&mut self) {
        for Member { id, .. } in &self.state.dialled {
            self.replica.handle_capacity(*id, self.shared.transport.capacity_bytes_per_s(id.0));
        }
    }

    fn publish(&mut self, now: Duration) {
        self.state.published = now;
        let previous = self.shared.status();
        let members = match self.replica.members() {
            members if *members == *previous.members => previous.members.clone(),
            members => Arc::new(members.clone()),
        };
        let status = ReplicaStatus {
            served_at: previous.is_serving().then_some(previous.as_of).or(previous.served_at),
            me: previous.me,
            members,
            next_member_id: self.replica.next_member_id(),
            consensus: self.replica.status(now),
            catching_up: self.state.catching_up.is_some(),
            draining: self.shared.draining.is_cancelled(),
            unsynced_bytes: self.writes.bytes(),
            as_of: self.epoch + now,
        };
        status::log_changes(&previous, &status);
        *self.shared.status.lock() = Arc::new(status);
    }
}
