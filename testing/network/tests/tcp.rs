//! The TCP model, against times and rates that can be worked out by hand.

use std::time::Duration;

use quorumline_network::tcp::End::{Client, Server};
use quorumline_network::tcp::{Channel, End, LongFlow, RECEIVE_WINDOW_BYTES, SEND_BUFFER_BYTES_MAX, Status};
use quorumline_network::{Conditions, Links, LossBursts, Reordering, Time};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

const MS: Duration = Duration::from_millis(1);
const SECOND: Duration = Duration::from_secs(1);

/// A round trip of 100 ms.
fn clear() -> Conditions {
    Conditions { delay: 50 * MS, ..Conditions::default() }
}

fn cut() -> Conditions {
    Conditions { loss: 1.0, ..clear() }
}

/// One connection from site 0 to site 1, opened at time 0.
struct World {
    now: Time,
    links: Links,
    channel: Channel<u32>,
    readers: Vec<End>,
    /// By the end that received them.
    received: [Vec<(u32, Time)>; 2],
}

impl World {
    fn new(seed: u64, conditions: Conditions) -> World {
        let mut links = Links::new(2, seed, None, |_, _| conditions);
        let channel = Channel::connect(Time::ZERO, 0, 1, "test", &mut links);
        World { now: Time::ZERO, links, channel, readers: End::BOTH.to_vec(), received: Default::default() }
    }

    fn established() -> World {
        let mut world = World::new(1, clear());
        world.run_until(SECOND);
        world
    }

    fn set(&mut self, conditions: Conditions) {
        self.links.set_conditions(self.now, |_, _| conditions);
    }

    fn send(&mut self, from: End, message: u32, bytes: usize) {
        self.channel.send(self.now, from, message, bytes, &mut self.links);
    }

    fn run_until(&mut self, end: Time) {
        loop {
            for &reader in &self.readers {
                while let Some(message) = self.channel.receive(self.now, reader, &mut self.links) {
                    self.received[reader as usize].push((message, self.now));
                }
            }
            let Some(wake) = self.channel.next_wake().filter(|wake| *wake <= end) else { break };
            assert!(wake >= self.now, "asked to be woken in the past");
            self.now = wake;
            self.channel.advance(wake, &mut self.links);
        }
        self.now = end;
    }

    fn arrivals_ms(&self) -> Vec<u128> {
        self.received[Server as usize].iter().map(|(_, at)| at.as_millis()).collect()
    }
}

/// The Mbit/s that each of `count` long flows gets in 120 s.
fn long_flows(count: usize, conditions: Conditions) -> Vec<f64> {
    let mut links = Links::new(2, 1, None, |_, _| conditions);
    let mut flows: Vec<_> = (0..count).map(|_| LongFlow::new(0, 1, Time::ZERO..120 * SECOND)).collect();
    while let Some(now) = flows.iter().filter_map(LongFlow::next_wake).min() {
        flows.iter_mut().for_each(|flow| flow.advance(now, &mut links));
    }
    flows.iter().map(|flow| flow.delivered_bytes() as f64 * 8.0 / 120e6).collect()
}

#[test]
fn slow_start_sends_ten_segments_after_the_handshake_and_then_doubles() {
    let mut world = World::new(1, clear());
    (0..71).for_each(|message| world.send(Client, message, 1448));
    world.run_until(SECOND);
    assert_eq!(world.arrivals_ms(), [vec![150; 10], vec![250; 20], vec![350; 40], vec![450]].concat());
}

#[test]
fn a_lost_segment_holds_up_those_behind_it_for_one_round_trip() {
    let mut world = World::established();
    world.set(cut());
    world.send(Client, 0, 100);
    world.set(clear());
    (1..5).for_each(|message| world.send(Client, message, 100));
    world.run_until(2 * SECOND);
    assert_eq!(world.arrivals_ms(), [1150; 5]);
    assert_eq!(world.channel.statistics(Client).congestion_window, 7);
}

#[test]
fn a_lost_tail_is_probed_after_two_round_trips() {
    let mut world = World::established();
    world.set(cut());
    (0..2).for_each(|message| world.send(Client, message, 100));
    world.set(clear());
    world.run_until(2 * SECOND);
    // The probe leaves at 1,202 ms. Its acknowledgement shows that the first segment is missing too.
    assert_eq!(world.arrivals_ms(), [1352; 2]);
    assert_eq!(world.channel.statistics(Client).timeouts, 0);
}

#[test]
fn a_connection_backs_off_during_a_cut_and_resumes_long_after_it() {
    let mut world = World::established();
    world.set(cut());
    world.send(Client, 0, 100);
    world.run_until(11 * SECOND);
    world.set(clear());
    world.run_until(60 * SECOND);
    // The timeout is 300 ms. A probe comes first, and the sixth timeout 300 * 63 ms after it.
    assert_eq!(world.arrivals_ms(), [1000 + 300 + 300 * 63 + 50]);
    assert_eq!(world.channel.statistics(Client).timeouts, 6);
}

#[test]
fn a_timeout_that_a_spike_of_delay_caused_is_undone() {
    let mut world = World::established();
    world.set(Conditions { delay: 1500 * MS, ..clear() });
    (0..10).for_each(|message| world.send(Client, message, 1448));
    world.run_until(10 * SECOND);
    let statistics = world.channel.statistics(Client);
    assert!(statistics.timeouts > 0 && statistics.congestion_window >= 10, "{statistics:?}");
    assert_eq!(statistics.retransmissions, statistics.timeouts + 1);
}

#[test]
fn a_syn_is_retried_after_one_two_and_four_seconds_and_at_last_given_up() {
    let mut world = World::new(1, cut());
    world.send(Client, 0, 100);
    world.run_until(4 * SECOND);
    world.set(clear());
    world.run_until(10 * SECOND);
    assert_eq!(world.arrivals_ms(), [7150]);

    let mut world = World::new(1, cut());
    world.run_until(127 * SECOND);
    assert_eq!((world.channel.status(Client), world.channel.next_wake()), (Status::TimedOut, None));
}

#[test]
fn a_crash_resets_the_peer_but_a_power_loss_is_silent_until_the_machine_is_back() {
    let mut world = World::established();
    world.channel.abort(world.now, Server, &mut world.links);
    world.run_until(SECOND + 50 * MS);
    assert_eq!(world.channel.status(Client), Status::Reset);

    let mut world = World::established();
    world.channel.set_power(world.now, Server, false, &mut world.links);
    world.channel.abort(world.now, Server, &mut world.links);
    world.send(Client, 0, 100);
    world.run_until(5 * SECOND);
    assert_eq!(world.channel.status(Client), Status::Open);
    world.channel.set_power(world.now, Server, true, &mut world.links);
    world.run_until(10 * SECOND);
    assert_eq!((world.channel.status(Client), world.arrivals_ms()), (Status::Reset, vec![]));
}

#[test]
fn a_reader_that_stops_blocks_the_writer_and_a_lost_window_update_is_repaired() {
    let mut world = World::established();
    world.readers.clear();
    let mut sent = 0;
    while world.now < 20 * SECOND {
        while world.channel.room(Client) > 0 {
            world.send(Client, sent, 1000);
            sent += 1;
        }
        world.run_until(world.now + 10 * MS);
    }
    assert!(
        (RECEIVE_WINDOW_BYTES..=RECEIVE_WINDOW_BYTES + SEND_BUFFER_BYTES_MAX + 1000)
            .contains(&(sent as usize * 1000))
    );
    world.set(cut());
    world.readers.push(Server);
    world.run_until(21 * SECOND);
    world.set(clear());
    world.run_until(60 * SECOND);
    assert_eq!(world.arrivals_ms().len(), sent as usize);
}

#[test]
fn long_flows_fill_a_link_and_share_it() {
    let narrow = Conditions { bytes_per_s: Some(20e6 / 8.0), jitter: 2 * MS, ..clear() };
    let alone = long_flows(1, narrow)[0];
    assert!((18.5..19.31).contains(&alone), "{alone} of the 19.3 Mbit/s that headers leave");
    let pair = long_flows(2, narrow);
    assert!(pair.iter().all(|rate| (6.0..13.0).contains(rate)), "{pair:?}");
    let reordered =
        long_flows(1, Conditions { reordering: Some(Reordering { share: 0.02, delay: 10 * MS }), ..narrow });
    assert!(reordered[0] > 18.0, "{reordered:?}");
}

#[test]
fn random_loss_limits_a_flow_as_the_formula_of_mathis_says() {
    for loss in [0.003, 0.01, 0.03] {
        let expected = 1448.0 * 8.0 / 0.1 * (1.5f64 / loss).sqrt() / 1e6;
        let rate = long_flows(1, Conditions { loss, ..clear() })[0];
        assert!((0.7..1.3).contains(&(rate / expected)), "{rate} for {expected} Mbit/s at a loss of {loss}");
    }
}

#[test]
fn every_message_arrives_once_and_in_order_whatever_the_links_do() {
    for seed in 0..300 {
        let mut draws = ChaCha8Rng::seed_from_u64(seed);
        let mut world = World::new(seed, clear());
        let mut sent = [0, 0];
        for _ in 0..30 {
            world.set(Conditions {
                mtu_bytes: None,
                delay: [0, 1, 50, 1500][draws.random_range(0..4)] * MS,
                jitter: draws.random_range(0..5) * MS,
                loss: [0.0, 0.01, 0.3, 1.0][draws.random_range(0..4)],
                bytes_per_s: [None, Some(1e5), Some(1e7)][draws.random_range(0..3)],
                loss_bursts: Some(LossBursts { mean_gap: SECOND, mean_length: 20 * MS, loss: 0.9 }),
                reordering: Some(Reordering { share: 0.05 * (seed % 2) as f64, delay: 30 * MS }),
            });
            for _ in 0..draws.random_range(0..40) {
                let from = End::BOTH[draws.random_range(0..2)];
                world.send(from, sent[from as usize], [1, 100, 1448, 100_000][draws.random_range(0..4)]);
                sent[from as usize] += 1;
                world.run_until(world.now + draws.random_range(0..50) * MS);
            }
        }
        world.set(clear());
        world.run_until(2000 * SECOND);
        for from in End::BOTH {
            let received = world.received[from.other() as usize].iter().map(|(message, _)| *message);
            assert!(received.eq(0..sent[from as usize]), "seed {seed}: {:?}", world.channel.statistics(from));
        }
        assert_eq!(world.channel.next_wake(), None, "seed {seed}");
    }
}
