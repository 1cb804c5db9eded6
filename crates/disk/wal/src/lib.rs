//! The write-ahead log: opaque records, numbered consecutively from zero, in segment files.
//!
//! A group of records costs two syncs. Once the records are synced, and before anyone is told, a *sync point* at the
//! head of the segment is set to say so, and is synced too. The sync point is what lets recovery tell a torn tail from
//! damage to records that someone relied on. One sync cannot do for both, since a disk may keep the sync point and tear the group.
//!
//! A small group costs one sync, since it is written twice: see `spare`.
//!
//! Invariants:
//! - A sync point never claims more than is synced.
//! - Nobody is told of a record before a durable sync point covers it, or a synced spare holds it.
//! - Records are appended only where the file ends, or over bytes that this process has synced. So they are never written
//!   over bytes whose sync may have failed.
//! - A segment gets its name only once its head and first group are synced.
//! - Nobody is told of a record while its file lacks its name: see `put_back`.
//! - A segment is deleted or reused only once a durable sync point says that it is not needed.

mod put_back;
mod reader;
mod recovery;
mod reuse;
mod segment;
mod spare;

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::sync::Arc;

use bytes::Bytes;
use quorumline_budget::{Budget, Spender};
use quorumline_disk::{Disk, File, Syncing};

pub use reader::Reader;
pub use recovery::{OpenError, Recovered};
use segment::{Layout, Segment, SyncPoint};
use spare::Spares;

/// The size at which a segment is closed. Starting the next costs one more sync, of the folder.
/// On a small disk a segment is closed at one unit of the budget.
pub const SEGMENT_BYTES: u64 = 16 << 20;

/// A segment that is closed before it has the first size gets no spares, and before the second no large ones.
const SPARES_FROM_BYTES: u64 = 64 << 10;
const LARGE_SPARES_FROM_BYTES: u64 = 4 << 20;

/// The buffer for a group's frames keeps this size.
const KEPT_FRAMES_BYTES: usize = 2 << 20;

const FAILED_EARLIER: &str = "the write-ahead log failed earlier; restart the replica";

/// The log of one replica. After any error but a full disk it refuses all work, until it is opened again.
#[derive(Debug)]
pub struct Wal {
    disk: Arc<dyn Disk>,
    budget: Budget,
    /// The size of all segments.
    bytes: u64,
    segment_bytes: u64,
    /// The number of each segment's first record, oldest first.
    starts: VecDeque<u64>,
    /// Each segment stays open, so that it can be put back.
    files: BTreeMap<u64, Arc<dyn File>>,
    /// The last of `starts`.
    newest: Option<Segment>,
    /// The sync point last written. Its `keep_from` is synced.
    sync_point: SyncPoint,
    keep_from: u64,
    /// What recovery has yet to write, because the disk was full.
    unsettled: Option<Unsettled>,
    /// The last group is synced, but its file has lost its name and could not be put back yet.
    is_unnamed: bool,
    /// The index in `starts` of the segment whose name was last checked.
    checked: usize,
    failed: bool,
    /// The next group begins a new segment.
    is_closing: bool,
    is_hurried: bool,
    /// Present if files may be reused.
    salt: Option<u64>,
    /// No segment that begins before this record may be.
    reusable_from: u64,
    /// The last sync of the segment that the last group has closed.
    closed: Syncing,
    /// The last group's frames. Fresh memory would cost a page fault for every few records.
    frames: Vec<u8>,
}

impl Wal {
    /// The number that the next record will get. Every record below it is synced, once the log [is settled](Self::settle).
    pub fn end(&self) -> u64 {
        self.sync_point.end
    }

    /// Reads its synced records, from any thread.
    pub fn reader(&self) -> Reader {
        Reader::new(self.disk.clone())
    }

    /// The next few records from `number` on, or none at the end. This gives those that [`Recovered`] leaves out.
    pub fn read_from(&self, number: u64) -> io::Result<Vec<Bytes>> {
        if number < self.end() { self.reader().read_segment(number..self.end()) } else { Ok(Vec::new()) }
    }

    /// From now on [`Self::try_append`] pays from this budget.
    pub fn pay_from(&mut self, budget: &Budget) {
        self.budget = budget.clone();
        self.budget.set_wal_bytes(self.bytes);
    }

    /// Like [`Self::append`], if the budget and the file system have space. If not, this returns false, and may be
    /// tried again with the same records.
    pub fn try_append(&mut self, records: &[Bytes]) -> io::Result<bool> {
        let is_appended = self.begin_append(records)?;
        self.end_append().map(|()| is_appended)
    }

    /// Waits for the rest of [`Self::begin_append`].
    pub fn end_append(&mut self) -> io::Result<()> {
        std::mem::take(&mut self.closed).wait().inspect_err(|_| self.failed = true)
    }

    /// Like [`Self::try_append`]. The records then outlast a crash, but nobody may rely on them before [`Self::end_append`], since
    /// the loss of their file might not show. The caller's own sync can run meanwhile.
    pub fn begin_append(&mut self, records: &[Bytes]) -> io::Result<bool> {
        let budget = self.budget.clone();
        let bytes = Layout { spares: self.next_spares(), salt: None }.frames_offset()
            + records.iter().map(segment::frame_bytes).sum::<usize>();
        if let Some(_payment) = budget.pay(Spender::Wal, bytes as u64)
            && self.append_unless_full(records)?
        {
            return Ok(true);
        }
        self.trim_now().map(|()| false)
    }

    /// Appends a group of records and syncs it. A crash before this returns keeps some prefix of them.
    pub fn append(&mut self, records: &[Bytes]) -> io::Result<()> {
        let is_appended = self.append_unless_full(records)?;
        self.end_append()?;
        is_appended.then_some(()).ok_or_else(|| io::ErrorKind::StorageFull.into())
    }

    fn append_unless_full(&mut self, records: &[Bytes]) -> io::Result<bool> {
        if self.failed {
            return Err(io::Error::other(FAILED_EARLIER));
        }
        if !self.settle()? {
            return Ok(false);
        }
        if records.is_empty() {
            return Ok(true);
        }
        // A sync that succeeds after one that failed says nothing about the earlier pages.
        self.write_named_group(records).inspect_err(|_| self.failed = true)
    }

    fn write_named_group(&mut self, records: &[Bytes]) -> io::Result<bool> {
        if !self.is_unnamed && !self.write_group(records)? {
            return Ok(false);
        }
        let is_named = self.put_back_newest()?;
        if !std::mem::replace(&mut self.is_unnamed, !is_named) && !is_named {
            tracing::error!(
                "no vote is sent until the write-ahead log's folder exists and has room for its lost file"
            );
        }
        Ok(is_named)
    }

    /// Has the next group begin a new segment, so that all records so far leave the disk once they are given up.
    pub fn close_segment(&mut self) {
        (self.is_closing, self.reusable_from) = (true, self.end());
    }

    /// While it is hurried, groups of up to 64 KB take one sync too. Each is then written three times, counting its filler.
    pub fn set_hurried(&mut self, is_hurried: bool) {
        self.is_hurried = is_hurried;
    }

    /// Closes the log, and frees the filler after the last record. Otherwise the next start would free it.
    pub fn close(mut self) -> io::Result<()> {
        self.put_back_all()?;
        let is_sound = !self.failed && self.unsettled.is_none();
        if is_sound {
            self.delete_given_up(false)?;
        }
        let filled = self.newest.filter(|newest| is_sound && newest.length() > newest.size());
        filled.map_or(Ok(()), |mut newest| newest.cut_off_after(0))
    }

    /// Gives up the records below `keep_from`. Their segments go after the next append, or wait to be reused.
    pub fn trim(&mut self, keep_from: u64) -> io::Result<()> {
        self.keep_from = keep_from.clamp(self.keep_from, self.end());
        self.delete_given_up(true)
    }

    /// Deletes the segments that have been given up, at the cost of a sync if there are any. Call it when no more
    /// appends are coming. It needs no free space, if the file system can write in place. It also puts back lost segments.
    pub fn trim_now(&mut self) -> io::Result<()> {
        self.put_back_all()?;
        let has_needless = !self.failed
            && self.unsettled.is_none()
            && self.starts.get(1).is_some_and(|&next| next <= self.keep_from);
        let Some(newest) = self.newest.as_mut().filter(|_| has_needless) else { return Ok(()) };
        let sync_point = SyncPoint { keep_from: self.keep_from, ..self.sync_point };
        let marked = self.budget.unless_full(&self.disk, 0, newest.flush_sync_point(sync_point));
        if marked.inspect_err(|_| self.failed = true)?.is_some() {
            self.sync_point = sync_point;
        }
        self.delete_given_up(false)
    }

    fn fitted_segment_bytes(&self) -> u64 {
        self.segment_bytes.min(self.budget.balance().free_space.unit)
    }

    /// What a new segment would get.
    fn next_spares(&self) -> Spares {
        match self.fitted_segment_bytes() {
            LARGE_SPARES_FROM_BYTES.. if self.is_hurried && !self.budget.balance().is_short => Spares::Large,
            SPARES_FROM_BYTES.. => Spares::Small,
            _ => Spares::None,
        }
    }

    fn write_group(&mut self, records: &[Bytes]) -> io::Result<bool> {
        let mut frames = std::mem::take(&mut self.frames);
        let written = self.write_frames(records, &mut frames);
        if frames.capacity() <= KEPT_FRAMES_BYTES {
            self.frames = frames;
        }
        written
    }

    fn write_frames(&mut self, records: &[Bytes], frames: &mut Vec<u8>) -> io::Result<bool> {
        let start = self.end();
        let sync_point = SyncPoint { end: start + records.len() as u64, keep_from: self.keep_from };
        let segment_bytes = self.fitted_segment_bytes();
        let is_short = self.budget.balance().is_short;
        let spares = self.next_spares();
        let bytes = records.iter().map(segment::frame_bytes).sum();
        let wants_spares = !is_short && spares.fit(bytes);
        match &mut self.newest {
            Some(segment)
                if !self.is_closing
                    && segment.size() < segment_bytes
                    && (segment.layout().spares.fit(bytes) || !wants_spares) =>
            {
                segment::encode_frames(segment.layout(), start, records, frames);
                let length = segment.length();
                // Segments may be deleted only once the sync point that gives them up is synced.
                let filler = segment
                    .filler_after(frames, segment_bytes)
                    .filter(|_| sync_point.keep_from == self.sync_point.keep_from);
                let appended = match filler {
                    Some(filler) => segment.append_with_spare(
                        start,
                        frames,
                        if is_short { 0 } else { filler },
                        sync_point,
                    ),
                    None => segment.append_with_sync_point(frames, sync_point),
                };
                let is_appended = self.budget.unless_full(&self.disk, frames.len(), appended)?.is_some();
                if !is_appended {
                    segment.cut_off_after(0)?;
                }
                self.bytes = (self.bytes + segment.length()).saturating_sub(length);
                if !is_appended {
                    return Ok(false);
                }
            }
            _ => {
                let (used, salt) = self.take_used_file()?.unzip();
                let layout = Layout { spares, salt };
                segment::encode_frames(layout, start, records, frames);
                let created = Segment::create(&*self.disk, (start, sync_point), frames, layout, used);
                let Some(segment) = self.budget.unless_full(&self.disk, frames.len(), created)? else {
                    return Segment::remove_draft(&*self.disk).map(|()| false);
                };
                self.starts.push_back(start);
                self.files.insert(start, segment.file().clone());
                self.is_closing = false;
                self.bytes += segment.length();
                // Write the new sync point to the closed segment too, so that recovery would notice the loss of the new
                // segment.
                if let Some(closed) = self.newest.replace(segment) {
                    self.closed = closed.close(sync_point)?;
                }
            }
        }
        self.budget.set_wal_bytes(self.bytes);
        self.sync_point = sync_point;
        Ok(true)
    }
}

/// What recovery must write before the records count as synced.
#[derive(Debug)]
struct Unsettled {
    /// The records beyond the sync point.
    records: Vec<Bytes>,
    /// The number of the first of them.
    start: u64,
    /// A crash may have come before this segment got the sync point that would reveal the loss of the newest.
    closed: Option<Segment>,
}
