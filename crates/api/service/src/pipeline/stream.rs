//! One poll of a pipeline: take the lane's replies, start the calls that have arrived, and send what is due. It never waits.

use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Instant;

use bytes::Bytes;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use quorumline_api::call::Request;
use quorumline_api::{Error, Mark, PipelineRequest, PipelineResponse};
use quorumline_door::{Patience, Response};
use quorumline_port::door::Alarm;
use quorumline_port::{Caller, Closed, Duplex, errors};
use quorumline_replica::Reply;
use tokio_util::sync::{CancellationToken, WaitForCancellationFutureOwned};
use tokio_util::task::AbortOnDropHandle;
use tonic::Status;

use super::calls::{Chunk, Deferred, WaitingRead, consistency_of};
use super::shared::{Pipeline, Pipelines, Queued};
use crate::limits::{CHUNK_CALLS_MAX, GETS_IN_PLACE_MAX, PART_OVERHEAD_BYTES, PIPELINE_POLL_BYTES_MAX};
use crate::marks::Marks;

type Task<T> = AbortOnDropHandle<Option<T>>;
/// Answers, and the mark of the response that they go into.
type Confirmed = (Vec<Queued>, Option<Mark>);

impl Pipelines {
    pub fn serve(
        self: Arc<Self>,
        caller: Caller,
        duplex: Duplex,
        takes_fragments: bool,
    ) -> impl Future<Output = ()> + Send {
        let ((state, replies, stream), closed) = (Default::default(), CancellationToken::new());
        let caller = Caller { gone: self.role.as_proxy().map(|_| closed.clone()), ..caller };
        let pipeline =
            Pipeline { all: self, unsent: caller.charge(0), caller, state, replies, stream, closed };
        let mut stream = Stream::new(Arc::new(pipeline), duplex, takes_fragments);
        std::future::poll_fn(move |context| stream.poll(context).map(drop))
    }
}

struct Stream {
    pipeline: Arc<Pipeline>,
    duplex: Duplex,
    takes_fragments: bool,
    stop: Pin<Box<WaitForCancellationFutureOwned>>,
    alarm: Alarm,
    patience: Patience,
    /// While a task starts calls, no later request is read. That keeps a client's appends in order, and bounds the tasks.
    starting: Option<Task<Result<Option<Mark>, Status>>>,
    /// Answers whose marks need the store's lock. Only heartbeats leave meanwhile.
    confirming: Option<Task<Result<Confirmed, Error>>>,
    /// The gets that it runs itself, and that wait for a barrier, a position or another thread's read of the disk.
    gets: FuturesUnordered<WaitingRead>,
    /// What peers have last said of our history.
    ahead: Option<Mark>,
    /// The last mark that we have checked, and the last that we have sent. A client mostly repeats one of them.
    known: [Option<Mark>; 2],
    /// The version of the members that the client has been told.
    told: u64,
    /// How many gaps it has been told of.
    told_losses: usize,
    /// It goes into the first response.
    shortcut_token: u64,
    /// How the stream of calls has ended.
    end: Option<Status>,
    replies: Vec<(u64, Reply)>,
}

impl Drop for Stream {
    fn drop(&mut self) {
        self.pipeline.closed.cancel();
        self.pipeline.replies.close();
    }
}

impl Stream {
    pub fn new(pipeline: Arc<Pipeline>, duplex: Duplex, takes_fragments: bool) -> Self {
        let stop = Box::pin(pipeline.all.shutdown.clone().cancelled_owned());
        let (alarm, patience, starting, confirming, gets, ahead, known, told, end, replies) =
            Default::default();
        Self {
            shortcut_token: pipeline.caller.shortcut_token(),
            pipeline,
            duplex,
            takes_fragments,
            stop,
            alarm,
            patience,
            starting,
            confirming,
            gets,
            ahead,
            known,
            told,
            told_losses: 0,
            end,
            replies,
        }
    }

    pub fn poll(&mut self, context: &mut Context<'_>) -> Poll<Result<(), Closed>> {
        // What is answered from here on is sent in this poll.
        self.pipeline.stream.take();
        self.duplex.receive(context)?;
        self.start_calls(context)?;
        while !self.gets.is_empty() && self.gets.poll_next_unpin(context).is_ready() {}
        self.pipeline.replies.take(&mut self.replies, context.waker());
        if !self.replies.is_empty() {
            self.pipeline.finish_plain(self.replies.drain(..));
            self.replies.shrink_to(CHUNK_CALLS_MAX);
        }
        self.pipeline.stream.register(context.waker());
        let sent = self.send(context);
        let state = self.pipeline.state.lock();
        self.pipeline.unsent.set(state.session.unsent_bytes());
        drop(state);
        self.duplex.finish(&ready!(sent)?);
        Poll::Ready(Ok(()))
    }

    fn start_calls(&mut self, context: &mut Context<'_>) -> Result<(), Closed> {
        while self.end.is_none() {
            if let Some(task) = &mut self.starting {
                let Poll::Ready(started) = task.poll_unpin(context) else { break };
                self.starting = None;
                match started.ok().flatten().ok_or(Closed)? {
                    Ok(ahead) => self.ahead = ahead,
                    Err(status) => self.end = Some(status),
                }
            } else if self.stop.poll_unpin(context).is_ready() {
                self.pipeline.state.lock().session.hurry_heartbeat();
                self.end = Some(errors::unavailable("shutting down").into());
            } else {
                self.read_requests(context);
                if self.starting.is_none() {
                    break;
                }
            }
        }
        Ok(())
    }

    /// Once one call needs a task, so do all that have arrived behind it.
    fn read_requests(&mut self, context: &mut Context<'_>) {
        let (mut chunk, mut deferred, mut read_bytes) = (Chunk::new(), Vec::new(), 0);
        while let Poll::Ready(next) = self.duplex.next_message() {
            let Some(Ok(bytes)) = next else {
                // The end is found again after the task.
                self.end = deferred.is_empty().then(|| next.and_then(Result::err).unwrap_or(Status::ok("")));
                break;
            };
            read_bytes += bytes.len() + PART_OVERHEAD_BYTES;
            match deferred.is_empty() && bytes.len() <= PIPELINE_POLL_BYTES_MAX {
                true => deferred.extend(self.start_request(bytes, &mut chunk)),
                false => deferred.push(Deferred::Request(bytes)),
            }
            if read_bytes > PIPELINE_POLL_BYTES_MAX
                && (deferred.is_empty() || read_bytes > 8 * PIPELINE_POLL_BYTES_MAX)
            {
                context.waker().wake_by_ref();
                break;
            }
        }
        self.pipeline.submit(&mut chunk);
        if !deferred.is_empty() {
            let caller = &self.pipeline.caller;
            let starting =
                self.pipeline.clone().start_deferred(deferred, caller.charge(read_bytes), self.ahead);
            self.starting = Some(AbortOnDropHandle::new(caller.spawn(starting)));
        }
    }

    /// Adds a request's first plain appends to the chunk, and returns what is left of it.
    fn start_request(&mut self, bytes: Bytes, chunk: &mut Chunk) -> Option<Deferred> {
        let decoded = quorumline_api::decode::<PipelineRequest>(bytes.clone()).ok();
        decoded.as_ref().inspect(|request| self.review_patience(request));
        let Some(mut request) =
            decoded.filter(|it| it.mark.is_none_or(|mark| self.is_reached_and_ours(mark)))
        else {
            return Some(Deferred::Request(bytes));
        };
        self.pipeline.count(&request);
        let (mark, mut is_in_order) = ((request.mark, self.known.contains(&request.mark)), true);
        // A read is not ordered with the appends that are under way, so they may pass it.
        request.calls.retain_mut(|call| {
            let is_started = is_in_order && self.pipeline.try_plain(call, mark, chunk)
                || self.gets.len() < GETS_IN_PLACE_MAX
                    && self.pipeline.take_plain_get(call).map(|get| self.gets.push(get)).is_some();
            is_in_order &= is_started || !matches!(call.request, Some(Request::Append(_)));
            !is_started
        });
        (!request.calls.is_empty()).then_some(Deferred::Calls(request.calls, request.mark))
    }

    fn review_patience(&mut self, request: &PipelineRequest) {
        let requests = || request.calls.iter().filter_map(|call| call.request.as_ref());
        let may_wait = self.patience.handle_request(
            self.pipeline.all.started_at.elapsed(),
            requests().any(|it| matches!(it, Request::Append(_))),
            requests().any(|it| consistency_of(it).is_some_and(|it| it.stale)),
        );
        self.duplex.set_may_wait(may_wait);
    }

    /// False also if only the store's lock could tell.
    fn is_reached_and_ours(&mut self, mark: Mark) -> bool {
        if self.known.contains(&Some(mark)) {
            return true;
        }
        let (all, lasts) = (&self.pipeline.all, self.is_history_fixed());
        let is_ours =
            mark.position <= all.position.get() && Marks::at_once(all.role.store()).check([&mark]).is_ok();
        if is_ours && lasts {
            self.known[0] = Some(mark);
        }
        is_ours
    }

    /// A follower may replace its copy with one of another history, and so may a replica that has yet to hear a majority.
    fn is_history_fixed(&self) -> bool {
        let all = &self.pipeline.all;
        all.appends.lane.is_some() && all.role.is_verified()
    }

    /// Sends whatever is due. Returns the stream's status once nothing is left.
    fn send(&mut self, context: &mut Context<'_>) -> Poll<Result<Status, Closed>> {
        let (clock, pipeline) = (Instant::now(), self.pipeline.clone());
        let (all, now) = (&pipeline.all, clock - pipeline.all.started_at);
        if self.takes_fragments
            && self.duplex.take_progress()
            && self.duplex.poll_writable(context)?.is_ready()
            && pipeline.state.lock().session.poll_report(now)
        {
            self.duplex
                .send(&PipelineResponse { fragment: Some(Bytes::new()), ..Default::default() }, false)?;
        }
        loop {
            if let Some(Poll::Ready(confirmed)) =
                self.confirming.as_mut().map(|task| task.poll_unpin(context))
            {
                self.confirming = None;
                let received = pipeline.state.lock().session.count_heartbeat(now);
                match confirmed.ok().flatten().ok_or(Closed)? {
                    Ok(confirmed) => self.respond(confirmed, received)?,
                    Err(refusal) => return Poll::Ready(Ok(refusal.into())),
                }
            }
            let mut state = pipeline.state.lock();
            let due = if self.confirming.is_some() {
                Some(state.session.next_heartbeat())
            } else {
                state.session.next_response()
            };
            let Some(due) = due else {
                return self.end.take().map_or(Poll::Pending, |status| Poll::Ready(Ok(status)));
            };
            if due > now {
                self.alarm.set(context, clock, all.started_at + due);
                return Poll::Pending;
            }
            ready!(self.duplex.poll_writable(context))?;
            let Response { mut answers, received } = match self.confirming {
                Some(_) => Response { answers: Vec::new(), received: state.session.count_heartbeat(now) },
                None => state.session.poll_response(now).expect("it is due"),
            };
            let (latest, lasts) = (
                state.mark.filter(|_| !self.known.contains(&state.mark)),
                !answers.is_empty() && self.is_history_fixed(),
            );
            drop(state);
            if let Ok(mark) = all.confirm(Marks::at_once(all.role.store()), &mut answers, latest) {
                self.known[1] = mark.filter(|_| lasts).or(self.known[1]);
                self.respond((answers, mark), received)?;
                continue;
            }
            let held = answers.iter().map(|it| prost::Message::encoded_len(&it.answer)).sum();
            let (all, held) = (all.clone(), pipeline.caller.charge(held));
            self.confirming = Some(AbortOnDropHandle::new(pipeline.caller.spawn(async move {
                let (_held, mark) = (held, all.confirm(Marks::of(all.role.store()), &mut answers, latest)?);
                Ok((answers, mark))
            })));
        }
    }

    fn respond(&mut self, (answers, mark): Confirmed, received: u64) -> Result<(), Closed> {
        let all = &self.pipeline.all;
        let members = all.role.members_after(self.told);
        self.told = members.as_ref().map_or(self.told, |members| members.version);
        let lost = crate::marks::losses(all.role.store(), self.told_losses);
        self.told_losses = self.told_losses.max(lost.len());
        let answers = answers.into_iter().map(|it| it.answer).collect();
        let response = PipelineResponse {
            answers,
            pulse: Some(all.pulse(received)),
            mark,
            members,
            lost,
            shortcut_token: std::mem::take(&mut self.shortcut_token),
            ..Default::default()
        };
        self.duplex.send(&response, self.takes_fragments)
    }
}
