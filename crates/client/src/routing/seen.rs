//! The position of a session: the highest that any answer, error or subscription has shown to the caller.
//!
//! Each of those passes through here before the caller gets it.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use quorumline_api::{Error, SubscribeResponse, answer::Response};

use super::Failure;
use super::losses::Losses;

#[derive(Default)]
pub struct Seen(AtomicU64, Losses);

impl Seen {
    /// A session that continues from `position`.
    pub fn new(position: u64) -> Self {
        Self(position.into(), Losses::default())
    }

    /// What it has seen that the log has lost.
    pub fn losses(&self) -> &Losses {
        &self.1
    }

    pub(crate) fn with_losses(self, losses: Losses) -> Self {
        Self(self.0, losses)
    }

    pub fn position(&self) -> u64 {
        self.0.load(Relaxed)
    }

    /// A call with this many writes has ended.
    pub fn handle_result(&self, result: &Result<Response, Failure>, writes: usize) {
        self.raise(match result {
            Ok(response) => response.position_shown(writes),
            Err(failure) => failure.refusal().map_or(0, Error::position_shown),
        });
    }

    /// A subscription has received a response, or its stream has ended with an error.
    pub fn handle_received(&self, received: &Result<SubscribeResponse, Error>) {
        self.raise(received.as_ref().map_or_else(Error::position_shown, SubscribeResponse::position_shown));
    }

    /// For a position that is known in another way, such as that of a follower's own copy.
    pub(crate) fn raise(&self, position: u64) {
        self.1.handle_move(self.0.fetch_max(position, Relaxed), position);
    }
}
