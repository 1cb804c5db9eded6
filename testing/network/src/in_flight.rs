//! The packets that are crossing one link, in the order in which they will arrive.

use std::collections::VecDeque;

use crate::Time;

/// A queue sorted by arrival time. It is fastest when few packets overtake others, as on a link.
#[derive(Debug)]
pub struct InFlight<T>(VecDeque<(Time, T)>);

impl<T> Default for InFlight<T> {
    fn default() -> InFlight<T> {
        InFlight(VecDeque::new())
    }
}

impl<T> InFlight<T> {
    /// Packets with equal arrival times keep the order in which they were pushed.
    pub fn push(&mut self, arrival: Time, packet: T) {
        let overtaken = self.0.iter().rev().take_while(|(other, _)| *other > arrival).count();
        self.0.insert(self.0.len() - overtaken, (arrival, packet));
    }

    pub fn next_arrival(&self) -> Option<Time> {
        self.0.front().map(|(arrival, _)| *arrival)
    }

    /// Takes the first packet, if it has arrived by `now`.
    pub fn pop_due(&mut self, now: Time) -> Option<(Time, T)> {
        self.0.pop_front_if(|(arrival, _)| *arrival <= now)
    }

    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}
