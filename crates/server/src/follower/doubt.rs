//! A follower whose folder is a copy may hold another history, so it answers nothing until a source has confirmed it.
//!
//! The stamp that does not match, or the follower's note of one that is gone, is what remembers this. It is replaced only then.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use anyhow::Result;
use quorumline_follower::Follower;
use quorumline_storage::disk::Disk;
use quorumline_storage::stamp;
use tokio::task::block_in_place;
use tokio::time::sleep;
use tracing::{info, warn};

use super::handle::Handle;
use crate::limits::UPKEEP_INTERVAL;
use crate::setup::NO_BIRTH_TIMES;

/// Says whether the folder is a copy, and stamps it anew if it is not.
pub fn check(follower: &mut Follower, disk: &dyn Disk) -> Result<bool> {
    let is_copy = follower.is_copied(disk)?;
    if is_copy {
        warn!(
            "this data folder is a copy, so the follower answers nothing until a source has confirmed its history"
        );
    } else if !stamp::renew(disk)? {
        warn!("{NO_BIRTH_TIMES}");
    }
    // Any stamp is synced by now: a new one by its renewal, and that of a killed process by the opening of the store.
    follower.set_stamped(is_copy || stamp::exists(disk)?)?;
    Ok(is_copy)
}

pub async fn stamp_once_confirmed(disk: Arc<dyn Disk>, handle: Handle) {
    while !handle.is_confirmed.load(Relaxed) {
        sleep(UPKEEP_INTERVAL).await;
    }
    match block_in_place(|| stamp::renew(&*disk).and_then(|_| stamp::exists(&*disk))) {
        Ok(is_stamped) => {
            handle.is_stamped.store(is_stamped, Relaxed);
            info!("a source has confirmed the copied folder");
        }
        Err(error) => warn!(%error, "cannot stamp the folder, so the next start needs a source's word again"),
    }
}

#[cfg(test)]
mod tests {
    use std::io;

    use quorumline_client::{Config, Upstream};
    use quorumline_follower::Prefixes;
    use quorumline_storage::disk::{Fault, File, SimDisk};
    use quorumline_storage::store::Limits;

    use super::super::handle::Folder;
    use super::*;
    use crate::clock::Clock;

    fn open(disk: impl Disk + 'static) -> Result<(Follower, bool)> {
        let disk = Arc::new(disk);
        let mut follower = Follower::open(disk.clone(), Limits::tiny(), &Prefixes::new([""]))?;
        let is_copy = check(&mut follower, &*disk)?;
        follower.store().checkpoint()?;
        Ok((follower, is_copy))
    }

    fn is_copy(disk: &SimDisk) -> bool {
        open(disk.clone()).unwrap().1
    }

    fn without_stamps(disk: &SimDisk) -> SimDisk {
        let copy = disk.copy_files();
        let names = copy.list().unwrap();
        names.iter().filter(|name| name.starts_with("born-")).for_each(|name| copy.remove(name).unwrap());
        copy.sync().unwrap();
        copy
    }

    /// A note of version 3: the whole log of cluster 5, current at 100, after 2 moves.
    fn older(is_stamped: bool) -> SimDisk {
        let disk = SimDisk::new();
        let follower = Follower::open(Arc::new(disk.clone()), Limits::tiny(), &Prefixes::new([""])).unwrap();
        let note = b"follower 3\n\x01\x00\x05\x01\x64\x00\x00\x01\x02";
        follower.store().extend(&[], &[], 0, note[..].into()).unwrap();
        follower.store().checkpoint().unwrap();
        assert!(!is_stamped || stamp::renew(&disk).unwrap());
        disk
    }

    #[test]
    fn an_upgrade_keeps_the_note_and_raises_no_doubt() {
        for disk in [older(false), older(true)] {
            for _ in 0..2 {
                let (follower, is_doubted) = open(disk.clone()).unwrap();
                let current_at = follower.current_at().map(|at| at.as_secs());
                assert_eq!((follower.cluster(), current_at, follower.moves()), (5, Some(100), Some(2)));
                assert!(!is_doubted);
            }
            assert!(is_copy(&without_stamps(&disk)));
        }
    }

    #[test]
    fn no_fault_at_any_step_of_a_start_makes_an_original_look_like_a_copy() {
        for fault in [Fault::Dead, Fault::Full, Fault::Refuses, Fault::SyncFails] {
            for (steps, seed) in (0..50).flat_map(|steps| (0..3).map(move |seed| (steps, seed))) {
                for disk in [SimDisk::new(), older(false), older(true)] {
                    disk.fail_after(steps, fault);
                    assert!(!open(disk.clone()).is_ok_and(|(_, is_copy)| is_copy));
                    for disk in [disk.copy(), disk.after_power_loss(seed)] {
                        assert!(!is_copy(&disk) && !is_copy(&disk) && is_copy(&without_stamps(&disk)));
                    }
                }
            }
        }
    }

    /// The same files, on a file system that gives no birth times.
    #[derive(Debug)]
    struct Timeless(SimDisk);

    impl Disk for Timeless {
        fn create(&self, name: &str) -> io::Result<Arc<dyn File>> {
            self.0.create(name)
        }
        fn open(&self, name: &str) -> io::Result<Arc<dyn File>> {
            self.0.open(name)
        }
        fn rename(&self, from: &str, to: &str) -> io::Result<()> {
            self.0.rename(from, to)
        }
        fn remove(&self, name: &str) -> io::Result<()> {
            self.0.remove(name)
        }
        fn list(&self) -> io::Result<Vec<String>> {
            self.0.list()
        }
        fn sync(&self) -> io::Result<()> {
            self.0.sync()
        }
    }

    #[test]
    fn without_birth_times_no_restart_raises_doubt() {
        for mut disk in [SimDisk::new(), older(false), older(true)] {
            for seed in 0..3 {
                assert!(!open(Timeless(disk.clone())).unwrap().1);
                disk = disk.after_power_loss(seed);
            }
            assert!(!is_copy(&disk), "nor once it has them again");
        }
    }

    /// Opens a copy, has a source confirm it while the disk is as `spoil` leaves it, and notes the outcome as the feed does.
    async fn confirm(disk: Arc<dyn Disk>, spoil: impl FnOnce()) -> Follower {
        let mut follower = Follower::open(disk.clone(), Limits::tiny(), &Prefixes::new([""])).unwrap();
        assert!(check(&mut follower, &*disk).unwrap());
        let upstream =
            Upstream::new(Config::new(["127.0.0.1:1"]), |_| Box::pin(std::future::pending())).unwrap();
        let folder = Folder { disk: disk.clone(), is_copy: true, course: None };
        let handle = Handle::new(&follower, upstream, Vec::new(), folder, Clock::start());
        spoil();
        handle.is_confirmed.store(true, Relaxed);
        stamp_once_confirmed(disk, handle.clone()).await;
        assert!(!handle.is_in_doubt());
        follower.set_stamped(handle.is_stamped.load(Relaxed)).unwrap();
        follower
    }

    fn stamped() -> SimDisk {
        let disk = SimDisk::new();
        assert!(!is_copy(&disk));
        disk
    }

    #[tokio::test(flavor = "multi_thread")]
    async fn a_confirmed_copy_without_birth_times_is_in_doubt_only_until_its_next_checkpoint() {
        let disk = without_stamps(&stamped());
        let follower = confirm(Arc::new(Timeless(disk.clone())), || {}).await;
        assert!(open(Timeless(disk.after_power_loss(0))).unwrap().1);
        follower.store().checkpoint().unwrap();
        let disk = disk.after_power_loss(0);
        assert!(!open(Timeless(disk.clone())).unwrap().1);
        assert!(!is_copy(&disk) && is_copy(&without_stamps(&disk)), "it is stamped once it can be");
    }

    #[tokio::test(flavor = "multi_thread")]
    async fn a_confirmed_copy_without_room_for_a_stamp_keeps_its_false_ones_or_else_claims_none() {
        for (disk, has_false_stamps) in [(stamped().copy_files(), true), (without_stamps(&stamped()), false)]
        {
            let follower = confirm(Arc::new(disk.clone()), || disk.fail_after(0, Fault::Full)).await;
            assert_eq!([follower.is_stamped(), stamp::is_copy(&disk).unwrap()], [has_false_stamps; 2]);
            assert!(is_copy(&disk.copy()), "no checkpoint has had room yet");
        }
    }
}
