//! Whether both ends have the same stream of bytes.
//!
//! A proxy that speaks gRPC gives each end a stream of its own, and yet passes the token on. So each end shows the other a
//! checksum of the first bytes that it has read, which the other must have written.

use crate::limits::PROVEN_BYTES_MAX;

/// What has crossed the TCP socket in one direction: before the shortcut was opened, or for what was written, proved.
#[derive(Clone, Default)]
pub struct Crossed {
    pub(crate) count: u64,
    head: Vec<u8>,
}

/// The CRC-32 of the first so many bytes.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Proof {
    pub length: u16,
    pub checksum: u32,
}

impl Crossed {
    pub fn extend(&mut self, bytes: &[u8]) {
        self.count += bytes.len() as u64;
        self.head.extend_from_slice(&bytes[..bytes.len().min(PROVEN_BYTES_MAX - self.head.len())]);
    }

    pub(crate) fn proof(&self) -> Proof {
        Proof { length: self.head.len() as u16, checksum: crc32fast::hash(&self.head) }
    }

    pub(crate) fn bears_out(&self, Proof { length, checksum }: Proof) -> bool {
        self.head.get(..length.into()).is_some_and(|head| crc32fast::hash(head) == checksum)
    }
}
