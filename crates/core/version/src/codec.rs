//! Postcard, with fields that exist only from some cluster version on.
//!
//! Postcard writes neither names nor tags, so a reader must know exactly which fields to expect. Whoever frames a
//! message therefore records the cluster version that it was written at, and passes that to [`decode`]. A field that a
//! later version adds is wrapped in [`Since`], at any place and depth, and takes no bytes at earlier versions.

use std::cell::Cell;

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::number::{ClusterVersion, VersionRange};
use crate::rehearsal;
use crate::table::supported;

// Serde has no way to pass an argument to a field. This is set only for the length of one call below.
thread_local!(static VERSION: Cell<Option<ClusterVersion>> = const { Cell::new(None) });

/// Bytes that are cut short, have bytes to spare, or hold a value that their type lacks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Garbled;

/// Appends `value` to `bytes`, as `version` writes it.
pub fn encode(version: ClusterVersion, value: &impl Serialize, bytes: Vec<u8>) -> Vec<u8> {
    let encode = || match rehearsal::is_next(version) {
        true => postcard::to_extend(&(NextField::from(rehearsal::MARKER), value), bytes),
        false => postcard::to_extend(value, bytes),
    };
    at(version, encode).expect("plain data can be written to memory")
}

/// Decodes all of `bytes`. Bytes to spare are an error, since they may be a field that this release would ignore.
pub fn decode<'a, T: Deserialize<'a>>(version: ClusterVersion, bytes: &'a [u8]) -> Result<T, Garbled> {
    match decode_prefix(version, bytes)? {
        (value, []) => Ok(value),
        _ => Err(Garbled),
    }
}

/// Decodes the start of `bytes`, and returns the rest too.
pub fn decode_prefix<'a, T: Deserialize<'a>>(
    version: ClusterVersion,
    bytes: &'a [u8],
) -> Result<(T, &'a [u8]), Garbled> {
    at(version, || match rehearsal::is_next(version) {
        true => match postcard::take_from_bytes::<(NextField, T)>(bytes) {
            Ok(((Since(rehearsal::MARKER), value), rest)) => Ok((value, rest)),
            _ => Err(Garbled),
        },
        false => postcard::take_from_bytes(bytes).map_err(|_| Garbled),
    })
}

/// The two bits of a message's first byte that hold its cluster version, modulo 4. No release reads the messages of more versions than that.
const VERSION_BITS: u8 = 0x30;

/// A buffer of this size holds most messages without growing.
const MESSAGE_BYTES_USUAL: usize = 128;

fn version_bits(version: ClusterVersion) -> u8 {
    ((version.0 - ClusterVersion::FIRST.0) << VERSION_BITS.trailing_zeros()) as u8 & VERSION_BITS
}

/// Encodes a message that is sent but never stored. Its first byte holds both its `kind` and the version.
pub fn encode_message(kind: u8, version: ClusterVersion, body: &impl Serialize) -> Vec<u8> {
    assert_eq!(kind & VERSION_BITS, 0, "the kind leaves room for the version");
    let mut bytes = Vec::with_capacity(MESSAGE_BYTES_USUAL);
    bytes.push(kind | version_bits(version));
    encode(version, body, bytes)
}

/// The kind, the version and the body of such a message.
pub fn split_message(bytes: &[u8]) -> Result<(u8, ClusterVersion, &[u8]), Garbled> {
    let (first, body) = bytes.split_first().ok_or(Garbled)?;
    // The last release sends the version before our oldest while its store is empty.
    let sent = VersionRange { oldest: ClusterVersion(ClusterVersion::OLDEST.0 - 1), ..supported() };
    let version = sent.newest_first().find(|version| version_bits(*version) == first & VERSION_BITS);
    Ok((first & !VERSION_BITS, version.ok_or(Garbled)?, body))
}

/// Runs `work` with `version` as the one that [`Since`] fields go by, for a serde format other than this codec.
pub fn at<T>(version: ClusterVersion, work: impl FnOnce() -> T) -> T {
    let outer = VERSION.replace(Some(version));
    let result = work();
    VERSION.set(outer);
    result
}

/// A field that cluster version `V` adds. Earlier versions do not write it, and read it as its default.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Since<const V: u32, T>(pub T);

type NextField = Since<{ rehearsal::NEXT.0 }, u8>;

impl<const V: u32, T> From<T> for Since<V, T> {
    fn from(value: T) -> Self {
        Self(value)
    }
}

impl<const V: u32, T> Since<V, T> {
    fn exists() -> bool {
        VERSION.get().expect("a type with a `Since` field must be encoded at a cluster version").0 >= V
    }
}

impl<const V: u32, T: Serialize> Serialize for Since<V, T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if Self::exists() { self.0.serialize(serializer) } else { serializer.serialize_unit() }
    }
}

impl<'de, const V: u32, T: Deserialize<'de> + Default> Deserialize<'de> for Since<V, T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        if Self::exists() { T::deserialize(deserializer).map(Self) } else { Ok(Self::default()) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    type Before = Vec<(u8, String)>;
    type After = Vec<(u8, Since<11, u64>, String)>;
    const OLD: ClusterVersion = ClusterVersion(10);
    const NEW: ClusterVersion = ClusterVersion(11);

    #[test]
    fn a_new_field_costs_nothing_until_its_version_and_is_never_dropped_unseen_after_it() {
        let (before, after): (Before, After) = (vec![(1, "a".into())], vec![(1, Since(0), "a".into())]);
        let old_bytes = encode(OLD, &vec![(1u8, Since::<11, u64>(7), "a")], Vec::new());
        assert_eq!(old_bytes, encode(OLD, &before, Vec::new()));
        assert_eq!(decode(OLD, &old_bytes), Ok(after.clone()));

        let new_bytes = encode(NEW, &after, Vec::new());
        assert_eq!(new_bytes.len(), old_bytes.len() + 1);
        assert_eq!(decode(NEW, &new_bytes), Ok(after));
        assert_eq!(decode::<Before>(NEW, &new_bytes), Err(Garbled));
    }

    #[test]
    fn a_message_names_its_version_without_a_byte_more_and_a_later_one_is_refused() {
        let message = encode_message(0xc1, ClusterVersion::NEWEST, &7u8);
        assert_eq!(split_message(&message), Ok((0xc1, ClusterVersion::NEWEST, &[7][..])));
        assert_eq!(split_message(&encode_message(0xc1, rehearsal::NEXT, &7u8)), Err(Garbled));
    }

    #[test]
    #[should_panic(expected = "must be encoded at a cluster version")]
    fn a_new_field_cannot_be_written_without_a_version() {
        _ = postcard::to_stdvec(&Since::<11, u64>(7));
    }
}
