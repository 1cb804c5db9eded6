//! Where a follower may stand: between two requests, at a position whose revision is known.
//!
//! A response ends wherever it is full. So it also names its last *stop*, and the follower holds back what lies beyond.

use quorumline_api::Error;
use quorumline_port::errors;
use quorumline_state::Place;

use super::selection::Selection;
use crate::role::{Role, with_summary};
use crate::subscriptions::limits::UNCUT_REQUEST_BYTES_MAX;

#[derive(Default)]
pub struct Stops {
    /// The subscriber's position is the end of a request, if the store has the whole log.
    is_at_end_of_request: bool,
    /// What has been sent since the last stop, where the store no longer knows of any.
    unstopped_bytes: usize,
    /// The end of a request whose entries have been sent, while that lies beyond the last response, and its revision.
    ahead: Option<(u64, u64)>,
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
            // A mirror of prefixes knows where it has lately stood itself, and the ends of requests from cluster version 4 on.
            // Among older entries, the last that it has of a request must do, or the follower would hold back without a bound.
            let stood_at =
                store.last_head_until(sent.position).map_err(|error| errors::unreadable(error.into()))?;
            let known = stood_at.max(self.last_end_of_request(sent));
            self.unstopped_bytes += sent.bytes();
            let is_overdue = self.unstopped_bytes >= UNCUT_REQUEST_BYTES_MAX
                && !sent.ends_within_request
                && self.ahead.is_none();
            known.or(is_overdue.then_some(end)).inspect(|_| self.unstopped_bytes = 0)
        };
        Ok(stop.filter(|(_, revision)| *revision > 0).unwrap_or_default())
    }

    /// The last end of a request that this response has reached, as far as entries tell, and the revision there.
    fn last_end_of_request(&mut self, sent: &Selection) -> Option<(u64, u64)> {
        let runs = sent.pin().unwrap_or_default();
        let ends = runs.iter().flat_map(|run| &run.page.entries[run.entries.clone()]).filter_map(|entry| {
            let meta = entry.meta.as_ref()?;
            let end = Place::from_number(meta.place, meta.request_length).end_of_request(entry.position)?;
            Some((end, meta.revision))
        });
        let mut reached = None;
        for end in self.ahead.take().into_iter().chain(ends) {
            *if end.0 <= sent.position { &mut reached } else { &mut self.ahead } = Some(end);
        }
        reached
    }
}
