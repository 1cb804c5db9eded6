//! Proposing that a lease has run out.
//!
//! Every replica times every lease, from when it saw the last renewal, and proposes expiry through
//! the log. So a wrong clock can only end a lease early or late. Time counts in steps, each closed by
//! a commit, and a step takes at most min(1 s, TTL / 4) off a lease however long it lasted. So leases do
//! not run down while the cluster has no majority and their holders cannot renew them.
//!
//! A restart loses these timers. If replicas restarted in turn, each more often than a lease's TTL, that lease would
//! never end. So while any lease exists, replicas also put a [`Command::Tick`] in the log for each second that passes,
//! and a replica that meets a lease for the first time takes the ticks since its last renewal off it, as if they were steps.
//!
//! A granted lease's time starts only once a step's barrier has followed its renewal in the log. Until then another renewal would
//! change no replica's timer, so a keep-alive is answered without one.
//!
//! A step reads only the leases that were renewed since the last, and those that are due.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use quorumline_state::limits::LEASE_TICK_MS;
use quorumline_state::{Command, HOLD_BACK_TOKEN, Lease, LeaseId, Machine};

use crate::engine::Handle;
use crate::limits::{EXPIRIES_PER_STEP_MAX, LEASE_STEP, LEASE_STEP_CREDIT_MAX};
use crate::service::{Barriers, with_machine};

const TICK: Duration = Duration::from_millis(LEASE_TICK_MS);
/// Leases of 1, 2 and 3 whole seconds, and all longer ones, lose different amounts in a long step.
const CLASSES: usize = 4;

/// The leases that lose the same in each step.
#[derive(Default)]
struct Class {
    /// What all steps so far have taken off.
    elapsed: Duration,
    /// By the value of `elapsed` at which each runs out.
    due: BTreeSet<(Duration, LeaseId)>,
}

#[derive(Clone, Copy)]
struct Timer {
    renewals: u64,
    class: usize,
    due: Duration,
    /// The renewal may have come after the step's barrier, so the next step starts the timer again.
    is_provisional: bool,
}

#[derive(Default)]
pub struct Timers {
    /// This may keep timers of leases that have ended, until they are due or make up half of the map.
    by_lease: BTreeMap<LeaseId, Timer>,
    classes: [Class; CLASSES],
    /// See [`Machine::renewal_cursor`].
    cursor: u64,
    /// The same, from before this step's barrier was submitted.
    barrier_cursor: Option<u64>,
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
    let age = by_ticks.max(Duration::from_millis(machine.calendar_age_ms(lease)));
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

    /// Call this before the step's barrier is submitted.
    fn begin_step(&mut self, machine: &Machine) {
        self.barrier_cursor = Some(machine.renewal_cursor());
    }

    /// Returns the commands to propose. The barrier before a step follows the previous step's commands, so one that
    /// is due again was refused, and is proposed again.
    fn step(&mut self, elapsed: Duration, machine: &Machine) -> Vec<Command> {
        for (number, class) in self.classes.iter_mut().enumerate() {
            class.elapsed += credit(number, elapsed);
        }
        let barrier_cursor = self.barrier_cursor.take().unwrap_or(machine.renewal_cursor());
        for (id, lease) in machine.leases_renewed_since(self.cursor) {
            let timer = self.by_lease.get(&id).filter(|timer| timer.renewals == lease.renewals);
            if timer.is_none_or(|timer| timer.is_provisional) {
                let is_provisional = matches!(id, LeaseId::Granted(_)) && lease.renewals >= barrier_cursor;
                self.start(id, lease, left_by_log(machine, lease), is_provisional);
            }
        }
        self.cursor = barrier_cursor;

        let due = self
            .classes
            .iter()
            .flat_map(|class| class.due.iter().take_while(|(due, _)| *due <= class.elapsed));
        let mut looked_at = Vec::from_iter(due.map(|(_, id)| *id).take(EXPIRIES_PER_STEP_MAX));
        let renewals = |id: &LeaseId| machine.lease(*id).map(|lease| lease.renewals);
        let mut commands = Vec::from_iter(looked_at.iter().filter_map(|id| {
            let timed = self.by_lease[id].renewals;
            (renewals(id) == Some(timed)).then(|| Command::expiry(*id, timed))
        }));
        if self.by_lease.len() > 2 * machine.lease_count() {
            looked_at = self.by_lease.keys().copied().collect();
        }
        looked_at.into_iter().filter(|id| renewals(id).is_none()).for_each(|id| self.stop(id));
        commands.extend(self.tick(elapsed, machine));
        commands
    }

    fn start(&mut self, id: LeaseId, lease: &Lease, left: Duration, is_provisional: bool) {
        if id == LeaseId::Token(HOLD_BACK_TOKEN) && !self.by_lease.contains_key(&id) {
            tracing::warn!(
                "the cluster was restored or moved, and holds new leases back for {} s or more, so that the old \
                 holders stop first; `quorumline lease resume` ends the wait",
                left.as_secs()
            );
        }
        self.stop(id);
        let class = class_of(lease);
        let due = self.classes[class].elapsed + left;
        self.classes[class].due.insert((due, id));
        self.by_lease.insert(id, Timer { renewals: lease.renewals, class, due, is_provisional });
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

/// Never returns. Whoever else looks at `timers` must lock them after the machine.
pub async fn run(engine: Handle, barriers: Arc<Barriers>, timers: Arc<Mutex<Timers>>) {
    let mut last_step_at = Instant::now();
    loop {
        tokio::time::sleep(LEASE_STEP).await;
        let had_leases = with_machine(engine.store(), |machine| {
            timers.lock().begin_step(machine);
            machine.lease_count() > 0
        });
        let Ok(had_leases) = had_leases else { continue };
        // A failed barrier only makes the step longer. If it reset the timers, regular failures would keep leases for ever.
        // It also follows the last step's expiries, so few of them are ever in the lane.
        if had_leases && !(barriers.check_can_pass().is_ok() && engine.commit_barrier().await) {
            continue;
        }
        let commands = with_machine(engine.store(), |machine| {
            if !had_leases && machine.lease_count() > 0 {
                return Vec::new();
            }
            // The time is taken while the machine cannot change, so it is later than every renewal that the step sees.
            let now = Instant::now();
            timers.lock().step(now - std::mem::replace(&mut last_step_at, now), machine)
        });
        for command in commands.unwrap_or_default() {
            engine.submit(&command, drop);
        }
    }
}

#[cfg(test)]
mod tests {
    use quorumline_state::{ClientId, MemoryLedger, Operation, Request, RequestId};

    use super::*;

    const TTL: Duration = Duration::from_secs(5);
    const SECOND: Duration = Duration::from_secs(1);

    #[derive(Default)]
    struct Log {
        machine: Machine,
        ledger: MemoryLedger,
        sequence: u64,
    }

    impl Log {
        fn apply(&mut self, command: Command) {
            self.machine.apply(&command.encode(), &mut self.ledger).unwrap();
        }

        fn ask(&mut self, operation: Operation) {
            self.sequence += 1;
            let id = RequestId { client: ClientId { issued_at: 0, nonce: 0 }, sequence: self.sequence };
            self.apply(Command::Request(Request { operation, ..Request::append(id, Vec::new()) }));
        }
    }

    /// The expiries that one step proposes for the lease 1, once that has been renewed so often.
    fn step(timers: &mut Timers, elapsed: Duration, renewals: u64) -> Vec<Command> {
        let (mut log, ttl_ms) = (Log::default(), TTL.as_millis() as u64);
        log.ask(Operation::Acquire { key: "k".into(), value: "".into(), ttl_ms, guarded: false });
        (0..renewals).for_each(|_| log.ask(Operation::Renew { token: 1 }));
        let mut commands = timers.step(elapsed, &log.machine);
        commands.retain(|command| matches!(command, Command::Expire { .. }));
        commands
    }

    #[test]
    fn leases_that_were_revoked_leave_no_timers_behind() {
        let (mut log, mut timers) = (Log::default(), Timers::default());
        log.ask(Operation::Grant { id: Some(1), ttl_ms: 1_000_000_000 });
        for id in 2..100 {
            log.ask(Operation::Grant { id: Some(id), ttl_ms: 1_000_000_000 });
            timers.step(LEASE_STEP, &log.machine);
            log.ask(Operation::Revoke { id });
            assert!(timers.by_lease.len() <= 4 && timers.classes[3].due.len() == timers.by_lease.len());
        }
    }

    /// Ticks come every 1.3 s here, so they alone would leave a fifth of the lease.
    #[test]
    fn a_replica_that_starts_times_a_long_lease_by_the_calendar_but_no_clock_can_end_it() {
        const DAY_MS: u64 = 86_400_000;
        for (clock_speed, days_left) in [(1, 0), (1000, 0), (0, 1)] {
            let mut log = Log::default();
            log.apply(Command::Time { ms: 1 });
            log.ask(Operation::Grant { id: Some(1), ttl_ms: 5 * DAY_MS });
            let left_after = |log: &mut Log, days: u64| {
                (log.machine.ticks()..days * DAY_MS / 1300)
                    .for_each(|ticks| log.apply(Command::Tick { ticks }));
                log.apply(Command::Time { ms: 1 + days * DAY_MS * clock_speed });
                left_by_log(&log.machine, log.machine.lease(LeaseId::Granted(1)).unwrap()).as_millis() as u64
            };
            assert!(left_after(&mut log, 1) >= 3 * DAY_MS);
            assert_eq!(left_after(&mut log, 5).div_ceil(2 * DAY_MS), days_left);
        }
    }

    #[test]
    fn expiry_is_proposed_a_whole_ttl_after_the_last_renewal_and_again_if_it_was_refused() {
        let mut timers = Timers::default();
        for renewals in [0, 0, 0, 0, 1, 1, 1, 1, 1] {
            assert_eq!(step(&mut timers, SECOND, renewals), []);
        }
        for _ in 0..2 {
            assert_eq!(step(&mut timers, SECOND, 1), [Command::Expire { token: 1, renewals: 1 }]);
        }
    }

    /// A keep-alive may be answered without a commit for as long as no barrier follows the renewal, which here is a second.
    #[test]
    fn a_renewal_that_follows_a_steps_barrier_is_timed_from_the_next_step() {
        for (follows_barrier, expected) in [(false, 5), (true, 6)] {
            let (mut log, mut timers) = (Log::default(), Timers::default());
            timers.begin_step(&log.machine);
            log.ask(Operation::Grant { id: Some(1), ttl_ms: TTL.as_millis() as u64 });
            if !follows_barrier {
                timers.begin_step(&log.machine);
            }
            let is_expiry = |command: &Command| !matches!(command, Command::Tick { .. });
            let ended = (0..10).find(|_| timers.step(SECOND, &log.machine).iter().any(is_expiry));
            assert_eq!(ended, Some(expected));
        }
    }

    #[test]
    fn an_outage_does_not_expire_a_lease() {
        let mut timers = Timers::default();
        for elapsed in [SECOND, 3600 * SECOND, SECOND] {
            assert_eq!(step(&mut timers, elapsed, 0), []);
        }
    }

    /// Three replicas restart in turn, one every `restart_steps`. Returns how long a lease outlived its one renewal.
    fn lifetime(ttl: Duration, restart_steps: u32, renewal_step: u32) -> Duration {
        let (mut machine, mut ledger) = (Machine::default(), MemoryLedger::default());
        let request = |sequence, operation| {
            let id = RequestId { client: ClientId { issued_at: 0, nonce: 0 }, sequence };
            Command::Request(Request { operation, ..Request::append(id, Vec::new()) })
        };
        let ttl_ms = ttl.as_millis() as u64;
        let mut commands = vec![request(
            1,
            Operation::Acquire { key: "k".into(), value: "".into(), ttl_ms, guarded: false },
        )];
        let mut replicas: [Timers; 3] = Default::default();
        for step in 0..10_000 {
            // It comes just before any tick, which is when counting that tick would be most wrong.
            let renewal = (step == renewal_step).then(|| request(2, Operation::Renew { token: 1 }));
            for command in renewal.into_iter().chain(commands.drain(..)) {
                machine.apply(&command.encode(), &mut ledger).unwrap();
            }
            if machine.leases().next().is_none() {
                return LEASE_STEP * (step - renewal_step);
            }
            if step % restart_steps == 0 {
                replicas[(step / restart_steps) as usize % 3] = Timers::default();
            }
            commands.extend(replicas.iter_mut().flat_map(|timers| timers.step(LEASE_STEP, &machine)));
        }
        Duration::MAX
    }

    #[test]
    fn a_lease_ends_while_replicas_restart_in_turn_and_never_early() {
        for ttl in [TTL, 2 * TTL, 12 * TTL] {
            for (restart_steps, renewal_step) in (3..20).flat_map(|a| (1..20).map(move |b| (a, b))) {
                let lasted = lifetime(ttl, restart_steps, renewal_step);
                assert!(
                    (ttl..2 * ttl).contains(&lasted),
                    "{lasted:?} of {ttl:?}: {restart_steps}, {renewal_step}"
                );
            }
        }
    }
}
