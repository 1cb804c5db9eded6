//! The uncompacted history across a catch-up, when a source has dropped it for lack of space.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use quorumline_state::{ClientId, Op, Operation, Request, RequestId, Txn};
use quorumline_store::{Keys, Regain};

use super::*;

/// Adds requests that overwrite and delete a few keys, and whose history is to last until a compaction.
pub fn write_keeping_history(history: &mut History, count: u64) {
    for _ in 0..count {
        let sequence = history.last_slot() + 1;
        let op = match sequence % 7 {
            0 => Op::Delete { keys: quorumline_state::Keys::One(key(sequence % 5)), limit: None },
            _ => Op::put(put(sequence % 5)),
        };
        let txn = Txn { compares: Vec::new(), then: vec![op], otherwise: Vec::new() };
        let operation = Operation::Txn { txn, holding: None, allowance: 0, keeps_history: true };
        let id = RequestId { client: ClientId { issued_at: 0, nonce: 0 }, sequence };
        history.push(vec![Request { operation, ..Request::append(id, vec![]) }.encode().1]);
    }
}

/// Lets the store's disk be low until it has dropped all history.
pub fn impoverish(store: &Store) {
    let is_low = Arc::new(AtomicBool::new(true));
    let seen = Arc::clone(&is_low);
    store
        .budget()
        .watch(Box::new(move || Some(if seen.load(Relaxed) { 20 << 20 } else { 1 << 40 })), 20 << 20);
    (0..10).for_each(|_| maintenance(store).unwrap());
    is_low.store(false, Relaxed);
    store.budget().measure();
    assert_eq!(store.history_start(Keys::default()), store.head().position);
}

fn assert_has_history_from(first: u64, history: &History, store: &Store) {
    history.check(store).unwrap();
    maintenance(store).unwrap();
    assert_eq!(store.history_start(Keys::default()), first);
    for at in first..=store.head().position {
        assert_eq!(list(store, b"", at).unwrap(), Vec::from_iter(history.keys_at(at).into_values()));
    }
}

#[test]
fn a_source_that_has_dropped_only_history_from_before_the_gap_takes_none_of_ours() {
    let mut history = History::new(0);
    write_keeping_history(&mut history, 40);
    let [receiver, poor] = [(); 2].map(|()| follower(&history).1);
    impoverish(&poor);
    write_keeping_history(&mut history, 60);
    history.keep_up(&poor).unwrap();
    Network::new([poor], 0).run(CatchUp::new(receiver.clone(), vec![0])).unwrap();
    assert_has_history_from(0, &history, &receiver);
}

/// As when the inodes run out for a moment, on a disk with ample bytes.
#[test]
fn a_refused_write_costs_no_history() {
    let mut history = History::new(0);
    write_keeping_history(&mut history, 40);
    let (disk, store) = follower(&history);
    for _ in 0..10 {
        write_keeping_history(&mut history, 1);
        history.feed(&store, history.last_slot()).unwrap();
        disk.fail_after(0, quorumline_disk::Fault::Full);
        assert!(store.checkpoint().unwrap() < history.last_slot());
        disk.heal();
        assert_eq!(store.checkpoint().unwrap(), history.last_slot());
    }
    assert_has_history_from(0, &history, &store);
}

#[test]
fn history_comes_from_a_source_that_has_kept_it() {
    for seed in 0..12 {
        let mut history = History::new(0);
        write_keeping_history(&mut history, if seed % 3 == 0 { 40 } else { 0 });
        let receiver = follower(&history).1;
        write_keeping_history(&mut history, 100);
        let [poor, keeper] = [(); 2].map(|()| follower(&history).1);
        impoverish(&poor);
        let mut network = Network::new([poor.clone(), poor.clone(), poor, keeper], seed);
        let catch_up = CatchUp::new(receiver.clone(), network.numbers());
        network.run(if seed % 3 == 1 { catch_up.copying_index() } else { catch_up }).unwrap();
        assert_has_history_from(0, &history, &receiver);
    }
}

#[test]
fn history_that_no_live_source_has_kept_comes_from_a_log() {
    for (seed, before) in [(0, 0), (1, 40), (2, 40)] {
        let mut history = History::new(0);
        write_keeping_history(&mut history, before);
        let receiver = follower(&history).1;
        write_keeping_history(&mut history, 100);
        let (short, long) =
            (follower(&history).1, create_with(Limits { retained_bytes: 20_000, ..limits() }));
        history.keep_up(&long).unwrap();
        [&short, &long].into_iter().for_each(impoverish);
        let mut network = Network::new([short.clone(), short, long], seed);
        network.peers[1] = None;
        network.run(CatchUp::new(receiver.clone(), network.numbers())).unwrap();
        assert_has_history_from(0, &history, &receiver);
    }
}

#[test]
fn a_hung_peer_keeps_no_catch_up_from_a_log_or_from_the_longest_history_on_offer() {
    for seed in 0..8 {
        let mut history = History::new(0);
        write_keeping_history(&mut history, 150);
        let has_log = seed % 2 == 0;
        let poor = if has_log { untrimmed(&history) } else { follower(&history).1 };
        impoverish(&poor);
        let first = if has_log { 0 } else { poor.history_start(Keys::default()) };
        let receiver = create(&SimDisk::new());
        let mut network = Network::new([poor.clone(), poor], seed);
        network.silent = Some(u32::from(seed < 4));
        network.run(CatchUp::new(receiver.clone(), network.numbers())).unwrap();
        assert_has_history_from(first, &history, &receiver);
    }
}

fn compact_all(history: &mut History) {
    let revision = history.revision();
    let id = RequestId { client: ClientId { issued_at: 0, nonce: 1 }, sequence: history.last_slot() };
    let operation = Operation::Compact { revision };
    history.push(vec![Request { operation, ..Request::append(id, vec![]) }.encode().1]);
}

/// How many responses a catch-up takes beside a hung peer, if its source compacts after the rows.
fn steps_beside_a_compaction(compacts: bool) -> u32 {
    let mut history = History::new(0);
    write_keeping_history(&mut history, 150);
    compact_all(&mut history);
    write_keeping_history(&mut history, 150);
    let (source, receiver) = (follower(&history).1, create(&SimDisk::new()));
    let (mut network, mut steps) = (Network::new([source.clone(), source.clone()], 0), 0);
    network.silent = Some(1);
    let meanwhile = |_: &mut Network, step| {
        steps = step;
        if compacts && step == 1 {
            compact_all(&mut history);
            history.keep_up(&source).unwrap();
            (0..10).for_each(|_| maintenance(&source).unwrap());
            assert!(source.history_start(Keys::default()) > 0);
        }
    };
    network.run_while(CatchUp::new(receiver.clone(), vec![0, 1]), meanwhile).unwrap();
    history.keep_up(&receiver).unwrap();
    assert_has_history_from(source.history_start(Keys::default()), &history, &receiver);
    steps
}

#[test]
fn a_compaction_during_a_round_makes_it_wait_for_no_other_peer() {
    let [without, with] = [false, true].map(steps_beside_a_compaction);
    assert!(with <= without, "{with} responses against {without}");
}

#[test]
fn a_slow_keeper_is_found_behind_hung_peers_and_waited_for() {
    let mut history = History::new(0);
    write_keeping_history(&mut history, 40);
    let receiver = follower(&history).1;
    write_keeping_history(&mut history, 300);
    let [poor, keeper] = [(); 2].map(|()| follower(&history).1);
    impoverish(&poor);
    let mut catch_up = CatchUp::new(receiver.clone(), (0..6).collect());
    let mut at_keeper = std::collections::VecDeque::new();
    for turn in 1..50_000 {
        for request in Vec::from_iter(std::iter::from_fn(|| catch_up.poll_request())) {
            match request.peer {
                0 | 1 => {
                    catch_up.handle_response(request.id, Some(poor.serve(&request.bytes, u64::MAX))).unwrap()
                }
                5 => at_keeper.push_back(request),
                _ => {}
            }
        }
        if let Some(request) = at_keeper.pop_front_if(|_| turn % 100 == 0) {
            catch_up.handle_response(request.id, Some(keeper.serve(&request.bytes, u64::MAX))).unwrap();
        }
    }
    assert!(catch_up.is_done(), "the transfer is stuck");
    assert_has_history_from(0, &history, &receiver);
}

#[test]
fn a_catch_up_ends_with_the_longest_history_that_any_live_source_has() {
    for seed in 0..6 {
        let mut history = History::new(0);
        write_keeping_history(&mut history, 50);
        let [poorer, poor] = [(); 2].map(|()| follower(&history).1);
        impoverish(&poor);
        write_keeping_history(&mut history, 50);
        [&poorer, &poor].into_iter().for_each(|store| history.keep_up(store).unwrap());
        impoverish(&poorer);
        let receiver = create(&SimDisk::new());
        let mut network = Network::new([poorer.clone(), poorer, poor.clone()], seed);
        network.peers[1] = None;
        network.run(CatchUp::new(receiver.clone(), network.numbers()).copying_index()).unwrap();
        assert_has_history_from(poor.history_start(Keys::default()), &history, &receiver);
    }
}

#[test]
fn a_store_that_is_not_behind_takes_a_longer_history_and_no_other() {
    for (seed, later) in [(0, 0), (1, 0), (2, 10), (3, 10)] {
        let mut history = History::new(0);
        write_keeping_history(&mut history, 50);
        let [receiver, poorer, keeper] = [(); 3].map(|()| follower(&history).1);
        impoverish(&receiver);
        let own = receiver.status().lacks_history_to;
        write_keeping_history(&mut history, 100);
        [&receiver, &poorer].into_iter().for_each(|store| history.keep_up(store).unwrap());
        impoverish(&poorer);
        Network::new([poorer], seed).run(Regain::new(receiver.clone(), 0)).unwrap();
        assert_has_history_from(own, &history, &receiver);

        write_keeping_history(&mut history, later);
        history.keep_up(&keeper).unwrap();
        Network::new([keeper], seed).run(Regain::new(receiver.clone(), 0)).unwrap();
        history.keep_up(&receiver).unwrap();
        assert_has_history_from(0, &history, &receiver);
    }
}

#[test]
fn a_store_regains_its_history_while_it_applies_and_trims() {
    for seed in 0..20 {
        let mut history = History::new(0);
        write_keeping_history(&mut history, 150);
        let [(disk, receiver), (_, keeper)] = [(); 2].map(|()| follower(&history));
        impoverish(&receiver);
        let mut network = Network::new([keeper.clone()], seed);
        network.mishap_share = 0.1;
        let meanwhile = |_: &mut Network, step: u32| {
            write_keeping_history(&mut history, 3);
            // Either may be ahead of the other.
            let store = [&receiver, &keeper][(u64::from(step) + seed) as usize % 2];
            history.keep_up(store).unwrap();
            if step.is_multiple_of(3) {
                maintenance(store).unwrap();
            }
        };
        network.run_while(Regain::new(receiver.clone(), 0), meanwhile).unwrap();
        assert_has_history_from(0, &history, &open(&disk.after_power_loss(seed)).unwrap());
        write_keeping_history(&mut history, 20);
        history.keep_up(&receiver).unwrap();
        assert_has_history_from(0, &history, &receiver);
    }
}

#[test]
fn regained_history_brings_no_purged_value_back() {
    for seed in 0..12 {
        let mut history = History::new(0);
        write_keeping_history(&mut history, 150);
        let [receiver, keeper] = [(); 2].map(|()| follower(&history).1);
        impoverish(&receiver);
        let id = RequestId { client: ClientId { issued_at: 0, nonce: 1 }, sequence: 1 };
        let operation = Operation::Purge { key: key(0) };
        history.push(vec![Request { operation, ..Request::append(id, vec![]) }.encode().1]);
        let mut regain = Regain::new(receiver.clone(), 0);
        let mut network = Network::new([keeper.clone()], seed);
        let [first, last] = if seed % 2 == 0 { [&receiver, &keeper] } else { [&keeper, &receiver] };
        for (store, steps) in [(first, 200), (last, 1000)] {
            history.keep_up(store).unwrap();
            (0..3).for_each(|_| maintenance(store).unwrap());
            for _ in 0..steps {
                if !regain.is_done() {
                    network.step(&mut regain).unwrap();
                }
            }
            let latest = receiver.get(&key(0)).unwrap().entry;
            assert!(latest.is_none_or(|it| it.value != Some("".into())), "it was erased before its purge");
        }
        (0..3).for_each(|_| maintenance(&receiver).unwrap());
        assert_eq!(receiver.history_start(Keys::default()), 0);
        let versions = receiver.history(&key(0), None, usize::MAX, usize::MAX).unwrap().entries;
        assert!(
            versions.len() > 20 && versions.iter().flat_map(|it| &it.value).all(|value| value.is_empty())
        );
    }
}

#[test]
fn a_copy_of_history_erases_what_is_purged_before_it_or_during_it() {
    for purged_at in 0..12 {
        let mut history = History::new(0);
        write_keeping_history(&mut history, 150);
        let [receiver, keeper] = [(); 2].map(|()| follower(&history).1);
        impoverish(&receiver);
        let id = RequestId { client: ClientId { issued_at: 0, nonce: 1 }, sequence: 1 };
        let operation = Operation::Purge { key: key(0) };
        history.push(vec![Request { operation, ..Request::append(id, vec![]) }.encode().1]);
        let mut regain = Regain::new(receiver.clone(), 0);
        // The keeper never hears of the purge, and our own pass ends before the copy does.
        let mut network = Network::new([keeper], purged_at);
        while !regain.is_done() && regain.progress().positions_done < 10 * purged_at {
            network.step(&mut regain).unwrap();
        }
        history.keep_up(&receiver).unwrap();
        (0..3).for_each(|_| maintenance(&receiver).unwrap());
        while !regain.is_done() {
            network.step(&mut regain).unwrap();
        }
        assert_eq!(receiver.history_start(Keys::default()), 0);
        let versions = receiver.history(&key(0), None, usize::MAX, usize::MAX).unwrap().entries;
        assert!(versions.len() > 20);
        assert!(versions.iter().flat_map(|it| &it.value).all(|it| it.is_empty()), "a purged value is back");
    }
}
