//! Two links on a virtual clock, and one direction of the path between them. Reports are never lost.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::{Capacity, Class, Control, Ledger, LinkStats, Links, Malformed};

pub const DATAGRAM_BYTES: usize = 1438;
/// The headers of QUIC, UDP and IP.
const OVERHEAD_BYTES: usize = 50;
const STATUS_BYTES: usize = 200;
const TICK: Duration = Duration::from_millis(1);

#[derive(Clone, Copy)]
pub struct Weather {
    pub delay: Duration,
    /// Each packet and each report takes up to this much longer, so that others overtake it.
    pub jitter: Duration,
    /// Instead, this share of them takes all of the jitter, and the rest none.
    pub late_share: Option<f64>,
    /// Instead, those behind a late one wait for it.
    pub is_in_order: bool,
    pub loss: f64,
    pub bytes_per_s: f64,
    /// The longest wait for the wire. A packet that would wait longer is dropped.
    pub queue: Duration,
    /// Another flow takes all of the wire that we leave, and keeps this much of a queue in front of it.
    pub foreign_queue: Duration,
}

pub const CALM: Weather = Weather {
    delay: Duration::from_millis(40),
    jitter: Duration::ZERO,
    late_share: None,
    is_in_order: false,
    loss: 0.0,
    bytes_per_s: 1e9,
    queue: Duration::from_millis(100),
    foreign_queue: Duration::ZERO,
};

#[derive(Debug, Default)]
pub struct Counts {
    /// How many statuses were offered, each with a batch, and how many of either were not sent.
    pub calls: usize,
    pub shed: usize,
    /// What was sent.
    pub packets: usize,
    pub packet_bytes: usize,
    /// What the wire's queue had no room for, and the sum of its length at each millisecond.
    pub overflowed: usize,
    pub queue_ms: f64,
    /// What arrived. The bytes are those of the saturated classes.
    pub statuses: usize,
    pub batches: usize,
    pub class_bytes: [usize; Class::ALL.len()],
}

/// A status and a batch of the lane are offered every 3 ms, unless a test sets another interval.
pub struct World {
    pub interval_ms: u64,
    pub now: Duration,
    pub from: Link,
    pub to: Link,
    /// The classes that always have more to send.
    pub saturated: Vec<Class>,
    /// The receiver does not run, and what arrives waits in its socket.
    pub is_paused: bool,
    /// When it last ran.
    read_at: Duration,
    random: ChaCha8Rng,
    forward: VecDeque<(Duration, Bytes)>,
    back: VecDeque<(Duration, Bytes)>,
    idle_at: Duration,
    batch: Bytes,
    /// When each batch that has not been pulled was offered.
    lane: VecDeque<Duration>,
}

/// One end of a link: a replica that has no other peer.
pub struct Link(pub Links<()>);

impl Link {
    pub fn handle_connection(&mut self, datagram_bytes: Option<usize>) {
        match datagram_bytes {
            Some(bytes) => self.0.handle_connected(Duration::ZERO, (), bytes),
            None => self.0.handle_disconnected(()),
        }
    }

    pub fn handle_datagram(
        &mut self,
        now: Duration,
        arrived_at: Duration,
        datagram: Bytes,
        messages: &mut Vec<Bytes>,
    ) -> Result<(), Malformed> {
        self.0.handle_datagram(now, (), arrived_at, datagram, messages)
    }

    pub fn transmit(
        &mut self,
        now: Duration,
        messages: Vec<Bytes>,
        mut source: impl FnMut(Class) -> Option<Bytes>,
    ) -> Vec<Bytes> {
        let control = BTreeMap::from([((), Control { messages, status: Vec::new() })]);
        self.0
            .transmit(now, control, |(), class| source(class))
            .into_iter()
            .flat_map(|sent| sent.into_bytes())
            .collect()
    }

    pub fn next_transmit(&self) -> Option<Duration> {
        self.0.next_transmit()
    }

    pub fn capacity(&self, now: Duration) -> Capacity {
        self.0.capacities(now).next().unwrap().1
    }

    pub fn set_needed_from(&mut self, time: Duration) {
        self.0.set_needed_from(|()| Some(time));
    }

    pub fn ledger(&self) -> Ledger {
        self.0.ledger()
    }

    pub fn stats(&self) -> LinkStats {
        self.0.stats()[0].1
    }
}

pub fn connected(now: Duration, id: u32) -> Link {
    let mut links = Links::new(id);
    links.handle_connected(now, (), DATAGRAM_BYTES);
    Link(links)
}

impl World {
    /// After a calm second, in which the link was probed.
    pub fn new(batch_bytes: usize) -> World {
        let mut world = World::unprobed(batch_bytes);
        world.run(1, CALM);
        world
    }

    pub fn unprobed(batch_bytes: usize) -> World {
        let now = Duration::ZERO;
        World {
            interval_ms: 3,
            now,
            from: connected(now, 1),
            to: connected(now, 2),
            saturated: Vec::new(),
            is_paused: false,
            read_at: now,
            random: ChaCha8Rng::seed_from_u64(1),
            forward: VecDeque::new(),
            back: VecDeque::new(),
            idle_at: now,
            batch: vec![7; batch_bytes].into(),
            lane: VecDeque::new(),
        }
    }

    pub fn run(&mut self, seconds: u64, weather: Weather) -> Counts {
        self.run_ms(1000 * seconds, weather)
    }

    pub fn run_ms(&mut self, length_ms: u64, weather: Weather) -> Counts {
        let (mut counts, shed_before) = (Counts::default(), self.from.stats().messages_shed);
        for ms in 0..length_ms {
            self.now += TICK;
            let mut control = Vec::new();
            if ms % self.interval_ms == 0 {
                control.push(Bytes::from_static(&[7; STATUS_BYTES]));
                self.lane.push_back(self.now);
                counts.calls += 1;
            }
            // A batch that the link did not pull in the tick in which it was offered counts as shed.
            while self.lane.pop_front_if(|offered| *offered < self.now).is_some() {
                counts.shed += 1;
            }
            self.send(control, weather, &mut counts);
            if !self.is_paused {
                self.receive(weather, &mut counts);
            }
        }
        counts.shed += (self.from.stats().messages_shed - shed_before) as usize;
        counts
    }

    fn send(&mut self, control: Vec<Bytes>, weather: Weather, counts: &mut Counts) {
        let source = |class| match class {
            _ if self.saturated.contains(&class) => Some(vec![class as u8; 4000].into()),
            Class::Lane => self.lane.pop_front().map(|_| self.batch.clone()),
            _ => None,
        };
        // The other flow's queue builds up gradually.
        let foreign = (self.now + weather.foreign_queue).min(self.idle_at.max(self.now) + TICK + TICK / 4);
        self.idle_at = self.idle_at.max(if weather.foreign_queue.is_zero() { self.now } else { foreign });
        counts.queue_ms += (self.idle_at - self.now).as_secs_f64() * 1000.0;
        for datagram in self.from.transmit(self.now, control, source) {
            assert!(datagram.len() <= DATAGRAM_BYTES);
            let bytes = datagram.len() + OVERHEAD_BYTES;
            counts.packets += 1;
            counts.packet_bytes += bytes;
            if self.idle_at > self.now + weather.queue {
                counts.overflowed += 1;
            } else if !self.random.random_bool(weather.loss) {
                self.idle_at += Duration::from_secs_f64(bytes as f64 / weather.bytes_per_s);
                let due = self.idle_at + self.delay(weather);
                insert(&mut self.forward, due, datagram, weather);
            }
        }
    }

    fn delay(&mut self, weather: Weather) -> Duration {
        match (weather.jitter, weather.late_share) {
            (Duration::ZERO, _) => weather.delay,
            (jitter, None) => weather.delay + jitter.mul_f64(self.random.random()),
            (jitter, Some(share)) => weather.delay + jitter * self.random.random_bool(share).into(),
        }
    }

    fn receive(&mut self, weather: Weather, counts: &mut Counts) {
        let (now, mut messages) = (self.now, Vec::new());
        let read_at = std::mem::replace(&mut self.read_at, now);
        while let Some((due, datagram)) = self.forward.pop_front_if(|(due, _)| *due <= now) {
            self.to.handle_datagram(now, due.max(read_at), datagram, &mut messages).unwrap();
        }
        for message in messages {
            match counts.class_bytes.get_mut(usize::from(message[0])) {
                Some(bytes) => *bytes += message.len(),
                None if message.len() == STATUS_BYTES => counts.statuses += 1,
                None => counts.batches += usize::from(message == self.batch),
            }
        }
        let reports = self.to.transmit(now, Vec::new(), |_| None);
        for report in reports {
            let due = now + self.delay(weather);
            insert(&mut self.back, due, report, weather);
        }
        while let Some((_, report)) = self.back.pop_front_if(|(due, _)| *due <= now) {
            self.from.handle_datagram(now, now, report, &mut Vec::new()).unwrap();
        }
    }
}

/// Without jitter packets keep their order, even when the path becomes shorter.
fn insert(path: &mut VecDeque<(Duration, Bytes)>, due: Duration, datagram: Bytes, weather: Weather) {
    let reorders = !weather.jitter.is_zero() && !weather.is_in_order;
    let overtaken = path.iter().rev().take_while(|(other, _)| reorders && *other > due).count();
    let due = path.back().filter(|_| weather.is_in_order).map_or(due, |(last, _)| due.max(*last));
    path.insert(path.len() - overtaken, (due, datagram));
}
