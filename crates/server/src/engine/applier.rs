//! The thread that moves the Store forward: slot by slot, or by a catch-up when the slots are gone.
//!
//! Both arrive through one queue, so a catch-up starts after the last slot before it and the Store
//! never has two writers. Applying waits for no sync; only for room, if checkpoints fall far behind.

use std::sync::mpsc::Receiver;

use quorumline_replica::consensus::{Applied, Malformed};
use quorumline_replica::{Copying, Job, stored_checkpoint};
use quorumline_storage::store::Transfer;

use super::progress::Phase;
use super::shared::Shared;
use super::transfer;
use crate::failure::Failure;
use crate::limits::CHORE_INTERVAL;

/// Is told each position up to which the store can be read, before any caller is answered. It must not block.
pub type Listener = Box<dyn Fn(u64) + Send>;

pub fn run(shared: &Shared, jobs: &Receiver<Job>, listener: &Listener) -> Result<(), Failure> {
    let has_room =
        || shared.store.has_room() && !(shared.memory.is_short() && shared.store.wants_checkpoint());
    for job in jobs {
        while !has_room() && shared.halt.sleep(CHORE_INTERVAL) {}
        if shared.halt.is_raised() {
            break;
        }
        match job {
            Job::Apply(slot) => apply(shared, &slot, listener)?,
            Job::CatchUp(copying) => catch_up(shared, &copying, listener)?,
            Job::DiscardStore => return Err(Failure::StoreInTheWay),
            Job::Backfill(_) => unreachable!("a backfill has its own thread"),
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

fn catch_up(shared: &Shared, copying: &Copying, listener: &Listener) -> Result<(), Failure> {
    let mut catch_up = quorumline_replica::catch_up(&shared.store, copying).map_err(unreadable)?;
    transfer::drive(shared, Phase::State, &mut catch_up)?;
    let is_out_of_room = catch_up.is_out_of_room();
    drop(catch_up);
    let checkpoint = stored_checkpoint(&shared.store).map_err(unreadable)?;
    listener(shared.position());
    let mut replica = shared.replica.lock();
    replica.handle_restored(shared.now(), checkpoint, is_out_of_room);
    shared.mailbox.wake();
    Ok(())
}

fn unreadable(error: Malformed) -> Failure {
    Failure::Other(format!("cannot read the checkpoint that a peer sent: {error}"))
}
