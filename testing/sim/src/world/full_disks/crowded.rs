//! Deletes beside other programs' files.

use quorumline_budget::Purpose;

use super::*;

fn leave_for_deletes(world: &mut World, bytes: u64) {
    for host in world.hosts.values() {
        let budget = host.process.as_ref().unwrap().store.budget();
        while budget.balance().free_space.spare(Purpose::Free) > bytes + 1024 {
            host.set_foreign_bytes(host.volume().unwrap().foreign_bytes() + 512);
        }
        assert!(budget.balance().free_space.spare(Purpose::Free) >= bytes);
    }
    world.run_for(10 * SECOND);
}

#[test]
fn crowded_disks_with_room_for_two_deletes_take_one() {
    let (mut world, key) = (World::scripted(plan(&[1; 3])), Bytes::from(vec![b'k'; 4000]));
    let batch = |write| Batch { writes: vec![write], ..Batch::default() };
    assert!(world.commits(1, batch(Write::put(Some(key.clone()), "value".into())), PATIENCE));
    world.run_for(10 * SECOND);
    let delete = batch(Write::delete(key));
    let request = world.request_for(delete.clone());
    let price = quorumline_store::cost_of(&request.service, &request.operation);
    leave_for_deletes(&mut world, 2 * price);
    let goes_on = world.commits(1, delete.clone(), 2 * PATIENCE);
    world.hosts.values().for_each(|host| host.set_foreign_bytes(0));
    assert!(world.commits(1, delete, PATIENCE));
    assert!(goes_on, "a delete that fits waits");
}

#[test]
fn deletes_that_fit_only_one_at_a_time_take_turns_and_fill_no_disk() {
    let mut world = World::scripted(plan(&[1; 3]));
    let batch = |write| Batch { writes: vec![write], ..Batch::default() };
    let keys = [1, 2, 3].map(|id| Bytes::from(vec![b'0' + id; 4000]));
    for key in keys.clone() {
        assert!(world.commits(1, batch(Write::put(Some(key.clone()), key.slice(..5))), PATIENCE));
    }
    world.run_for(10 * SECOND);
    let requests = keys.map(|key| world.request_for(batch(Write::delete(key))));
    let price = quorumline_store::cost_of(&requests[0].service, &requests[0].operation);
    leave_for_deletes(&mut world, price * 3 / 2);
    (1..).zip(requests).for_each(|(id, request)| world.take(id, Command::Request(request)));
    world.run_for(PATIENCE);
    assert!(world.reference.ledger.keys.len() < 3, "none of them goes through");
    assert!(world.processes().all(|process| !process.replica.status().space.is_out_of_space));
    assert!((1..=3).all(|id| world.commits(id, batch(Write::delete("short".into())), PATIENCE)));
}

#[test]
fn a_batch_of_deletes_that_fits_the_disks_is_not_refused() {
    let mut world = World::scripted(plan(&[1; 3]));
    let request = world.request_for(deletes("absent", 0..20));
    let price = quorumline_store::cost_of(&request.service, &request.operation);
    leave_for_deletes(&mut world, price * 3 / 2);
    assert!(world.commits(1, deletes("absent", 0..20), PATIENCE));
}

#[test]
fn no_batch_is_granted_space_that_only_a_dead_disk_has() {
    let mut world = World::scripted(plan(&[1; 3]));
    world.hosts[&MemberId(1)].set_foreign_bytes(DISK_BYTES * 7 / 8);
    world.run_for(3 * SECOND);
    world.offer(2, deletes("absent", 0..200));
    // Replica 3 lives to consent to the claim, but not to vote.
    world.processes().last().unwrap().wal_stalled_until = Duration::MAX / 2;
    world.run_for(SECOND);
    world.kill(3);
    assert!(world.deletes_all(2, "absent", 10), "a batch that fits no majority stops all deletes");
}

/// Each of these batches exceeds its lane's share, and the lowest member's claims go first.
#[test]
fn a_flood_of_large_batches_of_deletes_is_answered_and_starves_no_other_replica() {
    let mut world = World::scripted(Plan { round_trip: SECOND / 10, ..plan(&[1; 5]) });
    (0..1000).for_each(|_| world.offer(1, deletes("absent", 0..60)));
    assert!(world.commits(5, deletes("other", 0..60), PATIENCE), "one replica's batches starve another's");
    world.run_for(PATIENCE);
    assert!(world.is_settled(MemberId(1)), "batches are told to retry without end");
}

/// Replica 3 returns with no space for the new keys beside the old. Another program goes on taking whatever it frees.
/// Returns for how long it has refused stale reads.
fn gap_in_stale_reads_beside_a_greedy_program() -> Duration {
    let settings = Settings { history_bytes: 0, catch_up_bytes_min: 0, ..Settings::default() };
    let (mut world, id) = (World::scripted(Plan { settings, ..plan(&[1; 3]) }), MemberId(3));
    // The server refuses every read while the state is under repair.
    let answers =
        |world: &World| world.process(id).is_some_and(|it| it.replica.status().repair != Repair::State);
    let old = world.fill(1, "old");
    world.kill(3);
    assert!(world.deletes_all(1, "old", old));
    world.run_for(10 * SECOND);
    assert!((0..28).all(|number| world.commits(1, put("new", number, 4000), PATIENCE)));
    world.run_for(10 * SECOND);
    let crowd = |world: &mut World, time| {
        let (until, mut gap) = (world.env.now + time, Duration::ZERO);
        while world.env.now < until {
            let volume = world.hosts[&id].volume().unwrap();
            let leaves = (DISK_BYTES / 8).min(volume.free_bytes());
            volume.set_foreign_bytes(volume.foreign_bytes() + volume.free_bytes() - leaves);
            world.run_for(SECOND / 100);
            gap += SECOND / 100 * u32::from(!answers(world));
        }
        gap
    };
    world.link(&[1, 2, 3]);
    crowd(&mut world, SECOND / 2);
    assert!(answers(&world), "it begins with a store that can be read");
    let gap = crowd(&mut world, PATIENCE);
    let has_answered = answers(&world);
    assert_eq!(world.env.tally.get("discards its store"), Some(&1));
    assert!(world.commits(1, put("after", 0, 0), SECOND));
    world.hosts[&id].set_foreign_bytes(0);
    world.run_for(PATIENCE);
    assert!(answers(&world), "it does not return once there is room");
    assert!(has_answered, "it answers no stale read");
    gap
}

#[test]
fn a_crowded_replica_that_the_majority_does_not_need_goes_on_answering_stale_reads() {
    assert!(gap_in_stale_reads_beside_a_greedy_program() < 5 * SECOND);
}

#[test]
fn a_replica_whose_disk_holds_either_state_but_not_both_refuses_stale_reads_during_its_catch_up() {
    assert!(!gap_in_stale_reads_beside_a_greedy_program().is_zero());
}

#[test]
fn a_majority_goes_on_although_the_older_of_two_stores_retains_most() {
    let mut world = two_old_stores_that_the_wals_wait_for(DISK_BYTES / 2, true);
    [1, 2, 5].iter().for_each(|id| world.hosts[&MemberId(*id)].set_foreign_bytes(DISK_BYTES * 2 / 5));
    assert!(world.deletes_all(1, "new", 28), "both old stores are kept");
}

#[test]
#[should_panic(expected = "known issue: admitted appends fit no majority")]
fn appends_that_were_admitted_beside_a_crowded_disk_stop_no_delete() {
    let mut world = World::scripted(plan(&[64; 3]));
    world.hosts[&MemberId(1)].set_foreign_bytes(64 * DISK_BYTES - DISK_BYTES / 4);
    world.run_for(3 * SECOND);
    assert!(deletes_after_the_death_of_a_large_disk(world), "known issue: admitted appends fit no majority");
}

#[test]
#[should_panic(expected = "known issue: deletes wait for a larger quota")]
fn keys_that_have_used_up_a_users_quota_can_be_deleted() {
    let mut world = World::scripted(plan(&[16; 3]));
    let set_quota = |world: &World, bytes| {
        for host in world.hosts.values() {
            host.volume().unwrap().quota_bytes.store(bytes, std::sync::atomic::Ordering::Relaxed);
        }
    };
    set_quota(&world, 2 * DISK_BYTES);
    let count = world.fill(1, "key");
    let goes_on = world.deletes_all(1, "key", count);
    set_quota(&world, u64::MAX);
    assert!(count > 0 && world.deletes_all(1, "key", count), "a larger quota does not help");
    assert!(goes_on, "known issue: deletes wait for a larger quota");
}
