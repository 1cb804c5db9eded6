//! One direction of one link, as arithmetic: when does a packet sent now arrive, if at all?
//!
//! A packet waits in the queue of the cap, takes its time on the wire, and then travels for the delay plus
//! a drawn jitter. **A link never reorders.** So when a delay fault ends, the packets in flight still take
//! the long delay and later ones arrive behind them: the link heals up to one slow trip after the floor
//! says that it has. See `journal/lab-network.md`.

use std::time::{Duration, Instant};

use rand::RngExt;
use rand_chacha::ChaCha8Rng;

use crate::limits::{LINK_QUEUE_TIME_MAX, PACKET_BYTES_MAX};
use crate::scenario::{Effect, Network, Site, Strike};

/// What a link is like, with the faults in force.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Conditions {
    pub delay: Duration,
    pub jitter: Duration,
    pub loss: f64,
    pub bytes_per_s: Option<f64>,
}

impl Conditions {
    /// A fault replaces the scenario's figure. Where faults of one kind overlap, the worst counts.
    pub fn of(network: &Network, strikes: &[Strike], from: Site, to: Site) -> Conditions {
        let (mut rtt, mut loss, mut cap) = (Vec::new(), Vec::new(), Vec::new());
        for strike in strikes.iter().filter(|strike| strike.links.contains(&(from, to))) {
            match strike.effect {
                Effect::Delay { rtt_ms } => rtt.push(rtt_ms),
                Effect::Loss { loss_percent } => loss.push(loss_percent),
                Effect::Throttle { mbit_s } => cap.push(mbit_s),
                Effect::Cut | Effect::Isolate => loss.push(100.0),
                _ => {}
            }
        }
        let rtt_ms = rtt.into_iter().reduce(f64::max).unwrap_or(network.rtt_ms[from][to]);
        let loss_percent = loss.into_iter().reduce(f64::max).unwrap_or(network.loss_percent);
        let mbit_s = cap.into_iter().reduce(f64::min).or(network.link_mbit_s);
        Conditions {
            delay: Duration::from_secs_f64(rtt_ms / 2e3),
            jitter: Duration::from_secs_f64(network.jitter_ms / 1e3),
            loss: loss_percent / 100.0,
            bytes_per_s: mbit_s.map(|mbit_s| mbit_s * 1e6 / 8.0),
        }
    }

    pub fn is_cut(&self) -> bool {
        self.loss >= 1.0
    }
}

/// The round trip from `site` to a majority of `running`, with `strikes` in force.
pub fn majority_ms(network: &Network, strikes: &[Strike], running: &[Site], site: Site) -> f64 {
    let one_way_ms = |from, to| match Conditions::of(network, strikes, from, to) {
        conditions if conditions.is_cut() && from != to => f64::INFINITY,
        conditions => conditions.delay.as_secs_f64() * 1e3,
    };
    let mut round_trips: Vec<f64> =
        running.iter().map(|&peer| one_way_ms(site, peer) + one_way_ms(peer, site)).collect();
    round_trips.sort_by(f64::total_cmp);
    round_trips.get(network.majority() - 1).copied().unwrap_or(f64::INFINITY)
}

/// Why a packet will not arrive.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Dropped {
    Lost,
    QueueFull,
    TooLarge,
}

pub struct Link {
    pub conditions: Conditions,
    draws: ChaCha8Rng,
    /// When the cap has sent all that is in its queue.
    idle_at: Instant,
    last_sent: Instant,
    last_arrival: Instant,
}

impl Link {
    pub fn new(conditions: Conditions, draws: ChaCha8Rng, now: Instant) -> Link {
        Link { conditions, draws, idle_at: now, last_sent: now, last_arrival: now }
    }

    /// When a packet that was sent at `sent` enters the link. A relay that reads late may find that a stream
    /// has used the link since, and the time in between must not pass for a queue.
    pub fn entry(&self, sent: Instant) -> Instant {
        sent.max(self.last_sent)
    }

    /// When a packet of `bytes`, headers included, arrives.
    pub fn send_packet(&mut self, now: Instant, bytes: usize) -> Result<Instant, Dropped> {
        if bytes > PACKET_BYTES_MAX {
            return Err(Dropped::TooLarge);
        }
        if self.draws.random::<f64>() < self.conditions.loss {
            return Err(Dropped::Lost);
        }
        if self.idle_at > now + LINK_QUEUE_TIME_MAX {
            return Err(Dropped::QueueFull);
        }
        Ok(self.carry(now, bytes))
    }

    /// When a piece of a stream arrives, or else when to offer it again. A stream loses nothing, and
    /// fills only half of the queue, as one that backed off at each drop would on average.
    pub fn send_stream(&mut self, now: Instant, bytes: usize) -> Result<Instant, Instant> {
        let room = LINK_QUEUE_TIME_MAX / 2;
        if self.idle_at > now + room { Err(self.idle_at - room) } else { Ok(self.carry(now, bytes)) }
    }

    fn carry(&mut self, now: Instant, bytes: usize) -> Instant {
        let Conditions { delay, jitter, bytes_per_s, .. } = self.conditions;
        let on_wire = bytes_per_s.map_or(Duration::ZERO, |rate| Duration::from_secs_f64(bytes as f64 / rate));
        self.last_sent = now;
        self.idle_at = self.idle_at.max(now) + on_wire;
        self.last_arrival = self.last_arrival.max(self.idle_at + delay + jitter.mul_f64(self.draws.random()));
        self.last_arrival
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;

    use super::*;

    const MS: Duration = Duration::from_millis(1);
    const CLEAR: Conditions =
        Conditions { delay: Duration::from_millis(40), jitter: Duration::ZERO, loss: 0.0, bytes_per_s: None };

    fn link(conditions: Conditions) -> (Link, Instant) {
        let now = Instant::now();
        (Link::new(conditions, ChaCha8Rng::seed_from_u64(1), now), now)
    }

    #[test]
    fn jitter_stays_in_its_range_and_keeps_the_order() {
        let (mut link, start) = link(Conditions { jitter: 5 * MS, ..CLEAR });
        let mut last = start;
        for sent in (0..1000).map(|n| start + n * MS) {
            let arrival = link.send_packet(sent, 100).unwrap();
            assert!(arrival >= last && (40 * MS..45 * MS).contains(&(arrival - sent)));
            last = arrival;
        }
    }

    #[test]
    fn nothing_overtakes_the_packets_of_a_delay_that_has_ended() {
        let (mut link, start) = link(Conditions { delay: 1500 * MS, ..CLEAR });
        link.send_packet(start, 100).unwrap();
        link.conditions = CLEAR;
        assert_eq!(link.send_packet(start + MS, 100), Ok(start + 1500 * MS));
        assert_eq!(link.send_packet(start + 1500 * MS, 100), Ok(start + 1540 * MS));
    }

    #[test]
    fn a_cap_spaces_packets_and_drops_what_its_queue_cannot_hold() {
        let (mut link, start) = link(Conditions { bytes_per_s: Some(1e6), ..CLEAR });
        let arrivals: Vec<_> = (0..200).map(|_| link.send_packet(start, 1000)).collect();
        assert_eq!(arrivals[9], Ok(start + 50 * MS));
        assert_eq!(arrivals.iter().flatten().count(), 101);
        assert_eq!(arrivals[199], Err(Dropped::QueueFull));
        assert_eq!(link.send_stream(start, 1000), Err(start + 51 * MS));
    }

    #[test]
    fn a_packet_that_was_read_late_meets_no_queue_on_an_idle_link() {
        let (mut link, start) = link(Conditions { bytes_per_s: Some(1e6), ..CLEAR });
        link.send_stream(start + 500 * MS, 1000).unwrap();
        assert_eq!(link.send_packet(link.entry(start), 1000), Ok(start + 542 * MS));
    }

    #[test]
    fn loses_its_share_and_every_packet_that_is_too_large() {
        let (mut link, start) = link(Conditions { loss: 0.01, ..CLEAR });
        let lost = (0..100_000).filter(|_| link.send_packet(start, 1500).is_err()).count();
        assert!((900..1100).contains(&lost), "{lost}");
        assert_eq!(link.send_packet(start, 1501), Err(Dropped::TooLarge));
    }
}
