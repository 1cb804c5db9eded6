//! A rollback's way through a replica: guard the keys, plan the changes, and submit them. A follower only passes it on.
//!
//! The log knows a rollback by what the caller asked for, so a retry gets its outcome even where no plan can be made any more.
//!
//! Cluster version 2 has neither guards nor rollbacks. There the plan is submitted as a plain transaction, and a retry is
//! recognised only by making the same one again. An overtaken rollback is a transaction that fails.

mod plan;

use std::sync::Arc;

use quorumline_api::append_request::Operation;
use quorumline_api::{AppendRequest, AppendResponse, Code, Error, RollBack, Txn};
use quorumline_port::{Caller, errors};
use quorumline_replica::Urgency;
use quorumline_state::{ClusterVersion, Machine, Outcome, Stage};
use tokio::sync::oneshot;

use self::plan::Planner;
use super::ids::Ids;
use super::translate::{self, overtaken};
use super::{Appends, Path};
use crate::appends::limits::ROLLBACK_PLANS_MAX;
use crate::reads::Reads;
use crate::role::{Reply, with_machine, with_summary};

const UNRECOGNISED: &str = "this request ID has an outcome, but the values that would tell whether it is this rollback's are \
    gone: not written now, but an earlier attempt may have been";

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
        let attempt = Attempt { reads, ids, caller: caller.clone(), path, author, append, urgency };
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
            Ok::<_, Error>((machine.recall(&request.encode().0), machine.position()))
        };
        Ok(match with_machine(self.reads.role.store(), look)?? {
            (None, _) => denial.map(Err),
            (Some(Outcome::IdReused), as_of) => Some(self.recall_as_txn(as_of).await),
            (Some(outcome), as_of) => Some(question.answer(outcome, as_of)),
        })
    }

    /// The ID has the outcome of another operation, which may be one of the transactions that stand for this rollback.
    async fn recall_as_txn(&self, as_of: u64) -> Answer {
        let reused = match self.submit_as_txn(&plan::failing(self.wish())).await {
            Err(error) if error.code() == Code::IdReused => error,
            answer => return answer,
        };
        match self.recall_as_planned(self.planner(), reused, as_of).await {
            Err(reused) if reused.code() == Code::IdReused => {
                self.recall_as_planned(Planner { splits_requests: true, ..self.planner() }, reused, as_of)
                    .await
            }
            answer => answer,
        }
    }

    async fn recall_as_planned(&self, planner: Planner<'_>, reused: Error, as_of: u64) -> Answer {
        match planner.plan(self.wish()).await {
            Ok(plan) => self.submit_as_txn(&plan.txn).await,
            Err(error) if error.code() == Code::Trimmed || plan::is_purged(&error) => {
                // A follower would repeat a call whose outcome is unknown for ever.
                let code = if self.path.has_followers() { Code::IdTooOld } else { Code::OutcomeUnknown };
                Err(Error { as_of, ..Error::new(code, UNRECOGNISED) })
            }
            Err(error) if matches!(error.code(), Code::Busy | Code::Unavailable | Code::Denied) => Err(error),
            Err(_) => Err(reused),
        }
    }

    fn planner(&self) -> Planner<'_> {
        Planner { reads: &self.reads, caller: &self.author, splits_requests: false }
    }

    /// The outer error is a refusal from before anything was submitted under the request's ID.
    async fn plan_and_submit(&self) -> Result<Answer, Error> {
        let (role, planner) = (&self.reads.role, self.planner());
        let has_guards = with_summary(role.store(), |it| it.versions.cluster)? >= ClusterVersion::V3;
        if has_guards {
            self.guard().await?;
        }
        let seen = planner.seen(self.wish()).await?;
        let unwritten_until = role.store().head().position;
        let plan = match planner.is_written_since(self.wish(), seen).await? {
            true => None,
            false => Some(planner.plan_as_of(self.wish(), seen).await?),
        };
        let (stage, _held) = match plan {
            None if !has_guards => return Ok(self.submit_as_txn(&plan::failing(self.wish())).await),
            Some(plan) if !has_guards => return Ok(self.submit_as_txn(&plan.txn).await),
            None => ((Stage::Overtaken, Vec::new()), None),
            Some(plan) => ((Stage::Planned { unwritten_until }, plan.changes()?), Some(plan)),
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

    async fn submit_as_txn(&self, txn: &Txn) -> Answer {
        let operation = Some(Operation::Txn(Box::new(txn.clone())));
        let append = AppendRequest { operation, ..self.append.clone() };
        let mut response =
            answer(|reply| self.reads.role.append(&self.caller, append, self.urgency, reply)).await?;
        let txn = response.txn.take().filter(|txn| txn.succeeded).ok_or_else(|| overtaken(response.as_of))?;
        let position = txn.results.first().map_or(0, |first| first.position + 1);
        Ok(AppendResponse { position, changed_keys: txn.results.len() as u64, ..response })
    }
}

async fn answer(submit: impl FnOnce(Reply)) -> Answer {
    let (sender, answer) = oneshot::channel();
    submit(Box::new(|result| drop(sender.send(result))));
    answer.await.unwrap_or_else(|_| Err(errors::outcome_unknown("shutting down")))
}
