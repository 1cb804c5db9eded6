//! Detects a data folder that was restored to an earlier state, or copied from another host.
//!
//! Nothing inside a volume can show that the volume was put back to a snapshot. So each folder has an *anchor*: a small file
//! elsewhere on its host, which says how far the folder has come. The folder has a *note* that names the same start.
//! [`verdict`] compares the two.
//!
//! Invariants:
//! - The anchor never claims more than the folder has synced, so an honest folder is never behind it.
//! - Nothing that the folder has synced is shown to anyone until the anchor records it or has been emptied. That write
//!   needs no sync: within one boot the page cache is exact, and after a reboot the anchor is still a lower bound.
//! - The anchor and the note stay as they were found until the WAL has synced the verdict, so that no crash loses the
//!   evidence.

mod tag;
#[cfg(test)]
mod tests;
mod verdict;

use std::io;
use std::sync::Arc;

use quorumline_storage::disk::{self, Disk, File};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::consensus::DiskState;
use verdict::{Evidence, Found, Note, Record, StartId};

const ANCHOR: &str = AnchorPlace::FILE;
const NOTE: &str = "last-start";
/// An empty file that replaces the first note when the disk is full, since it needs no block. It says only that the
/// folder has a lasting anchor.
const STAND_IN: &str = "anchored";
/// The fixed size of an anchor or a note. It fits in one sector, so no crash tears it, and overwriting it needs no free
/// space.
const FILE_BYTES: usize = 128;
const FORMAT: u8 = quorumline_version::same_at_every_version!(anchor);
/// An anchor or a note that could not be written is tried again after this many checkpoints. Each try takes a few syncs.
const RETRY_CHECKPOINTS: u32 = 5;

/// Where a host keeps one data folder's anchor, and what else the host knows of that folder.
#[derive(Clone, Debug, Default)]
pub struct AnchorPlace {
    /// The folder for the anchor, which nobody else uses meanwhile. `None` if the host has no place that we may write.
    pub disk: Option<Arc<dyn Disk>>,
    /// Whether the anchor's folder survives a reboot, and the replacement of our container.
    pub is_lasting: bool,
    /// The contents of the host's anchors for other folders of the same replica.
    pub others: Vec<Vec<u8>>,
    /// The folder has a stamp of release 0.1.0 that shows it to be a copy.
    pub is_stamped_clone: bool,
    /// An ID of the host's current boot.
    pub boot: Option<u64>,
}

impl AnchorPlace {
    /// The anchor's name in its folder.
    pub const FILE: &str = "anchor";
    /// The name of the store's tag begins with this.
    pub const TAG_PREFIX: &str = tag::PREFIX;
    /// Release 0.1.0 detected copied folders by *stamps*: files named with this prefix and their own creation time.
    pub const STAMP_PREFIX: &str = "born-";
}

/// The anchor of a folder that this process holds.
#[derive(Debug)]
pub struct Anchor {
    place: AnchorPlace,
    folder: Arc<dyn Disk>,
    store: Option<Arc<dyn Disk>>,
    /// What the start found.
    verdict: DiskState,
    evidence: Evidence,
    /// The random ID of this start, until it has been written to the note and the anchor.
    unwritten_start: Option<u64>,
    /// The anchor's file, while it is whole.
    file: Option<Arc<dyn File>>,
    record: Record,
    /// For how many checkpoints the anchor has not described the folder, because a write has failed.
    lapsed_for: Option<u32>,
    /// The folder has neither a note nor the stand-in, so on another host it would pass for one that has never run.
    lacks_stand_in: bool,
    problem: Option<io::Error>,
}

impl Anchor {
    /// Reads the evidence on `folder`, whose WAL has this many records, and on the `store` beside it. `random` must be fresh at
    /// each start.
    pub fn open(
        place: AnchorPlace,
        folder: Arc<dyn Disk>,
        store: Option<Arc<dyn Disk>>,
        wal_end: u64,
        random: u64,
    ) -> io::Result<Self> {
        let file = place.disk.as_deref().map_or(Ok(None), |disk| open_if_there(disk, ANCHOR))?;
        let note: Found<Note> = read(open_if_there(&*folder, NOTE)?.as_deref())?;
        let tags = store.as_deref().map_or(Ok(Vec::new()), tag::read)?;
        let others = place.others.iter().map(|bytes| decode::<Record>(bytes).whole().unwrap_or_default());
        let evidence = Evidence {
            note,
            anchor: read(file.as_deref())?,
            wal_end,
            boot: place.boot,
            other: others.max_by_key(|other| (other.start.count, other.wal_end)),
            is_stamped_clone: place.is_stamped_clone,
            has_stand_in: open_if_there(&*folder, STAND_IN)?.is_some(),
            has_strange_store: note
                .whole()
                .is_some_and(|note| tags.iter().any(|tag| !note.tags.contains(&Some(*tag)))),
        };
        let (record, verdict) = (evidence.anchor.whole(), evidence.verdict());
        // Without its anchor, a folder that has been used before cannot prove that its store was not rolled back.
        let has_lost_anchor = verdict == DiskState::Rebooted && note.whole().is_some();
        let unknown = Record { store_slot: if has_lost_anchor { u64::MAX } else { 0 }, ..Record::default() };
        let mut anchor = Self {
            place,
            folder,
            store,
            verdict,
            evidence,
            unwritten_start: Some(random),
            file: record.and(file),
            record: Record { wal_end, ..record.unwrap_or(unknown) },
            lapsed_for: None,
            lacks_stand_in: false,
            problem: None,
        };
        // The previous start may have crashed after writing its note and before updating the anchor.
        if let Some(note) = note.whole().filter(|_| anchor.is_matched()) {
            anchor.folder.sync()?;
            anchor.record.start = note.start;
        }
        Ok(anchor)
    }

    /// What the folder was found to be.
    pub fn verdict(&self) -> DiskState {
        self.verdict
    }

    /// Whether this is the very folder that the anchor describes.
    pub fn is_matched(&self) -> bool {
        !self.is_refuted() && self.evidence.anchor.whole().is_some()
    }

    fn is_refuted(&self) -> bool {
        matches!(self.evidence.verdict(), DiskState::Old | DiskState::Moved)
    }

    /// Whether a copy on this host has taken this folder's place. It must then not start.
    pub fn is_retired(&self) -> bool {
        self.is_matched() && self.record.is_retired
    }

    /// Whether another folder of the same replica has run on this host since this one did.
    pub fn is_behind_another_folder(&self) -> bool {
        self.evidence.is_behind_other()
    }

    /// Retires the folder whose anchor is in `disk`.
    pub fn retire(disk: &dyn Disk) -> io::Result<()> {
        let record: Record = read(open_if_there(disk, ANCHOR)?.as_deref())?.whole().unwrap_or_default();
        replace(disk, ANCHOR, &Record { is_retired: true, ..record }).map(drop)
    }

    /// A slot that the store is known to have synced. A store below it was rolled back, since no crash loses synced
    /// slots. It is `u64::MAX` while that cannot be checked.
    pub fn store_slot(&self) -> u64 {
        self.record.store_slot
    }

    /// The error that has just kept the anchor from being updated. The replica keeps running, and the write is retried.
    pub fn take_problem(&mut self) -> Option<io::Error> {
        self.problem.take()
    }

    /// Records that the WAL has synced this many records. Call it before they are shown to anyone, including those
    /// found at the start. After an error the anchor could match an old folder, so the replica must stop.
    pub fn handle_synced(&mut self, wal_end: u64) -> io::Result<()> {
        // An incarnation's first write records the verdict, so the evidence may now be replaced.
        if wal_end > self.evidence.wal_end {
            self.renew_at(wal_end)?;
        }
        if self.lacks_stand_in {
            self.write_stand_in()?;
        }
        self.record.wal_end = wal_end;
        self.write_progress()
    }

    /// Whether the records that [`Self::handle_synced`] was told of may be shown. If not, call that again later: on another host
    /// the folder would still pass for one that has never voted.
    pub fn allows_votes(&self) -> bool {
        !self.lacks_stand_in
    }

    fn write_stand_in(&mut self) -> io::Result<()> {
        match self.folder.create(STAND_IN).and_then(|file| file.sync()).and_then(|()| self.folder.sync()) {
            Ok(()) => self.lacks_stand_in = false,
            Err(error) if disk::is_full(&error) => {}
            Err(error) => return Err(error),
        }
        Ok(())
    }

    /// Records that the store has synced this slot. The anchor's slot is lowered only if the store `is_repaired`, since
    /// the higher slot may have been another log's.
    pub fn handle_stored(&mut self, slot: u64, is_repaired: bool) -> io::Result<()> {
        self.lapsed_for = self.lapsed_for.map(|checkpoints| checkpoints.wrapping_add(1));
        if self.lapsed_for.is_some_and(|checkpoints| checkpoints % RETRY_CHECKPOINTS == 0) {
            self.retry()?;
        }
        let is_news = slot > self.record.store_slot || (slot < self.record.store_slot && is_repaired);
        if !is_news {
            return Ok(());
        }
        self.record.store_slot = slot;
        self.write_progress()
    }

    /// Opens and renews the anchor again, as a start does. Otherwise one failed write would leave the folder unguarded
    /// until the next restart.
    fn retry(&mut self) -> io::Result<()> {
        if self.place.disk.is_none() || self.unwritten_start.is_some() {
            return Ok(());
        }
        let (place, folder, store) = (self.place.clone(), self.folder.clone(), self.store.clone());
        let random = self.record.start.random.wrapping_add(1);
        let mut next = Self::open(place, folder, store, self.record.wal_end, random)?;
        (next.verdict, next.record.store_slot) = (self.verdict, self.record.store_slot);
        next.renew()?;
        *self = Self { problem: None, ..next };
        Ok(())
    }

    fn write_progress(&mut self) -> io::Result<()> {
        match self.evidence.anchor.whole() {
            _ if self.unwritten_start.is_none() => self.overwrite(false),
            // Complete an interrupted start durably before the WAL grows.
            Some(found) if self.is_matched() => self.overwrite(found.start != self.record.start),
            _ => Ok(()),
        }
    }

    /// Rewrites the note and the anchor to match the folder as it is now, which erases any evidence against it. A
    /// second call does nothing.
    pub fn renew(&mut self) -> io::Result<()> {
        self.renew_at(self.record.wal_end)
    }

    fn renew_at(&mut self, wal_end: u64) -> io::Result<()> {
        let Some(random) = self.unwritten_start.take() else { return Ok(()) };
        let noted = self.evidence.note.whole();
        let known = [noted.map(|note| note.start), self.evidence.other.map(|other| other.start)];
        let count = known.iter().flatten().fold(self.record.start.count, |count, it| count.max(it.count));
        let start = StartId { count: count.saturating_add(1), random };
        // A crash after the note must find the anchor as the note describes it, or the folder would look moved.
        if self.is_matched() {
            self.overwrite(true)?;
        }
        let is_reserved =
            self.reserve().map(|()| true).or_else(|error| self.give_up(error).map(|()| false))?;
        let old_tag = self.store.as_deref().map_or(Ok(None), tag::settle)?;
        let proven = noted.filter(|_| self.evidence.verdict() == DiskState::Proven);
        let new_tag = proven.and_then(|note| note.tags[1]).unwrap_or(random);
        let note = Note {
            start,
            previous: self.is_matched().then_some((self.record.start, self.record.wal_end)),
            has_lasting_anchor: is_reserved && self.place.is_lasting,
            tags: [old_tag, Some(new_tag)],
            wal_end: Some(wal_end),
        };
        self.record.is_retired = false;
        match replace(&*self.folder, NOTE, &note) {
            Ok(_) => {
                self.record.start = start;
                self.store.as_deref().map_or(Ok(()), |store| tag::replace(store, old_tag, new_tag))?;
            }
            Err(error) if !disk::is_full(&error) => return Err(error),
            // With no space for a new note, keep using the previous start's ID.
            Err(_) if self.is_matched() => {}
            // An emptied anchor would let this folder's snapshots pass as merely rebooted. So give it a start ID that
            // no folder has.
            Err(error) if self.is_refuted() => {
                self.record.start.random = random;
                (self.lapsed_for, self.problem) = (Some(0), Some(error));
            }
            Err(error) => {
                self.record.start.random = random;
                self.lacks_stand_in =
                    note.has_lasting_anchor && noted.is_none() && !self.evidence.has_stand_in;
                return self.give_up(error);
            }
        }
        self.record.boot = self.place.boot;
        match self.place.disk.as_deref().filter(|_| is_reserved && self.file.is_none()) {
            Some(disk) => match replace(disk, ANCHOR, &self.record) {
                Ok(file) => self.file = Some(file),
                Err(error) => self.give_up(error)?,
            },
            None => self.overwrite(true)?,
        }
        let is_outdated = |name: &String| {
            name.starts_with(AnchorPlace::STAMP_PREFIX) || (name == STAND_IN && self.lapsed_for.is_none())
        };
        self.folder.list()?.into_iter().filter(is_outdated).try_for_each(|name| self.folder.remove(&name))
    }

    /// Makes sure that there is an anchor, if only an empty one.
    fn reserve(&self) -> io::Result<()> {
        let disk = self.place.disk.as_ref().ok_or_else(|| io::Error::other("there is no folder for it"))?;
        if self.file.is_none() {
            disk.create(&draft(ANCHOR))?.sync()?;
            disk.rename(&draft(ANCHOR), ANCHOR)?;
        }
        disk.sync()
    }

    fn overwrite(&mut self, must_sync: bool) -> io::Result<()> {
        let Some(file) = &self.file else { return Ok(()) };
        let written = file.write_at(0, &encode(&self.record));
        written
            .and_then(|()| if must_sync { file.sync() } else { Ok(()) })
            .or_else(|error| self.give_up(error))
    }

    /// Empties an anchor that cannot be updated. A stale one would match a folder that has lost the later votes.
    fn give_up(&mut self, problem: io::Error) -> io::Result<()> {
        (self.file, self.lapsed_for, self.problem) = (None, Some(0), Some(problem));
        let file = self.place.disk.as_deref().map_or(Ok(None), |disk| open_if_there(disk, ANCHOR));
        let emptied =
            file.and_then(|file| file.map_or(Ok(()), |file| file.resize(0).and_then(|()| file.sync())));
        emptied.map_err(|error| {
            io::Error::other(format!("the anchor can be neither written nor emptied: {error}"))
        })
    }
}

fn open_if_there(disk: &dyn Disk, name: &str) -> io::Result<Option<Arc<dyn File>>> {
    match disk.open(name) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        opened => opened.map(Some),
    }
}

fn draft(name: &str) -> String {
    format!("{name}.draft")
}

/// Puts a new file in place of any that has this name, atomically and durably.
fn replace(disk: &dyn Disk, name: &str, content: &impl Serialize) -> io::Result<Arc<dyn File>> {
    let file = disk.create(&draft(name))?;
    file.write_at(0, &encode(content))?;
    file.sync()?;
    disk.rename(&draft(name), name)?;
    disk.sync().map(|()| file)
}

/// The format's number, the content in postcard, zeros, and a CRC-32C of all that.
fn encode(content: &impl Serialize) -> [u8; FILE_BYTES] {
    let mut bytes = [0; FILE_BYTES];
    let (body, sum) = bytes.split_last_chunk_mut().expect("there is room for the sum");
    postcard::to_slice(&(FORMAT, content), body).expect("nine numbers fit");
    *sum = crc32c::crc32c(body).to_le_bytes();
    bytes
}

fn read<T: DeserializeOwned>(file: Option<&dyn File>) -> io::Result<Found<T>> {
    Ok(file.map(File::read_all).transpose()?.map_or(Found::Nothing, |bytes| decode(&bytes)))
}

/// Decodes an anchor or a note. Fields that an older writer did not have are read from the zero padding.
fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Found<T> {
    let body = bytes.split_last_chunk().filter(|(body, sum)| crc32c::crc32c(body).to_le_bytes() == **sum);
    match body.and_then(|(body, _)| postcard::from_bytes(body).ok()) {
        Some((FORMAT, content)) => Found::Whole(content),
        _ => Found::Unreadable,
    }
}
