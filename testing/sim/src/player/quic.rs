//! One direction of a subscriber's connection over QUIC, packet by packet, under the shipped congestion window.
//!
//! It is one ordered stream, so a lost packet holds up all that follows. Packets are paced over the round trip. One that
//! an acknowledgement has passed over is sent again after 1.25 round trips, and a silent path is probed.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::Duration;

use quorumline_feed::DelayWindow;
use quorumline_lab::scenario::Site;
use quorumline_network::{Carrier, Inbound, Kind, Links, PACKET_BYTES_MAX, Time};

/// The headers of IP, UDP and QUIC, with a stream frame's.
const HEADER_BYTES: usize = 66;
const ACK_BYTES: usize = 64;
const ACK_DELAY: Duration = Duration::from_millis(1);
/// QUIC's pacer sends a window in four fifths of a round trip, and lets this much time's worth go together.
const PACING_GAIN: f64 = 1.25;
const BURST: Duration = Duration::from_millis(2);
/// The send buffer, in windows.
const BUFFERED_WINDOWS: u64 = 4;
/// Proving the address, QUIC's handshake, and the port's TLS inside it.
const HANDSHAKE_ROUND_TRIPS: u32 = 3;

struct Packet {
    sent_at: Time,
    offsets: Range<u64>,
    has_arrived: bool,
}

pub struct Stream<M> {
    from: Site,
    to: Site,
    kind: Kind,
    window: DelayWindow,
    /// Each with the offset of its end.
    messages: VecDeque<(u64, M)>,
    written: u64,
    sent: u64,
    /// What was lost, and when the sender takes it for lost.
    lost: VecDeque<(Time, Range<u64>)>,
    /// All before this offset has arrived, and so have the ranges beyond it.
    received: u64,
    received_beyond: BTreeMap<u64, u64>,
    /// The packets that are neither acknowledged nor passed over. The first has the number `first_packet`.
    packets: VecDeque<Packet>,
    first_packet: u64,
    in_flight_bytes: u64,
    /// Packet numbers, on their way there and back.
    arrivals: Inbound<u64>,
    acks: Inbound<u64>,
    /// When the receiver next acknowledges, and which packet.
    ack_due: Option<(Time, u64)>,
    round_trip: Duration,
    next_send: Time,
    /// When the last packet was sent, and how many probes have gone unanswered.
    last_sent: (Time, u32),
}

impl<M> Stream<M> {
    /// The handshake is not played: it takes its round trips, and gives the window its first delays. Those are
    /// without jitter, as the luckiest of an idle connection's keep-alives would be.
    pub fn new(now: Time, from: Site, to: Site, kind: Kind, round_trip: Duration) -> Stream<M> {
        let mut window = DelayWindow::over_quic();
        for sent_at in (0..HANDSHAKE_ROUND_TRIPS).map(|turn| now + turn * round_trip) {
            window.handle_ack(sent_at, PACKET_BYTES_MAX as u64);
            window.handle_end_of_acks(sent_at + round_trip, 0);
        }
        Stream {
            from,
            to,
            kind,
            window,
            messages: VecDeque::new(),
            written: 0,
            sent: 0,
            lost: VecDeque::new(),
            received: 0,
            received_beyond: BTreeMap::new(),
            packets: VecDeque::new(),
            first_packet: 0,
            in_flight_bytes: 0,
            arrivals: Inbound::default(),
            acks: Inbound::default(),
            ack_due: None,
            round_trip,
            next_send: now + HANDSHAKE_ROUND_TRIPS * round_trip,
            last_sent: (now, 0),
        }
    }

    pub fn write(&mut self, message: M, bytes: usize) {
        self.written += bytes as u64;
        self.messages.push_back((self.written, message));
    }

    pub fn read(&mut self) -> Option<M> {
        self.messages.pop_front_if(|(end, _)| *end <= self.received).map(|(_, message)| message)
    }

    /// Whether the send buffer takes more.
    pub fn has_room(&self) -> bool {
        self.written - self.sent + self.sent.saturating_sub(self.received).max(self.in_flight_bytes)
            < BUFFERED_WINDOWS * self.window.bytes()
    }

    /// Plays the packets and timers that are due.
    pub fn advance(&mut self, now: Time, links: &mut Links) {
        let (from, to, kind) = (self.from, self.to, self.kind);
        while let Some((_, number)) =
            self.arrivals.pop_due(now, |at, bytes| links.land(at, from, to, kind, bytes))
        {
            self.handle_arrival(now, number);
        }
        if let Some((_, number)) = self.ack_due.take_if(|(at, _)| *at <= now)
            && let Ok(arrival) = links.send_udp(now, to, from, kind, ACK_BYTES)
        {
            self.acks.push(arrival, ACK_BYTES, number);
        }
        while let Some((_, number)) =
            self.acks.pop_due(now, |at, bytes| links.land(at, to, from, kind, bytes))
        {
            self.handle_ack(now, number);
        }
        if self.probe_due().is_some_and(|due| due <= now) {
            self.last_sent.1 += 1;
            self.send_packet(now, 0..0, links);
        }
        while self.send_due().is_some_and(|due| due <= now) {
            let offsets = self.next_offsets(now, links.link(from, to).conditions().udp_bytes_max());
            let share = bytes_of(&offsets) as f64 / self.window.bytes() as f64 / PACING_GAIN;
            self.next_send = self.next_send.max(now.saturating_sub(BURST)) + self.round_trip.mul_f64(share);
            self.send_packet(now, offsets, links);
        }
    }

    pub fn next_wake(&self) -> Option<Time> {
        let ack_due = self.ack_due.map(|(at, _)| at);
        let times =
            [self.arrivals.next_wake(), self.acks.next_wake(), ack_due, self.probe_due(), self.send_due()];
        times.into_iter().flatten().min()
    }

    /// What the next packet carries. The path's MTU is known at once, without probes.
    fn next_offsets(&mut self, now: Time, mtu_bytes: usize) -> Range<u64> {
        let room = (mtu_bytes - HEADER_BYTES) as u64;
        let Some((at, lost)) = self.lost.pop_front_if(|(at, _)| *at <= now) else {
            let end = self.written.min(self.sent + room);
            return std::mem::replace(&mut self.sent, end)..end;
        };
        let end = lost.end.min(lost.start + room);
        if end < lost.end {
            self.lost.push_front((at, end..lost.end));
        }
        lost.start..end
    }

    fn send_due(&self) -> Option<Time> {
        let has_room = self.in_flight_bytes + PACKET_BYTES_MAX as u64 <= self.window.bytes();
        let ready_at = if self.sent < self.written { Time::ZERO } else { self.lost.front()?.0 };
        has_room.then(|| ready_at.max(self.next_send))
    }

    fn probe_due(&self) -> Option<Time> {
        let (sent_at, probes) = self.last_sent;
        let timeout = self.round_trip * 3 / 2 + Duration::from_millis(25);
        (!self.packets.is_empty()).then(|| sent_at + timeout * (1 << probes.min(10)))
    }

    fn send_packet(&mut self, now: Time, offsets: Range<u64>, links: &mut Links) {
        let (number, bytes) = (self.first_packet + self.packets.len() as u64, bytes_of(&offsets));
        self.packets.push_back(Packet { sent_at: now, offsets, has_arrived: false });
        (self.in_flight_bytes, self.last_sent.0) = (self.in_flight_bytes + bytes, now);
        if let Ok(arrival) = links.send_udp(now, self.from, self.to, self.kind, bytes as usize) {
            self.arrivals.push(arrival, bytes as usize, number);
        }
    }

    fn handle_arrival(&mut self, now: Time, number: u64) {
        let index = number.checked_sub(self.first_packet);
        let Some(packet) = index.and_then(|index| self.packets.get_mut(index as usize)) else { return };
        packet.has_arrived = true;
        if !packet.offsets.is_empty() {
            self.received_beyond.insert(packet.offsets.start, packet.offsets.end);
        }
        while let Some(end) = self.received_beyond.remove(&self.received) {
            self.received = end;
        }
        let (at, highest) = self.ack_due.unwrap_or((now + ACK_DELAY, number));
        self.ack_due = Some((at, highest.max(number)));
    }

    fn handle_ack(&mut self, now: Time, highest: u64) {
        self.last_sent.1 = 0;
        let mut newest = None;
        while self.first_packet <= highest
            && let Some(Packet { sent_at, offsets, has_arrived }) = self.packets.pop_front()
        {
            let bytes = bytes_of(&offsets);
            (self.first_packet, self.in_flight_bytes) = (self.first_packet + 1, self.in_flight_bytes - bytes);
            if has_arrived {
                newest = Some(sent_at);
                self.window.handle_ack(sent_at, bytes);
            } else if !offsets.is_empty() {
                self.window.handle_loss(bytes);
                self.lost.push_back((sent_at + self.round_trip * 5 / 4, offsets));
            }
        }
        if let Some(sent_at) = newest {
            self.round_trip = (self.round_trip * 7 + (now - sent_at)) / 8;
        }
        self.window.handle_end_of_acks(now, self.in_flight_bytes);
    }
}

fn bytes_of(offsets: &Range<u64>) -> u64 {
    offsets.end - offsets.start + HEADER_BYTES as u64
}
