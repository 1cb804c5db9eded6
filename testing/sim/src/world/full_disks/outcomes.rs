//! No delete frees the table of request IDs, and each one adds to it.

use super::*;

/// So many outcomes take a tenth of these disks, as a full table of plain ones does of 256 MB. Large ones take twice that.
const FULL_TABLE: usize = 4500;

fn remembering(outcomes: usize) -> World {
    let mut plan = plan(&[1]);
    plan.store.machine.outcomes_max = outcomes;
    World::scripted(plan)
}

#[test]
fn a_disk_without_keys_has_room_beside_a_full_table() {
    for outcomes in [FULL_TABLE, 2 * FULL_TABLE] {
        let mut world = remembering(outcomes);
        assert!(world.deletes_all(1, "absent", outcomes * 3 / 2));
        for name in ["first", "second"] {
            world.run_for(10 * SECOND);
            let count = world.fill(1, name);
            assert!(
                count as u64 > DISK_BYTES / 8 / 4000,
                "a disk without keys stays low beside {outcomes} outcomes"
            );
            assert!(world.deletes_all(1, name, count));
        }
    }
}

fn can_delete_the_keys_after_a_flood(outcomes: usize) -> bool {
    let mut world = remembering(outcomes);
    let count = world.fill(1, "key");
    assert!(world.deletes_all(1, "absent", FULL_TABLE * 9 / 10), "deletes stop beside a table that fits");
    world.deletes_all(1, "absent", outcomes) && world.deletes_all(1, "key", count)
}

#[test]
fn keys_can_be_deleted_after_deletes_of_absent_keys_have_filled_the_table() {
    assert!(can_delete_the_keys_after_a_flood(FULL_TABLE));
}

#[test]
#[should_panic(expected = "known issue: the request IDs use up the reserve")]
fn keys_can_be_deleted_after_the_table_has_grown_to_a_fifth_of_a_low_disk() {
    assert!(
        can_delete_the_keys_after_a_flood(2 * FULL_TABLE),
        "known issue: the request IDs use up the reserve"
    );
}
