//! An ordered burst that needs over 7 s of the client's own uplink.

use super::World;

/// How many times the burst crosses the link.
fn crossings(round_trips_ms: &[u64], count: u64, value_bytes: usize, bytes_per_ms: usize) -> f64 {
    let mut world = World::new(round_trips_ms, 10);
    (world.ordered, world.value_bytes, world.uplink_bytes_per_ms) = (true, value_bytes, Some(bytes_per_ms));
    world.run(count, 1);
    world.run(40_000, 0);
    assert!(world.log.iter().copied().eq(1..=count) && world.failures.is_empty(), "{:?}", world.failures);
    1.0 + world.copies() as f64 / count as f64
}

#[test]
fn an_ordered_burst_crosses_a_thin_uplink_up_to_three_times_with_several_addresses() {
    let [with_one, with_three] = [&[40][..], &[40, 42, 44]]
        .map(|trips| [crossings(trips, 1_800, 1_000, 260), crossings(trips, 72, 100_000, 1_000)]);
    assert!(with_one.iter().all(|it| *it < 1.01), "{with_one:?}");
    let [small, large] = with_three;
    assert!((1.25..3.1).contains(&small) && large < 2.1, "{with_three:?}");
}
