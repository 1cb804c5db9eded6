//! One segment file, and its format. All numbers are little-endian.
//!
//! ```text
//! head:   magic (8) | version (4) | crc32c (4)
//! synced: end (8) | keep_from (8) | crc32c (4)       two sync points, written in turn: the later one counts
//! salt:   salt (8) | crc32c (4)                      from version 5: see `reuse`
//! spares: see `spare`                                from version 3
//! frames: length (4) | crc32c (4) | record           the sum covers the record's number too, XOR the salt
//! filler: bytes of 0xff                              from version 3; from version 5, any old bytes
//! ```
//!
//! Versions 1 and 2 have the same layout. Versions 2 to 4 say which spares a new file has, and 5 to 7 say so of a reused one.

use std::io;
use std::sync::Arc;

use bytes::{Buf, BufMut, Bytes};
use crc_fast::{CrcAlgorithm, Digest, crc32_iscsi as crc32c};
use quorumline_disk::{Disk, File, Syncing};

use super::spare::{self, Spares};

pub const VERSION: u32 = quorumline_version::ClusterVersion::V5.formats().wal;
const _: () = assert!(quorumline_version::ClusterVersion::NEWEST.formats().wal == VERSION);
/// By how much a salt raises a segment's version.
const SALTED: u32 = 3;
const SALT_BYTES: usize = 12;
pub const FIRST_VERSION: u32 = 1;
const MAGIC: &[u8; 8] = b"qlinewal";
const HEAD_BYTES: usize = 16;
const SYNC_POINT_BYTES: usize = 20;
const FRAME_HEAD_BYTES: usize = 8;
const SYNC_POINTS_END: usize = HEAD_BYTES + 2 * SYNC_POINT_BYTES;
/// Syncing a write that leaves the file's length alone takes half the time, so small groups are written over filler.
const FILLER_BYTES_MAX: u64 = 256 << 10;
/// No frame begins with this, since none is so long.
const FILLER: u8 = 0xff;

/// What a segment is called until it is synced.
const DRAFT: &str = "wal-draft";

pub fn name(start: u64) -> String {
    format!("wal-{start:020}")
}

/// The number of each segment's first record, in order.
pub fn list(disk: &dyn Disk) -> io::Result<Vec<u64>> {
    Ok(disk.list()?.iter().filter_map(|name| name.strip_prefix("wal-")?.parse().ok()).collect())
}

/// Removes a file, unless it is gone already.
pub fn remove(disk: &dyn Disk, name: &str) -> io::Result<()> {
    disk.remove(name)
        .or_else(|error| if error.kind() == io::ErrorKind::NotFound { Ok(()) } else { Err(error) })
}

/// Gives the segment at `start` the draft's name.
pub fn make_draft(disk: &dyn Disk, start: u64) -> io::Result<()> {
    disk.rename(&name(start), DRAFT)
}

/// Gives a synced copy of `file` the name of the segment at `start`.
pub fn put_back(disk: &dyn Disk, start: u64, file: &dyn File) -> io::Result<Arc<dyn File>> {
    // This fails if the folder itself has been replaced by one that another process holds.
    disk.sync()?;
    let copy = disk.create(DRAFT)?;
    copy.write_at(0, &file.read_all()?)?;
    copy.sync()?;
    disk.rename(DRAFT, &name(start))?;
    disk.sync().map(|()| copy)
}

/// Evidence of a sync: the records in `keep_from..end` were on the disk when it was written.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct SyncPoint {
    pub end: u64,
    pub keep_from: u64,
}

impl SyncPoint {
    fn encode(self) -> Vec<u8> {
        with_sum([self.end.to_le_bytes(), self.keep_from.to_le_bytes()].concat())
    }

    /// The later of a segment's intact sync points, and which of the two it is.
    pub fn decode_latest(file: &[u8]) -> Option<(Self, usize)> {
        Self::decode(file, 0).max(Self::decode(file, 1))
    }

    /// The same from an open file, if it can be read.
    pub fn read_latest(file: &dyn File) -> Option<Self> {
        let mut head = [0; SYNC_POINTS_END];
        file.read_at(0, &mut head).ok()?;
        Some(Self::decode_latest(&head)?.0)
    }

    /// Whether both sync points are intact. They share a sector, so no crash tears one, and a broken one is damage. If
    /// it is the later one, nothing shows whether the end of the log was lost with it.
    pub fn are_both_whole(file: &[u8]) -> bool {
        Self::decode(file, 0).and(Self::decode(file, 1)).is_some()
    }

    fn decode(file: &[u8], turn: usize) -> Option<(Self, usize)> {
        let mut fields = without_sum(file.get(sync_point_offset(turn)..)?.get(..SYNC_POINT_BYTES)?)?;
        Some((Self { end: fields.get_u64_le(), keep_from: fields.get_u64_le() }, turn))
    }
}

fn sync_point_offset(turn: usize) -> usize {
    HEAD_BYTES + turn * SYNC_POINT_BYTES
}

fn with_sum(mut fields: Vec<u8>) -> Vec<u8> {
    fields.put_u32_le(crc32c(&fields));
    fields
}

fn without_sum(bytes: &[u8]) -> Option<&[u8]> {
    let (fields, sum) = bytes.split_last_chunk()?;
    (crc32c(fields) == u32::from_le_bytes(*sum)).then_some(fields)
}

/// What a segment's head says of the rest.
#[derive(Clone, Copy, Debug)]
pub struct Layout {
    pub spares: Spares,
    pub salt: Option<u64>,
}

impl Layout {
    pub const PLAIN: Self = Self { spares: Spares::None, salt: None };

    /// That of a segment whose version is known, unless its head is damaged.
    pub fn of(file: &[u8]) -> Option<Self> {
        let (version, mut salt) = (decode_version(file)?, None);
        if version > VERSION - SALTED {
            salt = Some(without_sum(file.get(SYNC_POINTS_END..)?.get(..SALT_BYTES)?)?.get_u64_le());
        }
        let mut known = [Spares::Small, Spares::Large].into_iter().map(|spares| Self { spares, salt });
        Some(known.find(|it| it.version() == version).unwrap_or(Self { spares: Spares::None, salt }))
    }

    fn version(self) -> u32 {
        let unsalted = match self.spares {
            Spares::None => 2,
            Spares::Small => 3,
            Spares::Large => 4,
        };
        unsalted + self.salt.map_or(0, |_| SALTED)
    }

    /// All that comes before the frames.
    fn encode(self, sync_point: SyncPoint) -> Vec<u8> {
        let head = with_sum([&MAGIC[..], &self.version().to_le_bytes()].concat());
        let salt = self.salt.map_or_else(Vec::new, |salt| with_sum(salt.to_le_bytes().into()));
        let mut bytes = [head, sync_point.encode(), sync_point.encode(), salt].concat();
        bytes.resize(self.frames_offset(), FILLER);
        bytes
    }

    /// The size of a segment without frames.
    pub fn frames_offset(self) -> usize {
        self.spares.end().unwrap_or(SYNC_POINTS_END + self.salt.map_or(0, |_| SALT_BYTES))
    }

    /// What stands for a record's number in its sum.
    fn salted(self, number: u64) -> u64 {
        number ^ self.salt.unwrap_or(0)
    }
}

/// The version that a segment declares, unless its head is damaged.
pub fn decode_version(file: &[u8]) -> Option<u32> {
    Some(without_sum(file.get(..HEAD_BYTES)?)?.strip_prefix(MAGIC)?.get_u32_le())
}

fn frame_sum(number: u64, record: &[u8]) -> u32 {
    let mut sum = Digest::new(CrcAlgorithm::Crc32Iscsi);
    sum.update(&number.to_le_bytes());
    sum.update(record);
    sum.finalize() as u32
}

pub fn frame_bytes(record: &Bytes) -> usize {
    FRAME_HEAD_BYTES + record.len()
}

/// Replaces the contents of `frames`.
pub fn encode_frames(layout: Layout, start: u64, records: &[Bytes], frames: &mut Vec<u8>) {
    frames.clear();
    frames.reserve_exact(records.iter().map(frame_bytes).sum());
    for (number, record) in (start..).zip(records) {
        // The number stands where the frame's head will, so that one pass gives the sum.
        let at = frames.len();
        frames.put_u64_le(layout.salted(number));
        frames.put_slice(record);
        let (sum, mut head) = (crc32c(&frames[at..]), &mut frames[at..]);
        head.put_u32_le(record.len().try_into().expect("a record is far below 4 GiB"));
        head.put_u32_le(sum);
    }
}

/// The records of a segment, up to the first frame that is not whole.
pub fn decode_frames(start: u64, file: &Bytes) -> Vec<Bytes> {
    let layout = Layout::of(file).unwrap_or(Layout::PLAIN);
    decode_run(layout, start, file.slice(layout.frames_offset().min(file.len())..))
}

/// Adds the records that follow `records`, and that only a spare has whole.
pub fn extend_from_spares(start: u64, file: &Bytes, records: &mut Vec<Bytes>) {
    let layout = Layout::of(file).unwrap_or(Layout::PLAIN);
    for (first, frames) in layout.spares.decode_all(file) {
        let (group, known) = (decode_run(layout, first, frames), first.checked_sub(start));
        // A group that found the disk full may have been replaced by another.
        if let Some(rest) = known.and_then(|known| group.strip_prefix(records.get(known as usize..)?)) {
            records.extend_from_slice(rest);
        }
    }
}

fn decode_run(layout: Layout, start: u64, mut rest: Bytes) -> Vec<Bytes> {
    let decode = |number| {
        let length = rest.try_get_u32_le().ok()? as usize;
        let sum = rest.try_get_u32_le().ok()?;
        (frame_sum(layout.salted(number), rest.get(..length)?) == sum).then(|| rest.split_to(length))
    };
    (start..=u64::MAX).map_while(decode).collect()
}

/// Reads some records of a segment, in order. It neither keeps nor checks those between, which may be most.
pub struct Cursor {
    file: Arc<dyn File>,
    layout: Layout,
    /// The next frame's number, and where it begins.
    number: u64,
    offset: u64,
    /// Some of the file, and where that begins.
    buffer: Vec<u8>,
    buffer_offset: u64,
}

impl Cursor {
    const BUFFER_BYTES: usize = 64 << 10;

    pub fn open(disk: &dyn Disk, start: u64) -> io::Result<Self> {
        let file = disk.open(&name(start))?;
        let mut cursor = Self {
            file,
            layout: Layout::PLAIN,
            number: start,
            offset: 0,
            buffer: Vec::new(),
            buffer_offset: 0,
        };
        // A segment that is too short for a salt has none.
        cursor.layout =
            cursor.peek(SYNC_POINTS_END + SALT_BYTES)?.and_then(Layout::of).unwrap_or(Layout::PLAIN);
        cursor.offset = cursor.layout.frames_offset() as u64;
        Ok(cursor)
    }

    /// `None` if it is damaged or missing. A wrong length before it shows too, since its sum covers its number.
    pub fn record(&mut self, number: u64) -> io::Result<Option<Bytes>> {
        while let Some(mut head) = self.peek(FRAME_HEAD_BYTES)? {
            let (length, sum) = (head.get_u32_le() as usize, head.get_u32_le());
            self.offset += FRAME_HEAD_BYTES as u64;
            let (is_wanted, salted) = (self.number == number, self.layout.salted(number));
            let record = if is_wanted { self.peek(length)? } else { None };
            let record = record.filter(|it| frame_sum(salted, it) == sum).map(Bytes::copy_from_slice);
            (self.number, self.offset) = (self.number + 1, self.offset + length as u64);
            if is_wanted {
                return Ok(record);
            }
        }
        Ok(None)
    }

    /// So many bytes from the offset on, unless the file ends before.
    fn peek(&mut self, bytes: usize) -> io::Result<Option<&[u8]>> {
        if self.offset + bytes as u64 > self.buffer_offset + self.buffer.len() as u64 {
            let left = self.file.size()?.saturating_sub(self.offset) as usize;
            if left < bytes {
                return Ok(None);
            }
            self.buffer_offset = self.offset;
            self.buffer.resize(left.min(bytes.max(Self::BUFFER_BYTES)), 0);
            // The newest segment shrinks when an append that found the disk full is cut off.
            self.file.read_at(self.offset, &mut self.buffer).or_else(|error| {
                self.buffer.truncate(bytes);
                match error.kind() {
                    io::ErrorKind::UnexpectedEof => self.file.read_at(self.offset, &mut self.buffer),
                    _ => Err(error),
                }
            })?;
        }
        Ok(Some(&self.buffer[(self.offset - self.buffer_offset) as usize..][..bytes]))
    }
}

/// A segment that is open for appending.
#[derive(Debug)]
pub struct Segment {
    file: Arc<dyn File>,
    /// Where its frames end.
    size: u64,
    /// Where its filler ends, if it has any.
    filled_to: u64,
    /// Which of the two sync points was written last. A group's spare has the same index as its sync point.
    turn: usize,
    layout: Layout,
}

impl Segment {
    /// Makes a segment durable with its first group, whole or not at all. A `used` file has been [made the draft](make_draft).
    pub fn create(
        disk: &dyn Disk,
        (start, sync_point): (u64, SyncPoint),
        frames: &[u8],
        layout: Layout,
        used: Option<Arc<dyn File>>,
    ) -> io::Result<Self> {
        let filled_to = used.as_ref().map_or(Ok(0), |file| file.size())?;
        let file = used.map_or_else(|| disk.create(DRAFT), Ok)?;
        let (mut segment, mut bytes) =
            (Self { file, size: 0, filled_to, turn: 0, layout }, layout.encode(sync_point));
        bytes.extend_from_slice(frames);
        segment.append(&bytes)?;
        disk.rename(DRAFT, &name(start))?;
        disk.sync()?;
        Ok(segment)
    }

    /// Gives back the space of a failed [`Self::create`].
    pub fn remove_draft(disk: &dyn Disk) -> io::Result<()> {
        remove(disk, DRAFT)
    }

    /// Opens the segment that has these `bytes`, to append after these of its `records`.
    pub fn resume(disk: &dyn Disk, start: u64, bytes: &[u8], records: &[Bytes]) -> io::Result<Self> {
        let (layout, turn) = (
            Layout::of(bytes).unwrap_or(Layout::PLAIN),
            SyncPoint::decode_latest(bytes).map_or(0, |(_, turn)| turn),
        );
        let size = (layout.frames_offset() + records.iter().map(frame_bytes).sum::<usize>()) as u64;
        Ok(Self { file: disk.open(&name(start))?, size, filled_to: 0, turn, layout })
    }

    pub fn file(&self) -> &Arc<dyn File> {
        &self.file
    }

    /// Goes on in an exact copy of its file.
    pub fn move_to(&mut self, copy: Arc<dyn File>) {
        self.file = copy;
    }

    pub fn layout(&self) -> Layout {
        self.layout
    }

    /// The file's length.
    pub fn length(&self) -> u64 {
        self.size.max(self.filled_to)
    }

    /// If this group can have a spare, how much filler to write after it.
    pub fn filler_after(&self, frames: &[u8], segment_bytes: u64) -> Option<usize> {
        let is_filled = self.size + frames.len() as u64 <= self.filled_to;
        let bytes = if is_filled { 0 } else { FILLER_BYTES_MAX.min(segment_bytes / 16) };
        self.layout.spares.fit(frames.len()).then_some(bytes as usize)
    }

    /// Like [`Self::append_with_sync_point`], with one sync. The sync point is written, and the next sync makes it durable.
    pub fn append_with_spare(
        &mut self,
        start: u64,
        frames: &[u8],
        filler: usize,
        sync_point: SyncPoint,
    ) -> io::Result<()> {
        let end = self.size + frames.len() as u64;
        self.file.write_at(self.size, frames)?;
        if filler > 0 {
            self.file.write_at(end, &vec![FILLER; filler])?;
            self.filled_to = end + filler as u64;
        }
        let (spare, [front, rest]) = (spare::encode(start, frames), self.layout.spares.parts(self.turn ^ 1));
        let (in_front, in_rest) = spare.split_at(front.len().min(spare.len()));
        self.file.write_at(front.start as u64, in_front)?;
        if !in_rest.is_empty() {
            self.file.write_at(rest.start as u64, in_rest)?;
        }
        self.file.sync()?;
        self.write_sync_point(sync_point)?;
        self.size = end;
        Ok(())
    }

    pub fn size(&self) -> u64 {
        self.size
    }

    /// Writes at the end, and syncs.
    pub fn append(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.file.write_at(self.size, bytes)?;
        self.size += bytes.len() as u64;
        self.file.sync()
    }

    /// Appends a group and then its sync point. If the disk is full, the segment keeps its size and its sync point.
    pub fn append_with_sync_point(&mut self, frames: &[u8], sync_point: SyncPoint) -> io::Result<()> {
        let size = self.size;
        let marked = self.append(frames).and_then(|()| self.flush_sync_point(sync_point));
        marked.inspect_err(|_| self.size = size)
    }

    /// Removes what a torn or refused write has left behind, but for so many bytes.
    pub fn cut_off_after(&mut self, bytes: usize) -> io::Result<()> {
        self.filled_to = 0;
        self.file.resize(self.size + bytes as u64)
    }

    pub fn drop_cache(&self) {
        self.file.drop_cache();
    }

    /// Overwrites the older sync point, and syncs.
    pub fn flush_sync_point(&mut self, sync_point: SyncPoint) -> io::Result<()> {
        self.write_sync_point(sync_point)?;
        self.file.sync()
    }

    /// The same, for a segment that gets no further group.
    pub fn close(mut self, sync_point: SyncPoint) -> io::Result<Syncing> {
        self.write_sync_point(sync_point)?;
        self.file.begin_sync()
    }

    fn write_sync_point(&mut self, sync_point: SyncPoint) -> io::Result<()> {
        self.file.write_at(sync_point_offset(self.turn ^ 1) as u64, &sync_point.encode())?;
        self.turn ^= 1;
        Ok(())
    }
}
