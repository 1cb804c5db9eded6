//! Copies and backups of values that can be compressed.

use quorumline_state::{ClientId, Request, RequestId, ServiceName};
use quorumline_store::{Error, verify_backup};

use super::*;

fn roomy() -> Limits {
    Limits { machine: limits().machine, reply_bytes: 64 << 10, ..Limits::new(1 << 30) }
}

fn config(number: u64) -> Bytes {
    format!(r#"{{"route":"/v1/service-{number}","timeout_ms":{},"retry":true}}"#, number % 97)
        .repeat(8)
        .into()
}

/// Two services take turns at writing 1,000 keys.
fn written(mut history: History, value: impl Fn(&str, u64) -> Bytes) -> History {
    let command = |number: u64| {
        let name = ["one", "two"][number as usize % 2];
        let id = RequestId { client: ClientId { issued_at: 0, nonce: 9 }, sequence: number };
        let request = Request::append(id, vec![Write::put(Some(key(number)), value(name, number))]);
        Request { service: ServiceName::parse(name.as_bytes()).unwrap(), ..request }.encode().1
    };
    history.append(
        ["one", "two"].map(|name| Write::put(Some(format!(".rights/{name}").into()), "write".into())).into(),
    );
    history.push((1..=1000).map(command).collect());
    assert_eq!(history.ledger.log.len(), 1002);
    history
}

/// The bytes of a catch-up, a backfill and a backup, each of which must give the history.
fn sizes(history: &History, source: Store, mishap_share: f64) -> [u64; 3] {
    let (store, mut network) = (create_with(roomy()), Network::new([source.clone()], 1));
    network.mishap_share = mishap_share;
    let state = network.run(CatchUp::new(store.clone(), vec![0])).unwrap();
    let log = network.run(Backfill::new(store.clone(), vec![0])).unwrap();
    history.check(&store).unwrap();
    let mut backup = Vec::new();
    let head = source.export(&mut backup).unwrap();
    let restored = Store::import(Arc::new(SimDisk::new()), roomy(), &backup[..], head.slot, head.checkpoint);
    history.check(&restored.unwrap()).unwrap();
    [state, log, backup.len() as u64]
}

fn newest(value: impl Fn(&str, u64) -> Bytes) -> (History, Store) {
    let history = written(History::new(0).at_newest_version(), value);
    let source = founder(&history, &SimDisk::new(), roomy());
    (history, source)
}

#[test]
fn copies_and_backups_of_configuration_shrink_by_over_half_once_no_member_can_be_of_an_earlier_release() {
    let old = written(History::new(0), |_, number| config(number));
    let source = create_with(roomy());
    old.keep_up(&source).unwrap();
    let (new, newer_source) = newest(|_, number| config(number));
    let (plain, packed) = (sizes(&old, source, 0.0), sizes(&new, newer_source.clone(), 0.0));
    let value_bytes = (1..=1000).map(|number| config(number).len() as u64).sum::<u64>();
    assert!(plain[..2].iter().all(|bytes| *bytes > value_bytes), "a backup is always packed: {plain:?}");
    assert!(packed.iter().all(|bytes| *bytes < value_bytes / 2), "{packed:?}");
    sizes(&new, newer_source, 0.2);
}

/// Had the two services' values been compressed together, the same ones would take about half as much.
#[test]
fn their_sizes_do_not_show_whether_two_services_wrote_the_same() {
    let secret =
        |number: u64| Bytes::from_iter(rng(number).random_iter::<u8>().take(400).map(|it| b'a' + it % 16));
    let [same, other] = [0, 1000].map(|shift| {
        let (history, source) =
            newest(|name, number| secret(number / 2 + if name == "one" { shift } else { 0 }));
        sizes(&history, source, 0.0)
    });
    assert!(
        same.iter().zip(other).all(|(same, other)| same.abs_diff(other) < other / 100),
        "{same:?} {other:?}"
    );
    assert!(same.iter().all(|bytes| *bytes < 400_000), "they are compressed: {same:?}");
}

#[test]
fn a_compressed_backup_that_is_damaged_or_cut_short_is_refused() {
    let mut backup = Vec::new();
    newest(|_, number| config(number)).1.export(&mut backup).unwrap();
    for index in (0..32).chain((32..backup.len()).rev().step_by(97)) {
        let mut damaged = backup.clone();
        damaged[index] ^= 1 << (index % 8);
        for bad in [&damaged[..], &backup[..index]] {
            assert!(matches!(verify_backup(bad), Err(Error::Damaged { .. })), "{index}");
        }
    }
}
