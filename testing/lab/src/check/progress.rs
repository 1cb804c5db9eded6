//! Progress: while a client can reach a majority, its appends and reads complete and its subscription moves.
//!
//! "Complete" has no time limit, but a client's patience has. An append that was refused, or that had no answer
//! when its patience ran out, is a breach unless one of two things excuses it:
//!
//! - At some time while it waited, its site had no majority in reach, or only one that is seconds away,
//!   and it never had a near one for [`AMPLE`] without a break.
//! - It was *shed*: it was due while the offered load was more than the links or the machine could carry (see
//!   [`capacity`](super::capacity)), the system used at least half of that capacity, and the append's site still
//!   got answers to others. The verdict counts these.
//!
//! A read is excused in the first way, or by any overload while it waited, since reads may give way to appends.
//! A stale read that its [own site's replica can answer](super::homes) needs no majority.
//! Long after the faults, each replica must be current while the load goes on, if its links can carry that.
//!
//! An excused append is still infinitely slow in the figures. Long gaps between answers are for [`stalls`](super::stalls).

use rayon::prelude::*;

use super::capacity::{Overloads, can_catch_up};
use super::homes::Homes;
use super::requests::{Frontier, acknowledgements};
use super::spells::{AMPLE, FLOOR_MS_MAX, Spell};
use super::{Findings, Promise, rejoins};
use crate::history::{Append, Call, History, Micros, Outcome, PATIENCE, RollCall};
use crate::measure::{Floors, seconds};
use crate::scenario::Site;

/// An overload excuses nothing unless the system carries this share of what the overloaded resource could.
const CARRIED_SHARE_MIN: f64 = 0.5;
const SEARCH_STEP: usize = 100_000;

pub fn check(history: &History, spells: &[Spell], findings: &mut Findings) {
    let floors = Floors::new(history);
    let with_hogs = Overloads::with_hogs(history, &floors);
    check_appends(history, &floors, &with_hogs, findings);
    check_reads(history, &floors, &with_hogs, findings);
    check_roll_calls(history, &floors, &with_hogs, findings);
    rejoins::check(history, spells, &with_hogs, findings);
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

fn check_appends(history: &History, floors: &Floors, with_hogs: &Overloads, findings: &mut Findings) {
    // A copy is judged by its original. A rival for a lease is refused whenever another holds it, which is an answer.
    let is_turned_down =
        |append: &Append| append.lease.is_some() && matches!(append.outcome, Outcome::Refused(_));
    let owed = || history.appends.iter().filter(|append| !append.copy && !is_turned_down(append));
    let answered = owed().filter(|append| append.lease.is_none() && append.outcome.is_answer());
    let mut answers: Vec<(Site, Micros)> =
        answered.map(|append| (append.call.site, append.call.done)).collect();
    answers.par_sort_unstable();
    let answers_until = |site, time| answers.partition_point(|&answer| answer <= (site, time));
    let without_hogs = Overloads::without_hogs(history, floors);
    for append in owed() {
        let Call { site, due, done, .. } = append.call;
        let owed_from = if append.is_answered_in_time() { None } else { in_reach_from(floors, append.call) };
        let is_kept = owed_from.is_none();
        let overloads = if append.hog { with_hogs } else { &without_hogs };
        let times = owed_from.into_iter().flat_map(|time| [due, time]);
        let carried_share = times.filter_map(|time| overloads.carried_share(site, time)).reduce(f64::max);
        let is_shed = carried_share.is_some_and(|share| share >= CARRIED_SHARE_MIN)
            && answers_until(site, due + PATIENCE) > answers_until(site, due);
        if is_shed {
            findings.count_shed();
        }
        findings.require(Promise::Progress, is_kept || is_shed, || {
            let (id, site, due_s) = (append.request, &history.sites()[site], seconds(due));
            let overload = carried_share.map_or_else(String::new, |share| {
                format!(", in an overload in which {:.1}% of the capacity was used", 100.0 * share)
            });
            format!(
                "request {id}, due at {site} at {due_s} s with a majority in reach, got {:?} after {} s{overload}",
                append.outcome,
                seconds(done - due),
            )
        });
    }
}

fn check_reads(history: &History, floors: &Floors, overloads: &Overloads, findings: &mut Findings) {
    let homes = Homes::new(history);
    for read in &history.reads {
        let Call { site, due, done, .. } = read.call;
        let has_majority = || in_reach_from(floors, read.call).is_some();
        let is_kept = (read.answer.is_some() && done - due <= PATIENCE)
            || !(has_majority() || homes.can_answer(read))
            || overloads.any_in(due..done + 1);
        findings.require(Promise::Progress, is_kept, || {
            let kind = if read.session.is_some() { "stale" } else { "linearizable" };
            let source = if has_majority() { "a majority" } else { "its own replica" };
            let (site, due_s, wait_s) = (&history.sites()[site], seconds(due), seconds(done - due));
            format!("a {kind} read, due at {site} at {due_s} s with {source} in reach, had no answer after {wait_s} s")
        });
    }
}

fn check_roll_calls(history: &History, floors: &Floors, overloads: &Overloads, findings: &mut Findings) {
    let calm_from = history.faults.iter().map(|fault| fault.to).fold(0, Micros::max);
    let is_owed = |&&RollCall { site, at, .. }: &&RollCall| {
        floors.highest_ms(site, at, history.duration()) <= FLOOR_MS_MAX
            && !overloads.any_in(calm_from + AMPLE..history.duration())
            && can_catch_up(history, site, calm_from..at)
    };
    for &RollCall { site, at, is_current } in history.roll_calls.iter().filter(is_owed) {
        findings.require(Promise::Progress, is_current, || {
            let (site, calm_s) = (&history.sites()[site], seconds(at - calm_from));
            format!("{site} was not current {calm_s} s after the last fault, nor when the load ended")
        });
    }
}

/// From when a call had a near majority in reach, either for all of its wait or for [`AMPLE`] of it.
fn in_reach_from(floors: &Floors, Call { site, due, done, .. }: Call) -> Option<Micros> {
    let end = done.clamp(due, due + PATIENCE);
    let length = AMPLE.min(end - due);
    let is_in_reach = |from: &Micros| floors.highest_ms(site, *from, from + length) <= FLOOR_MS_MAX;
    (due..=end - length).step_by(SEARCH_STEP).find(is_in_reach)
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
