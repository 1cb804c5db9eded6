//! The thread that moves the Store forward: slot by slot, or by a catch-up when the slots are gone.
//!
//! Both arrive through one queue, so a catch-up starts after the last slot before it and the Store
//! never has two writers. Applying waits for no sync; only for room, if checkpoints fall far behind.

use std::sync::atomic::Ordering::SeqCst;
use std::sync::mpsc::Receiver;

use quorumline_replica::consensus::{Applied, Malformed, MemberId};
use quorumline_replica::{Job, stored_checkpoint};

use super::progress::Phase;
use super::shared::Shared;
use super::transfer;
use crate::failure::Failure;
use crate::limits::CHORE_INTERVAL;

/// Is told each position up to which the store can be read, before any caller is answered. It must not block.
pub type Listener = Box<dyn Fn(u64) + Send>;

pub fn run(shared: &Shared, jobs: &Receiver<Job>, listener: &Listener) -> Result<(), Failure> {
    for job in jobs {
        while !shared.store.has_room() && shared.halt.sleep(CHORE_INTERVAL) {}
        if shared.halt.is_raised() {
            break;
        }
        match job {
            Job::Apply(slot) => apply(shared, &slot, listener)?,
            Job::CatchUp(sources) => catch_up(shared, &sources, listener)?,
        }
    }
    Ok(())
}

/// Answers from this thread. Leaving that to the replica loop would cost every append one more wake-up.
fn apply(shared: &Shared, slot: &Applied, listener: &Listener) -> Result<(), Failure> {
    let answers = quorumline_replica::apply(&shared.store, slot)?;
    listener(shared.position());
    let mut replica = shared.replica.lock();
    let planned = replica.next_tick();
    replica.handle_applied(shared.now(), answers);
    if replica.next_tick() < planned {
        shared.mailbox.wake();
    }
    shared.answer(replica);
    Ok(())
}

fn catch_up(shared: &Shared, sources: &[MemberId], listener: &Listener) -> Result<(), Failure> {
    let _turn = shared.transfers.preempt();
    let mut catch_up = quorumline_replica::catch_up(&shared.store, sources).map_err(unreadable)?;
    transfer::drive(shared, Phase::State, &mut catch_up, || shared.transfers.is_abandoned.load(SeqCst))?;
    drop(catch_up);
    let checkpoint = stored_checkpoint(&shared.store).map_err(unreadable)?;
    listener(shared.position());
    let mut replica = shared.replica.lock();
    replica.handle_restored(shared.now(), checkpoint);
    shared.mailbox.wake();
    Ok(())
}

fn unreadable(error: Malformed) -> Failure {
    Failure::Other(format!("cannot read the checkpoint that a peer sent: {error}"))
}
