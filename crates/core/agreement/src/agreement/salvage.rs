//! What a survivor's WAL holds beyond the slots that it knows to be decided.
//!
//! An append is acknowledged once a majority has synced its votes. No replica waits to record the decision, since any majority
//! can find it again. A lone survivor of a crash cannot, though it may have acknowledged those appends itself. Its votes are
//! then the best evidence there is.

use bytes::Bytes;

use super::Agreement;
use crate::batch;
use crate::checkpoint::Checkpoint;
use crate::codec::encode;
use crate::cut::{Cut, Prefix};
use crate::wal::Record;

impl Agreement {
    /// The commands that follow the `stored` slot, slot by slot, if no majority has been met since the start: those that are
    /// decided, and those that most likely come next. The latter are a guess, so they must never be applied to a member's store.
    ///
    /// The slots of which we know come first, with their likeliest values. Then comes whatever else we hold of each lane,
    /// since a disk that was slower than the majority's may have a batch without the vote for it.
    pub fn salvage(&self, stored: &Checkpoint) -> [Vec<Vec<Bytes>>; 2] {
        if self.identity.has_waited()
            || stored.slot + 1 < self.history.first_number()
            || self.has_retired_next_slot()
        {
            return Default::default();
        }
        let covered = &mut stored.cut.clone();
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

    /// The batches and decisions in memory, as records for [`Remains`](crate::Remains). The WAL may lack them, or have given them up.
    pub fn records_in_memory(&self) -> Vec<Bytes> {
        let applied = (self.history.first_number()..).map_while(|number| self.history.get(number));
        let held = self.lanes.iter().flat_map(|(_, lane)| lane.from(0).map(|(_, held)| held.batch()));
        let decisions = applied.map(|slot| (slot.id, &slot.value)).chain(self.recorder.decisions());
        let decisions =
            decisions.map(|(slot, value)| encode(&Record::Decided { slot, value: value.clone() }));
        held.map(|batch| batch.encoded.clone()).chain(decisions).collect()
    }
}
