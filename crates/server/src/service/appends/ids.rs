//! Request IDs for callers that bring none.

use std::sync::Arc;
use std::time::Instant;

use parking_lot::Mutex;
use quorumline_api::RequestId;

use crate::limits::IDENTITY_AGE_MAX;
use crate::service::position::Position;
use crate::service::role::Role;

pub struct Ids {
    role: Arc<dyn Role>,
    position: Position,
    /// When we made our current client identity, and its last ID.
    own_identity: Mutex<Option<(Instant, RequestId)>>,
}

impl Ids {
    pub fn new(role: Arc<dyn Role>, position: Position) -> Self {
        Self { role, position, own_identity: Mutex::default() }
    }

    /// The first request ID of a new client identity.
    pub fn new_identity(&self) -> RequestId {
        let born = self.role.heartbeat().recent_position(self.position.get());
        RequestId { client: rand::random(), born, sequence: 1 }
    }

    /// One identity serves many calls, so that a loop around curl does not flush the table of clients.
    pub fn next_own_id(&self) -> RequestId {
        let mut own = self.own_identity.lock();
        match &mut *own {
            Some((made, id)) if made.elapsed() <= IDENTITY_AGE_MAX => {
                id.sequence += 1;
                *id
            }
            _ => own.insert((Instant::now(), self.new_identity())).1,
        }
    }
}
