//! The window of a follower's QUIC stream, on a packet-level model of one link that also carries datagrams.
//!
//! The model paces and acknowledges as the stream is set up to. It resends what is lost, and leaves out the wait
//! of the bytes behind a lost packet, which the lab measures.

mod seed;

use std::collections::VecDeque;
use std::time::Duration;

use quorumline_feed::DelayWindow;
use quorumline_network::{Carrier, Conditions, Links, Time};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

const TICK: Duration = Duration::from_micros(500);
const PACKET_BYTES: u64 = 1450;
const BYTES_PER_MBIT: f64 = 125_000.0;
const LOG_BYTES_PER_S: f64 = 40.0 * BYTES_PER_MBIT;
/// Figures are of the seconds after this.
const WARM_UP_S: f64 = 10.0;

#[derive(Clone, Copy, Debug)]
struct Path {
    link_mbit_s: f64,
    round_trip_ms: f64,
    loss_percent: f64,
    jitter_ms: u64,
    followers: usize,
    /// In four seconds of five, each process waits for a core half of the time, for this long on average.
    stall_ms: f64,
    /// From this second on, each waits seven times as long as it runs, and no second is calm.
    crowded_from_s: f64,
    /// Each window's clock is this far ahead of the one before.
    skew_ms: u64,
    seconds: f64,
}

#[derive(Debug)]
struct Figures {
    /// Of all followers together.
    mbit_s: f64,
    /// The p99 of what the datagrams wait in the link's queue.
    queue_ms: f64,
    /// The p99 of how long the log waits at the source.
    lag_ms: f64,
}

struct Stream {
    window: DelayWindow,
    skew: Duration,
    unsent_bytes: f64,
    /// The pacer's token bucket, and the smoothed round trip in seconds that sets its rate.
    tokens: f64,
    round_trip_s: f64,
    /// When each packet was sent, and when it arrives if it does.
    packets: VecDeque<(Time, Option<Time>)>,
    /// When each acknowledgement arrives, and how many more of the packets it settles.
    acks: VecDeque<(Time, usize)>,
    settled: usize,
    /// Of the source and of the follower.
    stalled_until: [Time; 2],
}

impl Path {
    const FAST: Path = Path {
        link_mbit_s: 1000.0,
        round_trip_ms: 90.0,
        loss_percent: 0.0,
        jitter_ms: 2,
        followers: 1,
        stall_ms: 0.0,
        crowded_from_s: f64::INFINITY,
        skew_ms: 0,
        seconds: 40.0,
    };

    /// 8 Mbit/s of datagrams share the link.
    fn run(self, new_window: fn() -> DelayWindow) -> Figures {
        let conditions = Conditions {
            delay: Duration::from_secs_f64(self.round_trip_ms / 2000.0),
            jitter: Duration::from_millis(self.jitter_ms),
            loss: self.loss_percent / 100.0,
            bytes_per_s: Some(self.link_mbit_s * BYTES_PER_MBIT),
            ..Conditions::default()
        };
        let (mut links, mut random) =
            (Links::new(2, seed::seed(), None, |_, _| conditions), ChaCha8Rng::seed_from_u64(seed::seed()));
        let mut streams = Vec::from_iter((0..self.followers as u64).map(|index| {
            Stream::new(
                new_window(),
                Duration::from_millis(index * self.skew_ms),
                self.round_trip_ms / 1000.0,
            )
        }));
        let (mut delivered, mut queues, mut lags) = (0, Vec::new(), Vec::new());
        for tick in 0..(self.seconds / TICK.as_secs_f64()) as u32 {
            let now = TICK * tick;
            let is_measured = now.as_secs_f64() > WARM_UP_S;
            if random.random() {
                let _ = links.send(now, 0, 1, "datagrams", 1000);
                queues.extend(is_measured.then(|| links.link(0, 1).queue_wait(now).as_secs_f64()));
            }
            for stream in &mut streams {
                if tick % 40 == 0 {
                    lags.extend(is_measured.then_some(stream.unsent_bytes / LOG_BYTES_PER_S));
                    stream.unsent_bytes += LOG_BYTES_PER_S * 40.0 * TICK.as_secs_f64();
                }
                let [is_source_running, is_follower_running] =
                    stream.stalled_until.each_mut().map(|until| self.is_running(now, until, &mut random));
                if is_follower_running && tick % 2 == 0 {
                    stream.acknowledge(now, &mut links);
                }
                if is_source_running {
                    delivered += stream.handle_acks(now) * u64::from(is_measured);
                    stream.send(now, &mut links);
                } else if self.is_crowded(now) {
                    // The real pacer fills while its process waits, which matters once that runs only in short slices.
                    stream.fill_pacer();
                }
            }
        }
        let mbit_s = delivered as f64 / BYTES_PER_MBIT / (self.seconds - WARM_UP_S);
        Figures { mbit_s, queue_ms: p99_ms(queues), lag_ms: p99_ms(lags) }
    }

    fn is_crowded(self, now: Time) -> bool {
        now.as_secs_f64() >= self.crowded_from_s
    }

    fn is_running(self, now: Time, stalled_until: &mut Time, random: &mut ChaCha8Rng) -> bool {
        let is_busy = self.is_crowded(now) || !now.as_secs().is_multiple_of(5);
        let may_stall = self.stall_ms > 0.0 && is_busy && now >= *stalled_until;
        let run_ms = self.stall_ms / if self.is_crowded(now) { 7.0 } else { 1.0 };
        if may_stall && random.random_bool(TICK.as_secs_f64() * 1000.0 / run_ms) {
            let stall_ms = -self.stall_ms * (1.0 - random.random::<f64>()).ln();
            *stalled_until = now + Duration::from_secs_f64(stall_ms / 1000.0);
        }
        now >= *stalled_until
    }
}

impl Stream {
    fn new(window: DelayWindow, skew: Duration, round_trip_s: f64) -> Stream {
        let (packets, acks) = Default::default();
        Stream {
            window,
            skew,
            unsent_bytes: 0.0,
            tokens: 0.0,
            round_trip_s,
            packets,
            acks,
            settled: 0,
            stalled_until: [Time::ZERO; 2],
        }
    }

    fn in_flight_bytes(&self) -> u64 {
        self.packets.len() as u64 * PACKET_BYTES
    }

    fn fill_pacer(&mut self) {
        let (packet, rate) = (PACKET_BYTES as f64, self.window.bytes() as f64 / self.round_trip_s);
        self.tokens = (self.tokens + 1.25 * rate * TICK.as_secs_f64()).min((rate * 0.002).max(10.0 * packet));
    }

    fn send(&mut self, now: Time, links: &mut Links) {
        self.fill_pacer();
        let packet = PACKET_BYTES as f64;
        while self.tokens.min(self.unsent_bytes) >= packet
            && self.in_flight_bytes() + PACKET_BYTES <= self.window.bytes()
        {
            (self.tokens, self.unsent_bytes) = (self.tokens - packet, self.unsent_bytes - packet);
            self.packets.push_back((now, links.send(now, 0, 1, "log", 1500).ok()));
        }
        // QUIC's probe timeout, for when every packet in flight is lost.
        let is_overdue = |(sent, _): &(Time, _)| (now - *sent).as_secs_f64() > 1.5 * self.round_trip_s;
        if self.packets.back().is_some_and(is_overdue) && self.acks.is_empty() {
            self.unsent_bytes -= packet;
            self.packets.push_back((now, links.send(now, 0, 1, "log", 1500).ok()));
        }
    }

    fn acknowledge(&mut self, now: Time, links: &mut Links) {
        let unsettled = self.packets.iter().skip(self.settled).enumerate();
        let arrived = unsettled
            .filter_map(|(index, (_, at))| Some((index + 1, (*at)?)))
            .take_while(|(_, at)| *at <= now);
        if let Some((count, _)) = arrived.last()
            && let Ok(at) = links.send(now, 1, 0, "acks", 80)
        {
            self.settled += count;
            self.acks.push_back((at, count));
        }
    }

    /// Returns the bytes that were delivered.
    fn handle_acks(&mut self, now: Time) -> u64 {
        let mut delivered = 0;
        while let Some((_, count)) = self.acks.pop_front_if(|(at, _)| *at <= now) {
            self.settled -= count;
            self.round_trip_s += ((now - self.packets[count - 1].0).as_secs_f64() - self.round_trip_s) / 8.0;
            for (sent, arrival) in self.packets.drain(..count) {
                if arrival.is_some() {
                    self.window.handle_ack(sent + self.skew, PACKET_BYTES);
                    delivered += PACKET_BYTES;
                } else {
                    self.window.handle_loss(PACKET_BYTES);
                    self.unsent_bytes += PACKET_BYTES as f64;
                }
            }
            self.window.handle_backlog(
                now + self.skew,
                self.unsent_bytes >= PACKET_BYTES as f64,
                self.in_flight_bytes(),
            );
            self.window.handle_end_of_acks(now + self.skew, self.in_flight_bytes());
        }
        delivered
    }
}

fn p99_ms(mut seconds: Vec<f64>) -> f64 {
    seconds.sort_by(f64::total_cmp);
    seconds[seconds.len() * 99 / 100] * 1000.0
}

const ROUND_TRIPS_MS: [f64; 3] = [20.0, 90.0, 200.0];

#[test]
fn neither_loss_nor_a_busy_host_makes_it_fall_behind() {
    for round_trip_ms in ROUND_TRIPS_MS {
        for (loss_percent, stall_ms) in
            [(0.1, 0.0), (1.0, 0.0), (10.0, 0.0), (0.0, 4.0), (0.0, 10.0), (0.0, 25.0)]
        {
            let path = Path { round_trip_ms, loss_percent, stall_ms, ..Path::FAST };
            let figures = path.run(DelayWindow::over_quic);
            assert!(figures.lag_ms < 200.0, "{path:?}: {figures:?}");
        }
    }
}

fn mbit_s_on_a_host_crowded_from(crowded_from_s: f64) -> f64 {
    let path = Path { round_trip_ms: 200.0, stall_ms: 25.0, crowded_from_s, seconds: 70.0, ..Path::FAST };
    path.run(DelayWindow::over_quic).mbit_s
}

#[test]
fn a_feed_that_is_open_keeps_up_once_its_hosts_are_crowded() {
    let mbit_s = mbit_s_on_a_host_crowded_from(WARM_UP_S);
    assert!(mbit_s > 36.0, "{mbit_s:.1} Mbit/s of 40");
}

#[test]
fn a_feed_that_begins_on_crowded_hosts_keeps_up() {
    let mbit_s = mbit_s_on_a_host_crowded_from(0.0);
    assert!(mbit_s > 36.0, "its window stays small: {mbit_s:.1} Mbit/s of 40");
}

#[test]
fn a_feed_keeps_up_on_hosts_that_wait_for_a_core_too_briefly_to_widen_the_target() {
    for stall_ms in [6.0, 8.0, 12.0] {
        let path = Path { stall_ms, crowded_from_s: 0.0, ..Path::FAST };
        let figures = path.run(DelayWindow::over_quic);
        assert!(figures.lag_ms < 200.0, "{path:?}: {figures:?}");
    }
}

#[test]
fn jitter_is_not_taken_for_a_queue() {
    for round_trip_ms in ROUND_TRIPS_MS {
        for jitter_ms in [5, 10, 20] {
            let path = Path { round_trip_ms, jitter_ms, ..Path::FAST };
            let figures = path.run(DelayWindow::over_quic);
            assert!(figures.lag_ms < 200.0, "{path:?}: {figures:?}");
        }
    }
}

#[test]
fn on_a_thin_link_followers_take_what_is_spare_and_keep_its_queue_short() {
    for round_trip_ms in ROUND_TRIPS_MS {
        for (link_mbit_s, followers) in [(20.0, 1), (20.0, 4), (100.0, 4), (100.0, 10)] {
            let path = Path { round_trip_ms, link_mbit_s, followers, ..Path::FAST };
            let figures = path.run(DelayWindow::over_quic);
            assert!(
                figures.mbit_s > 0.9 * (link_mbit_s - 8.0) && figures.queue_ms < 40.0,
                "{path:?}: {figures:?}"
            );
        }
    }
}

#[test]
fn followers_do_not_take_each_others_queue_for_a_longer_path() {
    for round_trip_ms in ROUND_TRIPS_MS {
        let path = Path { round_trip_ms, link_mbit_s: 100.0, followers: 10, seconds: 100.0, ..Path::FAST };
        let figures = path.run(DelayWindow::over_quic);
        assert!(figures.queue_ms < 40.0, "{path:?}: {figures:?}");
    }
}

#[test]
fn followers_do_not_fill_a_link_by_taking_each_others_retreats_for_a_drift() {
    let thin = Path { link_mbit_s: 20.0, round_trip_ms: 10.0, followers: 3, seconds: 90.0, ..Path::FAST };
    let followers = thin.run(DelayWindow::over_quic);
    assert!(followers.queue_ms < 30.0, "they keep a long queue: {followers:?}");
}

#[test]
fn many_transfers_on_a_short_thin_link_keep_its_queue_short() {
    let path = Path { link_mbit_s: 20.0, round_trip_ms: 10.0, followers: 8, seconds: 90.0, ..Path::FAST };
    let queue_ms = path.run(DelayWindow::over_quic).queue_ms;
    assert!(queue_ms < 40.0, "they keep a long queue: {queue_ms}");
}

fn queue_of_six_machines_ms(skew_ms: u64) -> f64 {
    let path =
        Path { link_mbit_s: 20.0, round_trip_ms: 20.0, followers: 6, skew_ms, seconds: 90.0, ..Path::FAST };
    path.run(DelayWindow::over_quic).queue_ms
}

#[test]
fn transfers_from_machines_whose_clocks_nearly_agree_keep_the_queue_short() {
    let queue_ms = queue_of_six_machines_ms(5);
    assert!(queue_ms < 40.0, "{queue_ms:?}");
}

#[test]
fn transfers_from_machines_whose_clocks_disagree_keep_a_longer_queue() {
    let queue_ms = queue_of_six_machines_ms(200);
    assert!((40.0..400.0).contains(&queue_ms), "{queue_ms:?}");
}
