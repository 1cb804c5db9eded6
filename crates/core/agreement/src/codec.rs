//! Bytes for the wire and the disk: the number of a format, then postcard.

use std::ops::RangeInclusive;

use bytes::Bytes;
use quorumline_version::{ClusterVersion, Formats, codec};
use serde::{Deserialize, Serialize};

/// Releases up to 0.1.0 wrote these. The first cluster version reads them as its own, since it only adds kinds of record.
const EARLIER_FORMATS: RangeInclusive<u8> = 2..=4;
/// What [`canonical`] bytes begin with. It was the format's number when the first names were stored.
const CANONICAL_PREFIX: u8 = 2;
/// A status or a register of seven members fits, and those are nearly all that is encoded.
const FIRST_BUFFER_BYTES: usize = 256;

/// Bytes that are not a message, record or checkpoint that this version understands.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Malformed {
    /// Written by another version of the program.
    #[error(
        "consensus format {0} belongs to a later cluster version than this release supports: run a newer release"
    )]
    Version(u8),
    /// Cut short, or not ours at all.
    #[error("the bytes do not decode")]
    Garbled,
    /// Well formed, but with a value that no correct replica would send.
    #[error("the content is out of range")]
    OutOfRange,
    /// It gives a second decision or opening for a slot, or a second content for a batch. We keep the first.
    #[error("it contradicts a decision, a proposal or a batch that this replica already holds")]
    Conflict,
}

impl From<codec::Garbled> for Malformed {
    fn from(_: codec::Garbled) -> Self {
        Self::Garbled
    }
}

/// Encodes a type that is the same at every cluster version. It uses the first one's format, which all peers read.
pub(crate) fn encode(value: &impl Serialize) -> Bytes {
    let buffer = buffer_after(ClusterVersion::FIRST.formats().consensus);
    postcard::to_extend(value, buffer).expect("writing to memory").into()
}

/// Encodes a type that may have [`codec::Since`] fields. `version` must be one that the log has already reached.
pub(crate) fn encode_at(version: ClusterVersion, value: &impl Serialize) -> Bytes {
    codec::encode(version, value, buffer_after(version.formats().consensus)).into()
}

/// The bytes to hash for a name or a checksum. They are the same in every release and at every cluster version, or
/// replicas that agree would look forked.
pub(crate) fn canonical(value: &impl Serialize) -> Vec<u8> {
    postcard::to_extend(value, buffer_after(CANONICAL_PREFIX)).expect("writing to memory")
}

fn buffer_after(first: u8) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(FIRST_BUFFER_BYTES);
    bytes.push(first);
    bytes
}

/// Decodes all of `bytes`. Trailing bytes are an error, since they may be a field that this release would ignore.
pub(crate) fn decode<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<T, Malformed> {
    let (format, rest) = bytes.split_first().ok_or(Malformed::Garbled)?;
    let version = match EARLIER_FORMATS.contains(format) {
        true => ClusterVersion::FIRST,
        false => Formats::find(|formats| formats.consensus == *format).ok_or(Malformed::Version(*format))?,
    };
    Ok(codec::decode(version, rest)?)
}

/// A counter that is refused, when decoded, if adding to it could overflow.
pub(crate) mod counter {
    use serde::{Deserialize, Deserializer, de::Error};

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<u64, D::Error> {
        let count = u64::deserialize(deserializer)?;
        (count <= crate::limits::COUNTER_MAX).then_some(count).ok_or_else(|| D::Error::custom("too large"))
    }
}
