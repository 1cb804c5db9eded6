//! Takes the steps of a replica's [lease timers](quorumline_replica::expiry), and proposes what they ask for.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesOrdered;
use parking_lot::Mutex;
use quorumline_replica::expiry::{Step, Timers};
use quorumline_replica::limits::{EXPIRIES_PER_STEP_MAX, LEASE_STEP, LEASE_STEPS_OPEN_MAX};
use quorumline_state::{ClusterVersion, Command, HOLD_BACK_TOKEN, LeaseId, Machine};
use tokio::time::{Instant, MissedTickBehavior, sleep_until};

use crate::{Barriers, Role, with_machine};

/// A full step's commands are proposed in so many parts, within most of a step. Other writes would wait behind a slot that had them all.
const PARTS: u32 = 16;
const PART_COMMANDS: usize = EXPIRIES_PER_STEP_MAX / PARTS as usize;

/// What a replica offers beyond its role.
pub trait Proposer: Role {
    /// Lock them after the machine, never before.
    fn timers(&self) -> &Mutex<Timers>;

    /// Commits an empty command, and returns whether the store has applied it.
    fn commit_barrier(&self) -> impl Future<Output = bool> + Send;

    fn propose(&self, command: &Command);
}

/// Never returns.
pub async fn run(replica: Arc<impl Proposer>, barriers: Arc<Barriers>) {
    let (mut last_step_at, mut open, replica) = (Instant::now(), FuturesOrdered::new(), &*replica);
    let mut interval = tokio::time::interval(LEASE_STEP);
    interval.set_missed_tick_behavior(MissedTickBehavior::Skip);
    let (mut unsent, mut next_part_at) = (VecDeque::new(), Instant::now());
    loop {
        if !unsent.is_empty() && Instant::now() >= next_part_at {
            unsent.drain(..unsent.len().min(PART_COMMANDS)).for_each(|command| replica.propose(&command));
            next_part_at = Instant::now() + LEASE_STEP / (PARTS + 4);
        }
        let (step, had_leases) = tokio::select! {
            () = sleep_until(next_part_at), if !unsent.is_empty() => continue,
            _ = interval.tick(), if open.len() < LEASE_STEPS_OPEN_MAX => {
                let begin = |machine: &Machine| (replica.timers().lock().begin_step(machine), machine.lease_count() > 0);
                let Ok((step, had_leases)) = with_machine(replica.store(), begin) else { continue };
                let can_pass = barriers.check_can_pass().is_ok();
                open.push_back(async move {
                    (!had_leases || can_pass && replica.commit_barrier().await).then_some((step, had_leases))
                });
                continue;
            }
            Some(passed) = open.next() => match passed {
                Some(passed) => passed,
                // A failed barrier only earns nothing. If it reset the timers, regular failures would keep leases for ever.
                None => continue,
            },
        };
        let commands = with_machine(replica.store(), |machine| {
            // Before a migration's raise, no holder can renew its lease here.
            if !had_leases && machine.lease_count() > 0 || machine.cluster_version() < ClusterVersion::OLDEST
            {
                return Vec::new();
            }
            // The time is taken while the machine cannot change, so it is later than every renewal that the step sees.
            let now = Instant::now();
            let elapsed = now - std::mem::replace(&mut last_step_at, now);
            end_step(&mut replica.timers().lock(), step, elapsed, machine)
        });
        // What the last step has left goes at once, so that nothing piles up.
        unsent.iter().for_each(|command| replica.propose(command));
        (unsent, next_part_at) = (commands.unwrap_or_default().into(), Instant::now());
    }
}

fn end_step(timers: &mut Timers, step: Step, elapsed: Duration, machine: &Machine) -> Vec<Command> {
    let hold = LeaseId::Token(HOLD_BACK_TOKEN);
    let was_known = timers.is_timing(hold);
    let commands = timers.end_step(step, elapsed, machine, rand::random());
    if let Some(lease) = machine.lease(hold).filter(|_| !was_known && timers.is_timing(hold)) {
        tracing::warn!(
            "the cluster was restored or moved, and holds new leases back for {} s or more, so that the old \
             holders stop first; `quorumline lease resume` ends the wait",
            timers.left(machine, hold, lease).as_secs()
        );
    }
    commands
}
