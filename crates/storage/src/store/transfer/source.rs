//! Answering a peer. Each reply costs a bounded amount of work.

use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;

use super::history::{Held, Shown};
use super::wire::{self, Ask, Entries, Reply, Rows};
use crate::store::error::{ReadError, Result};
use crate::store::files::LogName;
use crate::store::read::Density;
use crate::store::{Store, rows};

/// A reply may scan this many times more than it may send.
const SCANNED_PER_SENT: u64 = 16;
/// Looking an entry up in the index costs about as much as scanning this many bytes.
const LOOKUP_BYTES: u64 = 256;

impl Store {
    /// Answers a [`Request`](super::Request) of a peer's transfer. Any bytes get a reply.
    ///
    /// A catch-up may skip entries only up to `replicated_to`: enough stores must be
    /// [whole](crate::store::Status::whole_to) that far to outlast the loss of any minority.
    pub fn serve(&self, request: &[u8], replicated_to: u64) -> Bytes {
        let answer = self.watch_read(|| {
            let Some((ask, held)) = wire::decode::<(Ask, Held)>(Bytes::copy_from_slice(request)) else {
                return Ok(None);
            };
            let reply = match ask {
                Ask::Rows { since, after, slot_min } => {
                    self.serve_rows(since, after, slot_min, replicated_to, held.history)?
                }
                Ask::Entries { positions, latest_at } => {
                    match self.serve_entries(positions.clone(), latest_at, held.history) {
                        Err(ReadError::Trimmed { .. } | ReadError::NotBackfilled) => {
                            self.refuse(positions.start)?
                        }
                        reply => reply?,
                    }
                }
            };
            // This comes last, so that it covers all that the reply was made from.
            Ok(Some((reply, self.show(held)?)))
        });
        wire::encode(&answer.ok().flatten().unwrap_or((Reply::Unavailable, Shown::Same)))
    }

    /// Says why the log lacks this position, and how far that goes.
    fn refuse(&self, position: u64) -> Result<Reply> {
        let files = self.files()?;
        if position < files.bounds.first {
            return Ok(Reply::Trimmed { first: files.bounds.first, log_bytes: files.retained_log_bytes() });
        }
        let hole = files.holes().find(|hole| hole.contains(&position));
        Ok(hole.map_or(Reply::Unavailable, |hole| Reply::NotBackfilled { hole }))
    }

    fn serve_rows(
        &self,
        since: Option<u64>,
        after: Option<Bytes>,
        slot_min: u64,
        replicated_to: u64,
        held: LogName,
    ) -> Result<Reply> {
        let (table, head, ()) = self.sync_rows(|_| ())?;
        if head.slot < slot_min {
            return Ok(Reply::Unavailable);
        }
        let (mut snapshots, bytes_max) = (self.0.snapshots.lock(), self.0.limits.rows_reply_bytes());
        let (head, changes, more, digest) =
            match after.as_ref().and_then(|after| snapshots.page(since, slot_min, after, bytes_max)) {
                Some(page) => page,
                None if since.is_some_and(|since| !table.knows_changes_since(since)) => {
                    return Ok(Reply::RowsForgotten);
                }
                None => {
                    let mut left = table.changes(since, after.as_ref());
                    let (changes, more) = (rows::take_page(&mut left, bytes_max), left.next().is_some());
                    if more && after.is_none() {
                        snapshots.keep(since, &head, table.digest, table.changes(since, None));
                    }
                    (head, changes, more, table.digest)
                }
            };
        drop((snapshots, table));
        // The receiver will jump to this head and let go of the slots before it. If we then crashed back
        // to an earlier one, we would have to jump too, and the entries between would be on no disk.
        if !more {
            self.write_applied(&mut self.0.committer.lock(), 0, false)?;
        }
        // Enough stores held what we skipped ourselves, or we would not have.
        let skipped_to = self.files()?.holes().last().map_or(0, |hole| hole.end - 1);
        let tail_from = replicated_to.max(skipped_to).min(head.position) + 1;
        let (digest, history) = ((!more).then_some(digest), self.lengthen(held, head.position)?);
        Ok(Reply::Rows(Rows { head, tail_from, changes, more, digest, history }))
    }

    fn serve_entries(
        &self,
        positions: Range<u64>,
        latest_at: Option<u64>,
        held: LogName,
    ) -> Result<Reply, ReadError> {
        // Short of `latest_at`, we could send a key whose delete the receiver thinks it has no need of.
        if positions.is_empty() || latest_at > Some(self.memory()?.head.position) {
            return Ok(Reply::Unavailable);
        }
        // A round is of no use once our horizon has passed its head, so it holds the horizon back as a listing does.
        self.0.oldest_listed.fetch_min(latest_at.unwrap_or(u64::MAX), Relaxed);
        let density = if latest_at.is_some() { Density::Thinned } else { Density::Every };
        let (mut frames, mut scanned, mut end) = (Vec::new(), 0, positions.start);
        let cost = |frames: &Vec<u8>, scanned: u64| (frames.len() as u64).max(scanned / SCANNED_PER_SENT);
        'scan: while end < positions.end {
            let chunk = match self.chunk(end, density) {
                Err(ReadError::NotBackfilled) if end > positions.start => break,
                chunk => chunk?,
            };
            for frame in chunk.frames.iter().take_while(|frame| frame.position() < positions.end) {
                if latest_at.map_or(Ok(true), |at| self.is_latest(frame, at))? {
                    frames.extend_from_slice(frame.block().bytes());
                }
                scanned += frame.size() + LOOKUP_BYTES;
                if cost(&frames, scanned) >= self.0.limits.reply_bytes {
                    end = frame.position() + 1;
                    break 'scan;
                }
            }
            end = chunk.end.min(positions.end);
        }
        // The bounds are read last, as upkeep may have raised them during the scan.
        let (cost, files) = (cost(&frames, scanned), self.files()?);
        let (bounds, log_bytes) = (files.bounds, files.retained_log_bytes());
        let unmarked_to = if positions.start <= files.unmarked_to { files.unmarked_to } else { 0 };
        let history = self.lengthen(held, latest_at.map_or(end - 1, |at| at.max(bounds.horizon)))?;
        Ok(Reply::Entries(Entries {
            end,
            cost,
            frames: frames.into(),
            bounds,
            log_bytes,
            unmarked_to,
            history,
        }))
    }
}
