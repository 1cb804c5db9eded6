//! What a simulated replica has done, in counts that no noise can move, and what that would cost a processor.

use std::iter::Sum;
use std::time::Duration;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Work {
    pub turns: u64,
    /// The bursts of datagrams to one peer. Each is a system call in the server.
    pub sends: u64,
    /// Sent and received.
    pub datagrams: u64,
    /// To and from clients, heartbeats included.
    pub client_messages: u64,
    /// Those that it has received, whether or not it refused them.
    pub calls: u64,
    /// Those that it has applied.
    pub entries: u64,
    /// How often it has gone on after its quota had stopped it. Each time, all its timers are due and its caches are cold.
    pub resumptions: u64,
}

impl Work {
    /// The processor time that a `starve` fault counts. The prices are fitted to the lab: see `journal/processor-limit.md`.
    pub fn cost(&self) -> Duration {
        let prices_ns = [
            (self.turns, 130_000),
            (self.sends, 150_000),
            (self.datagrams, 3_000),
            (self.client_messages, 40_000),
            (self.calls, 15_000),
            (self.entries, 12_000),
            (self.resumptions, 5_000_000),
        ];
        Duration::from_nanos(prices_ns.iter().map(|(count, price)| count * price).sum())
    }

    pub fn since(self, before: Work) -> Work {
        self.combine(before, |after, before| after - before)
    }

    fn combine(self, other: Work, with: fn(u64, u64) -> u64) -> Work {
        Work {
            turns: with(self.turns, other.turns),
            sends: with(self.sends, other.sends),
            datagrams: with(self.datagrams, other.datagrams),
            client_messages: with(self.client_messages, other.client_messages),
            calls: with(self.calls, other.calls),
            entries: with(self.entries, other.entries),
            resumptions: with(self.resumptions, other.resumptions),
        }
    }
}

impl Sum for Work {
    fn sum<I: Iterator<Item = Work>>(all: I) -> Work {
        all.fold(Work::default(), |sum, work| sum.combine(work, |a, b| a + b))
    }
}
