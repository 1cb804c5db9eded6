//! What became of each segment that is not yet acknowledged in order, and which are lost (RACK, RFC 8985).
//!
//! A transmission is lost once a later one has been delivered, and its own acknowledgement is overdue by
//! the reordering window.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use super::Transmission;
use crate::Time;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Fate {
    InFlight,
    Lost,
    Delivered,
}

#[derive(Debug)]
struct Segment {
    latest: Transmission,
    fate: Fate,
}

/// What the report of one arrival told the sender.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum News {
    /// The segment had arrived before, so one of its transmissions was needless.
    Duplicate,
    /// The segment arrived while it was thought to be in flight.
    Delivered,
    /// A transmission arrived that had been given up as lost.
    NotLostAfterAll,
}

#[derive(Debug, Default)]
pub struct Scoreboard {
    /// From segment number `first` on. The send buffer bounds them.
    segments: VecDeque<Segment>,
    first: u64,
    /// The transmissions that may still be in flight, oldest first.
    by_age: VecDeque<Transmission>,
    lost: BTreeSet<u64>,
    in_flight: usize,
    acknowledged_bytes: u64,
    last_serial: u64,
    /// The serial number and the round trip of the latest transmission that is known to have arrived.
    latest_delivery: (u64, Duration),
    has_seen_reordering: bool,
}

impl Scoreboard {
    /// The number of the first segment that has not been acknowledged.
    pub fn first(&self) -> u64 {
        self.first
    }

    /// The number that the next new segment will have.
    pub fn end(&self) -> u64 {
        self.first + self.segments.len() as u64
    }

    pub fn outstanding(&self) -> usize {
        self.segments.len()
    }

    pub fn in_flight(&self) -> usize {
        self.in_flight
    }

    /// How many segments have arrived beyond a gap.
    pub fn delivered_out_of_order(&self) -> usize {
        self.segments.len() - self.in_flight - self.lost.len()
    }

    pub fn acknowledged_bytes(&self) -> u64 {
        self.acknowledged_bytes
    }

    pub fn has_seen_reordering(&self) -> bool {
        self.has_seen_reordering
    }

    pub fn first_lost(&self) -> Option<u64> {
        self.lost.first().copied()
    }

    pub fn send_new(&mut self, now: Time, bytes: usize) -> Transmission {
        let latest = self.transmission(now, self.end(), bytes);
        self.segments.push_back(Segment { latest, fate: Fate::InFlight });
        self.in_flight += 1;
        latest
    }

    pub fn send_again(&mut self, now: Time, number: u64) -> Transmission {
        let index = (number - self.first) as usize;
        let latest = self.transmission(now, number, self.segments[index].latest.bytes);
        self.set_fate(number, Fate::InFlight);
        self.segments[index] = Segment { latest, fate: Fate::InFlight };
        latest
    }

    /// Takes in the receiver's report that `arrival` has arrived.
    pub fn deliver(&mut self, now: Time, arrival: &Transmission) -> News {
        let Some(segment) = self.get(arrival.segment).filter(|segment| segment.fate != Fate::Delivered)
        else {
            return News::Duplicate;
        };
        let was_given_up = segment.fate == Fate::Lost || segment.latest.serial != arrival.serial;
        if arrival.serial > self.latest_delivery.0 {
            self.latest_delivery = (arrival.serial, now - arrival.sent_at);
        } else {
            self.has_seen_reordering = true;
        }
        self.set_fate(arrival.segment, Fate::Delivered);
        while let Some(segment) = self.segments.pop_front_if(|segment| segment.fate == Fate::Delivered) {
            self.first += 1;
            self.acknowledged_bytes += segment.latest.bytes as u64;
        }
        if was_given_up { News::NotLostAfterAll } else { News::Delivered }
    }

    /// Marks the overdue transmissions as lost. Returns how many, and when the next one will be overdue.
    pub fn detect_losses(&mut self, now: Time, reordering_window: Duration) -> (usize, Option<Time>) {
        let (latest_serial, rtt) = self.latest_delivery;
        let mut losses = 0;
        while let Some(&oldest) = self.by_age.front().filter(|oldest| oldest.serial <= latest_serial) {
            let is_in_flight =
                |segment: &Segment| segment.fate == Fate::InFlight && segment.latest.serial == oldest.serial;
            if self.get(oldest.segment).is_some_and(is_in_flight) {
                let overdue_at = oldest.sent_at + rtt + reordering_window;
                if overdue_at > now {
                    return (losses, Some(overdue_at));
                }
                self.set_fate(oldest.segment, Fate::Lost);
                losses += 1;
            }
            self.by_age.pop_front();
        }
        (losses, None)
    }

    /// After a timeout, everything in flight is taken for lost.
    pub fn lose_all(&mut self) {
        while let Some(transmission) = self.by_age.pop_front() {
            if self.get(transmission.segment).is_some_and(|segment| segment.fate == Fate::InFlight) {
                self.set_fate(transmission.segment, Fate::Lost);
            }
        }
    }

    /// Undoes [`Scoreboard::lose_all`], after a timeout that proved needless.
    pub fn restore_lost(&mut self) {
        while let Some(number) = self.first_lost() {
            self.set_fate(number, Fate::InFlight);
            self.by_age.push_back(self.segments[(number - self.first) as usize].latest);
        }
        self.by_age.make_contiguous().sort_by_key(|transmission| transmission.serial);
    }

    fn get(&self, number: u64) -> Option<&Segment> {
        self.segments.get(number.checked_sub(self.first)? as usize)
    }

    fn transmission(&mut self, now: Time, segment: u64, bytes: usize) -> Transmission {
        self.last_serial += 1;
        let transmission = Transmission { segment, serial: self.last_serial, sent_at: now, bytes };
        self.by_age.push_back(transmission);
        transmission
    }

    fn set_fate(&mut self, number: u64, fate: Fate) {
        match std::mem::replace(&mut self.segments[(number - self.first) as usize].fate, fate) {
            Fate::InFlight => self.in_flight -= 1,
            Fate::Lost => _ = self.lost.remove(&number),
            Fate::Delivered => {}
        }
        match fate {
            Fate::InFlight => self.in_flight += 1,
            Fate::Lost => _ = self.lost.insert(number),
            Fate::Delivered => {}
        }
    }
}
