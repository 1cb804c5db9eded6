//! The receiving half of one end: it puts segments back in order, and decides when to acknowledge them.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use super::{RECEIVE_WINDOW_BYTES, Transmission};
use crate::Time;

/// The least that Linux delays an acknowledgement.
const ACKNOWLEDGEMENT_DELAY: Duration = Duration::from_millis(40);
/// The first segments of a connection are acknowledged at once, to speed up slow start.
const QUICK_ACKNOWLEDGEMENTS: u64 = 16;
/// The size that Linux assumes for a full segment until it has seen a larger one.
const SEGMENT_BYTES_ASSUMED: usize = 536;

/// What every packet says about the opposite direction.
#[derive(Clone, Copy, Debug)]
pub struct Acknowledgement {
    /// How many transmissions had arrived. The sender looks up which in [`Receiver::report`].
    pub arrivals: u64,
    /// There is room for the stream up to this offset.
    pub window_end: u64,
    pub reports_gap: bool,
}

#[derive(Debug, Default)]
pub struct Receiver {
    next_segment: u64,
    /// The sizes of the segments that wait behind a gap, by number. The receive window bounds them.
    out_of_order: BTreeMap<u64, usize>,
    received_bytes: u64,
    read_bytes: u64,
    /// The arrivals of which the sender has not heard yet, and how many came before them.
    unreported: VecDeque<Transmission>,
    reported: u64,
    largest_segment_bytes: usize,
    unacknowledged_bytes: usize,
    advertised_window_end: u64,
    acknowledge_at: Option<Time>,
}

impl Receiver {
    pub fn receive(&mut self, now: Time, arrival: Transmission) {
        self.unreported.push_back(arrival);
        let is_in_order = arrival.segment == self.next_segment && self.out_of_order.is_empty();
        if is_in_order {
            self.accept(arrival.bytes);
        } else if arrival.segment >= self.next_segment {
            self.out_of_order.insert(arrival.segment, arrival.bytes);
            while let Some(bytes) = self.out_of_order.remove(&self.next_segment) {
                self.accept(bytes);
            }
        }
        self.largest_segment_bytes = self.largest_segment_bytes.max(arrival.bytes);
        self.unacknowledged_bytes += arrival.bytes;
        let exceeds_a_segment =
            self.unacknowledged_bytes > self.largest_segment_bytes.max(SEGMENT_BYTES_ASSUMED);
        if exceeds_a_segment || !is_in_order || self.next_segment <= QUICK_ACKNOWLEDGEMENTS {
            self.acknowledge_now(now);
        } else {
            self.acknowledge_at.get_or_insert(now + ACKNOWLEDGEMENT_DELAY);
        }
    }

    fn accept(&mut self, bytes: usize) {
        self.next_segment += 1;
        self.received_bytes += bytes as u64;
    }

    pub fn readable(&self) -> usize {
        (self.received_bytes - self.read_bytes) as usize
    }

    /// Frees `bytes` of the window. The sender is told at once if that at least doubles what it knows of.
    pub fn read(&mut self, now: Time, bytes: usize) {
        assert!(bytes <= self.readable(), "read bytes that have not arrived");
        self.read_bytes += bytes as u64;
        let advertised = self.advertised_window_end.saturating_sub(self.received_bytes) as usize;
        if bytes > 0 && RECEIVE_WINDOW_BYTES - self.readable() >= 2 * advertised {
            self.acknowledge_now(now);
        }
    }

    pub fn acknowledge_now(&mut self, now: Time) {
        self.acknowledge_at = Some(now);
    }

    /// When an acknowledgement must be sent, unless a segment has carried it by then.
    pub fn acknowledge_at(&self) -> Option<Time> {
        self.acknowledge_at
    }

    /// The acknowledgement for a packet that is leaving now.
    pub fn acknowledge(&mut self) -> Acknowledgement {
        (self.acknowledge_at, self.unacknowledged_bytes) = (None, 0);
        self.advertised_window_end = self.read_bytes + RECEIVE_WINDOW_BYTES as u64;
        Acknowledgement {
            arrivals: self.reported + self.unreported.len() as u64,
            window_end: self.advertised_window_end,
            reports_gap: !self.out_of_order.is_empty(),
        }
    }

    /// The arrivals that `acknowledgement` is the first to tell the sender of.
    pub fn report(&mut self, acknowledgement: &Acknowledgement) -> impl Iterator<Item = Transmission> {
        let news = acknowledgement.arrivals.saturating_sub(self.reported);
        self.reported += news;
        self.unreported.drain(..news as usize)
    }
}
