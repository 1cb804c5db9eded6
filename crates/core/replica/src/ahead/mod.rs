//! Sends a large value to the peers *before* it enters the lane, so that the appends behind it need not wait for it.
//!
//! A lane is first in, first out, and six copies of 1 MiB take over a second on an uplink of 50 Mbit/s. So a large command
//! first waits here, while the links send its *pieces* with the bandwidth that the lane leaves. If that is quicker, its
//! *origin* scatters them: it sends each piece to one peer, which passes it on, and the others send the origin a *receipt*.
//!
//! Once the peers have the pieces, the command enters the lane like any other. Each of its batches ends with one piece. A
//! peer that has the piece is sent only a *stub*: the rest of the batch, and the piece's ID.
//!
//! This is only a way of encoding messages, and nothing here reaches a disk. The receiver puts the batch together again
//! before agreement sees it. A stub whose piece is missing is one more lost message, and a batch that is asked for again is
//! sent whole.

mod incoming;
mod message;
mod outgoing;
#[cfg(test)]
mod tests;

use bytes::Bytes;
pub use incoming::Incoming;
pub use outgoing::Outgoing;
use quorumline_version::codec;

use self::message::{Half, Scattered};
use crate::consensus::limits::{BATCH_BYTES_MAX, PEERS_MAX};
use crate::consensus::{Malformed, MemberId};
use crate::envelope::{PIECE, RECEIPT, SCATTERED, STUB};
use crate::limits::AHEAD_HALVES_MAX;

/// Whether the message is for this module.
pub fn is_ahead_message(message: &[u8]) -> bool {
    matches!(message, [PIECE | STUB, ..])
        || matches!(codec::split_message(message), Ok((SCATTERED | RECEIPT, ..)))
}

/// Takes such a message from a member. Returns the batch's message that it completes.
///
/// A scattered piece may claim any origin, so only a peer that `is_believed` may send one. Such a peer may relay any lane's
/// batches too.
pub fn handle_message(
    now: std::time::Duration,
    (from, is_believed): (MemberId, bool),
    message: &Bytes,
    (incoming, outgoing): (&mut Incoming, &mut Outgoing),
) -> Result<Option<Bytes>, Malformed> {
    if let Some(half) = Half::decode(message) {
        return Ok(incoming.handle_half(now, from, half));
    }
    match codec::split_message(message)? {
        _ if !is_believed => Ok(None),
        (SCATTERED, version, body) => {
            let scattered: Scattered = codec::decode(version, body)?;
            if scattered.onward.len() > PEERS_MAX || scattered.piece.len() != BATCH_BYTES_MAX {
                return Err(Malformed::OutOfRange);
            }
            Ok(incoming.handle_scattered(now, from, scattered))
        }
        (RECEIPT, version, body) => {
            let ids: Vec<u64> = codec::decode(version, body)?;
            if ids.len() > AHEAD_HALVES_MAX {
                return Err(Malformed::OutOfRange);
            }
            outgoing.handle_receipt(from, &ids);
            Ok(None)
        }
        _ => Err(Malformed::Garbled),
    }
}
