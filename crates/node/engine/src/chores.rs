//! Background work. Each chore has its own thread, since each may wait long for the disk.

use std::path::PathBuf;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::Receiver;
use std::time::Instant;

use quorumline_budget::Purpose;
use quorumline_driver::{Checkpointer, Fetch, Host};
use quorumline_host::limits::{CHECKPOINT_INTERVAL, CHORE_INTERVAL, FIRST_SCRUB_INTERVAL, SCRUB_INTERVAL};
use quorumline_replica::{BackfillPlan, ReplicaStatus};
use quorumline_setup::failure::Failure;
use quorumline_setup::{DataFolder, PurgeAside};
use quorumline_tls::Renewal;
use quorumline_tls::limits::TLS_RELOAD_INTERVAL;
use tracing::{info, warn};

use super::shared::Shared;
use super::transfer;
use crate::limits::{DISK_PROBE_INTERVAL, SPACE_INTERVAL};

/// Whether so much is unwritten that a checkpoint should not wait for its time.
pub fn is_checkpoint_due(shared: &Shared) -> bool {
    shared.store.wants_checkpoint() || shared.store.has_unwritten_segment()
}

/// Syncs the Store little and often, which is what lets the WAL forget.
pub fn checkpoint(shared: &Shared) -> Result<(), Failure> {
    let (mut checkpointer, report) = Checkpointer::new(shared.store.clone())?;
    shared.mailbox.post_stored(report);
    let (mut version, mut started) = (shared.store.status().cluster_version, Instant::now());
    let mut pause = CHORE_INTERVAL;
    while shared.halt.sleep_until(&shared.bells.checkpoint, pause) {
        checkpointer.note_whole(shared);
        shared.store.set_spare_memory(shared.memory.has_spare());
        if started.elapsed() >= CHECKPOINT_INTERVAL || is_checkpoint_due(shared) {
            started = Instant::now();
            let report = checkpointer.checkpoint::<Failure>(shared)?;
            if std::mem::replace(&mut version, shared.store.status().cluster_version) < version {
                tracing::info!(%version, "the cluster version was raised");
            }
            shared.mailbox.post_stored(report);
            shared.metrics.checkpoint_seconds.observe(started.elapsed().as_secs_f64());
            [&shared.bells.apply, &shared.bells.maintain].into_iter().for_each(|it| shared.halt.ring(it));
            // A checkpoint that a full disk has refused is due again at once.
            shared.halt.sleep(CHORE_INTERVAL);
        }
        pause = match checkpointer.has_noted_whole() {
            true => CHECKPOINT_INTERVAL.saturating_sub(started.elapsed()),
            false => CHORE_INTERVAL,
        };
    }
    Ok(())
}

/// Reclaims space, and reads old data so that damage is found while peers can still repair it.
pub fn maintain(shared: &Shared) -> Result<(), Failure> {
    // Damage is likeliest just after a start, and the sooner it is repaired the less it can overlap with others'.
    let (mut interval, mut scrubbed_at) = (FIRST_SCRUB_INTERVAL, Instant::now());
    while shared.halt.sleep_until(&shared.bells.maintain, interval.saturating_sub(scrubbed_at.elapsed())) {
        while !shared.halt.is_raised() && shared.store.maintain()? {
            shared.halt.ring(&shared.bells.apply);
        }
        if scrubbed_at.elapsed() >= interval {
            interval = if shared.store.scrub()? { SCRUB_INTERVAL } else { interval };
            scrubbed_at = Instant::now();
        }
    }
    Ok(())
}

/// Measures the free space, and deletes damaged data once it is repaired, or keeps the repair from fitting. Until then it
/// erases purged values there.
pub fn watch_space(shared: &Shared, folder: &DataFolder) -> Result<(), Failure> {
    let (budget, mut was_low, mut has_damaged_parts) =
        (shared.store.budget(), false, folder.has_damaged_parts());
    let (mut has_ballast, mut asides) = (false, Vec::from(folder.damaged_stores().map(PurgeAside::new)));
    while shared.halt.sleep(SPACE_INTERVAL) {
        budget.measure();
        let (free_space, status) = (budget.balance().free_space, shared.status());
        match (std::mem::replace(&mut was_low, free_space.is_low()), free_space.is_low()) {
            (false, true) => {
                warn!(
                    room_bytes = free_space.bytes,
                    reserve_bytes = free_space.reserve,
                    "the disk is nearly full"
                )
            }
            (true, false) => info!(room_bytes = free_space.bytes, "the disk has room again"),
            _ => {}
        }
        // While the Store is empty, the members are only the configuration's contacts, none of which has a vote.
        if status.members.voters().next().is_some() {
            folder.note_replicated(status.members.voters().any(|(id, _)| id != status.me));
        }
        folder.note_removed(status.consensus.removed);
        if has_damaged_parts && may_delete_damaged_parts(shared, folder, &status) {
            folder.delete_damaged_parts()?;
            has_damaged_parts = false;
            asides.clear();
        }
        if has_damaged_parts && shared.store.last_written_purge()? > 0 {
            asides.iter_mut().for_each(|aside| aside.step(&shared.store));
            // The votes in a damaged WAL no longer matter once a majority works without them.
            if status.is_serving() && status.consensus.voting || works_without_us(&status) {
                folder.delete_damaged_wal()?;
            }
        }
        if folder.has_stand_in.load(Relaxed) {
            if !has_damaged_parts || folder.ballast().fill().is_ok() {
                return Err(Failure::RoomForStore);
            }
            folder.ballast().release();
        }
        has_ballast = has_ballast || (!free_space.is_low() && folder.ballast().fill().is_ok());
    }
    Ok(())
}

/// Damaged files stay while they may hold the only copy of some of the log, or the only one beside a single store's.
fn may_delete_damaged_parts(shared: &Shared, folder: &DataFolder, status: &ReplicaStatus) -> bool {
    let (store, balance) = (shared.store.status(), shared.store.budget().balance());
    if status.is_serving() && status.consensus.voting && store.durable_slot > 0 {
        // One peer's copy must do if the backfill needs the room.
        let safe_to = match balance.is_short {
            true => status.consensus.reported_position,
            false => status.consensus.replicated_to,
        };
        return store.lost == 0 && store.awaited_to <= safe_to;
    }
    let anchored_slot = shared.anchor.lock().store_slot();
    let synced_slot = match anchored_slot {
        // Without its anchor, the WAL says which slots it has left to the store.
        0 | u64::MAX => shared.replica.lock().consensus().agreement().stored_slot(),
        slot => slot,
    };
    let is_surpassed = match synced_slot {
        0 => works_without_us(status),
        slot => status.space.peers_slot >= slot,
    };
    let lacks_space = status.state_lacks_space || balance.free_space.spare(Purpose::Vote) == 0;
    lacks_space && folder.is_replicated() && is_surpassed
}

fn works_without_us(status: &ReplicaStatus) -> bool {
    let peers = &status.consensus.peers;
    2 * peers.iter().filter(|it| it.voting && it.current && !it.late).count() > peers.len() + 1
}

/// Lets an idle replica notice that a disk has hung.
pub fn probe_disks(shared: &Shared, folders: &[PathBuf]) -> Result<(), Failure> {
    while shared.halt.sleep(DISK_PROBE_INTERVAL) {
        folders.iter().try_for_each(|folder| shared.disk_calls.probe(folder))?;
    }
    Ok(())
}

/// Fetches the old log, or the keys' history, from the peers that the replica names.
pub fn backfill(shared: &Shared, jobs: &Receiver<BackfillPlan>) -> Result<(), Failure> {
    for plan in jobs {
        shared.mailbox.post_report(transfer::drive(shared, Fetch::backfill(&shared.store, &plan))?);
    }
    Ok(())
}

/// Keeps the peer port up with its files, and with the keys that the log has revoked. Fails once that port has met a successor.
pub fn reload_certificates(shared: &Shared, mut renewal: Renewal) -> Result<(), Failure> {
    let mut was_revoked = false;
    loop {
        if let Some(successor) = shared.transport.successor() {
            return Err(Failure::Succeeded(quorumline_setup::failure::Succeeded(successor)));
        }
        shared.enforce_revocations();
        let is_revoked =
            renewal.certificate().is_some_and(|own| shared.revoked.lock().1.contains(&own.fingerprint));
        if !std::mem::replace(&mut was_revoked, is_revoked) && is_revoked {
            tracing::error!(
                "this replica's peer key is revoked, so peers refuse it: run `quorumline recertify`"
            );
        }
        if !shared.halt.sleep(TLS_RELOAD_INTERVAL) {
            return Ok(());
        }
        renewal
            .check(|files| Ok(shared.transport.reload(files).and_then(|()| shared.keyring.reload(files))?));
    }
}
