//! Scripts that lead small disks straight into waits that a drawn run meets once in a thousand seeds.

mod crowded;
mod large_requests;
mod outcomes;
mod standstills;

use std::time::Duration;

use bytes::Bytes;
use quorumline_replica::Repair;
use quorumline_replica::consensus::{MemberId, Settings};
use quorumline_state::{Batch, ClientId, Command, Condition, Operation, Request, RequestId, Write};

use super::World;
use crate::clients::submit;
use crate::env::Detail;
use crate::host::Stop;
use crate::plan::{Plan, Shape};
use crate::process::Process;

const DISK_BYTES: u64 = 512 << 10;
const SECOND: Duration = Duration::from_secs(1);
/// Five times the longest of a replica's waits for space.
const PATIENCE: Duration = Duration::from_secs(30);

fn key(name: &str, number: usize) -> Bytes {
    format!("{name}/{number:0>300}").into()
}

fn put(name: &str, number: usize, value_bytes: usize) -> Batch {
    let value = format!("{name}/{number:0>value_bytes$}");
    Batch { writes: vec![Write::put(Some(key(name, number)), value.into())], ..Batch::default() }
}

fn deletes(name: &str, numbers: std::ops::Range<usize>) -> Batch {
    Batch { writes: numbers.map(|number| Write::delete(key(name, number))).collect(), ..Batch::default() }
}

/// A calm cluster with no load. Each disk is this many times [`DISK_BYTES`].
fn plan(sizes: &[u64]) -> Plan {
    let ms = Duration::from_millis;
    Plan {
        seed: 0,
        replicas: sizes.len() as u32,
        disks: sizes.iter().map(|size| size * DISK_BYTES).collect(),
        settings: Settings::default(),
        round_trip: ms(10),
        jitter: ms(0),
        loss: 0.0,
        duplication: 0.0,
        sync_time: ms(1),
        wake_time: ms(1),
        checkpoint_interval: ms(50),
        request_gap: SECOND,
        faults: Vec::new(),
        ..Plan::from_seed(8_000)
    }
}

impl World {
    fn scripted(plan: Plan) -> Self {
        let mut world = Self::new(plan, Detail::Nothing);
        (world.chaotic, world.loaded) = (false, false);
        world.run_for(3 * SECOND);
        world
    }

    fn processes(&mut self) -> impl Iterator<Item = &mut Process> {
        self.hosts.values_mut().filter_map(|host| host.process.as_mut())
    }

    fn take(&mut self, id: u32, command: Command) {
        if let Some(process) = self.hosts.get_mut(&MemberId(id)).and_then(|host| host.process.as_mut()) {
            submit(&mut self.env, &mut self.reference, process, command);
        }
    }

    /// All requests are one client's, so none becomes too old.
    fn request_for(&mut self, batch: Batch) -> Request {
        let fresh = self.tenants.put(&self.reference, 0);
        let id = RequestId { client: ClientId { issued_at: 0, nonce: 0 }, sequence: fresh.id.client.nonce };
        Request { id, operation: Operation::Append(batch), ..fresh }
    }

    fn offer(&mut self, id: u32, batch: Batch) {
        let request = self.request_for(batch);
        self.take(id, Command::Request(request));
    }

    /// Whether replica `id` gets this batch into the log in time. It is offered again each second.
    fn commits(&mut self, id: u32, batch: Batch, within: Duration) -> bool {
        let (deadline, request) = (self.env.now + within, self.request_for(batch));
        let key = request.encode().0;
        while self.env.now < deadline {
            self.take(id, Command::Request(request.clone()));
            for _ in 0..100 {
                self.run_for(SECOND / 100);
                if self.reference.outcome(&key).is_some() {
                    return true;
                }
            }
        }
        false
    }

    /// Linearizable reads need no credit, and each takes some votes in every WAL.
    fn read_until(&mut self, until: Duration) {
        self.repeat_until(until, Command::Barrier);
    }

    /// The same holds for expiries. Unlike reads, they do not wait for a store that has stalled.
    fn expire_until(&mut self, until: Duration) {
        self.repeat_until(until, Command::Expire { token: 0, renewals: 0 });
    }

    fn repeat_until(&mut self, until: Duration, command: Command) {
        while self.env.now < until {
            (1..=self.env.plan.replicas).for_each(|id| self.take(id, command.clone()));
            self.run_for(SECOND / 50);
        }
    }

    /// Puts values until the disks refuse them, and returns how many they took.
    fn fill(&mut self, id: u32, name: &str) -> usize {
        (0..).take_while(|number| self.commits(id, put(name, *number, 4000), 3 * SECOND)).count()
    }

    fn deletes_all(&mut self, id: u32, name: &str, count: usize) -> bool {
        (0..count).all(|number| self.commits(id, deletes(name, number..number + 1), PATIENCE))
    }

    /// The process gets no further with any work on its disks.
    fn kill(&mut self, id: u32) {
        let host = self.hosts.get_mut(&MemberId(id)).unwrap();
        self.witness.handle_stop(&self.env, host.process.as_ref().unwrap());
        let disks = host.disks.copy();
        host.stop(&mut self.env, Stop::Kill);
        host.disks = disks;
    }

    fn wipe_store(&mut self, id: u32) {
        let id = MemberId(id);
        self.hosts.get_mut(&id).unwrap().disks.store = Default::default();
        self.lose_store(id);
        self.promise.handle_loss(&self.reference, id, None);
    }

    fn wipe_host(&mut self, id: u32) {
        self.wipe_store(id);
        let id = MemberId(id);
        self.hosts.get_mut(&id).unwrap().disks.wal = Default::default();
        self.witness.forgetful.extend(self.reference.members().get(id).unwrap().disk);
        self.witness.handle_tampered_wal(id);
    }

    /// Starts these replicas, and leaves only the links among them.
    fn link(&mut self, ids: &[u32]) {
        self.heal(&Vec::from_iter(ids.iter().copied().map(MemberId)), Shape::Mesh);
        self.run_for(Duration::from_micros(1));
    }
}

#[test]
fn seven_equal_disks_go_on_after_all_stores_have_stalled() {
    let mut world = World::scripted(plan(&[1; 7]));
    let until = world.env.now + 10 * SECOND;
    world.processes().for_each(|process| process.store_stalled_until = until);
    (1..=7).for_each(|id| world.offer(id, deletes("absent", 0..20)));
    world.expire_until(until);
    let goes_on = world.commits(1, deletes("absent", 0..1), PATIENCE);
    assert!(goes_on, "every WAL is full of slots that no store can apply");
}

#[test]
fn full_wals_are_applied_after_a_crash_of_all() {
    let mut world = World::scripted(plan(&[1; 3]));
    world.processes().for_each(|process| process.store_stalled_until = Duration::MAX / 2);
    (1..=3).for_each(|id| world.offer(id, deletes("absent", 0..20)));
    world.expire_until(world.env.now + 15 * SECOND);
    assert!(world.processes().any(|process| process.replica.status().space.is_out_of_space));
    (1..=3).for_each(|id| world.kill(id));
    world.link(&[1, 2, 3]);
    assert!(world.commits(1, deletes("absent", 0..1), PATIENCE));
}

#[test]
fn reads_beside_stalled_stores_fill_no_wal_and_are_answered_afterwards() {
    let mut world = World::scripted(plan(&[1; 3]));
    let until = world.env.now + 15 * SECOND;
    world.processes().for_each(|process| process.store_stalled_until = until);
    (1..=3).for_each(|id| world.offer(id, deletes("absent", 0..20)));
    world.read_until(until - SECOND / 2);
    assert!(world.processes().all(|process| !process.replica.status().space.is_out_of_space));
    world.run_for(5 * SECOND);
    assert!((1..=3).all(|id| world.is_settled(MemberId(id))));
}

#[test]
fn a_needed_voter_whose_copy_stalls_leaves_room_for_that_copy() {
    let settings = Settings { history_bytes: 0, catch_up_bytes_min: 0, ..Settings::default() };
    let mut world = World::scripted(Plan { settings, ..plan(&[1; 3]) });
    world.kill(3);
    assert!((0..10).all(|number| world.commits(1, put("key", number, 4000), SECOND)));
    world.expire_until(world.env.now + 3 * SECOND);
    world.kill(2);
    world.link(&[1, 3]);
    let until = world.env.now + 30 * SECOND;
    world.processes().last().unwrap().store_stalled_until = until;
    world.expire_until(until);
    assert!(world.processes().last().unwrap().replica.status().space.is_out_of_space);
    assert!(world.deletes_all(1, "key", 10));
}

#[test]
fn what_was_applied_before_a_crash_of_all_can_be_applied_again() {
    // No checkpoint ends before the crash.
    let mut world = World::scripted(Plan { checkpoint_interval: 10_000 * SECOND, ..plan(&[1; 3]) });
    // These take their length in the WAL, and next to nothing in the store.
    let doomed = |count| Batch {
        conditions: vec![Condition { key: "absent".into(), position: 1 }],
        ..deletes("absent", 0..count)
    };
    assert!(world.commits(1, doomed(45), SECOND));
    for count in [20, 5, 1] {
        _ = (0..1000).all(|_| world.commits(1, doomed(count), SECOND));
    }
    (1..=3).for_each(|id| world.kill(id));
    world.env.plan.checkpoint_interval = plan(&[1]).checkpoint_interval;
    world.link(&[1, 2, 3]);
    let goes_on = world.commits(1, deletes("absent", 0..1), PATIENCE);
    assert!(goes_on, "the replay does not fit");
}

#[test]
fn a_replica_without_space_for_an_empty_store_starts_once_there_is_some() {
    let mut world = World::scripted(plan(&[1; 3]));
    assert!(world.commits(1, put("key", 0, 0), SECOND));
    world.kill(3);
    world.wipe_store(3);
    world.hosts[&MemberId(3)].set_foreign_bytes(DISK_BYTES);
    world.link(&[1, 2, 3]);
    world.run_for(SECOND);
    assert!(world.process(MemberId(3)).is_none());
    world.hosts[&MemberId(3)].set_foreign_bytes(0);
    assert!(world.commits(3, deletes("key", 0..1), PATIENCE));
}

/// Replica 3 loses its data by `lose`, and then copies replica 2, which is far behind replica 1.
/// Its file system is `larger_by` so much, so that it retains more, and another program has that part.
/// Also returns how many new keys there are.
fn two_old_copies(lose: fn(&mut World, u32), larger_by: u64) -> (World, usize) {
    let settings = Settings { history_bytes: 0, catch_up_bytes_min: 0, ..Settings::default() };
    let disks = vec![DISK_BYTES, DISK_BYTES, DISK_BYTES + larger_by];
    let mut world = World::scripted(Plan { settings, disks, ..plan(&[1; 3]) });
    world.hosts[&MemberId(3)].set_foreign_bytes(larger_by);
    let old = world.fill(1, "old");
    world.kill(2);
    assert!(world.deletes_all(1, "old", old));
    world.run_for(10 * SECOND);
    let new = world.fill(1, "new");
    world.kill(3);
    // Either state then fits on these disks with ease, and the two together are far too much.
    world.hosts[&MemberId(2)].set_foreign_bytes(DISK_BYTES / 6);
    world.hosts[&MemberId(3)].set_foreign_bytes(DISK_BYTES / 6 + larger_by);
    world.link(&[1, 2]);
    world.run_for(3 * SECOND);
    lose(&mut world, 3);
    world.link(&[2, 3]);
    world.run_for(5 * SECOND);
    let position = |id| world.process(MemberId(id)).unwrap().store.head().position;
    assert!(position(3) == position(2) && position(2) < position(1));
    world.link(&[1, 2, 3]);
    world.run_for(PATIENCE);
    (world, new)
}

fn check_an_old_copy_is_given_up(lose: fn(&mut World, u32)) {
    let (mut world, new) = two_old_copies(lose, 0);
    assert!((1..=3).all(|id| world.is_settled(MemberId(id))), "two old stores wait for each other");
    assert!(world.deletes_all(1, "new", new) && world.commits(1, put("after", 0, 4000), PATIENCE));
}

#[test]
fn an_emptied_replica_that_has_copied_an_old_store_gives_that_up() {
    check_an_old_copy_is_given_up(World::wipe_host);
}

#[test]
fn an_emptied_replica_gives_up_an_old_copy_although_it_retains_most() {
    // On the second it has yet to fetch the start of its log.
    for larger_by in [20_000, 60_000] {
        let (mut world, new) = two_old_copies(World::wipe_host, larger_by);
        assert!(world.deletes_all(1, "new", new), "the emptied replica keeps its copy for its log");
        assert!(world.commits(1, put("after", 0, 4000), PATIENCE));
    }
}

#[test]
fn of_two_voters_with_the_same_old_store_one_gives_it_up() {
    check_an_old_copy_is_given_up(World::wipe_store);
}

/// The replicas in `large` have been away while more was written than the others retain, and less than they do.
/// They return to disks that have no space for the new keys beside the old. Each discard is checked as it happens.
fn crowded_with_the_longest_log(plan: Plan, large: &[u32]) -> World {
    let (settings, replicas) =
        (Settings { history_bytes: 0, catch_up_bytes_min: 0, ..Settings::default() }, plan.replicas);
    let mut world = World::scripted(Plan { settings, ..plan });
    assert!((0..100).all(|number| world.commits(1, put("old", 0, 4000 + number), PATIENCE)));
    world.run_for(SECOND);
    large.iter().for_each(|id| world.kill(*id));
    assert!((0..35).all(|number| world.commits(1, put("new", number % 25, 4000 + number), PATIENCE)));
    world.run_for(10 * SECOND);
    for id in large {
        let host = &world.hosts[&MemberId(*id)];
        host.set_foreign_bytes(host.volume().unwrap().free_bytes() - DISK_BYTES / 8);
    }
    world.link(&Vec::from_iter(1..=replicas));
    world.run_for(PATIENCE);
    world
}

#[test]
fn crowded_replicas_give_up_the_log_that_a_majority_of_the_disks_cannot_hold_and_return() {
    for (sizes, large) in [(&[1, 1, 4][..], &[3][..]), (&[1, 1, 1, 4, 4], &[4, 5])] {
        let world = crowded_with_the_longest_log(plan(sizes), large);
        assert_eq!(world.env.tally.get("discards its store"), Some(&(large.len() as _)));
        let position = |id| world.process(MemberId(id)).unwrap().store.head().position;
        assert!(large.iter().all(|id| position(*id) == position(1)));
    }
}

/// Replicas 4 and 5 return with the same old state while replica 3 is down. The file system of replica 4 is `larger_by`
/// so much, and another program has that part. If it `is_older`, it lacks the last entry of replica 5.
fn two_old_stores_that_the_wals_wait_for(larger_by: u64, is_older: bool) -> World {
    let settings = Settings { history_bytes: 0, catch_up_bytes_min: 0, ..Settings::default() };
    let mut disks = vec![DISK_BYTES; 5];
    disks[3] += larger_by;
    let mut world = World::scripted(Plan { settings, disks, ..plan(&[1; 5]) });
    world.hosts[&MemberId(4)].set_foreign_bytes(larger_by);
    let old = world.fill(1, "old");
    world.kill(4);
    if is_older {
        assert!(world.commits(1, deletes("absent", 0..1), PATIENCE));
        world.run_for(SECOND);
    }
    world.kill(5);
    assert!(world.deletes_all(1, "old", old));
    world.run_for(10 * SECOND);
    assert!((0..28).all(|number| world.commits(1, put("new", number, 4000), PATIENCE)));
    world.kill(3);
    world.run_for(10 * SECOND);
    [1, 2, 5].iter().for_each(|id| world.hosts[&MemberId(*id)].set_foreign_bytes(DISK_BYTES * 2 / 5));
    world.hosts[&MemberId(4)].set_foreign_bytes(DISK_BYTES / 2 + larger_by);
    world.link(&[1, 2, 4, 5]);
    // The store that must go first fails no copy before the other disks are full.
    let until = world.env.now + 15 * SECOND;
    world.processes().nth(2).unwrap().store_stalled_until = until;
    world.read_until(until - 4 * SECOND);
    while world.env.now < until + SECOND {
        for id in [1, 2, 5].map(MemberId) {
            let (host, free_space) =
                (&world.hosts[&id], world.process(id).unwrap().store.budget().balance().free_space);
            host.set_foreign_bytes(
                host.volume().unwrap().foreign_bytes() + free_space.bytes.saturating_sub(free_space.unit / 8),
            );
        }
        world.read_until(world.env.now + SECOND / 2);
    }
    world.run_for(PATIENCE);
    world
}

#[test]
fn a_majority_goes_on_although_the_old_store_that_must_go_first_retains_most() {
    let mut world = two_old_stores_that_the_wals_wait_for(DISK_BYTES / 2, false);
    [1, 2, 5].iter().for_each(|id| world.hosts[&MemberId(*id)].set_foreign_bytes(DISK_BYTES * 2 / 5));
    assert!(world.deletes_all(1, "new", 28), "both old stores are kept");
}

#[test]
fn two_old_stores_that_the_wals_wait_for_give_way_although_no_peer_has_room() {
    let mut world = two_old_stores_that_the_wals_wait_for(0, false);
    let position = |id| world.process(MemberId(id)).unwrap().store.head().position;
    assert!([4, 5].map(position) == [position(1); 2], "each old store is kept because no peer has room");
    [1, 2, 5].iter().for_each(|id| world.hosts[&MemberId(*id)].set_foreign_bytes(0));
    assert!(world.deletes_all(1, "new", 28));
}

#[test]
fn a_bare_majority_with_one_disk_that_is_too_small_for_the_keys_deletes_only_as_many_as_fit() {
    // The keys are over three times the small disk, and their deletes half of it.
    const KEYS: usize = 800;
    let mut world = World::scripted(plan(&[1, 16, 16]));
    assert!((0..KEYS).all(|number| world.commits(2, put("key", number, 2000), PATIENCE)));
    world.run_for(10 * SECOND);
    world.kill(3);
    let deleted = (0..KEYS).take_while(|&it| world.commits(2, deletes("key", it..it + 1), PATIENCE)).count();
    assert!(deleted >= 100, "only {deleted} deletes fit the small disk");
    world.link(&[1, 2, 3]);
    assert!(world.deletes_all(2, "key", KEYS), "the large disk's return does not help");
    assert!(deleted < KEYS);
}

#[test]
fn a_replica_without_space_to_catch_up_takes_appends_after_some_were_refused_in_the_log() {
    let mut world = World::scripted(plan(&[1, 16, 16]));
    assert!((0..300).all(|number| world.commits(2, put("key", number, 2000), PATIENCE)));
    world.run_for(10 * SECOND);
    assert!(world.process(MemberId(1)).unwrap().replica.status().state_lacks_space);
    assert!((0..40).all(|number| world.commits(1, deletes("absent", number..number + 5), SECOND)));
    // As many again come before their predecessor, and that refusal is not recorded under their IDs.
    for number in 0..40 {
        let request = world.request_for(deletes("absent", number..number + 5));
        let id = RequestId { sequence: 1_000_001 + number as u64, ..request.id };
        world.take(1, Command::Request(Request { id, after: Some(1_000_000), ..request }));
        world.run_for(SECOND / 10);
    }
    assert!(world.commits(2, deletes("absent", 0..1), SECOND));
    let goes_on = world.commits(1, deletes("absent", 0..1), PATIENCE);
    assert!(goes_on, "refused appends keep their credit");
}

#[test]
fn a_small_disk_gives_an_emptied_replica_its_vote_back_whatever_the_large_ones_have_admitted() {
    let mut world = World::scripted(plan(&[1, 64, 64]));
    assert!(world.commits(2, put("first", 0, 0), SECOND));
    world.kill(3);
    // The reports of the large disks still give credit for twice the small one.
    for number in 0..20 {
        world.offer(2, put("key", number, 60_000));
    }
    world.run_for(SECOND);
    world.wipe_host(3);
    world.link(&[1, 2, 3]);
    world.run_for(PATIENCE);
    let votes = world.process(MemberId(3)).unwrap().status(&world.env).voting;
    assert!(votes, "the emptied replica never votes");
}

fn deletes_after_the_death_of_a_large_disk(mut world: World) -> bool {
    assert!(world.commits(2, put("first", 0, 0), SECOND));
    world.kill(3);
    (0..20).for_each(|number| world.offer(2, put("key", number, 60_000)));
    world.run_for(SECOND);
    let goes_on = world.commits(2, deletes("first", 0..1), PATIENCE);
    world.link(&[1, 2, 3]);
    assert!(world.commits(2, deletes("absent", 0..1), PATIENCE), "the large disk's return does not help");
    goes_on
}

#[test]
fn appends_that_were_admitted_on_the_credit_of_a_dead_disk_stop_no_delete() {
    let world = World::scripted(plan(&[1, 64, 64]));
    assert!(deletes_after_the_death_of_a_large_disk(world), "admitted appends fit no majority");
}

#[test]
fn the_last_resort_leaves_stalled_stores_the_room_to_go_on() {
    let mut world = World::scripted(plan(&[1; 3]));
    let until = world.env.now + 40 * SECOND;
    world.processes().for_each(|process| process.store_stalled_until = until);
    (1..=3).for_each(|id| world.offer(id, deletes("absent", 0..20)));
    world.run_for(SECOND);
    world.kill(3);
    world.wipe_host(3);
    world.link(&[1, 2, 3]);
    world.expire_until(until);
    assert!(world.commits(1, deletes("absent", 0..1), PATIENCE));
}

#[test]
fn a_small_disk_gives_an_emptied_replica_its_vote_back_however_many_slots_are_open() {
    let mut world = World::scripted(plan(&[1, 64, 64]));
    assert!(world.commits(2, put("first", 0, 0), SECOND));
    world.kill(3);
    (0..20).for_each(|number| world.offer(2, put("key", number, 60_000)));
    // The small disk is full, so these open about 500 slots that wait for its vote.
    world.read_until(world.env.now + 10 * SECOND);
    world.wipe_host(3);
    world.link(&[1, 2, 3]);
    world.run_for(PATIENCE);
    let votes = world.process(MemberId(3)).unwrap().status(&world.env).voting;
    let balance = world.process(MemberId(1)).unwrap().store.budget().balance();
    assert!(
        votes || balance.unpromised_bytes < balance.free_space.unit / 2,
        "something else stops the cluster"
    );
    assert!(votes, "votes have used the last room");
}

#[test]
fn equal_disks_go_on_after_undecided_slots_have_filled_their_wals() {
    let mut world = World::scripted(Plan { disks: vec![DISK_BYTES / 4; 3], ..plan(&[1; 3]) });
    assert!(world.commits(1, deletes("absent", 0..5), SECOND));
    let until = world.env.now + 6 * SECOND;
    world.processes().for_each(|process| process.wal_stalled_until = until);
    (1..=3).for_each(|id| world.offer(id, deletes("absent", 0..5)));
    world.read_until(until);
    let goes_on = world.commits(1, deletes("absent", 0..1), PATIENCE);
    assert!(goes_on, "undecided slots have taken the store's room");
}

#[test]
fn a_batch_of_deletes_that_other_files_leave_no_room_for_is_told_so() {
    let (mut world, id) = (World::scripted(plan(&[1])), MemberId(1));
    world.fill(1, "key");
    // Other files leave about two units, and take whatever maintenance then frees.
    for _ in 0..3 {
        let (host, free_space) =
            (&world.hosts[&id], world.process(id).unwrap().store.budget().balance().free_space);
        let foreign_bytes = host.volume().unwrap().foreign_bytes();
        host.set_foreign_bytes(foreign_bytes + free_space.bytes.saturating_sub(DISK_BYTES / 32));
        world.run_for(10 * SECOND);
    }
    world.offer(1, deletes("key", 0..20));
    world.run_for(SECOND);
    assert!(world.is_settled(id) && world.reference.ledger.keys.contains_key(&key("key", 0)));
    assert!(world.commits(1, deletes("absent", 0..1), SECOND));
    // This one costs more than the space allows, and less than maintenance is trusted to give back.
    world.offer(1, deletes("key", 0..7));
    world.run_for(PATIENCE);
    assert!(world.is_settled(id), "the batch is told to retry for ever");
}

/// One such delete costs more than a unit of these disks.
#[test]
fn the_longest_key_can_be_deleted_from_disks_that_have_filled_since_it_was_written() {
    let mut world = World::scripted(plan(&[1; 5]));
    let key = Bytes::from(vec![b'k'; quorumline_state::limits::KEY_BYTES_MAX]);
    let batch = |write| Batch { writes: vec![write], ..Batch::default() };
    assert!(world.commits(1, batch(Write::put(Some(key.clone()), "value".into())), PATIENCE));
    world.fill(1, "key");
    world.hosts.values().for_each(|host| host.set_foreign_bytes(DISK_BYTES / 5));
    world.run_for(10 * SECOND);
    assert!(world.commits(1, batch(Write::delete(key)), PATIENCE));
}

#[test]
fn a_stream_whose_limit_exceeds_the_disk_keeps_no_replica_from_returning() {
    let settings = Settings { history_bytes: 0, catch_up_bytes_min: 0, ..Settings::default() };
    let mut world = World::scripted(Plan { settings, ..plan(&[1; 3]) });
    let retention = Some(quorumline_state::Retention { bytes: 2 * DISK_BYTES, age_ms: None });
    let operation = Operation::Retain { prefix: "stream/".into(), retention, seen: None };
    let request = Request { operation, ..world.request_for(Batch::default()) };
    world.take(1, Command::Request(request));
    let old = world.fill(1, "old");
    world.kill(3);
    assert!(world.deletes_all(1, "old", old));
    world.run_for(10 * SECOND);
    world.fill(1, "new");
    // The new keys fit only in place of the old.
    world.hosts[&MemberId(3)].set_foreign_bytes(DISK_BYTES / 6);
    world.link(&[1, 2, 3]);
    world.run_for(PATIENCE);
    assert!(world.is_settled(MemberId(3)) && world.env.tally.contains_key("discards its store"));
}

#[test]
fn disks_that_a_stream_has_filled_stay_low_without_keys_until_it_is_ended() {
    let mut world = World::scripted(plan(&[1; 3]));
    let retention = Some(quorumline_state::Retention { bytes: 2 * DISK_BYTES, age_ms: None });
    let operation = Operation::Retain { prefix: "stream/".into(), retention, seen: None };
    let request = Request { operation, ..world.request_for(Batch::default()) };
    world.take(1, Command::Request(request));
    let keys = world.fill(1, "stream");
    assert!(world.deletes_all(1, "stream", keys));
    assert!(!world.commits(1, put("refused", 0, 100), PATIENCE), "the stream has lost entries");
    world.run_cure();
    assert_eq!(world.env.tally.get("needs a stream ended"), Some(&1));
}
