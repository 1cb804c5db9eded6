//! The batches that we supply over one link. Each is *unsent* while it waits for the link, then *in flight* until the link
//! says that it has arrived or was given up. The link resends lost packets, so a batch in flight is never sent again.

use std::collections::VecDeque;
use std::time::Duration;

use quorumline_agreement::Incarnation;
use quorumline_flow::Class;

use super::queue::{BATCHES_MAX, BatchRef, Queue, Queued};

/// How far into a queue or a lane a search goes, which bounds what a tick costs.
pub(super) const SEARCHED_MAX: usize = 128;

#[derive(Debug, Default)]
pub(super) struct Outbox {
    /// The unsent batches of which we are the only supplier, and those that the peer expects from their owner too.
    pub sole: Queue,
    pub hedged: Queue,
    /// In the order in which they were sent. The first `needless` of them are not worth resending.
    flights: VecDeque<Flight>,
    needless: usize,
}

#[derive(Debug)]
struct Flight {
    batch_ref: BatchRef,
    queued_at: Duration,
    sent_at: Duration,
    is_requested: bool,
}

impl Outbox {
    /// The next unsent batch of this class.
    pub fn poll(&mut self, now: Duration, class: Class) -> Option<BatchRef> {
        let Queued { batch_ref, since, .. } = match class {
            Class::Lane => self.sole.pop(),
            Class::Relay => self.hedged.pop(),
            _ => None,
        }?;
        self.add_flight(Flight {
            batch_ref: batch_ref.clone(),
            queued_at: since,
            sent_at: now,
            is_requested: false,
        });
        Some(batch_ref)
    }

    /// The link has taken a batch that the peer asked for.
    pub fn handle_answered(&mut self, now: Duration, batch_ref: BatchRef) {
        self.add_flight(Flight { batch_ref, queued_at: now, sent_at: now, is_requested: true });
    }

    /// Forgets what the link has settled, which is all that it took before `in_flight_from`, and gives up on the oldest
    /// batches for as long as they are needless. That is judged by a batch and the time at which it was queued.
    pub fn tick(&mut self, in_flight_from: Duration, is_needless: impl Fn(&BatchRef, Duration) -> bool) {
        while self.flights.front().is_some_and(|flight| flight.sent_at < in_flight_from) {
            self.forget_flight();
        }
        while self.flights.get(self.needless).is_some_and(|it| is_needless(&it.batch_ref, it.queued_at)) {
            self.needless += 1;
        }
        for queue in [&mut self.sole, &mut self.hedged] {
            queue.drop_while(|queued| is_needless(&queued.batch_ref, queued.since));
        }
    }

    /// When the link took the oldest batch that it must resend if it is lost.
    pub fn needed_from(&self) -> Option<Duration> {
        self.flights.get(self.needless).map(|flight| flight.sent_at)
    }

    pub fn first_unsent(&self) -> impl Iterator<Item = &BatchRef> {
        self.sole.iter().take(SEARCHED_MAX)
    }

    /// The oldest batches that we will deliver without being asked.
    pub fn first_owed(&self) -> impl Iterator<Item = &BatchRef> {
        let flights = self.flights.iter().filter(|flight| !flight.is_requested).take(SEARCHED_MAX);
        flights.map(|flight| &flight.batch_ref).chain(self.first_unsent())
    }

    /// The batches of this lane that are already queued or in flight, in order. A request for them would only cause
    /// duplicates.
    pub fn under_way(&self, incarnation: Incarnation) -> Vec<u64> {
        let batch_refs =
            self.flights.range(self.needless..).map(|flight| &flight.batch_ref).chain(self.sole.iter());
        let mut indexes: Vec<_> =
            batch_refs.filter(|it| it.incarnation == incarnation).map(|it| it.index).collect();
        indexes.sort();
        indexes
    }

    fn add_flight(&mut self, flight: Flight) {
        if self.flights.len() == BATCHES_MAX {
            self.forget_flight();
        }
        self.flights.push_back(flight);
    }

    fn forget_flight(&mut self) {
        self.flights.pop_front();
        self.needless = self.needless.saturating_sub(1);
    }
}
