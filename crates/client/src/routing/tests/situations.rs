//! The situations whose recordings the Go and Python routers must reproduce, decision for decision.
//!
//! The test here fails when this router no longer does what was recorded. If the change is meant, run
//! `cargo xtask recordings`, which records them again and shows where each port first differs.
//! A new rule needs a situation that reaches it.

use std::{env, fs, path::Path};

use quorumline_api::{self as api, Code};

use super::{
    COMMIT_MS, World, busy, not_forwarded,
    transit::{bypass, fragments},
    trimmed_rollbacks,
    world::Draws,
};

const FOLDER: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../clients/recordings");

macro_rules! situations {
    ($($name:ident),*) => { [$((stringify!($name).replace('_', "-"), $name())),*] };
}

#[test]
fn the_recordings_are_those_of_this_router() {
    let scripted = situations![
        pause,
        replicas_stop_together,
        false_alarm_while_away,
        spike_and_jitter,
        behind,
        overload,
        shed,
        lost_calls,
        ordered,
        large_calls,
        spent_budget,
        lured,
        busy_minority,
        no_sound_majority,
        full_site,
        promoted,
        long_outage,
        retried_at_full_site,
        idle,
        resting,
        fragments,
        bypass,
        trimmed_rollbacks,
        read_only_follower,
        refused_backlog
    ];
    let drawn = (1..=6).map(|seed| (format!("drawn-{seed}"), drawn(seed)));
    for (name, world) in scripted.into_iter().chain(drawn) {
        let (path, ours) = (Path::new(FOLDER).join(format!("{name}.txt")), world.router.lines);
        if env::var_os("QUORUMLINE_RECORD").is_some() {
            fs::write(&path, ours.join("\n") + "\n").unwrap();
        }
        let recorded = fs::read_to_string(&path).unwrap_or_default();
        let recorded = Vec::from_iter(recorded.lines());
        let lines = |at: usize| (recorded.get(at).copied(), ours.get(at).map(String::as_str));
        if let Some(at) = (0..=ours.len()).find(|&at| lines(at).0 != lines(at).1) {
            let (before, (was, is)) = (ours[at.saturating_sub(8)..at].join("\n"), lines(at));
            let (was, is) = (was.unwrap_or("nothing more"), is.unwrap_or("nothing more"));
            panic!(
                "clients/recordings/{name}.txt:{}: the first difference, after\n{before}\n\
                 recorded: {was}\n    Rust: {is}\nIf that is meant, run `cargo xtask recordings`.",
                at + 1
            );
        }
    }
}

fn refusal(code: Code) -> Option<api::Error> {
    Some(api::Error::new(code, ""))
}

/// Home pauses for long enough to be hung up on, and comes back.
fn pause() -> World {
    let mut world = World::new(&[0, 60, 120], COMMIT_MS);
    world.run(400, 40);
    world.replicas[0].paused = true;
    world.run(600, 40);
    world.run(4_000, 1_000);
    world.replicas[0].paused = false;
    world.run(500, 50);
    world
}

/// Home may not forward appends. The neighbour takes them, pauses and returns, and at last home may forward.
fn read_only_follower() -> World {
    let mut world = World::new(&[0, 60, 120], COMMIT_MS);
    world.replicas[0].refusal = not_forwarded();
    world.run(600, 100);
    world.replicas[1].paused = true;
    world.run(600, 100);
    world.replicas[1].paused = false;
    world.run(4_500, 500);
    world.replicas[0].refusal = None;
    world.run(6_000, 1_000);
    world
}

/// Two backlogs, whose calls have grown too old, and then fail their conditions.
fn refused_backlog() -> World {
    let mut world = World::new(&[40], COMMIT_MS);
    for code in [Code::IdTooOld, Code::ConditionFailed] {
        world.replicas[0].refusal = busy(10);
        world.run(100, 10);
        world.run(300, 0);
        world.replicas[0].refusal = refusal(code);
        world.run(1_000, 0);
    }
    world
}

/// A young client has more to hedge than it has saved, and borrows.
fn replicas_stop_together() -> World {
    let mut world = World::new(&[0, 100, 110, 120, 200], COMMIT_MS);
    world.run(300, 10);
    world.replicas[..4].iter_mut().for_each(|replica| replica.paused = true);
    world.run(200, 4);
    world.run(1_000, 0);
    world
}

/// Home fails, the neighbour raises a false alarm, and then a new first proposer makes a farther replica the best.
pub(super) fn false_alarm_while_away() -> World {
    let mut world = World::new(&[0, 60, 100], COMMIT_MS);
    world.run(300, 50);
    world.replicas[0].paused = true;
    world.run(300, 50);
    world.replicas[1].stranded = true;
    world.run(100, 50);
    world.replicas[1].stranded = false;
    world.run(1_000, 50);
    assert_eq!(world.router.favourite(), 1);
    world.replicas[2].commit_ms = 20;
    world.run(300, 50);
    world
}

fn spike_and_jitter() -> World {
    let mut world = World::new(&[20, 60, 200], COMMIT_MS);
    for stutter_ms in [60, 90, 130, 200, 230, 260, 400] {
        world.run(200, 100);
        world.replicas[0].paused = true;
        world.run(stutter_ms, 100);
        world.replicas[0].paused = false;
    }
    world.replicas[0].one_way_ms = 700;
    world.run(3_000, 500);
    world.replicas[0].one_way_ms = 10;
    world.run(1_000, 200);
    world
}

/// Home answers, but its position stands still.
fn behind() -> World {
    let mut world = World::new(&[0, 60], 40);
    world.replicas[0].stuck_at = Some(0);
    world.run(5_500, 70);
    world
}

fn overload() -> World {
    let mut world = World::new(&[10, 60], COMMIT_MS);
    (world.replicas[0].room, world.replicas[0].overloaded) = (Some(4), true);
    world.run(600, 10);
    world.run(1_500, 0);
    world.replicas[0].paused = true;
    world.run(500, 100);
    world
}

/// Fresh calls take all the room that an overloaded replica has, so refused ones get an answer only if they are promoted.
pub(super) fn promoted() -> World {
    let mut world = World::new(&[0], COMMIT_MS);
    (world.replicas[0].overloaded, world.replicas[0].claimed_ms) = (true, Some(1_500));
    (world.patience_ms, world.replicas[0].refusal) = (Some(12_000), busy(250));
    world.run(4_000, 200);
    (world.replicas[0].refusal, world.replicas[0].refuses_backlog) = (None, true);
    world.run(8_000, 200);
    world.run(500, 0);
    world
}

/// No majority for longer than the calls' patience. Then the replica has room for a third more than the new calls.
pub(super) fn long_outage() -> World {
    let mut world = World::new(&[0], COMMIT_MS);
    (world.patience_ms, world.replicas[0].refusal, world.replicas[0].stranded) =
        (Some(12_000), busy(250), true);
    world.run(13_000, 100);
    (world.replicas[0].refusal, world.replicas[0].stranded, world.replicas[0].commit_ms) = (None, false, 550);
    (world.replicas[0].room, world.replicas[0].backlog_room) = (Some(9), Some(2));
    world.run(10_000, 100);
    world.run(1_000, 0);
    world
}

/// Home refuses a call for longer than the grace, and then takes a while over it. Of the others, only one is sound.
pub(super) fn retried_at_full_site() -> World {
    let mut world = World::new(&[0, 60, 80], COMMIT_MS);
    (world.replicas[0].overloaded, world.replicas[2].stranded) = (true, true);
    (world.replicas[0].commit_ms, world.replicas[0].claimed_ms) = (1_500, Some(COMMIT_MS));
    world.replicas[0].refusal = busy(250);
    world.run(5_000, 5_000);
    world.replicas[0].refusal = None;
    world.run(3_000, 0);
    world
}

/// Calls wait in the backlog until their time runs out or their IDs grow too old. Some are in doubt.
fn shed() -> World {
    let mut world = World::new(&[0, 60], COMMIT_MS);
    (world.replicas[0].paused, world.replicas[1].refusal) = (true, busy(200));
    for patience_ms in [6_000, 1_000, 8_000] {
        world.patience_ms = Some(patience_ms);
        world.run(300, 50);
    }
    world.run(6_500, 0);
    world.run(400, 100);
    world.replicas[1].refusal = refusal(Code::IdTooOld);
    world.run(3_000, 0);
    world
}

/// Every replica heartbeats, and none answers, until the budget for hedges is spent.
fn lost_calls() -> World {
    let mut world = World::new(&[0, 60, 120], 20);
    world.patience_ms = Some(3_000);
    world.replicas.iter_mut().for_each(|replica| replica.loses_calls = true);
    world.run(200, 5);
    world.run(3_100, 0);
    world
}

fn ordered() -> World {
    let mut world = World::new(&[20, 60], COMMIT_MS);
    world.ordered = true;
    let troubles: [fn(&mut World, bool); 4] = [
        |world, on| world.replicas[0].paused = on,
        |world, on| world.replicas[0].refusal = busy(50).filter(|_| on),
        |world, _| world.disconnect(0, 100),
        |world, on| world.replicas[0].refusal = refusal(Code::Invalid).filter(|_| on),
    ];
    // The last call of a stream does not join the backlog either.
    world.run(400, 200);
    world.replicas[0].refusal = busy(50);
    world.run(200, 200);
    world.replicas[0].refusal = None;
    world.run(400, 0);
    for trouble in troubles {
        trouble(&mut world, true);
        world.run(120, 40);
        trouble(&mut world, false);
        world.run(600, 60);
    }
    world
}

/// They fill messages, are given time to travel, and weigh more in the budget.
fn large_calls() -> World {
    let mut world = World::new(&[20, 60, 100], COMMIT_MS);
    for (replica, value_bytes) in [20_000, 1_000_000].into_iter().enumerate() {
        world.value_bytes = value_bytes;
        world.run(100, 10);
        world.replicas[replica].paused = true;
        world.run(100, 20);
        world.run(800, 0);
    }
    world
}

/// Large calls spend the savings and the credit, so later ones wait until their replica counts as gone.
fn spent_budget() -> World {
    let mut world = World::new(&[0, 20, 40], 60);
    for (calm_ms, value_bytes) in [(6_000, 500_000), (0, 3_000_000), (11_000, 150_000)] {
        world.run(calm_ms, 0);
        world.value_bytes = value_bytes;
        for _ in 0..4 {
            let favourite = world.router.favourite();
            world.replicas[favourite].paused = true;
            world.run(800, 200);
            world.replicas[favourite].paused = false;
        }
        world.value_bytes = 0;
    }
    world
}

/// Two of five replicas claim to be quick, and then slow, and answer late. Large calls spend the budget.
fn lured() -> World {
    let mut world = World::new(&[10, 40, 80, 120, 160], 60);
    world.value_bytes = 3_000_000;
    for (claimed_ms, commit_ms) in [(1, 1_500), (600_000, 1_200)] {
        for replica in &mut world.replicas[..2] {
            (replica.claimed_ms, replica.commit_ms) = (Some(claimed_ms), commit_ms);
            replica.overloaded = claimed_ms > 1;
        }
        world.run(900, 150);
        world.run(2_600, 0);
    }
    world
}

/// The nearest replica refuses every call while the others have room. Then they refuse too, in another way.
fn busy_minority() -> World {
    let mut world = World::new(&[10, 40, 80], 60);
    (world.replicas[0].refusal, world.replicas[0].claimed_ms) = (busy(60_000), Some(200));
    world.patience_ms = Some(5_000);
    world.run(1_500, 150);
    world.run(1_000, 0);
    world.replicas[0].refusal = busy(100);
    world.replicas[1..].iter_mut().for_each(|replica| replica.refusal = refusal(Code::Unavailable));
    world.run(300, 150);
    world.run(5_000, 0);
    world
}

/// Both replicas are overloaded, so a call that home has lost is left there for a long time.
fn no_sound_majority() -> World {
    let mut world = World::new(&[0, 60], COMMIT_MS);
    world.replicas.iter_mut().for_each(|replica| replica.overloaded = true);
    world.replicas[0].loses_calls = true;
    world.run(4_600, 4_600);
    world
}

/// Home refuses a call for seconds before the others get it. Then it takes one and loses it, and is no longer full.
fn full_site() -> World {
    let mut world = World::new(&[0, 40, 80], 60);
    world.replicas[0].refusal = busy(300);
    world.run(5_500, 5_500);
    world.replicas[0].refusal = busy(100);
    world.run(700, 700);
    (world.replicas[0].refusal, world.replicas[0].loses_calls) = (None, true);
    world.run(1_500, 0);
    world
}

/// Only a subscriber's doubts wake the router, and once the client's own process stalls.
fn idle() -> World {
    let mut world = World::new(&[0, 60], COMMIT_MS);
    world.run(100_000, 0);
    world.doubt();
    world.run(50, 50);
    world.now += 300;
    world.tick();
    world.run(4_000, 0);
    world.replicas[0].paused = true;
    for _ in 0..3 {
        world.doubt();
        world.run(100, 0);
    }
    world
}

/// Few calls, so that connections are given up, replaced and taken up again.
fn resting() -> World {
    let mut world = World::new(&[0, 200, 60, 120, 80], COMMIT_MS);
    world.run(12_000, 4_000);
    world.disconnect(0, 12_000);
    world.run(20_000, 0);
    world.disconnect(2, 3_000);
    world.run(12_000, 6_000);
    world.replicas[0].loses_calls = true;
    world.run(3_000, 3_000);
    world.replicas[0].loses_calls = false;
    world.run(25_000, 0);
    world.replicas[0].refusal = Some(api::Error::new(Code::Unavailable, ""));
    world.run(12_000, 12_000);
    world.replicas[0].refusal = None;
    world.run(700, 50);
    world
}

/// One random trouble after another, for the combinations that nobody thought of.
fn drawn(seed: u64) -> World {
    let mut draws = Draws(seed);
    let mut draw = |limit| draws.below(limit);
    let mut world = World::new(&[draw(40), draw(100), draw(300)], draw(200));
    for _ in 0..40 {
        let index = if draw(2) == 0 { world.router.favourite() } else { draw(3) as usize };
        let (replica, is_on) = (&mut world.replicas[index], draw(2) == 0);
        let codes = [Code::Unavailable, Code::OutcomeUnknown, Code::IdTooOld, Code::Denied];
        match draw(14) {
            0 => replica.paused = is_on,
            1 => replica.stranded = is_on,
            2 => replica.overloaded = is_on,
            3 => replica.refusal = busy(draw(300) as u32),
            4 => replica.refusal = refusal(codes[draw(4) as usize]),
            5 => replica.one_way_ms = draw(200),
            6 => replica.commit_ms = draw(600),
            7 => replica.garbles = is_on,
            8 => world.disconnect(index, draw(500)),
            9 => world.ordered = is_on,
            10 => world.patience_ms = Some(200 + draw(3_000)),
            11 => world.doubt(),
            _ => (replica.paused, replica.stranded, replica.refusal) = (false, false, None),
        }
        world.run(draw(200), 20 + draw(100));
    }
    world
}
