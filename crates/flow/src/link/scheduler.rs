//! What goes next on a link, and when.
//!
//! Nothing large waits here. When the link has room, the scheduler *pulls* the next message from the protocol's
//! own state, class by class, so what has become needless meanwhile is never sent. Small control messages are
//! pushed instead: they go at once, ahead of everything, or not at all.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;

use super::estimate::Estimate;
use super::wire::packet_bytes;
use crate::limits::TURN_BYTES;

/// How far ahead of the link we run, so that a late timer does not leave it idle.
const LEAD: Duration = Duration::from_millis(5);
/// Control messages may take this share of the capacity, and run this far ahead of it.
const CONTROL_SHARE: f64 = 0.6;
const CONTROL_LEAD: Duration = Duration::from_millis(50);
/// Each class gets at least this share of what the others send.
const CLASS_SHARE_MIN: f64 = 1.0 / 16.0;
/// However far the urgent classes have exceeded the spare rate, the rest waits no longer than this after them.
const SPARE_DEBT_MAX: Duration = Duration::from_millis(250);

/// A kind of traffic, the most urgent first.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Class {
    /// What the peer has asked for, and a decision may be waiting for.
    Repair,
    /// Our own lane.
    Lane,
    /// Other replicas' lanes.
    Relay,
    /// What is decided already. It gets only the spare rate.
    CatchUp,
}

impl Class {
    pub const ALL: [Class; 4] = [Class::Repair, Class::Lane, Class::Relay, Class::CatchUp];

    /// What metrics call it.
    pub fn name(self) -> &'static str {
        ["repair", "lane", "relay", "catch_up"][self as usize]
    }
}

#[derive(Default)]
pub struct Scheduler {
    /// When all that was sent will have left at the capacity, and at the spare rate.
    busy_until: Duration,
    spare_from: Duration,
    /// The same for the control messages alone, at their share.
    control_until: Duration,
    /// The bytes that each class has had beyond its least share. One with no debt goes first.
    debts: [f64; Class::ALL.len()],
    next_pull: Option<Duration>,
    /// The datagrams of messages that have been sent, and when the wire will be free for the next. A burst as long as
    /// one batch would look like a queue on a thin link. This holds about one batch, and the control messages behind it.
    held: VecDeque<Bytes>,
    wire_until: Duration,
}

impl Scheduler {
    /// Whether control messages are within their share.
    pub fn admits_control(&self, now: Duration) -> bool {
        self.control_until <= now + CONTROL_LEAD
    }

    /// Counts what control messages have cost against their share.
    pub fn handle_control(&mut self, now: Duration, bytes: usize, estimate: &Estimate) {
        let bytes_per_s = CONTROL_SHARE * estimate.capacity_bytes_per_s();
        self.control_until = self.control_until.max(now) + time_for(bytes, bytes_per_s);
    }

    /// Whether the link would take anything more than control messages now.
    pub fn has_room(&self, now: Duration) -> bool {
        self.busy_until <= now + LEAD
    }

    /// Pulls as many messages as the link has room for, up to one turn.
    pub fn pull(
        &mut self,
        now: Duration,
        estimate: &Estimate,
        mut source: impl FnMut(Class) -> Option<Bytes>,
    ) -> Vec<Bytes> {
        let (mut messages, mut bytes) = (Vec::new(), 0);
        let mut is_empty = [false; Class::ALL.len()];
        self.next_pull = loop {
            let busy_until = self.busy_until.max(now) + time_for(bytes, estimate.capacity_bytes_per_s());
            let spare_from = self.spare_from.max(now) + time_for(bytes, estimate.spare_bytes_per_s());
            if busy_until > now + LEAD || bytes >= TURN_BYTES || !self.held.is_empty() {
                break Some(busy_until.max(self.wire_until).saturating_sub(LEAD / 2));
            }
            let is_owed = |class: &Class| self.debts[*class as usize] == 0.0;
            let has_room = |class: &Class| *class != Class::CatchUp || spare_from <= now + LEAD;
            let mut order =
                Class::ALL.into_iter().filter(is_owed).chain(Class::ALL.into_iter().filter(has_room));
            let next = order.find_map(|class| {
                let message = (!is_empty[class as usize]).then(|| source(class)).flatten();
                is_empty[class as usize] = message.is_none();
                Some((class, message?))
            });
            let Some((class, message)) = next else {
                break (!is_empty[Class::CatchUp as usize]).then(|| spare_from.saturating_sub(LEAD / 2));
            };
            self.share_out(class, message.len());
            bytes += message.len();
            messages.push(message);
        };
        messages
    }

    fn share_out(&mut self, class: Class, bytes: usize) {
        self.debts.iter_mut().for_each(|debt| *debt = (*debt - CLASS_SHARE_MIN * bytes as f64).max(0.0));
        self.debts[class as usize] = bytes as f64;
    }

    /// Counts packets that were sent, with their headers and repairs.
    pub fn handle_sent(&mut self, now: Duration, bytes: usize, estimate: &Estimate) {
        let rates = [estimate.capacity_bytes_per_s(), estimate.spare_bytes_per_s()];
        self.pause(now, rates.map(|bytes_per_s| time_for(bytes, bytes_per_s)));
    }

    /// Takes datagrams, and returns those whose time has come, in order.
    pub fn pace(&mut self, now: Duration, datagrams: Vec<Bytes>, estimate: &Estimate) -> Vec<Bytes> {
        self.held.extend(datagrams);
        let mut due = Vec::with_capacity(self.held.len());
        while let Some(datagram) = self.held.pop_front_if(|_| self.wire_until <= now + LEAD) {
            self.wire_until =
                self.wire_until.max(now) + time_for(packet_bytes(&datagram), estimate.capacity_bytes_per_s());
            due.push(datagram);
        }
        due
    }

    pub fn next_release(&self) -> Option<Duration> {
        (!self.held.is_empty()).then(|| self.wire_until.saturating_sub(LEAD / 2))
    }

    /// Puts off everything by the first, and what can wait by the second.
    pub fn pause(&mut self, now: Duration, [all, spare]: [Duration; 2]) {
        self.busy_until = self.busy_until.max(now) + all;
        self.spare_from = (self.spare_from.max(now) + spare).min(now + SPARE_DEBT_MAX);
    }

    /// When there will be room again, if the last pull ended for want of it.
    pub fn next_pull(&self) -> Option<Duration> {
        self.next_pull
    }

    pub fn room_at(&self) -> Duration {
        self.busy_until.saturating_sub(LEAD / 2)
    }

    pub fn busy_for(&self, now: Duration) -> Duration {
        self.busy_until.saturating_sub(now)
    }

    /// How many bytes that can wait the link would take now.
    pub fn spare_bytes(&self, now: Duration, estimate: &Estimate) -> usize {
        let room = (now + 2 * LEAD).saturating_sub(self.spare_from.max(now));
        (room.as_secs_f64() * estimate.spare_bytes_per_s()) as usize
    }
}

fn time_for(bytes: usize, bytes_per_s: f64) -> Duration {
    Duration::from_secs_f64(bytes as f64 / bytes_per_s)
}
