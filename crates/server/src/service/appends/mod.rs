//! An append's way through the service: translate, recall, admit, submit, wait, answer.
//!
//! An error from before the lane means "not written". After that only an outcome ends the wait,
//! unless the replica leaves the cluster, or a catch-up may have skipped it and its ID has since been
//! forgotten: then the outcome is unknown.
//!
//! Admission and the waiting are the replica's own: see `quorumline_replica`.

mod forward;
mod translate;
mod waiters;

use std::time::Instant;

use quorumline_api::{self as api, AppendRequest, AppendResponse, Error};
use quorumline_replica::Reply;
pub use quorumline_replica::{Urgency, Writer};
use quorumline_state::Request;
use tokio::sync::oneshot;

use self::forward::Path;
use self::translate::Question;
pub use self::translate::parts_bytes;
pub use self::waiters::Waiters;
use super::{Caller, Role, Service, errors, quotas};
use crate::engine::Call;
use crate::limits::IDENTITY_AGE_MAX;

/// The identity under which the replica makes IDs for callers that bring none.
#[derive(Default)]
pub struct OwnIdentity(Option<(Instant, api::RequestId)>);

impl Service {
    pub(super) async fn append(
        &self,
        caller: &Caller,
        append: AppendRequest,
    ) -> Result<AppendResponse, Error> {
        let (sender, answer) = oneshot::channel();
        self.start_append(caller, append, Urgency::Fresh, |result| drop(sender.send(result)));
        answer.await.unwrap_or_else(|_| Err(errors::outcome_unknown("shutting down")))
    }

    /// Appends of one caller enter the lane in the order of these calls.
    pub(super) fn start_append(
        &self,
        caller: &Caller,
        append: AppendRequest,
        urgency: Urgency,
        reply: impl FnOnce(Result<AppendResponse, Error>) + Send + 'static,
    ) {
        let engine = match &self.role {
            Role::Replica(engine) => engine,
            Role::Follower(follower) => return self.forward(follower, caller, append, urgency, reply),
        };
        let allowed = self.prepare_append(caller, append).and_then(|(path, request, question)| {
            self.authorize_path(&path, &request.operation)?;
            Ok((path.writer(caller), request, question))
        });
        let (writer, request, question) = match allowed {
            Ok(valid) => valid,
            Err(error) => return reply(Err(error)),
        };
        let (key, command) = request.encode();
        // A copy that is applied between this look and the submission costs only time: ours follows it.
        if let Ok(Some(outcome)) = self.with_machine(|machine| machine.recall(&key)) {
            return reply(question.answer(outcome));
        }
        let in_flight = match quotas::admit_growth(engine, &request.operation, command.len()) {
            Ok(in_flight) => in_flight,
            Err(error) => return reply(Err(error)),
        };
        engine.call(Call::Append { writer, urgency, key, command }, |answer| {
            drop(in_flight);
            reply(match answer {
                Reply::Outcome(outcome) => question.answer(outcome),
                Reply::Busy { retry_after } => Err(errors::busy(retry_after)),
                Reply::Unknown { reason } => Err(errors::outcome_unknown(reason)),
                Reply::Applied => unreachable!("an append that is applied has an outcome"),
            })
        });
    }

    fn prepare_append(
        &self,
        caller: &Caller,
        append: AppendRequest,
    ) -> Result<(Path, Request, Question), Error> {
        self.role.check_open()?;
        let path = Path::of(caller, &append.forwarded_for)?;
        let id = translate::request_id(append.id.unwrap_or_else(|| self.new_request_id()));
        let (request, question) =
            translate::request(path.author.clone(), id, append, self.waiters.position())?;
        Ok((path, request, question))
    }

    /// One identity serves many calls, so that a loop around curl does not flush the table of clients.
    pub(super) fn new_request_id(&self) -> api::RequestId {
        let mut own = self.own_identity.lock();
        own.0.take_if(|(made, _)| made.elapsed() > IDENTITY_AGE_MAX);
        let (_, id) = own.0.get_or_insert_with(|| {
            (
                Instant::now(),
                api::RequestId { client: rand::random(), born: self.waiters.position(), sequence: 0 },
            )
        });
        id.sequence += 1;
        *id
    }
}
