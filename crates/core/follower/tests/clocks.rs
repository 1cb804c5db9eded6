//! How old a copy is after a restart.

use std::sync::Arc;
use std::time::Duration;

use quorumline_disk::RealDisk;
use quorumline_follower::{Barrier, Follower, Prefixes, Uptime};
use quorumline_state::Epoch;
use quorumline_store::Limits;

#[test]
fn a_copy_is_as_old_as_either_clock_says_and_of_any_age_after_a_reboot() {
    let (folder, seconds) = (tempfile::tempdir().unwrap(), Duration::from_secs);
    let disk = Arc::new(RealDisk::lock(&folder).unwrap());
    let start = |wall, uptime: Option<(u64, u64)>| {
        let mut follower = Follower::open(disk.clone(), Limits::tiny(), &Prefixes::new([""])).unwrap();
        let uptime = uptime.map(|(boot, elapsed)| Uptime { boot, elapsed: seconds(elapsed) });
        follower.handle_start(seconds(wall), uptime);
        follower.handle_wall_clock(seconds(wall), seconds(wall)).unwrap();
        follower
    };
    let age = |wall, uptime| wall - start(wall, uptime).current_at().unwrap().as_secs();

    // It is current at 1,000 by the wall clock, and 50 s after boot 1.
    let mut follower = start(990, Some((1, 40)));
    follower.handle_barrier(seconds(1000), Barrier::new(0, vec![Epoch::START])).unwrap();
    follower.store().checkpoint().unwrap();
    drop(follower);
    assert_eq!([1010, 1003, 1020].map(|wall| age(wall, Some((1, 60)))), [10, 10, 20]);
    assert_eq!([Some((2, 60)), None].map(|uptime| age(1010, uptime)), [1010; 2]);

    // A note of version 2: the whole log of cluster 5, current at 100 by the wall clock.
    let follower = start(1010, Some((1, 60)));
    follower.store().extend(&[], &[], 0, b"follower 2\n\x01\x00\x05\x01\x64\x00"[..].into()).unwrap();
    follower.store().checkpoint().unwrap();
    drop(follower);
    assert_eq!((start(110, None).cluster(), age(110, Some((1, 60)))), (5, 110));
}
