//! Opening the log after a stop of any kind. The newest segment's sync point says which records must exist.
//!
//! | what the disk shows | it means | answer |
//! |---|---|---|
//! | no segment | new, or discarded | empty |
//! | a discard's flag | a crash while discarding | finish it; empty |
//! | a draft segment | a crash while starting it | ignore it |
//! | segments wholly below the sync point's `keep_from` | a crash while deleting them | delete them |
//! | whole records beyond the sync point's `end` | their sync may have failed | copy them: see below |
//! | a broken frame beyond the sync point's `end` | a torn write, or damage | take its spare, or else cut it off |
//! | a record in `keep_from..end` broken or missing | damage | refuse |
//! | a broken head | damage | refuse |
//! | a broken sync point in the newest segment | damage, and more may hide | refuse |
//! | a whole head of another version | another release wrote it | refuse |
//!
//! Records beyond the sync point may exist only in the page cache, and [writing them again in place](quorumline_disk) may not save them.
//! Nor can they be dropped: formats 1 and 2 acknowledged a record before its sync point was synced, and so does a group with a
//! spare. So recovery moves them to a new segment.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;

use bytes::Bytes;
use quorumline_budget::Budget;
use quorumline_disk::{self as disk, Disk};

use super::Unsettled;
use super::segment::{self, Layout, Segment, SyncPoint};
use super::{FAILED_EARLIER, Wal};

/// While this file exists, the segments count for nothing.
const DISCARDING: &str = "wal-discarding";

/// No more of the log than this, and one segment, is held in memory when it is opened.
const RECOVERED_BYTES_MAX: usize = 128 << 20;

/// The records that survived. All are synced once the log [is settled](Wal::settle).
/// Of a long log these are only the first: see [`Wal::read_from`].
#[derive(Debug, Default, PartialEq, Eq)]
pub struct Recovered {
    /// The number of `records[0]`, or of the next record if there are none.
    pub first_record: u64,
    pub records: Vec<Bytes>,
}

impl Unsettled {
    fn mark_closed(&mut self, sync_point: SyncPoint) -> io::Result<()> {
        if let Some(closed) = &mut self.closed {
            closed.cut_off_after(0)?;
            closed.flush_sync_point(sync_point)?;
        }
        self.closed = None;
        Ok(())
    }
}

/// Why the log cannot be opened. Unless the disk itself failed, it was left as it was found.
#[derive(Debug, thiserror::Error)]
pub enum OpenError {
    #[error(transparent)]
    Io(#[from] io::Error),
    /// Synced records can no longer be read. Call [`Wal::discard`], and rejoin under a new disk ID.
    #[error("the write-ahead log is damaged: {file} {problem}")]
    Damaged { file: String, problem: String },
    #[error("{file} has format version {version}, not {}; run the release that wrote it", segment::VERSION)]
    UnknownVersion { file: String, version: u32 },
}

impl Wal {
    /// Recovers the log on `disk`, which is empty if it has no segments.
    pub fn open(disk: Arc<dyn Disk>, segment_bytes: u64) -> Result<(Self, Recovered), OpenError> {
        if disk.list()?.iter().any(|name| name == DISCARDING) {
            Self::discard(&*disk)?;
        }
        // A killed process may have left names that only look durable.
        disk.sync()?;
        let starts = segment::list(&*disk)?;
        let (newest, unsettled, sync_point, records) = if starts.is_empty() {
            Default::default()
        } else {
            let (newest, unsettled, sync_point, records) = recover(&*disk, &starts)?;
            (Some(newest), Some(unsettled), sync_point, records)
        };
        let keep_from = sync_point.keep_from;
        let mut wal = Self {
            disk,
            budget: Budget::default(),
            bytes: 0,
            segment_bytes,
            starts: VecDeque::from(starts),
            files: Default::default(),
            newest,
            sync_point,
            keep_from,
            unsettled,
            is_unnamed: false,
            checked: 0,
            failed: false,
            is_closing: false,
            is_hurried: false,
            salt: None,
            reusable_from: sync_point.end,
            closed: disk::Syncing::default(),
            frames: Vec::new(),
        };
        wal.measure()?;
        wal.settle()?;
        Ok((wal, Recovered { first_record: keep_from, records }))
    }

    /// Writes what recovery has left for later, if the disk now has space, and says whether every record is synced. Until
    /// then a recovered record may yet be lost, so nobody else must be told of one. Only a file system that
    /// needs space even to overwrite, such as btrfs or ZFS, leaves anything for later.
    pub fn settle(&mut self) -> io::Result<bool> {
        if self.failed && self.unsettled.is_some() {
            return Err(io::Error::other(FAILED_EARLIER));
        }
        let written = self.write_unsettled();
        let Some(unsettled) = &self.unsettled else { return Ok(true) };
        let written = self.budget.unless_full(
            &self.disk,
            unsettled.records.iter().map(segment::frame_bytes).sum(),
            written,
        );
        if written.inspect_err(|_| self.failed = true)?.is_none() {
            // Even the sync point that we read may be one whose sync has failed, and only writing it again saves it.
            return Ok(false);
        }
        self.unsettled = None;
        self.measure()?;
        self.trim(self.keep_from).map(|()| true)
    }

    /// If the disk is full, this may be tried again.
    fn write_unsettled(&mut self) -> io::Result<()> {
        let (Some(unsettled), Some(newest)) = (&mut self.unsettled, &mut self.newest) else { return Ok(()) };
        unsettled.mark_closed(self.sync_point)?;
        let (start, mut frames) = (unsettled.start, Vec::new());
        if !unsettled.records.is_empty() {
            // It gets no spares, since the disk may be nearly full.
            segment::encode_frames(Layout::PLAIN, start, &unsettled.records, &mut frames);
            match Segment::create(&*self.disk, (start, self.sync_point), &frames, Layout::PLAIN, None) {
                Ok(segment) => {
                    let old = std::mem::replace(newest, segment);
                    // If the old segment had no marked record, the new one has taken its name.
                    if self.starts.back() != Some(&unsettled.start) {
                        self.starts.push_back(unsettled.start);
                        unsettled.closed = Some(old);
                    }
                    unsettled.records.clear();
                    return unsettled.mark_closed(self.sync_point);
                }
                // A replica must start on a full disk, or it could never free any space. Writing in place is sound once
                // the cached pages are gone. It comes second because the kernel does not promise to drop them.
                Err(error) if disk::is_full(&error) => {
                    Segment::remove_draft(&*self.disk)?;
                    newest.drop_cache();
                }
                Err(error) => return Err(error),
            }
        }
        segment::encode_frames(newest.layout(), start, &unsettled.records, &mut frames);
        newest.cut_off_after(frames.len())?;
        newest.append_with_sync_point(&frames, self.sync_point)?;
        unsettled.records.clear();
        Ok(())
    }

    fn measure(&mut self) -> io::Result<()> {
        let open = |&start| Ok((start, self.disk.open(&segment::name(start))?));
        self.files = self.starts.iter().map(open).collect::<io::Result<_>>()?;
        self.bytes = self.files.values().map(|file| file.size()).sum::<io::Result<_>>()?;
        Ok(())
    }

    /// Empties the log, all at once as far as a later [`Wal::open`] can tell.
    pub fn discard(disk: &dyn Disk) -> io::Result<()> {
        disk.create(DISCARDING)?;
        disk.sync()?;
        for start in segment::list(disk)? {
            disk.remove(&segment::name(start))?;
        }
        disk.sync()?;
        disk.remove(DISCARDING)?;
        disk.sync()
    }
}

fn recover(
    disk: &dyn Disk,
    starts: &[u64],
) -> Result<(Segment, Unsettled, SyncPoint, Vec<Bytes>), OpenError> {
    let (&newest_start, closed) = starts.split_last().expect("there is a segment");
    let newest = read(disk, newest_start)?;
    let (sync_point, _) = SyncPoint::decode_latest(&newest)
        .filter(|(sync_point, _)| sync_point.keep_from <= sync_point.end && newest_start <= sync_point.end)
        .filter(|_| SyncPoint::are_both_whole(&newest))
        .ok_or_else(|| damaged(newest_start, "has a broken mark".into()))?;
    let Some(oldest) = starts.iter().rposition(|&start| start <= sync_point.keep_from) else {
        return Err(damaged(
            starts[0],
            format!("is the oldest file, but record {} is needed", sync_point.keep_from),
        ));
    };

    let (mut records, mut held_bytes, mut previous) = (Vec::new(), 0, None);
    let mut hold = |start: u64, whole: Vec<Bytes>| {
        if held_bytes < RECOVERED_BYTES_MAX {
            let needed = whole.into_iter().skip(sync_point.keep_from.saturating_sub(start) as usize);
            records.extend(needed.inspect(|record| held_bytes += segment::frame_bytes(record)));
        }
    };
    for (&start, &next) in closed.iter().zip(&starts[1..]).skip(oldest) {
        let bytes = read(disk, start)?;
        let mut whole = segment::decode_frames(start, &bytes);
        require(start, &whole, next)?;
        whole.truncate((next - start) as usize);
        previous = Some(Segment::resume(disk, start, &bytes, &whole)?);
        hold(start, whole);
    }
    let mut whole = segment::decode_frames(newest_start, &newest);
    require(newest_start, &whole, sync_point.end)?;
    segment::extend_from_spares(newest_start, &newest, &mut whole);

    let (marked, unmarked) = whole.split_at((sync_point.end - newest_start) as usize);
    let segment = Segment::resume(disk, newest_start, &newest, marked)?;
    let unsettled = Unsettled { records: unmarked.to_vec(), start: sync_point.end, closed: previous };

    let settled = SyncPoint { end: sync_point.end + unmarked.len() as u64, ..sync_point };
    hold(newest_start, whole);
    Ok((segment, unsettled, settled, records))
}

fn read(disk: &dyn Disk, start: u64) -> Result<Bytes, OpenError> {
    let file = segment::name(start);
    let bytes = disk.open(&file)?.read_all()?;
    match segment::decode_version(&bytes) {
        Some(version) if !(segment::FIRST_VERSION..=segment::VERSION).contains(&version) => {
            Err(OpenError::UnknownVersion { file, version })
        }
        Some(_) if Layout::of(&bytes).is_some() => Ok(bytes.into()),
        _ => Err(damaged(start, "has a broken head".into())),
    }
}

/// Checks that the whole records of the segment at `start` reach to `end`.
fn require(start: u64, whole: &[Bytes], end: u64) -> Result<(), OpenError> {
    let reached = start + whole.len() as u64;
    if reached < end {
        return Err(damaged(start, format!("ends at record {reached}, but those below {end} were synced")));
    }
    Ok(())
}

fn damaged(start: u64, problem: String) -> OpenError {
    OpenError::Damaged { file: segment::name(start), problem }
}
