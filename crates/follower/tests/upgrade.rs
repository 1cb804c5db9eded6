//! A copy that an older release has left.

use std::sync::Arc;
use std::time::Duration;

use quorumline_follower::{Barrier, Follower, Prefixes};
use quorumline_state::Epoch;
use quorumline_storage::disk::RealDisk;
use quorumline_storage::store::Limits;

/// It may have stopped within a request, and so may any page of the entries that it still lacks.
#[test]
fn a_copy_from_before_requests_were_marked_is_not_read_until_it_has_caught_up() {
    let (folder, epochs, time) = (tempfile::tempdir().unwrap(), [Epoch::START], Duration::from_secs(7));
    let disk = Arc::new(RealDisk::lock(&folder).unwrap());
    let open = || Follower::open(disk.clone(), Limits::tiny(), &Prefixes::new([""])).unwrap();
    let reopen = |follower: Follower| {
        follower.store().checkpoint().unwrap();
        drop(follower);
        open()
    };
    // It keeps the whole log of cluster 5, and was current at second 3.
    let follower = open();
    follower.store().extend(&epochs, &[], 1, b"follower 1\n\x01\x00\x05\x01\x03\x00"[..].into()).unwrap();
    let mut follower = reopen(follower);
    assert_eq!((follower.cluster(), follower.position(), follower.current_at()), (5, 1, None));

    follower.handle_barrier(time, Barrier::new(3, epochs.into())).unwrap();
    follower.handle_entries(&epochs, &[], 2).unwrap();
    let mut follower = reopen(follower);
    assert_eq!(follower.current_at(), None);

    follower.handle_entries(&epochs, &[], 3).unwrap();
    follower.handle_barrier(time, Barrier::new(3, epochs.into())).unwrap();
    assert_eq!(reopen(follower).current_at(), Some(time));
}
