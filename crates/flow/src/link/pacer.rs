//! Spaces datagrams out on a link that is known to be thin, and on no other.
//!
//! A thin link's queue may hold less than one large message, which would then never arrive whole.
//! The throttle admits less than the pacer releases, so at most about one message waits here.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;

use super::wire::packet_bytes;

/// How far ahead of the link we run, so that a late timer does not leave it idle.
const LEAD: Duration = Duration::from_millis(5);

pub struct Pacer {
    held: VecDeque<Bytes>,
    /// When the link will have carried all that was released.
    idle_at: Duration,
}

impl Pacer {
    pub fn new(now: Duration) -> Pacer {
        Pacer { held: VecDeque::new(), idle_at: now }
    }

    /// Takes the datagrams, and gives back those whose time has come: with no rate, all of them.
    pub fn pace(&mut self, now: Duration, bytes_per_s: Option<f64>, datagrams: &mut Vec<Bytes>) {
        self.held.extend(datagrams.drain(..));
        let Some(bytes_per_s) = bytes_per_s else { return datagrams.extend(self.held.drain(..)) };
        while let Some(datagram) = self.held.pop_front_if(|_| self.idle_at <= now + LEAD) {
            self.idle_at =
                self.idle_at.max(now) + Duration::from_secs_f64(packet_bytes(&datagram) as f64 / bytes_per_s);
            datagrams.push(datagram);
        }
    }

    pub fn next_release(&self) -> Option<Duration> {
        (!self.held.is_empty()).then(|| self.idle_at.saturating_sub(LEAD))
    }
}
