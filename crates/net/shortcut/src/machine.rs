//! One end of a shortcut, without I/O.
//!
//! A connection begins as plain TCP, so that load balancers see nothing new. Each end ignores datagrams until one has
//! [proved](crate::crossed) that both have the same stream. Once a datagram has gone there and back, each end names the
//! offset at which its TCP stream is to switch to frames, which let TCP skip what UDP has delivered. When the peer has
//! confirmed that offset, a marker and the frames follow it. If UDP fails first, plain bytes do, and the end may name
//! another offset later. So TCP never waits for UDP for longer than the circuit breaker does.
//!
//! After any call that changes it, drain [`Shortcut::poll_datagram`], write [`Shortcut::tcp_output`], and do both again
//! at [`Shortcut::next_tick`].

use std::io;
use std::time::Duration;

use crate::crossed::{Crossed, Proof};
use crate::limits::*;
use crate::packet::{self, Header, flag};
use crate::path::Path;
use crate::receiver::Receiver;
use crate::sender::Sender;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Side {
    Client,
    Server,
}

pub struct Shortcut {
    side: Side,
    token: u64,
    sender: Sender,
    receiver: Receiver,
    path: Path,
    /// What the peer's proof must be of. `None` once it has been.
    unproven: Option<Crossed>,
    proof: Proof,
    switch: Switch,
    /// What TCP has yet to take.
    tcp_output: Vec<u8>,
    hurried_until: Duration,
    is_closing: bool,
    /// The peer's newest stamp, and when it came.
    newest_stamp: Option<(u32, Duration)>,
    ack_due: Option<Duration>,
    unacknowledged_packets: u32,
    /// When we last sent a packet that calls for an acknowledgement, and the newest that has had one.
    asked_at: Option<Duration>,
    answered_up_to: Option<Duration>,
    /// Since when we have waited for an acknowledgement, and had none.
    silent_since: Option<Duration>,
    unanswered_pings: u32,
    /// No echo of a datagram that we have sent seems as late as this.
    sent_before: Duration,
}

/// How far our TCP stream has come in its switch to frames.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Switch {
    Plain,
    /// It waits at the sender's start, which every datagram has named since this time.
    Proposed(Duration),
    Confirmed,
    /// TCP has been given the marker.
    Marked,
}

fn stamp_of(time: Duration) -> u32 {
    time.as_micros() as u32
}

impl Shortcut {
    pub fn new(side: Side, token: u64, written: Crossed, read: Crossed) -> Self {
        Self {
            side,
            token,
            sender: Sender::new(written.count),
            receiver: Receiver::new(token, read.count),
            path: Path::new(),
            unproven: Some(written),
            proof: read.proof(),
            switch: Switch::Plain,
            tcp_output: Vec::new(),
            hurried_until: Duration::ZERO,
            is_closing: false,
            newest_stamp: None,
            ack_due: None,
            unacknowledged_packets: 0,
            asked_at: None,
            answered_up_to: None,
            silent_since: None,
            unanswered_pings: 0,
            sent_before: Duration::ZERO,
        }
    }

    pub fn memory_bytes(&self) -> usize {
        self.sender.memory_bytes() + self.receiver.memory_bytes() + self.tcp_output.capacity()
    }

    /// The client is about to write a call. Without calls a connection stays on TCP, which needs fewer packets.
    pub fn hurry(&mut self, now: Duration) {
        self.hurried_until = now + HURRY_TIME;
    }

    /// Moves everything to TCP, which the kernel delivers after we have gone.
    pub fn close(&mut self) {
        self.is_closing = true;
        self.give_up_switching();
    }

    /// Whether all that was written has been acknowledged, or taken by TCP.
    pub fn is_flushed(&self) -> bool {
        self.sender.is_empty() && self.tcp_output.is_empty()
    }

    /// How many bytes [`Self::write`] should be given at most.
    pub fn room(&self) -> usize {
        self.sender.room()
    }

    pub fn write(&mut self, bytes: &[u8]) {
        // The peer opens its end at the first datagram that arrives, and may have read these bytes by then.
        self.unproven.iter_mut().for_each(|written| written.extend(bytes));
        self.sender.write(bytes);
    }

    pub fn readable(&self) -> &[u8] {
        self.receiver.readable()
    }

    pub fn consume(&mut self, now: Duration, bytes: usize) {
        if self.receiver.consume(bytes) {
            self.acknowledge_by(now + PARITY_DELAY);
        }
    }

    /// Takes bytes from the TCP socket. Read that only while nothing is [readable](Self::readable).
    pub fn handle_tcp(&mut self, now: Duration, bytes: &[u8]) -> io::Result<()> {
        if self.receiver.has_gap() {
            self.acknowledge_by(now + PARITY_DELAY);
        }
        self.receiver.handle_tcp(bytes)
    }

    /// Returns whether it was a packet of this connection.
    pub fn handle_datagram(&mut self, now: Duration, datagram: &[u8]) -> bool {
        let Some((header, payload)) = packet::decode(datagram) else { return false };
        let has = |flag| header.flags & flag != 0;
        if header.token != self.token || has(flag::FROM_CLIENT) == (self.side == Side::Client) {
            return false;
        }
        self.unproven.take_if(|written| header.proof.is_some_and(|proof| written.bears_out(proof)));
        if self.unproven.is_some() {
            return false;
        }
        let is_newer = |(stamp, at): (u32, Duration)| {
            header.stamp.wrapping_sub(stamp) as i32 >= 0 || now > at + ROUND_TRIP_MAX
        };
        if self.newest_stamp.is_none_or(is_newer) {
            self.newest_stamp = Some((header.stamp, now));
        }
        if has(flag::HURRIED) && self.side == Side::Server {
            self.hurry(now);
        }
        header.switch.inspect(|offset| self.receiver.handle_switch(*offset));
        let seen_up_to = header.echo.and_then(|echo| self.handle_echo(now, echo));
        match self.switch {
            Switch::Plain if self.path.is_open() && !self.is_closing => {
                self.switch = Switch::Proposed(now.max(self.sent_before));
                (self.asked_at, self.silent_since) = (None, None);
            }
            // The answer to an earlier packet may speak of an offset that we have given up.
            Switch::Proposed(at) if has(flag::KNOWS_SWITCH) && seen_up_to >= Some(at) => {
                self.switch = Switch::Confirmed;
            }
            _ => {}
        }
        if self.has_switched() {
            self.sender.handle_ack(now, &header.ack, seen_up_to, &mut self.path);
        }
        if let Some(payload) = payload {
            self.receiver.handle_payload(payload);
            self.unacknowledged_packets += 1;
            self.acknowledge_by(now + if self.receiver.has_gap() { LOSS_DELAY } else { ACK_DELAY });
        }
        if has(flag::PING) || self.unacknowledged_packets >= ACK_PACKETS {
            self.acknowledge_by(now);
        }
        true
    }

    /// Returns when we sent the packet that it names.
    fn handle_echo(&mut self, now: Duration, (stamp, delay): (u32, u32)) -> Option<Duration> {
        let age = Duration::from_micros(stamp_of(now).wrapping_sub(stamp).into());
        // Stamps are rounded down.
        let sent_at = now.checked_sub(age)? + Duration::from_micros(1);
        if self.answered_up_to.is_none_or(|newest| sent_at > newest + Duration::from_micros(1)) {
            self.path.handle_round_trip(
                now,
                sent_at,
                age.saturating_sub(Duration::from_micros(delay.into())),
            );
            (self.answered_up_to, self.unanswered_pings) = (Some(sent_at), 0);
            self.silent_since = self.asked_at.filter(|asked_at| *asked_at > sent_at).map(|_| now);
        }
        Some(sent_at)
    }

    fn acknowledge_by(&mut self, due: Duration) {
        self.ack_due = Some(self.ack_due.map_or(due, |earlier| earlier.min(due)));
    }

    fn is_switching(&self) -> bool {
        matches!(self.switch, Switch::Proposed(_))
    }

    fn has_switched(&self) -> bool {
        matches!(self.switch, Switch::Confirmed | Switch::Marked)
    }

    fn give_up_switching(&mut self) {
        if self.is_switching() {
            self.switch = Switch::Plain;
        }
    }

    /// Whether the next bytes go over UDP.
    pub fn is_on_udp(&self, now: Duration) -> bool {
        let is_wanted = self.has_switched() && now < self.hurried_until && !self.is_closing;
        self.path.is_open() && (is_wanted || self.is_switching())
    }

    fn trip_due(&self) -> Option<Duration> {
        if let Switch::Proposed(at) = self.switch {
            return Some(at + self.path.silence_max());
        }
        let is_waiting = self.path.is_open() && self.sender.unacknowledged_bytes() > 0;
        self.silent_since.filter(|_| is_waiting).map(|since| since + self.path.silence_max())
    }

    fn ping_due(&self, now: Duration) -> Option<Duration> {
        let after = |delay| self.asked_at.map_or(now, |asked_at| asked_at + delay);
        let backoff = |first: Duration| PAUSE_MAX.min(first * (1 << self.unanswered_pings.min(10)));
        if self.is_switching() {
            // TCP waits meanwhile, so the first few pings follow each other quickly.
            return Some(after(backoff(self.path.ping_delay() / 16).max(ACK_DELAY)));
        }
        if self.path.is_open() {
            let is_waiting = self.is_on_udp(now) && self.sender.unacknowledged_bytes() > 0;
            return is_waiting.then(|| after(self.path.ping_delay()));
        }
        let due = after(backoff(PAUSE_MIN)).max(self.path.paused_until());
        let is_new =
            self.side == Side::Client && self.answered_up_to.is_none() && self.unanswered_pings < FIRST_PINGS;
        (is_new || due.max(now) < self.hurried_until).then_some(due)
    }

    /// Puts the next datagram in `out`, and says whether there was one.
    pub fn poll_datagram(&mut self, now: Duration, out: &mut Vec<u8>) -> bool {
        if self.trip_due().is_some_and(|due| due <= now) {
            self.path.trip(now);
            self.give_up_switching();
        }
        let is_waiting = self.sender.unacknowledged_bytes() > 0;
        let span = if self.is_on_udp(now) { self.sender.poll_span(now, &mut self.path) } else { None };
        let is_ping = span.is_none() && self.ping_due(now).is_some_and(|due| due <= now);
        if span.is_some() || is_ping {
            self.asked_at = Some(now);
            self.silent_since = self.silent_since.filter(|_| is_waiting).or(Some(now));
            self.unanswered_pings = self.unanswered_pings.saturating_add(is_ping.into());
        } else if self.ack_due.is_none_or(|due| due > now) {
            return false;
        }
        (self.ack_due, self.unacknowledged_packets) = (None, 0);
        self.sent_before = now + Duration::from_micros(3);
        let is_client = self.side == Side::Client;
        let flags = [
            (flag::FROM_CLIENT, is_client),
            (flag::HURRIED, is_client && now < self.hurried_until),
            (flag::PING, is_ping),
            (flag::KNOWS_SWITCH, self.receiver.switch.is_some()),
        ];
        let fresh_stamp = self.newest_stamp.filter(|(_, at)| now < *at + ROUND_TRIP_MAX);
        let header = Header {
            token: self.token,
            flags: flags.into_iter().filter(|(_, is_set)| *is_set).map(|(flag, _)| flag).sum(),
            stamp: stamp_of(now),
            echo: fresh_stamp.map(|(stamp, at)| (stamp, stamp_of(now.saturating_sub(at)))),
            proof: self.answered_up_to.is_none().then_some(self.proof),
            switch: self.is_switching().then(|| self.sender.start()),
            ack: self.receiver.ack(),
        };
        out.clear();
        header.encode(out);
        span.into_iter().for_each(|span| self.sender.encode(span, out));
        true
    }

    /// What to write to the TCP socket.
    pub fn tcp_output(&mut self, now: Duration) -> &[u8] {
        if self.tcp_output.is_empty() && !self.sender.is_empty() && !self.is_on_udp(now) {
            if self.switch == Switch::Confirmed {
                self.switch = Switch::Marked;
                self.tcp_output.extend(packet::marker(self.token));
            }
            self.sender.take_for_tcp(self.has_switched(), &mut self.tcp_output);
        }
        &self.tcp_output
    }

    pub fn handle_tcp_written(&mut self, bytes: usize) {
        self.tcp_output = self.tcp_output.split_off(bytes);
    }

    pub fn next_tick(&self, now: Duration) -> Option<Duration> {
        let is_sending = self.is_on_udp(now) && !self.sender.is_empty();
        let send_due = self.sender.next_send(&self.path).filter(|_| is_sending);
        let return_due = Some(self.hurried_until).filter(|_| is_sending && !self.is_switching());
        [self.ack_due, self.trip_due(), self.ping_due(now), send_due, return_due].into_iter().flatten().min()
    }
}
