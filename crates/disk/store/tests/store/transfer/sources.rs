//! Sources that lag, stall, crash, die or are sent garbage.

use super::*;

#[test]
fn a_short_absence_costs_little_and_the_death_of_the_source_nothing() {
    let mut history = History::new(0);
    history.keys = 1000;
    put_keys(&mut history, 1000);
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
    put_keys(&mut history, 1000);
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
        put_keys(&mut history, 300);
        let (_, survivor) = follower(&history);
        put_keys(&mut history, 300);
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
fn a_catch_up_settles_for_less_when_the_peer_that_left_out_entries_dies() {
    let mut history = History::new(0);
    history.keys = 1000;
    put_keys(&mut history, 300);
    let (_, survivor) = follower(&history);
    put_keys(&mut history, 300);
    // The survivor names the head, but the other answers too, and its compaction point is past that.
    let mut network = Network::new([survivor.clone(), follower(&history).1, survivor.clone()], 0);
    let receiver = create(&SimDisk::new());
    let die = |network: &mut Network, step| drop(network.peers[1].take_if(|_| step == 20));
    network.run_while(CatchUp::new(receiver.clone(), network.numbers()), die).unwrap();
    assert_eq!(receiver.head(), survivor.head());
    history.check(&receiver).unwrap();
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

/// Copies a store from `peers` sources, whose replies take as long as `delay_ms` says of a peer and a reply's size.
/// Gives the time that it took, and the bytes that were sent.
fn timed_copy(peers: u32, delay_ms: impl Fn(u32, usize) -> u64) -> (u64, usize) {
    let mut history = History::new(0);
    history.grow(60);
    let source = create_with(Limits { reply_bytes: 1, ..limits() });
    history.keep_up(&source).unwrap();
    let receiver = create(&SimDisk::new());
    let (mut catch_up, mut under_way, mut now_ms, mut bytes) =
        (CatchUp::new(receiver.clone(), (0..peers).collect()), std::collections::BTreeMap::new(), 0, 0);
    while !catch_up.is_done() {
        while let Some(request) = catch_up.poll_request() {
            let response = source.serve(&request.bytes, u64::MAX);
            bytes += if is_empty(response.len()) { 0 } else { response.len() };
            under_way.insert((now_ms + delay_ms(request.peer, response.len()), request.id), response);
        }
        let ((due_ms, id), response) = under_way.pop_first().unwrap();
        now_ms = due_ms;
        catch_up.handle_response(id, Some(response)).unwrap();
    }
    history.check(&receiver).unwrap();
    (now_ms, bytes)
}

/// Whether a reply of this size is a bare refusal.
fn is_empty(bytes: usize) -> bool {
    bytes <= create(&SimDisk::new()).serve(&[], 0).len()
}

/// A reply of the first source takes 9 s, which is within any driver's patience, and one of the others' 10 ms.
#[test]
fn a_source_that_trickles_is_passed_over() {
    let (now_ms, _) = timed_copy(3, |peer, _| if peer == 0 { 9000 } else { 10 });
    assert!(now_ms < 20_000, "the slow source sets the pace: {now_ms} ms");
}

#[test]
fn three_sources_are_passed_over_even_if_only_their_full_replies_trickle() {
    let (now_ms, _) = timed_copy(6, |peer, bytes| if peer < 3 && !is_empty(bytes) { 9000 } else { 10 });
    assert!(now_ms < 20_000, "the slow sources set the pace: {now_ms} ms");
}

#[test]
fn rows_are_not_fetched_twice_for_long_if_every_source_is_as_slow() {
    let [quick, slow] = [10, 500].map(|ms| timed_copy(3, |_, bytes| if is_empty(bytes) { 10 } else { ms }).1);
    assert!(slow < quick * 3 / 2, "{slow} bytes in place of {quick}");
}

#[test]
fn a_copy_is_right_however_its_window_changes_and_keeps_to_four_times_its_least() {
    for seed in 0..20 {
        let mut history = History::new(seed);
        put_keys(&mut history, 600);
        let (store, mut network) = (create_with(limits()), Network::new([untrimmed(&history)], seed));
        network.window = |rng| rng.random_range(0..40);
        network.mishap_share = 0.05;
        network.run(CatchUp::new(store.clone(), vec![0]).copying_index()).unwrap();
        history.check(&store).unwrap();
        let least = limits().requests_max;
        assert!((2 * least..=5 * least).contains(&network.most_under_way), "{}", network.most_under_way);
    }
}
