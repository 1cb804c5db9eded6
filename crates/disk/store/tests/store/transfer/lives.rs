//! Stores that only ever learn from each other, so that whatever one of them gets wrong is passed on.

use quorumline_disk::Fault;
use quorumline_store::Error;
use rand_chacha::ChaCha8Rng;

use super::*;

struct Member {
    disk: SimDisk,
    store: Store,
    limits: Limits,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Files {
    Built,
    CopiedAndDamaged,
}

impl Member {
    fn new(limits: Limits) -> Self {
        let disk = SimDisk::new();
        Self { store: Store::create(Arc::new(disk.clone()), limits, 0, checkpoint(0)).unwrap(), disk, limits }
    }

    fn lose_power(&mut self, seed: u64) {
        self.disk = self.disk.after_power_loss(seed);
        self.store = Store::open(Arc::new(self.disk.clone()), self.limits).unwrap();
    }

    fn damage(&mut self, rng: &mut ChaCha8Rng) {
        self.lose_power(rng.random());
        let names = self.disk.list().unwrap();
        let name = &names[rng.random_range(0..names.len())];
        if let Some(store) = files::damage(&self.disk, self.limits, name, rng.random()) {
            self.store = store;
        }
    }

    fn restore(&mut self) {
        let (mut backup, disk) = (Vec::new(), SimDisk::new());
        let slot = self.store.export(&mut backup).unwrap().slot;
        self.store =
            Store::import(Arc::new(disk.clone()), self.limits, &backup[..], slot, checkpoint(slot)).unwrap();
        self.disk = disk;
    }

    /// Goes some way with one piece of work, with maintenance in between.
    fn work(&self, history: &History, peer: &Store, files: Files, rng: &mut ChaCha8Rng) -> Result<(), Error> {
        let (store, mut network) = (&self.store, Network::new([peer.clone()], rng.random()));
        match rng.random_range(0..4) {
            0 => history.feed(store, history.last_slot().min(store.head().slot + 10))?,
            1 => {
                history.keep_up(peer)?;
                if store.head().slot < history.last_slot() {
                    let catch_up = CatchUp::new(store.clone(), vec![0]);
                    network.run(if files == Files::Built { catch_up } else { catch_up.copying_index() })?;
                }
            }
            2 => {
                let mut backfill = Backfill::new(store.clone(), vec![0]);
                for _ in 0..rng.random_range(1..60) {
                    if !backfill.is_done() {
                        network.step(&mut backfill)?;
                    }
                    if rng.random_bool(0.3) {
                        store.maintain()?;
                    }
                }
            }
            _ => maintenance(store)?,
        }
        Ok(())
    }
}

#[test]
fn keys_and_whole_requests_outlast_any_order_of_transfers_restores_and_power_losses() {
    live(0..20, Files::Built);
}

#[test]
fn they_also_outlast_copied_indexes_and_damaged_files() {
    live(0..40, Files::CopiedAndDamaged);
}

fn live(seeds: std::ops::Range<u64>, files: Files) {
    for seed in seeds {
        let (mut rng, mut history) = (rng(seed), History::new(seed));
        let retained_bytes = [1024, 4096, 16_384][seed as usize % 3];
        let limits = Limits { retained_bytes, compacted_bytes: [256, 1024][seed as usize % 2], ..limits() };
        let mut members = [0, 1, 2].map(|_| Member::new(limits));
        for _ in 0..150 {
            history.grow(rng.random_range(0..4));
            if rng.random_bool(0.1) {
                history.append((0..history.keys.min(rng.random_range(1..30))).map(put).collect());
            }
            members.rotate_left(rng.random_range(0..3));
            let [member, peer, _] = &mut members;
            match rng.random_range(0..20) {
                0 => *member = Member::new(limits),
                1 => member.restore(),
                2..6 => {
                    member.disk.fail_after(rng.random_range(0..60), Fault::Dead);
                    _ = member.work(&history, &peer.store, files, &mut rng);
                    member.lose_power(rng.random());
                }
                6..8 if files == Files::CopiedAndDamaged => member.damage(&mut rng),
                _ => member.work(&history, &peer.store, files, &mut rng).unwrap(),
            }
            history.check(&member.store).unwrap();
            let first = member.store.status().first;
            let is_held = member.store.read(first, 1, 1).is_ok();
            let is_within_request = first > 1 && history.ledger.log[first as usize - 2].continued;
            assert!(
                !(is_held && is_within_request),
                "seed {seed}: the log begins within a request, at {first}"
            );
        }
    }
}
