//! A sender and a receiver on a virtual clock.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use proptest::collection::vec;
use proptest::prelude::*;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::wire::{Datagram, Repair, packet_bytes};
use super::{Link, Receiver, Report, Sender};
use crate::limits::{DATAGRAM_BYTES_MIN, MESSAGE_BYTES_MAX, UNANSWERED_SYMBOLS_MAX};

const STATUS_BYTES: usize = 200;

/// One direction of a link, on which a status and a batch leave every 3 ms. Reports are never lost.
struct World {
    now: Duration,
    sender: Sender,
    receiver: Receiver,
    random: ChaCha8Rng,
    forward: VecDeque<(Duration, Bytes)>,
    back: VecDeque<(Duration, Bytes)>,
    idle_at: Duration,
    batch: Bytes,
}

#[derive(Clone, Copy)]
struct Weather {
    delay: Duration,
    loss: f64,
    bytes_per_s: f64,
    queue: Duration,
}

const CALM: Weather = Weather {
    delay: Duration::from_millis(40),
    loss: 0.0,
    bytes_per_s: 1e9,
    queue: Duration::from_millis(100),
};

#[derive(Debug, Default)]
struct Counts {
    calls: usize,
    shed: usize,
    packets: usize,
    packet_bytes: usize,
    statuses: usize,
    batches: usize,
}

impl World {
    fn new(batch_bytes: usize) -> World {
        let now = Duration::ZERO;
        let mut world = World {
            now,
            sender: Sender::new(now),
            receiver: Receiver::new(now),
            random: ChaCha8Rng::seed_from_u64(1),
            forward: VecDeque::new(),
            back: VecDeque::new(),
            idle_at: now,
            batch: vec![7; batch_bytes].into(),
        };
        world.run(1, CALM);
        world
    }

    fn run(&mut self, seconds: u64, weather: Weather) -> Counts {
        let mut counts = Counts::default();
        for ms in 0..seconds * 1000 {
            self.now += Duration::from_millis(1);
            let mut messages = Vec::new();
            if ms % 3 == 0 {
                messages = vec![Bytes::from_static(&[1; STATUS_BYTES]), self.batch.clone()];
                counts.calls += 1;
            }
            self.send(messages, weather, &mut counts);
            self.receive(weather, &mut counts);
        }
        counts
    }

    fn send(&mut self, mut messages: Vec<Bytes>, weather: Weather, counts: &mut Counts) {
        let offered = messages.len();
        for datagram in self.sender.send(self.now, &mut messages, 1438) {
            counts.packets += 1;
            counts.packet_bytes += packet_bytes(&datagram);
            if self.idle_at <= self.now + weather.queue && !self.random.random_bool(weather.loss) {
                let on_the_wire =
                    Duration::from_secs_f64(packet_bytes(&datagram) as f64 / weather.bytes_per_s);
                self.idle_at = self.idle_at.max(self.now) + on_the_wire;
                self.forward.push_back((self.idle_at + weather.delay, datagram));
            }
        }
        counts.shed += offered - messages.len();
    }

    fn receive(&mut self, weather: Weather, counts: &mut Counts) {
        let mut messages = Vec::new();
        while let Some((_, datagram)) = self.forward.pop_front_if(|(due, _)| *due <= self.now) {
            self.receiver.handle_datagram(self.now, datagram, &mut messages).unwrap();
        }
        counts.statuses += messages.iter().filter(|message| message.len() == STATUS_BYTES).count();
        counts.batches += messages.iter().filter(|message| **message == self.batch).count();
        self.back
            .extend(self.receiver.poll_report(self.now).map(|report| (self.now + weather.delay, report)));
        while let Some((_, datagram)) = self.back.pop_front_if(|(due, _)| *due <= self.now) {
            let Ok(Datagram::Report(report)) = Datagram::decode(datagram) else { panic!("not a report") };
            self.sender.handle_report(self.now, report);
        }
    }
}

#[test]
fn one_percent_loss_is_repaired_within_the_budget() {
    let mut world = World::new(2200);
    let counts = world.run(120, Weather { loss: 0.01, ..CALM });
    assert!(counts.batches + 2 >= counts.calls && counts.statuses + 2 >= counts.calls, "{counts:?}");
    assert!(counts.packet_bytes * 10 < counts.calls * 2400 * 13, "{counts:?}");
}

#[test]
fn delay_random_loss_and_short_cuts_shed_nothing() {
    let mut world = World::new(2200);
    let slow = Weather { delay: Duration::from_millis(1500), ..CALM };
    let (lossy, cut) = (Weather { loss: 0.1, ..CALM }, Weather { loss: 1.0, ..CALM });
    for (seconds, weather) in
        [(10, slow), (5, CALM), (30, cut), (5, CALM), (30, lossy), (5, Weather { loss: 0.1, ..slow })]
    {
        assert_eq!(world.run(seconds, weather).shed, 0);
    }
}

#[test]
fn heavy_random_loss_is_soon_told_from_a_thin_link() {
    let counts = World::new(2200).run(60, Weather { loss: 0.3, ..CALM });
    assert!(counts.batches * 10 > counts.calls * 9, "{counts:?}");
}

#[test]
fn a_sudden_heavy_loss_loses_no_message_and_doubles_none() {
    for (batch_bytes, delay_ms, loss) in [(2200, 40, 0.2), (2200, 150, 0.4), (8000, 150, 0.2)] {
        let (mut world, calm) =
            (World::new(batch_bytes), Weather { delay: Duration::from_millis(delay_ms), ..CALM });
        world.run(12, calm);
        let (during, after) = (world.run(3, Weather { loss, ..calm }), world.run(3, calm));
        assert_eq!(
            [during.batches + after.batches, during.statuses + after.statuses],
            [2000; 2],
            "{during:?}"
        );
    }
}

#[test]
fn a_thin_link_with_hardly_any_queue_is_not_flooded_with_repairs() {
    let (mut world, thin) =
        (World::new(2200), Weather { bytes_per_s: 500e3, queue: Duration::from_millis(5), ..CALM });
    world.run(5, thin);
    let counts = world.run(30, thin);
    assert!(counts.packet_bytes < 30 * 550_000 && counts.statuses * 10 > counts.calls * 9, "{counts:?}");
}

#[test]
fn a_thin_link_is_not_flooded_and_keeps_its_small_messages() {
    let (mut world, thin) = (World::new(2200), Weather { bytes_per_s: 250e3, ..CALM });
    world.run(3, thin);
    let counts = world.run(30, thin);
    assert!(counts.packet_bytes < 30 * 275_000, "{counts:?}");
    assert!(counts.statuses * 10 > counts.calls * 9 && counts.batches > 30 * 20, "{counts:?}");
    world.run(6, CALM);
    assert_eq!(world.run(1, CALM).shed, 0);
}

#[test]
fn a_link_that_is_thin_no_more_is_soon_used_in_full() {
    for seconds in 3..8 {
        let mut world = World::new(2200);
        world.run(seconds, Weather { bytes_per_s: 250e3, ..CALM });
        world.run(2, CALM);
        assert_eq!(world.run(1, CALM).shed, 0);
    }
}

#[test]
fn a_message_longer_than_a_thin_links_queue_gets_through() {
    let (mut world, thin) = (World::new(16 << 10), Weather { bytes_per_s: 60e3, ..CALM });
    world.run(3, thin);
    let counts = world.run(30, thin);
    assert!(counts.batches >= 20, "{counts:?}");
}

#[test]
fn a_long_blackout_leaves_few_packets_to_remember_and_ends_in_a_round_trip() {
    let mut world = World::new(24_000);
    let counts = world.run(900, Weather { loss: 1.0, ..CALM });
    assert!(counts.packets < 2 * UNANSWERED_SYMBOLS_MAX as usize, "{counts:?}");
    let counts = world.run(1, CALM);
    assert!(counts.batches * 10 > counts.calls * 8, "{counts:?}");
    assert_eq!(world.run(5, CALM).shed, 0);
}

#[test]
fn the_last_message_before_a_silence_is_repaired_and_then_the_link_is_quiet() {
    let start = Duration::ZERO;
    let (mut sender, mut receiver, mut messages) = (Sender::new(start), Receiver::new(start), Vec::new());
    let _lost = sender.send(start, &mut vec!["last".into()], 1438);
    while let Some(due) = sender.next_send() {
        assert!(due - start < Duration::from_millis(20));
        for repair in sender.send(due, &mut Vec::new(), 1438) {
            receiver.handle_datagram(due, repair, &mut messages).unwrap();
        }
    }
    assert_eq!(messages, ["last"]);
}

#[test]
fn a_leap_of_the_peers_clock_leaves_a_cap_finite() {
    let now = Duration::ZERO;
    let mut sender = Sender::new(now);
    // Three samples that lose most set a cap, and a clean one raises it.
    for (sample, symbols, seconds) in [(1, 10, 1), (2, 20, 2), (3, 30, 3), (4, 130, 3600)] {
        let (end, bytes, micros) = (100 * sample, 1438 * symbols, 1_000_000 * seconds);
        sender.handle_report(now, Report { end, symbols, bytes, micros, missing: Vec::new() });
    }
    sender.send(now, &mut vec!["x".into()], 1438);
    assert!(sender.capacity_bytes_per_s().is_some_and(f64::is_finite));
}

/// Sends a message from one link to the other every 3 ms for two seconds. Returns how many arrived.
fn talk(now: &mut Duration, from: &mut Link, to: &mut Link) -> usize {
    let mut messages = Vec::new();
    for _ in 0..666 {
        *now += Duration::from_millis(3);
        from.send(vec![vec![7; 3000].into()]);
        for datagram in from.transmit(*now) {
            assert!(datagram.len() <= 1438);
            to.handle_datagram(*now, *now, datagram, &mut messages).unwrap();
        }
        for datagram in to.transmit(*now) {
            from.handle_datagram(*now, *now, datagram, &mut Vec::new()).unwrap();
        }
    }
    messages.len()
}

#[test]
fn a_link_carries_on_when_either_end_restarts_and_does_not_take_that_for_loss() {
    let connected = |now, id| {
        let mut link = Link::new(now, id);
        link.handle_connection(Some(1438));
        link
    };
    let mut now = Duration::ZERO;
    let (mut from, mut to) = (connected(now, 1), connected(now, 2));
    assert_eq!(talk(&mut now, &mut from, &mut to), 666);
    to = connected(now, 3);
    assert_eq!(talk(&mut now, &mut from, &mut to), 666);
    assert!(from.stats().loss < 0.005, "{:?}", from.stats());
    from = connected(now, 4);
    assert_eq!(talk(&mut now, &mut from, &mut to), 666);
    assert!(from.stats().loss < 0.005, "{:?}", from.stats());
}

/// Mostly well formed, and close enough in number to meet each other in the decoder.
fn plausible_datagram() -> impl Strategy<Value = Bytes> {
    let number = || prop_oneof![8 => 0..300u64, 1 => (1u64 << 48) - 70..1 << 48];
    let body = || vec(prop_oneof![Just(0), Just(0x80), 0..4u8, any::<u8>()], 0..24).prop_map(Bytes::from);
    let total = || prop_oneof![0..1_000_000u64, any::<u64>()];
    prop_oneof![
        body(),
        (number(), body()).prop_map(|(number, symbol)| Datagram::Source { number, symbol }.encode()),
        (number(), 1..=64u8, any::<u8>(), body()).prop_map(|(first, count, row, combination)| {
            Datagram::Repair(Repair { first, count, row, combination }).encode()
        }),
        (number(), body()).prop_map(|(number, symbol)| Datagram::Resent { number, symbol }.encode()),
        (number(), total(), total(), total(), vec(0..300u64, 0..12)).prop_map(
            |(end, symbols, bytes, micros, back)| {
                let missing = back.iter().map(|back| end.saturating_sub(*back)).collect();
                Datagram::Report(Report { end, symbols, bytes, micros, missing }).encode()
            }
        ),
    ]
}

proptest! {
    #[test]
    fn garbage_never_panics(datagrams in vec(plausible_datagram(), 0..300)) {
        let now = Duration::ZERO;
        let (mut sender, mut receiver) = (Sender::new(now), Receiver::new(now));
        for datagram in datagrams {
            if let Ok(Some(report)) = receiver.handle_datagram(now, datagram, &mut Vec::new()) {
                sender.handle_report(now, report);
            }
            sender.send(now, &mut vec!["x".into()], 1438);
        }
    }

    #[test]
    fn messages_arrive_whole_and_once_whatever_happens_to_datagrams(
        lengths in vec(prop_oneof![8 => 1..3000usize, 1 => 1..=MESSAGE_BYTES_MAX, 1 => Just(MESSAGE_BYTES_MAX)], 1..40),
        datagram_bytes in DATAGRAM_BYTES_MIN..1450,
        loss in prop_oneof![Just(0.0), 0.0..0.3],
        seed: u64,
    ) {
        let (now, mut random) = (Duration::ZERO, ChaCha8Rng::seed_from_u64(seed));
        let (mut sender, mut receiver) = (Sender::new(now), Receiver::new(now));
        let sent: BTreeSet<Bytes> = lengths.iter().map(|length| (0..*length).map(|_| random.random()).collect()).collect();
        let mut arrivals = Vec::new();
        let datagrams = sender.send(now, &mut sent.iter().cloned().collect(), datagram_bytes);
        for (index, datagram) in datagrams.into_iter().enumerate() {
            prop_assert!(datagram.len() <= datagram_bytes);
            for _ in 0..random.random_range(1..=2) * u8::from(!random.random_bool(loss)) {
                arrivals.push((index + random.random_range(0..30), datagram.clone()));
            }
        }
        arrivals.sort();
        let mut received = Vec::new();
        for (_, datagram) in arrivals {
            receiver.handle_datagram(now, datagram, &mut received).unwrap();
        }
        let distinct: BTreeSet<Bytes> = received.iter().cloned().collect();
        prop_assert!(distinct.len() == received.len() && distinct.is_subset(&sent));
        prop_assert!(loss > 0.0 || distinct == sent);
    }
}
