//! Puts each stub and its piece together again, in whichever order they arrive, and passes scattered pieces on.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use quorumline_version::ClusterVersion;

use super::message::{Half, Scattered, encode_receipt};
use crate::consensus::MemberId;
use crate::envelope::PIECE;
use crate::limits::{AHEAD_HALF_LIFETIME, AHEAD_HALVES_MAX, AHEAD_PATIENCE};

#[derive(Default)]
pub struct Incoming {
    /// One for each member.
    peers: BTreeMap<MemberId, Peer>,
}

#[derive(Default)]
struct Peer {
    /// The halves of its batches whose other half has not come, oldest first, each with the time at which it came.
    halves: VecDeque<(Duration, Half)>,
    /// Its pieces that came through other peers since our last receipt.
    received: Vec<u64>,
    /// Other origins' pieces that we are to pass on to it, oldest first.
    onward: VecDeque<(Duration, MemberId, u64, Bytes)>,
}

impl Incoming {
    /// Returns the message that this half completes.
    pub(super) fn handle_half(&mut self, now: Duration, origin: MemberId, half: Half) -> Option<Bytes> {
        let halves = &mut self.peers.get_mut(&origin)?.halves;
        let Some(index) = halves.iter().position(|(_, other)| other.id == half.id) else {
            halves.drain(..(halves.len() + 1).saturating_sub(AHEAD_HALVES_MAX));
            // The copy keeps a small stub from pinning a large receive buffer.
            let bytes = if half.tag == PIECE { half.bytes } else { Bytes::copy_from_slice(&half.bytes) };
            halves.push_back((now, Half { bytes, ..half }));
            return None;
        };
        if halves[index].1.tag == half.tag {
            return None;
        }
        let (_, other) = halves.remove(index)?;
        let (stub, piece) = if half.tag == PIECE { (other, half) } else { (half, other) };
        Some([stub.bytes, piece.bytes].concat().into())
    }

    pub(super) fn handle_scattered(
        &mut self,
        now: Duration,
        from: MemberId,
        Scattered { origin, id, onward, piece }: Scattered,
    ) -> Option<Bytes> {
        let bytes = Bytes::copy_from_slice(piece);
        let received = &mut self.peers.get_mut(&origin)?.received;
        if from == origin {
            for (_, peer) in self.peers.iter_mut().filter(|(to, _)| onward.contains(to)) {
                peer.onward.drain(..(peer.onward.len() + 1).saturating_sub(AHEAD_HALVES_MAX));
                peer.onward.push_back((now, origin, id, bytes.clone()));
            }
        } else if received.len() < AHEAD_HALVES_MAX {
            received.push(id);
        }
        self.handle_half(now, origin, Half { tag: PIECE, id, bytes })
    }

    /// The next piece of another origin's for this peer.
    pub fn poll_piece(&mut self, version: ClusterVersion, to: MemberId) -> Option<Bytes> {
        let (_, origin, id, piece) = self.peers.get_mut(&to)?.onward.pop_front()?;
        Some(Scattered { origin, id, onward: Vec::new(), piece: &piece }.encode(version))
    }

    pub fn poll_receipt(&mut self, version: ClusterVersion, to: MemberId) -> Option<Bytes> {
        let received = &mut self.peers.get_mut(&to)?.received;
        (!received.is_empty()).then(|| encode_receipt(version, &std::mem::take(received)))
    }

    /// Says who the other members are, and forgets what is too old to be of use.
    pub fn review(&mut self, now: Duration, members: impl Iterator<Item = MemberId> + Clone) {
        self.peers.retain(|id, _| members.clone().any(|member| member == *id));
        for id in members {
            let Peer { halves, onward, .. } = self.peers.entry(id).or_default();
            while halves.pop_front_if(|(at, _)| now > *at + AHEAD_HALF_LIFETIME).is_some() {}
            // By now the origin sends these itself.
            while onward.pop_front_if(|(at, ..)| now > *at + AHEAD_PATIENCE).is_some() {}
        }
    }
}
