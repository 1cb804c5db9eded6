//! Our own commands that another store has applied before ours has.
//!
//! The `handle_*` methods offer `answer` the tickets of such commands, in order. It returns whether the command's caller has
//! now had its reply. Such a command is never submitted again, and we keep only its place in the lane.

use std::ops::Range;

use super::{Agreement, LanePart};
use crate::checkpoint::Checkpoint;
use crate::members::MemberId;

impl Agreement {
    /// A peer says that it has applied the slot that took this `part`, and knows the outcomes of these of its
    /// `commands`. Nothing happens unless the part is of our present lane, and our store has not been given it.
    pub fn handle_applied_elsewhere(
        &mut self,
        from: MemberId,
        part: &LanePart,
        commands: Range<usize>,
        answer: impl FnMut(u64) -> bool,
    ) {
        // A peer that has forked shows it in the first status that it sends after hearing ours.
        let is_credible = self.applied().is_member(from)
            && self.listens_to(from)
            && self.peers.status(from).is_some_and(|status| status.knows_receiver);
        // A part whose tickets the store has taken has no places left.
        let places = self.own.places(part.batches.clone());
        let is_aligned = part.incarnation == self.incarnation()
            && part.batches.end <= self.own.end().count
            && places.len() == part.commands
            && commands.end <= part.commands;
        // An answered command no longer counts against our lane's bound, but its batch is still held.
        if is_credible && is_aligned && self.has_room_for_batches() {
            self.own.answer(places.start + commands.start..places.start + commands.end, answer);
        }
    }

    /// The batches of our lane that have a command whose outcome we would take from a peer, in order, with repeats.
    pub fn batches_without_outcomes(&self) -> impl Iterator<Item = u64> {
        self.own.unreported().take_while(|_| self.has_room_for_batches())
    }

    /// No peer can say what came of our commands in the first `count` batches. Those that a peer has applied, and whose
    /// tickets are `wanted`, enter the lane again. Each ticket then comes back from its later place alone.
    pub fn repeat_without_outcomes(&mut self, count: u64, wanted: impl Fn(u64) -> bool) {
        self.own
            .repeat_unreported(count.min(self.lanes.applied_somewhere().count(self.incarnation())), wanted);
    }

    /// The store has copied a peer's state, which contains the commands up to `checkpoint`. Call this before
    /// [`Self::handle_restored`], which submits again those that have had no reply.
    pub fn handle_skipped(&mut self, checkpoint: &Checkpoint, answer: impl FnMut(u64) -> bool) {
        // A cut that seals our lane no longer says how much of it was applied.
        if !checkpoint.cut.seals(self.incarnation()) {
            self.own.answer(self.own.places(0..checkpoint.cut.count(self.incarnation())), answer);
        }
    }
}
