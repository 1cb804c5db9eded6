//! Datagrams that are garbage, and datagrams that are lost, repeated and reordered.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use proptest::collection::vec;
use proptest::prelude::*;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::world::{DATAGRAM_BYTES, Link, connected};
use crate::limits::{DATAGRAM_BYTES_MIN, KEPT_BYTES_MAX, LATE_SYMBOLS_MAX, MESSAGE_BYTES_MAX};
use crate::link::wire::{Datagram, Repair, Report};
use crate::link::{PREFIX_BYTES, Train, prefix, stamp};
use crate::{Capacity, LinkStats, Links};

fn from_peer(peer_stamp: u32, payload: &[u8]) -> Bytes {
    [&2u32.to_be_bytes(), &peer_stamp.to_be_bytes(), payload].concat().into()
}

/// Hands the link a peer's datagram, lets it send, and checks that all its figures are still numbers.
fn strike(link: &mut Link, now: Duration, peer_stamp: u32, payload: &[u8]) {
    _ = link.handle_datagram(now, now, from_peer(peer_stamp, payload), &mut Vec::new());
    let mut batch = Some(Bytes::from_static(&[7; 3000]));
    link.transmit(now, vec!["x".into()], |_| batch.take());
    assert_sane(link.stats(), link.capacity(now), 1);
}

/// The link may have to share the least rate of an uplink with so many `links`.
fn assert_sane(stats: LinkStats, capacity: Capacity, links: usize) {
    for rate in [stats.capacity_bytes_per_s, stats.spare_bytes_per_s, capacity.own_bytes_per_s] {
        assert!((1e3..2e9).contains(&rate), "{stats:?} {capacity:?}");
    }
    assert!((1e3 / links as f64..2e9).contains(&capacity.bytes_per_s), "{capacity:?}");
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

/// Five peers begin messages that never end, and say that all of ours come late. The sixth has one piece overtaken.
#[test]
fn links_that_all_reorder_deeply_keep_a_bounded_sum_and_spare_the_one_that_keeps_little() {
    let (mut now, mut links, mut messages) = (Duration::ZERO, Links::new(1), Vec::new());
    (0..6).for_each(|peer| links.handle_connected(now, peer, DATAGRAM_BYTES));
    let piece = |number, header: [u8; 3]| {
        from_peer(
            0,
            &Datagram::Source { number, symbol: [&header[..], &[7; 0x500]].concat().into() }.encode(),
        )
    };
    links.handle_datagram(now, 5, now, piece(1, [1, 0x85, 0]), &mut messages).unwrap();
    let report = from_peer(0, &Datagram::Report(Report { late_percent: 90, ..Report::default() }).encode());
    (0..5).for_each(|peer| links.handle_datagram(now, peer, now, report.clone(), &mut messages).unwrap());
    for number in 0..LATE_SYMBOLS_MAX as u64 {
        now += Duration::from_micros(500);
        (0..5).for_each(|peer| {
            links.handle_datagram(now, peer, now, piece(number, [0, 5, 0]), &mut messages).unwrap()
        });
        let mut batches =
            [1, 1, 1, 1, 1, 0].map(|count| std::iter::repeat_n(Bytes::from_static(&[7; 1300]), count));
        links.transmit(now, BTreeMap::new(), |peer, _| batches[peer].next());
        assert!(links.kept_bytes() <= KEPT_BYTES_MAX, "{} after {number} symbols", links.kept_bytes());
    }
    assert!(links.kept_bytes() > KEPT_BYTES_MAX / 2 && messages.is_empty());
    links.handle_datagram(now, 5, now, piece(0, [0, 5, 0]), &mut messages).unwrap();
    assert_eq!(messages, [vec![7; 0xa00]]);
}

fn number() -> impl Strategy<Value = u64> {
    prop_oneof![8 => 0..300u64, 1 => (1u64 << 48) - 70..1 << 48]
}

fn total() -> impl Strategy<Value = u64> {
    prop_oneof![Just(0), 0..100u64, 0..1_000_000u64, any::<u64>(), Just(u64::MAX)]
}

/// A link that is told of late symbols takes other paths, so in half of the cases no report tells of any.
fn with_lateness<S: Strategy>(cases: fn(bool) -> S) -> impl Strategy<Value = S::Value> {
    prop_oneof![cases(false), cases(true)]
}

/// Runs of symbols, in order, whose bounds lie this far `back` from the `end`.
fn runs(end: u64, back: &[u64]) -> Vec<std::ops::Range<u64>> {
    let mut bounds: Vec<_> = back.iter().map(|back| end.saturating_sub(*back)).collect();
    bounds.sort();
    bounds.chunks_exact(2).map(|pair| pair[0]..pair[1]).collect()
}

fn report(may_be_late: bool) -> impl Strategy<Value = Report> {
    (number(), [(); 12].map(|()| total()), vec(0..300u64, 0..24)).prop_map(move |(end, totals, back)| {
        let [symbols, bytes, micros, delay, late, rest @ ..] = totals;
        let [
            stamp,
            grant_bytes_per_s,
            spare_grant_bytes_per_s,
            train_stamp,
            train_bytes,
            train_micros,
            wait_micros,
        ] = rest.map(|total| total as u32);
        let train = Train { stamp: train_stamp, bytes: train_bytes, micros: train_micros, wait_micros };
        let missing = runs(end, &back);
        Report {
            late_percent: if may_be_late { late as u8 } else { 0 },
            end,
            symbols,
            bytes,
            micros,
            stamp,
            grant_bytes_per_s,
            spare_grant_bytes_per_s,
            queue_micros: delay as i64,
            hidden_micros: late as u16,
            settled: end.saturating_sub(symbols % 300),
            train,
            missing,
        }
    })
}

/// The report after the `last`, with totals that have grown by those of the `lie`, scaled down by `shift` bits.
fn next_lie(last: &Report, lie: &Report, shift: u32, [stamp, train_stamp]: [u32; 2]) -> Report {
    let grown = |total: u64, more: u64| total.saturating_add(more >> shift);
    let end = last.end + lie.end % 300;
    let shifted = |number: u64| end.saturating_sub(lie.end - number);
    Report {
        end,
        symbols: grown(last.symbols, lie.symbols),
        bytes: grown(last.bytes, lie.bytes),
        micros: grown(last.micros, lie.micros),
        stamp,
        queue_micros: lie.queue_micros >> shift,
        late_percent: lie.late_percent,
        grant_bytes_per_s: lie.grant_bytes_per_s,
        spare_grant_bytes_per_s: lie.spare_grant_bytes_per_s,
        train: Train { stamp: train_stamp, ..lie.train },
        hidden_micros: lie.hidden_micros,
        settled: shifted(lie.settled),
        missing: lie.missing.iter().map(|run| shifted(run.start)..shifted(run.end)).collect(),
    }
}

/// Mostly well formed, and close enough in number to meet each other in the decoder.
fn plausible_datagram(may_be_late: bool) -> impl Strategy<Value = Bytes> {
    let body = || vec(prop_oneof![Just(0), Just(0x80), 0..4u8, any::<u8>()], 0..24).prop_map(Bytes::from);
    prop_oneof![
        body(),
        (number(), body()).prop_map(|(number, symbol)| Datagram::Source { number, symbol }.encode()),
        (number(), 1..=64u8, any::<u8>(), body()).prop_map(|(first, count, row, combination)| {
            Datagram::Repair(Repair { first, count, row, combination }).encode()
        }),
        (number(), body()).prop_map(|(number, symbol)| Datagram::Resent { number, symbol }.encode()),
        (number(), vec(0..300u64, 0..24))
            .prop_map(|(end, back)| Datagram::Withdrawn(runs(end, &back)).encode()),
        (0..1400usize).prop_map(|bytes| Datagram::Padding(bytes).encode()),
        report(may_be_late).prop_map(|report| Datagram::Report(report).encode()),
    ]
}

fn pause() -> impl Strategy<Value = Duration> {
    prop_oneof![4 => Just(0), 8 => 0..50u64, 1 => 0..10_000_000u64].prop_map(Duration::from_millis)
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 2 * ProptestConfig::default().cases, ..ProptestConfig::default() })]

    #[test]
    fn garbage_never_panics(datagrams in with_lateness(|late| vec((pause(), total(), plausible_datagram(late)), 0..300))) {
        let (mut now, mut link) = (Duration::ZERO, connected(Duration::ZERO, 1));
        for (pause, stamp, datagram) in datagrams {
            now += pause;
            strike(&mut link, now, stamp as u32, &datagram);
        }
    }

    /// These have fresh stamps and totals that only grow, so that each reaches the estimate.
    #[test]
    fn reports_that_lie_never_panic_or_spoil_a_figure(lies in with_lateness(|late| vec((pause(), report(late), 0..64u32), 0..300))) {
        let (mut now, mut link, mut last) = (Duration::ZERO, connected(Duration::ZERO, 1), Report::default());
        for (pause, lie, shift) in lies {
            last = next_lie(&last, &lie, shift, [stamp(now + pause), stamp(now)]);
            now += pause;
            strike(&mut link, now, 0, &Datagram::Report(last.clone()).encode());
        }
    }

    /// Each link reports often enough to be a witness of the uplink, and answers the probe's trains.
    #[test]
    fn lies_on_several_links_never_panic_or_spoil_a_figure_of_the_site(
        peers in 2..=6usize,
        lies in with_lateness(|late| vec((0..6usize, 0..40u64, report(late), 8..64u32, total()), 0..600)),
        silence in (0..600usize, pause()),
    ) {
        let (mut now, mut links, mut train_stamp) = (Duration::ZERO, Links::new(1), 0);
        let mut lasts = vec![Report::default(); peers];
        (0..peers).for_each(|peer| links.handle_connected(now, peer, DATAGRAM_BYTES));
        for (turn, (peer, pause_ms, lie, shift, peer_stamp)) in lies.into_iter().enumerate() {
            now += if turn == silence.0 { silence.1 } else { Duration::from_millis(pause_ms) };
            let (peer, sent_at) = (peer % peers, now.saturating_sub(Duration::from_micros(lie.stamp.into()) / 65_536));
            lasts[peer] = next_lie(&lasts[peer], &lie, shift, [stamp(sent_at), train_stamp]);
            let source = Datagram::Source { number: turn as u64, symbol: vec![0; 1000].into() };
            for payload in [source.encode(), Datagram::Report(lasts[peer].clone()).encode()] {
                _ = links.handle_datagram(now, peer, now, from_peer(peer_stamp as u32, &payload), &mut Vec::new());
            }
            let mut batches = std::iter::repeat_n(Bytes::from_static(&[7; 1000]), peers);
            for transmit in links.transmit(now, BTreeMap::new(), |_, _| batches.next()) {
                let last = &transmit.into_bytes().last().unwrap();
                if let Ok(Datagram::Padding(_)) = Datagram::decode(last.slice(PREFIX_BYTES..)) {
                    train_stamp = prefix(last).unwrap().1;
                }
            }
            links.next_transmit();
            links.stats().into_iter().zip(links.capacities(now)).for_each(|((_, stats), (_, capacity))| assert_sane(stats, capacity, peers));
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
