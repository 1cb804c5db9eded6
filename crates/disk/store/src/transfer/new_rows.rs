//! The rows that a catch-up has received, kept as their difference from the store's own.
//!
//! The tables may fill most of the memory, so there is no room for a second set. The store's own stand still during a catch-up, and
//! are changed in place at its end.

use std::collections::BTreeMap;

use bytes::Bytes;
use itertools::{EitherOrBoth, Itertools};
use quorumline_state::{Change, Machine};

use crate::error::Result;
use crate::rows::{self, RowTable};

#[derive(Default)]
pub(super) struct NewRows {
    /// None of these is as in the store's table.
    changes: BTreeMap<Bytes, Option<Bytes>>,
    /// As of the last [`Self::end_pass`], all rows but the [bulky](Machine::is_bulky) ones.
    pub outline: BTreeMap<Bytes, Bytes>,
}

impl NewRows {
    /// Takes a page of the rows that have changed since an earlier pass, or since the table's slot.
    pub fn add_changes(&mut self, table: &RowTable, page: impl IntoIterator<Item = Change>) {
        let is_new = |(key, value): &Change| {
            self.changes.remove(key);
            table.get(key) != value.as_ref()
        };
        // This fills the tree's nodes, which inserting in order would leave half empty.
        let mut page = BTreeMap::from_iter(page.into_iter().filter(is_new));
        self.changes.append(&mut page);
    }

    /// Takes a page of all rows, which has every one from `after` to its last, or to the end unless there are `more`.
    pub fn add_all(&mut self, table: &RowTable, after: Option<&Bytes>, page: Vec<Change>, more: bool) {
        let last = page.last().map(|(key, _)| key.clone());
        let covered = table.live_after(after).take_while(|(key, _)| !more || Some(*key) <= last.as_ref());
        let merged = covered.merge_join_by(page, |(ours, _), (theirs, _)| (*ours).cmp(theirs));
        let change =
            |row: EitherOrBoth<(&Bytes, _), _>| row.map_left(|(key, _)| (key.clone(), None)).into_right();
        self.add_changes(table, merged.map(change));
    }

    /// Returns the [digest](rows::digest) of all rows.
    pub fn end_pass(&mut self, table: &RowTable) -> u64 {
        let outline = self.live(table).filter(|(key, _)| !Machine::is_bulky(key));
        self.outline = outline.map(|(key, value)| (key.clone(), value.clone())).collect();
        let replaced = self.changes.keys().filter_map(|key| Some((key, table.get(key)?)));
        table.digest ^ rows::digest(replaced.chain(self.written()))
    }

    /// In order of key.
    pub fn live<'a>(&'a self, table: &'a RowTable) -> impl Iterator<Item = (&'a Bytes, &'a Bytes)> {
        let merged =
            table.live_after(None).merge_join_by(&self.changes, |(ours, _), (theirs, _)| ours.cmp(theirs));
        merged.filter_map(|row| match row {
            EitherOrBoth::Left(unchanged) => Some(unchanged),
            EitherOrBoth::Right((key, value)) | EitherOrBoth::Both(_, (key, value)) => {
                Some((key, value.as_ref()?))
            }
        })
    }

    fn written(&self) -> impl Iterator<Item = (&Bytes, &Bytes)> {
        self.changes.iter().filter_map(|(key, value)| Some((key, value.as_ref()?)))
    }

    /// The machine of these rows without its bulky tables. If this succeeds, [`Self::install`] does.
    pub fn check(&self) -> Result<Machine> {
        let machine = Machine::load(&self.outline)?;
        Machine::check_bulky(self.written())?;
        Ok(machine)
    }

    /// Moves the store's table and machine to these rows, which are of this slot.
    pub fn install(self, table: &mut RowTable, machine: &mut Machine, slot: u64) {
        machine.reload(&self.changes, self.live(table)).expect("the rows were checked");
        table.jump_to(slot, self.changes);
    }
}
