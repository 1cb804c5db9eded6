//! Repairs that must fetch every key again, and keep the damaged store's sound log all the same.

use super::files::damage;
use super::keepers::{impoverish, write_keeping_history};
use super::*;

/// Damages a file of this `kind` in the only store that has the whole log. `meanwhile` gives the source of its repair.
fn assert_log_is_kept(kind: &str, mut history: History, meanwhile: impl FnOnce(&mut History) -> Store) {
    let (long, sound) = (Limits { retained_bytes: 1 << 30, ..limits() }, SimDisk::new());
    let old = Store::create(Arc::new(sound.clone()), long, 0, checkpoint(0)).unwrap();
    history.keep_up(&old).unwrap();
    let mut network = Network::new([meanwhile(&mut history)], 0);
    let name = sound.list().unwrap().into_iter().find(|name| name.starts_with(kind)).unwrap();
    for steps_to_power_loss in (0..200).step_by(10) {
        let disk = sound.copy();
        let mut first = CatchUp::new(damage(&disk, long, &name, 77).unwrap(), vec![0]).copying_index();
        for _ in 0..steps_to_power_loss {
            if !first.is_done() {
                network.step(&mut first).unwrap();
            }
        }
        let disk = disk.after_power_loss(0);
        let store = Store::open(Arc::new(disk.clone()), long).unwrap();
        if store.head().slot == 0 {
            network.run(CatchUp::new(store.clone(), vec![0]).copying_index()).unwrap();
        }
        maintenance(&store).unwrap();
        let store = Store::open(Arc::new(disk.after_power_loss(0)), long).unwrap();
        assert!(
            (1..=old.head().position).all(|at| store.read(at, 1, usize::MAX).is_ok()),
            "entries are lost"
        );
        while !store.scrub().unwrap() {}
        history.check(&store).unwrap();
        network = Network::new(network.peers.into_iter().flatten(), 0);
    }
}

#[test]
fn a_repair_keeps_its_log_although_its_source_has_forgotten_deletes() {
    let mut history = History::new(0);
    put_keys(&mut history, 100);
    assert_log_is_kept("rows", history, |history| {
        (0..100).for_each(|number| history.append(vec![Write::delete(key(number))]));
        (0..400).for_each(|number| history.append(vec![put(200 + number % 40)]));
        let source = follower(history).1;
        (0..10).for_each(|_| maintenance(&source).unwrap());
        source
    });
}

#[test]
fn a_repair_keeps_its_log_although_no_source_offers_an_index() {
    let mut history = History::new(0);
    write_keeping_history(&mut history, 150);
    assert_log_is_kept("index", history, |history| {
        let source = follower(history).1;
        impoverish(&source);
        assert!(source.is_history_short() && source.status().first > 1);
        source
    });
}
