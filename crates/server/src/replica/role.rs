//! The replica as the service sees it: appends and barriers go into the replica's own lane.

use quorumline_api::{AppendRequest, Error};
use quorumline_replica::{Lag, Pulse, Urgency};
use quorumline_state::Request;
use quorumline_storage::store::Store;

use super::quotas;
use crate::engine::{Call, Handle};
use crate::errors;
use crate::port::Caller;
use crate::service::translate::{self, Question};
use crate::service::{Path, Position, Reply, Role, unless_lagging, with_machine};

pub struct ReplicaRole {
    engine: Handle,
    position: Position,
}

impl ReplicaRole {
    pub fn new(engine: Handle, position: Position) -> Self {
        Self { engine, position }
    }

    /// Fails if the append is invalid, or has come through a follower that may not forward it.
    fn check(&self, caller: &Caller, append: AppendRequest) -> Result<(Path, Request, Question), Error> {
        let path = Path::of(caller, &append.forwarded_for)?;
        let (request, question) = translate::request(path.author.clone(), append)?;
        // Only here are followers judged, and not again when the append is applied. So old rights must not do.
        if path.has_followers() && self.pulse().lag.refuses_to_judge() {
            return Err(errors::unavailable(Lag::REASON));
        }
        let verdict = with_machine(self.store(), |machine| path.authorize(machine, &request.operation))?;
        // A replica that has just started may have an empty store, and have heard no peer yet.
        verdict.map_err(|denial| self.engine.status().obstacle().map_or(denial, errors::unavailable))?;
        let request = Request { forwarder: path.forwarder(), ..request };
        Ok((path, request, question))
    }
}

impl Role for ReplicaRole {
    fn store(&self) -> &Store {
        self.engine.store()
    }

    fn cluster(&self) -> u64 {
        self.engine.cluster()
    }

    fn is_serving(&self) -> bool {
        self.engine.status().is_serving()
    }

    fn pulse(&self) -> Pulse {
        self.engine.pulse()
    }

    fn check_can_submit(&self) -> Result<(), Error> {
        match self.engine.status().consensus.removed {
            true => Err(errors::unavailable("removed from the cluster")),
            false => Ok(()),
        }
    }

    fn append(&self, caller: &Caller, append: AppendRequest, urgency: Urgency, reply: Reply) {
        use quorumline_replica::Reply::{Applied, Busy, Outcome, Unknown};

        let (path, request, question) = match self.check(caller, append) {
            Ok(valid) => valid,
            Err(error) => return reply(Err(error)),
        };
        let (key, command) = request.encode();
        // A retry gets the first attempt's outcome. If that is applied just after this look, we submit a
        // duplicate, which the state machine drops.
        let recalled =
            with_machine(self.store(), |machine| Some((machine.recall(&key)?, machine.position())));
        if let Ok(Some((outcome, as_of))) = recalled {
            return reply(question.answer(outcome, as_of));
        }
        let in_flight = match quotas::admit_growth(&self.engine, &request.operation, command.len()) {
            Ok(in_flight) => in_flight,
            Err(error) => return reply(Err(unless_lagging(self, error))),
        };
        let position = self.position.clone();
        self.engine.call(
            Call::Append { writer: path.writer(caller), urgency, key, command },
            move |answer| {
                drop(in_flight);
                reply(match answer {
                    Outcome { outcome, as_of } => question.answer(outcome, as_of.max(position.get())),
                    Busy { retry_after } => Err(errors::busy(retry_after)),
                    Unknown { reason } => Err(errors::outcome_unknown(reason)),
                    Applied => unreachable!("an append that is applied has an outcome"),
                })
            },
        );
    }

    fn barrier(&self, passed: Box<dyn FnOnce() + Send>) {
        self.engine.call(Call::Barrier, |reply| {
            if reply == quorumline_replica::Reply::Applied {
                passed();
            }
        });
    }
}
