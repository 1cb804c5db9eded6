//! A catch-up ends with exactly the state of one slot, however its sources move on and it restarts.

use super::*;

/// The smaller replies take several pages for the rows, and the longer compaction points span a round.
fn create_varied(variety: u64) -> Store {
    let (reply_bytes, compaction_point_checkpoints) =
        [(512, 2), (40, 1), (512, 50), (64, 50)][variety as usize % 4];
    create_with(Limits { reply_bytes, compaction_point_checkpoints, ..limits() })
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
        maintenance(&receiver).unwrap();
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
    put_keys(&mut history, 1500);
    let ((_, source), (_, undisturbed)) = (follower(&history), follower(&history));
    let (receiver, start) = (create(&SimDisk::new()), source.status());
    let (mut received, mut steps) = (0, 0..);
    // Each exact round is installed, and a replica that lacks the slots after it begins the next catch-up.
    while receiver.head().slot + 40 <= source.head().slot || received == 0 {
        let catch_up = CatchUp::new(receiver.clone(), vec![0]);
        let result = Network::new([source.clone()], 0).run_while(catch_up, |_, _| {
            let step: u64 = steps.next().unwrap();
            history.append(vec![if step.is_multiple_of(3) {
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
        received += result.unwrap();
        assert!(received < 2 * start.disk_bytes, "no round is fresh");
    }
    assert!(source.status().first > start.position + 5 * (start.position - start.first));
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
fn a_long_round_is_installed_at_once_and_the_next_catch_up_is_fresh() {
    let mut history = History::new(0);
    history.keys = 1000;
    put_keys(&mut history, 1000);
    let source =
        create_with(Limits { retained_bytes: 1 << 30, compaction_point_checkpoints: 10_000, ..limits() });
    history.keep_up(&source).unwrap();
    let receiver = create(&SimDisk::new());
    let began_at = source.head().slot;
    let mut move_on = |_: &mut Network, step| {
        history.append(vec![put(u64::from(step) % 1000)]);
        history.keep_up(&source).unwrap();
    };
    let slots = [(); 4].map(|()| {
        let catch_up = CatchUp::new(receiver.clone(), vec![0]);
        Network::new([source.clone()], 0).run_while(catch_up, &mut move_on).unwrap();
        receiver.head().slot
    });
    assert!(slots[0] < began_at + 20, "the first round was exact, and was not installed");
    history.check(&receiver).unwrap();
    assert!(source.head().slot > 250 && source.head().slot < receiver.head().slot + 20);
}

/// More is written during each round than the round fetches, so a later one would be longer still.
#[test]
fn a_round_that_outlasts_many_steps_of_its_sources_compaction_points_is_exact() {
    let mut history = History::new(0);
    history.keys = 1000;
    put_keys(&mut history, 1000);
    let limits = Limits { retained_bytes: 1 << 30, compaction_point_checkpoints: 20, ..limits() };
    let (sources, receiver) = ([(); 3].map(|()| create_with(limits)), create(&SimDisk::new()));
    sources.iter().for_each(|source| history.keep_up(source).unwrap());
    let began_at = sources[0].head();
    let move_on = |_: &mut Network, step| {
        history.append(vec![put(u64::from(step) % 1000)]);
        sources.iter().for_each(|source| history.keep_up(source).unwrap());
    };
    Network::new(sources.clone(), 0)
        .run_while(CatchUp::new(receiver.clone(), vec![0, 1, 2]), move_on)
        .unwrap();
    history.check(&receiver).unwrap();
    assert!(sources[0].head().slot > began_at.slot + 100);
    assert!(receiver.head().slot < began_at.slot + 20, "the first round was not exact");
}

#[test]
fn an_empty_store_can_copy_a_cluster_that_has_decided_nothing() {
    let source = create(&SimDisk::new());
    let receiver = Store::create(Arc::new(SimDisk::new()), limits(), 0, "unknown".into()).unwrap();
    Network::new([receiver.clone(), source], 0).run(CatchUp::new(receiver.clone(), vec![0, 1])).unwrap();
    History::new(0).check(&receiver).unwrap();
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
        put_keys(&mut history, 1000);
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

/// Between any two replies, the source's rows change by more than one reply holds.
#[test]
fn a_catch_up_ends_although_the_rows_change_faster_than_one_reply_a_round_trip() {
    let mut history = History::new(0);
    let source = create_with(Limits {
        reply_bytes: 1,
        retained_bytes: 1 << 30,
        compaction_point_checkpoints: 10_000,
        ..limits()
    });
    let receiver = create(&SimDisk::new());
    let (mut network, mut catch_up) =
        (Network::new([source.clone()], 0), CatchUp::new(receiver.clone(), vec![0]));
    let is_done = (0..500).any(|_| {
        // These appends fail, so only the table of request IDs grows.
        (0..10).for_each(|_| history.fail_an_append());
        history.keep_up(&source).unwrap();
        network.step(&mut catch_up).unwrap();
        catch_up.is_done()
    });
    assert!(is_done, "no round is ever exact");
    history.check(&receiver).unwrap();
}

/// Refusals come at once, and full replies often so late that another source, which stands at another slot, is asked too.
#[test]
fn pages_that_race_from_sources_at_different_slots_make_one_exact_state() {
    for seed in 0..100 {
        let (mut history, mut rng) = (History::new(seed), rng(seed));
        let [receiver, sources @ ..] = [seed, 0, 1, 2, 3].map(create_varied);
        history.grow(rng.random_range(0..30));
        history.keep_up(&receiver).unwrap();
        history.grow(40);
        sources.iter().for_each(|source| history.keep_up(source).unwrap());
        let mut catch_up = CatchUp::new(receiver.clone(), vec![0, 1, 2, 3]);
        let (mut under_way, mut now) = (std::collections::BTreeMap::new(), 0);
        let refusal_bytes = receiver.serve(&[], 0).len();
        while !catch_up.is_done() {
            while let Some(request) = catch_up.poll_request() {
                let response = sources[request.peer as usize].serve(&request.bytes, u64::MAX);
                let delay_max = if response.len() > refusal_bytes { 40 } else { 1 };
                under_way.insert((now + rng.random_range(1..=delay_max), request.id), response);
            }
            let ((due, id), response) = under_way.pop_first().unwrap();
            now = due;
            catch_up.handle_response(id, Some(response).filter(|_| rng.random_bool(0.95))).unwrap();
            if now < 1000 && rng.random_bool(0.05) {
                history.grow(rng.random_range(0..4));
                history.keep_up(&sources[rng.random_range(0..4)]).unwrap();
            }
            assert!(now < 1_000_000, "seed {seed} does not converge");
        }
        history.check(&receiver).unwrap();
    }
}
