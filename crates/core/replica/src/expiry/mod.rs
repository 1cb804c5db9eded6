//! Proposing that a lease has run out.
//!
//! Every replica times every lease, from when it saw the last renewal, and proposes expiry through
//! the log. So a wrong clock can only end a lease early or late. The replica submits a barrier every [`LEASE_STEP`], and each
//! that commits *earns* so much time. Real time counts only while there is earned time to spend, of which at most
//! min(1 s, TTL / 4) can be saved. So leases keep pace however long a commit takes, and do not run down while the cluster has no
//! majority and their holders cannot renew them.
//!
//! A restart loses these timers. If replicas restarted in turn, each more often than a lease's TTL, that lease would
//! never end. So while any lease exists, replicas also put the time that passes in the log, and a replica that meets a lease for
//! the first time takes its age from there: from the [`Stopwatch`], or from the [`Command::Tick`]s, which run slow. Only ticks
//! age the wait after a restore, and the state machine also uses them to bound a waiter's age while the log's time stands still.
//!
//! A granted lease's time starts only once a step's barrier has followed its renewal in the log. Until then another renewal would
//! change no replica's timer, so a keep-alive is answered without one.
//!
//! A step reads only the leases that were renewed since the last, and those that are due.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use quorumline_state::limits::LEASE_TICK_MS;
use quorumline_state::{Command, Lease, LeaseId, Machine, Reading, Stopwatch};

use crate::limits::{
    DUE_LOOKS_PER_STEP_MAX, EXPIRIES_PER_STEP_MAX, LEASE_STEP, LEASE_STEP_CREDIT_MAX, STOPWATCH_SILENCE,
};

const TICK: Duration = Duration::from_millis(LEASE_TICK_MS);
/// Leases of 1, 2 and 3 whole seconds, and all longer ones, lose different amounts in a long step.
const CLASSES: usize = 4;

/// The leases that lose the same in each step.
#[derive(Default)]
struct Class {
    /// What all steps so far have taken off.
    elapsed: Duration,
    /// By how much the saved time falls short of the most that can be saved.
    spent: Duration,
    /// By the value of `elapsed` at which each runs out.
    due: BTreeSet<(Duration, LeaseId)>,
}

impl Class {
    /// If one step cannot end them all, this begins at a random one, so that the replicas share the work and do not repeat it.
    fn overdue(&self, chance: u64) -> impl Iterator<Item = LeaseId> {
        let overdue = self.due.iter().take_while(|(due, _)| *due <= self.elapsed).map(|(_, id)| *id);
        let count = overdue.clone().count();
        let first = if count > EXPIRIES_PER_STEP_MAX { chance as usize % count } else { 0 };
        overdue.clone().skip(first).chain(overdue.take(first))
    }
}

#[derive(Clone, Copy)]
struct Timer {
    renewals: u64,
    class: usize,
    due: Duration,
    /// The renewal may have come after the step's barrier, so the next step starts the timer again.
    is_provisional: bool,
    /// How many steps had begun when its expiry was last proposed.
    proposed_after: u64,
}

/// What was known before a step's barrier was submitted.
#[derive(Clone, Copy)]
pub struct Step {
    number: u64,
    /// See [`Machine::renewal_cursor`].
    cursor: u64,
}

/// This replica's part in keeping the stopwatch. Its times are those of the last class.
#[derive(Default)]
struct Keeper {
    /// What the stopwatch shows, and when we first saw that.
    seen: Option<(u64, Duration)>,
    /// Our latest run, and what we had seen when it began.
    run: Option<(u64, (u64, Duration))>,
}

impl Keeper {
    fn reading(&mut self, now: Duration, stopwatch: Stopwatch, cursor: u64, chance: u64) -> Option<Reading> {
        let seen =
            *self.seen.insert(self.seen.filter(|(ms, _)| *ms == stopwatch.ms).unwrap_or((stopwatch.ms, now)));
        self.run.take_if(|(run, (from_ms, _))| *run != stopwatch.run && *from_ms != stopwatch.ms);
        if self.run.is_none() && (stopwatch.run == 0 || now - seen.1 >= STOPWATCH_SILENCE) {
            self.run = Some((chance.max(1), seen));
        }
        let (run, (from_ms, since)) = self.run?;
        Some(Reading { run, from_ms, to_ms: from_ms + (now - since).as_millis() as u64, cursor })
    }
}

#[derive(Default)]
pub struct Timers {
    /// This may keep timers of leases that have ended, until they are due or make up half of the map.
    by_lease: BTreeMap<LeaseId, Timer>,
    classes: [Class; CLASSES],
    /// See [`Machine::renewal_cursor`].
    cursor: u64,
    steps_begun: u64,
    keeper: Keeper,
    /// Until we have seen the stopwatch move, it may be behind by the time that a takeover takes.
    has_seen_reading: bool,
    /// The count of ticks at the last step, and the time since we first saw that count. `None` while there is no lease.
    tick: Option<(u64, Duration)>,
}

fn class_of(lease: &Lease) -> usize {
    (lease.ttl_ms / 1000).clamp(1, CLASSES as u64) as usize - 1
}

/// What a step of this length takes off the leases of a class.
fn credit(class: usize, step: Duration) -> Duration {
    step.min(LEASE_STEP_CREDIT_MAX * (class as u32 + 1) / CLASSES as u32)
}

/// What the log alone shows to be left of a lease.
fn left_by_log(machine: &Machine, lease: &Lease) -> Duration {
    let by_ticks = credit(class_of(lease), TICK) * machine.age_in_ticks(lease).try_into().unwrap_or(u32::MAX);
    // An outage may be a whole second on the stopwatch, which is more than a short lease may lose.
    let by_stopwatch =
        Duration::from_millis(machine.measured_age_ms(lease)) * (class_of(lease) as u32 + 1) / CLASSES as u32;
    let age = by_ticks.max(by_stopwatch);
    Duration::from_millis(lease.ttl_ms).saturating_sub(age)
}

impl Timers {
    /// How long the lease has until this replica proposes its expiry.
    pub fn left(&self, machine: &Machine, id: LeaseId, lease: &Lease) -> Duration {
        match self.by_lease.get(&id).filter(|timer| timer.renewals == lease.renewals) {
            Some(timer) => timer.due.saturating_sub(self.classes[timer.class].elapsed),
            None => left_by_log(machine, lease),
        }
    }

    pub fn is_timing(&self, id: LeaseId) -> bool {
        self.by_lease.contains_key(&id)
    }

    /// Call this before the step's barrier is submitted.
    pub fn begin_step(&mut self, machine: &Machine) -> Step {
        self.steps_begun += 1;
        Step { number: self.steps_begun, cursor: machine.renewal_cursor() }
    }

    /// The step's barrier has passed, `elapsed` after the last one. Returns the commands to propose. `chance` is a random number.
    pub fn end_step(
        &mut self,
        step: Step,
        elapsed: Duration,
        machine: &Machine,
        chance: u64,
    ) -> Vec<Command> {
        for (number, class) in self.classes.iter_mut().enumerate() {
            let spent = class.spent.saturating_sub(LEASE_STEP);
            class.spent = credit(number, spent + elapsed);
            class.elapsed += class.spent - spent;
        }
        let has_moved = self.keeper.seen.is_some_and(|(ms, _)| ms != machine.stopwatch().ms);
        let is_first_reading = has_moved && !std::mem::replace(&mut self.has_seen_reading, true);
        for (id, lease) in machine.leases_renewed_since(if is_first_reading { 0 } else { self.cursor }) {
            let timer = self.by_lease.get(&id).filter(|timer| timer.renewals == lease.renewals);
            let left = left_by_log(machine, lease);
            if timer.is_none_or(|timer| timer.is_provisional) || left < self.left(machine, id, lease) {
                self.start(
                    id,
                    lease,
                    left,
                    matches!(id, LeaseId::Granted(_)) && lease.renewals >= step.cursor,
                );
            }
        }
        self.cursor = step.cursor;

        let mut commands = self.expiries(step, machine, chance);
        commands.extend(self.tick(elapsed, machine));
        let reading =
            self.keeper.reading(self.classes[CLASSES - 1].elapsed, machine.stopwatch(), step.cursor, chance);
        commands.extend(reading.filter(|_| machine.lease_count() > 0).map(Command::Reading));
        commands
    }

    /// Neither leases that have ended nor those whose expiry is under way count towards the step's expiries.
    fn expiries(&mut self, step: Step, machine: &Machine, chance: u64) -> Vec<Command> {
        // If they slow the commits, more steps are open at once, and those share one step's worth.
        let count_max = EXPIRIES_PER_STEP_MAX / (self.steps_begun - step.number).max(1) as usize;
        let mut commands = Vec::new();
        let due = Vec::from_iter(
            self.classes.iter().flat_map(|class| class.overdue(chance)).take(DUE_LOOKS_PER_STEP_MAX),
        );
        for id in due {
            let timer = self.by_lease.get_mut(&id).expect("a lease that is due has a timer");
            match machine.lease(id) {
                None => self.stop(id),
                // If this barrier followed an expiry and the lease is still there, that was refused.
                Some(lease) if lease.renewals == timer.renewals && timer.proposed_after < step.number => {
                    timer.proposed_after = self.steps_begun;
                    commands.push(Command::expiry(id, timer.renewals));
                }
                Some(_) => {}
            }
            if commands.len() >= count_max {
                break;
            }
        }
        if self.by_lease.len() > 2 * machine.lease_count() {
            let ended = self.by_lease.keys().copied().filter(|id| machine.lease(*id).is_none());
            Vec::from_iter(ended).into_iter().for_each(|id| self.stop(id));
        }
        commands
    }

    fn start(&mut self, id: LeaseId, lease: &Lease, left: Duration, is_provisional: bool) {
        self.stop(id);
        let class = class_of(lease);
        let due = self.classes[class].elapsed + left;
        self.classes[class].due.insert((due, id));
        self.by_lease
            .insert(id, Timer { renewals: lease.renewals, class, due, is_provisional, proposed_after: 0 });
    }

    fn stop(&mut self, id: LeaseId) {
        if let Some(timer) = self.by_lease.remove(&id) {
            self.classes[timer.class].due.remove(&(timer.due, id));
        }
    }

    fn tick(&mut self, elapsed: Duration, machine: &Machine) -> Option<Command> {
        let ticks = machine.ticks();
        let same_tick = self.tick.filter(|(seen, _)| *seen == ticks);
        let since_tick = same_tick.map_or(Duration::ZERO, |(_, time)| time + elapsed);
        self.tick = (machine.lease_count() > 0).then_some((ticks, since_tick));
        self.tick.filter(|_| since_tick >= TICK).map(|_| Command::Tick { ticks })
    }
}

#[cfg(test)]
mod tests;
