//! Subscriptions over the model of TCP, on one link that also carries datagrams.

#[path = "../seed/mod.rs"]
mod seed;

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use quorumline_feed::FeedWindow;
use quorumline_feed::limits::SUBSCRIPTION_BYTES_MAX;
use quorumline_network::tcp::{Channel, End, LongFlow};
use quorumline_network::{Carrier, Conditions, Links, Time};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

const TICK: Duration = Duration::from_micros(250);
/// The log grows by a slot's entries at a time.
const SLOT_INTERVAL: Duration = Duration::from_millis(20);
const PIPELINE_HEARTBEAT_INTERVAL: Duration = Duration::from_millis(20);
/// Connections open at time 0, and subscribe at this second.
const START_S: f64 = 1.0;
const BYTES_PER_MBIT: f64 = 125_000.0;

#[derive(Clone)]
pub struct Path {
    pub link_mbit_s: f64,
    pub round_trip_ms: f64,
    pub loss_percent: f64,
    pub datagrams_mbit_s: f64,
    /// The seconds in which there are twice as many datagrams.
    pub surge_s: Range<f64>,
    /// The seconds in which the path is longer, and by how much each way.
    pub detour_s: Range<f64>,
    pub detour_ms: u64,
    /// The seconds in which a long TCP flow shares the link.
    pub foreign_s: Range<f64>,
    pub subscribers: usize,
    pub log_mbit_s: f64,
    pub entry_bytes: usize,
    /// How far behind the subscribers begin.
    pub backlog_s: f64,
    /// The seconds in which the subscribers read nothing.
    pub stall_s: Range<f64>,
    /// The seconds in which they run for 20 ms at a time, and then stall for 100 ms on average.
    pub stutter_s: Range<f64>,
    pub is_paced: bool,
    pub seconds: f64,
    pub seed: u64,
}

/// What happened, with times in seconds since the subscriptions began.
#[derive(Default)]
pub struct Run {
    /// The time and the size of each response that arrived, by subscriber.
    deliveries: Vec<Vec<(f64, usize)>>,
    /// How long each datagram waited in the link's queue.
    queue_ms: Vec<(f64, f64)>,
    /// How much longer than the link's delay each heartbeat took, on a subscriber's connection.
    heartbeat_ms: Vec<(f64, f64)>,
    /// How old the newest entry of each response was when it arrived, less the link's delay.
    lag_ms: Vec<(f64, f64)>,
    pub acks: usize,
}

enum Frame {
    Entries { bytes: usize, wants_ack: bool, written_at_s: f64 },
    Heartbeat { sent_at: Time },
    Ack,
}

struct Subscription {
    channel: Channel<Frame>,
    window: FeedWindow,
    /// The slots that have yet to be sent: when each was written, and how many of its entries are left.
    unsent: VecDeque<(f64, usize)>,
}

impl Path {
    /// The whole log at 5,000 appends a second, beside one lane.
    pub fn new(link_mbit_s: f64, round_trip_ms: f64) -> Path {
        Path {
            link_mbit_s,
            round_trip_ms,
            loss_percent: 0.0,
            datagrams_mbit_s: 8.0,
            surge_s: 0.0..0.0,
            detour_s: 0.0..0.0,
            detour_ms: 50,
            foreign_s: 0.0..0.0,
            subscribers: 1,
            log_mbit_s: 40.0,
            entry_bytes: 1000,
            backlog_s: 0.0,
            stall_s: 0.0..0.0,
            stutter_s: 0.0..0.0,
            is_paced: true,
            seconds: 30.0,
            seed: seed::seed(),
        }
    }

    pub fn run(&self) -> Run {
        let conditions = Conditions {
            delay: Duration::from_secs_f64(self.round_trip_ms / 2000.0),
            jitter: Duration::from_secs_f64(self.round_trip_ms.min(20.0) / 10_000.0),
            loss: self.loss_percent / 100.0,
            bytes_per_s: Some(self.link_mbit_s * BYTES_PER_MBIT),
            ..Conditions::default()
        };
        let (mut links, mut random) =
            (Links::new(2, self.seed, None, |_, _| conditions), ChaCha8Rng::seed_from_u64(self.seed));
        let mut foreign = (!self.foreign_s.is_empty())
            .then(|| LongFlow::new(0, 1, time(self.foreign_s.start)..time(self.foreign_s.end)));
        let entries_per_s = self.log_mbit_s * BYTES_PER_MBIT / self.entry_bytes as f64;
        let backlog = (-self.backlog_s, (self.backlog_s * entries_per_s) as usize);
        let subscribe = |_| Subscription {
            channel: Channel::connect(Time::ZERO, 1, 0, "subscribers", &mut links),
            window: FeedWindow::default(),
            unsent: Some(backlog).filter(|backlog| backlog.1 > 0).into_iter().collect(),
        };
        let mut subscriptions: Vec<_> = (0..self.subscribers).map(subscribe).collect();
        let mut run = Run { deliveries: vec![Vec::new(); self.subscribers], ..Run::default() };
        let (mut now, mut datagram_due, mut entries_due) = (Time::ZERO, 0.0, 0.0);
        let mut resumes_s = 0.0;
        while now.as_secs_f64() < START_S + self.seconds {
            now += TICK;
            let second = now.as_secs_f64() - START_S;
            let detour =
                Duration::from_millis(if self.detour_s.contains(&second) { self.detour_ms } else { 0 });
            links.set_conditions(now, |_, _| Conditions { delay: conditions.delay + detour, ..conditions });
            foreign.iter_mut().for_each(|flow| flow.advance(now, &mut links));
            subscriptions.iter_mut().for_each(|it| it.channel.advance(now, &mut links));
            while datagram_due < second {
                let mbit_s = self.datagrams_mbit_s * if self.surge_s.contains(&second) { 2.0 } else { 1.0 };
                datagram_due += random.random_range(0.0..2.0) * 1200.0 / (mbit_s * BYTES_PER_MBIT);
                run.queue_ms.push((second, links.link(0, 1).queue_wait(now).as_secs_f64() * 1000.0));
                let _ = links.send(now, 0, 1, "datagrams", 1200);
            }
            if second > 0.0 && is_multiple(now, SLOT_INTERVAL) {
                entries_due += entries_per_s * SLOT_INTERVAL.as_secs_f64();
                if entries_due >= 1.0 {
                    subscriptions
                        .iter_mut()
                        .for_each(|it| it.unsent.push_back((second, entries_due as usize)));
                }
                entries_due = entries_due.fract();
            }
            if self.stutter_s.contains(&second) && second > resumes_s + 0.02 {
                resumes_s = second + random.random_range(0.0..0.2);
            }
            for (index, subscription) in subscriptions.iter_mut().enumerate().filter(|_| second >= 0.0) {
                self.send(now, subscription, &mut links);
                if !self.stall_s.contains(&second) && second >= resumes_s {
                    self.receive(now, index, &mut subscription.channel, &mut links, &mut run);
                }
            }
        }
        run
    }

    fn send(&self, now: Time, subscription: &mut Subscription, links: &mut Links) {
        let Subscription { channel, window, unsent } = subscription;
        while channel.receive(now, End::Server, links).is_some() {
            window.handle_ack(now).unwrap();
        }
        if is_multiple(now, PIPELINE_HEARTBEAT_INTERVAL) {
            channel.send(now, End::Server, Frame::Heartbeat { sent_at: now }, 40, links);
        }
        while channel.room(End::Server) > 0
            && (!self.is_paced || window.next_send().is_some_and(|at| at <= now))
            && !unsent.is_empty()
        {
            let bytes_max = if self.is_paced { window.response_bytes() } else { SUBSCRIPTION_BYTES_MAX };
            let (mut bytes, mut written_at_s) = (0, 0.0);
            while (bytes == 0 || bytes + self.entry_bytes <= bytes_max)
                && let Some(slot) = unsent.front_mut()
            {
                (bytes, written_at_s, slot.1) = (bytes + self.entry_bytes, slot.0, slot.1 - 1);
                unsent.pop_front_if(|slot| slot.1 == 0);
            }
            let wants_ack = self.is_paced && window.handle_sent(now, bytes);
            channel.send(
                now,
                End::Server,
                Frame::Entries { bytes, wants_ack, written_at_s },
                bytes + 14,
                links,
            );
        }
    }

    fn receive(
        &self,
        now: Time,
        index: usize,
        channel: &mut Channel<Frame>,
        links: &mut Links,
        run: &mut Run,
    ) {
        let (second, delay_ms) = (now.as_secs_f64() - START_S, self.round_trip_ms / 2.0);
        while let Some(frame) = channel.receive(now, End::Client, links) {
            match frame {
                Frame::Entries { bytes, wants_ack, written_at_s } => {
                    run.deliveries[index].push((second, bytes));
                    run.lag_ms.push((second, (second - written_at_s) * 1000.0 - delay_ms));
                    if wants_ack {
                        channel.send(now, End::Client, Frame::Ack, 14, links);
                        run.acks += 1;
                    }
                }
                Frame::Heartbeat { sent_at } => {
                    run.heartbeat_ms.push((second, (now - sent_at).as_secs_f64() * 1000.0 - delay_ms))
                }
                Frame::Ack => unreachable!("only a subscriber acknowledges"),
            }
        }
    }
}

impl Run {
    /// What one subscriber received.
    pub fn mbit_s(&self, subscriber: usize, seconds: Range<f64>) -> f64 {
        let within = self.deliveries[subscriber].iter().filter(|(at, _)| seconds.contains(at));
        within.map(|(_, bytes)| *bytes as f64).sum::<f64>() / BYTES_PER_MBIT / (seconds.end - seconds.start)
    }

    pub fn queue_ms(&self, quantile: f64, seconds: Range<f64>) -> f64 {
        at_quantile(&self.queue_ms, quantile, seconds)
    }

    pub fn heartbeat_ms(&self, quantile: f64, seconds: Range<f64>) -> f64 {
        at_quantile(&self.heartbeat_ms, quantile, seconds)
    }

    pub fn lag_ms(&self, quantile: f64, seconds: Range<f64>) -> f64 {
        at_quantile(&self.lag_ms, quantile, seconds)
    }
}

fn time(second: f64) -> Time {
    Time::from_secs_f64(START_S + second)
}

fn is_multiple(now: Time, interval: Duration) -> bool {
    now.as_micros().is_multiple_of(interval.as_micros())
}

fn at_quantile(samples: &[(f64, f64)], quantile: f64, seconds: Range<f64>) -> f64 {
    let mut values: Vec<f64> = samples.iter().filter(|(at, _)| seconds.contains(at)).map(|it| it.1).collect();
    values.sort_by(f64::total_cmp);
    values.get((values.len().saturating_sub(1) as f64 * quantile) as usize).copied().unwrap_or(f64::INFINITY)
}
