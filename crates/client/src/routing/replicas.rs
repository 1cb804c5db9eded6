//! Which replica gets new calls (the *favourite*), and which others to keep an eye on.
//!
//! A replica's *cost* is its round trip plus the wait that it expects. A favourite that is silent or
//! cannot commit is dropped at once. One that is merely slow is dropped only on fresh news of a better
//! one, because when the whole cluster stalls, old news makes every other replica look better.
//!
//! Each replica names its own cost, so a call's deadline rests on the [`Majority`]'s, which no minority can raise.

use std::{
    ops::{Index, IndexMut},
    time::Duration,
};

use super::health::{Health, Standing};
use crate::limits::{
    CONNECTION_PATIENCE, LOCAL_DISCOUNT, LOCAL_ROUND_TRIP_MAX, MOVE_GAIN_MIN, OVERDUE, PROBE_ACTIVE,
    PROBE_EAGER, PROBE_IDLE, UNSETTLED,
};

/// Lies within its owner for a cluster of the usual size. Between two calls a client's state leaves the cache, and each further
/// object on the heap then costs more than all that a tick computes.
pub type ByReplica<T> = smallvec::SmallVec<[T; 7]>;

/// More than half of the replicas are sound.
#[derive(Clone, Copy)]
pub struct Majority {
    /// Since when a majority has been sound without a break.
    pub since: Duration,
    /// More than half of the replicas are sound and cost no more than this.
    pub cost: Duration,
    /// How much later than that a call may be before it is overdue.
    pub grace: Duration,
    /// When the replica at our own site last answered a call that was made before `since`.
    pub drained_at: Duration,
}

pub struct Replicas {
    majority: Option<Majority>,
    /// Our own site's links count as full until this time.
    site_full_until: Duration,
    health: ByReplica<Health>,
    favourite: usize,
    /// A favourite that has failed, and when the last one did.
    failed: Option<(usize, Duration)>,
}

impl Replicas {
    pub fn new(count: usize) -> Self {
        let health = (0..count).map(|_| Health::default()).collect();
        Self { majority: None, site_full_until: Duration::ZERO, health, favourite: 0, failed: None }
    }

    pub fn all(&self) -> std::ops::Range<usize> {
        0..self.health.len()
    }

    pub fn favourite(&self) -> usize {
        self.favourite
    }

    pub fn cost(&self, replica: usize) -> Duration {
        let health = &self[replica];
        let wait = health.expected_wait.or(self[self.favourite].expected_wait).unwrap_or_default();
        health.round_trip + wait
    }

    pub fn majority(&self) -> Option<Majority> {
        self.majority
    }

    /// A replica's cost, but no more than the majority's.
    pub fn bounded(&self, cost: Duration) -> Duration {
        self.majority.map_or(cost, |majority| majority.cost.min(cost))
    }

    /// At most half of the replicas are distrusted at a time. If more let calls wait, the whole cluster has stalled.
    pub fn distrust(&mut self, now: Duration, replica: usize, held: Option<u64>) {
        let distrusted = self.health.iter().filter(|health| health.standing == Standing::Distrusted);
        if distrusted.count() < self.health.len() / 2 {
            self[replica].distrust(now, held);
        }
    }

    /// A replica has answered a call that was made at `made_at`.
    pub fn handle_answered(&mut self, now: Duration, replica: usize, made_at: Duration) {
        let is_local = self[replica].distance < LOCAL_ROUND_TRIP_MAX;
        if let Some(majority) = self.majority.as_mut().filter(|majority| is_local && made_at < majority.since)
        {
            majority.drained_at = now;
        }
    }

    /// Says whether a sound majority has come or gone, or its grace has changed.
    pub fn count_majority(&mut self, now: Duration) -> bool {
        // If the replica at our own site is full, our way to the majority probably is too. Calls that all left at once
        // would crowd out that replica's traffic, and wait longer than they do at home.
        if self.health.iter().any(|health| health.distance < LOCAL_ROUND_TRIP_MAX && health.is_full(now)) {
            self.site_full_until = now + OVERDUE;
        }
        let grace = if now < self.site_full_until { CONNECTION_PATIENCE } else { OVERDUE };
        let sound = self.all().filter(|&replica| self[replica].is_sound(now));
        let mut costs = ByReplica::from_iter(sound.map(|replica| self.cost(replica)));
        costs.sort_unstable();
        let before = self.majority;
        let (since, drained_at) =
            before.map_or((now, Duration::ZERO), |majority| (majority.since, majority.drained_at));
        self.majority =
            costs.get(self.health.len() / 2).map(|&cost| Majority { since, cost, grace, drained_at });
        // Without a sound majority every call is late, so one that was overdue is no evidence against its replica.
        if self.majority.is_none() {
            self.health.iter_mut().for_each(Health::forgive);
        }
        self.majority.map(|majority| majority.grace) != before.map(|majority| majority.grace)
    }

    /// The cost that another replica must beat. A replica at our own site has every way to the others that our
    /// calls would have, so its wait is mostly one that we would meet elsewhere too, and counts for less.
    fn cost_of_staying(&self, replica: usize) -> Duration {
        let cost = self.cost(replica);
        if self[replica].distance < LOCAL_ROUND_TRIP_MAX {
            self[replica].round_trip.max(cost / LOCAL_DISCOUNT)
        } else {
            cost
        }
    }

    /// The best of the connected replicas that are `allowed`.
    pub fn best(&self, allowed: impl Fn(usize) -> bool) -> Option<usize> {
        self.all()
            .filter(|&replica| self[replica].standing != Standing::Disconnected && allowed(replica))
            .min_by_key(|&replica| (self[replica].standing, replica != self.favourite, self.cost(replica)))
    }

    /// Reconsiders the favourite, and says whether it changed.
    pub fn choose(&mut self, now: Duration) -> bool {
        let before = self.favourite;
        self.favourite = self.best(|_| true).unwrap_or(before);
        if self.favourite != before {
            // A false alarm at the next replica must not make us forget one that is still down.
            let still_down = self.failed.filter(|&(failed, _)| self[failed].standing != Standing::Serving);
            self.failed = Some((still_down.map_or(before, |(failed, _)| failed), now));
        }
        let (favourite, cost) = (&self[self.favourite], self.cost_of_staying(self.favourite));
        // Going farther would only take an overload across more links, to the next replica.
        let is_overloaded = favourite.is_full(now);
        let may_take = |&replica: &usize| {
            self[replica].standing == favourite.standing
                && (!is_overloaded || self[replica].distance + MOVE_GAIN_MIN / 4 < favourite.distance)
        };
        // An expected wait grows no faster than time passes, so adding the age of the news gives the worst case.
        let worst = |replica: usize| match is_overloaded && self[replica].is_overloaded {
            true => (self[replica].distance, replica),
            false => (self.price(replica) + now.saturating_sub(self[replica].heard_at), replica),
        };
        if let Some((_, replica)) =
            self.all().filter(may_take).map(worst).min().filter(|&(price, _)| price < cost)
        {
            self.favourite = replica;
        }
        self.favourite != before
    }

    /// The cost of moving to a replica: going farther away must be clearly worth it.
    fn price(&self, replica: usize) -> Duration {
        let cost = self.cost(replica);
        if self.is_nearer(replica) { cost } else { cost + MOVE_GAIN_MIN + cost / 8 }
    }

    fn is_nearer(&self, replica: usize) -> bool {
        self[replica].distance + MOVE_GAIN_MIN / 4 < self[self.favourite].round_trip
    }

    /// When to ask a replica how it is; `None` while we are still waiting to hear.
    pub fn probe_due(&self, replica: usize, active: bool) -> Option<Duration> {
        let health = &self[replica];
        if !health.may_probe() {
            return None;
        }
        // What took the favourite may have taken the next best too, and has changed every replica's wait.
        let is_unsettled = self.failed.is_some_and(|(failed, at)| {
            self[failed].standing != Standing::Serving && health.heard_at < at + UNSETTLED
        });
        let promising = is_unsettled
            || self[self.favourite].standing != Standing::Serving
            || replica != self.favourite
                && (self.is_nearer(replica) || self.price(replica) < self.cost_of_staying(self.favourite));
        let interval = match (active, promising) {
            (false, _) => PROBE_IDLE,
            (true, false) => PROBE_ACTIVE,
            (true, true) => PROBE_EAGER.max(health.distance),
        };
        Some(health.heard_at + interval)
    }
}

impl Index<usize> for Replicas {
    type Output = Health;

    fn index(&self, replica: usize) -> &Health {
        &self.health[replica]
    }
}

impl IndexMut<usize> for Replicas {
    fn index_mut(&mut self, replica: usize) -> &mut Health {
        &mut self.health[replica]
    }
}
