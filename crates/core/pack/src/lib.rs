//! Compression for followers' feeds, copies of the state and backups.
//!
//! If two services' bytes were compressed together, one could write guesses and learn the other's secrets from the size of the
//! result, as in the CRIME attack on TLS. So the input is a list of [`Item`]s, each with its author. A *pack* has one zstd frame for each
//! author, and a table that puts the items back in order. Whoever unpacks it gets the items' bytes, joined, and needs to know
//! nothing of entries or authors.
//!
//! [`Writer`] and [`Reader`] do the same for a stream of any length. journal/compression.md has the reasons.

mod limits;
mod pack;
mod stream;

pub use self::pack::{Garbled, Item, pack, unpack};
pub use self::stream::{Reader, Writer};
