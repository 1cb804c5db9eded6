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
