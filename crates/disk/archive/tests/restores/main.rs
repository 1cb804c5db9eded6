//! Plays continuous backups and restores from seeds: with holes, successions, purges, changes of rights, wrong clocks, and stores
//! that are slow, down, full or tampered with. `SEEDS=FROM..TO` plays others.

mod cluster;
mod oracle;
mod world;

use std::cell::RefCell;
use std::io::{self, Read};

use quorumline_archive::*;
use quorumline_state::{Cause, ClusterVersion, History, OldLeases};
use quorumline_store::Store;
use rand::RngExt;
use rand::seq::IndexedRandom;

use self::cluster::{Cluster, InMemory, RETAINED_BYTES};
use self::oracle::State;
use self::world::{Faults, KEEP_MS, World};

const STEPS: usize = 120;

/// The archive as a command sees it. If that `is_slow`, the world goes on meanwhile.
#[derive(Clone, Copy)]
struct View<'a> {
    world: &'a RefCell<World>,
    is_slow: bool,
}

impl View<'_> {
    fn wait(&self, one_in: u32) {
        let world = &mut *self.world.borrow_mut();
        if self.is_slow && world.dice.random_ratio(1, one_in) {
            world.step();
        }
    }
}

impl Files for View<'_> {
    fn list(&self, kind: Kind, from: u64) -> Result<Vec<Listed>> {
        self.wait(2);
        Ok(self.world.borrow().list(kind, from))
    }

    fn fetch<'a>(&'a self, _: &[&Listed]) -> Box<dyn Fetched + 'a> {
        Box::new(*self)
    }

    fn signer(&self, _: &Name, Signed { statement, signature, .. }: &Signed) -> Result<Option<Signer>> {
        let key = signature.strip_suffix(&statement[..]).filter(|key| key.len() == 64);
        let key = key.ok_or_else(|| io::Error::other("no member has signed it"))?;
        Ok(Some(Signer { cluster: "cluster".into(), key: String::from_utf8_lossy(key).into() }))
    }
}

impl Fetched for View<'_> {
    fn next<'a>(&'a mut self, piece: &Listed) -> Result<Box<dyn Read + 'a>> {
        self.wait(16);
        let bytes = self.world.borrow().files.get(&piece.path).map(|(_, bytes)| bytes.clone());
        Ok(Box::new(io::Cursor::new(bytes.ok_or(io::Error::from(io::ErrorKind::NotFound))?)))
    }
}

/// Begins a new history in the store, and keeps the later restrictions in it.
fn begin(world: &RefCell<World>, store: Store, later: &Later) -> Result<(Store, Enforced)> {
    let (world, position) = (&mut *world.borrow_mut(), store.head().position);
    world.now_ms += 1000;
    let history = History { id: world.dice.random(), began_at_micros: world.now_ms * 1000 };
    let cause = Cause::Restore { first_position: history.began_at_micros, leases: OldLeases::Kept };
    store.begin_history(history, cause, (!world.stays_old).then_some(ClusterVersion::NEWEST))?;
    later.enforce(&store, position, &Default::default()).map(|enforced| (store, enforced))
}

fn restore(view: View, target: Target) -> Result<(Store, Enforced)> {
    let archive = Archive::open(view)?;
    let plan = archive.catalog.plan(target)?;
    let later = archive.later(Some(plan.snapshot), &InMemory)?;
    begin(view.world, archive.replay(&plan, target, &later, &InMemory)?, &later)
}

/// A moment that the archive lists, and that will not expire for a while.
fn pick_moment(world: &mut World) -> Option<usize> {
    let is_kept = |it: &oracle::Moment| it.was_listed && it.real_ms + KEEP_MS * 2 / 3 >= world.now_ms;
    let kept = Vec::from_iter((0..world.moments.len()).filter(|it| is_kept(&world.moments[*it])));
    kept.choose(&mut world.dice).copied()
}

/// If the archive `may_refuse`, only a restore that succeeds must be right.
fn check_a_restore(view: View, may_refuse: bool) {
    let Some(at) = pick_moment(&mut view.world.borrow_mut()) else { return };
    let (listed, has_times) = (view.world.borrow().moments.clone(), !view.world.borrow().has_had_wrong_clock);
    let is_inside =
        listed.get(at + 1).is_some_and(|next| next.was_listed && !next.is_start && !listed[at].is_start);
    let is_by_time = has_times && is_inside && view.world.borrow_mut().dice.random();
    let target =
        if is_by_time { Target::TimeMs(listed[at].log_ms) } else { Target::Position(listed[at].position) };
    match restore(view, target) {
        Ok((store, Enforced { open_rights, .. })) => {
            let World { stays_old, moments, .. } = &*view.world.borrow();
            assert!(*stays_old || open_rights.is_empty(), "{open_rights:?} are called open");
            oracle::check(&State::of(&store), &open_rights, at, &listed, moments)
        }
        Err(error) => assert!(may_refuse, "cannot restore {target:?}: {error:?}"),
    }
}

fn check_the_verification(view: View) {
    let faults = Archive::open(view).unwrap().verify(None).unwrap().faults;
    // Until the snapshot after a hole is stored, the archive's end cannot be restored.
    let awaits_snapshot = |error: &Error| {
        ["the log from", "the log after", "it has no snapshot"]
            .iter()
            .any(|it| error.to_string().starts_with(it))
    };
    assert!(faults.iter().all(awaits_snapshot), "a sound archive has faults: {faults:?}");
}

fn export(store: &Store) -> Vec<u8> {
    let mut backup = Vec::new();
    store.export(&mut backup).unwrap();
    backup
}

/// From a point of the archive, from a survivor that reaches beyond it, or from a single backup.
fn succeed(view: View, single: Option<Vec<u8>>) {
    let import = |backup: Vec<u8>| InMemory.import(&mut &backup[..], RETAINED_BYTES).unwrap();
    let at = pick_moment(&mut view.world.borrow_mut());
    let choice = view.world.borrow_mut().dice.random_range(0..4);
    let store = match (at, single) {
        (_, Some(backup)) if choice < 2 => begin(view.world, import(backup), &Later::default()),
        (Some(at), _) if choice < 3 => {
            let position = view.world.borrow().moments[at].position;
            restore(view, Target::Position(position))
        }
        _ => {
            let backup = view.world.borrow().cluster.export();
            begin(view.world, import(backup), &Archive::open(view).unwrap().later(None, &InMemory).unwrap())
        }
    };
    view.world.borrow_mut().succeed(&export(&store.unwrap().0));
}

/// Changes the files while `check` runs.
fn tamper(view: View, change: impl FnOnce(&mut World), check: impl FnOnce()) {
    let files = view.world.borrow().files.clone();
    change(&mut view.world.borrow_mut());
    check();
    view.world.borrow_mut().files = files;
}

fn hide_the_last_restrictions(view: View) {
    let hide = |world: &mut World| {
        let from = world.catalog().restrictions.last().map_or(0, |it| it.name.end.position);
        world.files.retain(|_, (it, _)| it.name.kind != Kind::Restrictions || it.name.end.position < from);
    };
    tamper(view, hide, || check_a_restore(view, true));
}

fn check_refused(view: View, words: &str) {
    let faults = Archive::open(view).unwrap().verify(None).unwrap().faults;
    let refusal = restore(view, Target::Latest).err();
    assert!(format!("{faults:?}").contains(words), "the verification does not say {words:?}: {faults:?}");
    assert!(format!("{refusal:?}").contains(words), "the restore does not say {words:?}: {refusal:?}");
}

/// Ends the faults, and goes on until every job has stored all that there is.
fn settle(world: &mut World, faults: Faults) {
    (world.faults, world.is_idle) = (faults, true);
    let (since_ms, position) = (world.now_ms, world.cluster.head().position);
    let is_complete = |world: &World| {
        world.processes.iter().all(|it| it.job.position == position && it.job.complete_at_ms > since_ms)
    };
    assert!((0..100).any(|_| (world.step(), is_complete(world)).1), "a job is stuck, or says so");
}

fn check_forgeries(view: View) {
    let mut world = view.world.borrow_mut();
    world.put("k0", "before the theft".into());
    settle(&mut world, Faults::default());
    let (stolen_backup, stolen_key) = (world.cluster.export(), world.revoke_replica());
    settle(&mut world, Faults::default());
    let (is_old, head) = (world.is_old, world.cluster.head());
    drop(world);

    let store = begin(
        view.world,
        InMemory.import(&mut &stolen_backup[..], RETAINED_BYTES).unwrap(),
        &Later::default(),
    );
    let mut thief = Cluster::new(Some(&export(&store.unwrap().0)), stolen_key, is_old, 1);
    let add = |world: &mut World| thief.snapshot().iter().for_each(|it| _ = world.add_file(it));
    tamper(view, add, || check_refused(view, "RevokedSigner"));

    // Its body is no log, which only a reader that parses it first would find out.
    thief.key.clear();
    let name = Name { kind: Kind::Log, cluster: 1, start: head, end: Point { slot: head.slot + 1, ..head } };
    let add = |world: &mut World| _ = world.add_file(&thief.sign(name, b"garbled", 0));
    tamper(view, add, || check_refused(view, "no member has signed it"));

    if !is_old {
        let hide = |world: &mut World| {
            world.files.retain(|_, (it, _)| {
                it.name.kind == Kind::Restrictions || it.name.end.position < head.position - 1
            })
        };
        tamper(view, hide, || check_refused(view, "is missing"));
    }
}

/// One that begins with release 0.4.0 is played twice: with successors of this release, and of that one.
fn play(seed: u64) {
    let world = World::new(seed);
    let is_old = world.is_old;
    play_in(&RefCell::new(world));
    if is_old {
        play_in(&RefCell::new(World { stays_old: true, ..World::new(seed) }));
    }
}

fn play_in(world: &RefCell<World>) {
    let (quick, slow) = (View { world, is_slow: false }, View { world, is_slow: true });
    let mut single = None;
    for _ in 0..STEPS {
        world.borrow_mut().step();
        let choice = world.borrow_mut().dice.random_range(0..100);
        match choice {
            0..15 => world.borrow_mut().cause_a_fault(),
            15..25 => check_a_restore(quick, false),
            25..28 => check_a_restore(slow, false),
            28..30 => check_the_verification(slow),
            30..34 => hide_the_last_restrictions(quick),
            34..40 => single = Some(world.borrow().cluster.export()),
            40..43 => succeed(quick, single.take()),
            _ => {}
        }
    }
    let message_ms = world.borrow().faults.message_ms;
    world.borrow_mut().put("k0", "last".into());
    settle(&mut world.borrow_mut(), Faults { message_ms, ..Faults::default() });
    check_forgeries(quick);

    // The store fills up. Once its oldest files have expired, there is room again.
    let world = &mut *world.borrow_mut();
    if !world.has_had_wrong_clock {
        (world.faults.room, world.is_idle) = (Some(world.files.len()), false);
        let end = world.cluster.head().position;
        let has_grown = |world: &World| world.catalog().newest().unwrap().name.end.position > end;
        assert!((0..100).any(|_| (world.step(), has_grown(world)).1), "a full archive is never pruned");
    }
}

#[test]
fn every_point_that_is_kept_restores_exactly_less_what_was_purged_or_revoked_later() {
    let chosen = std::env::var("SEEDS").unwrap_or("0..200,480..481,1203..1205".into());
    let seeds = chosen.split(',').flat_map(|span| {
        let (from, to) = span.split_once("..").expect("SEEDS is FROM..TO");
        from.parse().unwrap()..to.parse().unwrap()
    });
    let failed = Vec::from_iter(seeds.filter(|seed| std::panic::catch_unwind(|| play(*seed)).is_err()));
    assert!(failed.is_empty(), "{} seeds fail: {failed:?}", failed.len());
}

#[test]
fn a_restore_does_without_restrictions_from_before_its_snapshot_that_cannot_be_read() {
    let has_restored = |seed: &u64| {
        let world = &RefCell::new(World::new(*seed));
        (0..STEPS).for_each(|_| world.borrow_mut().step());
        let (view, end) =
            (View { world, is_slow: false }, world.borrow().catalog().newest().unwrap().name.end);
        // A successor goes on in the same archive.
        if seed % 2 == 1 {
            let backup = world.borrow().cluster.export();
            let store = InMemory.import(&mut &backup[..], RETAINED_BYTES).unwrap();
            let (store, _) = begin(world, store, &Later::default()).unwrap();
            world.borrow_mut().succeed(&export(&store));
            settle(&mut world.borrow_mut(), Faults::default());
        }
        let (catalog, target) = (
            world.borrow().catalog(),
            if seed % 2 == 1 { Target::Position(end.position) } else { Target::Latest },
        );
        let base = catalog.plan(target).unwrap().snapshot.name.end.position;
        let [oldest, next, ..] = &catalog.restrictions[..] else { return false };
        world.borrow_mut().files.get_mut(&oldest.path).unwrap().1 = "unreadable".into();
        let is_needless = next.name.end.position <= base;
        assert_eq!(restore(view, target).is_ok(), is_needless, "seed {seed}");
        is_needless
    };
    assert!([0, 1].iter().all(|first| (*first..20).step_by(2).filter(has_restored).count() > 0));
}
