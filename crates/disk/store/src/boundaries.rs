//! What a store knows of the boundaries between requests. Each answer comes from a record, and none is inferred from absent entries.
//!
//! | record | tells | of which requests |
//! |---|---|---|
//! | An entry's [`Place`](quorumline_state::Place) | The start, and from cluster version 4 on the end | Those of which the store holds any entry |
//! | The machine's [`RequestEnds`](quorumline_state::RequestEnds) | The end | The recent ones, at a replica |
//! | Positions at which the store has stood | That one is a boundary | The head, and a mirror's latest heads |
//! | A frame's flags, and a stream's pages | The start or the end | Older ones, unless the store leaves out keys |

use quorumline_state::{Entry, is_control_key};

use super::Store;
use super::error::ReadError;
use super::memory::Memory;

impl Store {
    /// The last position of this position's request, and one of that request's entries if the search has met any.
    pub(super) fn end_of_request(&self, position: u64) -> Result<Option<(u64, Option<Entry>)>, ReadError> {
        let head = self.head().position;
        if position > head {
            return Err(ReadError::Future { position: head });
        }
        let next = self.first_frame(position.max(1), head)?.map(|frame| frame.entry());
        let before_next = next.as_ref().and_then(|next| next.place().before_request(next.position));
        let own = next.filter(|it| it.position == position || before_next.is_some_and(|it| it < position));
        if let Some(end) = own.as_ref().and_then(|own| own.place().end_of_request(own.position)) {
            return Ok(Some((end, own)));
        }
        let memory = self.memory()?;
        let is_boundary = before_next == Some(position) || memory.next_noted(position) == position;
        let recorded = is_boundary.then_some(position).or(memory.machine.request_ends().end_of(position));
        drop(memory);
        match (recorded, own) {
            (Some(end), own) => Ok(Some((end, own))),
            (None, Some(own)) => Ok(self.end_without_length(&own)?.map(|end| (end, Some(own)))),
            (None, None) => {
                let earlier = self.entry_at(self.last_held_until(position)?)?;
                let end = earlier.as_ref().and_then(|it| it.place().end_of_request(it.position));
                Ok(match end.filter(|end| *end >= position) {
                    Some(end) => Some((end, earlier)),
                    None => self.end_by_streams(position, position)?.map(|end| (end, None)),
                })
            }
        }
    }

    /// The first known boundary from this position on, unless the store holds an entry after the position and up to that boundary.
    pub(super) fn next_boundary(&self, position: u64) -> Result<Option<u64>, ReadError> {
        let (noted, has_all_keys, undelimited_to) = self
            .memory()
            .map(|it| (it.next_noted(position), !it.mirror.leaves_out_keys, it.files.undelimited_to))?;
        let Some(next) = self.first_frame(position + 1, noted)? else { return Ok(Some(noted)) };
        let before = next.position() - 1;
        let by_flag = (has_all_keys && before > undelimited_to && !next.continues()).then_some(before);
        Ok(next.entry().place().before_request(next.position()).or(by_flag).filter(|it| *it >= position))
    }

    /// This position, or a later one of its request if the store holds entries that are known to be of that request.
    pub(super) fn last_held_of_request(&self, position: u64) -> Result<u64, ReadError> {
        let next = self.first_frame(position.max(1), self.head().position)?.map(|frame| frame.entry());
        let is_own = |it: &Entry| it.position - position <= it.place().index.into();
        next.filter(is_own).map_or(Ok(position), |own| Ok(self.last_held_after(own)?.position))
    }

    /// The end of a request from before cluster version 4.
    fn end_without_length(&self, own: &Entry) -> Result<Option<u64>, ReadError> {
        let last = self.last_held_after(own.clone())?;
        let memory = self.memory()?;
        // In a mirror of prefixes, `continued` says only that the mirror has more of the request.
        let has_true_flags = !memory.mirror.leaves_out_keys && last.position > memory.files.undelimited_to;
        let is_end = has_true_flags && !last.continued || memory.next_noted(last.position) == last.position;
        drop(memory);
        if is_end { Ok(Some(last.position)) } else { self.end_by_streams(last.position, last.position + 1) }
    }

    /// The last entry that the store holds of this entry's request, as far as it can follow that.
    fn last_held_after(&self, mut last: Entry) -> Result<Entry, ReadError> {
        let mut from = last.position + 1;
        while last.continued && from <= self.head().position {
            let (entries, end) = self.held_from(from)?;
            for next in entries {
                // Entries between may be trimmed, or not copied. But only one request of a revision has users' keys.
                let is_users = next.key.as_deref().is_some_and(|key| !is_control_key(key));
                let is_same = next.position == last.position + 1
                    || next.position - last.position <= next.place().index.into()
                    || is_users && next.revision() == last.revision();
                if !(last.continued && is_same) {
                    return Ok(last);
                }
                last = next;
            }
            from = end;
        }
        Ok(last)
    }

    /// A stream records the end of each request that wrote to it. Only an end from `least` on counts.
    fn end_by_streams(&self, position: u64, least: u64) -> Result<Option<u64>, ReadError> {
        let end =
            self.with_machine(|it| it.streams().iter().filter_map(|(_, it)| it.request_end(position)).max())?;
        Ok(end.filter(|end| *end >= least))
    }
}

impl Memory {
    /// The first position from this one on at which the store is known to have stood. There is always the head.
    fn next_noted(&self, position: u64) -> u64 {
        let heads = &self.copied_heads;
        let copied = heads.get(heads.partition_point(|(head, _)| *head < position)).copied();
        let noted = [copied, self.files.copied_at, self.machine.uncompacted().floor(), Some(self.began_at)];
        let jumps = self.machine.histories().jumps().iter().flat_map(|it| [it.gap.start - 1, it.gap.end - 1]);
        let all = noted.into_iter().flatten().map(|(noted, _)| noted).chain(jumps).chain([0]);
        all.filter(|noted| *noted >= position).fold(self.head.position, u64::min)
    }
}
