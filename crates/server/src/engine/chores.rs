//! Background work. Each chore has its own thread, since each may wait long for the disk.

use std::time::Instant;

use quorumline_storage::store::Backfill;

use super::progress::Phase;
use super::shared::Shared;
use super::transfer;
use crate::failure::Failure;
use crate::limits::{
    CHECKPOINT_INTERVAL, CHORE_INTERVAL, FIRST_SCRUB_INTERVAL, SCRUB_INTERVAL, SPACE_INTERVAL,
    TLS_RELOAD_INTERVAL,
};
use crate::setup::{DataFolder, Renewal, TlsFolder};

/// Syncs the Store little and often, which is what lets the WAL forget.
pub fn checkpoint(shared: &Shared) -> Result<(), Failure> {
    shared.mailbox.post_stored(shared.store.status());
    let mut started = Instant::now();
    while shared.halt.sleep(CHORE_INTERVAL) {
        if started.elapsed() >= CHECKPOINT_INTERVAL || shared.store.wants_checkpoint() {
            started = Instant::now();
            shared.store.checkpoint()?;
            shared.mailbox.post_stored(shared.store.status());
            shared.metrics.checkpoint_seconds.observe(started.elapsed().as_secs_f64());
        }
    }
    Ok(())
}

/// Reclaims space, and reads old data so that damage is found while peers can still repair it.
pub fn maintain(shared: &Shared) -> Result<(), Failure> {
    // Damage is likeliest just after a start, and the sooner it is repaired the less it can overlap with others'.
    let mut interval = FIRST_SCRUB_INTERVAL;
    while shared.halt.sleep(interval) {
        while !shared.halt.is_raised() && shared.store.maintain()? {}
        if shared.store.scrub()? {
            interval = SCRUB_INTERVAL;
        }
    }
    Ok(())
}

pub fn measure_space(shared: &Shared) -> Result<(), Failure> {
    loop {
        shared.space.refresh(shared.store.status().unwritten_bytes);
        shared.store.set_short_of_space(shared.space.is_low());
        if !shared.halt.sleep(SPACE_INTERVAL) {
            return Ok(());
        }
    }
}

/// Finishes what a catch-up or a repair leaves undone, once the replica is serving again.
pub fn backfill(shared: &Shared, folder: &DataFolder) -> Result<(), Failure> {
    let mut has_damaged_parts = folder.has_damaged_parts();
    while shared.halt.sleep(CHORE_INTERVAL * 5) {
        let status = shared.status();
        let Some(_turn) = shared.transfers.try_turn().filter(|_| status.is_serving()) else { continue };
        if has_damaged_parts && status.consensus.voting && shared.store.status().durable_slot > 0 {
            folder.delete_damaged_parts()?;
            has_damaged_parts = false;
        }
        let sound =
            status.peers_nearest_first().into_iter().filter(|id| !status.consensus.diverged.contains(id));
        let peers: Vec<_> = sound.map(|peer| peer.0).collect();
        // The replica works without the old log, but not on a full disk.
        if shared.store.status().missing > 0 && !peers.is_empty() && !shared.space.is_low() {
            let is_outdated = || {
                shared.transfers.is_wanted()
                    || shared.space.is_low()
                    || shared.status().members != status.members
            };
            transfer::drive(
                shared,
                Phase::Log,
                &mut Backfill::new(shared.store.clone(), peers),
                is_outdated,
            )?;
        }
    }
    Ok(())
}

pub fn reload_certificates(shared: &Shared, tls: &TlsFolder) -> Result<(), Failure> {
    let mut renewal = Renewal::new("peer", tls.peer().ok());
    while shared.halt.sleep(TLS_RELOAD_INTERVAL) {
        renewal.check(tls.peer(), |files| Ok(shared.transport.reload(files)?));
    }
    Ok(())
}
