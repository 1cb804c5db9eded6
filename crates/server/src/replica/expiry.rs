//! Proposing that a lease has run out.
//!
//! Every replica times every lease, from when it saw the last renewal, and proposes expiry through
//! the log. So a wrong clock can only end a lease early or late. Time counts in steps, each closed by
//! a barrier, and a step takes at most min(1 s, TTL / 4) off a lease however long it lasted. So leases do
//! not run down while the cluster has no majority and their holders cannot renew them.
//!
//! A restart loses these timers. If replicas restarted in turn, each more often than a lease's TTL, that lease would
//! never end. So while any lease exists, replicas also put a [`Command::Tick`] in the log for each second that passes,
//! and a replica that meets a lease for the first time takes the ticks since its last renewal off it, as if they were steps.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use quorumline_api::Error;
use quorumline_state::limits::LEASE_TICK_MS;
use quorumline_state::{Command, HOLD_BACK_TOKEN, Machine};

use crate::engine::{Call, Handle};
use crate::limits::{EXPIRIES_PER_STEP_MAX, LEASE_STEP, LEASE_STEP_CREDIT_MAX};
use crate::service::{Barriers, with_machine};

const TICK: Duration = Duration::from_millis(LEASE_TICK_MS);

/// What one step reads from the machine.
#[derive(Default)]
struct Reading {
    ticks: u64,
    leases: Vec<Timed>,
}

struct Timed {
    token: u64,
    renewals: u64,
    ttl: Duration,
    age_in_ticks: u32,
}

impl Reading {
    fn of(machine: &Machine) -> Self {
        let leases = machine.timed_leases().map(|(token, lease)| Timed {
            token,
            renewals: lease.renewals,
            ttl: Duration::from_millis(lease.ttl_ms),
            age_in_ticks: machine.age_in_ticks(lease).try_into().unwrap_or(u32::MAX),
        });
        Self { ticks: machine.ticks(), leases: leases.collect() }
    }
}

#[derive(Default)]
struct Timers {
    /// The time left of each lease, by its token and its count of renewals.
    left: BTreeMap<(u64, u64), Duration>,
    /// The count of ticks at the last step, and the time since we first saw that count. `None` while there is no lease.
    tick: Option<(u64, Duration)>,
}

impl Timers {
    /// Returns the commands to propose. The barrier before a reading follows the previous step's commands, so one that
    /// is due again was refused, and is proposed again.
    fn step(&mut self, elapsed: Duration, Reading { ticks, leases }: Reading) -> Vec<Command> {
        let mut commands = Vec::new();
        let timers = leases.iter().map(|&Timed { token, renewals, ttl, age_in_ticks }| {
            let credit = |time: Duration| time.min(LEASE_STEP_CREDIT_MAX).min(ttl / 4);
            let left = match self.left.get(&(token, renewals)) {
                Some(left) => left.saturating_sub(credit(elapsed)),
                None => ttl.saturating_sub(credit(TICK) * age_in_ticks),
            };
            if token == HOLD_BACK_TOKEN && self.left.keys().next().is_none_or(|(first, _)| *first != token) {
                tracing::warn!(
                    "the cluster was restored or moved, and holds new leases back for {} s or more, so that the old \
                     holders stop first; `quorumline lease resume` ends the wait",
                    left.as_secs()
                );
            }
            if left.is_zero() && commands.len() < EXPIRIES_PER_STEP_MAX {
                commands.push(Command::Expire { token, renewals });
            }
            ((token, renewals), left)
        });
        self.left = timers.collect();

        let same_tick = self.tick.filter(|(seen, _)| *seen == ticks);
        let since_tick = same_tick.map_or(Duration::ZERO, |(_, time)| time + elapsed);
        self.tick = (!leases.is_empty()).then_some((ticks, since_tick));
        commands.extend(self.tick.filter(|_| since_tick >= TICK).map(|_| Command::Tick { ticks }));
        commands
    }
}

/// Never returns.
pub async fn run(engine: Handle, barriers: Arc<Barriers>) {
    let (mut timers, mut last_read_at) = (Timers::default(), Instant::now());
    loop {
        tokio::time::sleep(LEASE_STEP).await;
        // A failed barrier only makes the step longer. If it reset the timers, regular failures would keep leases for ever.
        let Ok((read_at, reading)) = read(&engine, &barriers).await else { continue };
        let elapsed = read_at - std::mem::replace(&mut last_read_at, read_at);
        for command in timers.step(elapsed, reading) {
            engine.call(Call::Own(command.encode()), drop);
        }
    }
}

/// The time is taken while the machine cannot change, so it is later than every renewal that the reading shows.
async fn read(engine: &Handle, barriers: &Barriers) -> Result<(Instant, Reading), Error> {
    if with_machine(engine.store(), |machine| machine.timed_leases().next().is_none())? {
        return Ok((Instant::now(), Reading::default()));
    }
    // This also follows the last step's expiries, so few of them are ever in the lane.
    barriers.pass().await?;
    with_machine(engine.store(), |machine| (Instant::now(), Reading::of(machine)))
}

#[cfg(test)]
mod tests {
    use quorumline_state::{ClientId, MemoryLedger, Operation, Request, RequestId};

    use super::*;

    const TTL: Duration = Duration::from_secs(5);
    const SECOND: Duration = Duration::from_secs(1);

    /// The expiries that one step proposes for the lease 7.
    fn step(timers: &mut Timers, elapsed: Duration, renewals: u64) -> Vec<Command> {
        let leases = vec![Timed { token: 7, renewals, ttl: TTL, age_in_ticks: 0 }];
        let mut commands = timers.step(elapsed, Reading { ticks: 0, leases });
        commands.retain(|command| matches!(command, Command::Expire { .. }));
        commands
    }

    #[test]
    fn expiry_is_proposed_a_whole_ttl_after_the_last_renewal_and_again_if_it_was_refused() {
        let mut timers = Timers::default();
        for renewals in [0, 0, 0, 0, 1, 1, 1, 1, 1] {
            assert_eq!(step(&mut timers, SECOND, renewals), []);
        }
        for _ in 0..2 {
            assert_eq!(step(&mut timers, SECOND, 1), [Command::Expire { token: 7, renewals: 1 }]);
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
            commands.extend(
                replicas.iter_mut().flat_map(|timers| timers.step(LEASE_STEP, Reading::of(&machine))),
            );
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
