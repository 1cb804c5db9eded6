//! The replica's end of one connection: when it sends answers, heartbeats and a subscriber's entries.
//!
//! The pipeline is the server's own, and the rest follows its `subscriptions`. Nothing is written while the socket's send buffer
//! is full, and when it has room the pipeline goes first.

use prost::Message;
use quorumline_api::answer::Response;
use quorumline_api::limits::HEARTBEAT_INTERVAL;
use quorumline_api::{Answer, Error, PipelineRequest, PipelineResponse, Pulse, SubscribeResponse};
use quorumline_door::Author;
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

#[derive(Default)]
pub struct Session {
    pipeline: quorumline_door::Session<(Answer, Timing)>,
    is_local: bool,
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
    pub fn handle_request(&mut self, request: &PipelineRequest) {
        self.is_local = request.is_local;
        self.pipeline.handle_request(request.calls.len());
    }

    pub fn answer(&mut self, tag: u64, response: Response, timing: Timing) {
        let answer = Answer { tag, response: Some(response) };
        let bytes = answer.encoded_len();
        self.pipeline.handle_answer(Author::CALLER, (answer, timing), bytes, bytes);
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

    /// Sends whatever is due, and sets the connection's alarm for what will be.
    pub fn flush(
        &mut self,
        env: &mut Env,
        number: ConnectionNumber,
        store: &Store,
        heartbeat: impl Fn(u64) -> Pulse,
    ) {
        let has_room = |env: &Env| env.connections.has_room(number, End::Server);
        while has_room(env)
            && let Some(due) = self.pipeline.poll_response(env.now)
        {
            let (answers, timings) = due.answers.into_iter().unzip();
            let response =
                PipelineResponse { answers, pulse: Some(heartbeat(due.received)), ..Default::default() };
            env.send(number, End::Server, Frame::Answers { response, timings });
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
            env.wake_connection(number, self.pipeline.next_response());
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
