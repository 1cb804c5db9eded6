//! The only ways to change a running [`Replica`]: a batch of inputs goes in, and a [`Ready`] comes out.

use std::iter::from_fn;
use std::time::Duration;

use bytes::Bytes;

use super::{News, Replica};
use crate::consensus::MemberId;
use crate::interface::{BadInput, Call, Change, Findings, Input, Ready, Report, Stop, Way};

/// Lets a driver see what happens within a turn. `()` ignores it all.
pub trait Hooks<T> {
    /// Is given the messages that each datagram completes, before the replica is. A simulator traces or drops them.
    fn handle_unpacked(&mut self, _: &Replica<T>, _from: MemberId, _: Way, _messages: &mut Vec<Bytes>) {}

    fn handle_bad_input(&mut self, _: &Replica<T>, _from: MemberId, _: BadInput) {}

    /// Is told the ticket that a call's command will have in a [`Job::Apply`](crate::Job::Apply), which only a checker
    /// needs. A read has none.
    fn handle_ticket(&mut self, _ticket: u64) {}

    /// May take the first writes and jobs from `Ready`, so that the disks work during the rest of the turn.
    fn start_disk_work(&mut self, _: &Replica<T>, _: &mut Ready<T>) {}
}

impl<T> Hooks<T> for () {}

impl<T> Replica<T> {
    /// Call this once, before the first turn.
    pub fn handle_findings(&mut self, findings: Findings) {
        let Findings { has_gone_back, log_time_ms, is_removed, discarded_slot, whole_under } = findings;
        if has_gone_back {
            self.handle_store_gone_back();
        }
        self.clocks.applied_time_ms = log_time_ms;
        if is_removed {
            self.handle_removal_remembered();
        }
        discarded_slot.inspect(|slot| self.repairs.handle_discarded(*slot));
        whole_under.inspect(|disk| self.repairs.handle_whole_under(*disk));
    }

    /// Takes the inputs, acts on them and on the time that has passed, and adds all resulting work to `ready`.
    pub fn turn(
        &mut self,
        now: Duration,
        inputs: impl IntoIterator<Item = Input<T>>,
        ready: &mut Ready<T>,
        hooks: &mut impl Hooks<T>,
    ) -> Result<(), Stop> {
        self.handle_inputs(now, inputs, ready, hooks)?;
        // Votes and decisions never wait for the time to send. In one data centre they do not even wait for the tick.
        let is_near = self.status.is_near_majority();
        if self.news == News::Fresh && (is_near || now < self.consensus.quiet_until()) {
            if is_near {
                self.review_space(now);
            }
            self.consensus.advance(now);
            self.news = News::Advanced;
            self.check_history()?;
            self.poll_disk_work(now, ready);
            hooks.start_disk_work(self, ready);
        }
        self.tick(now, &mut ready.transmits);
        self.check_history()?;

        self.poll_disk_work(now, ready);
        ready.reads.extend(self.consensus.poll_read());
        ready.questions.extend(from_fn(|| self.bulk.source.poll_question(now)));
        ready.responses.extend(from_fn(|| self.bulk.asker.poll_response()));
        ready.should_abandon_transfer =
            self.transfers.should_abandon(&self.consensus, &self.status, &self.space);
        ready.to_encrypt.extend(from_fn(|| self.forwarding.poll_unencrypted()));
        ready.marks.extend(from_fn(|| self.outcomes.poll_marks()));
        self.poll_answers(ready);
        Ok(())
    }

    /// Takes inputs between two turns, and adds to `ready` only what needs no tick: answers, verdicts and packets to
    /// decrypt. So the thread that has applied a slot can answer its callers at once. After any other input, take a turn
    /// soon.
    pub fn feed(
        &mut self,
        now: Duration,
        inputs: impl IntoIterator<Item = Input<T>>,
        ready: &mut Ready<T>,
        hooks: &mut impl Hooks<T>,
    ) -> Result<(), Stop> {
        self.handle_inputs(now, inputs, ready, hooks).inspect(|()| self.poll_answers(ready))
    }

    /// The replica will take no more turns. Every waiting call is answered: its outcome is unknown.
    pub fn abandon_calls(&mut self, reason: &'static str, ready: &mut Ready<T>) {
        self.waiters.abandon(reason);
        self.poll_answers(ready);
    }

    fn handle_inputs(
        &mut self,
        now: Duration,
        inputs: impl IntoIterator<Item = Input<T>>,
        ready: &mut Ready<T>,
        hooks: &mut impl Hooks<T>,
    ) -> Result<(), Stop> {
        // A `for` loop would copy each input through every adaptor of the driver's chain.
        inputs.into_iter().try_for_each(|input| {
            match input {
                Input::Clocks { since_1970, steady } => self.clocks.handle_clocks(now, since_1970, steady),
                Input::Memory { is_short } => self.consensus.handle_memory(is_short),
                Input::Draining => self.is_draining = true,
                Input::Connected { peer, datagram_bytes } => self.handle_connected(now, peer, datagram_bytes),
                Input::Disconnected(peer) => self.links.handle_disconnected(peer),
                Input::Keys { peer, keys } => {
                    if self.consensus_mut().handle_keys(now, peer, keys) {
                        self.links.forget_sent(peer);
                    }
                }
                Input::SendingKey { peer, key } => self.consensus.handle_sending_key(peer, key),
                Input::Datagram { from, arrived_at, bytes } => {
                    let mut messages = Vec::new();
                    let unpacked = self.unpack(now, from, arrived_at, bytes, &mut messages);
                    self.deliver(now, from, Way::Link, (unpacked, messages), hooks);
                }
                Input::Decrypted { from, bytes } => {
                    let mut messages = Vec::new();
                    let unpacked = self.unpack_decrypted(now, from, bytes, &mut messages);
                    self.deliver(now, from, Way::Tunnel, (unpacked, messages), hooks);
                }
                Input::Message { from, bytes } => {
                    if let Err(error) = self.handle_message(now, from, Way::Link, bytes) {
                        hooks.handle_bad_input(self, from, error);
                    }
                }
                Input::Encrypted { to, packet } => {
                    self.forwarding.send_encrypted(now, to, &packet);
                    self.has_room = true;
                }
                Input::Marks { to, message } => self.send_marks(to, &message),
                Input::Call(call, token) => {
                    self.handle_call(now, call, token).inspect(|ticket| hooks.handle_ticket(*ticket));
                }
                Input::Change(Change { base_version, list, terms }) => {
                    ready.verdicts.push_back(self.consensus_mut().change_members(
                        now,
                        base_version,
                        list,
                        terms,
                    ));
                }
                Input::RevokeKeys { base_version, keys } => {
                    self.consensus_mut().revoke_keys(base_version, keys)
                }
                Input::CallOffChanges { base_version } => self.consensus_mut().call_off_changes(base_version),
                Input::Report(report) => self.handle_report(now, report)?,
            }
            Ok(())
        })?;
        ready.to_decrypt.extend(from_fn(|| self.forwarding.poll_encrypted()));
        Ok(())
    }

    /// Hands on every message of one datagram, and then reports the datagram's first error.
    fn deliver(
        &mut self,
        now: Duration,
        from: MemberId,
        way: Way,
        (unpacked, mut messages): (Result<(), BadInput>, Vec<Bytes>),
        hooks: &mut impl Hooks<T>,
    ) {
        hooks.handle_unpacked(self, from, way, &mut messages);
        let handled = messages.into_iter().map(|message| self.handle_message(now, from, way, message));
        if let Err(error) = handled.fold(unpacked, Result::and) {
            hooks.handle_bad_input(self, from, error);
        }
    }

    /// Returns the call's ticket.
    fn handle_call(&mut self, now: Duration, call: Call, token: T) -> Option<u64> {
        match call {
            Call::Append { writer, urgency, append } => {
                Some(self.waiters.append(now, writer, urgency, append, token))
            }
            Call::Barrier => Some(self.waiters.barrier(token)),
            Call::Own(command) => Some(self.waiters.submit(now, command, token)),
            Call::Read => {
                self.waiters.read(now, || self.consensus.begin_read(now), token);
                None
            }
        }
    }

    fn handle_report(&mut self, now: Duration, report: Report) -> Result<(), Stop> {
        match report {
            Report::Synced { records_end } => self.handle_synced(now, records_end),
            // Once the replica no longer needs the records, the WAL may have deleted them.
            Report::ReadBack { read, .. } if !self.consensus.agreement().awaits(&read) => {}
            Report::ReadBack { read, records } => {
                let records = records.map_err(Stop::Unreadable)?;
                self.consensus_mut().handle_read(&read, &records).map_err(Stop::Malformed)?;
            }
            Report::Applied(answers) => self.handle_applied(now, answers),
            Report::Stored { store, has_purged } => {
                self.handle_stored(&store);
                if has_purged {
                    self.consensus_mut().handle_purged();
                }
            }
            Report::Asks(request) => self.bulk.asker.ask(now, request),
            Report::CaughtUp { checkpoint, is_out_of_space } => {
                self.handle_restored(now, checkpoint, is_out_of_space)
            }
            Report::Backfilled { is_out_of_space } => self.handle_backfilled(now, is_out_of_space),
            Report::Served { ticket, answer } => {
                self.bulk.source.handle_answer(ticket, answer);
                self.has_room = true;
            }
        }
        Ok(())
    }

    fn check_history(&self) -> Result<(), Stop> {
        match self.consensus.agreement() {
            agreement if agreement.is_unprovable() => Err(Stop::Unprovable),
            agreement if agreement.has_joined_move() => Err(Stop::JoinedMove),
            agreement => agreement.fork().map(Stop::Forked).map_or(Ok(()), Err),
        }
    }

    fn poll_disk_work(&mut self, now: Duration, ready: &mut Ready<T>) {
        ready
            .writes
            .extend(from_fn(|| self.consensus.poll_write().inspect(|write| self.unsynced.add(write))));
        ready.jobs.extend(from_fn(|| self.poll_job(now)));
    }

    fn poll_answers(&mut self, ready: &mut Ready<T>) {
        ready.answers.extend(from_fn(|| self.waiters.poll_answer()));
    }
}
