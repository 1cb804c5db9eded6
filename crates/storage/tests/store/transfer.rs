//! Catch-up and backfill, from peers that move on, trim, lag and die.

use std::sync::Arc;

use bytes::Bytes;
use quorumline_state::Write;
use quorumline_storage::disk::{Disk, SimDisk};
use quorumline_storage::store::{Backfill, CatchUp, Limits, Store, Transfer};
use rand::RngExt;

use crate::network::Network;
use crate::twin::*;

fn put(number: u64) -> Write {
    Write::put(Some(key(number)), vec![number as u8; 30].into())
}

fn create_with(limits: Limits) -> Store {
    Store::create(Arc::new(SimDisk::new()), limits, 0, checkpoint(0)).unwrap()
}

/// A store that has followed the history and trims nothing.
fn roomy(history: &History) -> Store {
    let store = create_with(Limits { retained_bytes: 1 << 30, ..limits() });
    history.keep_up(&store).unwrap();
    store
}

/// The smaller replies take several pages for the rows, and the longer horizons span a round.
fn create_varied(variety: u64) -> Store {
    let (reply_bytes, horizon_checkpoints) = [(512, 2), (40, 1), (512, 50), (64, 50)][variety as usize % 4];
    create_with(Limits { reply_bytes, horizon_checkpoints, ..limits() })
}

/// One store falls behind, then catches up from the others while they go on, each at its own pace.
fn leapfrog(history: &mut History, stores: &mut Vec<Store>, seed: u64) {
    let mut rng = rng(seed);
    let mut receiver = stores.remove(0);
    if rng.random_bool(0.2) {
        receiver = create_varied(seed);
    }
    history.grow([1, 10, 80][rng.random_range(0..3)]);
    history.keep_up(&stores[0]).unwrap();
    let mut network = Network::new(stores.iter().cloned(), seed);
    network.mishap_share = 0.1;
    network.replicated_to =
        stores[0].head().position.saturating_sub([0, 5, u64::MAX][rng.random_range(0..3)]);
    let mut move_on = |_: &mut Network, step| {
        let store = &stores[rng.random_range(0..stores.len())];
        history.grow(u64::from(step < 200) * [0, 0, 0, 0, 1, 1, 2, 12][rng.random_range(0..8)]);
        history.keep_up(store).unwrap();
        upkeep(&receiver).unwrap();
    };
    let before = receiver.head().slot;
    network.run_while(CatchUp::new(receiver.clone(), network.numbers()), &mut move_on).unwrap();
    assert!(receiver.head().slot > before);
    history.check(&receiver).unwrap();
    // The first store was backfilled, or never behind, so the log is whole somewhere.
    network.run(Backfill::new(receiver.clone(), network.numbers())).unwrap();
    assert_eq!(receiver.status().missing, 0);
    history.check(&receiver).unwrap();
    history.keep_up(&receiver).unwrap();
    history.check(&receiver).unwrap();
    stores.push(receiver);
}

#[test]
fn stores_that_catch_up_from_each_other_agree_with_the_twin() {
    for seed in 0..60 {
        let mut history = History::new(seed);
        let mut stores: Vec<_> = (0..4).map(create_varied).collect();
        for turn in 0..6 {
            leapfrog(&mut history, &mut stores, 100 * seed + turn);
        }
    }
}

#[test]
fn a_catch_up_that_outlasts_the_log_many_times_converges_without_starting_again() {
    let mut history = History::new(0);
    history.keys = 1500;
    (0..150).for_each(|batch| history.append((0..10).map(|index| put(10 * batch + index)).collect()));
    let ((_, source), (_, undisturbed)) = (follower(&history), follower(&history));
    let (receiver, start) = (create(&SimDisk::new()), source.status());
    let received =
        Network::new([source.clone()], 0).run_while(CatchUp::new(receiver.clone(), vec![0]), |_, step| {
            let step = u64::from(step);
            history.append(vec![if step % 3 == 0 {
                Write::delete(key(step % 1500))
            } else {
                put(step % 40)
            }]);
            history.keep_up(&source).unwrap();
            history.keep_up(&undisturbed).unwrap();
            assert_eq!(
                source.status().log_bytes,
                undisturbed.status().log_bytes,
                "the receiver pins the log"
            );
        });
    history.check(&receiver).unwrap();
    assert!(source.status().first > start.position + 5 * (start.position - start.first));
    assert!(received.unwrap() < 2 * start.disk_bytes);
    assert!(receiver.head().slot + 40 > source.head().slot, "the last round was not fresh");
}

#[test]
fn a_key_whose_delete_every_peer_has_forgotten_does_not_come_back() {
    let mut history = History::new(0);
    history.keys = 100;
    history.append((0..100).map(put).collect());
    let (_, receiver) = follower(&history);
    (0..90).for_each(|number| history.append(vec![Write::delete(key(number))]));
    (0..90).for_each(|_| history.append(vec![put(99)]));
    let (_, source) = follower(&history);
    // The receiver's own source never saw those deletes, and must know that it did not.
    let go_between = create(&SimDisk::new());
    Network::new([source], 0).run(CatchUp::new(go_between.clone(), vec![0])).unwrap();
    Network::new([go_between], 0).run(CatchUp::new(receiver.clone(), vec![0])).unwrap();
    history.check(&receiver).unwrap();
}

#[test]
fn a_long_round_is_followed_by_a_fresh_one() {
    let mut history = History::new(0);
    history.keys = 1000;
    (0..100).for_each(|batch| history.append((0..10).map(|index| put(10 * batch + index)).collect()));
    let source = create_with(Limits { retained_bytes: 1 << 30, horizon_checkpoints: 10_000, ..limits() });
    history.keep_up(&source).unwrap();
    let receiver = create(&SimDisk::new());
    let move_on = |_: &mut Network, step| {
        history.append(vec![put(u64::from(step) % 1000)]);
        history.keep_up(&source).unwrap();
    };
    Network::new([source.clone()], 0).run_while(CatchUp::new(receiver.clone(), vec![0]), move_on).unwrap();
    history.check(&receiver).unwrap();
    assert!(source.head().slot > 250 && source.head().slot < receiver.head().slot + 20);
}

#[test]
fn an_empty_store_can_copy_a_cluster_that_has_decided_nothing() {
    let source = create(&SimDisk::new());
    let receiver = Store::create(Arc::new(SimDisk::new()), limits(), 0, "unknown".into()).unwrap();
    Network::new([receiver.clone(), source], 0).run(CatchUp::new(receiver.clone(), vec![0, 1])).unwrap();
    History::new(0).check(&receiver).unwrap();
}

#[test]
fn a_store_at_the_start_of_the_log_does_not_copy_an_emptied_one() {
    let mut history = History::new(0);
    history.grow(3);
    let emptied = Store::create(Arc::new(SimDisk::new()), limits(), 0, "unknown".into()).unwrap();
    let receiver = create(&SimDisk::new());
    let catch_up = CatchUp::new(receiver.clone(), vec![0, 1]).only_forward();
    Network::new([emptied, follower(&history).1], 0).run(catch_up).unwrap();
    assert_eq!(receiver.head().slot, 3);
}

#[test]
fn a_short_absence_costs_little_and_the_death_of_the_source_nothing() {
    let mut history = History::new(0);
    history.keys = 1000;
    (0..100).for_each(|batch| history.append((0..10).map(|index| put(10 * batch + index)).collect()));
    let mut network = Network::new([follower(&history).1, follower(&history).1], 0);
    let whole = network.run(CatchUp::new(create(&SimDisk::new()), vec![0, 1])).unwrap();

    let receiver = create(&SimDisk::new());
    let resumed = network.run_while(CatchUp::new(receiver.clone(), vec![0, 1]), |network, step| {
        network.peers[0].take_if(|_| step == 100);
    });
    assert!(network.peers[0].is_none() && resumed.unwrap() < whole + whole / 10);
    history.check(&receiver).unwrap();

    history.append(vec![put(1), Write::delete(key(2))]);
    history.keep_up(network.peers[1].as_ref().unwrap()).unwrap();
    assert!(network.run(CatchUp::new(receiver.clone(), vec![0, 1])).unwrap() < whole / 50);
    history.check(&receiver).unwrap();
}

#[test]
fn the_old_state_answers_during_a_catch_up_and_moving_on_removes_what_was_staged() {
    let mut history = History::new(0);
    (history.keys, history.delete_share) = (150, 0.0);
    history.grow(20);
    let (disk, receiver) = follower(&history);
    history.grow(300);
    let files = disk.list().unwrap().len();
    let mut network = Network::new([follower(&history).1], 0);
    let mut catch_up = CatchUp::new(receiver.clone(), vec![0]);
    while disk.list().unwrap().len() < files + 5 {
        network.step(&mut catch_up).unwrap();
        history.check(&receiver).unwrap();
    }
    assert!(!catch_up.is_done() && receiver.head().slot == 20);
    drop(catch_up);
    history.feed(&receiver, 21).unwrap();
    receiver.checkpoint().unwrap();
    assert!(disk.list().unwrap().len() <= files + 2, "{disk:?}");
    history.check(&open(&disk).unwrap()).unwrap();
}

#[test]
fn a_catch_up_survives_more_restarts_than_it_could_finish_between() {
    for seed in 0..20 {
        let mut history = History::new(seed);
        (history.keys, history.delete_share) = (1000, 0.05);
        history.grow(20 * (seed % 2));
        let (mut disk, mut receiver) = follower(&history);
        let base = receiver.head();
        (0..100).for_each(|batch| history.append((0..10).map(|index| put(10 * batch + index)).collect()));
        let (_, source) = follower(&history);
        let mut restarts = 0;
        while receiver.head() == base {
            assert!(restarts < 100, "seed {seed} gets no further");
            let mut network = Network::new([source.clone()], seed + restarts);
            let mut catch_up = CatchUp::new(receiver.clone(), vec![0]);
            for _ in 0..40 {
                if !catch_up.is_done() {
                    network.step(&mut catch_up).unwrap();
                }
            }
            history.grow(3);
            history.keep_up(&source).unwrap();
            disk = disk.after_power_loss(seed);
            (receiver, restarts) = (open(&disk).unwrap(), restarts + 1);
        }
        assert!(restarts > 3);
        history.check(&receiver).unwrap();
    }
}

#[test]
fn a_backfill_beside_live_traffic_and_restarts_ends_with_the_retained_log() {
    for seed in 0..60 {
        let (mut history, mut rng) = (History::new(seed), rng(seed));
        history.grow(100);
        let (source, mut disk) = (follower(&history).1, SimDisk::new());
        let mut network = Network::new([source.clone()], seed);
        network.run(CatchUp::new(create(&disk), vec![0])).unwrap();
        let mut receiver = open(&disk).unwrap();
        assert!(receiver.status().missing > 0);
        while receiver.status().missing > 0 {
            let mut network = Network::new([source.clone()], rng.random());
            let mut backfill = Backfill::new(receiver.clone(), vec![0]);
            while !backfill.is_done() && rng.random_bool(0.9) {
                history.grow(rng.random_bool(0.2).into());
                [&source, &receiver].iter().for_each(|store| history.keep_up(store).unwrap());
                network.step(&mut backfill).unwrap();
                history.check(&receiver).unwrap();
            }
            disk = disk.after_power_loss(seed);
            receiver = open(&disk).unwrap();
        }
        let (ours, theirs) = (receiver.status(), source.status());
        assert!(ours.first <= theirs.first || ours.log_bytes >= limits().retained_bytes, "seed {seed}");
    }
}

#[test]
fn garbage_with_a_good_checksum_does_a_source_no_harm() {
    let (mut history, mut rng) = (History::new(0), rng(0));
    history.grow(60);
    let (_, source) = follower(&history);
    let mut receiver = CatchUp::new(create(&SimDisk::new()), vec![0]);
    for _ in 0..50_000 {
        let length = rng.random_range(0..14);
        let mut block = [[0; 4], (12 + length as u32).to_le_bytes(), 1_u32.to_le_bytes()].concat();
        block.extend((0..length).map(|_| [0, 1, 2, 255, rng.random()][rng.random_range(0..5)]));
        let checksum = crc32c::crc32c(&block[4..]);
        block[..4].copy_from_slice(&checksum.to_le_bytes());
        assert!(!source.serve(&block, 0).is_empty());
        if let Some(request) = receiver.poll_request() {
            _ = receiver.handle_response(request.id, Some(Bytes::from(block)));
        }
    }
    history.check(&source).unwrap();
}

#[test]
fn a_lagging_source_cannot_bring_back_a_key_whose_delete_another_has_forgotten() {
    let mut history = History::new(0);
    history.keys = 100;
    history.append((0..100).map(put).collect());
    let (_, lagging) = follower(&history);
    (0..90).for_each(|number| history.append(vec![Write::delete(key(number))]));
    (0..90).for_each(|_| history.append(vec![put(99)]));
    let mut network = Network::new([follower(&history).1, lagging], 0);
    let receiver = create(&SimDisk::new());
    network.peers.push(None);
    network.run(CatchUp::new(receiver.clone(), network.numbers())).unwrap();
    history.check(&receiver).unwrap();
}

#[test]
fn a_catch_up_skips_only_entries_that_enough_stores_hold() {
    for replicated_to in [0, 1, 60, 100, 101] {
        let mut history = History::new(0);
        history.append(vec![put(0)]);
        let (receiver, lagging) = (roomy(&history), roomy(&history));
        (0..100).for_each(|_| history.append(vec![put(1)]));
        let mut network = Network::new([lagging.clone(), roomy(&history), lagging], 0);
        network.replicated_to = replicated_to;
        network.run(CatchUp::new(receiver.clone(), network.numbers())).unwrap();
        let (status, skipped) = (receiver.status(), replicated_to.saturating_sub(1));
        assert_eq!((status.missing, status.whole_to), (skipped, if skipped > 0 { 1 } else { 101 }));
        let tail = receiver.read(replicated_to + 1, usize::MAX, usize::MAX).unwrap();
        assert_eq!(tail.entries, history.ledger.log[replicated_to as usize..]);
        history.check(&receiver).unwrap();
    }
}

#[test]
fn a_catch_up_does_not_wait_for_entries_that_its_source_has_skipped_or_trimmed() {
    let mut history = History::new(0);
    let (go_between, receiver) = (roomy(&history), roomy(&history));
    (0..100).for_each(|_| history.append(vec![put(1)]));
    Network::new([roomy(&history)], 0).run(CatchUp::new(go_between.clone(), vec![0])).unwrap();
    (0..10).for_each(|_| history.append(vec![put(1)]));
    history.keep_up(&go_between).unwrap();
    for (source, receiver, missing) in
        [(go_between, receiver, 100), (follower(&history).1, create(&SimDisk::new()), 0)]
    {
        let mut network = Network::new([source], 0);
        network.replicated_to = 0;
        network.run(CatchUp::new(receiver.clone(), vec![0])).unwrap();
        assert_eq!(receiver.status().missing, missing);
        history.check(&receiver).unwrap();
    }
}

#[test]
fn a_source_cannot_crash_back_behind_a_head_that_it_gave_away() {
    let (mut history, disk) = (History::new(0), SimDisk::new());
    let (source, receiver) = (create(&disk), create(&SimDisk::new()));
    history.grow(40);
    history.feed(&source, 40).unwrap();
    Network::new([source], 0).run(CatchUp::new(receiver.clone(), vec![0])).unwrap();
    assert_eq!(open(&disk.after_power_loss(0)).unwrap().head(), receiver.head());
}

#[test]
fn a_source_that_has_stopped_does_not_name_every_head() {
    let mut history = History::new(0);
    history.grow(60);
    let (_, stopped) = follower(&history);
    history.grow(200);
    let (_, current) = follower(&history);
    let receiver = create(&SimDisk::new());
    let sources = [stopped, current.clone(), current.clone(), current];
    let mut catch_up = CatchUp::new(receiver.clone(), vec![0, 1, 2, 3]);
    for _ in 0..10_000 {
        let Some(request) = catch_up.poll_request() else { break };
        catch_up
            .handle_response(request.id, Some(sources[request.peer as usize].serve(&request.bytes, u64::MAX)))
            .unwrap();
    }
    assert!(catch_up.is_done());
    history.check(&receiver).unwrap();
}

#[test]
fn a_source_that_is_very_slow_does_not_set_the_pace() {
    let mut history = History::new(0);
    history.keys = 1000;
    (0..100).for_each(|batch| history.append((0..10).map(|index| put(10 * batch + index)).collect()));
    let ((_, source), receiver) = (follower(&history), create(&SimDisk::new()));
    let mut network = Network::new(vec![source; 6], 0);
    network.silent = Some(1);
    network.run(CatchUp::new(receiver.clone(), network.numbers())).unwrap();
    network.run(Backfill::new(receiver.clone(), network.numbers())).unwrap();
    history.check(&receiver).unwrap();
}

#[test]
fn a_catch_up_settles_for_less_when_the_only_peer_at_its_aim_dies() {
    for dies_at_step in 1..6 {
        let mut history = History::new(0);
        history.keys = 1000;
        let grow = |history: &mut History| {
            (0..30).for_each(|batch| history.append((0..10).map(|index| put(10 * batch + index)).collect()));
        };
        grow(&mut history);
        let (_, survivor) = follower(&history);
        grow(&mut history);
        let (_, furthest) = follower(&history);
        let receiver = create(&SimDisk::new());
        let die = |network: &mut Network, step| drop(network.peers[0].take_if(|_| step == dies_at_step));
        let catch_up = CatchUp::new(receiver.clone(), vec![0, 1]);
        Network::new([furthest, survivor.clone()], 0).run_while(catch_up, die).unwrap();
        assert_eq!(receiver.head(), survivor.head());
        history.check(&receiver).unwrap();
    }
}

#[test]
fn a_catch_up_that_starts_from_nothing_keeps_our_own_log() {
    let mut history = History::new(0);
    let (receiver, source, repaired) = (roomy(&history), roomy(&history), create(&SimDisk::new()));
    history.keys = 100;
    (0..50).for_each(|number| history.append(vec![put(number)]));
    history.keep_up(&receiver).unwrap();
    (0..40).for_each(|number| history.append(vec![Write::delete(key(number))]));
    history.keep_up(&source).unwrap();
    // Filled from nothing, this store has none of the log, and soon forgets the deletes.
    Network::new([source], 0).run(CatchUp::new(repaired.clone(), vec![0])).unwrap();
    upkeep(&repaired).unwrap();
    Network::new([repaired], 0).run(CatchUp::new(receiver.clone(), vec![0])).unwrap();
    history.check(&receiver).unwrap();
    assert_eq!(receiver.status().missing, 40);
}

#[test]
fn a_catch_up_settles_for_less_when_the_peer_that_left_out_entries_dies() {
    let mut history = History::new(0);
    history.keys = 1000;
    (0..30).for_each(|batch| history.append((0..10).map(|index| put(10 * batch + index)).collect()));
    let (_, survivor) = follower(&history);
    (0..30).for_each(|batch| history.append((0..10).map(|index| put(10 * batch + index)).collect()));
    // The survivor names the head, but the other answers too, and its horizon is past that.
    let mut network = Network::new([survivor.clone(), follower(&history).1, survivor.clone()], 0);
    let receiver = create(&SimDisk::new());
    let die = |network: &mut Network, step| drop(network.peers[1].take_if(|_| step == 20));
    network.run_while(CatchUp::new(receiver.clone(), network.numbers()), die).unwrap();
    assert_eq!(receiver.head(), survivor.head());
    history.check(&receiver).unwrap();
}
