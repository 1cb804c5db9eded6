//! Each test is one kind of weather. Times are simulated, so they are exact.

mod backlog;
mod bursts;
mod cursor;
mod minority;
mod ordered;
mod placement;
mod recorder;
mod rest;
mod situations;
mod transit;
mod world;

use quorumline_api::{self as api, Code};

use self::world::World;
use super::Failure;

const COMMIT_MS: u64 = 150;
const NEIGHBOUR_MS: u64 = 60;
/// A heartbeat interval, the slack, and a few steps of the world's clock.
const NOTICE_MS: u64 = 55;

/// A home replica, a neighbour and two far ones, after some calm traffic.
fn calm(ordered: bool) -> World {
    let mut world = World::new(&[0, NEIGHBOUR_MS, 120, 200], COMMIT_MS);
    world.ordered = ordered;
    world.run(5_000, 5);
    world
}

fn busy(retry_after_ms: u32) -> Option<api::Error> {
    Some(api::Error { retry_after_ms, ..api::Error::new(Code::Busy, "busy") })
}

#[test]
fn calm_weather_uses_the_nearest_replica_and_sends_nothing_twice() {
    let mut world = World::new(&[200, 120, 0, 60], COMMIT_MS);
    let calls = world.run(10_000, 5);
    world.run(1_000, 0);
    assert!(world.worst_wait(calls) <= COMMIT_MS + 2);
    assert_eq!(world.copies(), 0);
}

/// Home was the first proposer. The next is beside the second neighbour, which no heartbeat shows until a little later.
fn first_proposer_moves() -> World {
    let mut world = World::new(&[0, 62, 76], COMMIT_MS);
    world.run(400, 40);
    world.replicas[0].paused = true;
    world.run(200, 40);
    (world.replicas[1].commit_ms, world.replicas[2].commit_ms) = (240, 180);
    world.run(600, 40);
    world
}

#[test]
fn a_stand_in_that_was_chosen_by_old_waits_soon_gives_way_to_a_better_one() {
    let mut world = first_proposer_moves();
    let calls = world.run(4_000, 40);
    world.run(1_000, 0);
    assert!(world.worst_wait(calls) <= 76 + 180 + 2);
}

#[test]
fn thousands_of_late_calls_are_reviewed_only_a_few_times_a_second_although_a_replica_flaps() {
    let mut world = calm(false);
    world.replicas.iter_mut().for_each(|replica| replica.commit_ms = 8_000);
    let (calls, mut reviews) = (world.run(3_000, 1), std::collections::BTreeSet::new());
    for step in 0..200 {
        world.replicas[0].stranded = step % 4 < 2;
        world.run(10, 0);
        reviews.insert(world.router.paused_until());
    }
    assert!(reviews.len() <= 10, "{} reviews in 2 s", reviews.len());
    world.run(10_000, 0);
    assert!(world.worst_wait(calls) < 8_500);
}

#[test]
fn an_idle_client_is_nearly_silent() {
    let mut world = calm(false);
    world.run(60_000, 0);
    let before = world.replicas[0].probes_received;
    world.run(300_000, 0);
    assert!(world.replicas[0].probes_received - before <= 10);
}

#[test]
fn a_pause_is_noticed_long_before_an_answer_is_late_and_home_is_used_again_after() {
    let mut world = calm(false);
    let before = world.run(200, 5);
    world.replicas[0].paused = true;
    let first = world.run(100, 5);
    let during = world.run(30_000, 5);
    world.replicas[0].paused = false;
    world.run(200, 5);
    let after = world.run(1_000, 5);
    world.run(1_000, 0);
    assert!(world.worst_wait(before) <= COMMIT_MS + NOTICE_MS + NEIGHBOUR_MS + COMMIT_MS);
    assert!(world.worst_wait(first) <= NOTICE_MS + NEIGHBOUR_MS + COMMIT_MS);
    assert!(world.worst_wait(during) <= NEIGHBOUR_MS + COMMIT_MS + 2);
    assert!(world.worst_wait(after) <= COMMIT_MS + 2);
    assert!(world.copies() <= 50, "only what was open is sent twice");
}

#[test]
fn calls_sent_far_away_by_a_false_alarm_are_also_sent_home() {
    let mut world = World::new(&[0, 200], COMMIT_MS);
    world.run(5_000, 5);
    world.replicas[0].stranded = true;
    let calls = world.run(50, 5);
    world.replicas[0].stranded = false;
    world.run(1_000, 5);
    assert!(world.worst_wait(calls) <= 50 + COMMIT_MS + 20);
}

#[test]
fn a_lone_call_to_a_paused_replica_moves_on_past_a_second_one() {
    let mut world = calm(false);
    world.run(100_000, 0);
    world.replicas[0].paused = true;
    world.replicas[1].paused = true;
    let call = world.run(2_000, 2_000);
    assert!(world.worst_wait(call) <= NOTICE_MS + (NEIGHBOUR_MS + NOTICE_MS) + 120 + COMMIT_MS);
}

#[test]
fn replicas_that_stop_together_are_found_out_together() {
    let worst_wait_after = |calm_ms| {
        let mut world = World::new(&[0, 100, 110, 120, 200], COMMIT_MS);
        world.run(calm_ms, 5);
        world.replicas[..4].iter_mut().for_each(|replica| replica.paused = true);
        let calls = world.run(100, 5);
        world.run(5_000, 5);
        world.worst_wait(calls)
    };
    // A young client has had little time to save hedges, and must do as well as a settled one.
    let waits = [20_000, 4_000, 1_000, 200, 0].map(worst_wait_after);
    let bound = NOTICE_MS + (120 + 2 * NOTICE_MS) + 200 + COMMIT_MS;
    assert!(waits.iter().all(|&wait| wait <= bound), "{waits:?}");
}

#[test]
fn a_spent_budget_does_not_keep_calls_at_a_replica_that_is_gone() {
    let mut world = calm(false);
    world.replicas.iter_mut().for_each(|replica| replica.commit_ms = 5_000);
    world.run(8_000, 5);
    world.replicas.iter_mut().for_each(|replica| replica.commit_ms = COMMIT_MS);
    let open = world.run(100, 5);
    world.replicas[0].paused = true;
    world.run(5_000, 0);
    let wait = world.worst_wait(open);
    assert!(wait < 1_000, "{wait}");
}

#[test]
fn a_false_alarm_elsewhere_does_not_end_the_watch_that_follows_the_failure_of_home() {
    assert_eq!(situations::false_alarm_while_away().router.favourite(), 2);
}

#[test]
fn a_lost_connection_resends_at_once() {
    let mut world = calm(false);
    let open = world.run(100, 5);
    world.disconnect(0, 5_000);
    world.run(1_000, 5);
    assert!(world.worst_wait(open) <= 100 + NEIGHBOUR_MS + COMMIT_MS + 2);
}

#[test]
fn a_spiking_link_is_left_and_taken_again_afterwards() {
    let mut world = calm(false);
    world.disconnect(0, 60_000);
    world.run(2_000, 5);
    world.replicas[1].one_way_ms = 1_500;
    let first = world.run(200, 5);
    let during = world.run(8_000, 5);
    world.replicas[1].one_way_ms = NEIGHBOUR_MS / 2;
    world.run(3_500, 5);
    let after = world.run(1_000, 5);
    world.run(1_000, 0);
    assert!(world.worst_wait(first) <= NEIGHBOUR_MS + NOTICE_MS + 120 + COMMIT_MS);
    assert!(world.worst_wait(during) <= 120 + COMMIT_MS + 2);
    assert!(world.worst_wait(after) <= NEIGHBOUR_MS + COMMIT_MS + 2);
}

#[test]
fn a_message_that_sat_out_a_cut_does_not_hide_the_next_cut() {
    let mut world = World::new(&[NEIGHBOUR_MS], COMMIT_MS);
    for cut_ms in [3_000, 300] {
        world.replicas[0].paused = false;
        world.run(NEIGHBOUR_MS, 0);
        world.replicas[0].paused = true;
        world.doubt();
        world.run(cut_ms, 0);
        assert!(!world.router.is_favourite_serving());
    }
}

#[test]
fn a_stranded_or_slow_home_is_left() {
    let troubles: [fn(&mut World); 2] =
        [|world| world.replicas[0].stranded = true, |world| world.replicas[0].commit_ms = 3_000];
    for trouble in troubles {
        let mut world = calm(false);
        trouble(&mut world);
        let first = world.run(300, 5);
        let later = world.run(5_000, 5);
        world.run(1_000, 0);
        assert!(world.worst_wait(first) < 1_000);
        assert!(world.worst_wait(later) <= NEIGHBOUR_MS + COMMIT_MS + 2);
    }
}

#[test]
fn a_replica_that_is_behind_keeps_its_clients_for_as_long_as_it_answers_them() {
    let mut world = calm(false);
    world.replicas[0].stuck_at = Some(world.log.len() as u64);
    let calls = world.run(5_000, 5);
    world.run(1_000, 0);
    assert!(world.worst_wait(calls) < NEIGHBOUR_MS + COMMIT_MS);
    assert_eq!((world.router.favourite(), world.copies()), (0, 0));
}

#[test]
fn a_stall_of_the_whole_cluster_moves_nobody_and_adds_no_load() {
    let mut world = calm(false);
    world.replicas.iter_mut().for_each(|replica| replica.commit_ms = 900);
    world.run(5_000, 5);
    world.run(1_000, 0);
    assert_eq!(world.copies(), 0);
    assert!(world.replicas[1..].iter().all(|replica| replica.calls_received == 0));
}

#[test]
fn a_replica_that_heartbeats_but_never_answers_does_not_hold_a_call() {
    let mut world = calm(false);
    world.run(1_000, 0);
    world.replicas[0].loses_calls = true;
    let call = world.run(5_000, 5_000);
    assert!(world.worst_wait(call) < 2_000);
}

#[test]
fn a_replica_that_sits_on_a_read_keeps_its_appends() {
    let mut world = calm(false);
    world.run(1_000, 0);
    (world.reads, world.replicas[0].loses_calls) = (true, true);
    let read = world.run(2_000, 2_000);
    assert!(world.worst_wait(read) < 2_000 && world.router.favourite() == 0);
}

#[test]
fn an_overloaded_home_keeps_its_clients_for_seconds_though_the_others_are_sound() {
    let mut world = calm(false);
    (world.replicas[0].overloaded, world.replicas[0].commit_ms) = (true, 3_000);
    world.run(10_000, 5);
    assert_eq!((world.router.favourite(), world.copies()), (0, 0));
}

#[test]
fn hedges_stay_within_their_budget_when_nothing_is_answered() {
    let mut world = calm(false);
    world.replicas.iter_mut().for_each(|replica| replica.loses_calls = true);
    let calls = world.run(30_000, 5).count();
    assert!(world.copies() > 0 && world.copies() < calls / 4, "{} copies of {calls}", world.copies());
}

/// On a starved machine every replica is silent in turn, for too short a time to count as gone.
#[test]
fn a_young_client_hedges_no_more_than_a_settled_one_when_every_replica_stutters() {
    let copies_after = |calm_ms| {
        let mut world = World::new(&[0, NEIGHBOUR_MS, 120, 200], COMMIT_MS);
        world.run(calm_ms, 5);
        for _ in 0..100 {
            let favourite = world.router.favourite();
            world.replicas[favourite].paused = true;
            world.run(290, 5);
            world.replicas[favourite].paused = false;
            world.run(10, 5);
        }
        world.copies()
    };
    let (settled, young) = (copies_after(60_000), copies_after(0));
    // The share of the 6,000 calls, the trickle of 30 s, and a settled client's savings.
    assert!(young <= settled && settled <= 6_000 / 5 + 60 + 420, "{young} and {settled}");
}

#[test]
fn a_backlog_beyond_the_budget_still_leaves_a_dead_replica() {
    let mut world = World::new(&[0, NEIGHBOUR_MS], 500);
    let calls = world.run(400, 1);
    world.replicas[0].paused = true;
    world.run(6_000, 0);
    assert!(world.worst_wait(calls) < 6_000);
}

#[test]
fn an_overloaded_replica_keeps_its_clients_while_it_is_slow_or_stutters_but_not_if_it_stops() {
    let mut world = World::new(&[0, NEIGHBOUR_MS], COMMIT_MS);
    world.replicas[0].overloaded = true;
    world.run(1_000, 5);
    world.replicas[0].commit_ms = 4 * COMMIT_MS;
    world.run(4_000, 5);
    world.replicas[0].paused = true;
    world.run(200, 5);
    assert_eq!(world.replicas[1].calls_received, 0);
    world.run(200, 5);
    assert_eq!(world.router.favourite(), 1);
}

#[test]
fn a_network_a_hundred_times_slower_only_takes_longer() {
    let mut world = calm(false);
    for (replica, one_way_ms) in world.replicas.iter_mut().zip([3_000, 6_000, 10_000, 15_000]) {
        (replica.one_way_ms, replica.commit_ms) = (one_way_ms, 15_000);
    }
    let calls = world.run(60_000, 100);
    world.run(120_000, 0);
    assert!(world.worst_wait(calls) < 120_000);
}

#[test]
fn jitter_stops_causing_hedges_once_it_has_been_seen() {
    let mut world = calm(false);
    let mut stutter = || {
        let before = world.copies();
        world.replicas[0].paused = true;
        world.run(60, 5);
        world.replicas[0].paused = false;
        world.run(300, 5);
        world.copies() - before
    };
    let copies = [(); 3].map(|()| stutter());
    assert!(copies[0] > 0 && copies[1..].contains(&0), "{copies:?}");
}

#[test]
fn our_own_stall_is_not_blamed_on_the_replica() {
    let mut world = calm(false);
    world.now += 300;
    world.tick();
    world.run(1_000, 0);
    assert_eq!(world.copies(), 0);
}

#[test]
fn giving_up_says_whether_the_append_may_have_been_written() {
    for (refusal, expected) in [(busy(10), false), (None, true)] {
        let mut world = World::new(&[0], 10_000);
        world.patience_ms = Some(1_000);
        world.replicas[0].refusal = refusal;
        world.run(2_000, 2_000);
        let [Failure::GaveUp { may_have_happened, .. }] = world.failures[..] else {
            panic!("{:?}", world.failures)
        };
        assert_eq!(may_have_happened, expected);
    }
}

#[test]
fn a_client_whose_own_links_stutter_does_not_copy_its_calls_to_every_replica() {
    let mut world = World::new(&[20, 60, 80, 100, 120, 140, 200], 9_000);
    world.value_bytes = 200_000;
    world.run(1_000, 0);
    let calls = world.run(2_000, 50);
    // Each replica in turn seems gone, and stays so.
    for index in 0..6 {
        world.replicas[index].paused = true;
        world.run(600, 0);
    }
    let copies = world.replicas[2..].iter().map(|replica| replica.calls_received).sum::<usize>();
    assert!(copies < calls.count(), "{copies}");
}

#[test]
fn appends_stop_going_to_a_follower_that_may_not_forward_them() {
    let mut world = World::new(&[20, NEIGHBOUR_MS, 120], COMMIT_MS);
    world.replicas[0].refusal = not_forwarded();
    let calls = world.run(10_000, 100);
    world.run(1_000, 0);
    assert!(world.worst_wait(calls) <= 20 + NEIGHBOUR_MS + COMMIT_MS + 5, "it costs more than one detour");
    let detours = world.replicas[0].calls_received;
    assert!(detours <= 3, "{detours} of 100 appends asked the read-only follower first");
    assert_eq!(world.router.favourite(), 0, "reads stay with it");

    world.replicas[0].refusal = None;
    world.run(5_000, 0);
    let calls = world.run(1_000, 100);
    world.run(1_000, 0);
    assert!(world.worst_wait(calls) <= 20 + COMMIT_MS + 5, "appends return once it may forward them");
}

fn not_forwarded() -> Option<api::Error> {
    Some(api::Error { not_kept: true, ..api::Error::new(Code::Denied, "") })
}

/// No replica has the history that the appends need, and each call meets a pause of another length, and so is hedged.
fn trimmed_rollbacks() -> World {
    let mut world = World::new(&[0, NEIGHBOUR_MS, 300], COMMIT_MS);
    world.replicas.iter_mut().for_each(|it| it.refusal = Some(api::Error::new(Code::Trimmed, "")));
    for (paused, pause_ms) in [(2, 300), (2, 600), (2, 1_500), (1, 1_500), (0, 1_500)] {
        world.replicas[paused].paused = true;
        world.run(pause_ms, pause_ms);
        world.replicas[paused].paused = false;
        world.run(3_000, 0);
    }
    world
}

#[test]
fn an_append_that_every_replica_refuses_as_trimmed_is_known_not_to_be_written() {
    let failures = trimmed_rollbacks().failures;
    let is_certain = |it: &Failure| matches!(it, Failure::Refused { may_have_happened: false, .. });
    assert_eq!(Vec::from_iter(failures.iter().map(is_certain)), [true; 5]);
}
