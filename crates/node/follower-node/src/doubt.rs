//! A follower whose folder is old or moved may hold another history, so it answers nothing until a source has confirmed it.
//!
//! The doubt survives restarts because the anchor still does not match the folder. The anchor is renewed only after the
//! confirmation.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use quorumline_disk::Disk;
use quorumline_host::process::blocking;
use quorumline_replica::consensus::DiskState;
use quorumline_replica::{Anchor, AnchorPlace};
use quorumline_setup::random_bytes;
use tokio::time::sleep;
use tracing::{info, warn};

use super::handle::Handle;
use crate::limits::MAINTENANCE_INTERVAL;

/// Returns the anchor if the folder is in doubt, and otherwise renews it. A follower has no votes, so only its starts are anchored.
pub fn check(place: AnchorPlace, disk: Arc<dyn Disk>, is_empty: bool) -> io::Result<Option<Anchor>> {
    let mut anchor = Anchor::open(place, disk, None, 0, u64::from_le_bytes(random_bytes()))?;
    if is_empty || matches!(anchor.verdict(), DiskState::Proven | DiskState::Rebooted) {
        return anchor.renew().map(|()| None);
    }
    warn!(
        "this data folder is old or moved, so the follower answers nothing until a source has confirmed its history"
    );
    Ok(Some(anchor))
}

pub async fn renew_once_confirmed(mut anchor: Anchor, handle: Handle) {
    while !handle.is_confirmed.load(Relaxed) {
        sleep(MAINTENANCE_INTERVAL).await;
    }
    match blocking(|| anchor.renew()).await {
        Ok(()) => info!("a source has confirmed the copied folder"),
        Err(error) => warn!(%error, "cannot renew the anchor, so the next start needs a source's word again"),
    }
}

#[cfg(test)]
mod tests {
    use quorumline_disk::{Fault, SimDisk};

    use super::*;

    fn is_in_doubt(anchors: &SimDisk, folder: &SimDisk) -> io::Result<bool> {
        let disk = Some(Arc::new(anchors.clone()) as _);
        let place = AnchorPlace { disk, is_lasting: true, boot: Some(0), ..AnchorPlace::default() };
        Ok(check(place, Arc::new(folder.clone()), false)?.is_some())
    }

    #[test]
    fn no_fault_at_any_step_of_a_start_makes_an_original_look_like_a_copy() {
        for fault in [Fault::Dead, Fault::Full, Fault::Refuses, Fault::SyncFails] {
            for (steps, seed) in (0..12).flat_map(|steps| (0..12).map(move |seed| (steps, seed))) {
                let disks = [SimDisk::new(), SimDisk::new()];
                (0..seed % 3).for_each(|_| assert!(!is_in_doubt(&disks[0], &disks[1]).unwrap()));
                disks[seed as usize % 2].fail_after(steps, fault);
                assert!(!is_in_doubt(&disks[0], &disks[1]).is_ok_and(|is_in_doubt| is_in_doubt));
                let endings =
                    [disks.each_ref().map(SimDisk::copy), disks.map(|disk| disk.after_power_loss(seed))];
                for [anchors, folder] in endings {
                    assert!(
                        !is_in_doubt(&anchors, &folder).unwrap() && !is_in_doubt(&anchors, &folder).unwrap()
                    );
                    assert!(is_in_doubt(&SimDisk::new(), &folder).unwrap());
                }
            }
        }
    }
}
