use std::cell::RefCell;
use std::collections::VecDeque;

use quorumline_state::{ClientId, ClusterVersion, MemoryLedger, Operation, Request, RequestId};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::*;
use crate::limits::LEASE_STEPS_OPEN_MAX;

const TTL: Duration = Duration::from_secs(5);

fn chance() -> u64 {
    thread_local!(static RNG: RefCell<ChaCha8Rng> = RefCell::new(ChaCha8Rng::seed_from_u64(1)));
    RNG.with_borrow_mut(|rng| rng.random())
}

struct Log {
    machine: Machine,
    ledger: MemoryLedger,
    sequence: u64,
}

impl Default for Log {
    fn default() -> Self {
        Self::at(ClusterVersion::OLDEST)
    }
}

impl Log {
    fn at(version: ClusterVersion) -> Self {
        let mut machine = Machine::default();
        machine.adopt_cluster_version(version).unwrap();
        Self { machine, ledger: MemoryLedger::default(), sequence: 0 }
    }

    fn apply(&mut self, command: Command) {
        self.machine.apply(&command.encode_at(self.machine.cluster_version()), &mut self.ledger).unwrap();
    }

    fn ask(&mut self, operation: Operation) {
        self.sequence += 1;
        let id = RequestId { client: ClientId { issued_at: 0, nonce: 0 }, sequence: self.sequence };
        self.apply(Command::Request(Request { operation, ..Request::append(id, Vec::new()) }));
    }
}

impl Timers {
    /// Barriers pass at once for so long. Returns the commands of the last.
    fn step(&mut self, elapsed: Duration, machine: &Machine) -> Vec<Command> {
        (0..elapsed.as_millis() / LEASE_STEP.as_millis()).fold(Vec::new(), |_, _| {
            let step = self.begin_step(machine);
            self.end_step(step, LEASE_STEP, machine, chance())
        })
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

#[test]
fn no_clock_takes_anything_off_a_long_lease() {
    const DAY: Duration = Duration::from_secs(86_400);
    let mut log = Log::default();
    log.apply(Command::Time { ms: 1 });
    log.ask(Operation::Grant { id: Some(1), ttl_ms: 2 * DAY.as_millis() as u64 });
    (0..=DAY.as_secs()).for_each(|ticks| log.apply(Command::Tick { ticks }));
    log.apply(Command::Time { ms: 365 * DAY.as_millis() as u64 });
    assert_eq!(left_by_log(&log.machine, log.machine.lease(LeaseId::Granted(1)).unwrap()), DAY);
}

#[test]
fn a_replica_that_starts_finds_a_long_lease_over_on_time_though_ticks_are_slow() {
    const DAY_MS: u64 = 86_400_000;
    const TICK_MS: u64 = 1300;
    for clock_speed in [0, 1, 1000] {
        let (mut log, mut keeper) = (Log::default(), Keeper::default());
        log.apply(Command::Time { ms: 1 });
        log.ask(Operation::Grant { id: Some(1), ttl_ms: 5 * DAY_MS });
        let mut left_at = |ms: u64| {
            for ticks in log.machine.ticks()..=ms.div_ceil(TICK_MS) {
                log.apply(Command::Tick { ticks });
                let now = Duration::from_millis(ticks * TICK_MS);
                let reading =
                    keeper.reading(now, log.machine.stopwatch(), log.machine.renewal_cursor(), chance());
                log.apply(Command::Reading(reading.unwrap()));
            }
            log.apply(Command::Time { ms: 1 + ms * clock_speed });
            left_by_log(&log.machine, log.machine.lease(LeaseId::Granted(1)).unwrap()).as_millis() as u64
        };
        assert!(left_at(DAY_MS) >= 4 * DAY_MS);
        // A lease is timed from the first reading that moves the stopwatch.
        assert_eq!(left_at(5 * DAY_MS + TICK_MS), 0);
    }
}

#[test]
fn a_long_lease_from_before_the_raise_keeps_its_age_across_a_restart() {
    let (mut log, mut timers, ttl) =
        (Log::at(ClusterVersion::FIRST), Timers::default(), Duration::from_secs(2 * 86_400));
    let mut age = Duration::ZERO;
    log.apply(Command::Time { ms: 1_000_000 });
    log.ask(Operation::Grant { id: Some(1), ttl_ms: ttl.as_millis() as u64 });
    // After the raise, even a clock whose error is plausible counts for nothing.
    for (version, clock_error_ms) in [(ClusterVersion(2), 0), (ClusterVersion::V3, 30_000)] {
        log.machine.adopt_cluster_version(version).unwrap();
        for _ in 0..500 {
            age += LEASE_STEP;
            log.apply(Command::Time { ms: 1_000_000 + age.as_millis() as u64 + clock_error_ms });
            // The releases that ran at version 2 sent only ticks.
            let is_sent =
                |command: &Command| version >= ClusterVersion::V3 || matches!(command, Command::Tick { .. });
            timers
                .step(LEASE_STEP, &log.machine)
                .into_iter()
                .filter(is_sent)
                .for_each(|command| log.apply(command));
        }
        let restarted = Machine::load(log.machine.rows()).unwrap();
        let left = left_by_log(&restarted, restarted.lease(LeaseId::Granted(1)).unwrap());
        assert!((ttl..ttl + TICK).contains(&(age + left)), "{left:?} are left after {age:?}");
    }
}

#[test]
fn expiry_is_proposed_a_whole_ttl_after_the_last_renewal_and_again_if_it_was_refused() {
    let mut timers = Timers::default();
    for renewals in [[0; 25], [1; 25]].concat() {
        assert_eq!(step(&mut timers, LEASE_STEP, renewals), []);
    }
    for _ in 0..2 {
        assert_eq!(step(&mut timers, LEASE_STEP, 1), [Command::Expire { token: 1, renewals: 1 }]);
    }
}

/// A keep-alive may be answered without a commit for as long as no barrier follows the renewal.
#[test]
fn a_renewal_that_follows_a_steps_barrier_is_timed_from_the_next_step() {
    for (follows_barrier, expected) in [(false, 25), (true, 26)] {
        let (mut log, mut timers) = (Log::default(), Timers::default());
        let before = timers.begin_step(&log.machine);
        log.ask(Operation::Grant { id: Some(1), ttl_ms: TTL.as_millis() as u64 });
        let step = if follows_barrier { before } else { timers.begin_step(&log.machine) };
        timers.end_step(step, LEASE_STEP, &log.machine, chance());
        let is_expiry = |command: &Command| !matches!(command, Command::Tick { .. } | Command::Reading(_));
        let ended = (1..50).find(|_| timers.step(LEASE_STEP, &log.machine).iter().any(is_expiry));
        assert_eq!(ended, Some(expected));
    }
}

/// Plays three replicas as the service drives them, and returns when a lease ended that was granted at 0. All is in milliseconds.
/// `commit` says when a command that is submitted at some time is applied, and `restart` which replica restarts then.
fn end_of(ttl_ms: u64, commit: impl Fn(u64) -> u64, restart: impl Fn(u64) -> Option<u64>) -> u64 {
    let (mut log, mut lanes) = (Log::default(), VecDeque::new());
    log.ask(Operation::Grant { id: Some(1), ttl_ms });
    let mut replicas = [0; 3].map(|last| (Timers::default(), VecDeque::<(u64, Step)>::new(), last));
    for now in (0..4_000_000).step_by(10) {
        while let Some((_, command)) = lanes.pop_front_if(|(at, _)| *at <= now) {
            log.apply(command);
        }
        if log.machine.lease_count() == 0 {
            return now;
        }
        restart(now)
            .inspect(|index| replicas[*index as usize % 3] = (Timers::default(), VecDeque::new(), now));
        for ((timers, open, last), phase) in replicas.iter_mut().zip([0, 50, 170]) {
            if now % LEASE_STEP.as_millis() as u64 == phase && open.len() < LEASE_STEPS_OPEN_MAX {
                open.push_back((commit(now), timers.begin_step(&log.machine)));
            }
            while let Some((_, step)) = open.pop_front_if(|(at, _)| *at <= now) {
                let elapsed = Duration::from_millis(now - std::mem::replace(last, now));
                lanes.extend(
                    timers
                        .end_step(step, elapsed, &log.machine, chance())
                        .into_iter()
                        .map(|it| (commit(now), it)),
                );
            }
        }
    }
    u64::MAX
}

#[test]
fn a_lease_ends_on_time_though_commits_are_slow() {
    for ttl_ms in [1000, 2000, 10_000] {
        let end = end_of(ttl_ms, |now| now + 300, |_| None);
        assert!((ttl_ms..ttl_ms + 1000).contains(&end), "{end} ms of {ttl_ms}");
    }
}

#[test]
fn an_old_lease_ends_on_time_after_a_rolling_restart() {
    for (delay, spacing) in [(10, 300), (10, 1000), (10, 9010), (100, 5000)] {
        let restart = |now: u64| (0..3).find(|index| now == 550_000 + index * spacing);
        let end = end_of(600_000, |now| now + delay, restart);
        assert!((600_000..601_000).contains(&end), "{end} ms: {delay}, {spacing}");
    }
}

#[test]
fn a_lease_keeps_pace_where_a_commit_takes_seconds() {
    let end = end_of(600_000, |now| now + 3000, |_| None);
    assert!((600_000..607_000).contains(&end), "{end} ms");
}

#[test]
fn a_lease_ends_late_by_two_commits_where_those_take_seconds() {
    let end = end_of(10_000, |now| now + 2000, |_| None);
    assert!((11_000..15_000).contains(&end), "{end} ms");
}

#[test]
fn a_lease_ends_late_by_up_to_300_ms_for_each_restart() {
    let end = end_of(600_000, |now| now + 100, |now| now.is_multiple_of(6010).then_some(now / 6010));
    assert!((601_000..630_000).contains(&end), "{end} ms");
}

/// It begins at 1 s and lasts an hour. The last commits before it may be heard of only within it.
#[test]
fn an_outage_takes_no_more_than_its_share_of_a_lease() {
    for (ttl_ms, share, heard_at) in [(5000, 1000, 0), (5000, 1000, 2500), (2000, 500, 2500)] {
        let commit = |now: u64| match now {
            800..1000 => now.max(heard_at),
            1000..3_601_000 => 3_601_000,
            _ => now,
        };
        let lasted = end_of(ttl_ms, commit, |_| None) - 3_600_000;
        assert!((ttl_ms - share..ttl_ms + 1000).contains(&lasted), "{lasted} ms of {ttl_ms}");
    }
}

/// Three replicas restart in turn, one every `restart_steps`. Returns how long a lease outlived its one renewal.
fn lifetime(version: ClusterVersion, ttl: Duration, restart_steps: u32, renewal_step: u32) -> Duration {
    let (mut machine, mut ledger) = (Machine::default(), MemoryLedger::default());
    machine.adopt_cluster_version(version).unwrap();
    let request = |sequence, operation| {
        let id = RequestId { client: ClientId { issued_at: 0, nonce: 0 }, sequence };
        Command::Request(Request { operation, ..Request::append(id, Vec::new()) })
    };
    let ttl_ms = ttl.as_millis() as u64;
    let mut commands =
        vec![request(1, Operation::Acquire { key: "k".into(), value: "".into(), ttl_ms, guarded: false })];
    let mut replicas: [Timers; 3] = Default::default();
    for step in 0..10_000 {
        // It comes just before any tick, which is when counting that tick would be most wrong.
        let renewal = (step == renewal_step).then(|| request(2, Operation::Renew { token: 1 }));
        for command in renewal.into_iter().chain(commands.drain(..)) {
            machine.apply(&command.encode_at(version), &mut ledger).unwrap();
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
    let versions = [ClusterVersion::OLDEST, ClusterVersion::NEWEST];
    for (version, ttl) in versions.map(|it| [(it, TTL), (it, 2 * TTL), (it, 12 * TTL)]).concat() {
        for (restart_steps, renewal_step) in (3..20).flat_map(|a| (1..20).map(move |b| (a, b))) {
            let lasted = lifetime(version, ttl, restart_steps, renewal_step);
            assert!(
                (ttl..2 * ttl).contains(&lasted),
                "{lasted:?} of {ttl:?}: {restart_steps}, {renewal_step}"
            );
        }
    }
}

/// How long 130,000 leases take to end from when they all run out, and how many expiries that costs for each.
fn mass_expiry(replicas: usize, commit_steps: usize) -> (Duration, f64) {
    const COUNT: u64 = 130_000;
    let (mut log, mut all) = (Log::default(), Vec::from_iter((0..replicas).map(|_| Timers::default())));
    (1..=COUNT).for_each(|id| log.ask(Operation::Grant { id: Some(id), ttl_ms: 1000 }));
    assert_eq!(log.machine.lease_count(), COUNT as usize);
    let (mut under_way, mut steps, mut proposed) = (VecDeque::<(Vec<Step>, Vec<Command>)>::new(), 0, 0);
    while log.machine.lease_count() > 0 {
        let (begun, mut expiries) =
            (all.iter_mut().map(|it| it.begin_step(&log.machine)).collect(), Vec::new());
        if under_way.len() == commit_steps {
            let (passed, committed) = under_way.pop_front().unwrap();
            committed.into_iter().for_each(|command| log.apply(command));
            for (timers, step) in all.iter_mut().zip(passed) {
                expiries.extend(timers.end_step(step, LEASE_STEP, &log.machine, chance()));
            }
        }
        expiries.retain(|command| matches!(command, Command::ExpireGranted { .. }));
        proposed += expiries.len();
        steps += u32::from(proposed > 0);
        under_way.push_back((begun, expiries));
    }
    (LEASE_STEP * steps, proposed as f64 / COUNT as f64)
}

#[test]
fn replicas_share_the_expiries_of_leases_that_run_out_together() {
    let (took, repeats) = mass_expiry(7, 1);
    assert!(took <= Duration::from_secs(4) && repeats < 2.0, "{took:?}, with {repeats:.1} expiries for each");
}
