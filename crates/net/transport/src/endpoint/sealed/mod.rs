//! Sends most of a member's datagrams beside QUIC, in packets that are only numbered and encrypted.
//!
//! QUIC records each packet, acknowledges it and times it, which costs several times as much as the encryption, and the links do
//! all that themselves. So QUIC gets only *samples*: enough datagrams to prove that the peer hears us, to follow it to a new
//! address, and to find that the path has begun to drop large packets. It also gets whatever cannot be sealed just now.
//! See `journal/sealed-packets.md`.

pub mod packet;
#[cfg(test)]
mod tests;

use std::net::SocketAddr;
use std::time::{Duration, Instant};

use bytes::Bytes;
use quinn_proto::{Connection as Machine, Side, Transmit};
use quorumline_flow::Outgoing;

pub use self::packet::Name;
use self::packet::{Opener, Sealer, Secret};
use super::late::protocol_of;
use super::socket::Socket;

/// A connection may seal if its ALPN name is of this kind.
pub const PROTOCOL: &str = "sealed";
const EXPORTER_LABEL: &[u8] = b"EXPORTER-quorumline sealed packets";

/// QUIC gets a sample this often, and one with a large datagram more often. It takes the loss of four of those for a smaller MTU.
const SAMPLE_SPACING: Duration = Duration::from_millis(250);
const LARGE_SAMPLE_SPACING: Duration = Duration::from_millis(10);
/// A longer datagram needs a larger packet than every path must carry.
const LARGE_DATAGRAM_BYTES: usize = 1174;

/// Packets, and their bytes without the headers of UDP and IP.
#[derive(Clone, Copy, Default)]
pub struct Traffic {
    pub packets: u64,
    pub bytes: u64,
}

impl Traffic {
    fn add(&mut self, packets: usize, bytes: usize) {
        (self.packets, self.bytes) = (self.packets + packets as u64, self.bytes + bytes as u64);
    }
}

pub struct Sealed {
    sealer: Sealer,
    opener: Opener,
    /// The address that the handshake has proved. Only QUIC sends to any other, since it limits what an unproven one gets.
    address: SocketAddr,
    /// The peer has finished its handshake, and so has the keys.
    pub is_peer_ready: bool,
    samples: Samples,
    pub sent: Traffic,
    pub received: Traffic,
}

impl Sealed {
    /// For a connection whose handshake has just finished, if both ends can seal.
    pub fn of(machine: &Machine) -> Option<Sealed> {
        let session = machine.crypto_session();
        protocol_of(session).filter(|name| name.starts_with(format!("quorumline-{PROTOCOL}/").as_bytes()))?;
        let secret_of = |sender: Side| {
            let (mut secret, context) =
                (Secret::default(), if sender.is_client() { "client" } else { "server" });
            let exported = session.export_keying_material(&mut secret, EXPORTER_LABEL, context.as_bytes());
            exported.ok().map(|()| secret)
        };
        Some(Sealed {
            sealer: Sealer::new(&secret_of(machine.side())?),
            opener: Opener::new(&secret_of(!machine.side())?),
            address: machine.remote_address(),
            is_peer_ready: machine.side().is_server(),
            samples: Samples::default(),
            sent: Traffic::default(),
            received: Traffic::default(),
        })
    }

    /// What the peer's packets begin with.
    pub fn name(&self) -> Name {
        self.opener.name
    }

    /// Sends the first of these datagrams, and returns how many. The rest are for QUIC: a sample, and what the socket had no room for.
    pub fn send(&mut self, machine: &mut Machine, socket: &Socket, datagrams: &[Outgoing]) -> usize {
        let is_usable = self.is_peer_ready && machine.remote_address() == self.address;
        let Some(datagram_bytes) = machine.datagrams().max_size().filter(|_| is_usable) else { return 0 };
        let datagrams = &datagrams[..self.samples.take(Instant::now(), datagrams, datagram_bytes)];
        let (packets, mut count) = (&mut *socket.packets.lock(), 0);
        packets.clear();
        while let Some(burst) =
            self.sealer.seal(&datagrams[count..], datagram_bytes, socket.segments_max(), packets)
        {
            let transmit = Transmit {
                destination: self.address,
                ecn: None,
                size: packets.len(),
                segment_size: (burst.packets > 1).then_some(burst.packet_bytes),
                src_ip: machine.local_ip(),
            };
            if !socket.try_send(&transmit, packets) {
                break;
            }
            self.sent.add(burst.packets, packets.len());
            count += burst.datagrams;
            packets.clear();
        }
        count
    }

    /// The datagrams of those packets that are authentic and new. They share one allocation.
    pub fn open(&mut self, packets: &mut [&mut [u8]]) -> Vec<Bytes> {
        let (mut opened, mut bytes) = (Vec::with_capacity(packets.len() + 1), 0);
        for packet in packets {
            let packet_bytes = packet.len();
            if let Some(payload) = self.opener.open(packet) {
                self.received.add(1, packet_bytes);
                opened.extend(packet::datagrams(payload).inspect(|datagram| bytes += datagram.len()));
            }
        }
        let mut joined = Vec::with_capacity(bytes);
        opened.iter().for_each(|datagram| joined.extend_from_slice(datagram));
        let mut joined = Bytes::from(joined);
        opened.iter().map(|datagram| joined.split_to(datagram.len())).collect()
    }
}

/// When the next sample of small datagrams is due, and the next with a large one.
#[derive(Default)]
struct Samples {
    small_due: Option<Instant>,
    large_due: Option<Instant>,
}

impl Samples {
    /// Where the sample among these datagrams begins, or their end if none is due.
    ///
    /// To QUIC, consecutive lost packets are one loss. So a small packet follows each large one, in the same sample or the next.
    fn take(&mut self, now: Instant, datagrams: &[Outgoing], datagram_bytes: usize) -> usize {
        let is_due = |due: Option<Instant>| due.is_none_or(|due| now >= due);
        let is_large = |datagram: &Outgoing| datagram.bytes() > LARGE_DATAGRAM_BYTES;
        let small_from = datagrams.iter().rposition(is_large).map_or(0, |large| large + 1);
        if small_from > 0 && is_due(self.large_due) {
            let sample = &datagrams[small_from - 1..];
            let ends_small =
                sample.len() > 1 && sample.iter().map(Outgoing::bytes).sum::<usize>() > datagram_bytes;
            self.small_due = ends_small.then(|| now + SAMPLE_SPACING);
            self.large_due = Some(now + LARGE_SAMPLE_SPACING);
            small_from - 1
        } else if small_from < datagrams.len() && is_due(self.small_due) {
            self.small_due = Some(now + SAMPLE_SPACING);
            small_from
        } else {
            datagrams.len()
        }
    }
}
