//! One step of agreement, and when the next is due.

use std::time::Duration;

use super::Agreement;
use super::moves::Moves;

impl Agreement {
    /// Votes, decides and applies as far as the inputs allow, and then lets the `strategy` make its moves.
    pub fn tick(&mut self, now: Duration, strategy: impl FnOnce(&mut Moves)) {
        self.advance(now);
        strategy(&mut Moves::new(self));
        self.do_what_is_overdue();
        // In this order, a replica that has just fallen behind keeps the slots after its gap.
        self.spill();
        self.retire();
        self.clear_wal();
    }

    /// The first half of a tick, after which new writes and applied slots can be polled. A tick must follow soon.
    pub fn advance(&mut self, now: Duration) {
        self.handle_time(now);
        let quorum = self.identity.trust().quorum;
        self.check_identity();
        self.lanes.set_kept_elsewhere(self.kept_by_majority());
        self.deliver();
        self.run_pipeline();
        self.follow_moves();
        self.join_move_of_majority();
        // Review before anything is sent, so that a removed member receives nothing from after its removal.
        self.review_peers();
        if self.identity.trust().quorum < quorum && self.identity.standing.proven_from.is_none() {
            self.repeat_votes();
        }
    }

    /// The latest time at which to call [`Self::tick`], whatever the strategy thinks.
    pub fn next_tick(&self) -> Duration {
        let next_call = self.membership_check.next_tick(self.now).unwrap_or(Duration::MAX);
        self.backstop.next_look().min(self.announcer.deadline()).min(next_call)
    }
}
