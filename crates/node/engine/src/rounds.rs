//! The `core` thread: it reads the peer port, takes the replica's turn and sends what that yields, in rounds.
//!
//! It sleeps until a datagram or another input comes, or rests as [`Rounds`] says.

use std::time::Duration;

use quorumline_driver::Rounds;
use quorumline_setup::failure::Failure;
use quorumline_transport::Reader;

use super::replica_loop::ReplicaLoop;
use super::shared::Shared;

/// The other threads' channels close when it returns.
pub fn run(shared: &Shared, mut reader: Reader, mut replica_loop: ReplicaLoop) -> Result<(), Failure> {
    let (mut rounds, mut due) = (Rounds::default(), Duration::ZERO);
    while !shared.halt.is_raised() {
        let began = shared.now();
        let is_emptied = reader.read();
        if began < due && shared.mailbox.wait_if_empty(|bell| reader.wait(bell, shared.epoch + due)) {
            continue;
        }
        let turn = replica_loop.take_turn(shared.mailbox.take(shared.epoch + began))?;
        due = turn.next;
        let rests_until = rounds.rest_until(began, due, turn.round_trip);
        if is_emptied {
            std::thread::sleep(rests_until.saturating_sub(shared.now()));
        }
    }
    Ok(())
}
