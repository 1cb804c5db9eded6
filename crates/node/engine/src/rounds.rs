//! The `core` thread: it reads the peer port, takes the replica's turn and sends what that yields, in rounds.
//!
//! It sleeps until a datagram or another input comes, or rests as [`Rounds`] says.

use std::time::Duration;

use quorumline_setup::failure::Failure;
use quorumline_transport::Reader;

use super::replica_loop::ReplicaLoop;
use super::shared::Shared;

/// An experiment for saturated replicas only: a second thread reads and sends, and neither ever waits for an input.
pub fn run(shared: &Shared, mut reader: Reader, mut replica_loop: ReplicaLoop) -> Result<(), Failure> {
    const ROUND: Duration = Duration::from_millis(1);
    let (outbox, outgoing) = std::sync::mpsc::sync_channel::<Vec<quorumline_replica::Transmit>>(2);
    std::thread::scope(|scope| {
        let wire = move || {
            loop {
                let is_emptied = reader.read();
                match outgoing.recv_timeout(if is_emptied { ROUND / 2 } else { Duration::ZERO }) {
                    Ok(transmits) => {
                        transmits.into_iter().for_each(|it| shared.transport.send(it.to.0, it.datagrams))
                    }
                    Err(std::sync::mpsc::RecvTimeoutError::Timeout) => {}
                    Err(_) => return,
                }
            }
        };
        std::thread::Builder::new().name("wire".into()).spawn_scoped(scope, wire)?;
        let outbox = outbox;
        while !shared.halt.is_raised() {
            let began = shared.now();
            let turn = replica_loop.take_turn(shared.mailbox.take(shared.epoch + began))?;
            if !replica_loop.ready.transmits.is_empty() {
                _ = outbox.send(replica_loop.ready.transmits.drain(..).collect());
            }
            std::thread::sleep(turn.next.min(began + ROUND).saturating_sub(shared.now()));
        }
        Ok(())
    })
}
