//! A replay gives the state that the replica had, and later restrictions hold in it.

use std::sync::Arc;

use bytes::Bytes;
use quorumline_archive::{Error, Kind, Later, Name, Point, Replay, Restrictions, Seal, Slot, Target};
use quorumline_disk::SimDisk;
use quorumline_pack as pack;
use quorumline_state::limits::PURGES_MAX;
use quorumline_state::*;
use quorumline_store::{Limits, Store};

fn empty() -> Store {
    Store::found(Arc::new(SimDisk::new()), Limits::new(1 << 30), 0, Bytes::new()).unwrap()
}

/// A replica's store, and the log piece that it would send.
struct Source {
    store: Store,
    slots: Vec<Slot>,
    sequence: u64,
}

impl Source {
    fn new() -> Self {
        Self { store: empty(), slots: Vec::new(), sequence: 0 }
    }

    fn request(&mut self, operation: Operation) -> Command {
        self.sequence += 1;
        let id = RequestId { client: ClientId { issued_at: 0, nonce: 1 }, sequence: self.sequence };
        Command::Request(Request { operation, ..Request::append(id, Vec::new()) })
    }

    fn puts(&mut self, pairs: &[(&str, &str)]) -> Command {
        let put =
            |(key, value): &(&str, &str)| Write::put(Some(key.to_string().into()), value.to_string().into());
        self.request(Operation::Append(Batch { writes: pairs.iter().map(put).collect(), ..Batch::default() }))
    }

    fn decide(&mut self, commands: &[Command]) {
        let commands = Vec::from_iter(commands.iter().map(|it| it.encode_at(ClusterVersion::NEWEST)));
        let number = self.store.head().slot + 1;
        let parting = (number % 2 == 1).then_some(Parting { checksum: number, ..Parting::default() });
        self.store.apply(number, parting, Bytes::new(), &commands).unwrap();
        self.slots.push(Slot { number, checksum: number, parting, commands });
    }

    fn body(&self) -> Vec<u8> {
        let mut body = pack::Writer::new(Vec::new()).unwrap();
        self.slots.iter().for_each(|slot| slot.clone().write(&mut body).unwrap());
        body.finish().unwrap()
    }

    fn name_and_seal(&self) -> (Name, Seal) {
        let (head, results_hash, time_ms) = self.store.head_with_results().unwrap();
        let end = Point { position: head.position, slot: head.slot, time_ms, checksum: head.slot };
        (
            Name { kind: Kind::Log, cluster: 1, start: Point::default(), end },
            Seal { results_hash, ..Seal::default() },
        )
    }

    fn replay(&self, target: Target) -> Store {
        let (store, (name, seal)) = (empty(), self.name_and_seal());
        let mut replay = Replay::new(&store, &Point::default(), target);
        replay.apply(&name, &self.body()[..]).and_then(|()| replay.check(&name, &seal)).unwrap();
        store
    }
}

fn stamp(ms: u64) -> Command {
    Command::MeasuredTime { ms, measured_ms: 0, is_behind: false }
}

fn rows(store: &Store) -> Vec<(Bytes, Bytes)> {
    store.with_machine(|it| it.rows().collect()).unwrap()
}

fn value(store: &Store, key: &str) -> Option<Bytes> {
    store.get(key.as_bytes()).unwrap().entry.and_then(|it| it.value)
}

#[test]
fn a_replay_stops_between_two_requests_and_at_the_end_has_every_table_of_its_source() {
    let mut source = Source::new();
    for slot in 1..=3 {
        let grant = source.request(Operation::Grant { id: Some(slot), ttl_ms: 5000 });
        let (batch, single) =
            (source.puts(&[("a", "1"), ("b", "1"), ("c", "1")]), source.puts(&[("a", "2")]));
        source.decide(&[
            stamp(100 * slot),
            batch.clone(),
            grant,
            stamp(100 * slot + 50),
            stamp(1),
            single,
            batch,
        ]);
    }
    let position_at = |target| source.replay(target).head().position;
    assert_eq!([0, 1, 3, 4, 5, 12].map(|it| position_at(Target::Position(it))), [0, 3, 3, 4, 7, 12]);
    assert_eq!([99, 100, 149, 150, 200, 350].map(|it| position_at(Target::TimeMs(it))), [0, 3, 3, 4, 7, 12]);
    assert_eq!(rows(&source.replay(Target::Latest)), rows(&source.store));
}

#[test]
fn a_piece_of_another_log_or_with_another_result_is_refused() {
    let mut source = Source::new();
    for _ in 0..3 {
        let put = source.puts(&[("a", "1")]);
        source.decide(&[put]);
    }
    let (store, (name, seal)) = (empty(), source.name_and_seal());
    let clone = Point { slot: 1, checksum: 99, ..Point::default() };
    let joined = Replay::new(&store, &clone, Target::Latest).apply(&name, &source.body()[..]);
    assert!(matches!(joined, Err(Error::OtherLog)));

    let mut replay = Replay::new(&store, &Point::default(), Target::Latest);
    replay.apply(&name, &source.body()[..]).unwrap();
    assert!(matches!(replay.check(&name, &Seal { results_hash: 1, ..seal }), Err(Error::OtherResult)));
}

#[test]
fn rights_after_a_restore_are_those_that_were_held_both_then_and_at_the_archives_end() {
    let (old, new) = ("a".repeat(64), "b".repeat(64));
    for (key, then, later, expected) in [
        (".rights/web", "write a/", "admin", "write a/"),
        (".rights/web", "admin", "write a/\nbackup", "write a/\nbackup\n"),
        (".rights/web", "forward a/\nread b/", "admin a/x/", "write a/x/\n"),
        (".rights/web", "backup", "read a/", ""),
        (REVOKED_KEY, &old, &new, &format!("{old}\n{new}\n")),
    ] {
        let mut source = Source::new();
        for text in [then, later] {
            let put = source.puts(&[(key, text)]);
            source.decide(&[put]);
        }
        let restored = source.replay(Target::Position(1));
        let mut all = Later::default();
        all.add("", Restrictions::of(&source.store, 0).unwrap()).unwrap();
        all.enforce(&restored, 1, &Default::default()).unwrap();
        assert_eq!(value(&restored, key).unwrap_or_default(), expected, "{then:?}, and then {later:?}");
    }
}

#[test]
fn more_later_purges_than_the_log_remembers_all_hold() {
    let (mut source, keys) =
        (Source::new(), Vec::from_iter((0..PURGES_MAX + 10).map(|it| format!("key{it}"))));
    let puts = Vec::from_iter(keys.iter().map(|key| source.puts(&[(key, "secret")])));
    source.decide(&[&[stamp(1)], &puts[..]].concat());
    let (position, mut pieces) = (source.store.head().position, Vec::new());
    for (hours, keys) in (1..).zip(keys.chunks(PURGES_MAX)) {
        let purges = Vec::from_iter(
            keys.iter().map(|key| source.request(Operation::Purge { key: key.clone().into() })),
        );
        source.decide(&[&[stamp(hours * 7_200_000)], &purges[..]].concat());
        pieces.push(Restrictions::of(&source.store, 0).unwrap());
    }
    assert!(pieces[1].supersede(&pieces[0]) && !pieces[1].supersede(&pieces[1]));
    let mut later = Later::default();
    pieces.into_iter().for_each(|piece| later.add("", piece).unwrap());

    let restored = source.replay(Target::Position(position));
    assert_eq!(later.enforce(&restored, position, &Default::default()).unwrap().purges, keys.len());
    assert!(keys.iter().all(|key| value(&restored, key).is_none()));
    let mut backup = Vec::new();
    restored.export(&mut backup).unwrap();
    let mut plain = Vec::new();
    std::io::copy(&mut pack::Reader::new(&backup[..]), &mut plain).unwrap();
    assert!(!plain.windows(6).any(|it| it == b"secret"));
}

/// The rights of `web` at the end of a log with these values, and the keys that are called open, after a successor has begun at
/// `fork` and then set it to each of `then`. The archive has pieces of restrictions at the positions `recorded`, and one of the
/// successor.
fn rights_beside_a_successor(
    values: &[&str],
    recorded: &[u64],
    fork: u64,
    then: &[&str],
) -> (Bytes, Vec<Bytes>) {
    let (mut source, mut later) = (Source::new(), Later::default());
    for (position, value) in (1..).zip(values) {
        let put = source.puts(&[(".rights/web", value)]);
        source.decide(&[put]);
        if recorded.contains(&position) {
            later.add("", Restrictions::of(&source.store, 0).unwrap()).unwrap();
        }
    }
    let restored = source.replay(Target::Latest);
    source.store = source.replay(Target::Position(fork));
    let (history, cause) = (
        History { id: 1, began_at_micros: 1000 },
        Cause::Restore { first_position: 1000, leases: OldLeases::Kept },
    );
    source.store.begin_history(history, cause, Some(ClusterVersion::NEWEST)).unwrap();
    let puts = Vec::from_iter(then.iter().map(|value| source.puts(&[(".rights/web", value)])));
    source.decide(&puts);
    // A replica that has restarted knows as much.
    let loaded = Machine::load(rows(&source.store)).unwrap();
    assert!(source.store.with_machine(|it| it.rights_changes() == loaded.rights_changes()).unwrap());
    later.add("", Restrictions::of(&source.store, 0).unwrap()).unwrap();
    let enforced = later.enforce(&restored, values.len() as u64, &Default::default()).unwrap();
    (value(&restored, ".rights/web").unwrap_or_default(), enforced.open_rights)
}

#[test]
fn a_successor_takes_away_what_it_removed_before_its_first_piece_and_not_what_it_never_had() {
    let values = ["read a/\nread b/", "read a/\nread b/\nread c/"];
    for (then, expected) in [
        (&[][..], values[1]),
        (&["read b/"], "read b/\nread c/\n"),
        (&[values[1], values[0]], "read a/\nread b/\n"),
        (&["read b/", values[0]], values[1]),
    ] {
        assert_eq!(
            rights_beside_a_successor(&values, &[1, 2], 1, then),
            (expected.into(), Vec::new()),
            "{then:?}"
        );
    }
}

#[test]
fn a_successor_that_begins_between_two_pieces_takes_away_nothing() {
    let values = ["read a/\nread b/", "read b/", "read a/\nread b/"];
    assert_eq!(rights_beside_a_successor(&values, &[1, 3], 2, &[]).0, values[2]);
}

#[test]
fn a_right_is_called_open_if_a_successor_lacks_it_and_has_forgotten_some_of_its_changes() {
    let values = ["read a/", "read a/\nread c/"];
    let remembered = quorumline_state::Limits::default().services_max;
    for (count, is_open) in [(remembered, false), (remembered + 1, true)] {
        let then = Vec::from_iter(["read a/\nread b/", "read a/"].into_iter().cycle().take(count));
        let (rights, open) = rights_beside_a_successor(&values, &[1, 2], 1, &then);
        assert_eq!((rights, open == [".rights/web"]), (values[1].into(), is_open));
    }
}
