//! What a copy keeps of its log's history, and what it does when that cannot be checked.

use std::sync::Arc;

use quorumline_disk::RealDisk;
use quorumline_follower::{Error, Follower, Prefixes};
use quorumline_state::{Epoch, History, Jump, Machine};
use quorumline_store::Limits;
use tempfile::{TempDir, tempdir};

fn open(folder: &TempDir) -> Follower {
    Follower::open(Arc::new(RealDisk::lock(folder).unwrap()), Limits::tiny(), &Prefixes::new([""])).unwrap()
}

fn epoch(first: u64) -> Epoch {
    Epoch { first, name: first << 32 | 1 }
}

#[test]
fn a_snapshot_keeps_the_epochs_by_which_old_sessions_are_checked() {
    let folder = tempdir().unwrap();
    let mut follower = open(&folder);
    follower.handle_entries(&[Epoch::START, epoch(1), epoch(3)], &[], 4).unwrap();
    follower.handle_snapshot(&[epoch(3), epoch(7)], &[], 9).unwrap();
    follower.handle_snapshot_end().unwrap();
    let epochs = follower.store().with_machine(|machine| machine.epochs(0, 9)).unwrap();
    assert_eq!(epochs, [Epoch::START, epoch(1), epoch(3), epoch(7)]);
}

#[test]
fn a_copy_that_cannot_be_checked_takes_no_entries_and_keeps_nothing_through_a_snapshot() {
    // The source has forgotten the copy's epoch, or has a name where the copy has none.
    for (own, theirs) in [(vec![Epoch::START, epoch(1)], epoch(7)), (vec![Epoch::START], epoch(2))] {
        let folder = tempdir().unwrap();
        let mut follower = open(&folder);
        follower.handle_entries(&own, &[], 4).unwrap();
        assert!(matches!(follower.handle_entries(&[theirs], &[], 9), Err(Error::Unchecked { position: 4 })));
        follower.handle_snapshot(&[theirs], &[], 9).unwrap();
        follower.handle_snapshot_end().unwrap();
        assert_eq!(follower.store().with_machine(|machine| machine.epochs(0, 9)).unwrap(), [theirs]);
    }
}

#[test]
fn a_jump_is_kept_with_the_entries_that_cross_it_and_not_with_those_of_another_history() {
    let folder = tempdir().unwrap();
    let mut follower = open(&folder);
    follower.handle_entries(&[Epoch::START, epoch(1)], &[], 4).unwrap();
    let [theirs, ours] = [1, 2].map(|id| Jump { history: History { id, began_at_micros: 100 }, gap: 5..100 });
    follower.expect_jumps(vec![theirs]);
    assert!(matches!(
        follower.handle_entries(&[epoch(2), epoch(5)], &[], 99),
        Err(Error::OtherHistory { .. })
    ));
    follower.expect_jumps(vec![ours.clone()]);
    follower.handle_entries(&[epoch(1), epoch(5)], &[], 99).unwrap();
    follower.store().checkpoint().unwrap();
    drop(follower);
    let machine = open(&folder).store().with_machine(Machine::clone).unwrap();
    assert_eq!(machine.histories().jumps(), [ours]);
}

#[test]
fn a_snapshot_has_the_revision_of_its_own_position() {
    let folder = tempdir().unwrap();
    let mut follower = open(&folder);
    follower.expect_revisions(5, 0).unwrap();
    follower.handle_snapshot(&[epoch(1)], &[], 9).unwrap();
    // It is the first response of the tail that shows the snapshot to have ended.
    follower.expect_revisions(8, 7).unwrap();
    follower.handle_snapshot_end().unwrap();
    let revisions = follower.store().with_machine(Machine::revisions).unwrap();
    assert_eq!((revisions.current, revisions.compacted), (5, 0));
}

#[test]
fn a_revision_that_no_source_has_named_is_not_remembered() {
    let folder = tempdir().unwrap();
    let mut follower = open(&folder);
    for (position, revision) in [(2, 2), (5, 0), (9, 7)] {
        follower.expect_revisions(revision, 0).unwrap();
        follower.handle_entries(&[Epoch::START, epoch(1)], &[], position).unwrap();
    }
    assert_eq!([2, 5].map(|position| follower.store().revision_at(position).unwrap()), [Some(2), None]);
}

#[test]
fn a_position_that_no_store_can_hold_is_refused() {
    let folder = tempdir().unwrap();
    let (mut follower, position) = (open(&folder), quorumline_store::POSITION_END);
    let (key, value) = (Some("k".into()), Some("".into()));
    let entry = [quorumline_state::Entry { position, key, value, continued: false, fence: None, meta: None }];
    assert!(matches!(follower.handle_entries(&[Epoch::START], &entry, position), Err(Error::BadFeed(_))));
    assert!(matches!(follower.handle_snapshot(&[Epoch::START], &entry, position), Err(Error::BadFeed(_))));
}
