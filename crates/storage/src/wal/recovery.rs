//! Opening the log after a stop of any kind. The newest segment's mark says which records must exist.
//!
//! | what the disk shows                                   | it means                    | answer             |
//! |-------------------------------------------------------|-----------------------------|--------------------|
//! | no segment                                            | new, or discarded           | empty              |
//! | a discard's flag                                      | a crash while discarding    | finish it; empty   |
//! | a draft segment                                       | a crash while starting it   | ignore it          |
//! | segments wholly below the mark's `keep_from`          | a crash while deleting them | delete them        |
//! | whole records beyond the mark's `end`                 | perhaps never synced        | sync and keep them |
//! | a broken frame beyond the mark's `end`                | a torn write                | cut it off         |
//! | a record in `keep_from..end` broken or missing        | damage                      | refuse             |
//! | a broken head                                         | damage                      | refuse             |
//! | a broken mark in the newest segment                   | damage, and more may hide   | refuse             |
//! | a whole head of another version                       | another release wrote it    | refuse             |

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;

use bytes::Bytes;

use super::Wal;
use super::segment::{self, FRAMES_OFFSET, Mark, Segment};
use crate::budget::Budget;
use crate::disk::Disk;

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

/// What recovery must write before the records count as synced.
#[derive(Debug)]
pub(super) struct Unsettled {
    /// The records beyond the mark. After a failed sync they can be readable without being on the disk, and only
    /// writing them again puts them there.
    pub frames: Vec<u8>,
    /// A crash may have come before this segment got the mark that would reveal the loss of the newest.
    closed: Option<Segment>,
}

impl Unsettled {
    /// If the disk is full, this may be tried again.
    pub fn write(&mut self, newest: &mut Segment, mark: Mark) -> io::Result<()> {
        newest.cut_off_after(self.frames.len())?;
        newest.append_marked(&self.frames, mark)?;
        self.frames.clear();
        self.closed.as_mut().map_or(Ok(()), |closed| closed.sync_mark(mark))
    }
}

/// Why the log cannot be opened. Unless the disk itself failed, it was left as it was found.
#[derive(Debug, thiserror::Error)]
pub enum OpenError {
    #[error(transparent)]
    Io(#[from] io::Error),
    /// Promises were made that can no longer be read: [`Wal::discard`] it and rejoin as a new disk.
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
        let (newest, unsettled, mark, records, says_stamped) = if starts.is_empty() {
            Default::default()
        } else {
            let (newest, unsettled, mark, records, says_stamped) = recover(&*disk, &starts)?;
            (Some(newest), Some(unsettled), mark, records, says_stamped)
        };
        let keep_from = mark.keep_from;
        let size = |&start| disk.open(&segment::name(start))?.size();
        let bytes = starts.iter().map(size).sum::<io::Result<_>>()?;
        let mut wal = Self {
            disk,
            budget: Budget::default(),
            bytes,
            segment_bytes,
            starts: VecDeque::from(starts),
            newest,
            mark,
            keep_from,
            tracker: None,
            is_stamped: says_stamped,
            says_stamped,
            unsettled,
            failed: false,
        };
        wal.settle()?;
        Ok((wal, Recovered { first_record: keep_from, records }))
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

/// The last part says whether the newest head claims stamps.
fn recover(
    disk: &dyn Disk,
    starts: &[u64],
) -> Result<(Segment, Unsettled, Mark, Vec<Bytes>, bool), OpenError> {
    let (&newest_start, closed) = starts.split_last().expect("there is a segment");
    let newest = read(disk, newest_start)?;
    let (mark, turn) = Mark::decode_latest(&newest)
        .filter(|(mark, _)| mark.keep_from <= mark.end && newest_start <= mark.end)
        .filter(|_| Mark::are_both_whole(&newest))
        .ok_or_else(|| damaged(newest_start, "has a broken mark".into()))?;
    let Some(oldest) = starts.iter().rposition(|&start| start <= mark.keep_from) else {
        return Err(damaged(
            starts[0],
            format!("is the oldest file, but record {} is needed", mark.keep_from),
        ));
    };

    let (mut records, mut held_bytes, mut previous) = (Vec::new(), 0, None);
    let mut hold = |start: u64, whole: Vec<Bytes>| {
        if held_bytes < RECOVERED_BYTES_MAX {
            let needed = whole.into_iter().skip(mark.keep_from.saturating_sub(start) as usize);
            records.extend(needed.inspect(|record| held_bytes += segment::frame_bytes(record)));
        }
    };
    for (&start, &next) in closed.iter().zip(&starts[1..]).skip(oldest) {
        let bytes = read(disk, start)?;
        previous = Some((start, Mark::decode_latest(&bytes).map_or(0, |(_, turn)| turn)));
        let mut whole = segment::decode_frames(start, &bytes);
        require(start, &whole, next)?;
        whole.truncate((next - start) as usize);
        hold(start, whole);
    }
    let whole = segment::decode_frames(newest_start, &newest);
    require(newest_start, &whole, mark.end)?;

    let (marked, unmarked) = whole.split_at((mark.end - newest_start) as usize);
    let marked_size = (FRAMES_OFFSET + marked.iter().map(segment::frame_bytes).sum::<usize>()) as u64;
    let frames = segment::encode_frames(mark.end, unmarked);
    let file = disk.open(&segment::name(newest_start))?;
    let segment = Segment::resume(file, marked_size, turn);
    let resume = |(start, turn)| disk.open(&segment::name(start)).map(|file| Segment::resume(file, 0, turn));
    let unsettled = Unsettled { frames, closed: previous.map(resume).transpose()? };

    let settled = Mark { end: mark.end + unmarked.len() as u64, ..mark };
    hold(newest_start, whole);
    Ok((segment, unsettled, settled, records, segment::decode_version(&newest) == Some(segment::VERSION)))
}

fn read(disk: &dyn Disk, start: u64) -> Result<Bytes, OpenError> {
    let file = segment::name(start);
    let bytes = disk.open(&file)?.read_all()?;
    match segment::decode_version(&bytes) {
        Some(segment::UNSTAMPED_VERSION | segment::VERSION) => Ok(bytes.into()),
        Some(version) => Err(OpenError::UnknownVersion { file, version }),
        None => Err(damaged(start, "has a broken head".into())),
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
