//! What an asker and a source say to each other. Any of it may be lost, repeated or reordered.

use std::ops::Range;

use bytes::Bytes;
use quorumline_agreement::Malformed;
use quorumline_version::{ClusterVersion, codec};
use serde::{Deserialize, Serialize};

use crate::limits::{BULK_GAPS_MAX, BULK_PIECE_BYTES, BULK_REQUESTS_MAX, BULK_RESPONSE_BYTES_MAX};

/// The first byte of our messages, which holds the cluster version too.
const KIND: u8 = 0x85;

pub fn is_bulk_message(message: &[u8]) -> bool {
    codec::split_message(message).is_ok_and(|(kind, ..)| kind == KIND)
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Message<'a> {
    #[serde(borrow)]
    Wants(Wants<'a>),
    #[serde(borrow)]
    Piece(Piece<'a>),
    /// The source has never had these requests, or has forgotten them.
    Unknown {
        asker: u32,
        ids: Vec<u32>,
    },
    Refused {
        asker: u32,
        id: u32,
    },
}

/// Every request that the asker has open at this source, oldest first. The source forgets any other.
#[derive(Debug, Serialize, Deserialize)]
pub struct Wants<'a> {
    /// Random for each process.
    pub asker: u32,
    /// Counts these messages, so that the source can ignore one that was overtaken.
    pub number: u64,
    #[serde(borrow)]
    pub requests: Vec<Want<'a>>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Want<'a> {
    pub id: u32,
    /// The request itself. It is sent once, and again whenever the source says that it lacks it.
    #[serde(borrow)]
    pub body: Option<&'a [u8]>,
    /// Once a piece has arrived: the ID of its response, and the first ranges of that response that are still missing.
    pub lacks: Option<(u64, Vec<Range<u32>>)>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Piece<'a> {
    pub asker: u32,
    pub id: u32,
    /// Names the response. A source that has forgotten a request may answer it anew with other bytes.
    pub response: u64,
    pub length: u32,
    pub offset: u32,
    #[serde(serialize_with = "as_bytes")]
    pub bytes: &'a [u8],
}

/// Serde would write a slice one byte at a time.
fn as_bytes<S: serde::Serializer>(bytes: &[u8], serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_bytes(bytes)
}

impl<'a> Message<'a> {
    pub fn encode(&self, version: ClusterVersion) -> Bytes {
        codec::encode_message(KIND, version, self).into()
    }

    pub fn decode(bytes: &'a [u8]) -> Result<Self, Malformed> {
        let (_, version, body) = codec::split_message(bytes)?;
        let message = codec::decode(version, body)?;
        let is_in_range = match &message {
            Self::Wants(Wants { requests, .. }) => {
                let mut gaps = requests.iter().filter_map(|want| want.lacks.as_ref());
                requests.len() <= BULK_REQUESTS_MAX && gaps.all(|(_, gaps)| gaps.len() <= BULK_GAPS_MAX)
            }
            Self::Piece(Piece { length, offset, bytes, .. }) => {
                let (length, end) = (*length as usize, *offset as usize + bytes.len());
                // Tiny pieces would cost far more memory than their bytes.
                length <= BULK_RESPONSE_BYTES_MAX
                    && end <= length
                    && (end == length || bytes.len() >= BULK_PIECE_BYTES.start)
            }
            Self::Unknown { ids, .. } => ids.len() <= BULK_REQUESTS_MAX,
            Self::Refused { .. } => true,
        };
        is_in_range.then_some(message).ok_or(Malformed::OutOfRange)
    }
}

/// What a message says, as one line for a trace.
pub fn describe(message: &[u8]) -> String {
    match Message::decode(message) {
        Ok(Message::Wants(Wants { requests, .. })) => {
            format!("waits for the responses {:?}", Vec::from_iter(requests.iter().map(|want| want.id)))
        }
        Ok(Message::Piece(Piece { id, length, offset, bytes, .. })) => {
            format!("bytes {offset}..{} of {length} of response {id}", offset as usize + bytes.len())
        }
        Ok(Message::Unknown { ids, .. }) => format!("lacks the requests {ids:?}"),
        Ok(Message::Refused { id, .. }) => format!("refuses request {id}"),
        Err(error) => error.to_string(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_piece_must_lie_within_its_response_and_only_the_last_may_be_short() {
        let is_taken = |length: usize, offset, bytes| {
            let piece =
                Piece { asker: 1, id: 2, response: 3, length: length as u32, offset, bytes: &vec![0; bytes] };
            Message::decode(&Message::Piece(piece).encode(ClusterVersion::OLDEST)).is_ok()
        };
        assert!(is_taken(BULK_RESPONSE_BYTES_MAX, 0, 1024) && is_taken(5000, 4999, 1) && is_taken(0, 0, 0));
        assert!(
            !is_taken(BULK_RESPONSE_BYTES_MAX + 1, 0, 1024)
                && !is_taken(5000, 0, 1023)
                && !is_taken(5000, 4000, 1024)
        );
    }

    #[test]
    fn golden_messages() {
        quorumline_golden::check("bulk", |page, version| {
            let want = Want { id: 3, body: Some(b"request"), lacks: Some((4, vec![5..6, 7..8])) };
            for message in [
                Message::Wants(Wants { asker: 1, number: 2, requests: vec![want] }),
                Message::Piece(Piece {
                    asker: 1,
                    id: 2,
                    response: 3,
                    length: 40,
                    offset: 5,
                    bytes: b"piece",
                }),
                Message::Unknown { asker: 1, ids: vec![2, 3] },
                Message::Refused { asker: 1, id: 2 },
            ] {
                page.add(&message, message.encode(version));
            }
        });
    }
}
