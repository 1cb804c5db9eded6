//! What a starting process does about an *accuser*: a peer that remembers votes of our disk that the disk lacks.
//!
//! Either our disk is old, or one of the two is from a copy of the cluster. A replica that has synced nothing since the
//! copy finds nothing wrong with either, and makes a majority with each. So its support must not decide the matter.
//!
//! These rules hold while the accuser is heard. If our disk may simply be old, it is also [in doubt](crate::identity) for good.

use std::time::Duration;

use super::{FIRST_HAND_ONLY, Handshake, Handshakes};
use crate::limits::STATUS_LIFETIME;
use crate::members::{DiskId, MemberId};

impl Handshakes {
    /// A peer that has fallen silent no longer counts, since it may have stopped as forked.
    fn accusers(&self, now: Duration, disk: DiskId) -> impl Iterator<Item = (MemberId, &Handshake)> {
        let heard = self.peers.iter().filter(move |(_, peer)| now <= peer.heard_at + STATUS_LIFETIME);
        heard.filter(move |(_, peer)| peer.ours.accuses == Some(disk)).map(|(id, peer)| (*id, peer))
    }

    /// Whether our disk looks like an old state of the one that an accuser remembers. It must then not begin to vote,
    /// whatever else we hold against each other.
    pub fn is_accused(&self, now: Duration, disk: DiskId) -> bool {
        self.accusers(now, disk).any(|(_, peer)| peer.ours.may_be_old)
    }

    /// Whether this peer's support counts: it has checked each of our accusers too, and found fault with it.
    ///
    /// An accuser may have no link to the peer, and must not keep a majority from starting. So after [`FIRST_HAND_ONLY`]
    /// it is enough that the accuser has not won the peer's support.
    pub(super) fn sides_with_us(&self, now: Duration, disk: DiskId, peer: &Handshake) -> bool {
        let Some(hello) = &peer.hello else { return false };
        self.accusers(now, disk).all(|(id, accuser)| {
            let has_support = accuser.hello.as_ref().is_some_and(|its| its.supporters.contains(&hello.disk));
            hello.doubted.contains(&id) || (now >= peer.met_at + FIRST_HAND_ONLY && !has_support)
        })
    }

    /// The peers whose hellos we have checked, and do not support.
    pub fn doubted(&self) -> Vec<MemberId> {
        let peers = self.peers.iter().filter(|(_, peer)| peer.hello.is_some() && !peer.ours.finding.supports);
        peers.map(|(id, _)| *id).collect()
    }
}
