//! Keeps a *pending barrier* on the disk: a barrier that the mirror is bound to reach, and has not yet.
//!
//! It has files of its own, so that saving it need not wait for the store. One that the mirror has passed means nothing.
//!
//! A full disk must not keep it from being saved. So its file is made at the start and overwritten in place, and there are
//! two copies, since a crash can tear one.

use std::io::{self, ErrorKind};

use quorumline_state::Epoch;
use quorumline_storage::disk::Disk;

use crate::{Barrier, sealed};

/// In the order in which they are written and believed.
pub const FILES: [&str; 2] = ["course", "course-copy"];
const MAGIC_AND_VERSION: &[u8] = b"course 1\n";

/// Replaces the saved pending barrier, durably. A failure leaves the old one or the new one.
pub fn save(disk: &dyn Disk, pending_barrier: &Barrier) -> io::Result<()> {
    prepare(disk)?;
    FILES.iter().try_for_each(|name| overwrite(disk, name, &encode(pending_barrier)))
}

/// Makes both files hold what is saved, if only a barrier at position 0.
pub fn prepare(disk: &dyn Disk) -> io::Result<()> {
    let found = read_both(disk)?;
    let sound = found.iter().flatten().find(|bytes| decode(bytes).is_some());
    let sound = sound.cloned().unwrap_or_else(|| encode(&Barrier::new(0, vec![Epoch::START])));
    let mut others = FILES.iter().zip(&found).filter(|(_, bytes)| bytes.as_ref() != Some(&sound));
    others.try_for_each(|(name, _)| overwrite(disk, name, &sound))
}

/// The saved pending barrier. One that is damaged in both files is [`ErrorKind::InvalidData`].
pub fn load(disk: &dyn Disk) -> io::Result<Option<Barrier>> {
    let found = read_both(disk)?;
    match found.iter().flatten().find_map(|bytes| decode(bytes)) {
        None if found != [None, None] => Err(io::Error::new(ErrorKind::InvalidData, "its course is damaged")),
        barrier => Ok(barrier.filter(|barrier| barrier.position > 0)),
    }
}

fn read_both(disk: &dyn Disk) -> io::Result<[Option<Vec<u8>>; 2]> {
    let [first, second] = FILES.map(|name| match disk.open(name) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        file => file?.read_all().map(Some),
    });
    Ok([first?, second?])
}

fn overwrite(disk: &dyn Disk, name: &str, bytes: &[u8]) -> io::Result<()> {
    let file = match disk.open(name) {
        Err(error) if error.kind() == ErrorKind::NotFound => disk.create(name),
        file => file,
    }?;
    file.write_at(0, bytes)?;
    file.resize(bytes.len() as u64)?;
    file.sync()?;
    disk.sync()
}

fn encode(barrier: &Barrier) -> Vec<u8> {
    let epochs = Vec::from_iter(barrier.epochs.iter().map(|epoch| (epoch.first, epoch.name)));
    sealed::encode(MAGIC_AND_VERSION, &(barrier.position, epochs))
}

fn decode(bytes: &[u8]) -> Option<Barrier> {
    let (position, epochs): (u64, Vec<_>) = sealed::decode(MAGIC_AND_VERSION, bytes)?;
    Some(Barrier::new(position, epochs.into_iter().map(|(first, name)| Epoch { first, name }).collect()))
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
        for (operations, seed) in (0..16).flat_map(|operations| (0..8).map(move |seed| (operations, seed))) {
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
        for file in FILES {
            assert_eq!(load(&disk).unwrap().unwrap().position, 5);
            disk.flip_bit(file, 8 * MAGIC_AND_VERSION.len() as u64);
        }
        assert_eq!(load(&disk).unwrap_err().kind(), ErrorKind::InvalidData);
    }
}
