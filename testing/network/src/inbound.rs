//! The packets of one sender and one receiver, from the moment they are sent until they are delivered.

use crate::{InFlight, Time};

/// A packet first crosses its link, and then waits in the downlink of the site that it has reached.
///
/// The time that it spends in the downlink cannot be known when it is sent, because a packet that is sent later
/// over a shorter link may get there first. So the holder offers each packet to the downlink when it reaches the
/// site, through a function `land(time, bytes)`, which is [`Carrier::land`](crate::Carrier::land) for that link.
#[derive(Debug)]
pub struct Inbound<T> {
    /// With the size of each, by the time at which it reaches the site.
    on_link: InFlight<(usize, T)>,
    /// By the time at which the downlink delivers it.
    in_downlink: InFlight<T>,
}

impl<T> Default for Inbound<T> {
    fn default() -> Inbound<T> {
        Inbound { on_link: InFlight::default(), in_downlink: InFlight::default() }
    }
}

impl<T> Inbound<T> {
    /// Holds a packet of `bytes`, which will reach the receiver's site at `landing`.
    pub fn push(&mut self, landing: Time, bytes: usize, packet: T) {
        self.on_link.push(landing, (bytes, packet));
    }

    /// When the next packet reaches the site.
    pub fn next_landing(&self) -> Option<Time> {
        self.on_link.next_arrival()
    }

    /// When the downlink next delivers a packet.
    pub fn next_delivery(&self) -> Option<Time> {
        self.in_downlink.next_arrival()
    }

    /// When to call [`Inbound::pop_due`] next.
    pub fn next_wake(&self) -> Option<Time> {
        match (self.next_landing(), self.next_delivery()) {
            (Some(landing), Some(delivery)) => Some(landing.min(delivery)),
            (landing, delivery) => landing.or(delivery),
        }
    }

    /// Offers the downlink every packet that has reached the site by `now`.
    pub fn land_due(&mut self, now: Time, mut land: impl FnMut(Time, usize) -> Option<Time>) {
        while let Some((at, (bytes, packet))) = self.on_link.pop_due(now) {
            if let Some(delivery) = land(at, bytes) {
                self.in_downlink.push(delivery, packet);
            }
        }
    }

    /// Does the same, and then takes the first packet that has been delivered by `now`, with its time of delivery.
    pub fn pop_due(&mut self, now: Time, land: impl FnMut(Time, usize) -> Option<Time>) -> Option<(Time, T)> {
        self.land_due(now, land);
        self.in_downlink.pop_due(now)
    }

    pub fn len(&self) -> usize {
        self.on_link.len() + self.in_downlink.len()
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }
}
