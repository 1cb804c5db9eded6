//! Keeps retries from feeding an overload.
//!
//! If every call refused as busy came back when told to, the load would grow with the backlog, to many
//! times what the callers offer. So they take turns, in a window that each refusal halves and each answer
//! widens. They use whatever capacity is spare, and one may always try.
//!
//! The newest go first. Otherwise a call that met one bad moment would wait behind a whole outage, and the
//! spare capacity would go to calls whose time is nearly up. Calls in doubt go before all the others,
//! since only an answer can tell their callers what happened.

use std::{collections::BTreeSet, time::Duration};

use super::CallId;

#[derive(Default)]
pub struct Backlog {
    /// Each with whether it is in doubt. The last is next.
    waiting: BTreeSet<(bool, CallId)>,
    trying: BTreeSet<CallId>,
    /// How many may try beyond the first.
    window: usize,
    closed_until: Duration,
}

impl Backlog {
    pub fn handle_busy(&mut self, call: CallId) {
        self.trying.remove(&call);
        self.window /= 2;
    }

    /// A replica that refuses even fresh calls has no room to spare.
    pub fn close(&mut self, until: Duration) {
        self.closed_until = until;
    }

    pub fn handle_finished(&mut self, call: CallId, answered: bool) {
        self.trying.remove(&call);
        self.waiting.remove(&(false, call));
        self.waiting.remove(&(true, call));
        self.window = (self.window + usize::from(answered)).min(self.waiting.len() + self.trying.len());
    }

    /// Whether it is the call's turn. If not, the call will come out of `poll_turn`.
    pub fn ask_turn(&mut self, call: CallId, in_doubt: bool) -> bool {
        let has_turn = self.trying.contains(&call);
        if !has_turn {
            self.waiting.insert((in_doubt, call));
        }
        has_turn
    }

    /// The next call whose turn has come.
    pub fn poll_turn(&mut self, now: Duration) -> Option<CallId> {
        if now < self.closed_until {
            self.window = 0;
        }
        if self.trying.len() > self.window {
            return None;
        }
        let (_, call) = self.waiting.pop_last()?;
        self.trying.insert(call);
        Some(call)
    }
}
