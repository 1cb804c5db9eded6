//! The packets under the messages: the links' own senders and receivers, on links that lose and queue.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use quorumline_flow::link::{Receiver, Sender};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::ms;

const DATAGRAM_BYTES: usize = 1438;
const HEADER_BYTES: usize = 54;

/// One direction of a link, with both of its ends.
pub struct Wire {
    pub loss: f64,
    pub bytes_per_s: f64,
    pub sender: Sender,
    pub receiver: Receiver,
    in_flight: VecDeque<(Duration, Bytes)>,
    idle_at: Duration,
    rng: ChaCha8Rng,
}

impl Wire {
    pub fn new(now: Duration, seed: u64) -> Self {
        Self {
            loss: 0.0,
            bytes_per_s: f64::INFINITY,
            sender: Sender::new(now),
            receiver: Receiver::new(now),
            in_flight: VecDeque::new(),
            idle_at: now,
            rng: ChaCha8Rng::seed_from_u64(seed),
        }
    }

    pub fn send(&mut self, now: Duration, delay: Option<Duration>, mut messages: Vec<Bytes>) {
        if !messages.is_empty() || self.sender.next_send().is_some_and(|due| due <= now) {
            let datagrams = self.sender.send(now, &mut messages, DATAGRAM_BYTES);
            datagrams.into_iter().for_each(|datagram| self.carry(now, delay, datagram));
        }
    }

    pub fn carry(&mut self, now: Duration, delay: Option<Duration>, datagram: Bytes) {
        let bytes = datagram.len() + HEADER_BYTES;
        let is_dropped = self.rng.random_bool(self.loss) || self.idle_at > now + ms(100);
        let Some(delay) = delay.filter(|_| !is_dropped) else { return };
        self.idle_at = self.idle_at.max(now) + Duration::from_secs_f64(bytes as f64 / self.bytes_per_s);
        self.in_flight.push_back((self.idle_at + delay + ms(2).mul_f64(self.rng.random()), datagram));
    }

    /// A cut takes the packets on their way too, so each peer has heard a different last word.
    pub fn cut(&mut self) {
        self.in_flight.clear();
    }

    pub fn poll_arrival(&mut self, now: Duration) -> Option<Bytes> {
        self.in_flight.pop_front_if(|(due, _)| *due <= now).map(|(_, datagram)| datagram)
    }
}
