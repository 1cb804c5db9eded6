//! Whose state to copy when the slots that our store needs are gone.

use std::time::Duration;

use quorumline_agreement::limits::LAG_SLOTS_MAX;
use quorumline_agreement::{Agreement, MemberId};

use crate::peers::{Peer, Peers};

/// The first timeout of a catch-up. It equals a transfer's timeout for one response.
const PATIENCE_MIN: Duration = Duration::from_secs(10);
/// Slots are too slow if they would need more than so many of those times to close the gap.
const TRICKLE_PATIENCES_MAX: u64 = 16;

/// If the store must copy a peer, the peers that it could copy, best first. Those that are ahead may die
/// before they have helped, so every other member follows them.
pub(crate) fn sources(agreement: &Agreement, peers: &Peers) -> Option<Vec<MemberId>> {
    sources_if(agreement.is_behind() && !agreement.is_getting_on(), agreement, peers)
}

/// The same at a gap in the spilled slots. Other lagging replicas may hold its slots, but they hand those over too slowly.
pub(crate) fn sources_for_gap(agreement: &Agreement, peers: &Peers) -> Option<Vec<MemberId>> {
    sources_if(agreement.is_at_gap() && stays_far_behind(agreement, peers), agreement, peers)
}

/// The same beside slots that come from lagging peers alone, and too slowly.
pub(crate) fn sources_beside(
    trickle: &Trickle,
    agreement: &Agreement,
    peers: &Peers,
) -> Option<Vec<MemberId>> {
    sources_if(trickle.is_too_slow, agreement, peers)
}

fn sources_if(is_wanted: bool, agreement: &Agreement, peers: &Peers) -> Option<Vec<MemberId>> {
    // A catch-up builds on what the store holds, and would hide a foreign history under the source's checkpoint.
    (is_wanted && agreement.is_verified() && !agreement.has_slot_for_store()).then(|| {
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

/// Whether to abandon a catch-up from the peers that were `asked`. Those peers may be waiting for us or may have been
/// removed, so the catch-up goes on only if the peer that is furthest ahead is among them.
pub(crate) fn should_abandon(asked: &[MemberId], agreement: &Agreement, peers: &Peers) -> bool {
    let ranks =
        ahead(agreement, peers).map(|(id, peer)| (peer.applied(), peer.is_current(), asked.contains(&id)));
    let has_asked_removed = asked.iter().any(|id| agreement.is_said_to_be_removed(*id));
    (agreement.has_slot_for_store() && !stays_far_behind(agreement, peers))
        || has_asked_removed
        || ranks.max().is_some_and(|(.., is_asked)| !is_asked)
}

/// Whether slots reach the store too slowly for it to catch up by them. Giving the store such a slot would discard all
/// that a catch-up has fetched, and would still answer no recent append. Agreement keeps applying slots, so the store
/// can take them later if they do close the gap.
pub(crate) fn stays_far_behind(agreement: &Agreement, peers: &Peers) -> bool {
    let far = agreement.applied().slot() + LAG_SLOTS_MAX;
    agreement.outrun_by() > 0
        && ahead(agreement, peers).any(|(id, peer)| peer.applied() > far && !peer.is_deaf(id, agreement))
        && !agreement.is_waiting_for_store()
}

/// Limits how long a catch-up may keep the store from applying an available slot. The peers that are ahead may be
/// unable to serve, and be waiting for this store. The timeout doubles each time it ends a catch-up, so a transfer of
/// any length eventually completes.
#[derive(Debug, Default)]
pub(crate) struct CatchUpTimeout {
    /// While the next slot is available: the store's last slot, and the deadline for taking the next (`None` means at
    /// once).
    waiting: Option<(u64, Option<Duration>)>,
    /// How often the timeout has expired since we were last current.
    doublings: u32,
    has_run_out: bool,
}

impl CatchUpTimeout {
    /// The slot after `next_to` is at hand. It may wait only if it came while we were far behind.
    pub fn tick(&mut self, now: Duration, next_to: Option<u64>, is_far_behind: bool, is_current: bool) {
        if let Some((_, Some(_))) = self.waiting.take_if(|(slot, _)| Some(*slot) != next_to) {
            self.doublings += u32::from(self.has_run_out);
        }
        if is_current {
            self.doublings = 0;
        }
        let due_at = is_far_behind.then(|| now + PATIENCE_MIN * 2u32.saturating_pow(self.doublings));
        self.waiting = self.waiting.or(next_to.map(|slot| (slot, due_at)));
        self.has_run_out = self.waiting.is_some_and(|(_, due_at)| due_at.is_none_or(|at| now >= at));
    }

    /// Whether the timeout has ended a catch-up since we were last current.
    pub fn has_ever_run_out(&self) -> bool {
        self.doublings > 0 || self.has_run_out && self.waiting.is_some_and(|(_, due_at)| due_at.is_some())
    }

    pub fn has_run_out(&self) -> bool {
        self.has_run_out
    }
}

/// Watches the gap to the log's end while no current peer has our next slot. A lagging peer that has it may hand over slots
/// more slowly than the log grows, and never drop them.
#[derive(Debug, Default)]
pub(crate) struct Trickle {
    /// When the gap was last measured, and how many slots it had.
    measured: Option<(Duration, u64)>,
    is_too_slow: bool,
}

impl Trickle {
    pub fn tick(&mut self, now: Duration, agreement: &Agreement, peers: &Peers) {
        let applied = agreement.applied().slot();
        let gap = peers.up().map(|(_, peer)| peer.applied().saturating_sub(applied)).max().unwrap_or(0);
        let is_supplied = peers.up().any(|(_, peer)| peer.is_current() && peer.has_slot(applied + 1));
        match self.measured {
            _ if is_supplied || !stays_far_behind(agreement, peers) => *self = Self::default(),
            Some((at, _)) if now < at + PATIENCE_MIN => {}
            before => {
                let is_too_slow =
                    before.is_some_and(|(_, slots)| gap > slots - slots / TRICKLE_PATIENCES_MAX);
                *self = Self { measured: Some((now, gap)), is_too_slow };
            }
        }
        // A catch-up has closed most of the gap, and the slots may do for the rest.
        self.is_too_slow &= self.measured.is_some_and(|(_, slots)| gap > slots / 2);
    }
}

/// The peers that are ahead of our store.
fn ahead<'a>(agreement: &'a Agreement, peers: &'a Peers) -> impl Iterator<Item = (MemberId, &'a Peer)> {
    let delivered = agreement.delivered();
    peers
        .up()
        .filter(move |(id, peer)| Some(peer.applied()) > delivered && !agreement.is_said_to_be_removed(*id))
}
