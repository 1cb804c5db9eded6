//! Where a follower may stand: between two requests, at a position whose revision is known.
//!
//! A response ends wherever it is full. So it also names its last *stop*, and the follower holds back what lies beyond.

use quorumline_api::Error;

use super::selection::Selection;
use crate::errors;
use crate::limits::UNCUT_REQUEST_BYTES_MAX;
use crate::service::role::{Role, with_summary};

#[derive(Default)]
pub struct Stops {
    /// The subscriber's position is the end of a request, if the store has the whole log.
    is_at_end_of_request: bool,
    /// What has been sent since the last stop, where the store no longer knows of any.
    unstopped_bytes: usize,
}

impl Stops {
    pub fn handle_moved(&mut self, is_at_end_of_request: bool) {
        self.is_at_end_of_request = is_at_end_of_request;
    }

    /// The position and the revision of the last stop up to the end of this response, or zeros.
    pub fn last(&mut self, role: &dyn Role, sent: &Selection, revision: u64) -> Result<(u64, u64), Error> {
        let (store, end) = (role.store(), (sent.position, revision));
        let stop = if with_summary(store, |summary| summary.position == sent.position)? {
            Some(end)
        } else if role.check_keeps("").is_ok() {
            self.is_at_end_of_request.then_some(end)
        } else {
            // A mirror of prefixes knows only where it has lately stood itself. Before that, the last entry that it has
            // of a request must do for the request's end, or the follower would hold back without a bound.
            self.unstopped_bytes += sent.bytes();
            let is_overdue = self.unstopped_bytes >= UNCUT_REQUEST_BYTES_MAX && !sent.ends_within_request;
            let stood_at =
                store.last_head_until(sent.position).map_err(|error| errors::unreadable(error.into()))?;
            stood_at.or(is_overdue.then_some(end)).inspect(|_| self.unstopped_bytes = 0)
        };
        Ok(stop.filter(|(_, revision)| *revision > 0).unwrap_or_default())
    }
}
