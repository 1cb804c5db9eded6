//! Puts each stub and its piece together again, in whichever order they arrive.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;

use super::Half;
use crate::consensus::MemberId;
use crate::consensus::limits::BATCH_BYTES_MAX;
use crate::envelope::PIECE;
use crate::limits::AHEAD_HALVES_MAX;

#[derive(Default)]
pub struct Incoming {
    /// For each peer, the halves whose other half has not come, oldest first.
    halves: BTreeMap<MemberId, VecDeque<Half>>,
}

impl Incoming {
    /// Returns the whole message, if it is one or completes one. Halves are kept only if `is_member`.
    pub fn handle_message(&mut self, from: MemberId, message: Bytes, is_member: bool) -> Option<Bytes> {
        let Some(half) = Half::decode(&message) else { return Some(message) };
        if !is_member || half.bytes.len() > BATCH_BYTES_MAX {
            return None;
        }
        let halves = self.halves.entry(from).or_default();
        let Some(index) = halves.iter().position(|other| other.id == half.id && other.tag != half.tag) else {
            halves.drain(..(halves.len() + 1).saturating_sub(AHEAD_HALVES_MAX));
            // The copy keeps a small stub from pinning a large receive buffer.
            halves.push_back(Half { bytes: Bytes::copy_from_slice(&half.bytes), ..half });
            return None;
        };
        let other = halves.remove(index)?;
        let (stub, piece) = if half.tag == PIECE { (other, half) } else { (half, other) };
        Some([stub.bytes, piece.bytes].concat().into())
    }

    pub fn retain_peers(&mut self, keep: impl Fn(MemberId) -> bool) {
        self.halves.retain(|peer, _| keep(*peer));
    }
}
