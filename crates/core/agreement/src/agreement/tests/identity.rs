//! Whether our disk may vote (hazard 7).

use super::*;
use crate::limits::VOTE_COUNTS_MAX;

/// The replicas on these disks have compared our incarnation with what they remember.
fn confirm(agreement: &mut Agreement, disks: &[u64]) {
    agreement.sync();
    for disk in disks {
        let own = agreement.own_vote_count().unwrap();
        agreement.vote_counts.merge(agreement.identity.disk(), own, DiskId(*disk));
    }
    agreement.check_identity();
}

fn votes_after(agreement: &mut Agreement, time: Duration) -> bool {
    agreement.tick(agreement.now + time, |_| {});
    agreement.may_vote()
}

#[test]
fn a_proven_disk_votes_as_soon_as_a_majority_has_compared_its_count() {
    let mut agreement = founder(5);
    confirm(&mut agreement, &[1, 99]);
    assert!(!votes_after(&mut agreement, 9 * GRACE), "a stranger's word is no voter's");
    confirm(&mut agreement, &[2]);
    assert!(agreement.is_voter());
}

#[test]
fn a_rebooted_disk_that_remembers_no_other_voter_still_waits_for_objections() {
    let mut agreement = super::reboots::boot(0, 1, &[], DiskState::Rebooted, Duration::MAX).agreement;
    agreement.sync();
    for (now, votes) in [(NOW, false), (ms(3_199), false), (ms(3_200), true)] {
        agreement.tick(now, |_| {});
        assert_eq!(agreement.is_voter() && agreement.identity.has_waited(), votes, "after {now:?}");
    }
}

#[test]
fn its_count_has_each_vote_that_is_synced_and_is_unknown_until_its_incarnation_is() {
    let mut agreement = founder(3);
    assert_eq!(agreement.synced_votes(), None);
    agreement.sync();
    agreement.hedge_in(first_slot());
    assert_eq!(agreement.own_vote_count().unwrap().votes, 0..0);
    agreement.sync();
    assert_eq!(agreement.own_vote_count().unwrap().votes, 0..1);
}

#[test]
fn a_later_incarnation_of_ours_is_superseded_whether_the_log_or_a_count_of_votes_shows_it() {
    let mut agreement =
        start(Checkpoint { cut: cut(incarnation(0, 5), 1), ..after(1) }, 0, vec![genesis_record(DiskId(0))]);
    agreement.check_identity();
    assert_eq!(agreement.incarnation().generation, 6);
    agreement.vote_counts.merge(DiskId(0), VoteCount::new(incarnation(0, 8), 0..0), DiskId(1));
    confirm(&mut agreement, &[]);
    assert_eq!((agreement.incarnation().generation, agreement.identity.disk()), (9, DiskId(0)));
}

#[test]
fn a_disk_that_forgot_takes_a_new_id_and_run_and_keeps_them_over_a_restart() {
    let mut agreement = voter(3, &[]);
    let forgot = VoteCount { forgot: true, ..VoteCount::new(incarnation(0, 8), 0..3) };
    agreement.vote_counts.merge(DiskId(0), forgot, DiskId(1));
    confirm(&mut agreement, &[]);
    assert!(agreement.doubt().is_some() && !agreement.may_vote());
    let before = agreement.incarnation();
    agreement.take_new_disk_id(0);
    assert!(agreement.identity.disk() != DiskId(0) && agreement.incarnation() > before);
    assert!(!agreement.may_vote());
    assert_eq!(start(after(0), 2, agreement.sync()).identity.disk(), agreement.identity.disk());
}

/// Hazard 5.
#[test]
fn each_start_opens_a_lane_of_its_own_even_if_the_disk_has_lost_the_generation() {
    let incarnation_of = |seed, records| {
        Agreement::start(Start { seed: [seed; 32], ..starting(after(0), 0, records) }, NOW)
            .unwrap()
            .incarnation()
    };
    let mut first = founder(3);
    assert!(incarnation_of(0, first.sync()).generation > first.incarnation().generation);
    assert_ne!(incarnation_of(1, vec![genesis_record(DiskId(0))]), first.incarnation());
}

#[test]
fn a_new_disk_asks_for_its_own_vote_only_if_it_could_use_it_and_leaves_the_others_as_they_are() {
    let asks = |agreement: &mut Agreement| {
        agreement.play(|moves| moves.ask_for_vote());
        let change = agreement.own.flush(crate::testing::AT_START, |_| None)[0].header.change.clone()?;
        Some(change.list.iter().map(|member| member.disk.unwrap().0).collect::<Vec<_>>())
    };
    let new_disk = |ids| {
        let mut agreement = start(Checkpoint::genesis(members(ids)), 0, vec![genesis_record(DiskId(9))]);
        agreement.confirm_disk();
        agreement
    };
    let mut agreement = new_disk(0..4);
    assert_eq!(asks(&mut agreement), Some(vec![9, 1, 2, 3]));

    (1..4).for_each(|member| agreement.hear(status(member, 0)));
    agreement
        .change_members(0, members(0..4).list, Default::default(), &[1, 2, 3].map(MemberId), &[])
        .unwrap();
    assert_eq!(asks(&mut agreement), Some(vec![0, 1, 2, 3]), "an operator's change was overwritten");
    agreement.identity.replace_disk(DiskId(9));
    assert_eq!(asks(&mut agreement), None, "its disk is not confirmed");
    assert_eq!(asks(&mut new_disk(1..4)), None, "it is no member");
    assert_eq!(asks(&mut voter(3, &[])), None, "it has its vote");
}

#[test]
fn a_peers_count_of_votes_goes_to_the_disk_with_our_next_write() {
    let mut agreement = voter(3, &[]);
    agreement.hear(Status { votes: Some(0..7), ..status(1, 0) });
    agreement.write_base();
    assert_eq!(start(after(0), 0, agreement.sync()).vote_counts.get(DiskId(1)).unwrap().votes, 0..7);
}

#[test]
fn counts_of_votes_do_not_take_the_room_that_is_left_for_votes() {
    let mut agreement = voter(3, &[]);
    agreement.handle_disk_space(crate::DiskSpace { wal_bytes: 0, ..Default::default() });
    agreement.hear(Status { votes: Some(0..7), ..status(1, 0) });
    agreement.hedge_in(first_slot());
    assert_eq!(agreement.sync().len(), 1);
}

#[test]
fn a_tick_forgets_the_counts_of_votes_that_are_too_many() {
    let mut agreement = voter(3, &[]);
    for id in 10..100 {
        let vote_counts = vec![(DiskId(id.into()), VoteCount::new(incarnation(id, 1), 0..0))];
        agreement.receive(1, &Message::Report(Report { vote_counts, ..Report::default() }));
    }
    agreement.play(|_| {});
    assert_eq!(agreement.vote_counts.take_record().len(), VOTE_COUNTS_MAX);
}

#[test]
fn a_confirmed_disk_goes_on_voting_in_a_later_incarnation_of_the_same_process() {
    let mut agreement = voter(5, &[]);
    agreement.begin_incarnation_after(agreement.incarnation());
    confirm(&mut agreement, &[1, 2]);
    assert!(agreement.may_vote());
}

/// It may have no room to catch up, and so to learn of those disks, until deletes that need its vote have gone through.
#[test]
fn a_replica_that_is_behind_is_confirmed_by_peers_that_have_got_their_votes_back_on_new_disks() {
    for voting in [false, true] {
        let mut agreement = founder(3);
        agreement.hear(Status { disk: DiskId(99), voting, ..status(1, 60) });
        confirm(&mut agreement, &[99]);
        assert_eq!(votes_after(&mut agreement, GRACE), voting);
    }
}

/// Each request is a batch, and among equals each batch opens a slot, which a majority must decide when it returns.
#[test]
fn a_new_disk_does_not_ask_for_its_vote_again_while_its_request_waits_for_a_majority() {
    let mut agreement = start(Checkpoint::genesis(members(0..4)), 0, vec![genesis_record(DiskId(9))]);
    agreement.confirm_disk();
    for _ in 0..100 {
        agreement.now = agreement.backstop.next_look();
        agreement.play(|_| {});
        agreement.sync();
    }
    let lane = agreement.lanes.get(agreement.incarnation()).unwrap();
    assert_eq!(lane.from(0).filter(|(_, held)| held.change().is_some()).count(), 1);
}
