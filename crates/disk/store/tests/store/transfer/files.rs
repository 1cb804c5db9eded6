//! Catch-ups that copy a peer's index as whole files, and those that keep a damaged store's sound files.

use quorumline_disk::Fault;
use quorumline_store::{Error, is_numbered_file};

use super::*;

fn by_files(store: &Store, peers: u32) -> CatchUp {
    CatchUp::new(store.clone(), (0..peers).collect()).copying_index()
}

fn many_keys() -> History {
    let mut history = History::new(0);
    history.keys = 600;
    put_keys(&mut history, 600);
    history.grow(20);
    history
}

/// The contents of the files of one kind, sorted.
fn contents(disk: &SimDisk, kind: &str) -> Vec<Vec<u8>> {
    let names = disk.list().unwrap().into_iter().filter(|name| name.starts_with(kind));
    let mut contents = Vec::from_iter(names.map(|name| disk.open(&name).unwrap().read_all().unwrap()));
    contents.sort();
    contents
}

fn has_index_of(receiver: &SimDisk, source: &SimDisk) -> bool {
    contents(source, "index").iter().all(|file| contents(receiver, "index").contains(file))
}

/// Flips a bit of this file, and gives the store that replaces the damaged one. `None` if that bit does not count.
pub fn damage(disk: &SimDisk, limits: Limits, name: &str, bit: u64) -> Option<Store> {
    let damage = find_damage(disk, limits, name, bit)?;
    Some(Store::replace_damaged(Arc::new(disk.clone()), limits, &damage, 0, checkpoint(0)).unwrap())
}

fn find_damage(disk: &SimDisk, limits: Limits, name: &str, bit: u64) -> Option<Error> {
    disk.flip_bit(name, bit % (8 * disk.open(name).unwrap().size().unwrap()).max(1));
    let scrub = |store: Store| {
        while !store.scrub()? {}
        Ok(())
    };
    Store::open(Arc::new(disk.clone()), limits).and_then(scrub).err()
}

#[test]
fn an_empty_store_gets_a_peers_index_byte_for_byte() {
    let (history, disk) = (many_keys(), SimDisk::new());
    let ((source_disk, source), receiver) = (follower(&history), create(&disk));
    Network::new([source], 0).run(by_files(&receiver, 1)).unwrap();
    assert!(has_index_of(&disk, &source_disk));
    assert_eq!(receiver.head().slot, history.last_slot());
    history.check(&receiver).unwrap();
}

#[test]
fn a_copied_index_is_right_while_the_sources_write_merge_trim_and_lose_replies() {
    for seed in 0..60 {
        let (mut history, disk) = (History::new(seed), SimDisk::new());
        history.grow(150);
        let (sources, receiver) = ([follower(&history).1, untrimmed(&history)], create(&disk));
        let mut network = Network::new(sources.clone(), seed);
        network.mishap_share = 0.05;
        let move_on = |_: &mut Network, step: u32| {
            history.grow(u64::from(step < 300));
            history.keep_up(&sources[step as usize % 2]).unwrap();
        };
        network.run_while(by_files(&receiver, 2), move_on).unwrap();
        history.check(&receiver).unwrap();
        history.grow(50);
        history.keep_up(&receiver).unwrap();
        history.check(&open(&disk.after_power_loss(seed)).unwrap()).unwrap();
    }
}

#[test]
fn a_source_that_dies_hangs_or_has_a_damaged_index_costs_only_time() {
    let history = many_keys();
    for fault in ["dies", "hangs", "is damaged"] {
        let ((source_disk, source), receiver) = (follower(&history), create(&SimDisk::new()));
        let mut network = Network::new([source, untrimmed(&history)], 0);
        let strike = |network: &mut Network, step| match (fault, step) {
            ("dies", 8) => network.peers[0] = None,
            ("hangs", 8) => network.silent = Some(0),
            ("is damaged", 0) => {
                let names = source_disk.list().unwrap().into_iter().filter(|name| name.starts_with("index"));
                names.for_each(|name| source_disk.flip_bit(&name, 100));
            }
            _ => {}
        };
        network.run_while(by_files(&receiver, 2), strike).unwrap();
        while !receiver.scrub().unwrap() {}
        assert_eq!(receiver.head().slot, history.last_slot(), "the source {fault}");
        history.check(&receiver).unwrap();
    }
}

#[test]
fn damage_costs_one_segment_or_the_index_and_the_rest_of_the_log_stays() {
    let history = many_keys();
    let ((sound, _), source) = (follower(&history), follower(&history).1);
    let mut network = Network::new([source], 0);
    let whole = network.run(by_files(&create(&SimDisk::new()), 1)).unwrap();
    for name in sound.list().unwrap().into_iter().filter(|name| is_numbered_file(name)) {
        let disk = sound.copy();
        let store = damage(&disk, limits(), &name, 77).unwrap();
        assert_eq!(store.get(&key(0)).unwrap().position, 0, "nothing is read before a peer has checked it");
        let fetched = network.run(by_files(&store, 1)).unwrap();
        let share = if name.starts_with("index") { 2 } else { 8 };
        assert!(fetched < whole / share, "{name} has cost {fetched} bytes of {whole}");
        let log = contents(&disk, "log");
        let lost = contents(&sound, "log").iter().filter(|file| !log.contains(file)).count();
        assert!(
            lost <= 1 + usize::from(name.starts_with("log")),
            "only the unsealed segment goes with {name}"
        );
        network.run(Backfill::new(store.clone(), vec![0])).unwrap();
        assert_eq!((store.head().slot, store.status().missing), (history.last_slot(), 0));
        while !store.scrub().unwrap() {}
        history.check(&store).unwrap();
    }
}

#[test]
fn a_repair_keeps_every_sound_entry_however_short_the_log_of_its_source_is() {
    [8 << 10, 1 << 20].into_iter().for_each(repair_beside_a_short_log);
}

fn repair_beside_a_short_log(segment_bytes: u64) {
    let long = Limits { retained_bytes: 1 << 30, segment_bytes, memtable_bytes: 1 << 20, ..limits() };
    let (mut history, sound) = (many_keys(), SimDisk::new());
    history.keep_up(&Store::create(Arc::new(sound.clone()), long, 0, checkpoint(0)).unwrap()).unwrap();
    history.grow(2);
    let mut network = Network::new([follower(&history).1], 0);
    for kind in ["rows", "index"] {
        for replicated_to in [0, 300, u64::MAX] {
            // Without a sealed segment there is no index.
            let Some(name) = sound.list().unwrap().into_iter().find(|name| name.starts_with(kind)) else {
                continue;
            };
            let disk = sound.copy();
            let store = damage(&disk, long, &name, 77).unwrap();
            network.replicated_to = replicated_to;
            network.run(by_files(&store, 1)).unwrap();
            network.run(Backfill::new(store.clone(), vec![0])).unwrap();
            maintenance(&store).unwrap();
            let store = Store::open(Arc::new(disk.after_power_loss(0)), long).unwrap();
            assert_eq!((store.status().first, store.status().missing), (1, 0), "{kind}, {replicated_to}");
            history.check(&store).unwrap();
        }
    }
}

#[test]
fn a_repair_whose_better_source_leaves_for_a_while_ends_with_all_that_the_cluster_retains() {
    let first_after_repair = |retention: u64, does_leave: bool| {
        let (mut history, sound) = (History::new(0).at_newest_version(), SimDisk::new());
        history.keys = 600;
        history.set_retention(retention);
        put_keys(&mut history, 20);
        let behind = founder(&history, &SimDisk::new(), limits());
        put_keys(&mut history, 600);
        let long = Limits { retained_bytes: 1 << 30, ..limits() };
        founder(&history, &sound, long);
        let current = founder(&history, &SimDisk::new(), limits());
        let name = sound.list().unwrap().into_iter().find(|name| name.starts_with("rows")).unwrap();
        let store = damage(&sound.copy(), long, &name, 77).unwrap();
        let mut network = Network::new([current.clone(), behind], 0);
        if does_leave {
            network.run(CatchUp::new(store.clone(), vec![1]).copying_index()).unwrap();
        }
        network.run(by_files(&store, 1)).unwrap();
        network.run(Backfill::new(store.clone(), vec![0])).unwrap();
        assert_eq!(list(&store, b"", store.head().position).unwrap().len(), 600);
        let is_kept = |position: &u64| store.read(*position, 1, 1 << 20).is_ok();
        ((1..=620).rev().take_while(is_kept).last().unwrap(), current.status().first)
    };
    for does_leave in [false, true] {
        assert_eq!(first_after_repair(1 << 30, does_leave), (1, 1));
        let (first, sources_first) = first_after_repair(10_000, does_leave);
        assert!(sources_first > 21 && first <= sources_first, "it lacks entries that its source has");
    }
}

/// The two logs differ in their values, in the order of their keys and in their clients, and in no size.
#[test]
fn a_file_of_the_right_size_with_other_contents_is_found_at_the_start_and_mended() {
    let [ours, other] = [0, 1].map(|twist| {
        let mut history = History::new(twist).at_newest_version();
        let put = |number: u64| {
            Write::put(Some(format!("a/{:03}", number ^ twist).into()), vec![twist as u8; 30].into())
        };
        (0..100).for_each(|number| history.append(vec![put(2 * number), put(2 * number + 1)]));
        history
    });
    let [sound, foreign] = [&ours, &other].map(|history| {
        let disk = SimDisk::new();
        let store = Store::found(Arc::new(disk.clone()), limits(), 0, checkpoint(0)).unwrap();
        history.keep_up(&store).map(|()| disk).unwrap()
    });
    let source = open(&sound.copy()).unwrap();
    let mut kinds = std::collections::BTreeSet::new();
    for name in sound.list().unwrap().into_iter().filter(|name| is_numbered_file(name)) {
        let (kind, right) = (name.split_once('-').unwrap().0, sound.open(&name).unwrap().read_all().unwrap());
        let Some(wrong) = contents(&foreign, kind).into_iter().find(|it| it.len() == right.len()) else {
            continue;
        };
        let disk = sound.copy();
        disk.open(&name).unwrap().write_at(0, &wrong).unwrap();
        let damage = open(&disk).err().unwrap_or_else(|| panic!("another {name} is believed"));
        let store = Store::replace_damaged(Arc::new(disk), limits(), &damage, 0, checkpoint(0)).unwrap();
        Network::new([source.clone()], 0).run(by_files(&store, 1)).unwrap();
        ours.check(&store).unwrap();
        kinds.insert(kind.to_owned());
    }
    assert!(["index", "log", "thinned"].iter().all(|kind| kinds.contains(*kind)), "{kinds:?}");
}

#[test]
fn an_older_segment_of_the_right_size_is_found() {
    let mut history = History::new(0);
    (0..60).for_each(|_| history.append(vec![put(0)]));
    let (disk, _) = follower(&history);
    let read = |name: &String| disk.open(name).unwrap().read_all().unwrap();
    let mut names = Vec::from_iter(disk.list().unwrap().into_iter().filter(|name| name.starts_with("log")));
    names.sort();
    let pair = names.windows(2).find(|pair| read(&pair[0]).len() == read(&pair[1]).len()).unwrap();
    disk.open(&pair[1]).unwrap().write_at(0, &read(&pair[0])).unwrap();
    assert!(matches!(open(&disk), Err(Error::Damaged { file, .. }) if file == pair[1]));
}

#[test]
fn files_that_are_sound_one_by_one_are_not_kept_by_a_store_that_found_them_wrong() {
    let (disk, _) = follower(&many_keys());
    let file = disk.list().unwrap().into_iter().find(|name| name.starts_with("thinned")).unwrap();
    let damage = Error::Damaged { file, detail: "an entry is missing" };
    Store::replace_damaged(Arc::new(disk.clone()), limits(), &damage, 0, checkpoint(0)).unwrap();
    assert!(contents(&disk, "thinned").is_empty() && contents(&disk, "index").is_empty());
}

#[test]
fn a_power_loss_at_any_step_of_a_repair_leaves_a_store_that_can_be_repaired() {
    let mut history = History::new(1);
    history.grow(60);
    let (sound, _) = follower(&history);
    history.grow(10);
    let mut network = Network::new([follower(&history).1], 0);
    for kind in ["thinned", "log", "index", "rows"] {
        let name = sound.list().unwrap().into_iter().find(|name| name.starts_with(kind)).unwrap();
        for step in 0.. {
            let disk = sound.copy();
            let found = find_damage(&disk, limits(), &name, 77).unwrap();
            let replace = |disk: &SimDisk| {
                Store::replace_damaged(Arc::new(disk.clone()), limits(), &found, 0, checkpoint(0))
            };
            disk.fail_after(step, Fault::Dead);
            let has_ended = replace(&disk).and_then(|store| network.run(by_files(&store, 1))).is_ok();
            let disk = disk.after_power_loss(step);
            let is_replaced = |store: &Store| [0, history.last_slot()].contains(&store.head().slot);
            let store = open(&disk).ok().filter(is_replaced).unwrap_or_else(|| replace(&disk).unwrap());
            if store.head().slot == 0 {
                network.run(by_files(&store, 1)).unwrap();
            }
            while !store.scrub().unwrap() {}
            history.check(&store).unwrap();
            if has_ended {
                break;
            }
        }
    }
}
