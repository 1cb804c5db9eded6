//! The sending end of a link: messages in, datagrams out.
//!
//! It decides when a repair is worth its bytes. One follows every so many symbols, more often on a
//! lossier link, which keeps the equations ahead of the losses. And one follows any symbol within a
//! few milliseconds, which bounds the wait for a repair when symbols are few or have stopped.
//!
//! What a report names as missing is sent again, unless the link is queueing or capped.

use std::time::Duration;

use bytes::Bytes;

use super::fec::Encoder;
use super::gauge::Gauge;
use super::pacer::Pacer;
use super::packing::pack;
use super::sent::Sent;
use super::throttle::Throttle;
use super::wire::{Datagram, HEADER_BYTES, Report, packet_bytes};
use crate::limits::{
    DATAGRAM_BYTES_MIN, MESSAGE_BYTES_MAX, RESEND_SYMBOLS_MAX, SMALL_MESSAGE_BYTES_MAX,
    UNANSWERED_SYMBOLS_MAX,
};

/// The longest that a symbol goes without a repair: where loss has been seen, and where not.
const REPAIR_DELAY: Duration = Duration::from_millis(6);
const REPAIR_DELAY_CLEAN: Duration = Duration::from_millis(16);
const CLEAN_LOSS_MAX: f64 = 1e-5;
/// The last symbols before a silence get repairs until about this share of them stays lost.
const RESIDUAL_LOSS: f64 = 1e-6;
const TAIL_REPAIRS_MAX: f64 = 6.0;
/// A resent symbol goes in so many copies that about this share stays lost.
const RESIDUAL_LOSS_RESENT: f64 = 0.005;
const COPIES_MAX: f64 = 5.0;

/// How much of a full link's source packets is messages, leaving a margin.
const MESSAGE_SHARE: f64 = 0.88;

const TRICKLE_AFTER: Duration = Duration::from_secs(1);
const TRICKLE_SPACING: Duration = Duration::from_millis(50);

pub struct Sender {
    encoder: Encoder,
    sent: Sent,
    /// What the last reports asked for.
    resends: Vec<Bytes>,
    gauge: Gauge,
    throttle: Throttle,
    pacer: Pacer,
    /// The fraction of a repair that the symbols since the last one have earned.
    repair_credit: f64,
    /// The end of the symbols that a repair has followed.
    repaired_end: u64,
    /// Repairs still to send if no further symbol comes, and when the next is due.
    tail_repairs: u32,
    next_repair: Option<Duration>,
    /// The end of the symbols that the peer has reported on.
    answered_end: u64,
    answered: Duration,
    /// When we first asked for a report since the last one came.
    asked: Option<Duration>,
    next_trickle: Duration,
}

impl Sender {
    pub fn new(now: Duration) -> Sender {
        Sender {
            encoder: Encoder::default(),
            sent: Sent::new(now),
            resends: Vec::new(),
            gauge: Gauge::default(),
            throttle: Throttle::default(),
            pacer: Pacer::new(now),
            repair_credit: 0.0,
            repaired_end: 0,
            tail_repairs: 0,
            next_repair: None,
            answered_end: 0,
            answered: now,
            asked: None,
            next_trickle: now,
        }
    }

    /// Returns datagrams of at most `datagram_bytes`, and leaves in `messages` those that were not shed.
    pub fn send(&mut self, now: Duration, messages: &mut Vec<Bytes>, datagram_bytes: usize) -> Vec<Bytes> {
        assert!(datagram_bytes >= DATAGRAM_BYTES_MIN, "a message would need too many pieces");
        let is_trickling = self.is_trickling(now);
        if is_trickling {
            self.trickle(now, messages);
        }
        messages
            .retain(|message| message.len() <= MESSAGE_BYTES_MAX && self.throttle.admit(now, message.len()));

        let loss = self.loss().min(self.throttle.repairable_loss());
        let mut datagrams = std::mem::take(&mut self.resends);
        for symbol in pack(messages, datagram_bytes - HEADER_BYTES) {
            let number = self.encoder.push(now, symbol.clone());
            self.sent.push(now, symbol.clone());
            datagrams.push(Datagram::Source { number, symbol }.encode());
            self.asked.get_or_insert(now);
            // Repairs by the clock would fill a thin link, and are wasted on a dead one.
            if !is_trickling && !self.throttle.is_capped() {
                self.tail_repairs = tail_repairs(loss);
                if number == self.repaired_end {
                    self.next_repair = Some(now + self.repair_delay());
                }
            }
            self.repair_credit += repairs_per_symbol(loss);
            while self.repair_credit >= 1.0 {
                datagrams.push(self.repair(now));
            }
        }
        if self.next_repair.is_some_and(|due| due <= now) {
            datagrams.push(self.repair(now));
        }
        self.throttle.charge(messages, datagrams.iter().map(|datagram| packet_bytes(datagram)).sum());
        self.pacer.pace(now, self.throttle.link_bytes_per_s(), &mut datagrams);
        datagrams
    }

    /// When to call [`Self::send`] even with no messages. With resends waiting, that time has passed.
    pub fn next_send(&self) -> Option<Duration> {
        let resend = (!self.resends.is_empty()).then_some(self.answered);
        [resend, self.next_repair, self.pacer.next_release()].into_iter().flatten().min()
    }

    /// The peer has restarted, with new counts and a new clock. Our symbols keep their numbers.
    pub fn handle_new_receiver(&mut self) {
        (self.gauge, self.throttle) = (Gauge::midstream(), Throttle::default());
        self.sent.forget_transit();
        (self.answered_end, self.asked) = (self.encoder.end(), None);
    }

    pub fn handle_report(&mut self, now: Duration, report: Report) {
        self.answered_end = report.end.clamp(self.answered_end, self.encoder.end());
        self.answered = now;
        self.asked = None;
        // Whatever we add to a full link is more for it to drop.
        let unqueued = self.sent.unqueued_round_trip(now, &report);
        if let Some(round_trip) = unqueued.filter(|_| !self.throttle.is_capped()) {
            self.gauge.handle_missing(&report);
            report.missing.iter().for_each(|number| self.resend(now, *number, round_trip));
        }
        if let Some(sample) = self.gauge.handle_report(report) {
            self.throttle.handle_sample(now, sample, unqueued.is_none(), self.encoder.end());
        }
    }

    fn resend(&mut self, now: Duration, number: u64, round_trip: Duration) {
        if self.resends.len() < RESEND_SYMBOLS_MAX
            && let Some(symbol) = self.sent.resend(now, number, round_trip + REPAIR_DELAY)
        {
            let datagram = Datagram::Resent { number, symbol }.encode();
            self.resends.extend(std::iter::repeat_n(datagram, copies(self.loss())));
        }
    }

    /// How long we have been waiting for any report.
    fn silence(&self, now: Duration) -> Duration {
        self.asked.map_or(Duration::ZERO, |asked| now - asked)
    }

    /// The share of symbols that the link loses, before repair.
    pub fn loss(&self) -> f64 {
        self.gauge.loss()
    }

    /// The bytes of messages that a thin link takes without shedding any; `None` for any other link.
    pub fn capacity_bytes_per_s(&self) -> Option<f64> {
        let repairs = repairs_per_symbol(self.loss().min(self.throttle.repairable_loss()));
        self.throttle.cap_bytes_per_s().map(|cap| cap * MESSAGE_SHARE / (1.0 + repairs))
    }

    fn is_trickling(&self, now: Duration) -> bool {
        self.encoder.end() - self.answered_end > UNANSWERED_SYMBOLS_MAX && self.silence(now) > TRICKLE_AFTER
    }

    /// Keeps one small message now and then, which will find the path when it is back.
    fn trickle(&mut self, now: Duration, messages: &mut Vec<Bytes>) {
        messages.retain(|message| message.len() <= SMALL_MESSAGE_BYTES_MAX && now >= self.next_trickle);
        messages.truncate(1);
        if !messages.is_empty() {
            self.next_trickle = now + TRICKLE_SPACING;
        }
    }

    fn repair(&mut self, now: Duration) -> Bytes {
        self.repair_credit = (self.repair_credit - 1.0).max(0.0);
        self.repaired_end = self.encoder.end();
        self.tail_repairs = self.tail_repairs.saturating_sub(1);
        self.next_repair = (self.tail_repairs > 0).then(|| now + self.repair_delay());
        Datagram::Repair(self.encoder.repair()).encode()
    }

    fn repair_delay(&self) -> Duration {
        if self.loss() > CLEAN_LOSS_MAX { REPAIR_DELAY } else { REPAIR_DELAY_CLEAN }
    }
}

/// The losses to expect, and a margin that grows like their standard deviation: one repair for 9
/// symbols at 1% loss, one for 3.6 at 5%.
fn repairs_per_symbol(loss: f64) -> f64 {
    ((1.5 * loss + 0.9 * loss.sqrt()) / (1.0 - loss * loss)).clamp(1.0 / 32.0, 2.0)
}

/// No repair covers a resent symbol, and losing it again would cost another round trip.
fn copies(loss: f64) -> usize {
    RESIDUAL_LOSS_RESENT.log(loss.clamp(CLEAN_LOSS_MAX, 0.5)).ceil().min(COPIES_MAX) as usize
}

/// A symbol stays lost if it and all these repairs are.
fn tail_repairs(loss: f64) -> u32 {
    (RESIDUAL_LOSS.log(loss.clamp(CLEAN_LOSS_MAX, 0.5)) - 1.0).ceil().min(TAIL_REPAIRS_MAX) as u32
}
