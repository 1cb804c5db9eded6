//! Which errors end a call, and what the others mean for its next attempt.

use std::time::Duration;

use quorumline_api::{self as api, Code, call::Request};

use super::{CallId, Failure, Router, call::call_of};
use crate::limits::{BACKOFF_MAX, DETOUR, OVERDUE, PROBE_EAGER};

impl Router {
    pub(super) fn handle_error(&mut self, now: Duration, replica: usize, tag: u64, mut error: api::Error) {
        // No one replica may make a call, or the whole backlog, rest for longer than this.
        error.retry_after_ms = error.retry_after_ms.min(OVERDUE.as_millis() as u32);
        let id = call_of(tag);
        let Some(call) = self.calls.get_mut(&id) else { return };
        let Some(index) = call.attempts.iter().position(|attempt| attempt.tag == tag) else { return };
        let attempt = call.attempts.remove(index);
        let passing = match error.code() {
            Code::OutcomeUnknown | Code::Busy | Code::Unavailable => true,
            code if code == Code::Trimmed || error.not_kept => {
                if error.not_kept && matches!(call.order.request, Request::Append(_)) {
                    self.replicas[replica].read_only_until = now + DETOUR;
                }
                let is_final;
                (error, is_final) = call.handle_lacking(now, replica, &self.replicas, error);
                // A replica that rests may have a longer log.
                self.rest.wake_all(now);
                !is_final || now < self.rest.waking_until
            }
            Code::OutOfOrder => attempt.early,
            _ => false,
        };
        // An ID that aged while it was being refused has not been used, unless an open attempt says so.
        if error.code() == Code::IdTooOld && call.last_heard_busy() && !call.in_doubt {
            call.not_before = now + BACKOFF_MAX;
            if call.attempts.is_empty() {
                self.end(id, None, true);
            }
            return;
        }
        if !passing {
            return self.fail(id, Some(error));
        }
        if error.code() == Code::Busy {
            self.replicas[replica].busy_until = now + Duration::from_millis(error.retry_after_ms.into());
            if call.is_unordered() {
                self.backlog.handle_busy(id);
            }
            if call.refusal.is_none() {
                self.backlog.close(self.replicas[replica].busy_until);
            }
        }
        call.handle_refusal(now, replica, self.replicas.bounded(self.replicas.cost(replica)), error);
        self.pending.push(id);

        // What followed it to that replica will be refused as out of order, and must follow it again.
        let mut successor = call.followed_by;
        while let Some(call) = successor.and_then(|id| self.calls.get_mut(&id)) {
            call.abandon(replica);
            successor = call.followed_by;
            self.review_at = now;
        }
    }

    /// Ends a call that nobody waits for.
    pub fn handle_give_up(&mut self, id: CallId) {
        self.calls.extend(self.backlog.remove(id).map(|call| (id, call)));
        self.fail(id, None);
    }

    /// Treats an attempt for which the replica gives no credit as one that it has refused, and saves it that work.
    /// Returns when to look at the call again.
    pub(super) fn refuse_unsent(&mut self, now: Duration, replica: usize, tag: u64) -> Duration {
        let mut error = api::Error::new(Code::Busy, "the replica is overloaded");
        error.retry_after_ms = PROBE_EAGER.as_millis() as u32;
        self.handle_error(now, replica, tag, error);
        self.pending.pop().map_or(Duration::MAX, |id| self.advance(now, id))
    }

    /// Ends a call with an error, or with none because its time ran out.
    pub(super) fn fail(&mut self, id: CallId, error: Option<api::Error>) {
        let is_answered = error.is_some();
        self.end(id, error, is_answered);
    }

    /// A final refusal is an answer too: it shows the backlog that the replica has room.
    fn end(&mut self, id: CallId, error: Option<api::Error>, is_answered: bool) {
        let breaks_stream = error.as_ref().is_some_and(|error| error.code() == Code::OutOfOrder);
        let mut next = Some(id);
        while let Some((id, call)) = next.and_then(|id| self.calls.remove_entry(&id)) {
            let may_have_happened = call.may_have_happened();
            let failure = match error.clone() {
                Some(error) => Failure::Refused { error, may_have_happened },
                None => Failure::GaveUp { last_refusal: call.refusal, may_have_happened },
            };
            self.backlog.handle_finished(id, is_answered);
            self.outbox.finish(id, Err(failure));
            next = call.followed_by.filter(|_| breaks_stream);
        }
    }
}
