//! Lets many callers share one barrier.
//!
//! A barrier is an empty command. Once it is applied, a majority has committed something since it was submitted, and
//! the local state has all that was acknowledged before. A caller may therefore share
//! any barrier that has not been submitted yet, and never one that has.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::limits::{BARRIER_SPACING, BARRIERS_MAX, GATHERED_MAX};

pub struct Barriers<T> {
    /// The ticket of the barrier that is not submitted yet, and those who wait for it.
    next: Option<(u64, Vec<T>)>,
    not_before: Duration,
    submitted_max: usize,
    /// By ticket.
    submitted: BTreeMap<u64, Vec<T>>,
}

impl<T> Default for Barriers<T> {
    fn default() -> Self {
        Self {
            next: None,
            not_before: Duration::ZERO,
            submitted_max: BARRIERS_MAX,
            submitted: BTreeMap::new(),
        }
    }
}

impl<T> Barriers<T> {
    /// Adds a caller to the next barrier, which takes `ticket` if it has none yet. Returns the barrier's
    /// ticket, or the token if too many are waiting.
    pub fn join(&mut self, ticket: u64, token: T) -> Result<u64, T> {
        let (ticket, tokens) = self.next.get_or_insert_with(|| (ticket, Vec::new()));
        if tokens.len() == GATHERED_MAX {
            return Err(token);
        }
        tokens.push(token);
        Ok(*ticket)
    }

    /// Asks for a barrier that nobody waits for.
    pub fn request(&mut self, ticket: u64) {
        self.next.get_or_insert_with(|| (ticket, Vec::new()));
    }

    pub fn is_under_way(&self) -> bool {
        self.next.is_some() || !self.submitted.is_empty()
    }

    pub fn set_submitted_max(&mut self, count: usize) {
        self.submitted_max = count;
    }

    pub fn next_due(&self) -> Option<Duration> {
        (self.next.is_some() && self.submitted.len() < self.submitted_max).then_some(self.not_before)
    }

    /// The ticket of a barrier that must be submitted now.
    pub fn poll_due(&mut self, now: Duration) -> Option<u64> {
        self.next_due().filter(|due| *due <= now)?;
        let (ticket, tokens) = self.next.take()?;
        self.submitted.insert(ticket, tokens);
        self.not_before = now + BARRIER_SPACING;
        Some(ticket)
    }

    /// Those who waited for the command with this ticket, if it is a barrier.
    pub fn handle_applied(&mut self, ticket: u64) -> Vec<T> {
        self.submitted.remove(&ticket).unwrap_or_default()
    }

    pub fn into_tokens(self) -> impl Iterator<Item = T> {
        self.submitted.into_iter().chain(self.next).flat_map(|(_, tokens)| tokens)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_read_shares_the_next_barrier_and_never_one_that_was_submitted() {
        let (mut barriers, now) = (Barriers::default(), Duration::from_secs(1));
        assert_eq!([barriers.join(1, 'a'), barriers.join(2, 'b')], [Ok(1), Ok(1)]);
        assert_eq!(barriers.poll_due(now), Some(1));
        assert_eq!(barriers.join(3, 'c'), Ok(3));
        assert_eq!([barriers.poll_due(now), barriers.poll_due(now + BARRIER_SPACING)], [None, Some(3)]);
        assert_eq!(barriers.handle_applied(1), ['a', 'b']);
        assert_eq!(barriers.handle_applied(3), ['c']);
    }
}
