//! Recovers from lost messages and dead proposers in the slots before the tip.

use std::time::Duration;

use quorumline_agreement::limits::ASKED_SLOTS_MAX;
use quorumline_agreement::{Agreement, MemberId, Moves};

use crate::peers::{Pace, Peers};
use crate::situation::Situation;

/// For how many retry delays we wait on a peer that claims to be ahead, before we decide the slots again ourselves.
const CLAIM_DELAY_FACTOR: u32 = 2;

#[derive(Debug, Default)]
pub(crate) struct Retry {
    retried_at: Duration,
    /// The first decision that we lack though a peer has it, and since when.
    lacking: Option<(u64, Duration)>,
    /// The last request for decisions: its first slot, to whom it went, and when.
    asked: Option<(u64, MemberId, Duration)>,
    /// How many requests in a row were not answered in full and in time.
    attempts: usize,
    /// Our last applied slot, and when we first heard that a peer had applied the next.
    trailing: Option<(u64, Duration)>,
}

impl Retry {
    pub fn tick(&mut self, moves: &mut Moves, peers: &Peers, situation: &Situation) {
        let (Situation { now, pace: Pace { retry_delay, .. }, .. }, applied) =
            (*situation, moves.applied().slot());
        self.trailing.take_if(|(slot, _)| *slot != applied);
        self.trailing = self.trailing.or((situation.furthest_applied > applied).then_some((applied, now)));
        let has_waited = |(_, since)| now > since + retry_delay * CLAIM_DELAY_FACTOR;
        if self.trailing.is_some_and(has_waited) || only_deaf_peers_have(applied + 1, moves, peers) {
            moves.give_up_on_claims();
        }

        let first_undecided = moves.tip().undecided.first().map_or(moves.tip().number, |slot| slot.number);
        if first_undecided <= situation.furthest_applied {
            // A closed tip with nothing undecided before it is as far ahead of our applied slot as we may go.
            if moves.tip().is_open || !moves.tip().undecided.is_empty() {
                self.ask_for_decisions(first_undecided, moves, peers, situation);
            }
            // A minority that knows the decisions may never answer, or may hand over one now and then. A majority
            // can find them again without it, so we leave the slots to the peers only if more than a minority has them.
            let holders = peers.up().filter(|(_, peer)| peer.has_slot(first_undecided)).count();
            if holders + moves.members().quorum() > moves.members().voters().count() && !moves.is_stalled() {
                return;
            }
        } else {
            (self.asked, self.attempts) = (None, 0);
        }
        if now < self.retried_at + retry_delay {
            return;
        }
        let is_slow =
            |slot: &_| moves.known_since(*slot).is_some_and(|since| now > since + situation.patience());
        let slow: Vec<_> =
            moves.tip().undecided.iter().copied().take(ASKED_SLOTS_MAX).take_while(is_slow).collect();
        for slot in slow {
            self.retried_at = now;
            moves.retry_slot(slot);
        }
    }

    /// Asks each peer that claims to have the decision in turn, the nearest first. A request covers many slots,
    /// so we ask again only when we need one beyond them, or when its time is up.
    fn ask_for_decisions(&mut self, first: u64, moves: &mut Moves, peers: &Peers, situation: &Situation) {
        let now = situation.now;
        self.lacking.take_if(|(number, _)| *number != first);
        let (_, since) = *self.lacking.get_or_insert((first, now));
        match self.asked {
            None if now < since + situation.pace.slack => return,
            Some((from, id, asked_at)) if (from..from + ASKED_SLOTS_MAX as u64).contains(&first) => {
                if peers.get(id).is_some_and(|peer| now < asked_at + peer.answer_time()) {
                    return;
                }
                self.attempts += 1;
            }
            _ => {}
        }
        let mut sources: Vec<_> = peers.alive().filter(|(_, peer)| peer.has_slot(first)).collect();
        sources.sort_by_key(|(_, peer)| (peer.is_suspected(), peer.distance()));
        if let Some(&(id, _)) = sources.get(self.attempts % sources.len().max(1)) {
            self.asked = Some((first, id, now));
            moves.ask_for_decisions(id, first);
        }
    }
}

/// Whether some peers have this slot, and each says that it hears nobody, so that it is no use waiting for them.
fn only_deaf_peers_have(number: u64, agreement: &Agreement, peers: &Peers) -> bool {
    let mut holders = peers.up().filter(|(_, peer)| peer.has_slot(number)).peekable();
    holders.peek().is_some() && holders.all(|(id, peer)| peer.is_deaf(id, agreement))
}
