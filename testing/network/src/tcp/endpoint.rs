//! One end of a connection: the handshake, resets, and the packets that its two halves exchange with the peer.

use super::receiver::{Acknowledgement, Receiver};
use super::rtt::TIMEOUT_INITIAL;
use super::sender::{Expiry, Sender};
use super::{HEADER_BYTES, Status, Transmission, earlier};
use crate::Time;

/// `net.ipv4.tcp_syn_retries`: a client gives up after 127 s.
const SYN_RETRIES_MAX: u32 = 6;

#[derive(Clone, Copy, Debug)]
pub enum Packet {
    Syn { sent_at: Time },
    SynAck { syn_sent_at: Time, acknowledgement: Acknowledgement },
    Data(Transmission, Acknowledgement),
    Ack(Acknowledgement),
    WindowProbe,
    Reset,
}

impl Packet {
    pub fn bytes(&self) -> usize {
        match self {
            Packet::Data(transmission, _) => HEADER_BYTES + transmission.bytes,
            _ => HEADER_BYTES,
        }
    }
}

#[derive(Clone, Copy, Debug)]
enum State {
    Listening,
    SynSent {
        attempts: u32,
        retry_at: Time,
    },
    /// The server sends no data before it has heard from the client again.
    SynReceived {
        answered_at: Time,
    },
    Established,
    Ended(Status),
}

#[derive(Debug)]
pub struct Endpoint {
    state: State,
    is_powered: bool,
    /// A SYN, its answer, a probe or a reset that is about to leave.
    control: Option<Packet>,
    pub sender: Sender,
    pub receiver: Receiver,
}

impl Endpoint {
    pub fn server() -> Endpoint {
        let (sender, receiver) = Default::default();
        Endpoint { state: State::Listening, is_powered: true, control: None, sender, receiver }
    }

    pub fn client(now: Time) -> Endpoint {
        Endpoint { state: State::SynSent { attempts: 0, retry_at: now }, ..Endpoint::server() }
    }

    pub fn status(&self) -> Status {
        match self.state {
            State::Listening | State::SynSent { .. } => Status::Connecting,
            State::SynReceived { .. } | State::Established => Status::Open,
            State::Ended(status) => status,
        }
    }

    pub fn abort(&mut self) {
        if self.status() == Status::Open {
            self.control = Some(Packet::Reset);
        }
        self.end(Status::Aborted);
    }

    pub fn set_power(&mut self, on: bool) {
        self.is_powered = on;
        if !on && !matches!(self.state, State::Listening) {
            self.end(Status::Aborted);
        }
    }

    fn end(&mut self, status: Status) {
        if !self.status().has_ended() {
            self.state = State::Ended(status);
        }
    }

    /// Takes in a packet. `peer` is the receiver whose acknowledgement it carries.
    pub fn receive(&mut self, now: Time, packet: Packet, peer: &mut Receiver) {
        match (self.state, packet) {
            _ if !self.is_powered => {}
            (_, Packet::Reset) => self.end(Status::Reset),
            (State::Ended(_), _) => self.control = Some(Packet::Reset),
            (State::Listening | State::SynReceived { .. }, Packet::Syn { sent_at }) => {
                let acknowledgement = self.receiver.acknowledge();
                self.control = Some(Packet::SynAck { syn_sent_at: sent_at, acknowledgement });
                self.state = State::SynReceived { answered_at: now };
            }
            (State::SynSent { .. }, Packet::SynAck { syn_sent_at, acknowledgement }) => {
                self.state = State::Established;
                self.sender.start(now, now - syn_sent_at);
                self.sender.acknowledge(now, std::iter::empty(), acknowledgement.window_end);
                self.receiver.acknowledge_now(now);
            }
            (_, Packet::Syn { .. } | Packet::SynAck { .. } | Packet::WindowProbe) => {
                self.receiver.acknowledge_now(now);
            }
            (state, Packet::Data(_, acknowledgement) | Packet::Ack(acknowledgement)) => {
                if let State::SynReceived { answered_at } = state {
                    self.state = State::Established;
                    self.sender.start(now, now - answered_at);
                }
                self.sender.acknowledge(now, peer.report(&acknowledgement), acknowledgement.window_end);
                if let Packet::Data(transmission, _) = packet {
                    self.receiver.receive(now, transmission);
                }
            }
        }
    }

    /// Whether an acknowledgement that reports no gap could make this end, or its writer, do anything.
    pub fn waits_for_acknowledgements(&self) -> bool {
        !matches!(self.state, State::Established) || self.sender.waits_for_acknowledgements()
    }

    pub fn next_timer(&self) -> Option<Time> {
        match self.state {
            State::SynSent { retry_at, .. } => Some(retry_at),
            State::Established => earlier(self.sender.next_timer(), self.receiver.acknowledge_at()),
            State::Listening | State::SynReceived { .. } | State::Ended(_) => None,
        }
    }

    /// The next packet to leave at `now`. Call it until it returns `None`, which also serves the timers.
    pub fn transmit(&mut self, now: Time) -> Option<Packet> {
        match self.state {
            _ if self.control.is_some() => self.control.take(),
            State::SynSent { attempts, retry_at } if retry_at <= now => {
                if attempts > SYN_RETRIES_MAX {
                    self.end(Status::TimedOut);
                    return None;
                }
                let retry_at = now + TIMEOUT_INITIAL * (1 << attempts);
                self.state = State::SynSent { attempts: attempts + 1, retry_at };
                Some(Packet::Syn { sent_at: now })
            }
            State::Established => self.transmit_established(now),
            _ => None,
        }
    }

    fn transmit_established(&mut self, now: Time) -> Option<Packet> {
        while self.sender.next_timer().is_some_and(|at| at <= now) {
            match self.sender.expire(now) {
                Expiry::Nothing => {}
                Expiry::Send(probe) => return Some(Packet::Data(probe, self.receiver.acknowledge())),
                Expiry::ProbeWindow => return Some(Packet::WindowProbe),
                Expiry::GiveUp => {
                    self.end(Status::TimedOut);
                    return None;
                }
            }
        }
        if let Some(transmission) = self.sender.transmit(now) {
            return Some(Packet::Data(transmission, self.receiver.acknowledge()));
        }
        let is_due = self.receiver.acknowledge_at().is_some_and(|at| at <= now);
        is_due.then(|| Packet::Ack(self.receiver.acknowledge()))
    }
}
