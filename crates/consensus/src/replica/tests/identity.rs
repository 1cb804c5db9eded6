use super::*;
use crate::members::ChangeRefused;
use crate::peer::Mark;

/// These disks have compared our run with what they remember.
fn vouch(replica: &mut Replica, disks: &[u64]) {
    replica.sync();
    for disk in disks {
        replica.marks.merge(replica.identity.disk, replica.own_mark().unwrap(), DiskId(*disk));
    }
    replica.check_identity();
}

fn votes_after(replica: &mut Replica, time: Duration) -> bool {
    replica.now += time;
    replica.check_identity();
    replica.identity.voting
}

#[test]
fn it_votes_once_all_have_vouched_or_a_majority_has_and_the_rest_had_their_time() {
    let (mut replica, grace) = (founder(5), Settings::default().start_grace);
    vouch(&mut replica, &[1, 99]);
    assert!(!votes_after(&mut replica, 9 * grace), "a stranger's word is no voter's");
    vouch(&mut replica, &[2]);
    assert!(!votes_after(&mut replica, grace / 2));
    replica.begin_run(replica.own.end.run);
    vouch(&mut replica, &[1, 2]);
    assert!(!votes_after(&mut replica, grace / 2), "each run waits anew");
    assert!(votes_after(&mut replica, grace / 2));

    let mut replica = founder(5);
    vouch(&mut replica, &[1, 2, 3, 4]);
    assert!(replica.is_voter());
}

#[test]
fn its_mark_counts_each_vote_once_that_is_synced() {
    let mut replica = founder(3);
    replica.sync();
    replica.recorder.vote(NOW, after(0).next_slot(), &mut replica.wal, |register| register.open(None));
    assert_eq!(replica.own_mark().unwrap().votes, 0..0);
    replica.sync();
    assert_eq!(replica.own_mark().unwrap().votes, 0..1);
}

#[test]
fn a_later_run_of_ours_is_outranked_whether_the_log_or_a_mark_shows_it() {
    let mut replica =
        start(Checkpoint { cut: cut(run(0, 5), 1), ..after(1) }, 0, vec![genesis_record(DiskId(0))]);
    replica.check_identity();
    assert_eq!(replica.own.end.run.generation, 6);
    replica.marks.merge(DiskId(0), Mark::new(run(0, 8), 0..0), DiskId(1));
    vouch(&mut replica, &[]);
    assert_eq!((replica.own.end.run.generation, replica.identity.disk), (9, DiskId(0)));
}

#[test]
fn a_disk_that_forgot_takes_a_new_id_and_run_and_keeps_them_over_a_restart() {
    let mut replica = founder(3);
    replica.marks.merge(DiskId(0), Mark { forgot: true, ..Mark::new(run(0, 8), 0..3) }, DiskId(1));
    vouch(&mut replica, &[]);
    assert!(replica.identity.disk != DiskId(0) && replica.own.end.run.generation == 9);
    assert_eq!(start(after(0), 2, replica.sync()).identity.disk, replica.identity.disk);
}

#[test]
fn a_new_disk_asks_for_its_vote_once_and_only_when_it_could_use_it() {
    let ready = |checkpoint| {
        let mut replica = start(checkpoint, 0, Vec::new());
        vouch(&mut replica, &[1, 2, 3]);
        (replica.view.current, replica.view.connected) = (true, true);
        replica
    };
    let asks = |replica: &mut Replica| {
        replica.check_identity();
        replica.own.change.take().is_some_and(|change| change.list[0].disk != Some(DiskId(0)))
    };
    let mut replica = ready(Checkpoint::genesis(members(0..4)));
    replica.identity.voting = true;
    for (current, connected) in [(false, true), (true, false)] {
        (replica.view.current, replica.view.connected) = (current, connected);
        assert!(!asks(&mut replica));
    }
    [1, 2, 3].into_iter().for_each(|member| replica.hear(status(member, 0)));
    replica.change_members(NOW, 0, members(0..4).list).unwrap();
    assert!(!asks(&mut replica), "an operator's change was overwritten");
    assert!(asks(&mut replica) && !asks(&mut replica));
    assert!(!asks(&mut ready(Checkpoint::genesis(members(1..4)))), "it is no member");
}

#[test]
fn a_change_needs_a_majority_that_is_current_and_votes_with_the_disks_that_it_names() {
    let change = |peer: Status, spoil: fn(&mut Replica)| {
        let mut replica = founder(4);
        replica.identity.voting = true;
        replica.hear(Status { late: vec![MemberId(3)], ..peer });
        spoil(&mut replica);
        let result = replica.change_members(NOW, 0, members(0..3).list);
        assert_eq!(replica.own.change.is_some(), result.is_ok());
        result
    };
    let (peer, refused) = (|| status(1, 0), Err(ChangeRefused::NoLiveMajority { live: 1, needed: 2 }));
    assert_eq!(change(peer(), |_| {}), Ok(()));
    assert_eq!(change(Status { disk: DiskId(9), ..peer() }, |_| {}), refused);
    assert_eq!(change(Status { voting: false, ..peer() }, |_| {}), refused);
    assert_eq!(change(Status { current: false, ..peer() }, |_| {}), refused);
    assert_eq!(change(peer(), |replica| replica.identity.disk = DiskId(9)), refused);
    assert_eq!(change(peer(), |replica| replica.identity.voting = false), refused);
    assert_eq!(change(peer(), |replica| replica.view.current = false), refused);
}

#[test]
fn it_asks_for_its_own_vote_and_leaves_the_others_as_they_are() {
    let mut replica = voter(&[1]);
    replica.identity.disk = DiskId(9);
    replica.update_view();
    replica.check_identity();
    assert!(replica.own.change.unwrap().list.iter().map(|member| member.disk.unwrap().0).eq([9, 1, 2, 3, 4]));
}
