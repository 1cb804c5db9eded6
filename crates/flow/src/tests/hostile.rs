//! Datagrams that are garbage, and datagrams that are lost, repeated and reordered.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use proptest::collection::vec;
use proptest::prelude::*;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::world::{Link, connected};
use crate::limits::{DATAGRAM_BYTES_MIN, MESSAGE_BYTES_MAX};
use crate::link::wire::{Datagram, Repair, Report};
use crate::link::{PREFIX_BYTES, Train, stamp};

/// Hands the link a peer's datagram, lets it send, and checks that all its figures are still numbers.
fn strike(link: &mut Link, now: Duration, peer_stamp: u32, payload: &[u8]) {
    let datagram = [&2u32.to_be_bytes(), &peer_stamp.to_be_bytes(), payload].concat();
    _ = link.handle_datagram(now, now, datagram.into(), &mut Vec::new());
    let mut batch = Some(Bytes::from_static(&[7; 3000]));
    link.transmit(now, vec!["x".into()], |_| batch.take());
    let (stats, room) = (link.stats(), link.room(now));
    for rate in [stats.capacity_bytes_per_s, stats.spare_bytes_per_s, room.bytes_per_s] {
        assert!((1e3..2e9).contains(&rate), "{stats:?} {room:?}");
    }
    assert!((0.0..=1.0).contains(&stats.loss), "{stats:?}");
}

#[test]
fn a_leap_of_the_peers_clock_leaves_the_rates_finite() {
    let mut link = connected(Duration::ZERO, 1);
    // Three samples lose most, and then a clean one seems to take an hour.
    for (sample, symbols, seconds) in [(1, 10, 1), (2, 20, 2), (3, 30, 3), (4, 130, 3600)] {
        let (now, end, bytes, micros) =
            (Duration::from_secs(sample), 100 * sample, 1438 * symbols, 1_000_000 * seconds);
        let report = Report { end, symbols, bytes, micros, stamp: stamp(now), ..Report::default() };
        strike(&mut link, now, 0, &Datagram::Report(report).encode());
    }
}

fn number() -> impl Strategy<Value = u64> {
    prop_oneof![8 => 0..300u64, 1 => (1u64 << 48) - 70..1 << 48]
}

fn total() -> impl Strategy<Value = u64> {
    prop_oneof![Just(0), 0..100u64, 0..1_000_000u64, any::<u64>(), Just(u64::MAX)]
}

fn report() -> impl Strategy<Value = Report> {
    (number(), [(); 10].map(|()| total()), vec(0..300u64, 0..12)).prop_map(|(end, totals, back)| {
        let [symbols, bytes, micros, delay, rest @ ..] = totals;
        let [stamp, grant_bytes_per_s, train_stamp, train_bytes, train_micros, wait_micros] =
            rest.map(|total| total as u32);
        let train = Train { stamp: train_stamp, bytes: train_bytes, micros: train_micros, wait_micros };
        let missing = back.iter().map(|back| end.saturating_sub(*back)).collect();
        Report {
            end,
            symbols,
            bytes,
            micros,
            stamp,
            grant_bytes_per_s,
            queue_micros: delay as i64,
            train,
            missing,
        }
    })
}

/// Mostly well formed, and close enough in number to meet each other in the decoder.
fn plausible_datagram() -> impl Strategy<Value = Bytes> {
    let body = || vec(prop_oneof![Just(0), Just(0x80), 0..4u8, any::<u8>()], 0..24).prop_map(Bytes::from);
    prop_oneof![
        body(),
        (number(), body()).prop_map(|(number, symbol)| Datagram::Source { number, symbol }.encode()),
        (number(), 1..=64u8, any::<u8>(), body()).prop_map(|(first, count, row, combination)| {
            Datagram::Repair(Repair { first, count, row, combination }).encode()
        }),
        (number(), body()).prop_map(|(number, symbol)| Datagram::Resent { number, symbol }.encode()),
        (0..1400usize).prop_map(|bytes| Datagram::Padding(bytes).encode()),
        report().prop_map(|report| Datagram::Report(report).encode()),
    ]
}

fn pause() -> impl Strategy<Value = Duration> {
    prop_oneof![4 => Just(0), 8 => 0..50u64, 1 => 0..10_000_000u64].prop_map(Duration::from_millis)
}

proptest! {
    #[test]
    fn garbage_never_panics(datagrams in vec((pause(), total(), plausible_datagram()), 0..300)) {
        let (mut now, mut link) = (Duration::ZERO, connected(Duration::ZERO, 1));
        for (pause, stamp, datagram) in datagrams {
            now += pause;
            strike(&mut link, now, stamp as u32, &datagram);
        }
    }

    /// These have fresh stamps and totals that only grow, so that each reaches the estimate.
    #[test]
    fn reports_that_lie_never_panic_or_spoil_a_figure(lies in vec((pause(), report(), 0..64u32), 0..300)) {
        let (mut now, mut link, mut last) = (Duration::ZERO, connected(Duration::ZERO, 1), Report::default());
        for (pause, lie, shift) in lies {
            let grown = |total: u64, more: u64| total.saturating_add(more >> shift);
            let (train, end) = (Train { stamp: stamp(now), ..lie.train }, last.end + lie.end % 300);
            now += pause;
            last = Report {
                end,
                symbols: grown(last.symbols, lie.symbols),
                bytes: grown(last.bytes, lie.bytes),
                micros: grown(last.micros, lie.micros),
                stamp: stamp(now),
                queue_micros: lie.queue_micros >> shift,
                grant_bytes_per_s: lie.grant_bytes_per_s,
                train,
                missing: lie.missing.iter().map(|number| end.saturating_sub(lie.end - number)).collect(),
            };
            strike(&mut link, now, 0, &Datagram::Report(last.clone()).encode());
        }
    }

    #[test]
    fn messages_arrive_whole_and_once_whatever_happens_to_datagrams(
        lengths in vec(prop_oneof![8 => 1..3000usize, 1 => 1..=MESSAGE_BYTES_MAX, 1 => Just(MESSAGE_BYTES_MAX)], 1..40),
        datagram_bytes in DATAGRAM_BYTES_MIN + PREFIX_BYTES..1450,
        loss in prop_oneof![Just(0.0), 0.0..0.3],
        seed: u64,
    ) {
        let (now, mut random) = (Duration::ZERO, ChaCha8Rng::seed_from_u64(seed));
        let (mut from, mut to) = (connected(now, 1), connected(now, 2));
        from.handle_connection(Some(datagram_bytes));
        let sent: BTreeSet<Bytes> = lengths.iter().map(|length| (0..*length).map(|_| random.random()).collect()).collect();
        let mut arrivals = Vec::new();
        let mut datagrams = from.transmit(now, sent.iter().cloned().collect(), |_| None);
        while let Some(due) = from.next_transmit() {
            datagrams.extend(from.transmit(due, Vec::new(), |_| None));
        }
        for (index, datagram) in datagrams.into_iter().enumerate() {
            prop_assert!(datagram.len() <= datagram_bytes);
            for _ in 0..random.random_range(1..=2) * u8::from(!random.random_bool(loss)) {
                arrivals.push((index + random.random_range(0..30), datagram.clone()));
            }
        }
        arrivals.sort();
        let mut received = Vec::new();
        for (_, datagram) in arrivals {
            to.handle_datagram(now, now, datagram, &mut received).unwrap();
        }
        let distinct: BTreeSet<Bytes> = received.iter().cloned().collect();
        prop_assert!(distinct.len() == received.len() && distinct.is_subset(&sent));
        prop_assert!(loss > 0.0 || distinct == sent);
    }
}
