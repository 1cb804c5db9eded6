//! One direction of one link, as arithmetic: when does a packet sent now arrive, if at all?
//!
//! A packet passes the sender's uplink, if the site has one. It may then be lost. Otherwise it waits in the
//! link's queue, takes its time on the wire, and travels for the delay plus a random jitter. At the far
//! end it passes the receiver's downlink, if the site has one.
//!
//! **A link keeps its packets in order**, unless [`Reordering`] is asked for. So when a delay fault ends, the
//! packets in flight still take the long delay and later ones arrive behind them: the link heals up to one
//! slow trip after the fault has ended. See `journal/lab-network.md`.

use std::ops::Range;
use std::time::Duration;

use rand::RngExt;
use rand_chacha::ChaCha8Rng;

use crate::counters::Dropped;
use crate::loss_bursts::BurstSchedule;
use crate::{Counters, Kind, LossBursts, PACKET_BYTES_MAX, Policer, Queue, Time};

/// What a link is like, with the faults in force. The default is a perfect link with no delay.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Conditions {
    pub delay: Duration,
    /// Each packet takes a uniformly random time of up to this much longer.
    pub jitter: Duration,
    /// The share of packets that are lost, each independently, from 0 to 1. A loss of 1 is a cut.
    pub loss: f64,
    pub bytes_per_s: Option<f64>,
    pub loss_bursts: Option<LossBursts>,
    pub reordering: Option<Reordering>,
    /// Larger UDP packets vanish, with no ICMP error. TCP is spared, as it is by a tunnel that clamps the segment size.
    pub mtu_bytes: Option<usize>,
}

impl Conditions {
    pub fn is_cut(&self) -> bool {
        self.loss >= 1.0
    }

    /// The largest UDP packet that crosses, with its headers.
    pub fn udp_bytes_max(&self) -> usize {
        self.mtu_bytes.unwrap_or(PACKET_BYTES_MAX)
    }
}

/// A random `share` of packets, from 0 to 1, take `delay` longer, and the packets behind them do not wait.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Reordering {
    pub share: f64,
    pub delay: Duration,
}

#[derive(Clone, Debug)]
pub struct Link {
    conditions: Conditions,
    draws: ChaCha8Rng,
    bursts: BurstSchedule,
    queue: Queue,
    last_arrival: Time,
    /// The current or the latest cut. A current one ends at `Time::MAX`.
    cut: Range<Time>,
    counters: Counters,
}

impl Link {
    pub fn new(conditions: Conditions, draws: ChaCha8Rng) -> Link {
        let mut burst_draws = draws.clone();
        burst_draws.set_stream(1);
        Link {
            conditions,
            draws,
            bursts: BurstSchedule::new(burst_draws),
            queue: Queue::new(conditions.bytes_per_s),
            last_arrival: Time::ZERO,
            cut: Time::ZERO..if conditions.is_cut() { Time::MAX } else { Time::ZERO },
            counters: Counters::default(),
        }
    }

    pub fn conditions(&self) -> &Conditions {
        &self.conditions
    }

    pub fn set_conditions(&mut self, now: Time, conditions: Conditions) {
        match (self.conditions.is_cut(), conditions.is_cut()) {
            (false, true) => self.cut = now..Time::MAX,
            (true, false) => self.cut.end = now,
            _ => {}
        }
        self.queue.set_capacity(conditions.bytes_per_s);
        self.conditions = conditions;
    }

    /// Sends a packet of `bytes`, headers included, and returns when it will reach the receiver's site. Call
    /// [`Link::land`] at that time.
    pub fn send(
        &mut self,
        now: Time,
        uplink: Option<&mut Queue>,
        kind: Kind,
        bytes: usize,
    ) -> Result<Time, Dropped> {
        let departure = self.depart(now, uplink, bytes);
        self.counters.record(kind, bytes, departure.map(|(_, queue_wait)| queue_wait));
        Ok(self.travel(departure?.0))
    }

    /// The same for a UDP packet, which must first pass the sender's policer and fit the path's MTU.
    pub fn send_udp(
        &mut self,
        now: Time,
        policer: &mut Policer,
        uplink: Option<&mut Queue>,
        kind: Kind,
        bytes: usize,
    ) -> Result<Time, Dropped> {
        let dropped = match policer.admits(now, bytes) {
            false => Dropped::Policed,
            true if bytes > self.conditions.udp_bytes_max() => Dropped::TooLarge,
            true => return self.send(now, uplink, kind, bytes),
        };
        self.counters.record(kind, bytes, Err(dropped));
        Err(dropped)
    }

    /// Whether a packet that is due at `at` arrives. A cut takes the packets in flight too.
    pub fn arrives(&self, at: Time) -> bool {
        !self.cut.contains(&at)
    }

    /// A packet reaches the receiver's site at `at`. Returns when it is delivered, unless a cut has taken it or the
    /// downlink has no room. A downlink serves packets in the order of these calls.
    pub fn land(&mut self, at: Time, downlink: Option<&mut Queue>, kind: Kind, bytes: usize) -> Option<Time> {
        if !self.arrives(at) {
            return None;
        }
        let Some(downlink) = downlink else { return Some(at) };
        let (queue_wait, delivery) = (downlink.wait(at), downlink.push(at, bytes));
        self.counters.record_downlink(kind, bytes, delivery.map(|_| queue_wait));
        delivery.ok()
    }

    /// See [`Queue::entry`].
    pub fn entry(&self, sent: Time) -> Time {
        self.queue.entry(sent)
    }

    /// How long a packet sent at `now` would wait in this link's own queue.
    pub fn queue_wait(&self, now: Time) -> Duration {
        self.queue.wait(now)
    }

    pub fn counters(&self) -> &Counters {
        &self.counters
    }

    /// Returns when the packet has left the queues, and how long it waited in them.
    fn depart(
        &mut self,
        mut now: Time,
        uplink: Option<&mut Queue>,
        bytes: usize,
    ) -> Result<(Time, Duration), Dropped> {
        if bytes > PACKET_BYTES_MAX {
            return Err(Dropped::TooLarge);
        }
        let mut queue_wait = Duration::ZERO;
        if let Some(uplink) = uplink {
            queue_wait = uplink.wait(now);
            now = uplink.push(now, bytes)?;
        }
        let burst_loss = self.conditions.loss_bursts.map_or(0.0, |bursts| self.bursts.loss(now, &bursts));
        if self.draws.random::<f64>() < self.conditions.loss.max(burst_loss) {
            return Err(Dropped::Lost);
        }
        queue_wait += self.queue.wait(now);
        Ok((self.queue.push(now, bytes)?, queue_wait))
    }

    fn travel(&mut self, departure: Time) -> Time {
        let Conditions { delay, jitter, reordering, .. } = self.conditions;
        let jitter =
            Duration::from_nanos((jitter.as_nanos() as u64 as f64 * self.draws.random::<f64>()) as u64);
        self.last_arrival = self.last_arrival.max(departure + delay + jitter);
        match reordering {
            Some(reordering) if self.draws.random::<f64>() < reordering.share => {
                self.last_arrival + reordering.delay
            }
            _ => self.last_arrival,
        }
    }
}
