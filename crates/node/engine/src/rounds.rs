//! The `core` thread: it reads the peer port, takes the replica's turn and sends what that yields, in rounds.
//!
//! It sleeps until a datagram or another input comes, or rests as [`Rounds`] says.

use std::time::Duration;

use quorumline_driver::{Rounds, Workload};
use quorumline_host::clock::thread_time;
use quorumline_setup::failure::Failure;
use quorumline_transport::Reader;

use super::peer_port::PeerPort;
use super::replica_loop::ReplicaLoop;
use super::shared::Shared;

/// The other threads' channels close when it returns.
pub fn run(shared: &Shared, mut reader: Reader, replica_loop: ReplicaLoop) -> Result<(), Failure> {
    std::thread::scope(|scope| {
        take_turns(shared, PeerPort::new(scope, &shared.transport, &mut reader), replica_loop)
    })
}

fn take_turns(shared: &Shared, mut port: PeerPort, mut replica_loop: ReplicaLoop) -> Result<(), Failure> {
    let (mut rounds, mut workload, mut due) = (Rounds::default(), Workload::default(), Duration::ZERO);
    while !shared.halt.is_raised() {
        let began = shared.now();
        if let Some(reader) = port.read()
            && began < due
            && shared.mailbox.wait_if_empty(|bell| reader.wait(bell, shared.epoch + due))
        {
            continue;
        }
        let inputs = shared.mailbox.take(shared.epoch + began);
        let keys = Vec::from_iter(inputs.events.iter().filter_map(|(peer, event)| match event {
            quorumline_transport::Event::Keys(keys) if !keys.is_empty() => Some((peer.0, keys.clone())),
            _ => None,
        }));
        let turn = replica_loop.take_turn(inputs, |transmits| {
            port.send(transmits, &keys, workload.is_heavy(shared.now(), thread_time()))
        })?;
        due = turn.next;
        let rests_until = rounds.rest_until(began, due, turn.round_trip);
        if port.is_emptied {
            std::thread::sleep(rests_until.saturating_sub(shared.now()));
        }
    }
    Ok(())
}
