//! The machine's tables (request IDs, leases, rights), as the opaque rows in which it saves itself.
//!
//! Each row is stamped with a slot by which it last changed. "The rows that changed after this slot"
//! then serves both a checkpoint, which appends them to a file, and a peer that is catching up.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{Excluded, Unbounded};
use std::sync::Arc;

use bytes::Bytes;
use quorumline_budget::{Balance, Purpose};
use quorumline_state::{Change, Machine};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::blocks::{Block, BlockFile, Folder, Writer, kind};
use super::error::Result;
use super::limits::BUFFER_BYTES;
use super::undo::UndoLog;
use super::{Head, Limits};

struct Row {
    /// `None` remembers that the row was deleted.
    value: Option<Bytes>,
    slot: u64,
}

#[derive(Default)]
pub(super) struct RowTable {
    rows: BTreeMap<Bytes, Row>,
    /// Changes can be told since this slot, or since any later one.
    oldest_slot: u64,
    /// The keys of at least the rows that changed after `changed_since`, so that a checkpoint need not look at the others.
    changed: BTreeSet<Bytes>,
    changed_since: u64,
    live_bytes: u64,
    /// The weight of the deleted rows.
    deleted: usize,
    /// See [`digest`].
    pub digest: u64,
    pub undo: UndoLog,
}

/// A checksum of some live rows, to which each adds its own.
pub(super) fn digest<'a>(rows: impl IntoIterator<Item = (&'a Bytes, &'a Bytes)>) -> u64 {
    rows.into_iter().fold(0, |sum, (key, value)| sum ^ xxh3_64_with_seed(value, xxh3_64(key)))
}

/// A row with a long key counts as several, so that a bound on deleted rows bounds their memory.
fn deleted_weight(key: &[u8]) -> usize {
    1 + key.len() / 128
}

impl RowTable {
    /// A table that knows no history before `slot`.
    pub fn new(rows: impl IntoIterator<Item = (Bytes, Bytes)>, slot: u64) -> Self {
        let mut table = Self { oldest_slot: slot, changed_since: slot, ..Self::default() };
        table.apply(rows.into_iter().map(|(key, value)| (key, Some(value))), slot, usize::MAX);
        table
    }

    /// Applies the changes up to `head`, and remembers how to undo them.
    pub fn move_to(&mut self, head: &Head, changes: Vec<Change>, limits: &Limits) {
        let present = |key| self.rows.get(key).and_then(|row| row.value.clone());
        let replaced = changes.iter().map(|(key, _)| (key.clone(), present(key))).collect();
        self.apply(changes, head.slot, limits.deleted_rows_max);
        self.undo.push(head, self.digest, replaced, limits.undo_bytes());
    }

    /// Applies the difference to the rows of a later slot. That does not show what came and went, so all history is forgotten.
    pub fn jump_to(&mut self, slot: u64, changes: BTreeMap<Bytes, Option<Bytes>>) {
        (self.oldest_slot, self.changed_since) = (slot, slot);
        (self.changed, self.undo) = Default::default();
        // The deleted rows go first, to make room.
        let deleted = changes.iter().filter(|(_, value)| value.is_none());
        self.apply(deleted.map(|(key, _)| (key.clone(), None)), slot, usize::MAX);
        self.rows.retain(|_, row| row.value.is_some());
        self.deleted = 0;
        self.apply(changes.into_iter().filter(|(_, value)| value.is_some()), slot, usize::MAX);
    }

    pub fn apply(&mut self, changes: impl IntoIterator<Item = Change>, slot: u64, deleted_max: usize) {
        for (key, value) in changes {
            let weigh = |value: &Option<Bytes>| match value {
                Some(value) => ((key.len() + value.len()) as u64, 0),
                None => (0, deleted_weight(&key)),
            };
            let replaced = self.rows.get(&key);
            let (new, old) = (weigh(&value), replaced.map_or((0, 0), |row| weigh(&row.value)));
            self.live_bytes = self.live_bytes + new.0 - old.0;
            self.deleted = self.deleted + new.1 - old.1;
            let replaced = replaced.and_then(|row| row.value.as_ref());
            self.digest ^= digest(replaced.into_iter().chain(&value).map(|value| (&key, value)));
            self.changed.extend((slot > self.changed_since).then(|| key.clone()));
            self.rows.insert(key, Row { value, slot });
        }
        while self.deleted > deleted_max {
            self.forget_older_deletes();
        }
    }

    fn forget_older_deletes(&mut self) {
        let deleted = self.rows.values().filter(|row| row.value.is_none());
        let mut slots: Vec<u64> = deleted.map(|row| row.slot).collect();
        let middle = slots.len() / 2;
        let median = *slots.select_nth_unstable(middle).1;
        self.rows.retain(|_, row| row.value.is_some() || row.slot > median);
        self.changed.retain(|key| self.rows.contains_key(key));
        let kept = self.rows.iter().filter(|(_, row)| row.value.is_none());
        self.deleted = kept.map(|(key, _)| deleted_weight(key)).sum();
        self.oldest_slot = self.oldest_slot.max(median);
    }

    pub fn knows_changes_since(&self, slot: u64) -> bool {
        slot >= self.oldest_slot
    }

    /// In order of key from `after` on: what changed after slot `since`, or else every live row.
    pub fn changes(&self, since: Option<u64>, after: Option<&Bytes>) -> impl Iterator<Item = Change> {
        let rows = self.rows.range::<Bytes, _>((after.map_or(Unbounded, Excluded), Unbounded));
        rows.filter(move |(_, row)| since.map_or(row.value.is_some(), |since| row.slot > since))
            .map(|(key, row)| (key.clone(), row.value.clone()))
    }

    pub fn get(&self, key: &[u8]) -> Option<&Bytes> {
        self.rows.get(key)?.value.as_ref()
    }

    pub fn live_after<'a>(
        &'a self,
        after: Option<&Bytes>,
    ) -> impl Iterator<Item = (&'a Bytes, &'a Bytes)> + use<'a> {
        let rows = self.rows.range::<Bytes, _>((after.map_or(Unbounded, Excluded), Unbounded));
        rows.filter_map(|(key, row)| Some((key, row.value.as_ref()?)))
    }

    #[cfg(test)]
    pub fn live(&self) -> impl Iterator<Item = (Bytes, Bytes)> {
        self.live_after(None).map(|(key, value)| (key.clone(), value.clone()))
    }

    pub fn machine(&self) -> Result<Machine> {
        Ok(Machine::load(self.live_after(None))?)
    }

    /// What to write so that `file`, which stands at `slot`, comes to stand where this table does. On a disk that
    /// is short of space, the file is written afresh the sooner the less is left.
    pub fn update_for(
        &mut self,
        file: &RowsFile,
        slot: u64,
        slack_bytes: u64,
        balance: &Balance,
    ) -> RowsUpdate {
        let garbage_max = match balance.is_short {
            true => (self.live_bytes / 4).min(balance.free_space.spare(Purpose::Free) / 8),
            false => self.live_bytes,
        };
        let appends =
            self.knows_changes_since(slot) && file.bytes <= self.live_bytes + garbage_max + slack_bytes;
        let mut changes = Vec::new();
        self.changed.retain(|key| {
            let row = Some(&self.rows[key]).filter(|row| row.slot > slot);
            row.inspect(|row| changes.push((key.clone(), row.value.clone()))).is_some()
        });
        if !appends || slot < self.changed_since {
            changes = self.changes(appends.then_some(slot), None).collect();
        }
        self.changed_since = self.changed_since.max(slot);
        RowsUpdate { onto: appends.then(|| file.clone()), changes }
    }

    pub fn rewrite(&self) -> RowsUpdate {
        RowsUpdate { onto: None, changes: self.changes(None, None).collect() }
    }
}

/// A file of blocks of row changes, to be replayed in order.
#[derive(Clone)]
pub(super) struct RowsFile {
    pub file: Arc<BlockFile>,
    pub bytes: u64,
}

impl RowsFile {
    pub fn read(&self, slot: u64) -> Result<RowTable> {
        let mut rows = BTreeMap::new();
        self.pages().try_for_each(|page| page.map(|changes| play(&mut rows, changes)))?;
        Ok(RowTable::new(rows, slot))
    }

    pub fn has_any(&self, is_wanted: impl Fn(&Change) -> bool) -> Result<bool> {
        self.pages().try_fold(false, |has_any, page| Ok(has_any || page?.iter().any(&is_wanted)))
    }

    fn pages(&self) -> impl Iterator<Item = Result<Vec<Change>>> {
        let blocks = self.file.blocks(0..self.bytes);
        blocks.map(|block| block?.decode().ok_or_else(|| self.file.damaged("its rows are garbled")))
    }
}

fn play(rows: &mut BTreeMap<Bytes, Bytes>, changes: Vec<Change>) {
    for (key, value) in changes {
        match value {
            Some(value) => rows.insert(key, value),
            None => rows.remove(&key),
        };
    }
}

/// Takes changes until they pass `bytes_max`.
pub(super) fn take_page(changes: &mut impl Iterator<Item = Change>, bytes_max: usize) -> Vec<Change> {
    let (mut page, mut bytes) = (Vec::new(), 0);
    while bytes < bytes_max
        && let Some((key, value)) = changes.next()
    {
        bytes += key.len() + value.as_ref().map_or(0, Bytes::len);
        page.push((key, value));
    }
    page
}

/// Rows on their way to disk, taken from the table so that it need not stay locked meanwhile.
pub(super) struct RowsUpdate {
    onto: Option<RowsFile>,
    changes: Vec<Change>,
}

impl RowsUpdate {
    pub fn write(self, folder: &Folder) -> Result<RowsFile> {
        write(self.onto, self.changes.into_iter(), folder)
    }
}

/// Adds the changes to a file, or begins a new one with them.
pub(super) fn write(
    onto: Option<RowsFile>,
    changes: impl Iterator<Item = Change>,
    folder: &Folder,
) -> Result<RowsFile> {
    let mut writer = match onto {
        Some(RowsFile { file, bytes }) => Writer::resume(file, bytes),
        None => folder.create(kind::ROWS)?.hurried(),
    };
    let mut changes = changes.peekable();
    while changes.peek().is_some() {
        writer.push(&Block::encode(&take_page(&mut changes, BUFFER_BYTES)))?;
    }
    Ok(RowsFile { bytes: writer.length(), file: writer.finish()? })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn change(key: u8, is_live: bool) -> Change {
        (vec![key].into(), is_live.then(|| Bytes::from_static(b"row")))
    }

    #[test]
    fn it_tells_what_changed_after_a_slot_until_too_many_deletes_make_it_forget_the_older() {
        let mut table = RowTable::new([], 0);
        (1..=9).for_each(|slot| table.apply([change(slot, slot < 6)], slot.into(), 4));
        assert!(table.knows_changes_since(0));
        assert!(table.changes(Some(8), None).eq([change(9, false)]));
        assert!(table.changes(None, None).eq((1..6).map(|key| change(key, true))));
        table.apply([change(1, false)], 10, 4);
        assert_eq!([7, 8].map(|slot| table.knows_changes_since(slot)), [false, true]);
        assert_eq!((table.rows.len(), table.deleted, table.live_bytes), (6, 2, 16));
    }

    #[test]
    fn deleted_rows_with_long_keys_are_forgotten_sooner() {
        let mut table = RowTable::new([], 0);
        (1..=200).for_each(|slot| table.apply([(vec![slot; 1024].into(), None)], slot.into(), 100));
        assert!(table.rows.keys().map(Bytes::len).sum::<usize>() <= 100 * 128);
    }

    #[test]
    fn a_page_ends_with_the_row_that_fills_it() {
        let page = |bytes_max| take_page(&mut (0..9).map(|key| change(key, true)), bytes_max).len();
        assert_eq!([8, 9].map(page), [2, 3]);
    }
}
