//! Cuts the large messages of a gRPC body into fragments, each of which is a message of its own.
//!
//! gRPC shows a client only whole messages, so it could not tell a large one on a thin link from a node that has stopped.
//! Nothing is copied here: a fragment is a header and slices, which keep the charges of the pieces that they are cut from.

use bytes::{Buf, BufMut, Bytes};
use prost::encoding::{WireType, encode_key, encode_varint};
use quorumline_api::limits::{FRAGMENT_BYTES_MAX, UNFRAGMENTED_BYTES_MAX};

use crate::limits::{FIRST_FRAGMENT_BYTES, FRAGMENT_GROWTH};

/// Whether a message is compressed, and its length.
pub const PREFIX_BYTES: usize = 5;
/// The same in `PipelineResponse` and `SubscribeResponse`.
const FRAGMENT_FIELD: u32 = 60;
const IS_LAST_FRAGMENT_FIELD: u32 = 61;

/// An extension of a response whose client takes fragments. No piece of the body may end within a message's prefix.
#[derive(Clone, Default)]
pub struct Fragmenter {
    /// What is left of the body's latest piece.
    piece: Bytes,
    message_left: usize,
    /// How much goes out before the next header.
    run_left: usize,
    next_fragment_bytes: usize,
}

impl Fragmenter {
    /// Takes the body's next piece, once [`Self::poll`] has given all of the last.
    pub(super) fn push(&mut self, piece: Bytes) {
        self.piece = piece;
    }

    pub(super) fn poll(&mut self) -> Option<Bytes> {
        if self.piece.is_empty() {
            return None;
        }
        while self.message_left == 0
            && let Some(mut length) = self.piece.get(self.run_left + 1..self.run_left + PREFIX_BYTES)
        {
            match length.get_u32() as usize {
                length @ ..=UNFRAGMENTED_BYTES_MAX => self.run_left += PREFIX_BYTES + length,
                _ if self.run_left > 0 => break,
                length => {
                    self.piece.advance(PREFIX_BYTES);
                    (self.message_left, self.next_fragment_bytes) = (length, FIRST_FRAGMENT_BYTES);
                }
            }
        }
        if self.run_left == 0 {
            assert!(self.message_left > 0, "a piece ends within a prefix");
            self.run_left = self.message_left.min(self.next_fragment_bytes);
            self.message_left -= self.run_left;
            self.next_fragment_bytes = FRAGMENT_BYTES_MAX.min(self.next_fragment_bytes * FRAGMENT_GROWTH);
            return Some(header(self.run_left, self.message_left == 0));
        }
        // An empty remainder would keep the piece's charge.
        let run = match self.run_left < self.piece.len() {
            true => self.piece.split_to(self.run_left),
            false => std::mem::take(&mut self.piece),
        };
        self.run_left -= run.len();
        Some(run)
    }
}

/// All of a fragment's message that comes before its bytes.
fn header(bytes: usize, is_last: bool) -> Bytes {
    let mut header = vec![0; PREFIX_BYTES];
    prost::encoding::bool::encode(IS_LAST_FRAGMENT_FIELD, &is_last, &mut header);
    encode_key(FRAGMENT_FIELD, WireType::LengthDelimited, &mut header);
    encode_varint(bytes as u64, &mut header);
    let length = header.len() - PREFIX_BYTES + bytes;
    (&mut header[1..]).put_u32(length as u32);
    header.into()
}

#[cfg(test)]
mod tests {
    use prost::Message;
    use quorumline_api::{Entry, PipelineResponse, SubscribeResponse};

    use super::*;

    #[test]
    fn large_messages_are_cut_and_join_up_however_they_were_pieced() {
        let sent = [0, 100_000, 10, 20, UNFRAGMENTED_BYTES_MAX, 50_000, 7].map(|bytes| {
            let value = Vec::from_iter((0..bytes).map(|it| (it % 251) as u8)).into();
            SubscribeResponse { entries: vec![Entry { value, ..Entry::default() }], ..Default::default() }
        });
        let framed = sent.each_ref().map(|message| {
            [&[0][..], &(message.encoded_len() as u32).to_be_bytes(), &message.encode_to_vec()].concat()
        });
        let all = framed.concat();
        let pieced = |bytes| Vec::from_iter(framed.iter().flat_map(|message| message.chunks(bytes)));
        for pieces in [vec![&all[..]], pieced(PREFIX_BYTES), pieced(1029), pieced(40_000)] {
            let (mut fragmenter, mut wire) = (Fragmenter::default(), Vec::new());
            for piece in pieces {
                fragmenter.push(Bytes::copy_from_slice(piece));
                wire.extend(std::iter::from_fn(|| fragmenter.poll()).flatten());
            }
            let (mut wire, mut joined, mut received) = (Bytes::from(wire), Vec::new(), Vec::new());
            while !wire.is_empty() {
                let length = wire.get_uint(PREFIX_BYTES) as usize;
                assert!(length <= UNFRAGMENTED_BYTES_MAX);
                let bytes = wire.split_to(length);
                let message = SubscribeResponse::decode(bytes.clone()).unwrap();
                if message.fragment.is_none() {
                    received.push(message);
                    continue;
                }
                let PipelineResponse { fragment, is_last_fragment, .. } = Message::decode(bytes).unwrap();
                assert!((&fragment, is_last_fragment) == (&message.fragment, message.is_last_fragment));
                joined.extend(fragment.unwrap());
                if is_last_fragment {
                    received.push(Message::decode(&std::mem::take(&mut joined)[..]).unwrap());
                }
            }
            assert!(received == sent);
        }
    }
}
