//! What becomes of calls that are refused as busy.

use quorumline_api::{self as api, Code};

use super::{COMMIT_MS, NEIGHBOUR_MS, World, busy, situations};
use crate::routing::{Failure, Origin};

#[test]
fn a_busy_replica_is_asked_again_when_it_said_and_its_load_is_not_spread() {
    let mut world = World::new(&[0, NEIGHBOUR_MS], COMMIT_MS);
    world.replicas[0].refusal = busy(700);
    let call = world.run(1_000, 1_000);
    world.replicas[0].refusal = None;
    world.run(1_000, 0);
    assert!((1_400..1_600).contains(&world.worst_wait(call)));
    assert_eq!((world.replicas[0].calls_received, world.replicas[1].calls_received), (3, 0));
}

#[test]
fn a_call_whose_id_grows_too_old_while_it_is_refused_is_known_not_to_be_written() {
    let mut world = World::new(&[0], COMMIT_MS);
    world.replicas[0].refusal = busy(700);
    world.run(1_000, 1_000);
    world.replicas[0].refusal = Some(api::Error::new(Code::IdTooOld, "too old"));
    world.run(1_000, 0);
    assert!(matches!(world.failures[..], [Failure::GaveUp { may_have_happened: false, .. }]));
}

#[test]
fn a_backlog_drains_as_fast_when_its_calls_end_in_a_final_refusal() {
    let drained_ms = |code: Option<Code>| {
        let mut world = World::new(&[100], 0);
        world.replicas[0].refusal = busy(10);
        let calls = world.run(2_000, 1).count();
        world.run(5_000, 0);
        world.replicas[0].refusal = code.map(|code| api::Error::new(code, ""));
        let began = world.now;
        while world.waits.len() + world.failures.len() < calls {
            world.run(10, 0);
        }
        world.now - began
    };
    let [answered, too_old, failed] =
        [None, Some(Code::IdTooOld), Some(Code::ConditionFailed)].map(drained_ms);
    assert!(too_old.max(failed) <= answered + 200, "{answered}, {too_old} and {failed} ms");
}

#[test]
fn retries_do_not_multiply_an_overload_and_its_backlog_drains_afterwards() {
    let mut world = World::new(&[10], COMMIT_MS);
    world.replicas[0].room = Some(50);
    let calls = world.run(10_000, 1);
    let (copies, answered) = (world.copies(), world.waits.len());
    assert!(answered > 3_000, "throughput holds its peak: {answered}");
    // It is a third. A window that each answer widened by two would make it three fifths.
    assert!(copies < answered * 2 / 5, "{copies} resends for {answered} answers");
    world.run(60_000, 0);
    assert!(world.worst_wait(calls) < 60_000);
}

#[test]
fn calls_that_an_overload_sheds_are_never_left_in_doubt() {
    let mut world = World::new(&[10], 500);
    (world.patience_ms, world.replicas[0].room) = (Some(4_000), Some(50));
    world.run(10_000, 2);
    world.run(5_000, 0);
    let is_definite = |failure: &Failure| matches!(failure, Failure::GaveUp { may_have_happened: false, .. });
    assert!(!world.failures.is_empty() && world.failures.iter().all(is_definite));
    assert_eq!(world.log.len(), world.waits.len(), "none that failed was written");
}

#[test]
fn a_refused_call_is_tried_while_ample_time_is_left_and_for_at_least_half_its_time() {
    let by_margin = [(100, 17_000, 1), (100, 17_700, 0), (1_000, 13_000, 1), (1_000, 14_100, 0)];
    let by_half = [(9_000, 9_000, 1), (9_000, 10_100, 0)];
    for (commit_ms, refused_ms, answers) in by_margin.into_iter().chain(by_half) {
        let mut world = World::new(&[0], commit_ms);
        (world.patience_ms, world.replicas[0].refusal) = (Some(20_000), busy(10));
        world.run(refused_ms, refused_ms);
        assert_eq!(world.failures.len(), 1 - answers);
        world.replicas[0].refusal = None;
        world.run(20_000, 0);
        assert_eq!((world.waits.len(), world.log.len()), (answers, answers));
    }
}

#[test]
fn a_call_refused_as_an_outage_ends_does_not_wait_behind_its_backlog() {
    let mut world = World::new(&[10], COMMIT_MS);
    world.replicas[0].room = Some(0);
    world.run(5_000, 2);
    let last = world.run(20, 2);
    world.replicas[0].room = Some(20);
    world.run(2_000, 0);
    assert!(world.worst_wait(last) < 2_000);
}

/// They are the oldest of the backlog, and too old to be tried if they were shed.
#[test]
fn calls_in_doubt_are_settled_though_the_overload_lasts() {
    let mut world = World::new(&[0, NEIGHBOUR_MS], COMMIT_MS);
    world.patience_ms = Some(10_000);
    (world.replicas[0].paused, world.replicas[1].room) = (true, Some(0));
    let doubted = world.run(10, 2);
    world.run(7_500, 2);
    world.replicas[1].room = Some(20);
    world.run(2_000, 20);
    assert!(world.worst_wait(doubted) < 9_500);
}

#[test]
fn a_forwarded_call_keeps_its_mark_and_its_refusal_goes_straight_back() {
    for backlog in [false, true] {
        let mut world = World::new(&[0], COMMIT_MS);
        (world.origin, world.replicas[0].refusal) = (Origin::Forwarded { backlog }, busy(100));
        world.run(5, 5);
        let [Failure::GaveUp { last_refusal: Some(refusal), may_have_happened: false }] = &world.failures[..]
        else {
            panic!("{:?}", world.failures)
        };
        assert_eq!((refusal.code(), world.replicas[0].backlog_received), (Code::Busy, usize::from(backlog)));
    }
}

#[test]
fn a_call_leaves_the_backlog_when_it_turns_out_to_lead_an_ordered_stream() {
    let mut world = World::new(&[0], 1_000);
    for _ in 0..2 {
        world.replicas[0].refusal = busy(10);
        world.run(5, 5);
        world.replicas[0].refusal = None;
        world.run(50, 0);
    }
    assert_eq!(world.replicas[0].calls_received, 3, "the first has the only turn, and the second waits");
    world.ordered = true;
    world.run(5_000, 5_000);
    assert_eq!(world.log, [1, 2, 3]);
}

#[test]
fn a_whole_backlog_asks_a_busy_replica_no_more_often_than_one_call_may() {
    let mut world = World::new(&[0], COMMIT_MS);
    world.replicas[0].refusal = busy(100);
    world.run(5_000, 2);
    assert!(world.copies() <= 5_000 / 100, "{}", world.copies());
}

#[test]
fn a_hedge_that_finds_the_id_too_old_does_not_cut_short_the_attempt_that_was_taken() {
    let mut world = World::new(&[0, NEIGHBOUR_MS], 1_000);
    world.replicas[0].refusal = busy(10);
    world.run(5, 5);
    world.replicas[0].refusal = None;
    world.replicas[1].refusal = Some(api::Error::new(Code::IdTooOld, "too old"));
    world.run(50, 0);
    world.replicas[0].paused = true;
    world.run(300, 0);
    world.replicas[0].paused = false;
    world.run(1_000, 0);
    assert_eq!((world.replicas[1].calls_received, world.waits.len()), (1, 1));
}

/// Five replicas, of which the first is at the client's own site.
fn with_local_replica() -> World {
    let mut world = World::new(&[0, 40, 60, 80, 100], COMMIT_MS);
    world.run(3_000, 10);
    world
}

#[test]
fn calls_that_have_sat_out_an_outage_are_sent_again_as_backlog_and_a_prompt_failover_is_not() {
    let mut world = with_local_replica();
    let marked = |world: &World| world.replicas.iter().map(|it| it.backlog_received).sum::<usize>();
    world.replicas[0].paused = true;
    world.run(2_000, 10);
    assert_eq!(marked(&world), 0);

    (0..5).for_each(|replica| world.disconnect(replica, 2_000));
    world.run(1_000, 10);
    world.run(5_000, 0);
    assert!(marked(&world) >= 100, "{}", marked(&world));
}

#[test]
fn a_client_whose_site_was_cut_off_stays_with_its_local_replica_afterwards() {
    let mut world = with_local_replica();
    // The local replica hears the others, and so says that it serves, but nothing leaves the site.
    (world.replicas[0].commit_ms, world.replicas[0].claimed_ms) = (3_000, Some(COMMIT_MS));
    world.replicas[1..].iter_mut().for_each(|replica| replica.paused = true);
    world.run(2_000, 10);
    world.replicas[0].commit_ms = COMMIT_MS;
    world.replicas[1..].iter_mut().for_each(|replica| replica.paused = false);
    world.run(300, 10);
    assert_eq!(world.router.favourite(), 0);
}

#[test]
fn a_large_backlog_that_becomes_overdue_goes_to_the_others_a_little_at_a_time() {
    let mut world = with_local_replica();
    world.replicas[0].refusal = busy(250);
    world.replicas[1..].iter_mut().for_each(|replica| replica.commit_ms = 30_000);
    world.replicas[1..].iter_mut().for_each(|replica| replica.claimed_ms = Some(COMMIT_MS));
    world.run(1_000, 1);
    world.run(6_000, 0);
    let most = world.replicas[1..].iter().map(|replica| replica.calls_received).max().unwrap();
    assert!((1..100).contains(&most), "{most}");
}

#[test]
fn the_oldest_refused_calls_are_not_starved_while_there_is_room_for_all() {
    // The replica answers 160 calls a second, and 100 are fresh. So the backlog needs 10 s, and its oldest call has 11 left.
    let mut world = World::new(&[10], COMMIT_MS);
    (world.patience_ms, world.replicas[0].refusal) = (Some(20_000), busy(50));
    world.run(6_000, 10);
    (world.replicas[0].refusal, world.replicas[0].room) = (None, Some(24));
    world.run(20_000, 10);
    assert_eq!(world.failures.len(), 0);
}

#[test]
fn the_backlog_of_an_outage_stays_at_home_while_it_drains_there() {
    let mut world = with_local_replica();
    world.replicas[0].refusal = busy(250);
    world.replicas.iter_mut().for_each(|replica| replica.stranded = true);
    world.run(4_000, 5);
    world.replicas.iter_mut().for_each(|replica| replica.stranded = false);
    (world.replicas[0].refusal, world.replicas[0].room) = (None, Some(10));
    let elsewhere =
        |world: &World| world.replicas[1..].iter().map(|replica| replica.calls_received).sum::<usize>();
    let before = elsewhere(&world);
    world.run(8_000, 0);
    assert!(elsewhere(&world) - before < 50, "{}", elsewhere(&world) - before);
}

#[test]
fn a_short_stall_does_not_end_a_refused_call_that_has_time_left() {
    let mut world = World::new(&[10], COMMIT_MS);
    (world.patience_ms, world.replicas[0].refusal) = (Some(20_000), busy(50));
    world.run(1, 1);
    world.run(11_000, 0);
    world.replicas[0].claimed_ms = Some(2_000);
    world.run(2_000, 0);
    world.replicas[0].refusal = None;
    world.run(2_000, 0);
    assert_eq!((world.failures.len(), world.waits.len()), (0, 1));
}

#[test]
fn refused_calls_do_not_run_out_of_time_while_fresh_ones_are_answered() {
    let world = situations::promoted();
    assert_eq!((world.failures.len(), world.waits.len()), (0, 60));
}

#[test]
fn new_calls_do_not_wait_for_the_backlog_of_a_long_outage_and_its_youngest_calls_go_before_its_oldest() {
    let world = situations::long_outage();
    assert!(world.worst_wait(132..230) < 600, "{}", world.worst_wait(132..230));
    let answered = |calls| world.waits.range(calls).count();
    assert!(answered(70..130) > 20 && answered(0..70) < 4, "{:?}", world.waits);
}

#[test]
fn promoted_calls_do_not_multiply_a_hopeless_overload() {
    let mut world = World::new(&[0], COMMIT_MS);
    (world.patience_ms, world.replicas[0].room) = (Some(8_000), Some(10));
    world.run(15_000, 1);
    assert!(world.copies() < 2 * world.waits.len(), "{} for {}", world.copies(), world.waits.len());
}

#[test]
fn a_retry_that_a_full_replica_at_home_holds_is_not_copied_to_another_site() {
    let world = situations::retried_at_full_site();
    assert_eq!((world.replicas[1].calls_received, world.waits.len()), (0, 1));
}

#[test]
fn the_wait_in_an_overloaded_replicas_queue_does_not_end_a_refused_call_at_half_time() {
    let mut world = World::new(&[0], 1_900);
    (world.patience_ms, world.replicas[0].overloaded) = (Some(20_000), true);
    world.replicas[0].refusal = busy(250);
    world.run(15_000, 15_000);
    world.replicas[0].refusal = None;
    world.run(5_000, 0);
    assert_eq!((world.failures.len(), world.waits.len()), (0, 1));
}

#[test]
fn appends_beyond_the_credit_are_not_sent_and_are_answered_later() {
    let mut world = World::new(&[0], COMMIT_MS);
    (world.replicas[0].room, world.replicas[0].credited_call_bytes) = (Some(20), Some(200));
    world.run(5_000, 1);
    let (received, answered) = (world.replicas[0].calls_received, world.waits.len());
    assert!(answered as u64 > 20 * 5_000 / COMMIT_MS * 8 / 10, "throughput holds its peak: {answered}");
    assert!(received < 2 * answered, "{received} of 5,000 were sent, for {answered} answers");
    world.run(60_000, 0);
    assert_eq!((world.waits.len(), world.log.len()), (5_000, 5_000));
}

#[test]
fn a_replica_that_gives_no_credit_still_gets_one_new_append_at_a_time() {
    let mut world = World::new(&[0], COMMIT_MS);
    let replica = &mut world.replicas[0];
    (replica.room, replica.credited_call_bytes, replica.refuses_backlog) = (Some(20), Some(0), true);
    let calls = world.run(3_000, 1_000);
    assert!(world.worst_wait(calls) < 2 * COMMIT_MS);
}
