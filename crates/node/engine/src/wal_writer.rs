//! The one thread whose syncs an append waits for: the WAL's, and then the anchor's. What arrives meanwhile shares the next.

use std::sync::mpsc::{Receiver, RecvTimeoutError};
use std::time::Instant;

use quorumline_driver::{Host, WalWriter};
use quorumline_host::limits::{CHECKPOINT_INTERVAL, CHORE_INTERVAL};
use quorumline_replica::consensus::Write;
use quorumline_setup::failure::Failure;

use super::shared::Shared;

pub fn run(shared: &Shared, mut writer: WalWriter, writes: &Receiver<Write>) -> Result<(), Failure> {
    while !writer.try_settle(shared)? {
        if !shared.halt.sleep(CHECKPOINT_INTERVAL) {
            return Ok(());
        }
    }
    loop {
        let first = match writes.recv_timeout(CHECKPOINT_INTERVAL) {
            Ok(write) => write,
            Err(RecvTimeoutError::Disconnected) => {
                // Ignore a failure, since leftover filler does no harm.
                _ = writer.wal.close();
                return Ok(());
            }
            Err(RecvTimeoutError::Timeout) => {
                shared.watch(|| writer.wal.trim_now())?;
                continue;
            }
        };
        writer.begin(std::iter::once(first).chain(writes.try_iter()));
        let started = Instant::now();
        let report = loop {
            match writer.try_sync(shared)? {
                Some(report) => break report,
                None if shared.halt.sleep(CHORE_INTERVAL) => {}
                None => return Ok(()),
            }
        };
        shared.metrics.wal_sync_seconds.observe(started.elapsed().as_secs_f64());
        quorumline_version::trace::note(quorumline_version::trace::SYNC, started.elapsed().as_micros() as u64, 0, 0);
        shared.mailbox.post_synced(report);
        writer.trim(shared)?;
    }
}
