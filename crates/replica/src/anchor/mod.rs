//! Tells a data folder from an earlier state of itself, and from a copy on another host.
//!
//! Nothing inside a volume can show that the volume was put back to a snapshot. So each folder has an *anchor*: a small file
//! elsewhere on its host, which says how far the folder has come. The folder has a *note* that names the same start.
//! [`verdict`] compares the two.
//!
//! Invariants:
//! - The anchor never claims more than the folder has synced, so an honest folder is never behind it.
//! - Nothing that the folder has synced is shown to anyone before the anchor claims it, or has been emptied. That write needs no
//!   sync: within one boot the page cache is exact, and after a reboot the anchor is still a lower bound.
//! - The evidence stays as it was found until the WAL has synced the verdict, so no crash loses that.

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

const ANCHOR: &str = "anchor";
const NOTE: &str = "last-start";
/// Each file is this long, whatever it says. It is within one sector, so no crash tears it, and overwriting it needs no room.
const FILE_BYTES: usize = 128;
const FORMAT: u8 = quorumline_version::same_at_every_version!(anchor);

/// What a host has for one data folder.
#[derive(Clone, Debug)]
pub struct AnchorPlace {
    /// The folder for the anchor, which nobody else uses meanwhile. `None` if the host has no place that we may write.
    pub disk: Option<Arc<dyn Disk>>,
    /// It outlives a reboot, and the container that we run in.
    pub is_lasting: bool,
    /// The host has an anchor for another folder of the same replica.
    pub knows_other_folder: bool,
    /// The folder has a stamp of release 0.1.0 that shows it to be a copy.
    pub is_stamped_copy: bool,
    /// Differs from one boot to the next.
    pub boot: Option<u64>,
}

impl AnchorPlace {
    /// Release 0.1.0 told copies by *stamps*: files named with this and their own time of birth.
    pub const STAMP_PREFIX: &str = "born-";
}

/// The anchor of a folder that this process holds.
#[derive(Debug)]
pub struct Anchor {
    place: AnchorPlace,
    folder: Arc<dyn Disk>,
    evidence: Evidence,
    /// Names this start, until the note and the anchor do.
    unwritten_start: Option<u64>,
    /// The anchor's file, while it is whole.
    file: Option<Arc<dyn File>>,
    record: Record,
    problem: Option<io::Error>,
}

impl Anchor {
    /// Reads the evidence on `folder`, whose WAL has this many records. `random` must be fresh at each start.
    pub fn open(place: AnchorPlace, folder: Arc<dyn Disk>, wal_end: u64, random: u64) -> io::Result<Self> {
        let file = place.disk.as_deref().map_or(Ok(None), |disk| open_if_there(disk, ANCHOR))?;
        let evidence = Evidence {
            note: read(open_if_there(&*folder, NOTE)?.as_deref())?,
            anchor: read(file.as_deref())?,
            wal_end,
            boot: place.boot,
            knows_other_folder: place.knows_other_folder,
            is_stamped_copy: place.is_stamped_copy,
        };
        let record = evidence.anchor.whole();
        let mut anchor = Self {
            place,
            folder,
            evidence,
            unwritten_start: Some(random),
            file: record.and(file),
            record: Record { wal_end, ..record.unwrap_or_default() },
            problem: None,
        };
        // The last start may have ended between its note and the anchor.
        if let Some(note) = evidence.note.whole().filter(|_| anchor.is_matched()) {
            anchor.folder.sync()?;
            anchor.record.start = note.start;
        }
        Ok(anchor)
    }

    /// What the folder was found to be.
    pub fn verdict(&self) -> DiskState {
        self.evidence.verdict()
    }

    fn is_matched(&self) -> bool {
        matches!(self.verdict(), DiskState::Proven | DiskState::Rebooted)
            && self.evidence.anchor.whole().is_some()
    }

    /// A slot that the store has synced. A store that is short of it has gone back, which no crash can bring about.
    pub fn store_slot(&self) -> u64 {
        self.record.store_slot
    }

    /// Why the folder has just lost its anchor. The replica works on, and its next start counts as a reboot.
    pub fn take_problem(&mut self) -> Option<io::Error> {
        self.problem.take()
    }

    /// The WAL has synced this many records. Call it before anything shows those, also for the records that the start has found.
    /// After an error the anchor could prove an old folder, so the replica must stop.
    pub fn handle_synced(&mut self, wal_end: u64) -> io::Result<()> {
        // A run's first write holds the verdict.
        if wal_end > self.evidence.wal_end {
            self.renew()?;
        }
        self.record.wal_end = wal_end;
        self.write_progress()
    }

    /// The store has synced this slot. The anchor goes back only for one that `is_repaired`, since it may have been of another log.
    pub fn handle_stored(&mut self, slot: u64, is_repaired: bool) -> io::Result<()> {
        let is_news = slot > self.record.store_slot || (slot < self.record.store_slot && is_repaired);
        if !is_news {
            return Ok(());
        }
        self.record.store_slot = slot;
        self.write_progress()
    }

    fn write_progress(&mut self) -> io::Result<()> {
        if self.unwritten_start.is_none() || self.is_matched() { self.overwrite(false) } else { Ok(()) }
    }

    /// Makes the folder as it is now the one that the anchor proves, which ends the evidence against it. It does nothing the
    /// second time.
    pub fn renew(&mut self) -> io::Result<()> {
        let Some(random) = self.unwritten_start.take() else { return Ok(()) };
        let noted = self.evidence.note.whole().map(|note| note.start);
        let count = noted.map_or(0, |start| start.count).max(self.record.start.count).saturating_add(1);
        let start = StartId { count, random };
        // A crash after the note must find the anchor as the note describes it, or the folder would look moved.
        if self.is_matched() {
            self.overwrite(true)?;
        }
        let is_reserved =
            self.reserve().map(|()| true).or_else(|error| self.give_up(error).map(|()| false))?;
        let note = Note {
            start,
            previous: self.is_matched().then_some((self.record.start, self.record.wal_end)),
            has_lasting_anchor: is_reserved && self.place.is_lasting,
        };
        match replace(&*self.folder, NOTE, &note) {
            Ok(_) => self.record.start = start,
            // Without room for a new note, this run goes on under the name of the last.
            Err(error) if disk::is_full(&error) && self.is_matched() => {}
            Err(error) if disk::is_full(&error) => return self.give_up(error),
            Err(error) => return Err(error),
        }
        self.record.boot = self.place.boot;
        match self.place.disk.as_deref().filter(|_| is_reserved && self.file.is_none()) {
            Some(disk) => match replace(disk, ANCHOR, &self.record) {
                Ok(file) => self.file = Some(file),
                Err(error) => self.give_up(error)?,
            },
            None => self.overwrite(true)?,
        }
        let mut stamps =
            self.folder.list()?.into_iter().filter(|name| name.starts_with(AnchorPlace::STAMP_PREFIX));
        stamps.try_for_each(|name| self.folder.remove(&name))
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

    /// An anchor that lags would prove a folder that has lost the votes since, so we empty it.
    fn give_up(&mut self, problem: io::Error) -> io::Result<()> {
        (self.file, self.problem) = (None, Some(problem));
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
    postcard::to_slice(&(FORMAT, content), body).expect("six numbers fit");
    *sum = crc32c::crc32c(body).to_le_bytes();
    bytes
}

fn read<T: DeserializeOwned>(file: Option<&dyn File>) -> io::Result<Found<T>> {
    let Some(bytes) = file.map(File::read_all).transpose()? else { return Ok(Found::Nothing) };
    let body = bytes.split_last_chunk().filter(|(body, sum)| crc32c::crc32c(body).to_le_bytes() == **sum);
    Ok(match body.and_then(|(body, _)| postcard::from_bytes(body).ok()) {
        Some((FORMAT, content)) => Found::Whole(content),
        _ => Found::Unreadable,
    })
}
