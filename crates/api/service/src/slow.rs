//! Logs slow requests, with where their time went.
//!
//! Stamping each request at each stage would cost every fast one. A request that takes a second has waited for something that the node
//! itself can see, so the node notes that four times a second, and a slow request gets the notes of its time.

use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use quorumline_port::traffic::{Kind, Slow, Traffic};
use tracing::warn;

use crate::limits::{HINDRANCE_INTERVAL, HINDRANCES_MAX};
use crate::role::Role;

const LATE: &str = "paused or short of processor time";
const FORGOTTEN: &str = "too long ago to tell";

/// From when on each state has held, and until when the last has.
struct Timeline {
    changes: VecDeque<(Instant, &'static str)>,
    until: Instant,
}

impl Timeline {
    /// A state that is seen now counts since the last look, except for the time by which this look is late.
    fn note(&mut self, now: Instant, state: &'static str) {
        let due = self.until + HINDRANCE_INTERVAL;
        let late = (now > due + HINDRANCE_INTERVAL / 2).then_some((due, LATE));
        for (since, state) in [(self.until, state)].into_iter().chain(late) {
            if self.changes.back().is_none_or(|(_, last)| *last != state) {
                self.changes.push_back((since, state));
            }
        }
        self.changes.drain(..self.changes.len().saturating_sub(HINDRANCES_MAX));
        self.until = now;
    }

    /// The longest first.
    fn account(&self, began: Instant, ended: Instant) -> String {
        let starts = || [(began, FORGOTTEN)].into_iter().chain(self.changes.iter().copied());
        let ends = starts().skip(1).map(|(since, _)| since).chain([ended]);
        let mut spent = BTreeMap::<_, Duration>::new();
        for ((since, state), until) in starts().zip(ends) {
            *spent.entry(state).or_default() += until.min(ended).saturating_duration_since(since.max(began));
        }
        let mut spent = Vec::from_iter(spent.into_iter().filter(|(_, time)| time.as_millis() > 0));
        spent.sort_by_key(|(_, time)| Reverse(*time));
        Vec::from_iter(spent.iter().map(|(state, time)| format!("{} ms {state}", time.as_millis())))
            .join("; ")
    }
}

/// Never returns.
pub async fn run(traffic: &Traffic, role: &dyn Role) {
    let mut requests = traffic.slow.lock().await;
    let mut timeline = Timeline { changes: VecDeque::new(), until: Instant::now() };
    loop {
        let slow =
            tokio::time::timeout_at((timeline.until + HINDRANCE_INTERVAL).into(), requests.recv()).await;
        let slow_disk =
            (role.disk_calls().oldest_age() > HINDRANCE_INTERVAL).then_some("waiting for its own disk");
        timeline
            .note(Instant::now(), slow_disk.or(role.hindrance()).unwrap_or("with nothing unusual in sight"));
        let Ok(Some(Slow { timer, ended, service, forwarded_for, outcome, omitted })) = slow else {
            continue;
        };
        warn!(
            target: "slow",
            service = &*service,
            forwarded_for = Some(&*forwarded_for).filter(|it| !it.is_empty()),
            kind = Kind::NAMES[timer.kind as usize],
            key = &*timer.key.text(),
            took_ms = (ended - timer.began).as_millis() as u64,
            spent = timeline.account(timer.began, ended),
            outcome,
            omitted = Some(omitted).filter(|count| *count > 0),
            "slow request"
        );
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_request_gets_the_states_of_its_own_time_and_a_late_look_counts_as_a_pause() {
        let start = Instant::now();
        let at = |ms| start + Duration::from_millis(ms);
        let mut timeline = Timeline { changes: VecDeque::new(), until: start };
        for (ms, state) in [(250, "calm"), (500, "cut off"), (750, "cut off"), (3000, "calm"), (3250, "calm")]
        {
            timeline.note(at(ms), state);
        }
        assert_eq!(
            timeline.account(at(200), at(3100)),
            format!("2000 ms {LATE}; 500 ms cut off; 400 ms calm")
        );
        (1..=HINDRANCES_MAX as u64)
            .for_each(|step| timeline.note(at(3250 + step), ["a", "b"][step as usize % 2]));
        assert_eq!(timeline.account(at(3000), at(3252)), format!("250 ms {FORGOTTEN}; 1 ms a; 1 ms b"));
    }
}
