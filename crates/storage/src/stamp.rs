//! Tells a folder from a copy of it. Each start leaves an empty file that is named for its own time of birth. A copy of that
//! file has the same name and a later birth, whichever program made it.
//!
//! A folder with no stamp, or on a file system without such times, is never taken for a copy. Nor is a volume's snapshot.

use std::io;

use crate::disk::{self, Disk};

const PREFIX: &str = "born-";
const DRAFT: &str = "born-draft";

/// Whether a file of this name is one of ours.
pub fn is_stamp(name: &str) -> bool {
    name == DRAFT || claimed_birth(name).is_some()
}

fn claimed_birth(name: &str) -> Option<u128> {
    name.strip_prefix(PREFIX)?.parse().ok()
}

fn is_false(disk: &dyn Disk, name: &str) -> io::Result<bool> {
    let Some(claimed) = claimed_birth(name) else { return Ok(false) };
    Ok(disk.born(name)?.is_some_and(|born| born != claimed))
}

/// Whether these files are a copy of those that were stamped.
pub fn is_copy(disk: &dyn Disk) -> io::Result<bool> {
    disk.list()?.iter().try_fold(false, |is_copy, name| Ok(is_copy || is_false(disk, name)?))
}

/// Makes the folder an original, and says whether it has a stamp now. The name is a new one, so that an earlier copy shows
/// even if it is written over these very files. A crash at any step leaves an original with a true stamp, and none that is false.
///
/// An original is never refused for a full disk. It then keeps the stamp that it has.
pub fn renew(disk: &dyn Disk) -> io::Result<bool> {
    let old: Vec<_> = disk.list()?.into_iter().filter(|name| claimed_birth(name).is_some()).collect();
    let new = match create(disk) {
        Ok(Some(new)) => new,
        // The old stamps still tell, if the folder returns to a file system that can check them.
        Ok(None) => return Ok(false),
        Err(error) if disk::is_full(&error) && !is_copy(disk)? => return Ok(!old.is_empty()),
        Err(error) => return Err(error),
    };
    disk.sync()?;
    old.iter().filter(|old| **old != new).try_for_each(|old| disk.remove(old))?;
    disk.sync().map(|()| true)
}

fn create(disk: &dyn Disk) -> io::Result<Option<String>> {
    if disk.list()?.iter().any(|name| name == DRAFT) {
        disk.remove(DRAFT)?;
    }
    disk.create(DRAFT)?.sync()?;
    let Some(born) = disk.born(DRAFT)? else { return disk.remove(DRAFT).map(|()| None) };
    let name = format!("{PREFIX}{born}");
    disk.rename(DRAFT, &name)?;
    // Some file systems give the time of the last change in its place.
    if is_false(disk, &name)? { disk.remove(&name).map(|()| None) } else { Ok(Some(name)) }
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
                assert_eq!(disk.list().unwrap().len(), 1);
            }
        }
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
