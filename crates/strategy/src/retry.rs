//! Makes up for lost messages and dead proposers in the slots before the tip.

use std::time::Duration;

use quorumline_agreement::limits::ASKED_SLOTS_MAX;
use quorumline_agreement::{Agreement, Moves};

use crate::peers::{Peer, Peers};
use crate::situation::Situation;

/// For how many retry delays a peer's claim to be ahead may keep us from helping ourselves.
const CLAIM_DELAY_FACTOR: u32 = 2;

#[derive(Debug, Default)]
pub(crate) struct Retry {
    retried_at: Duration,
    /// The first decision that we lack though a peer has it, and when to ask for it next.
    lacking: Option<(u64, Duration)>,
    attempts: usize,
    /// Our last applied slot, and when we first heard that a peer had applied the next.
    trailing: Option<(u64, Duration)>,
}

impl Retry {
    pub fn tick(&mut self, moves: &mut Moves, peers: &Peers, situation: &Situation) {
        let (Situation { now, retry_delay, .. }, applied) = (*situation, moves.applied().slot());
        self.trailing.take_if(|(slot, _)| *slot != applied);
        self.trailing = self.trailing.or((situation.furthest_applied > applied).then_some((applied, now)));
        let has_waited = |(_, since)| now > since + retry_delay * CLAIM_DELAY_FACTOR;
        if self.trailing.is_some_and(has_waited) || only_deaf_peers_have(applied + 1, moves, peers) {
            moves.give_up_on_claims();
        }

        let first_undecided = moves.tip().undecided.first().map_or(moves.tip().number, |slot| slot.number);
        if first_undecided <= situation.furthest_applied {
            self.ask_for_decisions(first_undecided, moves, peers, situation);
            // The peers that know the decision may never answer. A majority can find it again without them.
            if !moves.is_stalled() {
                return;
            }
        }
        if now < self.retried_at + retry_delay {
            return;
        }
        let is_slow = |slot: &_| moves.known_since(*slot).is_some_and(|since| now > since + retry_delay);
        let slow: Vec<_> =
            moves.tip().undecided.iter().copied().take(ASKED_SLOTS_MAX).take_while(is_slow).collect();
        for slot in slow {
            self.retried_at = now;
            moves.retry_slot(slot);
        }
    }

    /// Asks each peer that claims to have the decision in turn, the nearest first.
    fn ask_for_decisions(&mut self, first: u64, moves: &mut Moves, peers: &Peers, situation: &Situation) {
        let now = situation.now;
        let due = match self.lacking {
            Some((number, due)) if number == first => due,
            _ => {
                self.attempts = 0;
                self.lacking.insert((first, now + peers.slack())).1
            }
        };
        if now < due {
            return;
        }
        let mut sources: Vec<_> = peers.up().filter(|(_, peer)| has_slot(peer, first)).collect();
        sources.sort_by_key(|(_, peer)| (peer.is_suspected(), peer.distance()));
        if let Some(&(id, peer)) = sources.get(self.attempts % sources.len().max(1)) {
            self.lacking =
                Some((first, now + peer.distance().min(situation.retry_delay) + 2 * peer.link.slack()));
            self.attempts += 1;
            moves.ask_for_decisions(id, first);
        }
    }
}

fn has_slot(peer: &Peer, number: u64) -> bool {
    peer.status.as_ref().is_some_and(|status| (status.history_from..=status.applied).contains(&number))
}

/// Whether some peers have this slot, and each says that it hears nobody, so that it is no use waiting for them.
fn only_deaf_peers_have(number: u64, agreement: &Agreement, peers: &Peers) -> bool {
    let mut holders = peers.up().filter(|(_, peer)| has_slot(peer, number)).peekable();
    holders.peek().is_some() && holders.all(|(id, peer)| peer.is_deaf(id, agreement))
}
