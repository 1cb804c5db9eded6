//! Tells a folder from a copy of it. Each start leaves a file that is named for its own time of birth. A copy of that
//! file has the same name and a later birth, whichever program made it.
//!
//! A copy that was taken while the process ran, and is written back over the same files, leaves that stamp as it is. So a log
//! also has a [`Tracker`]: a second stamp, whose name follows the log's end.
//!
//! A folder with no stamp is not taken for a copy here, but [a log](crate::wal::Wal::is_copy) or a follower remembers that it had
//! one. A file system without such times makes no stamp false. Nor does a volume's snapshot.

use std::io;

use crate::disk::{self, Disk};

const PREFIX: &str = "born-";
const DRAFT: &str = "born-draft";
const AT: &str = "-at-";

/// What a stamp's name says: its birth, and the log's end if it is a tracker.
type Claim = (u128, Option<u64>);

fn name((born, end): Claim) -> String {
    end.map_or_else(|| format!("{PREFIX}{born}"), |end| format!("{PREFIX}{born}{AT}{end}"))
}

fn list(disk: &dyn Disk) -> io::Result<Vec<Claim>> {
    let claim = |file: &String| {
        let rest = file.strip_prefix(PREFIX)?;
        let (born, end) = rest.split_once(AT).map_or((rest, None), |(born, end)| (born, end.parse().ok()));
        Some((born.parse().ok()?, end)).filter(|claim| name(*claim) == *file)
    };
    Ok(disk.list()?.iter().filter_map(claim).collect())
}

fn is_false(disk: &dyn Disk, claim: Claim) -> io::Result<bool> {
    Ok(disk.born(&name(claim))?.is_some_and(|born| born != claim.0))
}

/// Whether there is any stamp, true or false.
pub fn exists(disk: &dyn Disk) -> io::Result<bool> {
    Ok(!list(disk)?.is_empty())
}

/// Whether these files are a copy of those that were stamped.
pub fn is_copy(disk: &dyn Disk) -> io::Result<bool> {
    list(disk)?.into_iter().try_fold(false, |is_copy, claim| Ok(is_copy || is_false(disk, claim)?))
}

/// Makes the folder an original, and says whether it has a stamp now. The name is a new one, so that an earlier copy shows
/// even if it is written over these very files. A crash at any step leaves an original with a true stamp, and none that is false.
///
/// An original is never refused for a full disk. It then keeps the stamp that it has.
pub fn renew(disk: &dyn Disk) -> io::Result<bool> {
    Ok(replace(disk, None, is_copy(disk)?)?.is_some())
}

/// Replaces the trackers if there is an `end`, and otherwise the other stamps. It gives the one that is left.
fn replace(disk: &dyn Disk, end: Option<u64>, is_copy: bool) -> io::Result<Option<Claim>> {
    let old: Vec<_> = list(disk)?.into_iter().filter(|old| old.1.is_some() == end.is_some()).collect();
    let new = match create(disk, end) {
        Ok(Some(new)) => new,
        Ok(None) if is_copy => {
            return list(disk)?.into_iter().try_for_each(|old| disk.remove(&name(old))).map(|()| None);
        }
        // The old stamps still tell, if the folder returns to a file system that can check them.
        Ok(None) => return Ok(None),
        Err(error) if disk::is_full(&error) && !is_copy => {
            return Ok(old.into_iter().max_by_key(|old| old.1));
        }
        Err(error) => return Err(error),
    };
    disk.sync()?;
    // A backup passes over a file that goes after it was listed, so one stamp must outlast every start.
    let first = old.iter().copied().min().filter(|_| end.is_none() && !is_copy);
    if end.is_none() {
        fill(disk, first.unwrap_or(new))?;
    }
    old.into_iter()
        .filter(|old| *old != new && Some(*old) != first)
        .try_for_each(|old| disk.remove(&name(old)))?;
    disk.sync().map(|()| Some(new))
}

/// Some backups pass over empty files too. Only the stamp that stays gets a byte, so that later starts need no room.
fn fill(disk: &dyn Disk, stamp: Claim) -> io::Result<()> {
    let file = disk.open(&name(stamp))?;
    if file.size()? > 0 {
        return Ok(());
    }
    match file.write_at(0, b"\n") {
        Err(error) if disk::is_full(&error) => Ok(()),
        written => written.and_then(|()| file.sync()),
    }
}

fn create(disk: &dyn Disk, end: Option<u64>) -> io::Result<Option<Claim>> {
    if disk.list()?.iter().any(|name| name == DRAFT) {
        disk.remove(DRAFT)?;
    }
    disk.create(DRAFT)?.sync()?;
    let Some(born) = disk.born(DRAFT)? else { return disk.remove(DRAFT).map(|()| None) };
    let claim = (born, end);
    disk.rename(DRAFT, &name(claim))?;
    // Some file systems give the time of the last change in its place.
    if is_false(disk, claim)? { disk.remove(&name(claim)).map(|()| None) } else { Ok(Some(claim)) }
}

/// The stamp that is renamed for a log's end after each sync. The rename itself needs none, since the name may lag.
///
/// | a copy that is put back | leaves |
/// |---|---|
/// | has an earlier tracker | a false stamp |
/// | missed it while it was renamed, and deletes ours | a stamp without a tracker |
/// | missed it, and deletes nothing | a tracker beyond the log's end |
#[derive(Debug)]
pub(crate) struct Tracker(Claim);

impl Tracker {
    /// Like [`is_copy`], for a log that ends here.
    pub fn is_copy(disk: &dyn Disk, end: u64) -> io::Result<bool> {
        let stamps = list(disk)?;
        let furthest = stamps.iter().filter_map(|stamp| stamp.1).max();
        Ok(furthest.map_or(!stamps.is_empty(), |furthest| furthest > end) || is_copy(disk)?)
    }

    /// Like [`renew`]. The tracker comes first, so that no crash leaves the other stamp without one.
    pub fn renew(disk: &dyn Disk, end: u64) -> io::Result<Option<Self>> {
        let is_copy = Self::is_copy(disk, end)?;
        let Some(tracker) = replace(disk, Some(end), is_copy)? else { return Ok(None) };
        replace(disk, None, is_copy).map(|_| Some(Self(tracker)))
    }

    pub fn advance(&mut self, disk: &dyn Disk, end: u64) -> io::Result<()> {
        let next = (self.0.0, Some(end));
        match disk.rename(&name(self.0), &name(next)) {
            Ok(()) => self.0 = next,
            Err(error) if disk::is_full(&error) || error.kind() == io::ErrorKind::NotFound => {}
            Err(error) => return Err(error),
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::disk::{Fault, SimDisk};

    #[test]
    fn a_copy_shows_and_an_original_never_looks_like_one_after_a_crash_at_any_step() {
        for (steps, seed) in (0..12).flat_map(|steps| (0..20).map(move |seed| (steps, seed))) {
            let disk = SimDisk::new();
            assert!(!is_copy(&disk.copy_files()).unwrap(), "it has no stamp yet");
            assert!(renew(&disk).unwrap());
            disk.fail_after(steps, Fault::Dead);
            let _ = renew(&disk);
            for disk in [disk.copy(), disk.after_power_loss(seed)] {
                assert!(!is_copy(&disk).unwrap() && is_copy(&disk.copy_files()).unwrap());
                assert!(renew(&disk).unwrap() && !is_copy(&disk).unwrap());
                assert_eq!(disk.list().unwrap().len(), 2, "the first stamp and the latest");
            }
        }
    }

    #[test]
    fn a_tracker_never_makes_an_original_look_like_a_copy_after_a_crash_at_any_step() {
        for (steps, seed) in (0..36).flat_map(|steps| (0..20).map(move |seed| (steps, seed))) {
            let disk = SimDisk::new();
            disk.fail_after(steps, Fault::Dead);
            let _ = [0, 3].into_iter().try_for_each(|end| {
                let mut tracker = Tracker::renew(&disk, end)?.expect("it has birth times");
                (1..=3).try_for_each(|more| tracker.advance(&disk, end + more))
            });
            assert!(
                [disk.copy(), disk.after_power_loss(seed)]
                    .iter()
                    .all(|disk| !Tracker::is_copy(disk, 6).unwrap())
            );
        }
    }

    #[test]
    fn a_copy_that_missed_the_tracker_shows_whether_or_not_it_deletes_ours() {
        let disk = SimDisk::new();
        let mut tracker = Tracker::renew(&disk, 1).unwrap().unwrap();
        tracker.advance(&disk, 2).unwrap();
        assert_eq!([1, 2].map(|end| Tracker::is_copy(&disk, end).unwrap()), [true, false]);
        disk.remove(&name(tracker.0)).unwrap();
        assert!(Tracker::is_copy(&disk, 2).unwrap());
    }

    /// A backup lists the files first, and passes over those that are gone by the time that it reads them.
    #[test]
    fn a_copy_shows_though_a_start_came_while_it_was_being_taken() {
        let starts: [fn(&SimDisk); 2] = [
            |disk| assert!(renew(disk).unwrap()),
            |disk| assert!(Tracker::renew(disk, 1).unwrap().is_some()),
        ];
        for start in starts {
            let disk = SimDisk::new();
            start(&disk);
            let listed = disk.list().unwrap();
            (0..3).for_each(|_| start(&disk));
            let copy = disk.copy_files();
            for name in copy.list().unwrap().iter().filter(|name| !listed.contains(name)) {
                copy.remove(name).unwrap();
            }
            assert!(is_copy(&copy).unwrap());
            start(&copy);
            assert!(!is_copy(&copy).unwrap());
        }
    }

    #[test]
    fn a_copy_shows_though_it_leaves_out_empty_files() {
        let disk = SimDisk::new();
        Tracker::renew(&disk, 1).unwrap();
        let copy = disk.copy_files();
        let is_empty = |name: &&String| copy.open(name).unwrap().read_all().unwrap().is_empty();
        copy.list().unwrap().iter().filter(is_empty).for_each(|name| copy.remove(name).unwrap());
        assert!(Tracker::is_copy(&copy, 1).unwrap());
    }

    #[test]
    fn a_full_disk_keeps_its_stamp() {
        let disk = SimDisk::new();
        renew(&disk).unwrap();
        disk.fail_after(0, Fault::Full);
        assert!(renew(&disk).unwrap());
        let copy = disk.copy_files();
        copy.fail_after(0, Fault::Full);
        assert!(renew(&copy).is_err() && is_copy(&copy).unwrap());
    }
}
