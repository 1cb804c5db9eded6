//! Answers this replica's own commands when a peer's store has applied them before the local store.
//!
//! The `handle_*` methods call `answer` with the ticket of each such command, in order. `answer` returns whether the
//! command's caller has now had its reply. An answered command is never submitted again, and only its place in the lane
//! is kept.

use std::ops::Range;

use super::{Agreement, LanePart};
use crate::checkpoint::Checkpoint;
use crate::members::MemberId;

impl Agreement {
    /// Whether this peer's outcomes are those of our log.
    pub fn believes_outcomes_of(&self, from: MemberId) -> bool {
        // A forked peer reveals the fork in the first status that it sends after hearing ours, so wait for that status.
        self.applied().is_member(from)
            && self.listens_to(from)
            && self.peers.status(from).is_some_and(|status| status.knows_receiver)
    }

    /// Handles a peer's report that it has applied `part`, and knows the outcomes of the `commands` within it. The
    /// report is ignored unless the part belongs to our current lane and our store has not been given it yet.
    pub fn handle_applied_elsewhere(
        &mut self,
        from: MemberId,
        part: &LanePart,
        commands: Range<usize>,
        answer: impl FnMut(u64) -> bool,
    ) {
        // If the store has already taken this part, `places` is empty and the check below fails.
        let places = self.own.places(part.batches.clone());
        let is_aligned = part.incarnation == self.incarnation()
            && part.batches.end <= self.own.end().count
            && self.own.has_all_places_from(part.batches.start)
            && places.len() == part.commands
            && commands.end <= part.commands;
        // An answered command no longer counts against the lane's limit although its batch stays in memory, so check
        // the memory limit here.
        if self.believes_outcomes_of(from) && is_aligned && self.has_room_for_own_batches() {
            self.own.answer(places.start + commands.start..places.start + commands.end, answer);
        }
    }

    /// The index of the batch of each own command that still awaits an outcome from a peer, in order. A batch appears
    /// once for each such command.
    pub fn batches_without_outcomes(&self) -> impl Iterator<Item = u64> {
        self.own.unreported().take_while(|_| self.has_room_for_own_batches())
    }

    /// Gives up waiting for peers to report outcomes for the first `count` batches. Commands there that a peer has
    /// applied, and whose tickets are still `wanted`, enter the lane again. Their tickets are then returned only from
    /// the later place.
    pub fn repeat_without_outcomes(&mut self, count: u64, wanted: impl Fn(u64) -> bool) {
        self.own
            .repeat_unreported(count.min(self.lanes.applied_somewhere().count(self.incarnation())), wanted);
    }

    /// The store has copied a peer's state, which contains the commands up to `checkpoint`. Call this before
    /// [`Self::handle_restored`], which submits again those that have had no reply.
    pub fn handle_skipped(&mut self, checkpoint: &Checkpoint, answer: impl FnMut(u64) -> bool) {
        // Once a cut seals our lane, it no longer records how many of the lane's batches were applied.
        if !checkpoint.cut.seals(self.incarnation()) {
            self.own.answer(self.own.places(0..checkpoint.cut.count(self.incarnation())), answer);
        }
    }
}
