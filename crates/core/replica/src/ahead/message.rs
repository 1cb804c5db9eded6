//! The messages that carry a large value ahead of the lane.
//!
//! ```text
//! piece       0x82, ID: u64, the last BATCH_BYTES_MAX bytes of a batch's message
//! stub        0x83, ID: u64, the rest of that message
//! scattered   0x87 and the cluster version, (origin, ID, the peers to pass it on to, the piece)      from version 4 on
//! receipt     0x88 and the cluster version, the IDs of the pieces that other peers have passed on    from version 4 on
//! ```

use bytes::Bytes;
use quorumline_version::{ClusterVersion, codec};
use serde::{Deserialize, Serialize};

use crate::consensus::MemberId;
use crate::consensus::limits::BATCH_BYTES_MAX;
use crate::envelope::{PIECE, RECEIPT, SCATTERED, STUB};

/// One of the two halves of a batch's message.
pub struct Half {
    /// [`PIECE`] or [`STUB`].
    pub tag: u8,
    /// Names the piece. The origin counts on from a random number at each start, so it never uses an ID twice.
    pub id: u64,
    pub bytes: Bytes,
}

impl Half {
    pub fn encode(&self) -> Bytes {
        [&[self.tag][..], &self.id.to_be_bytes(), &self.bytes].concat().into()
    }

    pub fn decode(message: &Bytes) -> Option<Self> {
        let (&tag, rest) = message.split_first().filter(|(tag, _)| [PIECE, STUB].contains(tag))?;
        let (id, bytes) = rest.split_first_chunk().filter(|(_, bytes)| bytes.len() <= BATCH_BYTES_MAX)?;
        Some(Self { tag, id: u64::from_be_bytes(*id), bytes: message.slice_ref(bytes) })
    }
}

/// A piece on either hop of its way through another peer.
#[derive(Debug, Serialize, Deserialize)]
pub struct Scattered<'a> {
    pub origin: MemberId,
    pub id: u64,
    /// Empty on the second hop.
    pub onward: Vec<MemberId>,
    #[serde(serialize_with = "as_bytes")]
    pub piece: &'a [u8],
}

impl Scattered<'_> {
    pub fn encode(&self, version: ClusterVersion) -> Bytes {
        codec::encode_message(SCATTERED, version, self).into()
    }
}

/// Serde would otherwise write a slice one byte at a time.
fn as_bytes<S: serde::Serializer>(bytes: &[u8], serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_bytes(bytes)
}

pub fn encode_receipt(version: ClusterVersion, ids: &[u64]) -> Bytes {
    codec::encode_message(RECEIPT, version, &ids).into()
}
