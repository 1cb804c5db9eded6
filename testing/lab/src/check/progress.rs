//! Progress: while a client can reach a majority, its appends complete and its subscription moves.
//!
//! "Complete" has no time limit, but a client's patience has. An append that was refused, or that had no answer
//! when its patience ran out, is a breach unless one of two things excuses it:
//!
//! - At some time while it waited, its site had no majority in reach, or only one that is seconds away.
//! - It was *shed*: it was due while the offered load was more than the links or the machine could carry (see
//!   [`capacity`](super::capacity)), and its site still got answers to other appends. The verdict counts these.
//!
//! An excused append is still infinitely slow in the figures.

use super::capacity::Overloads;
use super::requests::{Frontier, acknowledgements};
use super::{Findings, Promise};
use crate::history::{Call, History, Micros, PATIENCE};
use crate::measure::{Floors, seconds};
use crate::scenario::Site;

/// A floor of more than a tenth of a client's patience does not leave ample time.
const FLOOR_MS_MAX: f64 = (PATIENCE / 10 / 1000) as f64;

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

fn check_appends(history: &History, floors: &Floors, findings: &mut Findings) {
    // A copy is judged by its original, and a rival for a lease is refused whenever another holds it.
    let owed = || history.appends.iter().filter(|append| !append.copy && append.lease.is_none());
    let answered = owed().filter(|append| append.outcome.is_answer());
    let mut answers: Vec<(Site, Micros)> =
        answered.map(|append| (append.call.site, append.call.done)).collect();
    answers.sort_unstable();
    let answers_until = |site, time| answers.partition_point(|&answer| answer <= (site, time));
    let overloads = Overloads::new(history);
    for append in owed() {
        let Call { site, due, done, .. } = append.call;
        let is_kept = (append.outcome.is_answer() && done - due <= PATIENCE)
            || floors.highest_ms(site, due, done.clamp(due, due + PATIENCE)) > FLOOR_MS_MAX;
        let is_shed = !is_kept
            && overloads.cover(append)
            && answers_until(site, due + PATIENCE) > answers_until(site, due);
        if is_shed {
            findings.count_shed();
        }
        findings.require(Promise::Progress, is_kept || is_shed, || {
            let (id, site, due_s) = (append.request, &history.sites()[site], seconds(due));
            format!(
                "request {id}, due at {site} at {due_s} s with a majority in reach, got {:?} after {} s",
                append.outcome,
                seconds(done - due),
            )
        });
    }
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
