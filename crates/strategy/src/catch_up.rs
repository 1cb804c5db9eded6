//! Whose state to copy when the slots that our store needs are gone.

use quorumline_agreement::{Agreement, MemberId};

use crate::peers::{Peer, Peers};

/// If the store must copy a peer, the peers that it could copy, best first. Those that are ahead may die
/// before they have helped, so every other member follows them.
pub(crate) fn sources(agreement: &Agreement, peers: &Peers) -> Option<Vec<MemberId>> {
    // A catch-up builds on what the store holds, and would hide a foreign history under the source's checkpoint.
    let must_copy = agreement.is_behind() && !agreement.has_slot_for_store() && !agreement.is_getting_on();
    (agreement.is_verified() && must_copy).then(|| {
        let ahead: Vec<_> = ahead(agreement, peers).map(|(id, _)| id).collect();
        let mut sources: Vec<_> =
            peers.all().filter(|(id, peer)| peer.is_member || ahead.contains(id)).collect();
        sources.retain(|(id, _)| agreement.diverged().all(|diverged| diverged != *id));
        sources.retain(|(id, _)| !agreement.is_said_to_be_removed(*id));
        sources.sort_by_key(|(id, peer)| {
            (
                peer.is_deaf(*id, agreement),
                !ahead.contains(id),
                !peer.is_current(),
                peer.is_suspected() || peer.suspects(agreement.me()),
                peer.distance(),
            )
        });
        sources.into_iter().map(|(id, _)| id).collect()
    })
}

/// Whether to give up copying the peers that were `asked`. None of them may ever help: they may be waiting
/// for us, or be members no longer. So the peer that is furthest ahead must be among them.
pub(crate) fn should_abandon(asked: &[MemberId], agreement: &Agreement, peers: &Peers) -> bool {
    let ranks =
        ahead(agreement, peers).map(|(id, peer)| (peer.applied(), peer.is_current(), asked.contains(&id)));
    let has_asked_removed = asked.iter().any(|id| agreement.is_said_to_be_removed(*id));
    agreement.has_slot_for_store() || has_asked_removed || ranks.max().is_some_and(|(.., is_asked)| !is_asked)
}

/// The peers that are ahead of our store.
fn ahead<'a>(agreement: &'a Agreement, peers: &'a Peers) -> impl Iterator<Item = (MemberId, &'a Peer)> {
    let delivered = agreement.delivered();
    peers
        .up()
        .filter(move |(id, peer)| Some(peer.applied()) > delivered && !agreement.is_said_to_be_removed(*id))
}
