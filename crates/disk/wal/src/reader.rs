//! Reading synced records back while the log is in use.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use quorumline_disk::Disk;

use super::segment::{self, Cursor, SyncPoint};

/// Reads records that are synced and not given up. It shares nothing with the [`Wal`](super::Wal) but the files.
#[derive(Clone, Debug)]
pub struct Reader {
    disk: Arc<dyn Disk>,
}

impl Reader {
    pub(super) fn new(disk: Arc<dyn Disk>) -> Self {
        Self { disk }
    }

    /// The records with these numbers, which must be in order.
    pub fn read(&self, numbers: &[Range<u64>]) -> io::Result<Vec<Bytes>> {
        let (starts, mut records) = (segment::list(&*self.disk)?, Vec::new());
        let mut numbers = numbers.iter().cloned().flatten().peekable();
        while let Some(&first) = numbers.peek() {
            let index = starts.iter().rposition(|start| *start <= first).ok_or_else(|| damaged_at(first))?;
            let mut cursor = Cursor::open(&*self.disk, starts[index])?;
            while let Some(number) = numbers.next_if(|it| starts.get(index + 1).is_none_or(|next| it < next))
            {
                records.push(cursor.record(number)?.ok_or_else(|| damaged_at(number))?);
            }
        }
        Ok(records)
    }

    /// The first of these records, and those that follow it in its segment.
    pub(super) fn read_segment(&self, numbers: Range<u64>) -> io::Result<Vec<Bytes>> {
        let starts = segment::list(&*self.disk)?;
        let damaged = || damaged_at(numbers.start);
        let index = starts.iter().rposition(|start| *start <= numbers.start).ok_or_else(damaged)?;
        let (start, end) =
            (starts[index], starts.get(index + 1).map_or(numbers.end, |next| numbers.end.min(*next)));
        let mut records = self.decode_segment(start)?;
        records.truncate((end - start) as usize);
        records.drain(..records.len().min((numbers.start - start) as usize));
        if records.is_empty() { Err(damaged()) } else { Ok(records) }
    }

    /// Every record of the segments that are needed, a segment at a time. Those that are given up meanwhile may be left out.
    pub fn segments(&self) -> io::Result<impl Iterator<Item = io::Result<Vec<Bytes>>>> {
        let starts = segment::list(&*self.disk)?;
        let newest = starts.last().and_then(|start| self.disk.open(&segment::name(*start)).ok());
        let keep_from = newest.and_then(|file| SyncPoint::read_latest(&*file)).map_or(0, |it| it.keep_from);
        let first = starts.partition_point(|start| *start <= keep_from).saturating_sub(1);
        Ok((first..starts.len()).map(move |index| {
            let (start, next) = (starts[index], starts.get(index + 1));
            let records = self.decode_segment(start).and_then(|mut records| {
                let count = next.map_or(records.len(), |next| (next - start) as usize);
                records.truncate(count);
                if records.len() < count {
                    Err(damaged_at(start + records.len() as u64))
                } else {
                    Ok(records)
                }
            });
            if records.is_err() && !segment::list(&*self.disk)?.contains(&start) {
                Ok(Vec::new())
            } else {
                records
            }
        }))
    }

    fn decode_segment(&self, start: u64) -> io::Result<Vec<Bytes>> {
        let file = self.disk.open(&segment::name(start))?;
        // The newest segment shrinks when an append that found the disk full is cut off.
        let bytes = Bytes::from(file.read_all().or_else(|error| match error.kind() {
            io::ErrorKind::UnexpectedEof => file.read_all(),
            _ => Err(error),
        })?);
        Ok(segment::decode_frames(start, &bytes))
    }
}

fn damaged_at(record: u64) -> io::Error {
    let problem = format!("record {record} of the write-ahead log is damaged or missing");
    io::Error::new(io::ErrorKind::InvalidData, problem)
}
