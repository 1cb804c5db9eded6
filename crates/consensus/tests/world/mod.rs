//! Seven replicas on five continents, on a virtual clock. It has link delay, jitter and disk time,
//! and no CPU, so its waits are what the protocol alone costs, the same on every machine.
//! After `use_packets`, messages also go through the transport's error correction, in `wires`.

mod wires;

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use quorumline_consensus::*;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
pub use wires::Wire;

pub const SITES: [&str; 7] = ["iad", "sjc", "gru", "lhr", "fra", "sin", "syd"];
const ROUND_TRIPS_MS: [[u64; 7]; 7] = [
    [0, 62, 115, 76, 90, 215, 200],
    [62, 0, 175, 135, 150, 170, 140],
    [115, 175, 0, 185, 200, 300, 300],
    [76, 135, 185, 0, 20, 165, 260],
    [90, 150, 200, 20, 0, 155, 250],
    [215, 170, 300, 165, 155, 0, 92],
    [200, 140, 300, 260, 250, 92, 0],
];

pub const fn ms(count: u64) -> Duration {
    Duration::from_millis(count)
}

enum Event {
    Messages { from: usize, messages: Vec<Bytes> },
    Synced(u64),
    Append,
    Packets,
}

pub struct Site {
    pub replica: Replica,
    pub stopped: bool,
    pub sync_time: Duration,
    /// One-way delays to each site; `None` is a cut.
    pub delays: [Option<Duration>; 7],
    last_arrivals: [Duration; 7],
    /// When each link will have sent what it has queued.
    idle_at: [Duration; 7],
    synced_at: Duration,
    applied: usize,
}

/// An append's site, when it was sent, and how long it waited.
pub struct Append {
    pub site: usize,
    pub sent_at: Duration,
    pub wait: Option<Duration>,
}

pub struct World {
    pub now: Duration,
    pub sites: Vec<Site>,
    pub appends: Vec<Append>,
    pub appends_per_s: f64,
    pub loss: f64,
    /// A cap on each link, which queues 100 ms and drops the rest.
    pub link_bytes_per_s: f64,
    pub peer_bytes: usize,
    /// By sender and receiver. Without them, each transmit arrives whole or not at all.
    pub wires: BTreeMap<(usize, usize), Wire>,
    epoch: Duration,
    log: Vec<Bytes>,
    events: BTreeMap<(Duration, u64), (usize, Event)>,
    rng: ChaCha8Rng,
}

impl World {
    /// A cluster that has run under load for long enough to find its order.
    pub fn warm(settings: &Settings, appends_per_s: f64) -> Self {
        let member = |(index, name): (usize, &&str)| Member {
            id: MemberId(index as u32),
            name: name.to_string(),
            peer_address: String::new(),
            client_address: String::new(),
            disk: Some(DiskId(index as u64)),
        };
        let checkpoint =
            Checkpoint::genesis(Members { version: 0, list: SITES.iter().enumerate().map(member).collect() });
        let site = |index: usize| {
            let (me, records) = (MemberId(index as u32), vec![genesis_record(DiskId(index as u64))]);
            let (settings, checkpoint) = (settings.clone(), checkpoint.clone());
            let start = Start { me, settings, seed: [index as u8; 32], checkpoint, first_record: 0, records };
            Site {
                replica: Replica::start(start, Duration::ZERO).unwrap(),
                stopped: false,
                sync_time: ms(1),
                delays: ROUND_TRIPS_MS[index].map(|trip| Some(ms(trip) / 2)),
                last_arrivals: Default::default(),
                idle_at: Default::default(),
                synced_at: Duration::ZERO,
                applied: 0,
            }
        };
        let mut world = Self {
            now: Duration::ZERO,
            sites: (0..7).map(site).collect(),
            appends: Vec::new(),
            appends_per_s,
            loss: 0.0,
            link_bytes_per_s: f64::INFINITY,
            peer_bytes: 0,
            wires: BTreeMap::new(),
            epoch: Duration::ZERO,
            log: Vec::new(),
            events: BTreeMap::new(),
            rng: ChaCha8Rng::seed_from_u64(1),
        };
        world.schedule(Duration::ZERO, 0, Event::Append);
        world.run(ms(5000));
        world
    }

    /// From now on, messages travel in the transport's packets.
    pub fn use_packets(&mut self, seed: u64) {
        for (from, to) in (0..7).flat_map(|from| (0..7).map(move |to| (from, to))).filter(|(a, b)| a != b) {
            self.wires
                .insert((from, to), Wire::new(self.epoch + self.now, seed * 49 + (from * 7 + to) as u64));
        }
        self.schedule(self.now, 0, Event::Packets);
    }

    pub fn first(&self) -> usize {
        let running =
            self.sites.iter().filter(|site| !site.stopped).map(|site| site.replica.status(self.now));
        running.max_by_key(|status| status.applied_slot).unwrap().order[0].0 as usize
    }

    pub fn set_link(&mut self, a: usize, b: usize, round_trip: Option<Duration>) {
        self.sites[a].delays[b] = round_trip.map(|trip| trip / 2);
        self.sites[b].delays[a] = round_trip.map(|trip| trip / 2);
    }

    pub fn heal(&mut self) {
        self.wires.values_mut().for_each(|wire| (wire.loss, wire.bytes_per_s) = (0.0, f64::INFINITY));
        for (site, trips) in self.sites.iter_mut().zip(ROUND_TRIPS_MS) {
            (site.stopped, site.sync_time, site.delays) =
                (false, ms(1), trips.map(|trip| Some(ms(trip) / 2)));
        }
    }

    pub fn run(&mut self, time: Duration) {
        let end = self.now + time;
        while self.now < end {
            let running = self.sites.iter().enumerate().filter(|(_, site)| !site.stopped);
            let (tick_at, mut index) =
                running.map(|(index, site)| (site.replica.next_tick(), index)).min().unwrap();
            match self.events.first_entry().filter(|entry| entry.key().0 <= tick_at) {
                Some(entry) => {
                    let ((at, _), (to, event)) = entry.remove_entry();
                    (self.now, index) = (at, to);
                    self.handle(index, event);
                }
                None => self.now = self.now.max(tick_at),
            }
            if !self.sites[index].stopped {
                self.drive(index);
            }
        }
    }

    fn schedule(&mut self, at: Duration, site: usize, event: Event) {
        self.events.insert((at, self.rng.random()), (site, event));
    }

    fn handle(&mut self, index: usize, event: Event) {
        let site = &mut self.sites[index];
        match event {
            Event::Synced(end) => site.replica.handle_synced(self.now, end),
            Event::Messages { .. } if site.stopped => {}
            Event::Messages { from, messages } => {
                for message in messages {
                    site.replica.handle_message(self.now, MemberId(from as u32), message).unwrap();
                }
            }
            Event::Packets => self.move_packets(),
            Event::Append => {
                let ticket = self.appends.len() as u64;
                if !site.stopped {
                    site.replica.submit(self.now, ticket, ticket.to_le_bytes().repeat(128).into()).unwrap();
                    site.replica.handle_demand(1);
                    self.appends.push(Append { site: index, sent_at: self.now, wait: None });
                }
                let pause = Duration::from_secs_f64(-self.rng.random::<f64>().ln() / self.appends_per_s);
                let next = self.rng.random_range(0..7);
                self.schedule(self.now + pause, next, Event::Append);
            }
        }
    }

    fn move_packets(&mut self) {
        let now = self.epoch + self.now;
        for (from, to) in self.wires.keys().copied().collect::<Vec<_>>() {
            let [there, back] = [(from, to), (to, from)].map(|(from, to)| self.sites[from].delays[to]);
            let wire = self.wires.get_mut(&(from, to)).unwrap();
            if there.is_none() {
                wire.cut();
            }
            if !self.sites[from].stopped {
                wire.send(now, there, Vec::new());
                self.sites[from]
                    .replica
                    .handle_capacity(MemberId(to as u32), wire.sender.capacity_bytes_per_s());
            }
            let (mut messages, mut reports) = (Vec::new(), Vec::new());
            while let Some(datagram) = wire.poll_arrival(now) {
                if !self.sites[to].stopped {
                    reports.extend(wire.receiver.handle_datagram(now, datagram, &mut messages).unwrap());
                }
            }
            let ours = wire.receiver.poll_report(now);
            let wire = self.wires.get_mut(&(to, from)).unwrap();
            reports.into_iter().for_each(|report| wire.sender.handle_report(now, report));
            ours.into_iter().for_each(|report| wire.carry(now, back, report));
            if !messages.is_empty() {
                self.schedule(self.now, to, Event::Messages { from, messages });
            }
        }
        self.schedule(self.now + ms(1), 0, Event::Packets);
    }

    fn drive(&mut self, index: usize) {
        self.sites[index].replica.tick(self.now);
        while let Some(write) = self.sites[index].replica.poll_write() {
            let site = &mut self.sites[index];
            site.synced_at = site.synced_at.max(self.now + site.sync_time);
            let at = site.synced_at;
            self.schedule(at, index, Event::Synced(write.end));
        }
        while let Some(Transmit { to, mut messages }) = self.sites[index].replica.poll_transmit() {
            let (site, to) = (&mut self.sites[index], to.0 as usize);
            self.peer_bytes += messages.iter().map(Bytes::len).sum::<usize>();
            if let Some(wire) = self.wires.get_mut(&(index, to)) {
                wire.send(self.epoch + self.now, site.delays[to], messages);
                continue;
            }
            let Some(delay) = site.delays[to].filter(|_| !self.rng.random_bool(self.loss)) else { continue };
            let idle_at = &mut site.idle_at[to];
            *idle_at = self.now.max(*idle_at);
            messages.retain(|message| {
                let fits = *idle_at <= self.now + ms(100);
                *idle_at +=
                    Duration::from_secs_f64(message.len() as f64 / self.link_bytes_per_s) * fits.into();
                fits
            });
            let at = *idle_at + delay + ms(5).mul_f64(self.rng.random());
            let at = at.max(site.last_arrivals[to] + Duration::from_nanos(1));
            site.last_arrivals[to] = at;
            self.schedule(at, to, Event::Messages { from: index, messages });
        }
        let site = &mut self.sites[index];
        while let Some(Applied { commands, checkpoint }) = site.replica.poll_applied() {
            for Command { bytes, ticket } in commands {
                if site.applied == self.log.len() {
                    self.log.push(bytes.clone());
                }
                assert_eq!(self.log[site.applied], bytes, "two commands at one position");
                site.applied += 1;
                if let Some(ticket) = ticket {
                    assert_eq!(bytes[..8], ticket.to_le_bytes(), "a ticket came with another command");
                    let append = &mut self.appends[ticket as usize];
                    append.wait = Some(self.now - append.sent_at);
                }
            }
            if checkpoint.slot() % 100 == 0 {
                site.replica.handle_durable(checkpoint.slot());
            }
        }
    }

    /// Runs for `time`, and gives the sorted waits of the appends sent in it or just before, at
    /// the sites that are running and not in `except`.
    pub fn measure(&mut self, time: Duration, except: &[usize]) -> Vec<Duration> {
        let sent = self.now - ms(300)..self.now + time;
        self.run(time + ms(3000));
        let counts = |append: &&Append| {
            sent.contains(&append.sent_at)
                && !self.sites[append.site].stopped
                && !except.contains(&append.site)
        };
        let mut waits: Vec<_> =
            self.appends.iter().filter(counts).map(|append| append.wait.unwrap_or(Duration::MAX)).collect();
        waits.sort();
        waits
    }
}
