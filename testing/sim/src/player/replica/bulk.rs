//! One direction of a bulk QUIC connection, packet by packet, under the shipped congestion window.
//!
//! Messages are streams, and the oldest is served first. Packets are paced over the round trip, and each is
//! acknowledged. One that an acknowledgement has passed over is sent again, and a silent path is probed.

use std::collections::VecDeque;
use std::time::Duration;

use quorumline_flow::DelayWindow;
use quorumline_lab::scenario::Site;
use quorumline_network::{Carrier, Inbound, PACKET_BYTES_MAX, Time};

use crate::player::env::{Env, traffic};

/// The headers of IP, UDP and QUIC, with a stream frame's.
const HEADER_BYTES: usize = 66;
const ACK_BYTES: usize = 64;
/// QUIC's pacer sends a window in four fifths of a round trip, and lets this much time's worth go together.
const PACING_GAIN: f64 = 1.25;
const BURST: Duration = Duration::from_millis(2);

struct Outgoing<M> {
    number: u64,
    message: M,
    unsent_bytes: usize,
    undelivered_bytes: usize,
}

struct Packet {
    sent_at: Time,
    /// The number of the message that it carries a part of.
    message: u64,
    bytes: usize,
    has_arrived: bool,
}

pub struct Flow<M> {
    from: Site,
    to: Site,
    window: DelayWindow,
    messages: VecDeque<Outgoing<M>>,
    next_message: u64,
    /// The packets that are neither acknowledged nor known to be lost. The first has the number `first_packet`.
    packets: VecDeque<Packet>,
    first_packet: u64,
    in_flight_bytes: usize,
    /// Packet numbers, on their way there and back.
    arrivals: Inbound<u64>,
    acknowledgements: Inbound<u64>,
    round_trip: Duration,
    next_send: Time,
    /// When the last packet was sent, and how many probes have gone unanswered.
    last_sent: (Time, u32),
}

impl<M> Flow<M> {
    /// Nothing is sent until a handshake has had its round trip.
    pub fn new(env: &Env, from: Site, to: Site) -> Flow<M> {
        let round_trip = env.round_trip(from, to).max(Duration::from_millis(1));
        Flow {
            from,
            to,
            window: DelayWindow::default(),
            messages: VecDeque::new(),
            next_message: 0,
            packets: VecDeque::new(),
            first_packet: 0,
            in_flight_bytes: 0,
            arrivals: Inbound::default(),
            acknowledgements: Inbound::default(),
            round_trip,
            next_send: env.now + round_trip,
            last_sent: (env.now, 0),
        }
    }

    pub fn set_batches_waiting(&mut self, do_batches_wait: bool) {
        self.window.set_batches_waiting(do_batches_wait);
    }

    pub fn push(&mut self, message: M, bytes: usize) {
        let (number, bytes) = (self.next_message, bytes.max(1));
        self.messages.push_back(Outgoing { number, message, unsent_bytes: bytes, undelivered_bytes: bytes });
        self.next_message += 1;
    }

    pub fn cancel(&mut self, is_cancelled: impl Fn(&M) -> bool) {
        self.messages.retain(|outgoing| !is_cancelled(&outgoing.message));
    }

    /// Plays the packets that have reached the receiver, and returns the messages that they complete.
    pub fn receive(&mut self, env: &mut Env, is_listening: bool) -> Vec<M> {
        let mut complete = Vec::new();
        while let Some((_, number)) = self.arrivals.pop_due(env.now, land(env, self.from, self.to)) {
            let packet =
                number.checked_sub(self.first_packet).and_then(|index| self.packets.get_mut(index as usize));
            let Some(packet) = packet.filter(|_| is_listening) else {
                continue;
            };
            packet.has_arrived = true;
            if let Some(index) = self.messages.iter().position(|outgoing| outgoing.number == packet.message) {
                self.messages[index].undelivered_bytes -= packet.bytes;
                if self.messages[index].undelivered_bytes == 0 {
                    complete.extend(self.messages.remove(index).map(|outgoing| outgoing.message));
                }
            }
            if (number % 2 == 0 || self.arrivals.is_empty())
                && let Ok(arrival) = env.links.send(env.now, self.to, self.from, traffic::CATCH_UP, ACK_BYTES)
            {
                self.acknowledgements.push(arrival, ACK_BYTES, number);
            }
        }
        complete
    }

    /// Plays the acknowledgements that have reached the sender, and sends what the window allows.
    pub fn send(&mut self, env: &mut Env, is_running: bool) {
        while let Some((_, number)) = self.acknowledgements.pop_due(env.now, land(env, self.to, self.from)) {
            if is_running {
                self.handle_acknowledgement(env.now, number);
            }
        }
        if !is_running {
            return;
        }
        if self.probe_due().is_some_and(|due| due <= env.now) {
            self.last_sent.1 += 1;
            self.send_packet(env, u64::MAX, 0);
        }
        while self.next_send <= env.now
            && let Some(index) = self.next_to_send()
        {
            let outgoing = &mut self.messages[index];
            let (number, bytes) =
                (outgoing.number, outgoing.unsent_bytes.min(PACKET_BYTES_MAX - HEADER_BYTES));
            outgoing.unsent_bytes -= bytes;
            let share = (bytes + HEADER_BYTES) as f64 / self.window.bytes() as f64 / PACING_GAIN;
            self.next_send =
                self.next_send.max(env.now.saturating_sub(BURST)) + self.round_trip.mul_f64(share);
            self.send_packet(env, number, bytes);
        }
    }

    pub fn next_wake(&self) -> Time {
        let sending = self.next_to_send().map(|_| self.next_send);
        let times = [self.arrivals.next_wake(), self.acknowledgements.next_wake(), self.probe_due(), sending];
        times.into_iter().flatten().min().unwrap_or(Time::MAX)
    }

    fn next_to_send(&self) -> Option<usize> {
        let has_room = (self.in_flight_bytes + PACKET_BYTES_MAX) as u64 <= self.window.bytes();
        self.messages.iter().position(|outgoing| outgoing.unsent_bytes > 0).filter(|_| has_room)
    }

    fn probe_due(&self) -> Option<Time> {
        let (sent_at, probes) = self.last_sent;
        let timeout = self.round_trip * 3 / 2 + Duration::from_millis(25);
        (!self.packets.is_empty()).then(|| sent_at + timeout * (1 << probes.min(10)))
    }

    fn send_packet(&mut self, env: &mut Env, message: u64, bytes: usize) {
        let number = self.first_packet + self.packets.len() as u64;
        self.packets.push_back(Packet { sent_at: env.now, message, bytes, has_arrived: false });
        self.in_flight_bytes += bytes + HEADER_BYTES;
        self.last_sent.0 = env.now;
        if let Ok(arrival) =
            env.links.send(env.now, self.from, self.to, traffic::CATCH_UP, bytes + HEADER_BYTES)
        {
            self.arrivals.push(arrival, bytes + HEADER_BYTES, number);
        }
    }

    fn handle_acknowledgement(&mut self, now: Time, highest: u64) {
        self.last_sent.1 = 0;
        while self.first_packet <= highest
            && let Some(packet) = self.packets.pop_front()
        {
            let bytes = packet.bytes + HEADER_BYTES;
            (self.first_packet, self.in_flight_bytes) = (self.first_packet + 1, self.in_flight_bytes - bytes);
            if packet.has_arrived {
                self.round_trip = (self.round_trip * 7 + (now - packet.sent_at)) / 8;
                self.window.handle_ack(packet.sent_at, bytes as u64);
            } else {
                self.window.handle_loss(bytes as u64);
                let outgoing = self.messages.iter_mut().find(|outgoing| outgoing.number == packet.message);
                outgoing.into_iter().for_each(|outgoing| outgoing.unsent_bytes += packet.bytes);
            }
        }
        self.window.handle_end_of_acks(now, self.in_flight_bytes as u64);
    }
}

fn land(env: &mut Env, from: Site, to: Site) -> impl FnMut(Time, usize) -> Option<Time> {
    move |at, bytes| env.links.land(at, from, to, traffic::CATCH_UP, bytes)
}
