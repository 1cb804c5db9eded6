//! When a pipeline's next response is due, and what goes into it.

use std::time::Duration;

use quorumline_api::limits::{PIPELINE_ANSWERS_BYTES, PIPELINE_HEARTBEAT_INTERVAL};

use crate::limits::HEARTBEAT_GRAIN;
use crate::unsent::{Author, Unsent};

/// One pipeline. `A` is an answer, with whatever its driver keeps beside it. `now` is the time since any moment that all of a
/// node's sessions share.
pub struct Session<A> {
    /// Each with its encoded size.
    unsent: Unsent<(usize, A)>,
    open_calls: usize,
    received: u64,
    wants_heartbeat: bool,
    heartbeat_due: Duration,
    report_due: Duration,
}

pub struct Response<A> {
    pub answers: Vec<A>,
    /// How many requests have been received.
    pub received: u64,
}

/// A new pipeline is owed a heartbeat.
impl<A> Default for Session<A> {
    fn default() -> Self {
        let (unsent, heartbeat_due, report_due) = Default::default();
        Self { unsent, open_calls: 0, received: 0, wants_heartbeat: true, heartbeat_due, report_due }
    }
}

impl<A> Session<A> {
    /// A request has come with so many calls, each of which must get one answer. One without calls is a probe.
    pub fn handle_request(&mut self, calls: usize) {
        self.received += 1;
        self.open_calls += calls;
        self.wants_heartbeat |= calls == 0;
    }

    /// `memory_bytes` is what the answer takes until it is sent.
    pub fn handle_answer(&mut self, author: Author, answer: A, encoded_bytes: usize, memory_bytes: usize) {
        self.open_calls -= 1;
        self.unsent.push(author, memory_bytes, (encoded_bytes, answer));
    }

    /// The node has news that the client should hear at once.
    pub fn hurry_heartbeat(&mut self) {
        self.wants_heartbeat = true;
    }

    /// Whether this author has asked for more than its link carries. Its large answers should then be refused.
    pub fn is_backed_up(&self, author: Author) -> bool {
        self.unsent.is_full_for(author)
    }

    pub fn unsent_bytes(&self) -> usize {
        self.unsent.bytes()
    }

    /// When a response is due, unless an answer or a request comes before. `None` if the client is owed nothing.
    pub fn next_response(&self) -> Option<Duration> {
        match self.wants_heartbeat || !self.unsent.is_empty() {
            true => Some(Duration::ZERO),
            false => (self.open_calls > 0).then_some(self.heartbeat_due),
        }
    }

    /// Call this only when the connection can take more, so that a busy client gets many answers in one response.
    pub fn poll_response(&mut self, now: Duration) -> Option<Response<A>> {
        self.next_response().filter(|due| *due <= now)?;
        let (mut answers, mut total) = (Vec::new(), 0);
        while let Some((_, answer)) = self.unsent.pop_if(|(bytes, _)| {
            total += bytes;
            answers.is_empty() || total <= PIPELINE_ANSWERS_BYTES
        }) {
            answers.push(answer);
        }
        Some(Response { answers, received: self.count_heartbeat(now) })
    }

    /// For a driver that is holding a response back, and must not fall silent meanwhile: when the next heartbeat is due.
    pub fn next_heartbeat(&self) -> Duration {
        if self.wants_heartbeat { Duration::ZERO } else { self.heartbeat_due }
    }

    /// A heartbeat leaves now. Returns how many requests have been received.
    pub fn count_heartbeat(&mut self, now: Duration) -> u64 {
        let latest = now + PIPELINE_HEARTBEAT_INTERVAL;
        let excess = Duration::from_nanos(latest.as_nanos() as u64 % HEARTBEAT_GRAIN.as_nanos() as u64);
        (self.wants_heartbeat, self.heartbeat_due) = (false, latest - excess);
        self.received
    }

    /// More of a large request has arrived. Returns whether to tell the client, which is waiting for a sign of life.
    pub fn poll_report(&mut self, now: Duration) -> bool {
        let is_due = now >= self.report_due;
        if is_due {
            self.report_due = now + PIPELINE_HEARTBEAT_INTERVAL;
        }
        is_due
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn answers_that_have_piled_up_leave_in_small_responses() {
        let mut session = Session::default();
        for bytes in [5000, 5000, 5000, 5000, 100_000, 10, 10] {
            session.handle_request(1);
            session.handle_answer(Author::CALLER, (), bytes, bytes);
        }
        let sizes = std::iter::from_fn(|| Some(session.poll_response(Duration::ZERO)?.answers.len()));
        assert_eq!(Vec::from_iter(sizes), [3, 1, 1, 2]);
        assert_eq!(session.unsent_bytes(), 0);
    }

    #[test]
    fn a_client_hears_something_in_every_interval_while_a_call_is_open_and_nothing_after() {
        let (mut session, mut heard_at) = (Session::default(), Vec::new());
        session.handle_request(2);
        for ms in 1..200 {
            if [31, 95].contains(&ms) {
                session.handle_answer(Author::CALLER, (), 1, 1);
            }
            heard_at.extend(session.poll_response(Duration::from_millis(ms)).map(|_| ms));
        }
        assert_eq!(heard_at, [1, 20, 31, 48, 68, 88, 95]);
    }
}
