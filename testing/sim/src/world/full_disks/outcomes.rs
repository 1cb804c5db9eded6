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

#[test]
fn keys_can_be_deleted_after_deletes_of_absent_keys_have_filled_the_table() {
    let mut world = remembering(FULL_TABLE);
    let count = world.fill(1, "key");
    assert!(world.deletes_all(1, "absent", FULL_TABLE * 9 / 10), "deletes stop beside a table that fits");
    assert!(world.deletes_all(1, "absent", FULL_TABLE) && world.deletes_all(1, "key", count));
}

/// How many deletes of absent keys a low disk takes, and whether its keys can then be deleted. The barriers shift the moment
/// at which the WAL is longest, and so whether the disk takes 50 or 54 keys.
fn flood_after(barriers: usize) -> (usize, bool) {
    let mut world = remembering(2 * FULL_TABLE);
    for _ in 0..barriers {
        world.take(1, Command::Barrier);
        world.run_for(SECOND / 10);
    }
    let (count, all) = (world.fill(1, "key"), FULL_TABLE * 9 / 10 + 2 * FULL_TABLE);
    let taken = (0..all).take_while(|it| world.commits(1, deletes("absent", *it..it + 1), PATIENCE)).count();
    (taken, taken == all && world.deletes_all(1, "key", count))
}

#[test]
#[should_panic(expected = "known issue: the request IDs use up the reserve")]
fn keys_can_be_deleted_after_the_table_has_grown_to_a_fifth_of_a_low_disk() {
    let mut floods = Vec::from_iter((0..10).map(|phase| flood_after(7 * phase)));
    floods.sort();
    let [least, second, median] = [0, 1, 5].map(|rank| floods[rank].0);
    assert!(
        least >= 3900 && second >= FULL_TABLE * 9 / 10 && median >= 4300,
        "deletes stop beside a table that fits: {floods:?}"
    );
    assert!(
        floods.iter().all(|(_, has_recovered)| *has_recovered),
        "known issue: the request IDs use up the reserve"
    );
}

#[test]
#[should_panic(expected = "known issue: deletes stop beside a table that fits")]
fn deletes_go_on_beside_a_table_that_fits_whenever_the_disk_has_turned_low() {
    for phase in 0..10 {
        let (taken, _) = flood_after(7 * phase);
        assert!(taken >= 3900, "only {taken} deletes");
        assert!(taken >= FULL_TABLE * 9 / 10, "known issue: deletes stop beside a table that fits: {taken}");
    }
}
