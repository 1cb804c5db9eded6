//! The replica's end of one connection: when it sends answers, heartbeats and a subscriber's entries.
//!
//! This follows the server's `pipeline.rs` and `subscriptions`. Nothing is written while the socket's send buffer
//! is full, and when it has room the pipeline goes first.

use prost::Message;
use quorumline_api::answer::Response;
use quorumline_api::limits::{HEARTBEAT_INTERVAL, PIPELINE_ANSWERS_BYTES, PIPELINE_HEARTBEAT_INTERVAL};
use quorumline_api::{Answer, Error, PipelineRequest, PipelineResponse, Pulse, SubscribeResponse};
use quorumline_feed::FeedWindow;
use quorumline_feed::limits::SUBSCRIPTION_BYTES_MAX;
use quorumline_lab::history::Position;
use quorumline_network::Time;
use quorumline_network::tcp::End;
use quorumline_store::Store;

use super::calls::{RESPONSE_ENTRIES_MAX, read_log};
use crate::player::connections::ConnectionNumber;
use crate::player::env::Env;
use crate::player::frame::{Frame, Timing};

pub struct Session {
    answers: Vec<Answer>,
    timings: Vec<Timing>,
    open_calls: usize,
    received: u64,
    is_local: bool,
    wants_heartbeat: bool,
    pipeline_heartbeat_due: Time,
    feed: Option<Feed>,
}

struct Feed {
    stream: u64,
    /// Everything up to here has been sent.
    position: Position,
    heartbeat_due: Time,
    /// Over QUIC, the connection does the pacing.
    window: Option<FeedWindow>,
}

impl Session {
    pub fn new() -> Session {
        let (answers, timings) = Default::default();
        Session {
            answers,
            timings,
            open_calls: 0,
            received: 0,
            is_local: false,
            wants_heartbeat: true,
            pipeline_heartbeat_due: Time::ZERO,
            feed: None,
        }
    }

    pub fn handle_request(&mut self, request: &PipelineRequest) {
        (self.received, self.is_local) = (self.received + 1, request.is_local);
        self.open_calls += request.calls.len();
        self.wants_heartbeat |= request.calls.is_empty();
    }

    pub fn answer(&mut self, tag: u64, response: Response, timing: Timing) {
        self.open_calls -= 1;
        self.answers.push(Answer { tag, response: Some(response) });
        self.timings.push(timing);
    }

    pub fn subscribe(&mut self, now: Time, stream: u64, from: Position, is_paced: bool) {
        let window = is_paced.then(FeedWindow::default);
        self.feed = Some(Feed { stream, position: from - 1, heartbeat_due: now, window });
    }

    pub fn handle_ack(&mut self, now: Time, stream: u64) {
        if let Some(feed) = self.feed.as_mut().filter(|feed| feed.stream == stream) {
            feed.window
                .as_mut()
                .and_then(|window| window.handle_ack(now).ok())
                .expect("a subscriber acknowledges only when asked");
        }
    }

    pub fn unsubscribe(&mut self) {
        self.feed = None;
    }

    pub fn end_subscription(&mut self, env: &mut Env, number: ConnectionNumber, error: Error) {
        if let Some(Feed { stream, .. }) = self.feed.take() {
            env.send(number, End::Server, Frame::Entries { stream, response: Err(error) });
        }
    }

    fn is_due(&self, now: Time) -> bool {
        self.wants_heartbeat
            || !self.answers.is_empty()
            || (self.open_calls > 0 && now >= self.pipeline_heartbeat_due)
    }

    /// Sends whatever is due, and sets the connection's alarm for what will be.
    pub fn flush(
        &mut self,
        env: &mut Env,
        number: ConnectionNumber,
        store: &Store,
        heartbeat: impl Fn() -> Pulse,
    ) {
        let has_room = |env: &Env| env.connections.has_room(number, End::Server);
        while self.is_due(env.now) && has_room(env) {
            let mut total = 0;
            let fits = |answer: &&Answer| {
                total += answer.encoded_len();
                total <= PIPELINE_ANSWERS_BYTES
            };
            let count = self.answers.iter().take_while(fits).count().max(1).min(self.answers.len());
            let heartbeat = Some(Pulse { received: self.received, ..heartbeat() });
            let response = PipelineResponse {
                answers: self.answers.drain(..count).collect(),
                pulse: heartbeat,
                ..Default::default()
            };
            env.send(
                number,
                End::Server,
                Frame::Answers { response, timings: self.timings.drain(..count).collect() },
            );
            (self.wants_heartbeat, self.pipeline_heartbeat_due) =
                (false, env.now + PIPELINE_HEARTBEAT_INTERVAL);
        }
        if let Some(Feed { window: Some(window), .. }) = &mut self.feed {
            window.set_local(self.is_local);
        }
        while has_room(env)
            && let Some(feed) = self.feed.as_mut().filter(|feed| feed.next_send(store) <= env.now)
        {
            let response = feed.next_response(env.now, store);
            let has_failed = response.is_err();
            env.send(number, End::Server, Frame::Entries { stream: feed.stream, response });
            self.feed.take_if(|_| has_failed);
        }
        // With no room, the acknowledgement that makes some will wake the connection.
        if has_room(env) {
            env.wake_connection(number, (self.open_calls > 0).then_some(self.pipeline_heartbeat_due));
            env.wake_connection(number, self.feed.as_ref().map(|feed| feed.next_send(store)));
        }
    }
}

impl Feed {
    fn next_response(&mut self, now: Time, store: &Store) -> Result<SubscribeResponse, Error> {
        let bytes_max = self.window.as_ref().map_or(SUBSCRIPTION_BYTES_MAX, FeedWindow::response_bytes);
        let read = read_log(store, self.position + 1, RESPONSE_ENTRIES_MAX, bytes_max)?;
        self.position = read.next - 1;
        self.heartbeat_due = now + HEARTBEAT_INTERVAL;
        let (entries, position, head) = (read.entries, self.position, read.position);
        let response = SubscribeResponse { entries, position, head, ..SubscribeResponse::default() };
        let wants_ack =
            self.window.as_mut().is_some_and(|window| window.handle_sent(now, response.encoded_len()));
        Ok(SubscribeResponse { wants_ack, ..response })
    }

    fn next_send(&self, store: &Store) -> Time {
        let due = match store.head().position.cmp(&self.position) {
            std::cmp::Ordering::Greater => Time::ZERO,
            std::cmp::Ordering::Equal => self.heartbeat_due,
            // The replica is behind its subscriber, and says nothing until it has caught up.
            std::cmp::Ordering::Less => Time::MAX,
        };
        self.window
            .as_ref()
            .map_or(Some(due), FeedWindow::next_send)
            .map_or(Time::MAX, |allowed| allowed.max(due))
    }
}
