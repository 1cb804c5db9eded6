//! What pipelines have in common, and what one pipeline's stream shares with its tasks.

use std::sync::Arc;
use std::time::Instant;

use futures::task::AtomicWaker;
use parking_lot::Mutex;
use prost::Message;
use quorumline_api::answer::Response;
use quorumline_api::{Answer, Error, Mark};
use quorumline_door::{Author, Session};
use quorumline_driver::Replies;
use quorumline_flow::ByTicket;
use quorumline_flow::limits::RETRY_AFTER_MIN;
use quorumline_port::{Caller, Charge, errors};
use tokio_util::sync::CancellationToken;

use crate::appends::{Appends, Plain};
use crate::barrier::Barriers;
use crate::limits::{PART_OVERHEAD_BYTES, PIPELINE_SMALL_ANSWER_BYTES};
use crate::position::Position;
use crate::reads::Reads;
use crate::role::Role;

/// What all pipelines have in common.
pub struct Pipelines {
    pub(super) role: Arc<dyn Role>,
    pub(super) position: Position,
    pub(super) barriers: Arc<Barriers>,
    pub(super) appends: Arc<Appends>,
    pub(super) reads: Arc<Reads>,
    pub(super) shutdown: CancellationToken,
    pub(super) started_at: Instant,
}

/// The part of one pipeline that its stream shares with its tasks.
pub struct Pipeline {
    pub(super) all: Arc<Pipelines>,
    pub(super) caller: Caller,
    pub(super) state: Mutex<State>,
    /// For the answers that wait in the session.
    pub(super) unsent: Charge,
    pub(super) replies: Arc<Replies>,
    pub(super) stream: AtomicWaker,
    /// Cancelled when the stream is dropped.
    pub(super) closed: CancellationToken,
}

#[derive(Default)]
pub struct State {
    pub(super) session: Session<Queued>,
    /// The plain appends that await their replies, and the last one's number.
    pub(super) appends: ByTicket<OpenAppend>,
    pub(super) last_number: u64,
    /// The latest that the client has sent.
    pub(super) mark: Option<Mark>,
}

/// Where an answer goes.
#[derive(Clone, Copy)]
pub struct Address {
    pub(super) tag: u64,
    pub(super) author: Author,
    /// The mark that came with an append.
    pub(super) mark: Option<Mark>,
    /// Whether that mark is known to be of our history for good.
    pub(super) is_mark_checked: bool,
}

pub struct Queued {
    pub(super) answer: Answer,
    pub(super) mark: Option<Mark>,
    pub(super) is_mark_checked: bool,
}

impl Pipelines {
    pub fn new(
        role: Arc<dyn Role>,
        position: Position,
        barriers: Arc<Barriers>,
        appends: Arc<Appends>,
        reads: Arc<Reads>,
        shutdown: CancellationToken,
    ) -> Self {
        Self { role, position, barriers, appends, reads, shutdown, started_at: Instant::now() }
    }
}

impl Pipeline {
    /// Any thread may call this.
    pub fn answer(&self, to: Address, response: Response) {
        let mut state = self.state.lock();
        state.answer(to, response);
        self.unsent.set(state.session.unsent_bytes());
        drop(state);
        self.stream.wake();
    }
}

impl State {
    pub fn answer(&mut self, to: Address, response: Response) {
        let parts = match &response {
            Response::Read(read) => read.entries.len(),
            Response::List(list) => list.entries.len(),
            Response::Error(error) => error.current.len(),
            Response::Append(append) => 1 + append.txn.as_ref().map_or(0, |txn| txn.parts()),
            Response::Query(query) => query.txn.as_ref().map_or(0, |txn| txn.parts()),
            Response::Leases(found) => found.leases.iter().map(|lease| 1 + lease.keys.len()).sum(),
            Response::History(history) => history.entries.len(),
            Response::Streams(found) => found.streams.len(),
            Response::Get(_) => 1,
        };
        let refusal: Option<fn() -> Error> = match &response {
            // The follower asks again under the same ID, and gets the same outcome.
            Response::Append(append) if append.txn.is_some() && to.author != Author::CALLER => {
                Some(|| errors::outcome_unknown("behind with sending this service's answers"))
            }
            Response::Append(_) | Response::Error(_) => None,
            _ => Some(|| errors::busy(RETRY_AFTER_MIN)),
        };
        let Address { tag, author, mark, is_mark_checked } = to;
        let answer = Answer { tag, response: Some(response) };
        let encoded_bytes = answer.encoded_len();
        let bytes = encoded_bytes + size_of::<Queued>() + parts * PART_OVERHEAD_BYTES;
        // A client that asks for more than its link carries is slowed down, not disconnected.
        match refusal.filter(|_| bytes > PIPELINE_SMALL_ANSWER_BYTES && self.session.is_backed_up(author)) {
            Some(refusal) => self.answer(Address { mark: None, ..to }, Response::Error(refusal())),
            None => self.session.handle_answer(
                author,
                Queued { answer, mark, is_mark_checked },
                encoded_bytes,
                bytes,
            ),
        }
    }
}

pub struct OpenAppend {
    pub key: u64,
    pub(super) to: Address,
    pub(super) forwarded_keys: Vec<u64>,
    pub(super) plain: Plain,
}
