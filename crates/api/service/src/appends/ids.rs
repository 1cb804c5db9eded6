//! Request IDs for callers that bring none.

use std::sync::Arc;
use std::time::Instant;

use parking_lot::Mutex;
use quorumline_api::{Code, Error, RequestId};
use quorumline_flow::limits::RETRY_AFTER_MIN;
use quorumline_port::errors;

use crate::appends::limits::{IDENTITY_AGE_MAX, IDENTITY_LAG_MAX};
use crate::position::Position;
use crate::role::{Reply, Role};

pub struct Ids {
    role: Arc<dyn Role>,
    position: Position,
    own: Mutex<Own>,
}

/// What a node knows of the log now.
#[derive(Clone, Copy)]
struct Sight {
    at: Instant,
    position: u64,
    is_serving: bool,
}

/// The node's own client identity.
#[derive(Default)]
struct Own {
    /// What we knew when we made it, and its last ID.
    current: Option<(Sight, RequestId)>,
    /// Where the log stood when the last one was refused as too old, until the next is made.
    refused_at: u64,
}

impl Own {
    fn next_id(&mut self, now: Sight) -> RequestId {
        let born = now.position.max(std::mem::take(&mut self.refused_at));
        // A new identity from the same position would be no younger, and would only fill the table of clients.
        let is_stale = |made: &Sight, id: &RequestId| {
            let is_old =
                now.at.duration_since(made.at) > IDENTITY_AGE_MAX || now.is_serving && !made.is_serving;
            if is_old { born != id.born } else { born.saturating_sub(id.born) > IDENTITY_LAG_MAX }
        };
        match &mut self.current {
            Some((made, id)) if !is_stale(made, id) => {
                id.sequence += 1;
                *id
            }
            current => current.insert((now, RequestId { client: rand::random(), born, sequence: 1 })).1,
        }
    }

    /// The caller never saw the ID, so for it "too old" means only that it should try again.
    fn handle_refusal(&mut self, id: RequestId, error: Error) -> Error {
        if error.code() != Code::IdTooOld {
            return error;
        }
        if self.current.take_if(|(_, current)| current.client == id.client).is_some() {
            self.refused_at = error.as_of;
        }
        errors::busy(RETRY_AFTER_MIN)
    }
}

impl Ids {
    pub fn new(role: Arc<dyn Role>, position: Position) -> Self {
        Self { role, position, own: Mutex::default() }
    }

    fn sight(&self) -> Sight {
        let heartbeat = self.role.heartbeat();
        let position = heartbeat.recent_position(self.position.get());
        Sight { at: Instant::now(), position, is_serving: heartbeat.serving }
    }

    /// The first request ID of a new client identity.
    pub fn new_identity(&self) -> RequestId {
        RequestId { client: rand::random(), born: self.sight().position, sequence: 1 }
    }

    /// One identity serves many calls, so that a loop around curl does not flush the table of clients.
    pub fn next_own_id(&self) -> RequestId {
        let now = self.sight();
        self.own.lock().next_id(now)
    }

    /// What an error of one attempt under our own ID means to its caller.
    pub fn handle_refusal(&self, id: RequestId, error: Error) -> Error {
        self.own.lock().handle_refusal(id, error)
    }

    /// Gives a request that is submitted once an ID, unless it has its caller's.
    pub fn fill_in(self: &Arc<Self>, id: &mut Option<RequestId>, reply: Reply) -> Reply {
        if id.is_some() {
            return reply;
        }
        let (ids, own) = (self.clone(), *id.insert(self.next_own_id()));
        Box::new(move |result| reply(result.map_err(|error| ids.handle_refusal(own, error))))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn serving_at(position: u64) -> Sight {
        Sight { at: Instant::now(), position, is_serving: true }
    }

    #[test]
    fn an_identity_from_before_the_node_knew_the_log_is_not_used_afterwards() {
        for (is_serving, position) in [(false, 5), (true, 60_000)] {
            let mut own = Own::default();
            assert_eq!(own.next_id(Sight { is_serving, ..serving_at(0) }).born, 0);
            assert_eq!(own.next_id(serving_at(position)).born, position);
        }
    }

    #[test]
    fn an_identity_lasts_while_it_is_young_or_the_log_is_quiet() {
        let (mut own, start) = (Own::default(), serving_at(7));
        let later = |position| Sight { at: start.at + 2 * IDENTITY_AGE_MAX, position, ..start };
        let sights = [start, Sight { position: 900, ..start }, later(7), later(8)];
        assert_eq!(sights.map(|now| own.next_id(now).sequence), [1, 2, 3, 1]);
    }

    #[test]
    fn an_identity_that_was_too_old_is_replaced_and_its_caller_told_to_try_again() {
        let mut own = Own::default();
        let (refused, too_old) =
            (own.next_id(serving_at(7)), Error { as_of: 9, ..Error::new(Code::IdTooOld, "") });
        assert_eq!(own.handle_refusal(refused, too_old).code(), Code::Busy);
        let next = own.next_id(serving_at(7));
        assert!(next.client != refused.client && next.born == 9);
    }
}
