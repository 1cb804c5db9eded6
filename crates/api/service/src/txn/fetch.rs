//! Making a transaction's reads, each at the position that its result names.
//!
//! A count can take any time. So the reads go in turns, and no thread is held for longer than a page of a listing holds it.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Instant;

use bytes::Bytes;
use parking_lot::Mutex;
use prost::Message;
use quorumline_api::{Error, OpResult, TxnResult};
use quorumline_port::Caller;
use quorumline_state::{Entry, KeyRange, Keys, Level, ObjectPart, Rights, key_after};
use quorumline_store::{self as store, Query, ReadAt, ReadError, Store};

use super::outline::{Outline, Read};
use crate::limits::{RESPONSE_ENTRIES_MAX, SHORT_READ_ENTRIES_MAX};
use crate::pages::to_api_with_meta;
use crate::store_reader::{StoreReader, owner_of};
use crate::txn::limits::{
    MARKED_RESULTS_BYTES_MAX, READ_TURN, RESULT_ENTRY_OVERHEAD_BYTES, RESULTS_BYTES_MAX, SHORT_READ_TURN,
};

struct Job {
    read: Read,
    /// What is left of a range.
    parts: VecDeque<KeyRange>,
    at: ReadAt,
    result: OpResult,
    /// A delete's `count` is known, and its `entries_max` is no cause for a next page.
    is_delete: bool,
    /// Some of its range has been read.
    has_begun: bool,
}

impl Job {
    /// Whether this is a delete that has passed over the entry, as it does with the chunks of an object that stays.
    fn has_spared(&self, entry: &Entry, store: &Store) -> Result<bool, ReadError> {
        let Some(chunk) = entry.key.as_deref().filter(|key| self.is_delete && ObjectPart::of(key).is_some())
        else {
            return Ok(false);
        };
        let after = ReadAt::resuming(self.result.position + self.result.count);
        Ok(store.get_at(chunk, after)?.entry.is_some())
    }
}

struct Reading {
    waiting: VecDeque<Job>,
    done: Vec<OpResult>,
    bytes_left: usize,
    seen: ReadAt,
}

/// Fills in the results. One whose position the store no longer has is marked `expired`. The transaction saw the log
/// at `seen`, and the store must have all its entries.
pub async fn fetch(
    reader: &StoreReader,
    caller: &Caller,
    outline: &Outline,
    txn: &mut TxnResult,
    seen: ReadAt,
) -> Result<(), Error> {
    let mut reads = outline.reads(txn);
    let jobs = reads.iter_mut().map(|(read, result)| Job {
        parts: read.keys.parts().into(),
        // An operation sees the transaction's earlier writes.
        at: if result.position == seen.position() { seen } else { ReadAt::resuming(result.position) },
        is_delete: result.count > 0,
        has_begun: false,
        read: read.clone(),
        result: std::mem::take(*result),
    });
    let (waiting, bytes_left) = (VecDeque::from_iter(jobs), RESULTS_BYTES_MAX);
    let is_get = |job: &Job| matches!(job.read.keys, Keys::One(_)) && job.read.at_revision.is_none();
    let is_short = waiting.len() <= SHORT_READ_ENTRIES_MAX && waiting.iter().all(is_get);
    let is_plain = |job: &Job| !job.read.counts && job.read.at_revision.is_none();
    let may_be_short = waiting.len() <= 2 && waiting.iter().all(is_plain);
    let reading = Arc::new(Mutex::new(Reading { waiting, done: Vec::new(), bytes_left, seen }));
    let held = caller.charge(0);
    if may_be_short && !is_short {
        let turn = || reader.read_in_place(|store| reading.lock().take_short_turn(store));
        store::on_behalf_of(owner_of(caller), turn).transpose()?;
        held.raise_to(RESULTS_BYTES_MAX - reading.lock().bytes_left);
    }
    while !reading.lock().waiting.is_empty() {
        let shared = reading.clone();
        let turn = move |store: &Store| shared.lock().take_turn(store);
        if is_short {
            reader.read_short(caller, turn).await?
        } else {
            // The store's threads would otherwise read far ahead of a connection that has thousands of calls to finish.
            let _turn = caller.account.results.take(RESULTS_BYTES_MAX).await;
            reader.read_for(caller, turn).await?
        }
        held.raise_to(RESULTS_BYTES_MAX - reading.lock().bytes_left);
    }
    for ((_, result), done) in reads.into_iter().zip(std::mem::take(&mut reading.lock().done)) {
        caller.meter.handle_outbound(done.encoded_len());
        *result = done;
    }
    fit_in_message(outline, txn);
    for (read, result) in outline.reads(txn) {
        if result.count > 0 && !read.counts && !result.next_key.is_empty() {
            let (keys, from, end) =
                (read.keys.clone(), result.next_key.clone(), result.position + result.count);
            if !reader
                .read_in_turn(caller, move |store: &Store| is_rest_deleted(store, &keys, &from, end))
                .await?
            {
                *result = without_reads(&read, result);
            }
        }
    }
    Ok(())
}

/// Whether a delete whose last entry is at `end` has spared no key from this one on. The caller goes on from there with a plain
/// read, and would take such a key for deleted.
fn is_rest_deleted(store: &Store, keys: &Keys, from: &Bytes, end: u64) -> Result<bool, ReadError> {
    let look = || {
        let last = store.entry_at(end)?.and_then(|entry| entry.key).ok_or(ReadError::Expired)?;
        for part in keys.parts() {
            let (start, before) =
                (from.max(&part.start), part.end.as_ref().map_or(&last, |it| it.min(&last)));
            if start < before
                && store.count(store::Keys { start, end: Some(before) }, ReadAt::resuming(end))? > 0
            {
                return Ok(false);
            }
        }
        Ok(true)
    };
    match look() {
        Err(ReadError::Expired | ReadError::NoKnownBoundary) => Ok(false),
        looked => looked,
    }
}

/// Leaves the last entries to the next pages, if need be. Each operation can have a `next_key` and a `last_key`, and at the
/// longest those alone nearly fill a message.
fn fit_in_message(outline: &Outline, txn: &mut TxnResult) {
    let mut bytes = txn.encoded_len();
    if bytes <= MARKED_RESULTS_BYTES_MAX {
        return;
    }
    for (_, result) in outline.reads(txn).into_iter().rev() {
        while bytes > MARKED_RESULTS_BYTES_MAX
            && let Some(entry) = result.entries.pop()
        {
            bytes -= result.next_key.len() + entry.encoded_len() - entry.key_bytes().len();
            result.next_key = Bytes::copy_from_slice(entry.key_bytes());
        }
    }
}

pub fn withhold_unreadable(outline: &Outline, txn: &mut TxnResult, rights: &Rights) {
    for (read, result) in outline.reads(txn) {
        if !rights.allow(Level::Read, read.keys.common_prefix()) {
            *result = without_reads(&read, result);
        }
    }
}

fn without_reads(read: &Read, &OpResult { position, count, more, .. }: &OpResult) -> OpResult {
    OpResult {
        position,
        count: if read.counts { 0 } else { count },
        more,
        expired: true,
        ..OpResult::default()
    }
}

pub fn any_expired(txn: &TxnResult) -> bool {
    txn.results.iter().any(|OpResult { expired, txn, .. }| *expired || txn.as_ref().is_some_and(any_expired))
}

impl Reading {
    fn take_turn(&mut self, store: &Store) -> Result<(), ReadError> {
        let deadline = Instant::now() + READ_TURN;
        while !self.waiting.is_empty() {
            self.read_page(store, RESPONSE_ENTRIES_MAX, deadline)?;
            if Instant::now() >= deadline {
                break;
            }
        }
        Ok(())
    }

    /// A few entries for each read. That is all of a lock's queue, as a rule, and the start of any other range.
    fn take_short_turn(&mut self, store: &Store) -> Result<(), ReadError> {
        let deadline = Instant::now() + SHORT_READ_TURN;
        (0..self.waiting.len()).try_for_each(|_| self.read_page(store, SHORT_READ_ENTRIES_MAX, deadline))
    }

    fn read_page(&mut self, store: &Store, entries_max: usize, deadline: Instant) -> Result<(), ReadError> {
        if let Some(mut job) = self.waiting.pop_front() {
            match self.advance(&mut job, store, entries_max, deadline) {
                Ok(()) if job.parts.is_empty() => self.done.push(job.result),
                Ok(()) => self.waiting.push_front(job),
                Err(ReadError::Expired | ReadError::NoKnownBoundary) => {
                    self.done.push(without_reads(&job.read, &job.result))
                }
                // A short read may be made again.
                Err(error) => {
                    self.waiting.push_front(job);
                    return Err(error);
                }
            }
        }
        Ok(())
    }

    /// Reads one key, or one page of a range. After an error it may be called again.
    fn advance(
        &mut self,
        job: &mut Job,
        store: &Store,
        entries_max: usize,
        deadline: Instant,
    ) -> Result<(), ReadError> {
        if let Some(revision) = job.read.at_revision {
            let found = store.point_at_revision(&job.read.keys, revision)?;
            job.at = if found.position() < self.seen.position() { found.into() } else { self.seen };
            (job.read.at_revision, job.result.position) = (None, job.at.position());
        }
        if job.result.more && job.result.last_key.is_empty() {
            let last = store.entry_at(job.result.position + job.result.count)?.and_then(|entry| entry.key);
            job.result.last_key = last.ok_or(ReadError::Expired)?;
            job.parts.retain(|_| job.read.entries_max > 0);
        }
        let Some(part) = job.parts.front().cloned() else { return Ok(()) };
        if let Keys::One(key) = &job.read.keys {
            store.get_at(key, job.at)?.entry.into_iter().for_each(|entry| self.offer(job, entry));
            job.parts.pop_front();
            return Ok(());
        }
        let keys = store::Keys { start: &part.start, end: part.end.as_deref() };
        if job.read.counts && (job.read.entries_max == 0 || !job.result.next_key.is_empty()) {
            let (count, next) = store.count_page(keys, job.at)?;
            job.parts.pop_front();
            job.result.count += count;
            if let Some(start) = next {
                job.parts.push_front(KeyRange { start: start.into(), ..part });
            }
            return Ok(());
        }
        // Once no more entries fit, only the index is read, for the next key.
        let room = if self.has_room(job) { job.read.entries_max - job.result.entries.len() } else { 0 };
        let query = Query {
            keys,
            at: Some(job.at),
            count_max: room.clamp(1, entries_max),
            bytes_max: if room == 0 { RESULTS_BYTES_MAX } else { self.bytes_left },
            keys_only: job.read.keys_only || room == 0,
            begins_page: !job.has_begun,
        };
        let page = store.range(&query, || Instant::now() < deadline)?;
        let mut entries = Vec::with_capacity(page.entries.len());
        for entry in page.entries {
            if !job.has_spared(&entry, store)? {
                entries.push(entry);
            }
        }
        job.has_begun = true;
        job.parts.pop_front();
        entries.into_iter().for_each(|entry| self.offer(job, entry));
        if let Some(last) = page.last_key.filter(|_| page.more) {
            job.parts.push_front(KeyRange { start: key_after(&last), ..part });
        }
        let has_all = job.is_delete && job.result.entries.len() == job.read.entries_max;
        if has_all || !job.result.next_key.is_empty() && !job.read.counts {
            job.parts.clear();
        }
        Ok(())
    }

    fn has_room(&self, job: &Job) -> bool {
        self.bytes_left > 0
            && job.result.entries.len() < job.read.entries_max
            && job.result.next_key.is_empty()
    }

    fn offer(&mut self, job: &mut Job, mut entry: Entry) {
        job.result.count += u64::from(job.read.counts && entry.purged_by() == 0);
        if self.has_room(job) {
            if job.read.keys_only {
                let meta = quorumline_state::Meta { author: Bytes::new(), time_ms: 0, ..entry.metadata() };
                (entry.value, entry.fence, entry.meta) = (Some(Bytes::new()), None, Some(meta));
            }
            let bytes = [&entry.key, &entry.value].into_iter().flatten().map(Bytes::len).sum::<usize>();
            self.bytes_left = self.bytes_left.saturating_sub(bytes + RESULT_ENTRY_OVERHEAD_BYTES);
            job.result.entries.push(to_api_with_meta(&entry));
        } else if job.result.next_key.is_empty() && job.read.entries_max > 0 {
            job.result.next_key = Bytes::copy_from_slice(&entry.key.unwrap_or_default());
        }
    }
}
