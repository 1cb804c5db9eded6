//! Reading a [stream](quorumline_state::Stream) by the positions that the machine has noted, so that no other entry is looked at.

use quorumline_state::{Entry, Machine};

use super::error::ReadError;
use super::key_range::Keys;
use super::read::Filling;
use super::{Moment, Page, Store};

/// Each entry of a page may cost a read of the disk.
const PAGE_ENTRIES_MAX: usize = 1024;

impl Store {
    /// The first position that the stream with all of this prefix's keys retains, if there is one.
    pub fn stream_start(&self, prefix: &[u8]) -> Result<Option<u64>, ReadError> {
        Ok(self.with_machine(|machine| machine.streams().covering(prefix).map(|(_, it)| it.floor() + 1))?)
    }

    /// Like [`Self::read`], but it may leave out entries that lack this prefix, and may begin before the log does.
    /// An entry is `continued` if the next one that it would give is of the same request.
    pub fn read_prefix(
        &self,
        prefix: &[u8],
        from: u64,
        count_max: usize,
        bytes_max: usize,
    ) -> Result<Page, ReadError> {
        let look = |machine: &Machine| {
            let (_, stream) = machine.streams().covering(prefix)?;
            let is_in_gap = machine.histories().end_of_gap(from.saturating_sub(1)).is_some();
            let is_retained = (stream.floor() + 1..=machine.position() + 1).contains(&from) && !is_in_gap;
            // One more tells whether the last is continued.
            let positions = stream.positions(from).take(count_max.clamp(1, PAGE_ENTRIES_MAX) + 1);
            is_retained.then(|| (machine.position(), Vec::from_iter(positions)))
        };
        if let Some((head, positions)) = self.with_machine(look)? {
            let filling = Filling::new(head, count_max.min(PAGE_ENTRIES_MAX), bytes_max);
            return self.watch_read(|| self.fill_with(filling, prefix, &positions));
        }
        let read = self.read(from, count_max, bytes_max);
        let Err(ReadError::Trimmed { first } | ReadError::TrimmedWhereUndelimited { first, .. }) = read
        else {
            return read;
        };
        match self.stream_start(prefix)? {
            Some(start) if (from + 1..first).contains(&start) => Err(ReadError::Trimmed { first: start }),
            _ => read,
        }
    }

    /// Like [`Self::find_time`]. Where the log cannot tell, the streams of these prefixes may: the answer is then the end of
    /// their last request until that time.
    pub fn find_time_of_prefixes(&self, prefixes: &[String], time_ms: u64) -> Result<Moment, ReadError> {
        let by_log = self.find_time(time_ms);
        match by_log {
            Ok(Moment::After(position)) if position >= self.files()?.bounds.first => return by_log,
            Ok(_) | Err(ReadError::Untimed { .. }) => {}
            Err(_) => return by_log,
        }
        // The entries that trimming has left may end within a request, or before a quiet stream's floor.
        let by_streams = self.with_machine(|machine| {
            let of = |prefix: &String| machine.streams().covering(prefix.as_bytes())?.1.position_at(time_ms);
            prefixes.iter().map(of).collect::<Option<Vec<u64>>>()?.into_iter().max().map(Moment::After)
        })?;
        by_streams.map_or(by_log, Ok)
    }

    fn fill_with(
        &self,
        mut filling: Filling,
        prefix: &[u8],
        mut positions: &[u64],
    ) -> Result<Page, ReadError> {
        while !positions.is_empty() && !filling.page.more {
            for entry in self.entries_at(positions)? {
                // The stream's floor has passed it since we looked.
                let Some(entry) = entry else {
                    let end = Keys::end_of_prefix(prefix);
                    let floor = self.history_start(Keys { start: prefix, end: end.as_deref() });
                    return Err(ReadError::Trimmed { first: floor.max(positions[0]) + 1 });
                };
                if let Some(last) = filling.page.entries.last_mut() {
                    last.continued = last.revision() == entry.revision();
                }
                positions = &positions[1..];
                if !filling.offer(Entry { continued: false, ..entry }) {
                    break;
                }
            }
        }
        Ok(filling.page)
    }

    /// The entry at the first of these rising positions, and at as many of the next as one read can fetch with it.
    fn entries_at(&self, positions: &[u64]) -> Result<Vec<Option<Entry>>, ReadError> {
        let (recent, files) = self.with_recent(|it| (it.tail.frame(positions[0]), it.files.clone()))?;
        if let Some(frame) = recent {
            return Ok(vec![Some(frame.entry())]);
        }
        let frames = files.segment(positions[0])?.frames_at(positions)?;
        Ok(frames.into_iter().map(|frame| Some(frame?.entry())).collect())
    }
}
