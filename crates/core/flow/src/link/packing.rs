//! What a symbol holds, and symbols back into messages.
//!
//! A symbol is a run of *pieces*: `index: u8, last: 1 bit, length: 15 bits, bytes`. A message that
//! does not fit goes on in the following symbols, one piece in each, so a piece's index tells in
//! which symbol its message began, and that names the message. A header of zeros ends a symbol,
//! because a rebuilt one comes padded with zeros.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use bytes::{Buf, Bytes};

use super::wire::Malformed;
use crate::limits::{KEPT_OVERHEAD_BYTES, LATE_SYMBOLS_MAX, MESSAGE_BYTES_MAX, PIECES_MAX};

pub const PIECE_HEADER_BYTES: usize = 3;
/// The fixed memory cost of an incomplete message's table of pieces.
const PARTIAL_BYTES: usize = 768;
/// A batch of 16 KiB has at most so many pieces.
const USUAL_PIECES: usize = 16;
pub const LAST: u16 = 1 << 15;

/// Puts messages together from symbols that come in any order, each at most once.
#[derive(Default)]
pub struct Unpacker {
    /// Messages that lack pieces, by the symbol in which they began.
    partial: BTreeMap<u64, Partial>,
    /// How many pieces those have, and the bytes of the symbols that they keep alive.
    pieces: usize,
    piece_bytes: usize,
}

struct Partial {
    /// In the order of their indexes.
    pieces: Vec<Piece>,
    count: Option<usize>,
    /// Its pieces are copies. A symbol may share its allocation with a whole burst, so only the latest message keeps slices.
    is_copied: bool,
}

struct Piece {
    index: u8,
    bytes: Bytes,
    symbol_bytes: u32,
}

impl Piece {
    fn copy(&mut self) {
        self.bytes = Bytes::copy_from_slice(&self.bytes);
    }
}

impl Unpacker {
    /// Each message is copied once, when it is whole, so that it keeps nothing alive but its own bytes.
    pub fn unpack(
        &mut self,
        number: u64,
        mut symbol: Bytes,
        messages: &mut Vec<Bytes>,
    ) -> Result<(), Malformed> {
        let horizon = number.saturating_sub((LATE_SYMBOLS_MAX + PIECES_MAX) as u64);
        while self.partial.keys().next().is_some_and(|oldest| *oldest < horizon)
            || self.pieces > LATE_SYMBOLS_MAX
        {
            self.forget_oldest();
        }
        let symbol_bytes = symbol.len() as u32;
        while symbol.len() >= PIECE_HEADER_BYTES {
            let (index, word) = (symbol.get_u8(), symbol.get_u16());
            let (is_last, length) = (word & LAST != 0, usize::from(word & !LAST));
            if word == 0 {
                break;
            }
            if length > symbol.len() || usize::from(index) >= PIECES_MAX || u64::from(index) > number {
                return Err(Malformed("piece"));
            }
            if index == 0 && is_last {
                messages.push(Bytes::copy_from_slice(&symbol[..length]));
                symbol.advance(length);
            } else {
                let bytes = if length == symbol.len() {
                    std::mem::take(&mut symbol)
                } else {
                    symbol.split_to(length)
                };
                let piece = Piece { index, bytes, symbol_bytes };
                messages.extend(self.add(number - u64::from(index), is_last, piece)?);
            }
        }
        Ok(())
    }

    /// The memory of the messages that lack pieces.
    pub fn kept_bytes(&self) -> usize {
        self.piece_bytes + self.pieces * KEPT_OVERHEAD_BYTES + self.partial.len() * PARTIAL_BYTES
    }

    pub fn forget_oldest(&mut self) {
        if let Some((_, partial)) = self.partial.pop_first() {
            self.uncount(&partial.pieces);
        }
    }

    fn uncount(&mut self, pieces: &[Piece]) {
        self.pieces -= pieces.len();
        self.piece_bytes -= pieces.iter().map(|piece| piece.symbol_bytes as usize).sum::<usize>();
    }

    fn add(&mut self, first: u64, is_last: bool, mut piece: Piece) -> Result<Option<Bytes>, Malformed> {
        let mut entry = match self.partial.last_entry() {
            Some(latest) if *latest.key() == first => latest,
            latest => {
                let is_copied = latest.as_ref().is_some_and(|latest| *latest.key() > first);
                if let Some(overtaken) =
                    latest.map(|it| it.into_mut()).filter(|it| !is_copied && !it.is_copied)
                {
                    overtaken.pieces.iter_mut().for_each(Piece::copy);
                    overtaken.is_copied = true;
                }
                match self.partial.entry(first) {
                    Entry::Occupied(entry) => entry,
                    Entry::Vacant(entry) => entry.insert_entry(Partial {
                        pieces: Vec::with_capacity(USUAL_PIECES),
                        count: None,
                        is_copied,
                    }),
                }
            }
        };
        let Partial { pieces, count, is_copied } = entry.get_mut();
        if *is_copied {
            piece.copy();
        }
        let Err(place) = pieces.binary_search_by_key(&piece.index, |it| it.index) else { return Ok(None) };
        if is_last {
            *count = Some(usize::from(piece.index) + 1);
        }
        (self.pieces, self.piece_bytes) = (self.pieces + 1, self.piece_bytes + piece.symbol_bytes as usize);
        pieces.insert(place, piece);
        if *count != Some(pieces.len()) {
            return Ok(None);
        }
        let pieces = entry.remove().pieces;
        self.uncount(&pieces);
        let length = pieces.iter().map(|piece| piece.bytes.len()).sum();
        if length > MESSAGE_BYTES_MAX {
            return Err(Malformed("message length"));
        }
        let mut message = Vec::with_capacity(length);
        pieces.iter().for_each(|piece| message.extend_from_slice(&piece.bytes));
        Ok(Some(message.into()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn messages_that_never_finish_are_forgotten() {
        let mut unpacker = Unpacker::default();
        for number in 0..10_000 {
            unpacker.unpack(number, Bytes::from_static(&[0, 0, 1, 7]), &mut Vec::new()).unwrap();
        }
        assert!(unpacker.partial.len() <= LATE_SYMBOLS_MAX + PIECES_MAX + 1);
    }

    #[test]
    fn only_the_latest_unfinished_message_keeps_the_buffers_of_its_symbols() {
        let (mut unpacker, mut bursts) = (Unpacker::default(), Vec::new());
        for (number, index) in [(10, 0), (20, 0), (11, 1), (5, 0), (21, 1), (30, 0), (31, 1)] {
            let burst = Bytes::from([&[index, 0, 1, 7][..], &[0; 60_000]].concat());
            unpacker.unpack(number, burst.slice(..4), &mut Vec::new()).unwrap();
            bursts.push(burst);
        }
        assert!(bursts.iter().map(Bytes::is_unique).eq([true, true, true, true, true, false, false]));
    }

    #[test]
    fn symbols_full_of_tiny_pieces_hold_no_more_than_others() {
        let (mut unpacker, symbol) = (Unpacker::default(), (0..64).flat_map(|index| [index, 0, 1, 7]));
        let symbol: Bytes = symbol.collect();
        (64..1000).for_each(|number| unpacker.unpack(number, symbol.clone(), &mut Vec::new()).unwrap());
        let pieces: usize = unpacker.partial.values().map(|partial| partial.pieces.len()).sum();
        assert!(pieces <= LATE_SYMBOLS_MAX + PIECES_MAX, "{pieces}");
    }
}
