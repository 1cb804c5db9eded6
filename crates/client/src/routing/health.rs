//! What one pipeline tells about its replica.
//!
//! A replica owes us a heartbeat soon after each message, and every `PIPELINE_HEARTBEAT_INTERVAL` while it holds a call.
//! So a pause, a crash and a spiking link all look the same, as a heartbeat that is late, and show in a
//! fraction of the time that it takes to notice a late answer.
//!
//! A heartbeat is only the replica's own claim. A replica that sends heartbeats on time and yet lets an append become
//! overdue is *distrusted*.
//!
//! A large message on a thin link holds heartbeats up, so its replica is silent too, and new calls go elsewhere. But while its
//! fragments keep coming, the connection is kept, and the calls that may be large are not copied onto the same link.

use std::{collections::VecDeque, time::Duration};

use quorumline_api::limits::{PIPELINE_HEARTBEAT_INTERVAL, UNFRAGMENTED_BYTES_MAX};
use quorumline_api::{Answer, Pulse};

use super::transit::fragment_patience;
use crate::limits::{
    CLEAR_JITTER, CLEAR_TIME, CONNECTION_PATIENCE, CREDIT_OVERHEAD_BYTES, HANG_UP_DOUBLINGS_MAX,
    HIDDEN_QUEUE_MAX, OPEN_BYTES_MAX, OVERDUE, SLACK_MAX, SLACK_MEMORY, SLACK_MIN, TCP_FIRST_WINDOW_BYTES,
    THIN_LINK_BYTES_PER_S,
};

/// Best first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Standing {
    Serving,
    /// The replica says that it can commit, but has let an append become overdue.
    Distrusted,
    /// The replica answers, but says that it cannot commit.
    Stranded,
    Silent,
    #[default]
    Disconnected,
}

/// A message that no heartbeat has counted yet. With no calls it is a probe.
struct Unconfirmed {
    sent_at: Duration,
    calls: u64,
    bytes: usize,
}

#[derive(Default)]
pub struct Health {
    pub standing: Standing,
    /// The latest measurement, unsmoothed: a spike must count at once, and so must its end.
    pub round_trip: Duration,
    /// The least ever measured, which says whether the replica is worth watching.
    pub distance: Duration,
    pub expected_wait: Option<Duration>,
    pub heard_at: Duration,
    pub busy_until: Duration,
    /// It is a follower that would not forward an append, so until this time appends go elsewhere if they can.
    pub read_only_until: Duration,
    pub is_overloaded: bool,
    /// What is left of the credit in its latest heartbeat.
    credit_bytes: Option<usize>,
    /// From its latest heartbeat.
    pub position: u64,
    pub behind_at: Option<u64>,
    /// A follower has yet to see that this connection leads to its own history, so it forwards nothing over it.
    pub is_unchecked: bool,
    /// The newest call that it has answered was sent at this time.
    pub answered_up_to: Duration,
    /// When it may next be sent an overdue call on credit, which is to say even if the hedging budget is spent.
    next_trial: Duration,
    says_serving: bool,
    /// It is a follower that takes appends although it does not serve.
    pub only_forwards: bool,
    /// The round trip that the timers allow for, and when it last grew.
    allowed_round_trip: Duration,
    grown_at: Duration,
    /// It is distrusted until it has answered the attempt with this tag, and for `OVERDUE` after that.
    owed: Option<u64>,
    distrusted_until: Duration,
    slack: Duration,
    unconfirmed: VecDeque<Unconfirmed>,
    messages_confirmed: u64,
    calls_confirmed: u64,
    calls_answered: u64,
    probing: bool,
    /// An append has gone without credit since the latest heartbeat.
    is_overdrawn: bool,
    /// When the pipeline's latest fragment came, and a subscription's.
    fragment_at: Duration,
    feed_fragment_at: Duration,
    /// When the next fragment is due. It is zero once a whole response has followed.
    fragment_due: Duration,
    /// The same, as of the last fragment that came while a heartbeat was late. It bridges the gap to the next large message.
    slow_until: Duration,
    /// When the first and the last were sent of the latest messages in a row that met no queue.
    clear: Option<(Duration, Duration)>,
    /// When it connected, or last ended a silence of `CONNECTION_PATIENCE`.
    calm_since: Duration,
    /// No heartbeat passes a large answer on a thin link. So each hang-up doubles the wait for the next, until a connection stays calm.
    hang_ups: u32,
}

impl Health {
    pub fn connected(&self, now: Duration, round_trip: Duration) -> Self {
        Self {
            standing: Standing::Stranded,
            round_trip,
            distance: round_trip,
            allowed_round_trip: round_trip,
            heard_at: now,
            slack: SLACK_MIN,
            calm_since: now,
            ..self.disconnected()
        }
    }

    pub fn disconnected(&self) -> Self {
        Self { hang_ups: self.hang_ups, ..Self::default() }
    }

    pub fn count_hang_up(&mut self) {
        self.hang_ups = (self.hang_ups + 1).min(HANG_UP_DOUBLINGS_MAX);
    }

    pub fn handle_sent(&mut self, now: Duration, calls: usize, bytes: usize) {
        self.probing |= calls == 0;
        self.unconfirmed.push_back(Unconfirmed { sent_at: now, calls: calls as u64, bytes });
    }

    pub fn handle_heartbeat(&mut self, now: Duration, heartbeat: &Pulse, answers: &[Answer]) {
        if self.heartbeat_due().is_some_and(|due| now >= due + CONNECTION_PATIENCE) {
            self.calm_since = now;
        } else if now >= self.calm_since + CONNECTION_PATIENCE {
            self.hang_ups = 0;
        }
        self.adapt_slack(now);
        while self.messages_confirmed < heartbeat.received
            && let Some(message) = self.unconfirmed.pop_front()
        {
            self.messages_confirmed += 1;
            self.calls_confirmed += message.calls;
            let took = now.saturating_sub(message.sent_at);
            self.round_trip = if message.calls == 0 {
                self.probing = false;
                took
            } else {
                // The heartbeat may have waited for its turn, so this only brackets the round trip.
                self.round_trip.clamp(took.saturating_sub(PIPELINE_HEARTBEAT_INTERVAL + self.slack), took)
            };
            self.adapt_allowed_round_trip(now, message.sent_at);
            let is_clear = self.round_trip <= self.distance + self.distance / 8 + CLEAR_JITTER;
            let first = self.clear.map_or(message.sent_at, |(first, _)| first);
            self.clear = is_clear.then_some((first, message.sent_at));
        }
        if let Some(owed) = self.owed {
            self.distrusted_until = now + OVERDUE;
            self.owed.take_if(|_| answers.iter().any(|answer| answer.tag == owed));
        }
        self.distance = self.distance.min(self.round_trip);
        self.calls_answered += answers.len() as u64;
        (self.heard_at, self.fragment_due) = (now, Duration::ZERO);
        self.expected_wait = (heartbeat.expected_wait_us > 0)
            .then(|| Duration::from_micros(heartbeat.expected_wait_us.into()));
        (self.is_overloaded, self.is_overdrawn) = (heartbeat.overloaded, false);
        self.credit_bytes = heartbeat.credit_bytes.map(|credit| {
            let sent = self.unconfirmed.iter().map(|it| it.bytes + it.calls as usize * CREDIT_OVERHEAD_BYTES);
            (credit as usize).saturating_sub(sent.sum())
        });
        (self.position, self.behind_at) = (heartbeat.position, heartbeat.behind_at);
        (self.says_serving, self.only_forwards) = (heartbeat.serving, heartbeat.only_forwards);
        self.standing = match heartbeat.serving {
            true if now < self.distrusted_until => Standing::Distrusted,
            true => Standing::Serving,
            false => Standing::Stranded,
        };
    }

    pub fn gives_credit(&self) -> bool {
        self.credit_bytes.is_some()
    }

    /// Pays for an append from the replica's credit, or says that none is left. Any credit pays for an append of any size.
    /// If the replica owes us no heartbeat, no new credit would come, so the append goes anyway.
    pub fn try_spend_credit(&mut self, bytes: impl FnOnce() -> usize) -> bool {
        let Some(credit) = self.credit_bytes else { return true };
        self.credit_bytes = Some(credit.saturating_sub(bytes() + CREDIT_OVERHEAD_BYTES));
        credit > 0 || (self.heartbeat_due().is_none() && !std::mem::replace(&mut self.is_overdrawn, true))
    }

    /// When the oldest large message that is not confirmed was sent.
    pub fn upload_sent_at(&self) -> Option<Duration> {
        let upload = self.unconfirmed.iter().find(|message| message.bytes > UNFRAGMENTED_BYTES_MAX);
        upload.map(|message| message.sent_at)
    }

    pub fn handle_fragment(&mut self, now: Duration) {
        let sent_at = self.unconfirmed.front().map_or(now, |message| message.sent_at);
        let since =
            if self.calls_confirmed > self.calls_answered { sent_at.min(self.heard_at) } else { sent_at };
        self.fragment_at = now;
        self.fragment_due = now + fragment_patience(self.allowed_round_trip, now.saturating_sub(since));
        if self.heartbeat_due().is_some_and(|due| due <= now) {
            self.slow_until = self.fragment_due;
        }
    }

    pub fn handle_feed_fragment(&mut self, now: Duration) {
        // Only hanging up bounds what waits to be sent.
        if self.unconfirmed.iter().map(|message| message.bytes).sum::<usize>() <= OPEN_BYTES_MAX {
            self.feed_fragment_at = now;
        }
    }

    /// Until when an attempt that was sent at this time, or its answer, counts as being on its way.
    pub fn in_transit_until(&self, sent_at: Duration) -> Duration {
        match self.standing {
            _ if sent_at >= self.fragment_at => Duration::ZERO,
            Standing::Silent => self.slow_until.max(self.fragment_due),
            _ => self.slow_until,
        }
    }

    /// Whether the path to this replica has shown no queue beside the transfer of what was sent to `holder` at this time.
    pub fn is_clear_of(&self, holder: &Self, sent_at: Duration) -> bool {
        (self.calm_since <= sent_at || self.distance <= holder.distance + HIDDEN_QUEUE_MAX)
            && self.clear.is_some_and(|(first, last)| last >= first.max(sent_at) + CLEAR_TIME)
    }

    /// A message that sat out a cut took seconds, and says nothing about the next one. So, as with Karn's rule for TCP,
    /// a long round trip only doubles the allowance, and only a message sent after that can double it again.
    fn adapt_allowed_round_trip(&mut self, now: Duration, sent_at: Duration) {
        if self.round_trip <= self.allowed_round_trip {
            self.allowed_round_trip = self.round_trip;
        } else if sent_at >= self.grown_at {
            self.allowed_round_trip = self.round_trip.min(self.allowed_round_trip * 2 + SLACK_MIN);
            self.grown_at = now;
        }
    }

    /// Distrusts a replica that has let an append become overdue, by holding the attempt with this tag or by refusing
    /// it as busy.
    pub fn distrust(&mut self, now: Duration, held: Option<u64>) {
        if self.standing == Standing::Serving {
            self.standing = Standing::Distrusted;
            (self.owed, self.distrusted_until) = (held, now + OVERDUE);
        }
    }

    pub fn forgive(&mut self) {
        (self.owed, self.distrusted_until) = (None, Duration::ZERO);
        if self.standing == Standing::Distrusted {
            self.standing = Standing::Serving;
        }
    }

    /// Whether this replica gets an overdue call that was made at `made_at`, even if the hedging budget is spent. It
    /// does if it has answered a later call, which shows that it does better. Otherwise it gets one call in each
    /// `OVERDUE`, as a trial. So a stall of the whole cluster adds almost no attempts.
    pub fn takes_overdue_call(&self, now: Duration, made_at: Duration) -> bool {
        self.answered_up_to > made_at || now >= self.next_trial
    }

    pub fn handle_overdue_call(&mut self, now: Duration) {
        self.next_trial = now + OVERDUE;
    }

    pub fn is_full(&self, now: Duration) -> bool {
        self.is_overloaded || now < self.busy_until
    }

    /// Whether the replica says that it can commit and is not overloaded, and does not seem to be gone.
    pub fn is_sound(&self, now: Duration) -> bool {
        self.says_serving && !self.is_full(now) && !self.is_gone(now)
    }

    /// A heartbeat that is only a little late was jitter, which we allow for from now on.
    fn adapt_slack(&mut self, now: Duration) {
        let late = self.heartbeat_due().map_or(Duration::ZERO, |due| now.saturating_sub(due));
        if late.is_zero() {
            // In whole nanoseconds, so that every port rounds alike.
            let calm = now.saturating_sub(self.heard_at).min(SLACK_MEMORY).as_nanos();
            let forgotten = self.slack.saturating_sub(SLACK_MIN).as_nanos() * calm / SLACK_MEMORY.as_nanos();
            self.slack -= Duration::from_nanos(forgotten as u64);
        } else if late < SLACK_MAX {
            self.slack = (self.slack + late.min(self.slack)).min(SLACK_MAX);
        }
    }

    /// When the replica counts as silent unless we hear from it; `None` if it owes us nothing.
    pub fn heartbeat_due(&self) -> Option<Duration> {
        let for_message = self.unconfirmed.front().map(|message| {
            let transfer = Duration::from_secs_f64(message.bytes as f64 / THIN_LINK_BYTES_PER_S);
            let round_trips = 1 + (1 + message.bytes / TCP_FIRST_WINDOW_BYTES).ilog2();
            message.sent_at + self.allowed_round_trip * round_trips + transfer
        });
        let for_calls = (self.calls_confirmed > self.calls_answered).then_some(self.heard_at);
        let earliest = for_message.into_iter().chain(for_calls).min()?;
        let slack = if self.is_overloaded { SLACK_MAX } else { self.slack };
        Some(earliest + PIPELINE_HEARTBEAT_INTERVAL + slack + self.allowed_round_trip / 8)
    }

    pub fn is_gone(&self, now: Duration) -> bool {
        self.standing == Standing::Silent && self.heartbeat_due().is_some_and(|due| now >= due + SLACK_MAX)
    }

    /// When to replace a silent connection, which TCP's own back-off could keep dead long after an outage.
    pub fn hang_up_due(&self) -> Option<Duration> {
        let patience = CONNECTION_PATIENCE * (1 << self.hang_ups);
        let since = self.heartbeat_due()?.max(self.fragment_at).max(self.feed_fragment_at);
        Some(since + patience.max(self.allowed_round_trip * 8))
    }

    /// One probe at a time is enough: it is answered the moment that the replica is back.
    pub fn may_probe(&self) -> bool {
        self.standing != Standing::Disconnected && !self.probing
    }
}
