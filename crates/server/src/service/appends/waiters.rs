//! Where submitted commands meet their outcomes.
//!
//! A waiter is answered by the first copy of its request to be applied, from whichever lane. That
//! is what makes a client's failover cheap: the second replica need not wait for its own copy.

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::Mutex;
use quorumline_api::Error;
use quorumline_state::{Answer, Outcome, RequestKey};
use tokio::sync::{Notify, watch};

use super::admission::{Admission, Urgency, Verdict, Writer};
use super::pace::Signs;
use crate::engine::{Handle, Listener};
use crate::service::errors;

/// Called once, perhaps on the apply thread, so it must not block.
pub type Reply = Box<dyn FnOnce(Result<Outcome, Error>) + Send>;

/// The service's half that the apply thread calls.
pub struct Waiters {
    state: Mutex<State>,
    began: Instant,
    /// The last position that can be read.
    position: watch::Sender<u64>,
    /// The lane has shrunk while appends were queued.
    room: Notify,
}

#[derive(Default)]
struct State {
    last_ticket: u64,
    /// The commands up to this ticket may have been applied in slots that a catch-up skipped.
    skipped_ticket: u64,
    admission: Admission<(Option<RequestKey>, Bytes)>,
    /// Every waiter's ticket is queued or in the lane, which bounds this.
    requests: HashMap<RequestKey, Vec<(u64, Reply)>>,
    /// For each of the replica's own commands, what to call once it is applied.
    own: HashMap<u64, Box<dyn FnOnce() + Send>>,
}

impl Default for Waiters {
    fn default() -> Self {
        Self {
            state: Mutex::default(),
            began: Instant::now(),
            position: watch::Sender::new(0),
            room: Notify::new(),
        }
    }
}

impl Listener for Waiters {
    fn handle_applied(&self, position: u64, applied: Vec<(Option<u64>, Option<Answer>)>) {
        self.advance(position);
        let (mut answered, mut passed) = (Vec::new(), Vec::new());
        let mut state = self.state.lock();
        let now = self.began.elapsed();
        for (ticket, answer) in applied {
            if let Some(ticket) = ticket {
                state.admission.handle_applied(now, ticket);
                passed.extend(state.own.remove(&ticket));
            }
            let Some(Answer { request, outcome }) = answer else { continue };
            if outcome.is_final() {
                let waiting = state.requests.remove(&request).into_iter().flatten();
                answered.extend(waiting.map(|(ticket, reply)| (reply, state.verdict(ticket, &outcome))));
            } else if let Some(reply) = ticket.and_then(|ticket| state.take(request, ticket)) {
                // That one copy came too early says nothing about any other.
                answered.push((reply, Ok(outcome)));
            }
        }
        if state.admission.has_queue() {
            self.room.notify_one();
        }
        drop(state);
        answered.into_iter().for_each(|(reply, outcome)| reply(outcome));
        passed.into_iter().for_each(|then| then());
    }

    /// The consensus resubmits our commands, so waiters just wait on.
    fn handle_restored(&self, position: u64) {
        self.advance(position);
        let mut state = self.state.lock();
        state.skipped_ticket = state.last_ticket;
    }
}

impl Waiters {
    fn advance(&self, position: u64) {
        self.position.send_if_modified(|known| {
            let moved = position > *known;
            *known = position.max(*known);
            moved
        });
    }

    pub(in crate::service) fn position(&self) -> u64 {
        *self.position.borrow()
    }

    pub(in crate::service) async fn reached(&self, position: u64) {
        self.position.subscribe().wait_for(|known| *known >= position).await.expect("we hold the sender");
    }

    /// Whether full links are holding everybody back.
    pub(in crate::service) fn is_overloaded(&self) -> bool {
        self.state.lock().admission.is_paced()
    }

    pub(in crate::service) fn oldest_age(&self) -> Duration {
        self.state.lock().admission.oldest_age(self.began.elapsed())
    }

    pub(super) fn submit(
        &self,
        engine: &Handle,
        writer: Writer,
        urgency: Urgency,
        request: RequestKey,
        command: Bytes,
        reply: Reply,
    ) {
        let mut state = self.state.lock();
        let (ticket, now) = (state.next_ticket(), self.began.elapsed());
        state.admission.tick(now, signs(engine));
        let item = (Some(request.clone()), command);
        let accepted = match state.admission.offer(now, writer, urgency, ticket, item.1.len(), item) {
            Verdict::Admitted((_, command)) => state.enter_lane(engine, ticket, command),
            Verdict::Queued => {
                self.room.notify_one();
                true
            }
            Verdict::Refused => false,
        };
        if accepted {
            state.requests.entry(request).or_insert_with(|| Vec::with_capacity(1)).push((ticket, reply));
        } else {
            let retry_after = state.admission.retry_after();
            drop(state);
            reply(Err(errors::busy(retry_after)));
        }
    }

    /// Submits one of the replica's own commands. If the lane is full, `then` is dropped uncalled.
    pub(in crate::service) fn submit_own(
        &self,
        engine: &Handle,
        command: Bytes,
        then: impl FnOnce() + Send + 'static,
    ) {
        let mut state = self.state.lock();
        let ticket = state.next_ticket();
        let offered = state.admission.offer(
            self.began.elapsed(),
            Writer::Replica,
            Urgency::Fresh,
            ticket,
            command.len(),
            (None, command),
        );
        if let Verdict::Admitted((_, command)) = offered
            && state.enter_lane(engine, ticket, command)
        {
            state.own.insert(ticket, Box::new(then));
        }
    }

    pub(super) async fn room(&self) {
        self.room.notified().await;
    }

    /// Moves queued appends into the lane, as far as there is room. Returns whether any are left.
    pub(super) fn pump(&self, engine: &Handle) -> bool {
        let mut refused = Vec::new();
        let mut state = self.state.lock();
        state.admission.tick(self.began.elapsed(), signs(engine));
        while let Some((ticket, (request, command))) = state.admission.poll_admitted(self.began.elapsed()) {
            match request.filter(|request| state.requests.contains_key(request)) {
                // Another copy was applied while this one queued.
                None => state.admission.cancel(ticket),
                Some(_) if state.enter_lane(engine, ticket, command) => {}
                Some(request) => refused.extend(state.take(request, ticket)),
            }
        }
        let (retry_after, has_queue) = (state.admission.retry_after(), state.admission.has_queue());
        drop(state);
        refused.into_iter().for_each(|reply| reply(Err(errors::busy(retry_after))));
        has_queue
    }

    /// Refuses the appends that have queued for too long.
    pub(super) fn expire(&self) {
        let mut state = self.state.lock();
        let expired = state.admission.poll_expired(self.began.elapsed());
        let refused: Vec<_> =
            expired.into_iter().filter_map(|(ticket, (request, _))| state.take(request?, ticket)).collect();
        let retry_after = state.admission.retry_after();
        drop(state);
        refused.into_iter().for_each(|reply| reply(Err(errors::busy(retry_after))));
    }

    /// Gives up on everything, for a replica that will apply no more.
    pub(super) fn abandon(&self, reason: &str) {
        let mut state = self.state.lock();
        let (requests, own) = (std::mem::take(&mut state.requests), std::mem::take(&mut state.own));
        drop((state, own));
        requests.into_values().flatten().for_each(|(_, reply)| reply(Err(errors::outcome_unknown(reason))));
    }
}

fn signs(engine: &Handle) -> Signs {
    let status = &engine.status().consensus;
    Signs {
        congestion: status.congestion,
        has_laggard: status.has_laggard,
        is_left_behind: status.is_left_behind,
    }
}

impl State {
    fn next_ticket(&mut self) -> u64 {
        self.last_ticket += 1;
        self.last_ticket
    }

    /// Clients take "too old" to mean that this attempt, at least, was not written.
    fn verdict(&self, ticket: u64, outcome: &Outcome) -> Result<Outcome, Error> {
        match outcome {
            Outcome::TooOld if ticket <= self.skipped_ticket => Err(errors::outcome_unknown("catching up")),
            _ => Ok(outcome.clone()),
        }
    }

    /// Submitting under the lock keeps the lane in the order of admission.
    fn enter_lane(&mut self, engine: &Handle, ticket: u64, command: Bytes) -> bool {
        let submitted = engine.submit(ticket, command, self.admission.is_demand(ticket)).is_ok();
        if !submitted {
            self.admission.cancel(ticket);
        }
        submitted
    }

    fn take(&mut self, request: RequestKey, ticket: u64) -> Option<Reply> {
        let Entry::Occupied(mut waiting) = self.requests.entry(request) else { return None };
        let index = waiting.get().iter().position(|(theirs, _)| *theirs == ticket)?;
        let (_, reply) = waiting.get_mut().swap_remove(index);
        if waiting.get().is_empty() {
            waiting.remove();
        }
        Some(reply)
    }
}

#[cfg(test)]
mod tests {
    use quorumline_api::{Code, RequestId};
    use quorumline_state::ServiceName;

    use super::*;
    use crate::service::appends::translate::request_id;

    #[test]
    fn an_append_that_a_catch_up_may_have_skipped_is_not_called_too_old() {
        let waiters = Waiters::default();
        let (service, id) = (ServiceName::parse(b"root").unwrap(), request_id(RequestId::default()));
        let request = RequestKey { service, id, fingerprint: 0 };
        let (replies, replied) = std::sync::mpsc::channel();
        let wait = || {
            let (mut state, replies) = (waiters.state.lock(), replies.clone());
            let reply: Reply = Box::new(move |result| replies.send(result.map_err(|it| it.code())).unwrap());
            let ticket = state.next_ticket();
            state.requests.entry(request.clone()).or_default().push((ticket, reply));
        };
        wait();
        waiters.handle_restored(10);
        wait();
        waiters.handle_applied(11, vec![(None, Some(Answer { request, outcome: Outcome::TooOld }))]);
        assert_eq!(Vec::from_iter(replied.try_iter()), [Err(Code::OutcomeUnknown), Ok(Outcome::TooOld)]);
    }
}
