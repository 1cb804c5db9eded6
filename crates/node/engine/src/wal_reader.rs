//! The thread that reads back the slots which a replica that is behind keeps in its WAL alone. No vote waits for it.

use std::sync::mpsc::Receiver;

use quorumline_replica::consensus::Read;
use quorumline_setup::failure::Failure;
use quorumline_wal::Reader;

use super::shared::Shared;

pub fn run(shared: &Shared, wal: &Reader, reads: &Receiver<Read>) -> Result<(), Failure> {
    for read in reads {
        let records = wal.read(&read.records);
        let mut replica = shared.replica.lock();
        if replica.consensus().agreement().awaits(&read) {
            replica
                .consensus_mut()
                .handle_read(&read, &records?)
                .map_err(|error| Failure::Other(format!("cannot read the write-ahead log: {error}")))?;
            shared.mailbox.wake();
            drop(replica);
            tracing::info!("read slots back from the WAL");
        }
    }
    Ok(())
}
