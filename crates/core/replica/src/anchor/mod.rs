//! Detects a data folder that was restored to an earlier state, or copied from another host.
//!
//! Nothing inside a volume can show that the volume was put back to a snapshot. So each folder has an *anchor*: a small file
//! elsewhere on its host, which says how far the folder has come. The folder has a *note* that names the same start.
//! [`verdict`] compares the two.
//!
//! An anchor that lies on the folder's own volume would be put back with it. So a replica's anchor has an *echo*: a copy in the
//! host's memory, which shows such a rollback until the next reboot. But a run by another user or in another container
//! leaves that echo behind. So such a folder is proven only if the echo also has its note's [`Seal`], and otherwise counts as rebooted.
//!
//! Invariants:
//! - The anchor never claims more than the folder has synced, so an honest folder is never behind it. That is why it is
//!   synced after the WAL, and not beside it.
//! - No vote is shown until the anchor that records it is synced. While the anchor cannot be written, the votes wait.
//! - The anchor and the note stay as they were found until the WAL has synced the verdict, so that no crash loses the
//!   evidence.

mod tag;
#[cfg(test)]
mod tests;
mod verdict;

use std::io;
use std::sync::Arc;

use quorumline_disk::{self as disk, Disk, File};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::consensus::DiskState;
use verdict::{Evidence, Found, Note, Record, StartId};

const ANCHOR: &str = AnchorPlace::FILE;
const NOTE: &str = AnchorPlace::NOTE;
/// Release 0.2.0 wrote this empty file in place of a first note that did not fit. It says only that the folder has a
/// lasting anchor.
const STAND_IN: &str = "anchored";
/// The fixed size of an anchor or a note. It fits in one sector, so no crash tears it, and overwriting it needs no free
/// space.
const FILE_BYTES: usize = 128;
const FORMAT: u8 = quorumline_version::same_at_every_version!(anchor);

/// The kernel's word on whether a folder's note has been touched. Every run replaces the note, wherever it keeps its echo.
pub trait Seal: std::fmt::Debug + Send + Sync {
    /// A number that changes for good once the note is replaced, even if a rollback then brings the same bytes back. It is `None`
    /// where a rollback could go unseen.
    fn read(&self) -> Option<u64>;
}

/// Where a host keeps one data folder's anchor, and what else the host knows of that folder.
#[derive(Clone, Debug, Default)]
pub struct AnchorPlace {
    /// The folder for the anchor, which nobody else uses meanwhile. `None` if the host has no place that we may write.
    pub disk: Option<Arc<dyn Disk>>,
    /// Whether the anchor's folder survives a reboot, and the replacement of our container.
    pub is_lasting: bool,
    /// Whether a snapshot of the data's volume would hold the anchor too.
    pub shares_volume: bool,
    /// A folder in the host's memory, for the anchor's echo. The file in it may be a link that the data folder's former paths share.
    pub echo: Option<Arc<dyn Disk>>,
    /// Binds the echo to the very note that its run wrote.
    pub seal: Option<Arc<dyn Seal>>,
    /// The contents of the host's echoes for other folders of the same replica that do not run now.
    pub other_echoes: Vec<Vec<u8>>,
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
    /// The note's name, beside the WAL.
    pub const NOTE: &str = "last-start";
    /// The name of the store's tag begins with this.
    pub const TAG_PREFIX: &str = tag::PREFIX;
    /// Release 0.1.0 detected copied folders by *stamps*: files named with this prefix and their own creation time.
    pub const STAMP_PREFIX: &str = "born-";

    fn read_seal(&self) -> Option<u64> {
        self.seal.as_ref()?.read()
    }
}

/// The anchor of a folder that this process holds.
#[derive(Debug)]
pub struct Anchor {
    place: AnchorPlace,
    folder: Arc<dyn Disk>,
    store: Option<Arc<dyn Disk>>,
    /// What the start found.
    evidence: Evidence,
    /// The random ID of this start, until it has been written to the note.
    unwritten_start: Option<u64>,
    /// The anchor's file, if it has its full size.
    file: Option<Arc<dyn File>>,
    echo: Option<Arc<dyn File>>,
    /// The seal of this start's note. It follows the record in the echo.
    seal: Option<u64>,
    record: Record,
    /// The last write was refused for lack of space.
    is_refused: bool,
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
        let echo = place.echo.as_deref().map_or(Ok(None), |disk| open_if_there(disk, ANCHOR))?;
        let is_of_this_boot = |echo: &Record| echo.boot == place.boot;
        let echo = read::<(Record, Option<u64>)>(echo.as_deref())?.whole();
        let (echo, seal) = echo.filter(|(echo, _)| is_of_this_boot(echo)).unzip();
        let other_echoes = place.other_echoes.iter().filter_map(|bytes| decode(bytes).whole());
        let evidence = Evidence {
            note,
            anchor: read(file.as_deref())?,
            needs_echo: place.shares_volume,
            echo,
            is_sealed: seal.flatten().is_some_and(|seal| place.read_seal() == Some(seal)),
            has_run_in_this_boot: other_echoes.chain(echo).any(|echo| is_of_this_boot(&echo)),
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
            evidence,
            unwritten_start: Some(random),
            file: file.filter(|file| file.size().is_ok_and(|size| size == FILE_BYTES as u64)),
            echo: None,
            seal: None,
            record: record.unwrap_or(unknown),
            is_refused: false,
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
        self.evidence.verdict()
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

    /// Whether the folder is a copy of another on this host, just as that one last ran.
    pub fn is_copy_of_another_folder(&self) -> bool {
        self.evidence.is_copy_of_other()
    }

    /// Retires another folder, whose anchor is in `disk`. Its `echo` remembers that, in case its anchor is put back.
    pub fn retire(&self, disk: &dyn Disk, echo: Option<&dyn Disk>) -> io::Result<()> {
        let record: Record = read(open_if_there(disk, ANCHOR)?.as_deref())?.whole().unwrap_or_default();
        let record = Record { is_retired: true, ..record };
        replace(disk, ANCHOR, &encode(&record))?;
        let Some(echo) = echo else { return Ok(()) };
        if replace(echo, ANCHOR, &encode(&Record { boot: self.place.boot, ..record })).is_err() {
            open_if_there(echo, ANCHOR)?.map_or(Ok(()), |stale| stale.resize(0))?;
        }
        Ok(())
    }

    /// A slot that the store is known to have synced. A store below it was rolled back, since no crash loses synced
    /// slots. It is `u64::MAX` while that cannot be checked.
    pub fn store_slot(&self) -> u64 {
        self.record.store_slot
    }

    /// The error that has just begun to keep the anchor or the note from being written.
    pub fn take_problem(&mut self) -> Option<io::Error> {
        self.problem.take()
    }

    /// Records that the WAL has synced this many records. Call it first with those found at the start, and then after
    /// each sync. After an error the replica must stop.
    pub fn handle_synced(&mut self, wal_end: u64) -> io::Result<()> {
        // An incarnation's first write records the verdict, so the evidence may then be replaced.
        self.update(wal_end, wal_end > self.evidence.wal_end)
    }

    /// Whether the records that [`Self::handle_synced`] was told of may be shown. If not, call that again later, and add
    /// nothing to the WAL meanwhile: a WAL that grows beside a half-recorded start looks like a clone's.
    pub fn allows_votes(&self) -> bool {
        // A host that has no place for an anchor counts every start as a reboot.
        !self.is_refused || self.place.disk.is_none()
    }

    /// Records that the store has synced this slot. The anchor's slot is lowered only if the store `is_repaired`, since
    /// the higher slot may have been another log's.
    pub fn handle_stored(&mut self, slot: u64, is_repaired: bool) -> io::Result<()> {
        let is_news = slot > self.record.store_slot || (slot < self.record.store_slot && is_repaired);
        if !is_news {
            return Ok(());
        }
        self.record.store_slot = slot;
        // If there is no space, the next write brings the slot along.
        self.write().or_else(|error| if disk::is_full(&error) { Ok(()) } else { Err(error) })
    }

    /// Rewrites the note and the anchor to match the folder as it was found, which erases any evidence against it. This
    /// is for a folder without a WAL.
    pub fn renew(&mut self) -> io::Result<()> {
        self.update(self.evidence.wal_end, true)
    }

    fn update(&mut self, wal_end: u64, may_renew: bool) -> io::Result<()> {
        let unwritten_start = self.unwritten_start.filter(|_| may_renew);
        let written = unwritten_start.map_or(Ok(()), |random| self.write_note(random, wal_end));
        let written = written.and_then(|()| {
            self.record.wal_end = wal_end;
            self.write()
        });
        let was_refused = std::mem::replace(&mut self.is_refused, written.is_err());
        match written {
            Err(error) if disk::is_full(&error) && was_refused => {}
            Err(error) if disk::is_full(&error) => self.problem = Some(error),
            written => return written,
        }
        Ok(())
    }

    /// Names this start in the folder. If a disk is full, this may be tried again.
    fn write_note(&mut self, random: u64, wal_end: u64) -> io::Result<()> {
        let Evidence { note, other, echo, .. } = self.evidence;
        let noted = note.whole();
        let known = [noted.map(|it| it.start), other.map(|it| it.start), echo.map(|it| it.start)];
        let count = known.iter().flatten().fold(self.record.start.count, |count, it| count.max(it.count));
        let start = StartId { count: count.saturating_add(1), random };
        // A crash after the note must find the anchor as the note describes it, or the folder would look moved.
        self.write()?;
        self.reserve()?;
        let old_tag = self.store.as_deref().map_or(Ok(None), tag::settle)?;
        let proven = noted.filter(|_| self.verdict() == DiskState::Proven);
        let new_tag = proven.and_then(|note| note.tags[1]).unwrap_or(random);
        let note = Note {
            start,
            previous: self.is_matched().then_some((self.record.start, self.record.wal_end)),
            has_lasting_anchor: self.file.is_some() && self.place.is_lasting,
            tags: [old_tag, Some(new_tag)],
            wal_end: Some(wal_end),
        };
        let start = match replace(&*self.folder, NOTE, &encode(&note)) {
            // With no space for a new note, keep using the previous start's ID.
            Err(error) if disk::is_full(&error) && self.is_matched() => self.record.start,
            replaced => {
                replaced?;
                self.store.as_deref().map_or(Ok(()), |store| tag::replace(store, old_tag, new_tag))?;
                start
            }
        };
        self.record = Record { start, wal_end, boot: self.place.boot, is_retired: false, ..self.record };
        self.unwritten_start = None;
        (self.seal, self.echo) = (self.place.read_seal(), self.open_echo()?);
        let is_outdated = |name: &String| name.starts_with(AnchorPlace::STAMP_PREFIX) || name == STAND_IN;
        self.folder.list()?.into_iter().filter(is_outdated).try_for_each(|name| self.folder.remove(&name))
    }

    /// The echo keeps its content until it is overwritten. If there is no room for one, no later start is proven by it.
    fn open_echo(&self) -> io::Result<Option<Arc<dyn File>>> {
        let Some(disk) = self.place.echo.as_deref() else { return Ok(None) };
        match open_if_there(disk, ANCHOR)? {
            Some(ours) if self.evidence.anchor.whole().is_some() => Ok(Some(ours)),
            // A folder that was renamed, and took the anchor along, may still be using this file.
            found => Ok(replace(disk, ANCHOR, &encode(&self.record)).ok().or(found)),
        }
    }

    /// Makes sure that the anchor has its file and its space, if only filled with zeros.
    fn reserve(&mut self) -> io::Result<()> {
        let Some(disk) = &self.place.disk else { return Ok(()) };
        if self.file.is_none() {
            self.file = Some(replace(&**disk, ANCHOR, &[0; FILE_BYTES])?);
        }
        disk.sync()
    }

    /// Writes the anchor and syncs it, unless it is still evidence against the folder.
    fn write(&self) -> io::Result<()> {
        let may_write = self.unwritten_start.is_none() || self.is_matched();
        let Some(file) = self.file.as_ref().filter(|_| may_write) else { return Ok(()) };
        if let Some(echo) = &self.echo {
            // A stale echo would prove a folder that has lost the later votes, and an empty one proves nothing.
            echo.write_at(0, &encode(&(self.record, self.seal))).or_else(|_| echo.resize(0))?;
        }
        file.write_at(0, &encode(&self.record))?;
        file.sync()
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
fn replace(disk: &dyn Disk, name: &str, content: &[u8]) -> io::Result<Arc<dyn File>> {
    let file = disk.create(&draft(name))?;
    file.write_at(0, content)?;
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
