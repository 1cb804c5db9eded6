//! The retained log across a jump: what is kept, what is skipped, and what is backfilled.

use super::*;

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
fn a_catch_up_skips_only_entries_that_enough_stores_hold() {
    for replicated_to in [0, 1, 60, 100, 101] {
        let mut history = History::new(0);
        history.append(vec![put(0)]);
        let (receiver, lagging) = (untrimmed(&history), untrimmed(&history));
        (0..100).for_each(|_| history.append(vec![put(1)]));
        let mut network = Network::new([lagging.clone(), untrimmed(&history), lagging], 0);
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
    let (go_between, receiver) = (untrimmed(&history), untrimmed(&history));
    (0..100).for_each(|_| history.append(vec![put(1)]));
    Network::new([untrimmed(&history)], 0).run(CatchUp::new(go_between.clone(), vec![0])).unwrap();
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
fn a_source_does_not_pass_on_its_own_gap_once_too_few_stores_hold_that() {
    for seed in 0..10 {
        let mut history = History::new(0);
        let (go_between, receiver) = (untrimmed(&history), untrimmed(&history));
        (0..100).for_each(|_| history.append(vec![put(1)]));
        let whole = untrimmed(&history);
        Network::new([whole.clone()], 0).run(CatchUp::new(go_between.clone(), vec![0])).unwrap();
        let mut network = Network::new([go_between, whole], seed);
        network.replicated_to = 30;
        network.run(CatchUp::new(receiver.clone(), network.numbers())).unwrap();
        assert_eq!(receiver.holes(), std::slice::from_ref(&(1..31)));
        history.check(&receiver).unwrap();
    }
}

#[test]
fn a_catch_up_that_starts_from_nothing_keeps_our_own_log() {
    let mut history = History::new(0);
    let (receiver, source, repaired) = (untrimmed(&history), untrimmed(&history), create(&SimDisk::new()));
    history.keys = 100;
    (0..50).for_each(|number| history.append(vec![put(number)]));
    history.keep_up(&receiver).unwrap();
    (0..40).for_each(|number| history.append(vec![Write::delete(key(number))]));
    history.keep_up(&source).unwrap();
    // Filled from nothing, this store has none of the log, and soon forgets the deletes.
    Network::new([source], 0).run(CatchUp::new(repaired.clone(), vec![0])).unwrap();
    maintenance(&repaired).unwrap();
    Network::new([repaired], 0).run(CatchUp::new(receiver.clone(), vec![0])).unwrap();
    history.check(&receiver).unwrap();
    assert_eq!(receiver.status().missing, 40);
}

#[test]
fn a_hole_goes_with_no_peer_as_soon_as_the_log_after_it_is_all_that_must_be_retained() {
    let mut history = History::new(0);
    history.append(vec![put(1)]);
    let (frame_bytes, meta_bytes) = (18, 10);
    let entry_bytes = frame_bytes + meta_bytes + key(1).len() as u64 + 30;
    let receiver = create_with(Limits { retained_bytes: 10 * entry_bytes, ..limits() });
    history.keep_up(&receiver).unwrap();
    (0..100).for_each(|_| history.append(vec![put(1)]));
    Network::new([untrimmed(&history)], 0).run(CatchUp::new(receiver.clone(), vec![0])).unwrap();
    for (entries, first, missing) in [(9, 1, 100), (1, 102, 0)] {
        (0..entries).for_each(|_| history.append(vec![put(1)]));
        history.keep_up(&receiver).unwrap();
        receiver.checkpoint().unwrap();
        maintenance(&receiver).unwrap();
        assert_eq!((receiver.status().first, receiver.status().missing), (first, missing));
    }
}
