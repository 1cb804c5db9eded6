//! Log lines for denials and administrative acts, under the target `audit`.
//!
//! Each service has a rate limit for each of the two. So no flood fills the disk, or hides another service's lines or
//! the flooder's own acts. A line says how many before it were omitted.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use quorumline_api::{Code, Error};
use tracing::{info, warn};

use crate::limits::{AUDIT_ACTS, AUDIT_DENIALS, AUDIT_TEXT_BYTES_MAX, TALLIES_MAX};

#[derive(Default)]
pub struct Audit {
    denials: Mutex<RateLimit>,
    acts: Mutex<RateLimit>,
}

impl Audit {
    /// `forwarded_for` is whom a follower says that it speaks for: the author, and then the followers on the way.
    pub fn log_denial(&self, service: &str, forwarded_for: &str, reason: &str) {
        let Some(omitted) = self.denials.lock().admit(Instant::now(), AUDIT_DENIALS) else { return };
        let (forwarded_for, omitted) = (cut(forwarded_for), Some(omitted).filter(|count| *count > 0));
        warn!(target: "audit", service = cut(service), forwarded_for, reason = cut(reason), omitted, "denied");
    }

    /// An act that is known to have changed nothing is not logged.
    pub fn log_act(&self, service: &str, forwarded_for: &str, act: &str, result: Result<(), &Error>) {
        let outcome = match result.map_err(Error::code) {
            Ok(()) => "done",
            Err(Code::OutcomeUnknown) => "unknown",
            Err(_) => return,
        };
        self.log(service, forwarded_for, act, outcome);
    }

    /// For an act that goes on, or takes effect, even if its caller hangs up.
    pub fn log_start(&self, service: &str, act: &str) {
        self.log(service, "", act, "started");
    }

    fn log(&self, service: &str, forwarded_for: &str, act: &str, outcome: &str) {
        let Some(omitted) = self.acts.lock().admit(Instant::now(), AUDIT_ACTS) else { return };
        let (forwarded_for, omitted) = (cut(forwarded_for), Some(omitted).filter(|count| *count > 0));
        info!(target: "audit", service, forwarded_for, act = cut(act), outcome, omitted, "administrative act");
    }
}

/// The denials of certificates that count for no service. Each holder has a rate limit, since some trusted authority has named it.
#[derive(Default)]
pub struct Refusals {
    by_holder: Mutex<HashMap<String, Audit>>,
    /// For those that come while the table is full.
    others: Audit,
}

impl Refusals {
    pub fn log(&self, holder: &str, reason: &str) {
        let (holder, mut table) = (cut(holder).unwrap_or_default(), self.by_holder.lock());
        if table.len() == TALLIES_MAX {
            let now = Some(Instant::now());
            table.retain(|_, audit| audit.denials.get_mut().full_at > now);
        }
        let has_room = table.len() < TALLIES_MAX || table.contains_key(holder);
        let audit = if has_room { table.entry(holder.into()).or_default() } else { &self.others };
        audit.log_denial(holder, "", reason);
    }
}

fn cut(text: &str) -> Option<&str> {
    Some(&text[..text.floor_char_boundary(AUDIT_TEXT_BYTES_MAX)]).filter(|text| !text.is_empty())
}

/// A token bucket, kept as the time at which it is full again.
#[derive(Default)]
pub(super) struct RateLimit {
    full_at: Option<Instant>,
    pub omitted: u64,
}

impl RateLimit {
    /// If a line may be written now: how many were omitted since the last.
    pub fn admit(&mut self, now: Instant, (burst, spacing): (u32, Duration)) -> Option<u64> {
        let full_at = self.full_at.map_or(now, |at| at.max(now)) + spacing;
        if full_at > now + burst * spacing {
            self.omitted += 1;
            return None;
        }
        self.full_at = Some(full_at);
        Some(std::mem::take(&mut self.omitted))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flood_gets_a_burst_and_then_a_line_now_and_then_that_counts_the_rest() {
        let (mut limit, start, second) = (RateLimit::default(), Instant::now(), Duration::from_secs(1));
        let mut flood = |at| Vec::from_iter((0..100).filter_map(|_| limit.admit(at, (3, second))));
        assert_eq!(flood(start), [0, 0, 0]);
        assert_eq!(flood(start + second), [97]);
        assert_eq!(flood(start + 60 * second), [99, 0, 0]);
    }
}
