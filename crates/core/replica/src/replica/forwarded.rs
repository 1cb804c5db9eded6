//! Answering our callers with the [outcomes](crate::outcomes) that peers forward, while our own store is late.

use std::time::Duration;

use super::{News, Replica};
use crate::outcomes::Forwarded;
use crate::unapplied::Reported;

impl<T> Replica<T> {
    pub(super) fn pass_on_outcomes(&mut self, now: Duration) {
        let (status, members) = (&self.status.consensus, self.consensus.members());
        let peers = members.list.iter().filter(|member| member.id != self.status.me).map(|member| {
            let peer = status.peers.iter().find(|peer| peer.id == member.id)?;
            (peer.is_heard() && !status.diverged.contains(&peer.id)).then_some(peer.applied_slot)
        });
        self.opinions.review(now, peers);
        while let Some((from, forwarded)) = self.outcomes.poll_due(now) {
            self.opinions.add(now, from, forwarded);
        }
        while let Some((from, forwarded)) = self.opinions.poll(now) {
            if self.consensus.agreement().believes_outcomes_of(from)
                && let Some(Forwarded { part, skipped, outcomes, position }) =
                    self.unapplied.handle_forwarded(forwarded)
            {
                let (commands, mut outcomes) = (skipped..skipped + outcomes.len(), outcomes.into_iter());
                let answer =
                    |ticket| self.waiters.handle_forwarded(now, ticket, outcomes.next().flatten(), position);
                self.consensus.handle_applied_elsewhere(from, &part, commands, answer);
            }
        }
        while let Some(Reported { ticket, outcome, position, .. }) = self.unapplied.poll_due(now) {
            self.waiters.handle_forwarded(now, ticket, outcome, position);
        }
    }

    /// The first batch of our lane whose outcomes the store has yet to give.
    pub(super) fn first_unapplied_batch(&self) -> u64 {
        let agreement = self.consensus.agreement();
        self.unapplied.first_batch(agreement.incarnation()).unwrap_or_else(|| agreement.own_delivered())
    }

    /// Makes up for outcomes that were lost, on their way to a peer or to us.
    pub(super) fn review_outcomes(&mut self, now: Duration) {
        let peers = &self.status.consensus.peers;
        self.outcomes
            .repeat(now, |id, slot| peers.iter().any(|peer| peer.id == id && peer.applied_slot < slot));
        let agreement = self.consensus.agreement();
        let ahead =
            peers.iter().filter(|peer| peer.is_heard() && peer.applied_slot > agreement.applied().slot());
        let incarnation = agreement.incarnation();
        let forgotten = self.outcomes.ask_for_overdue(
            now,
            (
                incarnation,
                agreement.lanes().applied_somewhere().count(incarnation),
                agreement.own_lane().count,
            ),
            agreement.batches_without_outcomes(),
            ahead.map(|peer| peer.id),
        );
        if let Some(count) = forgotten {
            self.consensus.repeat_without_outcomes(count, |ticket| self.waiters.awaits_outcome(ticket));
            self.waiters.handle_repeated();
            self.news = News::Fresh;
        }
    }
}
