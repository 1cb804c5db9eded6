//! Keeps retries from feeding an overload.
//!
//! If every call refused as busy came back when told to, the load would grow with the backlog, to many times what the
//! callers offer. So refused calls take turns, in a window that each refusal halves and each answer widens. They use
//! whatever capacity is spare, and one may always try.
//!
//! The newest go first, or a call that met one bad moment would wait behind a whole outage. But a call that has
//! used half of its time goes before them, or the oldest would run out of time while there was room for all. Calls in
//! doubt go before all the others, since only an answer can tell their callers what happened.
//!
//! If the load takes over half of the capacity, the spare capacity drains a backlog more slowly than it built up, and the oldest
//! calls would run out of time beside new ones that have plenty. So each new append *promotes* up to two of them, which then
//! compete as fresh calls. Answers pay for that, so these retries stay within twice what the cluster carries.
//!
//! An outage is *long* if it has lasted three quarters of a call's time, by when callers are being refused anyway. Promotions would
//! then make new calls wait for as long as the largest possible backlog lasts. So its calls get none, and go after all the others.
//!
//! While a majority is sound, the overload is only a minority's. A call then needs no turn once it is overdue.
//! But calls that have sat out seconds of trouble all become overdue at once, and would clog the connections to every other
//! replica in turn. So only a few of those go at a time.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use super::{
    call::{Call, CallId, Tier},
    replicas::Replicas,
};
use crate::limits::{CONNECTION_PATIENCE, OVERDUE_CALLS_MAX, PROMOTIONS_MAX};

#[derive(Default)]
pub struct Backlog {
    /// By tier. The calls are kept here, so that no review has to pass them.
    waiting: [BTreeMap<CallId, Box<Call>>; 4],
    /// Since when no replica has served.
    outage_since: Option<Duration>,
    trying: BTreeSet<CallId>,
    /// How many may try beyond the first.
    window: usize,
    closed_until: Duration,
    /// How many promotions the answers have paid for.
    promotions: usize,
}

impl Backlog {
    pub fn is_empty(&self) -> bool {
        self.waiting.iter().all(BTreeMap::is_empty)
    }

    pub fn handle_busy(&mut self, id: CallId) {
        self.trying.remove(&id);
        self.window /= 2;
    }

    /// Holds back all retries until this time. A replica that refuses even new calls has no capacity for them.
    pub fn close(&mut self, until: Duration) {
        self.closed_until = until;
    }

    pub fn handle_finished(&mut self, id: CallId, answered: bool) {
        self.trying.remove(&id);
        let size = self.waiting.iter().map(BTreeMap::len).sum::<usize>() + self.trying.len();
        self.window = (self.window + usize::from(answered)).min(size);
        self.promotions = (self.promotions + usize::from(answered) * PROMOTIONS_MAX as usize).min(size);
    }

    pub fn has_turn(&self, id: CallId) -> bool {
        self.trying.contains(&id)
    }

    pub fn insert(&mut self, id: CallId, call: Box<Call>) {
        self.waiting[if call.in_doubt { Tier::InDoubt } else { call.tier } as usize].insert(id, call);
    }

    /// Says whether any replica serves.
    pub fn handle_service(&mut self, now: Duration, is_served: bool) {
        if !is_served {
            self.outage_since.get_or_insert(now);
        } else if let Some(since) =
            self.outage_since.take().filter(|since| now > *since + CONNECTION_PATIENCE)
        {
            for (id, mut call) in std::mem::take(&mut self.waiting[Tier::Shed as usize]) {
                if call
                    .order
                    .give_up_at
                    .is_some_and(|end| 4 * (now - since) > end.saturating_sub(call.made_at).saturating_mul(3))
                {
                    call.tier = if call.is_past_half_time(now) { Tier::Forlorn } else { Tier::Marooned };
                }
                self.insert(id, call);
            }
        }
    }

    pub fn remove(&mut self, id: CallId) -> Option<Box<Call>> {
        self.waiting.iter_mut().find_map(|calls| calls.remove(&id))
    }

    /// When a waiting call's time next runs out, or it becomes overdue.
    pub fn next_due(&self, replicas: &Replicas) -> Duration {
        let oldest = self.waiting.iter().filter_map(|calls| calls.values().next());
        oldest.map(|call| due_at(call, replicas, self.takes_overdue())).min().unwrap_or(Duration::MAX)
    }

    /// The next call whose time has run out, that is overdue, or whose turn has come.
    pub fn poll_due(&mut self, now: Duration, replicas: &Replicas) -> Option<(CallId, Box<Call>)> {
        let takes_overdue = self.takes_overdue();
        let mut oldest = self.waiting.iter_mut().filter_map(BTreeMap::first_entry);
        if let Some(due) = oldest.find(|entry| due_at(entry.get(), replicas, takes_overdue) <= now) {
            self.trying.insert(*due.key());
            return Some(due.remove_entry());
        }
        if now < self.closed_until {
            self.window = 0;
        }
        if self.trying.len() > self.window {
            return None;
        }
        let calls = self.waiting.iter_mut().rev().find(|calls| !calls.is_empty())?;
        let is_pressing = calls.values().next()?.is_past_half_time(now);
        let (id, mut call) = if is_pressing { calls.pop_first() } else { calls.pop_last() }?;
        // The one call that may always try never waits here for a promotion.
        call.is_promoted = is_pressing && self.trying.is_empty();
        self.trying.insert(id);
        Some((id, call))
    }

    /// Gives a turn to the oldest call, if it has waited `rank` times as long as it has left.
    pub fn promote(&mut self, now: Duration, rank: u32, replicas: &Replicas) -> Option<(CallId, Box<Call>)> {
        let tiers = self.waiting[Tier::Shed as usize..].iter_mut();
        let oldest = tiers.filter_map(BTreeMap::first_entry).min_by_key(|it| *it.key())?;
        let left = oldest.get().ends_at(replicas).saturating_sub(now);
        if self.promotions == 0 || now.saturating_sub(oldest.get().made_at) / rank <= left {
            return None;
        }
        let (id, mut call) = oldest.remove_entry();
        call.is_promoted = true;
        self.promotions -= 1;
        self.trying.insert(id);
        Some((id, call))
    }

    fn takes_overdue(&self) -> bool {
        self.trying.len() < self.window + OVERDUE_CALLS_MAX
    }
}

fn due_at(call: &Call, replicas: &Replicas, takes_overdue: bool) -> Duration {
    let overdue_at = call.overdue_at(replicas);
    let is_recent = overdue_at < call.made_at + CONNECTION_PATIENCE;
    call.ends_at(replicas).min(if takes_overdue || is_recent { overdue_at } else { Duration::MAX })
}
