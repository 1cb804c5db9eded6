//! Answering a peer. Each reply costs a bounded amount of work.

use std::ops::Range;

use bytes::Bytes;
use quorumline_state::Change;

use super::history::{Held, Shown};
use super::wire::{self, Ask, Compacted, Entries, Reply, Rows};
use crate::blocks::Frame;
use crate::error::{ReadError, Result};
use crate::files::LogName;
use crate::maintenance::RetentionFilter;
use crate::read::Density;
use crate::retention::{Floors, Retention};
use crate::undo::PastRows;
use crate::{Head, Keys, Store, rows};

/// A reply may scan this many times more than it may send.
const SCANNED_PER_SENT: u64 = 16;
/// Looking an entry up in the index costs about as much as scanning this many bytes.
const LOOKUP_BYTES: u64 = 256;

/// Which of our heads a catch-up wants.
#[derive(Clone, Copy)]
enum Aim {
    Latest,
    Earliest,
}

/// Chooses the entries that a catch-up needs: each key's latest as of `at`, and the history that is pinned.
struct Selection<'a> {
    at: u64,
    retention: &'a Retention,
    retention_filter: RetentionFilter<'a>,
    superseded: Vec<(u64, u64)>,
}

impl Selection<'_> {
    fn takes(&mut self, store: &Store, frame: &Frame) -> Result<bool> {
        let (key, position, is_kept) =
            (frame.key().unwrap_or_default(), frame.position(), self.retention_filter.keeps(frame)?);
        let is_pinned = is_kept && !frame.is_delete() && self.retention.floors.at(key) < self.at;
        if !is_pinned || self.retention_filter.is_latest_at(frame, key, self.at)? {
            return Ok(is_kept);
        }
        // Tell the receiver where this put was superseded. The source that is asked for the delete may have forgotten
        // it, and the key would then reappear.
        let end = store.superseded_at(key, position)?.filter(|end| *end <= self.at);
        self.superseded.extend(end.map(|end| (position, end)));
        Ok(end.is_some())
    }
}

impl Store {
    /// Answers a [`Request`](super::Request) of a peer's transfer. Any bytes get a reply.
    ///
    /// A catch-up may skip entries only up to `replicated_to`: enough stores must be
    /// [whole](crate::Status::whole_to) that far to outlast the loss of any minority.
    pub fn serve(&self, request: &[u8], replicated_to: u64) -> Bytes {
        let mut compacted = None;
        let answer = self.watch_read(|| {
            let Some((ask, held)) = wire::decode::<(Ask, Held)>(Bytes::copy_from_slice(request)) else {
                return Ok(None);
            };
            let reply = match ask {
                Ask::Rows { since, after, slot_min } => {
                    self.serve_rows(since, after, Aim::Latest, slot_min, replicated_to, held.history)?
                }
                Ask::EarliestRows { since, slot_min } => {
                    self.serve_rows(Some(since), None, Aim::Earliest, slot_min, replicated_to, held.history)?
                }
                Ask::Index { position_min } => self.serve_index(position_min, held.history)?,
                Ask::File { offer, file, bytes } => {
                    self.serve_file(offer, file as usize, bytes)?.map_or(Reply::Unavailable, Reply::File)
                }
                Ask::Entries { positions, latest_at } => {
                    match self.serve_entries(positions.clone(), latest_at, replicated_to, held) {
                        Err(ReadError::Trimmed { .. } | ReadError::NotBackfilled) => {
                            self.refuse(positions.start)?
                        }
                        reply => reply?,
                    }
                }
            };
            if matches!(&reply, Reply::Entries(entries) if entries.floors != Floors::flat(0)) {
                let floor = self.with_machine(|machine| machine.uncompacted().floor())?;
                compacted = Some(Compacted(floor.map_or(u64::MAX, |(position, _)| position)));
            }
            // This comes last, so that it covers all that the reply was made from.
            Ok(Some((reply, self.show(held)?)))
        });
        let (reply, shown) = answer.ok().flatten().unwrap_or((Reply::Unavailable, Shown::Same));
        let response = match self.0.limits.packs_replies {
            true => wire::encode_reply(reply, shown, self.versions().cluster),
            false => wire::encode(&(reply, shown)),
        };
        match compacted {
            Some(compacted) => compacted.add_to(response),
            None => response,
        }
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
        aim: Aim,
        slot_min: u64,
        replicated_to: u64,
        held: LogName,
    ) -> Result<Reply> {
        let files = self.files()?;
        let can_serve = |head: &Head| {
            head.slot >= slot_min
                && files.retention.can_read(Keys::default(), head.position)
                && files.bounds.first <= head.position + 1
        };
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
                    let past = match aim {
                        Aim::Latest => None,
                        Aim::Earliest => table.undo.earliest(can_serve),
                    };
                    let PastRows { head, digest, replaced } =
                        past.unwrap_or(PastRows { head, digest: table.digest, replaced: Default::default() });
                    let undo = |(key, value): Change| {
                        let value = replaced.get(&key).cloned().unwrap_or(value);
                        (key, value)
                    };
                    let mut left = table.changes(since, after.as_ref()).map(undo);
                    let (changes, more) = (rows::take_page(&mut left, bytes_max), left.next().is_some());
                    if more && after.is_none() {
                        snapshots.keep(since, &head, digest, table.changes(since, None).map(undo));
                    }
                    (head, changes, more, digest)
                }
            };
        drop((snapshots, table, files));
        self.0.listings.lock().handle_catch_up(head.position);
        // Make the head durable first. The receiver will drop the slots before it, so if we crashed back to an earlier
        // head, the entries in between could be on no disk.
        if !more {
            self.write_applied(&mut self.0.committer.lock(), None, false)?;
        }
        // The receiver must not wait for our own holes. Enough stores held them once, but their disks may be lost.
        let skipped_to = self.files()?.holes().last().map_or(0, |hole| hole.end - 1);
        let tail_from = replicated_to.max(skipped_to).min(head.position) + 1;
        let (digest, history) = ((!more).then_some(digest), self.lengthen(held, head.position)?);
        Ok(Reply::Rows(Rows { head, tail_from, changes, more, digest, history }))
    }

    /// What a catch-up to this position is to get.
    fn retention_for(&self, at: u64, lacks_space: bool) -> Result<Retention> {
        // A round is of no use unless its head stays readable, so it counts as a listing.
        self.0.listings.lock().handle_catch_up(at);
        let files = self.files()?;
        let floors = files
            .retention
            .floors
            .raised(at, &self.pins(lacks_space || self.is_short_of_space())?)
            .lower(&Floors::flat(at));
        Ok(Retention::new(floors))
    }

    fn serve_entries(
        &self,
        positions: Range<u64>,
        latest_at: Option<u64>,
        replicated_to: u64,
        Held { history: held, lacks_space, .. }: Held,
    ) -> Result<Reply, ReadError> {
        // Refuse if our head is before `latest_at`. We could send a key whose later delete the receiver will not fetch.
        if positions.is_empty() || latest_at > Some(self.memory()?.head.position) {
            return Ok(Reply::Unavailable);
        }
        let retention = latest_at.map(|at| self.retention_for(at, lacks_space)).transpose()?;
        let mut selection = match latest_at.zip(retention.as_ref()) {
            None => None,
            Some((at, retention)) => Some(Selection {
                at,
                retention,
                retention_filter: RetentionFilter::new(self, retention, 0)?,
                superseded: Vec::new(),
            }),
        };
        let density = if latest_at.is_some() { Density::Compacted } else { Density::Every };
        let (mut frames, mut scanned, mut end, mut last_purge) = (Vec::new(), 0, positions.start, 0);
        let cost = |frames: &Vec<u8>, scanned: u64| (frames.len() as u64).max(scanned / SCANNED_PER_SENT);
        'scan: while end < positions.end {
            let chunk = match self.chunk(end, density) {
                Err(ReadError::NotBackfilled) if end > positions.start => break,
                chunk => chunk?,
            };
            for frame in chunk.frames.iter().take_while(|frame| frame.position() < positions.end) {
                if selection.as_mut().map_or(Ok(true), |selection| selection.takes(self, frame))? {
                    frames.extend_from_slice(frame.block().bytes());
                    last_purge = last_purge.max(frame.purged_by());
                }
                scanned += frame.size() + LOOKUP_BYTES;
                if cost(&frames, scanned) >= self.0.limits.reply_bytes {
                    end = frame.position() + 1;
                    break 'scan;
                }
            }
            end = chunk.end.min(positions.end);
        }
        // The bounds are read last, as maintenance may have raised them during the scan.
        let (cost, files) = (cost(&frames, scanned), self.files()?);
        let (mut bounds, log_bytes) = (files.bounds, files.retained_log_bytes());
        let (floors, superseded) = match selection {
            None => (Floors::flat(0), Vec::new()),
            Some(Selection { at, retention, superseded, .. }) => {
                // Our log need not go on from that head, since the receiver keeps the later slots itself.
                (bounds.compaction_point, bounds.first) = match files.retention.can_read(Keys::default(), at)
                {
                    true => (at, bounds.first.min(at + 1)),
                    false => (bounds.compaction_point.max(bounds.first - 1), bounds.first),
                };
                // The state from before a purge needs the values that it has erased.
                bounds.compaction_point = bounds.compaction_point.max(last_purge);
                let floors = retention.floors.higher(&files.retention.floors);
                (floors.lower(&Floors::flat(bounds.compaction_point)), superseded)
            }
        };
        let undelimited_to = if positions.start <= files.undelimited_to { files.undelimited_to } else { 0 };
        // Replies that name different histories exclude each other, so name no more of the log than this one depends on.
        let depends_on = match latest_at {
            None => end - 1,
            Some(at) if files.retention.can_read(Keys::default(), at) => at.max(last_purge),
            Some(at) => at.max(bounds.compaction_point),
        };
        let history = self.lengthen(held, depends_on)?;
        Ok(Reply::Entries(Entries {
            end,
            cost,
            frames: frames.into(),
            bounds,
            floors,
            superseded,
            log_bytes,
            replicated_to,
            undelimited_to,
            history,
        }))
    }
}
