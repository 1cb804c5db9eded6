//! [`Machine::apply_all`] has a shorter path for plain appends, and [`Machine::apply`] has none. They must never differ.

use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::{Index, select};

use super::*;

/// Counts the entries that came by the shorter path.
#[derive(Default)]
struct Counting(MemoryLedger, usize);

impl View for Counting {
    type Error = std::convert::Infallible;

    fn latest(&mut self, key: &[u8]) -> Result<Option<Latest>, Self::Error> {
        self.0.latest(key)
    }

    fn value(&mut self, key: &[u8], latest: &Latest) -> Result<Bytes, Self::Error> {
        self.0.value(key, latest)
    }

    fn range(
        &mut self,
        start: &[u8],
        end: Option<&[u8]>,
        count: usize,
    ) -> Result<Vec<(Bytes, Latest)>, Self::Error> {
        self.0.range(start, end, count)
    }
}

impl Ledger for Counting {
    fn append(&mut self, entry: Entry, payer: Option<Payer>) -> Result<(), Self::Error> {
        self.0.append(entry, payer)
    }

    fn append_lent(&mut self, entry: &Entry<&[u8]>, payer: Option<Payer>) -> Result<(), Self::Error> {
        self.1 += 1;
        self.0.append(entry.copied(), payer)
    }
}

/// A machine for each path.
struct Twins {
    plain: Log,
    quick: (Machine, Counting),
}

impl Twins {
    fn of(log: Log) -> Self {
        Self { quick: (log.machine.clone(), Counting(log.ledger.clone(), 0)), plain: log }
    }

    /// Returns false if the slot has a malformed command.
    fn apply(&mut self, slot: &[Bytes]) -> bool {
        let (Log { machine, ledger, .. }, (quick, counting)) = (&mut self.plain, &mut self.quick);
        let expected =
            Result::<Vec<_>, _>::from_iter(slot.iter().map(|command| machine.apply(command, ledger)));
        let answers = quick.apply_all(slot, counting).ok();
        assert_eq!(answers, expected.ok());
        assert_eq!(counting.0, *ledger);
        assert_eq!(quick.results_hash(), machine.results_hash());
        assert_eq!(quick.take_changes(), machine.take_changes());
        assert!(quick.rows().eq(machine.rows()));
        answers.is_some()
    }
}

const REVOKED: &str = "1111111111111111111111111111111111111111111111111111111111111111";
const SERVICES: [&str; 6] = ["root", "app", "other", "role-1", "role-2", "nobody"];

fn key() -> impl Strategy<Value = &'static str> + Clone {
    select(&["a", "a/1", "b", "c", "d", "role-1/e"][..])
}

fn puts() -> impl Strategy<Value = Operation> {
    let write = (prop::option::weighted(0.9, key()), select(&[0, 1, 90, 300, 400_000][..]))
        .prop_map(|(key, length)| Write::put(key.map(bytes), Bytes::from_static(&[7; 400_000][..length])));
    prop_oneof![3 => vec(write.clone(), 1), 1 => vec(write, 0..5)]
        .prop_map(|writes| Operation::Append(batch(writes)))
}

/// Whatever could stand in the way of a later put, or would have to follow it.
fn obstacle() -> impl Strategy<Value = Operation> {
    let quota =
        (select(&["cluster", "default", "services/app"][..]), select(&[300, 900, 1_300_000, 3_000_000][..]));
    let grant = (select(&["app", "other", "role-*"][..]), select(&["write", "write a", "read", ""][..]));
    prop_oneof![
        4 => super::random::operation(),
        2 => quota.prop_map(|(scope, bytes)| append(put(&format!(".quotas/{scope}"), &format!("live_bytes {bytes}")))),
        1 => grant.prop_map(|(service, rules)| append(put(&format!(".rights/{service}"), rules))),
        1 => select(&[REVOKED, ""][..]).prop_map(|list| append(put(REVOKED_KEY, list))),
        1 => key().prop_map(|key| Operation::Purge { key: bytes(key) }),
        1 => prop::option::of(Just(Retention { bytes: 1 << 16, age_ms: None }))
            .prop_map(|retention| Operation::Retain { prefix: bytes("a"), retention, seen: None }),
        1 => key().prop_map(|key| {
            Operation::Txn { txn: Txn::of(vec![Op::put(put(key, "v"))]), holding: None, allowance: 0, keeps_history: true }
        }),
    ]
}

#[derive(Clone, Debug)]
enum Event {
    /// Requests of one client. Each has a number to draw its rare traits from.
    Run(&'static str, u64, Vec<(Operation, u8)>),
    Repeat(Index),
    Damage(Index, Index, u8),
    Time,
    EndSlot,
    Restore,
}

fn event() -> impl Strategy<Value = Event> {
    prop_oneof![
        30 => (select(&SERVICES[..]), 0..6u64, vec((puts(), 0..40u8), 1..8)).prop_map(|(service, client, run)| Event::Run(service, client, run)),
        12 => obstacle().prop_map(|operation| Event::Run("root", 9, vec![(operation, u8::MAX)])),
        8 => any::<Index>().prop_map(Event::Repeat),
        1 => any::<(Index, Index, u8)>().prop_map(|(command, at, byte)| Event::Damage(command, at, byte)),
        3 => Just(Event::Time),
        6 => Just(Event::EndSlot),
        1 => Just(Event::Restore),
    ]
}

fn founded(version: ClusterVersion, limits: Limits) -> Log {
    let mut log = Log::at(version, limits);
    let grants = [
        put(".rights/app", "write"),
        put(".rights/other", "write a\nwrite b"),
        put(".rights/role-*", "write"),
    ];
    assert_eq!(log.ask("root", Operation::Append(batch(grants))), written(1));
    log
}

proptest! {
    #![proptest_config(ProptestConfig { max_shrink_iters: 0, ..ProptestConfig::default() })]

    #[test]
    fn both_paths_give_the_same_answers_entries_and_rows(
        version in select(&[ClusterVersion::V4, ClusterVersion::NEWEST][..]),
        (outcomes_max, clients_max) in (select(&[60, 10_000][..]), select(&[4, 100][..])),
        events in vec(event(), 1..120),
    ) {
        let mut twins = Twins::of(founded(version, Limits { outcomes_max, clients_max, leased_keys_max: 9, services_max: 4 }));
        let (mut slot, mut sent, mut sequences) = (Vec::new(), Vec::<Bytes>::new(), std::collections::BTreeMap::new());
        for (number, event) in (1..).zip(events.into_iter().chain([Event::EndSlot])) {
            match event {
                Event::Run(service, client, run) => for (operation, rare) in run {
                    // Most clients are soon replaced by younger ones.
                    let born = twins.plain.machine.position();
                    let (born, sequence) = sequences.entry((service, client, number / (8 + 20 * client))).or_insert((born, 9));
                    *sequence += if rare == 0 { 70 } else { 2 };
                    let mut request = Request { service: name(service), operation, ..Request::append(id(*born, client, *sequence), Vec::new()) };
                    match rare {
                        1..=3 => request.after = Some(*sequence - 2),
                        4 => request.id.client.issued_at += 30,
                        5 => request.id.sequence -= 2,
                        6..=8 => request.key_prints.extend(KeyPrint::of(REVOKED)),
                        9..=10 => request.key_prints.push(KeyPrint(7)),
                        11 => request.forwarders.push(name("app")),
                        _ => {}
                    }
                    sent.push(request.encode_at(if rare == 12 { ClusterVersion::V4 } else { version }).1);
                    // Some are sent only later, by a repeat.
                    slot.extend(sent.last().filter(|_| !(13..=17).contains(&rare)).cloned());
                },
                Event::Repeat(_) | Event::Damage(..) if sent.is_empty() => {}
                Event::Repeat(command) => slot.push(command.get(&sent).clone()),
                Event::Damage(command, at, byte) => {
                    let mut damaged = command.get(&sent).to_vec();
                    *at.get_mut(&mut damaged) = byte;
                    slot.push(damaged.into());
                }
                Event::Time => slot.push(Command::Time { ms: 1000 * number }.encode_at(version)),
                Event::EndSlot | Event::Restore => {
                    if !twins.apply(&std::mem::take(&mut slot)) {
                        break;
                    }
                    if let Event::Restore = event {
                        twins = Twins::of(twins.plain.restored(twins.plain.machine.position() + 1000 * number));
                    }
                }
            }
        }
    }
}

fn run_of(service: &str, sequences: std::ops::Range<u64>, key: impl Fn(u64) -> String) -> Vec<Bytes> {
    let request = |sequence| {
        let write = put(&key(sequence), &"v".repeat(10_000));
        Request { service: name(service), ..Request::append(id(0, 1, sequence), vec![write]) }
    };
    sequences.map(|sequence| request(sequence).encode_at(ClusterVersion::NEWEST).1).collect()
}

#[test]
fn a_long_run_takes_the_shorter_path_until_it_meets_a_quota_or_a_share() {
    for scope in ["cluster", "default"] {
        let mut log = founded(ClusterVersion::NEWEST, Limits::default());
        log.ask("root", append(put(&format!(".quotas/{scope}"), "live_bytes 5000000")));
        let mut twins = Twins::of(log);
        twins.apply(&run_of("app", 0..600, |sequence| format!("key/{sequence}")));
        let (quick, count) = (twins.quick.1.1, twins.plain.keys().len() - 4);
        // A service's first request opens its account.
        assert!((250..500).contains(&count) && quick == count - 1, "{quick} of {count}");
    }
}

#[test]
fn a_plain_append_whose_last_bytes_are_wrong_is_malformed_on_both_paths() {
    let run = run_of("root", 0..2, |_| "key".into());
    for end in [&[][..], &[0], &[0, 0, 0], &[1, 0], &[0, 1]] {
        let damaged = [&run[1][..run[1].len() - 2], end].concat().into();
        assert!(
            !Twins::of(founded(ClusterVersion::NEWEST, Limits::default())).apply(&[run[0].clone(), damaged])
        );
    }
}

#[test]
fn a_copy_from_before_a_restore_that_its_client_has_overtaken_is_refused_on_both_paths() {
    let mut twins = Twins::of(founded(ClusterVersion::NEWEST, Limits::default()).restored(1000));
    let run = run_of("root", 1..4, |_| "key".into());
    twins.apply(&[run[2].clone(), run[0].clone(), run[1].clone()]);
    assert_eq!(twins.plain.ledger.keys[&b"key"[..]].metadata().version, 1);
}

#[test]
fn a_service_that_finds_the_table_of_payers_full_is_refused_on_both_paths() {
    let mut twins =
        Twins::of(founded(ClusterVersion::NEWEST, Limits { services_max: 4, ..Limits::default() }));
    for number in 0..20 {
        twins.apply(&run_of(&format!("role-{number}"), 0..2, |_| format!("key/{number}")));
    }
    assert!((10..20).contains(&twins.plain.keys().len()));
}
