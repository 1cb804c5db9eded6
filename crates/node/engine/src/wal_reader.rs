//! The thread that reads back the slots which a replica that is behind keeps in its WAL alone. No vote waits for it.

use std::sync::mpsc::Receiver;

use quorumline_replica::consensus::Read;
use quorumline_setup::failure::Failure;

use super::shared::Shared;

pub fn run(shared: &Shared, reads: &Receiver<Read>) -> Result<(), Failure> {
    for read in reads {
        shared.mailbox.post_report(quorumline_driver::read_back(&shared.wal, read));
        tracing::info!("read slots back from the WAL");
    }
    Ok(())
}
