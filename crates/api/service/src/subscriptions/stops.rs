//! Where a follower may stand: between two requests, at a position whose revision is known.
//!
//! A response ends wherever it is full. So it also names its last *stop*, and the follower holds back what lies beyond.

use quorumline_api::Error;
use quorumline_port::errors;
use quorumline_state::{Place, is_control_key};

use super::selection::Selection;
use crate::role::{Role, with_summary};
use crate::subscriptions::limits::UNCUT_REQUEST_BYTES_MAX;

#[derive(Default)]
pub struct Stops {
    /// The subscriber's position is the end of a request, if the store has the whole log.
    is_at_end_of_request: bool,
    /// What has been sent since the last stop, where the store no longer knows of any.
    unstopped_bytes: usize,
    latest: (u64, u64),
    /// An entry has had a [`Place`], so all later ones are from cluster version 3 and have theirs.
    has_places: bool,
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
            // A mirror of prefixes knows only where it has lately stood itself, and where some requests began. Failing both, the last
            // entry that it has of a request must do for the request's end, or the follower would hold back without a bound.
            self.unstopped_bytes += sent.bytes();
            let is_overdue = self.unstopped_bytes >= UNCUT_REQUEST_BYTES_MAX && !sent.ends_within_request;
            let stood_at =
                store.last_head_until(sent.position).map_err(|error| errors::unreadable(error.into()))?;
            let began_at = self.before_last_request(sent).filter(|stop| *stop > self.latest);
            let is_in_gap = |(position, _): (u64, u64)| {
                with_summary(store, |it| it.histories.end_of_gap(position.saturating_sub(1)).is_some())
            };
            let began_at = began_at.filter(|stop: &(u64, u64)| is_in_gap(*stop) == Ok(false));
            let stop = stood_at.max(began_at).or(is_overdue.then_some(end));
            stop.inspect(|stop| (self.latest, self.unstopped_bytes) = (*stop, 0))
        };
        Ok(stop.filter(|(_, revision)| *revision > 0).unwrap_or_default())
    }

    /// The position and the revision just before the last request that has changed a key in this response.
    fn before_last_request(&mut self, sent: &Selection) -> Option<(u64, u64)> {
        let (runs, mut before) = (sent.pin()?, None);
        for entry in runs.iter().flat_map(|run| &run.page.entries[run.entries.clone()]) {
            let Some(meta) = &entry.meta else { continue };
            self.has_places |= meta.place != 0;
            if self.has_places
                && !entry.key_bytes().is_empty()
                && !is_control_key(entry.key_bytes())
                && !entry.deleted
            {
                let index = u64::from(Place::from_number(meta.place).index);
                before = entry.position.checked_sub(index + 1).zip(meta.revision.checked_sub(1));
            }
        }
        before
    }
}
