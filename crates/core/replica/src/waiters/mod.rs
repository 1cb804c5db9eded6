//! Takes a command from its caller to the lane, and its outcome back.
//!
//! A waiter is answered by the first attempt of its request to have a recorded outcome, from whichever lane. That makes
//! a client's failover cheap: the second replica need not wait for its own attempt.

mod callers;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, VecDeque};
use std::mem;
use std::time::Duration;

use bytes::Bytes;
use quorumline_flow::limits::QUEUE_INTERVAL;
use quorumline_flow::{Admission, Allowance, Size, Urgency, Verdict};
use quorumline_state::{Command, Outcome, ServiceName};

use self::callers::Callers;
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
    callers: Callers<T>,
    pub barriers: Barriers<T>,
    pub reads: Reads<T>,
    /// Those who wait for the replica's other own commands, by ticket.
    own: BTreeMap<u64, T>,
    answers: VecDeque<(T, Reply)>,
}

#[cfg(test)]
impl<T> Default for Waiters<T> {
    fn default() -> Self {
        Self::new(0)
    }
}

impl<T> Waiters<T> {
    /// Clients must not know `seed`.
    pub fn new(seed: u64) -> Self {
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
            callers: Callers::new(seed),
            barriers: Barriers::default(),
            reads: Reads::default(),
            own: BTreeMap::new(),
            answers: VecDeque::new(),
        }
    }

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
        let key = quorumline_version::trace::key(request.id.client.nonce, request.id.sequence);
        quorumline_version::trace::request(quorumline_version::trace::OFFER, key, ticket, 0);
        match self.admission.offer(now, writer, urgency, ticket, size, append) {
            Verdict::Admitted(append) => {
                self.callers.add(ticket, request, token);
                self.admit(now, ticket, append);
            }
            Verdict::Queued => self.callers.add(ticket, request, token),
            Verdict::Refused => { quorumline_version::trace::request(quorumline_version::trace::REFUSE, key, ticket, 0); self.refuse([token]) }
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
        if self.callers.in_lane(ticket).is_none() {
            return false;
        }
        let (request, token) = self.callers.remove(ticket).expect("it is in the lane");
        if outcome.answers_every_attempt() {
            let mut answer =
                |token| self.answers.push_back((token, Reply::Outcome { outcome: outcome.clone(), as_of }));
            token.into_iter().for_each(&mut answer);
            self.callers.take_all((request.id, request.fingerprint), |it| *it == request, answer);
        } else if let Some(token) = token {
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
        if ticket > self.skipped_ticket && self.callers.in_lane(ticket).is_some() {
            return false;
        }
        let token = self.leave_lane(now, ticket);
        self.answers.extend(token.map(|token| (token, Reply::Unknown { reason: Lag::REASON })));
        true
    }

    /// The appends whose outcomes are overdue have entered the lane again.
    pub fn handle_repeated(&mut self) {
        self.repeated_ticket = self.last_ticket;
    }

    /// Whether this ticket is an append's, whose caller still waits.
    pub fn awaits_outcome(&self, ticket: u64) -> bool {
        self.callers.in_lane(ticket).is_some() && self.callers.is_waiting(ticket)
    }

    /// The store holds the command with this ticket. Returns its caller, if it is an append that has no answer yet.
    fn leave_lane(&mut self, now: Duration, ticket: u64) -> Option<T> {
        self.admission.handle_decided(now, ticket);
        if let Some((_, token)) = self.callers.remove(ticket) {
            self.credit.handle_decided(ticket);
            return token;
        }
        let passed = self.barriers.handle_applied(ticket).into_iter().chain(self.own.remove(&ticket));
        self.answers.extend(passed.map(|token| (token, Reply::Applied)));
        None
    }

    pub fn handle_applied(&mut self, now: Duration, slot: SlotAnswers) {
        let as_of = slot.position;
        self.reads.stored_slot = Some(slot.slot);
        for (index, &ticket) in slot.tickets.iter().enumerate() {
            let own = ticket.and_then(|ticket| Some((ticket, self.leave_lane(now, ticket)?)));
            if let Some((ticket, token)) = own {
                let outcome = slot.outcome(index).expect("an append that is applied has an outcome");
                self.answers.push_back((token, self.verdict(ticket, outcome, as_of)));
            }
            let Some(request) = slot.request(index) else { continue };
            let outcome = || slot.outcome(index).filter(Outcome::answers_every_attempt);
            self.callers.take_all(
                request,
                |it| slot.is_of(index, it) && outcome().is_some(),
                |token| {
                    self.answers.extend(outcome().map(|outcome| (token, Reply::Outcome { outcome, as_of })))
                },
            );
        }
    }

    /// A catch-up has jumped over slots. The consensus resubmits the commands whose callers still wait.
    pub fn handle_restored(&mut self) {
        self.skipped_ticket = self.last_ticket;
    }

    /// Gives up on everything, for a replica that will apply no more.
    pub fn abandon(&mut self, reason: &'static str) {
        let requests = self.callers.take_everyone().into_iter();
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
            for (ticket, _) in self.admission.poll_expired(now) {
                self.refuse_waiter(ticket);
            }
        } else if !self.admission.has_queue() {
            return;
        }

        while let Some((ticket, append)) = self.admission.poll_admitted(now) {
            if self.callers.is_waiting(ticket) {
                self.admit(now, ticket, append);
            } else {
                // Another attempt of the request was applied while this one was queued.
                self.admission.cancel(ticket);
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
    fn admit(&mut self, now: Duration, ticket: u64, append: Append) {
        if self.credit.judge(&append) != space::Verdict::Fits {
            self.admission.cancel(ticket);
            return self.refuse_waiter(ticket);
        }
        let key = quorumline_version::trace::key(append.key.id.client.nonce, append.key.id.sequence);
        if key != 0 {
            quorumline_version::trace::note(quorumline_version::trace::ADMIT, key, ticket, 0);
            quorumline_version::trace::follow(ticket);
            let [window, ceiling, lane, allowance, flags] = self.admission.traced();
            quorumline_version::trace::note(quorumline_version::trace::WINDOW, window << 32 | ceiling, lane << 32 | allowance, flags);
        }
        let has_entered = if self.ahead.must_wait(&append) {
            self.ahead.push(now, ticket, append.key.id.client, append.command);
            true
        } else {
            self.enter_lane(ticket, append.command)
        };
        if has_entered {
            self.credit.enter_lane(ticket, append.price);
            self.callers.enter_lane(ticket);
        } else {
            self.refuse_waiter(ticket);
        }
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

    fn refuse_waiter(&mut self, ticket: u64) {
        let token = self.callers.remove(ticket).and_then(|(_, token)| token);
        self.refuse(token);
    }
}
