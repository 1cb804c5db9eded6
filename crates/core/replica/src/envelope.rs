//! The first byte of a peer's message, which says whom the message is for.
//!
//! The strategy never writes bytes that a peer's agreement would read. Its own messages are sealed here behind a
//! tag, and it only *names* the batches to send, whose bytes come from agreement. So it cannot forge a vote or a batch.

use bytes::Bytes;
use quorumline_agreement::limits::PEERS_MAX;
use quorumline_agreement::{Malformed, MemberId};

use crate::successors::ClientAddresses;

/// Agreement's messages begin with the version of its format, which is smaller than these.
const STRATEGY: u8 = 0x80;
const PASS_ON: u8 = 0x81;
/// The messages of [`crate::ahead`], which puts a large batch together again before it is opened.
pub const PIECE: u8 = 0x82;
pub const STUB: u8 = 0x83;
pub const SCATTERED: u8 = 0x87;
pub const RECEIPT: u8 = 0x88;
const WITH_MEMBERS: u8 = 0x86;

pub enum Opened {
    Strategy(Bytes),
    /// If it is one of the sender's own batches, the receiver should pass it on to the `onward` peers.
    Agreement {
        message: Bytes,
        onward: Vec<MemberId>,
        /// They come with the notice that the receiver is removed.
        members: Option<ClientAddresses>,
    },
}

pub fn seal_strategy_message(message: &[u8]) -> Bytes {
    [&[STRATEGY], message].concat().into()
}

pub fn seal_batch(batch: &Bytes, onward: &[MemberId]) -> Bytes {
    if onward.is_empty() {
        return batch.clone();
    }
    let header = postcard::to_extend(onward, vec![PASS_ON]).expect("writing to memory");
    [&header, &batch[..]].concat().into()
}

pub fn seal_notice(notice: &[u8], members: &ClientAddresses) -> Bytes {
    let header = postcard::to_extend(members, vec![WITH_MEMBERS]).expect("writing to memory");
    [&header, notice].concat().into()
}

pub fn open(message: Bytes) -> Result<Opened, Malformed> {
    match &message[..] {
        [STRATEGY, ..] => Ok(Opened::Strategy(message.slice(1..))),
        [PASS_ON, rest @ ..] => {
            let (onward, batch): (Vec<_>, _) =
                postcard::take_from_bytes(rest).map_err(|_| Malformed::Garbled)?;
            let is_in_range = onward.len() <= PEERS_MAX;
            let opened = Opened::Agreement { message: message.slice_ref(batch), onward, members: None };
            is_in_range.then_some(opened).ok_or(Malformed::OutOfRange)
        }
        [WITH_MEMBERS, rest @ ..] => {
            let (members, notice): (ClientAddresses, _) =
                postcard::take_from_bytes(rest).map_err(|_| Malformed::Garbled)?;
            let is_in_range = members.addresses.len() <= PEERS_MAX;
            let opened = Opened::Agreement {
                message: message.slice_ref(notice),
                onward: Vec::new(),
                members: Some(members),
            };
            is_in_range.then_some(opened).ok_or(Malformed::OutOfRange)
        }
        _ => Ok(Opened::Agreement { message, onward: Vec::new(), members: None }),
    }
}

/// What a message says, as one line for a trace.
pub fn describe(message: &[u8]) -> String {
    if crate::forwarding::is_forwarding_message(message) {
        return crate::forwarding::describe(message);
    } else if crate::bulk::is_bulk_message(message) {
        return crate::bulk::describe(message);
    }
    if !matches!(message, [STRATEGY | PASS_ON | WITH_MEMBERS, ..]) {
        return quorumline_agreement::describe(message);
    }
    match open(Bytes::copy_from_slice(message)) {
        Ok(Opened::Strategy(message)) => quorumline_strategy::describe(&message),
        Ok(Opened::Agreement { message, members: Some(_), .. }) => quorumline_agreement::describe(&message),
        Ok(Opened::Agreement { message, onward, .. }) => {
            let onward: Vec<_> = onward.iter().map(|id| id.0).collect();
            format!("{}, to pass on to {onward:?}", quorumline_agreement::describe(&message))
        }
        Err(error) => error.to_string(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn whatever_a_strategy_writes_reaches_only_the_peers_strategy() {
        for first in 0..=u8::MAX {
            let written = [first, 0, 1];
            let opened = open(seal_strategy_message(&written));
            assert!(matches!(opened, Ok(Opened::Strategy(read)) if read == written[..]));
        }
    }

    #[test]
    fn a_batch_arrives_unchanged_with_any_list_of_peers_that_is_not_too_long() {
        let batch = Bytes::from_static(&[1, 2, 3]);
        for count in [0, 1, PEERS_MAX as u32] {
            let peers: Vec<_> = (0..count).map(MemberId).collect();
            let opened = open(seal_batch(&batch, &peers));
            assert!(
                matches!(opened, Ok(Opened::Agreement { message, onward, members: None }) if message == batch && onward == peers)
            );
        }
        assert!(open(seal_batch(&batch, &[MemberId(1); PEERS_MAX + 1])).is_err());
    }
}
