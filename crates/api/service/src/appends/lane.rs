//! What a replica offers beyond its [role](crate::Role): a way into its lane that never waits.

use quorumline_api::AppendRequest;
use quorumline_driver::Token;
use quorumline_port::Caller;
use quorumline_port::door::Pace;
use quorumline_port::traffic::Timer;
use quorumline_replica::{Append, Call, Urgency, Writer};
use quorumline_state::RequestKey;

use super::translate::Question;
use crate::role::Reply;

/// An append that may enter the lane.
pub struct Screening {
    pub writer: Writer,
    pub append: Append,
    pub question: Question,
    /// Whether the store has said that no earlier attempt has an outcome.
    pub is_recalled: bool,
    /// For a transaction.
    pub again: Option<Again>,
}

/// Submits a transaction again with a higher allowance, in a task.
pub type Again = Box<dyn FnOnce(Question, Reply) + Send>;

/// A replica's own lane, for callers that must not wait.
pub trait Lane: Pace {
    /// `None` unless the append is valid and allowed, and that can be told at once.
    fn try_screen(&self, caller: &Caller, append: AppendRequest, urgency: Urgency) -> Option<Screening>;

    /// Hands over many calls at once. This thread may take the replica's turn, so it must hold no lock.
    fn submit(&self, calls: Vec<(Call, Token)>);
}

/// What a plain append's answer needs.
pub struct Plain {
    pub(super) question: Question,
    pub(super) forwarded_for: String,
    pub(super) timer: Timer,
    /// The request, if the store was too busy to say whether an earlier attempt has an outcome.
    pub(super) unrecalled: Option<RequestKey>,
    pub(super) again: Option<Again>,
}
