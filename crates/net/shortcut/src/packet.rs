//! The wire format. All numbers are big-endian.
//!
//! ```text
//! datagram:  0x1c, token u64, flags u8, stamp u32, echo u32, echo's delay u32, received u64, count of ranges u8,
//!            [proof: length u16, CRC-32 u32], [switch u64], ranges × (start u32, end u32, both from `received`),
//!            [offset u64, span u16, payload]
//! TCP:       plain bytes up to the switch, then 0xff, token u64, and frames
//! frame:     offset u64, length u16, bytes
//! ```
//!
//! A payload is the stream's `span` bytes from `offset`, XORed together in rows of [`PAYLOAD_BYTES`]. So a span of one
//! row or less is plain data, and a longer one is parity that repairs any one gap of up to a row.

use std::ops::Range;

use bytes::{Buf, BufMut};

use crate::crossed::Proof;
use crate::limits::{HELD_RANGES_SENT, PARITY_SPAN_BYTES, PAYLOAD_BYTES};

/// The port is shared with QUIC, whose packets begin otherwise unless they are greased.
const MARK: u8 = 0x1c;
pub const FRAME_HEADER_BYTES: usize = 10;
/// No stream gets this far, so sums of offsets cannot overflow.
const OFFSET_MAX: u64 = 1 << 62;

pub mod flag {
    pub const FROM_CLIENT: u8 = 1;
    /// The client is making calls, and wants the server to use UDP too.
    pub const HURRIED: u8 = 2;
    /// Acknowledge at once.
    pub const PING: u8 = 4;
    pub const HAS_ECHO: u8 = 8;
    pub const HAS_SWITCH: u8 = 16;
    /// The sender has learned where the receiver's TCP stream switches to frames.
    pub const KNOWS_SWITCH: u8 = 32;
    pub const HAS_PROOF: u8 = 64;
}

#[derive(Default)]
pub struct Header {
    pub token: u64,
    pub flags: u8,
    /// The sender's clock in microseconds, which wraps.
    pub stamp: u32,
    /// The newest stamp that has arrived, and how many microseconds ago it did.
    pub echo: Option<(u32, u32)>,
    /// Of what the sender has read from TCP. It comes until the sender has had an answer, and so never with a payload.
    pub proof: Option<Proof>,
    /// The offset from which the sender's TCP stream consists of frames, if the [`marker`] stands there.
    pub switch: Option<u64>,
    pub ack: Ack,
}

#[derive(Default)]
pub struct Ack {
    /// All before this offset has arrived.
    pub received: u64,
    /// The first ranges beyond it that have arrived. If the list is full there may be more.
    pub held: Vec<Range<u64>>,
}

pub struct Payload<'a> {
    pub span: Range<u64>,
    pub bytes: &'a [u8],
}

/// The connection that a datagram names, if it may be a shortcut's.
pub fn token_of(datagram: &[u8]) -> Option<u64> {
    let (&MARK, mut rest) = datagram.split_first()? else { return None };
    rest.try_get_u64().ok()
}

/// What precedes the first frame. Neither a TLS record nor a frame of HTTP/2 under 16 MB begins like it.
pub fn marker(token: u64) -> [u8; 9] {
    let mut marker = [0xff; 9];
    marker[1..].copy_from_slice(&token.to_be_bytes());
    marker
}

impl Header {
    pub fn encode(&self, out: &mut Vec<u8>) {
        let (Ack { received, held }, (echo, delay)) = (&self.ack, self.echo.unwrap_or_default());
        out.put_u8(MARK);
        out.put_u64(self.token);
        out.put_u8(
            self.flags
                | self.echo.map_or(0, |_| flag::HAS_ECHO)
                | self.proof.map_or(0, |_| flag::HAS_PROOF)
                | self.switch.map_or(0, |_| flag::HAS_SWITCH),
        );
        [self.stamp, echo, delay].into_iter().for_each(|number| out.put_u32(number));
        out.put_u64(*received);
        out.put_u8(held.len() as u8);
        if let Some(Proof { length, checksum }) = self.proof {
            out.put_u16(length);
            out.put_u32(checksum);
        }
        self.switch.inspect(|offset| out.put_u64(*offset));
        for range in held {
            out.put_u32((range.start - received) as u32);
            out.put_u32((range.end - received) as u32);
        }
    }
}

/// Appends the start of a payload, and returns the zeroed room for its bytes.
pub fn encode_span<'a>(span: &Range<u64>, out: &'a mut Vec<u8>) -> &'a mut [u8] {
    let length = (span.end - span.start) as usize;
    encode_frame_header(span.start, length, out);
    let at = out.len();
    out.resize(at + length.min(PAYLOAD_BYTES), 0);
    &mut out[at..]
}

pub fn encode_frame_header(offset: u64, length: usize, out: &mut Vec<u8>) {
    out.put_u64(offset);
    out.put_u16(length as u16);
}

pub fn decode_span(bytes: &mut &[u8]) -> Option<Range<u64>> {
    let offset = decode_offset(bytes)?;
    Some(offset..offset + u64::from(bytes.try_get_u16().ok()?))
}

fn decode_offset(bytes: &mut &[u8]) -> Option<u64> {
    bytes.try_get_u64().ok().filter(|offset| *offset < OFFSET_MAX)
}

pub fn decode(datagram: &[u8]) -> Option<(Header, Option<Payload<'_>>)> {
    let (token, bytes) = (token_of(datagram)?, &mut &datagram[9..]);
    let flags = bytes.try_get_u8().ok()?;
    let (stamp, echo) = (bytes.try_get_u32().ok()?, (bytes.try_get_u32().ok()?, bytes.try_get_u32().ok()?));
    let received = decode_offset(bytes)?;
    let count = bytes.try_get_u8().ok().filter(|count| usize::from(*count) <= HELD_RANGES_SENT)?;
    let mut proof = || Some(Proof { length: bytes.try_get_u16().ok()?, checksum: bytes.try_get_u32().ok()? });
    let proof = if flags & flag::HAS_PROOF != 0 { Some(proof()?) } else { None };
    let switch = if flags & flag::HAS_SWITCH != 0 { Some(decode_offset(bytes)?) } else { None };
    let mut offset = || Some(received + u64::from(bytes.try_get_u32().ok()?));
    let held = (0..count).map(|_| Some(offset()?..offset()?)).collect::<Option<_>>()?;
    let echo = (flags & flag::HAS_ECHO != 0).then_some(echo);
    let header = Header { token, flags, stamp, echo, proof, switch, ack: Ack { received, held } };
    if bytes.is_empty() {
        return Some((header, None));
    }
    let span = decode_span(bytes)?;
    let length = (span.end - span.start) as usize;
    let is_valid = (1..=PARITY_SPAN_BYTES).contains(&length) && bytes.len() == length.min(PAYLOAD_BYTES);
    is_valid.then_some((header, Some(Payload { span, bytes })))
}
