//! Keeps a *pending barrier* on the disk: a barrier that the mirror is bound to reach, and has not yet.
//!
//! It is a file of its own, so that saving it need not wait for the store. One that the mirror has passed means nothing.

use std::io::{self, ErrorKind};

use quorumline_state::Epoch;
use quorumline_storage::disk::Disk;

use crate::Barrier;

const FILE: &str = "course";
const DRAFT: &str = "course-draft";
const MAGIC_AND_VERSION: &[u8] = b"course 1\n";

/// Replaces the saved pending barrier, durably. A failure leaves the old one or the new one.
pub fn save(disk: &dyn Disk, pending_barrier: &Barrier) -> io::Result<()> {
    let epochs = Vec::from_iter(pending_barrier.epochs.iter().map(|epoch| (epoch.first, epoch.name)));
    let mut bytes = postcard::to_extend(&(pending_barrier.position, epochs), MAGIC_AND_VERSION.to_vec())
        .expect("a vector has room");
    bytes.extend(crc32c::crc32c(&bytes).to_le_bytes());
    let draft = disk.create(DRAFT)?;
    draft.write_at(0, &bytes)?;
    draft.sync()?;
    disk.rename(DRAFT, FILE)?;
    disk.sync()
}

/// The saved pending barrier. A damaged one is [`ErrorKind::InvalidData`].
pub fn load(disk: &dyn Disk) -> io::Result<Option<Barrier>> {
    let bytes = match disk.open(FILE) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
        file => file?.read_all()?,
    };
    decode(&bytes).map(Some).ok_or_else(|| io::Error::new(ErrorKind::InvalidData, "its course is damaged"))
}

fn decode(bytes: &[u8]) -> Option<Barrier> {
    let (bytes, _) =
        bytes.split_last_chunk().filter(|(bytes, sum)| crc32c::crc32c(bytes).to_le_bytes() == **sum)?;
    let (position, epochs): (u64, Vec<_>) =
        postcard::from_bytes(bytes.strip_prefix(MAGIC_AND_VERSION)?).ok()?;
    Some(Barrier {
        position,
        epochs: epochs.into_iter().map(|(first, name)| Epoch { first, name }).collect(),
        revisions: None,
    })
}

#[cfg(test)]
mod tests {
    use quorumline_storage::disk::{Fault, SimDisk};

    use super::*;

    fn pending_barrier(position: u64) -> Barrier {
        Barrier::new(position, vec![Epoch::START, Epoch { first: position, name: u64::MAX }])
    }

    #[test]
    fn a_power_loss_leaves_a_whole_pending_barrier_and_the_new_one_if_that_was_saved() {
        for (operations, seed) in (0..8).flat_map(|operations| (0..8).map(move |seed| (operations, seed))) {
            let disk = SimDisk::new();
            save(&disk, &pending_barrier(5)).unwrap();
            disk.fail_after(operations, Fault::Dead);
            let is_saved = save(&disk, &pending_barrier(9)).is_ok();
            let found = load(&disk.after_power_loss(seed)).unwrap().unwrap();
            assert!(found.position == 9 || found.position == 5 && !is_saved);
            assert_eq!(found.epochs, pending_barrier(found.position).epochs);
        }
    }

    #[test]
    fn a_damaged_pending_barrier_is_not_believed() {
        let disk = SimDisk::new();
        assert!(load(&disk).unwrap().is_none());
        save(&disk, &pending_barrier(5)).unwrap();
        disk.flip_bit(FILE, 8 * MAGIC_AND_VERSION.len() as u64);
        assert_eq!(load(&disk).unwrap_err().kind(), ErrorKind::InvalidData);
    }
}
