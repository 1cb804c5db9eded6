//! Keeps retries from feeding an overload.
//!
//! If every call refused as busy came back when told to, the load would grow with the backlog, to many
//! times what the callers offer. So they take turns, oldest first, in a window that each refusal halves
//! and each answer widens. They use whatever capacity is spare, and one may always try.

use std::collections::BTreeSet;

use super::CallId;

#[derive(Default)]
pub struct Backlog {
    waiting: BTreeSet<CallId>,
    trying: BTreeSet<CallId>,
    /// How many may try beyond the first.
    window: usize,
}

impl Backlog {
    pub fn handle_busy(&mut self, call: CallId) {
        self.trying.remove(&call);
        self.waiting.insert(call);
        self.window /= 2;
    }

    pub fn handle_finished(&mut self, call: CallId, answered: bool) {
        self.trying.remove(&call);
        self.waiting.remove(&call);
        self.window = (self.window + usize::from(answered)).min(self.waiting.len() + self.trying.len());
    }

    pub fn holds(&self, call: CallId) -> bool {
        self.waiting.contains(&call)
    }

    /// The next call whose turn has come.
    pub fn poll_turn(&mut self) -> Option<CallId> {
        if self.trying.len() > self.window {
            return None;
        }
        let call = self.waiting.pop_first()?;
        self.trying.insert(call);
        Some(call)
    }
}
