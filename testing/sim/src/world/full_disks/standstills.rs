//! While a store applies nothing.

use super::*;

#[test]
fn a_needed_voter_that_is_catching_up_reports_a_standstill_only_if_there_is_one() {
    let settings = Settings { history_bytes: 0, catch_up_bytes_min: 0, ..Settings::default() };
    let mut world = World::scripted(Plan { settings, ..plan(&[64; 3]) });
    world.kill(3);
    world.expire_until(world.env.now + 3 * SECOND);
    world.kill(2);
    world.link(&[1, 3]);
    world.processes().last().unwrap().store_stalled_until = Duration::MAX / 2;
    let stall_after_writes = |world: &mut World| {
        world.expire_until(world.env.now + 5 * SECOND);
        let status = world.process(MemberId(3)).unwrap().replica.status();
        assert_eq!(status.obstacle(), Some("catching up"));
        status.commit_stall()
    };
    assert!(stall_after_writes(&mut world) < SECOND);
    assert!(world.commits(1, put("key", 0, 0), SECOND));
    world.processes().next().unwrap().wal_stalled_until = Duration::MAX / 2;
    assert!(stall_after_writes(&mut world) > 4 * SECOND);
}

/// Each lane is full of long keys when all restart. A new process is then offered a batch that takes most of the space.
#[test]
fn what_was_admitted_before_a_restart_is_not_granted_again() {
    for count in [220, 240, 260] {
        let mut world = World::scripted(plan(&[1; 3]));
        world.link(&[1]);
        for (id, name) in [(1, "a"), (2, "b"), (3, "c")] {
            for numbers in [0..10, 10..32] {
                let writes = numbers.flat_map(|number| put(name, number, 0).writes).collect();
                world.offer(id, Batch { writes, ..Batch::default() });
            }
        }
        world.run_for(SECOND);
        (1..=3).for_each(|id| world.kill(id));
        world.link(&[1, 2, 3]);
        let until = world.env.now + 5 * SECOND;
        world.processes().for_each(|process| process.store_stalled_until = until);
        world.commits(1, deletes("absent", 0..count), 5 * SECOND);
        assert!(world.deletes_all(2, "a", 3), "no store can pay for the slot with {count} deletes");
    }
}
