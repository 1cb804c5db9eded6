//! Both ends of a shortcut, on the model of a wide-area link and of TCP.

mod opening;
mod world;

use quorumline_network::tcp::End::{self, Client, Server};
use quorumline_network::{Allowance, Conditions, LossBursts, Reordering};
use quorumline_shortcut::limits::*;
use quorumline_shortcut::{Crossed, Shortcut, Side};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use self::world::{KIND, MS, SECOND, World, lossy, quantile_ms};

impl World {
    fn set(&mut self, conditions: Conditions) {
        self.links.set_conditions(self.now, |_, _| conditions);
    }

    fn drain(&mut self) {
        self.run_for(120 * SECOND);
        assert_eq!(self.read, self.written);
    }

    fn is_on_udp(&self) -> bool {
        self.connection.shortcut(Client).is_on_udp(self.now)
    }
}

fn without_udp() -> Conditions {
    Conditions { mtu_bytes: Some(0), ..lossy(0.0) }
}

#[test]
fn a_lost_packet_delays_calls_and_heartbeats_by_milliseconds() {
    for (calls_per_s, loss, seconds) in [(20.0, 0.01, 100), (500.0, 0.005, 20), (4000.0, 0.001, 10)] {
        let mut world = World::new(1, lossy(loss), true);
        world.make_calls(calls_per_s, SECOND);
        world.delays = Default::default();
        world.make_calls(calls_per_s, seconds * SECOND);
        world.drain();
        for delays in &world.delays {
            let p99 = quantile_ms(delays, 0.99);
            assert!(p99 < 43 + 12, "{p99} ms at {calls_per_s} calls a second");
        }
    }
}

#[test]
fn the_open_calls_of_a_busy_client_that_fails_over_arrive_within_four_round_trips() {
    let mut world = World::new(1, lossy(0.001), true);
    world.call(800_000);
    world.make_calls(4000.0, 2 * SECOND);
    assert!(quantile_ms(&world.delays[0], 1.0) < 4 * 81, "{} ms", quantile_ms(&world.delays[0], 1.0));
}

#[test]
fn a_connection_without_calls_sends_no_datagrams() {
    let mut world = World::new(1, lossy(0.0), true);
    world.make_calls(100.0, SECOND);
    world.run_for(HURRY_TIME + SECOND);
    assert_eq!(world.connection.next_wake(), None);
    let segments = world.connection.tcp.statistics(Client).segments;
    world.write(Client, 20);
    assert_eq!(world.connection.tcp.statistics(Client).segments, segments + 1);
    world.write(Server, 20);
    world.run_for(SECOND);
    assert!(End::BOTH.iter().all(|end| world.connection.shortcut(*end).memory_bytes() < 1000));
}

#[test]
fn where_udp_is_blocked_calls_are_as_fast_as_on_tcp() {
    let [with, without] = [true, false].map(|has_shortcut| {
        let mut world =
            World::new(1, Conditions { jitter: std::time::Duration::ZERO, ..without_udp() }, has_shortcut);
        world.make_calls(50.0, 10 * SECOND);
        world.delays
    });
    assert_eq!(with, without);
}

#[test]
fn calls_move_to_tcp_when_udp_fails_and_back_when_it_works() {
    // The second lets acknowledgements and small calls through.
    for mtu_bytes in [0, 600] {
        let mut world = World::new(1, lossy(0.0), true);
        world.make_calls(50.0, SECOND);
        assert!(world.is_on_udp());
        world.set(Conditions { mtu_bytes: Some(mtu_bytes), ..lossy(0.0) });
        world.make_calls(50.0, 20 * SECOND);
        world.drain();
        let [p80, longest] = [0.8, 1.0].map(|share| quantile_ms(&world.delays[0], share));
        assert!(p80 < 50 && longest < 450, "{p80} and {longest} ms, with an MTU of {mtu_bytes}");
        world.set(lossy(0.0));
        world.make_calls(50.0, PAUSE_MAX);
        assert!(world.is_on_udp());
        world.drain();
    }
}

#[test]
fn a_policer_is_offered_little_more_than_it_passes() {
    let mut world = World::new(1, lossy(0.0), true);
    world.links.set_allowances(|_| Allowance {
        bytes_per_s: Some(500e3),
        burst: 50 * MS,
        ..Allowance::default()
    });
    world.make_calls(2000.0, 20 * SECOND);
    let count = world.links.link(0, 1).counters().of(KIND);
    assert!(count.bytes < world.written[0] * 11 / 10, "{count:?} for {}", world.written[0]);
    world.drain();
    assert!(quantile_ms(&world.delays[0], 0.5) < 50);
}

#[test]
fn a_full_link_carries_almost_no_parity_and_drops_little() {
    let thin = Conditions { bytes_per_s: Some(1e6), ..lossy(0.0) };
    let mut world = World::new(1, thin, true);
    world.make_calls(1200.0, 20 * SECOND);
    let (offered, read) = (world.wire_bytes(), world.read[0]);
    assert!(read > 17_500_000 && offered < 20_500_000, "{read} of {offered}");
    assert!(quantile_ms(&world.delays[1], 0.99) < 50);
}

#[test]
fn a_reader_that_stops_holds_up_the_writer_and_loses_nothing() {
    let mut world = World::new(1, lossy(0.001), true);
    world.is_reading[Server as usize] = false;
    for _ in 0..10_000 {
        world.connection.shortcut_mut(Client).hurry(world.now);
        if world.connection.has_room(Client) {
            world.call(4000);
        }
        world.run_for(MS);
    }
    let held = End::BOTH.map(|end| world.connection.shortcut(end).memory_bytes());
    assert!(held.iter().all(|bytes| *bytes < 2 << 20), "{held:?}");
    world.is_reading[Server as usize] = true;
    world.drain();
}

#[test]
fn every_byte_arrives_once_and_in_order_whatever_the_path_does() {
    for seed in 0..150 {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        let mut world = World::new(seed, lossy([0.0, 0.3][seed as usize % 2]), true);
        for _ in 0..12 {
            let conditions = Conditions {
                delay: MS * [3, 40, 40, 150, 1500][rng.random_range(0..5)],
                bytes_per_s: Some([200e3, 100e6][rng.random_range(0..2)]),
                reordering: rng.random_bool(0.3).then_some(Reordering { share: 0.1, delay: 100 * MS }),
                loss_bursts: rng.random_bool(0.2).then_some(LossBursts {
                    loss: 1.0,
                    mean_gap: SECOND / 2,
                    mean_length: 50 * MS,
                }),
                mtu_bytes: rng.random_bool(0.2).then(|| rng.random_range(0..1000)),
                ..lossy([0.0, 0.01, 0.05, 0.3, 1.0][rng.random_range(0..5)])
            };
            world.set(conditions);
            (world.is_running, world.is_reading) =
                ([true, rng.random_bool(0.9)], [true, rng.random_bool(0.9)]);
            for _ in 0..rng.random_range(0..40) {
                let (bytes_max, ms_max) =
                    ([100, 3000, 30_000][rng.random_range(0..3)], [2, 20, 300][rng.random_range(0..3)]);
                let bytes = rng.random_range(1..bytes_max);
                match rng.random_range(0..3) {
                    0 => world.call(bytes),
                    1 => world.write(Client, bytes),
                    _ => world.write(Server, bytes),
                }
                world.run_for(MS * rng.random_range(0..ms_max));
            }
        }
        (world.is_running, world.is_reading) = ([true; 2], [true; 2]);
        world.set(lossy(0.0));
        world.run_for(200 * SECOND);
        assert_eq!(world.read, world.written, "seed {seed}");
        assert_eq!(world.connection.next_wake(), None, "seed {seed}");
    }
}

/// A client with a valid certificate has the token, and may send anything.
#[test]
fn garbled_packets_cause_no_panic_and_take_bounded_memory() {
    for seed in 0..200 {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        let mut ends = [Side::Client, Side::Server]
            .map(|side| Shortcut::new(side, 1, Crossed::default(), Crossed::default()));
        for step in 0..1000 {
            let (now, from, mut datagram) = (MS * step, rng.random_range(0..2), Vec::new());
            let [ours, theirs] = ends.get_disjoint_mut([from, 1 - from]).unwrap();
            ours.hurry(now);
            ours.write(&vec![7; rng.random_range(0..5000).min(ours.room())]);
            while ours.poll_datagram(now, &mut datagram) {
                assert!(datagram.len() <= DATAGRAM_BYTES_MAX);
                if rng.random_bool(0.05) {
                    let at = rng.random_range(9..datagram.len().min(80));
                    datagram[at] ^= 1 << rng.random_range(0..8);
                }
                if rng.random_bool(0.9) {
                    theirs.handle_datagram(now, &datagram);
                }
            }
            let output = ours.tcp_output(now).to_vec();
            ours.handle_tcp_written(output.len());
            if theirs.handle_tcp(now, &output).is_err() {
                break;
            }
            theirs.consume(now, rng.random_range(0..=theirs.readable().len()));
            assert!(theirs.memory_bytes() < 6 * WINDOW_BYTES_MAX as usize);
        }
    }
}
