//! Takes a command from its caller to the lane, and its outcome back.
//!
//! A waiter is answered by the first attempt of its request to have a recorded outcome, from whichever lane. That makes
//! a client's failover cheap: the second replica need not wait for its own attempt.

#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, VecDeque};
use std::mem;
use std::time::Duration;

use bytes::Bytes;
use quorumline_flow::limits::QUEUE_INTERVAL;
use quorumline_flow::{Admission, Allowance, Size, Urgency, Verdict};
use quorumline_state::{Answer, Command, Outcome, RequestKey, ServiceName};

use crate::ahead::Outgoing;
use crate::barriers::Barriers;
use crate::clocks;
use crate::disks::{SlotAnswers, weight};
use crate::lag::Lag;
use crate::limits::{EXPIRY_INTERVAL, SUBMITTED_BYTES_MAX};
use crate::reads::Reads;
use crate::screen::Append;
use crate::space::{self, Credit};

/// The unit of fairness.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Writer {
    /// An authenticated service gains nothing by opening more connections.
    Service(ServiceName),
    /// A service for whose name only this follower vouches.
    Forwarded {
        author: ServiceName,
        follower: ServiceName,
    },
    Connection(u64),
}

/// What a caller is told.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Reply {
    /// An attempt of the append was applied, in the slot that ends at position `as_of`.
    Outcome { outcome: Outcome, as_of: u64 },
    /// The barrier, or the replica's own command, was applied. To a read: the store is recent enough.
    Applied,
    /// The command was refused before it entered the lane, so this attempt writes nothing.
    Busy { retry_after: Duration },
    /// Too few voters have disk space for the append. It was refused before it entered the lane.
    DiskFull,
    /// Like `DiskFull`, and too few have space even to vote, so deletes and trimming wait too.
    DisksStalled,
    /// This replica has no disk space for the append, though a majority has. It was refused before it entered the lane.
    OutOfSpace,
    /// The command may have been applied, or may yet be. The reason completes "this replica is ...".
    Unknown { reason: &'static str },
}

pub struct Waiters<T> {
    last_ticket: u64,
    /// The commands up to this ticket may have been applied in slots that a catch-up skipped.
    skipped_ticket: u64,
    /// Those up to this one may be in the lane twice, since no peer told us their first outcomes in time.
    repeated_ticket: u64,
    admission: Admission<Writer, Append>,
    pub credit: Credit,
    /// Admitted commands that are being sent ahead of the lane.
    pub ahead: Outgoing,
    ticked_at: Duration,
    next_expiry: Duration,
    /// Admitted commands that the lane has yet to take, in the order of admission.
    admitted: VecDeque<(u64, Bytes)>,
    admitted_bytes: usize,
    /// By request and ticket. Every waiter's ticket is queued or in the lane, which bounds this.
    requests: BTreeMap<(RequestKey, u64), T>,
    /// The request of each append in the lane, by ticket.
    in_lane: BTreeMap<u64, RequestKey>,
    pub barriers: Barriers<T>,
    pub reads: Reads<T>,
    /// Those who wait for the replica's other own commands, by ticket.
    own: BTreeMap<u64, T>,
    answers: VecDeque<(T, Reply)>,
}

impl<T> Default for Waiters<T> {
    fn default() -> Self {
        Self {
            last_ticket: 0,
            skipped_ticket: 0,
            repeated_ticket: 0,
            admission: Admission::default(),
            credit: Credit::default(),
            ahead: Outgoing::default(),
            ticked_at: Duration::ZERO,
            next_expiry: Duration::ZERO,
            admitted: VecDeque::new(),
            admitted_bytes: 0,
            requests: BTreeMap::new(),
            in_lane: BTreeMap::new(),
            barriers: Barriers::default(),
            reads: Reads::default(),
            own: BTreeMap::new(),
            answers: VecDeque::new(),
        }
    }
}

impl<T> Waiters<T> {
    pub fn append(
        &mut self,
        now: Duration,
        writer: Writer,
        urgency: Urgency,
        append: Append,
        token: T,
    ) -> u64 {
        let ticket = self.next_ticket();
        let refusal = match self.credit.judge(&append) {
            space::Verdict::Full if self.credit.terms().is_stalled() => Some(Reply::DisksStalled),
            space::Verdict::Full => Some(Reply::DiskFull),
            space::Verdict::Elsewhere => Some(Reply::OutOfSpace),
            space::Verdict::Wait => {
                self.credit.claim(now, append.price);
                None
            }
            space::Verdict::Fits => None,
        };
        if let Some(refusal) = refusal {
            self.answers.push_back((token, refusal));
            return ticket;
        }
        let (size, request) = (Size { bytes: append.command.len(), work: append.work }, append.key.clone());
        let is_accepted = match self.admission.offer(now, writer, urgency, ticket, size, append) {
            Verdict::Admitted(append) => self.admit(now, ticket, append),
            Verdict::Queued => true,
            Verdict::Refused => false,
        };
        if is_accepted {
            self.requests.insert((request, ticket), token);
        } else {
            self.refuse([token]);
        }
        ticket
    }

    pub fn barrier(&mut self, token: T) -> u64 {
        let ticket = self.next_ticket();
        self.barriers.join(ticket, token).unwrap_or_else(|token| {
            self.refuse([token]);
            ticket
        })
    }

    /// `begin` tells agreement of the read, and gives its number.
    pub fn read(&mut self, now: Duration, begin: impl FnOnce() -> u64, token: T) {
        let refused = self.reads.add(now, begin, token).err();
        self.refuse(refused);
    }

    pub fn submit(&mut self, now: Duration, command: Bytes, token: T) -> u64 {
        let ticket = self.next_ticket();
        self.admission.admit_own(now, ticket, command.len());
        if self.enter_lane(ticket, command) {
            self.own.insert(ticket, token);
        } else {
            self.refuse([token]);
        }
        ticket
    }

    /// A peer has applied the command with this ticket. Returns whether nothing waits for it any more.
    pub fn handle_forwarded(
        &mut self,
        now: Duration,
        ticket: u64,
        outcome: Option<Outcome>,
        as_of: u64,
    ) -> bool {
        self.admission.handle_decided(now, ticket);
        let Some(outcome) = outcome else { return ticket >= clocks::FIRST_TICKET };
        self.credit.handle_decided(ticket);
        let Some(request) = self.in_lane.remove(&ticket) else { return false };
        if outcome.answers_every_attempt() {
            self.answer_all(&request, &outcome, as_of);
        } else if let Some(token) = self.take(request, ticket) {
            // Of two copies in the lane, one may be refused and the other written. A request that is too old may have been
            // written in a slot that we have yet to see.
            let may_be_repeated = ticket <= self.repeated_ticket.max(self.skipped_ticket);
            let reply = match may_be_repeated || outcome == Outcome::TooOld {
                true => Reply::Unknown { reason: Lag::REASON },
                false => Reply::Outcome { outcome, as_of },
            };
            self.answers.push_back((token, reply));
        }
        true
    }

    /// The store has copied a state that contains the command with this ticket. Returns whether that ends its wait.
    ///
    /// The copied state does not give an append's outcome, so the append is submitted again. A replica that keeps
    /// falling behind would skip every attempt, so the second time its caller is told to try another replica.
    pub fn handle_skipped(&mut self, now: Duration, ticket: u64) -> bool {
        if ticket > self.skipped_ticket && self.in_lane.contains_key(&ticket) {
            return false;
        }
        let token = self.in_lane.remove(&ticket).and_then(|request| self.take(request, ticket));
        self.answers.extend(token.map(|token| (token, Reply::Unknown { reason: Lag::REASON })));
        self.leave_lane(now, ticket);
        true
    }

    /// The appends whose outcomes are overdue have entered the lane again.
    pub fn handle_repeated(&mut self) {
        self.repeated_ticket = self.last_ticket;
    }

    /// Whether this ticket is an append's, whose caller still waits.
    pub fn awaits_outcome(&self, ticket: u64) -> bool {
        self.in_lane
            .get(&ticket)
            .is_some_and(|request| self.requests.contains_key(&(request.clone(), ticket)))
    }

    /// The store holds the command with this ticket.
    fn leave_lane(&mut self, now: Duration, ticket: u64) {
        self.admission.handle_decided(now, ticket);
        self.credit.handle_decided(ticket);
        self.in_lane.remove(&ticket);
        let passed = self.barriers.handle_applied(ticket).into_iter().chain(self.own.remove(&ticket));
        self.answers.extend(passed.map(|token| (token, Reply::Applied)));
    }

    fn answer_all(&mut self, request: &RequestKey, outcome: &Outcome, as_of: u64) {
        let copies = (request.clone(), 0)..=(request.clone(), u64::MAX);
        for (_, token) in self.requests.extract_if(copies, |_, _| true) {
            self.answers.push_back((token, Reply::Outcome { outcome: outcome.clone(), as_of }));
        }
    }

    pub fn handle_applied(&mut self, now: Duration, slot: SlotAnswers) {
        let SlotAnswers { slot, tickets, answers, position: as_of, .. } = slot;
        self.reads.stored_slot = Some(slot);
        for (ticket, answer) in tickets.into_iter().zip(answers) {
            ticket.into_iter().for_each(|ticket| self.leave_lane(now, ticket));
            let Some(Answer { request, outcome }) = answer else { continue };
            if outcome.answers_every_attempt() {
                self.answer_all(&request, &outcome, as_of);
            } else if let Some(ticket) = ticket
                && let Some(token) = self.take(request, ticket)
            {
                self.answers.push_back((token, self.verdict(ticket, outcome, as_of)));
            }
        }
    }

    /// A catch-up has jumped over slots. The consensus resubmits the commands whose callers still wait.
    pub fn handle_restored(&mut self) {
        self.skipped_ticket = self.last_ticket;
    }

    /// Gives up on everything, for a replica that will apply no more.
    pub fn abandon(&mut self, reason: &'static str) {
        let requests = mem::take(&mut self.requests).into_values();
        let tokens = requests.chain(mem::take(&mut self.own).into_values());
        let tokens =
            tokens.chain(mem::take(&mut self.barriers).into_tokens()).chain(self.reads.take_tokens());
        self.answers.extend(tokens.map(|token| (token, Reply::Unknown { reason })));
    }

    /// Lines up for the lane the large commands that have been sent ahead.
    pub fn release_ahead(&mut self, now: Duration) {
        let mut lane_has_room = self.admission.has_allowance();
        while let Some((ticket, command)) = self.ahead.poll_due(now, mem::take(&mut lane_has_room)) {
            self.admitted_bytes += weight([&command]);
            self.admitted.push_back((ticket, command));
        }
    }

    /// Admits what there is room for, and refuses what has queued for too long.
    pub fn tick(&mut self, now: Duration, allowance: Allowance) {
        self.ticked_at = now;
        let allowance =
            Allowance { ahead_bytes: self.ahead.room_bytes(), ..allowance.after(self.admitted_bytes) };
        self.admission.set_allowance(allowance.at_most(self.credit.allowance_bytes()));
        if self.reads.poll_barrier(now, self.barriers.is_under_way()) {
            let ticket = self.next_ticket();
            self.barriers.request(ticket);
        }
        if let Some(ticket) = self.barriers.poll_due(now) {
            self.admission.admit_own(now, ticket, 0);
            if !self.enter_lane(ticket, Command::Barrier.encode()) {
                let tokens = self.barriers.handle_applied(ticket);
                self.refuse(tokens);
            }
        }
        if now >= self.next_expiry {
            self.next_expiry = now + EXPIRY_INTERVAL;
            for (ticket, append) in self.admission.poll_expired(now) {
                self.refuse_waiter(append.key, ticket);
            }
        } else if !self.admission.has_queue() {
            return;
        }

        while let Some((ticket, append)) = self.admission.poll_admitted(now) {
            let request = append.key.clone();
            if !self.requests.contains_key(&(request.clone(), ticket)) {
                // Another attempt of the request was applied while this one was queued.
                self.admission.cancel(ticket);
            } else if !self.admit(now, ticket, append) {
                self.refuse_waiter(request, ticket);
            }
        }
    }

    pub fn next_tick(&self) -> Option<Duration> {
        let queue =
            (self.admission.has_queue() || !self.ahead.is_empty()).then_some(self.ticked_at + QUEUE_INTERVAL);
        queue.into_iter().chain(self.barriers.next_due()).chain(self.reads.barrier_due()).min()
    }

    /// Offers the admitted commands to the lane, in order, for as long as `take` says that it took them.
    /// It gets each one's ticket, and whether it should draw the first proposer our way.
    pub fn feed_lane(&mut self, mut take: impl FnMut(u64, Bytes, bool) -> bool) {
        while let Some((_, command)) = self.admitted.pop_front_if(|(ticket, command)| {
            take(*ticket, command.clone(), self.admission.is_demand(*ticket))
        }) {
            self.admitted_bytes -= weight([&command]);
        }
    }

    pub fn poll_answer(&mut self) -> Option<(T, Reply)> {
        self.answers.pop_front().or_else(|| Some((self.reads.poll_passed()?, Reply::Applied)))
    }

    pub fn admission(&self) -> &Admission<Writer, Append> {
        &self.admission
    }

    fn next_ticket(&mut self) -> u64 {
        self.last_ticket += 1;
        self.last_ticket
    }

    /// The reply for an outcome. Clients take "too old" to mean that this attempt was not written, which is not certain
    /// for a command that a catch-up may have skipped.
    fn verdict(&self, ticket: u64, outcome: Outcome, as_of: u64) -> Reply {
        match outcome {
            Outcome::TooOld if ticket <= self.skipped_ticket => Reply::Unknown { reason: Lag::REASON },
            outcome => Reply::Outcome { outcome, as_of },
        }
    }

    /// Moves an admitted append towards the lane. Its credit is checked again, since the disks may have filled while it
    /// was queued. If it is refused, its caller's retry learns why.
    fn admit(&mut self, now: Duration, ticket: u64, append: Append) -> bool {
        if self.credit.judge(&append) != space::Verdict::Fits {
            self.admission.cancel(ticket);
            return false;
        }
        let has_entered = if self.ahead.must_wait(&append) {
            self.ahead.push(now, ticket, append.key.id.client, append.command);
            true
        } else {
            self.enter_lane(ticket, append.command)
        };
        if has_entered {
            self.credit.enter_lane(ticket, append.price);
            self.in_lane.insert(ticket, append.key);
        }
        has_entered
    }

    /// Lines an admitted command up for the lane, or takes the admission back if that line is full.
    fn enter_lane(&mut self, ticket: u64, command: Bytes) -> bool {
        let has_room = self.admitted_bytes < SUBMITTED_BYTES_MAX;
        if has_room {
            self.admitted_bytes += weight([&command]);
            self.admitted.push_back((ticket, command));
        } else {
            self.admission.cancel(ticket);
        }
        has_room
    }

    fn refuse(&mut self, tokens: impl IntoIterator<Item = T>) {
        let retry_after = self.admission.retry_after();
        self.answers.extend(tokens.into_iter().map(|token| (token, Reply::Busy { retry_after })));
    }

    fn refuse_waiter(&mut self, request: RequestKey, ticket: u64) {
        let token = self.take(request, ticket);
        self.refuse(token);
    }

    fn take(&mut self, request: RequestKey, ticket: u64) -> Option<T> {
        self.requests.remove(&(request, ticket))
    }
}
