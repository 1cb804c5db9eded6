//! Ordered streams, which can only move as a whole.

use super::*;

#[test]
fn an_ordered_stream_keeps_its_order_and_its_pace_through_every_trouble() {
    let mut world = calm(true);
    let troubles: [fn(&mut World, bool); 4] = [
        |world, on| world.replicas[0].paused = on,
        |world, on| world.replicas[0].refusal = busy(50).filter(|_| on),
        |world, on| world.replicas[0].stranded = on,
        |world, _| world.disconnect(0, 100),
    ];
    for (trouble, for_ms) in troubles.into_iter().flat_map(|trouble| [(trouble, 7), (trouble, 1_000)]) {
        trouble(&mut world, true);
        world.run(for_ms, 5);
        trouble(&mut world, false);
        world.run(4_000, 5);
        let settled = world.run(500, 5);
        world.run(500, 5);
        assert!(world.worst_wait(settled) <= COMMIT_MS + 2);
    }
    let made = world.run(1_000, 0).end;
    assert!(world.failures.is_empty(), "{:?}", world.failures);
    assert!(world.log.iter().copied().eq(1..=made));
}

#[test]
fn one_refusal_does_not_leave_an_ordered_stream_sending_everything_twice() {
    let mut world = World::new(&[NEIGHBOUR_MS], COMMIT_MS);
    world.ordered = true;
    world.run(1_000, 5);
    world.replicas[0].refusal = busy(1);
    world.run(5, 5);
    world.replicas[0].refusal = None;
    world.run(1_000, 5);
    let later = world.run(1_000, 5);
    world.run(5_000, 0);
    assert!(world.worst_wait(later) <= NEIGHBOUR_MS + COMMIT_MS + 2);
}

#[test]
fn an_ordered_stream_fails_from_the_append_that_was_refused() {
    let mut world = calm(true);
    world.replicas[0].refusal = Some(api::Error::new(Code::Invalid, "too large"));
    let refused = world.run(5, 5);
    world.replicas[0].refusal = None;
    let rest = world.run(1_000, 5);
    world.run(1_000, 0);
    assert_eq!(world.log.len() as u64, refused.start);
    assert_eq!(world.failures.len(), 1 + rest.count());
}
