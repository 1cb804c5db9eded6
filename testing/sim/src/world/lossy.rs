//! Scripts for a replica that returns to links that lose many packets.

use std::time::Duration;

use quorumline_replica::consensus::{MemberId, Mode, Settings};

use super::World;
use crate::env::Detail;
use crate::host::Stop;
use crate::plan::{Plan, Shape};

/// Its peers still hold every slot that it lacks, so it fetches those and copies nothing.
#[test]
fn a_replica_that_returns_under_heavy_loss_gains_on_the_others() {
    let (ms, seconds) = (Duration::from_millis, Duration::from_secs);
    let plan = Plan {
        replicas: 3,
        settings: Settings { mode: Mode::Hedged, slot_spacing: ms(0), ..Settings::default() },
        round_trip: ms(30),
        jitter: ms(6),
        loss: 0.3,
        request_gap: Duration::from_micros(2_500),
        faults: Vec::new(),
        ..Plan::from_seed(97_016_710)
    };
    let mut world = World::new(plan, Detail::Nothing);
    let (away, everyone) = (MemberId(1), [1, 2, 3].map(MemberId));
    world.chaotic = false;
    world.start_load();
    world.run_for(seconds(2));
    world.stop(away, Stop::Kill);
    world.hosts.get_mut(&away).unwrap().held_down = true;
    world.run_for(seconds(15));
    world.heal(&everyone, Shape::Mesh);
    let lag_after = |world: &mut World, time| {
        world.run_for(time);
        world.reference.slot() - world.process(away).unwrap().status(&world.env).applied_slot
    };
    let (first, last) = (lag_after(&mut world, seconds(1)), lag_after(&mut world, seconds(30)));
    assert!(last < first / 2, "it is still behind, by {last} slots after {first}");
}
