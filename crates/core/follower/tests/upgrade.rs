//! A copy that an older release has left.

use std::sync::Arc;
use std::time::Duration;

use quorumline_disk::RealDisk;
use quorumline_follower::audit::{Finding, examine};
use quorumline_follower::{Barrier, Follower, Prefixes};
use quorumline_state::{Entry, Epoch, Meta};
use quorumline_store::Limits;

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

/// Release 0.2.0 saved a snapshot, or a position inside a request, under a later revision.
#[test]
fn a_revision_that_is_too_high_is_taken_back_when_a_checked_source_names_the_true_one() {
    let (folder, epochs) = (tempfile::tempdir().unwrap(), [Epoch::START]);
    let disk = Arc::new(RealDisk::lock(&folder).unwrap());
    let mut follower = Follower::open(disk, Limits::tiny(), &Prefixes::new([""])).unwrap();
    let mut feed = |is_checked, position, revision| {
        follower.expect_checked_source(is_checked);
        follower.expect_revisions(revision, 0).unwrap();
        follower.handle_entries(&epochs, &[], position).unwrap();
        (follower.store().revision_at(position).unwrap(), follower.is_checked())
    };
    assert_eq!(feed(false, 10, 20), (Some(20), false));
    assert_eq!(feed(true, 12, 9), (Some(9), true));
}

#[test]
fn an_audit_looks_at_the_last_entry_without_metadata_and_is_needed_again_after_another() {
    let (folder, epochs, prefixes) = (tempfile::tempdir().unwrap(), [Epoch::START], Prefixes::new([""]));
    let disk = Arc::new(RealDisk::lock(&folder).unwrap());
    let mut follower = Follower::open(disk.clone(), Limits::tiny(), &prefixes).unwrap();
    let old = |position| Entry { position, value: Some("".into()), ..Entry::default() };
    let new = Entry { meta: Some(Meta { revision: 3, time_ms: 1, ..Meta::default() }), ..old(3) };
    follower.expect_checked_source(false);
    follower.handle_entries(&epochs, &[old(1), old(2), new], 3).unwrap();
    assert_eq!(examine(follower.store(), &prefixes).unwrap(), Finding::OldUntil(2));
    follower.handle_entries(&epochs, &[old(4)], 4).unwrap();
    follower.handle_audit(3, true);
    assert!(follower.wants_audit());

    follower.handle_audit(4, true);
    follower.handle_entries(&epochs, &[], 5).unwrap();
    follower.store().checkpoint().unwrap();
    drop(follower);
    assert!(!Follower::open(disk, Limits::tiny(), &prefixes).unwrap().wants_audit());
}
