//! Sends a large value to the peers *before* it enters the lane, so that the appends behind it need not wait for it.
//!
//! A lane is first in, first out. Sending 256 KiB to six peers takes 200 ms on an uplink of 60 Mbit/s, and every append
//! that entered the lane meanwhile would wait that long. So a large command first waits here, while the links send its
//! *pieces* with the bandwidth that the lane leaves. Then it enters the lane like any other. Each of its batches ends
//! with one of those pieces. A peer that already has the piece is sent only a *stub*: the rest of the batch, and the
//! piece's ID.
//!
//! This is only a way of encoding messages. The receiver puts the batch together again before agreement sees it. A stub
//! whose piece never comes is one more lost message, and a batch that is asked for again is sent whole.
//!
//! ```text
//! piece   0x82, ID: u64, the last BATCH_BYTES_MAX bytes of a batch's message
//! stub    0x83, ID: u64, the rest of that message
//! ```

mod incoming;
mod outgoing;
#[cfg(test)]
mod tests;

pub use incoming::Incoming;
pub use outgoing::Outgoing;

use bytes::Bytes;

use crate::envelope::{PIECE, STUB};

/// One of the two halves of a batch's message.
struct Half {
    /// [`PIECE`] or [`STUB`].
    tag: u8,
    /// Names the piece. The sender counts on from a random number at each start, so it never uses an ID twice.
    id: u64,
    bytes: Bytes,
}

impl Half {
    fn encode(&self) -> Bytes {
        [&[self.tag][..], &self.id.to_be_bytes(), &self.bytes].concat().into()
    }

    fn decode(message: &Bytes) -> Option<Self> {
        let (&tag, rest) = message.split_first().filter(|(tag, _)| [PIECE, STUB].contains(tag))?;
        let (id, bytes) = rest.split_first_chunk()?;
        Some(Self { tag, id: u64::from_be_bytes(*id), bytes: message.slice_ref(bytes) })
    }
}
