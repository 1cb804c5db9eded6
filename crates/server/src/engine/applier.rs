//! The thread that moves the Store forward: slot by slot, or by a catch-up when the slots are gone.
//!
//! Both arrive through one queue, so a catch-up starts after the last slot before it and the Store
//! never has two writers. Applying waits for no sync; only for room, if checkpoints fall far behind.

use std::sync::atomic::Ordering::SeqCst;

use quorumline_consensus::{Applied, Checkpoint, MemberId};
use quorumline_storage::store::CatchUp;

use super::queue::Consumer;
use super::transfer::{self, Phase};
use super::{Failure, Listener, Shared};
use crate::limits::CHORE_INTERVAL;

pub enum Job {
    Apply(Applied),
    /// Take the state from these peers, nearest first.
    CatchUp(Vec<MemberId>),
}

pub fn run(shared: &Shared, jobs: &Consumer<Job>, listener: &dyn Listener) -> Result<(), Failure> {
    while let Some((taken, bytes)) = jobs.take_all() {
        for job in taken {
            while !shared.store.has_room() && shared.halt.sleep(CHORE_INTERVAL) {}
            if shared.halt.is_raised() {
                return Ok(());
            }
            match job {
                Job::Apply(slot) => apply(shared, &slot, listener)?,
                Job::CatchUp(sources) => catch_up(shared, &sources, listener)?,
            }
        }
        if jobs.release(bytes) {
            shared.mailbox.wake();
        }
    }
    Ok(())
}

fn apply(shared: &Shared, slot: &Applied, listener: &dyn Listener) -> Result<(), Failure> {
    let commands = slot.commands.iter().map(|command| &command.bytes);
    let answers = shared.store.apply(slot.checkpoint.slot(), slot.checkpoint.encode(), commands)?;
    let tickets = slot.commands.iter().map(|command| command.ticket);
    listener.handle_applied(shared.position(), tickets.zip(answers).collect());
    Ok(())
}

fn catch_up(shared: &Shared, sources: &[MemberId], listener: &dyn Listener) -> Result<(), Failure> {
    let _turn = shared.transfers.preempt();
    let mut catch_up = CatchUp::new(shared.store.clone(), sources.iter().map(|peer| peer.0).collect());
    if checkpoint(shared)?.is_known() {
        catch_up = catch_up.only_forward();
    }
    transfer::drive(shared, Phase::State, &mut catch_up, || shared.transfers.is_abandoned.load(SeqCst))?;
    // Finished or abandoned, the consensus goes on from wherever the Store now stands.
    drop(catch_up);
    shared.mailbox.post_restored(checkpoint(shared)?);
    listener.handle_restored(shared.position());
    Ok(())
}

fn checkpoint(shared: &Shared) -> Result<Checkpoint, Failure> {
    Checkpoint::decode(&shared.store.head().checkpoint)
        .map_err(|error| Failure::Other(format!("cannot read the checkpoint that a peer sent: {error}")))
}
