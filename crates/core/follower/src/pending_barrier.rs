//! Keeps a *pending barrier* on the disk: a barrier that the mirror is bound to reach, and has not yet.
//!
//! It has files of its own, so that saving it need not wait for the store. One that the mirror has passed means nothing.
//!
//! A full disk must not keep it from being saved. So its file is made at the start and overwritten in place, and there are
//! two copies, since a crash can tear one. If the disk was full before the files were made, or needs space to overwrite, the same
//! bytes go into the *names* of empty files.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};

use quorumline_disk::{Disk, is_full};
use quorumline_state::Epoch;

use crate::{Barrier, sealed};

/// In the order in which they are written and believed.
pub const FILES: [&str; 2] = ["course", "course-copy"];
const MAGIC_AND_VERSION: &[u8] = b"course 1\n";
/// After this a name has the checksum of all the bytes, the number of its piece, and that piece, in hexadecimal.
const NAME_PREFIX: &str = "course_";
const PIECE_BYTES: usize = 56;

/// Replaces the saved pending barrier, durably. A failure leaves the old one or the new one.
pub fn save(disk: &dyn Disk, pending_barrier: &Barrier) -> io::Result<()> {
    let bytes = encode(pending_barrier);
    match prepare(disk).and_then(|()| FILES.iter().try_for_each(|name| overwrite(disk, name, &bytes))) {
        Err(error) if is_full(&error) => write_names(disk, &bytes),
        written => written.and_then(|()| write_names(disk, &[])),
    }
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
    let in_files = found.iter().flatten().find_map(|bytes| decode(bytes));
    // Each one that is saved includes the one before.
    match read_names(disk)?.into_iter().chain(in_files).max_by_key(|barrier| barrier.position) {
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

/// The earlier names go only once the new ones are durable. It does no harm if a crash brings them back.
fn write_names(disk: &dyn Disk, bytes: &[u8]) -> io::Result<()> {
    let hex = |bytes: &[u8]| String::from_iter(bytes.iter().map(|byte| format!("{byte:02x}")));
    let sum = hex(&bytes[bytes.len().saturating_sub(4)..]);
    let name = |(number, piece)| format!("{NAME_PREFIX}{sum}_{number:08x}_{}", hex(piece));
    let names = Vec::from_iter(bytes.chunks(PIECE_BYTES).enumerate().map(name));
    if !names.is_empty() {
        names.iter().try_for_each(|name| disk.create(name).map(drop))?;
        disk.sync()?;
    }
    let is_earlier = |name: &String| name.starts_with(NAME_PREFIX) && !names.contains(name);
    disk.list()?.into_iter().filter(is_earlier).try_for_each(|name| disk.remove(&name))
}

/// Every barrier that has all of its names.
fn read_names(disk: &dyn Disk) -> io::Result<Vec<Barrier>> {
    let (names, mut by_sum) = (disk.list()?, BTreeMap::<&str, Vec<u8>>::new());
    for name in names.iter().filter_map(|name| name.strip_prefix(NAME_PREFIX)) {
        if let [sum, _, piece] = Vec::from_iter(name.split('_'))[..] {
            let byte = |index: usize| u8::from_str_radix(piece.get(2 * index..2 * index + 2)?, 16).ok();
            by_sum.entry(sum).or_default().extend((0..PIECE_BYTES).map_while(byte));
        }
    }
    Ok(by_sum.values().filter_map(|bytes| decode(bytes)).collect())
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
    use quorumline_disk::{Fault, SimDisk};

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
    fn a_power_loss_leaves_a_whole_pending_barrier_in_the_names_too() {
        let long = |position| {
            Barrier::new(position, Vec::from_iter((0..position).map(|first| Epoch { first, name: !first })))
        };
        for (operations, seed) in (0..24).flat_map(|operations| (0..8).map(move |seed| (operations, seed))) {
            let disk = SimDisk::new();
            save(&disk, &long(5)).unwrap();
            write_names(&disk, &encode(&long(30))).unwrap();
            disk.fail_after(operations, Fault::Dead);
            let is_saved = write_names(&disk, &encode(&long(40))).is_ok();
            let disk = disk.after_power_loss(seed);
            let found = load(&disk).unwrap().unwrap();
            assert!(found.position == 40 || found.position == 30 && !is_saved);
            assert_eq!(found.epochs, long(found.position).epochs);
            save(&disk, &long(50)).unwrap();
            assert_eq!(load(&disk).unwrap().unwrap().position, 50);
            assert_eq!(disk.list().unwrap(), FILES);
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
