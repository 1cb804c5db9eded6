//! The one thread whose syncs an append waits for: the WAL's, and then the anchor's. What arrives meanwhile shares the next.

use std::sync::mpsc::{Receiver, RecvTimeoutError};
use std::time::Instant;

use bytes::Bytes;
use quorumline_host::limits::{CHECKPOINT_INTERVAL, CHORE_INTERVAL};
use quorumline_replica::consensus::Write;
use quorumline_setup::failure::Failure;
use quorumline_wal::Wal;

use super::shared::Shared;
use super::turns::Turns;

pub fn run(shared: &Shared, turns: &Turns, mut wal: Wal, writes: &Receiver<Write>) -> Result<(), Failure> {
    while !wal.settle()? {
        if !shared.halt.sleep(CHECKPOINT_INTERVAL) {
            return Ok(());
        }
    }
    if !record_in_anchor(shared, wal.end())? {
        return Ok(());
    }
    loop {
        let first = match writes.recv_timeout(CHECKPOINT_INTERVAL) {
            Ok(write) => write,
            Err(RecvTimeoutError::Disconnected) => {
                // Ignore a failure, since leftover filler does no harm.
                _ = wal.close();
                return Ok(());
            }
            Err(RecvTimeoutError::Timeout) => {
                shared.disk_calls.watch(|| wal.trim_now())?;
                continue;
            }
        };
        let group: Vec<Write> = std::iter::once(first).chain(writes.try_iter()).collect();
        let &Write { end, keep_from, .. } = group.last().expect("a group is never empty");
        if group.iter().any(|write| write.begins_segment) {
            wal.close_segment();
        }
        let records: Vec<Bytes> = group.into_iter().flat_map(|write| write.records).collect();
        assert_eq!(
            wal.end() + records.len() as u64,
            end,
            "the WAL and the consensus number records differently"
        );

        wal.set_hurried(shared.status().is_near_majority());
        let started = Instant::now();
        // On a full disk the votes wait, as they would for a slow one.
        while !shared.disk_calls.watch(|| wal.try_append(&records))? {
            if !shared.halt.sleep(CHORE_INTERVAL) {
                return Ok(());
            }
        }
        if !record_in_anchor(shared, end)? {
            return Ok(());
        }
        shared.metrics.wal_sync_seconds.observe(started.elapsed().as_secs_f64());
        shared.mailbox.post_synced(end);
        turns.take_or_wake();
        shared.disk_calls.watch(|| wal.trim(keep_from))?;
    }
}

/// Waits until the anchor has synced that the WAL has this many records. Returns false if the replica stops first.
fn record_in_anchor(shared: &Shared, end: u64) -> Result<bool, Failure> {
    loop {
        shared.update_anchor(|anchor| anchor.handle_synced(end))?;
        if shared.anchor.lock().allows_votes() {
            return Ok(true);
        }
        if !shared.halt.sleep(CHORE_INTERVAL) {
            return Ok(false);
        }
    }
}
