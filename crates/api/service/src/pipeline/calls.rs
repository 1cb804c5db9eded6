//! Starts a pipeline's calls: plain appends in chunks, and the rest one by one.

use std::borrow::Cow;
use std::sync::Arc;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{BoxFuture, join_all};
use prost::Message;
use quorumline_api::answer::Response;
use quorumline_api::call::Request;
use quorumline_api::{Call, Code, Consistency, Mark, PipelineRequest};
use quorumline_door::Author;
use quorumline_driver::Token;
use quorumline_port::limits::UNCHARGED_PRINTS_MAX;
use quorumline_port::{Caller, Charge, errors};
use quorumline_replica::{self as replica, Lag, Urgency};
use tokio::task::coop::consume_budget;
use tonic::Status;

use super::shared::{Address, OpenAppend, Pipeline};
use crate::appends::translate::parts_bytes;
use crate::detach::detached;
use crate::limits::{CHUNK_CALLS_MAX, PART_OVERHEAD_BYTES, READS_PER_TASK_MAX};
use crate::marks::{check_marks, settle_mark};
use crate::role::{Reply, with_summary};

/// Plain appends that have yet to be handed to the lane.
pub type Chunk = Vec<(replica::Call, OpenAppend)>;

/// Calls that the stream could not start without waiting.
pub enum Deferred {
    /// The rest of a request that has been counted.
    Calls(Vec<Call>, Option<Mark>),
    Request(Bytes),
}

pub type WaitingRead = BoxFuture<'static, ()>;

fn urgency(call: &Call) -> Urgency {
    if call.backlog { Urgency::Backlog } else { Urgency::Fresh }
}

/// The read as it may wait, and the charge for what its place does not cover.
fn keep(caller: &Caller, read: Option<Request>) -> (Option<Request>, Option<Charge>) {
    match read {
        // A get has only a key, which its place covers.
        Some(Request::Get(mut get)) if get.report.is_empty() => {
            get.key.shrink_to_fit();
            (Some(Request::Get(get)), None)
        }
        request => {
            let call = detached(Call { request, ..Call::default() });
            let charge = caller.charge(call.encoded_len());
            (call.request, Some(charge))
        }
    }
}

/// How recent the store must be for a read. `None` for an append, and for a later page, whose position the first has fixed.
pub fn consistency_of(request: &Request) -> Option<Consistency> {
    let consistency = match request {
        Request::Get(get) => get.consistency,
        Request::Read(read) => read.consistency,
        Request::Query(query) => query.consistency,
        Request::History(history) => history.consistency,
        Request::Leases(_) | Request::Streams(_) => None,
        Request::List(list) if list.page.is_empty() => list.consistency,
        Request::List(_) | Request::Append(_) => return None,
    };
    Some(consistency.unwrap_or_default())
}

impl Pipeline {
    fn caller_with(&self, forwarded_keys: &[u64]) -> Cow<'_, Caller> {
        let mut caller = Cow::Borrowed(&self.caller);
        if !forwarded_keys.is_empty() {
            caller.to_mut().set_forwarded_keys(forwarded_keys);
        }
        caller
    }

    /// Counts a request whose mark has not been refused.
    pub fn count(&self, request: &PipelineRequest) {
        self.caller.set_local(request.is_local);
        let mut state = self.state.lock();
        state.mark = request.mark;
        state.session.handle_request(request.calls.len());
    }

    /// Adds the call to the chunk, if it is a plain append. Its mark must have been settled.
    pub fn try_plain(
        &self,
        call: &Call,
        (mark, is_mark_checked): (Option<Mark>, bool),
        chunk: &mut Chunk,
    ) -> bool {
        let is_small = call.forwarded_keys.len() <= UNCHARGED_PRINTS_MAX;
        let (Some(Request::Append(append)), true) = (&call.request, is_small) else { return false };
        let prepared =
            self.all.appends.prepare_plain(&self.caller_with(&call.forwarded_keys), append, urgency(call));
        let Some((prepared, plain)) = prepared else { return false };
        let to = Address { tag: call.tag, author: Author::of(call), mark, is_mark_checked };
        let key = append.id.map_or(0, |id| quorumline_version::trace::key(id.client, id.sequence));
        quorumline_version::trace::request(quorumline_version::trace::DOOR, key, (key != 0 && std::thread::current().name() == Some("door")) as u64, 0);
        chunk.push((prepared, OpenAppend { key, to, forwarded_keys: call.forwarded_keys.clone(), plain }));
        true
    }

    /// Takes the call, if it is a get that looks only at memory and the page cache on the thread that polls it.
    pub fn take_plain_get(self: &Arc<Self>, call: &mut Call) -> Option<WaitingRead> {
        let is_plain = matches!(&call.request, Some(Request::Get(get)) if !get.with_epochs && get.report.is_empty())
            && self.all.appends.lane.is_some()
            && self.caller_with(&call.forwarded_keys).is_key_known_good();
        let to = Address { tag: call.tag, author: Author::of(call), mark: None, is_mark_checked: false };
        is_plain.then(|| self.read(std::mem::take(call), to))
    }

    /// Hands the chunk to the lane. No later append of this pipeline may be started before that.
    pub fn submit(&self, chunk: &mut Chunk) {
        let Some(lane) = self.all.appends.lane.as_ref().filter(|_| !chunk.is_empty()) else { return };
        let mut state = self.state.lock();
        let calls = Vec::from_iter(chunk.drain(..).map(|(call, open)| {
            state.last_number += 1;
            let number = state.last_number;
            state.appends.insert(number, open);
            (call, Token::Numbered(self.replies.clone(), number))
        }));
        drop(state);
        lane.submit(calls);
    }

    /// Queues the answers of plain appends. The stream sends them in the same poll.
    pub fn finish_plain(self: &Arc<Self>, replies: impl Iterator<Item = (u64, replica::Reply)>) {
        // With the store's last position, the response's mark is in the summary.
        let position = with_summary(self.all.role.store(), |it| it.position).unwrap_or(0);
        let mut state = self.state.lock();
        for (number, reply) in replies {
            let OpenAppend { key, to, forwarded_keys, plain } =
                state.appends.remove(number).expect("a token comes back once");
            quorumline_version::trace::request(quorumline_version::trace::FINISH, key, 0, 0);
            let caller = self.caller_with(&forwarded_keys);
            if let Some(result) =
                self.all.appends.finish_plain(&caller, (plain, reply), position, || self.reply(to))
            {
                state.answer(to, result.map_or_else(Response::Error, Response::Append));
            }
        }
    }

    /// An append can outlast its connection by a whole outage, and must not keep the other answers alive.
    fn reply(self: &Arc<Self>, to: Address) -> Reply {
        let pipeline = Arc::downgrade(self);
        Box::new(move |result| {
            if let Some(pipeline) = pipeline.upgrade() {
                pipeline.answer(to, result.map_or_else(Response::Error, Response::Append));
            }
        })
    }

    /// Starts calls in their order, and may wait. `ahead` is what peers have last said of our history.
    pub async fn start_deferred(
        self: Arc<Self>,
        deferred: Vec<Deferred>,
        _held: Charge,
        mut ahead: Option<Mark>,
    ) -> Result<Option<Mark>, Status> {
        let mut waiting = Vec::new();
        let starting = async {
            for next in deferred {
                let (calls, mark) = match next {
                    Deferred::Calls(calls, mark) => (calls, mark),
                    Deferred::Request(_) if self.all.shutdown.is_cancelled() => break,
                    Deferred::Request(bytes) => {
                        let request: PipelineRequest = quorumline_api::decode(bytes)?;
                        check_marks(self.all.role.store(), &request.mark)?;
                        self.count(&request);
                        self.stream.wake();
                        (request.calls, request.mark)
                    }
                };
                self.start_calls(calls, mark, &mut ahead, &mut waiting).await;
            }
            Ok::<_, Status>(())
        };
        let started = starting.await;
        self.finish_reads(&mut waiting);
        started.map(|()| ahead)
    }

    /// Starts the calls of one request, and lets other tasks run now and then: there may be 65,536.
    ///
    /// The first append waits until the request's mark is checked, and so do all later calls. The mark is then ahead of
    /// the store, so none of that session's reads could be answered either.
    async fn start_calls(
        self: &Arc<Self>,
        calls: Vec<Call>,
        mark: Option<Mark>,
        ahead: &mut Option<Mark>,
        waiting: &mut Vec<WaitingRead>,
    ) {
        let parts = calls.iter().map(|call| match &call.request {
            Some(Request::Append(append)) => parts_bytes(append),
            Some(Request::Query(query)) => {
                query.txn.as_ref().map_or(0, |txn| txn.parts() * PART_OVERHEAD_BYTES)
            }
            _ => 0,
        });
        let _decoded = self.caller.charge(calls.capacity() * size_of::<Call>() + parts.sum::<usize>());
        consume_budget().await;
        let (all, mut verdict, mut chunk) = (&self.all, None, Chunk::new());
        for call in calls {
            let is_append = matches!(call.request, Some(Request::Append(_)));
            if let Some(mark) = mark.filter(|_| is_append && verdict.is_none()) {
                self.finish_reads(waiting);
                let settled = settle_mark(&*all.role, &all.position, &all.barriers, mark, ahead);
                let settled = all.shutdown.run_until_cancelled(settled).await;
                verdict = Some(settled.unwrap_or_else(|| Err(errors::unavailable("shutting down"))));
            }
            let to = Address { tag: call.tag, author: Author::of(&call), mark: None, is_mark_checked: false };
            match &verdict {
                Some(Err(refusal)) if is_append => self.answer(to, Response::Error(refusal.clone())),
                _ if self.try_plain(&call, (mark, false), &mut chunk) => {}
                _ => {
                    self.submit(&mut chunk);
                    self.start_call(call, to, mark, waiting);
                }
            }
            if waiting.len() == READS_PER_TASK_MAX {
                self.finish_reads(waiting);
            }
            if chunk.len() == CHUNK_CALLS_MAX {
                self.submit(&mut chunk);
            }
            consume_budget().await;
        }
        self.submit(&mut chunk);
    }

    /// A read that has to wait is added to `waiting`.
    fn start_call(
        self: &Arc<Self>,
        call: Call,
        to: Address,
        mark: Option<Mark>,
        waiting: &mut Vec<WaitingRead>,
    ) {
        let urgency = urgency(&call);
        if let Some(Request::Append(append)) = call.request {
            let caller = self.caller_with(&call.forwarded_keys);
            return self.all.appends.start(&caller, append, urgency, self.reply(Address { mark, ..to }));
        }
        let mut read = self.read(call, to);
        // The first poll refuses the read or charges the caller for it, so no task exists that is not paid for.
        if (&mut read).now_or_never().is_none() {
            waiting.push(read);
        }
    }

    /// Answers any call but an append.
    fn read(self: &Arc<Self>, Call { request, forwarded_keys, .. }: Call, to: Address) -> WaitingRead {
        let (pipeline, caller) = (self.clone(), self.caller_with(&forwarded_keys).into_owned());
        let (request, held) = keep(&caller, request);
        Box::pin(async move {
            let (reads, caller, _held) = (&pipeline.all.reads, &caller, held);
            let result = match request {
                Some(read) if pipeline.would_wait_for_store(&read) => Err(errors::unavailable(Lag::REASON)),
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
            pipeline.answer(to, result.unwrap_or_else(Response::Error));
        })
    }

    /// Gives these reads one task. Those that wait for the same barrier then wake once, and their answers leave in one message.
    fn finish_reads(&self, reads: &mut Vec<WaitingRead>) {
        if !reads.is_empty() {
            self.caller.spawn(self.closed.clone().run_until_cancelled_owned(join_all(std::mem::take(reads))));
        }
    }

    /// Only a pipeline refuses such a read, because its client knows other replicas. A plain call waits.
    fn would_wait_for_store(&self, read: &Request) -> bool {
        let Some(Consistency { stale, min_position }) = consistency_of(read) else { return false };
        let role = &self.all.role;
        // While the disks are stalled no replica can answer it, and the barrier says why.
        let is_stalled = || role.check_has_space().is_err_and(|error| error.code() == Code::DiskFull);
        role.heartbeat().lag.refuses_read(stale, min_position, self.all.position.get())
            && (stale || !is_stalled())
    }
}
