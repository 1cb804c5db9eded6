//! Marks where requests end, once, in a log that a release without such marks has written.
//!
//! That release stored a batch just as it stored separate appends. But a request is known to begin at the position in a
//! remembered outcome, at the start of an epoch, and where one service's entry follows another's. Whatever lies between two
//! such positions is marked as one request. That may join several, which shows none of them in part.

use std::io::ErrorKind;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use quorumline_state::limits::{BATCH_WRITES_MAX, COMMAND_BYTES_MAX};
use quorumline_state::{Entry, Machine};

use crate::budget::Spender;
use crate::store::Store;
use crate::store::error::{Error, Result};
use crate::store::files::{Files, Frame, Segment, SegmentWriter, kind};

/// An empty file, which is there while the marking is under way. The manifest has the new version from the first step on.
const NOTE: &str = "marking";
/// What an entry counts for beyond its size, in the memory of whoever holds a request.
const ENTRY_OVERHEAD_BYTES: u64 = 128;
/// Any batch fits. A longer stretch is left as it is, since subscribers and followers must hold a request at once.
const JOINED_BYTES_MAX: u64 = COMMAND_BYTES_MAX as u64 + BATCH_WRITES_MAX as u64 * ENTRY_OVERHEAD_BYTES;

impl Store {
    /// Call it on a replica's store that has just been opened or imported, before any other use. It does nothing unless the
    /// store is of such a release. It then reads the whole log, and rewrites each segment that has a batch.
    ///
    /// Without room for a copy of one segment, it leaves the rest unmarked.
    pub fn mark_old_requests(&self) -> Result<()> {
        let folder = &self.0.folder;
        let is_noted = folder.disk.list()?.iter().any(|name| name == NOTE);
        if !self.0.is_unmarked.swap(false, Relaxed) && !is_noted {
            return Ok(());
        }
        tracing::info!("marking where the requests of an earlier release end");
        let mark = || {
            if !is_noted {
                folder.unless_full(0, folder.disk.create(NOTE))?;
                folder.disk.sync()?;
            }
            let requests = requests_in(&*self.files()?, &self.with_machine(Machine::known_starts)?)?;
            self.rewrite_log(&requests, |segment| {
                let next = requests.partition_point(|request| request.end <= segment.start());
                let has_any = requests.get(next).is_some_and(|request| request.start < segment.end());
                // A start that was cut short may have done it.
                has_any && segment.frames().any(|frame| !frame.is_ok_and(|it| is_marked(&it, &requests)))
            })
        };
        match self.watch(mark) {
            Err(Error::OutOfRoom) => {
                tracing::warn!("no room for that, so subscribers may see those requests in part")
            }
            marked => marked?,
        }
        match folder.disk.remove(NOTE) {
            Err(error) if error.kind() != ErrorKind::NotFound => Err(error.into()),
            _ => Ok(folder.disk.sync()?),
        }
    }

    /// One segment at a time, so that each gives its space back before the next.
    fn rewrite_log(&self, requests: &[Range<u64>], is_due: impl Fn(&Segment) -> bool) -> Result<()> {
        let count = self.files()?.log.len();
        for index in 0..count {
            let old = Arc::clone(&self.files()?.log[index]);
            if !is_due(&old) {
                continue;
            }
            let replaced = self.marked_copy(&old, requests).and_then(|new| {
                self.budget().handle_drafted();
                self.edit_files(|files| files.log.get_mut(index).map(|segment| *segment = new))
            });
            drop(old);
            self.budget().handle_tidied();
            replaced?;
        }
        Ok(())
    }

    fn marked_copy(&self, old: &Segment, requests: &[Range<u64>]) -> Result<Arc<Segment>> {
        let marked = |entry, position| Entry { continued: is_continued(position, requests), ..entry };
        let folder = self.0.folder.paid_by(Spender::Upkeep);
        let mut new = SegmentWriter::create(&folder, kind::LOG, old.start(), self.0.limits.mark_bytes)?;
        // It stands for the last entry of the segment before, of which only the mark matters.
        let before = Entry { position: old.start() - 1, key: None, value: None, continued: false };
        let mut previous = Frame::new(&marked(before, old.start() - 1), None);
        for frame in old.frames() {
            let frame = frame?;
            let (entry, payer) = (marked(frame.entry(), frame.position()), frame.charge().map(|it| it.payer));
            previous = Frame::after(Some(&previous), &entry, payer);
            new.push(&previous)?;
        }
        if old.is_sealed() { new.seal(old.end()) } else { new.pause(old.end()) }
    }
}

fn is_continued(position: u64, requests: &[Range<u64>]) -> bool {
    let request = requests.get(requests.partition_point(|request| request.end <= position));
    request.is_some_and(|request| request.start <= position && position + 1 < request.end)
}

fn is_marked(frame: &Frame, requests: &[Range<u64>]) -> bool {
    frame.entry().continued == is_continued(frame.position(), requests)
        && frame.continues() == is_continued(frame.position() - 1, requests)
}

/// The stretches of more than one entry that end before a known start or a hole, have no such start inside, and are short enough.
fn requests_in(files: &Files, starts: &[u64]) -> Result<Vec<Range<u64>>> {
    let (mut requests, mut open, mut bytes, mut last_payer) = (Vec::new(), 0..0, 0, None);
    let mut close = |open: Range<u64>, bytes| {
        requests.extend((open.end - open.start > 1 && bytes <= JOINED_BYTES_MAX).then_some(open));
    };
    for frame in files.log.iter().flat_map(|segment| segment.frames()) {
        let frame = frame?;
        let (position, payer) = (frame.position(), frame.charge().map(|charge| charge.payer));
        let is_anothers =
            std::mem::replace(&mut last_payer, payer).zip(payer).is_some_and(|(last, this)| last != this);
        if is_anothers || position != open.end || starts.binary_search(&position).is_ok() {
            close(std::mem::replace(&mut open, position..position), std::mem::take(&mut bytes));
        }
        (open.end, bytes) = (position + 1, bytes + frame.size() + ENTRY_OVERHEAD_BYTES);
    }
    close(open, bytes);
    Ok(requests)
}

#[cfg(test)]
mod tests {
    use quorumline_state::{ClientId, Request, RequestId, ServiceName, Write};

    use super::*;
    use crate::disk::{Disk, Fault, SimDisk};
    use crate::store::Limits;
    use crate::store::files::{Block, Manifest};

    /// A store as the earlier release left it, after so many requests of three entries each.
    fn old_store(disk: &SimDisk, limits: Limits, requests: u64, value_bytes: usize) -> Store {
        let store = Store::create(Arc::new(disk.clone()), limits, 0, "".into()).unwrap();
        for slot in 1..=requests {
            let id = RequestId { client: ClientId { issued_at: 0, nonce: 0 }, sequence: slot };
            let (_, command) =
                Request::append(id, vec![Write::put(None, vec![0; value_bytes].into()); 3]).encode();
            store.apply(slot, None, "".into(), [&command]).unwrap();
            store.checkpoint().unwrap();
        }
        unmarked(disk, store)
    }

    /// Strips the marks, gives the manifest that release's version, and opens the store again.
    fn unmarked(disk: &SimDisk, store: Store) -> Store {
        store.rewrite_log(&[], |_| true).unwrap();
        let old = Block::encode_versioned(2, &Manifest::of(&store.files().unwrap()));
        let file = disk.create("manifest").unwrap();
        file.write_at(0, old.bytes()).and_then(|()| file.sync()).and_then(|()| disk.sync()).unwrap();
        Store::open(Arc::new(disk.clone()), store.0.limits).unwrap()
    }

    /// The positions after which a reader takes a request to have ended.
    fn ends(disk: &SimDisk, limits: Limits) -> Vec<u64> {
        let store = Store::open(Arc::new(disk.clone()), limits).unwrap();
        store.mark_old_requests().unwrap();
        let entries = store.read(1, usize::MAX, usize::MAX).unwrap().entries;
        entries.iter().filter(|entry| !entry.continued).map(|entry| entry.position).collect()
    }

    fn remembering(outcomes_max: usize) -> Limits {
        let mut limits = Limits { segment_bytes: 1000, ..Limits::new(1 << 30) };
        limits.machine.outcomes_max = outcomes_max;
        limits
    }

    #[test]
    fn old_requests_are_marked_exactly_by_their_outcomes_though_the_marking_is_cut_short() {
        let limits = remembering(1000);
        for steps in 0.. {
            let disk = SimDisk::new();
            let store = old_store(&disk, limits, 20, 100);
            disk.fail_after(steps, Fault::Dead);
            let is_done = store.mark_old_requests().is_ok();
            drop(store);
            disk.heal();
            assert_eq!(ends(&disk, limits), Vec::from_iter((3..=60).step_by(3)), "after {steps} steps");
            if is_done {
                break;
            }
        }
    }

    #[test]
    fn no_power_loss_or_full_disk_during_the_marking_changes_an_entry() {
        let limits = remembering(1000);
        let contents = |store: &Store| {
            let entries = store.read(1, usize::MAX, usize::MAX).unwrap().entries;
            Vec::from_iter(entries.into_iter().map(|entry| Entry { continued: false, ..entry }))
        };
        let old = SimDisk::new();
        let expected = contents(&old_store(&old, limits, 20, 100));
        for fault in [Fault::Dead, Fault::Full, Fault::Refuses, Fault::SyncFails] {
            for steps in 0..100 {
                let disk = old.copy();
                let store = Store::open(Arc::new(disk.clone()), limits).unwrap();
                disk.fail_after(steps, fault);
                let marked = store.mark_old_requests();
                if matches!(fault, Fault::Full | Fault::Refuses) {
                    marked.unwrap();
                    assert_eq!(contents(&store), expected, "{fault:?} after {steps} steps");
                }
                let disk = disk.after_power_loss(steps);
                let ends = ends(&disk, limits);
                assert!(fault != Fault::Dead || ends == Vec::from_iter((3..=60).step_by(3)), "{steps} steps");
                let store = Store::open(Arc::new(disk), limits).unwrap();
                assert_eq!(contents(&store), expected, "{fault:?} after {steps} steps");
            }
        }
    }

    /// The ports are closed meanwhile, so a supervisor may lose patience each time.
    #[test]
    fn the_marking_ends_though_every_start_is_killed_after_the_same_work() {
        let (disk, limits) = (SimDisk::new(), remembering(1000));
        old_store(&disk, limits, 20, 100);
        let has_ended = (0..20).any(|_| {
            let store = Store::open(Arc::new(disk.clone()), limits).unwrap();
            disk.fail_after(25, Fault::Dead);
            let marked = store.mark_old_requests();
            disk.heal();
            marked.is_ok()
        });
        assert!(has_ended, "each start does the same work again");
        assert_eq!(ends(&disk, limits), Vec::from_iter((3..=60).step_by(3)));
    }

    fn is_none_in_part(value_bytes: usize) -> bool {
        let (disk, limits) = (SimDisk::new(), remembering(100));
        old_store(&disk, limits, 200, value_bytes).mark_old_requests().unwrap();
        let ends = ends(&disk, limits);
        assert!(ends.ends_with(&[594, 597, 600]));
        ends.iter().all(|end| end % 3 == 0)
    }

    #[test]
    fn old_requests_whose_outcomes_are_forgotten_are_joined() {
        assert!(is_none_in_part(100));
    }

    #[test]
    fn old_requests_of_two_services_are_told_apart_without_their_outcomes() {
        let (disk, limits) = (SimDisk::new(), remembering(100));
        let store = Store::create(Arc::new(disk.clone()), limits, 0, "".into()).unwrap();
        for slot in 1..=200 {
            let id = RequestId { client: ClientId { issued_at: 0, nonce: 0 }, sequence: slot };
            let write = Write::put(Some(".rights/a".into()), "write k".into());
            let (name, write) =
                if slot % 2 == 1 { ("root", write) } else { ("a", Write { key: Some("k".into()), ..write }) };
            let service = ServiceName::parse(name.as_bytes()).unwrap();
            let (_, command) = Request { service, ..Request::append(id, vec![write; 3]) }.encode();
            store.apply(slot, None, "".into(), [&command]).unwrap();
        }
        store.checkpoint().unwrap();
        assert!(store.with_machine(Machine::known_starts).unwrap().len() < 100);
        drop(unmarked(&disk, store));
        assert_eq!(ends(&disk, limits), Vec::from_iter((3..=600).step_by(3)));
    }

    /// Nothing tells this store from one that took each of those entries by itself.
    #[test]
    #[should_panic(expected = "known issue: part of a request passes for a whole one")]
    fn a_long_stretch_of_forgotten_requests_from_before_the_upgrade_is_read_whole() {
        assert!(is_none_in_part(20_000), "known issue: part of a request passes for a whole one");
    }
}
