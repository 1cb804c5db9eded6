//! A rollback's way through a replica: guard the keys, plan the changes, and submit them. A follower only passes it on.
//!
//! The log knows a rollback by what the caller asked for, so a retry gets its outcome even where no plan can be made any more.

mod plan;

use std::sync::Arc;

use quorumline_api::append_request::Operation;
use quorumline_api::{AppendRequest, AppendResponse, Code, Error, RollBack};
use quorumline_port::{Caller, errors};
use quorumline_replica::Urgency;
use quorumline_state::{ClusterVersion, Machine, Outcome, Stage};
use tokio::sync::oneshot;

use self::plan::Planner;
use super::ids::Ids;
use super::translate;
use super::{Appends, Path};
use crate::appends::limits::ROLLBACK_PLANS_MAX;
use crate::detach::detached;
use crate::reads::Reads;
use crate::role::{Reply, with_machine};

const UNRECOGNISED: &str = "this request ID has the outcome of a transaction from before the upgrade, which may have been \
    this rollback: nothing was written now, so read the keys";

type Answer = Result<AppendResponse, Error>;

struct Attempt {
    reads: Arc<Reads>,
    ids: Arc<Ids>,
    caller: Caller,
    path: Path,
    /// The caller, with the rights of the service whose rollback it is.
    author: Caller,
    append: AppendRequest,
    urgency: Urgency,
}

impl Appends {
    pub(super) fn roll_back(
        &self,
        caller: &Caller,
        mut append: AppendRequest,
        urgency: Urgency,
        reply: Reply,
    ) {
        let reply = self.ids.fill_in(&mut append.id, reply);
        let place = self.reads.take_place(caller, false, prost::Message::encoded_len(&append));
        let (path, place) = match (Path::of(caller, &append.forwarded_for), place) {
            (Ok(path), Ok(place)) => (path, place),
            (Err(error), _) | (_, Err(error)) => return reply(Err(error)),
        };
        let held = (place, caller.charge(translate::parts_bytes(&append)));
        let author = Caller { service: path.author.clone(), ..caller.clone() };
        let (reads, ids) = (self.reads.clone(), self.ids.clone());
        let attempt =
            Attempt { reads, ids, caller: caller.clone(), path, author, append: detached(append), urgency };
        let task = caller.spawn(async move { attempt.run().await });
        // That task ends with the connection, and the audit log must hear of the rollback even then.
        tokio::spawn(async move {
            reply(
                task.await
                    .ok()
                    .flatten()
                    .unwrap_or_else(|| Err(errors::outcome_unknown("left by its caller"))),
            );
            drop(held);
        });
    }
}

impl Attempt {
    async fn run(&self) -> Answer {
        let mut plans = 0;
        loop {
            if let Some(answer) = self.recall().await? {
                return answer;
            }
            plans += 1;
            match self.plan_and_submit().await {
                Ok(Err(lost)) if lost.code() == Code::Busy && plans < ROLLBACK_PLANS_MAX => {}
                Ok(Err(reused)) if reused.code() == Code::IdReused && plans < ROLLBACK_PLANS_MAX => {}
                Ok(answer) => return answer,
                // Another attempt may have been applied meanwhile.
                Err(refusal) => return self.recall().await?.unwrap_or(Err(refusal)),
            }
        }
    }

    fn wish(&self) -> &RollBack {
        let Some(Operation::RollBack(wish)) = &self.append.operation else {
            unreachable!("it is a rollback")
        };
        wish
    }

    /// Passes a barrier, checks the request and its followers, and returns an earlier attempt's outcome if there is one.
    async fn recall(&self) -> Result<Option<Answer>, Error> {
        let (request, question) = translate::request(self.path.author.clone(), self.append.clone())?;
        let denial = match self.reads.prepare_all(&self.caller, &[""; 0], None).await {
            Err(error) if error.code() != Code::Denied => return Err(error),
            passed => self.caller.check_key().map(|()| passed.err())?,
        };
        let look = |machine: &Machine| {
            self.path.authorize(machine, &request.operation)?;
            let key = request.encode().0;
            Ok::<_, Error>((machine.recall(&key), machine.may_be_old_rollback(&key), machine.position()))
        };
        Ok(match with_machine(self.reads.role.store(), look)?? {
            (None, ..) => denial.map(Err),
            (Some(Outcome::IdReused), true, as_of) => {
                // A follower would repeat a call whose outcome is unknown for ever.
                let code = if self.path.has_followers() { Code::IdTooOld } else { Code::OutcomeUnknown };
                Some(Err(Error { as_of, ..Error::new(code, UNRECOGNISED) }))
            }
            (Some(outcome), _, as_of) => Some(question.answer(outcome, as_of)),
        })
    }

    /// The outer error is a refusal from before anything was submitted under the request's ID.
    async fn plan_and_submit(&self) -> Result<Answer, Error> {
        let (role, planner) = (&self.reads.role, Planner { reads: &self.reads, caller: &self.author });
        self.guard().await?;
        let seen = planner.seen(self.wish()).await?;
        let unwritten_until = role.store().head().position;
        let (stage, _held) = match planner.is_written_since(self.wish(), seen).await? {
            true => ((Stage::Overtaken, Vec::new()), None),
            false => {
                let (mut changes, held) = planner.plan(self.wish(), seen).await?;
                if role.store().versions().cluster < ClusterVersion::V5 {
                    planner.require_chunks(self.wish(), seen, &mut changes).await?;
                }
                ((Stage::Planned { unwritten_until }, changes), Some(held))
            }
        };
        Ok(answer(|reply| role.roll_back(&self.caller, self.append.clone(), stage, self.urgency, reply))
            .await)
    }

    async fn guard(&self) -> Result<(), Error> {
        let mut append = AppendRequest { id: None, after: 0, holding: 0, ..self.append.clone() };
        let submit = |reply| {
            let reply = self.ids.fill_in(&mut append.id, reply);
            self.reads.role.roll_back(&self.caller, append, (Stage::Guard, Vec::new()), self.urgency, reply)
        };
        answer(submit).await.map(drop).map_err(|error| match error.code() {
            Code::OutcomeUnknown => errors::unavailable("unable to begin the rollback"),
            _ => error,
        })
    }
}

async fn answer(submit: impl FnOnce(Reply)) -> Answer {
    let (sender, answer) = oneshot::channel();
    submit(Box::new(|result| drop(sender.send(result))));
    answer.await.unwrap_or_else(|_| Err(errors::outcome_unknown("shutting down")))
}
