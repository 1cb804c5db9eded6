//! What a survivor's WAL holds beyond the slots that it knows to be decided.
//!
//! An append is acknowledged once a majority has synced its votes. No replica waits to record the decision, since any majority
//! can find it again. A lone survivor of a crash cannot, though it may have acknowledged those appends itself. Its votes are
//! then the best evidence there is.

use bytes::Bytes;

use super::Agreement;
use crate::batch;
use crate::checkpoint::Checkpoint;
use crate::cut::{Cut, Prefix};

impl Agreement {
    /// The commands that follow the `stored` slot, slot by slot, if no majority has been met since the start: those that are
    /// decided, and those that most likely come next. The latter are a guess, so they must never be applied to a member's store.
    ///
    /// The slots of which we know come first, with their likeliest values. Then comes whatever else we hold of each lane,
    /// since a disk that was slower than the majority's may have a batch without the vote for it.
    pub fn salvage(&self, stored: &Checkpoint) -> [Vec<Vec<Bytes>>; 2] {
        if self.identity.has_waited() {
            Default::default()
        } else {
            self.beyond(stored, &mut stored.cut.clone())
        }
    }

    /// Every command that we hold beyond the `stored` slot, for a cluster that will never decide again. A replica that is lost may
    /// have acknowledged any of them. Those of [`Self::salvage`] come first, and then our present lane and what lies behind gaps.
    ///
    /// Each comes with whether it is known to be whole. The first after a gap may be the end of a command that was split.
    pub fn remains(&self, stored: &Checkpoint) -> Vec<(Bytes, bool)> {
        let mut covered = stored.cut.clone();
        let ordered = self.beyond(stored, &mut covered).into_iter().flatten().flatten();
        let mut commands = Vec::from_iter(ordered.map(|command| (command, true)));
        for (incarnation, lane) in self.lanes.iter().filter(|(it, _)| self.applied().is_member(it.member)) {
            let next = covered.count(incarnation);
            let batches = Vec::from_iter(lane.from(next).map(|(_, held)| held.batch().clone()));
            for run in batches.chunk_by(|earlier, later| earlier.header.index + 1 == later.header.index) {
                let numbered = batch::commands(run).enumerate();
                commands.extend(
                    numbered.map(|(number, (_, it))| (it.into(), number > 0 || run[0].header.index == next)),
                );
            }
        }
        commands
    }

    /// `covered` is moved past the batches that are taken.
    fn beyond(&self, stored: &Checkpoint, covered: &mut Cut) -> [Vec<Vec<Bytes>>; 2] {
        if stored.slot + 1 < self.history.first_number() || self.has_retired_next_slot() {
            return Default::default();
        }
        let applied =
            (stored.slot + 1..).map_while(|number| Some(self.history.get(number)?.value.cut.clone()));
        let mut era = self.applied().era.clone();
        let open = (self.applied().slot + 1..).map_while(|number| {
            let guess = self.recorder.get(era.slot(number))?.likeliest_value(&era)?.into_owned();
            era = era.after(number, &guess);
            Some(guess.cut.clone())
        });
        let is_earlier = |incarnation| incarnation != self.incarnation();
        let lanes =
            self.lanes.iter().filter(|(it, _)| is_earlier(*it) && self.applied().is_member(it.member));
        let held =
            lanes.map(|(incarnation, lane)| Cut::from_iter([Prefix { incarnation, count: lane.held() }]));

        let mut commands_of = |cut: Cut| {
            let batches = self.lanes.between(covered, &cut)?;
            covered.merge(&cut);
            Some(Vec::from_iter(batch::commands(&batches).map(|(_, command)| command.into())))
                .filter(|it| !it.is_empty())
        };
        [applied.filter_map(&mut commands_of).collect(), open.chain(held).filter_map(commands_of).collect()]
    }
}
