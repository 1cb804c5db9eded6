//! Bytes for the wire and the disk: a version, then postcard.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// Whatever version 2 can say is still written in it, so that a stored checkpoint, and the name made from it, stay the same.
const VERSION: u8 = 2;
/// Version 3 adds the WAL's records of a doubt and of an operator's word, and 4 its record of a shelf.
const LATEST_VERSION: u8 = 4;
/// Few messages are shorter, and a buffer that starts at one byte is reallocated four times to get this far.
const FIRST_BUFFER_BYTES: usize = 64;

/// Bytes that are not a message, record or checkpoint that this version understands.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Malformed {
    /// Written by another version of the program.
    #[error(
        "consensus format {0} is unknown (this build reads up to {LATEST_VERSION}): run the version that wrote it"
    )]
    Version(u8),
    /// Cut short, or not ours at all.
    #[error("the bytes do not decode")]
    Garbled,
    /// Well formed, but no replica would have said so.
    #[error("the content is out of range")]
    OutOfRange,
    /// It gives a second decision or opening for a slot, or a second content for a batch. We keep the first.
    #[error("it contradicts a decision, a proposal or a batch that this replica already holds")]
    Conflict,
}

pub(crate) fn encode(value: &impl Serialize) -> Bytes {
    encode_in(VERSION, value)
}

pub(crate) fn encode_in_latest(value: &impl Serialize) -> Bytes {
    encode_in(LATEST_VERSION, value)
}

fn encode_in(version: u8, value: &impl Serialize) -> Bytes {
    let mut bytes = Vec::with_capacity(FIRST_BUFFER_BYTES);
    bytes.push(version);
    postcard::to_extend(value, bytes).expect("writing to memory").into()
}

pub(crate) fn decode<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<T, Malformed> {
    match bytes {
        [VERSION..=LATEST_VERSION, rest @ ..] => postcard::from_bytes(rest).map_err(|_| Malformed::Garbled),
        [version, ..] => Err(Malformed::Version(*version)),
        [] => Err(Malformed::Garbled),
    }
}

/// A counter that is refused, when decoded, if adding to it could overflow.
pub(crate) mod counter {
    use serde::{Deserialize, Deserializer, de::Error};

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<u64, D::Error> {
        let count = u64::deserialize(deserializer)?;
        (count <= crate::limits::COUNTER_MAX).then_some(count).ok_or_else(|| D::Error::custom("too large"))
    }
}
