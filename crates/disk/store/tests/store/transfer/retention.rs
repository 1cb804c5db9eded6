//! The cluster's retention takes the place of a store's own, wherever that store gets its state from.

use super::*;

/// Six hundred entries, which is many times what the stores' own limits retain.
fn long_history() -> History {
    let mut history = History::new(0).at_newest_version();
    history.set_retention(1 << 30);
    put_keys(&mut history, 600);
    history
}

#[test]
fn a_store_follows_the_clusters_retention_up_and_down_and_across_a_restart() {
    let (mut history, disk) = (long_history(), SimDisk::new());
    founder(&history, &disk, limits());
    let store = Store::open(Arc::new(disk.copy()), limits()).unwrap();
    maintenance(&store).unwrap();
    assert_eq!((store.status().first, store.retained_bytes()), (1, 1 << 30));
    history.set_retention(2000);
    history.keep_up(&store).unwrap();
    maintenance(&store).unwrap();
    assert!(store.status().first > 1 && store.status().kept_bytes >= 2000);
    history.check(&store).unwrap();
}

#[test]
fn applying_does_not_wait_for_the_trimming_of_a_lowered_retention_but_the_log_stays_bounded() {
    let mut history = History::new(0).at_newest_version();
    history.set_retention(1 << 30);
    (0..5).for_each(|_| put_keys(&mut history, 600));
    let store = founder(&history, &SimDisk::new(), limits());
    let before = store.status().log_bytes;
    history.set_retention(2000);
    let mut slots = 0;
    while slots == 0 || store.has_room() {
        put_keys(&mut history, 10);
        history.feed(&store, history.last_slot()).unwrap();
        store.checkpoint().unwrap();
        slots += 1;
        assert!(store.status().log_bytes < before + 2 * limits().unwritten_bytes_max, "the log has no bound");
    }
    assert!(slots > 10, "applying stopped after {slots} slots");
}

/// The first source is on a disk that holds more than the empty store's own retention, and less than the cluster's.
#[test]
fn an_empty_store_fetches_the_clusters_retention_and_not_its_own() {
    let history = long_history();
    let (short, long) =
        (founder(&history, &SimDisk::new(), limits()), founder(&history, &SimDisk::new(), limits()));
    short.fit_retention(50_000);
    maintenance(&short).unwrap();
    assert!(short.status().first > 1);
    let (store, mut network) = (create_with(limits()), Network::new([short, long], 0));
    network.run(CatchUp::new(store.clone(), vec![0])).unwrap();
    network.run(Backfill::new(store.clone(), vec![0, 1])).unwrap();
    maintenance(&store).unwrap();
    assert_eq!((store.status().first, store.status().missing), (1, 0));
}
