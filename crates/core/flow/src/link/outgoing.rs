//! A datagram on its way out, whose bytes are not put together until they are needed in a packet.

use bytes::Bytes;

use super::symbol::Symbol;
use super::wire::{HEADER_BYTES, PACKET_OVERHEAD_BYTES, PREFIX_BYTES};

/// A datagram that has yet to be written. It can be sent to another thread, and written there.
#[derive(Clone, Debug)]
pub struct Outgoing {
    /// A link sets it when the datagram leaves.
    prefix: Option<[u8; PREFIX_BYTES]>,
    body: Body,
}

#[derive(Clone, Debug)]
enum Body {
    Symbol([u8; HEADER_BYTES], Symbol),
    Encoded(Bytes),
}

impl Outgoing {
    pub(super) fn of_symbol(header: [u8; HEADER_BYTES], symbol: Symbol) -> Outgoing {
        Outgoing { prefix: None, body: Body::Symbol(header, symbol) }
    }

    pub(super) fn set_prefix(&mut self, prefix: [u8; PREFIX_BYTES]) {
        self.prefix = Some(prefix);
    }

    /// Its length.
    #[inline]
    pub fn bytes(&self) -> usize {
        let body_bytes = match &self.body {
            Body::Symbol(_, symbol) => HEADER_BYTES + symbol.len(),
            Body::Encoded(bytes) => bytes.len(),
        };
        self.prefix.map_or(0, |_| PREFIX_BYTES) + body_bytes
    }

    /// See [`packet_bytes`](super::packet_bytes).
    pub fn packet_bytes(&self) -> usize {
        self.bytes() + PACKET_OVERHEAD_BYTES
    }

    /// Appends its bytes.
    #[inline]
    pub fn write(&self, out: &mut Vec<u8>) {
        self.prefix.inspect(|prefix| out.extend_from_slice(prefix));
        match &self.body {
            Body::Symbol(header, symbol) => {
                out.extend_from_slice(header);
                symbol.write(out);
            }
            Body::Encoded(bytes) => out.extend_from_slice(bytes),
        }
    }
}

impl From<Bytes> for Outgoing {
    fn from(bytes: Bytes) -> Outgoing {
        Outgoing { prefix: None, body: Body::Encoded(bytes) }
    }
}

impl From<Outgoing> for Bytes {
    fn from(datagram: Outgoing) -> Bytes {
        if let Outgoing { prefix: None, body: Body::Encoded(bytes) } = datagram {
            return bytes;
        }
        let mut bytes = Vec::with_capacity(datagram.bytes());
        datagram.write(&mut bytes);
        bytes.into()
    }
}
