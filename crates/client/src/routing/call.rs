//! One call, its attempts, and the rule for when it needs another.

use std::time::Duration;

use quorumline_api::{
    self as api, Code, append_request::Operation, call::Request, limits::UNFRAGMENTED_BYTES_MAX,
};

use smallvec::SmallVec;

use super::{health::Standing, replicas::Replicas};
use crate::limits::{
    CONNECTION_PATIENCE, DETOUR, LEAD_SEARCH_MAX, LOCAL_ROUND_TRIP_MAX, MOVE_GAIN_MIN, OVERDUE, PROBE_EAGER,
    SHED_MARGIN, backoff,
};

/// Rises in the order in which calls are made.
pub type CallId = u64;

/// What a caller asks for.
pub struct Order {
    pub request: Request,
    /// The only replica that it may go to.
    pub pinned: Option<usize>,
    /// The call before it in an ordered stream.
    pub follows: Option<CallId>,
    pub give_up_at: Option<Duration>,
    pub origin: Origin,
    /// As in [`api::Call`].
    pub forwarded_keys: Vec<u64>,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Origin {
    Own,
    /// Passed on for another client, which keeps its own backlog: `BUSY` goes straight back to it.
    Forwarded {
        backlog: bool,
    },
}

/// One sending of a call, not yet answered.
#[derive(Clone, Copy)]
pub struct Attempt {
    pub replica: usize,
    pub tag: u64,
    /// Its predecessor in an ordered stream was still open.
    pub early: bool,
    is_backlog: bool,
    pub sent_at: Duration,
    expected: Duration,
}

/// A place in the backlog. The last goes first.
#[derive(Clone, Copy)]
pub enum Tier {
    /// It has spent over half of its time in a long outage.
    Forlorn,
    /// It was made nearer to the end of one.
    Marooned,
    Shed,
    InDoubt,
}

pub struct Call {
    pub order: Order,
    /// Oldest first, one a replica at most.
    pub attempts: SmallVec<[Attempt; 1]>,
    pub followed_by: Option<CallId>,
    /// An attempt ended without our learning what became of it.
    pub in_doubt: bool,
    pub refusal: Option<api::Error>,
    /// Whether the call is running out of time, so that its next attempt is not marked as backlog.
    pub is_promoted: bool,
    /// Its place in the backlog, unless it is in doubt.
    pub tier: Tier,
    sent: u16,
    refusals: u32,
    refused_by: Vec<usize>,
    /// The replicas that lack what the call reads.
    lacked_by: Vec<usize>,
    /// Every replica that it has been sent to, the most recent last.
    tried: SmallVec<[usize; 2]>,
    /// The latest attempt at a new replica, or as an overdue call. Other attempts do not postpone the call's deadline.
    trial: Option<Attempt>,
    pub not_before: Duration,
    pub made_at: Duration,
    /// Ample time for an answer, as of the refusal at which that was least. A short stall must not end the call.
    margin: Duration,
}

#[derive(Debug, PartialEq)]
pub enum Next {
    /// No replica holds the call.
    Send(usize),
    /// Send another attempt, if the budget allows or the call [moves freely](Call::moves_freely).
    Hedge(usize),
    /// The call is overdue, and this replica is the next to be tried.
    Rescue(usize),
    /// Until then, only news of a replica can change anything.
    WaitUntil(Duration),
}

/// A tag names the call and the attempt, so that a late refusal is not taken for that of a newer attempt.
pub fn call_of(tag: u64) -> CallId {
    tag >> u16::BITS
}

/// Ample time for an answer from a replica of this cost.
fn margin_for(cost: Duration) -> Duration {
    cost * 4 + SHED_MARGIN
}

impl Call {
    pub fn new(now: Duration, order: Order) -> Self {
        Self {
            order,
            attempts: SmallVec::new(),
            followed_by: None,
            in_doubt: false,
            refusal: None,
            is_promoted: false,
            tier: Tier::Shed,
            sent: 0,
            refusals: 0,
            refused_by: Vec::new(),
            lacked_by: Vec::new(),
            tried: SmallVec::new(),
            trial: None,
            not_before: Duration::ZERO,
            made_at: now,
            margin: Duration::MAX,
        }
    }

    pub fn is_at(&self, replica: usize) -> bool {
        self.attempts.iter().any(|attempt| attempt.replica == replica)
    }

    fn may_go_to(&self, replica: usize, replicas: &Replicas) -> bool {
        // A source that lags passes no barrier, which the follower may need to confirm the answer. So it is the last resort.
        let keeps_up = |other: usize| {
            let health = &replicas[other];
            health.standing == Standing::Serving && !health.is_unchecked && health.behind_at.is_none()
        };
        let is_passed_over = || {
            replicas[replica].behind_at.is_some()
                && matches!(self.order.request, Request::Append(_))
                && replicas.all().any(keeps_up)
        };
        self.order.pinned.is_none_or(|only| only == replica)
            && (self.order.origin == Origin::Own || !(replicas[replica].is_unchecked || is_passed_over()))
            && !self.is_at(replica)
            && !(self.is_unsettled_append() && self.lacked_by.contains(&replica))
    }

    /// Only the refusal of its last open attempt shows that an append was not written. So a replica that lacks what it needs does
    /// not end it, and is not asked again meanwhile.
    fn is_unsettled_append(&self) -> bool {
        matches!(self.order.request, Request::Append(_)) && !self.attempts.is_empty()
    }

    /// Where a forwarded append of an ordered stream goes: to the source that holds its predecessor, which it might
    /// overtake by any other way. That is all that ties the two, since retries in order are up to their author.
    pub fn lead_among<'a>(
        &self,
        earlier: impl DoubleEndedIterator<Item = &'a Self>,
        replicas: &Replicas,
    ) -> Option<usize> {
        let Request::Append(append) = &self.order.request else { return None };
        if self.order.origin == Origin::Own || append.after == 0 || self.refusal.is_some() {
            return None;
        }
        let id = Some(api::RequestId { sequence: append.after, ..append.id? });
        let is_predecessor = |call: &&Self| matches!(&call.order.request, Request::Append(it) if it.id == id);
        let lead = earlier.rev().take(LEAD_SEARCH_MAX).find(is_predecessor)?.attempts.last()?.replica;
        (self.is_at(lead) || self.may_go_to(lead, replicas)).then_some(lead)
    }

    /// A whole stream waits for each call of an ordered one, so those never join the backlog.
    pub fn is_unordered(&self) -> bool {
        self.order.follows.is_none() && self.followed_by.is_none()
    }

    pub fn last_heard_busy(&self) -> bool {
        self.refusal.as_ref().is_some_and(|why| why.code() == Code::Busy)
    }

    fn is_not_kept(&self) -> bool {
        self.refusal.as_ref().is_some_and(|why| why.not_kept)
    }

    fn is_turned_away(&self) -> bool {
        self.attempts.is_empty() && self.last_heard_busy()
    }

    /// Whether the call must wait in the backlog. It then holds its turn during its back-off, or the next call would
    /// try at once and be refused too, without pause.
    pub fn needs_turn(&self) -> bool {
        self.is_turned_away() && self.is_unordered()
    }

    /// Whether the call was refused as busy, and is known not to have been applied.
    pub fn is_shed(&self) -> bool {
        self.is_turned_away() && !self.in_doubt
    }

    /// A call that is shed ends early, by up to half its time. Sent any later it might not be answered
    /// before the end, and a plain refusal would have become an unknown outcome.
    pub fn ends_at(&self, replicas: &Replicas) -> Duration {
        // It may have waited for its turn ever since a refusal at the worst moment of an outage.
        let cost = replicas.cost(replicas.favourite());
        let mut margin = self.margin.min(margin_for(cost));
        // An overloaded replica's cost is mostly the wait in its queue, which cannot grow fourfold.
        if replicas[replicas.favourite()].is_overloaded {
            margin = margin.min(cost.max(SHED_MARGIN) + SHED_MARGIN);
        }
        let end = self.order.give_up_at.unwrap_or(Duration::MAX);
        match self.order.origin {
            // It has found no checked connection.
            Origin::Forwarded { .. } if self.tried.is_empty() => self.made_at + DETOUR,
            _ if !self.is_shed() => end,
            Origin::Own => end - margin.min(end.saturating_sub(self.made_at) / 2),
            Origin::Forwarded { .. } => self.made_at,
        }
    }

    pub fn is_past_half_time(&self, now: Duration) -> bool {
        self.order.give_up_at.is_some_and(|end| now.saturating_sub(self.made_at) > end.saturating_sub(now))
    }

    pub fn may_have_happened(&self) -> bool {
        self.in_doubt || !self.attempts.is_empty()
    }

    pub fn is_resting(&self, now: Duration) -> Option<Duration> {
        (now < self.not_before).then_some(self.not_before)
    }

    /// When the call has waited too long, whatever its replicas say and whether they hold it or refuse it:
    ///
    /// ```text
    /// max(when it was made + grace, when the latest new replica was tried) + 1.25 × min(its cost, the majority's)
    /// ```
    ///
    /// When the call becomes overdue. The first faulty replica can hold it for the grace period, and each further one
    /// only for about one commit. Time without a sound majority does not count, since the call could have done no
    /// better elsewhere. For the same reason the deadline follows a cost that has grown since the attempt, as all costs
    /// do while the whole cluster stalls.
    pub fn overdue_at(&self, replicas: &Replicas) -> Duration {
        let Some(trial) = self.trial.filter(|_| self.order.pinned.is_none()) else { return Duration::MAX };
        let start = match replicas.majority() {
            // A call from before an outage stays at its replica while the backlog drains there. Sending it elsewhere
            // would only duplicate it.
            Some(majority) if self.made_at < majority.since => {
                trial.sent_at.max(majority.since + majority.grace).max(majority.drained_at + OVERDUE)
            }
            Some(majority) => trial.sent_at.max(self.made_at + majority.grace),
            // Each retry gets the whole time. Otherwise every retry of an old call would at once be hedged across full
            // links.
            None => match self.attempts.last() {
                Some(attempt) => attempt.sent_at + CONNECTION_PATIENCE,
                None => return Duration::MAX,
            },
        };
        let present = replicas.majority().map_or(Duration::ZERO, |_| replicas.cost(trial.replica));
        start + replicas.bounded(trial.expected.max(present)) * 5 / 4
    }

    /// The call is overdue, and `to` is the next replica to try. Distrusts the one that is to blame, and says whether
    /// the call may move even if the hedging budget is spent, as a minority can always arrange.
    pub fn handle_overdue(&self, now: Duration, to: usize, replicas: &mut Replicas) -> bool {
        if replicas.majority().is_none() {
            return false;
        }
        // A replica that lags is slow with reads, and yet the best place for appends.
        if let (Request::Append(_), Some(&last)) = (&self.order.request, self.tried.last()) {
            let held = self.attempts.iter().find(|attempt| attempt.replica == last);
            // We have told the replica that an attempt in the backlog may wait, so it is not to blame if that does.
            if held.map_or(self.last_heard_busy(), |attempt| !attempt.is_backlog) {
                replicas.distrust(now, last, held.map(|attempt| attempt.tag));
            }
        }
        let is_taken = replicas[to].takes_overdue_call(now, self.made_at);
        if is_taken {
            replicas[to].handle_overdue_call(now);
        }
        is_taken
    }

    /// Whether a hedge to this replica needs no budget. A call may leave a replica that is gone, but only once: after
    /// that our own links are the likelier cause, and more attempts would fill them. A late call may also go to a
    /// replica at the client's own site, which uses no wide-area link.
    pub fn moves_freely(&self, now: Duration, to: usize, replicas: &Replicas) -> bool {
        let is_gone = |attempt: &Attempt| replicas[attempt.replica].is_gone(now);
        (self.attempts.len() < 2 && self.attempts.iter().all(is_gone))
            || (replicas[to].distance < LOCAL_ROUND_TRIP_MAX && now > self.made_at + OVERDUE)
    }

    /// Whether the call or its answer may be large. Any other, such as a renewal, is worth hedging past a large message.
    fn may_be_large(&self) -> bool {
        let Request::Append(append) = &self.order.request else { return true };
        matches!(append.operation, Some(Operation::Txn(_)))
            || self.order.request.encoded_len() > UNFRAGMENTED_BYTES_MAX
    }

    pub fn next(&self, now: Duration, replicas: &Replicas) -> Next {
        let in_transit = self.attempts.iter().map(|it| replicas[it.replica].in_transit_until(it.sent_at));
        if let Some(until) = in_transit.max().filter(|until| now < *until && self.may_be_large()) {
            return self
                .bypass(now, replicas)
                .map_or(Next::WaitUntil(until.min(now + PROBE_EAGER)), Next::Hedge);
        }
        let overdue_at = self.overdue_at(replicas);
        if overdue_at <= now
            && let Some(to) = self.rescuer(now, replicas)
        {
            return Next::Rescue(to);
        }
        // If nobody can take an overdue call now, we look again soon.
        let look_at = if overdue_at > now { overdue_at } else { now + PROBE_EAGER };
        match self.next_while_in_time(now, replicas) {
            Next::WaitUntil(time) => Next::WaitUntil(time.min(look_at)),
            next => next,
        }
    }

    /// Where a call that a transfer holds up gets its one hedge: at a new replica that does not share the thin link.
    fn bypass(&self, now: Duration, replicas: &Replicas) -> Option<usize> {
        let [held] = self.attempts[..] else { return None };
        replicas.best(|replica| {
            let health = &replicas[replica];
            health.standing == Standing::Serving
                && now >= health.busy_until
                && !self.tried.contains(&replica)
                && self.may_go_to(replica, replicas)
                && health.is_clear_of(&replicas[held.replica], held.sent_at)
        })
    }

    /// The best replica that has not been tried, if possible one that takes the call on credit.
    /// Failing that, the one that was tried longest ago.
    fn rescuer(&self, now: Duration, replicas: &Replicas) -> Option<usize> {
        let is_fit = |replica: usize| {
            let health = &replicas[replica];
            health.standing == Standing::Serving
                && now >= health.busy_until
                && self.may_go_to(replica, replicas)
        };
        let again = || self.tried.iter().copied().find(|&replica| now >= self.not_before && is_fit(replica));
        let is_new = |replica| is_fit(replica) && !self.tried.contains(&replica);
        let on_credit = replicas
            .best(|replica| is_new(replica) && replicas[replica].takes_overdue_call(now, self.made_at));
        on_credit.or_else(|| replicas.best(is_new)).or_else(again)
    }

    fn next_while_in_time(&self, now: Duration, replicas: &Replicas) -> Next {
        if let Some(until) = self.is_resting(now) {
            return Next::WaitUntil(until);
        }
        let allowed = |replica| self.may_go_to(replica, replicas);
        let serving = |replica: usize| replicas[replica].standing == Standing::Serving;
        let is_append = matches!(self.order.request, Request::Append(_));
        let is_fit = |r: usize| allowed(r) && serving(r) && !(is_append && now < replicas[r].read_only_until);
        if self.attempts.is_empty() {
            let untried = replicas.best(|r| is_fit(r) && !self.refused_by.contains(&r));
            return untried
                .or_else(|| {
                    replicas
                        .best(|r| allowed(r) && !self.lacked_by.contains(&r))
                        .filter(|_| self.is_not_kept())
                })
                .or_else(|| replicas.best(allowed))
                .map_or(Next::WaitUntil(Duration::MAX), Next::Send);
        }

        let is_no_use = |replica| self.is_not_kept() && self.lacked_by.contains(&replica);
        let Some(target) = replicas.best(|r| is_fit(r) && !is_no_use(r)) else {
            return Next::WaitUntil(Duration::MAX);
        };
        let hope = self.attempts.iter().rfind(|attempt| serving(attempt.replica));
        let hedge_at = hope.map_or(now, |attempt| match target == replicas.favourite() {
            // An ordered stream can only move as a whole, so its first call moves at once.
            true if self.followed_by.is_some() => now,
            // Typically a false alarm sent the call far away, and the nearby replica is back in time to answer first.
            true if now + replicas.cost(target) + MOVE_GAIN_MIN < attempt.sent_at + attempt.expected => now,
            true => attempt.sent_at + attempt.expected * 5 / 4,
            // No replica is known to be better. The whole cluster is probably slow, and a hedge would add to its load.
            false => Duration::MAX,
        });
        let due = hedge_at.max(replicas[target].busy_until);
        if due <= now { Next::Hedge(target) } else { Next::WaitUntil(due) }
    }

    pub fn attempt(
        &mut self,
        now: Duration,
        id: CallId,
        to: usize,
        replicas: &Replicas,
        early: bool,
    ) -> api::Call {
        self.sent = self.sent.wrapping_add(1);
        let tag = id << u16::BITS | u64::from(self.sent);
        // After an outage every open call is sent again at once. Those are late already, and must not crowd out fresh ones.
        let backlog = match self.order.origin {
            _ if std::mem::take(&mut self.is_promoted) => false,
            Origin::Own => (self.is_shed() || now > self.made_at + OVERDUE) && self.is_unordered(),
            Origin::Forwarded { backlog } => backlog && !self.may_have_happened(),
        };
        let attempt = Attempt {
            replica: to,
            tag,
            early,
            is_backlog: backlog,
            sent_at: now,
            expected: replicas.cost(to),
        };
        if !self.tried.contains(&to) || self.overdue_at(replicas) <= now {
            self.trial = Some(attempt);
        }
        self.tried.retain(|replica| *replica != to);
        self.tried.push(to);
        self.attempts.push(attempt);
        api::Call {
            tag,
            request: Some(self.order.request.clone()),
            backlog,
            forwarded_keys: self.order.forwarded_keys.clone(),
        }
    }

    /// Stops counting on the attempt at a replica.
    pub fn abandon(&mut self, replica: usize) {
        self.in_doubt |= self.is_at(replica);
        self.attempts.retain(|attempt| attempt.replica != replica);
    }

    /// Notes that `replica` has trimmed what the call reads, or is a follower that does not keep it. Returns the
    /// most useful such refusal so far, and whether it is final because no other replica is worth asking.
    pub fn handle_lacking(
        &mut self,
        now: Duration,
        replica: usize,
        replicas: &Replicas,
        refusal: api::Error,
    ) -> (api::Error, bool) {
        if !self.lacked_by.contains(&replica) {
            self.lacked_by.push(replica);
            // Nothing has failed, so the next replica is asked without a pause.
            self.refusals = 0;
        }
        // The caller goes on from `first_position`, so it should get the lowest.
        let longer_log = self.refusal.take().filter(|earlier| {
            earlier.code() == Code::Trimmed
                && (refusal.not_kept || earlier.first_position < refusal.first_position)
        });
        let refusal = longer_log.unwrap_or(refusal);
        // Waiting for another replica is worthwhile for a key, which every replica has. A longer log is only a
        // possibility.
        let is_worth_asking = |other: usize| {
            // One late heartbeat may be just why the call has left the replica that has the entries.
            let health = &replicas[other];
            let is_hiccup = health.standing == Standing::Silent && !health.is_gone(now);
            let is_ready =
                (health.standing == Standing::Serving || is_hiccup) && !self.refused_by.contains(&other);
            let is_barred = self.order.origin != Origin::Own && health.is_unchecked;
            !self.lacked_by.contains(&other) && (refusal.not_kept || is_ready && !is_barred)
        };
        let is_final = self.order.pinned.is_some() || !replicas.all().any(is_worth_asking);
        (refusal, is_final && !self.is_unsettled_append())
    }

    /// Notes a refusal that another attempt may overcome.
    pub fn handle_refusal(&mut self, now: Duration, replica: usize, cost: Duration, refusal: api::Error) {
        self.margin = self.margin.min(margin_for(cost));
        let pause = if self.refusals == 0 { Duration::ZERO } else { backoff(self.refusals) };
        self.refusals += 1;
        self.not_before = now + pause.max(Duration::from_millis(refusal.retry_after_ms.into()));
        self.in_doubt |= refusal.code() == Code::OutcomeUnknown;
        // Taking an overload elsewhere only spreads it, and order is no one replica's fault.
        if !matches!(refusal.code(), Code::Busy | Code::OutOfOrder) && !self.refused_by.contains(&replica) {
            self.refused_by.push(replica);
        }
        self.refusal = Some(refusal);
    }
}

/// Whether a refusal speaks for every attempt. The others are not recorded under the request's ID.
pub(crate) fn is_settled(error: &api::Error) -> bool {
    matches!(
        error.code(),
        Code::ConditionFailed
            | Code::IdReused
            | Code::IdTooOld
            | Code::LeaseGone
            | Code::TableFull
            | Code::QuotaExceeded
            | Code::Compacted
            | Code::FutureRevision
            | Code::KeyAbsent
            | Code::LeaseExists
            | Code::TooManyKeys
    )
}
