//! The rights at each position at which an archive knows them, in all its histories, and what of them stays in a restore.
//!
//! From cluster version 5 on, a piece also has the latest changes, so each request's effect is known. Otherwise only the difference
//! between two pieces is. journal/restrictions-across-histories.md has the reasons.

use bytes::Bytes;
use quorumline_state::{KeptRights, RightsChanges, RightsKeys, differences};

use crate::error::{Error, Result};

#[derive(Default)]
pub struct PastRights {
    /// In order of position, and so of time.
    steps: Vec<Step>,
    /// Those of the last step.
    last: RightsKeys,
    /// The first steps of histories of which nothing shows where they began.
    pub unrooted: Vec<u64>,
}

struct Step {
    position: u64,
    /// How its rights differ from those of the step before.
    changes: Vec<(Bytes, Option<Bytes>)>,
    /// At most one request has changed them since the last step that it descends from.
    is_exact: bool,
}

fn apply(changes: &[(Bytes, Option<Bytes>)], rights: &mut RightsKeys) {
    for (key, value) in changes.iter().cloned() {
        match value {
            Some(value) => rights.insert(key, value),
            None => rights.remove(&key),
        };
    }
}

fn changes(before: &RightsKeys, after: &RightsKeys) -> Vec<(Bytes, Option<Bytes>)> {
    differences(before, after).into_iter().map(|key| (key.clone(), after.get(key).cloned())).collect()
}

impl PastRights {
    /// Takes a piece's rights, and the changes that have led to them. An error leaves all as it was.
    pub fn add(&mut self, position: u64, rights: &RightsKeys, log: Option<&RightsChanges>) -> Result<()> {
        if let Some(log) = log {
            let (mut past, mut requests) = (rights.clone(), Vec::new());
            for at in log.positions().rev().take_while(|at| !self.is_exact_at(*at)) {
                let written = log.undo(at, &mut past);
                requests
                    .push((at, written.map_err(|_| Error::Damaged("its changes do not fit its rights"))?));
            }
            if requests.len() == log.positions().count() {
                self.insert(log.complete_from(), &past, false);
            }
            for (at, written) in requests.into_iter().rev() {
                apply(&written, &mut past);
                self.insert(at, &past, true);
            }
        }
        self.insert(position, rights, log.is_some_and(|it| it.complete_from() < position));
        Ok(())
    }

    /// The rights at `position` were the same as at the step `same_as`, or else at the last before it.
    pub fn add_unchanged(&mut self, position: u64, same_as: u64) {
        if let Some(index) = self.steps.iter().rposition(|it| it.position <= same_as) {
            self.insert(position, &self.rights_at(index), false);
        }
    }

    fn index_of(&self, position: u64) -> std::result::Result<usize, usize> {
        self.steps.binary_search_by_key(&position, |it| it.position)
    }

    fn is_exact_at(&self, position: u64) -> bool {
        self.index_of(position).is_ok_and(|index| self.steps[index].is_exact)
    }

    fn insert(&mut self, position: u64, rights: &RightsKeys, is_exact: bool) {
        match self.index_of(position) {
            Ok(index) => self.steps[index].is_exact |= is_exact,
            Err(index) if index == self.steps.len() => {
                let changes = changes(&self.last, rights);
                apply(&changes, &mut self.last);
                self.steps.push(Step { position, changes, is_exact });
            }
            // A successor can know more of the history that it has left than the archive did.
            Err(index) => {
                let before = index.checked_sub(1).map(|it| self.rights_at(it)).unwrap_or_default();
                self.steps[index].changes = changes(rights, &self.rights_at(index));
                self.steps.insert(index, Step { position, changes: changes(&before, rights), is_exact });
            }
        }
    }

    fn rights_at(&self, index: usize) -> RightsKeys {
        let mut rights = RightsKeys::new();
        self.steps[..=index].iter().for_each(|step| apply(&step.changes, &mut rights));
        rights
    }

    /// What is left of the rights that the log had at `position`, and the keys that depend on what the archive cannot tell.
    pub fn kept(
        &self,
        then: &RightsKeys,
        position: u64,
        descends: impl Fn(u64, u64) -> bool,
    ) -> (KeptRights, Vec<Bytes>) {
        let first_later = self.steps.partition_point(|it| it.position <= position);
        let (mut kept, mut bounds) = (KeptRights::new(then.clone()), None::<[KeptRights; 2]>);
        let mut after = first_later.checked_sub(1).map(|it| self.rights_at(it)).unwrap_or_default();
        let (mut before, mut last, mut has_left) = (then.clone(), position, false);
        for (index, step) in self.steps.iter().enumerate().skip(first_later) {
            apply(&step.changes, &mut after);
            let goes_on = descends(step.position, last);
            if !goes_on {
                // If it began before the archive does, the oldest step is the nearest there is.
                let start = self.steps[..index].iter().rposition(|it| descends(step.position, it.position));
                let is_then = start.is_none_or(|it| it < first_later) && descends(step.position, position);
                before =
                    if is_then || index == 0 { then.clone() } else { self.rights_at(start.unwrap_or(0)) };
            }
            has_left |= !goes_on || self.unrooted.contains(&step.position);
            // If its start is not known, a history may have inherited a right that another took away later.
            let (gives_back, is_open) = (goes_on || step.is_exact, has_left && !step.is_exact);
            if is_open {
                bounds.get_or_insert_with(|| [kept.clone(), kept.clone()]);
            }
            kept.follow(&before, &after, gives_back);
            match &mut bounds {
                // It may have removed all that it lacks, and granted all that it has.
                Some([least, most]) if is_open => {
                    least.follow(&least.rights().clone(), &after, false);
                    let mut shared = after.clone();
                    shared.retain(|key, value| most.rights().get(key) == Some(value));
                    most.follow(&shared, &after, true);
                }
                bounds => bounds.iter_mut().flatten().for_each(|it| it.follow(&before, &after, gives_back)),
            }
            match goes_on && index > first_later {
                true => apply(&step.changes, &mut before),
                false => before.clone_from(&after),
            }
            last = step.position;
        }
        let open = bounds.iter().flat_map(|[least, most]| differences(least.rights(), most.rights()));
        (kept, open.cloned().collect())
    }
}
