//! Bitmaps of the puts that are still their key's latest version. They spare trimming, and a catch-up's source, a
//! lookup in the index for each entry.
//!
//! Applying finds out what each write supersedes, and checkpoints pass that on. It is only in memory: after a start or a
//! catch-up, maintenance fills it in from the index, and until then the index answers for older puts. It takes at most a bit for
//! each position, or about two bytes for each key where keys are far apart. The puts that a pin or a snapshot keeps beyond the
//! compaction point take as much again each, up to a limit.

use std::ops::Range;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use roaring::RoaringTreemap;

use super::blocks::Mark;
use super::limits::BITMAP_OVERHEAD_BYTES;
use super::retention::Superseded;

/// The puts that were superseded after position `after`, and by position `by`.
struct Generation {
    after: u64,
    by: u64,
    puts: RoaringTreemap,
    /// Its memory. It is measured once the compaction point has passed it, and applying then adds nothing to it.
    bytes: Option<usize>,
}

impl Generation {
    fn measure(&mut self) -> usize {
        *self.bytes.get_or_insert_with(|| {
            let containers: u32 = self.puts.bitmaps().map(|(_, it)| it.statistics().n_containers).sum();
            // An array may have room for twice its members.
            2 * self.puts.serialized_size() + BITMAP_OVERHEAD_BYTES * (2 + containers as usize)
        })
    }
}

pub(super) struct Liveness {
    /// The puts that are their key's latest as of `position`.
    latest: RoaringTreemap,
    pub position: u64,
    /// Oldest first. A new one begins wherever the compaction point may stop, and each is dropped once no key can be read before its end.
    generations: Vec<Generation>,
    /// A put that is in none of those sets had been superseded by this position, unless its key is unscanned.
    settled: u64,
    /// The first key that has yet to be looked for in the index.
    pub unscanned: Option<Vec<u8>>,
    /// Whether maintenance has begun to recover the generations from before `settled`. It tries once.
    has_sought_past: bool,
}

/// Generations from before a start or a catch-up, while they are being recovered from the index.
pub(super) struct Past {
    /// They adjoin, and the last ends where its liveness was settled.
    generations: Vec<Generation>,
    of: Weak<Mutex<Liveness>>,
}

impl Past {
    /// For the positions from `oldest` on, with a generation between each two of the rising `borders`.
    pub fn begin(of: &Arc<Mutex<Liveness>>, oldest: u64, borders: impl Iterator<Item = u64>) -> Option<Self> {
        let (liveness, mut after) = (&mut *of.lock(), oldest);
        if oldest >= liveness.settled || std::mem::replace(&mut liveness.has_sought_past, true) {
            return None;
        }
        let ends = borders.filter(|it| (oldest + 1..liveness.settled).contains(it)).chain([liveness.settled]);
        let puts = RoaringTreemap::new;
        let generation =
            |by| Generation { after: std::mem::replace(&mut after, by), by, puts: puts(), bytes: None };
        Some(Self { generations: ends.map(generation).collect(), of: Arc::downgrade(of) })
    }

    /// False once the store has another index.
    pub fn is_of(&self, liveness: &Arc<Mutex<Liveness>>) -> bool {
        std::ptr::eq(self.of.as_ptr(), Arc::as_ptr(liveness))
    }

    pub fn end(&self) -> u64 {
        self.generations.last().expect("it has one at least").by
    }

    /// Takes puts, each with the position of its key's next version in the index. Returns its memory.
    ///
    /// The index may have dropped a version between the two that nobody can read. So a put whose next version is beyond our end may
    /// have been superseded before that, and counts as such unless applying has seen otherwise.
    pub fn add(&mut self, puts: impl Iterator<Item = (u64, u64)>) -> usize {
        let (oldest, end) = (self.generations[0].after, self.end());
        let place =
            |(put, next): (u64, u64)| (self.generations.partition_point(|it| it.by < next.min(end)), put);
        let mut placed = Vec::from_iter(puts.filter(|(put, next)| *put <= end && *next > oldest).map(place));
        placed.sort_unstable();
        for same in placed.chunk_by(|one, next| one.0 == next.0) {
            let generation = &mut self.generations[same[0].0];
            generation.puts |= set_of(same.iter().map(|(_, put)| *put));
            generation.bytes = None;
        }
        self.generations.iter_mut().map(Generation::measure).sum()
    }

    /// All of the index has been added. That is of no use if its liveness has forgotten more meanwhile.
    pub fn finish(mut self) {
        let Some(liveness) = self.of.upgrade() else { return };
        let liveness = &mut *liveness.lock();
        if liveness.settled == self.end() {
            let last = self.generations.last_mut().expect("it has one at least");
            liveness.generations.iter().for_each(|later| last.puts -= &later.puts);
            liveness.settled = self.generations[0].after;
            liveness.generations.splice(..0, self.generations);
        }
    }
}

impl Liveness {
    pub fn new(position: u64) -> Self {
        let unscanned = (position > 0).then(Vec::new);
        Self {
            latest: RoaringTreemap::new(),
            position,
            generations: Vec::new(),
            settled: position,
            unscanned,
            has_sought_past: false,
        }
    }

    /// Takes the entries from position `after` up to `position`, and the puts that they have superseded. It may be given
    /// the same again, with more.
    pub fn handle_written<'a>(
        &mut self,
        mut marks: impl DoubleEndedIterator<Item = &'a Mark> + Clone,
        superseded: &[u64],
        (after, position): (u64, u64),
        steps: &Superseded,
    ) {
        let puts = marks.clone().filter(|mark| mark.has_key && !mark.is_delete);
        self.latest |= set_of(puts.map(|mark| mark.position));
        self.position = position;
        let Some(puts) = Some(set_of(superseded.iter().copied())).filter(|puts| !puts.is_empty()) else {
            return;
        };
        self.latest -= &puts;
        let has_counted_all = marks.next_back().is_some_and(|last| !last.is_continued);
        let by = steps.end().filter(|_| has_counted_all).unwrap_or(position);
        match self.generations.last_mut() {
            Some(last) if last.bytes.is_none() && !steps.may_stop_within(last.by..by) => {
                last.by = last.by.max(by);
                last.puts |= puts;
            }
            _ => self.generations.push(Generation { after, by, puts, bytes: None }),
        }
    }

    /// Keys can be read from `oldest` on. Of what lies between there and the compaction point, it remembers the newest `bytes_max`.
    pub fn forget(&mut self, oldest: u64, compaction_point: u64, bytes_max: usize) {
        let pinned = self.generations.partition_point(|generation| generation.by <= compaction_point);
        let mut bytes = 0;
        let last_needless = self.generations[..pinned].iter_mut().rposition(|generation| {
            generation.by <= oldest || {
                bytes += generation.measure();
                bytes > bytes_max
            }
        });
        let passed = last_needless.map_or(0, |last| last + 1);
        self.settled = self.generations.drain(..passed).next_back().map_or(self.settled, |last| last.by);
    }

    /// A copy that may be asked only about these positions. It answers quicker, and however far the compaction point moves meanwhile.
    pub fn excerpt(&self, positions: Range<u64>) -> Self {
        let part =
            |set| RoaringTreemap::from_sorted_iter(within(set, &positions)).expect("a set is in order");
        let generations = self.generations.iter().map(|it| Generation { puts: part(&it.puts), ..*it });
        Self {
            latest: part(&self.latest),
            generations: generations.filter(|it| !it.puts.is_empty()).collect(),
            unscanned: self.unscanned.clone(),
            ..*self
        }
    }

    /// Whether the put at `position` is its key's latest as of the later position `at`, if that is known.
    pub fn is_latest_at(&self, position: u64, at: u64) -> Option<bool> {
        if self.latest.contains(position) {
            return (at <= self.position).then_some(true);
        }
        match self.generations.iter().find(|generation| generation.puts.contains(position)) {
            Some(generation) => (at <= generation.after || at >= generation.by).then_some(at < generation.by),
            None => self.knows(position, at).then_some(false),
        }
    }

    fn knows(&self, position: u64, at: u64) -> bool {
        self.unscanned.is_none() && position <= self.position && at >= self.settled
    }

    /// In order, the puts among these positions that may be their key's latest at `at` or later. `None` if that is unknown.
    pub fn candidates(&self, positions: Range<u64>, at: u64) -> Option<Vec<u64>> {
        if positions.end > at + 1 || !self.knows(positions.end - 1, at) {
            return None;
        }
        let sets = self.generations.iter().filter(|it| it.by > at).map(|it| &it.puts).chain([&self.latest]);
        let mut candidates = Vec::from_iter(sets.flat_map(|set| within(set, &positions)));
        candidates.sort_unstable();
        Some(candidates)
    }

    /// The index has named these puts as of position `at`, and has more keys from `rest` on.
    pub fn handle_scanned(&mut self, puts: &[u64], at: u64, rest: Option<Vec<u8>>) {
        // Otherwise it is no longer known which of these were superseded meanwhile, so they must be scanned again.
        if self.settled <= at {
            let mut puts = set_of(puts.iter().copied());
            self.generations.iter().filter(|it| it.by > at).for_each(|generation| puts -= &generation.puts);
            self.latest |= puts;
            self.unscanned = rest;
        }
    }
}

fn within<'a>(set: &'a RoaringTreemap, positions: &Range<u64>) -> impl Iterator<Item = u64> + use<'a> {
    let (mut members, end) = (set.iter(), positions.end);
    members.advance_to(positions.start);
    members.take_while(move |position| *position < end)
}

/// Builds a bitmap. This is several times quicker if the positions are sorted.
fn set_of(positions: impl Iterator<Item = u64> + Clone) -> RoaringTreemap {
    RoaringTreemap::from_sorted_iter(positions.clone()).unwrap_or_else(|_| positions.collect())
}
