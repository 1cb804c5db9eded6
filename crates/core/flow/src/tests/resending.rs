//! What a link sends again, and what it spends on error correction when it is full.

use std::time::Duration;

use super::world::{CALM, Weather, World};
use crate::Class;

const CUT: Weather = Weather { loss: 1.0, ..CALM };

#[test]
fn every_batch_that_an_outage_took_arrives_once_and_counts_as_in_flight_until_then() {
    let mut world = World::new(2200);
    // An idle second lets the last batches of the start arrive.
    world.interval_ms = 3000;
    world.run(1, CALM);
    world.interval_ms = 3;
    world.from.set_needed_from(world.now);
    let (cut_at, during) = (world.now, world.run(3, CUT));
    assert!(world.from.capacity(world.now).in_flight_from <= cut_at + Duration::from_millis(1));
    world.interval_ms = 3000;
    let after = world.run(3, CALM);
    assert_eq!([during.batches, after.batches], [0, during.calls + after.calls]);
    // Error correction rebuilds the last few while their copies are on the way.
    assert!(world.to.ledger().second_copies < 5000, "{:?}", world.to.ledger());
    assert!(world.from.capacity(world.now).in_flight_from > world.now - Duration::from_millis(150));
}

#[test]
fn batches_that_nobody_needs_any_more_are_withdrawn_and_not_sent_again() {
    let mut world = World::new(2200);
    let calm = world.run(1, CALM);
    world.run(3, CUT);
    world.from.set_needed_from(world.now);
    let after = world.run(1, CALM);
    assert!(after.batches <= after.calls && after.packet_bytes * 10 < calm.packet_bytes * 11, "{after:?}");
    assert!(world.from.capacity(world.now).in_flight_from > world.now - Duration::from_millis(150));
}

#[test]
fn what_a_link_has_forgotten_is_neither_resent_nor_repaired_and_later_batches_arrive() {
    let mut world = World::new(2200);
    world.interval_ms = 3000;
    world.run(1, CALM);
    world.interval_ms = 3;
    world.from.set_needed_from(world.now);
    world.run(3, CUT);
    world.interval_ms = 3000;
    world.from.0.forget_sent(());
    let after = world.run(3, CALM);
    assert!(after.batches > 0 && after.batches < 10, "{after:?}");
}

#[test]
fn a_spike_of_delay_causes_no_resending() {
    let mut world = World::new(2200);
    world.run(2, Weather { delay: Duration::from_millis(1500), ..CALM });
    world.run(3, CALM);
    assert_eq!(world.to.ledger().second_copies, 0);
}

#[test]
fn a_full_link_has_error_correction_only_while_it_loses_packets_at_random() {
    let repair_percent = |loss| {
        let (mut world, weather) = (World::new(2200), Weather { bytes_per_s: 2e6, loss, ..CALM });
        world.saturated = vec![Class::Lane];
        world.run(10, weather);
        let before = world.to.ledger();
        world.run(5, weather);
        let after = world.to.ledger();
        100 * (after.error_correction - before.error_correction) / (after.total - before.total)
    };
    assert_eq!(repair_percent(0.0), 0);
    assert!(repair_percent(0.01) >= 5, "{}", repair_percent(0.01));
}
