//! Messages into symbols, without a copy.
//!
//! A [`Symbol`] only says which part of which messages it holds. All links send the same batches, so they share those bytes
//! for resending and for repairs, and each byte is copied once for a link: into the packet that is about to be encrypted.
//! [`packing`](super::packing) has the format.

use std::sync::Arc;

use bytes::Bytes;

use super::packing::{LAST, PIECE_HEADER_BYTES};

/// A run of pieces, which are still in their messages.
#[derive(Clone, Debug)]
pub struct Symbol {
    /// All that were sent together.
    messages: Arc<Vec<Bytes>>,
    start: Place,
    /// Its length, with the zeros that fill it if no further piece fits, and the length of a full one.
    bytes: u16,
    full_bytes: u16,
}

/// Where a piece begins.
#[derive(Clone, Copy, Debug, Default)]
struct Place {
    message: u32,
    offset: u32,
    index: u8,
}

/// A header, and the bytes that follow it.
pub type Piece<'a> = ([u8; PIECE_HEADER_BYTES], &'a [u8]);

/// The pieces from a place on, for as long as a symbol has room.
struct Pieces<'a> {
    messages: &'a [Bytes],
    next: Place,
    room: usize,
}

impl<'a> Iterator for Pieces<'a> {
    type Item = Piece<'a>;

    #[inline]
    fn next(&mut self) -> Option<Piece<'a>> {
        let Place { message, offset, index } = self.next;
        let rest = &self.messages.get(message as usize).filter(|_| self.room > PIECE_HEADER_BYTES)?;
        let rest = &rest[offset as usize..];
        let piece = &rest[..rest.len().min(self.room - PIECE_HEADER_BYTES)];
        let is_last = piece.len() == rest.len();
        self.room -= PIECE_HEADER_BYTES + piece.len();
        self.next = match is_last {
            true => Place { message: message + 1, ..Place::default() },
            false => Place { message, offset: offset + piece.len() as u32, index: index + 1 },
        };
        let [high, low] = (piece.len() as u16 | if is_last { LAST } else { 0 }).to_be_bytes();
        Some(([index, high, low], piece))
    }
}

/// Divides messages into symbols that must get consecutive numbers. All but the last have `full_bytes`.
pub fn symbols(messages: Vec<Bytes>, full_bytes: usize) -> impl Iterator<Item = Symbol> {
    let mut rest = (!messages.is_empty()).then(|| (Arc::new(messages), Place::default()));
    std::iter::from_fn(move || {
        let (messages, start) = rest.take()?;
        let mut pieces = Pieces { messages: &messages, next: start, room: full_bytes };
        pieces.by_ref().for_each(drop);
        rest = (messages.len() > pieces.next.message as usize).then(|| (messages.clone(), pieces.next));
        let bytes = if rest.is_some() { full_bytes } else { full_bytes - pieces.room };
        Some(Symbol { messages, start, bytes: bytes as u16, full_bytes: full_bytes as u16 })
    })
}

/// Packs messages into datagrams, each with the next `header` and one of their [`symbols`].
pub fn pack<const HEADER_BYTES: usize>(
    messages: Vec<Bytes>,
    datagram_bytes: usize,
    mut header: impl FnMut() -> [u8; HEADER_BYTES],
) -> Vec<Bytes> {
    symbols(messages, datagram_bytes - HEADER_BYTES).map(|symbol| symbol.after(&header())).collect()
}

impl Symbol {
    pub fn len(&self) -> usize {
        self.bytes.into()
    }

    /// What it holds, without the zeros at its end.
    pub fn pieces(&self) -> impl Iterator<Item = Piece<'_>> {
        Pieces { messages: &self.messages, next: self.start, room: self.full_bytes.into() }
    }

    /// Appends its bytes.
    #[inline]
    pub fn write(&self, out: &mut Vec<u8>) {
        let end = out.len() + self.len();
        for (header, bytes) in self.pieces() {
            out.extend_from_slice(&header);
            out.extend_from_slice(bytes);
        }
        out.resize(end, 0);
    }

    /// A copy of its bytes, after this header.
    pub fn after(&self, header: &[u8]) -> Bytes {
        let mut bytes = Vec::with_capacity(header.len() + self.len());
        bytes.extend_from_slice(header);
        self.write(&mut bytes);
        bytes.into()
    }
}

#[cfg(test)]
mod tests {
    use super::super::packing::Unpacker;
    use super::*;

    /// Earlier releases read these bytes. The second symbol has room for a header, but for nothing after it.
    #[test]
    fn a_message_goes_on_in_the_next_symbol_and_only_the_last_symbol_is_short() {
        let messages = [&b"abcdefghi"[..], b"", b"j", b""].map(Bytes::from_static);
        let expected = [&b"\0\0\x08abcdefgh"[..], b"\x01\x80\x01i\0\x80\0\0\x80\x01j", b"\0\x80\0"];
        assert_eq!(pack(messages.to_vec(), 11, || []), expected);
        let expected = [&b"\0\0\x07abcdefg"[..], b"\x01\x80\x02hi\0\x80\0\0\0", b"\0\x80\x01j\0\x80\0"];
        assert_eq!(pack(messages.to_vec(), 10, || []), expected);
        assert_eq!(pack(Vec::new(), 10, || []).len(), 0);
    }

    #[test]
    fn messages_come_back_wherever_they_end_in_a_symbol() {
        for (first, second) in (0..50).flat_map(|first| (0..50).map(move |second| (first, second))) {
            let messages = [first, second, 1].map(|length| Bytes::from_iter((1..=length).rev()));
            let (mut unpacker, mut arrived) = (Unpacker::default(), Vec::new());
            for (number, symbol) in (0..).zip(symbols(messages.to_vec(), 20)) {
                unpacker.unpack(number, symbol.after(&[]), &mut arrived).unwrap();
            }
            assert_eq!(arrived, messages);
        }
    }
}
