//! Large messages on a thin link.

use std::time::Duration;

use super::{COMMIT_MS, NEIGHBOUR_MS, NOTICE_MS, World, recorder::Recorder, world::Draws};

type Handle = fn(&mut Recorder, Duration, usize);

fn three() -> World {
    World::new(&[0, NEIGHBOUR_MS, 120], COMMIT_MS)
}

/// Makes a call, after which nothing but fragments come from home for a while. Home is left silent.
fn trickle(world: &mut World, value_bytes: usize, handle: Handle, for_ms: u64) -> std::ops::Range<u64> {
    (world.value_bytes, world.replicas[0].paused) = (value_bytes, true);
    let call = world.run(10, 10);
    for _ in 0..for_ms / 200 {
        handle(&mut world.router, Duration::from_millis(world.now), 0);
        world.run(200, 0);
    }
    call
}

/// The thin link is the client's own, so a transfer's queue delays the other replicas too.
fn three_on_one_link() -> World {
    let mut world = World::new(&[0, NEIGHBOUR_MS - 40, 80], COMMIT_MS);
    world.replicas[1..].iter_mut().for_each(|replica| replica.one_way_ms += 20);
    world
}

fn hang_ups(world: &World) -> usize {
    world.router.lines.iter().filter(|line| line.contains("hang_up")).count()
}

/// Transfers that end, that stop, that outlast their call, and that are a subscription's.
pub fn fragments() -> World {
    let mut world = World::new(&[0, 400], 20);
    let (own, feed): (Handle, Handle) = (Recorder::handle_fragment, Recorder::handle_feed_fragment);
    for (value_bytes, handle, for_ms, silence_ms) in [
        (100_000, own, 5_000, 0),
        (100_000, own, 200, 1_000),
        (100_000, own, 1_400, 5_000),
        (10, own, 9_000, 0),
        (100_000, feed, 5_000, 5_000),
    ] {
        world.replicas[1].one_way_ms = 240;
        trickle(&mut world, value_bytes, handle, for_ms);
        world.run(silence_ms, 0);
        world.replicas[1].one_way_ms = 200;
        world.replicas[0].paused = false;
        world.run(8_000, 0);
    }
    world
}

/// A transfer whose queue the other replica shares, the same with a new connection to that one, and neither.
pub fn bypass() -> World {
    let mut world = World::new(&[0, NEIGHBOUR_MS], 20);
    for (queue_ms, reconnects) in [(20, false), (100, true), (0, true), (0, false)] {
        world.replicas[1].one_way_ms += queue_ms;
        if reconnects {
            world.disconnect(1, 0);
        }
        trickle(&mut world, 100_000, Recorder::handle_fragment, 1_600);
        (world.replicas[0].paused, world.replicas[1].one_way_ms) = (false, NEIGHBOUR_MS / 2);
        world.run(4_000, 0);
        assert!(queue_ms == 0 || world.copies() == 0);
    }
    assert!(world.copies() > 0);
    world
}

#[test]
fn a_call_in_transit_gets_one_hedge_if_only_its_replicas_link_is_thin() {
    for (reads, value_bytes) in [(true, 0), (false, 1_000_000)] {
        let mut world = three();
        world.reads = reads;
        let call = trickle(&mut world, value_bytes, Recorder::handle_fragment, 3_000);
        world.replicas[0].paused = false;
        world.run(1_000, 0);
        assert!(world.worst_wait(call) < 1_200);
        assert_eq!((world.copies(), hang_ups(&world)), (1, 0));
    }
}

/// The other replicas' links are idle, and delay each message at random by up to 50 ms.
#[test]
fn a_call_waits_for_a_value_in_transit_if_the_fast_links_jitter() {
    let mut world = three();
    (world.reads, world.replicas[0].paused) = (true, true);
    let call = world.run(10, 10);
    let mut draws = Draws(1);
    for _ in 0..300 {
        world.replicas[1].one_way_ms = NEIGHBOUR_MS / 2 + draws.below(50);
        world.replicas[2].one_way_ms = 60 + draws.below(50);
        world.router.handle_fragment(Duration::from_millis(world.now), 0);
        world.run(20, 0);
    }
    world.replicas[0].paused = false;
    world.run(1_000, 0);
    let wait = world.worst_wait(call);
    assert!((1_200..6_500).contains(&wait), "{wait} ms");
}

/// As behind a policer, which drops what it does not carry. The other replicas' round trips are those of a link of their own.
#[test]
fn a_call_in_transit_is_copied_once_onto_a_shared_link_that_shows_no_queue() {
    let mut world = three();
    trickle(&mut world, 1_000_000, Recorder::handle_fragment, 3_000);
    world.replicas[0].paused = false;
    world.run(1_000, 0);
    assert_eq!(world.copies(), 1);
}

#[test]
fn a_call_in_transit_is_neither_copied_nor_cut_off() {
    for (reads, value_bytes) in [(true, 0), (false, 1_000_000)] {
        let mut world = three_on_one_link();
        world.reads = reads;
        let call = trickle(&mut world, value_bytes, Recorder::handle_fragment, 200_000);
        world.replicas[0].paused = false;
        world.run(1_000, 0);
        assert!(world.worst_wait(call) < 201_000);
        assert_eq!((world.copies(), hang_ups(&world)), (0, 0));
    }
}

#[test]
fn a_small_append_does_not_wait_behind_a_large_message() {
    let mut world = three();
    let call = trickle(&mut world, 10, Recorder::handle_fragment, 1_000);
    assert!(world.worst_wait(call) <= NOTICE_MS + NEIGHBOUR_MS + COMMIT_MS);
}

#[test]
fn a_call_moves_on_once_its_fragments_stop() {
    for (for_ms, moves_at_ms) in [(200, 300), (10_000, 12_100)] {
        let mut world = three_on_one_link();
        let call = trickle(&mut world, 100_000, Recorder::handle_fragment, for_ms);
        world.run(5_000, 0);
        assert!(world.worst_wait(call) <= moves_at_ms + NEIGHBOUR_MS + COMMIT_MS);
        assert_eq!(hang_ups(&world), 1);
    }
}

#[test]
fn a_forwarded_append_does_not_overtake_its_predecessor_in_transit() {
    for (value_bytes, recovers) in [(10, true), (100_000, true), (100_000, false)] {
        let mut world = three();
        (world.ordered, world.origin) = (true, crate::routing::Origin::Forwarded { backlog: false });
        for bytes in [100_000, value_bytes, value_bytes] {
            trickle(&mut world, bytes, Recorder::handle_fragment, 600);
        }
        world.replicas[0].paused = !recovers;
        world.run(8_000, 0);
        assert!(world.failures.is_empty(), "{:?}", world.failures);
        assert_eq!((world.log, world.waits.len()), (vec![1, 2, 3], 3));
    }
}

/// 6 MB come in 3 s, for an uplink of 8.5 Mbit/s.
#[test]
fn a_forwarded_backlog_is_copied_onto_a_full_uplink_only_with_several_sources() {
    let [with_one, with_three] = [&[20][..], &[20, 22, 24]].map(|round_trips_ms| {
        let mut world = World::new(round_trips_ms, 10);
        (world.ordered, world.origin) = (true, crate::routing::Origin::Forwarded { backlog: false });
        (world.value_bytes, world.uplink_bytes_per_ms) = (100_000, Some(1_060));
        world.run(3_000, 50);
        world.run(20_000, 0);
        assert!(world.log.iter().copied().eq(1..=60), "{:?}", world.failures);
        world.copies()
    });
    assert!(with_one == 0 && (4..=70).contains(&with_three), "{with_one} and {with_three} copies");
}

#[test]
fn an_upload_that_was_given_up_does_not_keep_its_connection() {
    let mut world = World::new(&[0], COMMIT_MS);
    world.patience_ms = Some(1_000);
    for _ in 0..6 {
        trickle(&mut world, 1_000_000, Recorder::handle_fragment, 1_000);
    }
    assert_eq!(hang_ups(&world), 1);
}

#[test]
fn a_subscriptions_fragments_keep_the_connection_and_hold_no_call() {
    let mut world = three();
    world.reads = true;
    let call = trickle(&mut world, 0, Recorder::handle_feed_fragment, 20_000);
    assert!(world.worst_wait(call) <= NOTICE_MS + NEIGHBOUR_MS + COMMIT_MS);
    assert_eq!(hang_ups(&world), 0);
}
