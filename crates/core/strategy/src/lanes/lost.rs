//! Batches that have gone down with their owner.
//!
//! When several sites are cut off together, the first proposer's last openings may name batches that reached it, and
//! none of the survivors. Nobody can back those openings, so their slots stay undecided until the survivors hedge there.

use quorumline_agreement::{Agreement, Prefix};

use crate::peers::{Peer, Peers};

/// Whether the first opening that awaits our vote names a batch that no replica in reach has or will get.
///
/// What a peer says that it holds is final once it suspects all whom we suspect. Until then, any of
/// those may still be passing the batch on to it.
pub(crate) fn names_lost_batch(agreement: &Agreement, peers: &Peers) -> bool {
    let silent = || peers.all().filter(|(_, peer)| peer.is_member && peer.is_suspected()).map(|(id, _)| id);
    let is_lost = |Prefix { incarnation, count }| {
        let never_gets = |peer: &Peer| peer.held(incarnation) < count && silent().all(|id| peer.suspects(id));
        silent().any(|id| id == incarnation.member)
            && agreement.lanes().get(incarnation).is_none_or(|lane| lane.held() < count)
            && peers.responsive().all(|(_, peer)| never_gets(peer))
    };
    agreement.awaited_cut().is_some_and(|cut| cut.prefixes().any(is_lost))
}
