//! A subscriber of the whole log: the shipped [`Cursor`], and the one stream that it keeps open.

use quorumline_api::{Error, SubscribeResponse};
use quorumline_client::routing::{ConnectionId, Cursor, Routes, Seen};
use quorumline_client::{Event, Start};
use quorumline_lab::history::{Excerpt, Position};
use quorumline_lab::system::quorumline::digested;
use quorumline_network::Time;
use quorumline_network::tcp::End;

use crate::player::connections::ConnectionNumber;
use crate::player::env::{CLUSTER, Env};
use crate::player::frame::Frame;

pub enum News {
    Delivered(Excerpt),
    /// The log was trimmed past the subscriber, which starts again at this position.
    Restarted(Position),
}

pub struct Subscriber {
    pub cursor: Cursor,
    source: Option<ConnectionId>,
    /// When to ask the source, if it has yet to be asked.
    opens_at: Option<Time>,
    /// Counts the streams, so that what is still arriving on an earlier one can be ignored.
    stream: u64,
}

impl Subscriber {
    pub fn new(now: Time, from: Position) -> Subscriber {
        let cursor = Cursor::new(now, Start::Position(from), String::new(), None);
        Subscriber { cursor, source: None, opens_at: None, stream: 0 }
    }

    /// The index of the endpoint that feeds it.
    pub fn endpoint(&self) -> Option<usize> {
        self.source.map(|source| source.replica)
    }

    pub fn handle_entries(
        &mut self,
        now: Time,
        routes: &impl Routes,
        seen: &Seen,
        stream: u64,
        response: Result<SubscribeResponse, Error>,
    ) -> Option<News> {
        if stream != self.stream {
            return None;
        }
        seen.handle_received(&response);
        match response {
            Ok(response) => {
                self.cursor.handle_response(now, seen.position(), response);
                let Event::Entries(entries) = self.cursor.poll_event()? else { return None };
                Some(News::Delivered(entries.iter().map(digested).collect()))
            }
            Err(error) => {
                self.source = None;
                let first =
                    self.cursor.handle_error(now, routes, seen.position(), error).err()?.first_position;
                (first > 0).then(|| {
                    *self = Subscriber { stream: self.stream, ..Subscriber::new(now, first) };
                    News::Restarted(first)
                })
            }
        }
    }

    /// Moves the stream to where the cursor wants it. Returns when to look again.
    pub fn tick(&mut self, env: &mut Env, routes: &impl Routes, seen: Position) -> Time {
        let number = |source: ConnectionId| source.generation as ConnectionNumber;
        let wanted = self.cursor.choose(env.now, routes);
        if wanted != self.source {
            if let Some(old) = self.source.filter(|old| routes.is_open(*old)) {
                env.send(number(old), End::Client, Frame::Unsubscribe);
            }
            (self.source, self.stream) = (wanted, self.stream + 1);
            self.opens_at = wanted.map(|_| env.now + self.cursor.pause());
        }
        if let Some(source) = self.source
            && self.opens_at.take_if(|at| *at <= env.now).is_some()
        {
            let request = self.cursor.request(CLUSTER, seen);
            env.send(number(source), End::Client, Frame::Subscribe { stream: self.stream, request });
        }
        let stays_until =
            Some(self.cursor.stays_until()).filter(|until| *until > env.now).unwrap_or(Time::MAX);
        self.cursor.next_doubt().min(stays_until).min(self.opens_at.unwrap_or(Time::MAX))
    }
}
