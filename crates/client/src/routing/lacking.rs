//! The sources that lack what a subscription needs, and when to stop hoping for another.

use std::collections::BTreeMap;
use std::time::Duration;

use quorumline_api::Error;

use crate::limits::DETOUR;

#[derive(Default)]
pub struct Lacking {
    /// The replicas that cannot feed us until we have reached a position: the first of their log, or for a follower
    /// that does not keep the prefix, `u64::MAX`.
    pub useless_before: BTreeMap<usize, u64>,
    /// Of the `TRIMMED`s that were passed over, the one with the longest log.
    trimmed: Option<Error>,
    /// Our position at the last check, and when a check first found it unchanged. Before that the user may have been away.
    checked: u64,
    stuck_since: Option<Duration>,
}

impl Lacking {
    pub fn is_useless(&self, replica: usize, next: u64) -> bool {
        self.useless_before.get(&replica).is_some_and(|first| next < *first)
    }

    pub fn handle_trimmed(&mut self, replica: usize, next: u64, error: &Error) {
        self.useless_before.insert(replica, error.first_position.max(next.saturating_add(1)));
        if self.trimmed(next).is_none_or(|known| error.first_position < known.first_position) {
            self.trimmed = Some(error.clone());
        }
    }

    /// It says more than that a follower does not keep the prefix, since a snapshot cures it.
    pub fn trimmed(&self, next: u64) -> Option<&Error> {
        self.trimmed.as_ref().filter(|error| next < error.first_position)
    }

    /// A source that is cut off has nothing to send, and never says `TRIMMED`. So the others' word stands after a while.
    pub fn check(&mut self, now: Duration, next: u64, is_arriving: bool) -> Result<(), Error> {
        let Some(trimmed) = self.trimmed(next).cloned() else { return Ok(()) };
        let is_stuck = std::mem::replace(&mut self.checked, next) == next && !is_arriving;
        self.stuck_since = is_stuck.then(|| self.stuck_since.unwrap_or(now));
        if self.stuck_since.is_some_and(|since| now >= since + DETOUR) { Err(trimmed) } else { Ok(()) }
    }
}

/// A snapshot costs a follower its log. So when one source has trimmed what it needs, it first asks the others.
#[derive(Default)]
pub struct Search {
    pub trimmed_at: Vec<usize>,
    /// Sources that have not answered by then are passed over.
    pub until: Duration,
}

impl Search {
    pub fn handle_trimmed(&mut self, now: Duration, replica: usize) {
        if !self.trimmed_at.contains(&replica) {
            self.trimmed_at.push(replica);
            self.until = now + DETOUR;
        }
    }
}
