//! Messages to and from one peer, over datagrams that may be lost.
//!
//! A [`Sender`] packs messages into numbered *symbols*, one to a datagram, and follows them with
//! *repairs*, from which a [`Receiver`] rebuilds lost symbols within milliseconds. The receiver's
//! *reports* say how much arrived; from them the sender learns how many repairs the link needs,
//! how fast it is, and whether anyone is listening. The reports also name
//! what the repairs have not rebuilt, and all of that is sent again unless nobody needs it any more.
//!
//! A message is delivered whole, as soon as its own symbols are there. It may be lost or overtaken,
//! and is repeated only if datagrams from before and after a restart get mixed up, or if the path's MTU falls.
//!
//! A [`Link`] is our sender and our receiver for one peer. It outlives the connections that carry its
//! datagrams, so it cannot count on a new connection to tell it that the peer has restarted. Instead
//! each datagram starts with its link's random ID, and a new ID means that the peer has started afresh.
//!
//! | module | holds |
//! |---|---|
//! | `wire`, `packing`, `fec` | the datagrams, the messages in them, and the code that repairs them |
//! | `symbol`, `outgoing` | what is sent, as references to its messages |
//! | `receiver`, `arrivals`, `gaps`, `delay`, `train` | reports: what arrived, how late, and what is missing |
//! | `sender`, `sent` | when to repair or resend |
//! | `gauge` | what the reports say about the link's loss and rate |
//! | `scheduler`, `turns` | what goes next, and when |

mod arrivals;
mod delay;
mod fec;
mod gaps;
mod gauge;
mod outgoing;
mod packing;
mod receiver;
mod scheduler;
mod sender;
mod sent;
mod symbol;
mod train;
mod turns;
pub(crate) mod wire;

use std::collections::VecDeque;
use std::time::Duration;

use bytes::{Buf, Bytes};
use gauge::Gauge;
pub use outgoing::Outgoing;
pub use packing::Unpacker;
use receiver::Receiver;
pub use scheduler::Class;
use scheduler::Scheduler;
use sender::{Sender, repairs_per_symbol};
use sent::Proof;
pub use symbol::pack;
pub use train::Train;
use turns::Turns;
pub use turns::{Control, Economy};
use wire::{Datagram, HEADER_BYTES, Report, prefix_at};
pub use wire::{Malformed, PREFIX_BYTES, packet_bytes, stamp};

use crate::capacity::Capacity;
use crate::ledger::Ledger;
use crate::limits::{DATAGRAM_BYTES_MIN, MESSAGE_BYTES_MAX, UNANSWERED_SYMBOLS_MAX};
use crate::rate::{Budget, Grant, LEAD, Load, Noise, Pacer, Sample, Tier, time_for};

/// The limit on the link time spent resending packets of which only the control messages are still needed.
const CONTROL_RESEND_TIME_MAX: Duration = Duration::from_millis(100);
/// Our reports take at most this share of the link's capacity.
const REPORT_SHARE: f64 = 0.04;
/// How much of a full link's source packets is left for pulled messages, after headers and control messages.
const PULLED_SHARE: f64 = 0.85;
/// On a rationed link, less random loss than this is left to resending.
const LOSS_NEGLIGIBLE: f64 = 0.0005;
/// On a rationed link, a report shows that random loss has set in only if it lacks so many separate runs of symbols.
const SCATTERED_RUNS_MIN: usize = 8;
/// A link with no idle capacity resends a symbol as if its loss were at most this, which takes two copies.
const LOSS_OF_TWO_COPIES: f64 = 0.07;
/// While the site saves, error correction is that for at most this much loss: one repair for nine symbols.
const LOSS_REPAIRED_WHILE_SAVING: f64 = 0.01;
/// The largest share of late packets that repairs can replace, at their maximum of two for each symbol.
const LATE_SHARE_MAX: f64 = 0.62;
/// The round trip is the minimum over this many reports. A spike affects few of them, while a lasting delay soon
/// affects all.
const ROUND_TRIPS_MAX: usize = 8;
/// A peer that has not reported for this long, on too many symbols, gets one packet in each spacing.
const TRICKLE_AFTER: Duration = Duration::from_secs(1);
const TRICKLE_SPACING: Duration = Duration::from_millis(50);

/// On a busy link the next message follows within this, so a repair or a report that falls due sooner leaves with it.
const RIDE_WAIT: Duration = Duration::from_millis(5);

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

/// What a report has told us that matters to the uplink too.
pub struct Feedback {
    /// It is the first report on this link.
    pub is_first: bool,
    /// The peer has restarted since its last report.
    pub is_afresh: bool,
    /// To be passed to [`Link::handle_sample`] after the uplink's part of the delay has been subtracted.
    pub sample: Option<Sample>,
    /// What arrived of our last train, once all of it has had the time to.
    pub train: Option<Train>,
}

/// Both directions of the link to one peer.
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
    noise: Noise,
    /// From sending a packet to the report that covers it, which waits for late ones, for the latest reports.
    round_trips: VecDeque<Duration>,
    pacer: Pacer,
    /// The stamp of our last train, until the peer has reported on it.
    train: Option<u32>,
    scheduler: Scheduler,
    /// The end of the symbols that the peer has reported on, and when it did.
    answered: (u64, Duration),
    has_answered: bool,
    /// About when we sent the first symbol after those, if there is one.
    unanswered_since: Option<Duration>,
    /// When we last sent a status.
    status_at: Duration,
    transmitted_at: Duration,
    uplink_load: Load,
    economy: Economy,
    turns: Turns,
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
            noise: Noise::default(),
            round_trips: VecDeque::new(),
            pacer: Pacer::default(),
            train: None,
            has_answered: false,
            unanswered_since: None,
            status_at: now,
            scheduler: Scheduler::default(),
            answered: (0, now),
            transmitted_at: now,
            uplink_load: Load::NONE,
            economy: Economy::default(),
            turns: Turns::default(),
            stats: LinkStats::default(),
        }
    }

    /// Says how large a datagram the connection takes, or that there is no connection.
    pub fn handle_connection(&mut self, datagram_bytes: Option<usize>) {
        let payload_bytes = datagram_bytes.map(|bytes| bytes.saturating_sub(PREFIX_BYTES));
        self.payload_bytes = payload_bytes.filter(|bytes| *bytes >= DATAGRAM_BYTES_MIN);
    }

    pub fn datagram_bytes(&self) -> Option<usize> {
        self.payload_bytes.map(|bytes| bytes + PREFIX_BYTES)
    }

    /// QUIC has found that the path drops large packets. So what was lost until now says nothing of the link's rate, and
    /// what was resent has been lost again.
    pub fn handle_smaller_mtu(&mut self, now: Duration) {
        self.pacer.estimate.handle_smaller_mtu();
        self.gauge.handle_smaller_mtu(now);
        self.sender.sent.forget_answers();
    }

    /// The site has begun to save on overhead, which has caused the loss on its links.
    pub fn handle_saving(&mut self, now: Duration, first_turn: Duration) {
        self.turns.wait_until(first_turn);
        self.pacer.estimate.handle_policed(now, None);
    }

    pub fn handle_sample(&mut self, now: Duration, sample: Sample) {
        // While the site saves, its budget answers for loss. Each link would otherwise cut its own rate for it too.
        let is_sites = self.economy.is_saving() && !sample.shows_queue();
        self.pacer.handle_sample(now, if is_sites { sample.unhindered() } else { sample });
    }

    /// The queue that the peer's newest datagram met on its way to us, unless it has fallen silent.
    pub fn inbound_queue(&self, now: Duration) -> Option<Duration> {
        self.receiver.newest_queue(now)
    }

    pub fn handle_probed(&mut self, bytes_per_s: f64) {
        self.pacer.estimate.handle_probed(bytes_per_s);
    }

    /// Whether the peer has ever reported.
    pub fn has_answered(&self) -> bool {
        self.has_answered
    }

    /// Whether the peer has lately reported.
    pub fn is_heard(&self, now: Duration) -> bool {
        self.has_answered && self.is_connected() && now <= self.answered.1 + TRICKLE_AFTER
    }

    /// Whether its rate is under half of what it is known to have carried.
    pub fn has_cut_deeply(&self) -> bool {
        self.pacer.estimate.has_cut_deeply()
    }

    pub fn id(&self) -> u32 {
        self.id
    }

    pub fn peer_id(&self) -> Option<u32> {
        self.peer_id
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
    ) -> Result<Option<Feedback>, Malformed> {
        let (peer_id, stamp) = prefix(&datagram)?;
        datagram.advance(PREFIX_BYTES);
        if self.peer_id.replace(peer_id).is_some_and(|earlier| earlier != peer_id) {
            // The peer has restarted, with new counts and a new clock. Our symbols keep their numbers.
            self.receiver = Receiver::new(self.started);
            self.gauge = Gauge::default();
            self.answered = (self.sender.end(), now);
            self.sender.sent.handle_settled(u64::MAX);
        }
        let report = self.receiver.handle_datagram(arrived_at, stamp, datagram, messages)?;
        self.stats.packets_recovered += self.receiver.take_recovered();
        Ok(report.map(|report| self.handle_report(now, &report)))
    }

    fn handle_report(&mut self, now: Duration, report: &Report) -> Feedback {
        self.answered = (report.end.clamp(self.answered.0, self.sender.end()), now);
        self.pacer
            .estimate
            .handle_grant(report.grant_bytes_per_s.into(), report.spare_grant_bytes_per_s.into());
        let round_trip = Duration::from_micros(stamp(now).wrapping_sub(report.stamp).into());
        let since = self.unanswered_since.max(Some(now.saturating_sub(round_trip)));
        self.unanswered_since = since.filter(|_| self.answered.0 < self.sender.end());
        let is_afresh = self.gauge.is_new();
        let sample = self.gauge.handle_report(report, now.saturating_sub(round_trip));
        let sample = sample.map(|sample| self.noise.judge(now, sample, &self.pacer.estimate));
        self.round_trips.truncate(ROUND_TRIPS_MAX - 1);
        self.round_trips.push_front(round_trip);
        if self.pacer.estimate.is_overflowing() {
            self.gauge.handle_queueing(report);
        }
        // On a busy path, a few gaps are more likely a full queue's, and a leap in repairs would overload it.
        if !self.is_rationed(now) || report.missing.len() >= SCATTERED_RUNS_MIN {
            self.gauge.handle_missing(report);
        }
        self.handle_missing(now, report, round_trip);
        let train = self.train.take_if(|stamp| report.stamp.wrapping_sub(*stamp) as i32 > 0);
        let train = train.map(|stamp| {
            if report.train.stamp == stamp { report.train } else { Train { stamp, ..Train::default() } }
        });
        Feedback { is_afresh, is_first: !std::mem::replace(&mut self.has_answered, true), sample, train }
    }

    fn handle_missing(&mut self, now: Duration, report: &Report, round_trip: Duration) {
        self.sender.sent.handle_settled(report.settled);
        let control_time = if self.economy.is_saving() { Duration::ZERO } else { CONTROL_RESEND_TIME_MAX };
        let proof = Proof {
            arrived_until: now.saturating_sub(round_trip),
            control_bytes_max: (control_time.as_secs_f64() * self.capacity_bytes_per_s()) as usize,
        };
        report.missing.iter().for_each(|run| self.sender.sent.handle_missing(now, run.clone(), proof));
    }

    /// See [`crate::Links::set_needed_from`].
    pub fn set_needed_from(&mut self, time: Option<Duration>) {
        self.sender.sent.needed_from = time;
    }

    pub fn set_site(&mut self, uplink_load: Load, economy: Economy) {
        (self.uplink_load, self.economy) = (uplink_load, economy);
    }

    /// Leaves the status out if the link is full and has just had one. On a thin link statuses would crowd out the lane.
    pub fn thin_out(&mut self, now: Duration, control: &mut Control, capacity: Capacity) {
        let is_full = (capacity.is_rationed && self.economy.turn < capacity.status_spacing())
            || self.scheduler.lack() == Some(Tier::Needed);
        if is_full && now < self.status_at + capacity.status_spacing() {
            control.status.clear();
        } else if !control.status.is_empty() {
            self.status_at = now;
        }
    }

    /// The datagrams to send now: whatever `source` gives while the link and the `uplink` have room, and then the
    /// `control` messages. Our report carries the grant. No message may be longer than [`MESSAGE_BYTES_MAX`].
    pub fn transmit(
        &mut self,
        now: Duration,
        uplink: Budget,
        grant: Grant,
        control: Control,
        mut source: impl FnMut(Class) -> Option<Bytes>,
    ) -> Vec<Outgoing> {
        let Some(Control { messages: mut control, mut status }) = self.turns.take(now, control) else {
            return Vec::new();
        };
        control.append(&mut status);
        let is_trickling = self.is_trickling(now);
        let is_open = self.is_connected() && (!is_trickling || now >= self.transmitted_at + TRICKLE_SPACING);
        if !(is_open && self.scheduler.admits_control(now)) {
            self.stats.messages_shed += control.drain(..).count() as u64;
        }
        let control_bytes: usize = control.iter().map(Bytes::len).sum();
        self.stats.control_bytes_sent += control_bytes as u64;
        let Some(payload_bytes) = self.payload_bytes else { return Vec::new() };
        let (mut budget, mut resent) =
            (uplink.min(self.pacer.budget(now, LEAD + self.economy.turn)), Vec::new());
        let (loss, leaves_at) = (self.loss_to_repair(now), now + LEAD + self.pacer.busy_for(now));
        let resend_loss = if self.economy.is_saving() {
            0.0
        } else if self.load().idle_bytes_per_s > 0.0 {
            loss.unwrap_or(0.0)
        } else {
            self.gauge.measured_loss().min(LOSS_OF_TWO_COPIES)
        };
        while budget.of(Tier::Needed) > 0
            && now >= self.receiver.spike_until()
            && let Some(copies) = self.sender.poll_resend(now, leaves_at, payload_bytes, resend_loss)
        {
            resent.extend(copies.into_iter().inspect(|datagram| budget.spend(datagram.packet_bytes())));
        }
        let mut messages = self.scheduler.pull(now, budget, |class| {
            let message = (!is_trickling).then(|| source(class))??;
            self.stats.class_bytes_sent[class as usize] += message.len() as u64;
            Some(message)
        });
        let has_pulled = !messages.is_empty();
        messages.append(&mut control);
        messages.retain(|message| message.len() <= MESSAGE_BYTES_MAX);

        // Resends and the lane are certainly needed, so they use the site's budget before repairs do.
        let has_backlog = !resent.is_empty() || self.scheduler.lack() == Some(Tier::Needed);
        let loss = loss.filter(|_| !(self.economy.is_saving() && has_backlog));
        let has_messages = !messages.is_empty();
        let mut payloads = self.sender.send(now, messages, has_pulled, payload_bytes, loss);
        // Sent alone, a small message is charged for its repairs too, each of which may fill a datagram.
        let alone_bytes = payloads.iter().map(Outgoing::packet_bytes).sum();
        let charged_bytes = if has_pulled { control_bytes } else { alone_bytes };
        self.scheduler.handle_control(now, charged_bytes, self.capacity_bytes_per_s());
        let has_room = !is_trickling
            && loss.is_some()
            && !self.economy.is_saving()
            && self.scheduler.lack().is_none()
            && budget.of(Tier::Extra).min(uplink.of(Tier::Spare)) > 0;
        let is_leaving = has_messages || now >= self.transmitted_at + RIDE_WAIT;
        payloads.extend(
            is_leaving.then(|| self.sender.poll_repair(now, loss.unwrap_or(0.0), has_room)).flatten(),
        );
        payloads.extend(self.sender.poll_withdrawn());
        self.transmitted_at = if has_messages { now } else { self.transmitted_at };
        self.unanswered_since = self.unanswered_since.or(has_messages.then_some(now));
        payloads.splice(..0, resent);
        let report_bytes_per_s = REPORT_SHARE * self.capacity_bytes_per_s();
        let report = is_leaving.then(|| self.receiver.poll_report(now, grant, report_bytes_per_s)).flatten();
        let report = report.map(Outgoing::from);
        self.pacer.handle_sent(now, payloads.iter().chain(&report).map(Outgoing::packet_bytes).sum());
        let mut payloads = self.scheduler.pace(now, payloads, self.capacity_bytes_per_s());
        // Last, since only the last packet of a batch that the kernel takes in one call may be short.
        payloads.extend(report);
        if !payloads.is_empty() {
            self.turns.wait_until(now + self.economy.turn);
        }
        self.with_prefixes(now, payloads)
    }

    /// About this much padding, for the peer to time.
    pub fn send_train(&mut self, now: Duration, bytes: usize) -> Vec<Outgoing> {
        let Some(payload_bytes) = self.payload_bytes.filter(|_| self.is_heard(now)) else {
            return Vec::new();
        };
        self.train = Some(stamp(now));
        self.gauge.handle_train(now);
        let (count, length) = (bytes / payload_bytes, payload_bytes - HEADER_BYTES);
        let mut train = vec![Datagram::Padding(length).encode().into(); count / 2];
        train.resize(count, Datagram::RearPadding(length).encode().into());
        self.with_prefixes(now, train)
    }

    fn with_prefixes(&mut self, now: Duration, mut payloads: Vec<Outgoing>) -> Vec<Outgoing> {
        if payloads.is_empty() {
            return Vec::new();
        }
        self.gauge.handle_sent(now, payloads.iter().map(Outgoing::packet_bytes).sum());
        let prefix = prefix_at(self.id, now);
        payloads.iter_mut().for_each(|payload| payload.set_prefix(prefix));
        payloads
    }

    fn is_trickling(&self, now: Duration) -> bool {
        let (end, at) = self.answered;
        self.sender.end() - end > UNANSWERED_SYMBOLS_MAX && now > at + TRICKLE_AFTER
    }

    /// When [`Self::transmit`] may have something, even if nothing is new. That time may have passed.
    pub fn next_transmit(&self, uplink: Option<&Pacer>) -> Option<Duration> {
        let ready_at = |tier| {
            let uplink = uplink.map_or(Duration::ZERO, |uplink| uplink.ready_at(tier));
            self.pacer.ready_at(tier).max(uplink).max(self.scheduler.next_release().unwrap_or_default())
        };
        let or_with_next_message = |due: Duration| due.max(self.transmitted_at + RIDE_WAIT);
        let pull = self.scheduler.lack().map(ready_at);
        let resend = (self.sender.sent.lost_bytes() > 0)
            .then(|| ready_at(Tier::Needed).max(self.receiver.spike_until()));
        let due = [
            pull,
            resend,
            self.scheduler.next_release(),
            self.sender.next_repair().map(or_with_next_message),
            self.receiver.next_report().map(or_with_next_message),
        ];
        self.turns.next(due.into_iter().flatten().min()).filter(|_| self.is_connected())
    }

    /// Error correction follows the measured random loss. A link without such loss gets the fewest repairs, or none if it is
    /// rationed. A link with room to spare repairs what is only late as well, since one such symbol holds up the whole
    /// lane. Repairs add to the load, so they are the fewest while we send more than the peer's downlink has room for,
    /// or add to a long queue on a busy path.
    fn loss_to_repair(&self, now: Duration) -> Option<f64> {
        let loss = if self.is_rationed(now) { self.gauge.measured_loss() } else { self.gauge.loss() };
        if loss < LOSS_NEGLIGIBLE && self.is_rationed(now) {
            None
        } else if self.economy.is_saving() {
            Some(loss.min(LOSS_REPAIRED_WHILE_SAVING))
        } else if self.pacer.is_past_grant(now) || (self.gauge.has_long_queue() && self.load().is_busy) {
            Some(0.0)
        } else if self.gauge.late_share() < LATE_SHARE_MAX && self.has_spare_capacity() {
            Some(loss.max(self.gauge.late_share()))
        } else {
            Some(loss)
        }
    }

    /// How full the fullest of the link, the uplink and the peer's downlink is.
    fn load(&self) -> Load {
        if self.economy.is_saving() || self.economy.is_starved {
            return Load { idle_bytes_per_s: 0.0, is_busy: true };
        }
        self.pacer.estimate.load().and(self.uplink_load)
    }

    fn is_rationed(&self, now: Duration) -> bool {
        self.load().is_busy || self.pacer.is_rationed(now)
    }

    fn has_spare_capacity(&self) -> bool {
        !self.pacer.estimate.is_pressed() && self.scheduler.lack() != Some(Tier::Needed)
    }

    fn capacity_bytes_per_s(&self) -> f64 {
        self.pacer.estimate.capacity_bytes_per_s()
    }

    fn busy_for(&self, now: Duration) -> Duration {
        self.pacer.busy_for(now) + time_for(self.sender.sent.lost_bytes(), self.capacity_bytes_per_s())
    }

    /// How much of what the link carries is left for pulled messages.
    pub fn pulled_share(&self) -> f64 {
        let most = if self.economy.is_saving() { LOSS_REPAIRED_WHILE_SAVING } else { 1.0 };
        PULLED_SHARE / (1.0 + repairs_per_symbol(self.gauge.loss().min(most)))
    }

    /// What it could take now, if it had the uplink to itself.
    pub fn capacity(&self, now: Duration) -> Capacity {
        let (wait, bytes_per_s) = (self.busy_for(now), self.pulled_share() * self.capacity_bytes_per_s());
        let spare_bytes = self.pacer.budget(now, 2 * LEAD).of(Tier::Spare);
        let round_trip = self.round_trips.iter().min().copied();
        Capacity {
            wait,
            own_wait: wait,
            bytes_per_s,
            own_bytes_per_s: bytes_per_s,
            uplink_bytes_per_s: f64::INFINITY,
            spare_bytes,
            prepaid_bytes: 0,
            is_heard: self.is_heard(now),
            late_round_trip: round_trip.filter(|_| self.gauge.late_share() > 0.0).unwrap_or_default(),
            round_trip: self.round_trips.front().copied().filter(|_| self.is_connected()),
            silence: self.unanswered_since.map_or(Duration::ZERO, |since| now.saturating_sub(since)),
            is_rationed: self.is_rationed(now),
            idle_bytes_per_s: self.load().idle_bytes_per_s,
            turn: self.economy.turn,
            in_flight_from: self.sender.sent.oldest_sent_at().unwrap_or(Duration::MAX),
        }
    }

    /// The bytes that are kept for resending, and for messages that still lack a symbol.
    pub fn kept_bytes(&self) -> usize {
        self.sender.sent.kept_bytes() + self.receiver.kept_bytes()
    }

    /// See [`crate::Links::forget_sent`].
    pub fn forget_sent(&mut self) {
        self.sender.forget();
        self.scheduler.forget_held();
    }

    /// Frees some of the kept bytes, in the direction that keeps more. This can lose a message, as packet loss can.
    pub fn forget_oldest(&mut self) {
        if self.sender.sent.kept_bytes() > self.receiver.kept_bytes() {
            self.sender.sent.forget_oldest();
        } else {
            self.receiver.forget_oldest();
        }
    }

    /// See [`Receiver::take_ledger`].
    pub fn take_ledger(&mut self) -> Ledger {
        self.receiver.take_ledger()
    }

    pub fn stats(&self) -> LinkStats {
        LinkStats {
            loss: self.gauge.loss(),
            capacity_bytes_per_s: self.capacity_bytes_per_s(),
            spare_bytes_per_s: self.pacer.estimate.spare_bytes_per_s(),
            ..self.stats
        }
    }
}

/// The link's ID and the stamp, with which a datagram begins.
pub fn prefix(mut datagram: &[u8]) -> Result<(u32, u32), Malformed> {
    let prefix = datagram.try_get_u64().map_err(|_| Malformed("datagram length"))?;
    Ok(((prefix >> 32) as u32, prefix as u32))
}
