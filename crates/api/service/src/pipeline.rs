//! Many calls on one stream, with heartbeats. The API calls a heartbeat a `Pulse`.
//!
//! One task reads calls and starts them. Their answers gather in an [`Outbox`], which the response
//! stream empties whenever the connection can take more, so a busy client gets many in one message.

use std::borrow::Cow;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{BoxFuture, join_all};
use futures::{FutureExt, Stream};
use parking_lot::Mutex;
use prost::Message;
use quorumline_api::answer::Response;
use quorumline_api::call::Request;
use quorumline_api::limits::{PIPELINE_ANSWERS_BYTES, PIPELINE_HEARTBEAT_INTERVAL};
use quorumline_api::{
    Answer, Call, Code, Consistency, Error, Mark, PipelineRequest, PipelineResponse, Pulse,
};
use quorumline_flow::limits::RETRY_AFTER_MIN;
use quorumline_port::{Caller, Charge, errors};
use quorumline_replica::{Lag, Urgency};
use quorumline_state::KeyPrint;
use tokio::sync::Notify;
use tokio::task::coop::consume_budget;
use tokio::time::{Instant, sleep_until};
use tokio_util::sync::CancellationToken;
use tonic::{Status, Streaming};

use super::appends::Appends;
use super::appends::translate::parts_bytes;
use super::barrier::Barriers;
use super::marks::{check_marks, confirm, mark_at, settle_mark};
use super::position::Position;
use super::reads::Reads;
use super::role::Role;
use super::unsent::{Author, Unsent};
use crate::limits::{
    FORWARDS_MAX, HEARTBEAT_GRAIN, PART_OVERHEAD_BYTES, PIPELINE_SMALL_ANSWER_BYTES, READS_PER_TASK_MAX,
};

/// What all pipelines have in common.
pub struct Pipelines {
    role: Arc<dyn Role>,
    position: Position,
    barriers: Arc<Barriers>,
    appends: Arc<Appends>,
    reads: Arc<Reads>,
    shutdown: CancellationToken,
    started_at: Instant,
}

/// The answers of one pipeline.
struct Outbox {
    caller: Caller,
    takes_fragments: bool,
    state: Mutex<State>,
    changed: Notify,
    /// Cancelled when the response stream is dropped.
    closed: CancellationToken,
}

#[derive(Default)]
struct State {
    /// Each with the mark that came with its append, and the memory that it takes.
    answers: Unsent<(Answer, Option<Mark>, Charge)>,
    open_calls: usize,
    received: u64,
    heartbeat_wanted: bool,
    /// When the client was last told that a large request is arriving.
    reported_at: Option<Instant>,
    /// The latest that the client has sent.
    mark: Option<Mark>,
    /// How the stream of calls ended.
    end: Option<Result<(), Status>>,
}

type WaitingRead = BoxFuture<'static, ()>;

impl Outbox {
    /// Gives these reads one task. Those that wait for the same barrier then wake once, and their answers leave in one message.
    fn finish_reads(&self, reads: &mut Vec<WaitingRead>) {
        if !reads.is_empty() {
            self.caller.spawn(self.closed.clone().run_until_cancelled_owned(join_all(std::mem::take(reads))));
        }
    }

    fn answer(&self, tag: u64, author: Author, response: Response, mark: Option<Mark>) {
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
            Response::Append(append) if append.txn.is_some() && author != Author::CALLER => {
                Some(|| errors::outcome_unknown("behind with sending this service's answers"))
            }
            Response::Append(_) | Response::Error(_) => None,
            _ => Some(|| errors::busy(RETRY_AFTER_MIN)),
        };
        let answer = Answer { tag, response: Some(response) };
        let bytes = answer.encoded_len() + size_of::<(Answer, Option<Mark>)>() + parts * PART_OVERHEAD_BYTES;
        // A client that asks for more than its link carries is slowed down, not disconnected.
        let is_backed_up =
            || bytes > PIPELINE_SMALL_ANSWER_BYTES && self.state.lock().answers.is_full_for(author);
        if let Some(refusal) = refusal.filter(|_| is_backed_up()) {
            return self.answer(tag, author, Response::Error(refusal()), None);
        }
        let charge = self.caller.charge(bytes);
        let mut state = self.state.lock();
        state.answers.push(author, bytes, (answer, mark, charge));
        state.open_calls -= 1;
        drop(state);
        self.changed.notify_one();
    }
}

impl State {
    fn poll_report(&mut self, now: Instant) -> bool {
        let is_due = self.reported_at.is_none_or(|at| now >= at + PIPELINE_HEARTBEAT_INTERVAL);
        if is_due {
            self.reported_at = Some(now);
        }
        is_due
    }

    fn take_answers(&mut self) -> Vec<(Answer, Option<Mark>)> {
        let (mut answers, mut total) = (Vec::new(), 0);
        while let Some((answer, mark, _)) = self.answers.pop_if(|(answer, ..)| {
            total += answer.encoded_len();
            answers.is_empty() || total <= PIPELINE_ANSWERS_BYTES
        }) {
            answers.push((answer, mark));
        }
        answers
    }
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

    pub fn open(
        self: &Arc<Self>,
        caller: Caller,
        calls: Streaming<PipelineRequest>,
        takes_fragments: bool,
    ) -> impl Stream<Item = Result<PipelineResponse, Status>> + use<> {
        let outbox = Arc::new(Outbox {
            caller,
            takes_fragments,
            state: Mutex::new(State { heartbeat_wanted: true, ..State::default() }),
            changed: Notify::new(),
            closed: CancellationToken::new(),
        });
        let receiving = self.clone().receive_calls(calls, outbox.clone());
        outbox.caller.spawn(outbox.closed.clone().run_until_cancelled_owned(receiving));

        let guard = outbox.closed.clone().drop_guard();
        futures::stream::unfold(
            (self.clone(), outbox, guard, 0),
            async |(pipelines, outbox, guard, mut told)| {
                let mut response = pipelines.next_response(&outbox).await?;
                if let Ok(response) = &mut response
                    && response.fragment.is_none()
                    && let Some(members) = pipelines.role.members_after(told)
                {
                    (told, response.members) = (members.version, Some(members));
                }
                Some((response, (pipelines, outbox, guard, told)))
            },
        )
    }

    async fn receive_calls(self: Arc<Self>, mut calls: Streaming<PipelineRequest>, outbox: Arc<Outbox>) {
        let mut ahead = None;
        let end = loop {
            match self.shutdown.run_until_cancelled(calls.message()).await {
                Some(Ok(Some(request))) => {
                    if let Err(refusal) = check_marks(self.role.store(), &request.mark) {
                        break Err(refusal.into());
                    }
                    outbox.state.lock().mark = request.mark;
                    self.start_calls(request, &mut ahead, &outbox).await;
                }
                Some(ended) => break ended.map(drop),
                None => {
                    outbox.state.lock().heartbeat_wanted = true;
                    break Err(errors::unavailable("shutting down").into());
                }
            }
        };
        outbox.state.lock().end = Some(end);
        outbox.changed.notify_one();
    }

    /// Starts the calls of one message, and lets other tasks run now and then: there may be 65,536.
    ///
    /// The first append waits until the message's mark is checked, and so do all later calls. The mark is then ahead of
    /// the store, so none of that session's reads could be answered either.
    async fn start_calls(&self, request: PipelineRequest, ahead: &mut Option<Mark>, outbox: &Arc<Outbox>) {
        let PipelineRequest { calls, mark, is_local } = request;
        outbox.caller.set_local(is_local);
        let parts = calls.iter().map(|call| match &call.request {
            Some(Request::Append(append)) => parts_bytes(append),
            Some(Request::Query(query)) => {
                query.txn.as_ref().map_or(0, |txn| txn.parts() * PART_OVERHEAD_BYTES)
            }
            _ => 0,
        });
        let _decoded = outbox.caller.charge(calls.capacity() * size_of::<Call>() + parts.sum::<usize>());
        {
            let mut state = outbox.state.lock();
            // With calls already open, the response stream has its timer set.
            if calls.is_empty() || state.open_calls == 0 {
                outbox.changed.notify_one();
            }
            state.received += 1;
            state.open_calls += calls.len();
            state.heartbeat_wanted |= calls.is_empty();
        }
        consume_budget().await;
        let (mut verdict, mut waiting) = (None, Vec::new());
        for call in calls {
            let is_append = matches!(call.request, Some(Request::Append(_)));
            if let Some(mark) = mark.filter(|_| is_append && verdict.is_none()) {
                outbox.finish_reads(&mut waiting);
                let settled = settle_mark(&*self.role, &self.position, &self.barriers, mark, ahead);
                let settled = self.shutdown.run_until_cancelled(settled).await;
                verdict = Some(settled.unwrap_or_else(|| Err(errors::unavailable("shutting down"))));
            }
            match &verdict {
                Some(Err(refusal)) if is_append => {
                    outbox.answer(call.tag, Author::of(&call), Response::Error(refusal.clone()), None)
                }
                _ => self.start_call(call, outbox, &mut waiting),
            }
            if waiting.len() == READS_PER_TASK_MAX {
                outbox.finish_reads(&mut waiting);
            }
            consume_budget().await;
        }
        outbox.finish_reads(&mut waiting);
    }

    /// A read that has to wait is added to `waiting`.
    fn start_call(&self, call: Call, outbox: &Arc<Outbox>, waiting: &mut Vec<WaitingRead>) {
        let (author, Call { tag, request, backlog, forwarded_keys }) = (Author::of(&call), call);
        let mut caller = Cow::Borrowed(&outbox.caller);
        if !forwarded_keys.is_empty() {
            caller
                .to_mut()
                .forwarded_keys
                .extend(forwarded_keys.into_iter().take(FORWARDS_MAX).map(KeyPrint));
        }
        if let Some(Request::Append(append)) = request {
            // An append can outlast its connection by a whole outage, and must not keep the other answers alive.
            let replies = Arc::downgrade(outbox);
            let mark = outbox.state.lock().mark;
            let urgency = if backlog { Urgency::Backlog } else { Urgency::Fresh };
            return self.appends.start(
                &caller,
                append,
                urgency,
                Box::new(move |result| {
                    if let Some(outbox) = replies.upgrade() {
                        outbox.answer(
                            tag,
                            author,
                            result.map_or_else(Response::Error, Response::Append),
                            mark,
                        );
                    }
                }),
            );
        }
        if request.as_ref().is_some_and(|read| self.would_wait_for_store(read)) {
            return outbox.answer(tag, author, Response::Error(errors::unavailable(Lag::REASON)), None);
        }
        let (reads, replies, caller) = (self.reads.clone(), outbox.clone(), caller.into_owned());
        let mut read = Box::pin(async move {
            let caller = &caller;
            let result = match request {
                Some(Request::Get(get)) => reads.get(caller, get).await.map(Response::Get),
                Some(Request::Read(read)) => reads.read(caller, read).await.map(Response::Read),
                Some(Request::List(list)) => reads.list(caller, list).await.map(Response::List),
                Some(Request::Query(query)) => reads.query(caller, query).await.map(Response::Query),
                Some(Request::Leases(leases)) => reads.leases(caller, leases).await.map(Response::Leases),
                // Box these futures, or every get would reserve space for them.
                Some(Request::History(it)) => {
                    Box::pin(reads.history(caller, it)).await.map(Response::History)
                }
                Some(Request::Streams(it)) => {
                    Box::pin(reads.streams(caller, it)).await.map(Response::Streams)
                }
                _ => Err(errors::invalid("the call has a kind or a field that this release does not know")),
            };
            replies.answer(tag, author, result.unwrap_or_else(Response::Error), None);
        });
        // The first poll refuses the read or charges the caller for it, so no task exists that is not paid for.
        if (&mut read).now_or_never().is_none() {
            waiting.push(read);
        }
    }

    /// Only a pipeline refuses such a read, because its client knows other replicas. A plain call waits.
    fn would_wait_for_store(&self, read: &Request) -> bool {
        let consistency = match read {
            Request::Get(get) => get.consistency,
            Request::Read(read) => read.consistency,
            Request::Query(query) => query.consistency,
            Request::History(history) => history.consistency,
            Request::Leases(_) | Request::Streams(_) => None,
            // The first page fixed the position.
            Request::List(list) if list.page.is_empty() => list.consistency,
            Request::List(_) | Request::Append(_) => return false,
        };
        let Consistency { stale, min_position } = consistency.unwrap_or_default();
        // While the disks are stalled no replica can answer it, and the barrier says why.
        let is_stalled = || self.role.check_has_space().is_err_and(|error| error.code() == Code::DiskFull);
        self.role.heartbeat().lag.refuses_read(stale, min_position, self.position.get())
            && (stale || !is_stalled())
    }

    /// The last multiple of [`HEARTBEAT_GRAIN`] within the interval. The heartbeats of many pipelines then share one wake-up.
    fn next_heartbeat(&self) -> Instant {
        let latest = self.started_at.elapsed() + PIPELINE_HEARTBEAT_INTERVAL;
        self.started_at + latest
            - Duration::from_nanos((latest.as_nanos() % HEARTBEAT_GRAIN.as_nanos()) as u64)
    }

    async fn next_response(&self, outbox: &Outbox) -> Option<Result<PipelineResponse, Status>> {
        let heartbeat_due = self.next_heartbeat();
        loop {
            let any_open = {
                let mut state = outbox.state.lock();
                let any_open = state.open_calls > 0;
                if state.heartbeat_wanted
                    || !state.answers.is_empty()
                    || (any_open && Instant::now() >= heartbeat_due)
                {
                    state.heartbeat_wanted = false;
                    let (answers, received, mark) = (state.take_answers(), state.received, state.mark);
                    drop(state);
                    return Some(self.respond(answers, received, mark).map_err(Into::into));
                }
                if !any_open && let Some(end) = &mut state.end {
                    return std::mem::replace(end, Ok(())).err().map(Err);
                }
                any_open
            };
            tokio::select! {
                biased;
                () = outbox.changed.notified() => {}
                () = sleep_until(heartbeat_due), if any_open => {}
                () = outbox.caller.meter.arriving.notified(), if outbox.takes_fragments => {
                    if outbox.state.lock().poll_report(Instant::now()) {
                        return Some(Ok(PipelineResponse { fragment: Some(Bytes::new()), ..Default::default() }));
                    }
                }
            }
        }
    }

    fn respond(
        &self,
        answers: Vec<(Answer, Option<Mark>)>,
        received: u64,
        theirs: Option<Mark>,
    ) -> Result<PipelineResponse, Error> {
        let answers = confirm(self.role.store(), answers)?;
        let shown =
            answers.iter().filter_map(|answer| Some(answer.response.as_ref()?.position_shown(0))).max();
        let shown = shown.unwrap_or(0);
        check_marks(self.role.store(), theirs.iter().filter(|_| shown > 0))?;
        Ok(PipelineResponse {
            answers,
            pulse: Some(self.heartbeat(received)),
            mark: mark_at(self.role.store(), shown)?,
            ..Default::default()
        })
    }

    fn heartbeat(&self, received: u64) -> Pulse {
        let only_forwards = self.role.only_forwards() && !self.shutdown.is_cancelled();
        let heartbeat @ quorumline_replica::ClientHeartbeat { serving, expected_wait, overloaded, .. } =
            self.role.heartbeat();
        Pulse {
            cluster: self.role.cluster(),
            position: if self.role.is_verified() {
                heartbeat.recent_position(self.position.get())
            } else {
                0
            },
            serving: serving && !self.shutdown.is_cancelled(),
            expected_wait_us: expected_wait.as_micros().try_into().unwrap_or(u32::MAX),
            received,
            overloaded,
            only_forwards,
            behind_at: heartbeat.lag.behind_at(self.position.get()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn answers_that_have_piled_up_leave_in_small_responses() {
        let outbox = Outbox {
            caller: Caller::alone(),
            takes_fragments: false,
            state: Mutex::default(),
            changed: Notify::new(),
            closed: CancellationToken::new(),
        };
        for (tag, bytes) in (0..).zip([5000, 5000, 5000, 5000, 100_000, 10, 10]) {
            outbox.state.lock().open_calls += 1;
            outbox.answer(
                tag,
                Author::CALLER,
                Response::Error(Error::new(Code::Invalid, "x".repeat(bytes))),
                None,
            );
        }
        let mut state = outbox.state.lock();
        assert_eq!([(); 5].map(|()| state.take_answers().len()), [3, 1, 1, 2, 0]);
        assert!(state.answers.is_empty());
    }
}
