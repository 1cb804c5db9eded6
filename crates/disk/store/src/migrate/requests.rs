//! Marks where requests end, in the part of a log that is [undelimited](crate::undelimited).
//!
//! Formats 1 and 2 stored a batch just as they stored separate appends. But a request is known to begin at the position in a
//! remembered outcome, at the start of an epoch, where one service's entry follows another's, and after a batch that is
//! marked. Whatever lies between two such positions is marked as one request. That may join several, which shows none of them in
//! part. A stretch that is longer than any batch stays undelimited, since subscribers and followers must hold a request at once.

use std::ops::Range;
use std::sync::Arc;

use quorumline_state::Machine;

use crate::blocks::{Folder, Frame, Segment, SegmentWriter, kind};
use crate::error::Result;
use crate::files::Files;
use crate::undelimited::{ENTRY_OVERHEAD_BYTES, JOINED_BYTES_MAX};

/// Rewrites each segment that needs a mark, and returns how far the log stays undelimited. It needs space for one segment.
pub fn delimit(
    folder: &Folder,
    files: &mut Files,
    machine: &Machine,
    seek_interval_bytes: u64,
) -> Result<u64> {
    let starts = if files.undelimited_to == 0 { Vec::new() } else { machine.known_starts() };
    if starts.is_empty() {
        return Ok(files.undelimited_to);
    }
    let (requests, undelimited_to) = requests_in(files, &starts)?;
    for index in 0..files.log.len() {
        let old = Arc::clone(&files.log[index]);
        if needs_boundaries(&old, &requests)? {
            let mut next = files.clone();
            next.log[index] = copy_with_boundaries(folder, &old, &requests, seek_interval_bytes)?;
            next.publish(folder)?;
            *files = next;
            folder.unless_full(0, folder.disk.remove(&old.file.name))?;
        }
    }
    Ok(undelimited_to)
}

/// Whether any of the segment's frames lacks its boundary flags. None may, if it is of format 3 or later or an earlier
/// start has rewritten it.
fn needs_boundaries(segment: &Segment, requests: &[Range<u64>]) -> Result<bool> {
    let next = requests.get(requests.partition_point(|request| request.end <= segment.start()));
    if next.is_some_and(|request| request.start < segment.end()) {
        for frame in segment.frames() {
            if with_missing_boundaries(&frame?, requests).is_some() {
                return Ok(true);
            }
        }
    }
    Ok(false)
}

fn copy_with_boundaries(
    folder: &Folder,
    old: &Segment,
    requests: &[Range<u64>],
    seek_interval_bytes: u64,
) -> Result<Arc<Segment>> {
    let mut new = SegmentWriter::create(folder, kind::LOG, old.start(), seek_interval_bytes)?;
    for frame in old.frames() {
        let frame = frame?;
        new.push(&with_missing_boundaries(&frame, requests).unwrap_or(frame))?;
    }
    if old.is_sealed() { new.seal(old.end()) } else { new.pause(old.end()) }
}

/// `None` if the frame lacks none.
fn with_missing_boundaries(frame: &Frame, requests: &[Range<u64>]) -> Option<Frame> {
    let position = frame.position();
    let request = requests.get(requests.partition_point(|request| request.end <= position));
    let request = request.filter(|request| request.contains(&position))?;
    let boundaries = (position > request.start, position + 1 < request.end);
    (boundaries != (frame.continues(), frame.is_continued()))
        .then(|| frame.with_boundaries(boundaries.0, boundaries.1))
}

/// The undelimited stretches of more than one entry that lie between two known starts, have none inside, and are short enough.
/// Also says how far the log stays undelimited once those are marked.
fn requests_in(files: &Files, starts: &[u64]) -> Result<(Vec<Range<u64>>, u64)> {
    let is_start = |position| position == 1 || starts.binary_search(&position).is_ok();
    let (mut requests, mut left_to) = (Vec::new(), 0);
    let mut close = |open: Range<u64>, bytes, has_start: bool, has_end: bool| match open.end - open.start {
        0 => {}
        _ if !has_end => left_to = open.end - 1,
        _ if !has_start => left_to = open.end.saturating_sub(2),
        1 => {}
        _ if bytes > JOINED_BYTES_MAX => left_to = open.end - 2,
        _ => requests.push(open),
    };
    let (mut open, mut bytes, mut has_start) = (0..0, 0, false);
    let (mut last_payer, mut was_continued, mut has_ended_batch) = (None, false, false);
    for frame in files.log.iter().flat_map(|segment| segment.frames()) {
        let frame = frame?;
        let (position, payer) = (frame.position(), frame.latest().charge.map(|charge| charge.payer));
        if position > files.undelimited_to {
            break;
        }
        let is_next = position == open.end;
        let is_anothers = last_payer.zip(payer).is_some_and(|(last, this)| last != this);
        let is_border = is_next && (is_anothers || has_ended_batch);
        if is_border || !is_next || is_start(position) {
            let has_end = is_border || is_start(open.end);
            close(open, bytes, has_start, has_end);
            (open, bytes, has_start) = (position..position, 0, is_border || is_start(position));
        }
        (open.end, bytes) = (position + 1, bytes + frame.size() + ENTRY_OVERHEAD_BYTES);
        has_ended_batch = is_next && was_continued && !frame.is_continued();
        (last_payer, was_continued) = (payer, frame.is_continued());
    }
    let has_end = is_start(open.end);
    close(open, bytes, has_start, has_end);
    Ok((requests, left_to))
}
