//! What goes next on a link, and when.
//!
//! Nothing large waits here. When the link has room, the scheduler *pulls* the next message from the protocol's
//! own state, class by class, so what has become needless meanwhile is never sent. Small control messages are
//! pushed instead: they go at once, ahead of everything, or not at all.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;

use super::outgoing::Outgoing;
use crate::limits::TURN_BYTES;
use crate::rate::{Budget, IDLE_BYTES_PER_S, LEAD, Tier, time_for};

/// Control messages may take this share of the capacity, and run this far ahead of it.
const CONTROL_SHARE: f64 = 0.6;
const CONTROL_LEAD: Duration = Duration::from_millis(50);
/// Their share of a link of 1 Mbit/s or less, which statuses and outcomes alone could fill.
const CONTROL_SHARE_VERY_THIN: f64 = 0.25;
/// Each class gets at least this share of what the others send.
const CLASS_SHARE_MIN: f64 = 1.0 / 16.0;
/// A backlog is owed a turn in each such time, and gets up to so many at once. Otherwise a process that often waits for a processor
/// would read all that has come, and send only a part of its own lane.
const TURN_TIME: Duration = Duration::from_millis(1);
const TURNS_MAX: f64 = 8.0;

/// A kind of traffic, the most urgent first.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Class {
    /// Other members' control messages, which we carry because they have no link of their own.
    Forwarded,
    /// What the peer has asked for, and a decision may be waiting for.
    Repair,
    /// Our own lane.
    Lane,
    /// Other replicas' lanes.
    Relay,
    /// What is decided already. It gets only the spare rate.
    CatchUp,
    /// Copies of a store's state and of its old log. They too get only the spare rate.
    Bulk,
}

impl Class {
    pub const ALL: [Class; 6] =
        [Class::Forwarded, Class::Repair, Class::Lane, Class::Relay, Class::CatchUp, Class::Bulk];

    fn tier(self) -> Tier {
        [Tier::Needed, Tier::Extra, Tier::Needed, Tier::Extra, Tier::Spare, Tier::Spare][self as usize]
    }

    /// What metrics call it.
    pub fn name(self) -> &'static str {
        ["forwarded", "repair", "lane", "relay", "catch_up", "bulk"][self as usize]
    }
}

#[derive(Default)]
pub struct Scheduler {
    /// When the control messages will have left at their share of the capacity.
    control_until: Duration,
    /// The bytes that each class has sent beyond its minimum share. A class with no debt goes first.
    debts: [f64; Class::ALL.len()],
    /// The highest tier that may have had more to send than the last pull had room for.
    lack: Option<Tier>,
    pulled_at: Duration,
    /// The datagrams of messages that have been sent, and when the wire will be free for the next. A burst as long as
    /// one batch would look like a queue on a thin link. This holds about one batch, and the control messages behind it.
    held: VecDeque<Outgoing>,
    wire_until: Duration,
}

impl Scheduler {
    /// Whether control messages are within their share.
    pub fn admits_control(&self, now: Duration) -> bool {
        self.control_until <= now + CONTROL_LEAD
    }

    /// Counts what control messages have cost against their share of this capacity.
    pub fn handle_control(&mut self, now: Duration, bytes: usize, bytes_per_s: f64) {
        let share = if bytes_per_s > IDLE_BYTES_PER_S { CONTROL_SHARE } else { CONTROL_SHARE_VERY_THIN };
        self.control_until = self.control_until.max(now) + time_for(bytes, share * bytes_per_s);
    }

    /// Pulls as many messages as the budget allows, up to one turn. A backlog gets the turns that it has missed too.
    pub fn pull(
        &mut self,
        now: Duration,
        mut budget: Budget,
        mut source: impl FnMut(Class) -> Option<Bytes>,
    ) -> Vec<Bytes> {
        let (mut messages, mut is_empty) = (Vec::new(), [false; Class::ALL.len()]);
        let elapsed = now.saturating_sub(std::mem::replace(&mut self.pulled_at, now));
        let turns =
            if self.lack.is_some() { elapsed.div_duration_f64(TURN_TIME).clamp(1.0, TURNS_MAX) } else { 1.0 };
        budget = budget.at_most(if self.held.is_empty() { (turns * TURN_BYTES as f64) as usize } else { 0 });
        self.lack = loop {
            if budget.of(Tier::Needed) == 0 {
                break Some(Tier::Needed);
            }
            let is_owed = |class: &Class| self.debts[*class as usize] == 0.0;
            let has_room = |class: &Class| budget.of(class.tier()) > 0;
            let mut order =
                Class::ALL.into_iter().filter(is_owed).chain(Class::ALL.into_iter().filter(has_room));
            let next = order.find_map(|class| {
                let message = (!is_empty[class as usize]).then(|| source(class)).flatten();
                is_empty[class as usize] = message.is_none();
                Some((class, message?))
            });
            let Some((class, message)) = next else {
                break Class::ALL.into_iter().find(|class| !is_empty[*class as usize]).map(Class::tier);
            };
            self.share_out(class, message.len());
            budget.spend(message.len());
            messages.push(message);
        };
        messages
    }

    fn share_out(&mut self, class: Class, bytes: usize) {
        self.debts.iter_mut().for_each(|debt| *debt = (*debt - CLASS_SHARE_MIN * bytes as f64).max(0.0));
        self.debts[class as usize] = bytes as f64;
    }

    pub fn lack(&self) -> Option<Tier> {
        self.lack
    }

    /// Takes datagrams, and returns those whose time has come at this rate, in order.
    pub fn pace(&mut self, now: Duration, mut datagrams: Vec<Outgoing>, bytes_per_s: f64) -> Vec<Outgoing> {
        if !self.held.is_empty() {
            self.held.extend(datagrams);
            datagrams = std::mem::take(&mut self.held).into();
        }
        let mut count = 0;
        while let Some(datagram) = datagrams.get(count).filter(|_| self.wire_until <= now + LEAD) {
            self.wire_until = self.wire_until.max(now) + time_for(datagram.packet_bytes(), bytes_per_s);
            count += 1;
        }
        self.held.extend(datagrams.drain(count..));
        datagrams
    }

    pub fn forget_held(&mut self) {
        self.held.clear();
    }

    pub fn next_release(&self) -> Option<Duration> {
        (!self.held.is_empty()).then(|| self.wire_until.saturating_sub(LEAD / 2))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_backlog_gets_the_turns_that_a_late_process_has_missed_and_an_idle_link_saves_none_up() {
        let mut scheduler = Scheduler::default();
        let mut turns = |at_ms, has_backlog: bool| {
            let source = |class| (has_backlog && class == Class::Lane).then(|| vec![0; TURN_BYTES].into());
            scheduler.pull(Duration::from_millis(at_ms), Budget::UNLIMITED, source).len()
        };
        assert_eq!([10, 10, 11, 15, 100].map(|at_ms| turns(at_ms, true)), [1, 1, 1, 4, 8]);
        assert_eq!([turns(101, false), turns(200, true)], [0, 1]);
    }
}
