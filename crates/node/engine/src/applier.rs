//! The thread that moves the Store forward: slot by slot, or by a catch-up when the slots are gone.
//!
//! Both kinds of job arrive through one queue, so a catch-up starts after the last slot before it and the Store never
//! has two writers. Applying waits for no sync, unless checkpoints fall so far behind that unwritten entries fill their
//! memory. It slows down if trimming falls behind.

use std::cell::Cell;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::mpsc::Receiver;
use std::time::Duration;

use quorumline_driver::{Fetch, Host};
use quorumline_host::limits::CHORE_INTERVAL;
use quorumline_replica::{CatchUpPlan, Job, Ready, Repair, SlotAnswers};
use quorumline_setup::failure::{Discarded, Failure};
use quorumline_state::Machine;

use super::mailbox::Token;
use super::shared::Shared;
use super::{chores, transfer};
use crate::limits::{APPLY_BURST, PACE_STEP};

/// Is told each position up to which the store can be read, before any caller is answered. It must not block.
pub type Listener = Box<dyn Fn(u64) + Send>;

pub fn run(shared: &Shared, jobs: &Receiver<Job>, listener: &Listener) -> Result<(), Failure> {
    // When the present step began, and how much it has applied.
    let step = Cell::new((Duration::ZERO, 0));
    let is_in_pace = || {
        let (now, (began, bytes)) = (shared.now(), step.get());
        let is_in_pace = bytes == 0
            || bytes as f64
                <= shared.store.applying_bytes_per_s() * (now - began).max(PACE_STEP / 10).as_secs_f64();
        if is_in_pace && now > began + PACE_STEP {
            step.set((now, 0));
        }
        is_in_pace
    };
    let has_room = || {
        shared.store.has_room()
            && !(shared.memory.is_short() && shared.store.wants_checkpoint())
            && is_in_pace()
    };
    let (mut applied, mut report_by) = (Vec::new(), Duration::ZERO);
    let mut ready = Ready::default();
    loop {
        // A report takes the replica's lock from the replica loop, so waiting slots share one.
        let waiting = jobs.try_recv().ok();
        let has_next_slot = matches!(waiting, Some(Job::Apply(_))) && has_room();
        if !applied.is_empty() && (!has_next_slot || shared.now() >= report_by) {
            report(shared, applied.drain(..), has_next_slot, listener, &mut ready);
        }
        let Some(job) = waiting.or_else(|| jobs.recv().ok()) else { break };
        // Only a slot must wait for the Store to have room. A catch-up or a discard may be what frees some.
        while matches!(job, Job::Apply(_)) && !has_next_slot && !has_room() {
            [&shared.bells.checkpoint, &shared.bells.maintain]
                .into_iter()
                .for_each(|it| shared.halt.ring(it));
            if !shared.halt.sleep_until(&shared.bells.apply, CHORE_INTERVAL) {
                break;
            }
        }
        if applied.is_empty() {
            report_by = shared.now() + APPLY_BURST;
        }
        if shared.halt.is_raised() {
            break;
        }
        match job {
            Job::Apply(slot) => {
                let began = shared.now();
                let bytes: usize = slot.commands.iter().map(|command| command.bytes.len()).sum();
                step.update(|(began, before)| (began, before + bytes));
                applied.push(quorumline_replica::apply(&shared.store, &slot)?);
                quorumline_version::trace::note(quorumline_version::trace::STORE, slot.checkpoint.slot(), (shared.now() - began).as_micros() as u64, slot.commands.len() as u64);
                shared.metrics.applying_seconds.inc_by((shared.now() - began).as_secs_f64());
                if chores::is_checkpoint_due(shared) {
                    shared.halt.ring(&shared.bells.checkpoint);
                }
                if slot.commands.iter().any(|command| command.bytes.is_empty()) {
                    shared.barrier_cursor.store(shared.store.with_machine(Machine::renewal_cursor)?, SeqCst);
                }
            }
            Job::CatchUp(copying) => catch_up(shared, &copying, listener)?,
            Job::DiscardStore => {
                let status = shared.status();
                let read_at = (status.repair != Repair::State).then(|| shared.store.head().slot);
                return Err(Failure::StoreInTheWay(Discarded { whole_under: status.whole_under, read_at }));
            }
            Job::Backfill(_) => unreachable!("a backfill has its own thread"),
        }
    }
    Ok(())
}

/// Answers from this thread. Leaving that to the replica loop would cost every append one more wake-up.
///
/// But a slot that is ready must not wait for the replica's lock. The replica loop then reports at the end of its turn.
fn report(
    shared: &Shared,
    applied: impl Iterator<Item = SlotAnswers>,
    has_next_slot: bool,
    listener: &Listener,
    ready: &mut Ready<Token>,
) {
    shared.enforce_revocations();
    listener(shared.position());
    shared.applied.lock().extend(applied);
    let replica = if has_next_slot { shared.replica.try_lock() } else { Some(shared.replica.lock()) };
    let Some(mut replica) = replica else { return };
    let planned = replica.next_tick();
    shared.report_applied(&mut replica, ready);
    if replica.next_tick() < planned {
        shared.mailbox.wake();
    }
    shared.answer(replica, ready);
}

fn catch_up(shared: &Shared, copying: &CatchUpPlan, listener: &Listener) -> Result<(), Failure> {
    shared.barrier_cursor.store(u64::MAX, SeqCst);
    let fetch = Fetch::catch_up(&shared.store, copying).map_err(transfer::failure_of)?;
    let report = transfer::drive(shared, fetch)?;
    shared.enforce_revocations();
    listener(shared.position());
    shared.mailbox.post_report(report);
    Ok(())
}
