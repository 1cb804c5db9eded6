//! An idle client keeps three connections.

use super::*;

fn idle() -> World {
    let mut world = World::new(&[0, 200, NEIGHBOUR_MS, 120, 80], COMMIT_MS);
    world.run(15_000, 1_000);
    assert_eq!(awake(&world), [0, 2, 4]);
    world
}

fn awake(world: &World) -> Vec<usize> {
    (0..world.replicas.len()).filter(|&replica| !world.router.is_resting(replica)).collect()
}

#[test]
fn it_fails_over_as_fast_as_a_client_with_every_connection() {
    let mut world = idle();
    world.replicas[0].paused = true;
    let calls = world.run(3_000, 1_000);
    assert!(world.worst_wait(calls) <= NOTICE_MS + NEIGHBOUR_MS + COMMIT_MS);
    world.replicas[2].paused = true;
    let calls = world.run(3_000, 1_000);
    assert!(world.worst_wait(calls) <= NEIGHBOUR_MS + NOTICE_MS + 80 + COMMIT_MS);
}

#[test]
fn losing_all_three_at_once_costs_a_handshake() {
    let mut world = idle();
    [0, 2, 4].into_iter().for_each(|replica| world.replicas[replica].paused = true);
    let calls = world.run(3_000, 1_000);
    assert!(world.worst_wait(calls) <= 3 * NOTICE_MS + NEIGHBOUR_MS + 80 + 4 * 120 + COMMIT_MS);
}

#[test]
fn it_replaces_a_lost_connection_by_one_other_and_not_at_once_and_returns_home() {
    let mut world = idle();
    world.disconnect(0, 30_000);
    world.tick();
    assert_eq!(awake(&world), [0, 2, 4]);
    world.run(25_000, 0);
    assert_eq!(awake(&world), [0, 2, 3, 4]);
    world.run(25_000, 0);
    assert_eq!((awake(&world), world.router.favourite()), (vec![0, 2, 4], 0));
}

#[test]
fn three_replicas_that_heartbeat_and_never_answer_cannot_hold_its_calls() {
    let mut world = idle();
    [0, 2, 4].into_iter().for_each(|replica| world.replicas[replica].loses_calls = true);
    let calls = world.run(5_000, 5_000);
    assert!(world.worst_wait(calls) <= 2_500);
}

#[test]
fn frequent_calls_or_a_subscription_keep_every_connection() {
    let (mut busy, mut subscribed) = (idle(), idle());
    busy.run(6_000, 250);
    for _ in 0..10 {
        busy.run(3_000, 250);
        subscribed.doubt();
        subscribed.run(3_000, 0);
        assert_eq!([awake(&busy).len(), awake(&subscribed).len()], [5; 2]);
    }
}

#[test]
fn a_read_finds_what_only_a_resting_replica_has() {
    let mut world = idle();
    world.reads = true;
    [0, 2, 3, 4]
        .into_iter()
        .for_each(|it| world.replicas[it].refusal = Some(api::Error::new(Code::Trimmed, "")));
    world.run(5_000, 5_000);
    assert!(world.failures.is_empty() && world.replicas[1].calls_received == 1);
}

#[test]
fn between_rare_calls_it_hardly_probes() {
    let mut world = idle();
    world.run(40_000, 0);
    let probes = |world: &World| world.replicas.iter().map(|it| it.probes_received).sum::<usize>();
    let before = probes(&world);
    let calls = world.run(100_000, 10_000).count();
    assert!(probes(&world) - before <= 3 * calls);
}
