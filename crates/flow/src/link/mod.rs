//! Messages to and from one peer, over datagrams that may be lost.
//!
//! A [`Sender`] packs messages into numbered *symbols*, one to a datagram, and follows them with
//! *repairs*, from which a [`Receiver`] rebuilds lost symbols within milliseconds. The receiver's
//! *reports* say how much arrived; from them the sender learns how many repairs the link needs,
//! how fast it is, and whether anyone is listening. When loss sets in
//! faster than that, the reports also name what is missing, and it is sent again.
//!
//! A message is delivered whole, as soon as its own symbols are there. It may be lost or overtaken,
//! and is repeated only if datagrams from before and after a restart get mixed up.
//!
//! A [`Link`] is our sender and our receiver for one peer. It outlives the connections that carry its
//! datagrams, so it cannot count on a new connection to tell it that the peer has restarted. Instead
//! each datagram starts with its link's random ID, and a new ID means that the peer has started afresh.
//!
//! | module | holds |
//! |---|---|
//! | `wire`, `packing`, `fec` | the datagrams, the messages in them, and the code that repairs them |
//! | `receiver`, `gaps`, `delay` | reports: what arrived, how late, and what is missing |
//! | `sender`, `sent` | when to repair or resend |
//! | `gauge`, `probe`, `estimate` | how lossy the link is, and how fast |
//! | `scheduler` | what goes next, and when |

mod delay;
mod estimate;
mod fec;
mod gaps;
mod gauge;
mod packing;
mod probe;
mod receiver;
mod scheduler;
mod sender;
mod sent;
#[cfg(test)]
mod tests;
mod wire;

use std::time::Duration;

use bytes::{Buf, Bytes};
use estimate::Estimate;
use gauge::Gauge;
use probe::Probe;
use receiver::Receiver;
pub use scheduler::Class;
use scheduler::Scheduler;
use sender::{Sender, repairs_per_symbol};
use wire::{Datagram, HEADER_BYTES, Report};
pub use wire::{Malformed, packet_bytes};

use crate::limits::{DATAGRAM_BYTES_MIN, MESSAGE_BYTES_MAX, UNANSWERED_SYMBOLS_MAX};

/// The link's ID, and the stamp: the sender's clock in microseconds, which wraps.
const PREFIX_BYTES: usize = 2 * size_of::<u32>();
/// The longest that resending what one report asks for may take.
const RESEND_TIME_MAX: Duration = Duration::from_millis(100);
/// How much of a full link's source packets is left for pulled messages, after headers and control messages.
const PULLED_SHARE: f64 = 0.85;
/// A peer that has not reported for this long, on too many symbols, gets one packet in each spacing.
const TRICKLE_AFTER: Duration = Duration::from_secs(1);
const TRICKLE_SPACING: Duration = Duration::from_millis(50);

/// A link's state, and its totals since it was made.
#[derive(Clone, Copy, Debug, Default)]
pub struct LinkStats {
    /// The share of our packets that the path has lately lost at random, before repair.
    pub loss: f64,
    /// The rate at which we send at most.
    pub capacity_bytes_per_s: f64,
    /// The rate up to which we add what can wait.
    pub spare_bytes_per_s: f64,
    /// Control messages, without headers and repairs.
    pub control_bytes_sent: u64,
    /// The same for each class, in the order of [`Class::ALL`].
    pub class_bytes_sent: [u64; Class::ALL.len()],
    /// Control messages not sent, because the link was down or too thin.
    pub messages_shed: u64,
    /// The peer's packets that were lost and rebuilt from repairs.
    pub packets_recovered: u64,
}

impl LinkStats {
    /// The bytes sent under each class's name, with the control messages as one more.
    pub fn bytes_by_class(&self) -> impl Iterator<Item = (&'static str, u64)> + use<> {
        let pulled = Class::ALL.map(Class::name).into_iter().zip(self.class_bytes_sent);
        pulled.chain([("control", self.control_bytes_sent)])
    }
}

/// What a link could take now.
#[derive(Clone, Copy, Debug)]
pub struct Room {
    /// How long it is until the link pulls again.
    pub busy_for: Duration,
    /// The rate at which it pulls messages.
    pub bytes_per_s: f64,
    /// How many bytes it would take within its spare rate.
    pub spare_bytes: usize,
}

/// Both directions of the link to one peer.
///
/// Call [`Self::transmit`] whenever there may be something new to send, and at [`Self::next_transmit`].
pub struct Link {
    id: u32,
    peer_id: Option<u32>,
    /// The zero of the clock in our reports. It stays the same when the receiver is replaced.
    started: Duration,
    /// The most that the connection takes in one datagram, less our prefix. `None` while there is no connection.
    payload_bytes: Option<usize>,
    sender: Sender,
    receiver: Receiver,
    gauge: Gauge,
    estimate: Estimate,
    probe: Probe,
    /// When we last sent a train of the probe, and the earliest time for the next.
    probed_at: Option<Duration>,
    probe_from: Duration,
    scheduler: Scheduler,
    /// The end of the symbols that the peer has reported on, and when it did.
    answered: (u64, Duration),
    transmitted_at: Duration,
    stats: LinkStats,
}

impl Link {
    /// A link that is not connected yet. `id` must be random, and fresh for each link.
    pub fn new(now: Duration, id: u32) -> Link {
        Link {
            id,
            peer_id: None,
            started: now,
            payload_bytes: None,
            sender: Sender::default(),
            receiver: Receiver::new(now),
            gauge: Gauge::default(),
            estimate: Estimate::default(),
            probe: Probe::default(),
            probed_at: None,
            probe_from: now,
            scheduler: Scheduler::default(),
            answered: (0, now),
            transmitted_at: now,
            stats: LinkStats::default(),
        }
    }

    /// Says how large a datagram the connection takes, or that there is no connection.
    pub fn handle_connection(&mut self, datagram_bytes: Option<usize>) {
        let payload_bytes = datagram_bytes.map(|bytes| bytes.saturating_sub(PREFIX_BYTES));
        self.payload_bytes = payload_bytes.filter(|bytes| *bytes >= DATAGRAM_BYTES_MIN);
    }

    /// When it last sent a burst of padding, to measure its rate.
    pub fn probed_at(&self) -> Option<Duration> {
        self.probed_at
    }

    /// Puts off its next such burst.
    pub fn probe_no_sooner_than(&mut self, time: Duration) {
        self.probe_from = time;
    }

    pub fn is_connected(&self) -> bool {
        self.payload_bytes.is_some()
    }

    /// Adds to `messages` those that this datagram completes. It came off the socket at `arrived_at`.
    pub fn handle_datagram(
        &mut self,
        now: Duration,
        arrived_at: Duration,
        mut datagram: Bytes,
        messages: &mut Vec<Bytes>,
    ) -> Result<(), Malformed> {
        let prefix = datagram.try_get_u64().map_err(|_| Malformed("datagram length"))?;
        let (peer_id, stamp) = ((prefix >> 32) as u32, prefix as u32);
        if self.peer_id.replace(peer_id).is_some_and(|earlier| earlier != peer_id) {
            // The peer has restarted, with new counts and a new clock. Our symbols keep their numbers.
            self.receiver = Receiver::new(self.started);
            self.gauge = Gauge::default();
            self.estimate.handle_new_clock();
            self.answered = (self.sender.end(), now);
        }
        if let Some(report) = self.receiver.handle_datagram(arrived_at, stamp, datagram, messages)? {
            self.handle_report(now, &report);
        }
        self.stats.packets_recovered += self.receiver.take_recovered();
        Ok(())
    }

    fn handle_report(&mut self, now: Duration, report: &Report) {
        self.answered = (report.end.clamp(self.answered.0, self.sender.end()), now);
        let round_trip = Duration::from_micros(stamp(now).wrapping_sub(report.stamp).into());
        if let Some(sample) = self.gauge.handle_report(report, now.saturating_sub(round_trip)) {
            self.scheduler.pause(now, self.estimate.handle_sample(now, sample));
        }
        if let Some(bytes_per_s) = self.probe.handle_report(now, report.stamp, report.train) {
            self.estimate.handle_probed(bytes_per_s);
        }
        if self.estimate.is_full() {
            self.gauge.handle_queueing(report);
        }
        self.gauge.handle_missing(report);
        let patience = round_trip + self.busy_for(now);
        // What a link has dropped on becoming far too thin is better sent another way, which the protocol will find.
        let resend_bytes_max = RESEND_TIME_MAX.as_secs_f64() * self.estimate.capacity_bytes_per_s();
        if ((report.missing.len() * DATAGRAM_BYTES_MIN) as f64) < resend_bytes_max {
            report
                .missing
                .iter()
                .for_each(|number| self.sender.resend(now, *number, patience, self.gauge.loss()));
        }
    }

    /// The datagrams to send now: whatever `source` gives while there is room, and then the `control` messages.
    /// No message may be longer than [`MESSAGE_BYTES_MAX`].
    pub fn transmit(
        &mut self,
        now: Duration,
        mut control: Vec<Bytes>,
        mut source: impl FnMut(Class) -> Option<Bytes>,
    ) -> Vec<Bytes> {
        let is_trickling = self.is_trickling(now);
        let is_open = self.is_connected() && (!is_trickling || now >= self.transmitted_at + TRICKLE_SPACING);
        if !(is_open && self.scheduler.admits_control(now)) {
            self.stats.messages_shed += control.drain(..).count() as u64;
        }
        let control_bytes: usize = control.iter().map(Bytes::len).sum();
        self.stats.control_bytes_sent += control_bytes as u64;
        let Some(payload_bytes) = self.payload_bytes else { return Vec::new() };
        let mut resent = Vec::new();
        while self.scheduler.has_room(now)
            && let Some(datagram) = self.sender.poll_resend()
        {
            self.scheduler.handle_sent(now, packet_bytes(&datagram), &self.estimate);
            resent.push(datagram);
        }
        let mut messages = self.scheduler.pull(now, &self.estimate, |class| {
            let message = (!is_trickling).then(|| source(class))??;
            self.stats.class_bytes_sent[class as usize] += message.len() as u64;
            Some(message)
        });
        let has_pulled = !messages.is_empty();
        messages.append(&mut control);
        messages.retain(|message| message.len() <= MESSAGE_BYTES_MAX);

        let loss = self.gauge.loss();
        let mut payloads = self.sender.send(now, &messages, payload_bytes, loss);
        // Sent alone, a small message is charged for its repairs too, each of which may fill a datagram.
        let alone_bytes = payloads.iter().map(|payload| packet_bytes(payload)).sum();
        self.scheduler.handle_control(
            now,
            if has_pulled { control_bytes } else { alone_bytes },
            &self.estimate,
        );
        let has_room = !is_trickling && self.scheduler.next_pull().is_none() && self.scheduler.has_room(now);
        payloads.extend(self.sender.poll_repair(now, loss, has_room));
        self.transmitted_at = if messages.is_empty() { self.transmitted_at } else { now };
        let report = self.receiver.poll_report(now);
        let bytes = payloads.iter().chain(&report).map(|payload| packet_bytes(payload)).sum();
        self.scheduler.handle_sent(now, bytes, &self.estimate);
        resent.append(&mut payloads);
        let mut payloads = self.scheduler.pace(now, resent, &self.estimate);
        // Last, since only the last packet of a batch that the kernel takes in one call may be short.
        payloads.extend(report);
        if payloads.is_empty() {
            return payloads;
        }
        let train_bytes = if now >= self.probe_from { self.probe.poll_train(now, stamp(now)) } else { 0 };
        self.probed_at = if train_bytes > 0 { Some(now) } else { self.probed_at };
        payloads.extend(
            (0..train_bytes / payload_bytes)
                .map(|_| Datagram::Padding(payload_bytes - HEADER_BYTES).encode()),
        );
        self.gauge.handle_sent(now, payloads.iter().map(|payload| packet_bytes(payload)).sum());
        self.with_prefixes(now, &payloads)
    }

    fn with_prefixes(&self, now: Duration, payloads: &[Bytes]) -> Vec<Bytes> {
        let mut buffer =
            Vec::with_capacity(payloads.iter().map(|payload| PREFIX_BYTES + payload.len()).sum());
        for payload in payloads {
            buffer.extend_from_slice(&self.id.to_be_bytes());
            buffer.extend_from_slice(&stamp(now).to_be_bytes());
            buffer.extend_from_slice(payload);
        }
        let mut buffer = Bytes::from(buffer);
        payloads.iter().map(|payload| buffer.split_to(PREFIX_BYTES + payload.len())).collect()
    }

    fn is_trickling(&self, now: Duration) -> bool {
        let (end, at) = self.answered;
        self.sender.end() - end > UNANSWERED_SYMBOLS_MAX && now > at + TRICKLE_AFTER
    }

    /// When [`Self::transmit`] may have something, even if nothing is new. That time may have passed.
    pub fn next_transmit(&self) -> Option<Duration> {
        let resend = (self.sender.resend_bytes() > 0).then(|| self.scheduler.room_at());
        let due = [
            self.scheduler.next_pull(),
            self.scheduler.next_release(),
            resend,
            self.sender.next_repair(),
            self.receiver.next_report(),
        ];
        due.into_iter().flatten().min().filter(|_| self.is_connected())
    }

    fn busy_for(&self, now: Duration) -> Duration {
        let resending_s = self.sender.resend_bytes() as f64 / self.estimate.capacity_bytes_per_s();
        self.scheduler.busy_for(now) + Duration::from_secs_f64(resending_s)
    }

    pub fn room(&self, now: Duration) -> Room {
        let share = PULLED_SHARE / (1.0 + repairs_per_symbol(self.gauge.loss()));
        Room {
            busy_for: self.busy_for(now),
            bytes_per_s: share * self.estimate.capacity_bytes_per_s(),
            spare_bytes: self.scheduler.spare_bytes(now, &self.estimate),
        }
    }

    pub fn stats(&self) -> LinkStats {
        LinkStats {
            loss: self.gauge.loss(),
            capacity_bytes_per_s: self.estimate.capacity_bytes_per_s(),
            spare_bytes_per_s: self.estimate.spare_bytes_per_s(),
            ..self.stats
        }
    }
}

fn stamp(now: Duration) -> u32 {
    now.as_micros() as u32
}
