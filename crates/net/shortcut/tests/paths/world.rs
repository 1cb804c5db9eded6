//! One connection across a modelled link. Every byte that is read is compared with what was written.

use std::collections::VecDeque;
use std::time::Duration;

use quorumline_network::shortcut::Connection;
use quorumline_network::tcp::End;
use quorumline_network::{Conditions, Links, Time};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

pub const MS: Duration = Duration::from_millis(1);
pub const SECOND: Duration = Duration::from_secs(1);
pub const KIND: &str = "calls";

/// A round trip of about 80 ms.
pub fn lossy(loss: f64) -> Conditions {
    Conditions { delay: 38 * MS, jitter: 5 * MS, loss, bytes_per_s: Some(125e6), ..Conditions::default() }
}

pub struct World {
    pub now: Time,
    pub links: Links,
    pub connection: Connection,
    pub rng: ChaCha8Rng,
    /// By [`End`], as are the following.
    pub is_running: [bool; 2],
    pub is_reading: [bool; 2],
    /// How long each message that an end has sent took to be read.
    pub delays: [Vec<Duration>; 2],
    pub written: [u64; 2],
    pub read: [u64; 2],
    /// The end of each unread message, and when it was written.
    unread: [VecDeque<(u64, Time)>; 2],
}

fn byte_at(offset: u64) -> u8 {
    (offset.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 56) as u8
}

impl World {
    /// Returns a second after some bytes have crossed as plain TCP.
    pub fn new(seed: u64, conditions: Conditions, has_shortcut: bool) -> World {
        let mut links = Links::new(2, seed, None, |_, _| conditions);
        let mut world = World {
            now: Time::ZERO,
            connection: Connection::connect(Time::ZERO, 0, 1, KIND, &mut links),
            links,
            rng: ChaCha8Rng::seed_from_u64(1),
            is_running: [true; 2],
            is_reading: [true; 2],
            delays: Default::default(),
            written: [0; 2],
            read: [0; 2],
            unread: Default::default(),
        };
        End::BOTH.into_iter().for_each(|end| world.write(end, 300));
        if has_shortcut {
            world.connection.open();
        }
        world.run_for(SECOND);
        world.delays = Default::default();
        world
    }

    pub fn write(&mut self, from: End, bytes: u64) {
        let written = &mut self.written[from as usize];
        let message = Vec::from_iter((*written..*written + bytes).map(byte_at));
        *written += bytes;
        self.unread[from as usize].push_back((*written, self.now));
        self.connection.shortcut_mut(from).write(&message);
        self.connection.run(self.now, from, &mut self.links);
    }

    pub fn call(&mut self, bytes: u64) {
        self.connection.shortcut_mut(End::Client).hurry(self.now);
        self.write(End::Client, bytes);
    }

    /// Makes calls of 1 KB on average at random times, while the server sends a heartbeat every 20 ms.
    pub fn make_calls(&mut self, per_s: f64, time: Duration) {
        let (end, mut heartbeat_at) = (self.now + time, self.now);
        while self.now < end {
            let bytes =
                [350, 350, 350, 350, 1120, 1120, 1120, 1120, 1120, 4200][self.rng.random_range(0..10)];
            self.call(bytes);
            let call_at = self.now + SECOND.mul_f64(-(1.0 - self.rng.random::<f64>()).ln() / per_s);
            while heartbeat_at < call_at {
                self.run_for(heartbeat_at.saturating_sub(self.now));
                self.write(End::Server, 80);
                heartbeat_at += 20 * MS;
            }
            self.run_for(call_at - self.now);
        }
    }

    pub fn run_for(&mut self, time: Duration) {
        let until = self.now + time;
        loop {
            for end in End::BOTH {
                if self.is_running[end as usize] {
                    self.serve(end);
                }
            }
            let Some(wake) = self.connection.next_wake().filter(|wake| *wake <= until) else { break };
            self.now = self.now.max(wake);
            self.connection.advance(self.now, &mut self.links);
        }
        self.now = until;
    }

    fn serve(&mut self, end: End) {
        let (now, from) = (self.now, end.other() as usize);
        self.connection.run(now, end, &mut self.links);
        while self.is_reading[end as usize]
            && let bytes @ [_, ..] = self.connection.readable(now, end, &mut self.links)
        {
            let (start, count) = (self.read[from], bytes.len());
            assert!(
                bytes.iter().copied().eq((start..start + count as u64).map(byte_at)),
                "wrong bytes after {start}"
            );
            self.read[from] += count as u64;
            self.connection.shortcut_mut(end).consume(now, count);
        }
        while let Some((_, at)) = self.unread[from].pop_front_if(|(end, _)| *end <= self.read[from]) {
            self.delays[from].push(now - at);
        }
        self.connection.run(now, end, &mut self.links);
    }

    /// What the client has put on the link, headers included.
    pub fn wire_bytes(&self) -> u64 {
        self.links.link(0, 1).counters().of(KIND).bytes
    }
}

pub fn quantile_ms(delays: &[Duration], share: f64) -> u128 {
    let mut delays = delays.to_vec();
    delays.sort_unstable();
    delays[((delays.len() - 1) as f64 * share) as usize].as_millis()
}
