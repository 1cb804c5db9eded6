//! Judges a data folder by comparing its note with its host's anchor. This module does no I/O.

use serde::{Deserialize, Serialize};

use crate::consensus::DiskState;

/// Names one start of a folder.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StartId {
    /// Exceeds that of every earlier start that the folder or its host knew of.
    pub count: u64,
    pub random: u64,
}

/// What the folder remembers of its latest start.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Note {
    pub start: StartId,
    /// The start and the WAL's end that the anchor named just before, if the folder matched it. The note is written first, so a
    /// crash can leave the anchor at those.
    pub previous: Option<(StartId, u64)>,
    /// The anchor was put where it outlives a reboot and a container.
    pub has_lasting_anchor: bool,
    /// The [tag](super::tag) that the store had at that start, and the one that it was given just after this note was written.
    pub tags: [Option<u64>; 2],
    /// The WAL's end when this was written. It grows only once the anchor names `start`.
    pub wal_end: Option<u64>,
}

/// What the anchor remembers of the folder.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Record {
    pub boot: Option<u64>,
    pub start: StartId,
    /// The number of WAL records that were synced.
    pub wal_end: u64,
    /// The last slot that the store had synced.
    pub store_slot: u64,
    /// Another folder of the same replica has since been vouched for, and has started.
    pub is_retired: bool,
}

/// What a start finds in place of either file.
#[derive(Clone, Copy, Debug)]
pub enum Found<T> {
    Nothing,
    /// A blank or damaged file.
    Unreadable,
    Whole(T),
}

impl<T> Found<T> {
    pub fn whole(self) -> Option<T> {
        if let Self::Whole(content) = self { Some(content) } else { None }
    }
}

#[derive(Clone, Copy, Debug)]
pub struct Evidence {
    pub note: Found<Note>,
    pub anchor: Found<Record>,
    /// The anchor could have been put back together with the folder.
    pub needs_echo: bool,
    /// The anchor's copy in memory, if it is from the present boot.
    pub echo: Option<Record>,
    /// The note has not been touched since the run that wrote the echo, so no other run lies in between.
    pub is_sealed: bool,
    /// Some folder of this replica has left an echo in the present boot.
    pub has_run_in_this_boot: bool,
    pub wal_end: u64,
    /// The present boot, if the system tells one from another.
    pub boot: Option<u64>,
    /// The latest of this host's anchors for other folders of the same replica. If there is one, the host's anchors
    /// were not wiped.
    pub other: Option<Record>,
    pub is_stamped_clone: bool,
    /// The folder was used with a lasting anchor, but had no space for its first note.
    pub has_stand_in: bool,
    /// The store has a tag that the note does not know.
    pub has_strange_store: bool,
}

impl Evidence {
    pub fn verdict(&self) -> DiskState {
        let by_echo = self.verdict_by_echo();
        let is_vouched_for = self.is_sealed && by_echo == Some(DiskState::Proven);
        // A start syncs its note before it leaves any other trace.
        let has_run = self.has_run_in_this_boot || self.is_behind_other();
        match self.verdict_on_wal(self.anchor) {
            _ if matches!(self.note, Found::Nothing) && has_run => DiskState::Old,
            _ if self.has_strange_store || by_echo == Some(DiskState::Old) => DiskState::Old,
            DiskState::Proven if self.needs_echo && !is_vouched_for => DiskState::Rebooted,
            DiskState::Moved if self.is_behind_other() => DiskState::Old,
            verdict => verdict,
        }
    }

    /// An echo is compared only beside its anchor. One that an operator has deleted was not put back.
    fn verdict_by_echo(&self) -> Option<DiskState> {
        let (anchor, echo) = self.anchor.whole().zip(self.echo)?;
        let has_forgotten_retirement = echo.is_retired && !anchor.is_retired && echo.start == anchor.start;
        Some(if has_forgotten_retirement { DiskState::Old } else { self.verdict_on_wal(Found::Whole(echo)) })
    }

    /// Whether another folder of the same replica has run on this host since ours did. A folder without a note is from before
    /// every start that has an anchor: `init` wrote it, or release 0.1.0 ran it last.
    pub fn is_behind_other(&self) -> bool {
        self.other.is_some_and(|other| match self.note {
            Found::Whole(note) => self.compare(note, other) == DiskState::Old,
            Found::Unreadable => false,
            // Followers share one name, and have no WAL.
            Found::Nothing => other.wal_end > 0,
        })
    }

    /// Whether the folder is a copy of another on this host, just as that one last ran.
    pub fn is_copy_of_other(&self) -> bool {
        let verdict = self.note.whole().zip(self.other).map(|(note, other)| self.compare(note, other));
        matches!(verdict, Some(DiskState::Proven | DiskState::Rebooted))
    }

    fn verdict_on_wal(&self, anchor: Found<Record>) -> DiskState {
        use Found::{Nothing, Unreadable, Whole};
        match (self.note, anchor) {
            (Whole(note), Whole(anchor)) => self.compare(note, anchor),
            // The folder is from before its first start here, like the one that `init` wrote.
            (Nothing, Whole(_)) => DiskState::Old,
            (Nothing, _) if self.is_stamped_clone => DiskState::Moved,
            (Nothing, Nothing) if self.has_stand_in => DiskState::Moved,
            // A first start, or the first after an upgrade. The same folder may have been deployed elsewhere before.
            (Nothing, Nothing | Unreadable) => DiskState::Rebooted,
            (Whole(note), Nothing) if note.has_lasting_anchor || self.other.is_some() => DiskState::Moved,
            // An ordinary restart can lose an anchor that is not lasting, and must not need an operator.
            (Whole(_), Nothing | Unreadable) => DiskState::Rebooted,
            (Unreadable, Whole(anchor)) if self.wal_end < anchor.wal_end => DiskState::Old,
            (Unreadable, _) => DiskState::Moved,
        }
    }

    fn compare(&self, note: Note, anchor: Record) -> DiskState {
        // A start was interrupted only if the WAL has not grown since. If it has, the anchor that was updated is on a
        // clone of this machine.
        let was_interrupted = note.previous == Some((anchor.start, anchor.wal_end))
            && note.wal_end.is_none_or(|end| self.wal_end <= end);
        match note.start == anchor.start || was_interrupted {
            // The folder has since been used on another host, and has come back.
            false if note.start.count > anchor.start.count => DiskState::Moved,
            false => DiskState::Old,
            true if self.wal_end < anchor.wal_end => DiskState::Old,
            true if self.boot.is_some() && self.boot == anchor.boot => DiskState::Proven,
            true => DiskState::Rebooted,
        }
    }
}
