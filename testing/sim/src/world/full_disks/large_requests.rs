//! The log is trimmed by whole requests, so a large one keeps it far beyond its retention.

use super::*;

/// A lone replica without keys. Its log is one request of over six units, and then almost a retention of small ones.
fn with_a_large_oldest_request(plan: Plan) -> World {
    let mut world = World::scripted(plan);
    assert!(world.commits(1, deletes("absent", 0..300), PATIENCE) && world.deletes_all(1, "absent", 310));
    world.run_for(SECOND);
    let status = world.process(MemberId(1)).unwrap().store.status();
    assert!(status.log_bytes > status.retained_bytes + DISK_BYTES / 6);
    world
}

/// Whether a value is refused while other programs take so much. The disk must have room once they have given it back.
fn refuses_and_recovers(foreign_bytes: u64) -> bool {
    let mut world = with_a_large_oldest_request(plan(&[1]));
    world.hosts[&MemberId(1)].set_foreign_bytes(foreign_bytes);
    world.run_for(10 * SECOND);
    let is_refused = !world.commits(1, put("refused", 0, 100), SECOND);
    world.hosts[&MemberId(1)].set_foreign_bytes(0);
    assert!(world.commits(1, put("after", 0, 100), 10 * SECOND), "a disk without keys stays low");
    assert!(world.fill(1, "more") as u64 > DISK_BYTES / 4 / 4000);
    is_refused
}

#[test]
fn a_low_disk_recovers_although_its_oldest_request_is_large() {
    assert!(refuses_and_recovers(DISK_BYTES / 2));
}

#[test]
fn a_disk_whose_oldest_request_is_large_takes_values_below_its_reserve() {
    assert!(!refuses_and_recovers(DISK_BYTES / 4));
}

/// Failed appends add nothing to the log. Their outcomes take space that no delete frees either.
#[test]
fn a_disk_without_keys_has_room_beside_a_large_oldest_request_and_many_outcomes() {
    let mut plan = plan(&[1]);
    plan.store.machine.outcomes_max = 2000;
    let mut world = with_a_large_oldest_request(plan);
    let conditions = vec![Condition { key: "absent".into(), position: 1 }];
    let doomed = Batch { conditions, ..deletes("absent", 0..1) };
    assert!((0..2000).all(|_| world.commits(1, doomed.clone(), PATIENCE)));
    let has_room = world.commits(1, put("before", 0, 100), PATIENCE);
    assert!(world.deletes_all(1, "absent", 40) && world.commits(1, put("after", 0, 100), PATIENCE));
    assert!(has_room, "a large request and the outcomes keep a disk without keys low");
}

/// The batch is priced at more than the small disk, and writes nothing. The replica takes many turns, as when it refuses
/// calls, so its catch-up begins between two ticks of the consensus.
#[test]
fn a_needed_store_that_cannot_pay_for_a_slot_gets_past_it_by_a_catch_up() {
    let mut world = World::scripted(Plan { wake_time: SECOND / 10_000, ..plan(&[1, 16, 16]) });
    assert!(world.commits(2, put("first", 0, 0), SECOND));
    world.kill(3);
    let conditions = vec![Condition { key: "absent".into(), position: 1 }];
    assert!(world.commits(2, Batch { conditions, ..deletes("absent", 0..370) }, SECOND));
    let (slot, until) = (world.reference.slot(), world.env.now + 10 * SECOND);
    while world.env.now < until {
        world.hosts.get_mut(&MemberId(1)).unwrap().process.as_mut().unwrap().wake(&mut world.env);
        world.run_for(SECOND / 5000);
    }
    assert!(
        world.process(MemberId(1)).unwrap().store.head().slot >= slot,
        "the catch-up is given up at once"
    );
    assert!(world.deletes_all(2, "first", 100));
}
