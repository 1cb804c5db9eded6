//! The files of the index that a source keeps for a receiver, so that all of them are of one instant.
//!
//! An offer holds no segment. So a receiver that is slow or dead keeps neither the log from being trimmed nor a purged value on
//! the disk. It only keeps the files that merges have replaced meanwhile, and not even those once the disk is short of space.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::offer::{Offer, Offers};
use super::wire::{self, Index, Reply};
use crate::Store;
use crate::error::Result;
use crate::files::{self, Files, LogName};
use crate::retention::Floors;

/// Each may come to take as much disk as the index. Further receivers share one.
const OFFERS_MAX: usize = 2;

impl Files {
    /// The runs index every entry up to this position, and no later one.
    fn indexed_to(&self) -> u64 {
        self.unsealed().map_or(self.head.position, |segment| segment.start() - 1)
    }
}

impl Store {
    /// Call it at each checkpoint.
    pub(crate) fn expire_offers(&self) {
        let idle_max = if self.is_short_of_space() { 0 } else { self.0.limits.compaction_point_checkpoints };
        let has_expired = |offer: &mut Offer| {
            offer.idle_checkpoints += 1;
            offer.idle_checkpoints > idle_max
        };
        // Closing a removed file frees its blocks, which is slow, so that waits until the lock is released.
        let _expired: Vec<_> = self.0.offers.lock().0.extract_if(.., has_expired).collect();
    }

    pub(super) fn serve_index(&self, position_min: u64, held: LogName) -> Result<Reply> {
        // An index brings its floors with it, and another peer may have the history that we have dropped.
        if self.is_history_short() {
            return Ok(Reply::Unavailable);
        }
        let mut files = self.files()?;
        if (files.indexed_to() + 1..=self.head().position).contains(&position_min) {
            files = self.write_applied(&mut self.0.committer.lock(), None, true)?;
        }
        if files.indexed_to() < position_min {
            return Ok(Reply::Unavailable);
        }
        let new = self.offer_of(&files)?;
        let index = {
            let Offers(offers) = &mut *self.0.offers.lock();
            offers.retain(|old| old.index.offer != new.index.offer);
            offers.extend((offers.len() < OFFERS_MAX).then_some(new));
            offers.last().map(|offer| offer.index.clone()).filter(|index| index.position >= position_min)
        };
        let Some(index) = index else { return Ok(Reply::Unavailable) };
        Ok(Reply::Index(Index { history: self.lengthen(held, index.position)?, ..index }))
    }

    fn offer_of(&self, files: &Files) -> Result<Offer> {
        let position = files.indexed_to();
        let mut index = Index {
            offer: 0,
            position,
            floors: files.retention.floors.lower(&Floors::flat(position)),
            runs: files::encode_runs(&files.runs),
            history: self.history_to(position)?,
        };
        // Our address may later lead to another store, whose files have the same names. So the offer's name covers their roots.
        index.offer = xxh3_64(&wire::encode(&index));
        let trees = || files.runs.iter().flat_map(|run| &run.trees);
        for tree in trees() {
            index.offer = xxh3_64_with_seed(tree.file.block(tree.layout.root.clone())?.bytes(), index.offer);
        }
        let files = trees().map(|tree| (Arc::clone(&tree.file), tree.bytes())).collect();
        Ok(Offer { index, files, block_starts: BTreeSet::new(), idle_checkpoints: 0 })
    }

    fn with_offer<T>(&self, name: u64, work: impl FnOnce(&mut Offer) -> Option<T>) -> Option<T> {
        self.0.offers.lock().0.iter_mut().find(|offer| offer.index.offer == name).and_then(work)
    }

    pub(super) fn serve_file(&self, offer: u64, number: usize, bytes: Range<u64>) -> Result<Option<Bytes>> {
        let found = self.with_offer(offer, |offer| {
            offer.idle_checkpoints = 0;
            let start = offer.block_starts.range((number, 0)..=(number, bytes.start)).next_back();
            Some((offer.files.get(number)?.clone(), start.map_or(0, |(_, offset)| *offset)))
        });
        let Some(((file, length), mut start)) = found else { return Ok(None) };
        if bytes.is_empty() || bytes.end > length {
            return Ok(None);
        }
        let end = bytes.end.min(bytes.start + self.0.limits.reply_bytes);
        let mut reply = Vec::with_capacity((end - bytes.start) as usize);
        for block in file.blocks(start..length) {
            let block = block?;
            let next = start + block.bytes().len() as u64;
            let [from, to] = [bytes.start, end].map(|offset| (offset.clamp(start, next) - start) as usize);
            reply.extend_from_slice(&block.bytes()[from..to]);
            if next >= end {
                break;
            }
            start = next;
        }
        self.with_offer(offer, |offer| Some(offer.block_starts.insert((number, start))));
        Ok(Some(reply.into()))
    }
}
