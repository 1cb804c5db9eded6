//! The short way of an append that needs nothing but its place in a replica's lane. Nothing here waits, so the door can take it.
//!
//! Whatever is in doubt is left to [`Appends::start`], which says what is wrong with it.

use quorumline_api::append_request::Operation;
use quorumline_api::{AppendRequest, AppendResponse, Error};
use quorumline_port::Caller;
use quorumline_replica::{Call, Reply as Verdict, Urgency};
use quorumline_state::Outcome;

use super::lane::{Plain, Screening};
use super::{Appends, counting, has_reads};
use crate::role::{Reply, with_machine};

impl Appends {
    /// Checks and encodes an append, unless it needs more than that or the checks would have to wait. The caller submits the call.
    pub fn prepare_plain(
        &self,
        caller: &Caller,
        append: &AppendRequest,
        urgency: Urgency,
    ) -> Option<(Call, Plain)> {
        let has_plain_answer = match &append.operation {
            None | Some(Operation::Grant(_) | Operation::Revoke(_)) => true,
            Some(Operation::Txn(txn)) => !has_reads(txn),
            Some(_) => false,
        };
        let is_plain = has_plain_answer && append.id.is_some() && !counting::is_audited(append);
        let lane = self.lane.as_ref().filter(|_| is_plain && caller.is_key_known_good())?;
        let Screening { writer, append: screened, question, is_recalled, again } =
            lane.try_screen(caller, append.clone(), urgency)?;
        let timer = counting::count_request(caller, append);
        let unrecalled = (!is_recalled).then(|| screened.key.clone());
        let plain = Plain { question, forwarded_for: append.forwarded_for.clone(), timer, unrecalled, again };
        Some((Call::Append { writer, urgency, append: screened }, plain))
    }

    /// The answer, when the store is at `position`. If it needs a closer look, a task gives it to `later`'s reply instead.
    pub fn finish_plain(
        &self,
        caller: &Caller,
        (plain, verdict): (Plain, Verdict),
        position: u64,
        later: impl FnOnce() -> Reply,
    ) -> Option<Result<AppendResponse, Error>> {
        let Plain { question, forwarded_for, timer, unrecalled, again } = plain;
        let later = || counting::count_outcome(caller, timer, &forwarded_for, String::new(), later());
        match (&verdict, unrecalled) {
            (Verdict::Outcome { outcome: Outcome::OverAllowance, .. }, _) if let Some(again) = again => {
                again(question, self.with_key_check(caller, later()));
            }
            (Verdict::Outcome { outcome: Outcome::Denied, .. }, _) => {
                self.with_key_check(caller, later())(question.reply(verdict, position));
            }
            // A retry of an append that was written needs no disk space, and must not be told that nothing was written.
            (Verdict::DiskFull | Verdict::DisksStalled | Verdict::OutOfSpace, Some(request)) => {
                let (role, reply) = (self.role.clone(), later());
                caller.spawn(async move {
                    reply(
                        match with_machine(role.store(), |it| Some((it.recall(&request)?, it.position()))) {
                            Ok(Some((outcome, as_of))) => question.answer(outcome, as_of),
                            Ok(None) => question.reply(verdict, position),
                            Err(error) => Err(error),
                        },
                    )
                });
            }
            _ => {
                let result =
                    question.reply(verdict, position).inspect_err(|error| caller.tally.count_error(error));
                caller.tally.handle_ended(&timer, &forwarded_for, Some(result.as_ref().map(drop)));
                return Some(result);
            }
        }
        None
    }
}
