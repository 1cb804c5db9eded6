//! An append's way through the service: give it a request ID, hand it to the role, and wait for the answer.
//!
//! An error from before the append is submitted means "not written". After that only an outcome ends the wait,
//! unless the replica leaves the cluster, or a catch-up may have skipped the append and its ID has since been
//! forgotten: then the outcome is unknown.
//!
//! Both roles check an append with [`Path`] and [`translate`]. Admission control is in `quorumline_replica`.

pub mod denial;
mod path;
pub mod translate;

use std::sync::Arc;
use std::time::Instant;

use parking_lot::Mutex;
use quorumline_api::{AppendRequest, AppendResponse, Error, RequestId};
use quorumline_replica::Urgency;
use tokio::sync::oneshot;

pub use self::path::Path;
use super::position::Position;
use super::role::{Reply, Role};
use crate::errors;
use crate::limits::IDENTITY_AGE_MAX;
use crate::port::Caller;

pub struct Appends {
    role: Arc<dyn Role>,
    position: Position,
    /// For callers that bring no request ID: when we made our current client identity, and its last ID.
    own_identity: Mutex<Option<(Instant, RequestId)>>,
}

impl Appends {
    pub fn new(role: Arc<dyn Role>, position: Position) -> Self {
        Self { role, position, own_identity: Mutex::default() }
    }

    pub async fn append(&self, caller: &Caller, append: AppendRequest) -> Result<AppendResponse, Error> {
        let (sender, answer) = oneshot::channel();
        self.start(caller, append, Urgency::Fresh, Box::new(|result| drop(sender.send(result))));
        answer.await.unwrap_or_else(|_| Err(errors::outcome_unknown("shutting down")))
    }

    /// Appends of one caller are submitted in the order of these calls.
    pub fn start(&self, caller: &Caller, mut append: AppendRequest, urgency: Urgency, reply: Reply) {
        if let Err(error) = self.role.check_can_submit() {
            return reply(Err(error));
        }
        append.id.get_or_insert_with(|| self.next_own_id());
        self.role.append(caller, append, urgency, reply);
    }

    /// The first request ID of a new client identity.
    pub fn new_identity(&self) -> RequestId {
        let born = self.role.pulse().recent_position(self.position.get());
        RequestId { client: rand::random(), born, sequence: 1 }
    }

    /// One identity serves many calls, so that a loop around curl does not flush the table of clients.
    fn next_own_id(&self) -> RequestId {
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
