//! A file of entries in order of position.
//!
//! A *log* segment has every entry of its range. A *compacted* one has only those that the keyed view
//! still needs. Both are read alike, through *seek points*: the offset of a position every few kilobytes.
//! Sealing a segment appends its seek points, so that opening a store need not scan it.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::block::Block;
use super::folder::{BlockFile, Folder, Writer};
use super::frame::{Frame, Mark};
use crate::error::{Error, Result};
use crate::limits::BUFFER_BYTES;

/// How many intervals between seek points a sequential reader gets at once.
const CHUNK_SEEK_POINTS: usize = 4;

/// What the manifest says of a segment.
#[derive(Clone, Debug)]
pub(crate) struct Extent {
    pub positions: Range<u64>,
    pub entry_bytes: u64,
    /// How many of those bytes are deletes.
    pub delete_bytes: u64,
    /// 0 until the segment is sealed.
    pub seek_table_bytes: u64,
}

impl Extent {
    pub fn file_bytes(&self) -> u64 {
        self.entry_bytes.saturating_add(self.seek_table_bytes)
    }
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct SeekPoint {
    position: u64,
    offset: u64,
}

/// All that is held of the positions from where a read began up to `end`.
pub(crate) struct Chunk {
    pub frames: Vec<Frame>,
    pub end: u64,
}

/// The entries at the start of a log segment whose request began in an earlier segment.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Rest {
    pub end: u64,
    pub bytes: u64,
}

pub(crate) struct Segment {
    pub file: Arc<BlockFile>,
    pub extent: Extent,
    pub rest: Rest,
    seek_points: Vec<SeekPoint>,
}

impl Segment {
    pub fn open(file: Arc<BlockFile>, extent: Extent, rest: Rest, seek_interval_bytes: u64) -> Result<Self> {
        let mut segment = Self { file, extent, rest, seek_points: Vec::new() };
        let mut seek_points = Vec::new();
        if segment.is_sealed() {
            let block = segment.file.block(segment.extent.entry_bytes..segment.extent.file_bytes())?;
            let is_valid = |seek_points: &Vec<SeekPoint>| {
                seek_points.is_sorted_by(|one, next| one.position < next.position && one.offset < next.offset)
                    && seek_points.iter().all(|point| segment.extent.positions.contains(&point.position))
                    && seek_points.last().is_none_or(|last| last.offset < segment.extent.entry_bytes)
            };
            seek_points = block
                .decode()
                .filter(is_valid)
                .ok_or_else(|| segment.file.damaged("its marks are garbled"))?;
        } else {
            let mut offset = 0;
            for frame in segment.frames() {
                let frame = frame?;
                seek_point(&mut seek_points, frame.mark(), offset, seek_interval_bytes);
                offset += frame.size();
            }
        }
        segment.seek_points = seek_points;
        Ok(segment)
    }

    /// The entries from `position` on that belong to a request that began before it.
    pub fn rest_from(&self, mut position: u64) -> Result<Rest> {
        let mut rest = Rest { end: position, bytes: 0 };
        while position < self.end() {
            let chunk = self.chunk(position)?;
            for frame in &chunk.frames {
                if !frame.continues() {
                    return Ok(rest);
                }
                rest = Rest { end: frame.position() + 1, bytes: rest.bytes + frame.size() };
            }
            position = chunk.end;
        }
        Ok(rest)
    }

    /// Whether some request begins in it.
    pub fn begins_a_request(&self) -> bool {
        self.rest.bytes < self.extent.entry_bytes
    }

    pub fn start(&self) -> u64 {
        self.extent.positions.start
    }

    pub fn end(&self) -> u64 {
        self.extent.positions.end
    }

    pub fn is_sealed(&self) -> bool {
        self.extent.seek_table_bytes > 0
    }

    pub fn frames(&self) -> impl Iterator<Item = Result<Frame>> {
        self.frames_in(0..self.extent.entry_bytes, self.extent.positions.clone())
    }

    /// Gives `visit` copies of the entries that it wants. The others have only their checksums and their order checked.
    pub fn visit_frames(
        &self,
        mut is_wanted: impl FnMut(Mark) -> bool,
        mut visit: impl FnMut(Frame) -> Result<()>,
    ) -> Result<()> {
        let mut possible = self.extent.positions.clone();
        self.file.visit_blocks(0..self.extent.entry_bytes, |block| {
            let mark = Frame::mark_of(block).filter(|mark| possible.contains(&mark.position));
            let mark = mark.ok_or_else(|| self.out_of_place())?;
            possible.start = mark.position + 1;
            if !is_wanted(mark) {
                return Ok(());
            }
            visit(
                Frame::parse(Block::checked(Bytes::copy_from_slice(block)))
                    .ok_or_else(|| self.out_of_place())?,
            )
        })
    }

    /// Some entries from `position` on.
    pub fn chunk(&self, position: u64) -> Result<Chunk> {
        let seek_point = self.seek_point_of(position);
        let end = (seek_point + 1..seek_point + CHUNK_SEEK_POINTS).find(|end| {
            self.seek_point(end + 1).offset - self.seek_point(seek_point).offset > BUFFER_BYTES as u64
        });
        let mut chunk = self.chunk_at(seek_point..end.unwrap_or(seek_point + CHUNK_SEEK_POINTS))?;
        chunk.frames.retain(|frame| frame.position() >= position);
        Ok(chunk)
    }

    /// The entry at this position, unless trimming has dropped it.
    pub fn frame(&self, position: u64) -> Result<Option<Frame>> {
        Ok(self.frames_at(&[position])?.pop().flatten())
    }

    /// Like [`Self::frame`], for the first of these ascending positions and as many of the next as one read can fetch.
    pub fn frames_at(&self, positions: &[u64]) -> Result<Vec<Option<Frame>>> {
        let first = self.seek_point_of(positions[0]);
        let (start, mut seek_points) = (self.seek_point(first).offset, vec![first]);
        for position in positions[1..].iter().take_while(|position| **position < self.end()) {
            let last = seek_points[seek_points.len() - 1];
            let near =
                (last..last + 2).find(|seek_point| *position < self.seek_point(seek_point + 1).position);
            let Some(seek_point) = near
                .filter(|seek_point| self.seek_point(seek_point + 1).offset - start <= BUFFER_BYTES as u64)
            else {
                break;
            };
            seek_points.push(seek_point);
        }
        let bytes = self.file.read(start..self.seek_point(seek_points[seek_points.len() - 1] + 1).offset)?;
        let mut frames = vec![None; seek_points.len()];
        let mut wanted = positions.iter().zip(&mut frames).peekable();
        seek_points.dedup();
        for seek_point in seek_points {
            let [from, to] = [seek_point, seek_point + 1].map(|seek_point| self.seek_point(seek_point));
            let mut rest = &bytes[(from.offset - start) as usize..(to.offset - start) as usize];
            let mut possible = from.position..to.position;
            while !rest.is_empty() {
                let block = Block::checked_length(rest).and_then(|length| rest.split_off(..length));
                let block = block.ok_or_else(|| self.file.damaged("a checksum is wrong"))?;
                let position = Frame::claimed_position(block).filter(|position| possible.contains(position));
                let position = position.ok_or_else(|| self.out_of_place())?;
                possible.start = position + 1;
                while let Some((at, frame)) = wanted.next_if(|(at, _)| **at <= position) {
                    if *at == position {
                        let block = Block::checked(bytes.slice_ref(block));
                        *frame = Some(Frame::parse(block).ok_or_else(|| self.out_of_place())?);
                    }
                }
            }
        }
        // A few small entries must not keep a large buffer alive.
        if 2 * frames.iter().flatten().map(Frame::size).sum::<u64>() < bytes.len() as u64 {
            frames.iter_mut().flatten().for_each(|frame| *frame = frame.detached());
        }
        Ok(frames)
    }

    /// The entry that holds this byte, and where it ends: a sample in which each entry counts by its size.
    pub fn frame_holding(&self, offset: u64) -> Result<(Frame, u64)> {
        let seek_point = self.seek_points.partition_point(|seek_point| seek_point.offset <= offset) - 1;
        let mut end = self.seek_points[seek_point].offset;
        let mut frames = self.chunk_at(seek_point..seek_point + 1)?.frames.into_iter();
        let holder = frames.find(|frame| {
            end += frame.size();
            offset < end
        });
        Ok((holder.expect("the offset lies in the segment"), end))
    }

    fn out_of_place(&self) -> Error {
        self.file.damaged("an entry is out of place")
    }

    fn seek_point_of(&self, position: u64) -> usize {
        self.seek_points.partition_point(|seek_point| seek_point.position <= position).saturating_sub(1)
    }

    /// The end of the segment stands in for all seek points after the last.
    fn seek_point(&self, index: usize) -> SeekPoint {
        self.seek_points
            .get(index)
            .copied()
            .unwrap_or(SeekPoint { position: self.end(), offset: self.extent.entry_bytes })
    }

    fn chunk_at(&self, seek_points: Range<usize>) -> Result<Chunk> {
        let [from, to] = [seek_points.start, seek_points.end].map(|seek_point| self.seek_point(seek_point));
        let frames = self.frames_in(from.offset..to.offset, from.position..to.position);
        Ok(Chunk { frames: frames.collect::<Result<_>>()?, end: to.position })
    }

    /// Checks the order too: a block written to the wrong place has a good checksum.
    fn frames_in(
        &self,
        offsets: Range<u64>,
        mut positions: Range<u64>,
    ) -> impl Iterator<Item = Result<Frame>> {
        self.file.blocks(offsets).map(move |block| {
            let frame = Frame::parse(block?).filter(|frame| positions.contains(&frame.position()));
            let frame = frame.ok_or_else(|| self.out_of_place())?;
            positions.start = frame.position() + 1;
            Ok(frame)
        })
    }
}

/// A large entry gets a seek point of its own, so that reading its small neighbours stays cheap.
fn seek_point(seek_points: &mut Vec<SeekPoint>, mark: Mark, offset: u64, seek_interval_bytes: u64) {
    if seek_points.last().is_none_or(|last| offset + u64::from(mark.size) > last.offset + seek_interval_bytes)
    {
        seek_points.push(SeekPoint { position: mark.position, offset });
    }
}

pub(crate) struct SegmentWriter {
    writer: Writer,
    extent: Extent,
    rest: Rest,
    seek_points: Vec<SeekPoint>,
    seek_interval_bytes: u64,
}

impl SegmentWriter {
    pub fn create(folder: &Folder, kind: &str, start: u64, seek_interval_bytes: u64) -> Result<Self> {
        Ok(Self::new(folder.create(kind)?, start, seek_interval_bytes))
    }

    /// `writer` has written nothing yet.
    pub fn new(writer: Writer, start: u64, seek_interval_bytes: u64) -> Self {
        let extent = Extent { positions: start..start, entry_bytes: 0, delete_bytes: 0, seek_table_bytes: 0 };
        let rest = Rest { end: start, bytes: 0 };
        Self { writer, extent, rest, seek_points: Vec::new(), seek_interval_bytes }
    }

    /// Appends to an unsealed segment. Its readers go on seeing only what it held before.
    pub fn resume(segment: &Segment, seek_interval_bytes: u64) -> Self {
        assert!(!segment.is_sealed());
        let writer = Writer::resume(Arc::clone(&segment.file), segment.extent.entry_bytes);
        Self {
            writer,
            extent: segment.extent.clone(),
            rest: segment.rest,
            seek_points: segment.seek_points.clone(),
            seek_interval_bytes,
        }
    }

    pub fn hurried(self) -> Self {
        Self { writer: self.writer.hurried(), ..self }
    }

    pub fn entry_bytes(&self) -> u64 {
        self.extent.entry_bytes
    }

    pub fn push(&mut self, frame: &Frame) -> Result<()> {
        self.push_all(&[frame.mark()], frame.block().bytes())
    }

    /// Takes the bytes of these frames, which it need not look at.
    pub fn push_all(&mut self, marks: &[Mark], bytes: &[u8]) -> Result<()> {
        let end = self.writer.push_blocks(bytes)?.end;
        for &mark in marks {
            assert!(mark.position >= self.extent.positions.end, "entries are written in order");
            let size = u64::from(mark.size);
            if mark.continues && self.rest.bytes == self.extent.entry_bytes {
                self.rest = Rest { end: mark.position + 1, bytes: self.rest.bytes + size };
            }
            seek_point(&mut self.seek_points, mark, self.extent.entry_bytes, self.seek_interval_bytes);
            self.extent.entry_bytes += size;
            self.extent.delete_bytes += if mark.is_delete { size } else { 0 };
            self.extent.positions.end = mark.position + 1;
        }
        assert_eq!(self.extent.entry_bytes, end, "the marks are of these bytes");
        Ok(())
    }

    /// Syncs the segment as covering the positions below `end`, and leaves it open for appends.
    pub fn pause(mut self, end: u64) -> Result<Arc<Segment>> {
        assert!(end >= self.extent.positions.end);
        self.extent.positions.end = end;
        Ok(Arc::new(Segment {
            file: self.writer.finish()?,
            extent: self.extent,
            rest: self.rest,
            seek_points: self.seek_points,
        }))
    }

    /// Appends the seek points and syncs the segment, which then never changes.
    pub fn seal(mut self, end: u64) -> Result<Arc<Segment>> {
        self.extent.seek_table_bytes =
            self.writer.push(&Block::encode(&self.seek_points))?.end - self.extent.entry_bytes;
        self.writer.cut_off_old_bytes()?;
        self.seek_points.shrink_to_fit();
        self.pause(end)
    }
}
