//! Progress: while a client can reach a majority, its appends complete and its subscription moves.
//!
//! "Complete" has no time limit, but a client's patience has. So an unanswered append is a breach only
//! if, for all of its wait, its floor left ample time. Where the system may rightly shed load (it refused
//! this append, or refused others while the site was congested, or links were throttled) it is enough that
//! some append of that site got through. An excused append is still infinitely slow in the figures.

use super::requests::{Frontier, acknowledgements};
use super::{Findings, Promise};
use crate::history::{Append, Call, History, Micros, Outcome, PATIENCE};
use crate::measure::{Floors, seconds};
use crate::scenario::{Effect, Site};

/// A wait this long is slow, and a floor this long is not ample.
const SLOW: Micros = PATIENCE / 10;
const FLOOR_MS_MAX: f64 = (SLOW / 1000) as f64;
/// A site is congested while more than one in this many of its appends is slow.
const CONGESTED_ONE_IN: usize = 4;

pub fn check(history: &History, findings: &mut Findings) {
    let floors = Floors::new(history);
    check_appends(history, &floors, findings);
    check_subscribers(history, &floors, findings);
    for (site, name) in history.sites().iter().enumerate() {
        let answered = history.read_backs.iter().any(|read_back| read_back.site == site);
        findings.require(Promise::Progress, answered, || format!("{name} could not be read back at the end"));
        let crash = history.crashes.iter().find(|crash| crash.site == site);
        findings.require(Promise::NoCrash, crash.is_none(), || {
            crash.map_or_else(String::new, |crash| {
                format!("{name} stopped at {} s: {}", seconds(crash.at), crash.detail)
            })
        });
    }
}

/// Moments at sites, sorted so that they can be counted.
struct Moments(Vec<(Site, Micros)>);

impl Moments {
    fn of(history: &History, moment: impl Fn(&Append) -> Option<Micros>) -> Moments {
        let originals = history.appends.iter().filter(|append| !append.copy && append.lease.is_none());
        let mut moments: Vec<_> =
            originals.filter_map(|append| Some((append.call.site, moment(append)?))).collect();
        moments.sort_unstable();
        Moments(moments)
    }

    /// How many fell at the site within a client's patience after `from`.
    fn after(&self, site: Site, from: Micros) -> usize {
        let until = |time| self.0.partition_point(|&moment| moment <= (site, time));
        until(from + PATIENCE) - until(from)
    }
}

fn check_appends(history: &History, floors: &Floors, findings: &mut Findings) {
    let is_slow = |append: &Append| !append.outcome.is_answer() || append.call.done - append.call.due > SLOW;
    let all = Moments::of(history, |append| Some(append.call.due));
    let slow = Moments::of(history, |append| is_slow(append).then_some(append.call.due));
    let answers = Moments::of(history, |append| append.outcome.is_answer().then_some(append.call.done));
    let is_refused = |append: &Append| matches!(append.outcome, Outcome::Refused(_));
    let refusals = Moments::of(history, |append| is_refused(append).then_some(append.call.due));
    for append in history.appends.iter().filter(|append| append.is_timed()) {
        let Call { site, due, .. } = append.call;
        // Slowness alone would let a stall excuse itself.
        let is_congested = |from| {
            refusals.after(site, from) > 0
                && slow.after(site, from) * CONGESTED_ONE_IN > all.after(site, from)
        };
        let is_excused = || {
            let may_shed = is_refused(append)
                || is_congested(due)
                || is_congested(due - 1 - PATIENCE)
                || is_throttled(history, due, due + PATIENCE);
            floors.highest_ms(site, due, due + PATIENCE) > FLOOR_MS_MAX
                || (may_shed && answers.after(site, due) > 0)
        };
        findings.require(Promise::Progress, append.outcome.is_answer() || is_excused(), || {
            let (id, site, due_s) = (append.request, &history.sites()[site], seconds(due));
            format!(
                "request {id}, due at {site} at {due_s} s with a majority in reach, got {:?}",
                append.outcome
            )
        });
    }
}

fn is_throttled(history: &History, from: Micros, to: Micros) -> bool {
    let mut faults = history.faults.iter().filter(|fault| fault.from < to && from < fault.to);
    faults.any(|fault| matches!(fault.strike.effect, Effect::Throttle { .. }))
}

/// A subscriber that is still owed an entry at the end must at least have moved lately.
fn check_subscribers(history: &History, floors: &Floors, findings: &mut Findings) {
    let Some(end) = history.appends.iter().map(|append| append.call.done).max() else { return };
    let owed = Frontier::new(acknowledgements(history)).before(end - PATIENCE);
    for (index, feed) in history.feeds.iter().enumerate() {
        let subscription = &feed.subscription;
        let was_resumed = history.feeds[index + 1..]
            .iter()
            .any(|later| later.subscription.subscriber == subscription.subscriber);
        if was_resumed || floors.highest_ms(subscription.site, end - PATIENCE, end) > FLOOR_MS_MAX {
            continue;
        }
        let last = feed
            .deliveries
            .iter()
            .rev()
            .find_map(|delivery| Some((delivery.at, delivery.entries.last()? + 1)));
        let (moved, next) = last.unwrap_or((subscription.at, subscription.from));
        findings.require(Promise::Progress, next > owed || moved > end - PATIENCE, || {
            format!("subscriber {} has waited for {next} since {} s", subscription.subscriber, seconds(moved))
        });
    }
}
