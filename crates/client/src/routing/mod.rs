//! Decides where each call goes and when it goes somewhere else too. No I/O, clock or randomness.
//!
//! Sending a call twice is always safe, since an append carries its request ID, so everything here is
//! about time: [`health`] notices trouble, [`replicas`] picks the favourite, [`call`] says when a call
//! needs another attempt, [`errors`] what a refusal means for it, and [`budget`] and [`backlog`] bound
//! the copies. The first answer wins.
//!
//! In an ordered stream only the oldest open call chooses. Each of the others goes where its predecessor
//! went, so every replica gets an unbroken run.
//!
//! After any `handle_*`, and at `next_tick`, call `tick` and then drain `poll_output`.

mod backlog;
mod budget;
mod call;
mod cursor;
mod demand;
mod errors;
mod health;
mod lacking;
mod lead;
mod losses;
mod outbox;
mod replicas;
mod rest;
mod routes;
mod seen;
#[cfg(test)]
mod tests;
mod transit;

use std::{collections::BTreeMap, time::Duration};

use quorumline_api::{self as api, Code, PipelineResponse, Pulse, answer::Response, call::Request};

use self::{
    backlog::Backlog,
    budget::Budget,
    call::{Call, Next},
    health::{Health, Standing},
    outbox::Outbox,
    replicas::Replicas,
    rest::Rest,
};
pub(crate) use self::{call::is_settled, replicas::ByReplica};
pub use self::{
    call::{CallId, Order, Origin, call_of},
    cursor::Cursor,
    losses::Losses,
    outbox::{Failure, Output},
    routes::{ConnectionId, Prospect, Routes},
    seen::Seen,
    transit::Transit,
};
use crate::limits::{
    BACKOFF_MAX, LONE_CALL_GAP, OVERDUE, OWN_STALL, PROBE_EAGER, PROBE_IDLE, PROMOTIONS_MAX,
    REVIEW_GAP_PER_CALL, REVIEW_PAUSE_PER_LATE_CALL,
};

pub struct Router {
    replicas: Replicas,
    /// The open calls, but for those that wait in the backlog.
    calls: BTreeMap<CallId, Box<Call>>,
    budget: Budget,
    backlog: Backlog,
    outbox: Outbox,
    rest: Rest,
    /// Calls that have not been looked at since they were made or refused.
    pending: smallvec::SmallVec<[CallId; 2]>,
    /// When every call is next looked at.
    review_at: Duration,
    /// No review begins before this time.
    paused_until: Duration,
    /// The standings at the last review.
    reviewed: ByReplica<Standing>,
    active_until: Duration,
    /// The last call came at least [`LONE_CALL_GAP`] after any other, and no subscription has probed since.
    was_lone_call: bool,
    /// A call before this time is not a lone one.
    lone_from: Duration,
    ticked_at: Duration,
    next_tick: Duration,
    /// The last tick came late, and judged nobody silent.
    was_stalled: bool,
}

impl Router {
    pub fn new(replicas: usize) -> Self {
        Self {
            replicas: Replicas::new(replicas),
            calls: BTreeMap::new(),
            budget: Budget::new(),
            backlog: Backlog::default(),
            outbox: Outbox::new(replicas),
            rest: Rest::new(replicas),
            pending: Default::default(),
            review_at: Duration::MAX,
            paused_until: Duration::ZERO,
            reviewed: ByReplica::from_elem(Standing::Disconnected, replicas),
            active_until: PROBE_IDLE,
            was_lone_call: false,
            lone_from: Duration::ZERO,
            ticked_at: Duration::ZERO,
            next_tick: PROBE_IDLE,
            was_stalled: false,
        }
    }

    pub fn favourite(&self) -> usize {
        self.replicas.favourite()
    }

    /// Whether to leave this replica undialled. A tick may change that.
    pub fn is_resting(&self, replica: usize) -> bool {
        self.rest.is_resting[replica]
    }

    /// Whether a call that is running out of time should have this replica dialled afresh.
    pub fn is_worth_dialling(&self, replica: usize) -> bool {
        self.prospect(self.favourite()).is_failing && self.replicas[replica].standing >= Standing::Silent
    }

    /// `None` if no replica is connected.
    pub fn source(&self) -> Option<Source> {
        let (address, cost) = (self.favourite(), self.replicas.cost(self.favourite()));
        let standing = self.replicas[address].standing;
        let serving = standing <= Standing::Distrusted;
        let takes_appends = serving || standing == Standing::Stranded && self.replicas[address].only_forwards;
        let Health { round_trip, distance, .. } = self.replicas[address];
        let least_wait = cost - round_trip + distance;
        let is_transferring =
            self.replicas.all().any(|it| self.ticked_at < self.replicas[it].in_transit_until(Duration::ZERO));
        let source = Source {
            address,
            serving,
            takes_appends,
            position: self.replicas[address].position,
            is_transferring,
            expected_wait: cost,
            least_wait,
        };
        (standing != Standing::Disconnected).then_some(source)
    }

    pub fn handle_order(&mut self, now: Duration, id: CallId, order: Order) {
        // The first call of an ordered stream looked like any other until now.
        if let Some((first, call)) = order.follows.and_then(|id| Some((id, self.backlog.remove(id)?))) {
            self.calls.insert(first, call);
            self.pending.push(first);
        }
        if let Some(predecessor) = order.follows.and_then(|id| self.calls.get_mut(&id)) {
            predecessor.followed_by = Some(id);
        }
        self.budget.earn(now, order.request.encoded_len());
        // A promoted call would take the credit that new calls need.
        let may_promote =
            matches!(order.request, Request::Append(_)) && !self.replicas[self.favourite()].gives_credit();
        for rank in (1..=PROMOTIONS_MAX).filter(|_| may_promote) {
            if let Some((oldest, call)) = self.backlog.promote(now, rank, &self.replicas) {
                self.calls.insert(oldest, call);
                self.pending.push(oldest);
            }
        }
        self.calls.insert(id, Call::new(now, order).into());
        self.pending.push(id);
        self.rest.handle_call(now);
        self.handle_use(now, now >= self.lone_from);
    }

    fn handle_use(&mut self, now: Duration, is_lone_call: bool) {
        (self.active_until, self.lone_from) = (now + PROBE_IDLE, now + LONE_CALL_GAP);
        self.was_lone_call = is_lone_call;
    }

    /// Someone who makes no calls, such as a subscriber, doubts the favourite.
    pub fn handle_doubt(&mut self, now: Duration) {
        self.handle_doubt_of(now, self.favourite());
    }

    /// Probes a replica other than the favourite, such as the source of a subscription.
    pub fn handle_doubt_of(&mut self, now: Duration, replica: usize) {
        self.handle_use(now, false);
        self.rest.wake_all(now);
        let health = &mut self.replicas[replica];
        if health.may_probe() && health.heartbeat_due().is_none() {
            self.outbox.probe(now, replica, health);
        }
    }

    pub fn prospect(&self, replica: usize) -> Prospect {
        let Health { standing, distance, round_trip, position, behind_at, .. } = self.replicas[replica];
        Prospect { is_failing: standing > Standing::Distrusted, distance, round_trip, position, behind_at }
    }

    pub fn handle_connected(
        &mut self,
        now: Duration,
        replica: usize,
        round_trip: Duration,
        heartbeat: &Pulse,
    ) {
        self.replicas[replica] = self.replicas[replica].connected(now, round_trip);
        self.replicas[replica].handle_heartbeat(now, heartbeat, &[]);
        // The handshake gives only a rough round trip, a very rough one if the replica was paused.
        self.outbox.probe(now, replica, &mut self.replicas[replica]);
        self.review_at = now;
    }

    /// Says whether forwarded calls may use the present connection to a replica.
    pub fn handle_checked(&mut self, now: Duration, replica: usize, is_checked: bool) {
        self.replicas[replica].is_unchecked = !is_checked;
        self.review_at = now;
    }

    pub fn handle_disconnected(&mut self, replica: usize) {
        self.replicas[replica] = self.replicas[replica].disconnected();
        self.outbox.discard(replica);
        self.calls.values_mut().for_each(|call| call.abandon(replica));
    }

    pub fn handle_response(&mut self, now: Duration, replica: usize, response: PipelineResponse) {
        self.replicas[replica].handle_heartbeat(now, &response.pulse.unwrap_or_default(), &response.answers);
        for api::Answer { tag, response } in response.answers {
            match response {
                Some(Response::Error(error)) => self.handle_error(now, replica, tag, error),
                Some(response) => {
                    if let Some(call) = self.calls.remove(&call_of(tag)) {
                        if let Some(attempt) = call.attempts.iter().find(|attempt| attempt.tag == tag) {
                            let health = &mut self.replicas[replica];
                            health.answered_up_to = health.answered_up_to.max(attempt.sent_at);
                            self.replicas.handle_answered(now, replica, call.made_at);
                        }
                        self.backlog.handle_finished(call_of(tag), true);
                        self.outbox.finish(call_of(tag), Ok(response));
                    }
                }
                None => {
                    let error = api::Error::new(Code::OutcomeUnknown, "an answer of an unknown kind");
                    self.handle_error(now, replica, tag, error);
                }
            }
        }
    }

    /// Some of a large response has come on a replica's pipeline, or word that some of a large request has reached it.
    pub fn handle_fragment(&mut self, now: Duration, replica: usize) {
        // A transfer that no call waits for must not keep its connection, or new calls would pile up behind it.
        let sent_by = self.replicas[replica].upload_sent_at().unwrap_or(now);
        let mut attempts = self.calls.values().flat_map(|call| &call.attempts);
        if attempts.any(|attempt| attempt.replica == replica && attempt.sent_at <= sent_by) {
            self.replicas[replica].handle_fragment(now);
        }
    }

    /// Some of a subscription's large response has come on the same connection as a replica's pipeline.
    pub fn handle_feed_fragment(&mut self, now: Duration, replica: usize) {
        self.replicas[replica].handle_feed_fragment(now);
    }

    pub fn tick(&mut self, now: Duration) {
        let stalled = now > self.next_tick + OWN_STALL && !self.was_stalled;
        (self.ticked_at, self.was_stalled) = (now, stalled);
        if !stalled {
            self.notice_silence(now);
        }
        let mut changed = self.replicas.choose(now);
        self.choose_connections(now);
        self.backlog.handle_service(now, self.replicas[self.favourite()].standing <= Standing::Distrusted);
        changed |= self.replicas.count_majority(now);
        for (replica, reviewed) in self.reviewed.iter_mut().enumerate() {
            changed |= std::mem::replace(reviewed, self.replicas[replica].standing) != *reviewed;
        }

        let mut due = std::mem::take(&mut self.pending);
        if changed {
            self.review_at = now;
        }
        if now >= self.review_at.max(self.paused_until) {
            let late = self.calls.values().filter(|call| now > call.made_at + OVERDUE).count();
            self.paused_until = now + (REVIEW_PAUSE_PER_LATE_CALL * late as u32).min(BACKOFF_MAX);
            self.review_at = Duration::MAX;
            due.clear();
            due.extend(self.calls.keys().copied());
        }
        // Reviewing many calls takes a while, so it is done less often.
        let soonest = now + (OWN_STALL + REVIEW_GAP_PER_CALL * self.calls.len() as u32).min(BACKOFF_MAX);
        for id in due.drain(..) {
            self.review_at = self.review_at.min(self.advance(now, id).max(soonest));
        }
        self.pending = due;
        while let Some((id, call)) = self.backlog.poll_due(now, &self.replicas) {
            self.calls.insert(id, call);
            self.review_at = self.review_at.min(self.advance(now, id).max(soonest));
        }
        self.outbox.flush(now, &mut self.replicas);
        self.next_tick = self.probe_and_plan(now).max(if stalled { now + OWN_STALL } else { now });
    }

    fn has_calls(&self) -> bool {
        !self.calls.is_empty() || !self.backlog.is_empty()
    }

    fn choose_connections(&mut self, now: Duration) {
        let is_served = self.replicas[self.favourite()].standing == Standing::Serving;
        if !self.backlog.is_empty() || self.has_calls() && !is_served || self.late_at() <= now {
            self.rest.wake_all(now);
        }
        self.rest.tick(now, &self.replicas, self.has_calls());
        for replica in self.replicas.all() {
            if self.is_resting(replica) && self.replicas[replica].standing != Standing::Disconnected {
                self.handle_disconnected(replica);
                self.outbox.hang_up(replica);
            }
        }
    }

    /// When a call shows that the replicas that rest are needed. While any does, the calls are few.
    fn late_at(&self) -> Duration {
        if !self.rest.is_resting.contains(&true) {
            return Duration::MAX;
        }
        let allowed = (2 * self.replicas.cost(self.favourite()) + PROBE_EAGER).min(OVERDUE);
        let late_at = |call: &Call| match call.refusal.is_some() || call.order.pinned.is_some() {
            true => Duration::ZERO,
            false => call.made_at + allowed,
        };
        self.calls.values().map(|call| late_at(call)).min().unwrap_or(Duration::MAX)
    }

    fn notice_silence(&mut self, now: Duration) {
        for replica in self.replicas.all() {
            let health = &mut self.replicas[replica];
            if health.hang_up_due().is_some_and(|due| due <= now) {
                health.count_hang_up();
                self.handle_disconnected(replica);
                self.outbox.hang_up(replica);
            } else if health.heartbeat_due().is_some_and(|due| due <= now) {
                health.standing = Standing::Silent;
            }
        }
    }

    /// Does what a call needs now, and returns when to look at it again.
    fn advance(&mut self, now: Duration, id: CallId) -> Duration {
        let Some(call) = self.calls.get(&id) else { return Duration::MAX };
        let give_up_at = call.ends_at(&self.replicas);
        if give_up_at <= now {
            self.fail(id, None);
            return Duration::MAX;
        }
        if call.needs_turn() && !self.backlog.has_turn(id) {
            self.backlog.insert(id, self.calls.remove(&id).expect("found above"));
            return Duration::MAX;
        }
        let predecessor = call.order.follows.and_then(|id| self.calls.get(&id));
        let early = predecessor.is_some();
        let mut next = match predecessor.map(|predecessor| predecessor.attempts.last()) {
            None => match call.lead_among(self.calls.range(..id).map(|(_, it)| &**it), &self.replicas) {
                Some(lead) if call.is_at(lead) => Next::WaitUntil(now + PROBE_EAGER),
                Some(lead) => Next::Send(lead),
                None => call.next(now, &self.replicas),
            },
            Some(Some(lead)) if !call.is_at(lead.replica) => {
                call.is_resting(now).map_or(Next::Send(lead.replica), Next::WaitUntil)
            }
            // It may be the head by then.
            Some(_) => Next::WaitUntil(now + PROBE_EAGER),
        };
        if let Next::Rescue(to) = next
            && call.handle_overdue(now, to, &mut self.replicas)
        {
            if !call.attempts.is_empty() {
                self.budget.spend(now, call.order.request.encoded_len());
            }
            next = Next::Send(to);
        }
        let holders = || call.attempts.iter().map(|attempt| &self.replicas[attempt.replica]);
        let is_failover = || holders().all(|holder| holder.standing > Standing::Distrusted);
        let to = match next {
            Next::Send(to) => to,
            Next::Hedge(to) | Next::Rescue(to) if call.moves_freely(now, to, &self.replicas) => to,
            Next::Hedge(to) | Next::Rescue(to)
                if self.budget.try_spend(now, call.order.request.encoded_len(), is_failover()) =>
            {
                to
            }
            Next::Hedge(_) | Next::Rescue(_) => return give_up_at.min(now + PROBE_EAGER),
            Next::WaitUntil(time) => return give_up_at.min(time),
        };
        let call = self.calls.get_mut(&id).expect("found above");
        if call.may_have_happened() || call.refusal.is_some() {
            self.rest.put_off(now);
        }
        let attempt = call.attempt(now, id, to, &self.replicas, early);
        let request = &call.order.request;
        let needs_credit = matches!(request, Request::Append(_)) && call.is_unordered() && !attempt.backlog;
        if needs_credit && !self.replicas[to].try_spend_credit(|| request.encoded_len()) {
            return self.refuse_unsent(now, to, attempt.tag);
        }
        self.outbox.send(to, attempt);
        match call.next(now, &self.replicas) {
            Next::WaitUntil(time) => give_up_at.min(time),
            Next::Send(_) | Next::Hedge(_) | Next::Rescue(_) => now,
        }
    }

    /// Sends the probes that are due, and returns when there is next something to do.
    fn probe_and_plan(&mut self, now: Duration) -> Duration {
        // Between rare calls, probes would be most of the replicas' work for this client.
        let can_wait = self.was_lone_call && self.replicas[self.favourite()].standing == Standing::Serving;
        let active = now < self.active_until && !can_wait || !self.calls.is_empty();
        let mut next = self
            .review_at
            .max(self.paused_until)
            .min(now + PROBE_IDLE)
            .min(self.backlog.next_due(&self.replicas).max(now + OWN_STALL));
        if !self.has_calls() {
            next = next.min(self.rest.review_at);
        }
        next = next.min(self.late_at());
        for replica in self.replicas.all() {
            match self.replicas.probe_due(replica, active) {
                Some(due) if due <= now => self.outbox.probe(now, replica, &mut self.replicas[replica]),
                Some(due) => next = next.min(due),
                None => {}
            }
            let health = &self.replicas[replica];
            let due = if health.standing == Standing::Silent {
                health.hang_up_due()
            } else {
                health.heartbeat_due()
            };
            next = next.min(due.unwrap_or(next));
        }
        next
    }

    pub fn next_tick(&self) -> Duration {
        self.next_tick
    }

    pub fn poll_output(&mut self) -> Option<Output> {
        self.outbox.poll()
    }
}

/// Where calls go at the moment.
#[derive(Clone, Copy, Debug)]
pub struct Source {
    /// An index into [`Config::addresses`].
    pub address: usize,
    /// Whether the source answers promptly, and says that it can commit.
    pub serving: bool,
    /// Also true of a follower that answers promptly, and only forwards.
    pub takes_appends: bool,
    /// A recent position of its log, which its own store may not have reached.
    pub position: u64,
    /// A large call or answer is on its way, and may be all that keeps a replica silent.
    pub is_transferring: bool,
    /// How long an append should take, including the round trip.
    pub expected_wait: Duration,
    /// The same if nothing were queued on the link.
    pub least_wait: Duration,
}
